//! Admission control: how many queries may run at once.
//!
//! Priority pools decide which running work gets the processors, but every running query also has
//! messages, timers and memory on its workers, and a commit waits behind those messages. So a query
//! of more than one slice waits here for a *slot*, and only behind others of about its size. There
//! are enough slots to keep the workers busy, and an overload then lengthens only these queues.
//!
//! Short queries share their slots, but those of each *width*, or number of workers, wait in a line
//! of their own. So a backlog of queries that visit every worker holds up none that visits a few.
//!
//! A query that gives few rows may still search long for them. So each *shape* of short query has a
//! line too, and leaves a quarter of the slots to the others. A slow dashboard then waits only for
//! its own kind.
//!
//! Large queries go cheapest first, by their expected [costs](super::costs), and those that could
//! not finish in time are [refused](super::timed_queue). The costlier they are, the fewer
//! of the slots they may hold. A few already keep every core busy, and more would only make each
//! other late, slow the dashboards and leave no slot for a cheap report.
//!
//! Short queries come first. A large one that has its slot must also wait its turn behind them, and
//! large ones do that one at a time. So the longer short queries wait, the fewer large ones start,
//! and yet none starves. A short query that has proved to cost more than a dashboard does also
//! makes way for a [crowd](super::crowd).
//!
//! Gateways know nothing of each other's queries, so each has only its share of the large slots.
//! But a slot is also held while messages travel, so no share is smaller than that calls for. Many
//! such shares are too much, so a costly query also takes one of the slots that they [all
//! share](super::shared_slots).
//!
//! A slot is released when rows start to flow, so that a slow client holds none. Transactions that
//! hold locks have separate slots, or everybody who wants their rows would be waiting for the
//! readers too. Each class of slot is [shared fairly](FairQueue) between users.
//!
//! A large query is also refused if thousands of its user's are waiting already. Each of those
//! holds a connection, which its client could otherwise use for a short one.
//!
//! A query that runs out of memory is not refused at once. It runs again with its joins spilling,
//! and then with no other large query beside it: see [`MemoryMode`]. If it is still crowded out, it
//! also has its turn among the queries that were taken for short and have *grown* at the gateway.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::Instant;
use understudy_budget::{Claim, FairQueue, Permit};
use understudy_dispatch::{MemoryMode, Round};
use understudy_host::Host;
use understudy_placement::GatewayId;
use understudy_values::{SqlError, SqlState};

use super::Usage;
use super::costs::{Cost, Costs};
use super::crowd::{Crowd, InCrowd};
use super::shared_slots::{SharedSlot, SharedSlots};
use super::timed_queue::{TimedQueue, TimedSlot};
use crate::UserId;

/// A commit's every message waits behind the short tasks that share its worker's core.
const SHORT_TASKS_PER_CORE: f64 = 32.0;
/// Workers that share a process have one task between them, so more queries may visit them all. But
/// those tasks are longer, so the gateways together run no more than this many for that reason.
const MAX_SHORT_OF_PROCESSES: u64 = 64;
/// This many short queries may run on every worker at once, however few cores those have.
const MIN_SHORT_QUERIES: u64 = 2;
/// A waiting task costs its gateway timers and probes, so a backlog of them feeds itself.
const MAX_SHORT_TASKS: u64 = 1 << 15;
/// This share of the short slots is a crowd, if it is at least so many queries of every worker.
const CROWD_SHARE: u64 = 4;
const MIN_CROWD: u64 = 6;
/// Shapes are hashed to this many lines.
const SHAPE_LINES: usize = 256;
/// A query that reads this many rows for each of the workers' cores would hold up the short ones.
/// A scan of that size uses no more than two cores of a worker.
const SCANNING_ROWS_PER_CORE: f64 = 50_000.0;
/// So would one that uses this much processor time on each of those cores, beyond what it takes to
/// start a task on each worker.
const LARGE_TIME_PER_CORE: Duration = Duration::from_micros(2500);
const TIME_PER_TASK: Duration = Duration::from_micros(500);

