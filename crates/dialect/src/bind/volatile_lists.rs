//! Computing the volatile parts of a correlated subquery again for each outer row.
//!
//! PostgreSQL runs the whole of such a subquery each time. [Decorrelation](super::decorrelate)
//! computes once whatever part refers to no outer column, so in `LATERAL (VALUES (nextval('s'), k),
//! (nextval('s'), 0))` all the second rows would have one number. Such parts are therefore made to
//! refer to the outer rows.
//!
//! PostgreSQL does keep the rows of a `WITH` query, of a function in `FROM` and of an uncorrelated
//! subquery, so those are left alone. It may also hash the rows of a table or a series once, and a
//! sample such as `ORDER BY random() LIMIT 500` relies on that. So a call over such rows is left
//! alone too, unless it has effects.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};

use super::decorrelate::is_correlated;
use super::{Binder, nodes};
use crate::repeatability::{has_effect, is_volatile_call};
use crate::shared::Shared;
use crate::{Result, functions};

impl Binder<'_> {
    /// The same plan, whose volatile parts refer to all the outer columns that it refers to.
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
        let references = outer_references(&plan)?;
        self.with_calls_after(&always_true(references), plan, outer)
    }

    /// The same for a subquery with effects that is about to be shared, which would hide its calls.
    pub(super) fn with_calls_for_each_row(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if !nodes::plan_contains(&plan, has_effect) {
            return Ok(plan);
        }
        let (references, mut outer) = (outer_references(&plan)?, DFSchema::empty());
        if references.is_empty() {
            return Ok(plan);
        }
        for reference in &references {
            let Expr::OuterReferenceColumn(field, column) = reference else { continue };
            let field = Arc::new(field.as_ref().clone().with_name(&column.name));
            let fields = vec![(column.relation.clone(), field)];
            outer.merge(&DFSchema::new_with_metadata(fields, HashMap::new())?);
        }
        self.with_calls_after(&always_true(references), plan, &outer)
    }

    /// Puts a `test` of the outer rows beneath the volatile calls that do not depend on them yet.
    #[recursive::recursive]
    fn with_calls_after(
        &mut self,
        test: &Expr,
        mut node: LogicalPlan,
        outer: &DFSchema,
    ) -> Result<LogicalPlan> {
        let is_free = !is_correlated(&node, outer);
        if Shared::of(&node).is_some() || (is_free && self.is_computed_once(&node)) {
            return Ok(node);
        }
        let may_be_kept = !node.inputs().into_iter().all(has_listed_rows)
            && !nodes::node_contains(&node, has_effect);
        let varies = is_free && !may_be_kept && nodes::node_contains(&node, is_volatile_call);
        if varies && let LogicalPlan::Values(list) = node {
            node = self.computed_by_place(list)?;
        }
        let vary = |input| {
            let input = self.with_calls_after(test, input, outer)?;
            Ok(match varies {
                true => Transformed::yes(nodes::filter(input, vec![test.clone()])?),
                false => Transformed::yes(input),
            })
        };
        Ok(node.map_children(vary)?.data)
    }

    /// Whether it is a function in `FROM`, or a node beneath which there can be no outer reference.
    fn is_computed_once(&self, node: &LogicalPlan) -> bool {
        match node {
            LogicalPlan::Projection(_) => {
                node.schema().columns().first().is_some_and(|it| self.function_columns.contains(it))
            }
            // Decorrelation refuses such a reference, which is better than repeating drawn numbers.
            LogicalPlan::Aggregate(grouped) => {
                matches!(grouped.group_expr[..], [Expr::GroupingSet(_)])
                    && !nodes::plan_contains(node, has_effect)
            }
            LogicalPlan::Limit(_) => node.expressions().iter().any(|it| it.as_literal().is_none()),
            _ => matches!(node, LogicalPlan::RecursiveQuery(_)),
        }
    }
}

fn outer_references(plan: &LogicalPlan) -> Result<Vec<Expr>> {
    let mut exprs = Vec::new();
    plan.apply(|node| {
        exprs.extend(node.expressions());
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(nodes::find_all(&exprs, |it| matches!(it, Expr::OuterReferenceColumn(..))))
}

fn always_true(references: Vec<Expr>) -> Expr {
    functions::call("unchanged", [vec![lit(true)], references].concat())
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
