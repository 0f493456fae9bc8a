//! Order-preserving key encoding: keys as byte strings that compare as their values do.
//!
//! Each value is self-delimiting. The encoding of a key's leading columns is therefore a prefix of
//! the encoding of the whole key, and is not a prefix of any key that differs in those columns.
//! Integers take only the bytes that they need, which keeps most keys within the sixteen bytes that
//! [`Keys::sort`] can compare in registers.
//!
//! An *index key* is a table's primary key with the distribution columns moved to the front. One
//! index can then find both a single row and all the rows that share its distribution values, such
//! as the lines of a receipt.

use arrow::array::ArrayRef;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use understudy_rows::{TableShape, Value};

use crate::column::{Native, bisect, stored_value};

const BYTES_TAG: u8 = 0x01;
/// The first byte of an integer is this plus its length. For a negative integer it is one less than
/// this, minus its length. Either way, the tags sort as the integers do.
const ZERO_TAG: u8 = 0x80;
const NULL_TAG: u8 = 0xff;

/// One encoded index key.
pub(crate) type IndexKey = SmallVec<[u8; 16]>;

/// The index key of the row with this primary key.
pub(crate) fn index_key(shape: &TableShape, key: &[Value]) -> IndexKey {
    let mut bytes = Vec::new();
    let values = index_columns(shape).into_iter().filter_map(|at| shape.key_value(key, at));
    values.for_each(|value| encode(value, &mut bytes));
    bytes.into()
}

/// The positions of the columns of the index key.
pub(crate) fn index_columns(shape: &TableShape) -> Vec<usize> {
    let mut columns = shape.key.clone();
    columns.sort_by_key(|position| !shape.distribution.contains(position));
    columns
}

/// How many leading columns of the index key can be searched for by themselves.
pub(crate) fn prefix_columns(shape: &TableShape) -> usize {
    shape.key.iter().filter(|position| shape.distribution.contains(position)).count().max(1)
}

pub(crate) fn encode(value: &Value, into: &mut Vec<u8>) {
    match value {
        Value::Null => into.push(NULL_TAG),
        Value::Boolean(boolean) => encode_integer(i64::from(*boolean), into),
        Value::Integer(integer) => encode_integer(*integer, into),
        Value::Numeric(unscaled) => encode_wide_integer(*unscaled, into),
        Value::Float(float) => {
            let bits = float.canonical().to_bits() as i64;
            encode_integer(if bits < 0 { bits ^ i64::MAX } else { bits }, into);
        }
        Value::Text(text) => encode_bytes(text.as_bytes(), into),
        Value::Bytes(bytes) => encode_bytes(bytes, into),
        Value::Interval(span) => {
            let days = i128::from(span.months) << 32 | i128::from(span.days as u32);
            encode_wide_integer(days << 64 | i128::from(span.nanoseconds as u64), into);
        }
    }
}

fn encode_integer(integer: i64, into: &mut Vec<u8>) {
    let length = 8 - (integer ^ (integer >> 63)).leading_zeros() as u8 / 8;
    let end = into.len() + 1 + usize::from(length);
    // Copying all eight bytes and cutting back is much quicker than a copy of varying length.
    into.push(integer_tag(integer < 0, length));
    into.extend_from_slice(&integer.wrapping_shl(64 - 8 * u32::from(length)).to_be_bytes());
    into.truncate(end);
}

fn encode_wide_integer(integer: i128, into: &mut Vec<u8>) {
    let length = 16 - (integer ^ (integer >> 127)).leading_zeros() as u8 / 8;
    into.push(integer_tag(integer < 0, length));
    into.extend_from_slice(&integer.to_be_bytes()[16 - usize::from(length)..]);
}

fn integer_tag(negative: bool, length: u8) -> u8 {
    if negative { ZERO_TAG - 1 - length } else { ZERO_TAG + length }
}

/// Ends the string with two zero bytes. A zero inside it is followed by 0xff, so that it cannot be
/// taken for the end.
fn encode_bytes(bytes: &[u8], into: &mut Vec<u8>) {
    into.push(BYTES_TAG);
    for piece in bytes.split_inclusive(|&byte| byte == 0) {
        into.extend_from_slice(piece);
        if piece.ends_with(&[0]) {
            into.push(0xff);
        }
    }
    into.extend_from_slice(&[0, 0]);
}

