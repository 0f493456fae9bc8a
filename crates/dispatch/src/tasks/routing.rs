//! Which worker runs which task, and when to stop trying.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use understudy_host::{DOUBTFUL_AFTER, MAX_CRASHES, Obstacle, Retry, Setback};
use understudy_placement::{Map, Roles, SliceId, WorkerId};
use understudy_transaction::TransactionError;
use understudy_values::SqlState;

use super::division::{Assignment, Division, Place, divide};
use crate::failure::Failure;
use crate::memory::MemoryMode;
use crate::node::Node;
use crate::transport::Copies;

const PAUSE: Duration = Duration::from_millis(50);

/// A laggard counts as having this share of its machine's speed, and so yields all its slices to
/// machines like its own.
const LAGGARDS_SPEED: f32 = 0.4;

/// A query returns to a worker that could not spill if its peers fail too. It bears so many such
/// failures of one worker, and after each waits so long for the peers to come back.
const MAX_FAILED_SPILLS: usize = 8;
const PEER_TIMEOUT: Duration = Duration::from_secs(20);

/// About as many rows as a gateway can deposit and hand out again in a minute.
const ROWS_FOR_ONE_GATEWAY: f64 = 50e6;

/// The workers that have failed one query, or one task of it.
#[derive(Clone, Default)]
pub struct RetryState {
    failures: BTreeMap<WorkerId, usize>,
    retry: Retry,
    /// The numbers of all the statement's attempts, by which workers name the cause of a crash.
    attempts: Arc<Mutex<Vec<u64>>>,
    /// The workers that could not spill its rows, and how often.
    without_disk: BTreeMap<WorkerId, usize>,
    has_lacked_disk: bool,
    /// Whether tasks keep their rows of an exchange, so that each can be replaced alone.
    pub spools_exchanges: bool,
    /// Whether rows that could not be computed again go through the gateway.
    pub deposits_rows: bool,
    /// Whether some of those are the rows of exchanges.
    pub deposits_exchanges: bool,
    /// Set once the gateway's disk has refused such rows, or those of whole tasks.
    pub cannot_deposit: bool,
    /// Set once that disk has damaged a temporary file. A second time ends the statement.
    pub has_met_damage: bool,
    /// Set once an attempt has been [underestimated](Failure::Underestimated).
    pub distrusts_estimates: bool,
    /// Set if it takes locks, draws numbers or the like. It is then not run again merely for speed.
    pub has_effects: bool,
    pub memory_mode: MemoryMode,
}

impl RetryState {
    /// What an intermediate aggregator needs to route these slices as this state would.
    pub fn copies(&self, map: &Map, slices: impl Iterator<Item = SliceId>) -> Copies {
        let roles = slices.map(|slice| (slice, *map.roles(slice))).collect();
        Copies { roles, failures: self.failures.clone() }
    }

    /// The state of the aggregator that is given `copies`.
    pub(super) fn knowing(copies: &Copies) -> RetryState {
        RetryState { failures: copies.failures.clone(), ..RetryState::default() }
    }

    /// Gives each slice to a current copy: the one that has failed least, then one that is not
    /// suspect, then one that is [much faster](understudy_host::Speeds), then the acting primary,
    /// whose cache is warm.
    ///
    /// A worker that has failed keeps a task to itself, where it can hold up no other's. One that
    /// is suspect shares a task only with other suspects. Tasks for single workers may be writes,
    /// which would gain nothing by avoiding a slow machine.
    pub fn choose_copies<'r>(
        &self,
        node: &Node,
        slices: impl Iterator<Item = (SliceId, &'r Roles)>,
        division: Division,
    ) -> Vec<Assignment> {
        let (speeds, laggards, most_tasks) = match division {
            Division::ByWorker => Default::default(),
            Division::ByProcess { most_tasks } => {
                (node.speeds(), node.peers.laggards.current(), most_tasks)
            }
        };
        let standing = |worker| {
            let process = (!laggards.is_empty()).then(|| node.peers.process_of(worker)).flatten();
            let lags = process.is_some_and(|it| laggards.binary_search(&it).is_ok());
            (self.routing_cost(node, worker), if lags { LAGGARDS_SPEED } else { 1.0 })
        };
        // A worker's slices mostly come one after another.
        let mut latest = None;
        let choose = |(slice, roles): (SliceId, &Roles)| {
            let acting = roles.acting.worker;
            latest.take_if(|(worker, _)| *worker != acting);
            let (_, (cost, share)) = *latest.get_or_insert_with(|| (acting, standing(acting)));
            let is_better = |&standby: &WorkerId| {
                let is_faster = |its| speeds.of(acting) * share < speeds.yielding_to(standby) * its;
                // Most slices are settled without a closer look.
                (cost != (0, false) || is_faster(1.0)) && {
                    let (its_cost, its_share) = standing(standby);
                    its_cost < cost || (its_cost == cost && is_faster(its_share))
                }
            };
            let standby = roles.standby.map(|it| it.worker);
            (standby.filter(is_better).unwrap_or(acting), (slice, roles.epoch))
        };
        let place_of = |worker| match division {
            Division::ByWorker => Place::Alone(worker),
            Division::ByProcess { .. } => {
                Place::of(worker, node.peers.process_of(worker), self.routing_cost(node, worker))
            }
        };
        divide(slices.map(choose), place_of, most_tasks)
    }

