//! A column of [short](Short) numerics between two steps of a computation.
//!
//! Encoding the held form takes several times as long as a sum or a product does. Here a value is
//! one integer instead, with its scale in the lowest bits. Each operation gives exactly what
//! [`Numeric`] would for every row. It gives `None` if any row would fail or would not fit, and the
//! caller then goes row by row. Each is quicker for as long as the values are [uniform](Uniform).

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Int16Type, Int32Type, Int64Type,
};

use crate::numeric::quotient_scale;
use crate::numeric_short::{Rounding, Short};
use crate::numeric_uniform::Uniform;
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
    values: Values,
    nulls: Option<NullBuffer>,
}

enum Values {
    Uniform(Uniform),
    Packed(Vec<i128>),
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
        Some(NumericBatch { values: Values::Packed(values), nulls })
    }

    /// From exact numbers of any type. An array of one value that is not null may be a constant.
    pub fn of(array: &ArrayRef) -> Option<NumericBatch> {
        fn fixed<T>(array: &ArrayRef, scale: u32) -> Option<NumericBatch>
        where
            T: ArrowPrimitiveType<Native: Into<i128>>,
        {
            let (values, nulls) = (&array.as_primitive::<T>().values()[..], array.nulls().cloned());
            match Uniform::of(values.len(), scale, |row| Some(values[row].into())) {
                Some(all) => Some(NumericBatch { values: Values::Uniform(all), nulls }),
                None => NumericBatch::new(values.len(), nulls, |row| {
                    Short::new(values[row].into(), scale)
                }),
            }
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
                let first = (0..held.len()).find(|&row| held.is_valid(row));
                let scale = first.map_or(Some(0), |row| Some(Short::at(held, row)?.scale))?;
                if let Some(all) = Uniform::of(
                    held.len(),
                    scale,
                    #[inline(always)]
                    |row| match Short::at(held, row) {
                        Some(value) if value.scale == scale => Some(value.unscaled),
                        _ => held.is_null(row).then_some(0),
                    },
                ) {
                    let nulls = held.nulls().cloned();
                    return Some(NumericBatch { values: Values::Uniform(all), nulls });
                }
                NumericBatch::new(
                    held.len(),
                    held.nulls().cloned(),
                    #[inline(always)]
                    |row| Short::at(held, row),
                )
            }
        }
    }

    fn packed(&self) -> Cow<'_, [i128]> {
        match &self.values {
            Values::Packed(values) => values.into(),
            Values::Uniform(Uniform { unscaled, scale, .. }) => unscaled
                .iter()
                .map(|&it| i128::from(it) << SCALE_BITS | i128::from(*scale))
                .collect(),
        }
    }

    fn if_uniform(
        &self,
        other: &NumericBatch,
        operation: impl FnOnce(&Uniform, &Uniform) -> Option<Uniform>,
    ) -> Option<NumericBatch> {
        let (Values::Uniform(ours), Values::Uniform(theirs)) = (&self.values, &other.values) else {
            return None;
        };
        let nulls = NullBuffer::union(self.nulls.as_ref(), other.nulls.as_ref());
        Some(NumericBatch { values: Values::Uniform(operation(ours, theirs)?), nulls })
    }

    #[inline(always)]
    fn map(
        &self,
        uniformly: impl FnOnce(&Uniform) -> Option<Uniform>,
        operation: impl Fn(Short) -> Option<Short>,
    ) -> Option<NumericBatch> {
        if let Some(results) = self.if_uniform(self, |all, _| uniformly(all)) {
            return Some(results);
        }
        let (values, nulls) = (&*self.packed(), &self.nulls);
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
        let (ours, theirs) = (&*self.packed(), &*other.packed());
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
        Some(NumericBatch { values: Values::Packed(values), nulls })
    }

    pub fn plus(&self, other: &NumericBatch) -> Option<NumericBatch> {
        self.if_uniform(other, |left, right| left.plus(right, 1))
            .or_else(|| self.combine(other, Short::plus))
    }

    pub fn minus(&self, other: &NumericBatch) -> Option<NumericBatch> {
        self.if_uniform(other, |left, right| left.plus(right, -1))
            .or_else(|| self.plus(&other.negate()?))
    }

    pub fn times(&self, other: &NumericBatch) -> Option<NumericBatch> {
        self.if_uniform(other, Uniform::times).or_else(|| self.combine(other, Short::times))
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
        self.map(
            |all| Some(all.map(|it| -it)),
            |value| Some(Short { unscaled: -value.unscaled, ..value }),
        )
    }

    pub fn abs(&self) -> Option<NumericBatch> {
        self.map(
            |all| Some(all.map(i64::abs)),
            |value| Some(Short { unscaled: value.unscaled.abs(), ..value }),
        )
    }

    pub fn rescale(&self, scale: u32, rounding: Rounding) -> Option<NumericBatch> {
        self.map(
            |all| all.rescale(scale, rounding),
            #[inline(always)]
            |value| value.rescale(scale, rounding),
        )
    }

    /// For each row, whether the order of the two values is among those that `holds` accepts.
    pub fn compare(&self, other: &NumericBatch, holds: fn(Ordering) -> bool) -> Option<ArrayRef> {
        let verdicts = [Ordering::Less, Ordering::Equal, Ordering::Greater].map(holds);
        if let Some(NumericBatch { values: Values::Uniform(Uniform { unscaled, .. }), nulls }) =
            self.if_uniform(other, |left, right| left.plus(right, -1))
        {
            let passes = |row: usize| verdicts[(unscaled[row].signum() + 1) as usize];
            let passing = BooleanBuffer::collect_bool(unscaled.len(), passes);
            return Some(Arc::new(BooleanArray::new(passing, nulls)));
        }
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
        let values = self.packed();
        let mut column = NumericColumn::with_capacity(values.len());
        for (row, &packed) in values.iter().enumerate() {
            let is_present = self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            column.push(is_present.then_some(&NumericBatch::unpacked(packed)));
        }
        Arc::new(column.finish())
    }

    /// For a reader that takes each value through [`unpacked`](Self::unpacked).
    pub fn into_packed(self) -> ArrayRef {
        let array = Decimal128Array::new(self.packed().into_owned().into(), self.nulls);
        Arc::new(array.with_data_type(NumericBatch::PACKED))
    }

    #[inline(always)]
    pub fn unpacked(packed: i128) -> Numeric {
        Numeric::Short(unpack(packed))
    }
}
