//! Scans with predicate pushdown and late materialization.
//!
//! A scan rules out rows by the cheapest means first:
//!
//! 1. It skips a segment by its zone maps, or picks candidate rows from its key index, a
//!    secondary index or an [adaptive](super::adaptive_index) one.
//! 2. It skips a block by the block's zone maps, which it searches if the column is in order.
//! 3. It finds the range of rows by binary search, in any tested column that is in ascending order.
//! 4. It tests the remaining rows one by one.
//!
//! The projected columns are read last, and only for a block in which some row passed. Only the
//! rows that passed are decoded.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Schema, SchemaRef};
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use understudy_rows::{Column, ColumnId, Filter, TableShape, Test};

use super::block::{Block, Blocks};
use super::excerpt::Excerpt;
use super::view::Scope;
use super::zone::Of;
use super::{Chosen, Visible, Zone};
use super::{PartView, select, stored};
use crate::column::missing_values;
use crate::encoding::StoredColumn;
use crate::key::{self, Keys};
use crate::part::Part;
use crate::part_id::PartId;
use crate::parts::{Parts, SegmentGroup};
use crate::segment::Segment;
use crate::store::{CacheOnly, CacheOrDisk, ReadMode};
use crate::tablet_index::TabletIndex;
use crate::zone_map::Passing;
use crate::{Result, StorageError, Store};

/// If a filter lists more keys than this, scanning is quicker than the key index.
const MAX_PREFIXES: usize = 1024;

/// Tests, each with the index of the block's array that it applies to.
pub(super) type OpenTests<'q> = SmallVec<[(usize, &'q Test); 4]>;

/// A projection and a filter, resolved against a shape. It reads only one worker's parts.
pub(crate) struct ScanPlan {
    pub(super) store: Arc<Store>,
    pub(super) projection: Vec<Column>,
    schema: SchemaRef,
    pub(super) tests: Vec<(Column, Test)>,
    /// The prefixes of the only index keys that can pass, and how many of their columns to look up
    /// in the Bloom filter.
    prefixes: Option<(Keys, usize)>,
    /// The values that the filter lists for each column that has a secondary index.
    indexed_values: Vec<(Column, Keys)>,
    /// Whether to fail with [`StorageError::NotCached`] instead of reading the disk, or undoing
    /// many commits.
    pub(super) cached_only: bool,
    /// This limits the adaptive indexes that one scan builds.
    pub(super) searched_rows: AtomicU64,
}

impl ScanPlan {
    pub fn new(
        store: &Arc<Store>,
        shape: &TableShape,
        projection: &[usize],
        filter: &Filter,
    ) -> ScanPlan {
        let tests = filter.conditions.iter().filter_map(|condition| {
            Some((
                shape.columns[shape.position_of(condition.column)?].clone(),
                condition.test.clone(),
            ))
        });
        ScanPlan {
            store: store.clone(),
            projection: projection
                .iter()
                .map(|&position| shape.columns[position].clone())
                .collect(),
            schema: shape.schema_of(projection.iter().copied()),
            tests: tests.collect(),
            prefixes: listed_prefixes(shape, filter),
            indexed_values: Vec::new(),
            cached_only: false,
            searched_rows: 0.into(),
        }
    }

    /// A plan that applies one test and projects no columns.
    pub fn testing(store: &Arc<Store>, column: Column, test: Test) -> ScanPlan {
        let schema = Arc::new(Schema::empty());
        ScanPlan {
            store: store.clone(),
            projection: Vec::new(),
            schema,
            tests: vec![(column, test)],
            prefixes: None,
            indexed_values: Vec::new(),
            cached_only: false,
            searched_rows: 0.into(),
        }
    }

    /// Whether it may read the parts that are in `store`.
    pub(super) fn is_on(&self, store: &Arc<Store>) -> bool {
        Arc::ptr_eq(&self.store, store)
    }

    /// The same for another worker's parts.
    pub(super) fn on(&self, store: &Arc<Store>) -> ScanPlan {
        ScanPlan {
            store: store.clone(),
            projection: self.projection.clone(),
            schema: self.schema.clone(),
            tests: self.tests.clone(),
            prefixes: self.prefixes.clone(),
            indexed_values: self.indexed_values.clone(),
            cached_only: self.cached_only,
            searched_rows: 0.into(),
        }
    }

