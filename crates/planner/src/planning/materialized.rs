//! Computing a query's [`Materialization`]s, before the rest of it is planned.
//!
//! They belong to one attempt. Another attempt may find other rows, so a result that depends on
//! them is held back until it is complete, and a write that does is undone if they are lost.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, internal_err};
use datafusion::datasource::provider_as_source;
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, TableType};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_planner::PhysicalPlanner;
use futures::TryStreamExt;
use understudy_dispatch::Batches;
use understudy_operators::{
    Barrier, Gather, LastRound, Location, Materialize, MaterializedScan, Operation, Partition,
    Plan, effects_within, nodes_of,
};
use understudy_rewrite::Materialization;
use understudy_rewrite::shared::new_id;

use super::distribute::distribute_in_place;
use super::join_keys::with_named_keys;
use super::{Estimator, Executor, PlanContext, arrange};

/// The plans of a query's materializations, and then its own.
pub fn with_materializations(plan: &LogicalPlan) -> impl Iterator<Item = &LogicalPlan> {
    Materialization::all_in(plan).into_iter().map(Materialization::plan).chain([plan])
}

/// The number and the location of each that has been computed, by its id.
#[derive(Default)]
pub struct Materializations(HashMap<u64, (usize, Location)>);

impl Materializations {
    /// Computes all that `plan` needs.
    pub async fn compute(
        plan: &LogicalPlan,
        estimator: &Estimator,
        context: &PlanContext,
        executor: &dyn Executor,
    ) -> Result<Self> {
        let mut computed = Materializations::default();
        for table in Materialization::all_in(plan) {
            let logical = super::with_views(table.plan(), estimator, context)?;
            let plan = arrange(
                computed.physical_plan(&logical, context.environment.state()).await?,
                estimator,
                &context.tuning,
            )?;
            computed.0.insert(table.id(), materialize(&plan, estimator, context, executor).await?);
        }
        Ok(computed)
    }

    /// The plan that one thread would run, reading those that have been computed.
    pub async fn physical_plan(&self, plan: &LogicalPlan, state: &SessionState) -> Result<Plan> {
        let planner = Barrier::physical_planner();
        let named = with_named_keys(plan)?;
        let plan = named.as_ref().unwrap_or(plan);
        let recurs = |node: &LogicalPlan| Ok(matches!(node, LogicalPlan::RecursiveQuery(_)));
        if self.0.is_empty() && !plan.exists(recurs)? {
            return planner.create_physical_plan(plan, state).await;
        }
        let attach = |mut node: LogicalPlan| {
            if let LogicalPlan::TableScan(scan) = &mut node
                && let Some(provider) = self.provider_for(scan)?
            {
                scan.source = provider_as_source(Arc::new(provider));
                return Ok(Transformed::yes(node));
            }
            Ok(Transformed::no(node))
        };
        planner.create_physical_plan(&plan.clone().transform_up(attach)?.data, state).await
    }

    fn provider_for(&self, scan: &TableScan) -> Result<Option<ScanProvider>> {
        let schema = scan.source.schema();
        let read = scan.projection.clone().unwrap_or_else(|| (0..schema.fields().len()).collect());
        let projected = Arc::new(schema.project(&read)?);
        let plan = if let Some(table) = Materialization::scanned_by(scan) {
            let (number, location) = self.0[&table.id()].clone();
            let columns = read.iter().map(|&column| table.position_of(column)).collect();
            MaterializedScan { number, location, columns }.plan(projected, Vec::new())
        } else if scan.source.table_type() == TableType::Temporary {
            LastRound::new(scan.table_name.table(), read).plan(projected, Vec::new())
        } else {
            return Ok(None);
        };
        Ok(Some(ScanProvider { schema, plan }))
    }
}

