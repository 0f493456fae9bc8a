//! Skipping segments and segment groups in a search for keys, by the zone map of each key column.
//!
//! Suppose that a table is sorted by date and keyed by store and receipt. Every segment's range of
//! keys then covers every new key, so each segment's Bloom filter would have to be read. But
//! receipts are numbered in order of time, so the zone maps of that column, which are always in
//! memory, rule out all but the segments of one day.

use std::mem::discriminant;

use arrow::array::ArrayRef;
use understudy_rows::{Column, TableShape, Value};

use crate::key;
use crate::zone_map::{ZoneMap, bounds_of};

/// The least and the greatest value that some keys have in each column.
pub(super) struct KeyBounds(Vec<(Column, Value, Value)>);

impl KeyBounds {
    /// `values` gives the keys' values at a position of the table.
    pub fn of_values<'v, Values>(shape: &TableShape, values: impl Fn(usize) -> Values) -> KeyBounds
    where
        Values: Iterator<Item = &'v Value>,
    {
        KeyBounds::of(shape, |position| {
            Some((values(position).min()?.clone(), values(position).max()?.clone()))
        })
    }

    pub fn of_arrays<'a>(shape: &TableShape, array: impl Fn(usize) -> &'a ArrayRef) -> KeyBounds {
        KeyBounds::of(shape, |position| bounds_of(array(position)))
    }

    fn of(shape: &TableShape, ends: impl Fn(usize) -> Option<(Value, Value)>) -> KeyBounds {
        let column_bounds = |position: usize| {
            let (least, greatest) = ends(position)?;
            Some((shape.columns[position].clone(), least, greatest))
        };
        KeyBounds(key::index_columns(shape).into_iter().filter_map(column_bounds).collect())
    }

    /// Whether rows with these zone maps might include one of the keys.
    pub fn may_overlap<'e>(&self, zone_map_of: impl Fn(&Column) -> Option<&'e ZoneMap>) -> bool {
        self.0.iter().all(|(column, least, greatest)| {
            let Some((first, last)) = zone_map_of(column).and_then(ZoneMap::bounds) else {
                return true;
            };
            // Values of different kinds, null among them, do not compare as their keys do.
            let is_alike = |value| discriminant(value) == discriminant(first);
            !is_alike(least) || !is_alike(greatest) || (least <= last && first <= greatest)
        })
    }
}
