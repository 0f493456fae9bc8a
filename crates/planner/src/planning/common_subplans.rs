//! Groupings that a plan has several copies of, and that are worth computing once.
//!
//! A `WITH` query or a view is optimized afresh for each mention, so that each reader's conditions
//! reach its scans. Copies that are still the same after that are found here. The distributor
//! materializes one when it first meets it, unless a runtime filter has made it differ meanwhile.
//!
//! The premise is that two plans which are [the same](is_same) may give the same rows. That test
//! knows a few kinds of node, compares all that decides their rows, and refuses any other.

use std::sync::Arc;

use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::udaf::AggregateFunctionExpr;
use understudy_functions::Failure;
use understudy_operators::{
    Barrier, Concat, Expression, Operation, Plan, Scan, effects_of, nodes_of,
};

use super::estimate::Estimator;
use super::lineage::{Join, origin, substitute};

/// One copy of each repeated grouping whose scans give more than `min_rows`. What is repeated only
/// because it is part of such a grouping is left out. So is one that may well fail, as by a
/// division, since it would be computed before it is known whether any row needs it.
pub(super) fn repeated_in(plan: &Plan, estimator: &Estimator, min_rows: f64) -> Vec<Plan> {
    let (mut seen, mut unvisited) = (Vec::<(&Plan, bool)>::new(), vec![plan]);
    while let Some(node) = unvisited.pop() {
        let grouping = node.downcast_ref::<AggregateExec>();
        if grouping.is_some_and(|it| *it.mode() == AggregateMode::Final)
            && estimator.rows_scanned(node) > min_rows
            && nodes_of(node).all(|it| effects_of(it).failure < Failure::Common)
        {
            if let Some((_, is_repeated)) = seen.iter_mut().find(|(it, _)| is_same(it, node)) {
                *is_repeated = true;
                continue;
            }
            seen.push((node, false));
        }
        unvisited.extend(node.children());
    }
    seen.into_iter().filter(|(_, is_repeated)| *is_repeated).map(|(it, _)| it.clone()).collect()
}

/// Whether the two differ in nothing but the names of their columns.
pub(super) fn is_same(one: &Plan, other: &Plan) -> bool {
    let (ours, theirs) = (one.schema(), other.schema());
    one.name() == other.name()
        && one.fetch().or(other.fetch()).is_none()
        && pairwise(ours.fields(), theirs.fields(), |a, b| a.data_type() == b.data_type())
        && does_the_same(one, other)
        && (0..ours.fields().len()).all(|column| origin(one, column) == origin(other, column))
        && pairwise(&one.children(), &other.children(), |a, b| is_same(a, b))
}

/// Apart from which of their inputs' columns they pass on.
fn does_the_same(one: &Plan, other: &Plan) -> bool {
    if let Some((a, b)) = Scan::of(one).zip(Scan::of(other)) {
        (&a.table, &a.projection, &a.filter) == (&b.table, &b.projection, &b.filter)
            && a.groups.is_none()
            && b.groups.is_none()
    } else if let Some((a, b)) = Join::of(one).zip(Join::of(other)) {
        (a.kind, a.null_aware, a.nulls_differ) == (b.kind, b.null_aware, b.nulls_differ)
            && pairwise(a.on, b.on, |a, b| is_same_value(&a.0, &b.0) && is_same_value(&a.1, &b.1))
            && pairwise(a.filter.as_slice(), b.filter.as_slice(), |a, b| {
                a.column_indices() == b.column_indices()
                    && is_same_value(a.expression(), b.expression())
            })
    } else if let Some((a, b)) = both::<ProjectionExec>(one, other) {
        pairwise(a.expr(), b.expr(), |a, b| is_same_value(&a.expr, &b.expr))
    } else if let Some((a, b)) = both::<FilterExec>(one, other) {
        is_same_value(a.predicate(), b.predicate())
    } else if let Some((a, b)) = both::<AggregateExec>(one, other) {
        let (ours, theirs) = (a.group_expr(), b.group_expr());
        a.mode() == b.mode()
            && a.limit_options().or(b.limit_options()).is_none()
            && (ours.is_single(), ours.groups()) == (theirs.is_single(), theirs.groups())
            && pairwise(&ours.input_exprs(), &theirs.input_exprs(), is_same_value)
            && pairwise(a.aggr_expr(), b.aggr_expr(), |a, b| is_same_call(a, b))
            && pairwise(a.filter_expr(), b.filter_expr(), |a, b| {
                pairwise(a.as_slice(), b.as_slice(), is_same_value)
            })
    } else {
        Concat::of(one).is_some() || Barrier::of(one).is_some()
    }
}

fn is_same_call(one: &AggregateFunctionExpr, other: &AggregateFunctionExpr) -> bool {
    let is_same_key = |a: &PhysicalSortExpr, b: &PhysicalSortExpr| {
        a.options == b.options && is_same_value(&a.expr, &b.expr)
    };
    one.fun() == other.fun()
        && (one.is_distinct(), one.ignore_nulls()) == (other.is_distinct(), other.ignore_nulls())
        && pairwise(&one.expressions(), &other.expressions(), is_same_value)
        && pairwise(one.order_bys(), other.order_bys(), is_same_key)
}

fn is_same_value(one: &Expression, other: &Expression) -> bool {
    let nameless = |it| substitute(it, |column| Arc::new(Column::new("", column))).ok();
    !is_volatile(one) && nameless(one).zip(nameless(other)).is_some_and(|(a, b)| a.eq(&b))
}

fn both<'p, T: ExecutionPlan>(one: &'p Plan, other: &'p Plan) -> Option<(&'p T, &'p T)> {
    one.downcast_ref().zip(other.downcast_ref())
}

fn pairwise<T>(some: &[T], others: &[T], agree: impl Fn(&T, &T) -> bool) -> bool {
    some.len() == others.len() && some.iter().zip(others).all(|(one, other)| agree(one, other))
}
