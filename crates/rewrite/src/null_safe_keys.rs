//! Makes a key of a join's `a = b OR (a IS NULL AND b IS NULL)`, so that it is hashed and shuffled.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{conjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use understudy_functions::can_fail;

use crate::nodes;

#[derive(Debug)]
pub struct NullSafeKeys;

impl OptimizerRule for NullSafeKeys {
    fn name(&self) -> &str {
        "null_safe_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        mut plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Join(join) = &mut plan
            && let Some(tests) = join.filter.as_ref().map(split_conjunction)
            && tests.iter().any(|test| as_keys(test).is_some())
        {
            join.filter = conjunction(tests.iter().map(|&it| as_keys(it).unwrap_or(it.clone())));
            return Ok(Transformed::yes(plan));
        }
        Ok(Transformed::no(plan))
    }
}

/// A test that is true of the same pairs. It may be false where `test` is null, which a join takes
/// in the same way.
fn as_keys(test: &Expr) -> Option<Expr> {
    let ([Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }), both_null]
    | [both_null, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })]) =
        split_binary(test, Operator::Or)[..]
    else {
        return None;
    };
    let [Expr::IsNull(one), Expr::IsNull(other)] = split_conjunction(both_null)[..] else {
        return None;
    };
    let (one, other) = [(one, other), (other, one)]
        .into_iter()
        .find(|(one, other)| is_null_with(left, one) && is_null_with(right, other))?;
    if test.is_volatile() || nodes::contains(test, can_fail) {
        return None;
    }
    let keys = nodes::not_distinct(*left.clone(), *right.clone());
    // A function may also give null for a value that is not.
    Some(match (left, right) == (one, other) {
        true => keys,
        false => keys.and(left.clone().is_not_null().or(both_null.clone())),
    })
}

/// Whether `value` is null whenever `part` is.
fn is_null_with(value: &Expr, part: &Expr) -> bool {
    match value {
        _ if value == part => true,
        Expr::Cast(cast) => is_null_with(&cast.expr, part),
        Expr::ScalarFunction(call) if call.func.is_strict() => {
            call.args.iter().any(|argument| is_null_with(argument, part))
        }
        _ => false,
    }
}
