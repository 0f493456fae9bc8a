//! The lightweight encodings in which a block of a column is stored, cached and scanned.
//!
//! | type | encoding |
//! | --- | --- |
//! | booleans, integers, dates, times, decimals that fit 64 bits | [`Integers`] |
//! | floats | integers, after [scaling](floats) |
//! | wider decimals, intervals | two lists of integers |
//! | text, bytes | a dictionary, FSST or LZ4: see [`strings`] |
//!
//! Each block chooses for itself, from its own values. Once it has been read, any row of it can be
//! had without decoding the others, so a read by key costs no more than it would from an array. A
//! scan tests the narrow values, and widens only the rows that it returns.
//!
//! # Invariants
//!
//! - Every bit of every value that is not null comes back.
//! - A null has the integer or the code of another row, so it breaks no run and widens no range.
//! - No bytes make a decoder panic, or allocate more than a fixed multiple of them and of the rows.
//!
//! `journal/segment-encodings.md` has the formats that were tried.

mod dictionary;
mod floats;
pub mod fuzzing;
mod gather;
mod input;
mod integers;
mod packed;
mod packing;
mod strings;
#[cfg(test)]
mod tests;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, PrimitiveArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type,
    Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use understudy_rows::{ColumnType, Value};

use floats::Divisor;
pub(crate) use gather::gather;
pub(crate) use input::Input;
pub use integers::Integers;
pub(crate) use integers::repeat;
pub use packed::{Lanes, Packed};
use strings::Compressed;
pub(crate) use writer::ColumnWriter;

use crate::Result;
use crate::column::{bits, stored_value, take};
use crate::store::{DecodeResult, Decoded};

/// The most rows that a block, or a page of an index, may have.
pub(crate) const MAX_ROWS: usize = 1 << 15;

/// One column of one block.
pub struct StoredColumn {
    column_type: ColumnType,
    rows: usize,
    nulls: Option<NullBuffer>,
    shape: Shape,
    /// The size of the piece that it was read from, if it refers to that.
    pinned_bytes: usize,
}

/// The form in which a [`StoredColumn`] holds its values.
pub enum Shape {
    /// An array: rows that are not yet in a segment, a Parquet segment, or expanded text.
    Plain(ArrayRef),
    /// Booleans, integers, dates, times, or decimals without their scale.
    Integers(Integers),
    /// Text or bytes that repeat.
    Dictionary {
        /// For each row, null or not, an index into `values`.
        codes: Integers,
        /// They are distinct, in order of appearance, and none is null.
        values: ArrayRef,
    },
    /// Text or bytes that do not.
    Compressed(Box<Compressed>),
    /// Floating-point numbers.
    Floats(Divisor, Integers),
    /// The low and the high halves of values of 128 bits.
    Halves(Box<[Integers; 2]>),
}

/// Some rows of a block, in ascending order.
#[derive(Clone)]
enum Rows<'a> {
    Range(Range<usize>),
    Listed(&'a [u32]),
}

impl Rows<'_> {
    fn of<T: Copy>(&self, integers: &Integers, convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        match self {
            Rows::Range(rows) => integers.map(rows.clone(), convert),
            Rows::Listed(rows) => integers.take(rows, convert),
        }
    }
}

#[expect(clippy::len_without_is_empty, reason = "no block is empty")]
impl StoredColumn {
    pub(crate) fn plain(column_type: ColumnType, array: ArrayRef) -> StoredColumn {
        let (rows, nulls) = (array.len(), array.nulls().cloned());
        StoredColumn { column_type, rows, nulls, shape: Shape::Plain(array), pinned_bytes: 0 }
    }

    /// Reads what a [`ColumnWriter`] wrote. It unpacks only what cannot be used in place.
    pub(crate) fn read(
        input: &mut Input,
        column_type: ColumnType,
        rows: usize,
    ) -> DecodeResult<StoredColumn> {
        if rows > MAX_ROWS {
            return Err("a block has too many rows".into());
        }
        let nulls = match input.count(1)? {
            0 => None,
            _ => Some(NullBuffer::new(Integers::read(input, rows)?.between(0..rows, 1, 1))),
        };
        let shape = match column_type {
            ColumnType::Text | ColumnType::Bytes => {
                strings::read(input, column_type, rows, nulls.as_ref())?
            }
            ColumnType::Float32 | ColumnType::Float64 => {
                Shape::Floats(Divisor::read(input)?, Integers::read(input, rows)?)
            }
            ColumnType::Numeric { .. } | ColumnType::Interval => {
                let low = Integers::read(input, rows)?;
                match input.count(1)? == 1 || column_type == ColumnType::Interval {
                    true => Shape::Halves(Box::new([low, Integers::read(input, rows)?])),
                    false => Shape::Integers(low),
                }
            }
            _ => Shape::Integers(Integers::read(input, rows)?),
        };
        Ok(StoredColumn { column_type, rows, nulls, shape, pinned_bytes: input.pinned_bytes() })
    }

