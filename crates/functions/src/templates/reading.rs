//! `to_date` and `to_timestamp`: reading a moment by its template.
//!
//! Reading is lenient about spaces and separators unless the template begins with `FX`. As in
//! PostgreSQL, a field that is zero counts as not given.

use std::collections::BTreeMap;

use understudy_values::calendar::{
    Date, FIRST_DAY, HOUR, Instant, MINUTE, MONTHS, SECOND, WEEKDAYS, days_from_civil,
};
use understudy_values::{Result, SqlError, SqlState, TimeZone};

use super::moments::{Pattern, Piece, is_separator, pieces};
use super::{refused, roman};

pub struct Moment {
    pub date: Date,
    time: i64,
    zone: Option<TimeZone>,
    /// The decimals of a second that `FF1` to `FF6` asked for.
    precision: u8,
}

impl Moment {
    pub fn instant(self, session_zone: TimeZone) -> Result<Instant> {
        let instant = self
            .zone
            .unwrap_or(session_zone)
            .instant(self.date.midnight()?.later(self.time.into())?);
        Ok(Instant(understudy_values::round_microseconds(
            instant.0,
            understudy_values::SqlType::TimestampTz,
            self.precision,
        )))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Field {
    Century,
    Year,
    BeforeChrist,
    Month,
    Day,
    DayOfYear,
    Week,
    WeekOfMonth,
    /// Sunday is 1.
    Weekday,
    JulianDay,
    Hour,
    Afternoon,
    Minute,
    Second,
    SecondOfDay,
    Millisecond,
    Microsecond,
    ZoneHour,
    ZoneMinute,
}

#[derive(Default)]
struct Reader<'t> {
    text: &'t str,
    rest: &'t str,
    fields: BTreeMap<Field, i64>,
    is_exact: bool,
    /// Characters that were skipped beyond those that the template accounts for.
    skipped: isize,
    /// Whether the date is given by ISO weeks, once a pattern has said.
    is_iso: Option<bool>,
    has_twelve_hours: bool,
    has_full_year: bool,
    zone_sign: Option<i64>,
    precision: Option<u8>,
}

fn malformed(message: String) -> SqlError {
    SqlState::INVALID_DATETIME_FORMAT.error(message)
}

pub fn read_moment(text: &str, template: &str) -> Result<Moment> {
    let (pieces, mut reader) =
        (pieces(template)?, Reader { text, rest: text, ..Reader::default() });
    for (index, &piece) in pieces.iter().enumerate() {
        match piece {
            _ if reader.rest.is_empty() => break,
            Piece::Pattern(Pattern { name: "FX", .. }) => reader.is_exact = true,
            Piece::Pattern(pattern) => {
                reader.skip_spaces();
                reader.pattern(pattern, pieces.get(index + 1).is_some_and(starts_with_digit))?;
                reader.skipped = 0;
                reader.skip_spaces();
            }
            _ => {
                if index == 0 {
                    reader.skip_spaces();
                }
                reader.literal(matches!(piece, Piece::Separator(_)));
            }
        }
    }
    reader.finish()
}

fn starts_with_digit(piece: &Piece) -> bool {
    match piece {
        Piece::Pattern(Pattern { name, .. }) => {
            let words = ["DAY", "DY", "MONTH", "MON", "OF", "RM", "TZ", "TZH"];
            !words.contains(name) && !name.starts_with(['A', 'B', 'F', 'P'])
        }
        Piece::Text(character) | Piece::Separator(character) => character.is_ascii_digit(),
    }
}

/// The length of the integer that the text begins with.
fn integer_length(text: &str) -> usize {
    let sign = usize::from(text.starts_with(['+', '-']));
    let digits = text[sign..].bytes().take_while(u8::is_ascii_digit).count();
    if digits == 0 { 0 } else { sign + digits }
}

impl Reader<'_> {
    fn skip_spaces(&mut self) {
        let rest = if self.is_exact { self.rest } else { self.rest.trim_ascii_start() };
        self.skipped += (self.rest.len() - rest.len()) as isize;
        self.rest = rest;
    }

    fn skip_character(&mut self) {
        self.rest = self.rest.strip_prefix(|_| true).unwrap_or("");
    }

