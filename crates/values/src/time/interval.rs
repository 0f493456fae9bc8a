//! Intervals: months, days and time, kept apart because their lengths vary. Only to compare or
//! scale them is a month taken as thirty days and a day as twenty-four hours.
//!
//! Arrow holds the time part in nanoseconds, which limits that part to 292 years.

use arrow::datatypes::IntervalMonthDayNano;
use bytes::{BufMut, BytesMut};

use super::calendar::{DAY, HOUR, MINUTE, SECOND, Time, out_of_range};
use super::calendar_text::write_time;
use crate::primitive::put;
use crate::{Result, SqlError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub microseconds: i64,
}

/// A unit of time, as intervals, `extract` and `date_trunc` name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
}

impl Unit {
    /// From a word in lower case.
    pub fn parse(word: &str) -> Option<Unit> {
        // PostgreSQL compares only the first ten letters.
        Some(match word.get(..10).unwrap_or(word) {
            "microsecon" | "usecond" | "useconds" | "usec" | "usecs" | "us" => Unit::Microsecond,
            "millisecon" | "msecond" | "mseconds" | "msec" | "msecs" | "ms" => Unit::Millisecond,
            "second" | "seconds" | "sec" | "secs" | "s" => Unit::Second,
            "minute" | "minutes" | "min" | "mins" | "m" => Unit::Minute,
            "hour" | "hours" | "hr" | "hrs" | "h" => Unit::Hour,
            "day" | "days" | "d" => Unit::Day,
            "week" | "weeks" | "w" => Unit::Week,
            "month" | "months" | "mon" | "mons" => Unit::Month,
            "quarter" | "qtr" => Unit::Quarter,
            "year" | "years" | "yr" | "yrs" | "y" => Unit::Year,
            "decade" | "decades" | "dec" | "decs" => Unit::Decade,
            "century" | "centuries" | "cent" | "c" => Unit::Century,
            "millennium" | "millennia" | "mil" | "mils" => Unit::Millennium,
            _ => return None,
        })
    }

    /// Its length in months from a month up, and otherwise in microseconds.
    pub fn length(self) -> i64 {
        [1, 1000, SECOND, MINUTE, HOUR, DAY, 7 * DAY, 1, 3, 12, 120, 1200, 12_000][self as usize]
    }
}

impl Interval {
    pub const ZERO: Interval = Interval { months: 0, days: 0, microseconds: 0 };

    pub fn new(months: i64, days: i64, microseconds: i64) -> Result<Interval> {
        match (months.try_into(), days.try_into(), microseconds.checked_mul(1000)) {
            (Ok(months), Ok(days), Some(_)) => Ok(Interval { months, days, microseconds }),
            // Arithmetic that overflows arrives here saturated.
            (Ok(_), Ok(_), None) if microseconds.unsigned_abs() < i64::MAX as u64 => {
                Err(SqlError::unsupported("an interval whose hours exceed 292 years"))
            }
            _ => Err(out_of_range("interval")),
        }
    }

    fn parts(self) -> (i64, i64, i64) {
        (self.months.into(), self.days.into(), self.microseconds)
    }

    pub fn plus(self, other: Interval) -> Result<Interval> {
        let (ours, theirs) = (self.parts(), other.parts());
        Interval::new(ours.0 + theirs.0, ours.1 + theirs.1, ours.2 + theirs.2)
    }

    pub fn negate(self) -> Result<Interval> {
        let (months, days, microseconds) = self.parts();
        Interval::new(-months, -days, -microseconds)
    }

    /// Applies `scale` to each part. Fractions of months spill into days, and of days into time.
    pub fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Interval> {
        let to_microsecond = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        if !(months.abs() < 3e9 && days.abs() < 3e9) {
            return Err(out_of_range("interval"));
        }
        let spilled_days = to_microsecond(months.fract() * 30.0);
        let seconds = to_microsecond((days.fract() + spilled_days.fract()) * 86_400.0);
        let whole_days = days as i64 + spilled_days as i64 + (seconds / 86_400.0) as i64;
        let microseconds = scale(self.microseconds as f64) + seconds % 86_400.0 * 1e6;
        Interval::new(months as i64, whole_days, microseconds.round_ties_even() as i64)
    }

    pub fn total_microseconds(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * i128::from(DAY)
            + i128::from(self.microseconds)
    }

    /// The same length as days and a time of one sign.
    pub fn in_days(self) -> Result<Interval> {
        let total = self.total_microseconds();
        Interval::new(0, (total / i128::from(DAY)) as i64, (total % i128::from(DAY)) as i64)
    }

    /// The same length, so that equal lengths are equal and sort as such. It is
    /// [in days](Self::in_days), but for the fewest months that make those fit.
    pub fn key(self) -> Interval {
        let (total, day) = (self.total_microseconds(), i128::from(DAY));
        let fitted = |count: i128| count.clamp(i32::MIN.into(), i32::MAX.into());
        let all_days = total / day;
        let excess = (all_days - fitted(all_days)) as i64;
        let months = fitted(((excess + 29 * excess.signum()) / 30).into());
        let days = fitted(all_days - 30 * months);
        let microseconds = (total - (30 * months + days) * day) as i64;
        Interval { months: months as i32, days: days as i32, microseconds }
    }

    pub fn justify_hours(self) -> Result<Interval> {
        Ok(Interval { months: self.months, ..Interval { months: 0, ..self }.in_days()? })
    }

    pub fn justify_days(self) -> Result<Interval> {
        let days = i64::from(self.months) * 30 + i64::from(self.days);
        Interval::new(days / 30, days % 30, self.microseconds)
    }

    pub fn truncate(self, unit: Unit) -> Interval {
        match unit {
            _ if unit >= Unit::Month => Interval {
                months: self.months - self.months % unit.length() as i32,
                ..Interval::ZERO
            },
            Unit::Day => Interval { microseconds: 0, ..self },
            _ => Interval {
                microseconds: self.microseconds - self.microseconds % unit.length(),
                ..self
            },
        }
    }

    /// To so many decimals of a second, with a half rounded away from zero.
    pub fn round(self, precision: u32) -> Result<Interval> {
        let (unit, (months, days, exact)) = (10_i64.pow(6 - precision.min(6)), self.parts());
        Interval::new(months, days, (exact + exact.signum() * (unit / 2)) / unit * unit)
    }

    pub fn write(self, out: &mut BytesMut) {
        let (mut gap, mut after_negative) = ("", false);
        for (amount, unit) in
            [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")]
        {
            if amount != 0 {
                let sign = if after_negative && amount > 0 { "+" } else { "" };
                put(
                    out,
                    format_args!(
                        "{gap}{sign}{amount} {unit}{}",
                        if amount == 1 { "" } else { "s" }
                    ),
                );
                (gap, after_negative) = (" ", amount < 0);
            }
        }
        if self.microseconds != 0 || gap.is_empty() {
            out.put_slice(gap.as_bytes());
            if self.microseconds < 0 || after_negative {
                out.put_u8(if self.microseconds < 0 { b'-' } else { b'+' });
            }
            write_time(Time(self.microseconds.abs()), out);
        }
    }
}

impl From<IntervalMonthDayNano> for Interval {
    fn from(held: IntervalMonthDayNano) -> Interval {
        Interval { months: held.months, days: held.days, microseconds: held.nanoseconds / 1000 }
    }
}

impl From<Interval> for IntervalMonthDayNano {
    fn from(span: Interval) -> IntervalMonthDayNano {
        IntervalMonthDayNano::new(span.months, span.days, span.microseconds * 1000)
    }
}
