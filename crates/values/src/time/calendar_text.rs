//! The text of dates and times. Output is ISO 8601. Input in that form is read here, quickly, and
//! any other by [`super::calendar_input`].

use bytes::{BufMut, BytesMut};

use super::calendar::{DAY, Date, HOUR, Instant, MINUTE, SECOND, Time, Timestamp, out_of_range};
use super::calendar_fields::Fault;
use super::calendar_input::{self, Reading};
use super::zone::TimeZone;
use crate::primitive::{put, utf8};
use crate::{Context, Result, SqlError, SqlState};

fn malformed(type_name: &str, bytes: &[u8]) -> SqlError {
    let text = String::from_utf8_lossy(bytes);
    SqlState::INVALID_DATETIME_FORMAT
        .error(format!("invalid input syntax for type {type_name}: \"{text}\""))
}

fn number(digits: &[u8]) -> Option<i64> {
    let plain = (1..=18).contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit);
    plain.then(|| digits.iter().fold(0, |value, digit| value * 10 + i64::from(digit - b'0')))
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
    let (hours, minutes, seconds) =
        (number(&[*h0, *h1])?, number(&[*m0, *m1])?, number(&[*s0, *s1])?);
    let in_utc = rest.strip_suffix(b"+00").or_else(|| rest.strip_suffix(b"Z"));
    let (rest, zone) = in_utc.map_or((rest, None), |rest| (rest, Some(TimeZone::default())));
    let fraction = match rest {
        [] => 0,
        [b'.', digits @ ..] if digits.len() <= 6 => {
            number(digits)? * 10i64.pow(6 - digits.len() as u32)
        }
        _ => return None,
    };
    let time = Some(hours * HOUR + minutes * MINUTE + seconds * SECOND + fraction);
    (hours < 24 && minutes < 60 && seconds < 60).then_some(Reading { date, time, zone })
}

fn read(bytes: &[u8], type_name: &str, context: Context) -> Result<Reading> {
    if let Some(reading) = read_iso(bytes) {
        return Ok(reading);
    }
    let text = utf8(bytes)?;
    calendar_input::read(text, type_name == "time", context).map_err(|fault| match fault {
        Fault::Malformed => malformed(type_name, bytes),
        Fault::OutOfRange => SqlState::DATETIME_FIELD_OVERFLOW
            .error(format!("date/time field value out of range: \"{text}\"")),
        Fault::Other(error) => error,
    })
}

pub fn parse_date(bytes: &[u8], context: Context) -> Result<Date> {
    read(bytes, "date", context)?.date.ok_or_else(|| malformed("date", bytes))
}

pub fn parse_time(bytes: &[u8], context: Context) -> Result<Time> {
    read(bytes, "time", context)?.time.map(Time).ok_or_else(|| malformed("time", bytes))
}

/// A zone in the text is ignored, as PostgreSQL ignores it.
pub fn parse_timestamp(bytes: &[u8], context: Context) -> Result<Timestamp> {
    read(bytes, "timestamp", context)?.local().ok_or_else(|| malformed("timestamp", bytes))?
}

pub fn parse_instant(bytes: &[u8], context: Context) -> Result<Instant> {
    const TYPE_NAME: &str = "timestamp with time zone";
    let reading = read(bytes, TYPE_NAME, context)?;
    let local = reading.local().ok_or_else(|| malformed(TYPE_NAME, bytes))??;
    Ok(reading.zone.unwrap_or(context.time_zone).instant(local))
}

pub fn checked_time(microseconds: i64) -> Result<Time> {
    (0..=DAY)
        .contains(&microseconds)
        .then_some(Time(microseconds))
        .ok_or_else(|| out_of_range("time"))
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
        out.put_slice(
            buffer.format(SECOND + microseconds % SECOND)[1..].trim_end_matches('0').as_bytes(),
        );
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
