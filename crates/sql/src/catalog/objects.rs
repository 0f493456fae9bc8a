//! What the catalog stores of a table or a view.
//!
//! Expressions and queries are stored as text, beside the names that their columns and tables had when they
//! were written. They are bound by those names ever after, so a rename rewrites nothing, and a column added
//! later never appears in an old view's `*`.

use serde::{Deserialize, Serialize};
use understudy_dialect::{Result, SqlState, SqlType};
use understudy_rows::{ColumnId, TableId, Value};

use super::TEMPORARY_PREFIX;
use crate::syntax::{Kind, Name};

/// Names a schema or a relation for its whole life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Oid(pub u64);

impl Oid {
    /// Clients take the numbers below this for PostgreSQL's own objects.
    const FIRST: u64 = 16384;

    /// From a number that the council handed out.
    pub fn numbered(id: u64) -> Oid {
        Oid(Oid::FIRST + id)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relation {
    pub oid: Oid,
    pub schema: String,
    pub name: String,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Table(TableDefinition),
    View(ViewDefinition),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableDefinition {
    pub id: TableId,
    pub columns: Vec<ColumnDefinition>,
    pub next_column: ColumnId,
    /// The name of the primary key's constraint. A table without one has a hidden column in its key.
    pub key_name: Option<String>,
    pub key: Vec<ColumnId>,
    pub distribution: Vec<ColumnId>,
    pub order: Vec<ColumnId>,
    pub checks: Vec<Check>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColumnDefinition {
    pub id: ColumnId,
    pub name: String,
    pub sql_type: SqlType,
    pub not_null: bool,
    pub default: Option<String>,
    /// What the rows that are older than the column hold in it.
    pub missing: Value,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    pub name: String,
    pub condition: String,
    /// The columns that the condition uses, by the names that it uses for them.
    pub columns: Vec<(ColumnId, String)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewDefinition {
    pub query: String,
    pub columns: Vec<(String, SqlType)>,
    pub bindings: Vec<Binding>,
}

/// What one name in a view's query meant when the view was made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Binding {
    pub written: Name,
    pub oid: Oid,
    pub columns: Vec<(ColumnId, String)>,
}

impl Relation {
    pub fn kind(&self) -> Kind {
        match self.body {
            Body::Table(_) => Kind::Table,
            Body::View(_) => Kind::View,
        }
    }

    pub fn is_temporary(&self) -> bool {
        self.schema.starts_with(TEMPORARY_PREFIX)
    }

    pub fn expect_kind(&self, kind: Kind) -> Result<()> {
        match self.kind() == kind {
            true => Ok(()),
            false => Err(SqlState::WRONG_OBJECT_TYPE.error(format!("\"{}\" is not a {kind}", self.name))),
        }
    }

    /// A view's columns can only be added to, so their positions serve as ids.
    pub fn column_names(&self) -> Vec<(ColumnId, String)> {
        match &self.body {
            Body::Table(table) => {
                table.columns.iter().map(|column| (column.id, column.name.clone())).collect()
            }
            Body::View(view) => {
                (0..).map(ColumnId).zip(view.columns.iter().map(|(name, _)| name.clone())).collect()
            }
        }
    }

    pub fn depends_on(&self, oid: Oid) -> bool {
        matches!(&self.body, Body::View(view) if view.bindings.iter().any(|binding| binding.oid == oid))
    }
}

impl ColumnDefinition {
    /// The column that tells apart the rows of a table without a primary key.
    pub const ROW_ID: &str = "understudy_row_id";

    pub fn is_hidden(&self) -> bool {
        self.name == ColumnDefinition::ROW_ID
    }
}
