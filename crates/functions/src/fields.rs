//! The fields of dates, times and intervals: `extract`, `date_part` and `date_trunc`.
//!
//! A field has a fixed scale, so `extract` gives a decimal: whole for most fields, and to the
//! microsecond for seconds and the epoch.

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use understudy_values::calendar::{
    DAY, Date, FIRST_DAY, HOUR, Instant, MINUTE, SECOND, Time, Timestamp,
};
use understudy_values::interval::{Interval, Unit};
use understudy_values::{Result, SqlError, SqlType, TimeZone};

use super::columns::ZoneName;
use super::{Call, Kernel, Library, Returns};

pub const EXTRACT: &str = "extract_field";
/// No decimal is infinite. So for infinity this gives [`BEYOND_INTEGERS`] or its negation, and its
/// result may only be compared with a 32-bit integer.
pub const EXTRACT_TO_COMPARE: &str = "extract_field_to_compare";
const BEYOND_INTEGERS: i128 = 1 << 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Field {
    Unit(Unit),
    Epoch,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Julian,
    /// The zone's offset: in seconds, or its hours or minutes.
    Zone(Unit),
}

impl Field {
    /// The field with this name, if values of `source` have it.
    pub fn parse(name: &str, source: SqlType) -> Result<Field> {
        let lower = name.to_ascii_lowercase();
        let unit = |verdict| format!("unit \"{lower}\" not {verdict} for type {source}");
        let field = match lower.as_str() {
            "epoch" => Field::Epoch,
            "dow" => Field::DayOfWeek,
            "isodow" => Field::IsoDayOfWeek,
            "doy" => Field::DayOfYear,
            "isoyear" => Field::IsoYear,
            "julian" => Field::Julian,
            "timezone" => Field::Zone(Unit::Second),
            "timezone_hour" => Field::Zone(Unit::Hour),
            "timezone_minute" => Field::Zone(Unit::Minute),
            word => Field::Unit(
                Unit::parse(word).ok_or_else(|| SqlError::invalid_parameter(unit("recognized")))?,
            ),
        };
        let supported = match (field, source) {
            (Field::Epoch, _) => true,
            (Field::Zone(_), _) => source == SqlType::TimestampTz,
            (Field::Julian, _) => source == SqlType::Date,
            (Field::Unit(unit), SqlType::Date) => unit >= Unit::Day,
            (Field::Unit(unit), SqlType::Time) => unit < Unit::Day,
            (Field::Unit(unit), SqlType::Interval) => unit != Unit::Week,
            _ => !matches!(source, SqlType::Time | SqlType::Interval),
        };
        if supported {
            Ok(field)
        } else {
            Err(understudy_values::SqlState::FEATURE_NOT_SUPPORTED.error(unit("supported")))
        }
    }

    pub fn result_type(self, source: SqlType) -> SqlType {
        let (precision, scale) = match self {
            Field::Epoch => (24, if source == SqlType::Date { 0 } else { 6 }),
            Field::Unit(Unit::Second) => (10, 6),
            Field::Unit(Unit::Millisecond) => (10, 3),
            _ => (10, 0),
        };
        SqlType::Decimal { precision, scale }
    }

    fn of_time(self, microseconds: i64) -> i64 {
        match self {
            Field::Unit(Unit::Hour) => microseconds / HOUR,
            Field::Unit(Unit::Minute) => microseconds / MINUTE % 60,
            Field::Unit(_) => microseconds % MINUTE,
            _ => microseconds,
        }
    }

    /// As in PostgreSQL, a field that goes round is null, and one that only grows is infinite.
    fn of_infinity(self, date: Date, is_compared: bool) -> Result<Option<i128>> {
        let scale = match self {
            Field::Epoch => SECOND,
            Field::Unit(unit) if unit >= Unit::Year => 1,
            Field::IsoYear | Field::Julian => 1,
            _ => return Ok(None),
        };
        if !is_compared {
            return Err(SqlError::unsupported("the year or the epoch of infinity")
                .with_hint("Compare it with an integer, or test the value with isfinite."));
        }
        Ok(Some(i128::from(date.0.signum()) * BEYOND_INTEGERS * i128::from(scale)))
    }

    fn of_date(self, date: Date) -> i64 {
        let (year, month, day) = date.civil();
        let without_zero = |ordinal: i64| ordinal - i64::from(ordinal <= 0);
        match self {
            Field::Unit(Unit::Day) => day,
            Field::Unit(Unit::Week) => date.iso_week().1,
            Field::Unit(Unit::Month) => month,
            Field::Unit(Unit::Quarter) => (month + 2) / 3,
            Field::Unit(Unit::Decade) => year.div_euclid(10),
            Field::Unit(unit) => without_zero((year - 1).div_euclid(unit.length() / 12) + 1),
            Field::DayOfWeek => date.weekday(),
            Field::IsoDayOfWeek => date.iso_weekday(),
            Field::DayOfYear => date.day_of_year(),
            Field::IsoYear => without_zero(date.iso_week().0),
            Field::Julian => i64::from(date.0) - i64::from(FIRST_DAY),
            Field::Epoch | Field::Zone(_) => i64::from(date.0) * (DAY / SECOND),
        }
    }

    fn of_timestamp(self, instant: Instant, zone: TimeZone) -> i64 {
        let local = zone.local(instant);
        match self {
            Field::Epoch => instant.0,
            Field::Zone(Unit::Second) => zone.offset_at(instant) / SECOND,
            Field::Zone(unit) => Field::Unit(unit).of_time(zone.offset_at(instant)),
            Field::Unit(unit) if unit < Unit::Day => self.of_time(local.time().0),
            _ => self.of_date(local.date()),
        }
    }

