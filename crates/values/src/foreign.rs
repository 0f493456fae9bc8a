//! Columns that another program computed, in which Arrow allows values that SQL does not.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray};
use arrow::datatypes::{
    Date32Type, Decimal128Type, Float32Type, Float64Type, IntervalMonthDayNanoType,
    Time64MicrosecondType, TimestampMicrosecondType,
};

use super::calendar::{Date, Timestamp, out_of_range};
use super::calendar_text::checked_time;
use super::primitive::utf8;
use crate::{Result, SqlError, SqlType};

/// Checks a column of `sql_type.arrow()` as a client's values are checked, and gives every NaN the
/// same bits. Lengths are not checked.
pub fn admit_column(values: ArrayRef, sql_type: SqlType) -> Result<ArrayRef> {
    match sql_type {
        SqlType::Float4 => {
            let canonical = |value: f32| if value.is_nan() { f32::NAN } else { value };
            return Ok(Arc::new(
                values.as_primitive::<Float32Type>().unary::<_, Float32Type>(canonical),
            ));
        }
        SqlType::Float8 => {
            let canonical = |value: f64| if value.is_nan() { f64::NAN } else { value };
            return Ok(Arc::new(
                values.as_primitive::<Float64Type>().unary::<_, Float64Type>(canonical),
            ));
        }
        SqlType::Array(_) => {
            let (field, offsets, elements, nulls) = values.as_list::<i32>().clone().into_parts();
            let (start, end) = (offsets[0], offsets[values.len()]);
            // Only the elements of these rows, since the array may be a slice of a longer one.
            let elements = elements.slice(start as usize, (end - start) as usize);
            let elements = admit_column(elements, sql_type.element().expect("it is an array"))?;
            let offsets = arrow::buffer::OffsetBuffer::from_lengths(offsets.lengths());
            return Ok(Arc::new(ListArray::try_new(field, offsets, elements, nulls)?));
        }
        SqlType::Decimal { precision, .. } => {
            let limit = 10_u128.pow(precision.into());
            let mut numbers = values.as_primitive::<Decimal128Type>().iter().flatten();
            if numbers.any(|number| number.unsigned_abs() >= limit) {
                return Err(SqlError::out_of_range(sql_type));
            }
        }
        SqlType::Date => {
            for day in values.as_primitive::<Date32Type>().iter().flatten() {
                Date(day).plus(0)?;
            }
        }
        SqlType::Time => {
            for time in values.as_primitive::<Time64MicrosecondType>().iter().flatten() {
                checked_time(time)?;
            }
        }
        SqlType::Timestamp | SqlType::TimestampTz => {
            for moment in values.as_primitive::<TimestampMicrosecondType>().iter().flatten() {
                Timestamp(moment).later(0)?;
            }
        }
        SqlType::Interval => {
            let mut spans = values.as_primitive::<IntervalMonthDayNanoType>().iter().flatten();
            if spans.any(|span| span.nanoseconds % 1000 != 0) {
                return Err(out_of_range("the precision of an interval is"));
            }
        }
        _ if sql_type.is_text() => {
            for text in values.as_string_view().iter().flatten().filter(|it| it.contains('\0')) {
                utf8(text.as_bytes())?;
            }
        }
        _ => {}
    }
    Ok(values)
}
