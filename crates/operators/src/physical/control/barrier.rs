//! A [security barrier](understudy_rewrite::Barrier) in a physical plan.
//!
//! It keeps a view's joins apart from its reader's, which would otherwise be reordered together, so
//! that the reader's join condition could meet rows that the view's joins drop. Runtime filters may
//! pass through it, since they only compare plain columns. It is removed when its place in the
//! distributed plan is settled, and so never reaches a worker.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::Session;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{LogicalPlan, UserDefinedLogicalNode};
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};
use futures::StreamExt;
use understudy_dispatch::Batches;

use crate::physical::{Operation, Plan};

#[derive(Debug)]
pub struct Barrier;

impl Barrier {
    /// DataFusion's physical planner, taught to plan the nodes that are our own.
    pub fn physical_planner() -> DefaultPhysicalPlanner {
        DefaultPhysicalPlanner::with_extension_planners(vec![
            Arc::new(Barrier),
            Arc::new(crate::physical::writing::export::ExportPlanner),
        ])
    }
}

#[async_trait]
impl ExtensionPlanner for Barrier {
    async fn plan_extension(
        &self,
        planner: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        logical: &[&LogicalPlan],
        inputs: &[Plan],
        session: &dyn Session,
        planning: &PhysicalPlanningContext,
    ) -> Result<Option<Plan>> {
        if let Some(shared) = node.as_any().downcast_ref::<understudy_rewrite::Shared>() {
            let once = super::recursion::OncePerRound::new(shared.id);
            return Ok(Some(once.plan(inputs[0].schema(), inputs.to_vec())));
        }
        if let Some(apply) = node.as_any().downcast_ref::<understudy_rewrite::Apply>() {
            let call = planner.create_physical_expr(
                &apply.call,
                logical[0].schema(),
                session,
                planning,
            )?;
            let rows = super::apply::Apply { call, is_outer: apply.is_outer };
            return Ok(Some(rows.plan(node.schema().inner().clone(), inputs.to_vec())));
        }
        let is_barrier = node.as_any().is::<understudy_rewrite::Barrier>();
        Ok(is_barrier.then(|| Barrier.plan(inputs[0].schema(), inputs.to_vec())))
    }
}

impl Operation for Barrier {
    const NAME: &str = "Barrier";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Ok(inputs[0].execute(0, context)?.boxed())
    }
}

impl fmt::Display for Barrier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
