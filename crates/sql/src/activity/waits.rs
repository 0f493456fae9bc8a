//! How long clients have waited since the gateway started.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKETS: usize = 24;
/// Each bucket's bound is twice the one before. The last bucket has none.
const FIRST_BOUND_MICROS: u64 = 125;

#[derive(Default, Serialize, Deserialize)]
pub struct LatencyHistograms {
    pub queries: Histogram,
    pub changes: Histogram,
    /// Only the commits of transactions that wrote are counted.
    pub commits: Histogram,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Histogram {
    counts: [AtomicU64; BUCKETS],
    total_micros: AtomicU64,
}

impl LatencyHistograms {
    pub fn by_kind(&self) -> [(&'static str, &Histogram); 3] {
        [("query", &self.queries), ("change", &self.changes), ("commit", &self.commits)]
    }

    pub(super) fn copy(&self) -> LatencyHistograms {
        let load = |count: &AtomicU64| AtomicU64::new(count.load(Relaxed));
        let [queries, changes, commits] = self.by_kind().map(|(_, histogram)| Histogram {
            counts: histogram.counts.each_ref().map(load),
            total_micros: load(&histogram.total_micros),
        });
        LatencyHistograms { queries, changes, commits }
    }
}

impl Histogram {
    pub fn record(&self, wait: Duration) {
        let micros = wait.as_micros() as u64;
        let bucket = micros.div_ceil(FIRST_BOUND_MICROS).next_power_of_two().ilog2() as usize;
        self.counts[bucket.min(BUCKETS - 1)].fetch_add(1, Relaxed);
        self.total_micros.fetch_add(micros, Relaxed);
    }

    /// Each bucket's bound in seconds, and the count that is in it alone.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        let bound = |at| {
            if at + 1 == BUCKETS { f64::INFINITY } else { (FIRST_BOUND_MICROS << at) as f64 / 1e6 }
        };
        self.counts.iter().enumerate().map(|(at, count)| (bound(at), count.load(Relaxed))).collect()
    }

    pub fn total_seconds(&self) -> f64 {
        self.total_micros.load(Relaxed) as f64 / 1e6
    }
}
