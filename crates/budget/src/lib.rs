//! What a statement may use of a node: cooperative cancellation and memory accounting.
//!
//! All work for a statement runs under a [`Budget`], which the running thread knows without being
//! passed it. Two things follow from that.
//!
//! - The [allocator](Counting) charges every block to the budget under which it was allocated,
//!   until it is freed, on whichever thread. No code has to report its memory, so none can forget
//!   to, and that includes the libraries.
//! - [`check`] is a *checkpoint*. It fails once the statement has been cancelled, has timed out,
//!   has lost its client, or holds more memory than it may. It costs a few nanoseconds.
//!
//! A checkpoint also notices when the statement has kept its thread for too long without
//! yielding. The thread then hands its other tasks to a new thread (see [`threads`]). Short work
//! therefore runs where it is, and long work holds up nobody else.
//!
//! # What code that works for a statement must do
//!
//! - Call [`check`] in any loop whose length the user decides, at least every few milliseconds.
//! - Call [`reserve`] before making one allocation that may be far larger than its inputs. An
//!   allocator cannot refuse, so the question has to be asked beforehand.
//! - Use [`uncounted`] around work that fills a large cache shared with other statements.
//! - Carry the budget to other threads and tasks with [`Budget::current`].
//!
//! Code that carries commits has no checkpoints, so it is never interrupted. Outside any budget,
//! as in the simulator, every checkpoint passes.

mod allocator;
pub mod blame;
mod clock;
mod crowd;
mod fair_queue;
mod floods;
mod memory;
pub mod plan;
mod scope;
mod thread_shares;
pub mod threads;
mod users;

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use tokio::time::Instant;

use allocator::Account;
pub use allocator::{Counting, heap_bytes};
use crowd::Times;
pub use crowd::{Crowd, was_crowded_lately};
pub use fair_queue::{Claim, FairQueue, Permit, Ticket};
pub use memory::{
    Charge, KeptBytes, MemoryLimit, OutOfMemory, cache_bytes_now, free_memory_bytes,
    is_nearly_full, limit_bytes, set_memory_limit, share_among, sharers,
};
pub use scope::{check, current_bytes, measured, reserve, uncounted, with_room_for_copies};
use thread_shares::ThreadShare;
pub use thread_shares::{AskedThread, MAX_THREADS, Newcomer};
pub use users::UserId;

/// A waiting budget of this size is compared with its share at this interval.
const MIN_WATCHED_BYTES: usize = 4 << 20;
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
const OVERDRAWN_GRACE: Duration = Duration::from_secs(10);

/// Why a statement may not go on.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Stopped {
    #[error("canceling statement due to user request")]
    Cancelled,
    #[error("canceling statement due to statement timeout")]
    TimedOut,
    /// Whoever was waiting for the result has gone.
    #[error("canceling statement because nobody is waiting for it")]
    Abandoned,
    /// It has recursed so deeply that little of the thread's stack is left.
    #[error("stack depth limit exceeded")]
    TooDeep,
    /// It needs a thread of its own, and there is none to spare for its user.
    #[error("too many statements are computing at once")]
    OutOfThreads,
    #[error(transparent)]
    OutOfMemory(#[from] OutOfMemory),
}

/// Says whether work must stop, given how long it has kept its thread without yielding.
type Watcher = Box<dyn Fn(Duration) -> Option<Stopped> + Send + Sync>;

/// Held by whichever of a budget's tasks is being polled.
pub type Turnstile = Arc<tokio::sync::Mutex<()>>;

/// The memory that some work holds on this node, and whether it may go on. Clones share both.
#[derive(Clone)]
pub struct Budget(Arc<Shared>);

struct Shared {
    account: Account,
    /// What the same statement already held under another budget when this one was made.
    inherited_bytes: usize,
    is_abandoned: AtomicBool,
    /// Whether it is among the large budgets, which a shortage may be blamed on.
    is_listed: AtomicBool,
    is_frugal: AtomicBool,
    is_kept: AtomicBool,
    holds_locks: AtomicBool,
    times: Times,
    owner: AtomicU64,
    processor_nanoseconds: AtomicU64,
    /// How many of those have been reported.
    taken_nanoseconds: AtomicU64,
    watcher: Option<Watcher>,
    turnstile: OnceLock<Turnstile>,
    thread_share: OnceLock<Arc<ThreadShare>>,
}

