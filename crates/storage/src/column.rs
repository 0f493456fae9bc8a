//! Small helpers over the Arrow arrays that hold stored columns.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, StringViewArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Int16Type, Int32Type, Int64Type, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use understudy_rows::{Column, ColumnType, TableShape, Value, ValueError, array_of, value_at};

const VIEW_BYTES: usize = size_of::<u128>();

/// The values of an array as a plain slice, for loops that cannot afford to build a [`Value`] for
/// each row.
#[derive(Clone, Copy)]
pub(crate) enum Native<'a> {
    I16(&'a [i16]),
    I32(&'a [i32]),
    I64(&'a [i64]),
    I128(&'a [i128]),
    Text(&'a StringViewArray),
    Bytes(&'a BinaryViewArray),
    Other,
}

impl Native<'_> {
    pub fn of(array: &dyn Array) -> Native<'_> {
        match array.data_type() {
            DataType::Int16 => Native::I16(array.as_primitive::<Int16Type>().values()),
            DataType::Int32 => Native::I32(array.as_primitive::<Int32Type>().values()),
            DataType::Date32 => Native::I32(array.as_primitive::<Date32Type>().values()),
            DataType::Int64 => Native::I64(array.as_primitive::<Int64Type>().values()),
            DataType::Time64(_) => {
                Native::I64(array.as_primitive::<Time64MicrosecondType>().values())
            }
            DataType::Timestamp(..) => {
                Native::I64(array.as_primitive::<TimestampMicrosecondType>().values())
            }
            DataType::Decimal128(..) => {
                Native::I128(array.as_primitive::<Decimal128Type>().values())
            }
            DataType::Utf8View => Native::Text(array.as_string_view()),
            DataType::BinaryView => Native::Bytes(array.as_binary_view()),
            _ => Native::Other,
        }
    }
}

pub(crate) fn stored_value(array: &dyn Array, index: usize) -> Value {
    value_at(array, index).expect("only stored types are stored")
}

pub(crate) fn take(array: &dyn Array, indices: &UInt32Array) -> ArrayRef {
    arrow::compute::take(array, indices, None).expect("every stored type can be gathered")
}

/// A bit for each value, which is set if it passes.
pub(crate) fn bits<T: Copy>(values: &[T], passes: impl Fn(T) -> bool) -> BooleanBuffer {
    let (whole, rest) = values.as_chunks::<64>();
    let words = whole.iter().map(|values| word_of(values, &passes)).chain([word_of(rest, &passes)]);
    BooleanBuffer::new(Buffer::from_vec(Vec::from_iter(words)), 0, values.len())
}

/// A bit for each of `rows`, given the row after each run of them and the bit that the run has.
///
/// It marks where the bits change, and then carries each change to the end of its word. Neither
/// step has a branch that depends on the runs.
pub(crate) fn bits_of_runs(
    rows: usize,
    runs: impl Iterator<Item = (usize, bool)>,
) -> BooleanBuffer {
    let mut words = vec![0_u64; rows / 64 + 1];
    let (mut start, mut before, mut changes) = (0, false, 0);
    for (end, bit) in runs {
        changes |= u64::from(bit != before) << (start % 64);
        words[start / 64] = changes;
        changes = std::hint::select_unpredictable(end / 64 == start / 64, changes, 0);
        (start, before) = (end, bit);
    }
    let mut carry = 0;
    for word in &mut words {
        let filled = [1, 2, 4, 8, 16, 32].iter().fold(*word, |bits, by| bits ^ bits << by) ^ carry;
        (*word, carry) = (filled.to_le(), (filled as i64 >> 63) as u64);
    }
    BooleanBuffer::new(Buffer::from_vec(words), 0, rows)
}

/// Tests up to 64 values into bytes, which the compiler can vectorize, and then packs the bytes
/// into one word.
#[inline(always)]
pub(crate) fn word_of<T: Copy>(values: &[T], passes: impl Fn(T) -> bool) -> u64 {
    /// Multiplying eight bytes of zero or one by this gathers their low bits in the top byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    let mut bytes = [0_u8; 64];
    bytes.iter_mut().zip(values).for_each(|(byte, &value)| *byte = u8::from(passes(value)));
    let eights = bytes.as_chunks().0.iter();
    let eights = eights.map(|&eight| u64::from_le_bytes(eight).wrapping_mul(GATHER) >> 56);
    eights.enumerate().fold(0_u64, |word, (nth, byte)| word | byte << (8 * nth)).to_le()
}

/// The first index of the range that is not `before`, or its end, by binary search.
pub(crate) fn bisect(range: Range<usize>, before: impl Fn(usize) -> bool) -> usize {
    let Range { start: mut low, end: mut high } = range;
    while low < high {
        let middle = low.midpoint(high);
        if before(middle) { low = middle + 1 } else { high = middle }
    }
    low
}

/// The values of `column` in `rows` rows that were written before the column was added.
pub(crate) fn missing_values(column: &Column, rows: usize) -> crate::Result<ArrayRef> {
    let one = array_of(column.column_type, [&column.missing])?;
    Ok(take(&one, &UInt32Array::from_value(0, rows)))
}

/// What each of those values adds to [`decoded_bytes`].
pub(crate) fn missing_value_bytes(column: &Column) -> usize {
    let fixed = column.column_type.arrow().primitive_width().unwrap_or(VIEW_BYTES);
    fixed + column.missing.heap_bytes()
}

/// The same as [`decoded_bytes`], or more if a few views keep the texts of a whole block in memory.
pub(crate) fn pinned_bytes(array: &dyn Array) -> usize {
    let buffers = match Native::of(array) {
        Native::Text(texts) => texts.data_buffers(),
        Native::Bytes(values) => values.data_buffers(),
        _ => return decoded_bytes(array),
    };
    decoded_bytes(array).max(buffers.iter().map(|buffer| buffer.len()).sum())
}

/// The size of the array's own values. Arrow's measure would count all of any buffer that the array
/// shares with others.
pub(crate) fn decoded_bytes(array: &dyn Array) -> usize {
    match array.data_type() {
        DataType::Utf8View => {
            array.len() * VIEW_BYTES + array.as_string_view().total_buffer_bytes_used()
        }
        DataType::BinaryView => {
            array.len() * VIEW_BYTES + array.as_binary_view().total_buffer_bytes_used()
        }
        other => array.len() * other.primitive_width().unwrap_or(1),
    }
}

/// What each of the `rows` of some arrays adds to their [`decoded_bytes`].
pub(crate) fn decoded_bytes_by_row(arrays: &[ArrayRef], rows: usize) -> Vec<usize> {
    const MAX_INLINE_BYTES: usize = 12;
    let width = |array: &ArrayRef| match array.data_type() {
        DataType::Utf8View | DataType::BinaryView => VIEW_BYTES,
        other => other.primitive_width().unwrap_or(1),
    };
    let mut bytes = vec![arrays.iter().map(width).sum(); rows];
    for array in arrays {
        let views = match array.data_type() {
            DataType::Utf8View => array.as_string_view().views(),
            DataType::BinaryView => array.as_binary_view().views(),
            _ => continue,
        };
        for (bytes, &view) in bytes.iter_mut().zip(views) {
            let length = view as u32 as usize;
            *bytes += if length > MAX_INLINE_BYTES { length } else { 0 };
        }
    }
    bytes
}

/// An estimate of what this row will add to [`decoded_bytes`] once it is in arrays.
pub(crate) fn row_bytes(row: &[Value]) -> usize {
    let bytes = |value: &Value| match value {
        Value::Text(text) => 16 + text.len(),
        Value::Bytes(bytes) => 16 + bytes.len(),
        _ => 8,
    };
    row.iter().map(bytes).sum()
}

/// Refuses values that arrays of these types could not hold. This has to be found out before a
/// write is logged, because applying a change cannot fail.
pub(crate) fn check_types(
    values: &[Value],
    types: impl ExactSizeIterator<Item = ColumnType>,
) -> crate::Result<()> {
    use ColumnType::*;
    if values.len() != types.len() {
        return Err(ValueError::WrongWidth { found: values.len(), expected: types.len() }.into());
    }
    let fits = |value: &Value, column_type: ColumnType| match (value, column_type) {
        (Value::Integer(integer), Int16) => i16::try_from(*integer).is_ok(),
        (Value::Integer(integer), Int32 | Date) => i32::try_from(*integer).is_ok(),
        (Value::Numeric(unscaled), Numeric { precision, .. }) => 10_u128
            .checked_pow(precision.into())
            .is_none_or(|limit| unscaled.unsigned_abs() < limit),
        (Value::Null, _)
        | (Value::Integer(_), Int64 | Time | Timestamp | TimestampTz)
        | (Value::Boolean(_), Boolean)
        | (Value::Float(_), Float32 | Float64)
        | (Value::Text(_), Text)
        | (Value::Bytes(_), Bytes)
        | (Value::Interval(_), Interval) => true,
        _ => false,
    };
    match values.iter().zip(types).find(|(value, column_type)| !fits(value, *column_type)) {
        Some((value, column_type)) => {
            Err(ValueError::WrongType { value: value.clone(), column_type }.into())
        }
        None => Ok(()),
    }
}

/// The shape with only the columns at some positions, and those of its key and its order.
pub(crate) fn narrowed(shape: &TableShape, is_wanted: impl Fn(usize) -> bool) -> TableShape {
    let is_kept = |at: &usize| is_wanted(*at) || shape.key.contains(at) || shape.order.contains(at);
    let kept = Vec::from_iter((0..shape.columns.len()).filter(is_kept));
    let moved = |positions: &[usize]| {
        positions.iter().map(|old| kept.partition_point(|other| other < old)).collect()
    };
    TableShape {
        columns: kept.iter().map(|&at| shape.columns[at].clone()).collect(),
        key: moved(&shape.key),
        distribution: moved(&shape.distribution),
        order: moved(&shape.order),
        ..*shape
    }
}
