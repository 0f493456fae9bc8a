//! A statement's plan, and the attempts that it takes to run it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::UInt64Type;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::LogicalPlan;
use futures::TryStreamExt;
use futures::channel::mpsc::Sender;
use futures::future::join_all;
use tokio::time::Instant;
use understudy_dispatch::{Failure, RetryState, Savings, leave_caller};
use understudy_operators::{Plan, Sink};
use understudy_placement::SliceId;
use understudy_planner::{
    BoundPlan, Estimator, Materializations, PlanKey, ReusablePlan, arrange, distribute,
    exchanges_repeat, placing_row_id, with_materializations,
};
use understudy_transaction::ReadView;
use understudy_values::SqlState;

use super::attempt::{Fetcher, Running};
use super::costs::Shape;
use super::delivery::{Delivery, Progress};
use super::subplans::Frame;
use super::{Attempt, Explanation, Gateway, Queueing, Reuse, explain, small_tables};

/// One statement's plan and snapshot, which stay the same for all of its attempts.
#[derive(Clone)]
pub(crate) struct Query {
    pub gateway: Arc<Gateway>,
    pub plan: BoundPlan,
    pub view: ReadView,
    pub queueing: Queueing,
    pub reuse: Reuse,
    /// Whether its plan is to be shown.
    pub explains: bool,
    /// Present if it is one run of another's subplan.
    pub frame: Option<Arc<Frame>>,
}

/// What becomes of the rows of a query that only reads.
trait Consumer {
    type Output;

    /// Runs one attempt's plan. Gives `None` to have the query planned and run again.
    fn consume(
        &mut self,
        attempt: Arc<Attempt>,
        plan: Plan,
    ) -> impl Future<Output = Result<Option<Self::Output>, Failure>> + Send;

    /// Whether another attempt may follow one that has failed.
    fn may_retry(&self) -> bool {
        true
    }
}

impl Consumer for Delivery {
    type Output = ();

    async fn consume(&mut self, attempt: Arc<Attempt>, plan: Plan) -> Result<Option<()>, Failure> {
        let batches = attempt.execute(&plan).await?;
        // The plan would keep the hash tables of its joins alive for as long as the client reads.
        drop(plan);
        match self.deliver(attempt, batches).await? {
            Progress::Complete => Ok(Some(())),
            Progress::Suspended => self.until_resumed().await.map(|()| None),
        }
    }

    fn may_retry(&self) -> bool {
        self.can_resume()
    }
}

/// Counts the rows, and describes the plan.
struct Explain {
    /// Present for `EXPLAIN ANALYZE`.
    started: Option<Instant>,
}

impl Consumer for Explain {
    type Output = Explanation;

    async fn consume(
        &mut self,
        attempt: Arc<Attempt>,
        plan: Plan,
    ) -> Result<Option<Explanation>, Failure> {
        let count = async |rows, batch: RecordBatch| Ok(rows + batch.num_rows());
        let rows = attempt.execute(&plan).await?.try_fold(0, count).await?;
        Ok(Some(explain::explanation(
            &attempt,
            &plan,
            self.started.map(|started| (rows, started.elapsed())),
        )))
    }
}

impl Query {
    /// Runs the query to its end, and sends each row to `client` exactly once.
    pub async fn run(self, client: Sender<RecordBatch>) -> Result<(), Failure> {
        self.with_retries(Delivery::new(&self.plan, client, &self.gateway), true).await
    }

    pub async fn explain(mut self, analyze: bool) -> Result<Explanation, Failure> {
        self.explains = true;
        self.with_retries(Explain { started: analyze.then(Instant::now) }, analyze).await
    }

    /// The retry loop of every query that only reads. It plans one attempt after another, until
    /// `consumer` has its result or a failure proves to be final.
    async fn with_retries<C: Consumer>(
        &self,
        mut consumer: C,
        executes: bool,
    ) -> Result<C::Output, Failure> {
        let mut retry_state = RetryState::default();
        loop {
            let outcome = match self.attempt(&retry_state, None, executes).await {
                Ok((attempt, plan)) => consumer.consume(attempt, plan).await,
                Err(failure) => Err(failure),
            };
            match outcome {
                Ok(Some(result)) => return Ok(result),
                Ok(None) => {}
                Err(failure) if !consumer.may_retry() => return Err(failure),
                Err(failure) => self.recover(&mut retry_state, failure).await?,
            }
        }
    }

