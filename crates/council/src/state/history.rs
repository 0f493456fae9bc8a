//! What the council keeps for `FOR SYSTEM_TIME AS OF`: a clock beside the timestamps, the *history
//! horizon*, and the tables that have been replaced since that.
//!
//! The leader puts its time of day in each log entry, and an entry that issues timestamps leaves a
//! *reading* of both. The clock only chooses which timestamp a user means. So a wrong clock can
//! pick a wrong moment, but the rows are always those of one point in the serial order.
//!
//! The invariants are these:
//!
//! 1. The readings rise in time and in timestamp, and none is below the history horizon.
//! 2. The history horizon never falls.
//! 3. A former table is dropped only once the history horizon has passed its replacement, or its
//!    successor has been dropped.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use crate::CatalogEntry;

/// The newest readings are all kept.
const EXACT_READINGS: usize = 8192;
/// Older ones are thinned until they are apart by their age divided by this. The whole state is
/// written out every thousand entries, so it must stay small.
const AGE_PER_GAP: i64 = 1024;
/// The history horizon moves this many times in the period of retention. Each move costs a log
/// entry on every slice.
const MOVES_PER_RETENTION: i64 = 32;
/// The catalog entries of former tables. Past this, the oldest history is given up.
const MAX_FORMER_BYTES: usize = 4 << 20;

/// A time in microseconds since 1970, and the last timestamp that the log had issued by then.
type Reading = (i64, Timestamp);

/// The rows that a catalog entry owned until a statement such as `TRUNCATE` gave it others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FormerTable {
    pub key: String,
    pub entry: CatalogEntry,
    pub table: TableId,
    /// The first snapshot that sees its successor.
    pub until: Timestamp,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// With none, no history is kept.
    pub retention: Duration,
    /// `AS OF` reads no timestamp below this.
    pub horizon: Timestamp,
    #[serde(with = "as_differences")]
    readings: VecDeque<Reading>,
    /// How many readings have been added since they were last thinned.
    added: usize,
    /// In order of replacement, each with its number in that order.
    former: VecDeque<(u64, FormerTable)>,
    /// How many former tables there have ever been.
    pub replacements: u64,
}

/// A time is before the history that is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TooEarly {
    /// The earliest that can be read, in microseconds since 1970, if any history is kept.
    pub earliest: Option<i64>,
}

impl History {
    /// Notes that `issued` is the last timestamp at the time `now`, and lets old history go. Gives
    /// the tables that may be dropped.
    pub fn note_time(&mut self, now: i64, issued: Timestamp) -> Vec<TableId> {
        if self.retention.is_zero() {
            return Vec::new();
        }
        // If the clock has gone back, what seemed to happen later has still happened by now.
        while self.readings.pop_back_if(|(time, _)| *time >= now).is_some() {}
        if self.readings.back().is_none_or(|(_, last)| *last < issued) && issued >= self.horizon {
            self.readings.push_back((now, issued));
            self.added += 1;
        }
        if self.added >= EXACT_READINGS / 2 {
            self.thin(now);
        }
        self.expired(now).map_or(Vec::new(), |horizon| self.forget_before(horizon))
    }

    /// Where the horizon should move to, if it is time for that.
    pub fn expired(&self, now: i64) -> Option<Timestamp> {
        let retention = self.retention.as_micros() as i64;
        let &(second, _) = self.readings.get(1)?;
        (second <= now - retention - retention / MOVES_PER_RETENTION)
            .then(|| self.reading_at(now - retention))?
    }

    /// Gives the tables that may be dropped.
    pub fn forget_before(&mut self, horizon: Timestamp) -> Vec<TableId> {
        self.horizon = self.horizon.max(horizon);
        let horizon = self.horizon;
        while self.readings.pop_front_if(|(_, timestamp)| *timestamp < horizon).is_some() {}
        self.release(|former| former.until <= horizon)
    }

    /// Keeps a table for as long as some time in its life can be read. Gives the tables that may be
    /// dropped, which may include this one.
    pub fn keep(&mut self, former: FormerTable) -> Vec<TableId> {
        if self.retention.is_zero() || former.table.temporary_owner().is_some() {
            return vec![former.table];
        }
        self.former.push_back((self.replacements, former));
        self.replacements += 1;
        let mut bytes = 0;
        let too_many = self.former.iter().rev().find(|(_, former)| {
            bytes += former.entry.value.len();
            bytes > MAX_FORMER_BYTES
        });
        self.forget_before(too_many.map_or(self.horizon, |(_, former)| former.until))
    }

