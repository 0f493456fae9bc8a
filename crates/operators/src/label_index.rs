//! An array from the integer keys of a small table to their *labels*.
//!
//! A label is a combination of values in those of the table's other columns that a join wants.
//! 200,000 products may have 16 categories between them. A byte for each product then finds the
//! category with one miss of the processor's cache, and a grouping by it need hash only 16 texts.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, internal_datafusion_err};
use understudy_host::miniature::scaled;
use understudy_rollups::{Lookup, NO_MATCH};
use understudy_storage::Narrow;

/// What is found for a key that the table lacks, or a null.
pub(crate) const NO_LABEL: u32 = NO_MATCH;

/// Beyond the first so many slots there must be a key for every so many, up to a limit.
const FREE_SLOTS: usize = 16 << 10;
const SLOTS_PER_KEY: usize = 64;
const MAX_SLOTS: usize = 1 << 20;

/// Labels are told apart so many rows at a time, so that it soon ends if they are many.
const ROWS_PER_STEP: usize = 4096;

#[derive(Debug)]
pub struct LabelIndex {
    least_key: i64,
    slots: Slots,
}

/// For each integer from the least key on, one more than the number of its label, or else zero.
#[derive(Debug)]
enum Slots {
    /// With a row of the table that has each label.
    Few(Vec<u8>, UInt32Array),
    /// Each row counts as a label.
    Many(Vec<u32>),
}

/// The slots in their own type, so that a loop over rows chooses between the two only once.
pub(crate) enum Finder<'i> {
    Few(SlotsFrom<'i, u8>),
    Many(SlotsFrom<'i, u32>),
}

#[derive(Clone, Copy)]
pub(crate) struct SlotsFrom<'i, T> {
    least_key: i64,
    slots: &'i [T],
}

impl<T: Copy + Into<u32>> SlotsFrom<'_, T> {
    /// The number of a key's label.
    #[inline]
    pub fn label(self, key: i64) -> u32 {
        // A key below the least lands beyond the last slot.
        let slot = self.slots.get(key.wrapping_sub(self.least_key) as usize);
        slot.map_or(0, |&it| it.into()).wrapping_sub(1)
    }
}

impl LabelIndex {
    /// Whether the column has integers that lie close together, and none of them twice.
    pub fn suits(keys: &ArrayRef) -> bool {
        rows_by_key(keys).is_some()
    }

    /// The keys must [suit](Self::suits), and the columns must not be nested.
    pub fn new(keys: &ArrayRef, columns: &[ArrayRef]) -> Result<LabelIndex> {
        let unfit = || internal_datafusion_err!("the keys of a broadcast are not as it said");
        let (least_key, rows) = rows_by_key(keys).ok_or_else(unfit)?;
        let Some((labels, samples)) = few_labels(columns, keys.len())? else {
            return Ok(LabelIndex { least_key, slots: Slots::Many(rows) });
        };
        let slot = |row: u32| row.checked_sub(1).map_or(0, |row| labels[row as usize]);
        let slots = Slots::Few(rows.iter().copied().map(slot).collect(), samples.into());
        Ok(LabelIndex { least_key, slots })
    }

    pub fn has_few_labels(&self) -> bool {
        matches!(self.slots, Slots::Few(..))
    }

    /// The values of each label, given the columns from which this was made.
    pub fn labels(&self, columns: Vec<ArrayRef>) -> Result<Vec<ArrayRef>> {
        match &self.slots {
            Slots::Few(_, samples) => Ok(take_arrays(&columns, samples, None)?),
            Slots::Many(_) => Ok(columns),
        }
    }

    pub(crate) fn finder(&self) -> Finder<'_> {
        let least_key = self.least_key;
        match &self.slots {
            Slots::Few(slots, _) => Finder::Few(SlotsFrom { least_key, slots }),
            Slots::Many(slots) => Finder::Many(SlotsFrom { least_key, slots }),
        }
    }

    /// The number of a key's label. A loop over rows should use a [`Finder`].
    pub fn label(&self, key: i64) -> u32 {
        match self.finder() {
            Finder::Few(slots) => slots.label(key),
            Finder::Many(slots) => slots.label(key),
        }
    }

    pub fn bytes(&self) -> usize {
        const FIXED_BYTES: usize = 2 << 10;
        match &self.slots {
            Slots::Few(slots, _) => FIXED_BYTES + slots.len(),
            Slots::Many(slots) => FIXED_BYTES + size_of_val(&slots[..]),
        }
    }
}

/// An index, with a hash of all that it was made from.
pub(crate) struct NamedIndex {
    pub name: u128,
    pub index: Arc<LabelIndex>,
}

impl Lookup for NamedIndex {
    fn name(&self) -> u128 {
        self.name
    }

    fn bounds(&self) -> [i64; 2] {
        let slots = match &self.index.slots {
            Slots::Few(slots, _) => slots.len(),
            Slots::Many(slots) => slots.len(),
        };
        [self.index.least_key, self.index.least_key + (slots - 1) as i64]
    }

