//! A column of [short](Short) numerics between two steps of a computation.
//!
//! Encoding the held form takes several times as long as a sum or a product does. Here a value is
//! one integer instead, with its scale in the lowest bits. Each operation gives exactly what
//! [`Numeric`] would for every row. It gives `None` if any row would fail or would not fit, and the
//! caller then goes row by row.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Int16Type, Int32Type, Int64Type,
};

use crate::numeric::quotient_scale;
use crate::numeric_short::{Rounding, Short};
use crate::{Numeric, NumericColumn};

const SCALE_BITS: u32 = 6;

#[inline(always)]
fn pack(Short { unscaled, scale }: Short) -> Option<i128> {
    let packed = unscaled << SCALE_BITS | i128::from(scale);
    (packed >> SCALE_BITS == unscaled).then_some(packed)
}

#[inline(always)]
fn unpack(packed: i128) -> Short {
    Short { unscaled: packed >> SCALE_BITS, scale: packed as u32 & ((1 << SCALE_BITS) - 1) }
}

/// A value for each row, or one constant for all. What lies beneath a null is some valid number.
pub struct NumericBatch {
    values: Vec<i128>,
    nulls: Option<NullBuffer>,
}

/// Only a row that is null may be without a result.
#[inline(always)]
fn each<T: Default + Clone>(
    rows: usize,
    nulls: Option<&NullBuffer>,
    compute: impl Fn(usize) -> Option<T>,
) -> Option<Vec<T>> {
    let mut results = vec![T::default(); rows];
    for (row, slot) in results.iter_mut().enumerate() {
        match compute(row) {
            Some(result) => *slot = result,
            None => nulls?.is_null(row).then_some(())?,
        }
    }
    Some(results)
}

impl NumericBatch {
    /// The type of [`into_packed`](Self::into_packed), which no SQL type has.
    pub const PACKED: DataType = DataType::Decimal128(38, i8::MIN);

    #[inline(always)]
    fn new(
        rows: usize,
        nulls: Option<NullBuffer>,
        value: impl Fn(usize) -> Option<Short>,
    ) -> Option<NumericBatch> {
        let values = each(
            rows,
            nulls.as_ref(),
            #[inline(always)]
            |row| pack(value(row)?),
        )?;
        Some(NumericBatch { values, nulls })
    }

    /// From exact numbers of any type. An array of one value that is not null may be a constant.
    pub fn of(array: &ArrayRef) -> Option<NumericBatch> {
        fn fixed<T>(array: &ArrayRef, scale: u32) -> Option<NumericBatch>
        where
            T: ArrowPrimitiveType<Native: Into<i128>>,
        {
            let (values, nulls) = (&array.as_primitive::<T>().values()[..], array.nulls().cloned());
            NumericBatch::new(values.len(), nulls, |row| Short::new(values[row].into(), scale))
        }
        match *array.data_type() {
            DataType::Int16 => fixed::<Int16Type>(array, 0),
            DataType::Int32 => fixed::<Int32Type>(array, 0),
            DataType::Int64 => fixed::<Int64Type>(array, 0),
            DataType::Decimal128(_, scale) => {
                fixed::<Decimal128Type>(array, scale.try_into().ok()?)
            }
            _ => {
                let held = array.as_binary_view_opt()?;
                NumericBatch::new(
                    held.len(),
                    held.nulls().cloned(),
                    #[inline(always)]
                    |row| Short::at(held, row),
                )
            }
        }
    }

    #[inline(always)]
    fn map(&self, operation: impl Fn(Short) -> Option<Short>) -> Option<NumericBatch> {
        let NumericBatch { values, nulls } = self;
        NumericBatch::new(
            values.len(),
            nulls.clone(),
            #[inline(always)]
            |row| operation(unpack(values[row])),
        )
    }

