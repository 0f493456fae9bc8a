//! Excerpts: the rows that an [adaptive index](super::adaptive_index) finds in a segment, read as
//! if they were its only blocks.
//!
//! Those rows are scattered, a few to each stored block, so visiting the blocks costs far more than
//! the rows do. A column that is often read in this way therefore gets a *covering copy*, in the
//! order of the index. There the rows of one value lie side by side.
//!
//! An excerpt keeps the rows in their stored order, so the segment's zone maps hold for it. Their
//! bounds need not be among its values, so it has no [extremes](super::Zone::extremes).

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::concat;
use understudy_host::miniature::Shortcut;
use understudy_rows::ColumnType;

use super::adaptive_index::{Demand, Index};
use super::block::{Block, Blocks};
use super::{ScanPlan, stored};
use crate::Result;
use crate::column::take;
use crate::encoding::{Shape, StoredColumn, gather, widen};
use crate::segment::Segment;
use crate::store::Decoded;

/// Picking a value from its stored block takes about as long as copying this many.
const COPIES_PER_PICK: usize = 32;
/// Visiting the block takes as long as this many.
const COPIES_PER_VISIT: usize = 512;

/// The cache's keys count down from these. Each pair of columns has one of each.
const COPY_KEY: u64 = u64::MAX - (1 << 60);
const DEMAND_KEY: u64 = u64::MAX - (2 << 60);

/// Some visible rows of a segment.
pub(super) struct Excerpt {
    pub index: Arc<Index>,
    /// The rows' places in the index, in order of their positions.
    pub slots: Vec<u32>,
    /// Which of the scan's tests they are known to pass. There is none if hashes may collide.
    pub passed_test: Option<usize>,
}

/// One column of a segment, in the order of an index.
struct CoveringCopy {
    /// For each slot, its integer or its code less `base`, in `width` bytes.
    offsets: Vec<u8>,
    width: usize,
    base: i64,
    nulls: Option<NullBuffer>,
    dictionary: Option<ArrayRef>,
}

impl Decoded for CoveringCopy {
    fn memory_bytes(&self) -> usize {
        let of_nulls = self.nulls.as_ref().map_or(0, |nulls| nulls.buffer().len());
        let of_dictionary = self.dictionary.as_ref().map_or(0, |it| it.get_array_memory_size());
        size_of::<CoveringCopy>() + self.offsets.len() + of_nulls + of_dictionary
    }
}

/// Calls a function whose one generic argument is a width of 1, 2, 4 or 8.
macro_rules! by_width {
    ($width:expr, $function:ident $arguments:tt) => {
        match $width {
            1 => $function::<1> $arguments,
            2 => $function::<2> $arguments,
            4 => $function::<4> $arguments,
            _ => $function::<8> $arguments,
        }
    };
}

impl ScanPlan {
    /// One of the segment's columns, for some `rows` of the excerpt that `blocks` has.
    pub(super) fn excerpted(
        &self,
        blocks: &Blocks,
        rows: Range<u32>,
        column: usize,
    ) -> Result<StoredColumn> {
        let (segment, Excerpt { index, slots, .. }) = blocks.excerpt().expect("it has an excerpt");
        let slots = &slots[rows.start as usize..rows.end as usize];
        let column_type = segment.columns[column].column_type;
        let pair = (index.column as u64) << u32::BITS | column as u64;
        if let Some(copy) = self.store.in_cache::<CoveringCopy>(segment.file, COPY_KEY - pair) {
            Shortcut::CoveringCopy.note();
            return Ok(StoredColumn::plain(column_type, copy.at(slots, column_type)));
        }
        let (mut visited, mut places, mut within) = (Vec::new(), Vec::new(), 0..0);
        for position in slots.iter().map(|&slot| index.position(slot)) {
            if !within.contains(&position) {
                let block = blocks.stored(position).expect("the index has only stored rows");
                visited.push(self.column(block, column)?);
                within = block.positions();
            }
            places.push((visited.len() - 1, (position - within.start) as usize));
        }
        let spent = COPIES_PER_PICK * places.len() + COPIES_PER_VISIT * visited.len();
        // With one row or two, the copy would be visited as often as the blocks are.
        if !self.cached_only && visited.len() > 2 && visited.iter().all(|it| can_be_copied(it)) {
            let demand = Demand::of(&self.store, segment.file, DEMAND_KEY - pair)?;
            if demand.is_met_by(spent, segment.rows as usize)
                && let Some(copy) = self.copy(blocks, segment, index, column)?
            {
                self.store.keep((segment.file, COPY_KEY - pair), copy);
                demand.renew();
            }
        }
        let visited = Vec::from_iter(visited.iter().map(AsRef::as_ref));
        Ok(StoredColumn::plain(column_type, gather(column_type, &visited, &places)?))
    }

