//! Promise 3: clients get no error that they would not have got anyway, unless something that they
//! needed was really out of service, and small requests stall only briefly.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tokio::time::Instant;
use understudy_council::CouncilError;
use understudy_placement::NodeId;
use understudy_transaction::TransactionError;

use super::Violation;
use crate::history::{Ending, Kind, Moment, Record, Wait};
use crate::outages::{Outage, Outages, meet};
use crate::plan::{Plan, Regime};

/// What a small request may take when nothing is wrong.
const HEALTHY_LIMIT: Duration = Duration::from_secs(1);
/// How long the system may take to notice that an outage has ended.
const AFTERMATH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Stalls {
    pub waits: Vec<Wait>,
    /// Each spell of trouble, with the longest stall that it may cause.
    pub allowances: Vec<(Instant, Instant, Duration)>,
    /// The transactions whose snapshots waited for something other than their timestamps.
    pub delayed_snapshots: Vec<usize>,
    /// For each round of packet loss, how long it lasted and the nodes that it struck.
    pub lossy_rounds: Vec<(Range<Moment>, Vec<NodeId>)>,
    pub outages: Outages,
    /// When each transaction began, and when it ended or its client vanished.
    pub lives: BTreeMap<usize, RangeInclusive<Instant>>,
    /// The transactions that did something for which they might be backdated.
    pub fills: BTreeSet<usize>,
    /// The names that each transaction has asked the catalog about. `None` is a listing of all.
    pub lookups: BTreeSet<(usize, Option<i64>)>,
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
        let Ending::Failed(error) = &record.ending else { continue };
        let case = Case::of(record, history, plan, stalls);
        if !case.is_fair(error) && !was_rolled_back_for_silence(record, error) {
            let Record { number, gateway, .. } = record;
            let complaint = format!("transaction {number} at {gateway} got {error:?}");
            return Err(Violation::Refused(complaint));
        }
    }
    if let Some(number) = delayed_snapshots.first() {
        return Err(Violation::Stalled(format!(
            "the snapshot of transaction {number} waited for another"
        )));
    }
    for Wait { from, to } in waits {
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

/// A transaction that failed, and what went on around it.
struct Case<'a> {
    record: &'a Record,
    history: &'a [Record],
    plan: &'a Plan,
    stalls: &'a Stalls,
    outages: BTreeSet<Outage>,
}

impl<'a> Case<'a> {
    fn of(record: &'a Record, history: &'a [Record], plan: &'a Plan, stalls: &'a Stalls) -> Self {
        let life = &stalls.lives[&record.number];
        let outages = stalls.outages.during(&(*life.start() - AFTERMATH..=*life.end()));
        Case { record, history, plan, stalls, outages }
    }

    /// The other regimes promise to hide their faults, so nothing is an excuse in them.
    fn was_out(&self, outage: Outage) -> bool {
        matches!(
            self.plan.regime,
            Regime::Wild
                | Regime::UntimelyDamage
                | Regime::InterruptedHealing
                | Regime::InterruptedResizing
                | Regime::HealingBesideDamage
                | Regime::StaleLists
        ) && self.outages.contains(&outage)
    }

    /// Whether another transaction was under way at the same time. A commit in doubt may be decided
    /// after its client has gone.
    fn overlaps(&self, number: usize) -> bool {
        let Some(life) = self.stalls.lives.get(&number) else { return true };
        let delay = if self.history[number].is_in_doubt() { AFTERMATH } else { Duration::ZERO };
        let own = &self.stalls.lives[&self.record.number];
        number != self.record.number && meet(own, &(*life.start()..=*life.end() + delay))
    }

    /// Whether anybody else asked the catalog, meanwhile, about a name that this one asked about.
    fn shares_a_name(&self) -> bool {
        let lookups = &self.stalls.lookups;
        let is_shared =
            |name: Option<i64>| name.is_none() || lookups.contains(&(self.record.number, name));
        lookups.iter().any(|&(other, name)| is_shared(name) && self.overlaps(other))
    }

    fn is_fair(&self, error: &TransactionError) -> bool {
        use TransactionError::*;
        let (&Record { kind, gateway, number, .. }, plan) = (self.record, self.plan);
        let has_no_council = self.was_out(Outage::Council { gateway });
        // Without the council a gateway is taken for silent, and no slice can change hands.
        let was_silent = has_no_council || self.was_out(Outage::Gateway(gateway));
        let was_down = |slice| has_no_council || self.was_out(Outage::Slice { gateway, slice });
        let has_no_second_disk = |slice| was_down(slice) || self.was_out(Outage::SecondDisk(slice));
        let is_rival = |&fill: &usize| {
            let other = &self.history[fill];
            (other.is_in_doubt() || other.timestamp(|_| None).is_some()) && self.overlaps(fill)
        };
        match error {
            Conflict { .. } | Deadlock => kind == Kind::Contended,
            // A correction may take a key that a batch was about to insert.
            DuplicateKey { .. } => kind == Kind::Contended,
            Council(CouncilError::Conflict { .. }) => {
                kind == Kind::Contended || kind == Kind::Creating && self.shares_a_name()
            }
            Council(CouncilError::TargetUsed) if !self.stalls.fills.contains(&number) => false,
            Council(CouncilError::TargetUsed) => match kind {
                Kind::Contended => true,
                // A gateway that cannot be asked may have served a reader of the name.
                Kind::Creating => {
                    let is_of_a_gateway = |&it: &Outage| match it {
                        Outage::Gateway(_) => self.was_out(it),
                        _ => matches!(it, Outage::StoppedGateway(_)),
                    };
                    self.shares_a_name() || self.outages.iter().any(is_of_a_gateway) || was_silent
                }
                Kind::Uncontended => was_silent,
            },
            Council(CouncilError::Overtaken) => {
                (kind == Kind::Contended || was_silent) && self.stalls.fills.iter().any(is_rival)
            }
            UndoBudget(_) => plan.undo_budget < Plan::AMPLE_BYTES,
            SnapshotTooOld { .. } if plan.undo_budget < Plan::AMPLE_BYTES => true,
            OutcomeUnknown(cause) => self.is_fair(cause),
            Council(CouncilError::Unavailable { .. } | CouncilError::WentBack(_)) => has_no_council,
            Unavailable { slice, .. } | Council(CouncilError::WritesLost(slice)) => {
                was_down(*slice)
            }
            NoSecondDisk { slice, .. } => has_no_second_disk(*slice),
            // One bad disk is no excuse, since the other copy or another third worker can be used.
            DiskFull(worker) | Damaged { worker, .. } => {
                let layout = plan.council().layout;
                self.was_out(Outage::Disk(*worker))
                    && layout.slices_on(*worker).any(|slice| has_no_second_disk(slice.id))
            }
            Lost(slice) => was_silent || was_down(*slice),
            GatewayUnreachable(_)
            | SnapshotTooOld { .. }
            | Council(
                CouncilError::Aborted(_)
                | CouncilError::Forgotten(_)
                | CouncilError::SnapshotTooOld { .. },
            ) => was_silent,
            _ => false,
        }
    }
}
