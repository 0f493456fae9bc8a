//! Cardinality feedback: how many rows a repeated aggregate really read last time.
//!
//! The planner's estimate counts every row that the aggregate covers, but most of those may be in
//! segments whose partial results are cached. Going by the estimate, a dashboard over a large day
//! would be queued and scheduled as if it were a long report.

use quick_cache::sync::Cache;

use crate::operators::{Fragment, Operation, PerPart, nodes_of};
use crate::transport::Counts;

const PLANS_REMEMBERED: usize = 4096;

pub(crate) struct CardinalityFeedback(Cache<u128, u64>);

impl Default for CardinalityFeedback {
    fn default() -> CardinalityFeedback {
        CardinalityFeedback(Cache::new(PLANS_REMEMBERED))
    }
}

impl CardinalityFeedback {
    /// About how many rows the fragment's tasks will take in this time.
    pub fn rows_of(&self, fragment: &Fragment) -> f64 {
        let last_time = fingerprint_of(fragment).and_then(|fingerprint| self.0.get(&fingerprint));
        last_time.map_or(fragment.rows, |rows| fragment.rows.min(rows as f64))
    }

    pub fn note(&self, fragment: &Fragment, counts: &Counts) {
        let Some(fingerprint) = fingerprint_of(fragment) else { return };
        let own = counts.iter().filter(|((id, _), _)| *id == fragment.id);
        self.0.insert(fingerprint, own.map(|(_, count)| count.rows_read).sum());
    }
}

fn fingerprint_of(fragment: &Fragment) -> Option<u128> {
    nodes_of(&fragment.plan).find_map(PerPart::of).map(|per_part| per_part.fingerprint)
}