    /// How many rows it has.
    pub fn len(&self) -> usize {
        self.rows
    }

    /// The type of its values.
    pub fn column_type(&self) -> ColumnType {
        self.column_type
    }

    /// Which rows are null. Their slots in the [`shape`](Self::shape) mean nothing.
    pub fn nulls(&self) -> Option<&NullBuffer> {
        self.nulls.as_ref()
    }

    /// Its values as they are held.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Decodes consecutive rows.
    pub fn slice(&self, rows: Range<usize>) -> Result<ArrayRef> {
        self.decode(Rows::Range(rows))
    }

    /// Decodes some rows, which must be in ascending order.
    pub fn take(&self, rows: &[u32]) -> Result<ArrayRef> {
        debug_assert!(rows.is_sorted());
        self.decode(Rows::Listed(rows))
    }

    /// Decodes one row.
    pub fn value(&self, row: usize) -> Result<Value> {
        Ok(match (&self.shape, self.column_type) {
            _ if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => Value::Null,
            (Shape::Plain(array), _) => stored_value(array, row),
            (Shape::Dictionary { codes, values }, _) => stored_value(values, codes.get(row) as _),
            (Shape::Integers(it), ColumnType::Boolean) => Value::Boolean(it.get(row) != 0),
            (Shape::Integers(it), ColumnType::Numeric { .. }) => Value::Numeric(it.get(row).into()),
            (Shape::Integers(it), _) => Value::Integer(it.get(row)),
            _ => stored_value(&self.slice(row..row + 1)?, 0),
        })
    }

    /// Whether so much time has gone on expanding it that the cache should hold it expanded.
    pub(crate) fn is_worth_expanding(&self) -> bool {
        matches!(&self.shape, Shape::Compressed(texts) if texts.is_popular())
    }

    fn nulls_of(&self, rows: &Rows<'_>) -> Option<NullBuffer> {
        let all = self.nulls.as_ref()?;
        let nulls = match rows {
            Rows::Range(rows) => all.slice(rows.start, rows.len()),
            Rows::Listed(rows) => {
                BooleanBuffer::collect_bool(rows.len(), |nth| all.is_valid(rows[nth] as _)).into()
            }
        };
        (nulls.null_count() > 0).then_some(nulls)
    }

    fn decode(&self, rows: Rows<'_>) -> Result<ArrayRef> {
        let (column_type, nulls) = (self.column_type, || self.nulls_of(&rows));
        Ok(match (&self.shape, rows.clone()) {
            (Shape::Plain(array), Rows::Range(rows)) if rows.len() == self.rows => array.clone(),
            (Shape::Plain(array), Rows::Range(rows)) => array.slice(rows.start, rows.len()),
            (Shape::Plain(array), Rows::Listed(rows)) => take(array, &rows.to_vec().into()),
            (Shape::Integers(integers), _) => widen(column_type, (integers, &rows), nulls()),
            (Shape::Dictionary { codes, values }, _) => {
                take(values, &UInt32Array::new(rows.of(codes, |it| it as u32).into(), nulls()))
            }
            (Shape::Compressed(it), Rows::Range(rows)) => it.slice(column_type, rows, nulls())?,
            (Shape::Compressed(_), Rows::Listed(rows @ &[first, .., last]))
                if !Compressed::is_sparse(rows.len(), (last - first) as usize) =>
            {
                let within = UInt32Array::from_iter_values(rows.iter().map(|row| row - first));
                take(&self.slice(first as usize..last as usize + 1)?, &within)
            }
            (Shape::Compressed(it), Rows::Listed(rows)) => it.take(column_type, rows, nulls())?,
            (&Shape::Floats(by, ref it), _) if column_type == ColumnType::Float32 => {
                primitive::<Float32Type>(column_type, rows.of(it, move |it| by.apply(it)), nulls())
            }
            (&Shape::Floats(by, ref it), _) => {
                primitive::<Float64Type>(column_type, rows.of(it, move |it| by.apply(it)), nulls())
            }
            (Shape::Halves(halves), _) => {
                let [low, high] = halves.each_ref().map(|half| rows.of(half, |it| it));
                join_halves(column_type, low.into_iter().zip(high), nulls())
            }
        })
    }
}

