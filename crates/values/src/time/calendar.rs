//! Dates and timestamps in the proleptic Gregorian calendar, counted from 1970.
//!
//! The least and greatest integers stand for `-infinity` and `infinity`, so they compare correctly
//! with no special case. Years are astronomical here: year 0 is shown as 1 BC.

use super::interval::Interval;
use super::zone::TimeZone;
use crate::{Result, SqlError, SqlState};

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

/// PostgreSQL's binary formats count from the year 2000.
pub const WIRE_EPOCH_DAYS: i32 = 10_957;
/// Julian day zero, before which PostgreSQL has no dates.
pub const FIRST_DAY: i32 = -2_440_588;
const LAST_DAY: i32 = 2_145_042_905;
const LAST_TIMESTAMP_DAY: i64 = 106_000_000;
const POSTGRESQL_END_DAY: i128 = 106_762_940;
const DAYS_IN_400_YEARS: i64 = 146_097;
const DAYS_FROM_MARCH_OF_YEAR_ZERO: i64 = 719_468;

pub const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Date(pub i32);

/// Microseconds since midnight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub i64);

/// A reading of a wall clock, in microseconds: `timestamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timestamp(pub i64);

/// A moment, in microseconds: `timestamptz`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub i64);

#[cold]
pub fn out_of_range(what: &str) -> SqlError {
    SqlState::DATETIME_FIELD_OVERFLOW.error(format!("{what} out of range"))
}

