//! Conversions between types. Which of them are implicit, and which need asking for, is the
//! planner's to say.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use arrow::array::{Array, ArrayRef, Int64Array};
use arrow::row::{RowConverter, SortField};
use bytes::BytesMut;
use understudy_values::calendar::{Date, Instant, Time, Timestamp};
use understudy_values::interval::Interval;
use understudy_values::primitive::{fit_text, letter_of_rank, letter_rank, parse_float};
use understudy_values::{
    ColumnDecoder, ColumnEncoder, Context, Format, Numeric, Result, SqlError, SqlType, TimeZone,
};

use super::numbers::{check_float, narrow};
use super::row_format::encoded_rows;
use super::{Call, Kernel, Library, Returns};
use crate::Failure;

/// A function that gives each row another number. It only breaks the ties of a sort, which could
/// fall either way without it. So a plan that calls it may be copied, and is bound like any other.
pub const ROW_TAG: &str = "row_tag";

pub(super) fn declare(library: &mut Library) {
    functions! { library;
        "cast"(value: i32) -> i16 { narrow::<i16>(value.into(), SqlType::Int2)? }
        "cast"(value: i64) -> i16 { narrow::<i16>(value.into(), SqlType::Int2)? }
        "cast"(value: i64) -> i32 { narrow::<i32>(value.into(), SqlType::Int4)? }
        "letter_rank"(letter: &str) -> String { letter_rank(letter) }
        "letter_of_rank"(rank: &str) -> String { letter_of_rank(rank) }
        "cast"(value: i32) -> bool { value != 0 }
        "cast"(value: bool) -> i32 { i32::from(value) }
        "cast"(value: bool) -> &str { if value { "true" } else { "false" } }
        "cast"(value: f64) -> i16 { narrow::<i16>(whole(value), SqlType::Int2)? }
        "cast"(value: f64) -> i32 { narrow::<i32>(whole(value), SqlType::Int4)? }
        "cast"(value: f64) -> i64 { narrow::<i64>(whole(value), SqlType::Int8)? }
        "cast"(value: f64) -> f32 {
            check_float((value as f32).into(), value.is_finite(), value != 0.0)? as f32
        }
        "cast"(value: f32) -> Numeric { Numeric::from_float(value.into(), f32::DIGITS as usize)? }
        "cast"(value: f64) -> Numeric { Numeric::from_float(value, f64::DIGITS as usize)? }
        "cast"(value: Numeric) -> Numeric { value }
        "cast"(value: Numeric) -> i16 { value.to_integer::<i16>("smallint")? }
        "cast"(value: Numeric) -> i32 { value.to_integer::<i32>("integer")? }
        "cast"(value: Numeric) -> i64 { value.to_integer::<i64>("bigint")? }
        "cast"(value: Numeric) -> f32 { parse_float::<f32>(&value.to_string(), SqlType::Float4)? }
        "cast"(value: Numeric) -> f64 {
            match value {
                Numeric::Short(_) => value.to_f64(),
                _ => parse_float::<f64>(&value.to_string(), SqlType::Float8)?,
            }
        }

        "cast"(date: Date) -> Timestamp { date.midnight()? }
        "cast"(date: Date, zone: TimeZone) -> Instant { zone.instant(date.midnight()?) }
        "cast"(local: Timestamp) -> Date { local.date() }
        "cast"(local: Timestamp) -> Time { local.is_finite().then(|| local.time()) }
        "cast"(local: Timestamp, zone: TimeZone) -> Instant { zone.instant(local) }
        "cast"(instant: Instant, zone: TimeZone) -> Date { zone.local(instant).date() }
        "cast"(instant: Instant, zone: TimeZone) -> Time {
            Timestamp(instant.0).is_finite().then(|| zone.local(instant).time())
        }
        "cast"(instant: Instant, zone: TimeZone) -> Timestamp { zone.local(instant) }
        "cast"(time: Time) -> Interval { Interval::new(0, 0, time.0)? }
        "cast"(span: Interval) -> Time { Timestamp(span.microseconds).time() }
    }
    library.overload(&["gen_random_uuid"], &[], SqlType::Uuid, |call| {
        call.rows(|_| Ok(Some(understudy_values::uuid::random())))
    });
    library.infallible("row_key", Returns::Always(SqlType::Bytea), row_key);
    library.add(
        Kernel::new(ROW_TAG.to_owned(), Returns::Always(SqlType::Int8), row_tags)
            .never_constant()
            .failing(Failure::Never),
    );
    library.infallible("unchanged", Returns::LikeFirst, |call| call.column(0));
    let varying = |call: &Call| Ok(arrow::array::new_null_array(call.result, call.length));
    library.add(
        Kernel::new("varying".to_owned(), Returns::Always(SqlType::Bool), varying)
            .never_constant()
            .failing(Failure::Never),
    );
    library.internal("unknown_value", Returns::LikeLast, |call| match call.length {
        0 => Ok(arrow::array::new_empty_array(call.result)),
        _ => Err(understudy_values::SqlError::unsupported(call.argument::<&str>(0)?(0))),
    });
    library.infallible("first_present", Returns::LikeFirst, |call| {
        let first = call.column(0)?;
        Ok(arrow::compute::kernels::zip::zip(
            &arrow::compute::is_not_null(&first)?,
            &first,
            &call.column(1)?,
        )?)
    });
    library.infallible("or_default", Returns::LikeFirst, |call| {
        let (values, default) = (
            call.column(0)?,
            datafusion_common::ScalarValue::new_default(call.result)?.to_scalar()?,
        );
        Ok(arrow::compute::kernels::zip::zip(
            &arrow::compute::is_not_null(&values)?,
            &values,
            &default,
        )?)
    });
    let parse = Kernel::new("value_of_text".to_owned(), Returns::LikeLast, value_of_text);
    library.add(parse.strict().failing(Failure::Common));
    let mut strict = |name: &str, returns, run| {
        drop(library.add(Kernel::new(name.to_owned(), returns, run).strict()))
    };
    strict("round_seconds", Returns::LikeFirst, |call| {
        understudy_values::round_column(&call.column(0)?, call.argument::<i32>(1)?(0) as u8)
    });
    strict("oid_from_bigint", Returns::LikeFirst, |call| {
        let value = call.argument::<i64>(0)?;
        call.rows(|row| Ok(Some(i64::from(narrow::<u32>(value(row).into(), SqlType::Oid)?))))
    });
    // It has the same bits, and so may be negative.
    strict("oid_to_integer", Returns::Always(SqlType::Int4), |call| {
        let oid = call.argument::<i64>(0)?;
        call.rows(|row| Ok(Some(oid(row) as i32)))
    });
    strict("text_of", Returns::Always(SqlType::Text), text_of);
    strict("fit_text", Returns::LikeFirst, |call| {
        let (text, sql_type, explicit) =
            (call.argument::<&str>(0)?, named_type(call)?, call.argument::<bool>(2)?);
        call.rows(|row| fit_text(text(row), sql_type, explicit(row)).map(Some))
    });
}

