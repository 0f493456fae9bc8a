//! Keeping a test of one side's join key from being copied to the other side, where it may fail.
//!
//! From `a.k = b.k AND f(a.k)` DataFusion infers `f(b.k)`, and tests that before the join. But `b`
//! may have keys that `a` has not, for which `f` fails. And `f` may tell `0` from `-0`, although
//! they match. So the rule is shown only those keys whose tests are all plain comparisons.
//!
//! A copy also spares the calls of the rows that it rejects. Where that shows, only an equality is
//! copied, as in PostgreSQL.

use std::cell::LazyCell;
use std::collections::HashSet;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Operator};
use understudy_functions::Effects;

use crate::barrier::is_leakproof_node;

/// Calls `push_down` on `plan`, which may be a join beneath any number of filters.
pub fn copying_only_safe_tests(
    plan: LogicalPlan,
    push_down: impl FnOnce(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    let (mut tests, mut node) = (Vec::new(), &plan);
    while let LogicalPlan::Filter(filter) = node {
        tests.extend(split_conjunction(&filter.predicate));
        node = &filter.input;
    }
    let LogicalPlan::Join(join) = node else { return push_down(plan) };
    tests.extend(join.filter.iter().flat_map(split_conjunction));
    let mut tested = HashSet::<&Column>::new();
    let has_effects = LazyCell::new(|| Effects::of_plan(node).is_observable());
    for test in tests {
        let is_equality = matches!(test, Expr::BinaryExpr(it) if it.op == Operator::Eq);
        if (!is_equality && *has_effects)
            || test.exists(|part| Ok(!is_leakproof_node(part, &join.schema)))?
        {
            test.add_column_refs(&mut tested);
        }
    }
    let is_tested = |key: &Expr| key.try_as_col().is_some_and(|key| tested.contains(key));
    let mut shown = join.on.clone();
    shown.retain(|(left, right)| !is_tested(left) && !is_tested(right));
    if shown.len() == join.on.len() {
        return push_down(plan);
    }
    let all = join.on.clone();
    push_down(with_keys(plan, &shown)?)?.map_data(|plan| with_keys(plan, &all))
}

/// Replaces the keys of the topmost join.
fn with_keys(plan: LogicalPlan, keys: &[(Expr, Expr)]) -> Result<LogicalPlan> {
    let replace = |node| match node {
        LogicalPlan::Join(join) => {
            let join = LogicalPlan::Join(Join { on: keys.to_vec(), ..join });
            Ok(Transformed::new(join, true, TreeNodeRecursion::Stop))
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(plan.transform_down(replace)?.data)
}
