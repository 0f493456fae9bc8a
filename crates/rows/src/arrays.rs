//! Conversions between single values and Arrow arrays.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, PrimitiveArray, RecordBatch,
    StringViewArray,
};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type,
    Int32Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit,
    Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
};

use crate::{ColumnType, Float, Interval, Row, TableShape, Value};

/// A value, a row or an array does not have the type that it should.
#[derive(Debug, thiserror::Error)]
pub enum ValueError {
    #[error("{value:?} is not a value of type {column_type:?}")]
    WrongType { value: Value, column_type: ColumnType },
    #[error("a row has {found} values for {expected} columns")]
    WrongWidth { found: usize, expected: usize },
    #[error("arrays of type {0} are not stored")]
    NotStored(DataType),
}

/// The value at `index`, for an array of any stored type or another encoding of text or bytes.
pub fn value_at(array: &dyn Array, index: usize) -> Result<Value, ValueError> {
    fn at<T: ArrowPrimitiveType>(array: &dyn Array, index: usize) -> T::Native {
        array.as_primitive::<T>().value(index)
    }
    if array.is_null(index) {
        return Ok(Value::Null);
    }
    Ok(match array.data_type() {
        DataType::Null => Value::Null,
        DataType::Boolean => Value::Boolean(array.as_boolean().value(index)),
        DataType::Int16 => Value::Integer(at::<Int16Type>(array, index).into()),
        DataType::Int32 => Value::Integer(at::<Int32Type>(array, index).into()),
        DataType::Int64 => Value::Integer(at::<Int64Type>(array, index)),
        DataType::Float32 => Value::Float(Float(at::<Float32Type>(array, index).into())),
        DataType::Float64 => Value::Float(Float(at::<Float64Type>(array, index))),
        DataType::Decimal128(..) => Value::Numeric(at::<Decimal128Type>(array, index)),
        DataType::Utf8View => Value::Text(array.as_string_view().value(index).to_owned()),
        DataType::Utf8 => Value::Text(array.as_string::<i32>().value(index).to_owned()),
        DataType::BinaryView => Value::Bytes(array.as_binary_view().value(index).to_owned()),
        DataType::Binary => Value::Bytes(array.as_binary::<i32>().value(index).to_owned()),
        DataType::Date32 => Value::Integer(at::<Date32Type>(array, index).into()),
        DataType::Time64(TimeUnit::Microsecond) => {
            Value::Integer(at::<Time64MicrosecondType>(array, index))
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            Value::Integer(at::<TimestampMicrosecondType>(array, index))
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            let IntervalMonthDayNano { months, days, nanoseconds } =
                at::<IntervalMonthDayNanoType>(array, index);
            Value::Interval(Interval { months, days, nanoseconds })
        }
        other => return Err(ValueError::NotStored(other.clone())),
    })
}

/// An array of `column_type` that holds `values`.
pub fn array_of<'v>(
    column_type: ColumnType,
    values: impl IntoIterator<Item = &'v Value>,
) -> Result<ArrayRef, ValueError> {
    let builder = Builder { column_type, values: values.into_iter() };
    match column_type {
        ColumnType::Int16 => builder.primitive::<Int16Type>(integer),
        ColumnType::Int32 => builder.primitive::<Int32Type>(integer),
        ColumnType::Int64 => builder.primitive::<Int64Type>(integer),
        ColumnType::Date => builder.primitive::<Date32Type>(integer),
        ColumnType::Time => builder.primitive::<Time64MicrosecondType>(integer),
        ColumnType::Timestamp | ColumnType::TimestampTz => {
            builder.primitive::<TimestampMicrosecondType>(integer)
        }
        ColumnType::Float32 => {
            builder.primitive::<Float32Type>(|value| float(value).map(|wide| wide as f32))
        }
        ColumnType::Float64 => builder.primitive::<Float64Type>(float),
        ColumnType::Numeric { .. } => builder.primitive::<Decimal128Type>(|value| match value {
            Value::Numeric(unscaled) => Some(*unscaled),
            _ => None,
        }),
        ColumnType::Interval => {
            builder.primitive::<IntervalMonthDayNanoType>(|value| match value {
                Value::Interval(span) => {
                    Some(IntervalMonthDayNano::new(span.months, span.days, span.nanoseconds))
                }
                _ => None,
            })
        }
        ColumnType::Boolean => builder.shared::<BooleanArray, _>(|value| match value {
            Value::Boolean(boolean) => Some(*boolean),
            _ => None,
        }),
        ColumnType::Text => builder.shared::<StringViewArray, _>(|value| match value {
            Value::Text(text) => Some(text.as_str()),
            _ => None,
        }),
        ColumnType::Bytes => builder.shared::<BinaryViewArray, _>(|value| match value {
            Value::Bytes(bytes) => Some(bytes.as_slice()),
            _ => None,
        }),
    }
}

