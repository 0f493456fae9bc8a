//! How many of a gateway's threads its statements may keep, for each user and in all.
//!
//! If long work had all of a runtime's threads, nothing could be planned, and the runtime would
//! stand still once its workers were [detached](crate::threads). So the totals are bounded, by the
//! gateway's memory, and the runtime [may start more](MAX_THREADS). Part of each total is kept for
//! users who have few threads.
//!
//! A large plan keeps its memory until its statement has run, which may take far longer than making
//! it did. So while memory is short, a run of slow plans makes its user's next ones wait.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::memory::limit_bytes;
use crate::{Budget, heap_bytes};

/// One user's, for work that starts on a thread of its own, and so can wait for one.
const MAX_ASKED_THREADS: usize = 100;
/// One user's, for long turns that have begun on a runtime's worker, and so cannot wait.
const MAX_LONG_TURNS: usize = 384;
/// Nor may a user have more long turns than this many times those that are still free.
const TIMES_FREE: usize = 8;
/// A user with as many long turns as are still free, within these limits, is
/// [flooding](crate::floods).
const FLOOD_TURNS: (usize, usize) = (8, 64);
/// After this, work loses its spare thread if all of those are taken and another user wants one.
const MAX_SPARE_TURN: Duration = Duration::from_secs(10);
const MAX_POOL_THREADS: usize = 512;
const MAX_ALL_LONG_TURNS: usize = 2048;
/// What a gateway's runtime must be able to start. The last are for its workers, logins and files.
pub const MAX_THREADS: usize = 2 * MAX_POOL_THREADS + MAX_ALL_LONG_TURNS + 512;
/// By now most work has ended.
const NEWCOMER_FOR: Duration = Duration::from_millis(500);
/// What the rest may still take. On a busy machine it may hardly have begun.
const SLOW_WORK_BYTES: usize = 8 << 20;
/// How long each slow plan delays its user's next, and how long all of them may.
const PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(20);
/// So much of that is waived. A few slow plans make no pile, and all dashboards may share the user.
const WAIVED_PAUSE: Duration = Duration::from_secs(8);

static SHARES: Mutex<BTreeMap<u64, Weak<ThreadShare>>> = Mutex::new(BTreeMap::new());
/// Work that is no longer a [`Newcomer`] holds a clone.
static SLOW_WORK: LazyLock<Arc<()>> = LazyLock::new(Arc::default);
static TOTALS: LazyLock<Totals> =
    LazyLock::new(|| Totals::for_memory(limit_bytes().unwrap_or(usize::MAX)));
static IS_SPARE_WANTED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Present while the thread does work that has asked for it.
    static ASKED: Cell<Option<Kind>> = const { Cell::new(None) };
}

/// One of the two pools of [`Totals`].
#[derive(Clone, Copy, Default, PartialEq)]
enum Kind {
    #[default]
    Common,
    Spare,
}

/// For all users together.
struct Totals {
    /// Threads that any work may wait for.
    common: Pool,
    /// Further ones, of which each user may have one.
    spare: Pool,
    max_long_turns: usize,
    long_turns: AtomicUsize,
}

struct Pool {
    kind: Kind,
    threads: Arc<Semaphore>,
    /// For those of them whose need of memory is not yet known.
    newcomers: Arc<Semaphore>,
    /// How long a newcomer keeps others waiting while memory is short.
    longest_wait: Duration,
}

impl Totals {
    /// A computing thread's stack and pages take about 1 MiB, or up to 3 with the faster allocator
    /// that gateways of 1 GiB or more have. A large plan takes several more.
    fn for_memory(bytes: usize) -> Totals {
        let mebibytes = bytes >> 20;
        let long_turns = if mebibytes < 1024 { mebibytes.min(512) } else { mebibytes / 3 };
        let pool = |kind, threads: usize, longest_wait| Pool {
            kind,
            longest_wait,
            threads: Arc::new(Semaphore::new(threads.clamp(128, MAX_POOL_THREADS))),
            newcomers: Arc::new(Semaphore::new((mebibytes / 64).clamp(4, MAX_POOL_THREADS))),
        };
        Totals {
            common: pool(Kind::Common, mebibytes / 8, Duration::MAX),
            spare: pool(Kind::Spare, mebibytes / 4, 2 * NEWCOMER_FOR),
            max_long_turns: long_turns.min(MAX_ALL_LONG_TURNS),
            long_turns: AtomicUsize::new(0),
        }
    }
}

