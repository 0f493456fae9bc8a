//! From a time of day to a timestamp, and back.
//!
//! Timestamps carry the council's clock. The leader puts the time in each log entry, and the
//! entry's timestamps begin at [`TIMESTAMPS_PER_MICROSECOND`] for each microsecond that has passed.
//! So two numbers say exactly when every commit was made, however many there are.
//!
//! That clock can still jump, as when all the members share one machine, and nobody can tell
//! whether it was wrong before the jump or after it. So timestamps do not follow a jump. A new
//! *period* begins, and a time for which two periods disagree is refused.
//!
//! The invariants are these:
//!
//! 1. A time is answered only once it is *final*: the log has an entry of a later time, so no
//!    commit that is still on its way can fall before it.
//! 2. A time never has two answers. One that the clock skipped is recorded before it is answered,
//!    in case the clock comes back to it.
//! 3. A commit's time is that of its entry, and so lies between its request and its answer. The
//!    leader sees to it by waiting until [`Chronology::earliest_entry`].

mod readings;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;

pub(super) use self::readings::AGE_PER_GAP;
use self::readings::Readings;

/// At this rate the 2⁶² timestamps last through 71 years of running.
const TIMESTAMPS_PER_MICROSECOND: u64 = 1 << 11;
/// The microseconds by which the clock may go back, or run ahead of the monotonic clock, within one
/// period. Two leaders never have quite the same time.
const MAX_STEP_BACK: i64 = 100_000;
const MAX_STEP_AHEAD: i64 = 500_000;

/// When a log entry was made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct EntryTime {
    /// By the council's clock, in microseconds since 1970.
    pub now: i64,
    /// The microseconds since this leader's last entry, by its monotonic clock.
    pub elapsed: i64,
}

/// Why a time has no timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unreadable {
    /// It is before the history that is kept.
    TooEarly {
        /// The earliest that can be read, in microseconds since 1970, if any history is kept.
        earliest: Option<i64>,
    },
    /// The council's clock has jumped, and the time could mean more than one moment.
    Ambiguous,
    /// It has yet to come, by the council's clock.
    InFuture,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Chronology {
    /// In the order of their timestamps.
    periods: VecDeque<Period>,
    /// How many [readings](readings) have been added since they were last thinned.
    added: usize,
}