/// At most so many queries of a class may run that would each keep all the workers' cores busy for
/// this time. It is multiplied by the logarithm of the workers, since among many of those a slot is
/// held longer for messages. One gateway's share of them is at least a third. See
/// `journal/admission-by-cost.md`.
const COSTLY_QUERIES: [(u64, Duration); 2] =
    [(3, Duration::from_millis(50)), (6, Duration::from_micros(2500))];

/// How many large scans may run at once, and as many large joins. Workers that share a core get
/// fewer in proportion.
const MAX_LARGE_QUERIES: f64 = 24.0;
const MIN_LARGE_QUERIES: u64 = 4;
/// A gateway's share of those is cut no further than to this.
const LEAST_LARGE_SHARE: u64 = 6;

/// All the gateways together run so many costly queries, or so many for each doubling of the
/// workers, since among many of those a query mostly waits for the slowest.
const MIN_SHARED_SLOTS: u32 = 8;
const SHARED_SLOTS_PER_DOUBLING: u32 = 2;

/// How long a slot is counted at first. See [`FairQueue`].
const SHORT_SLOT_TIMEOUT: Duration = Duration::from_secs(1);
const SLOT_TIMEOUT: Duration = Duration::from_secs(20);

/// The most large queries that one user may have waiting at one gateway. That is more than all of
/// 1,500 analysts can ask at once.
const MAX_BACKLOG: usize = 2000;

/// After so many setbacks, a query holds back those of its user's that have grown.
const SETBACKS_BESIDE_GROWN: u32 = 2;

/// The classes of query, from the lightest up. Each that has to wait has a queue of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Demand {
    /// It never waits.
    Negligible,
    /// It takes a slot for each of so many workers that it visits.
    Short(usize),
    /// It reads many rows, and keeps few.
    Scanning,
    Steady,
    Heavy,
}

/// How many gateways send queries to the workers, and how many of those share a process.
#[derive(Clone, Copy, Debug)]
pub struct Sharing {
    pub gateways: u64,
    pub workers_per_process: u64,
}

impl Default for Sharing {
    fn default() -> Sharing {
        Sharing { gateways: 1, workers_per_process: 1 }
    }
}

pub(crate) struct Admission {
    for_readers: Queues,
    for_lock_holders: Queues,
    /// It has room for all, so only an exclusive claim makes any wait.
    grown: FairQueue,
    shared: OnceLock<Arc<SharedSlots>>,
    scanning_rows: f64,
    pub costs: Costs,
}

struct Queues {
    /// Each is smaller than `short`, and is passed first.
    shapes: Vec<FairQueue>,
    /// For each power of two of workers visited. Each is as large as `short` and is passed before
    /// it, so the backlog forms here.
    widths: Vec<FairQueue>,
    short: FairQueue,
    /// Lets one large query at a time wait its turn in `short`.
    turnstile: FairQueue,
    crowd: Crowd,
    /// Lets one short report at a time make way for that.
    reports: FairQueue,
    /// For each of the other demands that has to wait.
    large: BTreeMap<Demand, LargeQueues>,
}

struct LargeQueues {
    /// From the smallest. Each is passed first by the queries that cost at least so much.
    costly: [(Duration, TimedQueue); COSTLY_QUERIES.len()],
    all: TimedQueue,
}

/// What a query tells admission about itself.
#[derive(Clone, Copy)]
pub(crate) struct Application {
    /// A hash of what it searches, which chooses its line if it is short.
    pub line: usize,
    pub demand: Demand,
    pub cost: Cost,
    pub memory_mode: MemoryMode,
    /// One that has already waited its turn is not refused for having to try again.
    pub is_retry: bool,
}

/// Given up when dropped.
#[derive(Default)]
pub(crate) struct AdmissionSlot {
    permits: Vec<Permit>,
    large: Vec<TimedSlot>,
    shared: Option<SharedSlot>,
    _in_crowd: Option<InCrowd>,
}

