//! A statement's plan, and the attempts that it takes to run it.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::UInt64Type;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::LogicalPlan;
use futures::TryStreamExt;
use futures::channel::mpsc::Sender;
use futures::future::join_all;
use tokio::time::Instant;
use understudy_dialect::SqlState;
use understudy_placement::SliceId;
use understudy_transaction::ReadView;

use super::delivery::{Delivery, Progress};
use super::{Attempt, Gateway, Queueing, Reuse, explain};
use crate::dispatch::RetryState;
use crate::failure::Failure;
use crate::memory::{MemoryMode, was_crowded_out};
use crate::operators::{Plan, Sink};
use crate::planner::{
    Estimator, Materializations, arrange, distribute, first_subquery, push_down_conditions, replace_subquery,
    with_materializations,
};
use crate::reads;

#[derive(Clone)]
pub(crate) struct Query {
    pub gateway: Arc<Gateway>,
    pub plan: LogicalPlan,
    pub view: ReadView,
    pub queueing: Queueing,
    pub reuse: Reuse,
}

impl Query {
    pub async fn run(mut self, client: Sender<RecordBatch>) -> Result<(), Failure> {
        self.run_subqueries(true).await?;
        let mut delivery = Delivery::new(&self.plan, client, &self.gateway);
        let mut retry_state = RetryState::default();
        loop {
            let outcome = async {
                let (attempt, plan) = self.attempt(&retry_state, None, true).await?;
                let batches = attempt.execute(&plan).await?;
                drop(plan);
                delivery.deliver(attempt, batches).await
            };
            match outcome.await {
                Ok(Progress::Complete) => return Ok(()),
                Ok(Progress::Suspended) => delivery.client_is_ready().await?,
                Err(failure) => self.recover(&mut retry_state, failure).await?,
            }
        }
    }

    /// One attempt only: before another, the caller must undo what this one wrote.
    pub async fn write(mut self, sink: Sink, retry_state: RetryState) -> Result<u64, Failure> {
        self.run_subqueries(true).await?;
        let (attempt, plan) = self.attempt(&retry_state, Some(sink), true).await?;
        let counts: Vec<_> = attempt.execute(&plan).await?.try_collect().await?;
        Ok(counts.iter().flat_map(|counts| counts.column(0).as_primitive::<UInt64Type>().values()).sum())
    }

    pub async fn explain(mut self, analyze: bool) -> Result<Vec<String>, Failure> {
        let started = Instant::now();
        let subqueries = self.run_subqueries(analyze).await?;
        let mut retry_state = RetryState::default();
        let mut lines = loop {
            let outcome = async {
                let (attempt, plan) = self.attempt(&retry_state, None, analyze).await?;
                let count = async |rows, batch: RecordBatch| Ok(rows + batch.num_rows());
                let rows = attempt.execute(&plan).await?.try_fold(0, count).await?;
                Ok(explain::lines(&attempt, &plan, analyze.then(|| (rows, started.elapsed()))))
            };
            match outcome.await {
                Ok(lines) => break lines,
                Err(failure) => self.recover(&mut retry_state, failure).await?,
            }
        };
        for subquery in subqueries {
            let (attempt, plan) = subquery.attempt(&retry_state, None, false).await?;
            lines.push("Subquery, run first".to_owned());
            lines.extend(explain::lines(&attempt, &plan, None).into_iter().map(|line| format!("  {line}")));
        }
        Ok(lines)
    }