/// The encoding of a key's first `columns` values.
pub(crate) fn prefix(key: &[u8], columns: usize) -> &[u8] {
    let length_of_first = |rest: &[u8]| match rest[0] {
        NULL_TAG => 1,
        BYTES_TAG => {
            2 + rest.windows(2).position(|pair| pair == [0, 0]).expect("bytes are terminated")
        }
        tag if tag >= ZERO_TAG => usize::from(1 + tag - ZERO_TAG),
        tag => usize::from(ZERO_TAG - tag),
    };
    &key[..(0..columns).fold(0, |end, _| end + length_of_first(&key[end..]))]
}

/// Appends a variable-length integer, in seven bits to a byte.
pub(crate) fn put_number(mut number: u64, into: &mut Vec<u8>) {
    while number >= 0x80 {
        into.push(number as u8 | 0x80);
        number >>= 7;
    }
    into.push(number as u8);
}

/// The inverse of [`put_number`].
pub(crate) fn take_number(bytes: &mut &[u8]) -> Result<u64, &'static str> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first().ok_or("a number is cut short")?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err("a number is too long")
}

/// A list of encoded keys in one allocation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Keys {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

understudy_rows::checked_when_decoded!(Keys);

impl Keys {
    fn flaw(&self) -> Option<&'static str> {
        let within = self.ends.last().is_none_or(|&end| end as usize <= self.bytes.len());
        (!within || !self.ends.is_sorted()).then_some("a key lies outside its list")
    }

    /// The key that `columns` give each of `rows` rows.
    pub fn of_columns<'a>(columns: impl IntoIterator<Item = &'a ArrayRef>, rows: usize) -> Keys {
        let native = |array: &'a ArrayRef| (array, array.nulls(), Native::of(array));
        let columns: Vec<_> = columns.into_iter().map(native).collect();
        let bytes = Vec::with_capacity(rows * columns.len() * 5);
        let mut keys = Keys { bytes, ends: Vec::with_capacity(rows) };
        for row in 0..rows {
            let into = &mut keys.bytes;
            for (array, nulls, native) in &columns {
                match native {
                    _ if nulls.is_some_and(|nulls| nulls.is_null(row)) => into.push(NULL_TAG),
                    Native::I16(values) => encode_integer(values[row].into(), into),
                    Native::I32(values) => encode_integer(values[row].into(), into),
                    Native::I64(values) => encode_integer(values[row], into),
                    Native::I128(values) => encode_wide_integer(values[row], into),
                    Native::Text(texts) => encode_bytes(texts.value(row).as_bytes(), into),
                    Native::Bytes(values) => encode_bytes(values.value(row), into),
                    Native::Other => encode(&stored_value(array, row), into),
                }
            }
            keys.end_key();
        }
        keys
    }

    pub fn push(&mut self, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.end_key();
    }

    pub fn push_values<'v>(&mut self, values: impl IntoIterator<Item = &'v Value>) {
        values.into_iter().for_each(|value| encode(value, &mut self.bytes));
        self.end_key();
    }

    fn end_key(&mut self) {
        self.ends.push(
            u32::try_from(self.bytes.len()).expect("writes and jobs are far smaller than 4 GiB"),
        );
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.ends.capacity() * size_of::<u32>()
    }

    pub fn get(&self, index: usize) -> &[u8] {
        let start = if index == 0 { 0 } else { self.ends[index - 1] };
        &self.bytes[start as usize..self.ends[index] as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// How many keys at the start of a sorted list satisfy `before`, by binary search.
    pub fn count_while(&self, before: impl Fn(&[u8]) -> bool) -> usize {
        self.bisect(0, self.len(), before)
    }

    /// Like [`count_while`](Self::count_while), by exponential search. The first `known` keys are
    /// known to satisfy `before`, and the answer is expected to be not much more.
    pub fn gallop_while(&self, known: usize, before: impl Fn(&[u8]) -> bool) -> usize {
        let (mut low, mut stride) = (known, 1);
        while low + stride <= self.len() && before(self.get(low + stride - 1)) {
            (low, stride) = (low + stride, 2 * stride);
        }
        self.bisect(low, (low + stride - 1).min(self.len()), before)
    }

    /// Where `key` is in a sorted list.
    pub fn position(&self, key: &[u8]) -> Option<usize> {
        Some(self.count_while(|other| other < key))
            .filter(|&at| at < self.len() && self.get(at) == key)
    }

    fn bisect(&self, low: usize, high: usize, before: impl Fn(&[u8]) -> bool) -> usize {
        bisect(low..high, |index| before(self.get(index)))
    }

    /// `indices` in the order of their keys. Those with equal keys keep their order.
    pub fn sort(&self, indices: impl IntoIterator<Item = u32>) -> Vec<u32> {
        const HEAD_BYTES: usize = 16;
        let indices: Vec<u32> = indices.into_iter().collect();
        if indices.is_sorted_by_key(|&index| self.get(index as usize)) {
            return indices;
        }
        let mut any_long = false;
        let with_head = |index: u32| {
            let key = self.get(index as usize);
            any_long |= key.len() > HEAD_BYTES;
            let mut head = [0; HEAD_BYTES];
            let length = key.len().min(HEAD_BYTES);
            head[..length].copy_from_slice(&key[..length]);
            let head = u128::from_be_bytes(head);
            // Two halves, because a `u128` would pad the entry to 32 bytes.
            ((head >> 64) as u64, head as u64, index)
        };
        let mut entries: Vec<(u64, u64, u32)> = indices.into_iter().map(with_head).collect();
        let head = |&(high, low, _): &(u64, u64, u32)| u128::from(high) << 64 | u128::from(low);
        entries.sort_by_key(head);
        if any_long {
            for tied in entries.chunk_by_mut(|left, right| head(left) == head(right)) {
                tied.sort_by_key(|&(_, _, index)| self.get(index as usize));
            }
        }
        entries.into_iter().map(|(_, _, index)| index).collect()
    }

    /// The distinct keys in order, and for each original key its index among them.
    pub fn distinct(&self) -> (Keys, Vec<u32>) {
        let (mut distinct, mut indexes) = (Keys::default(), vec![0; self.len()]);
        let mut previous = None;
        for index in self.sort(0..self.len() as u32) {
            let key = self.get(index as usize);
            if previous.replace(key) != Some(key) {
                distinct.push(key);
            }
            indexes[index as usize] = distinct.len() as u32 - 1;
        }
        (distinct, indexes)
    }
}

#[cfg(test)]
mod tests {
    use understudy_rows::{ColumnType, Float, array_of};

    use super::*;

    #[test]
    fn a_count_can_go_on_from_any_smaller_one() {
        let mut keys = Keys::default();
        (0..20).for_each(|byte| keys.push(&[byte]));
        for (count, known) in
            (0..=20).flat_map(|count| (0..=count).map(move |known| (count, known)))
        {
            assert_eq!(keys.gallop_while(known, |key| usize::from(key[0]) < count), count);
        }
    }

    #[test]
    fn keys_compare_as_their_values_do() {
        let integers = [i64::MIN, -65_537, -257, -256, -2, -1, 0, 1, 255, 256, 1 << 40, i64::MAX];
        let floats = [f64::NEG_INFINITY, -1.5, -0.0, 0.0, 1e-300, 2.0, f64::INFINITY, f64::NAN];
        let texts =
            ["", "\0", "\0\0", "a", "a\0", "a\0b", "ab", "a text longer than the head of a key"];
        let numerics = [-(10_i128.pow(37)), -256, -1, 0, 7, 1 << 70];
        let samples = [
            (ColumnType::Int64, integers.map(Value::Integer).to_vec()),
            (ColumnType::Float64, floats.map(|float| Value::Float(Float(float))).to_vec()),
            (ColumnType::Text, texts.map(|text| Value::Text(text.into())).to_vec()),
            (ColumnType::Bytes, texts.map(|text| Value::Bytes(text.into())).to_vec()),
            (
                ColumnType::Numeric { precision: 38, scale: 0 },
                numerics.map(Value::Numeric).to_vec(),
            ),
        ];
        for (column_type, mut values) in samples {
            values.push(Value::Null);
            let pairs: Vec<_> =
                values.iter().rev().flat_map(|a| values.iter().map(move |b| [a, b])).collect();
            let columns =
                [0, 1].map(|side| array_of(column_type, pairs.iter().map(|p| p[side])).unwrap());
            let keys = Keys::of_columns(&columns, pairs.len());
            for (pair, key) in pairs.iter().zip(keys.iter()) {
                let mut by_value = Keys::default();
                by_value.push_values(*pair);
                by_value.push_values([pair[0]]);
                assert_eq!((by_value.get(0), by_value.get(1)), (key, prefix(key, 1)));
                for (other_pair, other_key) in pairs.iter().zip(keys.iter()) {
                    assert_eq!(key.cmp(other_key), pair.cmp(other_pair));
                }
            }
            assert!(
                keys.sort(0..pairs.len() as u32)
                    .iter()
                    .map(|&index| pairs[index as usize])
                    .is_sorted()
            );
        }
    }
}
