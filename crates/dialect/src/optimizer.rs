//! What a DataFusion session needs in order to run the planner's plans and keep their meaning.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::SessionStateBuilder;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan};
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use crate::functions::{EXACT_SUM, scalar_functions};

/// Registers the functions and rules that plans from [`Planner`](crate::Planner) need. Call it after
/// `with_default_features` and `with_config`, on gateways and workers alike.
pub fn install(mut builder: SessionStateBuilder) -> SessionStateBuilder {
    builder.scalar_functions().get_or_insert_default().extend(scalar_functions());
    builder.aggregate_functions().get_or_insert_default().push(EXACT_SUM.clone());
    // The check fails where the logical plan knows, and the physical one does not, that `x IS FALSE` is never null.
    builder.config().get_or_insert_default().options_mut().execution.skip_physical_aggregate_schema_check =
        true;
    let corrected: [Arc<dyn OptimizerRule + Send + Sync>; 2] = [
        Arc::new(KeepFiltersAboveTotals(PushDownFilter::new())),
        Arc::new(KeepWideJoinKeys(EliminateCrossJoin::new())),
    ];
    for rule in &mut builder.optimizer().get_or_insert_default().rules {
        if let Some(replacement) = corrected.iter().find(|replacement| replacement.name() == rule.name()) {
            *rule = replacement.clone();
        }
    }
    builder
}

/// Pushes filters down as DataFusion does, except beneath a grand total. That has a row even with no input, so a
/// test that names no column and fails would stop every row but the one that it should.
#[derive(Debug)]
struct KeepFiltersAboveTotals(PushDownFilter);

impl OptimizerRule for KeepFiltersAboveTotals {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let mut filtered = &plan;
        while let LogicalPlan::Filter(filter) = filtered {
            filtered = &filter.input;
        }
        match filtered {
            LogicalPlan::Aggregate(aggregate)
                if matches!(aggregate.group_expr.as_slice(), [] | [Expr::GroupingSet(_)]) =>
            {
                Ok(Transformed::no(plan))
            }
            _ => self.0.rewrite(plan, config),
        }
    }
}

/// Rearranges inner joins as DataFusion does, unless a key such as `a.x + b.y` spans tables that it might pull
/// apart. It would then find no join to put that key on, and drop it.
#[derive(Debug)]
struct KeepWideJoinKeys(EliminateCrossJoin);

impl OptimizerRule for KeepWideJoinKeys {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let has_wide_key = |node: &LogicalPlan| match node {
            LogicalPlan::Join(join) if join.join_type == JoinType::Inner => Ok(join
                .on
                .iter()
                .any(|(left, right)| spans_tables(left, &join.left) || spans_tables(right, &join.right))),
            _ => Ok(false),
        };
        if plan.exists(has_wide_key)? { Ok(Transformed::no(plan)) } else { self.0.rewrite(plan, config) }
    }
}

fn spans_tables(key: &Expr, mut side: &LogicalPlan) -> bool {
    let columns = key.column_refs();
    while let LogicalPlan::Join(join) = side
        && join.join_type == JoinType::Inner
    {
        match side
            .inputs()
            .into_iter()
            .find(|input| columns.iter().all(|column| input.schema().has_column(column)))
        {
            Some(input) => side = input,
            None => return true,
        }
    }
    false
}
