//! Keeping DataFusion's simplifier from combining two `IN` lists of one value.
//!
//! It intersects and subtracts them as plain sets, and makes `true` or `false` of an empty result.
//! That is wrong where the value or an item is null. Lists that were written far apart can meet,
//! since the simplifier folds constants, factors an `OR`, and makes a list of `a = 1 OR a = 2`, all
//! in the call that then combines them. So for that call each list is put under an alias, which it
//! simplifies within but does not look through. Nor does it make a list of an aliased column.
//!
//! It also takes two equal volatile calls for one value, as when it makes `x = 1` of `x >= 1 AND x
//! <= 1`. So each of those gets an alias too, which differs from all others.

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};
use understudy_functions::is_volatile_call;

pub const MAX_LISTED_ITEMS: usize = 200_000;

/// The constants of a longer list become one sorted array. A listed item takes over a kilobyte, and
/// a statement must have room for several lists.
pub fn max_listed_items() -> usize {
    const NODE_BYTES_PER_ITEM: usize = 10 << 10;
    let node_bytes = understudy_budget::limit_bytes().unwrap_or(usize::MAX);
    (node_bytes / NODE_BYTES_PER_ITEM).min(MAX_LISTED_ITEMS)
}

/// Longer than any name that SQL can give.
const HIDDEN: &str = "a list or its column, hidden so that the simplifier combines it with none";

/// It takes so many mentions of a column to make a list of its equalities.
const MENTIONS_PER_LIST: usize = 2;

/// Applies `simplify` to one node of a plan, with the lists of its expressions kept apart.
pub fn keeping_lists_apart(
    mut plan: LogicalPlan,
    simplify: impl Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    let mut has_changed = false;
    loop {
        let hidden = map_named(plan, is_logical, |expr| {
            hide_if_lists_may_meet(expr)?.transform_data(hide_volatile_calls)
        })?;
        let simplified = simplify(hidden.data)?;
        has_changed |= simplified.transformed;
        plan = simplified.data;
        let mut shows_constant = false;
        if hidden.transformed {
            let mut show = |part| match part {
                Expr::Alias(alias) if alias.name == HIDDEN => {
                    shows_constant |= alias.expr.as_literal().is_some();
                    Ok(Transformed::yes(*alias.expr))
                }
                other => Ok(Transformed::no(other)),
            };
            plan = map_named(plan, is_hidden, |expr| expr.transform_up(&mut show))?.data;
        }
        // A list that has become a constant may settle what is around it.
        if !shows_constant {
            return Ok(Transformed::new_transformed(plan, has_changed));
        }
    }
}

/// Rewrites a node's expressions if one of them has a `wanted` part, and keeps the names by which
/// the nodes above know them.
pub fn map_named(
    plan: LogicalPlan,
    wanted: impl Fn(&Expr) -> bool,
    mut rewrite: impl FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let has_wanted = |expr: &Expr| expr.exists(|part| Ok(wanted(part)));
    let search = |expr: &Expr| {
        Ok(if has_wanted(expr)? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    if plan.apply_expressions(search)? != TreeNodeRecursion::Stop {
        return Ok(Transformed::no(plan));
    }
    let names = NamePreserver::new(&plan);
    let mut named = |expr: Expr| {
        let name = names.save(&expr);
        let Transformed { data, transformed, .. } = rewrite(expr)?;
        Ok(if transformed { Transformed::yes(name.restore(data)) } else { Transformed::no(data) })
    };
    plan.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(&mut named),
        _ => named(expr),
    })
}

/// No list is made of an expression that has none of these.
fn is_logical(part: &Expr) -> bool {
    matches!(part, Expr::InList(_) | Expr::Not(_) | Expr::Case(_))
        || matches!(part, Expr::BinaryExpr(it) if matches!(it.op, Operator::And | Operator::Or))
}

fn is_hidden(part: &Expr) -> bool {
    matches!(part, Expr::Alias(alias) if alias.name == HIDDEN)
}

fn hide_volatile_calls(expr: Expr) -> Result<Transformed<Expr>> {
    let mut count = 0;
    expr.transform_up(|part| {
        if !is_volatile_call(&part) {
            return Ok(Transformed::no(part));
        }
        count += 1;
        Ok(Transformed::yes(part.alias_qualified(Some(format!("call{count}")), HIDDEN)))
    })
}

fn hide_if_lists_may_meet(expr: Expr) -> Result<Transformed<Expr>> {
    let (mut lists, mut mentions) = (0, HashMap::<Column, usize>::new());
    expr.apply(|part| {
        let is_plain_list = is_plain_list(part);
        lists += usize::from(is_plain_list || matches!(part, Expr::InList(_)));
        if let Expr::Column(column) = part {
            *mentions.entry(column.clone()).or_default() += 1;
        }
        Ok(match is_plain_list || compares_columns(part) {
            true => TreeNodeRecursion::Jump,
            false => TreeNodeRecursion::Continue,
        })
    })?;
    let may_be_made = mentions.values().map(|times| times / MENTIONS_PER_LIST).max().unwrap_or(0);
    if lists + may_be_made < 2 {
        return Ok(Transformed::no(expr));
    }
    // One list may still be made of a column, since all others are hidden from it.
    hide(expr, &|column| mentions.get(column).is_some_and(|&it| it >= 2 * MENTIONS_PER_LIST))
}

#[recursive::recursive]
fn hide(expr: Expr, is_common: &dyn Fn(&Column) -> bool) -> Result<Transformed<Expr>> {
    let hidden = |expr: Expr| Ok(Transformed::yes(expr.alias(HIDDEN)));
    match &expr {
        _ if is_plain_list(&expr) => hidden(expr),
        _ if compares_columns(&expr) => Ok(Transformed::no(expr)),
        Expr::Column(column) if is_common(column) => hidden(expr),
        Expr::InList(_) => hidden(expr.map_children(|part| hide(part, is_common))?.data),
        _ => expr.map_children(|part| hide(part, is_common)),
    }
}

/// Such a test never becomes part of a list, and may be the key of a join.
fn compares_columns(test: &Expr) -> bool {
    matches!(test, Expr::BinaryExpr(it)
        if matches!((&*it.left, &*it.right), (Expr::Column(_), Expr::Column(_))))
}

/// Whether the test is one list of literals for one column, as an `IN` or as an `OR` of equalities.
fn is_plain_list(test: &Expr) -> bool {
    match test {
        Expr::Not(negated) => is_plain_list(negated),
        Expr::InList(list) => {
            list.expr.try_as_col().is_some() && list.list.iter().all(|it| it.as_literal().is_some())
        }
        Expr::BinaryExpr(either) => either.op == Operator::Or && listed_column(test).is_some(),
        _ => false,
    }
}

#[recursive::recursive]
fn listed_column(test: &Expr) -> Option<&Column> {
    match test {
        Expr::InList(list) if !list.negated && is_plain_list(test) => list.expr.try_as_col(),
        Expr::BinaryExpr(equality) if equality.op == Operator::Eq => {
            equality.right.as_literal().and(equality.left.try_as_col())
        }
        Expr::BinaryExpr(either) if either.op == Operator::Or => {
            listed_column(&either.right).filter(|&it| listed_column(&either.left) == Some(it))
        }
        _ => None,
    }
}
