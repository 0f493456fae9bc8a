//! What the SQL layer tells this crate: the objects that one statement can see, and who is looking.

use std::collections::BTreeMap;

use understudy_binder::Returns;
use understudy_values::{Result, SqlType};

use crate::{Access, Deferred, Directory, ObjectAccess, Oid, Privilege, RowSecurity, Subject};

/// The part of the catalog that one statement can see, and the session that is looking at it.
pub struct Contents {
    pub database: String,
    pub user: String,
    pub describer: Box<dyn Describer>,
    /// The schemas in which an unqualified name is looked up, in order, including the implicit
    /// ones.
    pub search_path: Vec<String>,
    pub temporary_schema: String,
    pub settings: Vec<(String, String)>,
}

/// Looks things up in the statement's catalog, as they are needed.
pub trait Describer: Send + Sync {
    /// That of all relations and functions. `first` makes one that has only the system tables.
    fn directory(&self, first: &dyn Fn() -> Directory) -> Result<Directory>;

    /// One of those that the directory has.
    fn describe(&self, oid: Oid) -> Result<Described>;

    /// Those that users have created. The inventory adds the built-in and temporary ones.
    fn schemas(&self) -> Result<Vec<Schema>>;

    fn has_temporary_relations(&self) -> bool;

    fn access(&self) -> Result<Access>;

    fn roles_in_policies(&self) -> Result<Vec<Oid>>;

    /// The privileges of the role with this name, or with `None` those of `PUBLIC`. It answers by
    /// the rules that statements are checked by, so that this crate need not know them.
    fn privileges(&self, role: Option<&str>, on: Subject) -> Result<Vec<Privilege>>;

    /// The bytes that each table holds, unless the workers cannot be asked.
    fn sizes(&self) -> Option<BTreeMap<Oid, u64>>;
}

pub enum Described {
    Relation(Box<Relation>),
    Function(Box<Function>),
}

#[derive(Clone)]
pub struct Schema {
    pub oid: Oid,
    pub name: String,
    pub comment: Option<String>,
}

/// A function written in SQL, or a procedure.
#[derive(Clone)]
pub struct Function {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub parameters: Vec<(String, SqlType)>,
    pub returns: Returns,
    pub is_strict: bool,
    pub volatility: char,
    pub body: String,
    /// Whether it was made with `RETURN`. The body is then `SELECT` and that expression.
    pub has_return: bool,
    /// Those of its last parameters.
    pub defaults: Vec<String>,
    pub procedure: Option<Procedure>,
    /// The relations and functions that it keeps from being dropped.
    pub uses: Vec<Oid>,
    pub comment: Option<String>,
    pub access: ObjectAccess,
}

/// What only a procedure has.
#[derive(Clone)]
pub struct Procedure {
    /// That of each parameter, as `pg_proc` spells it.
    pub modes: Vec<&'static str>,
    pub is_plpgsql: bool,
    pub is_security_definer: bool,
    pub settings: Vec<(String, String)>,
}

/// Anything that has a row in `pg_class`: a table, a view, an index or a sequence.
pub struct Relation {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub kind: Kind,
    pub columns: Vec<Column>,
    pub constraints: Vec<Constraint>,
    /// Includes the indexes that enforce constraints, which have the same names as the constraints.
    pub indexes: Vec<Index>,
    pub comment: Option<String>,
    /// The privileges that the user has on it, such as `SELECT`.
    pub privileges: Vec<&'static str>,
    /// An estimate of the number of rows, if there is one.
    pub rows: Option<f64>,
    /// Absent unless it stores rows, and some of its own columns or a number of workers place them.
    pub layout: Option<Layout>,
    pub access: ObjectAccess,
    pub row_security: RowSecurity,
}

/// How a table's rows are distributed and ordered.
pub struct Layout {
    /// As `CREATE TABLE` takes them.
    pub clauses: String,
    /// Whether the table would have this layout if it were created without those clauses.
    pub is_default: bool,
}

/// The kind of a relation, with what is particular to that kind.
pub enum Kind {
    Table,
    View {
        /// Each as `name=value`.
        options: Vec<String>,
        query: Deferred,
        uses: Vec<Oid>,
        /// The tables by whose primary keys it groups, in place of their other columns.
        uses_keys_of: Deferred<Vec<Oid>>,
    },
    /// A system table outside `pg_catalog`, so that tools do not take it for one of the user's
    /// tables.
    SystemView,
    MaterializedView {
        query: Deferred,
        uses: Vec<Oid>,
        uses_keys_of: Deferred<Vec<Oid>>,
        is_populated: bool,
        is_incremental: bool,
        /// When its rows were those of its query, in microseconds since 1970.
        rows_as_of: Option<i64>,
    },
    Index {
        table: Oid,
        index: Index,
    },
    Sequence(Sequence),
}

