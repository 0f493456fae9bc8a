//! The planner's thresholds.

/// The sizes at which plans change their shape. They decide only speed, and tests lower them to
/// reach every shape with few rows.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Up to this many rows are grouped at the gateway, where that takes less time than to set up a
    /// shuffle.
    pub gather_rows: f64,
    /// A side of a join of up to this many bytes goes to the gateway, if the other side is there
    /// already.
    pub gather_bytes: f64,
    /// Up to this many bytes go to each task inside its plan.
    pub gateway_broadcast_bytes: f64,
    /// What it costs to ask the workers for a side of a join before the join can start, as if it
    /// were bytes moved.
    pub round_bytes: f64,
    /// What it costs to set up an exchange, as if it were bytes moved.
    pub exchange_bytes: f64,
    /// A task that reads no slice is worth starting for this many rows.
    pub rows_per_task: f64,
    /// A scan of this many rows on each worker is worth several threads, and a runtime filter.
    pub large_scan_rows: f64,
    /// The gateway sends a runtime filter only if at most this fraction of the scan's rows pass it.
    pub passing: f64,
    /// To prefetch a filter's keys, the gateway may read this many rows for each row of the scan to
    /// be filtered.
    pub read_twice: f64,
    /// A fragment with more tasks than this is sent through intermediate aggregators.
    pub max_direct_tasks: usize,
    /// A system with more workers than this is *wide*: it uses multi-hop shuffles and cached
    /// broadcasts.
    pub max_narrow_workers: usize,
    /// Fewer bytes than this cost less inside every task's plan than it does to hand them over as a
    /// cached broadcast.
    pub min_cached_broadcast_bytes: usize,
    /// In a wide system, an exchange takes as many hops as keep each task to this many peers in
    /// each.
    pub max_peers: u32,
    /// Runs even fragments without exchanges as stages, to measure what sending them straight
    /// saves.
    #[cfg(test)]
    pub always_staged: bool,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            gather_rows: 200e3,
            gather_bytes: 256e3,
            gateway_broadcast_bytes: 4e6,
            round_bytes: 2e6,
            exchange_bytes: 8e6,
            rows_per_task: 50e3,
            large_scan_rows: 100e3,
            passing: 0.5,
            read_twice: 0.8,
            max_direct_tasks: 128,
            max_narrow_workers: 32,
            min_cached_broadcast_bytes: 2048,
            max_peers: 20,
            #[cfg(test)]
            always_staged: false,
        }
    }
}

impl Tuning {
    /// Whether a fragment may be sent straight to its workers. Only tests turn this off.
    pub(crate) fn allows_direct_dispatch(&self) -> bool {
        #[cfg(test)]
        if self.always_staged {
            return false;
        }
        true
    }

    /// Gives even the smallest scan a runtime filter.
    pub fn runtime_filters() -> Tuning {
        Tuning { large_scan_rows: 0.0, read_twice: f64::MAX, passing: 1.0, ..Tuning::default() }
    }

    /// Has workers exchange the rows of every join and grouping that must move any.
    pub fn exchanging() -> Tuning {
        let runtime_filters = Tuning::runtime_filters();
        Tuning {
            gather_rows: 0.0,
            gather_bytes: 0.0,
            gateway_broadcast_bytes: 0.0,
            exchange_bytes: 0.0,
            rows_per_task: 100.0,
            ..runtime_filters
        }
    }
}
