//! Whole log entries are applied here, since their timestamps are what carries the time.

use std::sync::Arc;
use std::time::Duration;

use understudy_host::codec;
use understudy_placement::Layout;
use understudy_rows::TableId;

use super::*;
use crate::state::past_tables::LEAST_BACKDATED;
use crate::state::{Command, State};

const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3600 * SECOND;

/// A council that keeps an hour, and the true time of its last entry.
struct Log(State, i64);

impl Log {
    fn new() -> Log {
        let mut state = State::initial(Arc::new(Layout::even(2, 2).unwrap()));
        state.apply_all(vec![Command::SetRetention(Duration::from_secs(3600))]);
        Log(state, 0)
    }

    fn time(&mut self, shown: i64, truly: i64) -> EntryTime {
        EntryTime { now: shown, elapsed: truly - std::mem::replace(&mut self.1, truly) }
    }

    fn append(&mut self, command: Command, shown: i64, truly: i64) -> Timestamp {
        let time = self.time(shown, truly);
        self.0.apply_all(vec![command, Command::DateEntry(time)]);
        Timestamp(self.0.timestamps.floor)
    }

    fn commit(&mut self, shown: i64, truly: i64) -> Timestamp {
        self.append(Command::NewTimestampRange, shown, truly)
    }

    /// Asks as the leader does, and says how many of `commits` the time shows.
    fn count(
        &mut self,
        time: i64,
        (shown, truly): (i64, i64),
        commits: &[Timestamp],
    ) -> Option<usize> {
        while !self.0.history.is_final(time, shown) {
            self.append(Command::FixTime(time), shown, truly);
        }
        let timestamp = self.0.history.timestamp_at(time, shown).ok()?;
        Some(commits.partition_point(|commit| *commit <= timestamp))
    }
}

#[test]
fn a_busy_hour_stays_small_and_exact() {
    let (mut log, now) = (Log::new(), 2 * HOUR);
    let commits = Vec::from_iter((0..=now).step_by(10_000).map(|time| log.commit(time, time)));
    let encoded = codec::encode(&log.0.history);
    assert!(encoded.len() < 1 << 10, "{}", encoded.len());
    log.0.history = codec::decode(&encoded).unwrap();
    for time in (HOUR + 10_000..now).step_by(990_000) {
        let before = time as usize / 10_000;
        assert_eq!(log.count(time - 1, (now, now), &commits), Some(before));
        assert_eq!(log.count(time, (now, now), &commits), Some(before + 1));
        assert_eq!(log.0.history.time_of(commits[before]), Some(time));
    }
    let too_early = Err(Unreadable::TooEarly { earliest: Some(HOUR) });
    assert_eq!(log.0.history.timestamp_at(HOUR - 1, now), too_early);
    let earliest = log.0.history.time_of(log.0.history.horizon).unwrap();
    assert!((HOUR - HOUR / 30..=HOUR).contains(&earliest));
}

#[test]
fn the_time_of_a_snapshot_shows_its_commits_and_no_later_one() {
    let mut log = Log::new();
    let first = log.commit(0, 0);
    let snapshot = Timestamp(log.0.timestamps.ceiling);
    let next = log.0.history.earliest_entry(EntryTime { now: 1, elapsed: 1 }, snapshot);
    let commits = [first, log.commit(next, next)];
    let time = log.0.history.time_of(snapshot).unwrap();
    assert_eq!(log.count(time, (SECOND, SECOND), &commits), Some(1));
    assert_eq!(log.count(next, (SECOND, SECOND), &commits), Some(2));
}

/// Each commit has the time of day and the true time, in seconds. The last is the present.
fn read(entries: &[(i64, i64)], times: &[i64]) -> Vec<Option<usize>> {
    let mut log = Log::new();
    let entries = Vec::from_iter(entries.iter().map(|it| (it.0 * SECOND, it.1 * SECOND)));
    let commits = Vec::from_iter(entries.iter().map(|it| log.commit(it.0, it.1)));
    let (shown, truly) = entries[entries.len() - 1];
    let now = (shown + 10 * SECOND, truly + 10 * SECOND);
    times.iter().map(|time| log.count(time * SECOND, now, &commits)).collect()
}

#[test]
fn a_clock_that_goes_back_hides_no_commit() {
    let entries = [(10, 10), (1000, 18), (20, 20), (30, 30)];
    assert_eq!(read(&entries, &[15, 25, 35]), [1, 3, 4].map(Some));
}

#[test]
fn a_clock_that_is_wrong_for_a_moment_spoils_only_the_times_of_that_moment() {
    for error in [-60, 48 * 3600] {
        let wrong = [(100 + error, 100), (102 + error, 102)];
        let entries = [(10, 10), (50, 50), (90, 90), wrong[0], wrong[1], (104, 104)];
        let twice = (error > 0).then_some(1);
        assert_eq!(
            read(&entries, &[20, 41, 60, 95, 105]),
            [Some(1), twice, Some(2), Some(3), Some(6)]
        );
        assert_eq!(read(&entries, &[103]), [None]);
    }
}