    fn of_interval(self, span: Interval) -> i128 {
        let months = i128::from(span.months);
        match self {
            Field::Unit(unit) if unit < Unit::Day => self.of_time(span.microseconds).into(),
            Field::Unit(Unit::Day) => span.days.into(),
            Field::Unit(Unit::Month) => months % 12,
            Field::Unit(Unit::Quarter) => months % 12 / 3 + 1,
            Field::Unit(unit) => months / i128::from(unit.length()),
            // A whole year counts as 365.25 days, which is 5.25 more than its twelve months.
            _ => span.total_microseconds() + months / 12 * i128::from(DAY * 21 / 4),
        }
    }
}

pub(super) fn declare(library: &mut Library) {
    library.add(Kernel::new(EXTRACT.to_owned(), Returns::LikeLast, extract::<false>).strict());
    library.add(
        Kernel::new(EXTRACT_TO_COMPARE.to_owned(), Returns::LikeLast, extract::<true>).strict(),
    );
    library.overload(
        &["date_trunc"],
        &[SqlType::Text, SqlType::Timestamp],
        SqlType::Timestamp,
        |call| {
            let (unit, local) =
                (unit_reader(call, SqlType::Timestamp)?, call.argument::<Timestamp>(1)?);
            call.rows(|row| truncate(local(row), unit(row)?).map(Some))
        },
    );
    let arguments = [SqlType::Text, SqlType::TimestampTz, SqlType::Unknown];
    library.overload(&["date_trunc"], &arguments, SqlType::TimestampTz, |call| {
        let (unit, instant) =
            (unit_reader(call, SqlType::TimestampTz)?, call.argument::<Instant>(1)?);
        let zone = call.argument::<TimeZone>(2)?;
        call.rows(|row| truncate_instant(instant(row), unit(row)?, zone(row)).map(Some))
    });
    functions! { library;
        "date_trunc"(unit: &str, instant: Instant, name: ZoneName) -> Instant {
            truncate_instant(instant, parse_unit(unit, SqlType::TimestampTz)?,
                name.zone()?.place())?
        }
        "date_trunc"(unit: &str, span: Interval) -> Interval {
            span.truncate(parse_unit(unit, SqlType::Interval)?)
        }
    }
}

/// From the field's name, the value and the zone.
fn extract<const IS_COMPARED: bool>(call: &Call) -> Result<ArrayRef> {
    let source = call.arguments[1].array.data_type();
    let field = Field::parse(call.argument::<&str>(0)?(0), SqlType::from_arrow(source)?)?;
    match source {
        DataType::Date32 => {
            let date = call.argument::<Date>(1)?;
            call.rows(|row| match date(row) {
                date if date.is_finite() => Ok(Some(i128::from(field.of_date(date)))),
                infinite => field.of_infinity(infinite, IS_COMPARED),
            })
        }
        DataType::Time64(_) => {
            let time = call.argument::<Time>(1)?;
            call.rows(|row| Ok(Some(i128::from(field.of_time(time(row).0)))))
        }
        DataType::Timestamp(_, zoned) => {
            let zone = if zoned.is_some() {
                call.argument::<TimeZone>(2)?(0)
            } else {
                TimeZone::default()
            };
            let instant = call.argument::<Instant>(1)?;
            call.rows(|row| match Timestamp(instant(row).0) {
                time if time.is_finite() => Ok(Some(field.of_timestamp(instant(row), zone).into())),
                infinite => field.of_infinity(infinite.date(), IS_COMPARED),
            })
        }
        _ => {
            let span = call.argument::<Interval>(1)?;
            call.rows(|row| Ok(Some(field.of_interval(span(row)))))
        }
    }
}

fn parse_unit(name: &str, source: SqlType) -> Result<Unit> {
    match Field::parse(name, source)? {
        Field::Unit(unit) => Ok(unit),
        _ => Err(SqlError::invalid_parameter(format!(
            "unit \"{name}\" not recognized for type {source}"
        ))),
    }
}

/// The unit named by the first argument, which is parsed only once if it is a constant.
fn unit_reader(call: &Call, source: SqlType) -> Result<impl Fn(usize) -> Result<Unit>> {
    let name = call.argument::<&str>(0)?;
    let constant =
        (call.arguments[0].array.len() == 1).then(|| parse_unit(name(0), source).ok()).flatten();
    Ok(move |row| constant.map_or_else(|| parse_unit(name(row), source), Ok))
}

fn truncate(local: Timestamp, unit: Unit) -> Result<Timestamp> {
    if unit <= Unit::Day || !local.is_finite() {
        return local.later((-local.0.rem_euclid(unit.length())).into());
    }
    let date = local.date();
    if unit == Unit::Week {
        return date.plus(1 - date.iso_weekday())?.midnight();
    }
    let (year, month, _) = date.civil();
    let months = year * 12 + month - 1;
    // Centuries and millennia begin with a year that ends in one.
    let origin = if unit > Unit::Decade { 12 } else { 0 };
    let months = months - (months - origin).rem_euclid(unit.length());
    Date::from_civil(months.div_euclid(12), months.rem_euclid(12) + 1, 1)?.midnight()
}

/// Within a day the offset is kept, so that the two hours that share a name when clocks go back
/// stay apart.
fn truncate_instant(instant: Instant, unit: Unit, zone: TimeZone) -> Result<Instant> {
    let local = zone.local(instant);
    let truncated = truncate(local, unit)?;
    Ok(if unit < Unit::Day {
        Instant(instant.0 - (local.0 - truncated.0))
    } else {
        zone.instant(truncated)
    })
}
