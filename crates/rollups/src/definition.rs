//! What a rollup keeps, and what the query engine does for it.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_rows::{ColumnId, TableId, TableShape};
use understudy_storage::PartView;

use crate::classes::Classes;

/// How one table's rows are grouped and totalled.
#[derive(Debug, Serialize, Deserialize)]
pub struct Definition {
    /// Whose rows they are.
    pub table: TableId,
    /// The incremental view that declares it, and with which it is dropped. Without one it is
    /// *automatic*: it is kept only while queries want it, and within a budget.
    pub view: Option<TableId>,
    /// Stands for all that decides the groups of given rows and classes, in one build.
    pub fingerprint: u128,
    /// Its keys, for people to read.
    pub description: String,
    /// So many of the groups' first columns are their keys.
    pub keys: usize,
    /// The keys that stand for classes of a column's values.
    pub labelled: Vec<Labelled>,
    /// Groups are not kept unless there are so many rows for each.
    pub rows_per_group: usize,
    /// What the engine makes its [`Grouper`] from.
    pub recipe: Bytes,
}

/// A column of integers that queries only look up in another table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Labelled {
    /// That of the rollup's own table.
    pub column: ColumnId,
    /// Its position among the keys.
    pub key: usize,
    /// A hash of the column and of what is looked up by it. Rollups share the classes of a kind.
    /// That saves work, and no answer depends on it.
    pub kind: u128,
    /// The tables in which it is looked up.
    pub tables: Vec<TableId>,
}

/// Why there are no groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// These rows would be refused again: their groups are too many, or an expression fails.
    Lasting,
    /// A file could not be read, say, or the query was stopped.
    Passing,
}

/// Computes the groups of one definition.
pub trait Grouper: Send + Sync {
    /// The table, with the columns that it reads.
    fn table(&self) -> Arc<TableShape>;

    /// The groups of `rows`, merged with `others`, if they are no more than `most`. Each comes
    /// once. A labelled key is the representative of its value, among the `classes` for that key.
    fn group(
        &self,
        classes: &[Arc<Classes>],
        rows: &[PartView],
        others: &[RecordBatch],
        most: usize,
    ) -> Result<RecordBatch, Refusal>;

    /// The groups of the rows that are in `all` and not in `deleted`, if their totals tell.
    fn subtract(&self, all: &RecordBatch, deleted: &RecordBatch) -> Option<RecordBatch>;
}
