//! The council's time of day, as a client knows it between two of its calls.
//!
//! Each timestamp comes with a reading of the council's clock, which bounds that clock's offset
//! from the client's monotonic one. The offset moves only as far as such bounds demand, so it is
//! soon as exact as the quickest call.

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Client;

/// The client's own clock is used while it is within this many microseconds of the council's,
/// because it is then likely to be more exact than a time that came over the network.
const TOLERANCE: i64 = 1_000;

pub(super) struct Clock {
    started: Instant,
    /// What must be added to the microseconds since `started` to give the council's time.
    offset: Mutex<Option<i64>>,
}

impl Clock {
    pub fn new() -> Clock {
        Clock { started: Instant::now(), offset: Mutex::default() }
    }

    /// In microseconds, by the monotonic clock.
    pub fn uptime(&self) -> i64 {
        self.started.elapsed().as_micros() as i64
    }

    /// The council's clock has shown `time` since the uptime `asked`. The client's shows `own`.
    pub fn learn(&self, asked: i64, time: i64, own: i64) {
        let (uptime, mut offset) = (self.uptime(), self.offset.lock());
        *offset = Some(offset.unwrap_or(own - uptime).clamp(time - uptime, time - asked));
    }
}

impl Client {
    /// By the clock that dates the commits, in microseconds since 1970. This sends nothing.
    pub fn time_of_day(&self) -> i64 {
        let clock = &self.cache.clock;
        let (before, own, after) = (clock.uptime(), self.link.host.time_of_day(), clock.uptime());
        let is_own =
            |offset: &i64| (before - TOLERANCE..=after + TOLERANCE).contains(&(own - offset));
        clock.offset.lock().filter(|offset| !is_own(offset)).map_or(own, |offset| after + offset)
    }
}
