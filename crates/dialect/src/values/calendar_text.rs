//! The text of dates and times. Output is ISO 8601. Input is ISO 8601, month/day/year, or a form with the
//! month's name, and then perhaps a time and a zone.

use bytes::{BufMut, BytesMut};

use super::calendar::{
    DAY, Date, HOUR, Instant, MINUTE, MONTHS, SECOND, Time, Timestamp, WEEKDAYS, out_of_range,
};
use super::primitive::{put, utf8};
use super::zone::{TimeZone, parse_offset};
use crate::{Context, Result, SqlError, SqlState};

/// What a text said; which parts it must have depends on the type that it is read as.
#[derive(Default)]
struct Reading {
    date: Option<Date>,
    time: Option<i64>,
    zone: Option<TimeZone>,
}

fn malformed(type_name: &str, text: &str) -> SqlError {
    SqlState::INVALID_DATETIME_FORMAT.error(format!("invalid input syntax for type {type_name}: \"{text}\""))
}

fn number(digits: &[u8]) -> Option<i64> {
    let plain = (1..=18).contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit);
    plain.then(|| digits.iter().fold(0, |value, digit| value * 10 + i64::from(digit - b'0')))
}

/// Hours, minutes and microseconds from `h:m[:s[.fraction]]`.
pub(super) fn clock(text: &str) -> Option<(i64, i64, i64)> {
    let mut parts = text.splitn(3, ':');
    let (hours, minutes) = (number(parts.next()?.as_bytes())?, number(parts.next()?.as_bytes())?);
    let seconds = parts.next().unwrap_or("0");
    seconds.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.').then_some(())?;
    Some((hours, minutes, (seconds.parse::<f64>().ok()? * 1e6).round_ties_even() as i64))
}

/// The forms that programs write, read without allocating.
fn read_iso(bytes: &[u8]) -> Option<Reading> {
    let ([year @ .., b'-', m0, m1, b'-', d0, d1], rest) = bytes.split_first_chunk::<10>()? else {
        return None;
    };
    let year = number(year).filter(|&year| year > 0)?;
    let date = Some(Date::from_civil(year, number(&[*m0, *m1])?, number(&[*d0, *d1])?).ok()?);
    let [b' ' | b'T', h0, h1, b':', m0, m1, b':', s0, s1, rest @ ..] = rest else {
        return rest.is_empty().then_some(Reading { date, ..Reading::default() });
    };
    let (hours, minutes, seconds) = (number(&[*h0, *h1])?, number(&[*m0, *m1])?, number(&[*s0, *s1])?);
    let (rest, zone) =
        rest.strip_suffix(b"+00").map_or((rest, None), |rest| (rest, Some(TimeZone::default())));
    let fraction = match rest {
        [] => 0,
        [b'.', digits @ ..] if digits.len() <= 6 => number(digits)? * 10i64.pow(6 - digits.len() as u32),
        _ => return None,
    };
    let time = Some(hours * HOUR + minutes * MINUTE + seconds * SECOND + fraction);
    (hours < 24 && minutes < 60 && seconds < 60).then_some(Reading { date, time, zone })
}

pub fn named(names: &[&str], word: &str) -> Option<i64> {
    let begins = |name: &&str| word.len() >= 3 && name.to_ascii_lowercase().starts_with(word);
    names.iter().position(begins).map(|index| index as i64)
}

