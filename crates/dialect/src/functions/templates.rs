//! Formatting and reading by template: `to_char`, `to_date`, `to_timestamp` and `to_number`.
//!
//! A pattern that PostgreSQL knows and this module does not is refused, never copied out as if it were text.

use bytes::BytesMut;

use super::Library;
use crate::values::calendar::{
    Date, HOUR, Instant, MINUTE, MONTHS, SECOND, Timestamp, WEEKDAYS, out_of_range,
};
use crate::values::calendar_text::{named, write_offset};
use crate::values::interval::Interval;
use crate::{Numeric, Result, SqlError, SqlState, TimeZone};

pub(super) fn declare(library: &mut Library) {
    functions! { library;
        "to_char"(local: Timestamp, template: &str) -> String { show_moment(local, None, template)? }
        "to_char"(instant: Instant, template: &str, zone: TimeZone) -> String {
            show_moment(zone.local(instant), Some((instant, zone)), template)?
        }
        "to_char"(span: Interval, template: &str) -> String { show_interval(span, template)? }
        "to_char"(value: Numeric, template: &str) -> String { show_number(&value, template)? }
        "to_char"(value: i64, template: &str) -> String { show_number(&value.into(), template)? }
        "to_char"(value: i32, template: &str) -> String { show_number(&i64::from(value).into(), template)? }
        "to_char"(value: f64, template: &str) -> String { show_number(&Numeric::parse(&format!("{value:.60}"))?, template)? }
        "to_date"(text: &str, template: &str) -> Date { read_moment(text, template)?.date() }
        "to_timestamp"(text: &str, template: &str, zone: TimeZone) -> Instant { zone.instant(read_moment(text, template)?) }
        "to_number"(text: &str, template: &str) -> Numeric { read_number(text, template)? }
    }
}

/// Longer patterns come before those that they begin with.
const PATTERNS: &str = "A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD ID IW IYYY IYY IY \
    I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS TM TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y";

enum Piece<'t> {
    Text(&'t str),
    Pattern { name: &'static str, written: &'t str, padded: bool, ordinal: Option<&'t str> },
}

fn pieces(mut rest: &str) -> Vec<Piece<'_>> {
    fn take<'t>(rest: &mut &'t str, word: &str) -> Option<&'t str> {
        let (head, tail) =
            rest.split_at_checked(word.len()).filter(|(head, _)| head.eq_ignore_ascii_case(word))?;
        *rest = tail;
        Some(head)
    }
    let mut pieces = Vec::new();
    loop {
        // Names are translated only into English, and then have no padding.
        let padded = take(&mut rest, "FM").is_none() & take(&mut rest, "TM").is_none();
        let Some(first) = rest.chars().next() else { return pieces };
        if let Some((name, written)) =
            PATTERNS.split(' ').find_map(|name| Some((name, take(&mut rest, name)?)))
        {
            pieces.push(Piece::Pattern { name, written, padded, ordinal: take(&mut rest, "TH") });
            continue;
        }
        let text;
        (text, rest) = match first {
            '"' => rest[1..].split_once('"').unwrap_or((&rest[1..], "")),
            _ => rest.split_at(first.len_utf8()),
        };
        pieces.push(Piece::Text(text));
    }
}

fn refused(pattern: &str) -> SqlError {
    SqlError::unsupported(format!("the template pattern \"{pattern}\" here"))
}

enum Shown {
    /// A value and its width.
    Number(i64, usize),
    /// A word, to be put in the pattern's case, and its width.
    Word(String, usize),
}

fn show(template: &str, field: impl Fn(&str) -> Option<Shown>) -> Result<Option<String>> {
    let mut result = String::new();
    for piece in pieces(template) {
        match piece {
            Piece::Text(text) => result.push_str(text),
            Piece::Pattern { name, written, padded, ordinal } => {
                match field(name).ok_or_else(|| refused(written))? {
                    Shown::Number(value, width) => {
                        result +=
                            &format!("{value:00$}", if padded { width + usize::from(value < 0) } else { 0 });
                        let suffix = match (value % 100, value % 10) {
                            (11..=13, _) | (_, ..=0 | 4..) => "th",
                            (_, last) => ["st", "nd", "rd"][last as usize - 1],
                        };
                        result.extend(ordinal.map(|written| in_case(suffix, written)));
                    }
                    Shown::Word(word, width) => {
                        result += &format!("{:1$}", in_case(&word, written), if padded { width } else { 0 })
                    }
                }
            }
        }
    }
    Ok(Some(result).filter(|_| !template.is_empty()))
}