impl Pool {
    async fn thread(&self) -> Option<OwnedSemaphorePermit> {
        let mut thread = std::pin::pin!(self.threads.clone().acquire_owned());
        loop {
            if let Ok(thread) = tokio::time::timeout(NEWCOMER_FOR, &mut thread).await {
                return thread.ok();
            }
            IS_SPARE_WANTED.fetch_or(self.kind == Kind::Spare, Relaxed);
        }
    }

    /// `planner` is the user's share, if the work leaves a plan behind.
    async fn enter(
        &self,
        planner: Option<&Arc<ThreadShare>>,
        own: &Arc<Semaphore>,
    ) -> Option<(AskedThread, Newcomer)> {
        let own = own.clone().acquire_owned().await.ok()?;
        loop {
            let thread = self.thread().await?;
            let place = self.newcomers.clone().acquire_owned().await.ok()?;
            if !planner.is_some_and(|share| share.is_paused()) {
                let newcomer = Newcomer(Some((place, planner.cloned())), self.longest_wait);
                return Some((AskedThread(Some([own, thread]), self.kind), newcomer));
            }
            drop((thread, place));
            tokio::time::sleep(NEWCOMER_FOR).await;
        }
    }
}

/// Caches and idle sessions [do not take so much](crate::plan::gateway) by themselves.
fn is_memory_short() -> bool {
    limit_bytes().is_some_and(|limit| heap_bytes() > limit / 4 * 3)
}

pub(crate) struct ThreadShare {
    common: Arc<Semaphore>,
    spare: Arc<Semaphore>,
    paused_until: Mutex<Instant>,
    long_turns: AtomicUsize,
    /// Its threads of either kind that are being throttled.
    pub throttled: AtomicUsize,
}

/// A thread's place in its user's share and in the total, if the work has a user.
#[derive(Default)]
pub struct AskedThread(#[expect(dead_code)] Option<[OwnedSemaphorePermit; 2]>, Kind);

impl AskedThread {
    /// Call this on the thread. However long `work` takes, it needs no other place.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Kind>);
        impl Drop for Restore {
            fn drop(&mut self) {
                ASKED.set(self.0);
            }
        }
        let _restore = Restore(ASKED.replace(Some(self.1)));
        work()
    }
}

/// A place among the few threads that may begin work at once. Work that began all together would
/// run out of memory together, where it could have taken turns.
#[derive(Default)]
pub struct Newcomer(Option<(OwnedSemaphorePermit, Option<Arc<ThreadShare>>)>, Duration);

impl Newcomer {
    /// Awaits the thread's work. Slow work gives up the place while there is memory for more, so
    /// that quick work need not wait for it to end.
    pub async fn during<F: Future>(self, work: F) -> F::Output {
        let Newcomer(Some((place, planner)), mut left) = self else { return work.await };
        let (mut work, began) = (std::pin::pin!(work), Instant::now());
        let ended = |outcome| {
            if let Some(share) = planner.as_ref().filter(|_| began.elapsed() >= NEWCOMER_FOR) {
                let (now, mut until) = (Instant::now(), share.paused_until.lock());
                *until = (now.max(*until) + PAUSE).min(now + WAIVED_PAUSE + MAX_PAUSE);
            }
            outcome
        };
        while !left.is_zero() {
            if let Ok(outcome) = tokio::time::timeout(NEWCOMER_FOR, &mut work).await {
                return ended(outcome);
            }
            left = left.saturating_sub(NEWCOMER_FOR);
            let expected = heap_bytes() + Arc::strong_count(&SLOW_WORK) * SLOW_WORK_BYTES;
            if limit_bytes().is_none_or(|limit| expected < limit / 3 * 2) {
                break;
            }
        }
        let _counted = SLOW_WORK.clone();
        drop(place);
        ended(work.await)
    }
}

