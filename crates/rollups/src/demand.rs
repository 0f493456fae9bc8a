//! What queries have wanted of a rollup, which decides how much of it the worker makes ahead.
//!
//! It is kept only in memory. So after a restart an automatic rollup costs nothing until its use.

use understudy_rows::Value;

use crate::stretch::{Segment, stored_rows};

#[derive(Clone, Default)]
pub(crate) struct Demand {
    /// The stored rows of the segments that queries have asked for, each time that they did.
    pub rows: u64,
    /// The least and the greatest value of the table's leading column in those segments.
    range: Option<[Value; 2]>,
}

impl Demand {
    pub fn note(&mut self, segments: &[Segment]) {
        self.rows = self.rows.saturating_add(stored_rows(segments) as u64);
        for (least, greatest) in segments.iter().filter_map(Segment::leading_bounds) {
            let [low, high] = self.range.get_or_insert_with(|| [least.clone(), greatest.clone()]);
            if *least < *low {
                *low = least.clone();
            }
            if *greatest > *high {
                *high = greatest.clone();
            }
        }
    }

    /// Whether the segment has rows of the periods that have been asked for, or of those between.
    pub fn covers(&self, segment: &Segment) -> bool {
        match (&self.range, segment.leading_bounds()) {
            (Some([low, high]), Some((least, greatest))) => least <= high && greatest >= low,
            (_, bounds) => bounds.is_none(),
        }
    }
}
