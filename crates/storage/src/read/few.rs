//! Reads of a few rows, which give up as soon as they prove to be anything more.
//!
//! Most tasks of a short query find a handful of rows, and handing such a task to another thread
//! costs more than reading them. This read is bounded in the rows that it finds and in those that
//! it tests, and can be kept from the disk. So it may run on a thread that others are waiting for.
//!
//! It chooses the same rows as a [`Scan`](super::Scan), though by way of a [window](super::window)
//! if it can. It then gathers each column from all the blocks in one step, where a scan would make
//! a batch of each block's two or three rows.

use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use understudy_budget::free_memory_bytes;
use understudy_rows::{Column, ColumnId, Filter};

use super::block::Block;
use super::window::{Contents, Window};
use super::{PartView, ScanPlan, TableView, Visible};
use crate::column::missing_values;
use crate::encoding::{StoredColumn, gather};
use crate::part::Body;
use crate::recent::Run;
use crate::store::Decoded;
use crate::subjects::Subject;
use crate::{Result, StorageError};

/// Opening a part or a block takes about as long as testing this many rows.
const TESTS_PER_VISIT: usize = 2048;

/// The blocks that a read brings from the disk are outside any budget, and are held to its end.
/// Past the first megabyte, they may take this fraction of the node's free memory.
const FREE_MEMORY_SHARE: usize = 8;
const ALWAYS_ALLOWED_BYTES: usize = 1 << 20;

/// Room is made for so many at the start, since growing costs as much as filling it does.
const USUAL_BLOCKS: usize = 32;
const USUAL_ROWS: usize = 256;

/// One read makes no more, so that it stays short.
const MAX_NEW_WINDOWS: usize = 12;

static EVERY_VERSION: LazyLock<Visible> = LazyLock::new(|| Visible::AllBut(Arc::default()));

/// What is left for some reads that share their bounds.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// The rows that they may find.
    pub rows: usize,
    /// The values that they may compare with a filter.
    pub tests: usize,
    /// If false, they give up at the first piece of a segment that is not in the cache, and at
    /// the first part in which they would have many commits to undo.
    pub may_read_disk: bool,
}

/// What came of [`TableView::read_few`].
#[derive(Debug)]
pub enum Few {
    /// All the visible rows that pass the filter.
    Found {
        /// How many there are, which a projection of no columns would not show.
        rows: usize,
        /// An array for each projected column.
        columns: Vec<ArrayRef>,
    },
    /// The allowance ran out.
    TooMany,
    /// The read needs the disk or has many commits to undo, and is not allowed to take that long.
    Cold,
}

impl TableView {
    /// The visible rows that pass `filter` in all of `views`, which must be of one table, unless
    /// finding them takes more than `allowance`. `indexed` is as for
    /// [`Scan::indexed_by`](super::Scan::indexed_by). An error comes with the index of its view.
    ///
    /// # Panics
    ///
    /// If there are no views.
    pub fn read_few(
        views: &[TableView],
        projection: &[usize],
        filter: &Filter,
        indexed: &[ColumnId],
        allowance: &mut Allowance,
    ) -> std::result::Result<Few, (usize, StorageError)> {
        let mut query = views[0].query(&[], filter);
        query.use_indexes(indexed);
        query.cached_only = !allowance.may_read_disk;
        let subject = Subject::of(&views[0], projection, &query);
        let mut found = Found {
            projection: projection.iter().map(|&it| &views[0].shape().columns[it]).collect(),
            allowance,
            count: 0,
            blocks: 0,
            bytes: 0,
            arrays: Vec::with_capacity(USUAL_BLOCKS * projection.len()),
            rows: Vec::with_capacity(USUAL_ROWS),
        };
        let note = |query: &ScanPlan| {
            subject.as_ref().and_then(|it| Some((it, query.store.subjects.note(it)?)))
        };
        let (mut earned, mut may_make) = (note(&query), MAX_NEW_WINDOWS);
        for (nth, view) in views.iter().enumerate() {
            if !query.is_on(&view.reader.store) {
                query = query.on(&view.reader.store);
                earned = note(&query);
            }
            let window = earned.and_then(|it| Window::of(view, it, &query, &mut may_make));
            let window = subject.as_ref().zip(window.as_deref().and_then(Window::contents));
            match found.add(&query, view, window) {
                Ok(Some(())) => {}
                Ok(None) => return Ok(Few::TooMany),
                Err(StorageError::NotCached) => return Ok(Few::Cold),
                Err(error) => return Err((nth, error)),
            }
        }
        let gather = |(nth, &position): (usize, &usize)| {
            let arrays = found.arrays.iter().skip(nth).step_by(projection.len());
            let column_type = views[0].shape().columns[position].column_type;
            gather(column_type, &Vec::from_iter(arrays.map(AsRef::as_ref)), &found.rows)
        };
        let columns = projection.iter().enumerate().map(gather);
        let columns = columns.collect::<Result<_>>().map_err(|error| (0, error))?;
        Ok(Few::Found { rows: found.count, columns })
    }
}