pub(crate) fn is_asked_thread() -> bool {
    ASKED.get().is_some()
}

/// Whether this thread's work, which has run for so long, is chosen to stop for another user's.
pub(crate) fn must_give_way(length: Duration) -> bool {
    length > MAX_SPARE_TURN
        && ASKED.get() == Some(Kind::Spare)
        && IS_SPARE_WANTED.swap(false, Relaxed)
        && TOTALS.spare.threads.available_permits() == 0
}

/// A long turn's place in its user's share and in the total.
pub(crate) struct LongTurn(Arc<ThreadShare>);

/// Which limit has left a long turn without a place.
pub(crate) enum Full {
    Share,
    Total,
}

impl ThreadShare {
    fn is_paused(&self) -> bool {
        is_memory_short() && *self.paused_until.lock() > Instant::now() + WAIVED_PAUSE
    }

    pub fn is_flooding(&self) -> bool {
        let (own, (least, most)) = (self.long_turns.load(Relaxed), FLOOD_TURNS);
        let free = || TOTALS.max_long_turns.saturating_sub(TOTALS.long_turns.load(Relaxed));
        own >= least && own >= free().min(most)
    }

    pub fn begin_long_turn(self: &Arc<Self>) -> Result<LongTurn, Full> {
        let own = self.long_turns.fetch_add(1, Relaxed);
        let free = TOTALS.max_long_turns.saturating_sub(TOTALS.long_turns.fetch_add(1, Relaxed));
        let turn = LongTurn(self.clone());
        match own {
            MAX_LONG_TURNS.. => Err(Full::Share),
            _ if own >= TIMES_FREE * free => Err(Full::Total),
            _ => Ok(turn),
        }
    }
}

impl Drop for LongTurn {
    fn drop(&mut self) {
        self.0.long_turns.fetch_sub(1, Relaxed);
        TOTALS.long_turns.fetch_sub(1, Relaxed);
    }
}

impl Budget {
    /// Counts the work's threads against this user's share. Budgets that are made under this one
    /// inherit that. Only the first call counts.
    pub fn share_threads_of(&self, user: u64) {
        let mut shares = SHARES.lock();
        let share = shares.get(&user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let [common, spare] = [MAX_ASKED_THREADS - 1, 1].map(|it| Arc::new(Semaphore::new(it)));
            let (long_turns, throttled) = Default::default();
            let paused_until = Mutex::new(Instant::now());
            let share =
                Arc::new(ThreadShare { common, spare, paused_until, long_turns, throttled });
            shares.retain(|_, share| share.strong_count() > 0);
            shares.insert(user, Arc::downgrade(&share));
            share
        });
        self.0.thread_share.get_or_init(|| share);
    }

    /// Waits until the work's user may have another thread, which is counted while the result is
    /// kept.
    pub async fn wait_for_thread(&self) -> (AskedThread, Newcomer) {
        self.take_thread(false).await
    }

    /// The same for making a plan, which also waits while its user's slow plans are piling up.
    pub async fn wait_to_plan(&self) -> (AskedThread, Newcomer) {
        self.take_thread(true).await
    }

    async fn take_thread(&self, is_planning: bool) -> (AskedThread, Newcomer) {
        let Some(share) = self.0.thread_share.get() else { return Default::default() };
        let planner = is_planning.then_some(share);
        let places = tokio::select! {
            biased;
            places = TOTALS.common.enter(planner, &share.common) => places,
            places = TOTALS.spare.enter(planner, &share.spare) => places,
        };
        places.unwrap_or_default()
    }
}
