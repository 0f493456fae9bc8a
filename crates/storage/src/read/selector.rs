//! Going through parts, block by block: as [`Selection`]s, or as decoded batches.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::error::ArrowError;
use understudy_host::miniature::scaled;
use understudy_rows::ColumnId;

use super::scan::Cursor;
use super::zone::Of;
use super::{Chosen, PartView, ScanPlan, Selection, Zone};
use crate::Result;
use crate::column::{missing_value_bytes, pinned_bytes};

/// Smaller batches are concatenated, because the query engine has a fixed cost for each batch.
const SMALL_BATCH_ROWS: usize = 2048;
/// Concatenation stops at this size too, since wide rows lie few to a segment.
const BATCH_BYTES: usize = 8 << 20;
/// A scan that has missed this part of the cache adds no more to a full one. What is scanned again
/// and again therefore still gets in, a part each time.
const CACHE_SHARE: u64 = 32;

/// Finds the visible rows that pass a filter, in one part after another. The parts may be of any
/// slices of one table, on any workers of this process.
pub struct Selector {
    /// That of the latest part's worker.
    query: Arc<ScanPlan>,
    /// Those of the others whose parts have been opened.
    earlier: Vec<Arc<ScanPlan>>,
    cursor: Option<Cursor>,
    /// A block is small for the columns that it stores, but any number may have been added since.
    /// So a wide projection takes only this many of its rows at a time.
    max_rows: usize,
    /// The start of a block, and those of its rows that are still to be given.
    rest_of_block: Option<(u32, Chosen)>,
    missed_bytes: u64,
}

impl Selector {
    pub(super) fn new(query: ScanPlan) -> Selector {
        let row_bytes: usize = query.projection.iter().map(missing_value_bytes).sum();
        let max_rows = (2 * BATCH_BYTES / row_bytes.max(1)).max(1);
        Selector {
            query: Arc::new(query),
            earlier: Vec::new(),
            cursor: None,
            max_rows,
            rest_of_block: None,
            missed_bytes: 0,
        }
    }

    fn query_for(&self, part: &PartView) -> Arc<ScanPlan> {
        let known =
            [&self.query].into_iter().chain(&self.earlier).find(|it| it.is_on(part.store()));
        known.cloned().unwrap_or_else(|| Arc::new(self.query.on(part.store())))
    }

    /// It will add nothing to a full cache, as if it had missed much of that already.
    pub fn passing_by_cache(self) -> Selector {
        Selector { missed_bytes: self.query.store.settings.cache_bytes, ..self }
    }

    /// What is known of a part from its summary.
    pub fn zone_of<'z>(&'z self, part: &'z PartView) -> Zone<'z> {
        Zone { query: &self.query, of: Of::Part(part) }
    }

    /// About how many of a segment's rows it would have to examine.
    pub fn rows_to_examine(&self, part: &PartView) -> Result<usize> {
        self.query_for(part).rows_to_examine(part.part())
    }

    /// Goes on to a part. `order` is a projected column, and whether it is its greatest values that
    /// are wanted first. If those that are wanted lie at the part's end, it is read backwards.
    pub fn open(&mut self, part: &PartView, order: Option<(usize, bool)>) -> Result<()> {
        self.close();
        if !self.query.is_on(part.store()) {
            let query = self.query_for(part);
            self.earlier.retain(|known| !Arc::ptr_eq(known, &query));
            self.earlier.push(std::mem::replace(&mut self.query, query));
        }
        self.cursor = self.query.open(part)?;
        let Some(cursor) = &mut self.cursor else { return Ok(()) };
        if self.missed_bytes > self.query.store.settings.cache_bytes / CACHE_SHARE {
            cursor.blocks.reader().pass_by_cache();
        }
        cursor.is_backwards = order.is_some_and(|(nth, is_descending)| {
            cursor.blocks.ends_beyond_start(&self.query.projection[nth], is_descending)
        });
        Ok(())
    }

    /// Leaves the part that is open.
    pub fn close(&mut self) {
        let missed = self.cursor.take().map(|cursor| cursor.blocks.reader().missed_bytes());
        self.missed_bytes += missed.unwrap_or(0);
        self.rest_of_block = None;
    }