    fn label(&self, key: i64) -> u32 {
        self.index.label(key)
    }
}

/// How far apart so many keys may lie, if an array is to index them.
pub fn max_label_slots(keys: usize) -> usize {
    (scaled(FREE_SLOTS) + SLOTS_PER_KEY * keys.min(MAX_SLOTS)).min(MAX_SLOTS)
}

/// The least key, and for each integer from it on, one more than the row that has it, or else zero.
fn rows_by_key(keys: &ArrayRef) -> Option<(i64, Vec<u32>)> {
    use DataType::{Date32, Int16, Int32, Int64};
    let keys = Some(keys).filter(|it| matches!(it.data_type(), Int16 | Int32 | Int64 | Date32))?;
    let Narrow { values, nulls, bounds: [least, greatest], .. } = Narrow::of(keys)?;
    let allowed = max_label_slots(values.len());
    let last = Some(greatest.abs_diff(least) as usize).filter(|&it| it < allowed)?;
    let mut rows = vec![0; last + 1];
    for (row, key) in values.iter().enumerate() {
        if nulls.as_ref().is_none_or(|it| it.is_valid(row))
            && std::mem::replace(&mut rows[(key - least) as usize], row as u32 + 1) != 0
        {
            return None;
        }
    }
    Some((least, rows))
}

/// Each row's label, counting from one, and the first row of each, unless a byte cannot count them.
/// Arrow's row format tells apart values that are only equal, such as `0` and `-0`.
fn few_labels(columns: &[ArrayRef], rows: usize) -> Result<Option<(Vec<u8>, Vec<u32>)>> {
    if columns.is_empty() {
        return Ok(Some((vec![1; rows], Vec::new())));
    }
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    let converter = RowConverter::new(fields.collect())?;
    let (mut labels, mut samples) = (Vec::with_capacity(rows), Vec::new());
    let mut known = HashMap::<Vec<u8>, u8>::new();
    for start in (0..rows).step_by(scaled(ROWS_PER_STEP)) {
        let step =
            columns.iter().map(|it| it.slice(start, scaled(ROWS_PER_STEP).min(rows - start)));
        for row in &converter.convert_columns(&Vec::from_iter(step))? {
            if let Some(&label) = known.get(row.data()) {
                labels.push(label);
                continue;
            }
            samples.push(labels.len() as u32);
            let Ok(label) = u8::try_from(samples.len()) else { return Ok(None) };
            known.insert(row.data().to_vec(), label);
            labels.push(label);
        }
    }
    Ok(Some((labels, samples)))
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{AsArray, Float64Array, Int64Array};
    use datafusion::arrow::datatypes::Int64Type;

    use super::*;

    fn integers(values: &[Option<i64>]) -> ArrayRef {
        Arc::new(Int64Array::from(values.to_vec()))
    }

    #[test]
    fn keys_must_be_close_and_distinct_though_nulls_may_repeat() {
        assert!(LabelIndex::suits(&integers(&[])));
        assert!(LabelIndex::suits(&integers(&[None, Some(i64::MAX), None, Some(i64::MAX - 9)])));
        assert!(!LabelIndex::suits(&integers(&[Some(3), Some(4), Some(3)])));
        assert!(!LabelIndex::suits(&integers(&[Some(i64::MIN), Some(i64::MAX)])));
    }

    #[test]
    fn only_a_key_of_the_table_has_a_label_and_two_zeros_are_two_labels() -> Result<()> {
        let labels = Float64Array::from(vec![Some(0.0), Some(-0.0), None, Some(0.0), Some(1.0)]);
        let keys = integers(&[Some(-2), Some(0), Some(1), Some(5), None]);
        let index = LabelIndex::new(&keys, &[Arc::new(labels)])?;
        assert_eq!([5, 1, 0, -2].map(|key| index.label(key)), [0, 2, 1, 0]);
        assert_eq!([-3, 2, 6, i64::MIN, i64::MAX].map(|key| index.label(key)), [NO_LABEL; 5]);
        Ok(())
    }

    #[test]
    fn labels_are_right_on_both_sides_of_what_a_byte_can_count() -> Result<()> {
        let keys = integers(&Vec::from_iter((0..10_000).rev().map(Some)));
        for count in [255, 256] {
            let column = integers(&Vec::from_iter((0..10_000).map(|n| Some(n / 30 % count))));
            let index = LabelIndex::new(&keys, std::slice::from_ref(&column))?;
            assert_eq!(index.has_few_labels(), count == 255);
            let found = UInt32Array::from_iter_values((0..10_000).rev().map(|it| index.label(it)));
            let found = take_arrays(&index.labels(vec![column.clone()])?, &found, None)?;
            assert_eq!(found[0].as_primitive::<Int64Type>(), column.as_primitive());
        }
        Ok(())
    }
}
