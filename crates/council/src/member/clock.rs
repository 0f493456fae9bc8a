//! The council's time of day, by which `AS OF` finds a timestamp.
//!
//! It is the median of the members' clocks, so that one wrong clock changes nothing. Each member
//! keeps that median as an offset from its monotonic clock. The offset moves only when a majority
//! shows it to be wrong, so it also holds while the right clocks are too few to outvote a wrong
//! one. Followers keep it too, since they are elected just when another member has gone.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_host::Host;
use understudy_placement::Timestamp;

use super::MemberContext;
use super::peers::Message;
use crate::ClockReading;
use crate::state::EntryTime;

const COMPARE_PERIOD: Duration = Duration::from_secs(1);
const COMPARE_TIMEOUT: Duration = Duration::from_millis(200);
/// A member's own clock is used while it is within this many microseconds of the median, because it
/// is more exact than a time that came over the network.
const TOLERANCE: i64 = 50_000;

pub(super) struct Clock {
    started: Instant,
    /// `None` until the clocks have been compared.
    offsets: Mutex<Option<Offsets>>,
    /// The last entry before the clock last went back a little.
    before_step: Mutex<Option<Dated>>,
}

/// The times of one tenure's entries. A tenure that has ended may still be preparing an entry, so
/// it shares none of this with the next.
pub(super) struct Tenure {
    /// This member's uptime when it last put the time in the log, or else when it began to lead.
    noted_at: AtomicI64,
    /// While commits are on their way through the log, a time that is not after theirs.
    logging_since: Mutex<Option<i64>>,
}

#[derive(Clone, Copy)]
struct Dated {
    time: i64,
    uptime: i64,
}

/// What must be added to the microseconds since `started` to give a time of day.
#[derive(Clone, Copy)]
struct Offsets {
    own: i64,
    agreed: i64,
}

impl Clock {
    pub fn new() -> Clock {
        Clock { started: Instant::now(), offsets: Mutex::default(), before_step: Mutex::default() }
    }

    pub fn begin_tenure(&self) -> Tenure {
        Tenure { noted_at: AtomicI64::new(self.uptime()), logging_since: Mutex::default() }
    }

    /// The microseconds since the tenure last put the time in the log.
    pub fn unnoted(&self, tenure: &Tenure) -> i64 {
        self.uptime() - tenure.noted_at.load(Ordering::SeqCst)
    }

    /// In microseconds, by the monotonic clock.
    pub fn uptime(&self) -> i64 {
        self.started.elapsed().as_micros() as i64
    }

    /// The least and the greatest that this member's own offset can be.
    fn own_offset(&self, host: &Host) -> (i64, i64) {
        let (before, time) = (self.uptime(), host.time_of_day());
        (time - self.uptime(), time - before)
    }
}

impl MemberContext {
    /// In microseconds since 1970. It waits only if this member's clock has just been set.
    pub(super) async fn time_of_day(&self) -> i64 {
        let (least, greatest) = self.clock.own_offset(&self.host);
        let is_own = |offset| (least - TOLERANCE..=greatest + TOLERANCE).contains(&offset);
        let known = self.clock.offsets.lock().filter(|it| is_own(it.own));
        let agreed = match known {
            Some(offsets) => offsets.agreed,
            None => self.compare_clocks().await,
        };
        self.time_by(agreed)
    }

    fn time_by(&self, agreed: i64) -> i64 {
        let (least, greatest) = self.clock.own_offset(&self.host);
        match (least - TOLERANCE..=greatest + TOLERANCE).contains(&agreed) {
            true => self.host.time_of_day(),
            false => self.clock.uptime() + agreed,
        }
    }

    /// The time of day by the last comparison of the clocks.
    fn time_at_once(&self) -> i64 {
        let offsets = *self.clock.offsets.lock();
        offsets.map_or_else(|| self.host.time_of_day(), |it| self.time_by(it.agreed))
    }

    /// Says whether the entry that is about to be dated and logged has commits.
    pub(super) fn set_logging_commits(&self, tenure: &Tenure, is_logging: bool) {
        let mut since = tenure.logging_since.lock();
        *since = is_logging.then(|| self.time_at_once());
    }

    /// The time of day, and a time that is before that of every commit which is yet to be applied.
    pub(super) fn time_before_next_commit(&self, tenure: &Tenure) -> (i64, i64) {
        let now = self.time_at_once();
        (now, tenure.logging_since.lock().unwrap_or(now) - 1)
    }

    /// What the clock shows, and the least that the time `ago` microseconds before can be called if
    /// it is to follow every commit that had been made by then.
    pub(super) async fn read_clock(&self, tenure: &Tenure, ago: i64) -> ClockReading {
        let now = self.time_noting_steps(&tenure.noted_at).await;
        let then = self.clock.uptime() - ago;
        let before_step = *self.clock.before_step.lock();
        ClockReading { now, least_then: before_step.map(|it| it.time - (it.uptime - then).max(0)) }
    }

    async fn time_noting_steps(&self, noted_at: &AtomicI64) -> i64 {
        // In this order, a delay between two readings cannot look like a step back.
        let (uptime, now) = (self.clock.uptime(), self.time_of_day().await);
        let state = self.machine.state();
        let noted_at = noted_at.load(Ordering::SeqCst);
        let reading = EntryTime { now, elapsed: uptime - noted_at };
        if let Some(time) = state.history.stepped_back_from(reading) {
            *self.clock.before_step.lock() = Some(Dated { time, uptime: noted_at });
        }
        now
    }

    /// The time of the next log entry, once that would not date its commits after their answers.
    pub(super) async fn time_for_entry(&self, Tenure { noted_at, .. }: &Tenure) -> EntryTime {
        loop {
            let (now, uptime) = (self.time_noting_steps(noted_at).await, self.clock.uptime());
            let time = EntryTime { now, elapsed: uptime - noted_at.load(Ordering::SeqCst) };
            let earliest = {
                let state = self.machine.state();
                state.history.earliest_entry(time, Timestamp(state.timestamps.ceiling))
            };
            if earliest <= now {
                noted_at.store(uptime, Ordering::SeqCst);
                return time;
            }
            sleep(Duration::from_micros((earliest - now) as u64)).await;
        }
    }

    pub(super) async fn keep_time(self: Arc<MemberContext>) {
        loop {
            if self.keeps_history() {
                self.compare_clocks().await;
            }
            sleep(COMPARE_PERIOD).await;
        }
    }

    /// Gives the new offset. Each answer bounds one member's offset, and so they bound the median.
    async fn compare_clocks(&self) -> i64 {
        let (host, clock) = (&self.host, &self.clock);
        let ask = async |member| {
            let asked = clock.uptime();
            match self.sender().send::<i64>(member, &Message::TimeOfDay, COMPARE_TIMEOUT).await {
                Some(time) => (time.saturating_sub(clock.uptime()), time.saturating_sub(asked)),
                None => (i64::MIN, i64::MAX),
            }
        };
        let (others, own) = (join_all(self.others().map(ask)).await, clock.own_offset(host));
        let (mut least, mut greatest): (Vec<_>, Vec<_>) = others.into_iter().chain([own]).unzip();
        least.sort_unstable();
        greatest.sort_unstable();
        let middle = least.len() / 2;
        let mut offsets = clock.offsets.lock();
        let agreed = offsets.map_or(own.1, |it| it.agreed).clamp(least[middle], greatest[middle]);
        *offsets = Some(Offsets { own: own.1, agreed });
        agreed
    }
}
