//! `AND`, `OR` and `CASE`, shaped so that the optimiser's rewrites of them keep their meaning.
//!
//! It turns a boolean `CASE` into `AND`s and `OR`s, which computes every branch for every row.

use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit};
use understudy_functions::can_fail;

use crate::markers::has_subquery;
use crate::nodes;

/// A `CASE` whose branches are computed only for the rows that reach them.
pub fn lazy_case(branches: Vec<(Expr, Expr)>, otherwise: Expr) -> Expr {
    let calls = |expr: &Expr| nodes::contains(expr, |part| matches!(part, Expr::ScalarFunction(_)));
    let needs_care = calls(&otherwise)
        || branches.iter().any(|(condition, result)| calls(condition) || calls(result));
    match nodes::case(branches, otherwise) {
        Expr::Case(case @ Case { expr: None, .. }) if needs_care => {
            Expr::Case(Case { expr: Some(Box::new(lit(true))), ..case })
        }
        plain => plain,
    }
}

/// `left AND right`, or `OR`.
pub fn connect(left: Expr, operator: Operator, right: Expr) -> Expr {
    let right = match nodes::contains(&right, can_fail) {
        true => guarded(&split_binary(&left, operator), operator, right),
        false => right,
    };
    binary_expr(left, operator, right)
}

/// Whole columns are computed at once, so in `b <> 0 AND a / b > 1` the test would not protect the
/// division. A right side that can fail is therefore put under the earlier tests of its own
/// columns.
pub fn guarded(earlier: &[&Expr], operator: Operator, mut right: Expr) -> Expr {
    if nodes::contains(&right, can_fail) {
        let columns = right.column_refs();
        let protects = |test: &&Expr| {
            let tested = test.column_refs();
            !tested.is_empty()
                && tested.is_subset(&columns)
                && !test.is_volatile()
                && !has_subquery(test)
                && !nodes::contains(test, can_fail)
        };
        let deciding = operator == Operator::Or;
        let decided: Vec<Expr> = (earlier.iter().copied())
            .filter(protects)
            .cloned()
            .map(if deciding { Expr::is_true } else { Expr::is_false })
            .collect();
        if !decided.is_empty() {
            right = lazy_case(vec![(nodes::any(decided), lit(deciding))], right);
        }
    }
    right
}
