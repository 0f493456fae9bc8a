//! Timer coalescing for a worker's periodic tasks.
//!
//! Waking up is most of what an idle worker costs. So every period is measured from one moment,
//! which makes the tasks wake together. A worker is *idle* once its log has stood still for a
//! while, and then nothing wakes it more often than its tick.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep_until};
use understudy_host::coarsely;

const IDLE_AFTER: Duration = Duration::from_secs(10);

pub struct AlignedTimers {
    origin: Instant,
    /// The log's next record, and since when it has been that.
    log: Mutex<(u64, Instant)>,
}

impl AlignedTimers {
    pub fn counting_from(origin: Instant) -> AlignedTimers {
        AlignedTimers { origin, log: Mutex::new((0, Instant::now())) }
    }

    /// Ends about on the first multiple of `period` that is more than `min_wait` away.
    pub fn sleep_aligned(&self, period: Duration, min_wait: Duration) -> Sleep {
        let earliest = Instant::now() + min_wait;
        let past =
            Duration::from_nanos(((earliest - self.origin).as_nanos() % period.as_nanos()) as u64);
        sleep_until(coarsely(earliest + period - past))
    }

    pub fn is_idle(&self, next_record: u64) -> bool {
        let mut log = self.log.lock();
        if log.0 != next_record {
            *log = (next_record, Instant::now());
        }
        log.1.elapsed() > IDLE_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tasks_wake_together_and_one_record_ends_idleness() {
        let (timers, ms) = (AlignedTimers::counting_from(Instant::now()), Duration::from_millis);
        timers.sleep_aligned(ms(130), ms(0)).await;
        assert_eq!(
            timers.sleep_aligned(ms(200), ms(100)).deadline(),
            timers.sleep_aligned(ms(400), ms(200)).deadline()
        );
        assert!(!timers.is_idle(0));
        tokio::time::advance(IDLE_AFTER).await;
        assert!(timers.is_idle(0));
        assert!(!timers.is_idle(1));
    }
}
