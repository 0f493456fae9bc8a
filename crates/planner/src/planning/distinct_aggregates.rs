//! Distinct counts and sums of many rows, as groupings that can shuffle and spill.
//!
//! As it is written, such an aggregate keeps a set of values for each group, and all of a group's
//! sets must meet on one node. Here each distinct argument gets a pass of its own instead, which
//! groups by the keys and that argument, and then aggregates what is left. One more pass computes
//! the other aggregates, and the passes are joined on their keys.
//!
//! Counts of integers are made of [bitmaps](super::distinct_bitmaps) instead, and share a pass.
//!
//! The premise is that all passes see the same rows. So the input is either repeatable, or is
//! [computed once](ReadOften). A `FILTER` only makes its argument null, so no pass loses a group.
//! Every pass computes the keys, but only one computes each argument, which may so be volatile.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::{AggregateUDF, Operator};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, case, cast, lit};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_functions::COUNT_TEXTS;
use understudy_host::miniature::scaled;
use understudy_operators::{Expression, Plan, effects_of};

use super::aggregation::{
    Call, MAX_KEYS_OF_SETS, aggregate, beside_groups, call, group_by, or_else,
};
use super::distinct_bitmaps;
use super::estimate::Estimator;
use super::likely_distribution::likely_distribution;
use super::lineage::{column_of, is_repeatable};
use super::materialized::ReadOften;

/// Sets of so few values in all are small, even if the estimate is a thousand times too low.
const FEW_VALUES: f64 = 200.0;
/// The values of a smaller group would seldom share a word, so bitmaps would gain nothing.
const MIN_ROWS_OF_GROUP: f64 = 256.0;
/// Each pass makes the plan deeper.
const MAX_PASSES: usize = 48;

/// A distinct argument, with the positions of its calls.
type Pass = (Expression, Vec<usize>);

/// Rewrites the aggregations that are expected to take in more than `max_rows`.
pub(super) fn rewrite(plan: Plan, estimator: &Estimator, max_rows: f64) -> Result<Plan> {
    let split = |node: Plan| {
        let partial = step(&node, AggregateMode::Final).map(AggregateExec::input);
        let rewritten = |partial| match of_grouped_values(partial, estimator, max_rows)? {
            None => in_passes(partial, estimator, max_rows),
            counted => Ok(counted),
        };
        let passes = partial.map(rewritten).transpose()?.flatten();
        let Some((joined, columns)) = passes else { return Ok(Transformed::no(node)) };
        let schema = node.schema();
        let named = columns.into_iter().zip(schema.fields().iter().map(|it| it.name().clone()));
        Ok(Transformed::yes(Arc::new(ProjectionExec::try_new(named, joined)?) as Plan))
    };
    plan.transform_up(split).data()
}

fn step(node: &Plan, mode: AggregateMode) -> Option<&AggregateExec> {
    node.downcast_ref::<AggregateExec>().filter(|aggregate| *aggregate.mode() == mode)
}

/// The function that gives the call's result from values that are already distinct.
fn without_distinct((function, _): &Call) -> Option<Arc<AggregateUDF>> {
    match function.fun().name() {
        _ if !function.is_distinct() || function.expressions().len() != 1 => None,
        "count" | "sum" | "exact_sum" => Some(Arc::new(function.fun().clone())),
        name => (name == COUNT_TEXTS.name()).then(count_udaf),
    }
}