impl AdmissionSlot {
    /// Notes that the query has run to its end in this slot.
    pub fn note_finished(&self) {
        self.large.iter().for_each(TimedSlot::note_finished);
        self.shared.iter().for_each(SharedSlot::note_finished);
    }
}

/// Tells whoever started a query whether it is waiting here. Clones share the answer.
#[derive(Clone, Default)]
pub struct Queueing {
    waiting: Arc<AtomicUsize>,
    holds_locks: bool,
    deadline: Option<Arc<dyn Fn() -> Option<Instant> + Send + Sync>>,
    pub(crate) user: UserId,
    pub(crate) usage: Option<Arc<Usage>>,
}

struct InQueue<'q>(&'q Queueing);

impl Queueing {
    pub fn holding_locks(&self, holds_locks: bool) -> Queueing {
        Queueing { holds_locks, ..self.clone() }
    }

    /// The same, for queries that count against this user's shares.
    pub fn of_user(self, user: UserId) -> Queueing {
        Queueing { user, ..self }
    }

    /// The same, for queries whose processor time and plan are to be noted in `usage`.
    pub fn noting(self, usage: Option<Arc<Usage>>) -> Queueing {
        Queueing { usage, ..self }
    }

    /// The same, for queries that will be cancelled at the time that `deadline` gives, if any.
    pub fn until(self, deadline: impl Fn() -> Option<Instant> + Send + Sync + 'static) -> Queueing {
        Queueing { deadline: Some(Arc::new(deadline)), ..self }
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting.load(Ordering::Relaxed) > 0
    }

    fn join(&self) -> InQueue<'_> {
        self.waiting.fetch_add(1, Ordering::Relaxed);
        InQueue(self)
    }
}

impl Drop for InQueue<'_> {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Default for Admission {
    fn default() -> Admission {
        Admission::for_workers(1, u64::MAX, 2.0, Sharing::default())
    }
}

impl Admission {
    /// `memory_bytes` and `cores` are what each worker has.
    pub fn for_workers(workers: u64, memory_bytes: u64, cores: f64, sharing: Sharing) -> Admission {
        let Sharing { gateways, workers_per_process } = sharing;
        let share = |all: u64, least: u64| all.div_ceil(gateways.max(1)).max(least.min(all));
        let one_for_each = |mebibytes: u64| (memory_bytes >> 20) / mebibytes;
        let at_once = |sharers: u64| {
            let for_cores = (SHORT_TASKS_PER_CORE * cores * sharers as f64) as u64;
            for_cores.min(one_for_each(2).max(8)).min(MAX_SHORT_TASKS * sharers / workers)
        };
        let of_processes = share(at_once(workers_per_process).min(MAX_SHORT_OF_PROCESSES), 0);
        let short = at_once(1).max(of_processes).max(MIN_SHORT_QUERIES);
        let most = ((MAX_LARGE_QUERIES * cores.min(1.0)) as u64).max(MIN_LARGE_QUERIES);
        let large = [
            (Demand::Scanning, one_for_each(16).clamp(2, most)),
            (Demand::Steady, one_for_each(32).clamp(2, most)),
            (Demand::Heavy, one_for_each(128).clamp(1, 3)),
        ];
        let scale = cores * workers as f64 * f64::from(workers.ilog2().max(1));
        let queue = |(demand, slots): (Demand, u64)| {
            let slots = share(slots, LEAST_LARGE_SHARE);
            let with = |most: u64| TimedQueue::new(slots.min(most), SLOT_TIMEOUT);
            let costly = COSTLY_QUERIES
                .map(|(most, time)| (time.mul_f64(scale), with(share(most, most / 3))));
            (demand, LargeQueues { costly, all: with(slots) })
        };
        let for_one_shape = ((short - short / 4) * workers) as usize;
        let shape = |_| FairQueue::new(for_one_shape, SHORT_SLOT_TIMEOUT);
        let crowd = ((short / CROWD_SHARE).max(MIN_CROWD) * workers) as usize;
        let short = || FairQueue::new((short * workers) as usize, SHORT_SLOT_TIMEOUT);
        let queues = || Queues {
            shapes: (0..SHAPE_LINES).map(shape).collect(),
            widths: (0..=workers.ilog2()).map(|_| short()).collect(),
            short: short(),
            turnstile: FairQueue::new(1, SLOT_TIMEOUT),
            crowd: Crowd::of_size(crowd),
            reports: FairQueue::new(1, SLOT_TIMEOUT),
            large: large.map(queue).into(),
        };
        let scanning_rows = SCANNING_ROWS_PER_CORE * cores.min(2.0) * workers as f64;
        let grown = FairQueue::new(usize::MAX, SLOT_TIMEOUT);
        let large_time = TIME_PER_TASK + LARGE_TIME_PER_CORE.mul_f64(cores.min(2.0));
        Admission {
            for_readers: queues(),
            for_lock_holders: queues(),
            grown,
            shared: OnceLock::new(),
            scanning_rows,
            costs: Costs::new(large_time * workers as u32),
        }
    }