/// Whole rows of a table as one batch, with the schema [`TableShape::schema`].
pub fn batch_of(shape: &TableShape, rows: &[Row]) -> Result<RecordBatch, ValueError> {
    let expected = shape.columns.len();
    if let Some(row) = rows.iter().find(|row| row.len() != expected) {
        return Err(ValueError::WrongWidth { found: row.len(), expected });
    }
    let arrays = (shape.columns.iter().enumerate())
        .map(|(position, column)| {
            array_of(column.column_type, rows.iter().map(|row| &row[position]))
        })
        .collect::<Result<_, _>>()?;
    Ok(RecordBatch::try_new(shape.schema(), arrays)
        .expect("the arrays were built from this schema"))
}

/// The rows of a batch, as values. This is the inverse of [`batch_of`].
pub fn rows_of(batch: &RecordBatch) -> Result<Vec<Row>, ValueError> {
    (0..batch.num_rows())
        .map(|index| batch.columns().iter().map(|array| value_at(array, index)).collect())
        .collect()
}

fn integer<N: TryFrom<i64>>(value: &Value) -> Option<N> {
    match value {
        Value::Integer(integer) => N::try_from(*integer).ok(),
        _ => None,
    }
}

fn float(value: &Value) -> Option<f64> {
    match value {
        Value::Float(float) => Some(float.0),
        _ => None,
    }
}

struct Builder<I> {
    column_type: ColumnType,
    values: I,
}

impl<'v, I: Iterator<Item = &'v Value>> Builder<I> {
    fn collect<A: FromIterator<Option<N>>, N>(
        self,
        native: impl Fn(&'v Value) -> Option<N>,
    ) -> Result<A, ValueError> {
        let column_type = self.column_type;
        self.values
            .map(|value| match native(value) {
                None if !value.is_null() => {
                    Err(ValueError::WrongType { value: value.clone(), column_type })
                }
                native => Ok(native),
            })
            .collect()
    }

    fn shared<A: Array + FromIterator<Option<N>> + 'static, N>(
        self,
        native: impl Fn(&'v Value) -> Option<N>,
    ) -> Result<ArrayRef, ValueError> {
        Ok(Arc::new(self.collect::<A, N>(native)?))
    }

    fn primitive<T: ArrowPrimitiveType>(
        self,
        native: impl Fn(&'v Value) -> Option<T::Native>,
    ) -> Result<ArrayRef, ValueError> {
        let data_type = self.column_type.arrow();
        let natives: Vec<Option<T::Native>> = self.collect(native)?;
        Ok(Arc::new(natives.into_iter().collect::<PrimitiveArray<T>>().with_data_type(data_type)))
    }
}

/// Cuts a batch into consecutive pieces that `bytes_of` finds no larger than `max_bytes`. A row
/// that is larger by itself becomes a piece of its own. The pieces share the batch's buffers.
pub fn split_batch(
    batch: RecordBatch,
    max_bytes: usize,
    bytes_of: impl Fn(&ArrayRef) -> usize,
) -> Vec<RecordBatch> {
    let (mut pieces, mut uncut) = (Vec::new(), vec![batch]);
    while let Some(batch) = uncut.pop() {
        let (rows, bytes) =
            (batch.num_rows(), batch.columns().iter().map(&bytes_of).sum::<usize>());
        if rows <= 1 || bytes <= max_bytes {
            pieces.push(batch);
        } else {
            uncut.extend([batch.slice(rows / 2, rows - rows / 2), batch.slice(0, rows / 2)]);
        }
    }
    pieces
}
