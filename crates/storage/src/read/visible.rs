//! Combines what a filter passes with what a reader may see, a block at a time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{BooleanBufferBuilder, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::util::bit_util::set_bit;
use roaring::RoaringBitmap;

/// The versions of a part that a scan may return.
pub(crate) enum Visible {
    AllBut(Arc<RoaringBitmap>),
    Only(RoaringBitmap),
}

/// The rows chosen from a block, counted from its start.
pub(super) enum Chosen {
    Range(Range<usize>),
    Listed(UInt32Array),
}

impl Chosen {
    pub fn len(&self) -> usize {
        match self {
            Chosen::Range(rows) => rows.len(),
            Chosen::Listed(rows) => rows.len(),
        }
    }

    /// Adds them to a set of positions, if their block begins at `start`.
    pub fn insert_in(&self, positions: &mut RoaringBitmap, start: u32) {
        /// For more rows than this, it is quicker to set plain bits and convert them all at once.
        const FEW_ROWS: usize = 64;
        match self {
            Chosen::Range(rows) => {
                positions.insert_range(start + rows.start as u32..start + rows.end as u32);
            }
            Chosen::Listed(rows) if rows.len() <= FEW_ROWS => {
                positions.extend(rows.values().iter().map(|row| start + row))
            }
            Chosen::Listed(rows) => {
                let mut bits = vec![0; rows.value(rows.len() - 1) as usize / 8 + 1];
                rows.values().iter().for_each(|&row| set_bit(&mut bits, row as usize));
                *positions |= RoaringBitmap::from_lsb0_bytes(start, &bits);
            }
        }
    }

    /// The first `count` rows, and the others if there are any.
    pub fn split_at(self, count: usize) -> (Chosen, Option<Chosen>) {
        match self {
            all if all.len() <= count => (all, None),
            Chosen::Range(Range { start, end }) => {
                (Chosen::Range(start..start + count), Some(Chosen::Range(start + count..end)))
            }
            Chosen::Listed(rows) => {
                let others = rows.slice(count, rows.len() - count);
                (Chosen::Listed(rows.slice(0, count)), Some(Chosen::Listed(others)))
            }
        }
    }
}

impl Visible {
    /// The first position from `position` on that may be visible.
    pub(super) fn skip_to(&self, position: u32) -> Option<u32> {
        match self {
            Visible::AllBut(_) => Some(position),
            Visible::Only(positions) => positions.range(position..).next(),
        }
    }

    /// A range of the block's rows that includes all the visible ones.
    pub(super) fn span_within(&self, block: Range<u32>) -> Range<usize> {
        match self {
            Visible::AllBut(hidden) if hidden.contains_range(block.clone()) => 0..0,
            Visible::AllBut(_) => 0..block.len(),
            Visible::Only(positions) => {
                let mut inside = positions
                    .range(block.clone())
                    .map(|position| (position - block.start) as usize);
                inside.next().map_or(0..0, |first| first..inside.next_back().unwrap_or(first) + 1)
            }
        }
    }

    /// Those of `rows`, in the block that begins at `start`, that are both visible and `passing`.
    pub(super) fn keep(
        &self,
        start: u32,
        rows: Range<usize>,
        passing: Option<BooleanBuffer>,
    ) -> Option<Chosen> {
        let passed = passing.as_ref().map_or(rows.len(), BooleanBuffer::count_set_bits);
        if passed == 0 {
            return None;
        }
        let (set, wanted) = match self {
            Visible::AllBut(hidden) => (&**hidden, false),
            Visible::Only(positions) => (positions, true),
        };
        let positions = start + rows.start as u32..start + rows.end as u32;
        let members = set.range_cardinality(positions.clone()) as usize;
        let all_visible = members == if wanted { rows.len() } else { 0 };
        if all_visible && passed == rows.len() {
            return Some(Chosen::Range(rows));
        }
        let mut listed = Vec::with_capacity(passed);
        let mut list = |bits: &BooleanBuffer| {
            listed.extend(bits.set_indices_u32().map(|bit| rows.start as u32 + bit))
        };
        match passing {
            Some(passing) if all_visible => list(&passing),
            Some(passing) if passed * 4 < members => {
                list(&passing);
                listed.retain(|row| set.contains(start + row) == wanted);
            }
            passing => {
                let mut visible = BooleanBufferBuilder::new(rows.len());
                visible.append_n(rows.len(), !wanted);
                set.range(positions.clone()).for_each(|member| {
                    visible.set_bit((member - positions.start) as usize, wanted)
                });
                let visible = visible.finish();
                list(&passing.map_or_else(|| visible.clone(), |passing| &passing & &visible));
            }
        }
        (!listed.is_empty()).then(|| Chosen::Listed(listed.into()))
    }
}