    fn literal(&mut self, is_for_separator: bool) {
        let is_absent =
            if is_for_separator { !self.rest.starts_with(is_separator) } else { self.skipped > 0 };
        if is_absent && !self.is_exact { self.skipped -= 1 } else { self.skip_character() }
    }

    fn get(&self, field: Field) -> Option<i64> {
        self.fields.get(&field).copied().filter(|&value| value != 0)
    }

    fn set(&mut self, field: Field, value: i64, written: &str) -> Result<()> {
        if self.get(field).is_some_and(|earlier| earlier != value) {
            return Err(malformed(format!(
                "conflicting values for \"{written}\" field in formatting string"
            )));
        }
        self.fields.insert(field, value);
        Ok(())
    }

    /// A value and the number of its characters. With a `width`, there must be exactly so many.
    fn integer(&mut self, width: Option<usize>, written: &str) -> Result<(i64, usize)> {
        let rest = self.rest.trim_ascii_start();
        let length = integer_length(rest).min(width.unwrap_or(usize::MAX));
        let digits = &rest[..length];
        if !digits.ends_with(|last: char| last.is_ascii_digit())
            || width.is_some_and(|width| length < width)
        {
            return Err(malformed(format!("invalid value \"{rest}\" for \"{written}\"")));
        }
        let value = digits.parse::<i32>().map_err(|_| {
            SqlState::DATETIME_FIELD_OVERFLOW
                .error(format!("value for \"{written}\" in source string is out of range"))
        })?;
        let taken = self.rest.len() - rest.len() + length;
        self.rest = &rest[length..];
        Ok((value.into(), taken))
    }

    /// The position of the longest of `words` that comes next.
    fn word<W: AsRef<str>>(&mut self, words: &[W], written: &str) -> Result<i64> {
        let rest = self.rest;
        let comes =
            |word: &str| rest.get(..word.len()).is_some_and(|next| next.eq_ignore_ascii_case(word));
        let found = (0..).zip(words.iter().map(W::as_ref)).filter(|(_, word)| comes(word));
        let (position, word) = found
            .max_by_key(|(_, word)| word.len())
            .ok_or_else(|| malformed(format!("invalid value \"{rest}\" for \"{written}\"")))?;
        self.rest = &rest[word.len()..];
        Ok(position)
    }

    fn pattern(&mut self, pattern: Pattern, precedes_digit: bool) -> Result<()> {
        let Pattern { name, written, .. } = pattern;
        let is_gregorian = name.starts_with(['Y', 'W'])
            || ["DDD", "DD", "D", "MM", "MONTH", "MON", "RM"].contains(&name);
        if (is_gregorian || name.starts_with('I'))
            && self.is_iso.replace(!is_gregorian) == Some(is_gregorian)
        {
            return Err(malformed("invalid combination of date conventions".to_owned()));
        }
        self.has_twelve_hours |= matches!(name, "AM" | "PM" | "A.M." | "P.M." | "HH" | "HH12");
        let (field, value) = match name {
            "AM" | "PM" => (Field::Afternoon, self.word(&["am", "pm"], written)?),
            "A.M." | "P.M." => (Field::Afternoon, self.word(&["a.m.", "p.m."], written)?),
            "AD" | "BC" => (Field::BeforeChrist, self.word(&["ad", "bc"], written)?),
            "A.D." | "B.C." => (Field::BeforeChrist, self.word(&["a.d.", "b.c."], written)?),
            "MONTH" => (Field::Month, self.word(&MONTHS, written)? + 1),
            "MON" => (Field::Month, self.word(&MONTHS.map(|name| &name[..3]), written)? + 1),
            "RM" => (Field::Month, self.word(&Vec::from_iter((1..=12).map(roman)), written)? + 1),
            "DAY" => (Field::Weekday, self.word(&WEEKDAYS, written)?),
            "DY" => (Field::Weekday, self.word(&WEEKDAYS.map(|name| &name[..3]), written)?),
            "TZ" | "OF" => return Err(refused(written)),
            _ => {
                return self.number(
                    pattern,
                    precedes_digit && !pattern.is_unpadded && pattern.ordinal.is_none(),
                );
            }
        };
        self.set(field, value, written)?;
        // PostgreSQL compares a day's name with an earlier weekday while it still counts from zero.
        if field == Field::Weekday {
            self.fields.insert(field, value + 1);
        }
        Ok(())
    }