    /// Uses secondary indexes on these columns, where the filter lists values for them.
    pub(super) fn use_indexes(&mut self, columns: &[ColumnId]) {
        for (column, test) in self.tests.iter().filter(|(column, _)| columns.contains(&column.id)) {
            if let Test::OneOf(listed) = test {
                let mut values = Keys::default();
                listed.iter().for_each(|value| values.push_values([value]));
                self.indexed_values.push((column.clone(), values));
            }
        }
    }

    /// Whether the key index or a secondary one leads to its rows.
    pub(super) fn uses_an_index(&self) -> bool {
        self.prefixes.is_some() || !self.indexed_values.is_empty()
    }

    /// The parts that [may match](Self::may_match), each with whether the tablet index led to it.
    pub fn possible_among<'p>(
        &self,
        parts: &'p Parts,
    ) -> impl Iterator<Item = (PartId, &'p Arc<Part>, bool)> {
        let may_pass = |group: &SegmentGroup| {
            let passing =
                |(column, test): &(Column, Test)| Some(group.zone_map_of(column)?.passing(test));
            self.tests.iter().all(|test| passing(test) != Some(Passing::None))
        };
        // A scan is right without an index that cannot be read, and the scrub will repair it.
        let located = self.located_by(parts.index()).unwrap_or(None);
        let last_covered = located.as_ref().and(parts.index().last_covered());
        let located =
            located.into_iter().flatten().filter_map(|id| Some((id, parts.get(&id)?, true)));
        let others = parts.in_groups_after(last_covered, may_pass).map(|(id, it)| (*id, it, false));
        located.chain(others).filter(|(_, part, _)| self.may_match(part))
    }

    /// If the filter lists keys, the only segments that can hold them of those that `index` covers.
    pub(super) fn located_by(&self, index: &TabletIndex) -> Result<Option<Vec<PartId>>> {
        let Some((prefixes, columns)) =
            self.prefixes.as_ref().filter(|_| !index.sections.is_empty())
        else {
            return Ok(None);
        };
        let keys = prefixes.iter().map(|prefix| key::prefix(prefix, *columns));
        let found = match self.cached_only {
            true => index.locate::<CacheOnly>(&self.store, keys)?,
            false => index.locate::<CacheOrDisk>(&self.store, keys)?,
        };
        Ok(Some(found.chunk_by(|one, other| one.0 == other.0).map(|same| same[0].0).collect()))
    }

    /// Whether some row of the part might pass, judging only by what is always in memory.
    pub fn may_match(&self, part: &Part) -> bool {
        let Some(segment) = part.segment() else { return true };
        let may_pass = |(column, test): &(Column, Test)| match segment.zone_map_of(column) {
            Some(zone_map) => zone_map.passing(test) != Passing::None,
            None => test.passes(&column.missing),
        };
        self.tests.iter().all(may_pass)
            && self
                .prefixes
                .as_ref()
                .is_none_or(|(prefixes, _)| !segment.within_range(prefixes).is_empty())
    }

    pub fn matches_any(&self, part: &Arc<Part>, positions: RoaringBitmap) -> Result<bool> {
        if positions.is_empty() || self.tests.is_empty() {
            return Ok(!positions.is_empty());
        }
        Ok(Cursor::new(self, part, Visible::Only(positions))?.advance(self)?.is_some())
    }

    /// The versions within `scope` that pass, hidden or not.
    pub(super) fn positions(&self, part: &Arc<Part>, scope: &Scope<'_>) -> Result<RoaringBitmap> {
        let among = scope
            .candidates
            .cloned()
            .map_or_else(|| Visible::AllBut(Arc::default()), Visible::Only);
        let mut cursor = Cursor::new(self, part, among)?;
        cursor.unread = overlap(cursor.unread, scope.span.clone());
        let mut positions = RoaringBitmap::new();
        while let Some((block, chosen)) = cursor.advance(self)? {
            chosen.insert_in(&mut positions, block.positions().start);
        }
        Ok(positions)
    }

    /// All of a part's `visible` rows that pass, in order of position.
    pub fn read(&self, part: &Arc<Part>, visible: Visible) -> Result<Vec<RecordBatch>> {
        let (mut cursor, mut batches) = (Cursor::new(self, part, visible)?, Vec::new());
        while let Some((block, chosen)) = cursor.advance(self)? {
            batches.push(self.project(block, &chosen)?);
        }
        Ok(batches)
    }

    /// The first visible row of the part that passes, and its position.
    pub fn first_of(&self, view: &PartView) -> Result<Option<(u32, RecordBatch)>> {
        let Some(mut cursor) = self.open(view)? else { return Ok(None) };
        let Some((block, chosen)) = cursor.advance(self)? else { return Ok(None) };
        let row = chosen.rows()[0] as usize;
        let batch = self.project(block, &Chosen::range(row..row + 1))?;
        Ok(Some((block.position_of(row as u32), batch)))
    }

    pub(super) fn open(&self, view: &PartView) -> Result<Option<Cursor>> {
        assert!(self.is_on(view.store()), "a plan reads only one worker's parts");
        if !self.may_match(view.part()) {
            return Ok(None);
        }
        let candidates = self.candidates_in(view.part(), view.is_located)?;
        let excerpt = match candidates {
            None => self.adaptive_candidates(view.part())?,
            Some(_) => None,
        };
        if candidates.as_ref().is_some_and(RoaringBitmap::is_empty)
            || excerpt.as_ref().is_some_and(|excerpt| excerpt.slots.is_empty())
        {
            return Ok(None);
        }
        if self.cached_only && view.is_far_behind() {
            return Err(StorageError::NotCached);
        }
        let (mut blocks, span) = self.blocks_and_span(view.part())?;
        let unread = overlap(span, view.positions.clone());
        if let Some(excerpt) = excerpt {
            return Cursor::over_excerpt(view, blocks, excerpt, unread).map(Some);
        }
        let visible = view.visible(unread.clone(), candidates)?;
        if matches!(visible, Visible::AllBut(_)) {
            blocks.expect(&unread);
        }
        Ok(Some(Cursor { blocks: Arc::new(blocks), visible, unread, is_backwards: false }))
    }

    /// The only positions that can pass, if an index knows.
    pub(super) fn candidates_in(
        &self,
        part: &Part,
        is_located: bool,
    ) -> Result<Option<RoaringBitmap>> {
        match part.segment() {
            Some(segment) if self.cached_only => {
                Ok(self.candidates::<CacheOnly>(segment, is_located)?)
            }
            Some(segment) => self.candidates::<CacheOrDisk>(segment, is_located),
            None => Ok(None),
        }
    }

    fn candidates<R: ReadMode>(
        &self,
        segment: &Segment,
        is_located: bool,
    ) -> std::result::Result<Option<RoaringBitmap>, R::Failure> {
        if let Some((prefixes, columns)) = &self.prefixes {
            let found = segment.find_prefixes::<R>(&self.store, prefixes, *columns, !is_located)?;
            return Ok(found.map(RoaringBitmap::from_iter));
        }
        for (column, values) in &self.indexed_values {
            // A column in ascending order needs no index, because binary search does as well.
            let stored = segment.columns.iter().position(|stored| stored == column);
            if let Some(index) = stored.filter(|&index| !segment.zone_maps[index].ascending)
                && let Some(found) = segment.find_values::<R>(&self.store, index, values)?
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// About how many of the part's rows are left by whole blocks and by adaptive indexes.
    pub(super) fn rows_to_examine(&self, part: &Arc<Part>) -> Result<usize> {
        match part.segment().and_then(|segment| self.adaptive_count(segment)) {
            Some(rows) => Ok(rows),
            None => Ok(self.blocks_and_span(part)?.1.len()),
        }
    }

    pub fn examines_at_least(&self, part: &Arc<Part>, enough: usize) -> Result<bool> {
        let (blocks, everything) = (self.blocks(part)?, Visible::AllBut(Arc::default()));
        let (mut position, mut examined) = (0, 0);
        while let Some(block) = blocks.containing(position).filter(|_| examined < enough) {
            position = block.positions().end;
            examined += self.search(block, &everything)?.map_or(0, |(rows, _)| rows.len());
        }
        Ok(examined >= enough)
    }

    /// Its blocks, and the positions of those that the columns in ascending order allow.
    pub(super) fn blocks_and_span(&self, part: &Arc<Part>) -> Result<(Blocks, Range<u32>)> {
        let blocks = self.blocks(part)?;
        let spans = self.tests.iter().map(|(column, test)| blocks.span_for(column, test));
        let span = spans.fold(0..part.rows(), overlap);
        Ok((blocks, span))
    }

    pub(super) fn blocks(&self, part: &Arc<Part>) -> Result<Blocks> {
        match self.cached_only {
            true => Ok(Blocks::open::<CacheOnly>(&self.store, part)?),
            false => Blocks::open::<CacheOrDisk>(&self.store, part),
        }
    }

    pub(super) fn column(&self, block: Block<'_>, index: usize) -> Result<Arc<StoredColumn>> {
        if let Block::Excerpted { blocks, .. } = block {
            return self.excerpted(blocks, block.positions(), index).map(Arc::new);
        }
        match self.cached_only {
            true => Ok(block.column::<CacheOnly>(&self.store, index)?),
            false => block.column::<CacheOrDisk>(&self.store, index),
        }
    }

    /// Has the disk begin on a part that will probably be read from end to end.
    pub(super) fn prefetch(&self, part: &Part) {
        let Some(segment) = part.segment().filter(|_| self.may_match(part)) else { return };
        let tested = self.tests.iter().filter_map(|(column, test)| {
            let zone_map = segment.zone_map_of(column)?;
            (zone_map.passing(test) == Passing::Some).then_some((column, zone_map.ascending))
        });
        if !self.uses_an_index() && tested.clone().all(|(_, is_searched)| !is_searched) {
            segment.prefetch(&self.store, tested.map(|it| it.0).chain(&self.projection));
        }
    }

    /// Applies a block's zone maps and binary searches. Returns the rows that remain, and the tests
    /// that they must still pass.
    pub(super) fn search(
        &self,
        block: Block<'_>,
        visible: &Visible,
    ) -> Result<Option<(Range<usize>, OpenTests<'_>)>> {
        let mut undecided = OpenTests::new();
        for (nth, (column, test)) in self.tests.iter().enumerate() {
            if block.passed_test() == Some(nth) {
                continue;
            }
            let index = block.index_of(column);
            let absent = || Passing::all_or_none(test.passes(&column.missing));
            match index.map_or_else(absent, |index| block.zone_map(index).passing(test)) {
                Passing::None => return Ok(None),
                Passing::Some => undecided.extend(index.map(|index| (index, test))),
                Passing::All => {}
            }
        }
        // Most tails have no row for a selective scan, and their arrays would have to be built.
        if let Block::Tail(run) = block
            && !run.searches_tail_arrays(undecided.iter().map(|&(at, _)| at))
            && !run.tail.iter().any(|row| undecided.iter().all(|&(at, test)| test.passes(&row[at])))
        {
            return Ok(None);
        }
        let (mut rows, mut open) = (visible.span_within(block.positions()), OpenTests::new());
        for (index, test) in undecided {
            let mut exact = false;
            if block.zone_map(index).ascending && !rows.is_empty() {
                (rows, exact) = stored::search_sorted(&*self.column(block, index)?, test, rows)?;
            }
            open.extend((!exact).then_some((index, test)));
        }
        Ok((!rows.is_empty()).then_some((rows, open)))
    }

    /// Those of the `rows` that a search has left which are visible, and pass the `open` tests.
    pub(super) fn test(
        &self,
        block: Block<'_>,
        visible: &Visible,
        rows: Range<usize>,
        open: OpenTests<'_>,
    ) -> Result<Option<Chosen>> {
        let mut passing: Option<BooleanBuffer> = None;
        for (index, test) in open {
            if passing.as_ref().is_some_and(|passing| passing.count_set_bits() == 0) {
                return Ok(None);
            }
            let passed = match block.array(index) {
                Some(array) => select::passing_within(array, rows.clone(), test),
                None => stored::passing(&*self.column(block, index)?, rows.clone(), test)?,
            };
            passing = Some(match passing {
                Some(passing) => &passing & &passed,
                None => passed,
            });
        }
        Ok(visible.keep(block.positions().start, rows, passing))
    }

    fn decode(&self, block: Block<'_>, of: &Column, rows: &Chosen) -> Result<ArrayRef> {
        let Some(index) = block.index_of(of) else { return missing_values(of, rows.len()) };
        rows.decode(&*self.column(block, index)?)
    }

    pub(super) fn project(&self, block: Block<'_>, chosen: &Chosen) -> Result<RecordBatch> {
        let arrays = self.projection.iter().map(|column| self.decode(block, column, chosen));
        let arrays = arrays.collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(chosen.len()));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options)?)
    }
}

