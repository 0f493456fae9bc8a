//! Keeping work that does not yield from holding up the other tasks of its thread.
//!
//! An asynchronous task has its thread until it awaits something. A slow function, or a join that
//! finds no match, may not do so for hours, and cannot be moved while it runs. So the other tasks
//! are moved instead: a checkpoint that finds the turn too long has Tokio start a new worker thread
//! in this one's place. The thread is then *detached*. It carries nothing but this turn, and the
//! kernel can preempt it like any other.
//!
//! A thread of high priority cannot just lower it, because Linux would never let it rise again, and
//! Tokio reuses threads. Such threads are throttled instead: they sleep at their checkpoints, for
//! long enough that all of them together keep to a share of the cores.

use std::cell::{Cell, OnceCell};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::runtime::{Handle, RuntimeFlavor};

use crate::allocator::charging;
use crate::clock::read_clock;
use crate::floods::leave_line;
use crate::thread_shares::{Full, LongTurn, ThreadShare, is_asked_thread, must_give_way};
use crate::{Budget, Stopped};

/// The processor time that a turn may take on a thread that also carries commits or short queries.
const MAX_FOREGROUND_TURN: Duration = Duration::from_millis(2);
/// On a thread of low priority, where nobody is in such a hurry.
const MAX_BACKGROUND_TURN: Duration = Duration::from_millis(50);
/// A throttled thread must still notice soon that its statement has been stopped.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// The processor time that a turn may take where it is, if its user may have no more threads.
const MAX_CROWDED_TURN: Duration = Duration::from_millis(20);
/// If it is the total that is used up, as it may be by many users' ordinary statements. Keeping the
/// thread then makes the others wait, which is better than an error.
const MAX_PATIENT_TURN: Duration = Duration::from_millis(100);
/// Once a turn has outlasted that, hundreds more may follow. They get no such patience for a while.
const IMPATIENCE_LASTS: Duration = Duration::from_secs(5);
/// Pauses of [`MAX_PAUSE`] would let hundreds of threads take every core from the runtime. So a
/// gateway's go on pausing if they would use more than this many times their share of the cores.
const MAX_OVERUSE: f64 = 2.0;
/// On an overloaded machine the threads that have paused then wait for a core, and the runtime's
/// workers would be a few among hundreds. So a pause also goes on while too many others are awake.
/// Those may be waiting for this one, so it lasts at most this many times as long.
const MAX_STRETCH: u32 = 16;

const HANDOVER_POLL_INTERVAL: Duration = Duration::from_micros(100);
const MAX_HANDOVER_POLLS: usize = if cfg!(tokio_unstable) { 200 } else { 2 };

static THROTTLED_CORES: OnceLock<f64> = OnceLock::new();
static THROTTLED_THREADS: AtomicUsize = AtomicUsize::new(0);
static PAUSING_THREADS: AtomicUsize = AtomicUsize::new(0);
static THROTTLED_USERS: AtomicUsize = AtomicUsize::new(0);
static IMPATIENT_UNTIL: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static IS_BACKGROUND: Cell<bool> = const { Cell::new(false) };
}

/// Sets how many cores the detached threads of high priority may use between them. Until then they
/// are not throttled. Only the first call counts.
pub fn throttle_to(cores: f64) {
    assert!(cores > 0.0, "throttled work must still end");
    THROTTLED_CORES.get_or_init(|| cores);
}

/// Declares that the calling thread has low priority, and so never needs throttling.
pub fn mark_as_background() {
    IS_BACKGROUND.set(true);
}

/// A stretch of work without yielding. It is timed from its first checkpoints, so that a short one
/// makes no system call.
#[derive(Default)]
pub(crate) struct Turn {
    first_tick: Cell<Option<u64>>,
    /// The thread's processor time at the turn's second tick, and at its latest.
    processor_times: Cell<Option<(Duration, Duration)>>,
    throttled: OnceCell<Throttled>,
    /// Its place in its user's share. A refusal, which is `None`, lasts for the whole turn, since
    /// some callers pass over an error and rely on the next checkpoint to repeat it.
    thread: OnceCell<Option<LongTurn>>,
}

impl Turn {
    pub fn length(&self, now: u64) -> Duration {
        Duration::from_nanos(now - self.first_tick.get().unwrap_or(now))
    }

    /// A long pause asks `reason_to_stop`, and tells it the turn's length.
    pub fn make_way(
        &self,
        now: u64,
        budget: &Budget,
        reason_to_stop: impl Fn(Duration) -> Option<Stopped>,
    ) -> Result<(), Stopped> {
        let first_tick = self.first_tick.get().unwrap_or(now);
        self.first_tick.set(Some(first_tick));
        if now == first_tick {
            return Ok(());
        }
        // By the clock, a busy machine would make every turn seem long.
        let used = Duration::from_nanos(read_clock(libc::CLOCK_THREAD_CPUTIME_ID));
        let (first, previous) = self.processor_times.get().unwrap_or((used, used));
        self.processor_times.set(Some((first, used)));
        if IS_BACKGROUND.get() {
            if used - first > MAX_BACKGROUND_TURN {
                detach();
            }
        } else if used - first > MAX_FOREGROUND_TURN {
            if must_give_way(self.length(now)) {
                self.thread.get_or_init(|| None);
            }
            let Err(full) = self.keep_thread(budget) else {
                detach();
                return self.throttle(used - previous, budget, |paused| {
                    reason_to_stop(self.length(now) + paused)
                });
            };
            let is_patient =
                matches!(full, Full::Total) && now >= IMPATIENT_UNTIL.load(Ordering::Relaxed);
            if used - first > if is_patient { MAX_PATIENT_TURN } else { MAX_CROWDED_TURN } {
                if is_patient {
                    let until = now + IMPATIENCE_LASTS.as_nanos() as u64;
                    IMPATIENT_UNTIL.store(until, Ordering::Relaxed);
                }
                self.thread.get_or_init(|| None);
                return Err(Stopped::OutOfThreads);
            }
        }
        Ok(())
    }

