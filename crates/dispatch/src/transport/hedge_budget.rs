//! A token bucket that limits how many hedged requests a node sends.

use std::sync::atomic::{AtomicUsize, Ordering};
use understudy_placement::MAX_CLUSTER_SIZE;

/// Each task sent earns a part of a hedge, so that when everything is late hedging adds little to
/// the load.
const TASKS_PER_HEDGE: usize = 10;

const MAX_HEDGES_SAVED: usize = 100;

pub struct HedgeBudget {
    earned: AtomicUsize,
}

impl Default for HedgeBudget {
    fn default() -> HedgeBudget {
        HedgeBudget { earned: AtomicUsize::new(MAX_HEDGES_SAVED * TASKS_PER_HEDGE) }
    }
}

impl HedgeBudget {
    pub fn earn(&self, tasks: usize) {
        let add = |earned: usize| (earned + tasks).min(MAX_HEDGES_SAVED * TASKS_PER_HEDGE);
        self.earned.update(Ordering::Relaxed, Ordering::Relaxed, add);
    }

    /// Takes the tokens for one hedge, if there are enough. Hedging an intermediate aggregator asks
    /// its whole group, and counts as one hedge for each cluster's worth of tasks.
    pub fn spend(&self, tasks: usize) -> bool {
        let subtract =
            |earned: usize| earned.checked_sub(TASKS_PER_HEDGE * tasks.div_ceil(MAX_CLUSTER_SIZE));
        self.earned.try_update(Ordering::Relaxed, Ordering::Relaxed, subtract).is_ok()
    }
}
