//! Aggregating before a join, where the join only says which group a row belongs to.
//!
//! Sales by region joins every sale to its store. Summing by store first leaves a row for each
//! store to join, and leaves the sum directly over the scan, where it can be cached for each
//! segment. What passes through the join is the aggregates' partial states: a state that matches
//! twice is merged twice, just as its rows would have been.
//!
//! An outer join that keeps the stores without sales could not broadcast them, so it would shuffle
//! every sale. It is treated alike if the state of such a store's one padded row is known.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType::Decimal128;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result};
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::{CaseExpr, CastExpr, Column, IsNullExpr, Literal};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::udaf::AggregateFunctionExpr;
use understudy_functions::OrderStatistic;
use understudy_operators::{Expression, Operation, Plan, Scan, nodes_of};

use super::Tuning;
use super::aggregation::or_else;
use super::estimate::Estimator;
use super::lineage::{Join, column_of, columns_in, origin, substitute};

/// With so few groups the extra aggregate costs little, even if it turns out to save nothing.
const FEW_GROUPS: f64 = 10_000.0;
/// The hash table of so few labels stays in the processor's cache.
const FEW_LABELS: f64 = 50_000.0;
/// A lookup gives up to so many labels as codes.
const MAX_CODES: f64 = u8::MAX as f64;
const WORTHWHILE_REDUCTION: f64 = 4.0;
const MAX_INLINED_NODES: usize = 1000;

pub(super) fn rewrite(plan: Plan, estimator: &Estimator, tuning: &Tuning) -> Result<Plan> {
    let lower = |node: Plan| {
        let partial =
            node.downcast_ref::<AggregateExec>().filter(|partial| is_simple_partial(partial));
        let lowered =
            partial.map(|partial| below_join(partial, estimator, tuning)).transpose()?.flatten();
        Ok(lowered.map_or(Transformed::no(node), Transformed::yes))
    };
    plan.transform_down(lower).data()
}

pub(super) fn is_simple_partial(aggregate: &AggregateExec) -> bool {
    *aggregate.mode() == AggregateMode::Partial && has_simple_states(aggregate)
}

/// Whether it gives small states, for one set of groups, that do not depend on the order of rows.
pub(super) fn has_simple_states(aggregate: &AggregateExec) -> bool {
    let small = |function: &Arc<AggregateFunctionExpr>| {
        let flat = function
            .state_fields()
            .is_ok_and(|state| state.iter().all(|field| !field.data_type().is_nested()));
        let keeps_values =
            OrderStatistic::of(function.fun()).is_some_and(|it| it.bounds().is_some());
        flat && !keeps_values && !function.is_distinct() && function.order_bys().is_empty()
    };
    matches!(aggregate.mode(), AggregateMode::Partial | AggregateMode::PartialReduce)
        && aggregate.group_expr().is_single()
        && aggregate.aggr_expr().iter().all(small)
}

/// Merges the states that `input` gives for each group into one, still partial.
pub(super) fn reduce(partial: &AggregateExec, input: Plan) -> Result<Plan> {
    let (groups, functions) = (partial.group_expr().as_final(), partial.aggr_expr().to_vec());
    let filters = vec![None; functions.len()];
    let mode = AggregateMode::PartialReduce;
    Ok(Arc::new(AggregateExec::try_new(
        mode,
        groups,
        functions,
        filters,
        input,
        partial.input_schema(),
    )?))
}

