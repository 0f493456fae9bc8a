//! Promise 3: while the faults are ones that the system tolerates, clients get no error that they would not
//! have got anyway, and small requests stall only briefly.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use understudy_council::CouncilError;
use understudy_rows::TableId;
use understudy_transaction::TransactionError;

use super::Violation;
use crate::history::{Ending, Kind, Record, Step, Wait};
use crate::observer;
use crate::plan::{Plan, Regime};
use crate::system::System;
use crate::tables::Selection;

/// What a small request may take when nothing is wrong.
const HEALTHY_LIMIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Stalls {
    pub waits: Vec<Wait>,
    /// Each spell of trouble, with the longest stall that it may cause.
    pub allowances: Vec<(Instant, Instant, Duration)>,
}

pub fn service(history: &[Record], system: &System) -> Result<(), Violation> {
    let fallen = fallen_borrowers(history, &system.plan);
    for record in history {
        if let Ending::Failed(error) = &record.ending
            && !is_fair(error, record.kind, &system.plan)
            && !fallen.contains(&record.number)
        {
            return Err(Violation::Refused(format!("transaction {} got {error:?}", record.number)));
        }
    }
    let Stalls { waits, allowances } = &*system.stalls.lock();
    for Wait { from, to } in waits.iter().filter(|_| system.plan.regime == Regime::Tolerated) {
        let during = allowances.iter().filter(|(start, end, _)| start <= to && from <= end);
        let (wait, limit) = (*to - *from, during.map(|(.., limit)| *limit).max().unwrap_or(HEALTHY_LIMIT));
        if wait >= limit {
            return Err(Violation::Stalled(format!(
                "a small request took {wait:?}, and the limit was {limit:?}"
            )));
        }
    }
    Ok(())
}

/// The transactions that may have fallen with a lender: each borrowed a key of a commit that, at the time and on its
/// own gateway, failed for a fair reason or for this one.
fn fallen_borrowers(history: &[Record], plan: &Plan) -> BTreeSet<usize> {
    let failed_fairly = |record: &&Record| match (&record.ending, record.id) {
        (Ending::Failed(error), Some(_)) => is_fair(error, record.kind, plan),
        // Its client did not stay to hear why.
        (Ending::InDoubt, Some(id)) => record.kind == Kind::Contended && observer::commit_of(id).is_none(),
        _ => false,
    };
    let (mut lenders, mut fallen) = (Vec::from_iter(history.iter().filter(failed_fairly)), BTreeSet::new());
    while let Some(lender) = lenders.pop() {
        for borrower in history {
            if borrower.ending == Ending::Failed(TransactionError::LenderAborted)
                && (borrower.kind, borrower.gateway) == (Kind::Contended, lender.gateway)
                && Some(lender.began) < borrower.ended
                && lender.ended.is_none_or(|ended| ended > borrower.began)
                && could_borrow(borrower, lender)
                && fallen.insert(borrower.number)
            {
                lenders.extend(borrower.id.map(|_| borrower));
            }
        }
    }
    fallen
}

/// A lender lends every key that it has locked, whether or not it changed the row.
fn could_borrow(borrower: &Record, lender: &Record) -> bool {
    let was_locked = |table: &TableId, key: &i64| {
        lender.steps.iter().any(|step| match step {
            Step::Read { table: theirs, selection: Selection::Keys(keys), .. }
            | Step::Borrowed { table: theirs, keys: Selection::Keys(keys), .. } => {
                theirs == table && keys.contains(key)
            }
            _ => false,
        })
    };
    borrower.steps.iter().any(|step| match step {
        Step::Borrowed { table, keys: Selection::Keys(keys), .. } => {
            keys.iter().any(|key| was_locked(table, key))
        }
        _ => false,
    })
}

fn is_fair(error: &TransactionError, kind: Kind, plan: &Plan) -> bool {
    use TransactionError::*;
    match error {
        Conflict { .. } | Deadlock => kind == Kind::Contended,
        Council(CouncilError::Conflict { .. }) => kind != Kind::Uncontended,
        // A correction may take a key that a batch was about to insert.
        DuplicateKey { .. } => kind == Kind::Contended,
        Misuse(_) | ChangedTwice { .. } | TryOtherCopy { .. } | Cancelled => false,
        UndoBudget(_) => plan.undo_budget < Plan::AMPLE_BYTES,
        _ => plan.regime == Regime::Wild,
    }
}