/// The joined passes of the aggregation whose first step is `node`, and its columns over them.
fn in_passes(
    node: &Plan,
    estimator: &Estimator,
    max_rows: f64,
) -> Result<Option<(Plan, Vec<Expression>)>> {
    let Some(partial) = step(node, AggregateMode::Partial) else { return Ok(None) };
    let (rows, groups) = (partial.input(), partial.group_expr());
    let calls: Vec<Call> =
        partial.aggr_expr().iter().cloned().zip(partial.filter_expr().iter().cloned()).collect();
    let (mut passes, mut others) = (Vec::<Pass>::new(), Vec::new());
    for (nth, call @ (function, filter)) in calls.iter().enumerate() {
        if without_distinct(call).is_none() {
            others.push(nth);
            continue;
        }
        let mut value = function.expressions().remove(0);
        if let Some(filter) = filter {
            value = case(None, vec![(filter.clone(), value)], None)?;
        }
        match passes.iter_mut().find(|(known, _)| known.eq(&value) && !is_volatile(&value)) {
            Some((_, positions)) => positions.push(nth),
            None => passes.push((value, vec![nth])),
        }
    }
    if !(1..=MAX_PASSES).contains(&passes.len()) {
        return Ok(None);
    }
    let (estimate, keys) = (estimator.of(rows), groups.input_exprs());
    let values = || passes.iter().map(|(value, _)| value);
    let are_few = |value| {
        !is_volatile(value)
            && estimate.combinations(keys.iter().chain([value])) <= FEW_VALUES.min(max_rows)
    };
    // Grouping sets may have a total of no rows, which only a pass without a further key gives.
    let has_plain_pass = !others.is_empty() || !groups.is_single();
    let is_counted = |(value, positions): &Pass| {
        positions.iter().all(|&nth| calls[nth].0.fun().name() == "count")
            && distinct_bitmaps::suits(rows, groups, value)
    };
    if estimate.rows <= max_rows
        || (values().all(are_few) && (has_plain_pass || !passes.iter().all(is_counted)))
        || keys.iter().any(is_volatile)
        || effects_of(node).is_observable()
        || (!groups.is_single() && keys.len() > MAX_KEYS_OF_SETS)
    {
        return Ok(None);
    }

    // The values by which rows are distributed need not move, unless they share a pass with others.
    let placing =
        Vec::from_iter(likely_distribution(rows).into_iter().map(|it| column_of(rows, it)));
    let stays = |(value, _): &Pass| {
        !placing.is_empty() && placing.iter().all(|it| it == value || keys.contains(it))
    };
    let (counted, passes): (Vec<_>, Vec<_>) = passes.into_iter().partition(is_counted);
    let (staying, moving): (Vec<_>, Vec<_>) = counted.into_iter().partition(stays);
    let counted = Vec::from_iter([staying, moving].into_iter().filter(|it| !it.is_empty()));
    let is_read_again = (passes.len() + counted.len() == 1 && !has_plain_pass)
        || (is_repeatable(rows) && 2.0 * estimate.rows >= estimator.rows_scanned(rows));
    let Some(rows) = is_read_again.then(|| rows.clone()).or_else(|| ReadOften::over(rows)) else {
        return Ok(None);
    };
    let mut plans = Vec::new();
    if has_plain_pass {
        let plain = others.iter().map(|&nth| calls[nth].clone()).collect();
        plans.push((aggregate(rows.clone(), groups.clone(), plain)?, others));
    }
    for (value, positions) in passes {
        let own = positions.iter().map(|&nth| &calls[nth]);
        plans.push((pass(reset_plan_states(rows.clone())?, groups, value, own)?, positions));
    }
    for shared in counted {
        let (values, positions): (Vec<_>, Vec<_>) = shared.into_iter().unzip();
        let arguments = positions.iter().enumerate().flat_map(|(nth, all)| vec![nth; all.len()]);
        let rows = reset_plan_states(rows.clone())?;
        plans.push((distinct_bitmaps::counts(rows, &keys, values, arguments)?, positions.concat()));
    }

    let width = groups.output_exprs().len();
    let (mut joined, mut order) = plans.remove(0);
    let mut columns = Vec::from_iter((0..width).map(|key| column_of(&joined, key)));
    for (plan, positions) in plans {
        joined = beside_groups(joined, plan, &columns)?;
        order.extend(positions);
    }
    for (nth, call) in calls.iter().enumerate() {
        let position = order.iter().position(|&it| it == nth).expect("each call is in a pass");
        let result = column_of(&joined, width + position);
        columns.push(match without_distinct(call) == Some(count_udaf()) {
            true => or_else(result, 0)?,
            false => result,
        });
    }
    Ok(Some((joined, columns)))
}

