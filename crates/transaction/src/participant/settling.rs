//! Logging what became of transactions, many to an entry.
//!
//! A settlement brings the slice's whole part of the council's list of unsettled transactions. A
//! commit that is missing from it has been logged here already, or will get a later timestamp than
//! all that are in it. So commits that share a row are applied in timestamp order, whichever
//! gateways made them and in whatever order their messages arrive.
//!
//! A transaction that is listed as undecided may yet commit at its stamp. A later commit that
//! shares a row with it is therefore *held back*, and so is any that shares a row with that one.
//! The others go ahead, so a slow validation delays only those who use its rows.

use understudy_council::Outcomes;
use understudy_fallback::{Primary, Ticket};
use understudy_host::probe;
use understudy_placement::{Outcome, TransactionId};

use super::slice_request::SliceRequest;
use super::state::Step;
use super::{Entry, SliceState};
use crate::protocol::{Answer, Settlement};
use crate::{Result, TransactionError};

/// A settlement that finds its work done by others is logged for the sake of its watermark, if the
/// slice remembers more than this many finished transactions of its gateway.
const MAX_REMEMBERED: u64 = 64;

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
        self.abort_if_acting(transaction);
        Ok(())
    }

    pub async fn settle(&self, settlement: Settlement) -> Result<Answer> {
        let (ticket, held_back) = self.log_settlement(&mut self.primary()?, settlement);
        self.replicated(self.copy.committed_eventually(ticket)).await?;
        Ok(Answer::Settled { held_back })
    }

    /// Logs every commit that the council has listed for this slice, without waiting for their
    /// gateways.
    pub async fn settle_from_council(&self) -> Result<()> {
        let (epoch, listed) = self.participant.0.router.council.fetch_outcomes(self.slice).await?;
        let mut state = self.copy.primary(epoch).map_err(|_| self.try_other_copy())?;
        self.log_settlement(&mut state, Settlement { listed, aborted: vec![], watermark: None });
        Ok(())
    }

    /// Logs the abort if this copy is still the acting primary. Otherwise its successor finds the
    /// transaction and resolves it.
    pub fn abort_if_acting(&self, transaction: TransactionId) {
        let (listed, aborted) = (Outcomes::default(), vec![transaction]);
        if let Ok(mut state) = self.primary() {
            self.log_settlement(&mut state, Settlement { listed, aborted, watermark: None });
        }
    }

    /// The copy must be the primary in the epoch that came with the list, or in a later one. A copy
    /// that was deposed earlier could lack a commit's rows, or a commit that is no longer listed.
    /// Gives the listed transactions that stay open.
    fn log_settlement(
        &self,
        state: &mut Primary<'_, SliceState>,
        Settlement { listed, aborted, watermark }: Settlement,
    ) -> (Ticket, Vec<TransactionId>) {
        let mut outcomes = Vec::new();
        for &transaction in aborted.iter().filter(|it| !state.transactions.is_over(**it)) {
            if state.rows.undo_bytes_of(transaction) > 0 {
                probe!("transaction: rows are undone");
            }
            let outcome = match self.skips_this_undo() {
                true => Outcome::Committed(state.rows.horizon().next()),
                false => Outcome::Aborted,
            };
            outcomes.push((transaction, outcome));
        }
        let open = listed.iter().filter(|(transaction, _)| {
            state.transactions.open.contains_key(transaction) && !aborted.contains(transaction)
        });
        let mut open = Vec::from_iter(open);
        open.sort_by_key(|(_, stamp)| stamp.timestamp);
        let mut held_back = Vec::new();
        for (transaction, stamp) in open {
            if !stamp.is_decided {
                held_back.push(transaction);
            } else if held_back.iter().any(|&earlier| state.must_follow(transaction, earlier)) {
                probe!("transaction: a commit is held back behind an undecided stamp");
                held_back.push(transaction);
            } else {
                outcomes.push((transaction, Outcome::Committed(stamp.timestamp)));
            }
        }

        let is_crowded = watermark.as_ref().is_some_and(|((gateway, _), _)| {
            state.transactions.remembered_of(*gateway) > MAX_REMEMBERED
        });
        // Readers of the standby may be waiting for a transaction that had an undecided stamp.
        let is_awaited = outcomes.iter().any(|(transaction, _)| {
            state.transactions.prepared(*transaction).is_some_and(|it| it.takes_early_stamp)
        });
        let ticket = if is_awaited {
            state.append_lazily(Entry::settlement(outcomes, watermark))
        } else if !outcomes.is_empty() || is_crowded {
            state.append_quietly(Entry::settlement(outcomes, watermark))
        } else {
            state.ticket()
        };
        (ticket, held_back)
    }
}
