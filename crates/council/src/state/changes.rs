//! When each table may last have been changed, by which gateways validate their caches.
//!
//! A commit names its tables at the moment that it gets its timestamp, which is before any snapshot
//! can lie above it. So a gateway can learn with each snapshot that its cached rows are still
//! right, where otherwise it would have to ask every worker.
//!
//! The answer is an upper bound, which can only cause a needless cache miss. Tables share slots,
//! and a transaction that aborts after its early stamp is included.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::TableId;

const SLOTS: u64 = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    slots: BTreeMap<u64, Timestamp>,
    /// The last salvage, which may have taken rows from any table.
    pub salvaged: Timestamp,
}

impl Changes {
    /// `at` never falls.
    pub fn note(&mut self, tables: &[TableId], at: Timestamp) {
        self.slots.extend(tables.iter().map(|table| (table.0 % SLOTS, at)));
    }

    pub fn note_salvage(&mut self, at: Timestamp) {
        self.salvaged = at;
    }

    pub fn latest(&self, table: TableId) -> Timestamp {
        self.slots.get(&(table.0 % SLOTS)).copied().unwrap_or_default().max(self.salvaged)
    }
}
