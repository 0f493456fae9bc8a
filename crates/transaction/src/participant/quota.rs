//! The quota on each user's temporary tables.
//!
//! Anybody may create temporary tables, so without a quota anybody could fill the disks. A
//! temporary table's id [names its owner](TableId::temporary_owner), so a worker can total a user's
//! bytes from the rows that it holds. That covers all of the user's sessions on all gateways,
//! committed or not, and needs no state that a failover could lose.

use std::collections::BTreeSet;

use understudy_rows::TableId;

use super::Participant;
use crate::{Result, TransactionError};

impl Participant {
    /// Refuses new rows for a temporary table whose owner has used up the quota on this worker.
    ///
    /// It locks each of the worker's copies in turn, so the caller must hold none.
    pub(super) fn check_temporary_quota(&self, table: TableId) -> Result<()> {
        let Some(owner) = table.temporary_owner() else { return Ok(()) };
        match self.temporary_bytes_of(owner) < self.0.budgets.temporary_bytes {
            true => Ok(()),
            false => Err(TransactionError::TemporaryQuota(self.0.member.worker)),
        }
    }

    /// Whether some user has a quarter of the quota, which leaves time to delete the tables that
    /// have been dropped before anybody is refused. The caller must hold no copy.
    pub fn is_much_of_a_temporary_quota_used(&self) -> bool {
        let tables = self.0.fallback.copies().flat_map(|copy| copy.inspect().rows.tables());
        let owners = BTreeSet::from_iter(tables.filter_map(|table| table.temporary_owner()));
        owners
            .into_iter()
            .any(|it| self.temporary_bytes_of(it) > self.0.budgets.temporary_bytes / 4)
    }

    fn temporary_bytes_of(&self, owner: u64) -> u64 {
        self.0.fallback.copies().map(|copy| copy.inspect().rows.temporary_bytes_of(owner)).sum()
    }
}
