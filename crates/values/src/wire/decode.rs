//! From the client to Arrow columns. The type is looked at once for each column, not for each
//! value.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryViewBuilder, BooleanBuilder, ListArray, PrimitiveBuilder, StringViewBuilder,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{
    ArrowPrimitiveType, Date32Type, Decimal128Type, Field, Float32Type, Float64Type, Int16Type,
    Int32Type, Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use bytes::Buf;
use datafusion_common::ScalarValue;
use understudy_rows::Value;

use super::{Format, array};
use crate::calendar::{DAY, Date, Timestamp, WIRE_EPOCH_DAYS};
use crate::calendar_text::{checked_time, parse_date, parse_instant, parse_time, parse_timestamp};
use crate::decimal::Shape;
use crate::interval::Interval;
use crate::interval_input::Fields;
use crate::primitive::{
    fit_text, letter_of_byte, parse_bool, parse_bytea, parse_float, parse_integer, utf8,
};
use crate::{Context, Numeric, Result, SqlState, SqlType};
use crate::{json, uuid};

/// Builds a column of `sql_type.arrow()` from values as a client sends them, rounding and checking
/// lengths as an assignment does.
pub struct ColumnDecoder(Box<dyn Builder>);

impl ColumnDecoder {
    pub fn new(sql_type: SqlType, format: Format, context: Context) -> ColumnDecoder {
        ColumnDecoder(builder(sql_type, format, context))
    }

    /// Appends a value, or null. After an error nothing has been appended.
    pub fn push(&mut self, bytes: Option<&[u8]>) -> Result<()> {
        self.0.push(bytes)
    }

    /// Takes the values so far; the decoder can be used again.
    pub fn finish(&mut self) -> ArrayRef {
        self.0.finish()
    }
}

fn decode_one(
    bytes: Option<&[u8]>,
    sql_type: SqlType,
    format: Format,
    context: Context,
) -> Result<ArrayRef> {
    let mut decoder = ColumnDecoder::new(sql_type, format, context);
    decoder.push(bytes)?;
    Ok(decoder.finish())
}

/// One value as a client sends it, such as a parameter.
pub fn decode(
    bytes: Option<&[u8]>,
    sql_type: SqlType,
    format: Format,
    context: Context,
) -> Result<ScalarValue> {
    // A statement may have thousands of these, and a column for each would cost more than running
    // it.
    Ok(match (sql_type, format, bytes) {
        (SqlType::Int4, Format::Binary, Some(bytes)) => i32::from_be_bytes(exactly(bytes)?).into(),
        (SqlType::Int8, Format::Binary, Some(bytes)) => i64::from_be_bytes(exactly(bytes)?).into(),
        (SqlType::Int4, Format::Text, Some(bytes)) => parse_integer::<i32>(bytes, sql_type)?.into(),
        (SqlType::Int8, Format::Text, Some(bytes)) => parse_integer::<i64>(bytes, sql_type)?.into(),
        (SqlType::Date, Format::Text, Some(bytes)) => {
            ScalarValue::Date32(Some(parse_date(bytes, context)?.0))
        }
        (SqlType::Date, Format::Binary, Some(bytes)) => {
            ScalarValue::Date32(Some(wire_date(bytes)?))
        }
        (SqlType::Numeric, Format::Text, Some(bytes)) => {
            ScalarValue::BinaryView(Some(Numeric::parse(utf8(bytes)?)?.to_bytes()))
        }
        (SqlType::Numeric, Format::Binary, Some(bytes)) => {
            ScalarValue::BinaryView(Some(Numeric::from_wire(bytes)?.to_bytes()))
        }
        (SqlType::Text | SqlType::Varchar(None), _, Some(bytes)) => {
            ScalarValue::Utf8View(Some(utf8(bytes)?.to_owned()))
        }
        _ => ScalarValue::try_from_array(&decode_one(bytes, sql_type, format, context)?, 0)?,
    })
}

/// Like [`decode`], as a stored value. Not for array types.
pub fn decode_value(
    bytes: Option<&[u8]>,
    sql_type: SqlType,
    format: Format,
    context: Context,
) -> Result<Value> {
    Ok(understudy_rows::value_at(&decode_one(bytes, sql_type, format, context)?, 0)?)
}

