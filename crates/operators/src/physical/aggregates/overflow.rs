//! Sums and counts that fail where DataFusion's would wrap around.
//!
//! The dialect chooses types that leave room for billions of rows in a group. A table can have
//! more, and a join whose rows are aggregated early stands for far more in no time. The planner
//! knows DataFusion's own functions by their names, so they are replaced only when a plan is run.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions_aggregate::count::Count;
use datafusion::functions_aggregate::sum::Sum;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::udaf::AggregateFunctionExpr;
use understudy_functions::{CHECKED_COUNT, CHECKED_SUM, fold};

use crate::physical::Plan;

/// Changes only the top node, which keeps its schema.
pub(crate) fn with_checked_totals(plan: Plan) -> Result<Plan> {
    let Some(aggregate) = plan.downcast_ref::<AggregateExec>() else { return Ok(plan) };
    let merges_states = aggregate.mode().input_mode() == AggregateInputMode::Partial;
    let checked = |function: &Arc<AggregateFunctionExpr>| {
        let is_exact =
            matches!(function.field().data_type(), DataType::Int64 | DataType::Decimal128(..));
        let name = match function.fun().inner() {
            _ if function.is_distinct() => return Ok(function.clone()),
            own if own.is::<Sum>() && is_exact => CHECKED_SUM,
            // Rows that are counted one by one cannot be so many.
            own if own.is::<Count>() && merges_states => CHECKED_COUNT,
            _ => return Ok(function.clone()),
        };
        let builder = AggregateExprBuilder::new(fold(name), function.expressions());
        builder.schema(aggregate.input_schema()).alias(function.name()).build().map(Arc::new)
    };
    let functions = aggregate.aggr_expr().iter().map(checked).collect::<Result<Vec<_>>>()?;
    Ok(Arc::new(aggregate.with_new_aggr_exprs(functions)))
}
