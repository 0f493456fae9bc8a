//! Charging the processor time of a query's work to its budget on this node.
//!
//! A thread's clock is read before and after each poll, which the pools do anyway in order to
//! demote long work. Workers pass the time on to the gateway with messages that they already send.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use nix::time::ClockId;
use understudy_budget::Budget;

/// What a poll is timed by.
pub(super) type Clock = fn() -> Duration;

thread_local! {
    /// During a poll that is being charged, the time up to which it has been.
    static CHARGED_UNTIL: Cell<Option<(Clock, Duration)>> = const { Cell::new(None) };
}

/// This needs no system call, and is near enough for polls that are known to be very short.
pub(super) fn wall_time() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

/// Unlike the time on a clock, this does not grow while the thread waits for a core.
pub fn processor_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}

/// Calls `poll`, and also gives the time that it took.
pub(super) fn charged<T>(
    budget: Option<&Budget>,
    clock: Clock,
    poll: impl FnOnce() -> T,
) -> (T, Duration) {
    let before = clock();
    let outer = CHARGED_UNTIL.replace(Some((clock, before)));
    let (polled, after) = (poll(), clock());
    if let Some(((_, since), budget)) = CHARGED_UNTIL.replace(outer).zip(budget) {
        budget.add_processor_time(after.saturating_sub(since));
    }
    (polled, after.saturating_sub(before))
}

/// `work`, with each poll charged to `budget`.
pub(super) async fn charging<F: Future>(budget: Option<Budget>, work: F) -> F::Output {
    let mut work = std::pin::pin!(work);
    std::future::poll_fn(|context| {
        charged(budget.as_ref(), processor_time, || work.as_mut().poll(context)).0
    })
    .await
}

/// The time that the caller's own `budget` has used since it was last taken. That includes the poll
/// that is under way, which for a short task is all the time there is.
pub fn take_processor_time(budget: &Budget) -> Duration {
    if let Some((clock, since)) = CHARGED_UNTIL.get() {
        let now = clock();
        CHARGED_UNTIL.set(Some((clock, now)));
        budget.add_processor_time(now.saturating_sub(since));
    }
    budget.take_processor_time()
}