/// The longest prefixes of the index key for which the filter lists values in every column.
fn listed_prefixes(shape: &TableShape, filter: &Filter) -> Option<(Keys, usize)> {
    let (columns, shortest) = (key::index_columns(shape), key::prefix_columns(shape));
    let (length, listed) = (shortest..=columns.len()).rev().find_map(|length| {
        Some((length, filter.combinations(shape, &columns[..length], MAX_PREFIXES)?))
    })?;
    let mut prefixes = Keys::default();
    listed.iter().for_each(|values| prefixes.push_values(values));
    Some((prefixes, if length == columns.len() { length } else { shortest }))
}

fn overlap(one: Range<u32>, other: Range<u32>) -> Range<u32> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// The progress of a scan through one part.
pub(super) struct Cursor {
    pub blocks: Arc<Blocks>,
    visible: Visible,
    /// The positions still to be visited, from the start of a block to the end of one.
    unread: Range<u32>,
    pub is_backwards: bool,
}

impl Cursor {
    pub fn new(query: &ScanPlan, part: &Arc<Part>, visible: Visible) -> Result<Cursor> {
        let (blocks, unread) = query.blocks_and_span(part)?;
        Ok(Cursor { blocks: Arc::new(blocks), visible, unread, is_backwards: false })
    }

