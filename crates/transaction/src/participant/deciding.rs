//! Deciding outcomes as a transaction's home, and logging them as a participant.
//!
//! The home commits a transaction only if it is prepared here and not doomed, and dooms it only if it is not
//! committed. Either is told to anyone only once it counts. Aborts are not kept, and commits are kept only
//! until every participant has logged them. So "no commit here" means abort only to a participant that is
//! known to be current, and that still has the transaction prepared.

use understudy_fallback::{Primary, Ticket};
use understudy_host::probe;
use understudy_placement::{Outcome, SliceId, Timestamp, TransactionId};

use super::SliceState;
use super::ledger::Commit;
use super::state::Step;
use super::visit::Visit;
use crate::{Result, TransactionError};

/// For a `Resolve` that does not come from the transaction's gateway.
pub const NO_LOW_WATER: u64 = 0;

impl Visit<'_> {
    pub async fn commit(
        &self,
        transaction: TransactionId,
        timestamp: Timestamp,
        participants: Vec<SliceId>,
    ) -> Result<Option<Timestamp>> {
        let ticket = {
            let mut state = self.primary()?;
            let ledger = &state.ledger;
            let may_commit =
                ledger.prepared(transaction).is_some() && !ledger.doomed.contains_key(&transaction);
            (may_commit && !ledger.commits.contains_key(&transaction))
                .then(|| state.append(Step::Commit(Commit { timestamp, participants }).of(transaction)))
        };
        let Some(ticket) = ticket else { return self.report_decision(transaction).await };
        self.counted(ticket).await?;
        self.resolve_if_acting(transaction, Outcome::Committed(timestamp));
        Ok(Some(timestamp))
    }

    /// Aborts a transaction whose home this is, unless it has committed.
    pub async fn abort(&self, transaction: TransactionId) -> Result<Option<Timestamp>> {
        {
            let mut state = self.primary()?;
            if !state.ledger.commits.contains_key(&transaction) && !state.ledger.is_over(transaction) {
                probe!("transaction: the home aborts an orphan");
                state.append(Step::Doom(TransactionError::Lost(self.slice)).of(transaction));
            }
        }
        self.report_decision(transaction).await
    }

    async fn report_decision(&self, transaction: TransactionId) -> Result<Option<Timestamp>> {
        let (ticket, committed, doomed) = {
            let state = self.primary()?;
            let committed = state.ledger.commits.get(&transaction).map(|commit| commit.timestamp);
            let doomed = state.ledger.doomed.contains_key(&transaction);
            if committed.is_none() && !doomed && !state.ledger.is_over(transaction) {
                // The prepare counted before a commit was proposed, so a copy without it has been deposed.
                return Err(self.elsewhere());
            }
            (state.ticket(), committed, doomed)
        };
        self.counted(ticket).await?;
        self.replicated(self.copy.confirm()).await?;
        if let Some(outcome) = committed.map(Outcome::Committed).or(doomed.then_some(Outcome::Aborted)) {
            self.resolve_if_acting(transaction, outcome);
        }
        Ok(committed)
    }

    /// Aborts a transaction that is not prepared here, which is enough to keep it from committing anywhere.
    pub async fn evict(&self, transaction: TransactionId, reason: TransactionError) -> Result<()> {
        let ticket = {
            let mut state = self.primary()?;
            if state.ledger.open.get(&transaction).is_none_or(|record| record.prepared.is_some()) {
                return Ok(());
            }
            state.append(Step::Doom(reason).of(transaction))
        };
        // Its locks must not pass on until the doom counts, or a failover could bring it back to life.
        self.counted(ticket).await?;
        // Nor until its gateway is bound to notice, on meeting the work of whoever gets them: see `confirm_locks`.
        self.participant.0.router.council.advance_map_version().await?;
        self.resolve_if_acting(transaction, Outcome::Aborted);
        Ok(())
    }

    pub async fn resolve(&self, transaction: TransactionId, outcome: Outcome, low_water: u64) -> Result<()> {
        let ticket = self.log_outcome(&mut self.primary()?, transaction, outcome, low_water)?;
        self.replicated(self.copy.counted_eventually(ticket)).await
    }

    /// If this copy is no longer acting, its successor finds the transaction and settles it.
    pub fn resolve_if_acting(&self, transaction: TransactionId, outcome: Outcome) {
        _ = self
            .primary()
            .and_then(|mut state| self.log_outcome(&mut state, transaction, outcome, NO_LOW_WATER));
    }

    pub fn forget(&self, transaction: TransactionId, low_water: u64) -> Result<()> {
        let mut state = self.primary()?;
        if let Some(&Commit { timestamp, .. }) = state.ledger.commits.get(&transaction) {
            self.log_outcome(&mut state, transaction, Outcome::Committed(timestamp), low_water)?;
            state.append_quietly(Step::Forget { low_water }.of(transaction));
        }
        Ok(())
    }

    fn log_outcome(
        &self,
        state: &mut Primary<'_, SliceState>,
        transaction: TransactionId,
        mut outcome: Outcome,
        low_water: u64,
    ) -> Result<Ticket> {
        if state.ledger.is_over(transaction) {
            return Ok(state.ticket());
        }
        let prepared = state.ledger.prepared(transaction);
        if outcome != Outcome::Aborted && prepared.is_none() {
            // A deposed copy, which lacks the transaction's rows and must not hand on its locks.
            return Err(self.elsewhere());
        }
        if outcome == Outcome::Aborted && state.rows.undo_bytes_of(transaction) > 0 {
            probe!("transaction: rows are undone");
        }
        if outcome != Outcome::Aborted && !state.ledger.lenders_of(transaction).is_empty() {
            // A failover lost the news that they committed, which must be logged first. It is being sent again.
            probe!("transaction: a borrower's outcome comes before its lender's");
            return Err(self.elsewhere());
        }
        if outcome == Outcome::Aborted && self.skips_this_undo() {
            let floor = prepared.map_or_else(Timestamp::default, |prepared| prepared.floor);
            outcome = Outcome::Committed(floor.max(state.rows.horizon().next()));
        }
        Ok(state.append_quietly(Step::Resolve { outcome, low_water }.of(transaction)))
    }
}
