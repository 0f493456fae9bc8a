//! Time zones: a fixed offset, or a place with its history of offsets.

use std::fmt;

use chrono::{DateTime, Offset, TimeZone as _};
use chrono_tz::Tz;

use super::calendar::{DAY, Instant, SECOND, Timestamp};
use crate::{Result, SqlError};

/// A session's time zone. The default is UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct TimeZone {
    place: Option<Tz>,
    /// Seconds east of Greenwich, where there is no place.
    offset: i32,
}

/// Abbreviations name an offset, whatever the season.
const ABBREVIATIONS: [(&str, i32); 17] = [
    ("utc", 0),
    ("etc/utc", 0),
    ("gmt", 0),
    ("z", 0),
    ("est", -5),
    ("edt", -4),
    ("cst", -6),
    ("cdt", -5),
    ("mst", -7),
    ("mdt", -6),
    ("pst", -8),
    ("pdt", -7),
    ("bst", 1),
    ("cet", 1),
    ("cest", 2),
    ("eet", 2),
    ("jst", 9),
];

impl TimeZone {
    /// As `SET TIME ZONE` reads it: a name such as `Europe/Paris`, a number of hours east, or a POSIX
    /// offset such as `UTC+3` or `+03:00`, which counts west. `22023` if it is none of these.
    pub fn parse(name: &str) -> Result<TimeZone> {
        match name.parse::<f64>() {
            Ok(hours) if hours.abs() <= 24.0 => Ok(TimeZone::fixed((hours * 3600.0) as i32)),
            _ => TimeZone::named(name),
        }
    }

    /// As `AT TIME ZONE` reads it: every offset counts west.
    pub(crate) fn named(name: &str) -> Result<TimeZone> {
        if let Some((_, hours)) = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)) {
            return Ok(TimeZone::fixed(hours * 3600));
        }
        let any_case =
            || chrono_tz::TZ_VARIANTS.iter().copied().find(|place| place.name().eq_ignore_ascii_case(name));
        let west = || parse_offset(name.trim_start_matches(char::is_alphabetic));
        (name.parse().ok().or_else(any_case).map(|place| TimeZone { place: Some(place), offset: 0 }))
            .or_else(|| west().map(|west| TimeZone::fixed(-west)))
            .ok_or_else(|| SqlError::invalid_parameter(format!("time zone \"{name}\" not recognized")))
    }

    pub(crate) fn fixed(offset: i32) -> TimeZone {
        TimeZone { place: None, offset }
    }

    pub(crate) fn is_fixed(self) -> bool {
        self.place.is_none()
    }

    /// Microseconds east of Greenwich at that moment.
    pub(crate) fn offset_at(self, instant: Instant) -> i64 {
        let seconds =
            self.place.zip(DateTime::from_timestamp_micros(instant.0)).map_or(self.offset, |(place, utc)| {
                place.offset_from_utc_datetime(&utc.naive_utc()).fix().local_minus_utc()
            });
        i64::from(seconds) * SECOND
    }

    pub(crate) fn abbreviation_at(self, instant: Instant) -> String {
        match self.place.zip(DateTime::from_timestamp_micros(instant.0)) {
            Some((place, utc)) => place.offset_from_utc_datetime(&utc.naive_utc()).to_string(),
            None => self.to_string(),
        }
    }

    pub(crate) fn local(self, instant: Instant) -> Timestamp {
        let finite = Timestamp(instant.0).is_finite();
        Timestamp(if finite { instant.0.saturating_add(self.offset_at(instant)) } else { instant.0 })
    }

    /// A local time that happened twice is taken as the later; one that was skipped, by the offset before.
    pub(crate) fn instant(self, local: Timestamp) -> Instant {
        if !local.is_finite() {
            return Instant(local.0);
        }
        let after = self.offset_at(Instant(local.0.saturating_add(DAY)));
        let candidate = Instant(local.0.saturating_sub(after));
        if self.offset_at(candidate) == after {
            return candidate;
        }
        Instant(local.0.saturating_sub(self.offset_at(Instant(local.0.saturating_sub(DAY)))))
    }
}

/// Seconds, from `+h`, `+hh:mm[:ss]` or `+hhmm`.
pub(super) fn parse_offset(text: &str) -> Option<i32> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let parts: Vec<u16> = unsigned.split(':').map(|part| part.parse().ok()).collect::<Option<_>>()?;
    let [hours, minutes, seconds] = match *parts.as_slice() {
        [packed] if unsigned.len() > 2 => [packed / 100, packed % 100, 0],
        [hours] => [hours, 0, 0],
        [hours, minutes] => [hours, minutes, 0],
        [hours, minutes, seconds] => [hours, minutes, seconds],
        _ => return None,
    }
    .map(i32::from);
    let sign = if text.starts_with('-') { -1 } else { 1 };
    (hours <= 24 && minutes < 60 && seconds < 60).then_some(sign * (hours * 3600 + minutes * 60 + seconds))
}

/// A name that [`TimeZone::parse`] reads back.
impl fmt::Display for TimeZone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, seconds) = (if self.offset > 0 { '-' } else { '+' }, self.offset.abs());
        match self.place {
            Some(place) => formatter.write_str(place.name()),
            None if seconds == 0 => formatter.write_str("UTC"),
            None => write!(
                formatter,
                "UTC{sign}{:02}:{:02}:{:02}",
                seconds / 3600,
                seconds / 60 % 60,
                seconds % 60
            ),
        }
    }
}