/// Stops the budget's work when it is dropped.
#[must_use]
pub struct StopOnDrop(Budget);

impl Budget {
    /// A budget whose work also stops when `watcher` gives a reason. Checkpoints ask it every few
    /// milliseconds, and tell it how long the work has run without yielding.
    pub fn watched(
        watcher: impl Fn(Duration) -> Option<Stopped> + Send + Sync + 'static,
    ) -> Budget {
        Budget::assemble(0, Some(Box::new(watcher)))
    }

    /// A budget for work that goes on elsewhere, and only while the result is kept. What the
    /// caller's own budget holds counts towards its limit.
    pub fn until_dropped() -> StopOnDrop {
        StopOnDrop(Budget::assemble(scope::current_bytes(), None))
    }

    fn assemble(inherited_bytes: usize, watcher: Option<Watcher>) -> Budget {
        let (account, (is_abandoned, processor_nanoseconds)) = (Account::new(), Default::default());
        let share = Budget::current().and_then(|outer| outer.0.thread_share.get().cloned());
        Budget(Arc::new(Shared {
            account,
            inherited_bytes,
            is_abandoned,
            is_listed: AtomicBool::new(false),
            is_frugal: AtomicBool::new(false),
            is_kept: AtomicBool::new(false),
            holds_locks: AtomicBool::new(false),
            times: Times::new(),
            owner: AtomicU64::new(blame::current_owner().unwrap_or(blame::UNNUMBERED)),
            processor_nanoseconds,
            taken_nanoseconds: AtomicU64::new(0),
            watcher,
            turnstile: OnceLock::new(),
            thread_share: share.map_or_else(OnceLock::new, OnceLock::from),
        }))
    }

    /// The budget that this thread is working under.
    pub fn current() -> Option<Budget> {
        scope::current_budget()
    }

    /// The bytes that were allocated under this budget, and have not been freed.
    pub fn bytes(&self) -> usize {
        self.0.account.bytes()
    }

    /// Notes processor time that the work has used. Only whoever schedules the work can measure it.
    pub fn add_processor_time(&self, time: Duration) {
        self.0.processor_nanoseconds.fetch_add(time.as_nanos() as u64, Ordering::Relaxed);
    }

    /// The processor time that has been noted since this was last called.
    pub fn take_processor_time(&self) -> Duration {
        let all = self.0.processor_nanoseconds.load(Ordering::Relaxed);
        let taken = self.0.taken_nanoseconds.fetch_max(all, Ordering::Relaxed);
        Duration::from_nanos(all.saturating_sub(taken))
    }

    /// All that has been noted, whether or not it has been taken.
    pub fn processor_time_in_all(&self) -> Duration {
        Duration::from_nanos(self.0.processor_nanoseconds.load(Ordering::Relaxed))
    }