/// DataFusion's optimizer makes a lone distinct count a count over a grouping by its keys and its
/// value. If `node` is the first step of such a count, this gives its columns from bitmaps. The
/// premise is that the lower grouping has no other keys.
fn of_grouped_values(
    node: &Plan,
    estimator: &Estimator,
    max_rows: f64,
) -> Result<Option<(Plan, Vec<Expression>)>> {
    let found = || {
        let upper = step(node, AggregateMode::Partial)?;
        let merging = step(upper.input(), AggregateMode::Final)?;
        let lower = step(merging.input(), AggregateMode::Partial)?;
        let ([function], [None]) = (upper.aggr_expr(), upper.filter_expr()) else { return None };
        let mut columns = upper.group_expr().input_exprs();
        columns.extend(function.expressions());
        let index_of = |column: &Expression| column.downcast_ref().map(Column::index);
        let columns = columns.iter().map(index_of).collect::<Option<Vec<_>>>()?;
        let all = lower.group_expr().input_exprs();
        let is_plain = function.fun().name() == "count"
            && function.expressions().len() == 1
            && lower.aggr_expr().is_empty()
            && [upper, merging, lower].iter().all(|it| it.limit_options().is_none())
            && [upper, lower].iter().all(|it| it.group_expr().is_single())
            && (0..all.len()).all(|it| columns.contains(&it))
            && !all.iter().any(is_volatile);
        is_plain.then(|| (lower.input(), Vec::from_iter(columns.iter().map(|&it| all[it].clone()))))
    };
    let Some((rows, mut keys)) = found() else { return Ok(None) };
    let (value, estimate) = (keys.pop().expect("it is counted"), estimator.of(rows));
    if estimate.rows <= max_rows
        || estimate.groups(&keys) * scaled(MIN_ROWS_OF_GROUP) > estimate.rows
        || !distinct_bitmaps::suits(rows, &group_by(&keys), &value)
    {
        return Ok(None);
    }
    let counts = distinct_bitmaps::counts(rows.clone(), &keys, vec![value], [0].into_iter())?;
    let mut columns = Vec::from_iter((0..keys.len()).map(|key| column_of(&counts, key)));
    columns.push(or_else(column_of(&counts, keys.len()), 0)?);
    Ok(Some((counts, columns)))
}

/// The keys of each group, and then the results of `calls` over its distinct values.
fn pass<'c>(
    rows: Plan,
    groups: &PhysicalGroupBy,
    value: Expression,
    calls: impl Iterator<Item = &'c Call>,
) -> Result<Plan> {
    let width = groups.expr().len();
    let with_value = |keys: &[_]| [keys, &[(value.clone(), "value".to_owned())]].concat();
    let by_value = if groups.is_single() {
        PhysicalGroupBy::new_single(with_value(groups.expr()))
    } else {
        let sets = groups.groups().iter().map(|omitted| [omitted, &[false][..]].concat()).collect();
        PhysicalGroupBy::new(with_value(groups.expr()), with_value(groups.null_expr()), sets, true)
    };
    let distinct = aggregate(rows.clone(), by_value, Vec::new())?;
    let mut keys = Vec::from_iter((0..width).map(|key| column_of(&distinct, key)));
    if !groups.is_single() {
        // The value has added a lowest bit to the id of each set.
        let (schema, original) = (distinct.schema(), groups.group_schema(&rows.schema())?);
        let id = cast(column_of(&distinct, width + 1), &schema, DataType::UInt64)?;
        let id = Arc::new(BinaryExpr::new(id, Operator::Divide, lit(2u64)));
        keys.push(cast(id, &schema, original.field(width).data_type().clone())?);
    }
    let over_distinct = |original: &Call| {
        let function = without_distinct(original).expect("a pass has only such calls");
        Ok((call(function, vec![column_of(&distinct, width)], original.0.name(), &distinct)?, None))
    };
    let calls = calls.map(over_distinct).collect::<Result<_>>()?;
    aggregate(distinct, group_by(&keys), calls)
}
