//! Making the tests that can fail only of the rows that other tests have left undecided.
//!
//! Each test is otherwise computed for a whole column. Guarding one by the others ties them
//! together, so this waits until the optimizer has found each its place in the plan.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, binary_expr, lit};
use understudy_functions::{Effects, Failure, is_large, unless_it_fails, variable, with_value};

use crate::lists::map_named;
use crate::nodes;
use crate::subplan::is_subplan;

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
    let effects = Effects::of_call(part);
    effects.is_observable()
        || is_subplan(part)
        || (effects.failure > Failure::Never && part.exists(varies).unwrap_or(false))
}

fn has_guarded_part(expr: &Expr) -> bool {
    expr.exists(|part| Ok(needs_guard(part))).unwrap_or(false)
}

/// With an operand it stays a `CASE` if the plan is optimized again.
fn first_of(branches: impl Iterator<Item = (Expr, bool)>, otherwise: Expr) -> Expr {
    let branches = branches.map(|(test, result)| (Box::new(test), Box::new(lit(result))));
    Expr::Case(Case::new(Some(Box::new(lit(true))), branches.collect(), Some(Box::new(otherwise))))
}

/// The careful form of a condition alone, if the quick one is likely to fail or cannot be repeated.
fn either(quick: Expr, careful: Expr) -> Expr {
    let effects = Effects::of(&quick);
    match effects.is_volatile || effects.failure == Failure::Common {
        true => careful,
        false => unless_it_fails(quick, careful),
    }
}

/// Sees to it that the right side of an `AND` or `OR` neither fails nor draws a number for a row
/// that the left side decides.
pub fn with_lazy_logic(expr: Expr) -> Result<Transformed<Expr>> {
    expr.transform_down(|part| match &part {
        Expr::BinaryExpr(both) if both.op.is_logic_operator() => {
            let Transformed { data, transformed, .. } = careful_form(part.clone())?;
            let guarded = if transformed { either(part, data) } else { part };
            Ok(Transformed::new(guarded, transformed, TreeNodeRecursion::Jump))
        }
        _ => Ok(Transformed::no(part)),
    })
}

fn careful_form(expr: Expr) -> Result<Transformed<Expr>> {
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
    let careful = failing.iter().map(|test| Ok(careful_form(test.clone())?.data));
    let mut careful = careful.collect::<Result<Vec<_>>>()?;
    let mut last = careful.pop().expect("one of its tests has that part");
    let guards = safe.iter().filter(|test| !test.is_volatile()).cloned().chain(careful);
    let mut rejections = guards.map(|test| (test.is_not_true(), false)).peekable();
    if rejections.peek().is_some() {
        last = first_of(rejections, last);
    }
    let quick = nodes::all(failing);
    if last != quick {
        last = either(quick, last);
    }
    // The safe tests also stay outside, where the planner estimates by them.
    Ok(conjunction(safe.into_iter().chain([last])).expect("it has a test"))
}
