//! One try at a query: the fragments that it has planned, and the means to run them.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use understudy_placement::{Layout, Timestamp};
use understudy_transaction::ReadView;

use super::admission::{AdmissionSlot, Demand, MemoryMode, Queueing};
use super::cache_validation::CacheDependencies;
use super::routing::Assignment;
use super::spool::Spool;
use super::{BroadcastRows, RetryState, TableCache, direct, staged};
use crate::engine::{Gateway, Reuse, Tuning};
use crate::node::Node;
use crate::operators::{Batches, Fragment, Gather, Operation, Plan, for_running, nodes_of};
use crate::pools::PriorityPool;
use crate::transport::{Caller, FragmentId, QueryId};

/// Rows for each worker to join, sort or group, from which a query counts as steady or as heavy.
const STEADY_WORK: f64 = 30_000.0;
const HEAVY_WORK: f64 = 2_000_000.0;

/// A worker with this many rows to read gets a task for each slice, and so several threads.
const ROWS_TO_SPLIT: f64 = 200_000.0;

const ROWS_TO_OUTLAST_QUICK: f64 = 100_000.0;

/// Streams between stages grow as the square of their tasks, so only small systems split theirs.
const MAX_SPLIT_TASKS: usize = 64;
const MAX_SPLIT_STAGE_TASKS: usize = 24;

/// Workers stop their tasks once this is dropped, even if nothing tells them to.
pub(crate) struct Attempt {
    pub(super) gateway: Arc<Gateway>,
    pub(super) caller: Caller,
    pub(super) retry_state: RetryState,
    pub(super) view: ReadView,
    pub(super) dependencies: CacheDependencies,
    queueing: Queueing,
    layout: Arc<Layout>,
    reuse: Reuse,
    /// False for a plain `EXPLAIN`.
    executes: bool,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    fragments: FragmentId,
    work: f64,
    gathered: Vec<Fragment>,
    materializations: Vec<Plan>,
    admitted: Option<(Demand, Option<AdmissionSlot>)>,
}

impl Attempt {
    pub(super) fn new(
        gateway: Arc<Gateway>,
        view: ReadView,
        queueing: Queueing,
        reuse: Reuse,
        retry_state: RetryState,
        executes: bool,
    ) -> Arc<Attempt> {
        let node = gateway.node.clone();
        let query = QueryId { gateway: node.host.node, number: node.host.random(), user: queueing.user };
        gateway.live.lock().insert(query);
        let (layout, progress) = (node.council.map().layout.clone(), Mutex::default());
        let caller = Caller { node, query, row_counts: Arc::default() };
        Arc::new(Attempt {
            gateway,
            caller,
            retry_state,
            view,
            dependencies: CacheDependencies::default(),
            queueing,
            layout,
            reuse,
            executes,
            progress,
        })
    }

