//! What is done to a value on its way into a table, and out: an array is stored as its text, and a time may be rounded.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringViewBuilder};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use bytes::BytesMut;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, lit};

use crate::functions::call;
use crate::values::calendar::{SECOND, Timestamp};
use crate::{ColumnEncoder, Format, Result, SqlType, TimeZone};

/// PostgreSQL rounds a half away from this moment, the start of 2000.
const ORIGIN: i64 = 946_684_800 * SECOND;

fn with_type_and_zone(value: Expr, sql_type: SqlType) -> Vec<Expr> {
    let text = |text: String| lit(ScalarValue::Utf8View(Some(text)));
    vec![
        value,
        text(format!("{}[]", sql_type.name().replace("bpchar", "text"))),
        text(TimeZone::default().to_string()),
    ]
}

/// A value of `sql_type`, as one of [`SqlType::packed`].
pub fn packed(value: Expr, sql_type: SqlType) -> Expr {
    if sql_type.packed() == sql_type { value } else { call("text_of", with_type_and_zone(value, sql_type)) }
}

pub fn unpacked(value: Expr, sql_type: SqlType) -> Expr {
    if sql_type.packed() == sql_type {
        return value;
    }
    let witness = lit(ScalarValue::new_default(&sql_type.arrow()).expect("every type has a default value"));
    call("value_of_text", [with_type_and_zone(value, sql_type), vec![witness]].concat())
}

pub fn pack_column(values: &ArrayRef, sql_type: SqlType) -> Result<ArrayRef> {
    if sql_type.packed() == sql_type {
        return Ok(values.clone());
    }
    let encoder = ColumnEncoder::new(values, sql_type, Format::Text, TimeZone::default())?;
    let (mut texts, mut text) = (StringViewBuilder::new(), BytesMut::new());
    for row in 0..values.len() {
        text.clear();
        texts.append_option(values.is_valid(row).then(|| {
            encoder.write(row, &mut text);
            String::from_utf8_lossy(&text)
        }));
    }
    Ok(Arc::new(texts.finish()))
}

/// A time or a timestamp, to so many decimals of a second.
pub fn rounded(value: Expr, precision: u8) -> Expr {
    call("round_seconds", [value, lit(i32::from(precision))])
}

pub fn round_column(values: &ArrayRef, precision: u8) -> Result<ArrayRef> {
    let sql_type = SqlType::from_arrow(values.data_type())?;
    let plain = cast(values, &DataType::Int64)?;
    let rounded: Int64Array =
        plain.as_primitive::<Int64Type>().unary(|value| round_microseconds(value, sql_type, precision));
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
    if Timestamp(value).is_finite() { raised.saturating_sub(raised.rem_euclid(unit)) } else { value }
}
