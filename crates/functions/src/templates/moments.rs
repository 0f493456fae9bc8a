//! The templates of dates, times and intervals, and writing by them.

use understudy_values::calendar::{
    FIRST_DAY, HOUR, Instant, MINUTE, MONTHS, SECOND, Timestamp, WEEKDAYS,
};
use understudy_values::interval::Interval;
use understudy_values::{Result, SqlState, TimeZone};

use super::{in_case, ordinal, refused, roman, take, take_text};

/// Longer patterns come before those that they begin with.
const PATTERNS: [&str; 58] = [
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "Day", "Dy", "D",
    "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW",
    "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "MON", "MS", "Month", "Mon", "OF", "P.M.",
    "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY",
    "YYY", "YY", "Y",
];

#[derive(Clone, Copy)]
pub struct Pattern<'t> {
    /// In upper case.
    pub name: &'static str,
    pub written: &'t str,
    /// `FM` came before it.
    pub is_unpadded: bool,
    /// `TM` came before it. Names are translated only into English, and then have no padding.
    is_translated: bool,
    pub ordinal: Option<&'t str>,
}

#[derive(Clone, Copy)]
pub enum Piece<'t> {
    Pattern(Pattern<'t>),
    /// A space or a sign of punctuation that is not quoted.
    Separator(char),
    Text(char),
}

pub fn is_separator(character: char) -> bool {
    character.is_ascii_punctuation() || character.is_ascii_whitespace()
}

pub fn pieces(mut rest: &str) -> Result<Vec<Piece<'_>>> {
    super::check_length(rest)?;
    let mut pieces = Vec::new();
    while !rest.is_empty() {
        let is_unpadded = take(&mut rest, "FM").is_some();
        let is_translated = !is_unpadded && take(&mut rest, "TM").is_some();
        let first = rest.bytes().next().map(|byte| byte.to_ascii_uppercase());
        let mut candidates = PATTERNS.iter().filter(|name| name.bytes().next() == first);
        let Some((name, written)) =
            candidates.find_map(|&name| Some((name, take(&mut rest, name)?)))
        else {
            take_text(&mut rest, |character, is_quoted| {
                let is_text = is_quoted || !is_separator(character);
                pieces.push(if is_text {
                    Piece::Text(character)
                } else {
                    Piece::Separator(character)
                });
            });
            continue;
        };
        let name =
            PATTERNS.into_iter().find(|upper| upper.eq_ignore_ascii_case(name)).unwrap_or(name);
        let ordinal = take(&mut rest, "TH");
        // PostgreSQL accepts the suffix for spelling a number out, and does nothing with it.
        if ordinal.is_none() {
            rest = rest.strip_prefix("SP").unwrap_or(rest);
        }
        pieces.push(Piece::Pattern(Pattern { name, written, is_unpadded, is_translated, ordinal }));
    }
    Ok(pieces)
}

enum Shown {
    /// A value, and its width without a sign.
    Number(i64, usize),
    /// A number that `FM` does not change.
    Digits(String),
    /// A word, to be put in the pattern's case, and its width.
    Word(String, usize),
    Text(String),
}

