//! What the council keeps for `FOR SYSTEM_TIME AS OF`: a clock beside the timestamps, the *history
//! horizon*, and the tables that have been replaced since that.
//!
//! The [readings](super::readings) of the clock only choose which timestamp a user means, so the
//! rows are always those of one point in the serial order. History expires by the leaders'
//! monotonic clocks, so that no wrong time of day can discard any. It does not age while the
//! council is down.
//!
//! The history horizon follows the retention. To make room, single tables are *cut* later than
//! that, so that whoever has filled the room is the one to lose history.
//!
//! The invariants are these:
//!
//! 1. No reading is below the history horizon.
//! 2. The history horizon never falls.
//! 3. A former table is dropped only once the history horizon or its key's cut has passed its
//!    replacement, or its successor has been dropped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::readings::{AGE_PER_GAP, Readings, Unreadable};
use crate::{CatalogEntry, CouncilError, HistoryAccount, fair_cuts};

/// The history horizon moves this many times in the period of retention. Each move costs a log
/// entry on every slice.
const MOVES_PER_RETENTION: i64 = 32;
/// The catalog entries of former tables. Past this, whoever has most of them loses the oldest.
const MAX_FORMER_BYTES: u64 = 4 << 20;

/// The rows that a catalog entry owned until a statement such as `TRUNCATE` gave it others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FormerTable {
    pub account: HistoryAccount,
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
    readings: Readings,
    /// The microseconds for which the council has had a leader, by their monotonic clocks.
    age: i64,
    /// Where the horizon will move to, each with the `age` at which it was the last timestamp.
    stops: VecDeque<(i64, Timestamp)>,
    /// Tables that backdated commits wrote, from each commit's timestamp to that of its decision.
    backdated: Vec<(TableId, Range<Timestamp>)>,
    /// In order of replacement, each with its number in that order.
    former: VecDeque<(u64, FormerTable)>,
    /// How many former tables there have ever been.
    pub replacements: u64,
    /// The cuts that are ahead of the horizon, by catalog key. These decide what may be asked for.
    cuts: BTreeMap<String, Timestamp>,
    /// The same by stored table, for the workers, each with its number in order of cutting.
    table_cuts: BTreeMap<TableId, (u64, Timestamp)>,
    /// How many of those there have ever been.
    pub cut_count: u64,
}

impl History {
    /// Notes that `issued` is the last timestamp at the time `now`, `elapsed` after the leader's
    /// last note, and lets old history go. Gives the tables that may be dropped.
    pub fn note_time(&mut self, now: i64, elapsed: i64, issued: Timestamp) -> Vec<TableId> {
        if self.retention.is_zero() || issued < self.horizon {
            return Vec::new();
        }
        if self.readings.note(now, elapsed, issued) {
            self.backdated.retain(|(_, undecided)| self.readings.has_any(undecided));
        }
        self.age += elapsed;
        let (age, retention) = (self.age, self.retention.as_micros() as i64);
        let is_due = |&(at, stop): &(i64, Timestamp)| {
            stop < issued && age - at >= retention / MOVES_PER_RETENTION
        };
        if self.stops.back().is_none_or(is_due) {
            self.stops.push_back((age, issued));
        }
        // The earliest time that can be read needs a reading before it, which has been thinned.
        let oldest = age - retention - 2 * retention / AGE_PER_GAP;
        let passed = std::iter::from_fn(|| self.stops.pop_front_if(|(at, _)| *at <= oldest)).last();
        passed.map_or(Vec::new(), |(_, horizon)| self.forget_before(horizon))
    }

    /// Whether it is worth a log entry to note that this many microseconds have passed.
    pub fn should_age(&self, elapsed: i64) -> bool {
        self.readings.newest() > Some(self.horizon)
            && elapsed > self.retention.as_micros() as i64 / MOVES_PER_RETENTION
    }

    /// Notes a commit that took the first of these timestamps, and was decided at their end.
    pub fn note_backdated(
        &mut self,
        tables: impl Iterator<Item = TableId>,
        undecided: Range<Timestamp>,
    ) {
        if !self.retention.is_zero() {
            let lasting = tables.filter(|table| table.temporary_owner().is_none());
            self.backdated.extend(lasting.map(|table| (table, undecided.clone())));
        }
    }

