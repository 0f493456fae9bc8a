//! What the catalog gives to a backup, and makes from one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_rows::TableShape;
use understudy_transaction::Transaction;

#[derive(Clone)]
pub struct Image {
    pub entries: Vec<(String, Encoded)>,
    /// Every object's number is below this.
    pub next_id: u64,
}

/// A transaction, and the tables whose rows are to be read or written in it.
pub struct Tables {
    pub transaction: Transaction,
    pub tables: Vec<NamedTable>,
    /// What the operator must be told of how the definitions were restored.
    pub warnings: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NamedTable {
    pub schema: String,
    pub name: String,
    pub shape: Arc<TableShape>,
    /// The positions and names of the columns that its files hold.
    pub saved: Vec<(usize, String)>,
    /// The indexes in `saved` of the numbers that the files hold as [text](super::numerics).
    pub numerics: Vec<usize>,
}
