//! Cardinality feedback: how many rows a repeated fragment really read last time.
//!
//! The planner's estimate counts every row that the aggregate covers, but most of those may be in
//! segments whose partial results are cached. Going by the estimate, a dashboard over a large day
//! would be queued and scheduled as if it were a long report.
//!
//! An estimate can also be too low, as for a popular value. Scans that have proved too large for
//! pushback are remembered, so that the round trip is wasted only once.

use quick_cache::sync::Cache;

use crate::operators::{Fragment, Operation, PerPart, nodes_of};
use crate::transport::Counts;

const PLANS_REMEMBERED: usize = 4096;

pub(crate) struct CardinalityFeedback {
    rows_read: Cache<u128, u64>,
    too_many: Cache<u64, ()>,
}

impl Default for CardinalityFeedback {
    fn default() -> CardinalityFeedback {
        CardinalityFeedback {
            rows_read: Cache::new(PLANS_REMEMBERED),
            too_many: Cache::new(PLANS_REMEMBERED),
        }
    }
}

impl CardinalityFeedback {
    /// About how many rows the fragment's tasks will take in this time.
    pub fn rows_of(&self, fragment: &Fragment) -> f64 {
        let last_time =
            fingerprint_of(fragment).and_then(|fingerprint| self.rows_read.get(&fingerprint));
        last_time.map_or(fragment.rows, |rows| fragment.rows.min(rows as f64))
    }

    /// Whether some worker has declined to send the rows of the scans with this fingerprint.
    pub fn were_too_many(&self, fingerprint: u64) -> bool {
        self.too_many.get(&fingerprint).is_some()
    }

    pub fn note_too_many(&self, fingerprint: u64) {
        self.too_many.insert(fingerprint, ());
    }

    pub fn note(&self, fragment: &Fragment, counts: &Counts) {
        let Some(fingerprint) = fingerprint_of(fragment) else { return };
        let own = counts.iter().filter(|((id, _), _)| *id == fragment.id);
        self.rows_read.insert(fingerprint, own.map(|(_, count)| count.rows_read).sum());
    }
}

fn fingerprint_of(fragment: &Fragment) -> Option<u128> {
    nodes_of(&fragment.plan).find_map(PerPart::of).map(|per_part| per_part.fingerprint)
}