    /// From now on costly queries also take slots that all these `gateways` share.
    pub fn share_among(&self, host: Host, gateways: watch::Receiver<Vec<GatewayId>>, workers: u32) {
        let slots = MIN_SHARED_SLOTS.max(SHARED_SLOTS_PER_DOUBLING * workers.ilog2());
        let queue = TimedQueue::new(slots.into(), SLOT_TIMEOUT);
        self.shared.get_or_init(|| SharedSlots::start(host, gateways, queue));
    }

    /// The demand of a fragment that reads so many rows on so many workers, and keeps few.
    pub fn demand_of_reading(&self, rows: f64, workers: usize) -> Demand {
        if rows >= self.scanning_rows { Demand::Scanning } else { Demand::Short(workers) }
    }

    /// For a query that has no large slot, and has begun to take much of the gateway's memory.
    pub async fn enter_as_grown(&self, queueing: &Queueing) -> AdmissionSlot {
        let _in_queue = queueing.join();
        let permits = vec![self.grown.acquire(queueing.user, Claim::Slots(1)).await];
        AdmissionSlot { permits, ..AdmissionSlot::default() }
    }

    /// Waits for a slot, if this class needs one. Only a large query is ever refused.
    pub async fn enter(
        &self,
        application: Application,
        queueing: &Queueing,
    ) -> Result<AdmissionSlot, SqlError> {
        let Application { line, demand, cost, memory_mode, is_retry } = application;
        let queues = if queueing.holds_locks { &self.for_lock_holders } else { &self.for_readers };
        let (user, mut slot) = (queueing.user, AdmissionSlot::default());
        if demand == Demand::Negligible && !matches!(memory_mode, MemoryMode::Exclusive(_)) {
            return Ok(slot);
        }
        let _in_queue = queueing.join();
        match (memory_mode, demand) {
            (MemoryMode::Exclusive(round), _) => slot.permits = self.enter_alone(round, user).await,
            (_, Demand::Short(workers)) => {
                if self.costs.is_report(cost) && !queueing.holds_locks {
                    let _turn =
                        queues.reports.request(user, Claim::Slots(1), cost.time).granted().await;
                    queues.crowd.make_way(user).await;
                }
                slot._in_crowd = Some(queues.crowd.join(user, workers));
                let width = (workers.ilog2() as usize).min(queues.widths.len() - 1);
                let line = &queues.shapes[line % SHAPE_LINES];
                for queue in [line, &queues.widths[width], &queues.short] {
                    slot.permits.push(queue.acquire(user, Claim::Slots(workers)).await);
                }
            }
            _ => {
                let is_spilling = memory_mode == MemoryMode::Spilling && demand == Demand::Steady;
                let large = &queues.large[if is_spilling { &Demand::Heavy } else { &demand }];
                // One that holds locks may be the last step of much work.
                let may_refuse = !is_retry && !queueing.holds_locks;
                if may_refuse {
                    queues.check_backlog(user)?;
                }
                let deadline = || queueing.deadline.as_ref().filter(|_| may_refuse)?();
                for queue in large.for_cost(cost.time) {
                    slot.large.push(queue.enter(user, cost, deadline).await?);
                }
                let is_costly = self.costs.is_large(cost.time) && !queueing.holds_locks;
                if let Some(shared) = self.shared.get().filter(|_| is_costly) {
                    slot.shared = shared.enter(user, cost, deadline()).await?;
                }
            }
        }
        if demand >= Demand::Scanning {
            queues.let_short_ones_pass(user).await;
        }
        Ok(slot)
    }