    /// Does `work` under this budget.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        scope::enter(self, work)
    }

    /// Polls `work` under this budget, on whichever threads it runs.
    pub async fn attach<F: Future>(self, work: F) -> F::Output {
        let mut work = std::pin::pin!(work);
        std::future::poll_fn(|context| self.run(|| work.as_mut().poll(context))).await
    }

    /// Ends if the budget holds more than its share, as it comes to when others need memory too.
    /// This stands in for the checkpoints of work that is waiting, perhaps for a client that will
    /// never read. Poll it after that work.
    pub async fn until_overdrawn(&self) -> Stopped {
        loop {
            // Nothing wakes this, but a budget grows only when its own work has been woken.
            let is_large = || self.bytes() >= MIN_WATCHED_BYTES;
            std::future::poll_fn(|_| if is_large() { Poll::Ready(()) } else { Poll::Pending })
                .await;
            tokio::time::sleep(WATCH_INTERVAL).await;
            if let Err(shortage) = memory::admit(self, self.bytes(), 0)
                && is_large()
            {
                return shortage.into();
            }
        }
    }

    /// As [`until_overdrawn`](Self::until_overdrawn), for a session, which can only be ended. One
    /// that is not idle is given a while, since its statement may be about to commit.
    pub async fn until_in_the_way(&self) -> Stopped {
        let (mut since, mut latest) = (Instant::now(), Instant::now());
        loop {
            let reason = self.until_overdrawn().await;
            if latest.elapsed() > OVERDRAWN_GRACE / 2 {
                since = Instant::now();
            }
            latest = Instant::now();
            if self.is_idle() || since.elapsed() >= OVERDRAWN_GRACE {
                return reason;
            }
        }
    }

    /// Gives the work a number, by which it can be [blamed](blame). Budgets that are made under
    /// this one inherit it.
    pub fn set_owner(&self, owner: u64) {
        self.0.owner.store(owner, Ordering::Relaxed);
    }

    /// Asks the work to use the disk in place of memory wherever it can. The limit is the same.
    pub fn set_frugal(&self, is_frugal: bool) {
        self.0.is_frugal.store(is_frugal, Ordering::Relaxed);
    }

    /// As last given to [`set_frugal`](Self::set_frugal).
    pub fn is_frugal(&self) -> bool {
        self.0.is_frugal.load(Ordering::Relaxed)
    }

    /// Tells whoever schedules the work whether commits may be waiting for it to end.
    pub fn set_holds_locks(&self, holds_locks: bool) {
        self.0.holds_locks.store(holds_locks, Ordering::Relaxed);
    }

    /// As last given to [`set_holds_locks`](Self::set_holds_locks).
    pub fn holds_locks(&self) -> bool {
        self.0.holds_locks.load(Ordering::Relaxed)
    }

    /// Asks that only one of the work's tasks compute at a time. Each may need much memory for the
    /// intermediate values of one batch, and holds none of that between its turns.
    pub fn use_one_thread(&self) {
        self.0.turnstile.get_or_init(Turnstile::default);
    }

    /// Present after [`use_one_thread`](Self::use_one_thread), for whoever schedules the tasks.
    pub fn turnstile(&self) -> Option<Turnstile> {
        self.0.turnstile.get().cloned()
    }

    /// Whether its [`StopOnDrop`] has been dropped.
    pub fn is_abandoned(&self) -> bool {
        self.0.is_abandoned.load(Ordering::Acquire)
    }

    fn reason_to_stop(&self, unyielding: Duration) -> Option<Stopped> {
        if self.is_abandoned() {
            return Some(Stopped::Abandoned);
        }
        self.0.watcher.as_ref().and_then(|watcher| watcher(unyielding))
    }
}

impl StopOnDrop {
    /// A handle to run the work with, which does not keep it alive.
    pub fn budget(&self) -> Budget {
        self.0.clone()
    }
}

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.0.is_abandoned.store(true, Ordering::Release);
    }
}

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
}

/// Runs code whose checkpoints cannot return an error, such as a library's callbacks. They stop it
/// with [`or_unwind`] instead. Whatever `work` changes must be thrown away if it fails.
pub fn catch_stop<T>(work: impl FnOnce() -> T) -> Result<T, Stopped> {
    let was_catching = IS_CATCHING.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CATCHING.set(was_catching);
    outcome.map_err(|payload| {
        *payload.downcast::<Stopped>().unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// If a checkpoint has failed, unwinds to the enclosing [`catch_stop`]. This is no panic, and logs
/// nothing. Where there is none, the work goes on to the next checkpoint.
#[inline]
pub fn or_unwind(checkpoint: Result<(), Stopped>) {
    if let Err(stopped) = checkpoint
        && IS_CATCHING.get()
        && !std::thread::panicking()
    {
        resume_unwind(Box::new(stopped));
    }
}

/// [`reserve`] within a [`catch_stop`]. Elsewhere it does nothing, so code that also carries
/// commits may call it.
pub fn reserve_or_unwind(bytes: usize) {
    if IS_CATCHING.get() {
        or_unwind(reserve(bytes));
    }
}
