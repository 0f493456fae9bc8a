//! Running totals of the bytes that each user's temporary tables take in one copy of a slice.
//!
//! Every write to a temporary table asks for its owner's total, under the slice's lock. One user
//! may have thousands of them, so they are not added up each time. The totals are derived from the
//! tablets, and are neither logged nor checkpointed.

use std::collections::BTreeMap;

use understudy_rows::TableId;

use crate::tablet::Tablet;

#[derive(Default)]
pub(crate) struct TemporaryUsage {
    by_table: BTreeMap<TableId, u64>,
    by_owner: BTreeMap<u64, u64>,
}

impl TemporaryUsage {
    /// Call this after a table's parts have changed. A table that was dropped has no tablet.
    pub fn recount(&mut self, table: TableId, tablet: Option<&Tablet>) {
        let Some(owner) = table.temporary_owner() else { return };
        let bytes =
            tablet.map(|tablet| tablet.parts.values().map(|part| part.stored_bytes()).sum());
        let before = match bytes {
            Some(bytes) => self.by_table.insert(table, bytes),
            None => self.by_table.remove(&table),
        };
        let total = self.by_owner.entry(owner).or_default();
        *total = *total - before.unwrap_or(0) + bytes.unwrap_or(0);
    }

    pub fn of_owner(&self, owner: u64) -> u64 {
        self.by_owner.get(&owner).copied().unwrap_or(0)
    }
}
