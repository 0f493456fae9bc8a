//! What the council keeps for `FOR SYSTEM_TIME AS OF`: a clock beside the timestamps, the *history
//! horizon*, and the tables that have been replaced since that.
//!
//! The [chronology](super::chronology) only chooses which timestamp a user means, so the
//! rows are always those of one point in the serial order. History expires by the leaders'
//! monotonic clocks, so that no wrong time of day can discard any. It does not age while the
//! council is down.
//!
//! The history horizon follows the retention. To make room, single tables are *cut* later than
//! that, so that whoever has filled the room is the one to lose history.
//!
//! A series of incremental backups has a *hold*, which keeps the history horizon from passing its
//! last backup, and keeps the tables that are dropped after that. It does not prevent cuts, and
//! `AS OF` still reads no further back than the retention.
//!
//! The invariants are these:
//!
//! 1. No time stands for a timestamp below the history horizon.
//! 2. The history horizon never falls.
//! 3. A former table is dropped only once the history horizon or its key's cut has passed its
//!    replacement, or its successor has been dropped and no hold is earlier than that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::catalog_history::CatalogHistory;
use super::chronology::{AGE_PER_GAP, Chronology, EntryTime, Unreadable};
use super::definitions::{Definitions, Kept};
use crate::{CatalogEntry, CouncilError, HistoryAccount, fair_cuts};

/// The history horizon moves this many times in the period of retention. Each move costs a log
/// entry on every slice.
const MOVES_PER_RETENTION: i64 = 32;
/// The least that former tables may take, however small the [room](History::room). Past what they
/// may, whoever has most of them loses the oldest.
const LEAST_FORMER_BYTES: u64 = 4 << 20;
/// A hold ends if no backup has renewed it for the retention and this much more, since its series
/// may have been given up.
const HOLD_PATIENCE: Duration = Duration::from_secs(7 * 24 * 3600);

/// The rows that a catalog entry owned until a statement such as `TRUNCATE` gave it others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FormerTable {
    pub account: HistoryAccount,
    #[serde(deserialize_with = "crate::old_formats::kept")]
    pub entry: Kept,
    pub table: TableId,
    /// The first snapshot that sees its successor.
    pub until: Timestamp,
    /// When the entry was removed, if the rows are kept only for a backup.
    #[serde(deserialize_with = "crate::old_formats::absent_before_holds")]
    pub dropped_at: Option<Timestamp>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Hold {
    from: Timestamp,
    /// The history's `age` when it was last renewed.
    renewed: i64,
    /// Raises [`LEAST_FORMER_BYTES`].
    #[serde(deserialize_with = "crate::old_formats::former_bytes")]
    former_bytes: u64,
}

/// What a backdated commit did to one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Backdated {
    pub table: TableId,
    /// From the commit's timestamp to that of its decision.
    pub undecided: Range<Timestamp>,
    /// It only inserted, and so did others in that time. They did nothing else to the table.
    pub is_overtaken: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// With none, no history is kept.
    pub retention: Duration,
    /// `AS OF` reads no timestamp below this.
    pub horizon: Timestamp,
    pub(super) chronology: Chronology,
    /// The microseconds for which the council has had a leader, by their monotonic clocks.
    age: i64,
    /// Where the horizon will move to, each with the `age` at which it was the last timestamp.
    stops: VecDeque<(i64, Timestamp)>,
    /// In order of decision.
    #[serde(deserialize_with = "crate::old_formats::backdated")]
    pub(super) backdated: Vec<Backdated>,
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
    /// By the path of each series.
    #[serde(deserialize_with = "crate::old_formats::absent_before_holds")]
    holds: BTreeMap<String, Hold>,
    /// `None` until a leader has asked for it. The members then begin it at the same entry, from
    /// whichever snapshots of an earlier release they started.
    #[serde(deserialize_with = "crate::old_formats::absent_before_holds")]
    pub catalog: Option<CatalogHistory>,
    /// The memory that the former tables may take. The other limits on the council's part of the
    /// history follow from it. It is zero until a leader has set it.
    #[serde(deserialize_with = "crate::old_formats::absent_before_room")]
    pub room: u64,
    /// Those of the former tables, from when the room was set. Until then each is kept and charged
    /// whole, since the members must replay the entries of an earlier release as that did.
    #[serde(deserialize_with = "crate::old_formats::absent_before_room")]
    definitions: Option<Definitions>,
}

