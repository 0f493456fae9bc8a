//! Calls to workers that end even if the worker has been paused or cut off.
//!
//! A page may rightly take minutes, so a call has no deadline. Instead a worker that keeps us
//! waiting is probed. One probe serves all callers. While it is overdue the worker is *suspect*,
//! and new tasks go to other copies without waiting for the council to notice anything.
//!
//! It is *lost* only once the council has given it up, or it has no heartbeat either. Until then it
//! may merely be busy, and running its tasks again would make everybody busier.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use understudy_council::Client;
use understudy_host::{DISK_STALL, Host, LOST_AFTER, ProcessId, Service};
use understudy_placement::{NodeId, WorkerId};
use understudy_values::SqlState;

use super::census::Census;
use super::laggards::Laggards;
use super::{Answer, Machines, Reply, Request};
use crate::failure::Failure;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Keeps a node that waits for thousands of calls from spending itself on probes.
const PROBE_INTERVAL_PER_CALL: Duration = Duration::from_micros(200);
/// In an exchange every process waits for another, and their probes together must stay few.
const PROBE_INTERVAL_PER_PROCESS: Duration = Duration::from_micros(400);
/// Those whose turns come first may have had their answers already.
const MAX_WAIT_FOR_TURN: Duration = Duration::from_millis(1400);
const SUSPECT_AFTER: Duration = Duration::from_millis(10);
/// If workers are [often later](Peers::are_often_late) than that, their slices must not go back and
/// forth, a few at a time, to copies that are as busy and have colder caches.
const SUSPECT_IF_OFTEN_LATE_AFTER: Duration = Duration::from_millis(150);
const JUDGED_EVERY: Duration = Duration::from_millis(300);
/// Among thousands of processes one is always late, and losing it may cost the work of all.
const TIMEOUT_PER_PROCESS: Duration = Duration::from_millis(4);
const MAX_TIMEOUT: Duration = Duration::from_secs(7);

/// By now the council has taken a dead worker off the map, so nothing is routed to it anyway.
const PROBE_LIMIT: Duration = Duration::from_secs(10);

/// A worker may move to another machine. Groups that are out of date cost only time.
const MACHINES_KEPT_FOR: Duration = Duration::from_secs(10);

const CENSUS_PERIOD: Duration = Duration::from_secs(1);
/// With no more workers than this, the first query may as well call them all.
const MAX_UNSURVEYED_WORKERS: usize = 32;

/// A plan may take this fraction of a worker's memory. The worker holds it several times over, and
/// cannot refuse a message before it has read it.
const PLAN_SHARE: usize = 8;
/// It may always take this much, since the planner may put broadcasts of megabytes in it.
const ALWAYS_ALLOWED_PLAN_BYTES: usize = 32 << 20;

pub struct Peers {
    host: Host,
    council: Client,
    /// Has a holder for each call that has kept us waiting.
    waiting: Arc<()>,
    probes: Mutex<BTreeMap<WorkerId, Probe>>,
    /// Only a gateway takes one.
    census: Mutex<Arc<Census>>,
    pub(crate) laggards: Laggards,
    max_plan_bytes: AtomicUsize,
    /// When each worker last answered a probe.
    answered_at: Mutex<HashMap<WorkerId, Instant>>,
    /// When each last answered any other call. One whose disk has stalled may still do that.
    replied_at: Mutex<HashMap<WorkerId, Instant>>,
    /// With when that was worked out.
    machines: Mutex<Option<(Arc<Machines>, Instant)>>,
}

/// A caller's place among several on other nodes that wait for the same worker, if it is enough
/// that one of them loses it. They take turns to probe it.
#[derive(Clone, Copy)]
pub struct ProbeTurn {
    pub own: usize,
    pub among: usize,
}

impl ProbeTurn {
    pub const ALONE: ProbeTurn = ProbeTurn { own: 0, among: 1 };
}

struct Probe {
    sent: Instant,
    suspect_from: Instant,
    /// Whether the worker is lost. Closed when the probe ends.
    is_lost: watch::Receiver<bool>,
}

