//! The quota on each user's temporary tables.
//!
//! Anybody may create temporary tables, so without a quota anybody could fill the disks. A
//! temporary table's id [names its owner](TableId::temporary_owner), so a worker can total a user's
//! bytes from the rows that it holds. That covers all of the user's sessions on all gateways,
//! committed or not, and needs no state that a failover could lose.

use understudy_rows::TableId;

use super::Participant;
use crate::{Result, TransactionError};

impl Participant {
    /// Refuses new rows for a temporary table whose owner has used up the quota on this worker.
    ///
    /// It locks each of the worker's copies in turn, so the caller must hold none.
    pub(super) fn check_temporary_quota(&self, table: TableId) -> Result<()> {
        let Some(owner) = table.temporary_owner() else { return Ok(()) };
        let copies = self.0.fallback.copies();
        let used: u64 = copies.map(|copy| copy.inspect().rows.temporary_bytes_of(owner)).sum();
        match used < self.0.budgets.temporary_bytes {
            true => Ok(()),
            false => Err(TransactionError::TemporaryQuota(self.0.member.worker)),
        }
    }
}
