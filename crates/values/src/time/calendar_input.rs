//! Reads dates and times in every form that PostgreSQL does with `DateStyle` at `ISO, MDY`.
//!
//! What a field means depends on which parts are known so far, and no part may be given twice.

use super::calendar::{
    DAY, Date, FIRST_DAY, HOUR, Instant, MINUTE, SECOND, Timestamp, WEEKDAYS, days_from_civil,
};
use super::calendar_fields::{
    Fault, Kind, clock, fraction, fraction_of_second, is_name_of, leading_integer, month_named,
    require, split,
};
use super::zone::{TimeZone, unrecognized};
use crate::{Context, SqlError, SqlState};

const MAX_OFFSET_HOURS: i64 = 15;

/// What a text said; which parts it must have depends on the type that it is read as.
#[derive(Default)]
pub struct Reading {
    pub date: Option<Date>,
    pub time: Option<i64>,
    pub zone: Option<TimeZone>,
}

type Step = Result<(), Fault>;

fn set<T>(part: &mut Option<T>, value: T) -> Step {
    require(part.replace(value).is_none(), Fault::Malformed)
}

/// A word that says what the next field is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Label {
    Time,
    JulianDay,
}

#[derive(Default)]
struct Parts {
    /// The text is read as a time of day, and so plain numbers are never dates.
    is_time_only: bool,
    is_day_first: bool,
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    day_of_year: Option<i64>,
    /// A date that was not given by its parts.
    whole_date: Option<Date>,
    /// `epoch` or an infinity, which outranks all else.
    special: Option<Date>,
    /// Hours, and the microseconds after them.
    time: Option<(i64, i64)>,
    zone: Option<TimeZone>,
    is_afternoon: Option<bool>,
    is_before_christ: Option<bool>,
    weekday: Option<()>,
    /// Present after `dst`. It moves the zone only if that came before it.
    summer: Option<bool>,
    label: Option<Label>,
    has_short_year: bool,
    has_month_name: bool,
    has_place: bool,
}

pub fn read(text: &str, is_time_only: bool, context: Context) -> Result<Reading, Fault> {
    let fields = split(text)?;
    let mut parts = Parts { is_time_only, is_day_first: context.is_day_first, ..Parts::default() };
    let kind_at = |index: usize| fields.get(index).map(|field| field.0);
    for (index, (kind, field)) in fields.iter().enumerate() {
        let may_be_date = match is_time_only {
            true => {
                index == 0 && fields.len() > 1 && kind_at(fields.len() - 1) == Some(Kind::Joined)
            }
            false => parts.month.is_none() || parts.day.is_none(),
        };
        match (kind, parts.label.take()) {
            (Kind::Word, label) => {
                parts.label = label;
                parts.word(field, kind_at(index + 1), context)?;
            }
            (Kind::Number | Kind::Joined, Some(Label::JulianDay)) => parts.julian_day(field)?,
            (_, Some(Label::JulianDay)) => return Err(Fault::Malformed),
            (Kind::Signed, _) => set(&mut parts.zone, offset(field)?)?,
            (Kind::Clock, _) => {
                let (hours, rest) = clock(field, false)?;
                require(hours * HOUR + rest <= DAY, Fault::OutOfRange)?;
                set(&mut parts.time, (hours, rest))?;
            }
            (Kind::Joined, None)
                if may_be_date || (index == 0 && kind_at(1) == Some(Kind::Clock)) =>
            {
                parts.date(field)?
            }
            (Kind::Joined, None) if field.starts_with(char::is_alphabetic) => {
                parts.set_place(TimeZone::in_full(field)?.ok_or_else(|| unrecognized(field))?)?;
            }
            (Kind::Joined, _) => {
                let (time, west) = field.split_at(field.find('-').ok_or(Fault::Malformed)?);
                require(parts.time.is_none(), Fault::Malformed)?;
                set(&mut parts.zone, offset(west)?)?;
                parts.packed(time, !is_time_only)?;
            }
            (Kind::Number, Some(Label::Time)) => parts.packed(field, false)?,
            (Kind::Number, None) => match field.find('.') {
                Some(_) if may_be_date && !parts.has_some_date() => parts.date(field)?,
                _ if is_time_only => parts.packed(field, false)?,
                Some(3..) => parts.packed(field, true)?,
                _ if field.len() >= 6 && (!parts.has_some_date() || parts.time.is_none()) => {
                    parts.packed(field, true)?
                }
                _ => parts.number(field, parts.has_month_name)?,
            },
        }
    }
    parts.finish()
}

