//! Reads an interval in PostgreSQL's own form, the SQL standard's, or either of ISO 8601's.

use super::calendar::{DAY, HOUR, out_of_range};
use super::calendar_fields::{Fault, Kind, clock, fraction, leading_integer, require, split};
use super::interval::{Interval, Unit};
use crate::{Result, SqlState};

/// The fields of a type such as `INTERVAL MINUTE TO SECOND`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Fields {
    pub first: Unit,
    /// The unit of a last number that has none.
    pub last: Unit,
}

impl Fields {
    pub const ALL: Fields = Fields { first: Unit::Year, last: Unit::Second };
}

impl Interval {
    pub fn parse(text: &str, fields: Fields) -> Result<Interval> {
        let sum = match traditional(text, fields) {
            Err(Fault::Malformed) => iso(text),
            read => read,
        };
        match sum {
            Ok(sum) => {
                let months = i64::from(sum.years) * 12 + i64::from(sum.months);
                i32::try_from(months).map_err(|_| out_of_range("interval"))?;
                Interval::new(months, sum.days.into(), sum.microseconds)
            }
            Err(Fault::Malformed) => Err(SqlState::INVALID_DATETIME_FORMAT
                .error(format!("invalid input syntax for type interval: \"{text}\""))),
            Err(Fault::OutOfRange) => Err(SqlState::new("22015")
                .error(format!("interval field value out of range: \"{text}\""))),
            Err(Fault::Other(error)) => Err(error),
        }
    }
}

#[derive(Default)]
struct Sum {
    years: i32,
    months: i32,
    days: i32,
    microseconds: i64,
}

fn grow<N: TryFrom<i128> + Into<i128> + Copy>(
    total: &mut N,
    amount: i64,
    scale: i64,
) -> Result<(), Fault> {
    let grown = (*total).into() + i128::from(amount) * i128::from(scale);
    N::try_from(grown).map(|grown| *total = grown).map_err(|_| Fault::OutOfRange)
}

impl Sum {
    /// A fraction spills into the next smaller part, where a month has thirty days.
    fn add(&mut self, (whole, fraction): (i64, f64), unit: Unit) -> Result<(), Fault> {
        let length = unit.length();
        let days = match unit {
            Unit::Quarter => return Err(Fault::Malformed),
            Unit::Month => grow(&mut self.months, whole, 1).map(|()| fraction * 30.0)?,
            Unit::Week => grow(&mut self.days, whole, 7).map(|()| fraction * 7.0)?,
            Unit::Day => grow(&mut self.days, whole, 1).map(|()| fraction)?,
            _ if unit > Unit::Month => {
                grow(&mut self.years, whole, length / 12)?;
                return grow(
                    &mut self.months,
                    (fraction * (length / 12) as f64 * 12.0).round_ties_even() as i64,
                    1,
                );
            }
            _ => {
                return grow(&mut self.microseconds, whole, length)
                    .and_then(|()| self.add_part_of(fraction, length));
            }
        };
        grow(&mut self.days, days as i64, 1)?;
        self.add_part_of(days.fract(), DAY)
    }

    /// Rounds a half toward zero.
    fn add_part_of(&mut self, fraction: f64, length: i64) -> Result<(), Fault> {
        let exact = fraction * length as f64;
        let rounded = if exact.fract().abs() > 0.5 { exact.round() } else { exact.trunc() };
        grow(&mut self.microseconds, rounded as i64, 1)
    }
}

