//! Windows: flat copies of the few rows that a tablet's segments have in one range of its order.
//!
//! Dashboards keep asking about the same period, each for another store or product. In a wide
//! system a slice has some hundred rows of that period, and finding them costs ten times what
//! testing them does: each zone map, directory and block on the way is a miss of the processor's
//! cache. So once a range has been [asked for](Subject) a few times, its rows are copied to one
//! entry of the block cache, with the list of the other parts that are worth a visit.
//!
//! # Invariants
//!
//! - A window has versions, hidden or not, and only of segments. So no write or commit changes it,
//!   and each reader finds out for itself which of the rows that pass it may see.
//! - It serves only the [generation](crate::parts::Parts::generation) that it was made from. Each
//!   part of that which can have a row in the range is either copied or listed.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat_batches;
use understudy_host::miniature::{Shortcut, scaled};
use understudy_rows::{Column, ColumnType, Condition, Filter, Test};

use super::view::Scope;
use super::{ScanPlan, TableView, Visible, stored};
use crate::encoding::StoredColumn;
use crate::part_id::PartId;
use crate::store::Decoded;
use crate::subjects::Subject;
use crate::{Result, StorageError};

/// Beyond this many, a search of the segment itself is as quick.
const MAX_ROWS: usize = 4 << 10;
const MAX_COLUMNS: usize = 8;
/// Groups of segments are better at pruning more.
const MAX_PARTS: usize = 64;

/// The cache's keys count down from this, which is the offset of no piece.
const WINDOW_KEY: u64 = u64::MAX - (3 << 60);

pub(super) struct Window {
    generation: u64,
    /// `None` if the range has too many parts.
    contents: Option<Contents>,
}

pub(super) struct Contents {
    /// One for each of the subject's, unless there are no rows.
    pub columns: Vec<Arc<StoredColumn>>,
    /// That of each row in its segment.
    positions: Vec<u32>,
    segments: Vec<Copied>,
    /// The runs, and the segments that have too many rows in the range.
    pub others: Vec<PartId>,
}

struct Copied {
    part: PartId,
    /// Where its rows end in the window.
    end: usize,
    /// The blocks that they are from.
    span: Range<u32>,
}

impl Subject {
    /// `None` if no window could help the query, or one might be large.
    pub(super) fn of(view: &TableView, projection: &[usize], query: &ScanPlan) -> Option<Subject> {
        let shape = view.shape();
        let first = &shape.columns[*shape.order.first()?];
        let is_range = |(column, test): &&(Column, Test)| {
            column == first && !matches!(test, Test::OneOf(values) if values.len() > 1)
        };
        let range = query.tests.iter().find(is_range)?.clone();
        let mut columns = Vec::from_iter(projection.iter().map(|&it| shape.columns[it].clone()));
        for tested in query.tests.iter().filter(|&it| *it != range) {
            if !columns.contains(&tested.0) {
                columns.push(tested.0.clone());
            }
        }
        let is_long = |it: &Column| matches!(it.column_type, ColumnType::Text | ColumnType::Bytes);
        let suits = shape.as_of.is_none()
            && view.only.is_none()
            && !query.uses_an_index()
            && columns.len() <= MAX_COLUMNS
            && !columns.iter().chain([first]).any(is_long);
        suits.then_some(Subject { range, columns })
    }
}

impl Decoded for Window {
    fn memory_bytes(&self) -> usize {
        let of = |Contents { columns, positions, segments, others }: &Contents| {
            let lists = size_of_val(&positions[..]) + size_of_val(&segments[..]);
            lists
                + size_of_val(&others[..])
                + columns.iter().map(|it| it.memory_bytes()).sum::<usize>()
        };
        size_of::<Window>() + self.contents.as_ref().map_or(0, of)
    }
}

