//! The chain's calendar. "Today" is fixed, so that a seed gives the same data whenever it is run.

use std::ops::RangeInclusive;

use chrono::{Datelike, NaiveDate, TimeDelta};

/// Days since the first day of history.
pub type Day = i32;

const FIRST_DATE: NaiveDate = NaiveDate::from_ymd_opt(2025, 1, 1).expect("a real date");

pub const DAYS: i32 = 730;
/// The only day that the feed changes. It is loaded with a morning's sales.
pub const TODAY: Day = DAYS - 1;
/// The nightly batch deletes the days before this one.
pub const FIRST_KEPT: Day = 7;
/// The last day that has summaries when loaded. They are provisional, so the batch both updates and
/// inserts.
pub const PROVISIONAL: Day = TODAY - 2;
/// The days whose summaries the nightly batch works out again.
pub const MERGED: RangeInclusive<Day> = TODAY - 7..=TODAY - 1;

/// Consecutive days, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Period {
    pub first: Day,
    pub last: Day,
}

impl Period {
    pub fn ending(last: Day, length: i32) -> Self {
        Self { first: last - length + 1, last }
    }

    pub fn days(self) -> RangeInclusive<Day> {
        self.first..=self.last
    }

    pub fn is_live(self) -> bool {
        self.last == TODAY
    }
}

pub fn date(day: Day) -> NaiveDate {
    FIRST_DATE + TimeDelta::days(day.into())
}

pub fn day(date: NaiveDate) -> Day {
    (date - FIRST_DATE).num_days() as Day
}

pub fn year(day: Day) -> i32 {
    date(day).year()
}