/// From `+h`, `+hh:mm[:ss]` or `+hhmm`, which count east.
pub fn offset(text: &str) -> Result<TimeZone, Fault> {
    let out_of_range = || {
        Fault::Other(
            SqlState::new("22009")
                .error(format!("time zone displacement out of range: \"{text}\"")),
        )
    };
    let (mut rest, mut parts) = (text.strip_prefix(['+', '-']).ok_or(Fault::Malformed)?, [0; 3]);
    for (position, part) in parts.iter_mut().enumerate() {
        let Some(digits) = (if position == 0 { Some(rest) } else { rest.strip_prefix(':') }) else {
            break;
        };
        (*part, rest) = leading_integer(digits).map_err(|_| out_of_range())?;
    }
    if rest.is_empty() && text.len() > 3 && !text.contains(':') {
        parts = [parts[0] / 100, parts[0] % 100, 0];
    }
    let [hours @ 0..=MAX_OFFSET_HOURS, minutes @ 0..60, seconds @ 0..60] = parts else {
        return Err(out_of_range());
    };
    require(rest.is_empty(), Fault::Malformed)?;
    let east = (hours * 3600 + minutes * 60 + seconds) as i32;
    Ok(TimeZone::fixed(if text.starts_with('-') { -east } else { east }))
}

impl Parts {
    fn has_some_date(&self) -> bool {
        self.year.or(self.month).or(self.day).is_some()
    }

    fn has_date(&self) -> bool {
        self.year.and(self.month).and(self.day).is_some()
    }

    fn set_date(&mut self, year: i64, month: i64, day: i64) -> Step {
        set(&mut self.year, year).and(set(&mut self.month, month)).and(set(&mut self.day, day))
    }

    fn set_place(&mut self, zone: TimeZone) -> Step {
        self.has_place = !zone.is_fixed();
        set(&mut self.zone, zone)
    }

    fn set_whole_date(&mut self, date: Date) -> Step {
        self.whole_date = Some(date);
        self.set_date(1, 1, 1)
    }