/// Reads from the right, so that each unit is met before its number. No unit may be given twice.
fn traditional(text: &str, fields: Fields) -> Result<Sum, Fault> {
    let (mut sum, mut unit, mut is_past) = (Sum::default(), Some(fields.last), false);
    let mut given = Vec::new();
    let minutes_first = fields == Fields { first: Unit::Minute, last: Unit::Second };
    for (kind, field) in split(text)?.iter().rev() {
        let sign = if field.starts_with('-') { -1 } else { 1 };
        let time = match kind {
            Kind::Clock => Some(clock(field, minutes_first)?),
            Kind::Signed if field.contains(':') => clock(&field[1..], minutes_first).ok(),
            _ => None,
        };
        let units = if let Some((hours, rest)) = time {
            (sum.microseconds, unit) = (sign * (hours * HOUR + rest), Some(Unit::Day));
            Unit::Microsecond..=Unit::Hour
        } else if *kind == Kind::Word {
            is_past |= field == "ago";
            unit = if field == "ago" {
                None
            } else {
                Some(Unit::parse(field).ok_or(Fault::Malformed)?)
            };
            continue;
        } else {
            let (mut whole, mut rest) = leading_integer(field)?;
            if let Some(months) = rest.strip_prefix('-') {
                let (months, after) = leading_integer(months)?;
                require((0..12).contains(&months), Fault::OutOfRange)?;
                require(after.is_empty(), Fault::Malformed)?;
                let years = std::mem::replace(&mut whole, sign * months);
                grow(&mut whole, years, 12)?;
                (rest, unit) = (after, Some(Unit::Month));
            }
            let (fraction, this) = (fraction(rest)? * sign as f64, unit.ok_or(Fault::Malformed)?);
            sum.add((whole, fraction), this)?;
            unit = Some(if this == Unit::Hour { Unit::Day } else { this });
            (if this == Unit::Second && fraction != 0.0 { Unit::Microsecond } else { this })..=this
        };
        let overlaps = |other: &std::ops::RangeInclusive<Unit>| {
            other.start() <= units.end() && units.start() <= other.end()
        };
        require(!given.iter().any(overlaps), Fault::Malformed)?;
        given.push(units);
    }
    require(!given.is_empty(), Fault::Malformed)?;
    if !is_past {
        return Ok(sum);
    }
    let mut negated = Sum::default();
    grow(&mut negated.years, sum.years.into(), -1)?;
    grow(&mut negated.months, sum.months.into(), -1)?;
    grow(&mut negated.days, sum.days.into(), -1)?;
    grow(&mut negated.microseconds, sum.microseconds, -1).map(|()| negated)
}

/// `P1Y2M3DT4H5M6S`, `P0001-02-03T04:05:06` or `P00010203T040506`.
fn iso(text: &str) -> Result<Sum, Fault> {
    let body = text.strip_prefix('P').filter(|body| !body.is_empty()).ok_or(Fault::Malformed)?;
    let mut sum = Sum::default();
    for (position, half) in body.split('T').enumerate() {
        let (units, letters, separator, packed_digits) = match position {
            0 => ([Unit::Year, Unit::Month, Unit::Day, Unit::Week], "YMDW", '-', 8),
            _ => ([Unit::Hour, Unit::Minute, Unit::Second, Unit::Second], "HMS", ':', 6),
        };
        let (mut rest, mut count, mut has_letters) = (half, 0, None);
        while !rest.is_empty() {
            let (amount, digits, after) = iso_number(rest)?;
            if count == 0 && digits == packed_digits && after.is_empty() {
                let (whole, fraction) = amount;
                let parts = [whole / 10_000, whole / 100 % 100, whole % 100];
                parts
                    .into_iter()
                    .zip(units)
                    .try_for_each(|(part, unit)| sum.add((part, 0.0), unit))?;
                sum.add_part_of(fraction, if position == 0 { DAY } else { 1 })?;
                break;
            }
            let letter = after.chars().next().and_then(|letter| letters.find(letter));
            require(
                *has_letters.get_or_insert(letter.is_some()) == letter.is_some(),
                Fault::Malformed,
            )?;
            let is_separated = after.starts_with(separator) && after.len() > 1 && count < 2;
            require(letter.is_some() || is_separated || after.is_empty(), Fault::Malformed)?;
            sum.add(amount, units[letter.unwrap_or(count)])?;
            (rest, count) = (after.get(1..).unwrap_or(""), count + 1);
        }
    }
    Ok(sum)
}

/// Its whole part and fraction, the number of its whole digits, and what follows it.
fn iso_number(text: &str) -> Result<((i64, f64), usize, &str), Fault> {
    let digits = |from: usize| from + text[from..].bytes().take_while(u8::is_ascii_digit).count();
    let sign = usize::from(text.starts_with('-'));
    let whole = digits(sign);
    let mut end = if text[whole..].starts_with('.') { digits(whole + 1) } else { whole };
    if text[end..].starts_with(['e', 'E']) {
        end = digits(end + 1 + usize::from(text[end + 1..].starts_with(['+', '-'])));
    }
    let value: f64 = text[..end].parse().map_err(|_| Fault::Malformed)?;
    require(value.abs() <= 1e15, Fault::OutOfRange)?;
    Ok(((value as i64, value.fract()), whole - sign, &text[end..]))
}