/// A stretch in which the clock did not jump.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Period {
    #[serde(deserialize_with = "crate::old_formats::scale")]
    scale: Scale,
    /// The last time that is known to belong to it.
    until: i64,
    /// The first and the last time that have been answered in the gap which follows it.
    #[serde(deserialize_with = "crate::old_formats::answered_after")]
    answered_after: Option<(i64, i64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Scale {
    /// The microsecond `start` has the timestamps from `first` on. `last` is the last that the log
    /// has issued in the period, or before it.
    Even { start: i64, first: Timestamp, last: Timestamp },
    /// From format 8, whose timestamps only count.
    Uneven(Readings),
}

impl Chronology {
    /// The least timestamp for an entry of this time. `None` if the entry begins a period.
    pub fn first_timestamp(&self, time: EntryTime) -> Option<Timestamp> {
        let period = self.periods.back().filter(|period| period.includes(time))?;
        let Scale::Even { start, first, .. } = period.scale else { return None };
        Some(advanced(first, time.now.max(period.until).saturating_sub(start)))
    }

    /// The time that an entry must wait for, if `ceiling` may have been issued already. It is later
    /// than the entry's own if the clock has gone back a little, or entries come very fast.
    pub fn earliest_entry(&self, time: EntryTime, ceiling: Timestamp) -> i64 {
        let period = self.periods.back().filter(|period| period.includes(time));
        period.map_or(time.now, |period| match period.scale {
            Scale::Even { .. } => period.until.max(period.time_of(ceiling).saturating_add(1)),
            Scale::Uneven(_) => time.now,
        })
    }

    /// The time of the last entry, if the clock has gone back since, but not into a new period.
    pub fn stepped_back_from(&self, time: EntryTime) -> Option<i64> {
        const ROUNDING: i64 = 2;
        let until = self.periods.back().filter(|period| period.includes(time))?.until;
        (time.now + ROUNDING < until + time.elapsed).then_some(until)
    }

    /// The time that gateways are told. Like the next commit, it waits out a small step back.
    pub fn time_to_tell(&self, now: i64) -> i64 {
        let until = self.periods.back().map(|period| period.until);
        until.filter(|until| (now..=now + MAX_STEP_BACK).contains(until)).unwrap_or(now)
    }

    /// Notes an entry, which could issue timestamps from `first` on, and left `last` as the last.
    pub fn note(&mut self, time: EntryTime, first: Timestamp, last: Timestamp) {
        match self.periods.back_mut().filter(|period| period.includes(time)) {
            Some(Period { scale: Scale::Even { last: noted, .. }, until, .. }) => {
                (*noted, *until) = (last, time.now.max(*until))
            }
            _ => self.begin_period(time, Scale::Even { start: time.now, first, last }),
        }
    }

    fn begin_period(&mut self, time: EntryTime, scale: Scale) {
        if let Some(ended) = self.periods.back_mut() {
            // Only a change of scale comes without a jump, and then the two must not overlap.
            if !ended.includes(time) {
                ended.until = ended.until.saturating_add(time.elapsed);
            }
        }
        self.periods.push_back(Period { scale, until: time.now, answered_after: None });
    }

    pub fn forget_before(&mut self, horizon: Timestamp) {
        while self.periods.pop_front_if(|period| period.last() < horizon).is_some() {}
        match self.periods.front_mut().map(|period| &mut period.scale) {
            Some(Scale::Even { start, first, .. }) => {
                let passed = microseconds_between(*first, horizon);
                (*start, *first) = (start.saturating_add(passed), advanced(*first, passed));
            }
            Some(Scale::Uneven(readings)) => readings.forget_before(horizon),
            None => {}
        }
    }

    pub fn newest(&self) -> Option<Timestamp> {
        self.periods.back().map(Period::last)
    }

    pub fn earliest(&self) -> Option<i64> {
        self.periods.iter().map(Period::start).min()
    }

    /// The first time that shows every commit up to `timestamp`, which the log or the leader has
    /// issued. It is the earliest time if the timestamp is older than that.
    pub fn time_of(&self, timestamp: Timestamp) -> Option<i64> {
        let has_begun = |period: &&Period| period.first() <= timestamp;
        let period = self.periods.iter().rfind(has_begun).or(self.periods.front())?;
        Some(period.time_of(timestamp.min(period.last())))
    }

    /// The last timestamp of the microsecond that this one is in. If it was issued, no commit up to
    /// that was decided in a later entry of the log.
    pub fn round_up(&self, timestamp: Timestamp) -> Timestamp {
        self.microsecond_of(timestamp).map_or(timestamp, |(_, last)| last)
    }

    /// The latest timestamp up to this one that shows just the commits of its own time.
    pub fn round_down(&self, timestamp: Timestamp) -> Timestamp {
        let within = self.microsecond_of(timestamp).filter(|(_, last)| timestamp < *last);
        within.map_or(timestamp, |(first, _)| Timestamp(first.0.saturating_sub(1)))
    }

    /// Its first and last timestamps, as far as the log has got.
    fn microsecond_of(&self, timestamp: Timestamp) -> Option<(Timestamp, Timestamp)> {
        self.periods.iter().find_map(|period| match period.scale {
            Scale::Even { first, last, .. } if (first..=last).contains(&timestamp) => {
                let first = advanced(first, microseconds_between(first, timestamp));
                Some((first, Timestamp(advanced(first, 1).0 - 1).min(last)))
            }
            _ => None,
        })
    }

    /// The first time that stands for `timestamp` or for a later one.
    pub fn first_from(&self, timestamp: Timestamp) -> Option<i64> {
        let period = self.periods.iter().find(|period| period.last() >= timestamp)?;
        Some(period.time_of(timestamp))
    }

    /// Like [`first_from`](Self::first_from), but earlier if the clock has gone back since.
    pub fn earliest_from(&self, timestamp: Timestamp) -> Option<i64> {
        let periods = self.periods.iter().filter(|period| period.last() >= timestamp);
        periods.map(|period| period.time_of(timestamp)).min()
    }

    /// Whether [`at`](Self::at) can never give other rows for `time`, while the clock shows `now`.
    pub fn is_final(&self, time: i64, now: i64) -> bool {
        let is_past = |latest: &Period| time < latest.until && latest.until <= now;
        self.periods.back().is_none_or(is_past) && self.before_gap(time).is_none()
    }

    /// Records that a time is about to be answered, in case it lies in a gap.
    pub fn note_asked(&mut self, time: i64) {
        if let Some(before) = self.before_gap(time) {
            let (first, last) = self.periods[before].answered_after.get_or_insert((time, time));
            (*first, *last) = (time.min(*first), time.max(*last));
        }
    }

    /// The timestamp of a time, unless the periods have none for it or disagree.
    pub fn at(&self, time: i64) -> Option<Timestamp> {
        let covering = self.periods.iter().filter(|period| period.covers(time));
        let mut answers = covering.map(|period| period.at(time));
        answers.next().filter(|first| answers.all(|other| other == *first))
    }

    /// The first timestamp and the first time of each period.
    pub fn beginnings(&self) -> impl Iterator<Item = (Timestamp, i64)> {
        self.periods.iter().map(|period| (period.first(), period.start()))
    }

    /// The first timestamp of each period that covers the time.
    pub fn occasions(&self, time: i64) -> impl Iterator<Item = Timestamp> {
        self.periods.iter().filter(move |it| it.covers(time)).map(Period::first)
    }

    /// For a time that no period covers, because the clock skipped it or no member led: the period
    /// that ended then. There is none if one with a quite different clock came before the next.
    fn before_gap(&self, time: i64) -> Option<usize> {
        if self.periods.iter().any(|period| period.covers(time)) {
            return None;
        }
        let (begun, later): (Vec<_>, Vec<_>) =
            self.periods.iter().enumerate().partition(|(_, period)| period.start() <= time);
        let (before, _) = begun.into_iter().max_by_key(|(_, period)| period.until)?;
        let (after, _) = later.into_iter().min_by_key(|(_, period)| period.start())?;
        (after == before + 1).then_some(before)
    }
}

impl Period {
    /// Whether the clock has come to `time` without a jump.
    fn includes(&self, time: EntryTime) -> bool {
        let step = time.now.saturating_sub(self.until.saturating_add(time.elapsed));
        (-MAX_STEP_BACK..=MAX_STEP_AHEAD).contains(&step)
    }

    fn covers(&self, time: i64) -> bool {
        (self.start()..=self.until).contains(&time)
            || self.answered_after.is_some_and(|(first, last)| (first..=last).contains(&time))
    }

    fn start(&self) -> i64 {
        match &self.scale {
            Scale::Even { start, .. } => *start,
            Scale::Uneven(readings) => readings.first().0,
        }
    }

    fn first(&self) -> Timestamp {
        match &self.scale {
            Scale::Even { first, .. } => *first,
            Scale::Uneven(readings) => readings.first().1,
        }
    }

    fn last(&self) -> Timestamp {
        match &self.scale {
            Scale::Even { last, .. } => *last,
            Scale::Uneven(readings) => readings.last(),
        }
    }

    fn at(&self, time: i64) -> Timestamp {
        match &self.scale {
            Scale::Even { last, .. } if time > self.until => *last,
            Scale::Even { start, first, last } => {
                let next = advanced(*first, time.saturating_sub(*start).saturating_add(1));
                Timestamp(next.0 - 1).min(*last)
            }
            Scale::Uneven(readings) => readings.at(time),
        }
    }

    fn time_of(&self, timestamp: Timestamp) -> i64 {
        match &self.scale {
            Scale::Even { start, first, .. } => {
                start.saturating_add(microseconds_between(*first, timestamp))
            }
            Scale::Uneven(readings) => readings.time_of(timestamp),
        }
    }
}

fn advanced(from: Timestamp, microseconds: i64) -> Timestamp {
    let timestamps = (microseconds.max(0) as u64).saturating_mul(TIMESTAMPS_PER_MICROSECOND);
    Timestamp(from.0.saturating_add(timestamps))
}

fn microseconds_between(earlier: Timestamp, later: Timestamp) -> i64 {
    (later.0.saturating_sub(earlier.0) / TIMESTAMPS_PER_MICROSECOND) as i64
}

#[cfg(test)]
mod tests;
