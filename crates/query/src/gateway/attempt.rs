//! One try at a query: the fragments that it has planned, and the means to run them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Poll, ready};

use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::ScalarUDF;
use futures::StreamExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use understudy_budget::Budget;
use understudy_dispatch::{
    Batches, Caller, FragmentId, MemoryMode, Node, PriorityPool, QueryId, RetryState, RowCounts,
    Savings, StepId, leave_caller, take_processor_time,
};
use understudy_operators::{
    Environment, Fragment, FragmentRunner, Gather, Operation, Plan, RunFragment, Steps,
    effects_within, for_running, measured, nodes_of, with_single_rows,
};
use understudy_planner::{Estimator, Executor, PlanContext};
use understudy_rows::TableId;
use understudy_transaction::ReadView;

use super::admission::{AdmissionSlot, Demand, Queueing};
use super::costs::{Cost, Shape, Spent};
use super::subplans::Frame;
use super::{Gateway, Query, Reuse, direct, explain, stages};

/// Rows for each worker to join, sort or group, from which a query counts as steady or as heavy.
pub(super) const STEADY_WORK: f64 = 30_000.0;
const HEAVY_WORK: f64 = 2_000_000.0;

/// A task that reads this many rows is sure to use up its time in the quick pool.
const ROWS_TO_OUTLAST_QUICK: f64 = 100_000.0;

/// One try at a query. Workers stop its tasks once it is dropped, even if no message tells them to.
pub(crate) struct Attempt {
    pub(super) gateway: Arc<Gateway>,
    pub(super) caller: Caller,
    pub(super) retry_state: RetryState,
    pub(super) view: ReadView,
    /// The tables that it may read whole from the table cache, with their rows.
    pub(super) small_tables: Vec<(TableId, f64)>,
    pub(super) queueing: Queueing,
    pub(super) shape: Shape,
    /// Of the whole query, and not only of the part that is about to run.
    cost: Mutex<Cost>,
    pub(super) context: PlanContext,
    /// Kept only for `EXPLAIN`.
    pub(super) estimator: OnceLock<Estimator>,
    /// Given to a subplan's attempt, and otherwise made when it is first needed.
    pub(super) frame: OnceLock<Arc<Frame>>,
    budget: Option<Budget>,
    progress: Mutex<Progress>,
}

/// Whether and how an attempt runs the plan that it makes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Running {
    Not,
    Plainly,
    Measured,
}

#[derive(Default)]
struct Progress {
    /// Each with whether all of its tasks have said how many rows they read.
    gathered: Vec<(Fragment, Arc<AtomicBool>)>,
    /// The nodes that the gateway has run and measured.
    steps: Steps,
    /// The rows that some fragments are known to take in.
    counted: Vec<(FragmentId, f64)>,
    admitted: Option<(Demand, AdmissionSlot)>,
    is_finished: bool,
}

impl Attempt {
    pub(super) fn new(
        query: &Query,
        shape: Shape,
        retry_state: RetryState,
        small_tables: Vec<(TableId, f64)>,
        running: Running,
    ) -> Arc<Attempt> {
        let (gateway, view) = (query.gateway.clone(), query.view.clone());
        let (node, queueing, reuse) = (gateway.node.clone(), query.queueing.clone(), query.reuse);
        let (executes, is_analyzed) = (running != Running::Not, running == Running::Measured);
        let Savings { is_cautious, is_frugal } = retry_state.memory_mode.savings();
        let query = QueryId {
            gateway: node.host.node,
            number: node.host.random(),
            user: queueing.user,
            is_analyzed,
            is_frugal,
            holds_locks: view.holds_locks,
        };
        retry_state.note_attempt(query.number);
        let budget = Budget::current().inspect(|budget| {
            budget.set_frugal(query.is_frugal);
            budget.set_holds_locks(query.holds_locks);
        });
        let row_counts = Arc::<RowCounts>::default();
        gateway.live.lock().insert(query, (row_counts.clone(), budget.clone()));
        let may_reuse = reuse == Reuse::Allowed;
        // A transaction that has written sees rows of its own, which no other may be shown.
        // The cache also takes all of a query's tables to be read at its snapshot.
        let uses_cache = may_reuse && view.own.is_none() && view.earlier.is_none();
        let mut tuning =
            if is_cautious { gateway.tuning.cautious() } else { gateway.tuning.clone() };
        tuning.limits_rows &= !retry_state.has_effects;
        let context = PlanContext {
            environment: gateway.environment.clone(),
            layout: node.council.map().layout.clone(),
            tuning: if retry_state.distrusts_estimates { tuning.distrustful() } else { tuning },
            snapshot: view.snapshot,
            executes,
            spills_joins: retry_state.memory_mode > MemoryMode::InMemory,
            spools_exchanges: retry_state.spools_exchanges,
            deposits_rows: retry_state.deposits_rows && executes,
            may_reuse,
            table_cache: uses_cache.then(|| gateway.table_cache.clone()),
            notes: Mutex::default(),
        };
        let caller = Caller { node, query, row_counts };
        Arc::new(Attempt {
            cost: Mutex::new(gateway.admission.costs.of(&shape)),
            shape,
            gateway,
            caller,
            retry_state,
            view,
            small_tables,
            queueing,
            context,
            estimator: OnceLock::new(),
            frame: OnceLock::new(),
            budget,
            progress: Mutex::default(),
        })
    }