fn below_join(
    partial: &AggregateExec,
    estimator: &Estimator,
    tuning: &Tuning,
) -> Result<Option<Plan>> {
    let (mut projections, mut plan) = (Vec::new(), partial.input());
    while let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        projections.push(projection);
        plan = projection.input();
    }
    let join = plan.downcast_ref::<HashJoinExec>();
    let is_plain = |join: &&HashJoinExec| {
        matches!(join.join_type(), JoinType::Inner | JoinType::Left | JoinType::Right)
            && join.filter().is_none()
    };
    let Some(join) = join.filter(is_plain) else {
        return Ok(None);
    };
    if inlined_nodes(&projections)? > MAX_INLINED_NODES {
        return Ok(None);
    }
    let over_join = |expression: &Expression| {
        let inline = |outer, inner: &&ProjectionExec| {
            substitute(&outer, |column| inner.expr()[column].expr.clone())
        };
        projections.iter().try_fold(expression.clone(), inline)
    };
    let source = |column| origin(plan, column).expect("such a join adds no column");
    // The facts are the side that is aggregated, and the other side labels them. For a bare count
    // take the larger.
    let arguments = partial.aggr_expr().iter().flat_map(|function| function.expressions());
    let arguments = arguments.map(|argument| over_join(&argument)).collect::<Result<Vec<_>>>()?;
    let side = arguments.iter().flat_map(columns_in).next().map_or(1, |column| source(column).0);
    let facts = [join.left(), join.right()][side];

    let [keeps_facts, keeps_labels] =
        [side, 1 - side].map(|side| Join::of(plan).is_some_and(|it| it.preserves(side)));

    // Its rollup has fewer groups still, and needs the join beneath the aggregate.
    if keeps_facts || nodes_of(facts).filter_map(Scan::of).any(Scan::has_labelled_keys) {
        return Ok(None);
    }

    let (mut functions, mut padding) = (Vec::new(), Vec::new());
    for (function, filter) in partial.aggr_expr().iter().zip(partial.filter_expr()) {
        let arguments = function.expressions().iter().map(over_join).collect::<Result<Vec<_>>>()?;
        let of_facts =
            |argument| columns_in(argument).into_iter().all(|column| source(column).0 == side);
        if filter.is_some()
            || !arguments.iter().all(|argument| of_facts(argument) && cannot_fail(argument, plan))
        {
            return Ok(None);
        }
        if keeps_labels {
            let Some(state) = state_of_padding(function, &arguments) else { return Ok(None) };
            padding.push(state);
        }
        let over_facts =
            |argument| substitute(argument, |column| column_of(facts, source(column).1));
        let builder = AggregateExprBuilder::new(
            Arc::new(function.fun().clone()),
            arguments.iter().map(over_facts).collect::<Result<_>>()?,
        );
        let builder = builder
            .schema(facts.schema())
            .alias(function.name())
            .with_ignore_nulls(function.ignore_nulls());
        functions.push(Arc::new(builder.build()?));
    }

    // The early groups are the join's keys, and whatever else of the facts the final groups need.
    let groups =
        partial.group_expr().input_exprs().iter().map(over_join).collect::<Result<Vec<_>>>()?;
    let mut keys: Vec<_> =
        join.on().iter().map(|(left, right)| [left, right][side].clone()).collect();
    for (from, column) in groups.iter().flat_map(columns_in).map(source) {
        // `0` and `-0` would make one early group, and a final key may tell them apart.
        if from == side && facts.schema().field(column).data_type().is_floating() {
            return Ok(None);
        }
        if from == side && !keys.contains(&column_of(facts, column)) {
            keys.push(column_of(facts, column));
        }
    }
    let estimate = estimator.of(facts);
    let combinations = estimate.combinations(&keys);
    let reduces = combinations * estimator.workers as f64 * WORTHWHILE_REDUCTION <= estimate.rows;
    // Labels are hashed from now on, whichever side they were on, so they must not be the larger
    // table.
    let is_mislabelled = side == 0 && estimator.of(join.right()).rows > FEW_GROUPS;
    // Hashing further keys into many groups costs more for each row than finding its label does.
    let is_dearer = keys.len() > join.on().len()
        && estimator.of([join.right(), join.left()][side]).rows <= FEW_LABELS;
    let is_coded = || side == 1 && gives_few_codes(plan, &groups, estimator, tuning);
    if (combinations > FEW_GROUPS && (!reduces || (!keeps_labels && (is_dearer || is_coded()))))
        || is_mislabelled
        || keys.iter().chain(&groups).any(is_volatile)
    {
        return Ok(None);
    }

    let named =
        keys.iter().enumerate().map(|(nth, key)| (key.clone(), format!("key_{nth}"))).collect();
    let filters = vec![None; functions.len()];
    let by_keys = PhysicalGroupBy::new_single(named);
    let early = AggregateExec::try_new(
        AggregateMode::Partial,
        by_keys,
        functions,
        filters,
        facts.clone(),
        facts.schema(),
    )?;
    let early: Plan = Arc::new(early);
    let labels = [join.right(), join.left()][side];
    let on = join
        .on()
        .iter()
        .enumerate()
        .map(|(nth, (left, right))| ([right, left][side].clone(), column_of(&early, nth)))
        .collect();
    let joined = (join.builder().reset_state().with_new_children(vec![labels.clone(), early])?)
        .with_type(if keeps_labels { JoinType::Left } else { JoinType::Inner })
        .with_on(on)
        .with_projection(None)
        .recompute_properties()
        .build_exec()?;

    // Lay the joined rows out as the original aggregate would have given them.
    let labels = labels.schema().fields().len();
    let relocate = |column| match source(column) {
        (from, column) if from != side => column_of(&joined, column),
        (_, column) => {
            let key = keys.iter().position(|key| key == &column_of(facts, column));
            column_of(&joined, labels + key.expect("it was added to the keys"))
        }
    };
    let state = |(nth, column)| match (column_of(&joined, column), padding.get(nth)) {
        (state, Some(&Some(count))) => or_else(state, count),
        (state, _) => Ok(state),
    };
    let states = (labels + keys.len()..joined.schema().fields().len()).enumerate().map(state);
    let columns = groups
        .iter()
        .map(|group| substitute(group, relocate))
        .chain(states)
        .collect::<Result<Vec<_>>>()?;
    let schema = partial.cache().eq_properties.schema();
    let columns = columns.into_iter().zip(schema.fields().iter().map(|field| field.name().clone()));
    reduce(partial, Arc::new(ProjectionExec::try_new(columns, joined.clone())?)).map(Some)
}