    /// Lets go of the former tables that `is_over` picks.
    pub fn release(&mut self, is_over: impl Fn(&FormerTable) -> bool) -> Vec<TableId> {
        let over = self.former.iter().filter(|(_, former)| is_over(former));
        let tables = over.map(|(_, former)| former.table).collect();
        self.former.retain(|(_, former)| !is_over(former));
        tables
    }

    /// The timestamp that shows what had been committed by `time`.
    pub fn timestamp_at(&self, time: i64, now: i64) -> Result<Timestamp, TooEarly> {
        let first = self.readings.front().map(|(first, _)| *first);
        let earliest = first.map(|first| first.max(now - self.retention.as_micros() as i64));
        let found = self.reading_at(time).filter(|_| Some(time) >= earliest);
        found.ok_or(TooEarly { earliest })
    }

    /// The entry that `key` had at `timestamp`, if its table has been replaced since.
    pub fn former_entry(&self, key: &str, timestamp: Timestamp) -> Option<&CatalogEntry> {
        let mut all = self.former.iter().map(|(_, former)| former);
        all.find(|former| former.key == key && former.until > timestamp).map(|it| &it.entry)
    }

    /// The former tables from this number on, and when each was replaced.
    pub fn replaced_since(&self, known: u64) -> Vec<(TableId, Timestamp)> {
        let unknown = self.former.iter().rev().take_while(|(number, _)| *number >= known);
        unknown.map(|(_, former)| (former.table, former.until)).collect()
    }

    fn reading_at(&self, time: i64) -> Option<Timestamp> {
        let later = self.readings.partition_point(|(taken, _)| *taken <= time);
        Some(self.readings[later.checked_sub(1)?].1)
    }

    /// Drops a reading only if the next is close to the last that is kept. So a time is never taken
    /// for a later one, nor for one that is earlier by more than a small part of its age.
    fn thin(&mut self, now: i64) {
        let all = std::mem::take(&mut self.readings);
        for (index, &reading) in all.iter().enumerate() {
            let kept = self.readings.back().filter(|_| index + EXACT_READINGS < all.len());
            let next = || all[index + 1].0;
            if kept.is_none_or(|(kept, _)| next() - kept > (now - next()) / AGE_PER_GAP) {
                self.readings.push_back(reading);
            }
        }
        self.added = 0;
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

#[cfg(test)]
mod tests {
    use understudy_host::codec;

    use super::*;

    const HOUR: i64 = 3_600_000_000;

    fn keeping_an_hour() -> History {
        History { retention: Duration::from_secs(3600), ..History::default() }
    }

    #[test]
    fn a_busy_hour_stays_small_and_no_time_is_read_late() {
        // Each timestamp is its own time, and there is one every millisecond.
        let (mut history, now) = (keeping_an_hour(), 2 * HOUR);
        (0..=now)
            .step_by(1000)
            .for_each(|time| drop(history.note_time(time, Timestamp(time as u64))));
        let encoded = codec::encode(&history);
        assert!(encoded.len() < 128 << 10, "{}", encoded.len());
        let history: History = codec::decode(&encoded).unwrap();
        for time in (HOUR..now).step_by(999_983) {
            let early = time - history.timestamp_at(time, now).unwrap().0 as i64;
            assert!(
                (0..if now - time < 8_000_000 { 1000 } else { (now - time) / 1000 })
                    .contains(&early)
            );
        }
        assert_eq!(history.timestamp_at(HOUR - 1, now), Err(TooEarly { earliest: Some(HOUR) }));
        assert!((HOUR - HOUR / 30..=HOUR).contains(&(history.horizon.0 as i64)));
    }

    #[test]
    fn a_clock_that_goes_back_hides_no_commit() {
        let mut history = keeping_an_hour();
        for (time, issued) in [(10, 1), (1000, 2), (20, 2), (30, 3)] {
            history.note_time(time, Timestamp(issued));
        }
        let read = [15, 25, 35].map(|time| history.timestamp_at(time, 40).unwrap().0);
        assert_eq!(read, [1, 2, 3]);
    }
}
