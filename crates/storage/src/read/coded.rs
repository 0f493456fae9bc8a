//! Values that are few, and a code for each row or each run of rows.
//!
//! It is how a scan gives a column that is stored as runs, by a dictionary or in few bits. Whatever
//! is computed from the column alone can then be computed once for each value.

use std::ops::Range;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};

use super::Chosen;
use crate::column::{bits, bits_of_runs, take};
use crate::encoding::repeat;

/// A small number for each of some rows.
#[derive(Clone, Debug)]
pub struct Codes {
    /// If there is a code for each run instead, the row after each run. They ascend strictly.
    pub ends: Option<ScalarBuffer<u32>>,
    /// One for each row, or for each run.
    pub codes: ScalarBuffer<u32>,
}

impl Codes {
    /// Zero for each of `rows`, which must be at least one.
    pub fn constant(rows: usize) -> Codes {
        Codes { ends: Some(vec![rows as u32].into()), codes: vec![0].into() }
    }

    /// One for each row.
    pub fn each(codes: Vec<u32>) -> Codes {
        Codes { ends: None, codes: codes.into() }
    }

    pub(super) fn of_runs((ends, codes): (Vec<u32>, Vec<u32>)) -> Codes {
        Codes { ends: Some(ends.into()), codes: codes.into() }
    }

    /// How many rows they cover.
    pub fn rows(&self) -> usize {
        let Some(ends) = &self.ends else { return self.codes.len() };
        ends.last().map_or(0, |&end| end as usize)
    }

    /// The rows and the code of each run. There are none unless it has [`ends`](Self::ends).
    pub fn runs(&self) -> impl Iterator<Item = (Range<usize>, u32)> {
        let (ends, mut start) = (self.ends.as_deref().unwrap_or_default(), 0);
        ends.iter().zip(self.codes.iter()).map(move |(&end, &code)| {
            (std::mem::replace(&mut start, end as usize)..end as usize, code)
        })
    }

    /// The code of each row.
    pub fn of_each_row(&self) -> ScalarBuffer<u32> {
        let Some(ends) = &self.ends else { return self.codes.clone() };
        repeat(&self.codes, ends, 0..self.rows()).into()
    }

    /// Each code replaced by its entry in `table`.
    pub fn replaced(&self, table: &[u32]) -> Codes {
        let codes = self.codes.iter().map(|&code| table[code as usize]).collect();
        Codes { ends: self.ends.clone(), codes }
    }

    /// Those of some of the rows.
    pub fn narrowed(&self, to: &Chosen) -> Codes {
        match self.ends {
            Some(_) => Codes::of_runs(to.pick_runs(self.runs().map(|(it, code)| (it.end, code)))),
            None => Codes::each(to.pick(&self.codes)),
        }
    }

    /// The rows whose codes have their bits set in `passed`.
    pub fn passing(&self, passed: &BooleanBuffer) -> Chosen {
        let mut table = Vec::from_iter(passed);
        table.resize(table.len().next_power_of_two(), false);
        // The mask changes no code, and spares a test of each.
        let (mask, table) = (table.len() - 1, &table[..]);
        let table = &table[..=mask];
        self.passing_by(move |code: u32| table[code as usize & mask])
    }

    /// The rows whose codes pass a test.
    pub fn passing_by(&self, passes: impl Fn(u32) -> bool + Copy) -> Chosen {
        let Some(ends) = &self.ends else { return Chosen::masked(0, bits(&self.codes, passes)) };
        let runs = ends.iter().zip(&self.codes).map(|(&end, &code)| (end as usize, passes(code)));
        Chosen::masked(0, bits_of_runs(self.rows(), runs))
    }

    /// Which of the codes below `possible` some row has.
    pub fn used(&self, possible: usize) -> Vec<bool> {
        let mut used = vec![false; possible];
        self.codes.iter().for_each(|&code| used[code as usize] = true);
        used
    }

    /// Several lists for the same rows, with the same runs or else with none.
    pub fn aligned(lists: &[&Codes]) -> (Option<ScalarBuffer<u32>>, Vec<ScalarBuffer<u32>>) {
        if let [only] = lists {
            return (only.ends.clone(), vec![only.codes.clone()]);
        }
        let Some(each) = lists.iter().map(|it| it.ends.as_deref()).collect::<Option<Vec<_>>>()
        else {
            return (None, lists.iter().map(|codes| codes.of_each_row()).collect());
        };
        let mut ends = each.concat();
        ends.sort();
        ends.dedup();
        let split = |(codes, own_ends): (&&Codes, &[u32])| {
            let mut run = 0;
            ScalarBuffer::from_iter(ends.iter().map(|end| {
                run += usize::from(own_ends[run] < *end);
                codes.codes[run]
            }))
        };
        let codes = lists.iter().zip(each).map(split).collect();
        (Some(ends.into()), codes)
    }
}

/// A value for each of some rows, as an index into a shorter list.
#[derive(Clone, Debug)]
pub struct Coded {
    /// The indexes.
    pub codes: Codes,
    /// They may repeat, be null, or be those of no row.
    pub values: ArrayRef,
    /// Whether each of them is known to be that of some row.
    pub(super) are_all_used: bool,
}

impl Coded {
    /// Each code is a position among the values.
    pub fn new(codes: Codes, values: ArrayRef) -> Coded {
        Coded { codes, values, are_all_used: false }
    }

    /// The values, with any that no row has replaced by one that some row has. There must be a row.
    pub fn used_values(&self) -> ArrayRef {
        if self.are_all_used {
            return self.values.clone();
        }
        let (used, some) = (self.codes.used(self.values.len()), self.codes.codes[0]);
        let codes = (0..).zip(used).map(|(code, is_used)| if is_used { code } else { some });
        take(&self.values, &UInt32Array::from_iter_values(codes))
    }

    /// Applies a function to each value. It is shown only values that some row has.
    pub fn map<E>(self, apply: impl FnOnce(ArrayRef) -> Result<ArrayRef, E>) -> Result<Coded, E> {
        Ok(Coded { values: apply(self.used_values())?, codes: self.codes, are_all_used: true })
    }

    /// Those of some of the rows.
    pub fn narrowed(&self, to: &Chosen) -> Coded {
        Coded { codes: self.codes.narrowed(to), values: self.values.clone(), are_all_used: false }
    }

    /// The value of each row.
    pub fn to_array(&self) -> ArrayRef {
        take(&self.values, &UInt32Array::new(self.codes.of_each_row(), None))
    }
}
