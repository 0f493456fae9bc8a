//! From a condition on `date_trunc`, on the year, or on a cast of a time, to a range of its column.
//!
//! Each of these functions is undone in turn, from the outside in: given a range of its results,
//! a step finds a range that holds every argument with such a result. The range may hold more, so
//! the condition itself is still tested. Infinity goes through every function unchanged, and lies
//! in a range only if that end is open.
//!
//! The premise for time zones is that no offset from Greenwich lasts for less than a day.

use std::ops::Bound::{Included, Unbounded};

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator};
use understudy_functions::{EXTRACT, EXTRACT_TO_COMPARE};
use understudy_rows::{ColumnType, Condition, Test, Value};
use understudy_values::TimeZone;
use understudy_values::calendar::{DAY, Instant, Timestamp, days_from_civil};
use understudy_values::interval::Unit;

use super::StoredTable;

/// Only bounds so near to 1970 are translated, so that no step overflows.
const MAX_YEARS: i64 = 4000;
const MAX_MICROSECONDS: i64 = MAX_YEARS * 365 * DAY;
const MAX_STEPS: usize = 8;

/// Weeks begin on Mondays, as 5 January 1970 was.
const MONDAY: i64 = 4 * DAY;

/// The least and the greatest time, in microseconds. A date stands for its midnight.
#[derive(Clone, Copy)]
struct Range(Option<i64>, Option<i64>);

#[derive(Clone, Copy)]
enum Step {
    Year,
    Truncate,
    TruncateInstant,
    ToDate,
    InstantToDate,
    ToMidnight,
    ToLocal,
    ToInstant,
}

impl Step {
    fn named(function: &str) -> Option<Step> {
        Some(match function {
            EXTRACT | EXTRACT_TO_COMPARE => Step::Year,
            "date_trunc_text_timestamp" => Step::Truncate,
            "date_trunc_text_timestamptz" => Step::TruncateInstant,
            "cast_timestamp_date" => Step::ToDate,
            "cast_timestamptz_date" => Step::InstantToDate,
            "cast_date_timestamp" => Step::ToMidnight,
            "cast_timestamptz_timestamp" => Step::ToLocal,
            "cast_date_timestamptz" | "cast_timestamp_timestamptz" => Step::ToInstant,
            _ => return None,
        })
    }
}

/// Whether a comparison of this function's result may become a condition on its scan.
pub(super) fn is_undone(function: &str) -> bool {
    Step::named(function).is_some()
}

/// A condition that passes every row for which `computed operator value` is true.
pub(super) fn condition(
    table: &StoredTable,
    computed: &Expr,
    operator: Operator,
    value: &ScalarValue,
) -> Option<Condition> {
    let Expr::ScalarFunction(call) = computed else { return None };
    let (mut argument, mut range) = match (Step::named(call.name())?, &call.args[..], value) {
        (Step::Year, [field, time, zone, _], &ScalarValue::Decimal128(Some(year), _, 0)) => {
            let year =
                i64::try_from(year).ok().filter(|it| (-MAX_YEARS..MAX_YEARS).contains(it))?;
            let years = Range::of(operator, year).filter(|_| unit_of(field) == Some(Unit::Year))?;
            (time, years.within_years().as_instants(zone_of(zone)?))
        }
        _ => (computed, Range::of(operator, microseconds_of(value)?)?),
    };
    for _ in 0..MAX_STEPS {
        match argument {
            Expr::Column(column) => return range.of_column(table, &column.name),
            Expr::ScalarFunction(call) => {
                (argument, range) = undo(Step::named(call.name())?, &call.args, range)?;
            }
            _ => break,
        }
    }
    None
}

/// The argument that is a time, and a range of it that has all the `results`.
fn undo(step: Step, arguments: &[Expr], results: Range) -> Option<(&Expr, Range)> {
    Some(match (step, arguments) {
        (Step::Truncate, [unit, time]) => (time, results.untruncated(unit_of(unit)?)),
        (Step::TruncateInstant, [unit, time, zone]) => match (unit_of(unit)?, zone_of(zone)?) {
            (unit, _) if unit < Unit::Day => {
                (time, Range(results.0, results.1.map(|high| high + unit.length())))
            }
            (unit, zone) => (time, results.as_local(zone).untruncated(unit).as_instants(zone)),
        },
        (Step::ToDate, [time]) => (time, results.untruncated(Unit::Day)),
        (Step::InstantToDate, [time, zone]) => {
            (time, results.untruncated(Unit::Day).as_instants(zone_of(zone)?))
        }
        (Step::ToMidnight, [time]) => (time, results),
        (Step::ToLocal, [time, zone]) => (time, results.as_instants(zone_of(zone)?)),
        (Step::ToInstant, [time, zone]) => (time, results.as_local(zone_of(zone)?)),
        _ => return None,
    })
}