impl Peers {
    pub fn new(host: Host, council: Client) -> Arc<Peers> {
        Arc::new(Peers {
            host,
            council,
            waiting: Arc::default(),
            probes: Mutex::default(),
            census: Mutex::default(),
            laggards: Laggards::default(),
            max_plan_bytes: usize::MAX.into(),
            answered_at: Mutex::default(),
            replied_at: Mutex::default(),
            machines: Mutex::default(),
        })
    }

    pub fn machines(&self) -> Arc<Machines> {
        let known = self.machines.lock().clone();
        if let Some((machines, _)) = known.filter(|(_, at)| at.elapsed() < MACHINES_KEPT_FOR) {
            return machines;
        }
        // It outlives the statement that asks, which must not be charged for it.
        understudy_budget::uncounted(|| {
            let machine_of = |worker: WorkerId| self.host.network.machine_of(worker.into());
            let all = Vec::from_iter(self.council.map().layout.workers().map(machine_of));
            let machines = Arc::new(Machines::new(&all));
            *self.machines.lock() = Some((machines.clone(), Instant::now()));
            machines
        })
    }

    /// For a gateway: keeps learning who shares a process, and how fast the machines run, for as
    /// long as this exists.
    pub fn keep_census(self: &Arc<Self>) {
        let peers = Arc::downgrade(self);
        self.host.follow_speeds(move || Some(peers.upgrade()?.council.map()));
        let peers = Arc::downgrade(self);
        self.host.spawn(async move {
            while peers.upgrade().map(|peers| peers.take_census()).is_some() {
                sleep(CENSUS_PERIOD).await;
            }
        });
    }

    fn take_census(&self) {
        let (map, earlier) = (self.council.map(), self.census.lock().clone());
        let census = earlier.updated(map.layout.workers().map(|it| self.process_of(it)));
        if map.layout.worker_count() > MAX_UNSURVEYED_WORKERS {
            let strangers = census.strangers(&self.machines(), |worker| map.has_role(worker));
            strangers.into_iter().for_each(|worker| self.tell(worker, &Request::Ping));
        }
        *self.census.lock() = Arc::new(census);
    }

    /// About how many processes the workers have. A worker takes the others to be like its own.
    pub fn processes(&self) -> usize {
        let counted = self.census.lock().processes;
        let workers = || self.council.map().layout.worker_count();
        counted.unwrap_or_else(|| workers().div_ceil(understudy_budget::sharers()))
    }

    /// Only a gateway knows.
    pub fn has_neighbours(&self, worker: WorkerId) -> bool {
        !self.census.lock().neighbours_of(worker).is_empty()
    }

    /// For a worker that has been lost. Its whole process may have been, and a query must not find
    /// that out with one attempt for each of its workers.
    pub fn suspect_neighbours_of(self: &Arc<Self>, worker: WorkerId) {
        let census = self.census.lock().clone();
        census
            .neighbours_of(worker)
            .into_iter()
            .for_each(|it| drop(self.probe(it, Duration::ZERO)));
    }

    /// Gives the workers that share this one's machine. Those that are silent too will soon be
    /// suspect, although no task has waited for them.
    pub fn probe_machine_of(self: &Arc<Self>, worker: WorkerId) -> Vec<WorkerId> {
        let workers = self.machines().beside(worker);
        workers.inspect(|&worker| self.doubt(worker)).collect()
    }

    /// See [`Network::process_of`](understudy_host::Network::process_of).
    pub fn process_of(&self, worker: WorkerId) -> Option<ProcessId> {
        self.host.network.process_of(worker.into())
    }

    pub fn are_together(&self, one: WorkerId, other: WorkerId) -> bool {
        self.process_of(one).is_some_and(|process| self.process_of(other) == Some(process))
    }

    /// For a worker that is silent if another is, so that no task need wait for it too.
    pub fn doubt(self: &Arc<Self>, worker: WorkerId) {
        drop(self.probe(worker, self.grace()));
    }

