//! Arithmetic on dates, times and intervals, and making them from their parts.

use understudy_values::calendar::{
    DAY, Date, HOUR, Instant, MINUTE, SECOND, Time, Timestamp, WIRE_EPOCH_DAYS, out_of_range,
};
use understudy_values::calendar_text::checked_time;
use understudy_values::interval::{Interval, Unit};
use understudy_values::{Result, SqlError, TimeZone, calendar_input};

use super::Library;
use super::columns::ZoneName;

pub(super) fn declare(library: &mut Library) {
    functions! { library;
        "add"(date: Date, days: i32) -> Date { date.plus(days.into())? }
        "add"(days: i32, date: Date) -> Date { date.plus(days.into())? }
        "subtract"(date: Date, days: i32) -> Date { date.plus(-i64::from(days))? }
        "subtract"(date: Date, earlier: Date) -> i32 {
            let finite = date.is_finite() && earlier.is_finite();
            date.0.checked_sub(earlier.0).filter(|_| finite).ok_or_else(|| out_of_range("date"))?
        }
        "add"(date: Date, time: Time) -> Timestamp { date.midnight()?.later(time.0.into())? }
        "add"(time: Time, date: Date) -> Timestamp { date.midnight()?.later(time.0.into())? }
        "add"(date: Date, span: Interval) -> Timestamp { date.midnight()?.plus(span)? }
        "add"(span: Interval, date: Date) -> Timestamp { date.midnight()?.plus(span)? }
        "subtract"(date: Date, span: Interval) -> Timestamp {
            date.midnight()?.plus(span.negate()?)?
        }
        "add"(local: Timestamp, span: Interval) -> Timestamp { local.plus(span)? }
        "add"(span: Interval, local: Timestamp) -> Timestamp { local.plus(span)? }
        "subtract"(local: Timestamp, span: Interval) -> Timestamp { local.plus(span.negate()?)? }
        "subtract"(local: Timestamp, earlier: Timestamp) -> Interval { local.since(earlier)? }
        "add"(instant: Instant, span: Interval, zone: TimeZone) -> Instant {
            instant.plus(span, zone)?
        }
        "add"(span: Interval, instant: Instant, zone: TimeZone) -> Instant {
            instant.plus(span, zone)?
        }
        "subtract"(instant: Instant, span: Interval, zone: TimeZone) -> Instant {
            instant.plus(span.negate()?, zone)?
        }
        "subtract"(instant: Instant, earlier: Instant) -> Interval {
            Timestamp(instant.0).since(Timestamp(earlier.0))?
        }
        "add"(time: Time, span: Interval) -> Time { Timestamp(time.0 + span.microseconds).time() }
        "add"(span: Interval, time: Time) -> Time { Timestamp(time.0 + span.microseconds).time() }
        "subtract"(time: Time, span: Interval) -> Time {
            Timestamp(time.0 - span.microseconds).time()
        }
        "subtract"(time: Time, earlier: Time) -> Interval {
            Interval::new(0, 0, time.0 - earlier.0)?
        }

        "add"(left: Interval, right: Interval) -> Interval { left.plus(right)? }
        "subtract"(left: Interval, right: Interval) -> Interval { left.plus(right.negate()?)? }
        "negate"(span: Interval) -> Interval { span.negate()? }
        "multiply"(span: Interval, factor: f64) -> Interval { span.scaled(|part| part * factor)? }
        "multiply"(factor: f64, span: Interval) -> Interval { span.scaled(|part| part * factor)? }
        "divide"(span: Interval, divisor: f64) -> Interval {
            if divisor == 0.0 {
                Err(SqlError::division_by_zero())?
            } else {
                span.scaled(|part| part / divisor)?
            }
        }
        "without_time "(span: Interval) -> Interval { span.truncate(Unit::Day) }
        "microseconds "(span: Interval) -> i64 { span.microseconds }
        "mean_interval "(days: Interval, microseconds: i64, count: i64) -> Interval {
            Interval { microseconds, ..days }.scaled(|part| part / count as f64)?
        }
        "fit_interval "(span: Interval, last_field: &str, precision: i32) -> Interval {
            Unit::parse(last_field).filter(|&unit| unit > Unit::Second)
                .map_or(span, |unit| span.truncate(unit)).round(precision as u32)?
        }
        "key"(span: Interval) -> Interval { span.key() }
        "justify_hours"(span: Interval) -> Interval { span.justify_hours()? }
        "justify_days"(span: Interval) -> Interval { span.justify_days()? }
        "justify_interval"(span: Interval) -> Interval { span.key().justify_days()? }

        "age"(local: Timestamp, earlier: Timestamp) -> Interval { local.age(earlier)? }
        "age"(instant: Instant, earlier: Instant, zone: TimeZone) -> Interval {
            zone.local(instant).age(zone.local(earlier))?
        }
        "isfinite"(_span: Interval) -> bool { true }
        "zone_offset "(span: Interval) -> Interval {
            if (span.months, span.days) != (0, 0) {
                return Err(SqlError::invalid_parameter("interval time zone must not include \
                    months or days"));
            }
            Interval { microseconds: span.microseconds / SECOND * SECOND, ..span }
        }
        "length_as_timestamp "(span: Interval) -> Timestamp {
            let far = || SqlError::unsupported("RANGE with an offset over intervals this long");
            Timestamp(span.total_microseconds().try_into().map_err(|_| far())?)
        }
        "frame_measure "(local: Timestamp) -> Timestamp { frame_measure(local)? }
        // No offset moves an infinity, so its frame has its peers. An offset does move its measure.
        "finite_frame_measure "(local: Timestamp) -> Timestamp {
            if !local.is_finite() {
                return Err(SqlError::unsupported("RANGE over infinite values, with a frame that \
                    lies wholly before or after its row"));
            }
            frame_measure(local)?
        }
        "isfinite"(date: Date) -> bool { date.is_finite() }
        "isfinite"(local: Timestamp) -> bool { local.is_finite() }
        "isfinite"(instant: Instant) -> bool { Timestamp(instant.0).is_finite() }
        "timezone"(name: ZoneName, local: Timestamp) -> Instant { name.zone()?.instant(local) }
        "timezone"(name: ZoneName, instant: Instant) -> Timestamp { name.zone()?.local(instant) }
        "date_bin"(stride: Interval, local: Timestamp, origin: Timestamp) -> Timestamp {
            bin(stride, local, origin)?
        }
        "date_bin"(stride: Interval, instant: Instant, origin: Instant) -> Instant {
            Instant(bin(stride, Timestamp(instant.0), Timestamp(origin.0))?.0)
        }

        "clock_timestamp"() -> Instant { Instant(understudy_values::clock::now()) }
        "to_timestamp"(seconds: f64) -> Instant { since_epoch(seconds)? }
        "make_date"(year: i32, month: i32, day: i32) -> Date { date(year, month, day)? }
        "make_time"(hour: i32, minute: i32, seconds: f64) -> Time { time(hour, minute, seconds)? }
        "make_timestamp"(year: i32, month: i32, day: i32, hour: i32, minute: i32, seconds: f64)
            -> Timestamp {
            date(year, month, day)?.midnight()?.later(time(hour, minute, seconds)?.0.into())?
        }
        "make_timestamptz"(year: i32, month: i32, day: i32, hour: i32, minute: i32, seconds: f64,
            zone: TimeZone) -> Instant {
            zone.instant(date(year, month, day)?.midnight()?
                .later(time(hour, minute, seconds)?.0.into())?)
        }
        "make_timestamptz"(year: i32, month: i32, day: i32, hour: i32, minute: i32, seconds: f64,
            zone: &str) -> Instant {
            // Here alone a bare offset counts east.
            let zone = match calendar_input::offset(zone) {
                Ok(zone) => zone,
                Err(_) if zone.starts_with(|first: char| first.is_ascii_digit()
                    || matches!(first, '+' | '-')) => {
                    return Err(SqlError::invalid_parameter(format!("invalid numeric time zone: \
                        \"{zone}\"")));
                }
                Err(_) => TimeZone::named(zone)?,
            };
            zone.instant(date(year, month, day)?.midnight()?
                .later(time(hour, minute, seconds)?.0.into())?)
        }
        "make_interval"(years: i32, months: i32, weeks: i32, days: i32, hours: i32, minutes: i32,
            seconds: f64) -> Interval {
            let [years, months, weeks, days, hours, minutes] =
                [years, months, weeks, days, hours, minutes].map(i64::from);
            let time = (hours * HOUR + minutes * MINUTE).saturating_add(microseconds(seconds));
            Interval::new(years * 12 + months, weeks * 7 + days, time)?
        }

        // For comparisons. A date beyond the timestamps is later than all but infinity.
        "compared_midnight "(date: Date) -> Timestamp { date.midnight().unwrap_or(AFTER_ALL) }
        "compared_instant "(date: Date, zone: TimeZone) -> Instant {
            date.midnight().map_or(Instant(AFTER_ALL.0), |local| zone.instant(local))
        }
        // The date that stands in for a timestamp in a comparison with dates. No date equals the
        // last one's answer for a time other than midnight.
        "date_below"(local: Timestamp) -> Date { local.date() }
        "date_above"(local: Timestamp) -> Date { local.date().plus((local.0 % DAY != 0).into())? }
        "date_equal"(local: Timestamp) -> Date {
            if local.0 % DAY == 0 || !local.is_finite() { local.date() } else { Date(i32::MAX - 1) }
        }
    }
}