    pub async fn recover(&self, retry_state: &mut RetryState, failure: Failure) -> Result<(), Failure> {
        if let Failure::StaleCache(table) = failure {
            self.gateway.table_cache.note_change(table, self.view.snapshot);
            retry_state.bypasses_cache = true;
            return Ok(());
        }
        if let Failure::Sql(error) = &failure
            && error.state == SqlState::OUT_OF_MEMORY
        {
            tracing::debug!(%error, memory_mode = ?retry_state.memory_mode, "a query is short of memory");
            let is_join = |node: &LogicalPlan| Ok(matches!(node, LogicalPlan::Join(_)));
            let has_join =
                with_materializations(&self.plan).any(|plan| matches!(plan.exists(is_join), Ok(true)));
            retry_state.memory_mode = match retry_state.memory_mode {
                MemoryMode::InMemory if has_join || was_crowded_out(error) => MemoryMode::Spilling,
                MemoryMode::Spilling if was_crowded_out(error) => MemoryMode::Exclusive,
                _ => return Err(failure),
            };
            return Ok(());
        }
        // A new attempt computes every materialization again.
        let failure = match failure {
            Failure::MaterializationLost(worker) => Failure::Lost(worker),
            other => other,
        };
        let layout = self.gateway.node.council.map().layout.clone();
        let read = reads(&self.plan)
            .into_iter()
            .flat_map(|(table, filter)| layout.slices_for_filter(&table, &filter));
        let slices: Vec<SliceId> = read.collect();
        retry_state.recover(failure, &self.gateway.node, &slices).await
    }

    async fn attempt(
        &self,
        retry_state: &RetryState,
        sink: Option<Sink>,
        executes: bool,
    ) -> Result<(Arc<Attempt>, Plan), Failure> {
        let Gateway { node, sizes, .. } = &*self.gateway;
        let tables = reads(&self.plan);
        let measured =
            join_all(tables.iter().map(|(table, _)| sizes.of(node, table, self.view.clone()))).await;
        let tables: HashMap<_, _> =
            tables.iter().zip(measured).filter_map(|((table, _), size)| Some((table.id, size?))).collect();
        let mut retry_state = retry_state.clone();
        // Rows are written as they are produced, and cannot be held back until premises are confirmed.
        retry_state.bypasses_cache |= sink.is_some();
        let attempt = Attempt::new(
            self.gateway.clone(),
            self.view.clone(),
            self.queueing.clone(),
            self.reuse,
            retry_state,
            executes,
        );
        let estimator = Estimator::new(tables, attempt.context.layout.worker_count());
        let planning = async {
            let materializations =
                Materializations::compute(&self.plan, &estimator, &attempt.context, &attempt).await?;
            let plan = materializations.physical_plan(&self.plan, node.state()).await?;
            distribute(&arrange(plan, &estimator)?, sink, &estimator, &attempt.context, &attempt).await
        };
        match Box::pin(planning).await {
            Ok(plan) => Ok((attempt, plan)),
            Err(error) => Err(attempt.attribute(error.into()).await),
        }
    }

    /// Replaces each scalar subquery by its value, or by null if nothing is to be run, and gives those replaced.
    async fn run_subqueries(&mut self, executes: bool) -> Result<Vec<Query>, Failure> {
        let mut replaced = Vec::new();
        while let Some(subquery) = first_subquery(&self.plan)? {
            let query = Query { plan: subquery.subquery.as_ref().clone(), ..self.clone() };
            let null = ScalarValue::try_new_null(query.plan.schema().field(0).data_type())?;
            let value = if executes { query.only_value().await? } else { None };
            self.plan = replace_subquery(std::mem::take(&mut self.plan), &subquery, &value.unwrap_or(null))?;
            replaced.push(query);
        }
        if executes && !replaced.is_empty() {
            self.plan = push_down_conditions(std::mem::take(&mut self.plan), self.gateway.node.state())?;
        }
        Ok(replaced)
    }

    async fn only_value(&self) -> Result<Option<ScalarValue>, Failure> {
        let mut retry_state = RetryState::default();
        loop {
            let outcome = async {
                let (attempt, plan) = self.attempt(&retry_state, None, true).await?;
                let (mut batches, mut value) = (attempt.execute(&plan).await?, None);
                while let Some(batch) = batches.try_next().await? {
                    if batch.num_rows() + usize::from(value.is_some()) > 1 {
                        let message = "more than one row returned by a subquery used as an expression";
                        return Err(Failure::Sql(SqlState::CARDINALITY_VIOLATION.error(message)));
                    } else if batch.num_rows() == 1 {
                        value = Some(ScalarValue::try_from_array(batch.column(0), 0)?);
                    }
                }
                Ok(value)
            };
            match outcome.await {
                Ok(value) => return Ok(value),
                Err(failure) => self.recover(&mut retry_state, failure).await?,
            }
        }
    }
}