    /// One attempt only: before another, the caller must undo what this one wrote.
    pub async fn write(self, sink: Sink, retry_state: RetryState) -> Result<u64, Failure> {
        let (attempt, plan) = self.attempt(&retry_state, Some(sink), true).await?;
        let counts: Vec<_> = attempt.execute(&plan).await?.try_collect().await?;
        attempt.note_finished();
        Ok(counts
            .iter()
            .flat_map(|counts| counts.column(0).as_primitive::<UInt64Type>().values())
            .sum())
    }

    /// Adjusts `retry_state` so that the next attempt avoids `failure`, and returns when it is time
    /// for that attempt. Gives the error for the client instead if another attempt would not help.
    pub async fn recover(
        &self,
        retry_state: &mut RetryState,
        failure: Failure,
    ) -> Result<(), Failure> {
        if let Failure::Sql(error) = &failure
            && error.state == SqlState::OUT_OF_MEMORY
        {
            tracing::debug!(%error, memory_mode = ?retry_state.memory_mode, "a query is short of \
                memory");
            if error.crowd().is_some() {
                self.gateway.memory_pressure.notify_waiters();
            }
            let subplans = understudy_rewrite::within_subplans(self.plan.outline());
            let has = |test: fn(&LogicalPlan) -> bool| {
                with_materializations(self.plan.outline())
                    .chain(&subplans)
                    .any(|plan| matches!(plan.exists(|node| Ok(test(node))), Ok(true)))
            };
            let has_join = has(|node| matches!(node, LogicalPlan::Join(_)));
            let can_spill = has(|node| match node {
                LogicalPlan::Aggregate(aggregate) => !aggregate.group_expr.is_empty(),
                LogicalPlan::Join(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) => true,
                _ => false,
            });
            let possible = Savings {
                is_cautious: has(|node| {
                    use LogicalPlan::{Aggregate, Join, Union, Window};
                    matches!(node, Aggregate(_) | Join(_) | Union(_) | Window(_))
                }),
                // Any scan may have several tasks or threads on one worker.
                is_frugal: can_spill || !self.plan.reads().is_empty(),
            };
            retry_state.memory_mode =
                retry_state.memory_mode.after(error, has_join, possible).ok_or(failure)?;
            return Ok(());
        }
        if failure.is_of_disk() && retry_state.holds_rows() {
            // It may have needed the gateway's disk only to make further failures cost less.
            retry_state.cannot_deposit = true;
            return Ok(());
        }
        if matches!(failure, Failure::DamagedAtGateway(_))
            && !std::mem::replace(&mut retry_state.has_met_damage, true)
        {
            return Ok(());
        }
        if matches!(failure, Failure::Underestimated)
            && !std::mem::replace(&mut retry_state.distrusts_estimates, true)
        {
            tracing::debug!("a query is planned again, without trust in its estimates");
            return Ok(());
        }
        // A new attempt computes every materialization again.
        let failure = match failure {
            Failure::MaterializationLost(worker) => Failure::Lost(worker),
            other => other,
        };
        let layout = self.gateway.node.council.map().layout.clone();
        let read = (self.plan.reads().iter())
            .flat_map(|(table, filter)| layout.slices_for_filter(table, filter));
        let slices: Vec<SliceId> = read.collect();
        retry_state.recover(failure, &self.gateway.node, &slices).await
    }

