//! Making the tests of a filter that can fail only of the rows that its other tests have passed.
//!
//! Each test is otherwise computed for a whole column. Guarding one by the others ties them
//! together, so this waits until the optimizer has found each its place in the plan.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};

/// For a plan that has been optimized.
pub(crate) fn with_tests_in_turn(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |mut node: LogicalPlan| {
        if let LogicalPlan::Filter(filter) = &mut node
            && let Some(predicate) = in_turn(&filter.predicate)
        {
            filter.predicate = predicate;
            return Ok(Transformed::yes(node));
        }
        Ok(Transformed::no(node))
    };
    Ok(plan.transform_up(rewrite)?.data)
}

fn in_turn(condition: &Expr) -> Option<Expr> {
    let fails_for_row = |part: &Expr| Ok(can_fail(part) && part.any_column_refs());
    let (mut failing, safe): (Vec<_>, Vec<_>) = split_conjunction(condition)
        .into_iter()
        .cloned()
        .partition(|test| test.exists(fails_for_row).unwrap_or(false));
    let last = failing.pop()?;
    let guards = safe.iter().filter(|test| !test.is_volatile()).cloned().chain(failing);
    let rejecting = |test: Expr| (Box::new(test.is_not_true()), Box::new(lit(false)));
    let branches = Vec::from_iter(guards.map(rejecting));
    if branches.is_empty() {
        return None;
    }
    // With an operand it stays a `CASE` if the plan is optimized again.
    let guarded = Case::new(Some(Box::new(lit(true))), branches, Some(Box::new(last)));
    // The safe tests also stay outside, where the planner estimates by them.
    conjunction(safe.into_iter().chain([Expr::Case(guarded)]))
}

/// The failures that people write a test against.
pub(crate) fn can_fail(expr: &Expr) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let starts = |prefixes: &[&str]| prefixes.iter().any(|prefix| call.name().starts_with(prefix));
    let divides =
        starts(&["divide_", "modulo_", "decimal_modulo"]) && call.args[1].as_literal().is_none();
    divides || starts(&["value_of_text", "to_date_", "ln_", "log_", "sqrt_"])
}