impl Window {
    /// That of the subject with this number. If it has to be made, that takes one of `may_make`.
    pub fn of(
        view: &TableView,
        (subject, number): (&Subject, u64),
        query: &ScanPlan,
        may_make: &mut usize,
    ) -> Option<Arc<Window>> {
        let (file, generation) = (view.parts.newest_file()?, view.parts.generation());
        let known = query.store.in_cache::<Window>(file, WINDOW_KEY - number);
        if let Some(window) = known.filter(|it| it.generation == generation) {
            return Some(window);
        }
        *may_make = may_make.checked_sub(1)?;
        // The read meets the same error by itself, if it needs that piece.
        let contents = Contents::copy(view, subject, query.cached_only).ok()?;
        Some(query.store.keep((file, WINDOW_KEY - number), Window { generation, contents }))
    }

    pub fn contents(&self) -> Option<&Contents> {
        self.contents.as_ref()
    }
}

impl Contents {
    fn copy(view: &TableView, subject: &Subject, cached_only: bool) -> Result<Option<Contents>> {
        let (Subject { range: (ordered, test), columns }, shape) = (subject, view.shape());
        let conditions = vec![Condition { column: ordered.id, test: test.clone() }];
        let projection = Vec::from_iter(columns.iter().filter_map(|it| shape.position_of(it.id)));
        let mut query = view.query(&projection, &Filter { conditions });
        query.cached_only = cached_only;
        let parts = Vec::from_iter(query.possible_among(&view.parts).take(MAX_PARTS + 1));
        if parts.len() > MAX_PARTS {
            return Ok(None);
        }
        let (mut positions, mut segments, mut others, mut batches) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (id, part, _) in parts {
            let (span, room) = (query.blocks_and_span(part)?.1, scaled(MAX_ROWS) - positions.len());
            let scope = Scope { span, candidates: None };
            let may_fit = |block_rows: u32| scope.span.len() <= room + 2 * block_rows as usize;
            let found = part.segment().filter(|it| may_fit(it.block_rows));
            let found = found.map(|_| query.positions(part, &scope)).transpose()?;
            match found.filter(|found| found.len() <= room as u64) {
                None => others.push(id),
                Some(found) if found.is_empty() => {}
                Some(found) => {
                    positions.extend(&found);
                    batches.extend(query.read(part, Visible::Only(found))?);
                    segments.push(Copied { part: id, end: positions.len(), span: scope.span });
                }
            }
        }
        let rows =
            batches.first().map(|it| concat_batches(it.schema_ref(), &batches)).transpose()?;
        assert_eq!(rows.as_ref().map_or(0, |it| it.num_rows()), positions.len());
        let plain = |(array, of): (&ArrayRef, &Column)| {
            Arc::new(StoredColumn::plain(of.column_type, array.clone()))
        };
        let columns = rows.iter().flat_map(|it| it.columns()).zip(columns).map(plain).collect();
        Ok(Some(Contents { columns, positions, segments, others }))
    }

    /// How many versions it has.
    pub fn rows(&self) -> usize {
        self.positions.len()
    }

    /// Those of them that pass the query's tests and that `view` shows, in order.
    pub fn search(
        &self,
        view: &TableView,
        subject: &Subject,
        query: &ScanPlan,
    ) -> Result<Vec<u32>> {
        Shortcut::Window.note();
        let mut passing: Option<BooleanBuffer> = None;
        for (column, test) in query.tests.iter().filter(|&it| *it != subject.range) {
            let nth = subject.columns.iter().position(|it| it == column).expect("it is tested");
            let Some(values) = self.columns.get(nth) else { return Ok(Vec::new()) };
            let passed = stored::passing(values, 0..self.rows(), test)?;
            passing = Some(passing.map_or_else(|| passed.clone(), |passing| &passing & &passed));
        }
        let passing = match passing {
            Some(passing) => Vec::from_iter(passing.set_indices_u32()),
            None => Vec::from_iter(0..self.rows() as u32),
        };
        let (mut rest, mut found) = (&passing[..], Vec::with_capacity(passing.len()));
        for Copied { part, end, span } in &self.segments {
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|&row| (row as usize) < *end));
            if own.is_empty() {
                continue;
            }
            let (part, mut own) = (view.part(*part), own.to_vec());
            if query.cached_only && part.is_far_behind() {
                return Err(StorageError::NotCached);
            }
            part.keep_visible(span.clone(), &mut own, |row| self.positions[row as usize])?;
            found.extend(own);
        }
        Ok(found)
    }
}
