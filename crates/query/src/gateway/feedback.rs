//! Cardinality feedback: how many rows a repeated fragment really read when it last finished.
//!
//! The planner's estimate counts every row that the aggregate covers, but most of those may be in
//! segments whose partial results are cached. Going by the estimate, a dashboard over a large day
//! would be queued and scheduled as if it were a long report.
//!
//! One with new values is expected to read what others of its shape lately have. The planner takes
//! each value to be the commonest, but the common ones are soon cached and the rest have few rows.
//!
//! An estimate can also be too low, as for a popular value. Scans that have proved too large for
//! pushback are remembered, so that the round trip is wasted only once.

use std::hash::{Hash, Hasher};

use quick_cache::sync::Cache;
use understudy_dispatch::Counts;
use understudy_operators::{Fragment, GatewayBroadcast, Operation, PerPart, Plan, Scan, nodes_of};
use xxhash_rust::xxh3::Xxh3;

const PLANS_REMEMBERED: usize = 4096;
/// The weight of the latest run in a moving average.
const LATEST_WEIGHT: f64 = 0.2;

pub(crate) struct CardinalityFeedback {
    rows_read: Cache<u64, u64>,
    /// For each shape of cached aggregate, a moving average of the logarithm of those rows.
    typical: Cache<u64, f64>,
    too_many: Cache<u64, ()>,
}

impl Default for CardinalityFeedback {
    fn default() -> CardinalityFeedback {
        CardinalityFeedback {
            rows_read: Cache::new(PLANS_REMEMBERED),
            typical: Cache::new(PLANS_REMEMBERED),
            too_many: Cache::new(PLANS_REMEMBERED),
        }
    }
}

impl CardinalityFeedback {
    /// About how many rows the fragment's tasks will take in this time.
    pub fn rows_of(&self, fragment: &Fragment) -> f64 {
        let Some((shape, fingerprint)) = names_of(fragment) else { return fragment.rows };
        let last_time = self.rows_read.get(&fingerprint).map(|rows| rows as f64);
        let typical = self.typical.get(&shape).map(f64::exp_m1);
        last_time.into_iter().chain(typical).fold(fragment.rows, f64::min)
    }

    /// Whether the fragment is a cached aggregate that read no more than `rows` last time.
    pub fn reads_at_most(&self, fragment: &Fragment, rows: usize) -> bool {
        let last_time = names_of(fragment).and_then(|(_, it)| self.rows_read.get(&it));
        last_time.is_some_and(|read| read <= rows as u64) && is_cached(fragment)
    }

    /// About what share of a plan's work is left once cached results are used, if these are all of
    /// its fragments. Other work may need much memory, so it is never judged by an earlier run.
    pub fn uncached_share<'f>(&self, mut fragments: impl Iterator<Item = &'f Fragment>) -> f64 {
        match (fragments.next().filter(|fragment| is_cached(fragment)), fragments.next()) {
            (Some(only), None) => self.rows_of(only) / only.rows.max(1.0),
            _ => 1.0,
        }
    }

    /// Whether some worker has declined to send the rows of the scans with this fingerprint.
    pub fn were_too_many(&self, fingerprint: u64) -> bool {
        self.too_many.get(&fingerprint).is_some()
    }

    pub fn note_too_many(&self, fingerprint: u64) {
        self.too_many.insert(fingerprint, ());
    }

    pub fn note(&self, fragment: &Fragment, counts: &Counts) {
        let Some((shape, fingerprint)) = names_of(fragment) else { return };
        let own = counts.iter().filter(|((id, _), _)| *id == fragment.id);
        // Cached groups are work too, if they are many.
        let rows: u64 = own.map(|(_, count)| count.rows_read.max(count.rows_sent)).sum();
        self.rows_read.insert(fingerprint, rows);
        if is_cached(fragment) {
            let latest = (rows as f64).ln_1p();
            let before = self.typical.get(&shape).unwrap_or(latest);
            self.typical.insert(shape, before + LATEST_WEIGHT * (latest - before));
        }
    }
}

/// Whether all of the fragment's rows pass through a cached aggregate.
fn is_cached(fragment: &Fragment) -> bool {
    let is_leaf = |node: &&Plan| node.children().is_empty() && GatewayBroadcast::of(node).is_none();
    nodes_of(&fragment.plan).any(|node| PerPart::of(node).is_some())
        && nodes_of(&fragment.plan).filter(is_leaf).count() == 1
}

/// Two hashes of a cached aggregate. Its *shape* is the outline of its plan, the columns that it
/// tests and the magnitude of its estimate. Its *fingerprint* is the outline and the tests
/// themselves. Two plans may share either, which affects only how they are scheduled.
fn names_of(fragment: &Fragment) -> Option<(u64, u64)> {
    nodes_of(&fragment.plan).find_map(PerPart::of)?;
    let (mut outline, mut tests) = (Xxh3::new(), Xxh3::new());
    for node in nodes_of(&fragment.plan) {
        node.name().hash(&mut outline);
        node.schema().fields().iter().for_each(|field| field.name().hash(&mut outline));
        if let Some(scan) = Scan::of(node) {
            scan.table.id.hash(&mut outline);
            scan.filter.conditions.iter().for_each(|it| it.column.hash(&mut outline));
            scan.filter.hash(&mut tests);
        }
    }
    let magnitude = fragment.rows.max(1.0).log10() as u64;
    Some((outline.finish() ^ magnitude, outline.finish() ^ tests.finish()))
}
