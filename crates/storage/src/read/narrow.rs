//! Exact numbers and dates in 64 bits, whatever the width of their type.

use std::iter::Sum;
use std::ops::{BitAnd, Not, Range};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Int64Type};
use fearless_simd::{Level, dispatch};
use understudy_rows::ColumnType;

use super::{Chosen, Codes};
use crate::column::Native;
use crate::encoding::{Integers, Lanes, widen};
use crate::vectors::{vectorized, with_vectors};

/// An integer, a date, or a decimal without its scale, for each of some rows.
#[derive(Clone, Debug)]
pub struct Narrow {
    /// That of a null means nothing.
    pub values: ScalarBuffer<i64>,
    /// Which rows are null.
    pub nulls: Option<NullBuffer>,
    /// No value that is not null lies below the first or above the second.
    pub bounds: [i64; 2],
    /// The type that they stand for.
    pub data_type: DataType,
}

pub(super) fn narrow_type(data_type: &DataType) -> Option<ColumnType> {
    Some(match *data_type {
        DataType::Int16 => ColumnType::Int16,
        DataType::Int32 => ColumnType::Int32,
        DataType::Int64 => ColumnType::Int64,
        DataType::Date32 => ColumnType::Date,
        DataType::Decimal128(precision, scale) => ColumnType::Numeric { precision, scale },
        _ => return None,
    })
}

impl Narrow {
    /// Gives `None` if the array has another type, or a decimal that needs more bits.
    pub fn of(array: &ArrayRef) -> Option<Narrow> {
        let data_type = array.data_type().clone();
        narrow_type(&data_type)?;
        let values = match Native::of(array) {
            Native::I16(values) => vectorized(values.iter().map(|&it| it.into())).into(),
            Native::I32(values) => vectorized(values.iter().map(|&it| it.into())).into(),
            Native::I128(values) => {
                let fits = |all, &value: &i128| all & (i128::from(value as i64) == value);
                values.iter().fold(true, fits).then_some(())?;
                vectorized(values.iter().map(|&value| value as i64)).into()
            }
            _ => array.as_primitive::<Int64Type>().values().clone(),
        };
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        Some(Narrow { bounds: bounds_of(&values, nulls.as_ref()), values, nulls, data_type })
    }

    /// Those of some of the rows.
    pub fn narrowed(&self, to: &Chosen) -> Narrow {
        let (values, nulls) = (to.pick(&self.values).into(), pick_nulls(self.nulls.as_ref(), to));
        Narrow { values, nulls, bounds: self.bounds, data_type: self.data_type.clone() }
    }

    /// Widens them to their type.
    pub fn into_array(self) -> ArrayRef {
        let column_type = narrow_type(&self.data_type).expect("only such types are narrowed");
        widen(column_type, Vec::from(self.values), self.nulls)
    }
}

pub(super) fn bounds_of(values: &[i64], nulls: Option<&NullBuffer>) -> [i64; 2] {
    let widen = |[least, greatest]: [i64; 2], value: i64| [least.min(value), greatest.max(value)];
    let [least, greatest] = match nulls {
        Some(valid) => {
            valid.valid_indices().map(|row| values[row]).fold([i64::MAX, i64::MIN], widen)
        }
        None => with_vectors(|| values.iter().copied().fold([i64::MAX, i64::MIN], widen)),
    };
    if least <= greatest { [least, greatest] } else { [0, 0] }
}

pub(super) fn pick_nulls(all: Option<&NullBuffer>, chosen: &Chosen) -> Option<NullBuffer> {
    let valid: ArrayRef = Arc::new(BooleanArray::new(all?.inner().clone(), None));
    let nulls = NullBuffer::new(chosen.pick_array(&valid).as_boolean().values().clone());
    (nulls.null_count() > 0).then_some(nulls)
}

/// Adds each run of the chosen values to the total that its code names, if their distances from the
/// least fit 16 or 32 bits.
pub(super) fn add_runs(
    all: &Integers,
    [least, greatest]: [i64; 2],
    chosen: &Chosen,
    runs: &Codes,
    totals: &mut [i128],
) -> Option<()> {
    let ends = runs.ends.as_deref()?;
    if let [code] = runs.codes[..]
        && let Some(sum) = sum(all, chosen)
    {
        totals[code as usize] += sum;
        return Some(());
    }
    let above = move |value: i64| value.wrapping_sub(least);
    let add = |((rows, code), above): ((Range<usize>, u32), u64)| {
        totals[code as usize] += i128::from(least) * rows.len() as i128 + i128::from(above);
    };
    // A block has too few rows for these sums to overflow.
    if u16::try_from(greatest.abs_diff(least)).is_ok() {
        let sums: Vec<u32> = sums_of_runs(&chosen.unpack(all, move |it| above(it) as u16), ends);
        runs.runs().zip(sums.into_iter().map(u64::from)).for_each(add);
    } else {
        u32::try_from(greatest.abs_diff(least)).ok()?;
        let sums: Vec<u64> = sums_of_runs(&chosen.unpack(all, move |it| above(it) as u32), ends);
        runs.runs().zip(sums).for_each(add);
    }
    Some(())
}

/// The sum of each run of `values`, which must fit `S`.
///
/// A loop over a short run would end at a point that cannot be predicted. So a fixed number of
/// values are added instead, after a mask has cleared those that lie past the run's end.
pub fn sums_of_runs<T, S>(values: &[T], ends: &[u32]) -> Vec<S>
where
    T: Copy + Default + Not<Output = T> + BitAnd<Output = T> + Into<S>,
    S: Copy + Default + Sum,
{
    const WINDOW: usize = 32;
    let (mut sums, mut masks) = (vec![S::default(); ends.len()], [T::default(); 2 * WINDOW]);
    masks[..WINDOW].fill(!T::default());
    dispatch!(Level::new(), _ => {
        let mut start = 0;
        for (sum, &end) in sums.iter_mut().zip(ends) {
            let (rest, rows) = (&values[start..], end as usize - start);
            *sum = match rest.first_chunk::<WINDOW>().filter(|_| rows <= WINDOW) {
                Some(window) => {
                    let pairs = window.iter().zip(&masks[WINDOW - rows..][..WINDOW]);
                    pairs.map(|(&value, &mask)| (value & mask).into()).sum()
                }
                None => rest[..rows].iter().map(|&value| value.into()).sum(),
            };
            start = end as usize;
        }
    });
    sums
}

/// The sum of the chosen values, if it can be had from their packed offsets.
fn sum(all: &Integers, chosen: &Chosen) -> Option<i128> {
    let Integers::Packed { base, step, offsets } = all else { return None };
    let (gaps, span, mut total) = (chosen.gaps()?, chosen.span(), 0_u128);
    // There are at most 1,024 at a time, so none of these sums can overflow.
    offsets.for_each(span.clone(), |lanes| {
        total += match lanes {
            Lanes::U8(it) => with_vectors(|| it.iter().map(|&n| u32::from(n)).sum::<u32>()).into(),
            Lanes::U16(it) => with_vectors(|| it.iter().map(|&n| u32::from(n)).sum::<u32>()).into(),
            Lanes::U32(it) => with_vectors(|| it.iter().map(|&n| u64::from(n)).sum::<u64>()).into(),
            Lanes::U64(it) => it.iter().map(|&n| u128::from(n)).sum::<u128>(),
        }
    });
    let of_gaps: i128 = gaps.unpack(all, i128::from).iter().sum();
    Some(i128::from(*base) * span.len() as i128 + (total * u128::from(*step)) as i128 - of_gaps)
}
