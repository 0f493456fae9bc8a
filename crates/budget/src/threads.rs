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
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::OwnedSemaphorePermit;

use crate::allocator::charging;
use crate::{Budget, Stopped};

/// The processor time that a turn may take on a thread that also carries commits or short queries.
const MAX_FOREGROUND_TURN: Duration = Duration::from_millis(2);
/// On a thread of low priority, where nobody is in such a hurry.
const MAX_BACKGROUND_TURN: Duration = Duration::from_millis(50);
/// A throttled thread must still notice soon that its statement has been stopped.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// The processor time that a turn may take where it is, if its user may have no more threads.
const MAX_CROWDED_TURN: Duration = Duration::from_millis(20);

const HANDOVER_POLL_INTERVAL: Duration = Duration::from_micros(100);
const MAX_HANDOVER_POLLS: usize = if cfg!(tokio_unstable) { 200 } else { 2 };

static THROTTLED_CORES: OnceLock<f64> = OnceLock::new();
static THROTTLED_THREADS: AtomicUsize = AtomicUsize::new(0);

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
    is_throttled: Cell<bool>,
    /// Its place in its user's share. A refusal, which is `None`, lasts for the whole turn, since
    /// some callers pass over an error and rely on the next checkpoint to repeat it.
    thread: OnceCell<Option<OwnedSemaphorePermit>>,
}

impl Turn {
    pub fn length(&self, now: u64) -> Duration {
        Duration::from_nanos(now - self.first_tick.get().unwrap_or(now))
    }

    pub fn make_way(&self, now: u64, budget: &Budget) -> Result<(), Stopped> {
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
            if self.may_keep_thread(budget) {
                detach();
                self.throttle(used - previous);
            } else if used - first > MAX_CROWDED_TURN {
                self.thread.get_or_init(|| None);
                return Err(Stopped::OutOfThreads);
            }
        }
        Ok(())
    }

    fn may_keep_thread(&self, budget: &Budget) -> bool {
        let Some(share) = budget.0.thread_share.get() else { return true };
        if self.thread.get().is_none()
            && let Ok(thread) = share.throttled.clone().try_acquire_owned()
        {
            self.thread.get_or_init(|| Some(thread));
        }
        self.thread.get().is_some_and(Option::is_some)
    }

    fn throttle(&self, used: Duration) {
        let Some(cores) = THROTTLED_CORES.get() else { return };
        if !self.is_throttled.replace(true) {
            THROTTLED_THREADS.fetch_add(1, Ordering::Relaxed);
        }
        let excess = THROTTLED_THREADS.load(Ordering::Relaxed) as f64 / cores - 1.0;
        if excess > 0.0 {
            std::thread::sleep(used.mul_f64(excess).min(MAX_PAUSE));
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.is_throttled.get() {
            THROTTLED_THREADS.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

/// Detaches the calling thread for the rest of its turn, if it is one of a runtime's workers. Call
/// it before work that is known to be long, and has no checkpoints.
pub fn detach() {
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

/// Nanoseconds, as of the kernel's last tick. Reading them takes no system call.
#[inline]
pub(crate) fn coarse_time() -> u64 {
    read_clock(libc::CLOCK_MONOTONIC_COARSE)
}

#[inline]
#[allow(unsafe_code)]
fn read_clock(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes only to `time`. Both clocks exist on every Linux that Rust
    // supports.
    unsafe { libc::clock_gettime(clock, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
