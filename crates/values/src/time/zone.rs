//! Time zones: a fixed offset, a place with its history of offsets, or an abbreviation.
//!
//! The IANA database is compiled in, so that every node gives the same answer whatever its machine
//! has installed.

use std::cmp::Ordering;
use std::fmt;
use std::sync::{LazyLock, OnceLock};

use tz::{LocalTimeType, TimeZoneRef};

use super::calendar::{DAY, HOUR, Instant, SECOND, Timestamp};
use crate::{Result, SqlError};

const MAX_OFFSET_HOURS: i32 = 167;
const MAX_LABEL_BYTES: usize = 10;
/// From 1970 to 2100. A yearly rule is slow to apply, so its changes in these years are listed.
const LISTED_SECONDS: std::ops::Range<i64> = 0..4_102_444_800;

/// A session's time zone. The default is UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct TimeZone(Rule);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Rule {
    #[default]
    Utc,
    /// Seconds east of Greenwich, and an abbreviation that is padded with zeros.
    Fixed(i32, [u8; MAX_LABEL_BYTES]),
    /// A position in [`PLACES`].
    NamedZone(u16),
    /// A position in [`ABBREVIATIONS`], of one whose offset has changed over the years.
    Abbreviation(u16),
}

struct NamedZone {
    name: &'static str,
    rules: &'static TimeZoneRef<'static>,
    /// From which second on it had which offset, within [`LISTED_SECONDS`].
    offsets: OnceLock<Vec<(i64, i32)>>,
}

impl NamedZone {
    fn at(&self, Instant(moment): Instant) -> &'static LocalTimeType {
        let found = self.rules.find_local_time_type(moment.div_euclid(SECOND));
        found.unwrap_or(&self.rules.local_time_types()[0])
    }

    fn offset_at(&self, instant: Instant) -> i32 {
        let second = instant.0.div_euclid(SECOND);
        if !LISTED_SECONDS.contains(&second) {
            return self.at(instant).ut_offset();
        }
        let offsets = self.offsets.get_or_init(|| understudy_budget::uncounted(|| self.list()));
        offsets[offsets.partition_point(|&(since, _)| since <= second) - 1].1
    }

    /// The premise is that a yearly rule never changes the offset twice in a week.
    fn list(&self) -> Vec<(i64, i32)> {
        let offset = |second| self.at(Instant(second * SECOND)).ut_offset();
        let recorded = self.rules.transitions().iter().map(|change| change.unix_leap_time());
        let recorded = recorded.filter(|second| LISTED_SECONDS.contains(second));
        let starts = [LISTED_SECONDS.start].into_iter().chain(recorded);
        let mut offsets = Vec::from_iter(starts.map(|second| (second, offset(second))));
        let (mut second, mut current) = offsets[offsets.len() - 1];
        while second < LISTED_SECONDS.end {
            let mut step = 7 * DAY / SECOND;
            while step > 1 && offset(second + step) != current {
                step /= 2;
            }
            second += step;
            if step == 1 && offset(second) != current {
                current = offset(second);
                offsets.push((second, current));
            }
        }
        offsets
    }
}

fn ignoring_case(one: &str, other: &str) -> Ordering {
    let lower = |byte: u8| byte.to_ascii_lowercase();
    one.bytes().map(lower).cmp(other.bytes().map(lower))
}

static PLACES: LazyLock<Vec<NamedZone>> = LazyLock::new(|| {
    let place = |&name: &&'static str| {
        let rules = tzdb_data::find_tz(name.as_bytes())?;
        Some(NamedZone { name, rules, offsets: OnceLock::new() })
    };
    let mut places = Vec::from_iter(tzdb_data::TZ_NAMES.iter().filter_map(place));
    places.sort_by(|one, other| ignoring_case(one.name, other.name));
    places
});

struct Abbreviation {
    name: &'static str,
    zone: TimeZone,
    /// The zone whose history gives it its meanings, or else the same as `zone`.
    place: TimeZone,
    /// From which moment on it meant which offset, if it is a place's and the place ever used it.
    meanings: Vec<(i64, i32)>,
}

