//! Rounding times and timestamps to a declared number of decimals of a second.

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};

use super::calendar::{SECOND, Timestamp};
use crate::{Result, SqlType};

/// PostgreSQL rounds a half away from this moment, the start of 2000.
const ORIGIN: i64 = 946_684_800 * SECOND;

pub fn round_column(values: &ArrayRef, precision: u8) -> Result<ArrayRef> {
    let sql_type = SqlType::from_arrow(values.data_type())?;
    let plain = cast(values, &DataType::Int64)?;
    let rounded: Int64Array = plain
        .as_primitive::<Int64Type>()
        .unary(|value| round_microseconds(value, sql_type, precision));
    Ok(rounded
        .to_data()
        .into_builder()
        .data_type(values.data_type().clone())
        .build()
        .map(arrow::array::make_array)?)
}

/// A time or a timestamp, as it is held.
pub fn round_microseconds(value: i64, sql_type: SqlType, precision: u8) -> i64 {
    let unit = 10_i64.pow(6 - u32::from(precision));
    let rounds_down = value < ORIGIN && sql_type != SqlType::Time;
    let raised = value.saturating_add((unit - i64::from(rounds_down)) / 2);
    if Timestamp(value).is_finite() {
        raised.saturating_sub(raised.rem_euclid(unit))
    } else {
        value
    }
}
