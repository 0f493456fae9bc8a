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
//! Short queries come first. A large one that has its slot must also wait its turn behind them, and
//! large ones do that one at a time. So the longer short queries wait, the fewer large ones start,
//! and yet none starves.
//!
//! A slot is released when rows start to flow, so that a slow client holds none. Transactions that
//! hold locks have separate slots, or everybody who wants their rows would be waiting for the
//! readers too. Each class of slot is [shared fairly](FairQueue) between users.
//!
//! A large query is refused if thousands of its user's are waiting already. Each of those holds a
//! connection, which its client could otherwise use for a short one.
//!
//! A query that runs out of memory is not refused at once. It runs again with its joins spilling,
//! and then with no other large query beside it: see [`MemoryMode`]. If it is still crowded out, it
//! also has its turn among the queries that were taken for short and have *grown* at the gateway.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use understudy_budget::{Claim, FairQueue, Permit};
use understudy_dispatch::{MemoryMode, Round};
use understudy_values::{SqlError, SqlState};

use super::Usage;
use crate::UserId;

/// A commit's every message waits behind the short tasks that share its worker's core.
const SHORT_TASKS_PER_CORE: f64 = 32.0;
/// This many short queries may run on every worker at once, however few cores those have.
const MIN_SHORT_QUERIES: u64 = 2;
/// A waiting task costs its gateway timers and probes, so a backlog of them feeds itself.
const MAX_SHORT_TASKS: u64 = 1 << 15;
/// Shapes are hashed to this many lines.
const SHAPE_LINES: usize = 256;
/// A query that reads this many rows for each of the workers' cores would hold up the short ones.
/// A scan of that size uses no more than two cores of a worker.
const SCANNING_ROWS_PER_CORE: f64 = 50_000.0;

/// How many large scans may run at once, and as many large joins. Workers that share a core get
/// fewer in proportion.
const MAX_LARGE_QUERIES: f64 = 24.0;
const MIN_LARGE_QUERIES: u64 = 4;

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

pub(crate) struct Admission {
    for_readers: Queues,
    for_lock_holders: Queues,
    /// It has room for all, so only an exclusive claim makes any wait.
    grown: FairQueue,
    scanning_rows: f64,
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
    /// For each of the other demands that has to wait.
    large: BTreeMap<Demand, FairQueue>,
}

/// Given up when dropped.
pub(crate) struct AdmissionSlot(#[expect(dead_code)] Vec<Permit>);

/// Tells whoever started a query whether it is waiting here. Clones share the answer.
#[derive(Clone, Default)]
pub struct Queueing {
    waiting: Arc<AtomicUsize>,
    holds_locks: bool,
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
        Admission::for_workers(1, u64::MAX, 2.0)
    }
}

impl Admission {
    /// `memory_bytes` and `cores` are what each has.
    pub fn for_workers(workers: u64, memory_bytes: u64, cores: f64) -> Admission {
        let one_for_each = |mebibytes: u64| (memory_bytes >> 20) / mebibytes;
        let short = ((SHORT_TASKS_PER_CORE * cores) as u64).min(one_for_each(2).max(8));
        let short = short.min(MAX_SHORT_TASKS / workers).max(MIN_SHORT_QUERIES);
        let most = ((MAX_LARGE_QUERIES * cores.min(1.0)) as u64).max(MIN_LARGE_QUERIES);
        let large = [
            (Demand::Scanning, one_for_each(16).clamp(2, most)),
            (Demand::Steady, one_for_each(32).clamp(2, most)),
            (Demand::Heavy, one_for_each(128).clamp(1, 3)),
        ];
        let queue = |(demand, slots)| (demand, FairQueue::new(slots as usize, SLOT_TIMEOUT));
        let for_one_shape = ((short - short / 4) * workers) as usize;
        let shape = |_| FairQueue::new(for_one_shape, SHORT_SLOT_TIMEOUT);
        let short = || FairQueue::new((short * workers) as usize, SHORT_SLOT_TIMEOUT);
        let queues = || Queues {
            shapes: (0..SHAPE_LINES).map(shape).collect(),
            widths: (0..=workers.ilog2()).map(|_| short()).collect(),
            short: short(),
            turnstile: FairQueue::new(1, SLOT_TIMEOUT),
            large: large.map(queue).into(),
        };
        let scanning_rows = SCANNING_ROWS_PER_CORE * cores.min(2.0) * workers as f64;
        let grown = FairQueue::new(usize::MAX, SLOT_TIMEOUT);
        Admission { for_readers: queues(), for_lock_holders: queues(), grown, scanning_rows }
    }