fn in_case(word: &str, written: &str) -> String {
    match written {
        _ if !written.contains(char::is_lowercase) => word.to_uppercase(),
        _ if written.starts_with(char::is_lowercase) => word.to_lowercase(),
        _ => word.to_owned(),
    }
}

fn time_field(name: &str, microseconds: i64) -> Option<Shown> {
    let (hours, fraction) = (microseconds / HOUR, microseconds % SECOND);
    Some(match name {
        "HH24" => Shown::Number(hours, 2),
        "HH" | "HH12" => Shown::Number(if hours % 12 == 0 { 12 } else { hours % 12 }, 2),
        "MI" => Shown::Number(microseconds / MINUTE % 60, 2),
        "SS" => Shown::Number(microseconds / SECOND % 60, 2),
        "SSSS" | "SSSSS" => Shown::Number(microseconds / SECOND, 0),
        "MS" => Shown::Word(format!("{:03}", fraction / 1000), 0),
        "US" => Shown::Word(format!("{fraction:06}"), 0),
        "AM" | "PM" => Shown::Word(if hours % 24 < 12 { "AM" } else { "PM" }.to_owned(), 0),
        "A.M." | "P.M." => Shown::Word(if hours % 24 < 12 { "A.M." } else { "P.M." }.to_owned(), 0),
        _ => Shown::Word(
            format!("{:06}", fraction.abs())[..name.strip_prefix("FF")?.parse().ok()?].to_owned(),
            0,
        ),
    })
}

fn show_moment(
    local: Timestamp,
    zoned: Option<(Instant, TimeZone)>,
    template: &str,
) -> Result<Option<String>> {
    if !local.is_finite() {
        return Ok(None);
    }
    let date = local.date();
    let (year, month, day) = date.civil();
    let (month_name, weekday) = (MONTHS[month as usize - 1], WEEKDAYS[date.weekday() as usize]);
    let last_digits = |year: i64, count: usize| {
        let year = if year > 0 { year } else { 1 - year };
        Shown::Number(if count < 4 { year % 10i64.pow(count as u32) } else { year }, count)
    };
    show(template, |name| {
        Some(match name {
            "YYYY" | "YYY" | "YY" | "Y" => last_digits(year, name.len()),
            "IYYY" | "IYY" | "IY" | "I" => last_digits(date.iso_week().0, name.len()),
            "AD" | "BC" => Shown::Word(if year > 0 { "AD" } else { "BC" }.to_owned(), 0),
            "CC" if year > 0 => Shown::Number((year + 99) / 100, 2),
            "Q" => Shown::Number((month + 2) / 3, 1),
            "MM" => Shown::Number(month, 2),
            "MONTH" => Shown::Word(month_name.to_owned(), 9),
            "MON" => Shown::Word(month_name[..3].to_owned(), 0),
            "WW" => Shown::Number((date.day_of_year() + 6) / 7, 2),
            "W" => Shown::Number((day + 6) / 7, 1),
            "IW" => Shown::Number(date.iso_week().1, 2),
            "DDD" => Shown::Number(date.day_of_year(), 3),
            "DD" => Shown::Number(day, 2),
            "D" => Shown::Number(date.weekday() + 1, 1),
            "ID" => Shown::Number(date.iso_weekday(), 1),
            "DAY" => Shown::Word(weekday.to_owned(), 9),
            "DY" => Shown::Word(weekday[..3].to_owned(), 0),
            "J" => Shown::Number(i64::from(date.0 - crate::values::calendar::FIRST_DAY), 0),
            "TZ" => {
                Shown::Word(zoned.map(|(instant, zone)| zone.abbreviation_at(instant)).unwrap_or_default(), 0)
            }
            "TZH" | "TZM" => {
                let offset = zoned.map_or(0, |(instant, zone)| zone.offset_at(instant));
                let hours = format!("{}{:02}", if offset < 0 { '-' } else { '+' }, offset.abs() / 3600);
                Shown::Word(if name == "TZH" { hours } else { format!("{:02}", offset.abs() / 60 % 60) }, 0)
            }
            "OF" => {
                let mut text = BytesMut::new();
                write_offset(zoned.map_or(0, |(instant, zone)| zone.offset_at(instant)), &mut text);
                Shown::Word(String::from_utf8_lossy(&text).into_owned(), 0)
            }
            _ => time_field(name, local.time().0)?,
        })
    })
}