    pub fn node(&self) -> &Arc<Node> {
        &self.caller.node
    }

    pub fn environment(&self) -> &Arc<Environment> {
        &self.gateway.environment
    }

    pub(super) fn cost(&self) -> Cost {
        *self.cost.lock()
    }

    /// Takes in what others of its shape have cost since it began.
    pub(super) fn review_cost(&self) {
        *self.cost.lock() = self.gateway.admission.costs.of(&self.shape);
    }

    /// The pool that the planner's estimate of the work calls for.
    pub(super) fn expected_pool(&self) -> PriorityPool {
        self.pool_for(self.context.expected_work())
    }

    pub(super) fn pool_for(&self, work: f64) -> PriorityPool {
        match work / self.context.layout.worker_count() as f64 {
            HEAVY_WORK.. => PriorityPool::Heavy,
            STEADY_WORK.. => PriorityPool::Steady,
            _ => PriorityPool::Quick,
        }
    }

    /// The fragment, with its estimate corrected.
    pub(super) fn as_expected(&self, fragment: &Fragment) -> Fragment {
        Fragment { rows: self.rows_of(fragment), ..fragment.clone() }
    }

    /// The same batches. When the attempt ends, the rows that were read for them are recorded, if
    /// every task has reported by then. Otherwise a cancelled report would seem to have read none.
    fn with_feedback(&self, gather: &Gather, mut batches: Batches) -> Batches {
        let is_reported = Arc::new(AtomicBool::new(false));
        self.progress.lock().gathered.push((gather.fragment.clone(), is_reported.clone()));
        // A merge gives its first row once every task has sorted its own, and a limit may then
        // keep it from ever reaching its end.
        let (is_merged, mut has_failed) = (gather.order.is_some(), false);
        let batches = futures::stream::poll_fn(move |context| {
            let next = ready!(batches.poll_next_unpin(context));
            has_failed |= matches!(next, Some(Err(_)));
            is_reported.store(!has_failed && (is_merged || next.is_none()), Relaxed);
            Poll::Ready(next)
        });
        batches.boxed()
    }

    /// The fragment's estimate, lowered by cardinality feedback or by a count.
    pub(super) fn rows_of(&self, fragment: &Fragment) -> f64 {
        let expected = self.gateway.feedback.rows_of(fragment);
        self.counted_rows_of(fragment).map_or(expected, |counted| counted.min(expected))
    }

    pub(super) fn counted_rows_of(&self, fragment: &Fragment) -> Option<f64> {
        self.progress.lock().counted.iter().find(|(id, _)| *id == fragment.id).map(|it| it.1)
    }

    pub(super) fn note_counted(&self, fragment: &Fragment, rows: f64) {
        self.progress.lock().counted.push((fragment.id, rows));
    }

    /// Tasks that are sure to outlast the quick pool stay out of it. There they would all start at
    /// once, and for some milliseconds take every core from the commits and the short queries.
    pub(super) fn first_pool(&self, fragment: &Fragment) -> PriorityPool {
        // Most fragments would be short even on one worker, and their slices need not be listed.
        let tasks_kept_busy = fragment.rows / ROWS_TO_OUTLAST_QUICK;
        if tasks_kept_busy >= 1.0
            && !self.gateway.admission.costs.is_slight(self.cost())
            && tasks_kept_busy >= self.workers_for(fragment) as f64
        {
            PriorityPool::Steady
        } else {
            PriorityPool::Quick
        }
    }

