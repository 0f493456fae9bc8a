//! Logging what became of a transaction.
//!
//! The council keeps a commit only until every participant has logged it. So "no commit on record"
//! means abort only to a copy that is known to be the acting primary, and that still has the
//! transaction prepared.

use understudy_fallback::{Primary, Ticket};
use understudy_host::probe;
use understudy_placement::{Outcome, Timestamp, TransactionId, Watermark};

use super::SliceState;
use super::slice_request::SliceRequest;
use super::state::Step;
use crate::{Result, TransactionError};

impl SliceRequest<'_> {
    /// Aborts a transaction that is not prepared here, which is enough to keep it from committing
    /// anywhere.
    pub async fn abort_unprepared(
        &self,
        transaction: TransactionId,
        reason: TransactionError,
    ) -> Result<()> {
        let ticket = {
            let mut state = self.primary()?;
            if state
                .transactions
                .open
                .get(&transaction)
                .is_none_or(|record| record.prepared.is_some())
            {
                return Ok(());
            }
            assert!(
                state.transactions.prepared(transaction).is_none(),
                "only the council may abort a prepared transaction"
            );
            state.append(Step::MustAbort(reason).of(transaction))
        };
        // Its locks must not pass on until that log entry is committed, or a failover could revive
        // the transaction.
        self.committed(ticket).await?;
        // They must also wait for a new version of the map. Its gateway then notices the loss
        // before it sees the work of the next holder: see `confirm_locks`.
        self.participant.0.router.council.advance_map_version().await?;
        self.resolve_if_acting(transaction, Outcome::Aborted);
        Ok(())
    }

    pub async fn resolve(
        &self,
        transaction: TransactionId,
        outcome: Outcome,
        watermark: Watermark,
    ) -> Result<()> {
        let ticket = self.log_outcome(&mut self.primary()?, transaction, outcome, watermark)?;
        self.replicated(self.copy.committed_eventually(ticket)).await
    }

    /// Logs the outcome if this copy is still the acting primary. Otherwise its successor finds the
    /// transaction and resolves it.
    pub fn resolve_if_acting(&self, transaction: TransactionId, outcome: Outcome) {
        _ = self.primary().and_then(|mut state| {
            self.log_outcome(&mut state, transaction, outcome, Watermark::default())
        });
    }

    fn log_outcome(
        &self,
        state: &mut Primary<'_, SliceState>,
        transaction: TransactionId,
        mut outcome: Outcome,
        watermark: Watermark,
    ) -> Result<Ticket> {
        if state.transactions.is_over(transaction) {
            return Ok(state.ticket());
        }
        let prepared = state.transactions.prepared(transaction);
        if outcome != Outcome::Aborted && prepared.is_none() {
            // A deposed copy, which lacks the transaction's rows and must not hand on its locks.
            return Err(self.try_other_copy());
        }
        if outcome == Outcome::Aborted && state.rows.undo_bytes_of(transaction) > 0 {
            probe!("transaction: rows are undone");
        }
        if outcome == Outcome::Aborted && self.skips_this_undo() {
            let floor = prepared.map_or_else(Timestamp::default, |prepared| prepared.floor);
            outcome = Outcome::Committed(floor.max(state.rows.horizon().next()));
        }
        Ok(state.append_quietly(Step::Resolve { outcome, watermark }.of(transaction)))
    }
}