    fn number(
        &mut self,
        Pattern { name, written, ordinal, .. }: Pattern,
        has_fixed_width: bool,
    ) -> Result<()> {
        if name == "TZH" {
            // A minus sign may have been skipped as a separator.
            let follows_minus =
                self.skipped > 0 && self.text[..self.text.len() - self.rest.len()].ends_with('-');
            let unsigned = self.rest.strip_prefix(['+', '-', ' ']);
            let is_negative = unsigned.map_or(follows_minus, |_| self.rest.starts_with('-'));
            (self.rest, self.zone_sign) =
                (unsigned.unwrap_or(self.rest), Some(if is_negative { -1 } else { 1 }));
        }
        let decimals = name.strip_prefix("FF").and_then(|digit| digit.parse::<u8>().ok());
        self.precision = decimals.or(self.precision);
        let width = match name {
            "HH24" | "HH12" | "TZH" | "TZM" => 2,
            "MS" | "IDDD" => 3,
            "US" => 6,
            "ID" => 1,
            _ => decimals.map_or(name.len(), usize::from),
        };
        let (mut value, length) =
            self.integer((has_fixed_width && name != "Y,YYY").then_some(width), written)?;
        let scaled = |digits: usize| value * 10_i64.pow(digits.saturating_sub(length) as u32);
        let field = match name {
            "HH24" | "HH12" | "HH" => Some(Field::Hour),
            "MI" => Some(Field::Minute),
            "SS" => Some(Field::Second),
            "SSSS" | "SSSSS" => Some(Field::SecondOfDay),
            "TZH" => Some(Field::ZoneHour),
            "TZM" => {
                self.zone_sign.get_or_insert(1);
                Some(Field::ZoneMinute)
            }
            "MM" => Some(Field::Month),
            "DD" => Some(Field::Day),
            "DDD" | "IDDD" => Some(Field::DayOfYear),
            "D" => Some(Field::Weekday),
            "WW" | "IW" => Some(Field::Week),
            "W" => Some(Field::WeekOfMonth),
            "CC" => Some(Field::Century),
            "J" => Some(Field::JulianDay),
            "Q" => None,
            "ID" => {
                value = if value < 7 { value + 1 } else { 1 };
                Some(Field::Weekday)
            }
            "MS" => {
                value = scaled(3);
                Some(Field::Millisecond)
            }
            _ if name == "US" || decimals.is_some() => {
                value = scaled(6);
                Some(Field::Microsecond)
            }
            _ => {
                value = self.year(name, value, length)?;
                Some(Field::Year)
            }
        };
        ordinal.iter().flat_map(|written| written.chars()).for_each(|_| self.skip_character());
        field.map_or(Ok(()), |field| self.set(field, value, written))
    }

    /// A year of fewer than four digits is the one nearest to 2020, unless the pattern has four.
    fn year(&mut self, name: &str, value: i64, length: usize) -> Result<i64> {
        self.has_full_year = name.len() > 2;
        Ok(match value {
            _ if name == "Y,YYY" => {
                let invalid = || malformed("invalid input string for \"Y,YYY\"".to_owned());
                self.rest = self.rest.strip_prefix(',').ok_or_else(invalid)?;
                value * 1000 + self.integer(Some(integer_length(self.rest).min(3)), name)?.0
            }
            _ if name.len() == 4 || length >= 4 => value,
            ..70 | 100..520 => value + 2000,
            70..100 => value + 1900,
            _ => value + 1000,
        })
    }

    fn out_of_range(&self) -> SqlError {
        SqlState::DATETIME_FIELD_OVERFLOW
            .error(format!("date/time field value out of range: \"{}\"", self.text))
    }