    pub fn divide(
        &self,
        node: &Node,
        map: &Map,
        slices: impl IntoIterator<Item = SliceId>,
        division: Division,
    ) -> Vec<Assignment> {
        let slices = slices.into_iter().map(|slice| (slice, map.roles(slice)));
        self.choose_copies(node, slices, division)
    }

    /// A task for each worker.
    pub fn assign(
        &self,
        node: &Node,
        map: &Map,
        slices: impl IntoIterator<Item = SliceId>,
    ) -> Vec<Assignment> {
        self.divide(node, map, slices, Division::ByWorker)
    }

    /// Workers for up to `count` tasks that read no slice, from a random start so that queries
    /// share the load. None has two, unless more are wanted than there are workers, and none is on
    /// a slow machine.
    pub fn pick(&self, node: &Node, map: &Map, count: usize, division: Division) -> Vec<WorkerId> {
        let all = map.layout.slices().iter().map(|slice| slice.id);
        let tasks = self.divide(node, map, all, division).into_iter();
        let speeds = node.speeds();
        let cost = |worker| (self.routing_cost(node, worker), speeds.is_slow(worker));
        let mut workers = Vec::from_iter(tasks.map(|(it, _)| (cost(it), it)));
        let best = workers.iter().map(|(routing_cost, _)| *routing_cost).min();
        workers.retain(|(routing_cost, _)| Some(*routing_cost) == best);
        let count = count.min(workers.len() * count.div_ceil(map.layout.worker_count()));
        let start = node.host.random() as usize % workers.len();
        workers.iter().cycle().skip(start).take(count).map(|(_, worker)| *worker).collect()
    }

    fn routing_cost(&self, node: &Node, worker: WorkerId) -> (usize, bool) {
        (
            self.failures.get(&worker).copied().unwrap_or(0),
            node.bypasses_late_workers() && node.peers.is_suspect(worker),
        )
    }

    pub fn note_attempt(&self, number: u64) {
        self.attempts.lock().push(number);
    }

    /// For one that has ended well, so that the runs of a subplan do not pile up.
    pub fn forget_attempt(&self, number: u64) {
        self.attempts.lock().retain(|&known| known != number);
    }

    pub fn has_failures(&self) -> bool {
        !self.failures.is_empty()
    }

    /// If so, each worker must have a task to itself, and with it a disk.
    pub fn has_lacked_disk(&self) -> bool {
        self.has_lacked_disk
    }

    /// Whether to use disks so that further failures cost less. A single one is not worth that.
    pub fn keeps_failing(&self) -> bool {
        self.failures.values().sum::<usize>() >= 2
    }

    /// Whether to hold each task's rows at the gateway until the task has ended.
    pub fn holds_rows(&self) -> bool {
        self.keeps_failing() && !self.cannot_deposit
    }

    /// Whether a statement whose tables have so many rows has failed often enough to take rows
    /// through the gateway. The larger it is, the more that costs beside another ordinary attempt.
    pub fn should_deposit(&self, rows: f64) -> bool {
        let doublings = (1.0 + rows / ROWS_FOR_ONE_GATEWAY).log2() as usize;
        self.failures.values().sum::<usize>() >= 2 + doublings
    }

    pub fn avoid(&mut self, worker: WorkerId) {
        *self.failures.entry(worker).or_default() += 1;
    }

