//! Keeping a lateral subquery from the outer rows that `WHERE` or a later `ON` rejects.
//!
//! A [dependent join](super::dependent_join) reads its domain from a copy of the outer rows. The
//! optimizer pushes a test of those rows into the join's left side, but knows nothing of the copy.
//! The subquery would then be computed for rejected rows too, and could fail on them. So such a
//! test is put over both beforehand.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, Expr, Join, JoinType, LogicalPlan};
use understudy_functions::is_volatile_call;
use understudy_rewrite::markers::has_subquery;
use understudy_rewrite::materialization::is_safe_to_copy;
use understudy_rewrite::nodes;
use understudy_rewrite::shared::Shared;
use understudy_values::Result;

/// `plan` without some of the rows for which `condition` is not true.
pub fn with_narrow_domains(plan: LogicalPlan, condition: &Expr) -> Result<LogicalPlan> {
    if !plan.exists(|node| Ok(as_distinct(node).is_some()))? {
        return Ok(plan);
    }
    let is_plain = |test: &&Expr| {
        test.any_column_refs()
            && !(test.is_volatile() || test.contains_outer() || has_subquery(test))
    };
    let tests = Vec::from_iter(split_conjunction(condition).into_iter().filter(is_plain).cloned());
    Ok(narrowed(&plan, &tests)?.unwrap_or(plan))
}

fn as_distinct(node: &LogicalPlan) -> Option<&Aggregate> {
    let LogicalPlan::Aggregate(aggregate) = node else { return None };
    aggregate.aggr_expr.is_empty().then_some(aggregate)
}

/// Gives `None` if no domain has changed.
#[recursive::recursive]
fn narrowed(plan: &LogicalPlan, tests: &[Expr]) -> Result<Option<LogicalPlan>> {
    if tests.is_empty() || nodes::node_contains(plan, is_volatile_call) {
        return Ok(None);
    }
    let (columns, inputs) = (nodes::columns_of(plan), plan.inputs());
    let sources = match plan {
        LogicalPlan::Join(join) => return narrowed_join(join, tests),
        LogicalPlan::Projection(projection) => {
            projection.expr.iter().cloned().map(Expr::unalias).collect()
        }
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Unnest(_) => {
            nodes::columns_of(inputs[0])
        }
        _ => return Ok(None),
    };
    let is_passed_on = |source: &Expr| match (source, plan) {
        (Expr::Column(column), LogicalPlan::Unnest(it)) => !it.exec_columns.contains(column),
        _ => source.try_as_col().is_some(),
    };
    let pairs = Vec::from_iter(columns.into_iter().zip(sources).filter(|it| is_passed_on(&it.1)));
    let is_known = |column| pairs.iter().any(|(own, _)| own.try_as_col() == Some(column));
    let below = tests.iter().filter(|test| test.column_refs().into_iter().all(is_known));
    let below = below.map(|test| nodes::substitute(test.clone(), &pairs));
    let Some(input) = narrowed(inputs[0], &below.collect::<Result<Vec<_>>>()?)? else {
        return Ok(None);
    };
    Ok(Some(plan.clone().map_children(|_| Ok(Transformed::yes(input.clone())))?.data))
}

fn narrowed_join(join: &Join, tests: &[Expr]) -> Result<Option<LogicalPlan>> {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi};
    let tests_of = |side: &LogicalPlan, may_lose_rows: bool| {
        let is_own = |test: &&Expr| {
            may_lose_rows && test.column_refs().iter().all(|it| side.schema().has_column(it))
        };
        Vec::from_iter(tests.iter().filter(is_own).cloned())
    };
    let own = tests_of(&join.left, matches!(join.join_type, Inner | Left | LeftAnti | LeftSemi));
    let mut left = narrowed(&join.left, &own)?;
    let mut right = narrowed(&join.right, &tests_of(&join.right, join.join_type == Inner))?;
    if !own.is_empty() {
        let outer = Arc::new(nodes::filter(left.clone().unwrap_or((*join.left).clone()), own)?);
        let narrow = |node: LogicalPlan| {
            if let Some(domain) = as_distinct(&node).filter(|it| it.input == join.left) {
                let domain = Aggregate::try_new(outer.clone(), domain.group_expr.clone(), vec![])?;
                let domain = LogicalPlan::Aggregate(domain);
                // Both copies must keep the same rows.
                if is_safe_to_copy(&domain)? {
                    return Ok(Transformed::new(domain, true, TreeNodeRecursion::Jump));
                }
            }
            // Another binder has named a view's tables, so one may look like a copy and be none.
            // Shared rows have other readers, for whom these tests do not hold.
            let is_closed =
                matches!(node, LogicalPlan::SubqueryAlias(_)) || Shared::of(&node).is_some();
            Ok(match is_closed {
                true => Transformed::new(node, false, TreeNodeRecursion::Jump),
                false => Transformed::no(node),
            })
        };
        let subquery = right.clone().unwrap_or((*join.right).clone()).transform_down(narrow)?;
        if subquery.transformed {
            (left, right) = (Some((*outer).clone()), Some(subquery.data));
        }
    }
    let is_changed = left.is_some() || right.is_some();
    let left = left.map_or(join.left.clone(), Arc::new);
    let right = right.map_or(join.right.clone(), Arc::new);
    Ok(is_changed.then(|| LogicalPlan::Join(Join { left, right, ..join.clone() })))
}