impl FormerTable {
    fn share(&mut self, definitions: &mut Definitions) {
        self.entry = definitions.keep(&self.account.key, Definitions::entry(None, &self.entry));
    }
}

impl Backdated {
    pub fn just_before(&self) -> Timestamp {
        Timestamp(self.undecided.start.0.saturating_sub(1))
    }

    /// Whether it wrote `table`, and is ordered before `asked` but was decided later.
    pub fn is_hidden(&self, table: Option<TableId>, asked: Timestamp) -> bool {
        Some(self.table) == table && self.undecided.contains(&asked)
    }

    /// How a read of `table` at `snapshot` does without the commits that were undecided at `asked`.
    /// It gives those whose rows are to be left out, in order, or else an earlier snapshot to try.
    pub fn hide(
        all: &[Backdated],
        table: Option<TableId>,
        asked: Timestamp,
        snapshot: Timestamp,
    ) -> Result<Vec<Timestamp>, Timestamp> {
        let own = all.iter().filter(|it| it.is_hidden(table, asked));
        // To read before one that was overtaken would leave out the later commits too.
        let (overtaken, others): (Vec<_>, Vec<_>) =
            own.filter(|it| it.just_before() < snapshot).partition(|it| it.is_overtaken);
        let without = BTreeSet::from_iter(overtaken.iter().map(|it| it.undecided.start));
        others.iter().map(|it| it.just_before()).min().map_or(Ok(Vec::from_iter(without)), Err)
    }
}

impl History {
    /// Notes a log entry, as [`Chronology::note`] does, and lets old history go. Gives the tables
    /// that may be dropped.
    pub fn note_time(
        &mut self,
        time: EntryTime,
        first: Timestamp,
        last: Timestamp,
    ) -> Vec<TableId> {
        if self.retention.is_zero() {
            return Vec::new();
        }
        self.chronology.note(time, first, last);
        let Some(stop) = self.grow_older(time.elapsed, last, 0) else { return Vec::new() };
        let oldest = self.age - (self.retention + HOLD_PATIENCE).as_micros() as i64;
        self.holds.retain(|_, hold| hold.renewed > oldest);
        let stop = stop.min(self.held_from());
        // A time at the horizon is read at an earlier timestamp in a table that was being filled.
        let written = self.backdated.iter().filter(|it| it.undecided.contains(&stop));
        let needed = written.map(|&Backdated { table, .. }| {
            std::iter::successors(Some(stop), |&at| self.before_backdated(table, at)).last()
        });
        self.forget_before(needed.flatten().min().unwrap_or(stop))
    }

    /// The same for an entry of format 8, after which `issued` was the last timestamp.
    pub fn note_reading(&mut self, time: EntryTime, issued: Timestamp) -> Vec<TableId> {
        if self.retention.is_zero() || issued < self.horizon {
            return Vec::new();
        }
        if self.chronology.note_reading(time, issued) {
            self.backdated.retain(|it| self.chronology.has_reading_in(&it.undecided));
        }
        // The earliest time that can be read needs a reading before it, which has been thinned.
        let margin = 2 * self.retention.as_micros() as i64 / AGE_PER_GAP;
        let stop = self.grow_older(time.elapsed, issued, margin);
        stop.map_or(Vec::new(), |horizon| self.forget_before(horizon))
    }

    /// Gives where the horizon may move to, if a stop is older than the retention by `margin`.
    fn grow_older(&mut self, elapsed: i64, issued: Timestamp, margin: i64) -> Option<Timestamp> {
        self.age += elapsed;
        let (age, retention) = (self.age, self.retention.as_micros() as i64);
        let is_due = |&(at, stop): &(i64, Timestamp)| {
            stop < issued && age - at >= retention / MOVES_PER_RETENTION
        };
        if self.stops.back().is_none_or(is_due) {
            self.stops.push_back((age, issued));
        }
        let oldest = age - retention - margin;
        let passed = std::iter::from_fn(|| self.stops.pop_front_if(|(at, _)| *at <= oldest));
        passed.last().map(|(_, stop)| stop)
    }

    /// Whether it is worth a log entry to note that this many microseconds have passed.
    pub fn should_age(&self, elapsed: i64) -> bool {
        self.chronology.newest() > Some(self.horizon)
            && elapsed > self.retention.as_micros() as i64 / MOVES_PER_RETENTION
    }

