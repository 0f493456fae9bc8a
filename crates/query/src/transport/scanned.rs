//! The rows that one scan found on one worker, when they are few.
//!
//! An Arrow stream would carry a schema and a header that take longer to write and to check than
//! a few dozen rows do, and would leave the gateway with a tiny batch from each worker. Both ends
//! already know the columns' types. So each column travels as its bare values, and the gateway
//! appends those of all workers to one array.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{
    Array, ArrayBuilder, ArrayData, ArrayRef, AsArray, BinaryViewBuilder, BooleanArray,
    NullBufferBuilder, RecordBatch, RecordBatchOptions, make_array,
};
use datafusion::arrow::buffer::{MutableBuffer, NullBuffer};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ScannedRows {
    pub rows: usize,
    /// The columns, one after another. Each has a byte that says whether it has nulls, then if so
    /// a byte for each row that says whether it is valid, and then its values. Those of a fixed
    /// width are as Arrow holds them, and any other has its length before it.
    columns: Bytes,
}

impl ScannedRows {
    /// The columns must be of stored types.
    pub fn encode(rows: usize, columns: &[ArrayRef]) -> ScannedRows {
        const USUAL_VALUE_BYTES: usize = 16;
        let mut out = Vec::with_capacity(columns.len() * (1 + rows * USUAL_VALUE_BYTES));
        for column in columns {
            let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
            out.push(u8::from(nulls.is_some()));
            out.extend(nulls.into_iter().flatten().map(u8::from));
            let mut put = |value: Option<&[u8]>| {
                let value = value.unwrap_or_default();
                out.extend((value.len() as u32).to_le_bytes());
                out.extend_from_slice(value);
            };
            match column.data_type() {
                DataType::Utf8View => {
                    column.as_string_view().iter().for_each(|text| put(text.map(str::as_bytes)))
                }
                DataType::BinaryView => column.as_binary_view().iter().for_each(put),
                DataType::Boolean => out.extend(column.as_boolean().values().iter().map(u8::from)),
                fixed => {
                    let width = fixed.primitive_width().expect("it is a stored type");
                    let data = column.to_data();
                    let values = &data.buffers()[0][data.offset() * width..];
                    out.extend_from_slice(&values[..rows * width]);
                }
            }
        }
        ScannedRows { rows, columns: out.into() }
    }

    /// One batch of all these rows.
    pub fn decode(pieces: &[ScannedRows], schema: SchemaRef) -> Result<RecordBatch> {
        let rows = pieces.iter().map(|piece| piece.rows).sum();
        let mut unread: Vec<_> = pieces.iter().map(|it| (it.rows, &it.columns[..])).collect();
        let decode = |data_type| decode_column(&mut unread, rows, data_type);
        let types = schema.fields().iter().map(|field| field.data_type());
        let columns = types.map(decode).collect::<Option<_>>();
        let columns = columns.ok_or_else(|| internal_datafusion_err!("some rows are garbled"))?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(schema, columns, &options)?)
    }
}

/// Takes the next column from each piece. Gives `None` if the bytes do not fit the type.
fn decode_column(
    pieces: &mut [(usize, &[u8])],
    total_rows: usize,
    data_type: &DataType,
) -> Option<ArrayRef> {
    let mut valid = NullBufferBuilder::new(total_rows);
    for (rows, bytes) in &mut *pieces {
        match bytes.split_off_first()? {
            0 => valid.append_n_non_nulls(*rows),
            _ => bytes.split_off(..*rows)?.iter().for_each(|&byte| valid.append(byte != 0)),
        }
    }
    let nulls: Option<NullBuffer> = valid.finish();
    if matches!(data_type, DataType::Utf8View | DataType::BinaryView) {
        let mut values = BinaryViewBuilder::with_capacity(total_rows);
        for (rows, bytes) in pieces {
            for _ in 0..*rows {
                let length = bytes.split_off(..size_of::<u32>())?.try_into().ok()?;
                let value = bytes.split_off(..u32::from_le_bytes(length) as usize)?;
                let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(values.len()));
                values.append_option((!is_null).then_some(value));
            }
        }
        return Some(match data_type {
            DataType::Utf8View => Arc::new(values.finish().to_string_view().ok()?),
            _ => Arc::new(values.finish()),
        });
    }
    let width = if *data_type == DataType::Boolean { 1 } else { data_type.primitive_width()? };
    let mut values = MutableBuffer::with_capacity(total_rows * width);
    for (rows, bytes) in pieces {
        values.extend_from_slice(bytes.split_off(..*rows * width)?);
    }
    if *data_type == DataType::Boolean {
        return Some(Arc::new(BooleanArray::new(
            values.iter().map(|&it| it != 0).collect(),
            nulls,
        )));
    }
    let data = ArrayData::builder(data_type.clone()).len(total_rows).nulls(nulls);
    data.add_buffer(values.into()).build().ok().map(make_array)
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::compute::concat_batches;
    use understudy_rows::{ColumnType, Float, Value, array_of};

    use super::*;

    #[test]
    fn the_pieces_of_every_stored_type_come_together_unchanged() {
        use ColumnType::*;
        let long = "longer than a view can hold, é".to_owned();
        let span = understudy_rows::Interval { months: 1, days: -2, nanoseconds: 3 };
        let integers = [Int16, Int32, Int64, Date, Time, Timestamp, TimestampTz];
        let samples = integers.map(|it| (it, [Value::Integer(7), Value::Integer(300)]));
        let samples = samples.into_iter().chain([
            (Boolean, [Value::Boolean(true), Value::Boolean(false)]),
            (Float32, [Value::Float(Float(0.5)), Value::Float(Float(-2.0))]),
            (Float64, [Value::Float(Float(0.1)), Value::Float(Float(f64::MAX))]),
            (Numeric { precision: 30, scale: 2 }, [Value::Numeric(-1 << 80), Value::Numeric(5)]),
            (Text, [Value::Text(String::new()), Value::Text(long.clone())]),
            (Bytes, [Value::Bytes(vec![255]), Value::Bytes(long.into())]),
            (Interval, [Value::Interval(span), Value::Interval(span)]),
        ]);
        let column = |(column_type, [one, other]): (ColumnType, [Value; 2])| {
            let values = [&one, &other, &other, &Value::Null, &one];
            (format!("{column_type:?}"), array_of(column_type, values).unwrap())
        };
        let all = RecordBatch::try_from_iter(samples.map(column)).unwrap();
        let pieces = [all.slice(1, 2), all.slice(0, 0), all.slice(2, 3), all.slice(0, 1)];
        let encoded = pieces.each_ref().map(|it| ScannedRows::encode(it.num_rows(), it.columns()));
        let expected = concat_batches(&all.schema(), &pieces).unwrap();
        assert_eq!(ScannedRows::decode(&encoded, all.schema()).unwrap(), expected);

        let cut = ScannedRows { rows: 3, columns: encoded[2].columns.slice(..40) };
        assert!(ScannedRows::decode(&[cut], all.schema()).is_err());
    }
}