pub fn days_in_month(year: i64, month: i64) -> i64 {
    match month {
        2 => 28 + i64::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}

/// Counts years from March, so that the leap day comes last.
pub fn days_from_civil(year: i64, month: i64, day: i64) -> i64 {
    let (year, month) = if month > 2 { (year, month - 3) } else { (year - 1, month + 9) };
    let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
    year * 365 + leap_days + (153 * month + 2) / 5 + day - 1 - DAYS_FROM_MARCH_OF_YEAR_ZERO
}

impl Date {
    pub fn checked(days: i64) -> Result<Date> {
        let valid = i32::try_from(days).ok().filter(|days| (FIRST_DAY..=LAST_DAY).contains(days));
        valid.map(Date).ok_or_else(|| out_of_range("date"))
    }

    pub fn from_civil(year: i64, month: i64, day: i64) -> Result<Date> {
        if year.abs() > 6_000_000
            || !(1..=12).contains(&month)
            || !(1..=days_in_month(year, month)).contains(&day)
        {
            return Err(out_of_range("date field value"));
        }
        Date::checked(days_from_civil(year, month, day))
    }

    /// Year, month and day.
    pub fn civil(self) -> (i64, i64, i64) {
        let days = i64::from(self.0) + DAYS_FROM_MARCH_OF_YEAR_ZERO;
        let (era, in_era) =
            (days.div_euclid(DAYS_IN_400_YEARS), days.rem_euclid(DAYS_IN_400_YEARS));
        let year = (in_era - in_era / 1460 + in_era / 36_524 - in_era / 146_096) / 365;
        let in_year = in_era - (365 * year + year / 4 - year / 100);
        let month = (5 * in_year + 2) / 153;
        let day = in_year - (153 * month + 2) / 5 + 1;
        if month < 10 {
            (era * 400 + year, month + 3, day)
        } else {
            (era * 400 + year + 1, month - 9, day)
        }
    }

    pub fn is_finite(self) -> bool {
        self.0 != i32::MIN && self.0 != i32::MAX
    }

    pub fn plus(self, days: i64) -> Result<Date> {
        if self.is_finite() { Date::checked(i64::from(self.0) + days) } else { Ok(self) }
    }

    /// Sunday is 0.
    pub fn weekday(self) -> i64 {
        (i64::from(self.0) + 4).rem_euclid(7)
    }

    /// Monday is 1 and Sunday 7.
    pub fn iso_weekday(self) -> i64 {
        (self.weekday() + 6) % 7 + 1
    }

    pub fn day_of_year(self) -> i64 {
        i64::from(self.0) - days_from_civil(self.civil().0, 1, 1) + 1
    }

    /// The ISO year and week, which are those of the week's Thursday.
    pub fn iso_week(self) -> (i64, i64) {
        let thursday = Date(self.0 + 4 - self.iso_weekday() as i32);
        (thursday.civil().0, (thursday.day_of_year() + 6) / 7)
    }

    pub fn midnight(self) -> Result<Timestamp> {
        match self.0 {
            i32::MIN => Ok(Timestamp(i64::MIN)),
            i32::MAX => Ok(Timestamp(i64::MAX)),
            days => Timestamp::checked(i128::from(days) * i128::from(DAY)),
        }
    }
}

impl Timestamp {
    pub fn checked(microseconds: i128) -> Result<Timestamp> {
        let range = i64::from(FIRST_DAY) * DAY..LAST_TIMESTAMP_DAY * DAY;
        let valid =
            i64::try_from(microseconds).ok().filter(|microseconds| range.contains(microseconds));
        // Counted from 1970, 64 bits end before PostgreSQL's timestamps do.
        let is_postgresql_only =
            || (range.end.into()..POSTGRESQL_END_DAY * i128::from(DAY)).contains(&microseconds);
        valid.map(Timestamp).ok_or_else(|| match is_postgresql_only() {
            true => SqlError::unsupported("a timestamp after the year 292,000"),
            false => out_of_range("timestamp"),
        })
    }

    pub fn is_finite(self) -> bool {
        self.0 != i64::MIN && self.0 != i64::MAX
    }

    pub fn date(self) -> Date {
        match self.0 {
            i64::MIN => Date(i32::MIN),
            i64::MAX => Date(i32::MAX),
            microseconds => Date(microseconds.div_euclid(DAY) as i32),
        }
    }

    pub fn time(self) -> Time {
        Time(self.0.rem_euclid(DAY))
    }

    pub fn later(self, microseconds: i128) -> Result<Timestamp> {
        if self.is_finite() {
            Timestamp::checked(i128::from(self.0) + microseconds)
        } else {
            Ok(self)
        }
    }

    /// Months first, keeping to the end of a shorter month; then days; then time.
    pub fn plus(self, span: Interval) -> Result<Timestamp> {
        let mut days = i64::from(span.days);
        if span.months != 0 && self.is_finite() {
            let (year, month, day) = self.date().civil();
            let months = year * 12 + month - 1 + i64::from(span.months);
            let (year, month) = (months.div_euclid(12), months.rem_euclid(12) + 1);
            days += days_from_civil(year, month, day.min(days_in_month(year, month)))
                - i64::from(self.date().0);
        }
        self.later(i128::from(days) * i128::from(DAY) + i128::from(span.microseconds))
    }

    pub fn since(self, earlier: Timestamp) -> Result<Interval> {
        if !self.is_finite() || !earlier.is_finite() {
            return Err(
                SqlState::DATETIME_FIELD_OVERFLOW.error("cannot subtract infinite timestamps")
            );
        }
        let elapsed = self.0.checked_sub(earlier.0).ok_or_else(|| out_of_range("interval"))?;
        Interval::new(0, elapsed / DAY, elapsed % DAY)
    }

    /// The difference field by field. A borrowed month has the length of the earlier date's.
    pub fn age(self, other: Timestamp) -> Result<Interval> {
        if self < other {
            return other.age(self)?.negate();
        }
        self.since(other)?;
        let ((year, month, day), (from_year, from_month, from_day)) =
            (self.date().civil(), other.date().civil());
        let time = self.time().0 - other.time().0;
        let mut days = day - from_day - i64::from(time < 0);
        let mut months = (year - from_year) * 12 + month - from_month;
        while days < 0 {
            days += days_in_month(from_year, from_month);
            months -= 1;
        }
        Interval::new(months, days, time.rem_euclid(DAY))
    }
}

impl Instant {
    /// Months and days move the wall clock; the rest is elapsed time.
    pub fn plus(self, span: Interval, zone: TimeZone) -> Result<Instant> {
        let mut instant = self;
        for step in [
            Interval { months: span.months, ..Interval::ZERO },
            Interval { days: span.days, ..Interval::ZERO },
        ] {
            if step != Interval::ZERO {
                instant = zone.instant(zone.local(instant).plus(step)?);
            }
        }
        Ok(Instant(Timestamp(instant.0).later(span.microseconds.into())?.0))
    }
}