    fn word(&mut self, word: &str, next: Option<Kind>, context: Context) -> Step {
        if let Some(zone) = TimeZone::abbreviated(word) {
            return set(&mut self.zone, zone);
        }
        let now = context.time_zone.local(Instant(context.now));
        let is_weekday = WEEKDAYS.iter().any(|name| is_name_of(name, word))
            || ["tues", "weds", "thur", "thurs"].contains(&word);
        match word {
            "at" | "on" => Ok(()),
            "am" | "pm" => set(&mut self.is_afternoon, word == "pm"),
            "ad" | "bc" => set(&mut self.is_before_christ, word == "bc"),
            "dst" => set(&mut self.summer, self.zone.is_some()),
            "allballs" => set(&mut self.time, (0, 0)).and(set(&mut self.zone, TimeZone::default())),
            "now" => {
                self.set_whole_date(now.date())?;
                set(&mut self.zone, TimeZone::fixed(((now.0 - context.now) / SECOND) as i32))?;
                set(&mut self.time, (now.time().0 / HOUR, now.time().0 % HOUR))
            }
            "t" | "j" | "jd" | "julian" => {
                let is_placed = self.is_time_only || self.has_date();
                let precedes_time = matches!(next, Some(Kind::Number | Kind::Clock | Kind::Joined));
                require(word != "t" || (is_placed && precedes_time), Fault::Malformed)?;
                self.label = Some(if word == "t" { Label::Time } else { Label::JulianDay });
                Ok(())
            }
            "y" | "m" | "d" | "h" | "mm" | "s" if next == Some(Kind::Number) => {
                Err(SqlError::unsupported("a date or time with a letter before each field").into())
            }
            _ if let Some(zone) = TimeZone::in_full(word)? => self.set_place(zone),
            _ if self.is_time_only => Err(Fault::Malformed),
            "today" => self.set_whole_date(now.date()),
            "tomorrow" => self.set_whole_date(now.date().plus(1)?),
            "yesterday" => self.set_whole_date(now.date().plus(-1)?),
            "epoch" => set(&mut self.special, Date(0)),
            "infinity" => set(&mut self.special, Date(i32::MAX)),
            "-infinity" => set(&mut self.special, Date(i32::MIN)),
            _ if is_weekday => set(&mut self.weekday, ()),
            _ => {
                // A number that came first, and was taken for the month, is the day.
                if !self.has_month_name
                    && self.day.is_none()
                    && self.month.is_some_and(|day| (1..=31).contains(&day))
                {
                    self.day = self.month.take();
                }
                self.has_month_name = true;
                set(&mut self.month, month_named(word).ok_or(Fault::Malformed)?)
            }
        }
    }

    fn julian_day(&mut self, field: &str) -> Step {
        let (day, rest) = leading_integer(field)?;
        let date =
            Date::checked(day.saturating_add(FIRST_DAY.into())).map_err(|_| Fault::OutOfRange)?;
        self.set_whole_date(date)?;
        match rest.chars().next() {
            None => Ok(()),
            Some('.') => {
                let time = (fraction(rest)? * DAY as f64) as i64;
                set(&mut self.time, (time / HOUR, time % HOUR))
            }
            Some(_) => set(&mut self.zone, offset(rest)?),
        }
    }

    /// A whole date in one field. The month's name is taken first, since it settles what the
    /// numbers are.
    fn date(&mut self, mut field: &str) -> Step {
        let (mut numbers, mut has_month_name) = (Vec::new(), false);
        while !field.is_empty() {
            field = field.trim_start_matches(|c: char| !c.is_ascii_alphanumeric());
            let is_number = field.starts_with(|c: char| c.is_ascii_digit());
            let ends =
                |c: char| if is_number { !c.is_ascii_digit() } else { !c.is_ascii_alphabetic() };
            let (part, rest) = field.split_at(field.find(ends).unwrap_or(field.len()));
            field = rest.get(1..).unwrap_or("");
            if is_number {
                numbers.push(part);
            } else {
                set(&mut self.month, month_named(part).ok_or(Fault::Malformed)?)?;
                has_month_name = true;
            }
        }
        numbers.into_iter().try_for_each(|number| self.number(number, has_month_name))?;
        let is_first = self.time.is_none()
            && self.is_afternoon.or(self.is_before_christ).is_none()
            && self.weekday.is_none()
            && self.summer.is_none()
            && self.special.is_none();
        require(self.has_date() && is_first, Fault::Malformed)
    }

    /// One number, which is the next part of the date that is missing.
    fn number(&mut self, field: &str, has_month_name: bool) -> Step {
        let (value, rest) = leading_integer(field)?;
        require(value <= i32::MAX.into(), Fault::OutOfRange)?;
        require(rest.len() < field.len(), Fault::Malformed)?;
        fraction(rest)?;
        let is_long = field.len() >= 3;
        match (self.year, self.month, self.day) {
            (Some(_), None, None) if field.len() == 3 && (1..=366).contains(&value) => {
                (self.day_of_year, self.month, self.day) = (Some(value), Some(1), Some(1));
            }
            (None, None, None) if is_long => self.year = Some(value),
            (None, None, None) if self.is_day_first => self.day = Some(value),
            (None, Some(_), None) if is_long && has_month_name => self.year = Some(value),
            (None, Some(_), Some(_)) => (self.year, self.has_short_year) = (Some(value), !is_long),
            (_, None, None) | (None, None, Some(_)) => self.month = Some(value),
            (_, Some(_), None) => self.day = Some(value),
            (Some(_), Some(_), Some(_)) => self.packed(field, false)?,
            (Some(_), None, Some(_)) => return Err(Fault::Malformed),
        }
        Ok(())
    }