    /// The demand of a fragment that reads so many rows on so many workers, and keeps few.
    pub fn demand_of_reading(&self, rows: f64, workers: usize) -> Demand {
        if rows >= self.scanning_rows { Demand::Scanning } else { Demand::Short(workers) }
    }

    /// Refuses a large query that would join too long a queue. One that holds locks may be the last
    /// step of much work, and is never refused.
    pub fn check_backlog(&self, demand: Demand, queueing: &Queueing) -> Result<(), SqlError> {
        let backlogs = self.for_readers.large.values().map(|queue| queue.backlog_of(queueing.user));
        if demand < Demand::Scanning
            || queueing.holds_locks
            || backlogs.sum::<usize>() < MAX_BACKLOG
        {
            return Ok(());
        }
        let message =
            format!("{MAX_BACKLOG} large queries of this user are already waiting to run");
        let hint = "The query was not run. Send it again later.";
        Err(SqlState::INSUFFICIENT_RESOURCES.error(message).with_hint(hint))
    }

    /// For a query that has no large slot, and has begun to take much of the gateway's memory.
    pub async fn enter_as_grown(&self, queueing: &Queueing) -> AdmissionSlot {
        let _in_queue = queueing.join();
        AdmissionSlot(vec![self.grown.acquire(queueing.user, Claim::Slots(1)).await])
    }

    /// Waits for a slot, if this class needs one. `shape` is a hash of the plan's shape.
    pub async fn enter_as(
        &self,
        shape: usize,
        demand: Demand,
        memory_mode: MemoryMode,
        queueing: &Queueing,
    ) -> AdmissionSlot {
        let queues = if queueing.holds_locks { &self.for_lock_holders } else { &self.for_readers };
        let one = Claim::Slots(1);
        let (wanted, claim) = match (memory_mode, demand) {
            (MemoryMode::Exclusive(round), _) => {
                let both = [&self.for_readers, &self.for_lock_holders];
                let large = both.iter().flat_map(|all| all.large.values().rev());
                let grown = (round.setbacks.0 >= SETBACKS_BESIDE_GROWN).then_some(&self.grown);
                (large.chain(grown).collect(), Claim::Exclusive)
            }
            (_, Demand::Negligible) => return AdmissionSlot(Vec::new()),
            (_, Demand::Short(workers)) => {
                let width = (workers.ilog2() as usize).min(queues.widths.len() - 1);
                let line = &queues.shapes[shape % SHAPE_LINES];
                (vec![line, &queues.widths[width], &queues.short], Claim::Slots(workers))
            }
            (MemoryMode::Spilling, Demand::Steady) => (vec![&queues.large[&Demand::Heavy]], one),
            _ => (vec![&queues.large[&demand]], one),
        };
        let (_in_queue, user, mut permits) = (queueing.join(), queueing.user, Vec::new());
        if claim == Claim::Exclusive {
            let others_are_idle = join_all(wanted.iter().map(|queue| queue.others_are_idle(user)));
            _ = tokio::time::timeout(SLOT_TIMEOUT, others_are_idle).await;
        }
        for queue in wanted {
            permits.push(queue.acquire(user, claim).await);
        }
        if let MemoryMode::Exclusive(Round { setbacks, .. }) = memory_mode {
            // Its slots may have expired under it last time, and let in those that crowded it out.
            let more = SLOT_TIMEOUT * (2u32.pow(setbacks.0) - 1);
            permits.iter().for_each(|permit| permit.renew(more));
        }
        if demand >= Demand::Scanning {
            let _turn = queues.turnstile.acquire(user, one).await;
            let lines = queues.shapes.iter().filter(|line| line.backlog_of(user) > 0);
            join_all(Vec::from_iter(lines.map(|line| line.acquire(user, one).map(drop)))).await;
            for queue in queues.widths.iter().chain([&queues.short]) {
                drop(queue.acquire(user, one).await);
            }
        }
        AdmissionSlot(permits)
    }
}

