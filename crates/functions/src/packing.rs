//! What is done to a value on its way into a table, and out: an array is stored as its text, and a
//! time may be rounded.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringViewBuilder};
use bytes::BytesMut;
use datafusion_common::ScalarValue;
use datafusion_expr::{Expr, lit};
use understudy_values::{ColumnEncoder, Format, Result, SqlType, TimeZone};

use crate::call;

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
    if sql_type.packed() == sql_type {
        value
    } else {
        call("text_of", with_type_and_zone(value, sql_type))
    }
}

pub fn unpacked(value: Expr, sql_type: SqlType) -> Expr {
    if sql_type.packed() == sql_type {
        return value;
    }
    let witness =
        lit(ScalarValue::new_default(&sql_type.arrow()).expect("every type has a default value"));
    call("value_of_text", [with_type_and_zone(value, sql_type), vec![lit(false), witness]].concat())
}

/// Stands for a value that the table does not have, and fails with `0A000` only if a row needs it.
/// `any_column` keeps it from being taken for a constant.
pub fn unknown_value(what: &str, any_column: Expr, sql_type: SqlType) -> Expr {
    let witness =
        lit(ScalarValue::new_default(&sql_type.arrow()).expect("every type has a default value"));
    let what = lit(ScalarValue::Utf8View(Some(format!("reading {what}"))));
    call("unknown_value", vec![what, any_column, witness])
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
