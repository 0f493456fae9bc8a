//! Numbering groups from zero.
//!
//! Most of what a warehouse groups by needs no hashing for each row: a day, a store, a kind of
//! payment. One integer of a small range indexes an array. Other keys are [hashed](KeyTable), and
//! only once for each run or combination of codes if a stored block has those.

use datafusion::arrow::array::{Array, ArrayRef, UInt32Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::common::utils::normalize_float_zero;
use datafusion::physical_expr::expressions::Column;
use understudy_functions::KeyTable;
use understudy_host::miniature::scaled;
use understudy_storage::{Coded, Codes, Narrow, vectorized};

use super::tally::{mixed, unmixed};
use crate::physical::Expression;
use crate::physical::reading::rows::{Rows, Values};

const MAX_SLOTS: usize = 1 << 19;
/// Beyond the first so many slots, there must be a row for every so many, or clearing them would
/// cost the most.
const FREE_SLOTS: usize = 16 << 10;
const SLOTS_PER_ROW: usize = 64;
/// The same for the combinations of one block's codes.
const COMBINATIONS_PER_ROW: usize = 2;

const NO_GROUP: u32 = u32::MAX;

pub(super) enum Groups {
    One,
    Indexed(Indexed),
    Hashed(KeyTable),
    /// Each row of one batch is a group. These are its keys.
    Each(Vec<ArrayRef>),
}

/// Whether the keys are one integer, which can index an array if its range is small.
fn are_indexed(keys: &[FieldRef]) -> bool {
    use DataType::*;
    matches!(keys, [key] if matches!(key.data_type(), Int16 | Int32 | Int64 | Date32))
}

pub(super) fn hash_table(keys: &[FieldRef]) -> Result<KeyTable> {
    Ok(KeyTable::new(keys.iter().map(|key| key.data_type().clone()))?)
}

impl Groups {
    pub fn new(keys: &[FieldRef]) -> Result<Groups> {
        Ok(match keys {
            [] => Groups::One,
            [key] if are_indexed(keys) => Groups::Indexed(Indexed::new(key.clone())),
            _ => Groups::Hashed(hash_table(keys)?),
        })
    }

    pub fn len(&self) -> usize {
        match self {
            Groups::One => 1,
            Groups::Indexed(indexed) => indexed.keys.len(),
            Groups::Hashed(hashed) => hashed.len(),
            Groups::Each(keys) => keys[0].len(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Groups::One | Groups::Each(_) => 0,
            Groups::Indexed(it) => 4 * it.slots.capacity() + 8 * it.keys.capacity(),
            Groups::Hashed(hashed) => hashed.memory_bytes(),
        }
    }

    /// The group of each row.
    pub fn find(&mut self, keys: &[Expression], rows: &Rows) -> Result<Codes> {
        let indexed = match self {
            Groups::One => return Ok(Codes::constant(rows.len())),
            Groups::Hashed(hashed) => return find_by_hash(hashed, keys, rows),
            Groups::Each(arrays) => {
                let array = |key| rows.evaluate(key)?.into_array();
                *arrays = keys.iter().map(array).collect::<Result<_>>()?;
                return Ok(Codes::each((0..rows.len() as u32).collect()));
            }
            Groups::Indexed(indexed) => indexed,
        };
        if let Some(found) = indexed.find(&keys[0], rows)? {
            return Ok(found);
        }
        *self = Groups::Hashed(KeyTable::of_distinct(indexed.take_keys())?);
        self.find(keys, rows)
    }

    pub fn into_keys(self) -> Result<Vec<ArrayRef>> {
        match self {
            Groups::One => Ok(Vec::new()),
            Groups::Indexed(mut indexed) => Ok(vec![indexed.take_keys()]),
            Groups::Hashed(hashed) => Ok(hashed.into_keys()?),
            Groups::Each(keys) => Ok(keys),
        }
    }
}

/// A slot for each key from `first` on, which holds the number of its group.
pub(super) struct Indexed {
    field: FieldRef,
    first: i64,
    slots: Vec<u32>,
    group_of_null: u32,
    /// That of each group.
    keys: Vec<i64>,
    rows_seen: usize,
}

impl Indexed {
    fn new(field: FieldRef) -> Indexed {
        let (first, slots, keys, rows_seen) = Default::default();
        Indexed { field, first, slots, group_of_null: NO_GROUP, keys, rows_seen }
    }

    fn find(&mut self, key: &Expression, rows: &Rows) -> Result<Option<Codes>> {
        self.rows_seen += rows.len();
        // A stored integer is as good an index as its code.
        let values = match key.downcast_ref::<Column>().map(|it| rows.runs(it.index())) {
            None => rows.evaluate_as_key(key)?,
            Some(runs) => match runs? {
                Some(runs) => Values::Coded(runs),
                None => rows.evaluate_as_number(key)?,
            },
        };
        let narrow = |array: &ArrayRef| Narrow::of(array).expect("the key is an integer");
        Ok(match values {
            Values::Narrow(keys) => self.groups_of(&keys).map(Codes::each),
            Values::Array(keys) => self.groups_of(&narrow(&keys)).map(Codes::each),
            Values::Coded(coded) => {
                let groups = self.groups_of(&narrow(&coded.used_values()));
                groups.map(|groups| coded.codes.replaced(&groups))
            }
        })
    }

    fn groups_of(&mut self, keys: &Narrow) -> Option<Vec<u32>> {
        let nulls = keys.nulls.as_ref().filter(|nulls| nulls.null_count() > 0);
        if nulls.is_none_or(|nulls| nulls.null_count() < nulls.len()) {
            self.cover(keys.bounds)?;
        }
        let (first, slots) = (self.first, &self.slots[..]);
        let known = move |&key: &i64| slots.get(key.wrapping_sub(first) as usize).copied();
        let mut groups =
            vectorized(keys.values.iter().map(move |it| known(it).unwrap_or(NO_GROUP)));
        if let Some(nulls) = nulls {
            if self.group_of_null == NO_GROUP {
                self.group_of_null = self.keys.len() as u32;
                self.keys.push(0);
            }
            (!nulls.inner()).set_indices().for_each(|row| groups[row] = self.group_of_null);
        }
        if groups.contains(&NO_GROUP) {
            let unknown = groups.iter_mut().zip(&keys.values).filter(|it| *it.0 == NO_GROUP);
            for (group, &key) in unknown {
                let slot = &mut self.slots[(key - first) as usize];
                if *slot == NO_GROUP {
                    *slot = self.keys.len() as u32;
                    self.keys.push(key);
                }
                *group = *slot;
            }
        }
        Some(groups)
    }

    /// Grows to have slots for these keys, if it may.
    fn cover(&mut self, [least, greatest]: [i64; 2]) -> Option<()> {
        if self.slots.is_empty() {
            self.first = least;
        }
        let first = self.first.min(least);
        let last = greatest.max(self.first + self.slots.len().saturating_sub(1) as i64);
        let allowed = (scaled(FREE_SLOTS) + SLOTS_PER_ROW * self.rows_seen).min(scaled(MAX_SLOTS));
        if last.abs_diff(first) >= allowed as u64 {
            return None;
        }
        self.slots.splice(..0, std::iter::repeat_n(NO_GROUP, (self.first - first) as usize));
        self.slots.resize((last - first) as usize + 1, NO_GROUP);
        self.first = first;
        Some(())
    }

    fn take_keys(&mut self) -> ArrayRef {
        let valid = (0..self.keys.len() as u32).map(|group| group != self.group_of_null);
        let nulls = (self.group_of_null != NO_GROUP).then(|| NullBuffer::from_iter(valid));
        let (values, data_type) = (std::mem::take(&mut self.keys), self.field.data_type().clone());
        Narrow { values: values.into(), nulls, bounds: [i64::MIN, i64::MAX], data_type }
            .into_array()
    }
}

fn find_by_hash(hashed: &mut KeyTable, keys: &[Expression], rows: &Rows) -> Result<Codes> {
    let mut find = |keys: &[ArrayRef]| -> Result<_> {
        Ok(hashed.find(&Vec::from_iter(keys.iter().map(normalize_float_zero)))?)
    };
    let keys = keys.iter().map(|key| rows.evaluate_as_key(key)).collect::<Result<Vec<_>>>()?;
    let coded = keys.iter().map(|key| if let Values::Coded(it) = key { Some(it) } else { None });
    let Some((coded, (codes, samples))) = coded
        .collect::<Option<Vec<_>>>()
        .and_then(|it| Some((it.clone(), combine(&it, rows.len())?)))
    else {
        let arrays = keys.into_iter().map(Values::into_array).collect::<Result<Vec<_>>>()?;
        return find(&arrays).map(Codes::each);
    };
    let sampled =
        |(key, codes): (&&Coded, Vec<u32>)| Ok(take(&key.values, &UInt32Array::from(codes), None)?);
    let samples = coded.iter().zip(samples).map(sampled).collect::<Result<Vec<_>>>()?;
    Ok(codes.replaced(&find(&samples)?))
}

/// Gives a code to each combination of the keys' codes that some row has, unless they may be too
/// many. Also gives, for each key, its own code in each combination.
fn combine(keys: &[&Coded], rows: usize) -> Option<(Codes, Vec<Vec<u32>>)> {
    let possible = keys.iter().try_fold(1_usize, |all, key| all.checked_mul(key.values.len()));
    let possible = possible.filter(|&possible| possible <= COMBINATIONS_PER_ROW * rows);
    if possible.is_none() && keys.iter().any(|key| key.codes.ends.is_none()) {
        return None;
    }
    let Some(possible) = possible else {
        let (ends, each) = Codes::aligned(&Vec::from_iter(keys.iter().map(|key| &key.codes)));
        let codes = (0..each[0].len() as u32).collect();
        return Some((Codes { ends, codes }, each.iter().map(|codes| codes.to_vec()).collect()));
    };
    let (mixed, mut numbers) = (mixed(keys), vec![0; possible]);
    let used = (0_u32..).zip(mixed.used(possible)).filter(|(_, is_used)| *is_used);
    let numbered = used.zip(0..).map(|((combination, _), number)| {
        numbers[combination as usize] = number;
        combination
    });
    let samples = unmixed(keys, numbered);
    Some((mixed.replaced(&numbers), samples))
}
