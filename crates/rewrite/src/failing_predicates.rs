//! Making the tests that can fail only of the rows that other tests have left undecided.
//!
//! Each test is otherwise computed for a whole column. Guarding one by the others ties them
//! together, so this waits until the optimizer has found each its place in the plan.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, binary_expr, lit};
use understudy_functions::{is_large, variable, with_value};

use crate::drawn_numbers::as_draw;
use crate::lists::map_named;

/// How the names begin of other functions that refuse some values. Unlike those that [`can_fail`],
/// they are not worth changing the shape of a plan for.
const RARER_FAILURES: [&str; 14] = [
    "cast_int4_int2",
    "cast_int8_int",
    "cast_float8_int",
    "cast_numeric_int",
    "json_array_length",
    "jsonb_array_length",
    "make_date",
    "make_time",
    "to_timestamp_text",
    "to_number",
    "power_",
    "asin_",
    "acos_",
    "decode_",
];

/// For a plan that has been optimized.
pub fn with_tests_in_turn(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |mut node: LogicalPlan| {
        if let LogicalPlan::Join(join) = &mut node {
            let keys = join.on.iter_mut().flat_map(|(left, right)| [left, right]);
            for key in keys.filter(|key| has_guarded_part(key)) {
                *key = with_lazy_logic(std::mem::take(key))?.data;
            }
        }
        let condition = match &mut node {
            LogicalPlan::TableScan(_) => None,
            LogicalPlan::Filter(filter) => Some(&mut filter.predicate),
            LogicalPlan::Join(join) => join.filter.as_mut(),
            _ => return map_named(node, needs_guard, with_lazy_logic),
        };
        let Some(condition) = condition.filter(|it| has_guarded_part(it)) else {
            return Ok(Transformed::no(node));
        };
        *condition = in_turn(condition)?;
        Ok(Transformed::yes(node))
    };
    Ok(plan.transform_up(rewrite)?.data)
}

fn needs_guard(part: &Expr) -> bool {
    let varies = |it: &Expr| Ok(matches!(it, Expr::Column(_) | Expr::LambdaVariable(_)));
    let is_rarer = matches!(part, Expr::ScalarFunction(call)
        if RARER_FAILURES.iter().any(|prefix| call.name().starts_with(prefix)));
    as_draw(part).is_some()
        || ((can_fail(part) || is_rarer) && part.exists(varies).unwrap_or(false))
}

fn has_guarded_part(expr: &Expr) -> bool {
    expr.exists(|part| Ok(needs_guard(part))).unwrap_or(false)
}

/// With an operand it stays a `CASE` if the plan is optimized again.
fn first_of(branches: impl Iterator<Item = (Expr, bool)>, otherwise: Expr) -> Expr {
    let branches = branches.map(|(test, result)| (Box::new(test), Box::new(lit(result))));
    Expr::Case(Case::new(Some(Box::new(lit(true))), branches.collect(), Some(Box::new(otherwise))))
}

/// Computes the right side of each `AND` and `OR`, if it can fail or draws a number, only for the
/// rows that the left side does not decide.
pub fn with_lazy_logic(expr: Expr) -> Result<Transformed<Expr>> {
    const LEFT: &str = "left side";
    expr.transform_up(|part| match part {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right })
            if has_guarded_part(&right) =>
        {
            let both = |left: Expr| {
                let decides = if op == Operator::Or { Expr::is_true } else { Expr::is_false };
                let decided = [(decides(left.clone()), op == Operator::Or)];
                binary_expr(left, op, first_of(decided.into_iter(), *right))
            };
            Ok(Transformed::yes(match left.is_volatile() || is_large(&left) {
                true => with_value(LEFT, *left, both(variable(LEFT, &DataType::Boolean))),
                false => both(*left),
            }))
        }
        _ => Ok(Transformed::no(part)),
    })
}

/// For a condition with a part that needs a guard. Only its truth matters, so a null decides too.
fn in_turn(condition: &Expr) -> Result<Expr> {
    let (failing, safe): (Vec<_>, Vec<_>) =
        split_conjunction(condition).into_iter().cloned().partition(has_guarded_part);
    let failing = failing.into_iter().map(|test| Ok(with_lazy_logic(test)?.data));
    let mut failing = failing.collect::<Result<Vec<_>>>()?;
    let mut last = failing.pop().expect("one of its tests has that part");
    let guards = safe.iter().filter(|test| !test.is_volatile()).cloned().chain(failing);
    let mut rejections = guards.map(|test| (test.is_not_true(), false)).peekable();
    if rejections.peek().is_some() {
        last = first_of(rejections, last);
    }
    // The safe tests also stay outside, where the planner estimates by them.
    Ok(conjunction(safe.into_iter().chain([last])).expect("it has a test"))
}

/// The failures that people write a test against.
pub fn can_fail(expr: &Expr) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let starts = |prefixes: &[&str]| prefixes.iter().any(|prefix| call.name().starts_with(prefix));
    let divides =
        starts(&["divide_", "modulo_", "decimal_modulo"]) && call.args[1].as_literal().is_none();
    divides || starts(&["value_of_text", "to_date_", "ln_", "log_", "sqrt_"])
}
