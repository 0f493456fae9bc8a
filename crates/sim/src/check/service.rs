//! Promise 3: while the faults are ones that the system tolerates, clients get no error that they
//! would not have got anyway, and small requests stall only briefly.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;
use understudy_council::CouncilError;
use understudy_placement::NodeId;
use understudy_transaction::TransactionError;

use super::Violation;
use crate::history::{Ending, Kind, Moment, Record, Wait};
use crate::plan::{Plan, Regime};

/// What a small request may take when nothing is wrong.
const HEALTHY_LIMIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Stalls {
    pub waits: Vec<Wait>,
    /// Each spell of trouble, with the longest stall that it may cause.
    pub allowances: Vec<(Instant, Instant, Duration)>,
    /// The transactions whose snapshots waited for something other than their timestamps.
    pub delayed_snapshots: Vec<usize>,
    /// For each round of packet loss, how long it lasted and the nodes that it struck.
    pub lossy_rounds: Vec<(Range<Moment>, Vec<NodeId>)>,
    /// Each round of wild faults, from its first blow until the system was whole again.
    pub wild_rounds: Vec<(Moment, Moment)>,
    /// The transactions that did something for which they might be backdated.
    pub fills: BTreeSet<usize>,
}

pub fn service(history: &[Record], plan: &Plan, stalls: &Stalls) -> Result<(), Violation> {
    let Stalls { waits, allowances, delayed_snapshots, lossy_rounds, .. } = stalls;
    // A gateway that cannot be heard for seconds loses the transactions that hold others up. They
    // are rolled back, and may be run again.
    let was_rolled_back_for_silence = |record: &Record, error: &TransactionError| {
        let is_struck = |(during, nodes): &(Range<Moment>, Vec<NodeId>)| {
            nodes.contains(&record.gateway)
                && record.began < during.end
                && record.ended.is_none_or(|ended| ended >= during.start)
        };
        matches!(
            error,
            TransactionError::Lost(_) | TransactionError::Council(CouncilError::Aborted(_))
        ) && lossy_rounds.iter().any(is_struck)
    };
    for record in history {
        if let Ending::Failed(error) = &record.ending
            && !is_fair(error, record, history, plan, stalls)
            && !was_rolled_back_for_silence(record, error)
        {
            return Err(Violation::Refused(format!("transaction {} got {error:?}", record.number)));
        }
    }
    if let Some(number) = delayed_snapshots.first() {
        return Err(Violation::Stalled(format!(
            "the snapshot of transaction {number} waited for another"
        )));
    }
    for Wait { from, to } in waits.iter().filter(|_| plan.regime == Regime::Tolerated) {
        let during = allowances.iter().filter(|(start, end, _)| start <= to && from <= end);
        let (wait, limit) =
            (*to - *from, during.map(|(.., limit)| *limit).max().unwrap_or(HEALTHY_LIMIT));
        if wait >= limit {
            return Err(Violation::Stalled(format!(
                "a small request took {wait:?}, and the limit was {limit:?}"
            )));
        }
    }
    Ok(())
}

fn is_fair(
    error: &TransactionError,
    record: &Record,
    history: &[Record],
    plan: &Plan,
    stalls: &Stalls,
) -> bool {
    use TransactionError::*;
    let kind = record.kind;
    let overlaps = |from: Moment, to: Option<Moment>| {
        record.ended.is_none_or(|ended| from <= ended) && to.is_none_or(|to| record.began <= to)
    };
    let is_in_wild_round = stalls.wild_rounds.iter().any(|&(from, to)| overlaps(from, Some(to)));
    let is_rival = |&fill: &usize| {
        let other = &history[fill];
        let may_have_committed = other.is_in_doubt() || other.timestamp(|_| None).is_some();
        // A commit in doubt may be decided long after its client has given up.
        may_have_committed && overlaps(other.began, other.ended.filter(|_| !other.is_in_doubt()))
    };
    match error {
        Conflict { .. } | Deadlock => kind == Kind::Contended,
        Council(CouncilError::Conflict { .. }) => kind != Kind::Uncontended,
        Council(CouncilError::TargetUsed) => {
            stalls.fills.contains(&record.number) && (kind != Kind::Uncontended || is_in_wild_round)
        }
        Council(CouncilError::Overtaken) => {
            (kind == Kind::Contended || is_in_wild_round) && stalls.fills.iter().any(is_rival)
        }
        // A correction may take a key that a batch was about to insert.
        DuplicateKey { .. } => kind == Kind::Contended,
        Misuse(_) | ChangedTwice { .. } | TryOtherCopy { .. } | Cancelled => false,
        UndoBudget(_) => plan.undo_budget < Plan::AMPLE_BYTES,
        SnapshotTooOld { .. } if plan.undo_budget < Plan::AMPLE_BYTES => true,
        _ => is_in_wild_round,
    }
}