/// Bytes that are equal for rows whose fields are, nulls included.
fn row_key(call: &Call) -> Result<ArrayRef> {
    let columns = (0..call.arguments.len())
        .map(|position| call.column(position))
        .collect::<Result<Vec<_>>>()?;
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone())).collect();
    Ok(std::sync::Arc::new(encoded_rows(&RowConverter::new(fields)?, &columns)?))
}

/// They rise, so that rows which are made in one place keep their order. Each process starts at
/// random, far from the others.
fn row_tags(call: &Call) -> Result<ArrayRef> {
    static NEXT: LazyLock<AtomicI64> = LazyLock::new(|| AtomicI64::new(rand::random::<i64>() / 2));
    let count = call.length as i64;
    let first = NEXT.fetch_add(count, Relaxed);
    Ok(std::sync::Arc::new(Int64Array::from_iter_values(first..first + count)))
}

/// Rounds half to even. What is out of every integer's range stays so.
fn whole(value: f64) -> i128 {
    if value.is_nan() { i128::MAX } else { value.round_ties_even() as i128 }
}

/// The type whose name is the second argument.
fn named_type(call: &Call) -> Result<SqlType> {
    SqlType::from_name(call.argument::<&str>(1)?(0))
}

/// From a value, its type's name and the zone.
fn text_of(call: &Call) -> Result<ArrayRef> {
    let (values, zone) = (&call.arguments[0], call.argument::<TimeZone>(2)?(0));
    let encoder = ColumnEncoder::new(&values.array, named_type(call)?, Format::Text, zone)?;
    let (mut text, padding) = (BytesMut::new(), named_type(call)?.max_padding());
    call.texts(|row, out| {
        understudy_values::reserve(padding)?;
        text.clear();
        encoder.write(values.index(row), &mut text);
        out.push_str(str::from_utf8(&text).map_err(SqlError::internal)?);
        Ok(true)
    })
}

/// From a text, the type's name, the zone, whether days come before months, and perhaps the start
/// of the transaction.
fn value_of_text(call: &Call) -> Result<ArrayRef> {
    let context = Context {
        time_zone: call.argument::<TimeZone>(2)?(0),
        is_day_first: call.argument::<bool>(3)?(0),
        now: if call.arguments.len() > 5 { call.argument::<Instant>(4)?(0).0 } else { 0 },
        ..Context::default()
    };
    let mut decoder = ColumnDecoder::new(named_type(call)?, Format::Text, context);
    let text = call.argument::<&str>(0)?;
    for row in 0..call.length {
        // Even a short text can stand for a huge number.
        understudy_values::checkpoint()?;
        match decoder.push((!call.arguments[0].is_null(row)).then(|| text(row).as_bytes())) {
            Err(error) if call.excuses(&error) => decoder.push(None)?,
            outcome => outcome?,
        }
    }
    let values = decoder.finish();
    assert_eq!(values.data_type(), call.result);
    Ok(values)
}
