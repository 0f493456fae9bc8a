//! Passing over segments, and shelves of them, by each column of a key.
//!
//! Where a table is stored by date and keyed by store and receipt, every segment's range of keys covers every new
//! key, and each one's filter would have to be read. But receipts are numbered as they come, so the extent of that
//! column, which is always in memory, rules out all but the segments of one day.

use std::mem::discriminant;

use arrow::array::ArrayRef;
use understudy_rows::{Column, TableShape, Value};

use crate::extent::Extent;
use crate::key;

/// The least and the greatest value that some keys have in each column.
pub(super) struct Spans(Vec<(Column, Value, Value)>);

impl Spans {
    /// `values` gives the keys' values at a position of the table.
    pub fn of_values<'v, Values>(shape: &TableShape, values: impl Fn(usize) -> Values) -> Spans
    where
        Values: Iterator<Item = &'v Value>,
    {
        Spans::of(shape, |position| Some((values(position).min()?.clone(), values(position).max()?.clone())))
    }

    pub fn of_arrays<'a>(shape: &TableShape, array: impl Fn(usize) -> &'a ArrayRef) -> Spans {
        Spans::of(shape, |position| {
            let extent = Extent::of(array(position));
            extent
                .bounds()
                .filter(|_| !extent.has_nulls)
                .map(|(least, greatest)| (least.clone(), greatest.clone()))
        })
    }

    fn of(shape: &TableShape, ends: impl Fn(usize) -> Option<(Value, Value)>) -> Spans {
        let span = |position: usize| {
            let (least, greatest) = ends(position)?;
            Some((shape.columns[position].clone(), least, greatest))
        };
        Spans(key::index_columns(shape).into_iter().filter_map(span).collect())
    }

    pub fn may_meet<'e>(&self, extent_of: impl Fn(&Column) -> Option<&'e Extent>) -> bool {
        self.0.iter().all(|(column, least, greatest)| {
            let Some((first, last)) = extent_of(column).and_then(Extent::bounds) else { return true };
            // Values of different kinds, null among them, do not compare as their keys do.
            let is_alike = |value| discriminant(value) == discriminant(first);
            !is_alike(least) || !is_alike(greatest) || (least <= last && first <= greatest)
        })
    }
}