trait Builder: Send + Sync {
    fn push(&mut self, bytes: Option<&[u8]>) -> Result<()>;
    fn finish(&mut self) -> ArrayRef;
}

/// An Arrow builder, and how to append to it.
struct Appender<B, F>(B, F);

impl<B, F> Builder for Appender<B, F>
where
    B: arrow::array::ArrayBuilder,
    F: Fn(&mut B, Option<&[u8]>) -> Result<()> + Send + Sync,
{
    fn push(&mut self, bytes: Option<&[u8]>) -> Result<()> {
        (self.1)(&mut self.0, bytes)
    }

    fn finish(&mut self) -> ArrayRef {
        self.0.finish()
    }
}

fn each<T: ArrowPrimitiveType>(
    sql_type: SqlType,
    read: impl Fn(&[u8]) -> Result<T::Native> + Send + Sync + 'static,
) -> Box<dyn Builder> {
    let values = PrimitiveBuilder::<T>::with_capacity(0).with_data_type(sql_type.arrow());
    Box::new(Appender(values, move |values: &mut PrimitiveBuilder<T>, bytes: Option<&[u8]>| {
        bytes.map(&read).transpose().map(|value| values.append_option(value))
    }))
}

fn each_bytes(read: fn(&[u8]) -> Result<Vec<u8>>) -> Box<dyn Builder> {
    Box::new(Appender(
        BinaryViewBuilder::with_capacity(0),
        move |values: &mut BinaryViewBuilder, bytes: Option<&[u8]>| {
            bytes.map(read).transpose().map(|value| values.append_option(value))
        },
    ))
}

fn each_text(read: fn(&[u8]) -> Result<String>) -> Box<dyn Builder> {
    Box::new(Appender(
        StringViewBuilder::with_capacity(0),
        move |values: &mut StringViewBuilder, bytes: Option<&[u8]>| {
            bytes.map(read).transpose().map(|text| values.append_option(text))
        },
    ))
}

fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    bytes
        .try_into()
        .map_err(|_| SqlState::INVALID_BINARY_REPRESENTATION.error("incorrect binary data format"))
}

fn wire_date(bytes: &[u8]) -> Result<i32> {
    Ok(Date(i32::from_be_bytes(exactly(bytes)?)).plus(WIRE_EPOCH_DAYS.into())?.0)
}

