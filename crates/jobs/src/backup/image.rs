//! What the catalog gives to a backup, and makes from one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_formats::{Encoded, Format};
use understudy_rows::TableShape;
use understudy_transaction::Transaction;

pub struct Image {
    pub entries: Vec<(String, Encoded)>,
    /// Every object's number is below this.
    pub next_id: u64,
}

impl Image {
    /// Whether it is from before format 8, under whose rules some stored SQL means something else.
    pub fn has_old_rules(&self) -> bool {
        self.entries.iter().any(|(_, value)| value.format() < Format(8))
    }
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
}
