//! The undo budget, as it bears on open transactions, and the budgets of memory for their journals
//! and their locks.
//!
//! A worker's undo journals serve open transactions, and keep history for old snapshots. When they
//! outgrow the budget, a transaction is rolled back only if the open ones are to blame, and then it
//! is the one that uses most, whoever happened to write last. Otherwise it is history that has to
//! go, which is the worker's business.

use std::collections::BTreeMap;

use understudy_host::probe;
use understudy_placement::{Epoch, SliceId, Timestamp, TransactionId};

use super::slice_request::SliceRequest;
use super::{BackgroundJob, Participant};
use crate::protocol::Caller;
use crate::{Result, TransactionError};

/// A write looks at the whole worker's usage only once its transaction has this share of the budget
/// in one slice.
const NOTICEABLE_SHARE: u64 = 64;
/// A transaction may have this much in locks on a slice, however little of its share is left.
const FREE_LOCK_BYTES: u64 = 16 << 10;
/// It may have this much even when nothing is left, which thousands of sessions may do at once.
const LEAST_LOCK_BYTES: u64 = 2 << 10;
/// A journal of this much memory is allowed on a slice, however little of its share is left.
const FREE_JOURNAL_BYTES: u64 = 64 << 10;

/// The undo journals of all of a worker's copies.
#[derive(Clone, Debug, Default)]
pub struct UndoUsage {
    /// Includes the before-images that are kept only for old snapshots, but not the segments that
    /// were deleted whole, for which no transaction is rolled back.
    pub total_bytes: u64,
    /// Those segments' bytes, by when they were filled. Any that are older than the horizon took
    /// their space before, and are left out. Later ones could pile up without end.
    purged: BTreeMap<Timestamp, u64>,
    /// The part that each open transaction would need for its rollback.
    pub by_transaction: BTreeMap<TransactionId, u64>,
}

impl UndoUsage {
    /// What counts against the budget once the snapshots before `horizon` are given up, at most.
    pub fn bytes_at(&self, horizon: Timestamp) -> u64 {
        let newer = self.purged.iter().filter(|(filled, _)| **filled > horizon);
        self.total_bytes + newer.map(|(_, bytes)| bytes).sum::<u64>()
    }

    /// The least horizon after which the segments that were both filled and deleted fit in what is
    /// left of the budget. There is none if they all do.
    pub fn horizon_to_fit(&self, budget: u64) -> Option<Timestamp> {
        let mut total = self.total_bytes;
        let excess = self.purged.iter().rfind(|(_, bytes)| {
            total += **bytes;
            total > budget
        });
        excess.map(|(&filled, _)| filled)
    }

    /// The transaction to abort, if it is open transactions that have filled the budget.
    pub fn victim(&self, budget: u64) -> Option<TransactionId> {
        let (&largest, &bytes) = self.by_transaction.iter().max_by_key(|(_, bytes)| **bytes)?;
        let open_bytes: u64 = self.by_transaction.values().sum();
        (open_bytes > budget || (self.total_bytes > budget && 2 * bytes > self.total_bytes))
            .then_some(largest)
    }
}

impl Participant {
    /// Adds up the undo journals. It locks each copy in turn, so the caller must hold none.
    pub fn undo_usage(&self) -> UndoUsage {
        let mut usage = UndoUsage::default();
        for copy in self.0.fallback.copies() {
            let state = copy.inspect();
            usage.total_bytes += state.rows.undo_bytes();
            for (filled, bytes) in state.rows.emptied_segments() {
                usage.total_bytes -= bytes;
                if filled > state.rows.horizon() {
                    *usage.purged.entry(filled).or_default() += bytes;
                }
            }
            for transaction in state.open_transactions() {
                *usage.by_transaction.entry(transaction).or_default() +=
                    state.rows.undo_bytes_of(transaction);
            }
        }
        usage
    }

    /// Rolls back the transaction that has filled the budget, if there is one, and names it.
    pub fn enforce_undo_budget(&self) -> Option<TransactionId> {
        let victim = self.undo_usage().victim(self.0.budgets.undo_bytes)?;
        probe!("transaction: the undo budget is full");
        for slice in self.0.fallback.copies().map(|copy| copy.slice()) {
            self.abort_in_background(
                slice,
                victim,
                TransactionError::UndoBudget(self.0.member.worker),
            );
        }
        Some(victim)
    }

    /// Refuses locks after which their transaction would hold more of the slice's share than is
    /// left. So the largest holder is refused first, and there is always room for a smaller one.
    /// The shares are equal, since a standby has to keep whatever each of its primaries admits.
    pub(super) fn admit_locks(
        &self,
        slice_request: &SliceRequest<'_>,
        caller: &Caller,
        bytes: u64,
    ) -> Result<()> {
        let state = slice_request.primary()?;
        let (own, all) = state.locks.bytes(caller.transaction);
        let share = || self.0.budgets.lock_bytes / self.0.fallback.copies().count() as u64;
        if own + bytes > LEAST_LOCK_BYTES
            && (own + bytes > FREE_LOCK_BYTES || all > share())
            && own + all + 2 * bytes > share()
            // A request that was logged must be answered as it was before.
            && slice_request.is_new(&state.transactions, caller)?
        {
            return Err(TransactionError::LockBudget(self.0.member.worker));
        }
        Ok(())
    }

    /// Fails a transaction whose latest write has filled the budget.
    pub(super) fn charge(
        &self,
        slice_request: &SliceRequest<'_>,
        transaction: TransactionId,
    ) -> Result<()> {
        let bytes = slice_request.copy.inspect().rows.undo_bytes_of(transaction);
        if bytes > self.0.budgets.undo_bytes / NOTICEABLE_SHARE
            && self.enforce_undo_budget() == Some(transaction)
        {
            return Err(TransactionError::UndoBudget(self.0.member.worker));
        }
        if bytes > FREE_JOURNAL_BYTES && self.takes_too_much_memory(slice_request, transaction) {
            let (slice, error) =
                (slice_request.slice, TransactionError::JournalMemory(self.0.member.worker));
            self.abort_in_background(slice, transaction, error.clone());
            return Err(error);
        }
        Ok(())
    }

    /// The rule is that of [`admit_locks`](Self::admit_locks).
    fn takes_too_much_memory(
        &self,
        request: &SliceRequest<'_>,
        transaction: TransactionId,
    ) -> bool {
        let share = self.0.budgets.journal_memory / self.0.fallback.copies().count() as u64;
        let state = request.copy.inspect();
        let own = state.rows.journal_memory_of(transaction);
        let all = || state.open_transactions().map(|it| state.rows.journal_memory_of(it));
        own > FREE_JOURNAL_BYTES && own + all().sum::<u64>() > share
    }

    fn abort_in_background(&self, slice: SliceId, victim: TransactionId, reason: TransactionError) {
        self.spawn_unless_running(
            BackgroundJob::Resolve(slice, victim),
            |participant| async move {
                // This fails on a standby, whose primary has a budget of its own to keep.
                if let Ok(slice_request) = participant.slice_request(slice, Epoch::default()).await
                {
                    _ = slice_request.abort_unprepared(victim, reason).await;
                }
            },
        );
    }
}
