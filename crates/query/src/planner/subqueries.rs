//! Scalar subqueries that depend on no outer row are run first, and become literals. Then no worker has to run
//! them, and `WHERE day = (SELECT max(day) ..)` skips segments as any other condition does.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery};
use datafusion::optimizer::Optimizer;
use datafusion::optimizer::push_down_filter::PushDownFilter;

/// A subquery that itself has none.
pub(crate) fn first_subquery(plan: &LogicalPlan) -> Result<Option<Subquery>> {
    let mut found = None;
    plan.apply(|node| {
        node.apply_expressions(|expr| {
            expr.apply(|expr| match expr {
                Expr::ScalarSubquery(subquery) if subquery.outer_ref_columns.is_empty() => {
                    found = first_subquery(&subquery.subquery)?.or_else(|| Some(subquery.clone()));
                    Ok(TreeNodeRecursion::Stop)
                }
                _ => Ok(TreeNodeRecursion::Continue),
            })
        })
    })?;
    Ok(found)
}

pub(crate) fn replace_subquery(
    plan: LogicalPlan,
    subquery: &Subquery,
    value: &ScalarValue,
) -> Result<LogicalPlan> {
    let replace = |expr: Expr| match &expr {
        Expr::ScalarSubquery(found) if found == subquery => {
            Ok(Transformed::yes(Expr::Literal(value.clone(), None)))
        }
        _ => Ok(Transformed::no(expr)),
    };
    let replaced = plan.transform_down_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(replace)?.update_data(|expr| name.restore(expr)))
        })
    });
    replaced.data()
}

/// Gives the scans those conditions that have become simple enough for them.
pub(crate) fn push_down_conditions(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let pushing_down = Optimizer::with_rules(vec![std::sync::Arc::new(PushDownFilter::new())]);
    pushing_down.optimize(plan, state, |_, _| {})
}
