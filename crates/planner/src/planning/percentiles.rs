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

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use understudy_functions::{GATHER, OrderStatistic};
use understudy_operators::{Concat, Expression, Operation, Plan, effects_of, nodes_of};

use super::aggregation::{Call, MAX_KEYS_OF_SETS, aggregate, beside_groups, call, group_by};
use super::estimate::Estimator;
use super::lineage::{column_of, is_repeatable};
use super::materialized::ReadOften;

/// Each grouping set gets passes of its own.
const MAX_SETS: usize = 16;
/// A cluster of values among thousands of scattered ones falls into one bucket of the first pass.
/// A plan that trusts no estimate narrows the bounds so many times more, for clusters in clusters.
const NARROWING_PASSES: usize = 2;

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
    let (rows, groups) = (partial.input(), partial.group_expr());
    let mut calls: Vec<Call> =
        partial.aggr_expr().iter().cloned().zip(partial.filter_expr().iter().cloned()).collect();
    let bounds_needed = |(function, _): &Call| {
        let bounds = OrderStatistic::of(function.fun())?.bounds()?;
        let estimate = estimator.of(rows);
        let group_rows = estimate.rows / estimate.combinations(&groups.input_exprs());
        let value = &function.expressions()[0];
        let values = if is_volatile(value) { f64::MAX } else { estimate.combinations([value]) };
        (values.min(group_rows) > max_values).then_some(bounds)
    };
    let needed = Vec::from_iter(calls.iter().map(bounds_needed));
    // Two scans for each set are too costly to be chosen on an estimate.
    let splits_sets = max_values == 0.0
        && groups.groups().len() <= MAX_SETS
        && groups.expr().len() <= MAX_KEYS_OF_SETS;
    // People rely on a list to keep the order of a sorted subquery, which a join might not.
    let relies_on_order = || {
        calls.iter().any(|(it, _)| *it.fun() == **GATHER && it.order_bys().is_empty())
            && nodes_of(rows).any(|it| it.is::<SortExec>())
    };
    let filters = calls.iter().filter_map(|(_, filter)| filter.clone());
    let fractions = calls.iter().flat_map(|(it, _)| it.expressions().into_iter().skip(1));
    // Every pass computes these, whereas the values can be computed first.
    let passes_differ =
        groups.input_exprs().into_iter().chain(filters).chain(fractions).any(|it| is_volatile(&it));
    if needed.iter().all(Option::is_none)
        || *partial.mode() != AggregateMode::Partial
        || !(groups.is_single() || splits_sets)
        || passes_differ
        || effects_of(node).is_observable()
        || relies_on_order()
    {
        return Ok(None);
    }
    let rows = &with_volatile_values(rows, &mut calls, &needed)?;
    let is_read_again = is_repeatable(rows) || ReadOften::of(rows).is_some();
    let Some(rows) = is_read_again.then(|| rows.clone()).or_else(|| ReadOften::over(rows)) else {
        return Ok(None);
    };
    let narrowings = if max_values == 0.0 { NARROWING_PASSES } else { 0 };
    let by =
        |groups| in_passes(&reset_plan_states(rows.clone())?, groups, &calls, &needed, narrowings);
    if groups.is_single() { by(groups.clone()) } else { set_by_set(partial, by) }.map(Some)
}

/// `rows` with a column for each volatile value that needs bounds, which its call now takes.
fn with_volatile_values(
    rows: &Plan,
    calls: &mut [Call],
    needed: &[Option<OrderStatistic>],
) -> Result<Plan> {
    let mut rows = rows.clone();
    for ((function, _), _) in calls.iter_mut().zip(needed).filter(|(_, it)| it.is_some()) {
        let (mut arguments, schema) = (function.expressions(), rows.schema());
        if is_volatile(&arguments[0]) {
            let fields = schema.fields().iter().enumerate();
            let columns = fields.map(|(at, field)| (column_of(&rows, at), field.name().clone()));
            let value = (arguments[0].clone(), function.name().to_owned());
            rows = Arc::new(ProjectionExec::try_new(columns.chain([value]), rows.clone())?);
            arguments[0] = column_of(&rows, schema.fields().len());
            *function = call(Arc::new(function.fun().clone()), arguments, function.name(), &rows)?;
        }
    }
    Ok(rows)
}

