//! When each table may last have been changed, by which gateways validate their caches.
//!
//! A commit names its tables at the moment that it gets its timestamp, which is before any snapshot
//! can lie above it. So a gateway can learn with each snapshot that its cached rows are still
//! right, where otherwise it would have to ask every worker.
//!
//! The answer is an upper bound, which can only cause a needless cache miss. Tables share slots,
//! and a transaction that aborts after its early stamp is included.

use std::collections::{BTreeMap, BTreeSet};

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
        self.slots.extend(tables.iter().map(|table| (slot_of(*table), at)));
    }

    pub fn note_salvage(&mut self, at: Timestamp) {
        self.salvaged = at;
    }

    pub fn latest(&self, table: TableId) -> Timestamp {
        self.last_commit(table).max(self.salvaged)
    }

    pub fn last_commit(&self, table: TableId) -> Timestamp {
        self.slots.get(&slot_of(table)).copied().unwrap_or_default()
    }

    /// The slots of the tables that have been written after a timestamp.
    pub fn slots_after(&self, after: Timestamp) -> BTreeSet<u64> {
        self.slots.iter().filter(|(_, at)| **at > after).map(|(slot, _)| *slot).collect()
    }
}

pub(super) fn slot_of(table: TableId) -> u64 {
    table.0 % SLOTS
}