    pub fn note_backdated(&mut self, writes: impl IntoIterator<Item = Backdated>) {
        if !self.retention.is_zero() {
            let lasting = writes.into_iter().filter(|it| it.table.temporary_owner().is_none());
            self.backdated.extend(lasting);
        }
    }

    /// The commits to `table` that `at` would show, although they had not been decided by then.
    pub fn undecided_at(&self, table: TableId, at: Timestamp) -> impl Iterator<Item = &Backdated> {
        self.backdated.iter().filter(move |it| it.table == table && it.undecided.contains(&at))
    }

    /// The last timestamp before all of those.
    pub fn before_backdated(&self, table: TableId, timestamp: Timestamp) -> Option<Timestamp> {
        self.undecided_at(table, timestamp).map(Backdated::just_before).min()
    }

    /// Gives the tables that may be dropped.
    pub fn forget_before(&mut self, horizon: Timestamp) -> Vec<TableId> {
        self.horizon = self.horizon.max(horizon);
        let horizon = self.horizon;
        self.chronology.forget_before(horizon);
        self.backdated.retain(|it| it.undecided.end > horizon);
        self.cuts.retain(|_, before| *before > horizon);
        self.table_cuts.retain(|_, (_, before)| *before > horizon);
        self.trim_catalog();
        let needed_from = self.needed_from();
        self.release(|it| it.until <= horizon || it.dropped_at.is_some_and(|at| at <= needed_from))
    }

    /// See [`Client::hold_history`](crate::Client::hold_history). Gives the tables that may be
    /// dropped.
    pub fn hold(&mut self, series: String, from: Timestamp, former_bytes: u64) -> Vec<TableId> {
        if !self.retention.is_zero() {
            let hold = self.holds.entry(series).or_default();
            *hold = Hold { from: from.max(hold.from), renewed: self.age, former_bytes };
        }
        self.forget_before(self.horizon)
    }

    /// Gives the tables that may be dropped.
    pub fn forget_all(&mut self, now: Timestamp) -> Vec<TableId> {
        self.holds.clear();
        self.forget_before(now)
    }

    /// A lower limit applies when the next thing is kept.
    pub fn set_room(&mut self, room: u64) {
        self.room = room;
        self.catalog.iter_mut().for_each(CatalogHistory::share_definitions);
        if self.definitions.is_none() {
            let definitions = self.definitions.insert(Definitions::default());
            self.former.iter_mut().for_each(|(_, former)| former.share(definitions));
        }
    }

    fn held_from(&self) -> Timestamp {
        self.holds.values().map(|hold| hold.from).min().unwrap_or(Timestamp(u64::MAX))
    }

    /// No later backup has a use for a table that was dropped by then.
    fn needed_from(&self) -> Timestamp {
        self.held_from().max(self.catalog_known_from())
    }

    /// The first timestamp whose catalog is known.
    pub fn catalog_known_from(&self) -> Timestamp {
        self.catalog.as_ref().map_or(Timestamp(u64::MAX), |it| it.known_from.max(self.horizon))
    }