/// An aggregation, of whose calls each first gets any bounds that are `needed` for it.
fn in_passes(
    rows: &Plan,
    groups: PhysicalGroupBy,
    calls: &[Call],
    needed: &[Option<OrderStatistic>],
    narrowings: usize,
) -> Result<Plan> {
    let needing =
        |bounds| Vec::from_iter((0..calls.len()).filter(|&it| needed[it] == Some(bounds)));
    let (percentiles, modes) =
        (needing(OrderStatistic::PercentileBounds), needing(OrderStatistic::ModeBounds));
    let (mut input, mut calls, keys) = (rows.clone(), calls.to_vec(), groups.input_exprs());
    if !percentiles.is_empty() {
        let own = Vec::from_iter(percentiles.iter().map(|&nth| &calls[nth]));
        for _ in 0..=narrowings {
            let earlier = rows.schema().fields().len()..input.schema().fields().len();
            let bounds = percentile_bounds(&input, &keys, &own, earlier)?;
            input = beside_groups(rows.clone(), bounds, &keys)?;
        }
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
    aggregate(input, groups, calls)
}

/// What the grouping sets of `partial` give in the end, from an aggregation `by` each set's keys.
fn set_by_set(
    partial: &AggregateExec,
    by: impl Fn(PhysicalGroupBy) -> Result<Plan>,
) -> Result<Plan> {
    let (sets, states) = (partial.group_expr(), partial.schema());
    let width = sets.expr().len();
    let results = partial.aggr_expr().iter().map(|function| function.field());
    let fields = Vec::from_iter(states.fields()[..=width].iter().cloned().chain(results));
    let mut branches = Vec::<Plan>::new();
    for (nth, omitted) in sets.groups().iter().enumerate() {
        let kept = Vec::from_iter((0..width).filter(|&key| !omitted[key]));
        let keys = kept.iter().map(|&key| sets.expr()[key].clone());
        let groups = by(PhysicalGroupBy::new_single(keys.collect()))?;
        let key = |key| match kept.binary_search(&key) {
            Ok(column) => column_of(&groups, column),
            Err(_) => sets.null_expr()[key].0.clone(),
        };
        // An id has a bit for each omitted key, and above those how many equal sets came before.
        let repeats = sets.groups()[..nth].iter().filter(|&earlier| earlier == omitted).count();
        let id = omitted.iter().fold(repeats as u64, |id, &bit| id << 1 | u64::from(bit));
        let id = lit(ScalarValue::from(id).cast_to(fields[width].data_type())?);
        let results = (kept.len()..groups.schema().fields().len()).map(|it| column_of(&groups, it));
        let columns = (0..width).map(key).chain([id]).chain(results);
        let named = columns.zip(fields.iter().map(|field| field.name().clone()));
        branches.push(Arc::new(ProjectionExec::try_new(named, groups.clone())?));
    }
    Ok(Concat.plan(Arc::new(Schema::new(fields)), branches))
}

/// The keys of each group, and then its bounds for each of `calls`. The columns `earlier`, if there
/// are any, have the bounds that each call has so far.
fn percentile_bounds(
    rows: &Plan,
    keys: &[Expression],
    calls: &[&Call],
    mut earlier: Range<usize>,
) -> Result<Plan> {
    let bounds = |(nth, (function, filter)): (usize, &Call)| {
        let (bounds, name) = (OrderStatistic::PercentileBounds.function(), format!("bounds_{nth}"));
        let mut arguments = function.expressions();
        arguments.extend(earlier.next().map(|column| column_of(rows, column)));
        Ok((call(bounds, arguments, &name, rows)?, filter.clone()))
    };
    let calls = calls.iter().copied().enumerate().map(bounds).collect::<Result<_>>()?;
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