    /// For those of the excerpt's rows that lie within `span` and are visible.
    fn over_excerpt(
        view: &PartView,
        blocks: Blocks,
        mut excerpt: Excerpt,
        span: Range<u32>,
    ) -> Result<Cursor> {
        let Excerpt { index, slots, .. } = &mut excerpt;
        let position = |slot| index.position(slot);
        slots.truncate(slots.partition_point(|&slot| position(slot) < span.end));
        slots.drain(..slots.partition_point(|&slot| position(slot) < span.start));
        view.keep_visible(span, slots, position)?;
        let (unread, visible) = (0..slots.len() as u32, Visible::AllBut(Arc::default()));
        let blocks = Arc::new(blocks.excerpted(excerpt));
        Ok(Cursor { blocks, visible, unread, is_backwards: false })
    }

    /// Moves past the next block that may have visible rows, and gives a position in it.
    fn step(&mut self) -> Option<u32> {
        let next = self.visible.end_of(self.unread.clone(), self.is_backwards)?;
        match (self.blocks.containing(next)?.positions(), self.is_backwards) {
            (block, true) => self.unread.end = block.start,
            (block, false) => self.unread.start = block.end,
        }
        Some(next)
    }

    /// The next block that may have visible rows, and which of the part's rows are.
    pub fn next_block(&mut self) -> Option<(Block<'_>, &Visible)> {
        let next = self.step()?;
        Some((self.blocks.containing(next)?, &self.visible))
    }

    /// The next block in which some visible rows pass.
    fn advance(&mut self, query: &ScanPlan) -> Result<Option<(Block<'_>, Chosen)>> {
        self.advance_past(query, &mut |_| false)
    }

    /// The same, but for the blocks that `skips` has no need of.
    pub fn advance_past(
        &mut self,
        query: &ScanPlan,
        skips: &mut dyn FnMut(&Zone<'_>) -> bool,
    ) -> Result<Option<(Block<'_>, Chosen)>> {
        while let Some((block, visible)) = self.next_block() {
            if !skips(&Zone { query, of: Of::Block(block, Some(visible)) })
                && let Some((rows, open)) = query.search(block, visible)?
                && let Some(chosen) = query.test(block, visible, rows, open)?
            {
                let start = block.positions().start;
                return Ok(self.blocks.containing(start).map(|block| (block, chosen)));
            }
        }
        Ok(None)
    }
}