    /// Refuses from now on the plans that are too large for workers with this much memory.
    pub fn limit_plans(&self, worker_bytes: usize) {
        let limit = (worker_bytes / PLAN_SHARE).max(ALWAYS_ALLOWED_PLAN_BYTES);
        self.max_plan_bytes.store(limit, Ordering::Relaxed);
    }

    /// Sends the request before returning.
    pub fn call(
        self: &Arc<Self>,
        worker: WorkerId,
        request: &Request,
    ) -> BoxFuture<'static, Answer> {
        self.call_in_turn(worker, request, ProbeTurn::ALONE)
    }

    pub fn call_in_turn(
        self: &Arc<Self>,
        worker: WorkerId,
        request: &Request,
        turn: ProbeTurn,
    ) -> BoxFuture<'static, Answer> {
        let (bytes, limit) = (request.plan_bytes(), self.max_plan_bytes.load(Ordering::Relaxed));
        if bytes > limit {
            let message = format!(
                "the statement's values are too big for a worker: size {bytes}, maximum size \
                 {limit}; raise worker_memory"
            );
            let refusal = Failure::Sql(SqlState::PROGRAM_LIMIT_EXCEEDED.error(message));
            return Box::pin(std::future::ready(Err(refusal)));
        }
        let answer = self.host.call::<_, Answer>(worker.into(), Service::Query, request);
        let peers = self.clone();
        Box::pin(async move {
            tokio::select! {
                biased;
                answer = answer => if let Ok(answer) = answer {
                    peers.replied_at.lock().insert(worker, Instant::now());
                    // That also shows whether it is still in the same process.
                    if let Err(Failure::Lost(other)) = answer
                        && other != worker
                        && peers.are_together(worker, other)
                    {
                        drop(peers.probe(other, Duration::ZERO));
                    }
                    return answer;
                },
                () = peers.until_lost(worker, turn) => {}
            }
            drop(peers.probe(worker, Duration::ZERO));
            Err(Failure::Lost(worker))
        })
    }

    /// Resolves if a worker that keeps the caller waiting has been lost.
    pub async fn until_lost(
        self: &Arc<Self>,
        worker: WorkerId,
        ProbeTurn { own, among }: ProbeTurn,
    ) {
        sleep(PROBE_INTERVAL).await;
        let alone = PROBE_INTERVAL.max(PROBE_INTERVAL_PER_PROCESS * self.processes() as u32);
        let interval = (alone * among as u32).min(alone + MAX_WAIT_FOR_TURN);
        sleep(alone - PROBE_INTERVAL + (interval - alone) * own as u32 / among as u32).await;
        let waiting = self.waiting.clone();
        while self.has_answered_within(worker, alone)
            || self.probe(worker, self.grace()).wait_for(|is_lost| *is_lost).await.is_err()
        {
            sleep(interval.max(PROBE_INTERVAL_PER_CALL * Arc::strong_count(&waiting) as u32)).await;
        }
    }

    /// For a worker that is leaving a probe unanswered.
    async fn until_given_up(&self, worker: WorkerId) {
        let max_wait =
            (TIMEOUT_PER_PROCESS * self.processes() as u32).clamp(LOST_AFTER, MAX_TIMEOUT);
        loop {
            sleep(JUDGED_EVERY.max(max_wait / 8)).await;
            if self.host.silence_of(worker.into()) >= max_wait || self.is_evicted(worker).await {
                return;
            }
        }
    }

    async fn is_evicted(&self, worker: WorkerId) -> bool {
        // Only a gateway is told of every change to the map.
        if matches!(self.host.node, NodeId::Worker(_)) && self.may_ask_council() {
            let slices =
                self.council.map().layout.slices_on(worker).map(|slice| slice.id).collect();
            _ = timeout(PROBE_INTERVAL, self.council.refresh_slices(slices)).await;
        }
        let map = self.council.map();
        map.layout
            .slices_on(worker)
            .any(|slice| map.roles(slice.id).copies().all(|copy| copy.worker != worker))
    }

    /// Every worker finds the same ones late, and their questions would fill the leader's time. So
    /// they are left to chance, and together keep to a quarter of the health budget.
    fn may_ask_council(&self) -> bool {
        let turn = 4 * self.host.health_share() * self.probes.lock().len() as u32;
        u128::from(self.host.random()) % turn.as_micros().max(1) < JUDGED_EVERY.as_micros()
    }

    /// Sends a request whose loss does no harm.
    pub fn tell(&self, worker: WorkerId, request: &Request) {
        drop(self.host.call::<_, Answer>(worker.into(), Service::Query, request));
    }

    pub fn is_suspect(&self, worker: WorkerId) -> bool {
        self.probes.lock().get(&worker).is_some_and(|probe| probe.suspect_from <= Instant::now())
    }

    /// Whether it has shown since `moment` that it runs, so that a probe would tell no more.
    pub fn has_replied_since(&self, worker: WorkerId, moment: Instant) -> bool {
        let has_replied = self.replied_at.lock().get(&worker).is_some_and(|&at| at > moment);
        has_replied && !self.is_suspect(worker)
    }

    /// Whether it answers a probe within `limit` of when that was sent, or has done so as lately.
    pub async fn answers_within(self: &Arc<Self>, worker: WorkerId, limit: Duration) -> bool {
        if self.has_answered_within(worker, limit) {
            return true;
        }
        let sent = self.probes.lock().get(&worker).map_or_else(Instant::now, |probe| probe.sent);
        timeout_at(sent + limit, self.probe(worker, self.grace()).wait_for(|_| false)).await.is_ok()
    }

    /// Whether a worker that is only busy may leave a probe for some milliseconds. It may on a real
    /// network, and in a process whose threads carry the queries of many workers.
    pub fn are_often_late(&self) -> bool {
        !self.machines().is_single() || self.processes() < self.council.map().layout.worker_count()
    }

    /// For how long a probe may go unanswered before its worker is suspect.
    fn grace(&self) -> Duration {
        if self.are_often_late() { SUSPECT_IF_OFTEN_LATE_AFTER } else { SUSPECT_AFTER }
    }

    fn has_answered_within(&self, worker: WorkerId, period: Duration) -> bool {
        let is_recent =
            self.answered_at.lock().get(&worker).is_some_and(|at| at.elapsed() < period);
        is_recent && !self.is_suspect(worker)
    }

    fn probe(self: &Arc<Self>, worker: WorkerId, grace: Duration) -> watch::Receiver<bool> {
        let now = Instant::now();
        let (verdict, is_lost) = match self.probes.lock().entry(worker) {
            Entry::Occupied(probe) => {
                let probe = probe.into_mut();
                probe.suspect_from = probe.suspect_from.min(now + grace);
                return probe.is_lost.clone();
            }
            Entry::Vacant(place) => {
                let (verdict, is_lost) = watch::channel(false);
                let probe = Probe { sent: now, suspect_from: now + grace, is_lost };
                (verdict, place.insert(probe).is_lost.clone())
            }
        };
        // Not under the lock: the woken thread preempts this one, and would then wait for it.
        let peers = self.clone();
        self.host.spawn(async move {
            let ping =
                || peers.host.call::<_, Answer>(worker.into(), Service::Query, &Request::Ping);
            let answered = async {
                while ping().await.is_err() {
                    sleep(PROBE_INTERVAL).await;
                }
                peers.answered_at.lock().insert(worker, Instant::now());
            };
            let judged = async {
                peers.until_given_up(worker).await;
                verdict.send_replace(true);
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = timeout(PROBE_LIMIT, answered) => {}
                () = judged => {}
            }
            peers.probes.lock().remove(&worker);
        });
        is_lost
    }
}

/// A worker whose disk has stalled may never finish a task, and so leaves probes unanswered. That
/// makes it suspect, and lost once it is evicted.
pub async fn answer_probe(host: Host) -> Answer {
    while host.disk.longest_wait() >= DISK_STALL {
        sleep(PROBE_INTERVAL).await;
    }
    Ok(Reply::Done)
}
