//! The planner's thresholds.

use understudy_dispatch::Machines;
use understudy_host::miniature::scaled;
use understudy_operators::{Exchange, RowPartitioning};

/// The more workers there are, the more an exchange costs. So for each this many, a cached
/// broadcast may be as large again as an inline one, up to a limit.
const WORKERS_PER_ALLOWANCE: f64 = 16.0;
const MAX_CACHED_ALLOWANCE: f64 = 4.0;

/// A task that reads from more machines than this must have more rows, in proportion.
const STREAMS_OF_USUAL_TASK: f64 = 8.0;

/// A node may be sent this many times the rows that were expected, or that would have been few.
pub(super) const MAX_UNDERESTIMATE: f64 = 8.0;
const FEW_RECEIVED_ROWS: f64 = 1e6;
const MIN_GAIN_IN_READERS: usize = 4;

const MAX_EXCHANGING_TASKS: usize = 400;

/// The sizes at which plans change their shape. They decide only speed and the use of memory, and
/// tests lower them to reach every shape with few rows.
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
    /// A percentile or a mode of more distinct values than this, in one group, takes two passes.
    pub max_percentile_values: f64,
    /// A grouping that a query has twice is computed once if its scans give more rows than this.
    pub max_recomputed_rows: f64,
    /// A worker whose scans find up to this many rows sends them to the gateway, and runs no plan.
    pub pushback_rows: usize,
    /// Compiles a plan for its first run too, so that tests compare compiled plans with the others.
    /// It is off because a plan that runs once gains little. See `journal/compiled-plans.md`.
    pub compiles_at_once: bool,
    /// A fragment with more tasks than this is sent through intermediate aggregators.
    pub max_direct_tasks: usize,
    /// A query of nothing but small tables that would ask more workers than this is answered from
    /// the gateway's table cache.
    pub max_workers_for_small_tables: usize,
    /// Fewer bytes than this cost less inside every task's plan than it does to hand them over as a
    /// cached broadcast. With few workers, the limit is several times higher.
    pub min_cached_broadcast_bytes: usize,
    /// An exchange may have this many streams between its two sides, however few its rows.
    pub min_streams: usize,
    /// Beyond those it gets a stream for this many rows, which fill a page or two.
    pub rows_per_stream: f64,
    /// Spools exchanges from the first attempt, so that even the first lost worker costs only its
    /// own tasks. It is off because healthy queries would then write all that they exchange to
    /// disk. Neither the gain nor that cost was measured apart. Turn it on to test spooling without
    /// failures. See `journal/one-exchange.md`.
    pub always_spools: bool,
    /// Whether the joins that run at the gateway go through its disk, as those on workers do once a
    /// query has run out of memory. That is left to a [cautious](Self::cautious) plan.
    pub spills_at_gateway: bool,
    /// Set in a [distrustful](Self::distrustful) plan.
    pub distrusts_estimates: bool,
    /// Whether an attempt ends once it brings one node far more rows than were expected.
    pub limits_rows: bool,
    /// Runs even fragments without exchanges as stages. It gains nothing, and is off because short
    /// queries take 1.15 to 1.7 times as long. Turn it on to measure what sending them straight
    /// saves. See `journal/distributing-plans.md`.
    pub always_staged: bool,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            gather_rows: scaled(200e3),
            gather_bytes: scaled(256e3),
            gateway_broadcast_bytes: scaled(4e6),
            round_bytes: scaled(2e6),
            exchange_bytes: scaled(8e6),
            rows_per_task: scaled(50e3),
            large_scan_rows: scaled(100e3),
            passing: 0.5,
            read_twice: 0.8,
            max_percentile_values: scaled(100e3),
            max_recomputed_rows: scaled(500e3),
            pushback_rows: scaled(2048),
            compiles_at_once: false,
            max_direct_tasks: 128,
            max_workers_for_small_tables: 32,
            min_cached_broadcast_bytes: scaled(2048),
            min_streams: 1024,
            rows_per_stream: 20e3,
            always_spools: false,
            spills_at_gateway: false,
            distrusts_estimates: false,
            limits_rows: true,
            always_staged: false,
        }
    }
}

impl Tuning {
    /// How many may be on each side of an exchange of so many rows, with a stream for each pair.
    pub fn max_exchanging_tasks(&self, rows: f64) -> usize {
        let streams = (rows / self.rows_per_stream) as usize;
        streams.max(self.min_streams).isqrt().min(MAX_EXCHANGING_TASKS)
    }