impl Decoded for StoredColumn {
    fn memory_bytes(&self) -> usize {
        let of_shape = match &self.shape {
            Shape::Plain(array) => array.get_array_memory_size(),
            Shape::Integers(integers) | Shape::Floats(_, integers) => integers.heap_bytes(),
            Shape::Dictionary { codes, values } => {
                codes.heap_bytes() + values.get_array_memory_size()
            }
            Shape::Compressed(texts) => texts.heap_bytes(),
            Shape::Halves(it) => size_of_val(&**it) + it[0].heap_bytes() + it[1].heap_bytes(),
        };
        let of_nulls = self.nulls.as_ref().map_or(0, |nulls| nulls.buffer().len());
        size_of::<StoredColumn>() + self.pinned_bytes + of_shape + of_nulls
    }
}

/// Some integers that can be converted to any type on their way into an array.
pub(crate) trait Narrow {
    fn convert<T: Copy>(self, convert: impl Fn(i64) -> T + Copy) -> Vec<T>;
}

impl Narrow for (&Integers, &Rows<'_>) {
    fn convert<T: Copy>(self, convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        self.1.of(self.0, convert)
    }
}

impl Narrow for Vec<i64> {
    fn convert<T: Copy>(self, convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        self.into_iter().map(convert).collect()
    }
}

/// An array of a type that is stored as [`Shape::Integers`].
pub(crate) fn widen(to: ColumnType, values: impl Narrow, nulls: Option<NullBuffer>) -> ArrayRef {
    let (to_32, to_64) = (|value| value as i32, |value| value);
    match to {
        ColumnType::Boolean => {
            Arc::new(BooleanArray::new(bits(&values.convert(|it| it != 0), |it| it), nulls))
        }
        ColumnType::Int16 => primitive::<Int16Type>(to, values.convert(|it| it as i16), nulls),
        ColumnType::Int32 => primitive::<Int32Type>(to, values.convert(to_32), nulls),
        ColumnType::Date => primitive::<Date32Type>(to, values.convert(to_32), nulls),
        ColumnType::Int64 => primitive::<Int64Type>(to, values.convert(to_64), nulls),
        ColumnType::Time => primitive::<Time64MicrosecondType>(to, values.convert(to_64), nulls),
        ColumnType::Timestamp | ColumnType::TimestampTz => {
            primitive::<TimestampMicrosecondType>(to, values.convert(to_64), nulls)
        }
        ColumnType::Numeric { .. } => {
            primitive::<Decimal128Type>(to, values.convert(i128::from), nulls)
        }
        other => unreachable!("{other:?} is not stored as integers"),
    }
}

fn join_halves(
    to: ColumnType,
    halves: impl Iterator<Item = (i64, i64)>,
    nulls: Option<NullBuffer>,
) -> ArrayRef {
    if to == ColumnType::Interval {
        let span = |(low, high)| IntervalMonthDayNano::new((high >> 32) as i32, high as i32, low);
        return primitive::<IntervalMonthDayNanoType>(to, halves.map(span).collect(), nulls);
    }
    let decimal = |(low, high)| i128::from(high) << 64 | i128::from(low as u64);
    primitive::<Decimal128Type>(to, halves.map(decimal).collect(), nulls)
}

fn primitive<T: ArrowPrimitiveType>(
    column_type: ColumnType,
    values: Vec<T::Native>,
    nulls: Option<NullBuffer>,
) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(column_type.arrow()))
}

/// Gives each null the value of the row before it, or of the first row that has one.
fn without_nulls<T: Copy + Default>(mut values: Vec<T>, nulls: Option<&NullBuffer>) -> Vec<T> {
    if let Some(nulls) = nulls {
        let mut last = nulls.valid_indices().next().map(|row| values[row]).unwrap_or_default();
        for (value, is_valid) in values.iter_mut().zip(nulls) {
            last = if is_valid { *value } else { last };
            *value = last;
        }
    }
    values
}
