//! What the catalog stores of the things that tie a row to others: indexes, foreign keys and
//! sequences.

use serde::{Deserialize, Serialize};
use understudy_parser::SqlText;
use understudy_rows::ColumnId;
use understudy_syntax::{IndexKind, KeyOrder, ReferentialAction};
use understudy_values::SqlType;

use super::objects::Oid;

/// No structure is stored for it. One that is unique is enforced by searching the table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Index {
    pub name: String,
    pub kind: IndexKind,
    pub keys: Vec<IndexKey>,
    pub predicate: Option<SqlText>,
    /// The columns that the keys and the predicate use. Renaming one rewrites those texts.
    pub columns: Vec<ColumnId>,
    pub nulls_are_distinct: bool,
    /// For each key, or empty if none could be given. These are only shown, as in a dump.
    #[serde(deserialize_with = "crate::old_formats::key_orders")]
    pub orders: Vec<KeyOrder>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexKey {
    Column(ColumnId),
    Expression(SqlText),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForeignKey {
    pub name: String,
    pub columns: Vec<ColumnId>,
    pub parent: Oid,
    pub referenced: Vec<ColumnId>,
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    /// Tested at commit, and not after each statement.
    pub is_deferred: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequenceDefinition {
    /// Names the [counter](crate::sequences). A restart makes a new one, and so can be rolled back.
    pub counter: Oid,
    pub sql_type: SqlType,
    pub start: i64,
    pub increment: i64,
    pub least: i64,
    pub greatest: i64,
    pub cycles: bool,
    /// The column with which it is dropped.
    pub owner: Option<(Oid, ColumnId)>,
}

impl Index {
    pub fn is_unique(&self) -> bool {
        self.kind != IndexKind::Plain
    }

    /// Its columns, unless it is a partial index or has an expression as a key.
    pub fn plain_columns(&self) -> Option<Vec<ColumnId>> {
        self.keys
            .iter()
            .map(IndexKey::column)
            .collect::<Option<_>>()
            .filter(|_| self.predicate.is_none())
    }
}

impl IndexKey {
    pub fn column(&self) -> Option<ColumnId> {
        if let IndexKey::Column(id) = self { Some(*id) } else { None }
    }

    pub fn expression(&self) -> Option<&SqlText> {
        if let IndexKey::Expression(text) = self { Some(text) } else { None }
    }
}
