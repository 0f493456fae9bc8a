//! A limit on how many threads of a machine do long queries at once.
//!
//! A low priority is not enough. Dozens of long threads make every core look busy, so Linux wakes
//! short work on the core where it last ran, behind other short work. While short requests are
//! arriving, a long thread therefore computes only under a *core lease*, and there are as many of
//! those as the short work leaves room for. The figures are in `journal/core-leases.md`.
//!
//! The invariants:
//!
//! - Only threads that call [`pace`] ever wait, and they hold no lease meanwhile.
//! - A lease expires. So a process that is killed or paused, or a thread that is stuck, holds up
//!   nobody for more than a moment.
//! - Half of the cores are always on lease, so long work does not starve.

mod board;

use std::cell::{Cell, RefCell};
use std::io;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub use board::Length;
use board::{Board, Lease, Micros, now, thread_time};

use super::Priority;

/// How long a thread keeps its lease if others are waiting.
const TERM: Micros = 2_000;
/// Short work that wakes on a long thread's core would otherwise wait for the kernel's next tick.
const YIELD_EVERY: Micros = 200;
/// Reading a thread's processor time is a system call.
const REPORT_EVERY: Micros = 50_000;

static MACHINE: OnceLock<Board> = OnceLock::new();
/// This process's threads that have long work.
static LONG_THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static LONG: RefCell<Option<LongThread>> = const { RefCell::new(None) };
    /// When this thread last reported its processor time, and what that was.
    static REPORTED: Cell<(Micros, Micros)> = const { Cell::new((0, 0)) };
}

/// A thread between its first [`pace`] and its next sleep.
struct LongThread {
    lease: Option<Lease<'static>>,
    paced_at: Micros,
}

/// Shares the limit with the other processes of the system in `directory`. Until then there is
/// none.
pub fn join(directory: &Path) -> io::Result<()> {
    _ = MACHINE.set(Board::open(directory, std::thread::available_parallelism()?.get())?);
    Ok(())
}

/// Frees what the processes of the system in `directory` shared, once they have stopped.
pub fn remove(directory: &Path) {
    _ = std::fs::remove_file(board::path_for(directory));
}

/// Long work calls this between its batches. It may block the thread.
pub fn pace(length: Length) {
    let Some(board) = MACHINE.get() else { return };
    LONG.with_borrow_mut(|thread| thread.get_or_insert_with(LongThread::new).pace(board, length));
}

/// A request that meets no long work is not counted, since every long query begins as a short one.
pub(super) fn note_short_request() {
    if let Some(board) = MACHINE.get().filter(|_| LONG_THREADS.load(Relaxed) > 0) {
        board.want_limit(now());
        report_short_work(board);
    }
}

/// Every runtime's thread calls this before it sleeps.
pub(super) fn before_sleep() {
    let Some(board) = MACHINE.get() else { return };
    LONG.take();
    report_short_work(board);
}

fn report_short_work(board: &Board) {
    let ((reported_at, reported), now) = (REPORTED.get(), now());
    let is_short = matches!(Priority::current(), Some(Priority::Protocol | Priority::Quick));
    if is_short && now - reported_at >= REPORT_EVERY {
        let used = thread_time();
        REPORTED.set((now, used));
        board.add_short_work(used - reported, now);
    }
}

impl LongThread {
    fn new() -> LongThread {
        LONG_THREADS.fetch_add(1, Relaxed);
        LongThread { lease: None, paced_at: 0 }
    }

    fn pace(&mut self, board: &'static Board, length: Length) {
        let time = now();
        if time - self.paced_at < YIELD_EVERY {
            return;
        }
        self.lease = match self.lease.take() {
            Some(lease) if time - lease.began() < TERM => {
                std::thread::yield_now();
                Some(lease)
            }
            Some(lease) => lease.renew(length),
            None => board.wait_for_lease(length),
        };
        self.paced_at = now();
    }
}

impl Drop for LongThread {
    fn drop(&mut self) {
        LONG_THREADS.fetch_sub(1, Relaxed);
    }
}