fn show_interval(span: Interval, template: &str) -> Result<Option<String>> {
    show(template, |name| match name {
        "YYYY" => Some(Shown::Number((span.months / 12).into(), 4)),
        "MM" => Some(Shown::Number((span.months % 12).into(), 2)),
        "DD" => Some(Shown::Number(span.days.into(), 2)),
        _ => time_field(name, span.microseconds),
    })
}

fn read_moment(text: &str, template: &str) -> Result<Timestamp> {
    let (mut year, mut month, mut day, mut later_days) = (0, 1, 1, 0);
    let (mut hours, mut microseconds, mut twelve_hour, mut afternoon) = (0, 0, false, false);
    let (pieces, mut rest) = (pieces(template), text);
    for (index, piece) in pieces.iter().enumerate() {
        let (name, written) = match *piece {
            _ if rest.is_empty() => break,
            Piece::Pattern { name, written, .. } => (name, written),
            Piece::Text(literal) => {
                for expected in literal.chars() {
                    rest = rest
                        .strip_prefix(|found: char| expected.is_alphanumeric() || !found.is_alphanumeric())
                        .unwrap_or(rest);
                }
                continue;
            }
        };
        rest = rest.trim_start();
        let is_word = matches!(name, "MON" | "MONTH" | "DY" | "DAY" | "AM" | "PM");
        let run = rest
            .bytes()
            .take_while(|byte| if is_word { byte.is_ascii_alphabetic() } else { byte.is_ascii_digit() })
            .count();
        let width = match name {
            "MON" | "DY" => 3,
            _ if is_word || !matches!(pieces.get(index + 1), Some(Piece::Pattern { .. })) => run,
            "YYYY" | "DDD" => name.len(),
            _ => 2,
        };
        let found;
        (found, rest) = rest.split_at(run.min(width));
        let invalid = || {
            SqlState::INVALID_DATETIME_FORMAT
                .error(format!("invalid value \"{found}{rest}\" for \"{written}\""))
        };
        let number = || found.parse::<i32>().map(i64::from).map_err(|_| invalid());
        let below = |limit: i64| {
            number().and_then(|value| {
                if value < limit { Ok(value) } else { Err(out_of_range("date/time field value")) }
            })
        };
        match name {
            "YY" if found.len() <= 2 => year = number()? + if number()? < 70 { 2000 } else { 1900 },
            "YYYY" | "YY" => year = number()?,
            "MM" => month = number()?.max(1),
            "MON" | "MONTH" => month = named(&MONTHS, &found.to_ascii_lowercase()).ok_or_else(invalid)? + 1,
            "DD" => day = number()?.max(1),
            "DDD" => later_days = below(367)?.max(1) - 1,
            "DY" | "DAY" => drop(named(&WEEKDAYS, &found.to_ascii_lowercase()).ok_or_else(invalid)?),
            "HH24" => hours = below(24)?,
            "HH" | "HH12" if (1..=12).contains(&number()?) => (hours, twelve_hour) = (number()?, true),
            "AM" | "PM" if ["am", "pm"].contains(&found.to_ascii_lowercase().as_str()) => {
                (afternoon, twelve_hour) = (found.eq_ignore_ascii_case("pm"), true);
            }
            "HH" | "HH12" | "AM" | "PM" => return Err(invalid()),
            "MI" => microseconds += below(60)? * MINUTE,
            "SS" => microseconds += below(60)? * SECOND,
            "MS" | "US" if found.len() <= 6 => microseconds += number()? * 10i64.pow(6 - found.len() as u32),
            _ => return Err(refused(written)),
        }
    }
    let hours = if twelve_hour { hours % 12 + 12 * i64::from(afternoon) } else { hours };
    Date::from_civil(year, month, day)?
        .plus(later_days)?
        .midnight()?
        .later((hours * HOUR + microseconds).into())
}

