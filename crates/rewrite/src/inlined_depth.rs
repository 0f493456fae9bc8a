//! A limit on how deep an expression can become when a plan's projections are merged into it.
//!
//! The parser bounds each expression. But a chain of views or `WITH` queries can apply one to the
//! result of another, and several rules, logical and physical, then make one expression of them
//! all. Not all of DataFusion's recursion over that watches the stack.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use understudy_values::error::too_deep;

/// A release build overflowed its stack at about 3,000.
const MAX_INLINED_DEPTH: usize = 1000;

/// Fails with `54001`, and changes nothing. It must come before the rules that merge.
#[derive(Debug)]
pub struct LimitInlinedDepth;

impl OptimizerRule for LimitInlinedDepth {
    fn name(&self) -> &str {
        "limit_inlined_depth"
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        depth_of_results(&plan)?;
        Ok(Transformed::no(plan))
    }
}

/// An upper bound, which takes each step's deepest expression to use the deepest of its inputs.
#[recursive::recursive]
fn depth_of_results(plan: &LogicalPlan) -> Result<usize> {
    understudy_values::checkpoint()?;
    let (mut below, mut own) = (0, 0);
    for input in plan.inputs() {
        below = below.max(depth_of_results(input)?);
    }
    plan.apply_subqueries(|subquery| {
        below = below.max(depth_of_results(subquery)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    plan.apply_expressions(|expr| {
        own = own.max(depth_of(expr)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    match plan {
        _ if below + own > MAX_INLINED_DEPTH => Err(too_deep().into()),
        LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => Ok(below + own),
        _ => Ok(below),
    }
}

/// How many operators lie above its deepest column or constant.
#[recursive::recursive]
pub fn depth_of(expr: &Expr) -> Result<usize> {
    let (own, mut depth) = (usize::from(!matches!(expr, Expr::Alias(_))), 0);
    expr.apply_children(|part| {
        depth = depth.max(own + depth_of(part)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(depth)
}
