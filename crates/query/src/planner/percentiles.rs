//! Exact percentiles and modes of large groups, in two passes and bounded memory.
//!
//! These aggregates keep each distinct value of a group. If a group is expected to have many, a
//! first pass over the same rows finds bounds on the answer, and a join gives each row the bounds
//! of its group. The aggregate then keeps only the values within them, and counts the rest. Neither
//! pass moves the rows of a percentile. The first pass for a mode counts each distinct value, which
//! is an ordinary aggregation that can shuffle and spill.
//!
//! The bounds hold only if both passes see the same rows, so the input is either repeatable, or is
//! [computed once](ReadOften).

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use understudy_functions::OrderStatistic;

use super::aggregation::{Call, aggregate, beside_groups, call, group_by};
use super::estimate::Estimator;
use super::lineage::{column_of, is_deterministic, is_repeatable};
use super::materialized::ReadOften;
use crate::operators::{Expression, Operation, Plan};

/// Adds the first pass wherever a group is expected to have more than `max_values` distinct values.
pub(super) fn rewrite(plan: Plan, estimator: &Estimator, max_values: f64) -> Result<Plan> {
    let bound = |node: Plan| {
        let is_final = |aggregate: &&AggregateExec| *aggregate.mode() == AggregateMode::Final;
        let Some(last) = node.downcast_ref::<AggregateExec>().filter(is_final) else {
            return Ok(Transformed::no(node));
        };
        let bounded = with_bounds(last.input(), estimator, max_values)?;
        Ok(bounded.map_or(Transformed::no(node), Transformed::yes))
    };
    plan.transform_up(bound).data()
}

/// Both steps of the aggregation whose first step is `node`, if any of its functions need bounds.
fn with_bounds(node: &Plan, estimator: &Estimator, max_values: f64) -> Result<Option<Plan>> {
    let Some(partial) = node.downcast_ref::<AggregateExec>() else { return Ok(None) };
    let (rows, keys) = (partial.input(), partial.group_expr().input_exprs());
    let mut calls: Vec<Call> =
        partial.aggr_expr().iter().cloned().zip(partial.filter_expr().iter().cloned()).collect();
    let bounds_needed = |(function, _): &Call| {
        let bounds = OrderStatistic::of(function.fun())?.bounds()?;
        let estimate = estimator.of(rows);
        let group_rows = estimate.rows / estimate.combinations(&keys);
        let values = estimate.combinations(&function.expressions()[..1]).min(group_rows);
        (values > max_values).then_some(bounds)
    };
    let needing = |bounds| {
        Vec::from_iter((0..calls.len()).filter(|&nth| bounds_needed(&calls[nth]) == Some(bounds)))
    };
    let (percentiles, modes) =
        (needing(OrderStatistic::PercentileBounds), needing(OrderStatistic::ModeBounds));
    if (percentiles.is_empty() && modes.is_empty())
        || *partial.mode() != AggregateMode::Partial
        || !partial.group_expr().is_single()
        || !is_deterministic(node)
    {
        return Ok(None);
    }
    let is_read_again = is_repeatable(rows) || ReadOften::of(rows).is_some();
    let Some(rows) = &is_read_again.then(|| rows.clone()).or_else(|| ReadOften::over(rows)) else {
        return Ok(None);
    };

    let mut input = rows.clone();
    if !percentiles.is_empty() {
        let bounded = percentiles.iter().map(|&nth| &calls[nth]);
        input = beside_groups(input, percentile_bounds(rows, &keys, bounded)?, &keys)?;
    }
    for &nth in &modes {
        input = beside_groups(input, mode_bounds(rows, &keys, &calls[nth])?, &keys)?;
    }
    for (column, nth) in (rows.schema().fields().len()..).zip(percentiles.into_iter().chain(modes))
    {
        let function = &calls[nth].0;
        let arguments = [function.expressions(), vec![column_of(&input, column)]].concat();
        calls[nth].0 = call(Arc::new(function.fun().clone()), arguments, function.name(), &input)?;
    }
    aggregate(input, partial.group_expr().clone(), calls).map(Some)
}

/// The keys of each group, and then its bounds for each of `calls`.
fn percentile_bounds<'c>(
    rows: &Plan,
    keys: &[Expression],
    calls: impl Iterator<Item = &'c Call>,
) -> Result<Plan> {
    let bounds = |(nth, (function, filter)): (usize, &Call)| {
        let (bounds, name) = (OrderStatistic::PercentileBounds.function(), format!("bounds_{nth}"));
        Ok((call(bounds, function.expressions(), &name, rows)?, filter.clone()))
    };
    let calls = calls.enumerate().map(bounds).collect::<Result<_>>()?;
    aggregate(reset_plan_states(rows.clone())?, group_by(keys), calls)
}

/// The keys of each group, and then the bounds for its mode.
fn mode_bounds(rows: &Plan, keys: &[Expression], (function, filter): &Call) -> Result<Plan> {
    let [value, _, descending] = &function.expressions()[..] else {
        unreachable!("an order statistic has three arguments until it is given bounds")
    };
    let count = (call(count_udaf(), vec![value.clone()], "occurrences", rows)?, filter.clone());
    let by_value = group_by(&[keys, std::slice::from_ref(value)].concat());
    let counted = aggregate(reset_plan_states(rows.clone())?, by_value, vec![count])?;
    let mut keys = Vec::from_iter((0..keys.len() + 2).map(|column| column_of(&counted, column)));
    let arguments = [keys.split_off(keys.len() - 2), vec![descending.clone()]].concat();
    let bounds = call(OrderStatistic::ModeBounds.function(), arguments, "bounds", &counted)?;
    aggregate(counted, group_by(&keys), vec![(bounds, None)])
}
