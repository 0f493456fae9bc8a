//! When each table may last have been changed.
//!
//! A commit names its tables at the moment that it gets its timestamp, which is before any snapshot can lie above it.
//! So a gateway can learn from one question that the rows which it keeps are still right, where otherwise it must ask
//! every worker. The log notes the commits that it stamps, and a leader those that it stamps from memory.
//!
//! The answer is only ever too late: tables share slots, aborted commits count, and a new leader takes all tables to
//! have changed just before it began.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::TableId;

const SLOTS: u64 = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    began: Timestamp,
    slots: BTreeMap<u64, Timestamp>,
}

impl Changes {
    /// Any table may have changed up to `began`.
    pub fn after(began: Timestamp) -> Changes {
        Changes { began, slots: BTreeMap::new() }
    }

    /// `at` never falls.
    pub fn note(&mut self, tables: &[TableId], at: Timestamp) {
        self.slots.extend(tables.iter().map(|table| (table.0 % SLOTS, at)));
    }

    pub fn latest(&self, table: TableId) -> Timestamp {
        self.slots.get(&(table.0 % SLOTS)).copied().unwrap_or(self.began)
    }
}
