//! What a DataFusion session needs in order to run the planner's plans and keep their meaning.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::execution::SessionStateBuilder;
use datafusion::logical_expr::{Expr, LogicalPlan};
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
    let careful = Arc::new(KeepFiltersAboveTotals(PushDownFilter::new()));
    for rule in &mut builder.optimizer().get_or_insert_default().rules {
        if rule.name() == careful.name() {
            *rule = careful.clone();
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
