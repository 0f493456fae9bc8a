//! Intervals: months, days and time, kept apart because their lengths vary. Only to compare or scale them is
//! a month taken as thirty days and a day as twenty-four hours.
//!
//! Arrow holds the time part in nanoseconds, which limits that part to 292 years.

use arrow::datatypes::IntervalMonthDayNano;
use bytes::{BufMut, BytesMut};

use super::calendar::{DAY, HOUR, MINUTE, SECOND, Time, out_of_range};
use super::calendar_text::{clock, write_time};
use super::primitive::put;
use crate::{Result, SqlState};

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
        Some(match word.strip_suffix('s').filter(|singular| singular.len() > 1).unwrap_or(word) {
            "microsecond" | "usec" | "us" => Unit::Microsecond,
            "millisecond" | "msec" | "ms" => Unit::Millisecond,
            "second" | "sec" | "s" => Unit::Second,
            "minute" | "min" | "m" => Unit::Minute,
            "hour" | "hr" | "h" => Unit::Hour,
            "day" | "d" => Unit::Day,
            "week" | "w" => Unit::Week,
            "month" | "mon" => Unit::Month,
            "quarter" | "qtr" => Unit::Quarter,
            "year" | "yr" | "y" => Unit::Year,
            "decade" | "dec" => Unit::Decade,
            "century" | "centurie" | "c" => Unit::Century,
            "millennium" | "millennia" | "mil" => Unit::Millennium,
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

    /// The same length as days and a time of one sign, so that equal lengths are equal and sort as such.
    pub fn key(self) -> Result<Interval> {
        let total = self.total_microseconds();
        Interval::new(0, (total / i128::from(DAY)) as i64, (total % i128::from(DAY)) as i64)
    }

    pub fn justify_hours(self) -> Result<Interval> {
        Ok(Interval { months: self.months, ..Interval { months: 0, ..self }.key()? })
    }

    pub fn justify_days(self) -> Result<Interval> {
        let days = i64::from(self.months) * 30 + i64::from(self.days);
        Interval::new(days / 30, days % 30, self.microseconds)
    }

    pub fn truncate(self, unit: Unit) -> Interval {
        match unit {
            _ if unit >= Unit::Month => {
                Interval { months: self.months - self.months % unit.length() as i32, ..Interval::ZERO }
            }
            _ => Interval { microseconds: self.microseconds - self.microseconds % unit.length(), ..self },
        }
    }

    fn of(amount: f64, unit: Unit) -> Result<Interval> {
        let spill = |days: f64| (days as i64, (days.fract() * DAY as f64).round_ties_even() as i64);
        let (months, (days, microseconds)) = match unit {
            Unit::Month => (amount as i64, spill(amount.fract() * 30.0)),
            Unit::Day => (0, spill(amount)),
            Unit::Week => (0, spill(amount * 7.0)),
            _ if unit > Unit::Month => ((amount * unit.length() as f64).round_ties_even() as i64, (0, 0)),
            _ => (0, (0, (amount * unit.length() as f64).round_ties_even() as i64)),
        };
        Interval::new(months, days, microseconds)
    }

    /// PostgreSQL's own form, the SQL standard's or ISO 8601's. A last number without a unit is of `bare`.
    pub fn parse(text: &str, bare: Unit) -> Result<Interval> {
        let malformed = || {
            SqlState::INVALID_DATETIME_FORMAT
                .error(format!("invalid input syntax for type interval: \"{text}\""))
        };
        let lower = text.trim_ascii().trim_start_matches('@').to_ascii_lowercase();
        let iso = lower.strip_prefix('p');
        let signed = iso.unwrap_or(&lower).replace("- ", "-").replace("+ ", "+");
        let mut tokens = tokens(&signed).peekable();
        let (mut total, mut past_date) = (None::<Interval>, false);
        while let Some(token) = tokens.next() {
            let so_far = total.unwrap_or(Interval::ZERO);
            let unsigned = token.strip_prefix(['+', '-']).unwrap_or(token);
            let part = if token == "ago" {
                total = Some(so_far.negate()?);
                continue;
            } else if let Some((hours, minutes, microseconds)) = clock(unsigned) {
                if minutes >= 60 || microseconds > 60 * SECOND {
                    return Err(out_of_range("interval field value"));
                }
                Interval::new(
                    0,
                    0,
                    hours.saturating_mul(HOUR).saturating_add(minutes * MINUTE + microseconds),
                )?
            } else if let Some((years, months)) = unsigned.split_once('-') {
                let number = |digits: &str| digits.parse::<i32>().map(i64::from).map_err(|_| malformed());
                Interval::new(number(years)? * 12 + number(months)?, 0, 0)?
            } else if iso.is_some() && token == "t" {
                past_date = true;
                continue;
            } else {
                let amount =
                    unsigned.parse().ok().filter(|amount: &f64| amount.is_finite()).ok_or_else(malformed)?;
                let unit = match tokens
                    .next_if(|next| next.starts_with(char::is_alphabetic) && *next != "ago")
                {
                    Some(word) if iso.is_some() => {
                        let letter = word.trim_end_matches('t');
                        let unit =
                            if letter == "m" && !past_date { Some(Unit::Month) } else { Unit::parse(letter) };
                        past_date |= letter != word;
                        unit
                    }
                    Some(word) => Unit::parse(word),
                    None if tokens.peek().is_some_and(|next| next.contains(':')) => Some(Unit::Day),
                    None => tokens.peek().is_none_or(|next| *next == "ago").then_some(bare),
                };
                Interval::of(amount, unit.ok_or_else(malformed)?)?
            };
            total = Some(so_far.plus(if token.starts_with('-') { part.negate()? } else { part })?);
        }
        total.ok_or_else(malformed)
    }

    pub fn write(self, out: &mut BytesMut) {
        let (mut gap, mut after_negative) = ("", false);
        for (amount, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if amount != 0 {
                let sign = if after_negative && amount > 0 { "+" } else { "" };
                put(out, format_args!("{gap}{sign}{amount} {unit}{}", if amount == 1 { "" } else { "s" }));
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

/// Runs of letters, and runs of anything else but spaces and commas.
fn tokens(text: &str) -> impl Iterator<Item = &str> {
    text.split([' ', ',']).flat_map(|mut word| {
        std::iter::from_fn(move || {
            let letters = word.chars().next()?.is_alphabetic();
            let token;
            (token, word) =
                word.split_at(word.find(|c: char| c.is_alphabetic() != letters).unwrap_or(word.len()));
            Some(token)
        })
    })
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