fn read(bytes: &[u8], type_name: &str, context: Context) -> Result<Reading> {
    if let Some(reading) = read_iso(bytes) {
        return Ok(reading);
    }
    let text = utf8(bytes)?;
    let malformed = || malformed(type_name, text);
    let overflow =
        || SqlState::DATETIME_FIELD_OVERFLOW.error(format!("date/time field value out of range: \"{text}\""));
    let mut lower = text.to_ascii_lowercase();
    let digit_at = |at: usize| lower.as_bytes().get(at).is_some_and(u8::is_ascii_digit);
    if let Some(at) = lower.find('t').filter(|&at| at > 0 && digit_at(at - 1) && digit_at(at + 1)) {
        lower.replace_range(at..=at, " ");
    }
    let now = || context.time_zone.local(Instant(context.now));
    let mut reading = Reading::default();
    let (mut numbers, mut month_name, mut meridiem, mut before_christ) = (Vec::new(), None, None, false);
    let mut words: Vec<&str> =
        lower.split([' ', ',', '\t', '\n']).rev().filter(|word| !word.is_empty()).collect();
    while let Some(word) = words.pop() {
        match word {
            "infinity" => reading.date = Some(Date(i32::MAX)),
            "-infinity" => reading.date = Some(Date(i32::MIN)),
            "epoch" => (reading.date, reading.zone) = (Some(Date(0)), Some(TimeZone::default())),
            "now" => (reading.date, reading.time) = (Some(now().date()), Some(now().time().0)),
            "today" => reading.date = Some(now().date()),
            "tomorrow" => reading.date = Some(now().date().plus(1)?),
            "yesterday" => reading.date = Some(now().date().plus(-1)?),
            "am" | "pm" => meridiem = Some(if word == "pm" { 12 * HOUR } else { 0 }),
            "ad" | "bc" => before_christ = word == "bc",
            _ if word.starts_with(['+', '-']) => {
                reading.zone = Some(TimeZone::fixed(parse_offset(word).ok_or_else(malformed)?));
            }
            _ if word.contains(':')
                && word.starts_with(|c: char| c.is_ascii_digit())
                && reading.time.is_none() =>
            {
                let (time, suffix) =
                    word.split_at(word.find(|c| !matches!(c, '0'..=':' | '.')).unwrap_or(word.len()));
                words.extend(Some(suffix).filter(|suffix| !suffix.is_empty()));
                let (hours, minutes, microseconds) = clock(time).ok_or_else(malformed)?;
                let valid = hours <= 24 && minutes < 60 && microseconds <= 60 * SECOND;
                let time = valid.then(|| hours * HOUR + minutes * MINUTE + microseconds);
                reading.time = Some(time.filter(|&time| time <= DAY).ok_or_else(overflow)?);
            }
            _ if named(&WEEKDAYS, word).is_some() => {}
            _ if word.starts_with(char::is_alphabetic) && TimeZone::named(word).is_ok() => {
                reading.zone = Some(TimeZone::named(word)?);
            }
            _ => {
                for part in word.split(['-', '/', '.']) {
                    match (number(part.as_bytes()), named(&MONTHS, part)) {
                        (Some(value), _) => numbers.push((value, part.len())),
                        (_, Some(month)) if month_name.is_none() => month_name = Some(month + 1),
                        _ => return Err(malformed()),
                    }
                }
            }
        }
    }
    if let (Some(time), Some(meridiem)) = (reading.time, meridiem) {
        reading.time =
            Some((time < 13 * HOUR).then_some(time % (12 * HOUR) + meridiem).ok_or_else(overflow)?);
    }
    let ((year, year_digits), month, day) = match (numbers.as_slice(), month_name) {
        ([], None) => return Ok(reading),
        (&[(packed, digits @ (6 | 8))], None) => {
            ((packed / 10_000, digits - 4), packed / 100 % 100, packed % 100)
        }
        (&[year @ (_, 3..), (month, _), (day, _)] | &[(month, _), (day, _), year], None) => {
            (year, month, day)
        }
        (&[year @ (_, 3..), (day, _)] | &[(day, _), year], Some(month)) => (year, month, day),
        _ => return Err(malformed()),
    };
    let year = match year {
        0 if year_digits > 2 => return Err(overflow()),
        _ if before_christ => 1 - year,
        _ if year_digits <= 2 => year + if year < 70 { 2000 } else { 1900 },
        _ => year,
    };
    reading.date = Some(Date::from_civil(year, month, day).map_err(|_| overflow())?);
    Ok(reading)
}

fn read_dated(bytes: &[u8], type_name: &str, context: Context) -> Result<(Date, Reading)> {
    let reading = read(bytes, type_name, context)?;
    Ok((reading.date.ok_or_else(|| malformed(type_name, &String::from_utf8_lossy(bytes)))?, reading))
}

