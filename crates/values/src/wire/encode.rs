//! From Arrow columns to the client. The type is looked at once for each column, not for each
//! value.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type,
    Int32Type, Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use bytes::{BufMut, BytesMut};
use understudy_rows::Value;

use super::{Format, array};
use crate::calendar::{DAY, Date, Instant, Time, Timestamp, WIRE_EPOCH_DAYS};
use crate::calendar_text::{write_date, write_instant, write_time, write_timestamp};
use crate::interval::Interval;
use crate::{Numeric, Result, SqlType, TimeZone};
use crate::{decimal, primitive, uuid};

type Writer = Box<dyn Fn(usize, &mut BytesMut) + Send + Sync>;

/// Writes the values of one column as PostgreSQL sends them.
pub struct ColumnEncoder {
    nulls: Option<NullBuffer>,
    writer: Writer,
}

impl ColumnEncoder {
    /// An array in some other encoding than `sql_type.arrow()` is converted first.
    pub fn new(
        array: &ArrayRef,
        sql_type: SqlType,
        format: Format,
        time_zone: TimeZone,
    ) -> Result<ColumnEncoder> {
        // A client knows one numeric type, so either way of holding it may arrive under either
        // name.
        let sql_type = match (sql_type.unconstrained(), array.data_type()) {
            (SqlType::Numeric, &DataType::Decimal128(precision, scale)) => {
                SqlType::Decimal { precision, scale }
            }
            (SqlType::Numeric, DataType::BinaryView) => SqlType::Numeric,
            _ => sql_type,
        };
        let array = arrow::compute::cast(array, &sql_type.arrow())?;
        Ok(ColumnEncoder {
            nulls: array.logical_nulls(),
            writer: writer(&array, sql_type, format, time_zone)?,
        })
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// Appends the bare value, which must not be null.
    pub fn write(&self, row: usize, out: &mut BytesMut) {
        (self.writer)(row, out);
    }

    /// Appends the value after its 32-bit length, or -1 for null, as in a `DataRow` or binary
    /// `COPY`.
    pub fn write_field(&self, row: usize, out: &mut BytesMut) {
        out.put_i32(-1);
        if !self.is_null(row) {
            let start = out.len();
            self.write(row, out);
            let length = (out.len() - start) as i32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }
}

/// A stored value as text, for messages such as "Key (a)=(1) already exists". Null is `null`.
pub fn display_value(value: &Value, sql_type: SqlType, time_zone: TimeZone) -> String {
    let shown = || -> Result<String> {
        let array = understudy_rows::array_of(sql_type.column_type()?, [value])?;
        let mut text = BytesMut::new();
        ColumnEncoder::new(&array, sql_type, Format::Text, time_zone)?.write(0, &mut text);
        Ok(String::from_utf8_lossy(&text).into_owned())
    };
    if value.is_null() {
        "null".to_owned()
    } else {
        shown().unwrap_or_else(|_| format!("{value:?}"))
    }
}

fn each<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    write: impl Fn(T::Native, &mut BytesMut) + Send + Sync + 'static,
) -> Writer {
    let values = array.as_primitive::<T>().values().clone();
    Box::new(move |row, out| write(values[row], out))
}

fn each_bytes(array: &ArrayRef, write: fn(&[u8], &mut BytesMut)) -> Writer {
    let values = array.as_binary_view().clone();
    Box::new(move |row, out| write(values.value(row), out))
}

fn digits<N: itoa::Integer>(value: N, out: &mut BytesMut) {
    out.put_slice(itoa::Buffer::new().format(value).as_bytes());
}

fn writer(array: &ArrayRef, sql_type: SqlType, format: Format, zone: TimeZone) -> Result<Writer> {
    use Format::{Binary, Text};
    Ok(match (sql_type, format) {
        (SqlType::Bool, _) => {
            let (values, forms) =
                (array.as_boolean().clone(), if format == Text { *b"ft" } else { [0, 1] });
            Box::new(move |row, out| out.put_u8(forms[usize::from(values.value(row))]))
        }
        (SqlType::Int2, Text) => each::<Int16Type>(array, digits),
        (SqlType::Int4, Text) => each::<Int32Type>(array, digits),
        (SqlType::RegType, Text) => each::<Int64Type>(array, |oid, out| {
            let mut known = SqlType::all().chain([SqlType::Unknown, SqlType::Void]);
            match known.find(|known| i64::from(known.oid()) == oid) {
                Some(known) => primitive::put(out, format_args!("{known}")),
                None if oid == 0 => out.put_u8(b'-'),
                None => digits(oid, out),
            }
        }),
        (
            SqlType::Int8
            | SqlType::Oid
            | SqlType::RegClass
            | SqlType::RegNamespace
            | SqlType::RegRole
            | SqlType::RegProc,
            Text,
        ) => each::<Int64Type>(array, digits),
        (SqlType::Int2, Binary) => each::<Int16Type>(array, |value, out| out.put_i16(value)),
        (SqlType::Int4, Binary) => each::<Int32Type>(array, |value, out| out.put_i32(value)),
        (SqlType::Int8, Binary) => each::<Int64Type>(array, |value, out| out.put_i64(value)),
        (
            SqlType::Oid
            | SqlType::RegClass
            | SqlType::RegType
            | SqlType::RegNamespace
            | SqlType::RegRole
            | SqlType::RegProc,
            Binary,
        ) => each::<Int64Type>(array, |value, out| out.put_u32(value as u32)),
        (SqlType::Float4, Text) => {
            each::<Float32Type>(array, |value, out| primitive::write_float(value, 6, out))
        }
        (SqlType::Float8, Text) => {
            each::<Float64Type>(array, |value, out| primitive::write_float(value, 15, out))
        }
        (SqlType::Float4, Binary) => each::<Float32Type>(array, |value, out| out.put_f32(value)),
        (SqlType::Float8, Binary) => each::<Float64Type>(array, |value, out| out.put_f64(value)),
        (SqlType::Decimal { scale, .. }, Text) => {
            each::<Decimal128Type>(array, move |value, out| decimal::write(value, scale, out))
        }
        (SqlType::Decimal { scale, .. }, Binary) => {
            each::<Decimal128Type>(array, move |value, out| {
                Numeric::new(value, scale as u32).write_wire(out)
            })
        }
        (SqlType::Numeric, Text) => each_bytes(array, |bytes, out| {
            primitive::put(out, format_args!("{}", Numeric::from_bytes(bytes)))
        }),
        (SqlType::Numeric, Binary) => {
            each_bytes(array, |bytes, out| Numeric::from_bytes(bytes).write_wire(out))
        }
        (SqlType::Bytea, Text) => each_bytes(array, |bytes, out| {
            primitive::put(out, format_args!("\\x{}", primitive::hex(bytes)))
        }),
        (SqlType::Uuid, Text) => {
            each_bytes(array, |bytes, out| out.put_slice(uuid::text(bytes).as_bytes()))
        }
        (SqlType::Bytea | SqlType::Uuid, Binary) => {
            each_bytes(array, |bytes, out| out.put_slice(bytes))
        }
        (SqlType::Jsonb, Binary) => {
            let values = array.as_string_view().clone();
            Box::new(move |row, out| {
                out.put_u8(super::JSONB_VERSION);
                out.put_slice(values.value(row).as_bytes());
            })
        }
        (SqlType::Letter, Binary) => {
            let values = array.as_string_view().clone();
            Box::new(move |row, out| out.put_u8(primitive::byte_of_letter(values.value(row))))
        }
        (SqlType::Char(Some(width)), _) => {
            let values = array.as_string_view().clone();
            Box::new(move |row, out| {
                let text = values.value(row);
                out.put_slice(text.as_bytes());
                out.put_bytes(b' ', (width as usize).saturating_sub(text.chars().count()));
            })
        }
        (
            SqlType::Text
            | SqlType::Varchar(_)
            | SqlType::Char(None)
            | SqlType::Name
            | SqlType::Letter
            | SqlType::Json
            | SqlType::Jsonb
            | SqlType::Unknown
            | SqlType::Void,
            _,
        ) => {
            let values = array.as_string_view().clone();
            Box::new(move |row, out| out.put_slice(values.value(row).as_bytes()))
        }
        (SqlType::Date, Text) => each::<Date32Type>(array, |days, out| write_date(Date(days), out)),
        (SqlType::Date, Binary) => each::<Date32Type>(array, |days, out| {
            out.put_i32(if Date(days).is_finite() { days - WIRE_EPOCH_DAYS } else { days });
        }),
        (SqlType::Time, Text) => {
            each::<Time64MicrosecondType>(array, |value, out| write_time(Time(value), out))
        }
        (SqlType::Time, Binary) => {
            each::<Time64MicrosecondType>(array, |value, out| out.put_i64(value))
        }
        (SqlType::Timestamp, Text) => each::<TimestampMicrosecondType>(array, |value, out| {
            write_timestamp(Timestamp(value), out)
        }),
        (SqlType::TimestampTz, Text) => {
            each::<TimestampMicrosecondType>(array, move |value, out| {
                write_instant(Instant(value), zone, out)
            })
        }
        (SqlType::Timestamp | SqlType::TimestampTz, Binary) => {
            each::<TimestampMicrosecondType>(array, |value, out| {
                out.put_i64(if Timestamp(value).is_finite() {
                    value - i64::from(WIRE_EPOCH_DAYS) * DAY
                } else {
                    value
                });
            })
        }
        (SqlType::Interval, Text) => {
            each::<IntervalMonthDayNanoType>(array, |span, out| Interval::from(span).write(out))
        }
        (SqlType::Interval, Binary) => each::<IntervalMonthDayNanoType>(array, |span, out| {
            out.put_i64(Interval::from(span).microseconds);
            out.put_i32(span.days);
            out.put_i32(span.months);
        }),
        (SqlType::Array(_) | SqlType::Int2Vector | SqlType::OidVector, _) => {
            let element = sql_type.element().expect("an array has elements");
            let list = array.as_list::<i32>();
            let (elements, offsets) =
                (ColumnEncoder::new(list.values(), element, format, zone)?, list.offsets().clone());
            let range = move |row: usize| -> Range<usize> {
                offsets[row] as usize..offsets[row + 1] as usize
            };
            match format {
                Text if sql_type.is_vector() => {
                    Box::new(move |row, out| array::write_vector(&elements, range(row), out))
                }
                Text => Box::new(move |row, out| array::write_text(&elements, range(row), out)),
                Binary => Box::new(move |row, out| {
                    array::write_binary(&elements, element, range(row), out)
                }),
            }
        }
    })
}