    #[inline(always)]
    fn zip<T: Default + Clone>(
        &self,
        other: &NumericBatch,
        operation: impl Fn(Short, Short) -> Option<T>,
    ) -> Option<(Vec<T>, Option<NullBuffer>)> {
        let (ours, theirs) = (&self.values[..], &other.values[..]);
        let at = |values: &[i128], row: usize| unpack(values[row.min(values.len() - 1)]);
        let nulls = NullBuffer::union(self.nulls.as_ref(), other.nulls.as_ref());
        let rows = ours.len().max(theirs.len());
        let results = each(
            rows,
            nulls.as_ref(),
            #[inline(always)]
            |row| operation(at(ours, row), at(theirs, row)),
        )?;
        Some((results, nulls))
    }

    #[inline(always)]
    fn combine(
        &self,
        other: &NumericBatch,
        operation: impl Fn(Short, Short) -> Option<Short>,
    ) -> Option<NumericBatch> {
        let (values, nulls) = self.zip(
            other,
            #[inline(always)]
            |left, right| pack(operation(left, right)?),
        )?;
        Some(NumericBatch { values, nulls })
    }

    pub fn plus(&self, other: &NumericBatch) -> Option<NumericBatch> {
        self.combine(other, Short::plus)
    }

    pub fn minus(&self, other: &NumericBatch) -> Option<NumericBatch> {
        self.combine(
            other,
            #[inline(always)]
            |left, right| left.plus(Short { unscaled: -right.unscaled, ..right }),
        )
    }

    pub fn times(&self, other: &NumericBatch) -> Option<NumericBatch> {
        self.combine(other, Short::times)
    }

    pub fn divide(&self, other: &NumericBatch) -> Option<NumericBatch> {
        self.combine(
            other,
            #[inline(always)]
            |left, right| {
                let least = left.scale.max(right.scale);
                let scale = quotient_scale(left.leading_group(), right.leading_group(), least);
                (right.unscaled != 0).then_some(())?;
                left.divide_to(right, scale, Rounding::HalfAwayFromZero)
            },
        )
    }

    pub fn negate(&self) -> Option<NumericBatch> {
        self.map(|value| Some(Short { unscaled: -value.unscaled, ..value }))
    }

    pub fn abs(&self) -> Option<NumericBatch> {
        self.map(|value| Some(Short { unscaled: value.unscaled.abs(), ..value }))
    }

    pub fn rescale(&self, scale: u32, rounding: Rounding) -> Option<NumericBatch> {
        self.map(
            #[inline(always)]
            |value| value.rescale(scale, rounding),
        )
    }

    /// For each row, whether the order of the two values is among those that `holds` accepts.
    pub fn compare(&self, other: &NumericBatch, holds: fn(Ordering) -> bool) -> Option<ArrayRef> {
        let verdicts = [Ordering::Less, Ordering::Equal, Ordering::Greater].map(holds);
        let (passing, nulls) = self.zip(
            other,
            #[inline(always)]
            |left, right| {
                let (left, right, _) = left.aligned(right)?;
                Some(verdicts[(left.cmp(&right) as i8 + 1) as usize])
            },
        )?;
        let passing = BooleanBuffer::collect_bool(passing.len(), |row| passing[row]);
        Some(Arc::new(BooleanArray::new(passing, nulls)))
    }

    pub fn into_held(self) -> ArrayRef {
        let mut column = NumericColumn::with_capacity(self.values.len());
        for (row, &packed) in self.values.iter().enumerate() {
            let is_present = self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            column.push(is_present.then_some(&NumericBatch::unpacked(packed)));
        }
        Arc::new(column.finish())
    }

    /// For a reader that takes each value through [`unpacked`](Self::unpacked).
    pub fn into_packed(self) -> ArrayRef {
        let array = Decimal128Array::new(self.values.into(), self.nulls);
        Arc::new(array.with_data_type(NumericBatch::PACKED))
    }

    #[inline(always)]
    pub fn unpacked(packed: i128) -> Numeric {
        Numeric::Short(unpack(packed))
    }
}