    /// Whether the part that is open has missed the cache, as the next then probably will.
    pub fn has_read_disk(&self) -> bool {
        self.cursor.as_ref().is_some_and(|cursor| cursor.blocks.has_read_disk())
    }

    /// Has the disk begin on a part that will soon be opened.
    pub fn prefetch(&self, part: &PartView) {
        self.query_for(part).prefetch(part.part());
    }

    /// The rows of the open part's next block that has any. Each block is first shown to `skips`.
    pub fn next(&mut self, skips: &mut dyn FnMut(&Zone<'_>) -> bool) -> Result<Option<Selection>> {
        let Some(cursor) = &mut self.cursor else { return Ok(None) };
        let found = match self.rest_of_block.take() {
            Some(rest) => Some(rest),
            None => {
                let found = cursor.advance_past(&self.query, skips)?;
                found.map(|(block, chosen)| (block.positions().start, chosen))
            }
        };
        Ok(found.map(|(start, chosen)| {
            let (chosen, rest) = chosen.split_at(self.max_rows);
            self.rest_of_block = rest.map(|rest| (start, rest));
            Selection::new(self.query.clone(), cursor.blocks.clone(), start, chosen)
        }))
    }

    /// All the selections of one part.
    pub(super) fn all_of(mut self, part: PartView) -> impl Iterator<Item = Result<Selection>> {
        let failure = self.open(&part, None).err().map(Err);
        failure.into_iter().chain(std::iter::from_fn(move || self.next(&mut |_| false).transpose()))
    }
}

/// Puts small batches together, and lets large ones overtake them.
#[derive(Default)]
pub struct Concatenator {
    small: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
}

impl Concatenator {
    /// Gives a batch if one is ready.
    pub fn push(
        &mut self,
        batch: RecordBatch,
    ) -> std::result::Result<Option<RecordBatch>, ArrowError> {
        if batch.num_rows() >= scaled(SMALL_BATCH_ROWS) {
            return Ok(Some(batch));
        }
        self.rows += batch.num_rows();
        self.bytes += batch.columns().iter().map(|it| pinned_bytes(it)).sum::<usize>();
        self.small.push(batch);
        let is_full = self.rows >= 2 * scaled(SMALL_BATCH_ROWS) || self.bytes >= BATCH_BYTES;
        if is_full { self.finish() } else { Ok(None) }
    }

    /// Gives whatever is left.
    pub fn finish(&mut self) -> std::result::Result<Option<RecordBatch>, ArrowError> {
        let mut small = std::mem::take(self).small;
        match &small[..] {
            [first, _, ..] => concat_batches(first.schema_ref(), &small).map(Some),
            _ => Ok(small.pop()),
        }
    }
}

/// An iterator over the visible rows that pass a filter, as non-empty batches in no particular
/// order. Each step may read the disk. After an error it yields nothing more.
pub struct Scan {
    selector: Selector,
    parts: std::vec::IntoIter<PartView>,
    small: Concatenator,
}

impl Scan {
    pub(super) fn new(query: ScanPlan, parts: Vec<PartView>) -> Scan {
        Scan { selector: Selector::new(query), parts: parts.into_iter(), small: Default::default() }
    }

    /// Uses secondary indexes on these columns, where the filter lists values for them. This
    /// changes only the speed of the scan.
    pub fn indexed_by(mut self, columns: &[ColumnId]) -> Scan {
        Arc::get_mut(&mut self.selector.query).expect("it lends no rows").use_indexes(columns);
        self
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            while let Some(selection) = self.selector.next(&mut |_| false)? {
                if let Some(batch) = self.small.push(selection.to_batch()?)? {
                    return Ok(Some(batch));
                }
            }
            let Some(part) = self.parts.next() else { return Ok(self.small.finish()?) };
            if let Some(next) = self.parts.as_slice().first()
                && self.selector.has_read_disk()
            {
                self.selector.prefetch(next);
            }
            self.selector.open(&part, None)?;
        }
    }
}

impl Iterator for Scan {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        let next = self.next_batch();
        if next.is_err() {
            self.selector.close();
            (self.parts, self.small) = Default::default();
        }
        next.transpose()
    }
}