    /// The last timestamp before a commit to `table` that `timestamp` would show, although it had
    /// not been decided by then. Nobody else used the table in between, so that is its true state.
    pub fn before_backdated(&self, table: TableId, timestamp: Timestamp) -> Option<Timestamp> {
        let mut all = self.backdated.iter();
        all.find(|(written, undecided)| *written == table && undecided.contains(&timestamp))
            .map(|(_, undecided)| Timestamp(undecided.start.0.saturating_sub(1)))
    }

    /// Gives the tables that may be dropped.
    pub fn forget_before(&mut self, horizon: Timestamp) -> Vec<TableId> {
        self.horizon = self.horizon.max(horizon);
        let horizon = self.horizon;
        self.readings.forget_before(horizon);
        self.backdated.retain(|(_, undecided)| undecided.end > horizon);
        self.cuts.retain(|_, before| *before > horizon);
        self.table_cuts.retain(|_, (_, before)| *before > horizon);
        self.release(|former| former.until <= horizon)
    }

    /// Gives up each key's history below a timestamp. Gives the tables that may be dropped.
    pub fn cut_keys(&mut self, cuts: Vec<(String, Timestamp)>) -> Vec<TableId> {
        for (key, before) in cuts {
            let cut = self.cuts.entry(key).or_default();
            *cut = before.max(*cut);
        }
        let is_cut = |former: &&FormerTable| self.cut_of(&former.account.key) >= former.until;
        let over = BTreeSet::from_iter(self.former().filter(is_cut).map(|former| former.table));
        self.release(|former| over.contains(&former.table))
    }

    /// Lets the workers give up a stored table's history below `before`.
    pub fn cut_table(&mut self, table: TableId, before: Timestamp) {
        if self.table_cuts.get(&table).map_or(self.horizon, |(_, cut)| *cut) < before {
            self.table_cuts.insert(table, (self.cut_count, before));
            self.cut_count += 1;
        }
    }

    fn cut_of(&self, key: &str) -> Timestamp {
        self.cuts.get(key).copied().unwrap_or_default()
    }

    /// Fails if the history of `key` has been cut after `timestamp`.
    pub fn check_cut(&self, key: &str, timestamp: Timestamp) -> Result<(), CouncilError> {
        match self.cut_of(key) {
            cut if timestamp >= cut => Ok(()),
            cut => Err(CouncilError::HistoryCut { earliest: self.readings.first_from(cut) }),
        }
    }

    /// The cuts of stored tables from this number on.
    pub fn cuts_since(&self, known: u64) -> Vec<(TableId, Timestamp)> {
        if known >= self.cut_count {
            return Vec::new();
        }
        let unknown = self.table_cuts.iter().filter(|(_, (number, _))| *number >= known);
        unknown.map(|(table, (_, before))| (*table, *before)).collect()
    }

    pub fn former(&self) -> impl Iterator<Item = &FormerTable> {
        self.former.iter().map(|(_, former)| former)
    }

    /// Lets go of all that is kept for a key whose entry has been removed, and which last owned
    /// `table`. Gives the former tables, which may be dropped.
    pub fn forget_key(&mut self, key: &str, table: TableId) -> Vec<TableId> {
        self.cuts.remove(key);
        self.table_cuts.remove(&table);
        self.release(|former| former.account.key == key)
    }

    /// Keeps a table for as long as some time in its life can be read. Gives the tables that may be
    /// dropped, which may include this one.
    pub fn keep(&mut self, former: FormerTable) -> Vec<TableId> {
        if self.retention.is_zero() || former.table.temporary_owner().is_some() {
            return vec![former.table];
        }
        self.former.push_back((self.replacements, former));
        self.replacements += 1;
        let bytes = |former: &FormerTable| former.entry.value.bytes().len() as u64;
        let mut cuts = Vec::new();
        if self.former().map(bytes).sum::<u64>() > MAX_FORMER_BYTES {
            let all = self.former().map(|it| (&it.account, (it.until, &it.account.key), bytes(it)));
            // A little more than need be, so that this is not done for every table.
            let excess = fair_cuts(all, MAX_FORMER_BYTES - MAX_FORMER_BYTES / 64);
            cuts.extend(excess.into_iter().map(|(until, key)| (key.clone(), until)));
        }
        self.cut_keys(cuts)
    }