const AFTER_ALL: Timestamp = Timestamp(i64::MAX - 1);

fn since_epoch(seconds: f64) -> Result<Instant> {
    if seconds.is_infinite() {
        return Ok(Instant(seconds as i64));
    }
    // PostgreSQL rounds after it has moved to its own epoch, which can change the last digit.
    let epoch = i64::from(WIRE_EPOCH_DAYS) * DAY;
    let from_epoch = microseconds(seconds - (epoch / SECOND) as f64);
    Ok(Instant(Timestamp::checked(i128::from(from_epoch) + i128::from(epoch))?.0))
}

/// NaN becomes too large for any type.
fn microseconds(seconds: f64) -> i64 {
    if seconds.is_nan() { i64::MAX } else { (seconds * 1e6).round_ties_even() as i64 }
}

fn date(year: i32, month: i32, day: i32) -> Result<Date> {
    if year == 0 {
        return Err(out_of_range("date field value"));
    }
    Date::from_civil(i64::from(year) + i64::from(year < 0), month.into(), day.into())
}

fn time(hour: i32, minute: i32, seconds: f64) -> Result<Time> {
    if !(0..=24).contains(&hour) || !(0..60).contains(&minute) || !(0.0..=60.0).contains(&seconds) {
        return Err(out_of_range("time field value"));
    }
    checked_time(i64::from(hour) * HOUR + i64::from(minute) * MINUTE + microseconds(seconds))
}

fn bin(stride: Interval, local: Timestamp, origin: Timestamp) -> Result<Timestamp> {
    if stride.months != 0 {
        return Err(SqlError::unsupported("binning into intervals of months or years"));
    }
    if stride.total_microseconds() <= 0 || !origin.is_finite() {
        return Err(out_of_range("stride or origin"));
    }
    local.later(
        -(i128::from(local.0) - i128::from(origin.0)).rem_euclid(stride.total_microseconds()),
    )
}

/// DataFusion takes a frame to be unbounded where it cannot add an offset, as to an infinity.
fn frame_measure(local: Timestamp) -> Result<Timestamp> {
    const FAR: i64 = 200_000 * 365 * DAY;
    if local.is_finite() && local.0.abs() > FAR / 2 {
        return Err(SqlError::unsupported("RANGE with an offset over values beyond 100,000 years"));
    }
    Ok(Timestamp(local.0.clamp(-FAR, FAR)))
}