    /// `None` unless every block holds integers, or every block a dictionary.
    fn copy(
        &self,
        blocks: &Blocks,
        segment: &Segment,
        index: &Index,
        column: usize,
    ) -> Result<Option<CoveringCopy>> {
        let next = |block: &Block<'_>| blocks.stored(block.positions().end);
        let stored =
            std::iter::successors(blocks.stored(0), next).map(|it| self.column(it, column));
        let stored = stored.collect::<Result<Vec<_>>>()?;
        let (mut lists, mut dictionaries, mut codes) = (Vec::new(), Vec::new(), 0);
        for block in &stored {
            match block.shape() {
                Shape::Integers(integers) => lists.push((integers, 0)),
                Shape::Dictionary { codes: own, values } => {
                    lists.push((own, codes));
                    dictionaries.push(&**values);
                    codes += values.len() as i64;
                }
                _ => return Ok(None),
            }
        }
        let dictionary = (!dictionaries.is_empty()).then(|| concat(&dictionaries)).transpose()?;
        let bounds = segment.zone_maps[column].bounds();
        let bounds =
            bounds.and_then(|(least, most)| stored::narrow(least).zip(stored::narrow(most)));
        let Some((base, greatest)) = dictionary.as_ref().map(|_| (0, codes)).or(bounds) else {
            return Ok(None);
        };
        let width = (greatest.abs_diff(base).max(1).ilog(256) as usize + 1).next_power_of_two();
        let offsets = stored.iter().zip(lists).map(|(block, (integers, first_code))| {
            integers.map(0..block.len(), move |it| it.wrapping_add(first_code).wrapping_sub(base))
        });
        let is_valid = |position: u32| {
            let nulls = stored[(position / segment.block_rows) as usize].nulls();
            nulls.is_none_or(|nulls| nulls.is_valid((position % segment.block_rows) as usize))
        };
        let has_nulls = stored.iter().any(|block| block.nulls().is_some());
        let nulls = has_nulls.then(|| index.positions().map(is_valid).collect());
        let offsets = by_width!(width, reordered(offsets, index));
        Ok(Some(CoveringCopy { offsets, width, base, nulls, dictionary }))
    }
}

fn can_be_copied(block: &StoredColumn) -> bool {
    matches!(block.shape(), Shape::Integers(_) | Shape::Dictionary { .. })
}

fn reordered<const WIDTH: usize>(blocks: impl Iterator<Item = Vec<i64>>, index: &Index) -> Vec<u8> {
    let low_bytes = |offset: i64| std::array::from_fn(|nth| offset.to_le_bytes()[nth]);
    let mut all = Vec::<[u8; WIDTH]>::with_capacity(index.positions().len());
    blocks.for_each(|offsets| all.extend(offsets.into_iter().map(low_bytes)));
    Vec::from_iter(index.positions().map(|position| all[position as usize])).into_flattened()
}

fn picked<const WIDTH: usize>(copy: &CoveringCopy, slots: &[u32]) -> Vec<i64> {
    let (offsets, base) = (copy.offsets.as_chunks::<WIDTH>().0, copy.base);
    let pick = |&slot: &u32| {
        let mut bytes = [0; size_of::<i64>()];
        bytes[..WIDTH].copy_from_slice(&offsets[slot as usize]);
        base.wrapping_add(i64::from_le_bytes(bytes))
    };
    slots.iter().map(pick).collect()
}

impl CoveringCopy {
    fn at(&self, slots: &[u32], column_type: ColumnType) -> ArrayRef {
        let values = by_width!(self.width, picked(self, slots));
        let pick = |all: &NullBuffer| slots.iter().map(|&it| all.is_valid(it as usize)).collect();
        let nulls = self.nulls.as_ref().map(pick).filter(|it: &NullBuffer| it.null_count() > 0);
        let Some(dictionary) = &self.dictionary else { return widen(column_type, values, nulls) };
        take(dictionary, &UInt32Array::new(values.iter().map(|&it| it as u32).collect(), nulls))
    }
}
