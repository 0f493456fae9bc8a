//! What the SQL layer tells this crate: the objects that one statement can see, and who is looking.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_dialect::SqlType;

use crate::SystemTable;

/// Zero is no object.
pub type Oid = u64;

pub struct Contents {
    pub database: String,
    pub user: String,
    pub access: Access,
    /// Those that were created. The built-in and temporary ones are added.
    pub schemas: Vec<Schema>,
    pub relations: Vec<Relation>,
    /// The schemas in which an unqualified name is sought, in order, the implicit ones too.
    pub search_path: Vec<String>,
    pub temporary_schema: String,
    pub settings: Vec<(String, String)>,
    /// Tables besides this crate's own. One with the same name as a table here replaces it.
    pub system_tables: Vec<Arc<dyn SystemTable>>,
}

#[derive(Clone)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub can_login: bool,
    pub is_superuser: bool,
    pub member_of: Vec<Oid>,
}

/// Who owns what, and what the user may do with it.
#[derive(Default)]
pub struct Access {
    /// The first is [`Role::OWNER`].
    pub roles: Vec<Role>,
    pub database: Vec<&'static str>,
    /// Without the temporary ones.
    pub schemas: BTreeMap<String, Standing>,
    pub relations: BTreeMap<Oid, Standing>,
}

pub struct Standing {
    pub owner: Oid,
    pub privileges: Vec<&'static str>,
}

#[derive(Clone)]
pub struct Schema {
    pub oid: Oid,
    pub name: String,
    pub comment: Option<String>,
}

pub struct Relation {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub kind: Kind,
    pub columns: Vec<Column>,
    pub constraints: Vec<Constraint>,
    pub comment: Option<String>,
    /// The privileges that the user has on it, such as `SELECT`.
    pub privileges: Vec<&'static str>,
}

pub enum Kind {
    Table,
    View {
        query: String,
        uses: Vec<Oid>,
    },
    /// A system table outside `pg_catalog`, so that tools do not take it for one of the user's tables.
    SystemView,
    /// Of a primary key. `columns` are the table's column numbers.
    Index {
        table: Oid,
        columns: Vec<usize>,
    },
}

#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub sql_type: SqlType,
    pub not_null: bool,
    pub default: Option<String>,
    pub comment: Option<String>,
}

pub struct Constraint {
    pub name: String,
    pub rule: Rule,
    /// Column numbers, which count from one.
    pub columns: Vec<usize>,
}

pub enum Rule {
    PrimaryKey,
    Check(String),
}

impl Role {
    /// The oid of the role that owns whatever no other does.
    pub const OWNER: Oid = 10;
}

impl Column {
    pub fn new(name: &str, sql_type: SqlType) -> Column {
        Column { name: name.to_owned(), sql_type, not_null: false, default: None, comment: None }
    }
}

impl Schema {
    pub fn is_temporary(name: &str) -> bool {
        name.starts_with("pg_temp_")
    }
}

impl Relation {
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
            Kind::View { query, .. } => Some(format!(" {query};")),
            _ => None,
        }
    }

    pub fn primary_key(&self) -> Option<&Constraint> {
        self.constraints.iter().find(|constraint| matches!(constraint.rule, Rule::PrimaryKey))
    }

    pub fn column(&self, number: usize) -> Option<&Column> {
        self.columns.get(number.checked_sub(1)?)
    }
}
