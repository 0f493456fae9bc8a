//! A slice's side of early lock release, which [`borrow`](crate::Transaction::borrow) asks for.
//!
//! A loan is not logged. The borrower's prepare brings back the rows that it was lent, and is
//! logged only if they are still the newest. From then on the transaction table records its commit
//! dependencies: it must abort if a lender aborts, and it is not resolved as committed before they
//! are. So the uncommitted versions of a key always form one chain.

use std::collections::BTreeMap;

use tokio::time::Instant;
use understudy_placement::TransactionId;
use understudy_rows::{Key, Row, TableId};
use understudy_storage::{Attempt, Lookup};

use super::SliceState;
use super::slice_request::{Blocked, SliceRequest};
use super::state::END_OF_TIME;
use crate::protocol::{Answer, Blocker, Caller, KeyLock, Loan};
use crate::{Result, TransactionError};

/// Bounds how many transactions one abort can take with it at a key.
const MAX_LENDERS: usize = 8;

/// The position of a key in a lock call, and a row that the key may hold.
type Version = (usize, Option<Row>);

/// Who stands ahead of a transaction in the queues of some keys.
#[derive(Default)]
pub struct Ahead {
    pub lenders: Vec<TransactionId>,
    /// The nearest one in each queue that must move first.
    pub in_the_way: Vec<TransactionId>,
}

impl SliceState {
    pub(super) fn ahead_of<'k>(
        &self,
        transaction: TransactionId,
        table: TableId,
        keys: impl IntoIterator<Item = &'k Key>,
        may_borrow: bool,
    ) -> Ahead {
        let mut ahead = Ahead::default();
        for key in keys {
            for (nth, other) in self.locks.ahead_of(transaction, table, key).enumerate() {
                if !may_borrow || nth == MAX_LENDERS || !self.transactions.lends(other, transaction)
                {
                    ahead.in_the_way.push(other);
                    break;
                }
                ahead.lenders.push(other);
            }
        }
        assert!(
            ahead.lenders.iter().all(|lender| lender.gateway == transaction.gateway),
            "rows are lent only within one gateway"
        );
        ahead.lenders.sort();
        ahead.lenders.dedup();
        ahead
    }
}

/// The simulator goes by this to tell a borrower that had to fail from one that did not.
pub(super) fn note_loans(lenders: &[TransactionId], borrower: TransactionId) {
    lenders.iter().for_each(|lender| tracing::trace!(%lender, %borrower, "rows are lent"));
}

impl SliceRequest<'_> {
    /// What each key holds beneath each of its lenders: the committed version, and the versions of
    /// all lenders but the last. A lender commits only after those ahead of it, so these and the
    /// last lender's are all that the row can turn out to be.
    pub fn versions_under(
        &self,
        state: &SliceState,
        request: &KeyLock,
        lookup: &mut Lookup,
    ) -> Result<Attempt<Vec<Version>>> {
        let borrower = request.caller.transaction;
        let mut positions_by_survivors = BTreeMap::<Vec<TransactionId>, Vec<usize>>::new();
        for (position, key) in request.keys.iter().enumerate() {
            let nearest_first =
                Vec::from_iter(state.locks.ahead_of(borrower, request.table.id, key));
            for aborted in 1..=nearest_first.len() {
                positions_by_survivors
                    .entry(nearest_first[aborted..].to_vec())
                    .or_default()
                    .push(position);
            }
        }
        let mut versions = Vec::new();
        for (survivors, positions) in positions_by_survivors {
            lookup.build_on(&survivors);
            let Attempt::Ready(mut found) = self.look_up(state, lookup, borrower, END_OF_TIME)?
            else {
                return Ok(Attempt::Cold);
            };
            versions.extend(
                positions.into_iter().map(|position| (position, found[position].row.take())),
            );
        }
        Ok(Attempt::Ready(versions))
    }

    /// Fails unless each borrowed row is the newest, counting the lenders' changes.
    pub fn check_loan(
        &self,
        state: &SliceState,
        borrower: TransactionId,
        lenders: &[TransactionId],
        (loan, lookup): (&Loan, &mut Lookup),
    ) -> Result<Attempt<()>> {
        lookup.build_on(lenders);
        let Attempt::Ready(found) = self.look_up(state, lookup, borrower, END_OF_TIME)? else {
            return Ok(Attempt::Cold);
        };
        let is_unchanged = loan.has_rows(found.iter().map(|current| &current.row));
        if is_unchanged { Ok(Attempt::Ready(())) } else { Err(TransactionError::LenderAborted) }
    }

    pub async fn await_lenders(&self, caller: &Caller) -> Result<Answer> {
        let until = Instant::now() + caller.max_wait;
        loop {
            let blocked = {
                let mut state = self.primary()?;
                state.transactions.require_live(self.slice, caller.transaction)?;
                if state.transactions.prepared(caller.transaction).is_none() {
                    // The prepare was acknowledged, so a copy that lacks it has been deposed.
                    return Err(self.try_other_copy());
                }
                behind_lenders(&mut state, caller.transaction)
            };
            let Some(blocked) = blocked else { return Ok(Answer::Done) };
            if let Some(waiting) = blocked.wait(until).await {
                return Ok(waiting);
            }
        }
    }
}

pub fn behind_lenders(state: &mut SliceState, borrower: TransactionId) -> Option<Blocked> {
    let lenders =
        state.transactions.lenders_of(borrower).iter().copied().map(Blocker::holder).collect();
    Blocked::by(state, lenders)
}