fn builder(sql_type: SqlType, format: Format, context: Context) -> Box<dyn Builder> {
    use Format::{Binary, Text};
    match (sql_type, format) {
        (SqlType::Bool, _) => Box::new(Appender(
            BooleanBuilder::with_capacity(0),
            move |values: &mut BooleanBuilder, bytes: Option<&[u8]>| {
                let read = |bytes| {
                    if format == Text {
                        parse_bool(utf8(bytes)?)
                    } else {
                        Ok(exactly(bytes)? != [0])
                    }
                };
                bytes.map(read).transpose().map(|value| values.append_option(value))
            },
        )),
        (SqlType::Int2, Text) => {
            each::<Int16Type>(sql_type, |bytes| parse_integer(bytes, SqlType::Int2))
        }
        (SqlType::Int4, Text) => {
            each::<Int32Type>(sql_type, |bytes| parse_integer(bytes, SqlType::Int4))
        }
        // An oid has no sign, and a negative integer stands for the one with the same bits.
        (SqlType::Oid, Text) => {
            each::<Int64Type>(sql_type, |bytes| match parse_integer::<i64>(bytes, SqlType::Oid)? {
                ..0 => Ok(parse_integer::<i32>(bytes, SqlType::Oid)?.cast_unsigned().into()),
                _ => Ok(parse_integer::<u32>(bytes, SqlType::Oid)?.into()),
            })
        }
        (
            SqlType::Int8
            | SqlType::RegClass
            | SqlType::RegType
            | SqlType::RegNamespace
            | SqlType::RegRole
            | SqlType::RegProc,
            Text,
        ) => each::<Int64Type>(sql_type, move |bytes| parse_integer(bytes, sql_type)),
        (SqlType::Int2, Binary) => {
            each::<Int16Type>(sql_type, |bytes| exactly(bytes).map(i16::from_be_bytes))
        }
        (SqlType::Int4, Binary) => {
            each::<Int32Type>(sql_type, |bytes| exactly(bytes).map(i32::from_be_bytes))
        }
        (SqlType::Int8, Binary) => {
            each::<Int64Type>(sql_type, |bytes| exactly(bytes).map(i64::from_be_bytes))
        }
        (
            SqlType::Oid
            | SqlType::RegClass
            | SqlType::RegType
            | SqlType::RegNamespace
            | SqlType::RegRole
            | SqlType::RegProc,
            Binary,
        ) => each::<Int64Type>(sql_type, |bytes| Ok(u32::from_be_bytes(exactly(bytes)?).into())),
        (SqlType::Float4, Text) => {
            each::<Float32Type>(sql_type, |bytes| parse_float(utf8(bytes)?, SqlType::Float4))
        }
        (SqlType::Float8, Text) => {
            each::<Float64Type>(sql_type, |bytes| parse_float(utf8(bytes)?, SqlType::Float8))
        }
        (SqlType::Float4, Binary) => each::<Float32Type>(sql_type, |bytes| {
            exactly(bytes)
                .map(f32::from_be_bytes)
                .map(|value| if value.is_nan() { f32::NAN } else { value })
        }),
        (SqlType::Float8, Binary) => each::<Float64Type>(sql_type, |bytes| {
            exactly(bytes)
                .map(f64::from_be_bytes)
                .map(|value| if value.is_nan() { f64::NAN } else { value })
        }),
        (SqlType::Decimal { precision, scale }, Text) => {
            each::<Decimal128Type>(sql_type, move |bytes| Shape { precision, scale }.parse(bytes))
        }
        (SqlType::Decimal { precision, scale }, Binary) => {
            each::<Decimal128Type>(sql_type, move |bytes| {
                Shape { precision, scale }.fit(&Numeric::from_wire(bytes)?)
            })
        }
        (SqlType::Numeric, Text) => {
            each_bytes(|bytes| Ok(Numeric::parse(utf8(bytes)?)?.to_bytes()))
        }
        (SqlType::Numeric, Binary) => each_bytes(|bytes| Ok(Numeric::from_wire(bytes)?.to_bytes())),
        (SqlType::Bytea, Text) => each_bytes(|bytes| parse_bytea(utf8(bytes)?)),
        (SqlType::Uuid, Text) => each_bytes(|bytes| uuid::parse(utf8(bytes)?)),
        (SqlType::Uuid, Binary) => each_bytes(|bytes| exactly::<16>(bytes).map(Vec::from)),
        (SqlType::Letter, Binary) => {
            each_text(|bytes| exactly(bytes).map(|[byte]| letter_of_byte(byte).to_owned()))
        }
        (SqlType::Bytea, Binary) => each_bytes(|bytes| Ok(bytes.to_vec())),
        (
            SqlType::Text
            | SqlType::Varchar(_)
            | SqlType::Char(_)
            | SqlType::Name
            | SqlType::Letter
            | SqlType::Unknown
            | SqlType::Void,
            _,
        ) => Box::new(Appender(
            StringViewBuilder::with_capacity(0),
            move |values: &mut StringViewBuilder, bytes: Option<&[u8]>| {
                let text = bytes.map(|bytes| fit_text(utf8(bytes)?, sql_type, false));
                text.transpose().map(|text| values.append_option(text))
            },
        )),
        (SqlType::Json, _) => {
            each_text(|bytes| json::checked(utf8(bytes)?).and(utf8(bytes).map(str::to_owned)))
        }
        (SqlType::Jsonb, Text) => each_text(|bytes| json::normalized(utf8(bytes)?)),
        (SqlType::Jsonb, Binary) => {
            each_text(|bytes| match bytes {
                [super::JSONB_VERSION, text @ ..] => json::normalized(utf8(text)?),
                _ => Err(SqlState::INVALID_BINARY_REPRESENTATION
                    .error("unsupported jsonb version number")),
            })
        }
        (SqlType::Date, Text) => {
            each::<Date32Type>(sql_type, move |bytes| Ok(parse_date(bytes, context)?.0))
        }
        (SqlType::Date, Binary) => each::<Date32Type>(sql_type, wire_date),
        (SqlType::Time, Text) => {
            each::<Time64MicrosecondType>(sql_type, move |bytes| Ok(parse_time(bytes, context)?.0))
        }
        (SqlType::Time, Binary) => each::<Time64MicrosecondType>(sql_type, |bytes| {
            Ok(checked_time(i64::from_be_bytes(exactly(bytes)?))?.0)
        }),
        (SqlType::Timestamp, Text) => each::<TimestampMicrosecondType>(sql_type, move |bytes| {
            Ok(parse_timestamp(bytes, context)?.0)
        }),
        (SqlType::TimestampTz, Text) => each::<TimestampMicrosecondType>(sql_type, move |bytes| {
            Ok(parse_instant(bytes, context)?.0)
        }),
        (SqlType::Timestamp | SqlType::TimestampTz, Binary) => {
            each::<TimestampMicrosecondType>(sql_type, |bytes| {
                let epoch = i64::from(WIRE_EPOCH_DAYS) * DAY;
                Ok(Timestamp(i64::from_be_bytes(exactly(bytes)?)).later(epoch.into())?.0)
            })
        }
        (SqlType::Interval, Text) => each::<IntervalMonthDayNanoType>(sql_type, |bytes| {
            Ok(Interval::parse(utf8(bytes)?, Fields::ALL)?.into())
        }),
        (SqlType::Interval, Binary) => each::<IntervalMonthDayNanoType>(sql_type, |mut bytes| {
            exactly::<16>(bytes)?;
            let (microseconds, days, months) = (bytes.get_i64(), bytes.get_i32(), bytes.get_i32());
            Ok(Interval::new(months.into(), days.into(), microseconds)?.into())
        }),
        (SqlType::Array(_) | SqlType::Int2Vector | SqlType::OidVector, _) => {
            let element = sql_type.element().expect("an array has elements");
            Box::new(Lists {
                element,
                is_vector: sql_type.is_vector(),
                format,
                elements: builder(element, format, context),
                is_kept: Vec::new(),
                lengths: Vec::new(),
            })
        }
    }
}