#[derive(Clone, Copy, Default)]
pub struct KeyOrder {
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone)]
pub struct Index {
    pub name: String,
    pub is_primary: bool,
    pub is_unique: bool,
    /// For each key, the number of its column, or zero if it is computed.
    pub columns: Vec<usize>,
    pub keys: Vec<Deferred>,
    pub orders: Vec<KeyOrder>,
    pub predicate: Option<String>,
    pub nulls_are_distinct: bool,
}

#[derive(Clone, Copy)]
pub struct Sequence {
    pub sql_type: SqlType,
    pub start: i64,
    pub increment: i64,
    pub least: i64,
    pub greatest: i64,
    pub cycles: bool,
    /// The table and column number that own the sequence, if any do.
    pub owner: Option<(Oid, usize)>,
}

/// What a foreign key refers to. The referential actions are spelled as in SQL, such as `SET NULL`.
pub struct Reference {
    pub table: Oid,
    pub columns: Vec<usize>,
    pub on_delete: &'static str,
    pub on_update: &'static str,
    pub is_deferred: bool,
}

#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub sql_type: SqlType,
    pub not_null: bool,
    pub default: Option<Deferred>,
    /// The sequences that the default or the identity calls, if there is one.
    pub default_uses: Option<Deferred<Vec<Oid>>>,
    /// For an identity column, whether it is `GENERATED ALWAYS`. It is `None` for other columns.
    pub is_always_generated: Option<bool>,
    /// The number of decimal places of a second that a time keeps, if that is not the default.
    pub precision: Option<u8>,
    pub comment: Option<String>,
}

pub struct Constraint {
    pub name: String,
    pub rule: Rule,
    /// Column numbers, which count from one.
    pub columns: Vec<usize>,
}

/// What a constraint requires.
pub enum Rule {
    PrimaryKey,
    Check(Deferred),
    Unique { nulls_are_distinct: bool },
    ForeignKey(Reference),
}

impl Column {
    pub fn new(name: &str, sql_type: SqlType) -> Column {
        Column {
            name: name.to_owned(),
            sql_type,
            not_null: false,
            default: None,
            default_uses: None,
            is_always_generated: None,
            precision: None,
            comment: None,
        }
    }
}

impl Schema {
    pub fn is_temporary(name: &str) -> bool {
        name.starts_with("pg_temp_")
    }
}

impl Relation {
    /// One that has nothing but its columns.
    pub fn new(oid: Oid, (schema, name): (&str, &str), kind: Kind, columns: Vec<Column>) -> Self {
        Relation {
            oid,
            schema: schema.to_owned(),
            name: name.to_owned(),
            kind,
            columns,
            constraints: Vec::new(),
            indexes: Vec::new(),
            comment: None,
            privileges: Vec::new(),
            rows: None,
            layout: None,
            access: ObjectAccess::default(),
            row_security: RowSecurity::default(),
        }
    }

    pub fn is_table(&self) -> bool {
        matches!(self.kind, Kind::Table)
    }

    pub fn is_view(&self) -> bool {
        matches!(self.kind, Kind::View { .. } | Kind::SystemView)
    }

    pub fn is_index(&self) -> bool {
        matches!(self.kind, Kind::Index { .. })
    }

    pub fn is_temporary(&self) -> bool {
        Schema::is_temporary(&self.schema)
    }

    /// A view's query as it was written, with a semicolon.
    pub fn definition(&self) -> Option<String> {
        match &self.kind {
            Kind::View { query, .. } | Kind::MaterializedView { query, .. } => {
                Some(format!(" {query};"))
            }
            _ => None,
        }
    }

    /// The relations that a view reads.
    pub fn uses(&self) -> Option<&[Oid]> {
        if let Kind::View { uses, .. } | Kind::MaterializedView { uses, .. } = &self.kind {
            Some(uses)
        } else {
            None
        }
    }

    pub fn sequence(&self) -> Option<Sequence> {
        if let Kind::Sequence(sequence) = self.kind { Some(sequence) } else { None }
    }

    pub fn references(&self) -> impl Iterator<Item = &Reference> {
        self.constraints.iter().filter_map(|it| {
            if let Rule::ForeignKey(reference) = &it.rule { Some(reference) } else { None }
        })
    }

    pub fn column(&self, number: usize) -> Option<&Column> {
        self.columns.get(number.checked_sub(1)?)
    }
}
