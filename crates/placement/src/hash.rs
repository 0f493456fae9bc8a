//! The partitioning hash: from the values of a row's distribution columns to its bucket.
//!
//! Stored rows stay where this hash put them, so it can never change without a new format version.
//! There is one implementation for single values and one for arrays, and the two must agree.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Date32Type, Int32Type, Int64Type};
use fearless_simd::{Level, dispatch};
use serde::{Deserialize, Serialize};
use understudy_rows::{Value, ValueError, value_at};
use xxhash_rust::xxh3::xxh3_64;

const BUCKET_BITS: u32 = 20;
/// The number of buckets. It is far more than the number of slices, so that they get nearly equal
/// shares.
pub const BUCKETS: u32 = 1 << BUCKET_BITS;

const NULL_WORD: u64 = u64::MAX / 3;

/// The hash of a row's distribution columns, which is less than [`BUCKETS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket(pub u32);

/// The bucket for these values of the distribution columns.
pub(crate) fn bucket_of<'v>(values: impl IntoIterator<Item = &'v Value>) -> Bucket {
    finish(values.into_iter().fold(0, |state, value| absorb(state, word_of(value))))
}

/// The bucket of each row, given its distribution columns as arrays.
pub(crate) fn buckets_of(columns: &[ArrayRef]) -> Result<Vec<Bucket>, ValueError> {
    let mut states = vec![0; columns.first().map_or(0, |column| column.len())];
    for column in columns {
        match column.data_type() {
            DataType::Int32 => absorb_integers::<Int32Type>(&mut states, column),
            DataType::Int64 => absorb_integers::<Int64Type>(&mut states, column),
            DataType::Date32 => absorb_integers::<Date32Type>(&mut states, column),
            DataType::Utf8View => {
                let texts = column.as_string_view().iter();
                absorb_all(
                    &mut states,
                    texts.map(|text| text.map_or(NULL_WORD, |text| xxh3_64(text.as_bytes()))),
                );
            }
            DataType::BinaryView => {
                let values = column.as_binary_view().iter();
                absorb_all(&mut states, values.map(|bytes| bytes.map_or(NULL_WORD, xxh3_64)));
            }
            _ => {
                for (index, state) in states.iter_mut().enumerate() {
                    *state = absorb(*state, word_of(&value_at(column, index)?));
                }
            }
        }
    }
    Ok(states.into_iter().map(finish).collect())
}

/// Whether equal values of the two types always have equal hashes. Only then do rows that join on
/// such columns lie in the same slice.
pub fn hash_alike(left: &DataType, right: &DataType) -> bool {
    use DataType::{Decimal128, Int16, Int32, Int64, Utf8, Utf8View};
    match (left, right) {
        (Int16 | Int32 | Int64, Int16 | Int32 | Int64) | (Utf8 | Utf8View, Utf8 | Utf8View) => true,
        (Decimal128(_, left_scale), Decimal128(_, right_scale)) => left_scale == right_scale,
        _ => left == right,
    }
}

fn word_of(value: &Value) -> u64 {
    match value {
        Value::Null => NULL_WORD,
        Value::Boolean(boolean) => u64::from(*boolean),
        Value::Integer(integer) => *integer as u64,
        Value::Float(float) => float.canonical().to_bits(),
        Value::Numeric(unscaled) => xxh3_64(&unscaled.to_le_bytes()),
        Value::Text(text) => xxh3_64(text.as_bytes()),
        Value::Bytes(bytes) => xxh3_64(bytes),
        // Equal intervals can have different fields, so only a constant hashes them alike. That
        // does no harm, since an interval is never a key.
        Value::Interval(_) => 0,
    }
}

fn absorb_integers<T: ArrowPrimitiveType<Native: Into<i64>>>(
    states: &mut [u64],
    column: &ArrayRef,
) {
    let column = column.as_primitive::<T>();
    if column.null_count() == 0 {
        let each = states.iter_mut().zip(&column.values()[..]);
        dispatch!(Level::new(), _ => {
            for (state, &integer) in each {
                *state = absorb(*state, integer.into() as u64);
            }
        });
    } else {
        absorb_all(
            states,
            column.iter().map(|integer| integer.map_or(NULL_WORD, |integer| integer.into() as u64)),
        );
    }
}

fn absorb_all(states: &mut [u64], words: impl Iterator<Item = u64>) {
    states.iter_mut().zip(words).for_each(|(state, word)| *state = absorb(*state, word));
}

/// Mixes a word into the hash with SplitMix64's finalizer, so that consecutive keys are scattered.
#[inline(always)]
fn absorb(state: u64, word: u64) -> u64 {
    let mut mixed = (state ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
    mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}

fn finish(state: u64) -> Bucket {
    Bucket((state >> (u64::BITS - BUCKET_BITS)) as u32)
}

#[cfg(test)]
mod tests {
    use understudy_rows::{ColumnType, Float, array_of};

    use super::*;

    #[test]
    fn arrays_and_values_agree() {
        let samples = [
            (ColumnType::Int16, Value::Integer(-7)),
            (ColumnType::Int32, Value::Integer(-7)),
            (ColumnType::Int64, Value::Integer(1 << 40)),
            (ColumnType::Date, Value::Integer(20_000)),
            (ColumnType::Float32, Value::Float(Float(-0.0))),
            (ColumnType::Text, Value::Text("a text too long to be inline".into())),
            (ColumnType::Bytes, Value::Bytes(vec![0, 7])),
            (ColumnType::Numeric { precision: 12, scale: 2 }, Value::Numeric(199)),
        ];
        for (column_type, value) in samples {
            let array = array_of(column_type, [&value, &Value::Null]).unwrap();
            let expected = [bucket_of([&value, &value]), bucket_of([&Value::Null, &Value::Null])];
            assert_eq!(buckets_of(&[array.clone(), array]).unwrap(), expected, "{column_type:?}");
        }
    }

    #[test]
    fn the_hash_never_changes() {
        assert_eq!(bucket_of([&Value::Integer(0)]), Bucket(0xe220a));
    }
}
