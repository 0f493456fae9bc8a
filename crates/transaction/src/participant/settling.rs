//! Logging what became of transactions, many to an entry.
//!
//! Outcomes may arrive in any order, and more than once. The council keeps a commit only until
//! every participant has logged it. So "no commit on record" means abort only to a copy that is
//! known to be the acting primary, and that still has the transaction open.

use understudy_fallback::{Primary, Ticket};
use understudy_host::probe;
use understudy_placement::{Outcome, TransactionId};

use super::slice_request::SliceRequest;
use super::state::Step;
use super::{Entry, SliceState};
use crate::protocol::{Answer, Settlement};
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
        self.settle_if_acting(transaction, Outcome::Aborted);
        Ok(())
    }

    /// The request's epoch must be as new as the decisions. A copy that was deposed earlier could
    /// lack a commit's rows, and would take the commit for one that is none of its business.
    pub async fn settle(&self, settlement: Settlement) -> Result<Answer> {
        let ticket = self.log_settlement(&mut self.primary()?, settlement);
        self.replicated(self.copy.committed_eventually(ticket)).await?;
        // The gateway tells from its map whether the entry is on both copies, so it must first hear
        // of any eviction that let the entry commit.
        if self.primary()?.epoch() > self.epoch {
            return Err(self.try_other_copy());
        }
        Ok(Answer::Durable(ticket.position()))
    }

    /// Logs the outcome if this copy is still the acting primary. Otherwise its successor finds the
    /// transaction and resolves it.
    pub fn settle_if_acting(&self, transaction: TransactionId, outcome: Outcome) {
        if let Ok(mut state) = self.primary() {
            let outcomes = vec![(transaction, outcome)];
            self.log_settlement(&mut state, Settlement { outcomes, watermark: None });
        }
    }

    fn log_settlement(
        &self,
        state: &mut Primary<'_, SliceState>,
        mut settlement: Settlement,
    ) -> Ticket {
        let transactions = &state.transactions;
        // An abort is logged even if it comes first, so that the transaction's delayed requests are
        // refused.
        settlement.outcomes.retain(|&(transaction, outcome)| match outcome {
            Outcome::Aborted => !transactions.is_over(transaction),
            Outcome::Committed(_) => transactions.open.contains_key(&transaction),
        });
        for (transaction, outcome) in &mut settlement.outcomes {
            if *outcome == Outcome::Aborted && state.rows.undo_bytes_of(*transaction) > 0 {
                probe!("transaction: rows are undone");
            }
            if *outcome == Outcome::Aborted && self.skips_this_undo() {
                *outcome = Outcome::Committed(state.rows.horizon().next());
            }
        }
        // Readers of the standby may be waiting for a transaction that had an undecided stamp.
        let is_awaited = settlement.outcomes.iter().any(|&(transaction, _)| {
            transactions.prepared(transaction).is_some_and(|it| it.takes_early_stamp)
        });
        if is_awaited {
            state.append_lazily(Entry::settlement(settlement))
        } else if settlement.outcomes.is_empty() {
            state.ticket()
        } else {
            state.append_quietly(Entry::settlement(settlement))
        }
    }
}