    pub fn node(&self) -> &Arc<Node> {
        &self.caller.node
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn tuning(&self) -> &Tuning {
        &self.gateway.tuning
    }

    pub fn executes(&self) -> bool {
        self.executes
    }

    pub fn snapshot(&self) -> Timestamp {
        self.view.snapshot
    }

    pub fn spills_joins(&self) -> bool {
        self.retry_state.memory_mode > MemoryMode::InMemory
    }

    pub fn may_reuse(&self) -> bool {
        self.reuse == Reuse::Allowed
    }

    /// What the gateway keeps, if this attempt may use it or add to it. One that has written sees rows of its own.
    pub fn table_cache(&self) -> Option<&TableCache> {
        (self.may_reuse() && self.view.own.is_none() && !self.retry_state.bypasses_cache)
            .then_some(&*self.gateway.table_cache)
    }

    /// The kept rows of a plan. Nothing more comes out of this attempt unless they prove to be right.
    pub fn use_cached(&self, fingerprint: u128) -> Option<Arc<BroadcastRows>> {
        let (rows, dependency) = self.table_cache()?.get(fingerprint, self.view.snapshot)?;
        self.dependencies.add(dependency);
        Some(rows)
    }

    pub fn next_fragment(&self) -> FragmentId {
        let mut progress = self.progress.lock();
        progress.fragments += 1;
        progress.fragments
    }

    /// Notes a plan that was run first and materialized, for `EXPLAIN`.
    pub fn note_materialization(&self, plan: Plan) {
        self.progress.lock().materializations.push(plan);
    }

    pub(super) fn materializations(&self) -> Vec<Plan> {
        self.progress.lock().materializations.clone()
    }

    /// Notes that the plan joins, sorts, groups or moves about this many more rows.
    pub fn expect_work(&self, rows: f64) {
        self.progress.lock().work += rows;
    }

    /// The lane for work that cannot find its own, because it is spread over tasks that the library spawns.
    pub(super) fn expected_pool(&self) -> PriorityPool {
        match self.progress.lock().work / self.layout.worker_count() as f64 {
            HEAVY_WORK.. => PriorityPool::Heavy,
            STEADY_WORK.. => PriorityPool::Steady,
            _ => PriorityPool::Quick,
        }
    }

    /// The fragment, with what is known of it from earlier runs. This run is noted in its turn.
    pub(super) fn as_expected(&self, fragment: &Fragment) -> Fragment {
        self.progress.lock().gathered.push(fragment.clone());
        Fragment { rows: self.gateway.feedback.rows_of(fragment), ..fragment.clone() }
    }

    /// Tasks that are sure to outlast the quick lane stay out of it. There they would all start at once, and for
    /// some milliseconds take every core from the commits and the short queries.
    pub(super) fn first_pool(&self, fragment: &Fragment) -> PriorityPool {
        if fragment.rows / self.layout.worker_count() as f64 >= ROWS_TO_OUTLAST_QUICK {
            PriorityPool::Steady
        } else {
            PriorityPool::Quick
        }
    }

    fn demand_of(&self, plan: &Plan) -> Demand {
        let of_reading = |Gather { fragment, .. }: &Gather| {
            if self.gateway.feedback.rows_of(fragment) / self.layout.worker_count() as f64
                >= ROWS_TO_OUTLAST_QUICK
            {
                Demand::Scanning
            } else if fragment.slices(&self.layout).len() == 1 {
                Demand::Negligible
            } else {
                Demand::Short
            }
        };
        match self.expected_pool() {
            PriorityPool::Quick if self.gateway.admission.limits(Demand::Short) => {
                nodes_of(plan).filter_map(Gather::of).map(of_reading).max().unwrap_or(Demand::Negligible)
            }
            PriorityPool::Quick => Demand::Negligible,
            PriorityPool::Steady => Demand::Steady,
            PriorityPool::Heavy | PriorityPool::Bulk => Demand::Heavy,
        }
    }

    /// Starts a plan whose top runs at the gateway, once there is room for the work expected so far.
    pub async fn execute(self: &Arc<Self>, plan: &Plan) -> Result<Batches> {
        if !self.executes {
            return Ok(futures::stream::empty().boxed());
        }
        let carries = |gather: &Gather| direct::can_validate_cache(self, &gather.fragment);
        if !self.dependencies.are_validated() && !nodes_of(plan).filter_map(Gather::of).any(carries) {
            self.validate().await?;
        }
        let demand = self.demand_of(plan);
        if self.progress.lock().admitted.as_ref().is_none_or(|(admitted, _)| *admitted < demand) {
            self.leave_admission();
            let slot = self
                .gateway
                .admission
                .enter(&self.node().host, demand, self.retry_state.memory_mode, &self.queueing)
                .await;
            self.progress.lock().admitted = Some((demand, slot));
        }
        let node = self.node();
        let batches =
            for_running(plan)?.execute(0, node.context(node.config().with_extension(self.clone())))?.boxed();
        Ok(if self.dependencies.are_validated() { batches } else { self.clone().once_validated(batches) })
    }

    pub(super) fn leave_admission(&self) {
        self.progress.lock().admitted = None;
    }

    pub fn gather(self: Arc<Self>, gather: &Gather, context: &Arc<TaskContext>) -> Result<Batches> {
        if self.is_direct(&gather.fragment) || self.is_wide() {
            direct::gather(&self, gather, context)
        } else if self.retry_state.holds_rows() {
            // Its tasks cannot be replaced singly, but at least they need not outlive a slow client.
            let spool = Spool::new(self.node().state().runtime_env());
            Ok(spool.fill(staged::gather(self, gather)?).try_flatten_stream().boxed())
        } else {
            staged::gather(self, gather)
        }
    }

    /// Whether there are too many workers for each to talk to all the others, or for the gateway to send each a table.
    pub fn is_wide(&self) -> bool {
        self.layout.worker_count() > self.tuning().max_narrow_workers && !self.tuning().always_staged
    }

    pub(super) fn is_direct(&self, fragment: &Fragment) -> bool {
        fragment.exchanges().next().is_none() && !self.tuning().always_staged
    }

    /// How many tasks share a fragment that takes in this many rows, if it visits every slice.
    pub fn tasks_for(&self, rows: f64, staged: bool) -> usize {
        let (workers, slices) = (self.layout.worker_count(), self.layout.slices().len());
        let max_split = if staged { MAX_SPLIT_STAGE_TASKS } else { MAX_SPLIT_TASKS };
        if rows / workers as f64 >= ROWS_TO_SPLIT && slices <= max_split { slices } else { workers }
    }

    /// A fragment's tasks. Between them they hold each of its slices once.
    pub(super) fn route(&self, fragment: &Fragment, staged: bool) -> Vec<Assignment> {
        let (node, map) = (self.node(), self.node().council.map());
        let most = self.tasks_for(fragment.rows, staged);
        let slices = fragment.slices(&self.layout);
        if slices.is_empty() {
            let count = ((fragment.rows / self.tuning().rows_per_task) as usize).clamp(1, most);
            return self
                .retry_state
                .pick(node, &map, count)
                .into_iter()
                .map(|worker| (worker, Vec::new()))
                .collect();
        }
        let assignments = self.retry_state.assign(node, &map, slices);
        let split = |(worker, slices): Assignment| slices.into_iter().map(move |slice| (worker, vec![slice]));
        if most > self.layout.worker_count() {
            assignments.into_iter().flat_map(split).collect()
        } else {
            assignments
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.gateway.live.lock().remove(&self.caller.query);
        let counts = self.caller.row_counts.take();
        self.progress
            .get_mut()
            .gathered
            .iter()
            .for_each(|fragment| self.gateway.feedback.note(fragment, &counts));
    }
}