#[test]
fn a_time_that_the_clock_skipped_gets_no_second_answer_when_the_clock_returns() {
    let (mut log, seconds) = (Log::new(), |shown, truly| (shown * SECOND, truly * SECOND));
    let mut commits = vec![log.commit(0, 0), log.commit(100 * SECOND, SECOND)];
    assert_eq!(log.count(50 * SECOND, seconds(101, 2), &commits), Some(1));
    commits.push(log.commit(3 * SECOND, 3 * SECOND));
    assert_eq!(log.count(49 * SECOND, seconds(60, 60), &commits), Some(3));
    assert_eq!(log.count(50 * SECOND, seconds(60, 60), &commits), None);
}

#[test]
fn an_entry_waits_for_a_clock_that_has_gone_back_a_little() {
    let mut log = Log::new();
    log.commit(SECOND, SECOND);
    let (time, ceiling) =
        (EntryTime { now: SECOND - 50_000, elapsed: 10 }, log.0.timestamps.ceiling);
    assert_eq!(log.0.history.earliest_entry(time, Timestamp(ceiling)), SECOND + 33);
}

#[test]
fn the_readings_of_format_8_answer_as_before_beside_later_times() {
    let mut log = Log::new();
    let mut commits = Vec::new();
    for time in (0..20_000).map(|nth| nth * 1000) {
        let EntryTime { now, elapsed } = log.time(time, time);
        log.0.apply_all(vec![Command::NewTimestampRange, Command::NoteTime { now, elapsed }]);
        commits.push(Timestamp(log.0.timestamps.floor));
    }
    assert_eq!(commits[1].0 - commits[0].0, (1 << 18) + 1);
    let times = Vec::from_iter((0..19_000).step_by(7).map(|nth| nth * 1000 + 500));
    let answers =
        |log: &Log| Vec::from_iter(times.iter().map(|&it| log.0.history.chronology.at(it)));
    let before = answers(&log);
    commits.extend((30..60).map(|time| log.commit(time * SECOND, (time - 10) * SECOND)));
    assert_eq!(answers(&log), before);
    let now = (60 * SECOND, 50 * SECOND);
    assert_eq!(log.count(25 * SECOND, now, &commits), Some(20_000));
    assert_eq!(log.count(31 * SECOND, now, &commits), Some(20_002));
}

#[test]
fn the_horizon_stays_before_a_fill_that_was_running_at_the_earliest_time() {
    let (mut log, table) = (Log::new(), TableId(1));
    let commits =
        Vec::from_iter((0..30).map(|nth| log.commit(nth * 60 * SECOND, nth * 60 * SECOND)));
    log.0.history.note_backdated([crate::state::Backdated {
        table,
        undecided: commits[1]..commits[20],
        is_overtaken: false,
    }]);
    let now = HOUR + 600 * SECOND;
    log.commit(now, now);
    let earliest = log.0.history.timestamp_at(now - HOUR, now).unwrap();
    assert_eq!(log.0.history.before_backdated(table, earliest), Some(log.0.history.horizon));
}

#[test]
fn a_table_with_too_many_backdated_commits_loses_only_its_own_history() {
    let (mut log, [quiet, busy]) = (Log::new(), [1, 2].map(TableId));
    for (table, key) in [(quiet, "quiet"), (busy, "busy")] {
        let entry = Some(crate::CatalogEntry { value: Default::default(), table: Some(table) });
        let change = crate::CatalogChange {
            key: key.to_owned(),
            entry,
            is_listed: true,
            is_temporary: false,
        };
        let at = log.commit(table.0 as i64 * SECOND, table.0 as i64 * SECOND);
        log.0.catalog.commit(at, at, vec![change], None);
    }
    let first = log.0.timestamps.floor + 1;
    for nth in 0..=LEAST_BACKDATED as u64 {
        let undecided = Timestamp(first + 2 * nth)..Timestamp(first + 2 * nth + 1);
        let table = if nth == 0 { quiet } else { busy };
        log.0.history.note_backdated([crate::state::Backdated {
            table,
            undecided,
            is_overtaken: false,
        }]);
    }
    let last = log.commit(3 * SECOND, 3 * SECOND);
    assert!(log.0.history.backdated.len() < LEAST_BACKDATED);
    let read = |key, at| log.0.table_entry_at(key, Timestamp(at), last).map(|it| it.at.0).ok();
    assert_eq!(read("quiet", first), Some(first - 1));
    assert_eq!(read("busy", first + 2), None);
    assert_eq!(read("busy", first + 100_000), Some(first + 99_999));
}
