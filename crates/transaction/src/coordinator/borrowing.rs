//! Early lock release: changing a hot row before its last writer has finished committing.
//!
//! A transaction that is prepared, and has no reads left to validate, *lends* its uncommitted rows
//! to the next transaction in their queues. That *borrower* computes its own change from them and
//! prepares behind the *lender*, so that the two wait for their disks at the same time. The
//! borrower then has a commit dependency on the lender. The lender can still abort, because its
//! prepare on another slice may meet a range lock and lose a deadlock or time out.
//!
//! The invariants are these:
//!
//! 1. The council commits a borrower only after its lenders, though often in the same log entry. If
//!    a lender aborts, so does the borrower.
//! 2. No result that a client sees depends on whether a lender commits. A statement may borrow only
//!    if it shows nothing but a row count, and only if it would succeed on every version that the
//!    row may turn out to have.
//! 3. A write that is based on a borrowed row is sent only with the prepare. Any other use of the
//!    row waits until the loan is *confirmed*: the lenders have ended, and the committed row equals
//!    the borrowed one.
//!
//! Rows are not lent between gateways, since the death of one would then fail the clients of
//! another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;
use understudy_host::probe;
use understudy_placement::{Layout, Outcome, SliceId, TransactionId};
use understudy_rows::{Key, Row, TableId, TableShape};

use super::Transaction;
use super::phase::Phase;
use crate::protocol::{Answer, Loan, Request};
use crate::{Result, TransactionError};

/// A lender that takes longer than this to reach the council may be in a deadlock, which only its
/// slice can report.
const LENDER_TIMEOUT: Duration = Duration::from_millis(100);

/// Says whether a statement would succeed on each of these rows. Each row is paired with the
/// position of its key among those that the statement locks.
pub type VersionTest<'t> = dyn Fn(&[(usize, Row)]) -> bool + Sync + 't;

/// Lenders that have been proposed to the council, and may not have committed yet.
#[derive(Default)]
pub struct Lenders(BTreeMap<TransactionId, watch::Receiver<Phase>>);

impl Lenders {
    /// Fails if one has aborted.
    pub fn uncommitted(&self) -> Result<Vec<TransactionId>> {
        let uncommitted = |(&lender, phase): (_, &watch::Receiver<Phase>)| match *phase.borrow() {
            Phase::Ended(Outcome::Committed(_)) => None,
            Phase::Ended(Outcome::Aborted) => Some(Err(TransactionError::LenderAborted)),
            _ => Some(Ok(lender)),
        };
        self.0.iter().filter_map(uncommitted).collect()
    }

    /// False if one's outcome will never be known here.
    pub async fn end(&mut self) -> bool {
        self.reach(|phase| matches!(phase, Phase::Ended(_))).await
    }

    async fn reach(&mut self, reached: impl Fn(&Phase) -> bool) -> bool {
        for phase in self.0.values_mut() {
            if phase.wait_for(&reached).await.is_err() {
                return false;
            }
        }
        true
    }
}

#[derive(Default)]
pub struct Loans(BTreeMap<TableId, Loan>);

impl Loans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, table: &Arc<TableShape>, key: Key, row: Option<Row>) {
        let new = || Loan { table: table.clone(), rows: BTreeMap::new() };
        self.0.entry(table.id).or_insert_with(new).rows.insert(key, row);
    }

    fn include_any(&self, table: TableId, keys: &[Key]) -> bool {
        self.0.get(&table).is_some_and(|loan| keys.iter().any(|key| loan.rows.contains_key(key)))
    }

    pub fn by_slice(&self, layout: &Layout) -> BTreeMap<SliceId, Vec<Loan>> {
        let mut slices = BTreeMap::<SliceId, Loans>::new();
        for Loan { table, rows } in self.0.values() {
            for (key, row) in rows {
                slices.entry(layout.slice_for_key(table, key)).or_default().add(
                    table,
                    key.clone(),
                    row.clone(),
                );
            }
        }
        slices.into_iter().map(|(slice, loans)| (slice, loans.0.into_values().collect())).collect()
    }
}

impl Transaction {
    /// Like [`lock`](Self::lock), but a row may be one that is still being committed.
    ///
    /// `succeeds_on` is given every version that such rows may turn out to have. Unless it says
    /// that the statement would succeed on all of them, this waits for the lenders and gives
    /// committed rows. The client may be told that the statement succeeded and which keys had a
    /// row, and nothing else about the rows.
    pub async fn borrow(
        &mut self,
        table: &Arc<TableShape>,
        keys: &[Key],
        succeeds_on: &VersionTest<'_>,
    ) -> Result<Vec<Option<Row>>> {
        self.lock_or_borrow(table, keys, Some(succeeds_on)).await
    }

    /// Waits until every borrowed row is committed. If one never will be, this fails, and so will
    /// the commit.
    pub(super) async fn confirm_loans(&mut self) -> Result<()> {
        while let Some(loan) = self.loans.0.values().next().cloned() {
            probe!("transaction: a loan is confirmed before the commit");
            let keys = Vec::from_iter(loan.rows.keys().cloned());
            if !loan.has_rows(&self.take_locks(&loan.table, &keys, false).await?.rows) {
                return Err(TransactionError::LenderAborted);
            }
            self.loans.0.remove(&loan.table.id);
        }
        Ok(())
    }

    /// Given the answers to its prepare, waits until the lenders have committed or, if it
    /// `may_follow` them to the council, until they are ahead of it there.
    pub(super) async fn await_lenders(
        &mut self,
        answers: Vec<(SliceId, Answer)>,
        may_follow: bool,
    ) -> Result<Lenders> {
        let behind = |(slice, answer)| {
            if let Answer::Behind(lenders) = answer { Some((slice, lenders)) } else { None }
        };
        let behind: Vec<_> = answers.into_iter().filter_map(behind).collect();
        if behind.is_empty() {
            return Ok(Lenders::default());
        }
        let follow = |&lender| Some((lender, self.coordinator.registry().follow(lender)?));
        let followed: Option<_> =
            behind.iter().flat_map(|(_, lenders)| lenders).map(follow).collect();
        if let Some(mut lenders) = followed.map(Lenders).filter(|_| may_follow) {
            let proposed =
                lenders.reach(|phase| matches!(phase, Phase::Proposed | Phase::Ended(_)));
            if timeout(LENDER_TIMEOUT, proposed).await == Ok(true) {
                return Ok(lenders);
            }
        }
        probe!("transaction: a borrower waits for its lenders at the slices");
        let requests = self.make_requests(behind, |caller, _| Request::AwaitLenders(caller));
        self.send_until_granted(requests).await.map(|_| Lenders::default())
    }

    pub(super) async fn confirm_loans_of(&mut self, table: TableId, keys: &[Key]) -> Result<()> {
        if self.loans.include_any(table, keys) {
            Box::pin(self.confirm_loans()).await
        } else {
            Ok(())
        }
    }
}