/// The one state that a function has for a row whose columns are all null, if that is known. It is
/// a count, or else null.
fn state_of_padding(
    function: &AggregateFunctionExpr,
    arguments: &[Expression],
) -> Option<Option<i64>> {
    let ([argument], 1) = (arguments, function.state_fields().ok()?.len()) else { return None };
    let value = argument.downcast_ref().map_or(argument, CastExpr::expr);
    let is_present = value.downcast_ref::<Literal>().is_some_and(|it| !it.value().is_null());
    match function.fun().name() {
        "count" if is_present || value.is::<Column>() => Some(Some(is_present.into())),
        "sum" | "min" | "max" if value.is::<Column>() => Some(None),
        _ => None,
    }
}

/// Whether the join will be a lookup in an array, after which the `groups` are few and their labels
/// come as codes. That costs a row less than it does to find its group among many keys.
fn gives_few_codes(
    node: &Plan,
    groups: &[Expression],
    estimator: &Estimator,
    tuning: &Tuning,
) -> bool {
    let (join, joined) = (Join::of(node).expect("it is a hash join"), estimator.of(node));
    let is_label = |&column: &usize| origin(node, column).is_some_and(|(side, _)| side == 0);
    let labels = groups.iter().flat_map(columns_in).filter(is_label);
    let labels = Vec::from_iter(labels.map(|column| column_of(node, column)));
    let bytes = estimator.of(join.sides[0]).bytes(&join.sides[0].schema());
    let is_broadcast = estimator.can_look_up(&join, 0)
        || bytes <= tuning.cached_broadcast_bytes(estimator.workers);
    is_broadcast
        && estimator.can_label(&join, 0)
        && joined.combinations(&labels) <= MAX_CODES
        && joined.combinations(groups) <= FEW_GROUPS
}

/// The size of the largest expression if a chain of projections, given from the top, were made one.
/// Each projection that uses a column twice doubles it.
fn inlined_nodes(projections: &[&ProjectionExec]) -> Result<usize> {
    let mut sizes = Vec::new();
    for projection in projections.iter().rev() {
        let size_of = |expression: &Expression| {
            let mut total = 0usize;
            expression.apply(|node| {
                let below = node.downcast_ref::<Column>().and_then(|it| sizes.get(it.index()));
                total = total.saturating_add(*below.unwrap_or(&1));
                Ok(TreeNodeRecursion::Continue)
            })?;
            Ok(total)
        };
        sizes = projection.expr().iter().map(|it| size_of(&it.expr)).collect::<Result<_>>()?;
    }
    Ok(sizes.into_iter().max().unwrap_or(0))
}

/// An argument will now be computed also for rows that the join would have dropped.
fn cannot_fail(argument: &Expression, input: &Plan) -> bool {
    if argument.is::<CaseExpr>() || argument.is::<IsNullExpr>() {
        return argument.children().into_iter().all(|part| cannot_fail(part, input));
    }
    let Some(cast) = argument.downcast_ref::<CastExpr>() else {
        return argument.is::<Column>() || argument.is::<Literal>();
    };
    let widens =
        cast.expr().data_type(&input.schema()).is_ok_and(|from| match (&from, cast.cast_type()) {
            (Decimal128(digits, scale), Decimal128(more, same)) => digits <= more && scale == same,
            _ => cast.is_bigger_cast(&from),
        });
    widens && cannot_fail(cast.expr(), input)
}
