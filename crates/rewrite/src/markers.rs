//! The calls that stand for subqueries in an expression until each has become a join, and the names
//! of columns by which the steps that the binder has added are known.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, Sort, lit};
use understudy_functions as functions;

use crate::{Shared, nodes};

/// Each takes the subquery's number and an expression over its rows.
pub const EXISTS: &str = "subquery_exists";
pub const VALUE: &str = "subquery_value";

/// How the names begin of the columns that a subquery is joined by, and answers with.
pub const ANSWER: &str = "subquery";
/// Likewise for the first key of a sort that the query does not ask for, and for a numbering that
/// only records the order which rows have.
pub const KEPT_ORDER: &str = "kept order";
/// The kind of [`KEPT_ORDER`] by which a list's union is sorted. Its inputs are in that order.
pub const PLACE_IN_LIST: &str = "kept order of a list";

pub fn is_kept_order(sort: &Sort) -> bool {
    sort.expr[0].expr.try_as_col().is_some_and(|key| key.name.starts_with(KEPT_ORDER))
}

/// Whether this side of a join is a subquery of an expression.
pub fn is_subquery(side: &LogicalPlan) -> bool {
    let is_answer = |name: &str| name.split_once('#').is_some_and(|(hint, _)| hint == ANSWER);
    side.schema().fields().iter().all(|field| is_answer(field.name()))
}

/// Whether it has one row at most.
#[recursive::recursive]
pub fn is_single_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::EmptyRelation(_) => true,
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Projection(projection) => is_single_row(&projection.input),
        LogicalPlan::Filter(filter) => is_single_row(&filter.input),
        LogicalPlan::Join(join) if is_single_row(&join.left) => match join.join_type {
            JoinType::Inner => is_single_row(&join.right),
            JoinType::Left => is_subquery(&join.right),
            kind => matches!(kind, JoinType::LeftSemi | JoinType::LeftAnti),
        },
        LogicalPlan::Values(list) => list.values.len() == 1,
        LogicalPlan::Limit(limit) => is_single_row(&limit.input),
        LogicalPlan::SubqueryAlias(view) => is_single_row(&view.input),
        _ if let Some(shared) = Shared::of(plan) => is_single_row(&shared.input),
        _ => false,
    }
}

pub fn marker(name: &str, number: usize, argument: Expr) -> Expr {
    functions::named(name).unfolded(vec![lit(number as u64), argument])
}

pub fn as_marker(expr: &Expr) -> Option<(&str, usize, &Expr)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    match (call.name(), call.args.as_slice()) {
        (
            name @ (EXISTS | VALUE),
            [Expr::Literal(ScalarValue::UInt64(Some(number)), _), argument],
        ) => Some((name, *number as usize, argument)),
        _ => None,
    }
}

pub fn has_subquery(expr: &Expr) -> bool {
    nodes::contains(expr, |part| as_marker(part).is_some())
}
