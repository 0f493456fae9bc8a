//! The rows that a scan has chosen from one block, before their columns are read.
//!
//! Its holder may drop more of them, and asks for each column in the form that suits it: as an
//! array, [coded](Coded), [narrow](Narrow), or just as its sum.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, new_null_array};
use arrow::compute::concat;
use parking_lot::Mutex;
use smallvec::SmallVec;
use understudy_rows::{ColumnType, Test};

use super::block::{Block, Blocks};
use super::narrow::{self, narrow_type, pick_nulls};
use super::zone::Of;
use super::{Chosen, Coded, Codes, Narrow, ScanPlan, Zone, stored};
use crate::Result;
use crate::column::{bits, missing_values};
use crate::encoding::{Integers, Shape, StoredColumn, widen};

/// Codes are worth their making if there are at least this many rows for each value.
const ROWS_PER_VALUE: usize = 2;

/// Some visible rows of one block that pass a scan's filter. A column is named by its position in
/// the scan's projection. Each method that gives one may read the disk.
#[derive(Clone)]
pub struct Selection {
    query: Arc<ScanPlan>,
    blocks: Arc<Blocks>,
    /// The position of the block's first row.
    start: u32,
    chosen: Chosen,
    /// The columns that have been read, which the cache may not have kept.
    read: Arc<Mutex<SmallVec<[ReadColumn; 4]>>>,
}

type ReadColumn = (usize, Arc<StoredColumn>);

impl Selection {
    pub(super) fn new(
        query: Arc<ScanPlan>,
        blocks: Arc<Blocks>,
        start: u32,
        chosen: Chosen,
    ) -> Self {
        Selection { query, blocks, start, chosen, read: Arc::default() }
    }

    /// How many rows it has.
    pub fn len(&self) -> usize {
        self.chosen.len()
    }

    /// Whether all have been dropped.
    pub fn is_empty(&self) -> bool {
        self.chosen.is_empty()
    }

    /// Whether it has so few of its block's rows that anything done for the block costs the most.
    pub fn is_sparse(&self) -> bool {
        const ROWS_FOR_EACH_CHOSEN: usize = 32;
        const SOME_ROWS: usize = 32;
        let rows = self.block().positions().len();
        matches!(self.block(), Block::Excerpted { .. })
            || self.len() * ROWS_FOR_EACH_CHOSEN < rows
            || self.len() < SOME_ROWS.min(rows / 4)
    }

    /// Which of the table's columns is at this position of the projection.
    pub fn column_id(&self, nth: usize) -> understudy_rows::ColumnId {
        self.query.projection[nth].id
    }

    /// Where each of its rows is in its part.
    pub(super) fn positions(&self) -> impl Iterator<Item = u32> {
        self.chosen.rows().iter().map(|row| self.start + row)
    }

