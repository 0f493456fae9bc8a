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
use tokio::sync::{MutexGuard, RwLock, RwLockReadGuard};
use tokio::time::{Instant, sleep};
use understudy_host::{Bug, Host, probe};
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
/// The microseconds that an entry's timestamps stand for are far fewer: 32 for its range, and one
/// for every 2,048 commits.
const MIN_ENTRY_GAP: i64 = 250;
/// By how many microseconds two readings of both clocks may disagree.
const ROUNDING: i64 = 2;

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
    /// For each entry with commits that is on its way through the log, a time that is not after
    /// theirs.
    logging_since: Mutex<Vec<i64>>,
    /// The time of the last entry. It is held until the next has been given to Raft, so that the
    /// log has the entries in the order of their times.
    last_time: tokio::sync::Mutex<Option<i64>>,
    /// Each entry holds this for reading until it has been applied.
    unapplied: RwLock<()>,
}

/// An entry on its way through the log. Drop it once that has been applied, or has failed.
pub(super) struct PendingEntry<'t> {
    /// Present if the log's entries are dated.
    pub time: Option<EntryTime>,
    turn: Option<MutexGuard<'t, Option<i64>>>,
    _unapplied: RwLockReadGuard<'t, ()>,
    _logging: Option<LoggingCommits<'t>>,
}

impl PendingEntry<'_> {
    /// Lets the next entry be dated.
    pub fn note_submitted(&mut self) {
        self.turn = None;
    }
}

struct LoggingCommits<'t> {
    tenure: &'t Tenure,
    since: i64,
}

impl Drop for LoggingCommits<'_> {
    fn drop(&mut self) {
        let mut all = self.tenure.logging_since.lock();
        if let Some(nth) = all.iter().position(|since| *since == self.since) {
            all.remove(nth);
        }
    }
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
        let (logging_since, last_time, unapplied) = Default::default();
        Tenure { noted_at: AtomicI64::new(self.uptime()), logging_since, last_time, unapplied }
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

    /// Waits for the next entry's turn, and dates it.
    pub(super) async fn begin_entry<'t>(
        &self,
        tenure: &'t Tenure,
        has_commits: bool,
    ) -> PendingEntry<'t> {
        let mut last_time = tenure.last_time.lock().await;
        let _logging = has_commits.then(|| {
            let mut all = tenure.logging_since.lock();
            if self.host.planted(Bug::ForgetEarlierEntries) {
                all.clear();
            }
            let since = self.time_at_once();
            all.push(since);
            LoggingCommits { tenure, since }
        });
        let mut time = None;
        if self.keeps_history() {
            time = self.time_beside_unapplied(tenure, *last_time).await;
            if time.is_none() {
                drop(tenure.unapplied.write().await);
                time = Some(self.time_for_entry(tenure).await);
            }
        }
        *last_time = time.map(|time| time.now);
        let _unapplied = tenure.unapplied.read().await;
        PendingEntry { time, turn: Some(last_time), _unapplied, _logging }
    }

    /// The state does not show the entries that are under way, so it cannot say how long the next
    /// must wait. It need not wait at all if the clock has run evenly since the last of them, and
    /// is past that one's timestamps.
    async fn time_beside_unapplied(&self, tenure: &Tenure, last: Option<i64>) -> Option<EntryTime> {
        let last = last.filter(|_| tenure.unapplied.try_write().is_err())?;
        // In this order, a delay between two readings cannot look like a step back.
        let (uptime, now) = (self.clock.uptime(), self.time_of_day().await);
        let has_stepped_back =
            now + ROUNDING < last + uptime - tenure.noted_at.load(Ordering::SeqCst);
        if has_stepped_back || now < last + MIN_ENTRY_GAP {
            probe!("council: an entry waits for those before it");
            return None;
        }
        let uptime = self.clock.uptime();
        Some(EntryTime { now, elapsed: uptime - tenure.noted_at.swap(uptime, Ordering::SeqCst) })
    }

    /// The time of day, and a time that is before that of every commit which is yet to be applied.
    pub(super) fn time_before_next_commit(&self, tenure: &Tenure) -> (i64, i64) {
        let now = self.time_at_once();
        (now, tenure.logging_since.lock().iter().copied().min().unwrap_or(now) - 1)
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
    /// Every earlier entry must have been applied.
    async fn time_for_entry(&self, Tenure { noted_at, .. }: &Tenure) -> EntryTime {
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