impl Range {
    fn of(operator: Operator, value: i64) -> Option<Range> {
        Some(match operator {
            Operator::Eq => Range(Some(value), Some(value)),
            Operator::Lt => Range(None, Some(value - 1)),
            Operator::LtEq => Range(None, Some(value)),
            Operator::Gt => Range(Some(value + 1), None),
            Operator::GtEq => Range(Some(value), None),
            _ => return None,
        })
    }

    /// From a range of years. SQL has no year zero, so its year -1 is the calendar's 0.
    fn within_years(self) -> Range {
        let start = |year| days_from_civil(year, 1, 1) * DAY;
        Range(self.0.map(start), self.1.map(|year| start(year + i64::from(year < 0) + 1) - 1))
    }

    fn untruncated(self, unit: Unit) -> Range {
        Range(self.0.map(|low| round_up(low, unit)), self.1.map(|it| round_up(it + 1, unit) - 1))
    }

    fn as_instants(self, zone: TimeZone) -> Range {
        Range(
            self.0.map(|low| low - offsets_near(low, zone).1),
            self.1.map(|high| high - offsets_near(high, zone).0),
        )
    }

    fn as_local(self, zone: TimeZone) -> Range {
        Range(
            self.0.map(|low| low + offsets_near(low, zone).0),
            self.1.map(|high| high + offsets_near(high, zone).1),
        )
    }

    fn of_column(self, table: &StoredTable, name: &str) -> Option<Condition> {
        let column = table.column_named(name).filter(|it| !table.would_lose_view(it.id))?;
        let step = match column.column_type {
            ColumnType::Date => DAY,
            ColumnType::Timestamp | ColumnType::TimestampTz => 1,
            _ => return None,
        };
        let (low, high) =
            (self.0.map(|it| -(-it).div_euclid(step)), self.1.map(|it| it.div_euclid(step)));
        let bound = |end: Option<i64>| end.map_or(Unbounded, |it| Included(Value::Integer(it)));
        Some(Condition { column: column.id, test: Test::Between(bound(low), bound(high)) })
    }
}

/// The first time from this one on at which a unit begins.
fn round_up(time: i64, unit: Unit) -> i64 {
    let length = unit.length();
    if unit < Unit::Month {
        return time + (MONDAY - time).rem_euclid(length);
    }
    let (year, month, _) = Timestamp(time - 1).date().civil();
    let next = ((year * 12 + month - 1).div_euclid(length) + 1) * length;
    days_from_civil(next.div_euclid(12), next.rem_euclid(12) + 1, 1) * DAY
}

/// The least and the greatest offset by which a time near this one may be converted.
fn offsets_near(time: i64, zone: TimeZone) -> (i64, i64) {
    let offsets = (-3..=3).map(|days| zone.offset_at(Instant(time + days * DAY)));
    offsets.fold((i64::MAX, i64::MIN), |(least, most), it| (least.min(it), most.max(it)))
}

fn microseconds_of(value: &ScalarValue) -> Option<i64> {
    let time = match *value {
        ScalarValue::Date32(days) => i64::from(days?).checked_mul(DAY)?,
        ScalarValue::TimestampMicrosecond(time, _) => time?,
        _ => return None,
    };
    (-MAX_MICROSECONDS..MAX_MICROSECONDS).contains(&time).then_some(time)
}

/// Centuries and millennia are left out, since they begin a year late.
fn unit_of(name: &Expr) -> Option<Unit> {
    let name = name.as_literal()?.try_as_str()??.to_ascii_lowercase();
    Unit::parse(&name).filter(|&unit| unit <= Unit::Decade)
}

fn zone_of(name: &Expr) -> Option<TimeZone> {
    TimeZone::parse(name.as_literal()?.try_as_str()??).ok()
}