pub fn parse_date(bytes: &[u8], context: Context) -> Result<Date> {
    Ok(read_dated(bytes, "date", context)?.0)
}

pub fn parse_time(bytes: &[u8], context: Context) -> Result<Time> {
    read(bytes, "time", context)?
        .time
        .map(Time)
        .ok_or_else(|| malformed("time", &String::from_utf8_lossy(bytes)))
}

/// A zone in the text is ignored, as PostgreSQL ignores it.
pub fn parse_timestamp(bytes: &[u8], context: Context) -> Result<Timestamp> {
    let (date, reading) = read_dated(bytes, "timestamp", context)?;
    date.midnight()?.later(reading.time.unwrap_or(0).into())
}

pub fn parse_instant(bytes: &[u8], context: Context) -> Result<Instant> {
    let (date, reading) = read_dated(bytes, "timestamp with time zone", context)?;
    let local = date.midnight()?.later(reading.time.unwrap_or(0).into())?;
    Ok(reading.zone.unwrap_or(context.time_zone).instant(local))
}

pub fn checked_time(microseconds: i64) -> Result<Time> {
    (0..=DAY).contains(&microseconds).then_some(Time(microseconds)).ok_or_else(|| out_of_range("time"))
}

fn two_digits(separator: &[u8], value: i64, out: &mut BytesMut) {
    out.put_slice(separator);
    out.put_slice(&[b'0' + (value / 10) as u8, b'0' + (value % 10) as u8]);
}

/// Writes the date, then whatever `rest` does, then the era.
fn write_dated(date: Date, out: &mut BytesMut, rest: impl FnOnce(&mut BytesMut)) {
    if !date.is_finite() {
        return out.put_slice(if date.0 < 0 { b"-infinity" } else { b"infinity" });
    }
    let (year, month, day) = date.civil();
    match year {
        1000.. => out.put_slice(itoa::Buffer::new().format(year).as_bytes()),
        _ => put(out, format_args!("{:04}", if year > 0 { year } else { 1 - year })),
    }
    two_digits(b"-", month, out);
    two_digits(b"-", day, out);
    rest(out);
    if year <= 0 {
        out.put_slice(b" BC");
    }
}

pub fn write_date(date: Date, out: &mut BytesMut) {
    write_dated(date, out, |_| {});
}

/// Any number of hours, so that it serves intervals too.
pub fn write_time(Time(microseconds): Time, out: &mut BytesMut) {
    match microseconds / HOUR {
        hours @ ..100 => two_digits(b"", hours, out),
        hours => put(out, format_args!("{hours}")),
    }
    two_digits(b":", microseconds / MINUTE % 60, out);
    two_digits(b":", microseconds / SECOND % 60, out);
    if microseconds % SECOND != 0 {
        let mut buffer = itoa::Buffer::new();
        out.put_u8(b'.');
        out.put_slice(buffer.format(SECOND + microseconds % SECOND)[1..].trim_end_matches('0').as_bytes());
    }
}

pub fn write_timestamp(timestamp: Timestamp, out: &mut BytesMut) {
    write_dated(timestamp.date(), out, |out| {
        out.put_u8(b' ');
        write_time(timestamp.time(), out);
    });
}

pub fn write_instant(instant: Instant, zone: TimeZone, out: &mut BytesMut) {
    let local = zone.local(instant);
    write_dated(local.date(), out, |out| {
        out.put_u8(b' ');
        write_time(local.time(), out);
        write_offset(local.0 - instant.0, out);
    });
}

pub fn write_offset(microseconds: i64, out: &mut BytesMut) {
    let seconds = microseconds.abs() / SECOND;
    two_digits(if microseconds < 0 { b"-" } else { b"+" }, seconds / 3600, out);
    if seconds % 3600 != 0 {
        two_digits(b":", seconds / 60 % 60, out);
    }
    if seconds % 60 != 0 {
        two_digits(b":", seconds % 60, out);
    }
}