    /// Returns when it is time to try again. Gives the error for the client instead if that would
    /// not help: above all, if the copies of one of `slices` are down.
    pub async fn recover(
        &mut self,
        failure: Failure,
        node: &Node,
        slices: &[SliceId],
    ) -> Result<(), Failure> {
        let Some(failed_worker) = failure.failed_worker() else { return Err(failure) };
        if matches!(failure, Failure::CannotSpill(..)) {
            // The disk may only have been too small for the files of a whole process.
            if !std::mem::replace(&mut self.has_lacked_disk, true)
                && node.peers.has_neighbours(failed_worker)
            {
                return Ok(());
            }
            // A second disk in one cluster is more than a fault: the query may be what fills them.
            let layout = node.council.map().layout.clone();
            let cluster = layout.cluster_of(failed_worker);
            let is_peer =
                |&other: &WorkerId| other != failed_worker && layout.cluster_of(other) == cluster;
            let earlier = self.without_disk.get(&failed_worker).copied().unwrap_or(0);
            if self.without_disk.keys().any(is_peer)
                || earlier == MAX_FAILED_SPILLS
                || (earlier > 0 && !await_peers(node, slices, failed_worker).await)
            {
                return Err(Failure::Sql(failure.into()));
            }
            self.without_disk.insert(failed_worker, earlier + 1);
        }
        tracing::debug!(%failure, "a query goes on without a worker");
        self.avoid(failed_worker);
        if matches!(failure, Failure::Lost(_)) {
            node.peers.suspect_neighbours_of(failed_worker);
        }
        self.retry.note_loss(&node.council.map(), failed_worker, Instant::now());
        let attempts = self.attempts.lock().clone();
        if matches!(failure, Failure::Lost(_))
            && node.host.is_killing_workers(&self.retry, &attempts).await
        {
            let message =
                format!("workers have crashed {MAX_CRASHES} times while running this query");
            let detail = "The query may be the cause, so it is not tried again.";
            return Err(Failure::Sql(SqlState::SYSTEM_ERROR.error(message).with_detail(detail)));
        }
        let setback = match failure {
            Failure::Refused(_, TransactionError::Damaged { is_being_repaired, .. }) => {
                Setback::Damage { is_being_repaired }
            }
            _ => Setback::Passing,
        };
        let pause = self.retry.after(setback, Instant::now());
        let pause = pause.ok_or_else(|| Failure::Sql(failure.into()))?;
        await_copies(node, slices, failed_worker, &self.retry).await?;
        if !pause.is_zero() {
            sleep(pause).await;
        }
        Ok(())
    }
}

/// Waits while `worker` has the only current copy of any of the slices. False if that lasts.
async fn await_peers(node: &Node, slices: &[SliceId], worker: WorkerId) -> bool {
    let is_needed = || {
        let map = node.council.map();
        slices.iter().any(|&slice| map.roles(slice).copies().all(|copy| copy.worker == worker))
    };
    let waiting = async {
        while is_needed() {
            sleep(PAUSE).await;
        }
    };
    timeout(PEER_TIMEOUT, waiting).await.is_ok()
}

/// Waits while all the copies are silent of any of the slices that `failed_worker` holds, and fails
/// once they are down.
async fn await_copies(
    node: &Node,
    slices: &[SliceId],
    failed_worker: WorkerId,
    retry: &Retry,
) -> Result<(), Failure> {
    let layout = node.council.map().layout.clone();
    let all = slices.iter().map(|&slice| layout.slice(slice));
    let held: Vec<_> = all
        .filter(|slice_layout| {
            [slice_layout.primary, slice_layout.fallback].contains(&failed_worker)
        })
        .collect();
    loop {
        let map = node.council.map();
        let down = held.iter().find(|slice_layout| node.host.is_slice_down(&map, slice_layout.id));
        let is_due = retry.has_outwaited(Obstacle::Outage, retry.failing_for(Instant::now()));
        if let Some(slice_layout) = down.filter(|_| is_due) {
            let (slice, primary, fallback) =
                (slice_layout.id, slice_layout.primary, slice_layout.fallback);
            return Err(Failure::Transaction(TransactionError::Unavailable {
                slice,
                primary,
                fallback,
            }));
        }
        let outage = |slice| map.roles(slice).copies().map(|copy| node.host.absence_of(copy)).min();
        if held.iter().all(|slice_layout| outage(slice_layout.id) < Some(DOUBTFUL_AFTER)) {
            return Ok(());
        }
        sleep(PAUSE).await;
    }
}
