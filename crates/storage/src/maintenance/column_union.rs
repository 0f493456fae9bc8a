//! Which rows may be written to the same segments, when they were written with different columns.
//!
//! A segment has a value in each of its columns for each of its rows. Rows that are merged are
//! therefore *padded* with the columns that only the others have, dropped ones included, and can
//! take thousands of times the memory that they took apart. So rows share a segment only while
//! their padding is no larger than a full segment. Otherwise they stay apart, and a reader fills in
//! what each lacks.

use std::collections::HashSet;

use foldhash::fast::FixedState;
use understudy_rows::{Column, TableShape};

use crate::Settings;
use crate::column::{missing_value_bytes, narrowed};
use crate::settings::ORDINARY_ROW_BYTES;

/// Each column takes memory in a file's writer and in a segment's summary, however few its rows.
const MAX_COLUMNS: usize = 2048;
/// Trying every earlier union would take quadratic time where no two rows have the same columns.
const UNIONS_TRIED: usize = 8;

/// All the columns of some rows.
#[derive(Default)]
pub(super) struct ColumnUnion<'a> {
    columns: Vec<&'a Column>,
    known: HashSet<&'a Column, FixedState>,
    /// The columns of the rows that were added last, which the next nearly always have too.
    latest: &'a [Column],
    /// The size of a row of missing values, in all the columns and in the latest.
    width: usize,
    latest_width: usize,
    rows: usize,
    padding: usize,
}

impl<'a> ColumnUnion<'a> {
    /// Adds some rows, unless that would take too much memory. The first are always added.
    pub fn try_add(&mut self, rows: usize, columns: &'a [Column], settings: &Settings) -> bool {
        let (mut new, mut own_width) = (Vec::new(), self.latest_width);
        if columns != self.latest {
            new.extend(columns.iter().filter(|column| !self.known.contains(column)));
            own_width = columns.iter().map(missing_value_bytes).sum();
        }
        let new_width: usize = new.iter().copied().map(missing_value_bytes).sum();
        let lacked_width = (self.width + new_width).saturating_sub(own_width);
        let padding = self.padding + self.rows * new_width + rows * lacked_width;
        let too_many = !new.is_empty() && self.columns.len() + new.len() > MAX_COLUMNS;
        if self.rows > 0 && (too_many || padding > settings.segment_rows * ORDINARY_ROW_BYTES) {
            return false;
        }
        self.known.extend(&new);
        self.columns.extend(new);
        (self.latest, self.latest_width) = (columns, own_width);
        (self.width, self.rows, self.padding) = (self.width + new_width, self.rows + rows, padding);
        true
    }

    /// No more rows may be added afterwards.
    pub fn retain(&mut self, is_kept: impl Fn(&Column) -> bool) {
        self.columns.retain(|column| is_kept(column));
        self.known.retain(|column| is_kept(column));
    }

    /// A shape with these columns, and with the key and the order of the table's `latest` shape.
    pub fn shape(&self, latest: &TableShape) -> TableShape {
        let mut shape = narrowed(latest, |at| self.known.contains(&latest.columns[at]));
        let current = HashSet::<_, FixedState>::from_iter(&latest.columns);
        let dropped = self.columns.iter().copied().filter(|column| !current.contains(column));
        shape.columns.extend(dropped.cloned());
        shape
    }
}

/// Sorts items, each of which comes with its number of rows and its columns, into sets that may
/// share segments. Any part of such a set may too. Each set keeps the order of its items.
pub(super) fn mergeable_sets<'a, Item>(
    items: impl IntoIterator<Item = (Item, usize, &'a [Column])>,
    settings: &Settings,
) -> Vec<(ColumnUnion<'a>, Vec<Item>)> {
    let mut sets = Vec::<(ColumnUnion<'a>, Vec<Item>)>::new();
    for (item, rows, columns) in items {
        let mut tried = sets.iter_mut().rev().take(UNIONS_TRIED);
        let found =
            tried.find_map(|(union, set)| union.try_add(rows, columns, settings).then_some(set));
        if let Some(set) = found {
            set.push(item);
        } else {
            let mut union = ColumnUnion::default();
            union.try_add(rows, columns, settings);
            sets.push((union, vec![item]));
        }
    }
    sets
}