    /// Starts a plan whose top runs at the gateway, once there is room for the work expected so
    /// far.
    pub async fn execute(self: &Arc<Self>, plan: &Plan) -> Result<Batches> {
        if !self.context.executes {
            return Ok(futures::stream::empty().boxed());
        }
        let demand = self.demand_of(plan);
        if demand >= Demand::Scanning {
            leave_caller().await;
        }
        if self.progress.lock().admitted.as_ref().is_none_or(|(admitted, _)| *admitted < demand) {
            self.leave_admission();
            let admitted = self.admit(plan, demand).await?;
            if let Some(pause) = self.retry_state.memory_mode.pause(|| self.node().host.random()) {
                tokio::time::sleep(pause).await;
            }
            self.progress.lock().admitted = Some(admitted);
        }
        let environment = self.environment();
        let config = environment.config().with_extension(Arc::new(FragmentRunner(self.clone())));
        let effects = effects_within([plan]);
        let ready = match effects.is_volatile {
            true => {
                for_running(&with_single_rows(plan, self.is_in_turn(effects.depends_on_order()))?)?
            }
            false => for_running(plan)?,
        };
        // Others may be waiting for its locks, and a subplan's own query may be running alone.
        let may_wait = demand < Demand::Scanning
            && !matches!(self.retry_state.memory_mode, MemoryMode::Exclusive(_))
            && !self.view.holds_locks
            && self.frame.get().is_none();
        let batches = self.start(plan, ready, environment.context(config))?;
        Ok(if may_wait { self.admitted_if_it_grows(batches) } else { batches })
    }

    /// Runs at the gateway a plan that has been made `ready` from `original`.
    pub(super) fn start(
        &self,
        original: &Plan,
        mut ready: Plan,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        if self.caller.query.is_analyzed {
            let steps = &mut self.progress.lock().steps;
            for node in nodes_of(original) {
                steps.push((node.clone(), StepId::AtGateway(steps.len())));
            }
            ready = measured(&ready, steps, &self.caller.row_counts, None)?;
        }
        Ok(ready.execute(0, context)?.boxed())
    }

    pub(super) fn steps_at_gateway(&self) -> Steps {
        self.progress.lock().steps.clone()
    }

    /// Writes a newly made plan out for the history of queries, if it is wanted or will take long.
    pub(super) fn note_plan(&self, plan: &Plan) {
        let is_large = |it: &Gather| self.first_pool(&it.fragment) > PriorityPool::Quick;
        let is_long = || {
            self.expected_pool() > PriorityPool::Quick
                || nodes_of(plan).filter_map(Gather::of).any(is_large)
        };
        if let Some(usage) = self.queueing.usage.as_ref().filter(|it| it.wants_plan() || is_long())
        {
            usage.note_plan(&explain::outline(self, plan));
        }
    }

    /// Notes that the query has given its last row, so that admission may learn from it.
    pub(super) fn note_finished(&self) {
        let progress = &mut *self.progress.lock();
        progress.admitted.iter().for_each(|(_, slot)| slot.note_finished());
        progress.is_finished = true;
    }

    pub(super) fn leave_admission(&self) {
        self.progress.lock().admitted = None;
    }

    /// Whether the fragment reads from no other worker, and so can be sent straight to its workers.
    pub(super) fn is_direct(&self, fragment: &Fragment) -> bool {
        fragment.exchanges().next().is_none() && !self.context.tuning.always_staged
    }
}

/// Runs for the planner the parts of a plan whose rows it needs.
pub(super) struct Fetcher<'a>(pub &'a Arc<Attempt>);

impl Executor for Fetcher<'_> {
    fn fetch<'a>(&'a self, plan: &'a Plan) -> BoxFuture<'a, Result<Batches>> {
        Box::pin(self.0.execute(plan))
    }
}

impl RunFragment for Attempt {
    fn gather(self: Arc<Self>, gather: &Gather, context: &Arc<TaskContext>) -> Result<Batches> {
        if self.is_direct(&gather.fragment) {
            Ok(self.with_feedback(gather, direct::gather(&self, gather, context)?))
        } else {
            stages::gather(self, gather, context)
        }
    }

    fn run_subplan(
        &self,
        function: &Arc<ScalarUDF>,
        arguments: Vec<ScalarValue>,
        context: &TaskContext,
    ) -> Result<Batches> {
        self.subplan_rows(function, arguments, context)
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.gateway.live.lock().remove(&self.caller.query);
        let spent = Spent {
            on_workers: self.caller.row_counts.take_processor_time(),
            at_gateway: self.budget.as_ref().map(take_processor_time).unwrap_or_default(),
            is_finished: self.progress.get_mut().is_finished,
        };
        if let Some(usage) = &self.queueing.usage {
            usage.add_processor_time(spent.on_workers + spent.at_gateway);
        }
        self.gateway.admission.costs.note(&self.shape, spent);
        let counts = self.caller.row_counts.take();
        for (fragment, is_reported) in &self.progress.get_mut().gathered {
            if is_reported.load(Relaxed) {
                self.gateway.feedback.note(fragment, &counts);
            }
        }
    }
}