/// PostgreSQL's default abbreviations. Each stands for an offset, whatever the season, or a place.
static ABBREVIATIONS: LazyLock<Vec<Abbreviation>> = LazyLock::new(|| {
    let abbreviation = |(position, line): (usize, &'static str)| {
        let (name, meaning) = line.split_once(' ').expect("each line has two words");
        let Some(place) = place_named(meaning) else {
            let zone = TimeZone::fixed(meaning.parse().expect("what is no place is an offset"));
            return Abbreviation { name, zone, place: zone, meanings: Vec::new() };
        };
        let rules = PLACES[usize::from(place)].rules;
        let meanings: Vec<_> = (rules.transitions().iter())
            .map(|change| {
                (change.unix_leap_time(), rules.local_time_types()[change.local_time_type_index()])
            })
            .filter(|(_, time)| time.time_zone_designation() == name)
            .map(|(since, time)| (since * SECOND, time.ut_offset()))
            .collect();
        let rule = if meanings.is_empty() {
            Rule::NamedZone(place)
        } else {
            Rule::Abbreviation(position as u16)
        };
        Abbreviation {
            name,
            zone: TimeZone(rule),
            place: TimeZone(Rule::NamedZone(place)),
            meanings,
        }
    };
    include_str!("../../catalog/zone_abbreviations.txt")
        .lines()
        .enumerate()
        .map(abbreviation)
        .collect()
});

fn place_named(name: &str) -> Option<u16> {
    PLACES
        .binary_search_by(|place| ignoring_case(place.name, name))
        .ok()
        .map(|position| position as u16)
}

impl TimeZone {
    /// As `SET TIME ZONE` reads it: a name such as `Europe/Paris`, a number of hours east, or a
    /// POSIX offset such as `UTC+3` or `+03:00`, which counts west. `22023` if it is none of these.
    pub fn parse(name: &str) -> Result<TimeZone> {
        match name.parse::<f64>() {
            Ok(hours) if hours.abs() <= MAX_OFFSET_HOURS.into() => {
                Ok(TimeZone::fixed((hours * 3600.0) as i32))
            }
            _ => TimeZone::in_full(name)?.ok_or_else(|| unrecognized(name)),
        }
    }

    /// As `AT TIME ZONE` reads it: an abbreviation outranks a zone, and every offset counts west.
    pub fn named(name: &str) -> Result<TimeZone> {
        match TimeZone::abbreviated(name) {
            Some(zone) => Ok(zone),
            None => TimeZone::in_full(name)?.ok_or_else(|| unrecognized(name)),
        }
    }

    pub(super) fn abbreviated(name: &str) -> Option<TimeZone> {
        let position = ABBREVIATIONS.binary_search_by(|known| ignoring_case(known.name, name));
        position.ok().map(|position| ABBREVIATIONS[position].zone)
    }

    /// A place, or an abbreviation of one's own choosing and its offset west.
    pub(super) fn in_full(name: &str) -> Result<Option<TimeZone>> {
        if name.eq_ignore_ascii_case("utc") {
            return Ok(Some(TimeZone::default()));
        } else if let Some(place) = place_named(name) {
            return Ok(Some(TimeZone(Rule::NamedZone(place))));
        }
        let is_offset =
            |character: char| character.is_ascii_digit() || matches!(character, '+' | '-' | ',');
        let (label, offset) = match name.strip_prefix('<').and_then(|rest| rest.split_once('>')) {
            Some(parts) => parts,
            None => name.split_at(name.find(is_offset).unwrap_or(name.len())),
        };
        let unsigned = offset.strip_prefix(['+', '-']).unwrap_or(offset);
        let (clock, summer) =
            unsigned.split_at(unsigned.find(|c| !matches!(c, '0'..=':')).unwrap_or(unsigned.len()));
        let mut west = 0;
        for (position, part) in clock.split(':').enumerate() {
            let limits = [(MAX_OFFSET_HOURS, 3600), (59, 60), (60, 1)];
            match (part.parse::<i32>(), limits.get(position)) {
                (Ok(value), Some(&(most, unit))) if value <= most => west += value * unit,
                _ => return Ok(None),
            }
        }
        if summer.starts_with(is_offset) {
            return Ok(None);
        } else if !summer.is_empty() {
            return Err(SqlError::unsupported("a time zone with summer time in the POSIX form"));
        } else if label.len() > MAX_LABEL_BYTES {
            return Err(SqlError::unsupported(format!("the time zone \"{name}\"")));
        }
        Ok(Some(TimeZone::labelled(
            if offset.starts_with('-') { west } else { -west },
            &label.to_ascii_uppercase(),
        )))
    }

    /// So many seconds east of Greenwich.
    pub fn fixed(offset: i32) -> TimeZone {
        TimeZone::labelled(offset, &signed_clock(offset, '+'))
    }

    fn labelled(offset: i32, label: &str) -> TimeZone {
        let mut padded = [0; MAX_LABEL_BYTES];
        padded.iter_mut().zip(label.bytes()).for_each(|(slot, byte)| *slot = byte);
        TimeZone(Rule::Fixed(offset, padded))
    }

    /// The place of an abbreviation whose offset has changed, which is what `date_trunc` takes it
    /// for. Any other zone is itself.
    pub fn place(self) -> TimeZone {
        match self.0 {
            Rule::Abbreviation(position) => ABBREVIATIONS[usize::from(position)].place,
            _ => self,
        }
    }