struct Lists {
    element: SqlType,
    is_vector: bool,
    format: Format,
    /// One for all the lists, since each builder of texts takes kilobytes.
    elements: Box<dyn Builder>,
    /// For each element. It is false for those of a list that has proved invalid.
    is_kept: Vec<bool>,
    lengths: Vec<Option<usize>>,
}

impl Builder for Lists {
    fn push(&mut self, bytes: Option<&[u8]>) -> Result<()> {
        let read = |bytes| -> Result<usize> {
            let elements = match self.format {
                Format::Text if self.is_vector => array::split_vector(bytes),
                Format::Text => array::split_text(bytes),
                Format::Binary => array::split_binary(bytes, self.element, self.is_vector),
            };
            let first = self.is_kept.len();
            for element in elements? {
                crate::checkpoint()?;
                self.elements.push(element.as_deref())?;
                self.is_kept.push(false);
            }
            self.is_kept[first..].fill(true);
            Ok(self.is_kept.len() - first)
        };
        self.lengths.push(bytes.map(read).transpose()?);
        Ok(())
    }

    fn finish(&mut self) -> ArrayRef {
        let (lengths, is_kept) =
            (std::mem::take(&mut self.lengths), std::mem::take(&mut self.is_kept));
        let elements = arrow::compute::filter(&self.elements.finish(), &is_kept.into());
        Arc::new(ListArray::new(
            Arc::new(Field::new_list_field(self.element.arrow(), true)),
            OffsetBuffer::from_lengths(lengths.iter().map(|length| length.unwrap_or(0))),
            elements.expect("each element has a flag"),
            Some(lengths.iter().map(Option::is_some).collect()),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_arrays_of_a_column_share_their_buffers_and_an_invalid_one_leaves_nothing() {
        let (of_bytes, context) = (SqlType::Bytea.array(), Context::default());
        let valid = Some(&b"{too long for its view,x}"[..]);
        let mut decoder = ColumnDecoder::new(of_bytes, Format::Text, context);
        decoder.push(Some(br#"{sound,"\\xzz"}"#)).unwrap_err();
        (0..1000).for_each(|_| decoder.push(valid).unwrap());
        let column = decoder.finish();
        assert_eq!(
            &column.slice(0, 1),
            &decode_one(valid, of_bytes, Format::Text, context).unwrap()
        );
        assert!(column.get_array_memory_size() < 200_000);
    }
}