#[cfg(test)]
impl super::Engine {
    /// Holds every slot for large readers, until the result is dropped.
    pub(crate) fn take_large_slots(&self) -> Vec<Permit> {
        Self::take_all(self.gateway.admission.for_readers.large.values().collect())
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
mod tests {
    use tokio::task::unconstrained;

    use super::*;
    use understudy_dispatch::Setbacks;

    impl Admission {
        /// As a query of the next shape in rotation.
        async fn enter(&self, demand: Demand, mode: MemoryMode, by: &Queueing) -> AdmissionSlot {
            thread_local!(static NEXT: std::cell::Cell<usize> = Default::default());
            self.enter_as(NEXT.replace(NEXT.get() + 1), demand, mode, by).await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_of_one_shape_holds_up_large_queries_but_no_other_short_one() {
        let (admission, queueing) = (Admission::for_workers(4, 1 << 30, 2.0), Queueing::default());
        let enter = |shape, demand| {
            unconstrained(admission.enter_as(shape, demand, MemoryMode::InMemory, &queueing))
        };
        let mut slow = Vec::from_iter((0..100).map(|_| enter(1, Demand::Short(4)).boxed()));
        let running = Vec::from_iter(slow.iter_mut().filter_map(|it| it.now_or_never()));
        assert_eq!(running.len(), 48);
        assert!(enter(2, Demand::Short(4)).now_or_never().is_some());
        assert!(enter(3, Demand::Scanning).now_or_never().is_none());
    }

    #[tokio::test]
    async fn long_readers_hold_up_neither_short_ones_nor_a_holder_of_locks() {
        let admission = Admission::for_workers(1, 64 << 20, 1.0);
        let try_to_enter = |demand, memory_mode, holds_locks| {
            admission
                .enter(demand, memory_mode, &Queueing::default().holding_locks(holds_locks))
                .now_or_never()
        };
        let scans = Vec::from_iter(std::iter::from_fn(|| {
            try_to_enter(Demand::Scanning, MemoryMode::InMemory, false)
        }));
        assert_eq!(scans.len(), 4);
        assert!(try_to_enter(Demand::Short(1), MemoryMode::InMemory, false).is_some());
        assert!(try_to_enter(Demand::Scanning, MemoryMode::InMemory, true).is_some());
        let alone = MemoryMode::Exclusive(Round::default());
        assert!(try_to_enter(Demand::Heavy, alone, false).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_that_is_crowded_out_again_is_left_alone_twice_as_long() {
        let (admission, queueing) = (Admission::default(), Queueing::default());
        for (setbacks, slots) in [(0, 1), (1, 2), (3, 8)] {
            let _alone = admission
                .enter(
                    Demand::Steady,
                    MemoryMode::Exclusive(Round {
                        setbacks: Setbacks(setbacks),
                        ..Round::default()
                    }),
                    &queueing,
                )
                .await;
            let began = tokio::time::Instant::now();
            admission.enter(Demand::Steady, MemoryMode::InMemory, &queueing).await;
            assert_eq!(began.elapsed().as_secs() / SLOT_TIMEOUT.as_secs(), slots);
        }
    }

    #[tokio::test]
    async fn a_query_that_is_crowded_out_has_its_turn_among_those_that_have_grown() {
        let (admission, queueing) = (Admission::default(), Queueing::default());
        let grow = |user| admission.enter_as_grown(&queueing.clone().of_user(user)).now_or_never();
        let round = Round { setbacks: Setbacks(SETBACKS_BESIDE_GROWN), ..Round::default() };
        let alone = admission.enter(Demand::Negligible, MemoryMode::Exclusive(round), &queueing);
        let (earlier, mut alone) = (grow(queueing.user), unconstrained(alone).boxed());
        assert!(earlier.is_some() && (&mut alone).now_or_never().is_none());
        assert!(grow(queueing.user).is_none() && grow(UserId(7)).is_some());
        drop(earlier);
        assert!(alone.now_or_never().is_some() && grow(queueing.user).is_some());
    }

    #[tokio::test]
    async fn short_queries_share_slots_by_the_workers_that_they_visit() {
        for (visited, admitted) in [(400, 8), (4, 800)] {
            let (admission, queueing) =
                (Admission::for_workers(400, 1 << 30, 0.25), Queueing::default());
            let enter = || admission.enter(Demand::Short(visited), MemoryMode::InMemory, &queueing);
            let running = std::iter::from_fn(|| unconstrained(enter()).now_or_never());
            assert_eq!(Vec::from_iter(running).len(), admitted);
        }
    }

    #[tokio::test]
    async fn a_query_of_a_few_workers_does_not_wait_for_a_backlog_of_wide_ones() {
        let (admission, queueing) =
            (Admission::for_workers(400, 1 << 30, 0.25), Queueing::default());
        let enter = |visited| {
            unconstrained(admission.enter(Demand::Short(visited), MemoryMode::InMemory, &queueing))
        };
        let mut running = Vec::from_iter(std::iter::from_fn(|| enter(400).now_or_never()));
        let mut waiting =
            Vec::from_iter([400; 50].into_iter().chain([4]).map(|it| enter(it).boxed()));
        assert!(waiting.iter_mut().all(|entering| entering.now_or_never().is_none()));
        running.pop();
        assert!(waiting.pop().and_then(FutureExt::now_or_never).is_some());
    }

    #[tokio::test]
    async fn one_large_query_starts_for_each_backlog_of_short_ones() {
        let (admission, queueing) = (Admission::default(), Queueing::default());
        let enter =
            |demand| unconstrained(admission.enter(demand, MemoryMode::InMemory, &queueing));
        let everywhere = Demand::Short(2 * SHORT_TASKS_PER_CORE as usize);
        let running = enter(everywhere).await;
        let mut waiting =
            [Demand::Scanning, Demand::Scanning, everywhere].map(|it| enter(it).boxed());
        assert!(waiting.iter_mut().all(|entering| entering.now_or_never().is_none()));
        drop(running);
        let [first, mut second, short] = waiting;
        let (_first, short) = (first.await, short.await);
        assert!((&mut second).now_or_never().is_none());
        drop(short);
        second.await;
    }

    #[tokio::test]
    async fn only_a_large_reader_behind_thousands_of_its_own_users_is_refused() {
        let (admission, crowd) = (Admission::default(), Queueing::default());
        let (mut running, mut waiting) = (Vec::new(), Vec::new());
        while admission.check_backlog(Demand::Heavy, &crowd).is_ok() {
            let mut entering = admission.enter(Demand::Heavy, MemoryMode::InMemory, &crowd).boxed();
            match (&mut entering).now_or_never() {
                Some(slot) => running.push(slot),
                None => waiting.push(entering),
            }
        }
        assert_eq!((running.len(), waiting.len()), (3, MAX_BACKLOG));
        let refusal = admission.check_backlog(Demand::Scanning, &crowd).unwrap_err();
        assert_eq!(refusal.state.code(), "53000");
        assert!(admission.check_backlog(Demand::Short(1), &crowd).is_ok());
        assert!(admission.check_backlog(Demand::Heavy, &crowd.holding_locks(true)).is_ok());
        assert!(admission.check_backlog(Demand::Heavy, &crowd.clone().of_user(UserId(7))).is_ok());
    }
}
