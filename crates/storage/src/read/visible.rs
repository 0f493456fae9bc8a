//! Combines what a filter passes with what a reader may see, a block at a time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use roaring::RoaringBitmap;

use super::Chosen;

/// The versions of a part that a scan may return.
pub(crate) enum Visible {
    AllBut(Arc<RoaringBitmap>),
    Only(RoaringBitmap),
}

impl Visible {
    /// The first or the last of `positions` that may be visible.
    pub(super) fn end_of(&self, mut positions: Range<u32>, is_last: bool) -> Option<u32> {
        match self {
            _ if positions.is_empty() => None,
            Visible::AllBut(_) if is_last => positions.next_back(),
            Visible::AllBut(_) => positions.next(),
            Visible::Only(only) if is_last => only.range(positions).next_back(),
            Visible::Only(only) => only.range(positions).next(),
        }
    }

    pub(super) fn count_within(&self, positions: Range<u32>) -> usize {
        match self {
            Visible::AllBut(it) => positions.len() - it.range_cardinality(positions) as usize,
            Visible::Only(only) => only.range_cardinality(positions) as usize,
        }
    }

    /// Keeps the visible ones of some rows, which are in order of position.
    pub(super) fn retain(&self, rows: &mut Vec<u32>, position: impl Fn(u32) -> u32) {
        /// Searching the set takes as long as stepping over this many of its members.
        const STEPS_PER_SEARCH: u64 = 8;
        match self {
            Visible::AllBut(hidden) if hidden.is_empty() => {}
            Visible::AllBut(hidden) if hidden.len() < STEPS_PER_SEARCH * rows.len() as u64 => {
                let mut hidden = hidden.iter();
                let mut next = hidden.next();
                rows.retain(|&row| {
                    while next.is_some_and(|next| next < position(row)) {
                        next = hidden.next();
                    }
                    next != Some(position(row))
                })
            }
            Visible::AllBut(hidden) => rows.retain(|&row| !hidden.contains(position(row))),
            Visible::Only(only) => rows.retain(|&row| only.contains(position(row))),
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
        let chosen = match passing {
            None if all_visible => Chosen::range(rows),
            Some(passing) if all_visible => Chosen::masked(rows.start, passing),
            Some(passing) if passed * 4 < members => {
                let listed = passing.set_indices_u32().map(|bit| rows.start as u32 + bit);
                let is_visible = |row: &u32| set.contains(start + row) == wanted;
                Chosen::listed(Vec::from_iter(listed.filter(is_visible)))
            }
            passing => {
                let mut visible = BooleanBufferBuilder::new(rows.len());
                visible.append_n(rows.len(), !wanted);
                set.range(positions.clone()).for_each(|member| {
                    visible.set_bit((member - positions.start) as usize, wanted)
                });
                let visible = visible.finish();
                let both = passing.map_or_else(|| visible.clone(), |passing| &passing & &visible);
                Chosen::masked(rows.start, both)
            }
        };
        (!chosen.is_empty()).then_some(chosen)
    }
}
