//! Where the partitions and the groups of peers begin, among rows that come sorted.

use std::collections::VecDeque;
use std::ops::Range;

use datafusion::arrow::array::{ArrayRef, RecordBatch, make_comparator};
use datafusion::arrow::compute::{SortOptions, partition};
use datafusion::common::Result;

use crate::physical::{Expression, columns_for};

/// Stands for the end of something that may go on in rows that have not yet come.
pub(super) const OPEN: usize = usize::MAX;

/// The later items of a sequence, which keep their numbers when earlier ones are forgotten.
#[derive(Default)]
pub(super) struct Tail<T> {
    first: usize,
    pub items: VecDeque<T>,
}

impl<T: Copy> Tail<T> {
    #[inline(always)]
    pub fn get(&self, number: usize) -> Option<T> {
        self.items.get(number - self.first).copied()
    }

    /// The number that the next item will have.
    pub fn end(&self) -> usize {
        self.first + self.items.len()
    }

    pub fn forget_before(&mut self, number: usize) {
        let count = number.saturating_sub(self.first).min(self.items.len());
        self.items.drain(..count);
        self.first += count;
    }

    pub fn memory_bytes(&self) -> usize {
        self.items.capacity() * size_of::<T>()
    }
}

/// A row and its group of peers. Both are numbered across all partitions.
#[derive(Clone, Copy, Default)]
pub(super) struct Point {
    pub row: usize,
    pub group: usize,
}

/// A row, the start of its partition, and the start of the next, which may be [`OPEN`].
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub at: Point,
    pub start: Point,
    pub end: Point,
}

#[derive(Default)]
pub(super) struct Places {
    /// Those of the partition, and then those of the order if any call asks about peers.
    keys: Vec<Expression>,
    partition_keys: usize,
    latest_keys: Vec<ArrayRef>,
    /// How many have come.
    pub rows: usize,
    partitions: Tail<Point>,
    /// The first row of each group.
    groups: Tail<usize>,
}

impl Places {
    pub fn new(partition: &[Expression], order: impl Iterator<Item = Expression>) -> Places {
        let keys = partition.iter().cloned().chain(order).collect();
        Places { keys, partition_keys: partition.len(), ..Places::default() }
    }

    /// The batch has some rows.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let keys = columns_for(&self.keys, batch)?;
        let changes = |of: Range<usize>| -> Result<Vec<bool>> {
            let mut changes = vec![false; batch.num_rows()];
            if !of.is_empty() {
                let runs = partition(&keys[of.clone()])?.ranges();
                runs.iter().for_each(|run| changes[run.start] = true);
            }
            changes[0] = self.rows == 0;
            for (old, new) in self.latest_keys.iter().zip(&keys).take(of.end).skip(of.start) {
                let compare = make_comparator(old, new, SortOptions::default())?;
                changes[0] |= compare(old.len() - 1, 0).is_ne();
            }
            Ok(changes)
        };
        let of_partition = changes(0..self.partition_keys)?;
        let of_order = changes(self.partition_keys..keys.len())?;
        for (row, (is_first, differs)) in (self.rows..).zip(of_partition.into_iter().zip(of_order))
        {
            if is_first {
                self.partitions.items.push_back(Point { row, group: self.groups.end() });
            }
            if is_first || differs {
                self.groups.items.push_back(row);
            }
        }
        self.rows += batch.num_rows();
        self.latest_keys = keys;
        Ok(())
    }

    /// Notes that no more rows will come.
    pub fn close(&mut self) {
        self.partitions.items.push_back(Point { row: self.rows, group: self.groups.end() });
        self.groups.items.push_back(self.rows);
    }

    #[inline(always)]
    pub fn start_of_group(&self, group: usize) -> usize {
        self.groups.get(group).unwrap_or(OPEN)
    }

    /// The numbers of a row's partition and of its group.
    fn find(&self, row: usize) -> (usize, usize) {
        let partitions = self.partitions.items.partition_point(|start| start.row <= row);
        let groups = self.groups.items.partition_point(|&start| start <= row);
        (self.partitions.first + partitions - 1, self.groups.first + groups - 1)
    }

    #[inline(always)]
    pub fn of(&self, rows: Range<usize>) -> impl Iterator<Item = Place> {
        let start_of = |it| self.partitions.get(it).unwrap_or(Point { row: OPEN, group: OPEN });
        let (mut partition, mut group) = self.find(rows.start);
        let (mut start, mut end) = (start_of(partition), start_of(partition + 1));
        rows.map(move |row| {
            group += usize::from(row == self.start_of_group(group + 1));
            if row == end.row {
                partition += 1;
                (start, end) = (end, start_of(partition + 1));
            }
            Place { at: Point { row, group }, start, end }
        })
    }

    /// Keeps what concerns this row and later ones, and so many groups before it.
    pub fn forget_before(&mut self, row: usize, kept_groups: usize) {
        let (partition, group) = self.find(row);
        self.partitions.forget_before(partition);
        self.groups.forget_before(group.saturating_sub(kept_groups));
    }

    pub fn memory_bytes(&self) -> usize {
        self.partitions.memory_bytes() + self.groups.memory_bytes()
    }
}