/// Runs `plan` and keeps its rows. Gives their number among the materializations, and their place.
async fn materialize(
    plan: &Plan,
    estimator: &Estimator,
    context: &PlanContext,
    executor: &dyn Executor,
) -> Result<(usize, Location)> {
    let (distributed, is_on_workers) =
        distribute_in_place(plan, estimator, context, executor).await?;
    // It is run as a copy, so that what `EXPLAIN` keeps holds no hash table.
    let mut batches = executor.fetch(&reset_plan_states(distributed.clone())?).await?;
    context.note_materialization(distributed.clone());
    let deposited = Gather::of(&distributed).filter(|_| context.deposits_rows);
    let (rows, location) = if let Some(gather) = deposited.filter(|_| is_on_workers) {
        let (location, rows) =
            Location::deposit(&context.environment.node, batches, &gather.fragment).await?;
        context.notes.lock().deposits.push(location.clone());
        (rows, location)
    } else if is_on_workers {
        let mut partitions = if context.executes { Vec::new() } else { everywhere(context) };
        while let Some(batch) = batches.try_next().await? {
            partitions.extend(Partition::listed_in(&batch)?);
        }
        (partitions.iter().map(|partition| partition.rows).sum(), Location::Workers(partitions))
    } else {
        let spooled = Materialize::hold(&context.environment.node, batches).await?;
        (spooled.rows, Location::Gateway(Arc::new(spooled)))
    };
    let number = estimator.note_materialized(plan, context.executes.then_some(rows));
    Ok((number, location))
}

/// Whether these rows can be computed before the rest of the query.
pub(super) fn can_run_first(rows: &Plan) -> bool {
    nodes_of(rows).all(|node| LastRound::of(node).is_none())
        && !effects_within([rows]).depends_on_order()
}

pub(super) fn scan_of_all(number: usize, location: Location, schema: SchemaRef) -> Plan {
    let columns = (0..schema.fields().len()).collect();
    MaterializedScan { number, location, columns }.plan(schema, Vec::new())
}

/// Marks rows that the planner has given several readers. Each reader has a copy of the node, with
/// the same id. The first to be placed computes the rows, so the node itself is never run.
#[derive(Debug)]
pub(super) struct ReadOften(pub u64);

impl ReadOften {
    /// Gives `None` for rows that [cannot be run first](can_run_first).
    pub fn over(rows: &Plan) -> Option<Plan> {
        can_run_first(rows).then(|| ReadOften(new_id()).plan(rows.schema(), vec![rows.clone()]))
    }

    /// The plan by which one reader gets `rows`, which are this node's input.
    pub async fn reader(
        &self,
        rows: &Plan,
        estimator: &Estimator,
        context: &PlanContext,
        executor: &dyn Executor,
    ) -> Result<Plan> {
        if !context.may_materialize() {
            return reset_plan_states(rows.clone());
        }
        let known = context.notes.lock().read_often.get(&self.0).cloned();
        let (number, location) = match known {
            Some(known) => known,
            None => materialize(rows, estimator, context, executor).await?,
        };
        context.notes.lock().read_often.insert(self.0, (number, location.clone()));
        Ok(scan_of_all(number, location, rows.schema()))
    }
}

impl Operation for ReadOften {
    const NAME: &str = "ReadOften";

    fn run(self: Arc<Self>, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<Batches> {
        internal_err!("rows that are read often are materialized before their readers run")
    }
}

impl fmt::Display for ReadOften {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

/// What a plain `EXPLAIN`, which computes nothing, takes the partitions to be.
fn everywhere(context: &PlanContext) -> Vec<Partition> {
    let slices = context.layout.slices().iter();
    slices
        .map(|slice| Partition { worker: slice.primary, number: 0, slice: slice.id, rows: 0 })
        .collect()
}

/// Hands DataFusion's planner the operator for one particular scan.
#[derive(Debug)]
struct ScanProvider {
    schema: SchemaRef,
    plan: Plan,
}

#[async_trait]
impl TableProvider for ScanProvider {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Plan> {
        Ok(self.plan.clone())
    }
}
