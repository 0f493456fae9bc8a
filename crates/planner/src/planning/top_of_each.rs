//! Finds conditions such as `row_number() OVER (..) <= 3`, and puts [`Foremost`] beneath the
//! window. A join there is told to find only the [nearest matches](super::nearest_matches).
//!
//! `DISTINCT ON` and a correlated `LIMIT` are bound as such conditions. The premise is that the
//! window computes only ranks, which do not depend on later rows, and that nothing volatile is
//! computed from its rows before the condition is.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column, Literal, lit};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowUDFExpr};
use datafusion::physical_plan::{ExecutionPlanProperties, WindowExpr};
use understudy_operators::parameters::position_of;
use understudy_operators::{Expression, Foremost, Operation, Plan, with_inputs};

use super::lineage::{column_of, is_deterministic};
use super::nearest_matches::{MAX_COUNT, Wanted};
use super::{Estimator, Tuning};

/// Each worker must be expected to have so many rows of a partition.
const MIN_PARTITION_ROWS: f64 = 16.0;

pub(super) fn rewrite(plan: Plan, estimator: &Estimator, tuning: &Tuning) -> Result<Plan> {
    let pays = |input: &Plan, partition: &[Expression]| {
        let estimate = estimator.of(input);
        let rows = estimate.rows / estimator.workers as f64;
        tuning.large_scan_rows == 0.0
            || estimate.rows >= tuning.rows_per_task
                && rows >= MIN_PARTITION_ROWS * estimate.combinations(partition)
    };
    let sift = |node: Plan| {
        let filter = node.downcast_ref::<FilterExec>().filter(|_| is_deterministic(&node));
        let conditions = filter.map_or_else(Vec::new, |it| split_conjunction(it.predicate()));
        for (rank, limit) in conditions.into_iter().filter_map(upper_bound) {
            if let Some(input) = sifted(node.children()[0], rank, limit, estimator, &pays)? {
                return with_inputs(&node, vec![input]).map(Transformed::yes);
            }
        }
        Ok(Transformed::no(node))
    };
    plan.transform_up(sift).data()
}

/// An expression, and a constant that the condition does not let it exceed.
fn upper_bound(condition: &Expression) -> Option<(&Expression, &Expression)> {
    let test = condition.downcast_ref::<BinaryExpr>()?;
    let (less, greater) = match test.op() {
        Operator::Eq | Operator::Lt | Operator::LtEq => (test.left(), test.right()),
        Operator::Gt | Operator::GtEq => (test.right(), test.left()),
        _ => return None,
    };
    (greater.is::<Literal>() || position_of(greater).is_some()).then_some((less, greater))
}

/// `plan` with fewer rows for its window, if `rank` is one of that window's results.
fn sifted(
    plan: &Plan,
    rank: &Expression,
    limit: &Expression,
    estimator: &Estimator,
    pays: &impl Fn(&Plan, &[Expression]) -> bool,
) -> Result<Option<Plan>> {
    if let Some(cast) = rank.downcast_ref::<CastExpr>().filter(|it| it.cast_type().is_integer()) {
        return sifted(plan, cast.expr(), limit, estimator, pays);
    }
    let Some(column) = rank.downcast_ref::<Column>().map(Column::index) else { return Ok(None) };
    let input = if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        sifted(projection.input(), &projection.expr()[column].expr, limit, estimator, pays)?
    } else if let Some(window) = plan.downcast_ref::<BoundedWindowAggExec>()
        && let Some(nth) = column.checked_sub(window.input().schema().fields().len())
    {
        let (input, call) = (window.input(), &*window.window_expr()[nth]);
        let is_alike = |other: &Arc<dyn WindowExpr>| {
            ranking(&**other).is_some()
                && (other.partition_by(), other.order_by())
                    == (call.partition_by(), call.order_by())
        };
        let suits = ranking(call) != Some("dense_rank")
            && window.window_expr().iter().all(is_alike)
            && input.output_ordering().is_none();
        let wanted = wanted_by(call, limit).filter(|_| suits);
        match wanted.map(|it| it.told_to(input, estimator)).transpose()?.flatten() {
            None if suits && pays(input, call.partition_by()) => {
                Some(foremost(input, call, limit)?)
            }
            fewer => fewer,
        }
    } else {
        None
    };
    input.filter(|_| is_deterministic(plan)).map(|it| with_inputs(plan, vec![it])).transpose()
}

fn wanted_by(call: &dyn WindowExpr, limit: &Expression) -> Option<Wanted> {
    let limit = limit.downcast_ref::<Literal>()?.value();
    let limit = Some(limit).filter(|it| it.data_type().is_integer())?.cast_to(&DataType::UInt32);
    let Ok(ScalarValue::UInt32(Some(count @ 1..=MAX_COUNT))) = limit else { return None };
    let first = call.order_by().first()?;
    Wanted::new(call.partition_by(), &first.expr, first.options.descending, count)
}

fn ranking(call: &dyn WindowExpr) -> Option<&str> {
    let standard = call.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr();
    let name = standard.as_any().downcast_ref::<WindowUDFExpr>()?.fun().name();
    matches!(name, "row_number" | "rank" | "dense_rank").then_some(name)
}

/// The node takes only columns, so any other expression is added as one and dropped afterwards.
fn foremost(input: &Plan, call: &dyn WindowExpr, limit: &Expression) -> Result<Plan> {
    let schema = input.schema();
    let own = schema.fields().iter().enumerate();
    let own = Vec::from_iter(own.map(|(at, field)| (column_of(input, at), field.name().clone())));
    let mut all = own.clone();
    let mut position = |key: &Expression| {
        key.downcast_ref::<Column>().map(Column::index).unwrap_or_else(|| {
            all.push((key.clone(), format!("key_{}", all.len())));
            all.len() - 1
        })
    };
    let whole = call.partition_by().is_empty().then(|| lit(true));
    let partition = call.partition_by().iter().chain(&whole).map(&mut position).collect();
    let order = call.order_by().iter();
    let order = order.map(|it| (position(&it.expr), it.options.descending, it.options.nulls_first));
    let (order, keeps_peers) = (order.collect(), ranking(call) == Some("rank"));
    let foremost = Foremost { partition, order, limit: position(limit), keeps_peers };
    let extended: Plan = Arc::new(ProjectionExec::try_new(all, input.clone())?);
    Ok(Arc::new(ProjectionExec::try_new(own, foremost.plan(extended.schema(), vec![extended]))?))
}