    /// Whether its offset has never changed.
    pub fn is_fixed(self) -> bool {
        match self.0 {
            Rule::Utc | Rule::Fixed(..) => true,
            Rule::NamedZone(place) => PLACES[usize::from(place)].rules.transitions().is_empty(),
            Rule::Abbreviation(_) => false,
        }
    }

    /// Microseconds east of Greenwich at that moment.
    pub fn offset_at(self, instant: Instant) -> i64 {
        let seconds = match self.0 {
            Rule::Utc => 0,
            Rule::Fixed(offset, _) => offset,
            Rule::NamedZone(place) => PLACES[usize::from(place)].offset_at(instant),
            Rule::Abbreviation(position) => {
                let meanings = &ABBREVIATIONS[usize::from(position)].meanings;
                meanings
                    [meanings.partition_point(|&(since, _)| since <= instant.0).saturating_sub(1)]
                .1
            }
        };
        i64::from(seconds) * SECOND
    }

    pub fn abbreviation_at(self, instant: Instant) -> String {
        match self.0 {
            Rule::Fixed(_, label) => {
                String::from_utf8_lossy(&label).trim_end_matches('\0').to_owned()
            }
            Rule::NamedZone(place) => {
                PLACES[usize::from(place)].at(instant).time_zone_designation().to_owned()
            }
            Rule::Utc | Rule::Abbreviation(_) => self.to_string(),
        }
    }

    pub fn local(self, instant: Instant) -> Timestamp {
        let finite = Timestamp(instant.0).is_finite();
        Timestamp(if finite {
            instant.0.saturating_add(self.offset_at(instant))
        } else {
            instant.0
        })
    }

    /// A local time that happened twice is taken as the later; one that was skipped, by the offset
    /// before. An abbreviation means what it did when its place had that local time.
    pub fn instant(self, local: Timestamp) -> Instant {
        if !local.is_finite() {
            return Instant(local.0);
        } else if let Rule::Abbreviation(position) = self.0 {
            let moment = ABBREVIATIONS[usize::from(position)].place.instant(local);
            return Instant(local.0.saturating_sub(self.offset_at(moment)));
        }
        let after = self.offset_at(Instant(local.0.saturating_add(DAY)));
        let candidate = Instant(local.0.saturating_sub(after));
        if self.offset_at(candidate) == after {
            return candidate;
        }
        Instant(local.0.saturating_sub(self.offset_at(Instant(local.0.saturating_sub(DAY)))))
    }

    /// An hour ahead of this zone, if its offset is fixed.
    pub(super) fn in_summer(self) -> Option<TimeZone> {
        self.is_fixed()
            .then(|| TimeZone::fixed(((self.offset_at(Instant(0)) + HOUR) / SECOND) as i32))
    }
}

pub(super) fn unrecognized(name: &str) -> SqlError {
    SqlError::invalid_parameter(format!("time zone \"{name}\" not recognized"))
}

/// `+hh[:mm[:ss]]`, where `zero` is the sign of no offset at all.
fn signed_clock(offset: i32, zero: char) -> String {
    let (sign, seconds) = (['-', zero, '+'][(offset.signum() + 1) as usize], offset.abs());
    let full = format!("{sign}{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    full.trim_end_matches(":00").to_owned()
}

/// By name, since a position in the list of zones may differ between releases.
impl serde::Serialize for TimeZone {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_string())
    }
}

impl<'de> serde::Deserialize<'de> for TimeZone {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<TimeZone, D::Error> {
        TimeZone::parse(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

/// A name that [`TimeZone::parse`] reads back.
impl fmt::Display for TimeZone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Rule::Utc => formatter.write_str("UTC"),
            Rule::Fixed(offset, _) => {
                write!(
                    formatter,
                    "<{}>{}",
                    self.abbreviation_at(Instant(0)),
                    signed_clock(-offset, '-')
                )
            }
            Rule::NamedZone(place) => formatter.write_str(PLACES[usize::from(place)].name),
            Rule::Abbreviation(position) => {
                formatter.write_str(ABBREVIATIONS[usize::from(position)].name)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_listed_offsets_are_those_of_each_places_rules() {
        for place in PLACES.iter() {
            let changes = place.list().into_iter().flat_map(|(second, _)| [second - 1, second]);
            for second in changes.chain(LISTED_SECONDS.step_by(5_000_000)) {
                let instant = Instant(second * SECOND + SECOND - 1);
                let expected = place.at(instant).ut_offset();
                assert_eq!(place.offset_at(instant), expected, "{} at {second}", place.name);
            }
        }
    }
}