    /// `yyyymmdd`, `yymmdd`, `hhmmss` or `hhmm`.
    fn packed(&mut self, field: &str, may_be_date: bool) -> Step {
        let (digits, rest) = field.split_at(field.find('.').unwrap_or(field.len()));
        let (value, microseconds) = (leading_integer(digits)?.0, fraction_of_second(rest)?);
        if may_be_date && rest.is_empty() && !self.has_date() && digits.len() >= 6 {
            self.has_short_year = digits.len() == 6;
            return self.set_date(value / 10_000, value / 100 % 100, value % 100);
        }
        let value = match digits.len() {
            6 => value,
            4 => value * 100,
            _ => return Err(Fault::Malformed),
        };
        let (hours, minutes, seconds) = (value / 10_000, value / 100 % 100, value % 100);
        set(&mut self.time, (hours, minutes * MINUTE + seconds * SECOND + microseconds))?;
        require(!self.is_time_only || (minutes < 60 && seconds <= 60), Fault::OutOfRange)
    }

    fn finish(self) -> Result<Reading, Fault> {
        let year = match (self.year, self.is_before_christ == Some(true)) {
            (Some(year), false) if self.has_short_year => {
                year + if year < 70 { 2000 } else { 1900 }
            }
            (Some(..=0), _) => return Err(Fault::OutOfRange),
            (Some(year), true) => 1 - year,
            (year, _) => year.unwrap_or(2000),
        };
        let is_sound = self.month.is_none_or(|month| (1..=12).contains(&month))
            && self.day.is_none_or(|day| (1..=31).contains(&day));
        require(is_sound, Fault::OutOfRange)?;
        let date = match (self.whole_date, self.day_of_year, self.month.zip(self.day)) {
            (Some(date), ..) => Some(date),
            (_, Some(day), _) => Some(Date::checked(days_from_civil(year, 1, 1) + day - 1)?),
            (_, _, Some((month, day))) if self.year.is_some() => {
                Some(Date::from_civil(year, month, day).map_err(|_| Fault::OutOfRange)?)
            }
            _ => None,
        };
        let (mut hours, rest) = self.time.unwrap_or_default();
        if let Some(is_afternoon) = self.is_afternoon {
            require(hours <= 12, Fault::OutOfRange)?;
            hours = hours % 12 + 12 * i64::from(is_afternoon);
        }
        let time = (self.time.is_some() || !self.is_time_only).then_some(hours * HOUR + rest);
        let zone = match self.summer {
            Some(moves_zone) => {
                let in_summer = self.zone.and_then(TimeZone::in_summer).ok_or(Fault::Malformed)?;
                if moves_zone { Some(in_summer) } else { self.zone }
            }
            None => self.zone,
        };
        if self.is_time_only {
            require(time.is_none_or(|time| time <= DAY), Fault::OutOfRange)?;
            // Without a date, the offset of a place is not known.
            require(date.is_some() || !self.has_place, Fault::Malformed)?;
            require(date.is_some() == self.has_some_date(), Fault::Malformed)?;
        }
        Ok(match self.special {
            Some(date) => Reading { date: Some(date), time: None, zone: Some(TimeZone::default()) },
            None => Reading { date, time, zone },
        })
    }
}

impl Reading {
    /// `None` if it has no date.
    pub fn local(&self) -> Option<crate::Result<Timestamp>> {
        Some(
            self.date?
                .midnight()
                .and_then(|midnight| midnight.later(self.time.unwrap_or(0).into())),
        )
    }
}