    pub fn trim_catalog(&mut self) {
        let (horizon, held_from) = (self.horizon, self.held_from());
        self.catalog.iter_mut().for_each(|catalog| catalog.trim(horizon, held_from, self.room));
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
    pub fn check_cut(
        &self,
        key: &str,
        table: Option<TableId>,
        timestamp: Timestamp,
    ) -> Result<(), CouncilError> {
        // A restored table loses its key's cut when a dropped table of the same key is forgotten.
        let of_table = table.and_then(|table| self.table_cuts.get(&table)).map(|(_, cut)| *cut);
        match self.cut_of(key).max(of_table.unwrap_or_default()) {
            cut if timestamp >= cut => Ok(()),
            cut => Err(CouncilError::HistoryCut { earliest: self.chronology.first_from(cut) }),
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

    /// Like [`forget_key`](Self::forget_key) for the table's `last` rows, unless a backup needs
    /// them.
    pub fn note_dropped(&mut self, mut last: FormerTable, at: Timestamp) -> Vec<TableId> {
        if at <= self.needed_from() || last.table.temporary_owner().is_some() {
            return [self.forget_key(&last.account.key, last.table), vec![last.table]].concat();
        }
        // A restore can give the key to another table, whose past these are not.
        let old_key = last.account.key.clone();
        let new_key = format!("{}{}", HistoryAccount::DROPPED, last.table.0);
        self.cuts.remove(&old_key);
        let disown = |former: &mut FormerTable| {
            (former.account.key, former.dropped_at) = (new_key.clone(), Some(at));
            // The catalog's history has the definition.
            let blank = CatalogEntry { value: Default::default(), table: Some(former.table) };
            std::mem::replace(&mut former.entry, Kept::Whole(blank))
        };
        for (_, former) in self.former.iter_mut().filter(|(_, it)| it.account.key == old_key) {
            let entry = disown(former);
            if let Some(definitions) = &mut self.definitions {
                definitions.release(&entry);
                former.share(definitions);
            }
        }
        disown(&mut last);
        last.until = at;
        [self.keep(last), self.forget_before(self.horizon)].concat()
    }

    /// Keeps a table for as long as some time in its life can be read. Gives the tables that may be
    /// dropped, which may include this one.
    pub fn keep(&mut self, mut former: FormerTable) -> Vec<TableId> {
        if self.retention.is_zero() || former.table.temporary_owner().is_some() {
            return vec![former.table];
        }
        self.definitions.iter_mut().for_each(|definitions| former.share(definitions));
        let is_cut = self.cut_of(&former.account.key) >= former.until;
        self.former.push_back((self.replacements, former));
        self.replacements += 1;
        let bytes = |former: &FormerTable| match &self.definitions {
            Some(definitions) => definitions.share_of(&former.entry),
            None => former.entry.len() as u64,
        };
        let total = self.definitions.as_ref().map(|definitions| definitions.bytes);
        let least =
            self.holds.values().map(|it| it.former_bytes).fold(LEAST_FORMER_BYTES, u64::max);
        let (room, mut cuts) = (self.room.max(least), Vec::new());
        if total.unwrap_or_else(|| self.former().map(bytes).sum()) > room {
            let all = self.former().map(|it| (&it.account, (it.until, &it.account.key), bytes(it)));
            // A little more than need be, so that this is not done for every table.
            let excess = fair_cuts(all, room - room / 64);
            cuts.extend(excess.into_iter().map(|(until, key)| (key.clone(), until)));
        }
        if is_cut || !cuts.is_empty() { self.cut_keys(cuts) } else { Vec::new() }
    }

    /// Lets go of the former tables that `is_over` picks.
    fn release(&mut self, is_over: impl Fn(&FormerTable) -> bool) -> Vec<TableId> {
        let mut tables = Vec::new();
        for (_, former) in self.former.iter().filter(|(_, former)| is_over(former)) {
            tables.push(former.table);
            self.table_cuts.remove(&former.table);
            self.definitions.iter_mut().for_each(|it| it.release(&former.entry));
        }
        self.former.retain(|(_, former)| !is_over(former));
        tables
    }

    /// The timestamp that shows what had been committed by `time`, which must be
    /// [final](Self::is_final) unless the clock has gone back since.
    pub fn timestamp_at(&self, time: i64, now: i64) -> Result<Timestamp, Unreadable> {
        let first = self.chronology.earliest();
        let earliest = first.map(|first| first.max(now - self.retention.as_micros() as i64));
        if earliest.is_none_or(|earliest| time < earliest) {
            return Err(Unreadable::TooEarly { earliest });
        }
        self.chronology.at(time).ok_or(Unreadable::Ambiguous)
    }

    /// See [`Chronology::is_final`].
    pub fn is_final(&self, time: i64, now: i64) -> bool {
        self.chronology.is_final(time, now)
    }

    /// See [`Chronology::time_of`].
    pub fn time_of(&self, timestamp: Timestamp) -> Option<i64> {
        self.chronology.time_of(timestamp)
    }

    /// See [`Chronology::time_to_tell`].
    pub fn time_to_tell(&self, now: i64) -> i64 {
        self.chronology.time_to_tell(now)
    }

    /// See [`Chronology::stepped_back_from`].
    pub fn stepped_back_from(&self, time: EntryTime) -> Option<i64> {
        self.chronology.stepped_back_from(time)
    }

    /// See [`Chronology::earliest_entry`].
    pub fn earliest_entry(&self, time: EntryTime, ceiling: Timestamp) -> i64 {
        self.chronology.earliest_entry(time, ceiling)
    }

    /// The entry that `key` had at `timestamp`, if its table has been replaced since.
    pub fn former_entry(&self, key: &str, timestamp: Timestamp) -> Option<CatalogEntry> {
        let is_wanted = |it: &&FormerTable| it.account.key == key && it.until > timestamp;
        self.former()
            .find(is_wanted)
            .map(|it| Definitions::entry(self.definitions.as_ref(), &it.entry))
    }

    /// The former tables from this number on, each with when it ended and whether it was dropped.
    pub fn replaced_since(&self, known: u64) -> Vec<(TableId, (Timestamp, bool))> {
        let unknown = self.former.iter().rev().take_while(|(number, _)| *number >= known);
        unknown.map(|(_, it)| (it.table, (it.until, it.dropped_at.is_some()))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keeping_an_hour() -> History {
        History { retention: Duration::from_secs(3600), ..History::default() }
    }

    #[test]
    fn a_hold_keeps_the_horizon_and_dropped_tables_until_it_moves_or_lapses() {
        const HOUR: i64 = 3_600_000_000;
        let catalog = Some(CatalogHistory::after(Timestamp(0)));
        let mut history = History { catalog, ..keeping_an_hour() };
        history.hold("series".to_owned(), Timestamp(1), 0);
        let gone = (1..=3).flat_map(|nth| {
            let (table, until) = (TableId(nth), Timestamp(nth));
            let entry = Kept::Whole(CatalogEntry { value: Default::default(), table: Some(table) });
            let account = HistoryAccount { author: None, key: "t".to_owned() };
            let last = FormerTable { account, entry, table, until, dropped_at: None };
            history.note_dropped(last, until)
        });
        assert_eq!(Vec::from_iter(gone), [TableId(1)]);
        assert!(history.former_entry("t", Timestamp(0)).is_none());
        assert_eq!(history.hold("series".to_owned(), Timestamp(2), 0), [TableId(2)]);
        let lapsed = (1..200).find(|&hour| {
            assert!(history.horizon <= Timestamp(2));
            let (time, last) = (EntryTime { now: hour * HOUR, elapsed: HOUR }, hour as u64 * 10);
            history.note_time(time, Timestamp(last - 9), Timestamp(last)) == [TableId(3)]
        });
        assert_eq!(lapsed, Some(1 + 7 * 24));
    }

    /// Keeps a former table whose entry has 100,000 bytes, of which the first 8 are its id.
    fn replace(history: &mut History, key: &str, nth: u64, rest: u8) -> Vec<TableId> {
        let (table, until) = (TableId(nth), Timestamp(nth));
        let value = [&nth.to_le_bytes()[..], &[rest; 99_992]].concat().into();
        let entry = Kept::Whole(CatalogEntry { value, table: Some(table) });
        let account = HistoryAccount { author: None, key: key.to_owned() };
        history.keep(FormerTable { account, entry, table, until, dropped_at: None })
    }

    #[test]
    fn a_table_that_is_rewritten_again_and_again_loses_only_its_own_former_tables() {
        for (room, last_dropped) in [(None, 60), (Some(1), 60), (Some(8 << 20), 19)] {
            let (mut history, mut dropped) = (keeping_an_hour(), Vec::new());
            room.into_iter().for_each(|room| history.set_room(room));
            for nth in 1..=100 {
                let key = if nth == 1 { "quiet" } else { "busy" };
                dropped.extend(replace(&mut history, key, nth, nth as u8));
            }
            assert_eq!(dropped, Vec::from_iter((2..=last_dropped).map(TableId)));
            assert_eq!(history.horizon, Timestamp(0));
            assert!(history.check_cut("quiet", None, Timestamp(0)).is_ok());
            assert!(history.check_cut("busy", None, Timestamp(last_dropped - 1)).is_err());
            assert!(history.check_cut("busy", None, Timestamp(last_dropped)).is_ok());
        }
    }

    #[test]
    fn an_unchanged_definition_is_kept_once_and_even_those_from_before_the_room_was_set() {
        let mut history = keeping_an_hour();
        for nth in 1..=1_440 {
            if nth == 30 {
                history.set_room(1);
            }
            assert_eq!(replace(&mut history, "wide", nth, 7), []);
        }
        assert!(understudy_host::codec::encode(&history).len() < 100_000 + 1_440 * 40);
        for nth in [1, 29, 30, 1_440] {
            let entry = history.former_entry("wide", Timestamp(nth - 1)).unwrap();
            assert_eq!(entry.table, Some(TableId(nth)));
            assert!(*entry.value.bytes() == [&nth.to_le_bytes()[..], &[7; 99_992]].concat());
        }
        assert_eq!(history.forget_before(Timestamp(1_440)).len(), 1_440);
        assert_eq!(history.definitions.unwrap().bytes, 0);
    }
}