    fn keep_thread(&self, budget: &Budget) -> Result<(), Full> {
        match (self.thread.get(), budget.0.thread_share.get()) {
            (Some(None), _) => Err(Full::Share),
            (None, Some(share)) if !is_asked_thread() => {
                share.begin_long_turn().map(|turn| _ = self.thread.set(Some(turn)))
            }
            _ => Ok(()),
        }
    }

    fn throttle(
        &self,
        used: Duration,
        budget: &Budget,
        reason_to_stop: impl Fn(Duration) -> Option<Stopped>,
    ) -> Result<(), Stopped> {
        let Some(&cores) = THROTTLED_CORES.get() else { return Ok(()) };
        let throttled = self.throttled.get_or_init(|| Throttled::new(budget));
        let pause =
            |threads: usize, cores: f64| used.mul_f64((threads as f64 / cores - 1.0).max(0.0));
        let usual = pause(THROTTLED_THREADS.load(Ordering::Relaxed), cores);
        let (mut paused, _pausing) = (usual.min(MAX_PAUSE), Pausing::new());
        std::thread::sleep(paused);
        // If its successor was slow to start, this thread still has other tasks to carry.
        if Handle::try_current().is_ok_and(|runtime| may_be_worker(&runtime)) {
            return Ok(());
        }
        // Each user has an equal part of the cores here, so one with few threads hardly waits.
        while let Some(share) = &throttled.0 {
            let users = THROTTLED_USERS.load(Ordering::Relaxed).max(1);
            let own = share.throttled.load(Ordering::Relaxed);
            let mut wanted = pause(own * users, cores * MAX_OVERUSE);
            // Twice as many as are awake on average, and two more, is rare while there are cores.
            let too_many = (2.0 * cores * MAX_OVERUSE) as usize + 2;
            if own > too_many && Pausing::others_awake() >= too_many {
                wanted = wanted.max((paused + usual).min(usual * MAX_STRETCH));
            }
            let more = wanted.saturating_sub(paused).min(MAX_PAUSE);
            if more.is_zero() {
                break;
            }
            if let Some(reason) = reason_to_stop(paused) {
                return Err(reason);
            }
            std::thread::sleep(more);
            paused += more;
        }
        Ok(())
    }
}

/// Counts a throttled thread among those that are pausing.
struct Pausing;

impl Pausing {
    fn new() -> Pausing {
        PAUSING_THREADS.fetch_add(1, Ordering::Relaxed);
        Pausing
    }

    fn others_awake() -> usize {
        let pausing = PAUSING_THREADS.load(Ordering::Relaxed);
        THROTTLED_THREADS.load(Ordering::Relaxed).saturating_sub(pausing)
    }
}

impl Drop for Pausing {
    fn drop(&mut self) {
        PAUSING_THREADS.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Counts a thread among those that are throttled, and among its user's.
struct Throttled(Option<Arc<ThreadShare>>);

impl Throttled {
    fn new(budget: &Budget) -> Throttled {
        let share = budget.0.thread_share.get().cloned();
        THROTTLED_THREADS.fetch_add(1, Ordering::Relaxed);
        if share.as_ref().is_some_and(|it| it.throttled.fetch_add(1, Ordering::AcqRel) == 0) {
            THROTTLED_USERS.fetch_add(1, Ordering::Relaxed);
        }
        Throttled(share)
    }
}

impl Drop for Throttled {
    fn drop(&mut self) {
        THROTTLED_THREADS.fetch_sub(1, Ordering::Relaxed);
        if self.0.as_ref().is_some_and(|it| it.throttled.fetch_sub(1, Ordering::AcqRel) == 1) {
            THROTTLED_USERS.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

/// Detaches the calling thread for the rest of its turn, if it is one of a runtime's workers. Call
/// it before work that is known to be long, and has no checkpoints.
pub fn detach() {
    hand_over();
    leave_line();
}

fn hand_over() {
    let Ok(runtime) = Handle::try_current() else { return };
    if runtime.runtime_flavor() != RuntimeFlavor::MultiThread || !may_be_worker(&runtime) {
        return;
    }
    // Tokio gives this thread its tasks back at the end, unless the new one has taken them by then.
    let wait_for_successor = || {
        for _ in (0..MAX_HANDOVER_POLLS).take_while(|_| may_be_worker(&runtime)) {
            std::thread::sleep(HANDOVER_POLL_INTERVAL);
        }
    };
    charging(None, || tokio::task::block_in_place(wait_for_successor));
}

/// Only Tokio's unstable interface can tell. Without it, every checkpoint of a long turn tries
/// again.
#[cfg(not(tokio_unstable))]
fn may_be_worker(_: &Handle) -> bool {
    true
}

#[cfg(tokio_unstable)]
fn may_be_worker(runtime: &Handle) -> bool {
    let (metrics, me) = (runtime.metrics(), std::thread::current().id());
    (0..metrics.num_workers()).any(|worker| metrics.worker_thread_id(worker) == Some(me))
}