    /// That of its whole block.
    pub fn zone(&self) -> Zone<'_> {
        Zone { query: &self.query, of: Of::Block(self.block(), None) }
    }

    /// Keeps some of its rows, which are numbered from zero.
    pub fn retain(&mut self, among: &Chosen) {
        self.chosen = self.chosen.narrowed(among);
    }

    /// Keeps the rows in which a column is null or passes a test.
    pub fn retain_null_or(&mut self, nth: usize, test: &Test) -> Result<()> {
        let span = self.chosen.span();
        let extent = self.zone().extent(nth).map(|it| {
            it.bounds.is_none_or(|(least, greatest)| test.passes_all_within(least, greatest))
        });
        if extent == Some(true) {
            return Ok(());
        }
        let Some(stored) = self.stored(nth)? else {
            self.chosen = Chosen::range(0..0);
            return Ok(());
        };
        let mut passing = stored::passing(&stored, span.clone(), test)?;
        if let Some(nulls) = stored.nulls() {
            passing = &passing | &!&nulls.inner().slice(span.start, span.len());
        }
        self.chosen = self.chosen.and(passing);
        Ok(())
    }

    /// Keeps the rows in which an integer passes a test. It does nothing, and says so, unless the
    /// column is stored as integers and so many rows are chosen that it is quickest to test all.
    pub fn retain_integers(
        &mut self,
        nth: usize,
        test: impl Fn(i64) -> bool + Copy,
    ) -> Result<bool> {
        let span = self.chosen.span();
        let Some(column) = self.stored(nth)?.filter(|_| 2 * self.len() >= span.len()) else {
            return Ok(false);
        };
        let Shape::Integers(integers) = column.shape() else { return Ok(false) };
        let mut passing = bits(&integers.map(span.clone(), test), |passes| passes);
        if let Some(nulls) = column.nulls() {
            passing = &passing & &nulls.inner().slice(span.start, span.len());
        }
        self.chosen = self.chosen.and(passing);
        Ok(true)
    }

    /// Decodes every column.
    pub fn to_batch(&self) -> Result<RecordBatch> {
        self.query.project(self.block(), &self.chosen)
    }

    /// Decodes one column.
    pub fn array(&self, nth: usize) -> Result<ArrayRef> {
        match self.stored(nth)? {
            Some(column) => self.chosen.decode(&column),
            None => missing_values(&self.query.projection[nth], self.len()),
        }
    }

    /// A column of integers, dates or decimals, if its values fit 64 bits.
    pub fn narrow(&self, nth: usize) -> Result<Option<Narrow>> {
        let data_type = self.column_type(nth).arrow();
        if narrow_type(&data_type).is_none() {
            return Ok(None);
        }
        if let Some(column) = self.stored(nth)?
            && let Shape::Integers(integers) = column.shape()
            && let Some(bounds) = self.bounds(nth)
        {
            let values = self.chosen.unpack(integers, |value| value).into();
            let nulls = pick_nulls(column.nulls(), &self.chosen);
            return Ok(Some(Narrow { values, nulls, bounds, data_type }));
        }
        Ok(Narrow::of(&self.array(nth)?))
    }

    /// What a function gives for each row, if the column is stored as integers and has no nulls.
    pub fn map_integers<T: Copy>(
        &self,
        nth: usize,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<Option<Vec<T>>> {
        let column = self.stored(nth)?.filter(|it| it.nulls().is_none());
        let Some(Shape::Integers(integers)) = column.as_ref().map(|it| it.shape()) else {
            return Ok(None);
        };
        Ok(Some(self.chosen.unpack(integers, convert)))
    }

    /// Adds a column of exact numbers, unscaled, to the totals that `codes` name. It does nothing,
    /// and says so, unless the codes lie in runs and the numbers have no nulls and are narrow.
    pub fn add_up(&self, nth: usize, codes: &Codes, totals: &mut [i128]) -> Result<bool> {
        let Some(column) = self.stored(nth)?.filter(|it| it.nulls().is_none()) else {
            return Ok(false);
        };
        let Shape::Integers(integers) = column.shape() else { return Ok(false) };
        let add = |bounds| narrow::add_runs(integers, bounds, &self.chosen, codes, totals);
        Ok(self.bounds(nth).and_then(add).is_some())
    }

    /// Whether a column is stored as runs of equal numbers, or is constant.
    pub fn has_runs(&self, nth: usize) -> Result<bool> {
        Ok(self.stored(nth)?.is_none_or(|column| match column.shape() {
            Shape::Integers(Integers::Packed { offsets, .. }) => offsets.width() == 0,
            shape => matches!(shape, Shape::Integers(Integers::Runs { .. })),
        }))
    }

    /// A column by its runs, its dictionary or its few possible values, if it has any of those.
    pub fn coded(&self, nth: usize) -> Result<Option<Coded>> {
        let Some(column) = self.stored(nth)? else {
            let values = missing_values(&self.query.projection[nth], 1)?;
            return Ok(Some(Coded {
                codes: Codes::constant(self.len()),
                values,
                are_all_used: true,
            }));
        };
        let Some(mut coded) = self.coded_without_nulls(&column, nth) else { return Ok(None) };
        if let Some(nulls) = pick_nulls(column.nulls(), &self.chosen) {
            let (mut codes, of_null) = (coded.codes.of_each_row().to_vec(), coded.values.len());
            (!nulls.inner()).set_indices().for_each(|row| codes[row] = of_null as u32);
            let values = concat(&[&coded.values, &new_null_array(coded.values.data_type(), 1)])?;
            coded = Coded { codes: Codes::each(codes), values, are_all_used: false };
        }
        Ok(Some(coded))
    }

    fn coded_without_nulls(&self, column: &StoredColumn, nth: usize) -> Option<Coded> {
        let (most, is_whole) = (self.len().div_ceil(ROWS_PER_VALUE), self.len() == column.len());
        let numbers = |values: Vec<i64>| widen(column.column_type(), values, None);
        let (codes, values, are_all_used) = match column.shape() {
            Shape::Dictionary { codes, values } if values.len() <= most => {
                let codes = match self.runs_of(codes) {
                    Some((runs, codes)) => {
                        runs.replaced(&Vec::from_iter(codes.iter().map(|&it| it as u32)))
                    }
                    None => Codes::each(self.chosen.unpack(codes, |code| code as u32)),
                };
                (codes, values.clone(), is_whole)
            }
            Shape::Integers(integers) => match (self.runs_of(integers), self.bounds(nth)?) {
                (Some((runs, values)), _) if values.len() <= most => (runs, numbers(values), true),
                (_, [least, greatest]) if greatest.abs_diff(least) < most as u64 => {
                    let codes =
                        self.chosen.unpack(integers, move |it| it.wrapping_sub(least) as u32);
                    (Codes::each(codes), numbers(Vec::from_iter(least..=greatest)), false)
                }
                _ => return None,
            },
            _ => return None,
        };
        Some(Coded { codes, values, are_all_used })
    }

    /// If the integers are runs, the number of each row's run and the value of each run.
    fn runs_of(&self, integers: &Integers) -> Option<(Codes, Vec<i64>)> {
        match integers {
            Integers::Packed { base, offsets, .. } if offsets.width() == 0 => {
                Some((Codes::constant(self.len()), vec![*base]))
            }
            Integers::Runs { ends, values } => {
                let mut values = values.map(0..ends.len(), |value| value);
                let ends = if ends.last().is_some_and(|&rows| usize::from(rows) == self.len()) {
                    ends.iter().map(|&end| end.into()).collect()
                } else {
                    let (ends, kept) =
                        self.chosen.pick_runs(ends.iter().map(|&it| it.into()).zip(0..));
                    values = kept.iter().map(|&run| values[run as usize]).collect();
                    ends
                };
                Some((Codes::of_runs((ends, (0..values.len() as u32).collect())), values))
            }
            _ => None,
        }
    }

    /// The type of a column.
    pub fn column_type(&self, nth: usize) -> ColumnType {
        self.query.projection[nth].column_type
    }

    fn bounds(&self, nth: usize) -> Option<[i64; 2]> {
        let zone = self.zone();
        let (least, greatest) = zone.extent(nth)?.bounds?;
        Some([stored::narrow(least)?, stored::narrow(greatest)?])
    }

    fn block(&self) -> Block<'_> {
        self.blocks.containing(self.start).expect("its rows were chosen from that block")
    }

    /// `None` if the block was written before the column was added.
    fn stored(&self, nth: usize) -> Result<Option<Arc<StoredColumn>>> {
        let mut read = self.read.lock();
        if let Some((_, column)) = read.iter().find(|(known, _)| *known == nth) {
            return Ok(Some(column.clone()));
        }
        let Some(index) = self.block().index_of(&self.query.projection[nth]) else {
            return Ok(None);
        };
        let column = self.query.column(self.block(), index)?;
        read.push((nth, column.clone()));
        Ok(Some(column))
    }
}