/// Where the rows are that have been found so far.
struct Found<'r> {
    projection: Vec<&'r Column>,
    allowance: &'r mut Allowance,
    count: usize,
    /// How many blocks have had some.
    blocks: usize,
    /// What `arrays` hold, if the disk may be read.
    bytes: usize,
    /// For each of those blocks in turn, an array for each projected column.
    arrays: Vec<Arc<StoredColumn>>,
    /// For each row, the number of its block and its index there, unless rows are only counted.
    rows: Vec<(usize, usize)>,
}

/// Takes from what is left, unless that is too little.
fn spend(left: &mut usize, spent: usize) -> Option<()> {
    left.checked_sub(spent).map(|rest| *left = rest)
}

impl Found<'_> {
    /// This and the others give `None` if the allowance runs out.
    fn add(
        &mut self,
        query: &ScanPlan,
        view: &TableView,
        window: Option<(&Subject, &Contents)>,
    ) -> Result<Option<()>> {
        if query.cached_only {
            // It is better to go to the disk for the tablet index than to do without it.
            query.located_by(view.parts.index())?;
        }
        if let Some((subject, window)) = window {
            let tests = TESTS_PER_VISIT + window.rows() * query.tests.len();
            let Some(()) = spend(&mut self.allowance.tests, tests) else { return Ok(None) };
            let rows = window.search(view, subject, query)?;
            if self.take(&rows, |nth, _| Ok(window.columns[nth].clone()))?.is_none() {
                return Ok(None);
            }
        }
        let listed = window.map(|(_, window)| view.listed_parts(&window.others));
        for part in listed.unwrap_or_else(|| view.parts_for(query)) {
            if spend(&mut self.allowance.tests, TESTS_PER_VISIT).is_none()
                || self.add_part(query, &part)?.is_none()
            {
                return Ok(None);
            }
        }
        Ok(Some(()))
    }

    fn add_part(&mut self, query: &ScanPlan, part: &PartView) -> Result<Option<()>> {
        if let Body::Recent(run) = &part.part().body
            && !part.is_far_behind()
        {
            return self.add_run(query, part, run);
        }
        let Some(mut cursor) = query.open(part)? else { return Ok(Some(())) };
        while let Some((block, visible)) = cursor.next_block() {
            let Some(()) = self.add_block(query, block, visible, |_| Ok(()))? else {
                return Ok(None);
            };
        }
        Ok(Some(()))
    }

    /// A run has the latest commits to undo, and seldom a row that passes. So what the reader sees
    /// of it is worked out only once one has.
    fn add_run(&mut self, query: &ScanPlan, part: &PartView, run: &Run) -> Result<Option<()>> {
        let mut seen = None;
        for block in Block::of_run(run) {
            let keep_visible = |rows: &mut Vec<u32>| {
                let seen = match &mut seen {
                    Some(seen) => seen,
                    None => seen.insert(part.visible(part.positions.clone(), None)?),
                };
                let start = block.positions().start;
                seen.retain(rows, |row| start + row);
                Ok(())
            };
            let Some(()) = self.add_block(query, block, &EVERY_VERSION, keep_visible)? else {
                return Ok(None);
            };
        }
        Ok(Some(()))
    }

    /// Adds those of its `visible` rows that pass, and that `narrow` then leaves.
    fn add_block(
        &mut self,
        query: &ScanPlan,
        block: Block<'_>,
        visible: &Visible,
        narrow: impl FnOnce(&mut Vec<u32>) -> Result<()>,
    ) -> Result<Option<()>> {
        let Some((rows, open)) = query.search(block, visible)? else { return Ok(Some(())) };
        let tests = TESTS_PER_VISIT * block.visits() + rows.len() * open.len();
        let Some(()) = spend(&mut self.allowance.tests, tests) else { return Ok(None) };
        let Some(chosen) = query.test(block, visible, rows, open)? else { return Ok(Some(())) };
        let mut rows = chosen.rows().to_vec();
        narrow(&mut rows)?;
        self.take(&rows, |_, column| match block.index_of(column) {
            Some(index) => query.column(block, index),
            None => {
                let values = missing_values(column, block.positions().len())?;
                Ok(Arc::new(StoredColumn::plain(column.column_type, values)))
            }
        })
    }

    /// Adds some rows of one block, whose `array` is asked for by its place in the projection.
    fn take(
        &mut self,
        rows: &[u32],
        array: impl Fn(usize, &Column) -> Result<Arc<StoredColumn>>,
    ) -> Result<Option<()>> {
        let Some(()) = spend(&mut self.allowance.rows, rows.len()) else { return Ok(None) };
        self.count += rows.len();
        if self.projection.is_empty() || rows.is_empty() {
            return Ok(Some(()));
        }
        for (nth, column) in self.projection.iter().enumerate() {
            let array = array(nth, column)?;
            self.bytes += if self.allowance.may_read_disk { array.memory_bytes() } else { 0 };
            if self.bytes > ALWAYS_ALLOWED_BYTES
                && self.bytes > free_memory_bytes() / FREE_MEMORY_SHARE
            {
                return Ok(None);
            }
            self.arrays.push(array);
        }
        self.rows.extend(rows.iter().map(|&row| (self.blocks, row as usize)));
        self.blocks += 1;
        Ok(Some(()))
    }
}