    /// Lets go of the former tables that `is_over` picks.
    fn release(&mut self, is_over: impl Fn(&FormerTable) -> bool) -> Vec<TableId> {
        let over = self.former.iter().filter(|(_, former)| is_over(former));
        let tables = Vec::from_iter(over.map(|(_, former)| former.table));
        tables.iter().for_each(|table| _ = self.table_cuts.remove(table));
        self.former.retain(|(_, former)| !is_over(former));
        tables
    }

    /// The timestamp that shows what had been committed by `time`.
    pub fn timestamp_at(&self, time: i64, now: i64) -> Result<Timestamp, Unreadable> {
        let first = self.readings.earliest();
        let earliest = first.map(|first| first.max(now - self.retention.as_micros() as i64));
        if earliest.is_none_or(|earliest| time < earliest) {
            return Err(Unreadable::TooEarly { earliest });
        }
        self.readings.at(time, now).ok_or(Unreadable::Ambiguous)
    }

    /// The entry that `key` had at `timestamp`, if its table has been replaced since.
    pub fn former_entry(&self, key: &str, timestamp: Timestamp) -> Option<&CatalogEntry> {
        let is_wanted = |it: &&FormerTable| it.account.key == key && it.until > timestamp;
        self.former().find(is_wanted).map(|it| &it.entry)
    }

    /// The former tables from this number on, and when each was replaced.
    pub fn replaced_since(&self, known: u64) -> Vec<(TableId, Timestamp)> {
        let unknown = self.former.iter().rev().take_while(|(number, _)| *number >= known);
        unknown.map(|(_, former)| (former.table, former.until)).collect()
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
            .for_each(|time| drop(history.note_time(time, 1000, Timestamp(time as u64))));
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
        assert_eq!(
            history.timestamp_at(HOUR - 1, now),
            Err(Unreadable::TooEarly { earliest: Some(HOUR) })
        );
        assert!((HOUR - HOUR / 30..=HOUR).contains(&(history.horizon.0 as i64)));
    }

    #[test]
    fn a_table_that_is_truncated_again_and_again_loses_only_its_own_former_tables() {
        let (mut history, mut dropped) = (keeping_an_hour(), Vec::new());
        for nth in 1..=100 {
            let key = if nth == 1 { "quiet" } else { "busy" }.to_owned();
            let entry = CatalogEntry { value: vec![0; 100_000].into(), table: Some(TableId(nth)) };
            let account = HistoryAccount { author: None, key };
            let (table, until) = (TableId(nth), Timestamp(nth));
            dropped.extend(history.keep(FormerTable { account, entry, table, until }));
        }
        assert_eq!(dropped, Vec::from_iter((2..=60).map(TableId)));
        assert_eq!(history.horizon, Timestamp(0));
        assert!(history.check_cut("quiet", Timestamp(0)).is_ok());
        assert!(history.check_cut("busy", Timestamp(59)).is_err());
        assert!(history.check_cut("busy", Timestamp(60)).is_ok());
    }

    /// Each note has the time of day and the true time, in seconds, and a timestamp.
    fn read(notes: &[(i64, i64, u64)], times: &[i64]) -> Vec<Option<u64>> {
        let (mut history, mut last) = (keeping_an_hour(), 0);
        for &(shown, truly, issued) in notes {
            let elapsed = truly - std::mem::replace(&mut last, truly);
            history.note_time(shown * 1_000_000, elapsed * 1_000_000, Timestamp(issued));
        }
        let at = |time: &i64| history.timestamp_at(time * 1_000_000, last * 1_000_000);
        times.iter().map(|time| at(time).ok().map(|timestamp| timestamp.0)).collect()
    }

    #[test]
    fn a_clock_that_goes_back_hides_no_commit() {
        let notes = [(10, 10, 1), (1000, 18, 2), (20, 20, 2), (30, 30, 3)];
        assert_eq!(read(&notes, &[15, 25, 35]), [1, 2, 3].map(Some));
    }

    #[test]
    fn a_clock_that_is_wrong_for_a_moment_spoils_only_the_times_of_that_moment() {
        for error in [-60, 48 * 3600] {
            let wrong = [(100 + error, 100, 4), (102 + error, 102, 5)];
            let notes = [(10, 10, 1), (50, 50, 2), (90, 90, 3), wrong[0], wrong[1], (104, 104, 6)];
            let twice = (error > 0).then_some(1);
            assert_eq!(
                read(&notes, &[20, 41, 60, 95, 105]),
                [Some(1), twice, Some(2), Some(3), Some(6)]
            );
            assert_eq!(read(&notes, &[103]), [None]);
        }
    }
}
