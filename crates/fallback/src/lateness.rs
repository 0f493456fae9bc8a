//! How far a worker's tasks are behind their time.
//!
//! Heartbeats are answered on a thread apart, so they show only that the process runs. This shows that it works.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const REMEMBERED: Duration = Duration::from_secs(10);

pub struct Lateness {
    period: Duration,
    ticks: Mutex<Ticks>,
}

struct Ticks {
    last: Instant,
    /// By how much each of the recent ticks was late, and when it came.
    late: Vec<(Duration, Instant)>,
}

impl Lateness {
    pub fn of_ticks_every(period: Duration) -> Lateness {
        Lateness { period, ticks: Mutex::new(Ticks { last: Instant::now(), late: Vec::new() }) }
    }

    pub fn tick(&self) {
        let (by, now, mut ticks) = (self.now(), Instant::now(), self.ticks.lock());
        ticks.late.retain(|(_, came)| now - *came < REMEMBERED);
        ticks.late.push((by, now));
        ticks.last = now;
    }

    /// For how long the next tick has been overdue.
    pub fn now(&self) -> Duration {
        self.ticks.lock().last.elapsed().saturating_sub(self.period)
    }

    pub fn worst_lately(&self) -> Duration {
        let now = self.now();
        self.ticks.lock().late.iter().map(|(by, _)| *by).fold(now, Duration::max)
    }
}