    /// How many tasks should share so many rows that come from these machines. Each costs a stream
    /// from every machine, which takes as long to serve as some thousand rows do.
    pub fn readers_for(&self, rows: f64, machines: &Machines) -> usize {
        let streams = (machines.count() as f64 / STREAMS_OF_USUAL_TASK).max(1.0);
        (rows / (self.rows_per_task * streams)) as usize
    }

    /// The most rows that one of so many `readers` may get of an exchange, if a plan without trust
    /// in its estimate would give each far fewer.
    pub fn max_received(
        &self,
        exchange: &Exchange,
        readers: usize,
        processes: usize,
    ) -> Option<usize> {
        let expected = match exchange.partitioning {
            _ if !self.limits_rows => return None,
            RowPartitioning::Broadcast => exchange.rows,
            RowPartitioning::Shuffle(..) if readers * MIN_GAIN_IN_READERS > processes => {
                return None;
            }
            RowPartitioning::Shuffle(..) => exchange.rows / readers as f64,
        };
        Some((MAX_UNDERESTIMATE * expected.max(scaled(FEW_RECEIVED_ROWS))) as usize)
    }

    /// The most that may go to so many workers as a cached broadcast, if it may be used only once.
    pub(super) fn cached_broadcast_bytes(&self, workers: usize) -> f64 {
        let allowance = workers as f64 / WORKERS_PER_ALLOWANCE;
        self.gateway_broadcast_bytes * allowance.clamp(1.0, MAX_CACHED_ALLOWANCE)
    }

    pub(super) fn max_cached_broadcast_bytes(&self) -> f64 {
        self.gateway_broadcast_bytes * MAX_CACHED_ALLOWANCE
    }

    /// For a query that has run out of memory, perhaps because its estimates were wrong. Whatever
    /// they are, its work is shared among the workers, and takes a form that can spill.
    pub fn cautious(&self) -> Tuning {
        Tuning {
            gather_rows: 0.0,
            gather_bytes: 0.0,
            // A worker holds several copies of these for each task, and can spill none.
            gateway_broadcast_bytes: self.gateway_broadcast_bytes.min(32e3),
            exchange_bytes: 0.0,
            max_percentile_values: 0.0,
            spills_at_gateway: true,
            ..self.clone()
        }
    }

    /// For a query that has brought one node far more rows than were expected. Nothing is then
    /// gathered, or shuffled to few tasks, only because it is thought to be small.
    pub fn distrustful(self) -> Tuning {
        Tuning {
            gather_rows: 0.0,
            gather_bytes: 0.0,
            distrusts_estimates: true,
            limits_rows: false,
            ..self
        }
    }

    /// Runs every plan as it would be run if it were reused. Of small tables, some workers then
    /// send their rows and others run the plan.
    pub fn compiled() -> Tuning {
        Tuning { compiles_at_once: true, pushback_rows: 4, ..Tuning::default() }
    }

    /// Gives even the smallest scan a runtime filter, and has workers run every fragment.
    pub fn runtime_filters() -> Tuning {
        Tuning {
            large_scan_rows: 0.0,
            read_twice: f64::MAX,
            passing: 1.0,
            pushback_rows: 0,
            ..Tuning::default()
        }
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
            max_percentile_values: 0.0,
            max_recomputed_rows: 0.0,
            ..runtime_filters
        }
    }

    /// As [`exchanging`](Self::exchanging), with the relays and intermediate aggregators of the
    /// largest system.
    pub fn relaying() -> Tuning {
        Tuning {
            max_direct_tasks: 1,
            min_streams: 4,
            rows_per_stream: f64::MAX,
            ..Tuning::exchanging()
        }
    }

    /// As [`relaying`](Self::relaying), with the spooled exchanges of a query that has lost
    /// workers.
    pub fn spooling() -> Tuning {
        Tuning { always_spools: true, ..Tuning::relaying() }
    }
}

#[cfg(test)]
mod tests {
    use understudy_host::MachineId;

    use super::*;

    #[test]
    fn the_streams_to_a_stage_follow_its_rows_however_many_machines_send_them() {
        for (count, rows, readers) in [(1, 8e5, 16), (8, 8e5, 16), (200, 3e7, 24), (200, 1e6, 0)] {
            let machines =
                Machines::new(&Vec::from_iter((0..16 * count).map(|it| MachineId(it / 16))));
            assert_eq!(Tuning::default().readers_for(rows, &machines), readers);
        }
    }
}
