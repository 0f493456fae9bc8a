//! What the planner is told about an attempt, and the little that it may ask of the executor.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::Result;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use understudy_dispatch::{Batches, FragmentId};
use understudy_host::miniature::scaled;
use understudy_operators::{Environment, Location, Plan};
use understudy_placement::{Layout, Timestamp};

use super::distribute::{Fetch, Oversized};
use super::{TableCache, Tuning};

/// A worker with this many rows to read gets a task for each slice, and so several threads.
const ROWS_TO_SPLIT: f64 = 200_000.0;

/// Streams between stages grow as the square of their tasks, so only small systems split theirs.
const MAX_SPLIT_TASKS: usize = 64;
const MAX_SPLIT_STAGE_TASKS: usize = 24;

/// Planning is adaptive: a join's small side and a materialized subplan are computed first, so that
/// the rest can be planned for their real rows. This is how the planner has them computed.
pub trait Executor: Sync {
    /// Starts a finished plan. It gives no rows for a plain `EXPLAIN`.
    fn fetch<'a>(&'a self, plan: &'a Plan) -> BoxFuture<'a, Result<Batches>>;
}

/// The inputs to planning one attempt at a query, and what planning has noted so far.
pub struct PlanContext {
    pub environment: Arc<Environment>,
    pub layout: Arc<Layout>,
    pub tuning: Tuning,
    pub snapshot: Timestamp,
    /// False for a plain `EXPLAIN`.
    pub executes: bool,
    /// True once an earlier attempt has run out of memory.
    pub spills_joins: bool,
    /// True if a task that writes must have slices to itself, so that it can be replaced alone.
    pub spools_exchanges: bool,
    /// True if rows that could not be computed again must go through the gateway.
    pub deposits_rows: bool,
    /// Whether workers may cache partial aggregates.
    pub may_reuse: bool,
    /// Present if this attempt may read from the table cache and add to it.
    pub table_cache: Option<Arc<TableCache>>,
    pub notes: Mutex<PlanNotes>,
}

/// What the executor needs to know about a plan, besides the plan itself.
#[derive(Clone, Default)]
pub struct PlanNotes {
    fragments: FragmentId,
    work: f64,
    materializations: Vec<Plan>,
    /// Keeps deposited rows until the attempt ends, which may be long after its plan is dropped.
    pub(super) deposits: Vec<Location>,
    /// The number and the location of the rows of each `ReadOften` so far, by its id.
    pub(super) read_often: HashMap<u64, (usize, Location)>,
    /// The subplans that the query has several copies of, each with an id for those rows.
    pub(super) repeated: Vec<(Plan, u64)>,
    pub(super) fetches: Vec<Fetch>,
    pub(super) oversized: Vec<Oversized>,
    /// Whether the plan is right only for the rows that were fetched while it was made.
    pub(super) depends_on_rows: bool,
}

impl PlanNotes {
    /// Forgets a plan that was given up. Its fragments keep their numbers, since some have run.
    pub(super) fn start_again(&mut self) {
        *self = PlanNotes { fragments: self.fragments, ..PlanNotes::default() };
    }
}

impl PlanContext {
    /// How many tasks share a fragment that takes in this many rows, if it visits every slice.
    pub fn tasks_for(&self, rows: f64, staged: bool) -> usize {
        let (workers, slices) = (self.layout.worker_count(), self.layout.slices().len());
        let max_split = if staged { MAX_SPLIT_STAGE_TASKS } else { MAX_SPLIT_TASKS };
        if rows / workers as f64 >= scaled(ROWS_TO_SPLIT) && slices <= max_split {
            slices
        } else {
            workers
        }
    }

    /// Whether the planner may have rows computed first and kept. An attempt with spooled exchanges
    /// must not depend on any worker. If it makes no deposits either, all of its rows repeat.
    pub(super) fn may_materialize(&self) -> bool {
        !self.spools_exchanges || self.deposits_rows
    }

    pub fn next_fragment(&self) -> FragmentId {
        let mut notes = self.notes.lock();
        notes.fragments += 1;
        notes.fragments
    }

    /// Notes that the plan joins, sorts, groups or moves about this many more rows.
    pub fn expect_work(&self, rows: f64) {
        self.notes.lock().work += rows;
    }

    /// The total that [`expect_work`](Self::expect_work) has noted. Admission control goes by it.
    pub fn expected_work(&self) -> f64 {
        self.notes.lock().work
    }

    /// Notes a plan that was run first and materialized, for `EXPLAIN`.
    pub fn note_materialization(&self, plan: Plan) {
        self.notes.lock().materializations.push(plan);
        self.note_dependence_on_rows();
    }

    /// Notes that the plan cannot be reused, because it is built from rows that were fetched.
    pub fn note_dependence_on_rows(&self) {
        self.notes.lock().depends_on_rows = true;
    }

    /// Notes that the rows of a gateway broadcast were fetched, and gives that fetch its number.
    pub(super) fn note_fetch(&self, fetch: Fetch) -> usize {
        let fetches = &mut self.notes.lock().fetches;
        fetches.push(fetch);
        fetches.len() - 1
    }

    pub fn materializations(&self) -> Vec<Plan> {
        self.notes.lock().materializations.clone()
    }
}
