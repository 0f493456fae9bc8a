//! Computing the volatile lists within a correlated subquery again for each outer row.
//!
//! PostgreSQL runs the whole of such a subquery each time. [Decorrelation](super::decorrelate)
//! computes once whatever part refers to no outer column, so in `LATERAL (VALUES (nextval('s'), k),
//! (nextval('s'), 0))` all the second rows would have one number. Such parts are therefore made to
//! refer to the outer rows.
//!
//! PostgreSQL does keep the rows of a `WITH` query, of a function in `FROM` and of an uncorrelated
//! subquery, so those are left alone. So is a volatile call over a table, which would be made for
//! each pair of rows.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};

use super::decorrelate::is_correlated;
use super::{Binder, nodes};
use crate::repeatability::is_volatile_call;
use crate::shared::Shared;
use crate::{Result, functions};

impl Binder<'_> {
    /// The same plan, whose volatile lists refer to all the outer columns that it refers to.
    pub(super) fn with_lists_for_each_row(
        &mut self,
        plan: LogicalPlan,
        outer: &DFSchema,
    ) -> Result<LogicalPlan> {
        // PostgreSQL makes anything simpler part of the outer query, and may then read a list once.
        let is_run_apart = |node: &LogicalPlan| {
            use LogicalPlan::{Filter, Join, Projection};
            Ok(!matches!(node, Projection(_) | Filter(_) | Join(_)) && is_correlated(node, outer))
        };
        if !nodes::plan_contains(&plan, is_volatile_call) || !plan.exists(is_run_apart)? {
            return Ok(plan);
        }
        let mut exprs = Vec::new();
        plan.apply(|node| {
            exprs.extend(node.expressions());
            Ok(TreeNodeRecursion::Continue)
        })?;
        let references = nodes::find_all(&exprs, |it| matches!(it, Expr::OuterReferenceColumn(..)));
        let always_true = functions::call("unchanged", [vec![lit(true)], references].concat());
        let depend = |input| Ok(Transformed::yes(nodes::filter(input, vec![always_true.clone()])?));
        let vary = |node: LogicalPlan| {
            let is_free = !is_correlated(&node, outer);
            if Shared::of(&node).is_some() || (is_free && self.is_computed_once(&node)) {
                return Ok(Transformed::new(node, false, TreeNodeRecursion::Jump));
            }
            if !is_free || !nodes::node_contains(&node, is_volatile_call) {
                return Ok(Transformed::no(node));
            }
            match node {
                LogicalPlan::Values(list) => self.computed_by_place(list)?.map_children(depend),
                _ if node.inputs().into_iter().all(has_listed_rows) => node.map_children(depend),
                _ => Ok(Transformed::no(node)),
            }
        };
        Ok(plan.transform_down(vary)?.data)
    }

    /// Whether it is a function in `FROM`, or a node beneath which there can be no outer reference.
    fn is_computed_once(&self, node: &LogicalPlan) -> bool {
        match node {
            LogicalPlan::Projection(_) => {
                node.schema().columns().first().is_some_and(|it| self.function_columns.contains(it))
            }
            LogicalPlan::Aggregate(grouped) => {
                matches!(grouped.group_expr[..], [Expr::GroupingSet(_)])
            }
            LogicalPlan::Limit(_) => node.expressions().iter().any(|it| it.as_literal().is_none()),
            _ => matches!(node, LogicalPlan::RecursiveQuery(_)),
        }
    }
}

/// Whether the number of its rows depends only on how the query is written.
#[recursive::recursive]
fn has_listed_rows(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(_) | LogicalPlan::Unnest(_) => false,
        LogicalPlan::Aggregate(total) if total.group_expr.is_empty() => true,
        _ => plan.inputs().into_iter().all(has_listed_rows),
    }
}
