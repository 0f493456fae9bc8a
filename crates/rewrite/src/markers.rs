//! The calls that stand for subqueries in an expression, until each has become a join.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, lit};
use understudy_functions as functions;

use crate::nodes;

/// Each takes the subquery's number and an expression over its rows.
pub const EXISTS: &str = "subquery_exists";
pub const VALUE: &str = "subquery_value";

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
