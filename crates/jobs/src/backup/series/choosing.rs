//! Which backups of a series may answer for a time.
//!
//! A backup knows only what the clock had shown before it was taken. If the clock was wrong then, a
//! later backup knows better. So every manifest is heard, and a time that came twice is refused, as
//! `AS OF` refuses it.

use understudy_council::PastTimes;
use understudy_placement::Timestamp;
use understudy_values::{Result, SqlError, SqlState};

use super::{Name, Series, show_coverage, show_time};
use crate::backup::is_unusable;

/// How far a backup's time may be ahead of the restorer's clock, in microseconds, before one of the
/// two is taken to be wrong.
const MAX_SKEW: i64 = 2_000_000;

/// What one backup knows of the time.
struct Account {
    number: u64,
    snapshot: Timestamp,
    taken_at: i64,
    times: PastTimes,
    coverage: Vec<(i64, i64)>,
    has_rows: bool,
    /// How many scratch tables it would leave out.
    left_out: usize,
    is_in_doubt: bool,
}

impl Series {
    /// The numbers of the backups that can each give this time, the best first. There is at least
    /// one. Without a time it is the last backup.
    pub fn backups_for(
        &self,
        time: Option<i64>,
        only: Option<&Name>,
        now: i64,
    ) -> Result<Vec<u64>> {
        let Some(time) = time else {
            return Ok(vec![self.numbers.last().copied().unwrap_or_default()]);
        };
        let (mut accounts, mut hint) = (Vec::new(), None);
        for &number in &self.numbers {
            match self.account_of(number, time, only) {
                // It must not keep the backups that do not need it from being restored.
                Err(error) if is_unusable(&error) => {
                    hint = Some(format!("Also, {}.", error.message));
                }
                account => accounts.push(account?),
            }
        }
        let able = Vec::from_iter(accounts.iter().filter(|it| it.has_rows));
        let mut chosen = able.clone();
        // Its own time names a backup, whatever the clock has done.
        chosen.retain(|it| it.taken_at == time || it.is_undisputed(&accounts, time, now));
        chosen.sort_by_key(|it| (it.is_in_doubt, it.left_out));
        if !chosen.is_empty() {
            return Ok(chosen.iter().map(|it| it.number).collect());
        }
        if !able.is_empty() || accounts.iter().any(|it| it.saw_twice(time)) {
            hint = Some("The clock has jumped, so this time does not name one moment.".to_owned());
        }
        let subject = only.map(|(schema, name)| format!(" of table {schema}.{name}"));
        let refusal = SqlState::SNAPSHOT_TOO_OLD.error(format!(
            "cannot restore as of {}: the backups{} in {} cover {}",
            show_time(time),
            subject.unwrap_or_default(),
            self.root,
            show_coverage(&Vec::from_iter(accounts.iter().flat_map(|it| it.coverage.clone())))
        ));
        Err(hint.into_iter().fold(refusal, SqlError::with_hint))
    }

    fn account_of(&self, number: u64, time: i64, only: Option<&Name>) -> Result<Account> {
        let backup = self.read(number)?;
        let times = backup.past_times(&self.root)?;
        let left_out = backup.moment(&times, Some(time), only).map(|it| it.left_out.len());
        Ok(Account {
            number,
            snapshot: backup.snapshot,
            taken_at: backup.covers.1,
            coverage: backup.coverage(&times, only),
            has_rows: left_out.is_some(),
            left_out: left_out.unwrap_or(0),
            is_in_doubt: backup.is_in_doubt(),
            times,
        })
    }
}

impl Account {
    /// False if the clock skipped the time, or no member led.
    fn saw(&self, time: i64) -> bool {
        self.times.occasions(time).next().is_some()
    }

    fn saw_twice(&self, time: i64) -> bool {
        self.saw(time) && self.times.timestamp_at(time).is_none()
    }

    /// Whether it was taken before the period of the clock that has this first timestamp.
    fn is_before(&self, period: Timestamp) -> bool {
        self.snapshot < period && self.times.periods().all(|(first, _)| first < period)
    }

    /// Whether no backup knows of another moment that the time could mean.
    fn is_undisputed(&self, all: &[Account], time: i64, now: i64) -> bool {
        let last = all.iter().flat_map(|it| it.times.occasions(time)).max();
        let came_later = |it: &Account| last.is_some_and(|period| it.is_before(period));
        let came_twice = |it: &Account| it.saw_twice(time) || (it.saw(time) && came_later(it));
        // A time that the clock skipped stands for the moment before, unless the clock was wrong.
        let went_back = |(first, start)| start < self.taken_at && self.is_before(first);
        let was_fast = self.taken_at > now + MAX_SKEW
            || all.iter().flat_map(|it| it.times.periods()).any(went_back);
        !(came_later(self) || all.iter().any(came_twice) || was_fast && !self.saw(time))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const SECOND: i64 = 1_000_000;

    /// Of the backups that were taken at the end of each of these periods of the clock, those that
    /// may answer for `time`. All are in seconds.
    fn undisputed(periods: &[(i64, i64)], time: i64, now: i64) -> Vec<u64> {
        let last_of = |nth: usize| (nth as u64 + 1) << 50;
        let period = |(nth, (start, until)): (usize, &(i64, i64))| {
            let first = last_of(nth) - (1 << 49);
            let scale = json!({ "start": start * SECOND, "first": first, "last": last_of(nth) });
            json!({ "scale": { "Even": scale }, "until": until * SECOND, "answered_after": null })
        };
        let account = |nth: usize| {
            let known = Vec::from_iter(periods[..=nth].iter().enumerate().map(period));
            let times = json!({ "chronology": { "periods": known, "added": 0 }, "backdated": [] });
            let times: PastTimes = serde_json::from_value(times).unwrap();
            Account {
                number: nth as u64,
                // An idle system's timestamps stand still.
                snapshot: Timestamp(last_of(nth) - (1 << 49)),
                taken_at: periods[nth].1 * SECOND,
                coverage: Vec::new(),
                has_rows: time <= periods[nth].1 && times.timestamp_at(time * SECOND).is_some(),
                left_out: 0,
                is_in_doubt: false,
                times,
            }
        };
        let all = Vec::from_iter((0..periods.len()).map(account));
        let answers =
            |it: &&Account| it.has_rows && it.is_undisputed(&all, time * SECOND, now * SECOND);
        all.iter().filter(answers).map(|it| it.number).collect()
    }

    #[test]
    fn a_backup_under_a_fast_clock_does_not_answer_for_the_times_that_it_skipped() {
        let periods = [(0, 10), (1000, 1010), (30, 40)];
        assert_eq!(undisputed(&periods, 5, 2000), [0, 1, 2]);
        assert_eq!(undisputed(&periods, 35, 2000), [2]);
        assert!([20, 50].iter().all(|&time| undisputed(&periods, time, 2000).is_empty()));
        assert!(undisputed(&periods[..2], 35, 50).is_empty());
        // Here the system may just have been down.
        assert_eq!(undisputed(&[(0, 10), (1000, 1010), (1020, 1030)], 35, 2000), [1, 2]);
    }

    #[test]
    fn a_time_that_came_twice_is_refused_although_one_backup_saw_it_once() {
        assert!(undisputed(&[(0, 100), (50, 70)], 60, 200).is_empty());
        assert_eq!(undisputed(&[(0, 100), (50, 70)], 80, 200), [0]);
    }
}
