//! Tells a worker that is busy from one that is stuck.
//!
//! Heartbeats are answered on a thread of their own, so they show only that the process runs. The
//! worker's other tasks may be seconds late because they are short of processor time, which an
//! eviction only makes worse, or because their thread hangs. The difference is that a busy worker
//! keeps getting something done.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const DELAY_MEMORY: Duration = Duration::from_secs(10);

/// Watches a periodic tick on the worker's main tasks.
pub struct StallDetector {
    period: Duration,
    ticks: Mutex<Ticks>,
    has_worked: AtomicBool,
}

struct Ticks {
    last: Instant,
    seen_working: Instant,
    /// By how much each of the recent ticks was late, and when it came.
    late: Vec<(Duration, Instant)>,
}

impl StallDetector {
    pub fn of_ticks_every(period: Duration) -> StallDetector {
        let ticks = Ticks { last: Instant::now(), seen_working: Instant::now(), late: Vec::new() };
        StallDetector { period, ticks: Mutex::new(ticks), has_worked: AtomicBool::new(false) }
    }

    pub fn tick(&self) {
        let (now, ticks) = (Instant::now(), &mut *self.ticks.lock());
        ticks.late.retain(|(_, came)| now - *came < DELAY_MEMORY);
        let late_by = (now - ticks.last).saturating_sub(self.period);
        // An earlier delay that was no longer can never again be the longest.
        ticks.late.retain(|(by, _)| *by > late_by);
        ticks.late.push((late_by, now));
        (ticks.last, ticks.seen_working) = (now, now);
    }

    /// Records progress. Only work as a primary is reported, because what other threads do says
    /// nothing about the thread that ticks.
    pub fn note_work(&self) {
        self.has_worked.store(true, Relaxed);
    }

    /// For how long the worker has neither ticked nor done any other work.
    pub fn stuck_for(&self) -> Duration {
        let mut ticks = self.ticks.lock();
        if self.has_worked.swap(false, Relaxed) {
            ticks.seen_working = Instant::now();
        }
        ticks.seen_working.elapsed()
    }

    pub fn since_last_tick(&self) -> Duration {
        self.ticks.lock().last.elapsed()
    }

    /// The longest that a tick has recently been late, including one that is overdue now.
    pub fn max_recent_delay(&self) -> Duration {
        self.max_delay_within(Duration::MAX)
    }

    pub fn max_delay_within(&self, period: Duration) -> Duration {
        let ticks = self.ticks.lock();
        let overdue = ticks.last.elapsed().saturating_sub(self.period);
        let recent = ticks.late.iter().filter(|(_, came)| came.elapsed() < period);
        recent.map(|(by, _)| *by).fold(overdue, Duration::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_worker_that_is_late_but_working_is_not_stuck() {
        let (stall_detector, second) =
            (StallDetector::of_ticks_every(Duration::ZERO), Duration::from_secs(1));
        tokio::time::advance(5 * second).await;
        assert_eq!(stall_detector.stuck_for(), 5 * second);
        stall_detector.note_work();
        assert_eq!(
            (stall_detector.stuck_for(), stall_detector.max_recent_delay()),
            (Duration::ZERO, 5 * second)
        );
    }
}
