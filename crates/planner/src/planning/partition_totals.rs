//! Windows that only give each row a total of its whole partition, as a grouping and a join.
//!
//! A window would shuffle and sort every row, or bring them all to the gateway if it has no keys.
//! Where the partitions are few, it costs less to read the rows twice and to move only the totals.
//! The premise is that both readings give the same rows, and that no total depends on their order.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_expr::window::PlainAggregateWindowExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::udaf::AggregateFunctionExpr;
use datafusion::physical_plan::windows::WindowAggExec;
use understudy_host::miniature::Shortcut;
use understudy_operators::{Expression, Plan};

use super::aggregation::{aggregate, beside_groups, call, group_by};
use super::estimate::Estimator;
use super::lineage::is_repeatable;

/// Each worker must be expected to have so many rows of a partition.
const MIN_PARTITION_ROWS: f64 = 8.0;

/// Rewrites the windows that are expected to take in more than `max_rows`.
pub(super) fn rewrite(plan: Plan, estimator: &Estimator, max_rows: f64) -> Result<Plan> {
    let join = |node: Plan| {
        let window = node.downcast_ref::<WindowAggExec>();
        let joined = window.map(|it| as_join(it, estimator, max_rows)).transpose()?.flatten();
        Ok(joined.map_or(Transformed::no(node), Transformed::yes))
    };
    plan.transform_up(join).data()
}

fn as_join(window: &WindowAggExec, estimator: &Estimator, max_rows: f64) -> Result<Option<Plan>> {
    let (rows, calls) = (window.input(), window.window_expr());
    let (keys, estimate) = (calls[0].partition_by(), estimator.of(rows));
    let totals = calls.iter().map(|it| total_of(&**it).filter(|_| it.partition_by() == keys));
    let Some(totals) = totals.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let is_plain = |expression: &Expression| {
        let data_type = expression.data_type(&rows.schema());
        !is_volatile(expression) && data_type.is_ok_and(|it| !it.is_nested() && !it.is_null())
    };
    if estimate.rows <= max_rows
        || estimate.groups(keys) * estimator.workers as f64 * MIN_PARTITION_ROWS > estimate.rows
        || !is_repeatable(rows)
        || 2.0 * estimate.rows < estimator.rows_scanned(rows)
        || !keys.iter().all(is_plain)
        || !totals.iter().all(|total| total.expressions().iter().all(is_plain))
    {
        return Ok(None);
    }
    Shortcut::PartitionTotals.note();
    let grouped = |total: &&AggregateFunctionExpr| {
        let function = Arc::new(total.fun().clone());
        Ok((call(function, total.expressions(), total.name(), rows)?, None))
    };
    let calls = totals.iter().map(grouped).collect::<Result<_>>()?;
    let groups = aggregate(reset_plan_states(rows.clone())?, group_by(keys), calls)?;
    beside_groups(rows.clone(), groups, keys).map(Some)
}

fn total_of(call: &dyn WindowExpr) -> Option<&AggregateFunctionExpr> {
    let total = call.as_any().downcast_ref::<PlainAggregateWindowExpr>()?.get_aggregate_expr();
    let frame = call.get_window_frame();
    let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    let has_no_order = matches!(total.fun().name(), "count" | "sum" | "exact_sum" | "min" | "max");
    (is_whole && has_no_order && call.order_by().is_empty() && !total.is_distinct())
        .then_some(total)
}