    /// For a query that has run out of memory. It takes every queue of large ones.
    async fn enter_alone(&self, Round { setbacks, .. }: Round, user: UserId) -> Vec<Permit> {
        let both = [&self.for_readers, &self.for_lock_holders];
        let large = both.iter().flat_map(|it| it.large.values().rev()).map(|it| &it.all.queue);
        let grown = (setbacks.0 >= SETBACKS_BESIDE_GROWN).then_some(&self.grown);
        let (wanted, mut permits) = (Vec::from_iter(large.chain(grown)), Vec::new());
        let others_are_idle = join_all(wanted.iter().map(|queue| queue.others_are_idle(user)));
        _ = tokio::time::timeout(SLOT_TIMEOUT, others_are_idle).await;
        for queue in wanted {
            permits.push(queue.acquire(user, Claim::Exclusive).await);
        }
        // Its slots may have expired under it last time, and let in those that crowded it out.
        let more = SLOT_TIMEOUT * (2u32.pow(setbacks.0) - 1);
        permits.iter().for_each(|permit| permit.renew(more));
        permits
    }
}

impl LargeQueues {
    /// Those that a query must pass, in order.
    fn for_cost(&self, cost: Duration) -> Vec<&TimedQueue> {
        let costly = self.costly.iter().filter(|(least, _)| cost >= *least);
        costly.map(|(_, queue)| queue).chain([&self.all]).collect()
    }
}

impl Queues {
    /// Refuses a large query that would join too long a queue.
    fn check_backlog(&self, user: UserId) -> Result<(), SqlError> {
        let queues = self.large.values().flat_map(|it| it.for_cost(Duration::MAX));
        if queues.map(|it| it.queue.backlog_of(user)).sum::<usize>() < MAX_BACKLOG {
            return Ok(());
        }
        let message =
            format!("{MAX_BACKLOG} large queries of this user are already waiting to run");
        let hint = "The query was not run. Send it again later.";
        Err(SqlState::INSUFFICIENT_RESOURCES.error(message).with_hint(hint))
    }

    /// Ends when the user's short queries that are now waiting have started.
    async fn let_short_ones_pass(&self, user: UserId) {
        let one = Claim::Slots(1);
        let _turn = self.turnstile.acquire(user, one).await;
        let lines = self.shapes.iter().filter(|line| line.backlog_of(user) > 0);
        join_all(Vec::from_iter(lines.map(|line| line.acquire(user, one).map(drop)))).await;
        for queue in self.widths.iter().chain([&self.short]) {
            drop(queue.acquire(user, one).await);
        }
    }
}

#[cfg(test)]
impl super::Engine {
    /// Holds every slot for large readers, until the result is dropped.
    pub(crate) fn take_large_slots(&self) -> Vec<Permit> {
        Self::take_all(
            self.gateway.admission.for_readers.large.values().map(|it| &it.all.queue).collect(),
        )
    }

    /// Likewise for short ones.
    pub(crate) fn take_short_slots(&self) -> Vec<Permit> {
        Self::take_all(vec![&self.gateway.admission.for_readers.short])
    }

    fn take_all(queues: Vec<&FairQueue>) -> Vec<Permit> {
        let take = |queue: &FairQueue| {
            tokio::task::unconstrained(queue.acquire(UserId::default(), Claim::Slots(1)))
                .now_or_never()
        };
        Vec::from_iter(queues.into_iter().flat_map(|queue| std::iter::from_fn(move || take(queue))))
    }
}

#[cfg(test)]
mod tests;