/// A number's template: text, digits with their separators, and text.
struct Picture {
    before: String,
    whole: String,
    fraction: Option<String>,
    after: String,
    padded: bool,
}

impl Picture {
    fn parse(template: &str) -> Result<Picture> {
        let plain = template.to_ascii_uppercase().replace("FM", "").replace('D', ".").replace('G', ",");
        let is_digit = |c| matches!(c, '9' | '0' | '.');
        let (start, end) =
            plain.find(is_digit).zip(plain.rfind(is_digit)).ok_or_else(|| refused(template))?;
        let (before, digits, after) = (&plain[..start], &plain[start..=end], &plain[end + 1..]);
        let (whole, fraction) =
            digits.split_once('.').map_or((digits, None), |(whole, fraction)| (whole, Some(fraction)));
        let sound = !format!("{}{after}", before.strip_suffix('S').unwrap_or(before))
            .contains(|c: char| c.is_alphabetic() || c == '"' || c == ',')
            && whole.chars().all(|c| "90,".contains(c))
            && fraction.unwrap_or("").chars().all(|c| "90".contains(c));
        let padded = !template.to_ascii_uppercase().contains("FM");
        let picture = Picture {
            before: before.into(),
            whole: whole.into(),
            fraction: fraction.map(Into::into),
            after: after.into(),
            padded,
        };
        if sound { Ok(picture) } else { Err(refused(template)) }
    }
}

fn show_number(value: &Numeric, template: &str) -> Result<String> {
    let Picture { before, whole, fraction, after, padded } = Picture::parse(template)?;
    if !value.is_finite() {
        return Err(SqlError::unsupported(format!("to_char of {value}")));
    }
    let rounded = value.round(fraction.as_ref().map_or(0, String::len) as i32);
    let text = rounded.clone().abs().to_string();
    let (digits, decimals) = text.split_once('.').unwrap_or((&text, ""));
    let digits = if digits == "0" && fraction.is_some() { "" } else { digits };
    let places = whole.chars().filter(|&c| c != ',').count();
    let overflows = digits.len() > places;
    let mut aligned = format!("{digits:>places$}").into_bytes().into_iter();
    let mut body = String::new();
    for place in whole.chars() {
        let digit = if place == ',' { b' ' } else { aligned.next().unwrap_or(b' ') };
        match (place, digit) {
            (',', _) if body.is_empty() => {}
            (',', _) => body.push(','),
            _ if overflows => body.push('#'),
            ('9', b' ') if body.is_empty() => {}
            _ => body.push(char::from(digit).max('0')),
        }
    }
    let padding = if padded { " ".repeat(whole.len() - body.len()) } else { String::new() };
    if let Some(fraction) = fraction {
        let needed = decimals.trim_end_matches('0').len().max(fraction.rfind('0').map_or(0, |at| at + 1));
        if !padded && body.is_empty() && needed == 0 && places > 0 {
            body.push('0');
        }
        body.push('.');
        body += &if overflows {
            "#".repeat(fraction.len())
        } else {
            decimals[..if padded { decimals.len() } else { needed }].to_owned()
        };
    }
    let (before, plus) =
        before.strip_suffix('S').map_or((&*before, if padded { " " } else { "" }), |before| (before, "+"));
    Ok([before, &padding, if rounded.signum() < 0 { "-" } else { plus }, &body, &after].concat())
}

fn read_number(text: &str, template: &str) -> Result<Numeric> {
    let Picture { whole, fraction, .. } = Picture::parse(template)?;
    let kept: String = text.chars().filter(|c| matches!(c, '0'..='9' | '.' | '-')).collect();
    let (digits, decimals) = kept.split_once('.').unwrap_or((&kept, ""));
    let grouped_alike = text.contains(',') == whole.contains(',');
    if !grouped_alike
        || digits.trim_start_matches('-').len() > whole.replace(',', "").len()
        || decimals.len() > fraction.map_or(0, |fraction| fraction.len())
    {
        return Err(SqlError::unsupported("to_number of a text that its template does not describe"));
    }
    Numeric::parse(&kept)
}
