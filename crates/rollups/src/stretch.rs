//! Dividing a slice's segments into stretches, level by level.
//!
//! The full segments are put in the table's order, and cut as in a skip list: the name of each
//! decides at which levels a stretch begins with it. So a reader of a period finds the same
//! stretches as one of the whole table, and a compaction spoils only one stretch of each level.
//! Smaller segments will soon be merged, and are in no stretch but their own.

use std::hash::Hash;

use understudy_rows::{Filter, Value};
use understudy_storage::{PartView, Seen, TableView};
use xxhash_rust::xxh3::Xxh3;

/// A stretch is cut into about `1 << LEVEL_BITS` shorter ones.
const LEVEL_BITS: u32 = 3;
/// A segment with less than this fraction of a block is read as quickly as its groups would be.
const BLOCK_SHARE: usize = 8;

/// A whole segment, with the rows of it that one reader sees.
#[derive(Clone)]
pub struct Segment {
    pub(crate) part: PartView,
    pub(crate) seen: Seen,
    name: u128,
}

impl Segment {
    /// `None` for a part that can have no groups.
    pub fn of(part: &PartView) -> Option<Segment> {
        let is_large = part.stored_rows() >= part.settings().block_rows / BLOCK_SHARE;
        let name = part.segment_name().filter(|_| is_large && part.shape().as_of.is_none())?;
        Some(Segment { part: part.clone(), seen: part.seen()?, name })
    }

    pub(crate) fn all_of(view: &TableView) -> Vec<Segment> {
        view.parts(&Filter::default()).iter().filter_map(Segment::of).collect()
    }

    /// That of its [part](PartView::segment_name).
    pub fn name(&self) -> u128 {
        self.name
    }

    pub(crate) fn is_full(&self) -> bool {
        2 * self.part.stored_rows() >= self.part.settings().segment_rows
    }

    /// Its rows.
    pub fn part(&self) -> &PartView {
        &self.part
    }

    /// The least and the greatest value of the column by which its table is first ordered.
    pub(crate) fn leading_bounds(&self) -> Option<(&Value, &Value)> {
        let shape = self.part.shape();
        self.part.bounds(shape.columns[*shape.order.first()?].id)
    }

    fn level(&self) -> u32 {
        self.name.trailing_zeros() / LEVEL_BITS
    }
}

/// The longest stretch of one slice's segments, and those that are too small for it.
pub(crate) fn in_order(segments: Vec<Segment>) -> (Vec<Segment>, Vec<Segment>) {
    let (mut full, small): (Vec<_>, Vec<_>) = segments.into_iter().partition(Segment::is_full);
    full.sort_by_cached_key(|it| (it.leading_bounds().map(|(least, _)| least.clone()), it.name));
    (full, small)
}

/// The stretches of the next level down. One segment has none.
pub(crate) fn pieces(stretch: &[Segment]) -> impl Iterator<Item = &[Segment]> {
    let level = stretch.iter().skip(1).map(Segment::level).max();
    let cut_at = |level| stretch.chunk_by(move |_, next| next.level() < level);
    level.into_iter().flat_map(cut_at)
}

/// It is the same whichever of their rows are seen.
pub(crate) fn name_of(stretch: &[Segment]) -> u128 {
    if let [only] = stretch {
        return only.name;
    }
    let mut hasher = Xxh3::new();
    stretch.iter().for_each(|segment| segment.name.hash(&mut hasher));
    hasher.digest128()
}

pub(crate) fn stored_rows(stretch: &[Segment]) -> usize {
    stretch.iter().map(|segment| segment.part.stored_rows()).sum()
}

/// How many of its rows the reader does not see.
pub(crate) fn unseen_rows(stretch: &[Segment]) -> u64 {
    stretch.iter().map(|segment| segment.seen.unseen_rows()).sum()
}
