//! One rhythm for all of a worker's periodic tasks.
//!
//! Waking is most of what an idle worker costs. So every period is counted from one moment, which makes tasks wake
//! together, and a worker whose log has stood still for a while *dozes*: nothing wakes it more often than its tick.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep_until};

const DOZE_AFTER: Duration = Duration::from_secs(10);

pub struct Rhythm {
    origin: Instant,
    /// The log's next record, and since when it has been that.
    log: Mutex<(u64, Instant)>,
}

impl Rhythm {
    pub fn starting_now() -> Rhythm {
        Rhythm { origin: Instant::now(), log: Mutex::new((0, Instant::now())) }
    }

    /// Ends on the first multiple of `period` that is more than `least` away.
    pub fn beat(&self, period: Duration, least: Duration) -> Sleep {
        let earliest = Instant::now() + least;
        let past = Duration::from_nanos(((earliest - self.origin).as_nanos() % period.as_nanos()) as u64);
        sleep_until(earliest + period - past)
    }

    pub fn is_dozing(&self, next_record: u64) -> bool {
        let mut log = self.log.lock();
        if log.0 != next_record {
            *log = (next_record, Instant::now());
        }
        log.1.elapsed() > DOZE_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tasks_wake_together_and_one_record_ends_a_doze() {
        let (rhythm, ms) = (Rhythm::starting_now(), Duration::from_millis);
        rhythm.beat(ms(130), ms(0)).await;
        assert_eq!(rhythm.beat(ms(200), ms(100)).deadline(), rhythm.beat(ms(400), ms(200)).deadline());
        assert!(!rhythm.is_dozing(0));
        tokio::time::advance(DOZE_AFTER).await;
        assert!(rhythm.is_dozing(0));
        assert!(!rhythm.is_dozing(1));
    }
}