fn show(
    pieces: &[Piece],
    result: &mut String,
    field: impl Fn(&Pattern) -> Result<Shown>,
) -> Result<bool> {
    for &piece in pieces {
        let pattern = match piece {
            Piece::Pattern(pattern) if pattern.name == "FX" => continue,
            Piece::Pattern(pattern) => pattern,
            Piece::Separator(character) | Piece::Text(character) => {
                result.push(character);
                continue;
            }
        };
        let width = |width| if pattern.is_unpadded { 0 } else { width };
        let (text, is_number) = match field(&pattern)? {
            Shown::Number(value @ 0..10_000, digits @ ..=4) if pattern.ordinal.is_none() => {
                let count = width(digits).max(value.checked_ilog10().unwrap_or(0) as usize + 1);
                let all = [value / 1000, value / 100 % 10, value / 10 % 10, value % 10];
                all[4 - count..].iter().for_each(|&digit| result.push((b'0' + digit as u8).into()));
                continue;
            }
            Shown::Number(value, digits) => {
                (format!("{value:00$}", width(digits + usize::from(value < 0))), true)
            }
            Shown::Digits(digits) => (digits, true),
            Shown::Word(word, letters) => {
                let is_bare = pattern.is_translated && pattern.name != "RM";
                (
                    format!(
                        "{:1$}",
                        in_case(&word, pattern.written),
                        if is_bare { 0 } else { width(letters) }
                    ),
                    false,
                )
            }
            Shown::Text(text) => (text, false),
        };
        result.push_str(&text);
        result.extend(pattern.ordinal.filter(|_| is_number).map(|written| ordinal(&text, written)));
    }
    Ok(true)
}

fn time_field(name: &str, microseconds: i64) -> Option<Shown> {
    let (hours, fraction) = (microseconds / HOUR, microseconds % SECOND);
    let decimals = |count: u32| {
        Shown::Digits(format!("{:01$}", fraction / 10_i64.pow(6 - count), count as usize))
    };
    Some(match name {
        "HH24" => Shown::Number(hours, 2),
        "HH" | "HH12" if hours % 12 == 0 => Shown::Number(12, 2 + usize::from(hours < 0)),
        "HH" | "HH12" => Shown::Number(hours % 12, 2),
        "MI" => Shown::Number(microseconds / MINUTE % 60, 2),
        "SS" => Shown::Number(microseconds / SECOND % 60, 2),
        "SSSS" | "SSSSS" => Shown::Number(microseconds / SECOND, 0),
        "MS" => decimals(3),
        "US" => decimals(6),
        "AM" | "PM" => Shown::Word(if hours % 24 < 12 { "AM" } else { "PM" }.to_owned(), 0),
        "A.M." | "P.M." => Shown::Word(if hours % 24 < 12 { "A.M." } else { "P.M." }.to_owned(), 0),
        _ => decimals(name.strip_prefix("FF")?.parse().ok()?),
    })
}

/// For the patterns `YYYY` and `IYYY`, and their shorter forms.
fn year_field(name: &str, year: i64) -> Shown {
    match name.len() {
        5 => Shown::Digits(format!("{},{:03}", year / 1000, year % 1000)),
        4 => Shown::Number(year, 4),
        count => Shown::Number(
            year % 10_i64.pow(count as u32),
            count + usize::from(count > 1 && year < 0 && year % 10_i64.pow(count as u32) == 0),
        ),
    }
}

