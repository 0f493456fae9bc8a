//! The rows that one scan found on one worker, when they are few.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion_common::Result;
use serde::{Deserialize, Serialize};

use super::{ColumnWriter, read_runs};

#[derive(Debug, Serialize, Deserialize)]
pub struct ScannedRows {
    pub rows: usize,
    /// One run of [bare columns](super::columns), or nothing if there are no rows.
    columns: Bytes,
}

impl ScannedRows {
    pub fn encode(rows: usize, columns: &[ArrayRef]) -> ScannedRows {
        const USUAL_VALUE_BYTES: usize = 8;
        if rows == 0 {
            return ScannedRows { rows, columns: Bytes::new() };
        }
        let mut out = Vec::with_capacity(columns.len() * (2 + rows * USUAL_VALUE_BYTES));
        ColumnWriter::new(columns).write(0..rows, &mut out).expect("stored types are written bare");
        ScannedRows { rows, columns: out.into() }
    }

    /// One batch of all these rows.
    pub fn decode(pieces: &[ScannedRows], schema: SchemaRef) -> Result<RecordBatch> {
        let runs = pieces.iter().filter(|it| it.rows > 0).map(|it| (it.rows, &it.columns[..]));
        read_runs(&mut Vec::from_iter(runs), schema)
    }
}

#[cfg(test)]
mod tests {
    use arrow::compute::concat_batches;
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
