//! The history that format 8 stored, whose timestamps say nothing of the time.
//!
//! Each of its log entries that issued timestamps left a *reading* of the clock, and old readings
//! were thinned. A log of that format must be applied just as it was then, since another member
//! may have the result in its snapshot.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;

use super::{Chronology, EntryTime, Period, Scale};

/// The newest readings are all kept.
const EXACT_READINGS: usize = 8192;
/// Older ones are thinned until they are apart by their age divided by this.
pub(in crate::state) const AGE_PER_GAP: i64 = 1024;

/// A time in microseconds since 1970, and the last timestamp that the log had issued by then.
type Reading = (i64, Timestamp);

/// They rise in time and in timestamp, and there is at least one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Readings(#[serde(with = "as_differences")] VecDeque<Reading>);

impl Chronology {
    /// Notes that `issued` is the last timestamp at `time`. Gives whether older readings have been
    /// thinned.
    pub fn note_reading(&mut self, time: EntryTime, issued: Timestamp) -> bool {
        let is_first = self.periods.is_empty();
        match self.periods.back_mut().filter(|period| period.includes(time)) {
            Some(Period { scale: Scale::Uneven(readings), until, .. }) => {
                *until = time.now.max(*until);
                if readings.last() == issued {
                    return false;
                }
                readings.0.pop_back_if(|(taken, _)| taken == until);
                readings.0.push_back((*until, issued));
            }
            _ => self.begin_period(time, Scale::Uneven(Readings([(time.now, issued)].into()))),
        }
        if is_first {
            return false;
        }
        self.added = (self.added + 1) % (EXACT_READINGS / 2);
        if self.added == 0 {
            let mut exact = EXACT_READINGS;
            for period in self.periods.iter_mut().rev() {
                if let Scale::Uneven(readings) = &mut period.scale {
                    readings.thin(time.now, exact.max(1));
                    exact = exact.saturating_sub(readings.0.len());
                }
            }
        }
        self.added == 0
    }

    /// Whether some reading has one of these timestamps.
    pub fn has_reading_in(&self, timestamps: &Range<Timestamp>) -> bool {
        self.periods.iter().any(|period| {
            let Scale::Uneven(Readings(all)) = &period.scale else { return false };
            let first = all.partition_point(|(_, issued)| *issued < timestamps.start);
            all.get(first).is_some_and(|(_, issued)| *issued < timestamps.end)
        })
    }
}

impl Readings {
    pub fn first(&self) -> Reading {
        self.0[0]
    }

    pub fn last(&self) -> Timestamp {
        self.0[self.0.len() - 1].1
    }

    /// For a time that is not before the first.
    pub fn at(&self, time: i64) -> Timestamp {
        self.0[self.0.partition_point(|(taken, _)| *taken <= time) - 1].1
    }

    /// For a timestamp that is not after the last.
    pub fn time_of(&self, timestamp: Timestamp) -> i64 {
        self.0[self.0.partition_point(|(_, issued)| *issued < timestamp)].0
    }

    /// For a horizon that is not after the last.
    pub fn forget_before(&mut self, horizon: Timestamp) {
        while self.0.pop_front_if(|(_, timestamp)| *timestamp < horizon).is_some() {}
    }

    /// Drops a reading only if the next is close to the last that is kept.
    fn thin(&mut self, now: i64, exact: usize) {
        let all = std::mem::take(&mut self.0);
        for (index, &reading) in all.iter().enumerate() {
            let kept = self.0.back().filter(|_| index + exact < all.len());
            let next = || all[index + 1].0;
            if kept.is_none_or(|(kept, _)| next() - kept > (now - next()) / AGE_PER_GAP) {
                self.0.push_back(reading);
            }
        }
    }
}

/// Each reading is stored as its difference from the one before, which takes a third of the bytes.
mod as_differences {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(all: &VecDeque<Reading>, to: S) -> Result<S::Ok, S::Error> {
        let mut last = (0, 0);
        to.collect_seq(all.iter().map(|&(time, Timestamp(issued))| {
            let before = std::mem::replace(&mut last, (time, issued));
            (time.wrapping_sub(before.0), issued.wrapping_sub(before.1))
        }))
    }

    pub fn deserialize<'d, D: Deserializer<'d>>(from: D) -> Result<VecDeque<Reading>, D::Error> {
        let mut last = (0_i64, 0_u64);
        let add = |(time, issued): (i64, u64)| {
            last = (last.0.wrapping_add(time), last.1.wrapping_add(issued));
            (last.0, Timestamp(last.1))
        };
        Ok(Vec::deserialize(from)?.into_iter().map(add).collect())
    }
}