    /// Counted with a year zero.
    fn full_year(&self) -> i64 {
        let sign = if self.get(Field::BeforeChrist).is_some() { -1 } else { 1 };
        let year =
            match (self.get(Field::Year), self.get(Field::Century).map(|century| century * sign)) {
                (Some(year), Some(century)) if !self.has_full_year => {
                    century.signum()
                        * ((century.abs() - 1) * 100
                            + if year % 100 == 0 { 100 } else { year % 100 })
                }
                (Some(year), _) => year * sign,
                (None, Some(century)) => {
                    if century > 0 {
                        century * 100 - 99
                    } else {
                        century * 100
                    }
                }
                (None, None) => 0,
            };
        year + i64::from(year < 0)
    }

    fn date(&self) -> Result<Date> {
        let civil =
            |days: i64| Date::checked(days).map(Date::civil).map_err(|_| self.out_of_range());
        let first_monday = |year: i64| {
            let fourth = days_from_civil(year, 1, 4);
            fourth - (fourth + 3).rem_euclid(7)
        };
        let (mut year, mut month, mut day) = match self.get(Field::JulianDay) {
            Some(julian) => civil(julian + i64::from(FIRST_DAY))?,
            None => (self.full_year(), 1, 1),
        };
        let (is_iso, mut day_of_year) = (self.is_iso == Some(true), self.get(Field::DayOfYear));
        match self.get(Field::Week) {
            Some(week) if is_iso => {
                let weekday =
                    self.get(Field::Weekday).map_or(0, |day| if day > 1 { day - 2 } else { 6 });
                (year, month, day) = civil(first_monday(year) + (week - 1) * 7 + weekday)?;
            }
            Some(week) => day_of_year = Some(week * 7 - 6),
            None => {}
        }
        day = self
            .get(Field::WeekOfMonth)
            .map(|week| week * 7 - 6)
            .or(self.get(Field::Day))
            .unwrap_or(day);
        month = self.get(Field::Month).unwrap_or(month);
        if let Some(day_of_year) = day_of_year.filter(|_| month <= 1 || day <= 1) {
            if year == 0 && self.get(Field::BeforeChrist).is_none() {
                return Err(malformed(
                    "cannot calculate day of year without year information".to_owned(),
                ));
            } else if is_iso {
                (year, month, day) = civil(first_monday(year) + day_of_year - 1)?;
            } else {
                let (its_year, its_month, its_day) = civil(days_from_civil(year, 1, day_of_year))?;
                month = if month > 1 { month } else { its_month + 12 * (its_year - year) };
                day = if day > 1 { day } else { its_day };
            }
        }
        Date::from_civil(year, month, day).map_err(|_| self.out_of_range())
    }

    fn finish(self) -> Result<Moment> {
        let given = |field| self.get(field).unwrap_or(0);
        let seconds = given(Field::SecondOfDay);
        let mut hours = self.get(Field::Hour).unwrap_or(seconds / 3600);
        let minutes = self.get(Field::Minute).unwrap_or(seconds / 60 % 60);
        let seconds = self.get(Field::Second).unwrap_or(seconds % 60);
        if self.has_twelve_hours {
            if !(1..=12).contains(&hours) {
                return Err(malformed(format!(
                    "hour \"{hours}\" is invalid for the 12-hour clock"
                )));
            }
            hours = hours % 12 + 12 * given(Field::Afternoon);
        }
        let (date, fraction) =
            (self.date()?, given(Field::Millisecond) * 1000 + given(Field::Microsecond));
        let (0..24, 0..60, 0..60, 0..SECOND) = (hours, minutes, seconds, fraction) else {
            return Err(self.out_of_range());
        };
        let (zone_hours @ 0..16, zone_minutes @ 0..60) =
            (given(Field::ZoneHour), given(Field::ZoneMinute))
        else {
            return Err(SqlState::new("22009")
                .error(format!("time zone displacement out of range: \"{}\"", self.text)));
        };
        Ok(Moment {
            date,
            time: hours * HOUR + minutes * MINUTE + seconds * SECOND + fraction,
            zone: self.zone_sign.map(|sign| {
                TimeZone::fixed((sign * (zone_hours * 3600 + zone_minutes * 60)) as i32)
            }),
            precision: self.precision.unwrap_or(6),
        })
    }
}