    /// Starts an attempt and plans it: samples the tables' sizes, computes any materializations,
    /// orders the joins, and cuts the plan into fragments.
    pub(super) async fn attempt(
        &self,
        retry_state: &RetryState,
        mut sink: Option<Sink>,
        executes: bool,
    ) -> Result<(Arc<Attempt>, Plan), Failure> {
        let Gateway { node, sizes, .. } = &*self.gateway;
        let tables = self.plan.reads();
        let measured =
            join_all(tables.iter().map(|(table, _)| sizes.of(node, table, self.view.clone())))
                .await;
        let tables: HashMap<_, _> = tables
            .iter()
            .zip(measured)
            .filter_map(|((table, _), size)| Some((table.id, size?)))
            .collect();
        let mut retry_state = retry_state.clone();
        retry_state.has_effects |= self.plan.has_effects();
        if retry_state.keeps_failing() || self.gateway.tuning.always_spools {
            if let Some(sink) = &mut sink {
                sink.local_row_ids = placing_row_id(self.plan.outline(), sink)?;
            }
            let repeat = exchanges_repeat(self.plan.outline(), sink.as_ref())?;
            let rows = tables.values().map(|size| size.rows).sum();
            let deposits = (retry_state.should_deposit(rows) || self.gateway.tuning.always_spools)
                && !retry_state.cannot_deposit;
            retry_state.deposits_rows = deposits;
            retry_state.deposits_exchanges = deposits && !repeat;
            // The gateway copies its rows of a spooled exchange, which for a write are only counts.
            let can_copy = sink.is_some() || !retry_state.cannot_deposit;
            retry_state.spools_exchanges = deposits || (repeat && can_copy);
        }
        let workers = node.council.map().layout.worker_count();
        let small_tables = small_tables::among(&tables, workers, &self.gateway.tuning);
        let estimator = Estimator::new(tables, workers);
        let variant = (sink.is_some(), self.reuse == Reuse::Allowed);
        let attempt = Attempt::new(
            self,
            Shape::of(&self.plan, &estimator, variant),
            retry_state,
            small_tables,
            match (executes, self.explains) {
                (false, _) => Running::Not,
                (true, false) => Running::Plainly,
                (true, true) => Running::Measured,
            },
        );
        if let Some(frame) = &self.frame {
            attempt.frame.get_or_init(|| frame.clone());
        }
        let estimator = match sink {
            None => estimator.with_dimensions(&attempt.context, self.gateway.worker_bytes),
            Some(_) => estimator,
        };
        // `EXPLAIN` shows what a reusable plan has forgotten, and a plan that is run only once is
        // not worth keeping.
        let (context, fetcher) = (&attempt.context, Fetcher(&attempt));
        let is_usual = !context.spills_joins && !context.tuning.distrusts_estimates;
        let may_reuse = sink.is_none() && is_usual && !self.explains;
        let key = (may_reuse && self.plan.note_run())
            .then(|| PlanKey::of(&self.plan, &estimator, context, self.gateway.tuning_id));
        if let Some(known) = key.as_ref().and_then(|key| self.gateway.plans.get(key))
            && let Some(plan) = known.instantiate(&self.plan, &estimator, context, &fetcher).await?
        {
            return Ok((attempt, plan));
        }
        leave_caller().await;
        self.gateway.plans.made.fetch_add(1, Ordering::Relaxed);
        let planning = async {
            let logical = self.plan.logical()?;
            let materializations =
                Materializations::compute(&logical, &estimator, &attempt.context, &fetcher).await?;
            let logical = understudy_planner::with_views(&logical, &estimator, context)?;
            let plan =
                materializations.physical_plan(&logical, context.environment.state()).await?;
            let plan = arrange(plan, &estimator, &attempt.context.tuning)?;
            distribute(&plan, sink, &estimator, &attempt.context, &fetcher).await
        };
        let plan = Box::pin(planning).await?;
        if let Some(key) = key
            && let Some(reusable) = ReusablePlan::of(&plan, &self.plan, context)?
        {
            self.gateway.plans.insert(key, reusable);
        }
        if self.frame.is_none() {
            attempt.note_plan(&plan);
        }
        if self.explains {
            attempt.estimator.get_or_init(|| estimator);
        } else if self.gateway.tuning.compiles_at_once
            && may_reuse
            && ReusablePlan::of(&plan, &self.plan, context)?.is_some()
        {
            let plan = ReusablePlan::compiled(&plan, &self.plan, context)?;
            return Ok((attempt, plan));
        }
        Ok((attempt, plan))
    }
}
