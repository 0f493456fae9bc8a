//! What a statement that changes the catalog can say. [`ddl`](super) reads these.

use std::fmt;
use std::sync::Arc;

use understudy_parser::{SqlText, ast};
use understudy_values::SqlType;

use super::access::AccessChange;
use super::functions::FunctionDefinition;
use super::links::{ForeignKeySpec, Generated, IndexSpec, SequenceOptions};
use super::procedures::ProcedureDefinition;
use crate::{Command, Name};

/// A statement that changes the catalog.
#[derive(Debug)]
pub enum Definition {
    CreateTable(NewTable),
    CreateView(NewView),
    /// The name ends in the function's signature.
    CreateFunction {
        name: Name,
        or_replace: bool,
        function: FunctionDefinition,
        /// The table or view of `RETURNS SETOF`, whose columns `function` has yet to be given.
        rows_of: Option<Name>,
    },
    /// Likewise.
    CreateProcedure {
        name: Name,
        or_replace: bool,
        procedure: ProcedureDefinition,
    },
    CreateSchema {
        name: String,
        if_not_exists: bool,
        owner: Option<String>,
    },
    Alter {
        kind: Kind,
        name: Name,
        if_exists: bool,
        alterations: Vec<Alteration>,
    },
    Drop {
        kind: Kind,
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    Truncate {
        names: Vec<Name>,
        restart: bool,
        cascade: bool,
    },
    Refresh(Name),
    CreateSequence {
        name: Name,
        temporary: bool,
        if_not_exists: bool,
        options: SequenceOptions,
    },
    Access(AccessChange),
    /// A comment on an object, or on a column if there is no `kind`.
    Comment {
        kind: Option<Kind>,
        name: Name,
        text: Option<String>,
    },
    CreateIndex {
        table: Name,
        if_not_exists: bool,
        index: IndexSpec,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Table,
    View,
    Schema,
    MaterializedView,
    Sequence,
    Index,
    Function,
    Procedure,
}

/// `DISTRIBUTED [BY (columns)] [OVER n WORKERS [PER (columns)]]`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Distribution {
    /// Empty for the default, which is the key, with the columns of `per` first.
    pub by: Vec<String>,
    pub workers: Option<u32>,
    pub per: Vec<String>,
}

#[derive(Debug, Default)]
pub struct NewTable {
    pub name: Name,
    pub temporary: bool,
    pub if_not_exists: bool,
    /// Its columns come before `columns`.
    pub like: Option<Likeness>,
    pub columns: Vec<ColumnSpec>,
    pub constraints: Vec<Constraint>,
    pub distribution: Distribution,
    /// Empty for the default.
    pub order_by: Vec<String>,
    pub has_fill_factor: bool,
    pub is_incremental: bool,
    pub is_unlogged: bool,
    pub drops_on_commit: bool,
    /// The query of a materialized view, in place of `query`.
    pub remembered: Option<SqlText>,
    /// What gives the table its columns and rows, in place of `columns`.
    pub query: Option<Box<ast::Query>>,
    /// If the `WITH` of `query` has changes, the [parts](Command::ModifyingWith) before it.
    pub earlier_parts: Vec<Arc<Command>>,
    /// Renames the first columns of `query`.
    pub column_names: Vec<String>,
    pub with_no_data: bool,
}

/// Another table, and what to take from it beside its columns.
#[derive(Debug)]
pub struct Likeness {
    pub table: Name,
    pub defaults: bool,
    pub checks: bool,
    pub identity: bool,
    /// The indexes and the primary key, and with that the distribution and the order.
    pub key: bool,
    pub comments: bool,
}

#[derive(Debug)]
pub struct NewView {
    pub name: Name,
    pub temporary: bool,
    pub or_replace: bool,
    pub column_names: Vec<String>,
    pub options: Vec<(String, Option<bool>)>,
    pub query: SqlText,
}

/// Expressions are kept as they were written, since that is how the catalog holds them.
#[derive(Clone, Debug)]
pub struct ColumnSpec {
    pub name: String,
    pub sql_type: SqlType,
    pub not_null: bool,
    pub default: Option<SqlText>,
    pub precision: Option<u8>,
    /// Of a `serial` or an identity column.
    pub sequence: Option<SequenceOptions>,
    pub identity: Option<Generated>,
}

impl ColumnSpec {
    pub fn new(name: String, sql_type: SqlType) -> ColumnSpec {
        ColumnSpec {
            name,
            sql_type,
            not_null: false,
            default: None,
            precision: None,
            sequence: None,
            identity: None,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Constraint {
    PrimaryKey { name: Option<String>, columns: Vec<String> },
    Check { name: Option<String>, condition: SqlText },
    Unique(IndexSpec),
    ForeignKey(ForeignKeySpec),
}

#[derive(Debug, Clone)]
pub enum Alteration {
    AddColumn {
        column: ColumnSpec,
        constraints: Vec<Constraint>,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    RenameColumn {
        from: String,
        to: String,
    },
    SetDefault {
        column: String,
        default: Option<SqlText>,
    },
    SetType {
        column: String,
        sql_type: SqlType,
        precision: Option<u8>,
        /// With its text, for the catalog to keep.
        using: Option<(Box<ast::Expr>, SqlText)>,
    },
    SetNotNull {
        column: String,
        not_null: bool,
    },
    /// `SET DISTRIBUTED ..`, `SET ORDER BY ..` or both. What is not named stays as it is.
    SetLayout {
        distribution: Option<Distribution>,
        order_by: Option<Vec<String>>,
    },
    AddConstraint(Constraint),
    DropConstraint {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    RenameConstraint {
        from: String,
        to: String,
    },
    AddIdentity {
        column: String,
        generated: Generated,
        options: SequenceOptions,
    },
    /// Of a sequence, or of a table's identity `column`.
    Restart {
        column: Option<String>,
        first: Option<i64>,
    },
    OwnedBy(Option<Name>),
    /// `ENABLE ROW LEVEL SECURITY`, or `DISABLE`.
    EnablePolicies(bool),
    /// `FORCE ROW LEVEL SECURITY`, or `NO FORCE`.
    ForcePolicies(bool),
    /// Of a view. An option without a value is reset.
    SetOptions(Vec<(String, Option<bool>)>),
    Rename(String),
    SetSchema(String),
}

impl Kind {
    /// Whether it is named by its signature.
    pub fn is_routine(self) -> bool {
        matches!(self, Kind::Function | Kind::Procedure)
    }

    /// The kind of default privileges that it gets, as `pg_default_acl` spells that.
    pub fn letter_of_defaults(self) -> Option<char> {
        match self {
            Kind::Index | Kind::Function | Kind::Procedure => None,
            Kind::Schema => Some('n'),
            Kind::Sequence => Some('S'),
            _ => Some('r'),
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Kind::Table => "table",
            Kind::View => "view",
            Kind::Schema => "schema",
            Kind::MaterializedView => "materialized view",
            Kind::Sequence => "sequence",
            Kind::Index => "index",
            Kind::Function => "function",
            Kind::Procedure => "procedure",
        })
    }
}

impl NewTable {
    pub fn named(name: Name, temporary: bool) -> NewTable {
        NewTable { name, temporary, ..NewTable::default() }
    }
}

impl Definition {
    pub fn tag(&self) -> String {
        match self {
            Definition::CreateTable(NewTable { remembered: Some(_), .. }) => {
                "CREATE MATERIALIZED VIEW".to_owned()
            }
            Definition::CreateSequence { .. } => "CREATE SEQUENCE".to_owned(),
            Definition::Refresh(_) => "REFRESH MATERIALIZED VIEW".to_owned(),
            Definition::CreateTable(NewTable { query: Some(_), .. }) => {
                "CREATE TABLE AS".to_owned()
            }
            Definition::CreateTable(_) => "CREATE TABLE".to_owned(),
            Definition::CreateFunction { .. } => "CREATE FUNCTION".to_owned(),
            Definition::CreateProcedure { .. } => "CREATE PROCEDURE".to_owned(),
            Definition::CreateView(_) => "CREATE VIEW".to_owned(),
            Definition::CreateSchema { .. } => "CREATE SCHEMA".to_owned(),
            Definition::Alter { kind, .. } => format!("alter {kind}").to_uppercase(),
            Definition::Drop { kind, .. } => format!("drop {kind}").to_uppercase(),
            Definition::Access(change) => change.tag(),
            Definition::Truncate { .. } => "TRUNCATE TABLE".to_owned(),
            Definition::Comment { .. } => "COMMENT".to_owned(),
            Definition::CreateIndex { .. } => "CREATE INDEX".to_owned(),
        }
    }
}