/// Gives false for a null.
pub fn show_moment(
    local: Timestamp,
    zoned: Option<(Instant, TimeZone)>,
    pieces: &[Piece],
    out: &mut String,
) -> Result<bool> {
    if !local.is_finite() {
        return Ok(false);
    }
    let date = local.date();
    let (year, month, day) = date.civil();
    let (month_name, weekday) = (MONTHS[month as usize - 1], WEEKDAYS[date.weekday() as usize]);
    let of_era = |year: i64| if year > 0 { year } else { 1 - year };
    let offset = || zoned.map_or(0, |(instant, zone)| zone.offset_at(instant));
    let offset_hours = |width| {
        format!("{}{:02$}", if offset() < 0 { '-' } else { '+' }, offset().abs() / HOUR, width)
    };
    let offset_minutes = || format!("{:02}", offset().abs() % HOUR / MINUTE);
    show(pieces, out, |&Pattern { name, written, is_unpadded, .. }| {
        Ok(match name {
            "Y,YYY" | "YYYY" | "YYY" | "YY" | "Y" => year_field(name, of_era(year)),
            "IYYY" | "IYY" | "IY" | "I" => year_field(name, of_era(date.iso_week().0)),
            "AD" | "BC" => Shown::Word(if year > 0 { "AD" } else { "BC" }.to_owned(), 0),
            "A.D." | "B.C." => Shown::Word(if year > 0 { "A.D." } else { "B.C." }.to_owned(), 0),
            "CC" => Shown::Number(if year > 0 { (year + 99) / 100 } else { year / 100 - 1 }, 2),
            "Q" => Shown::Number((month + 2) / 3, 1),
            "MM" => Shown::Number(month, 2),
            "RM" => Shown::Word(roman(month), 4),
            "MONTH" => Shown::Word(month_name.to_owned(), 9),
            "MON" => Shown::Word(month_name[..3].to_owned(), 0),
            "WW" => Shown::Number((date.day_of_year() + 6) / 7, 2),
            "W" => Shown::Number((day + 6) / 7, 1),
            "IW" => Shown::Number(date.iso_week().1, 2),
            "DDD" => Shown::Number(date.day_of_year(), 3),
            "IDDD" => Shown::Number((date.iso_week().1 - 1) * 7 + date.iso_weekday(), 3),
            "DD" => Shown::Number(day, 2),
            "D" => Shown::Number(date.weekday() + 1, 1),
            "ID" => Shown::Number(date.iso_weekday(), 1),
            "DAY" => Shown::Word(weekday.to_owned(), 9),
            "DY" => Shown::Word(weekday[..3].to_owned(), 0),
            "J" => Shown::Number(i64::from(date.0) - i64::from(FIRST_DAY), 0),
            "TZ" => {
                let abbreviation =
                    zoned.map(|(instant, zone)| zone.abbreviation_at(instant)).unwrap_or_default();
                Shown::Text(if written == "tz" {
                    abbreviation.to_lowercase()
                } else {
                    abbreviation
                })
            }
            "TZH" => Shown::Text(offset_hours(2)),
            "TZM" => Shown::Text(offset_minutes()),
            "OF" => {
                let minutes = if offset() % HOUR == 0 {
                    String::new()
                } else {
                    format!(":{}", offset_minutes())
                };
                Shown::Text(offset_hours(if is_unpadded { 0 } else { 2 }) + &minutes)
            }
            _ => time_field(name, local.time().0).ok_or_else(|| refused(written))?,
        })
    })
}

pub fn show_interval(span: Interval, pieces: &[Piece], out: &mut String) -> Result<bool> {
    let (years, months, days) =
        (i64::from(span.months / 12), i64::from(span.months % 12), i64::from(span.days));
    let all_days = i64::from(span.months) * 30 + days;
    // These count a sign as part of their width.
    let tight = |value: i64, width: usize| Shown::Number(value, width - usize::from(value < 0));
    show(pieces, out, |&Pattern { name, written, .. }| {
        Ok(match name {
            "Y,YYY" | "YYYY" | "YYY" | "YY" | "Y" => year_field(name, years),
            "CC" => Shown::Number(years / 100, 2),
            "MM" => Shown::Number(months, 2),
            "DD" => tight(days, 2),
            "DDD" => tight(all_days, 3),
            "WW" => tight((all_days - 1) / 7 + 1, 2),
            "W" => Shown::Number((days - 1) / 7 + 1, 0),
            "Q" if months == 0 => Shown::Text(String::new()),
            "Q" => Shown::Number((months - 1) / 3 + 1, 0),
            "RM" if span.months == 0 => Shown::Text(String::new()),
            "RM" => Shown::Word(roman((months - i64::from(span.months > 0)).rem_euclid(12) + 1), 4),
            "TZ" | "TZH" | "TZM" | "OF" | "AD" | "BC" | "A.D." | "B.C." | "MONTH" | "MON"
            | "DAY" | "DY" | "D" | "ID" => {
                return Err(SqlState::INVALID_DATETIME_FORMAT
                    .error("invalid format specification for an interval value"));
            }
            _ => time_field(name, span.microseconds).ok_or_else(|| refused(written))?,
        })
    })
}
