//! A bound on the sort orders that DataFusion will derive for a plan.
//!
//! Rows that are sorted by `a, b` are also sorted by `a::int8, b`, by `a, b::int8`, and so on.
//! DataFusion lists every such combination whenever it plans a projection, in one call that cannot
//! be stopped. Two dozen sort keys, each also selected in a second form, make sixteen million. So
//! the combinations are counted beforehand.

use std::collections::{HashMap, HashSet};

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, SetMonotonicity, WindowFunctionDefinition,
};
use understudy_values::{Result, SqlState};

const MAX_ORDERINGS: usize = 1024;

/// For each column that may rise or fall with a sort key, that key's place, and which form of the
/// key it is.
type Forms = HashMap<Column, (usize, Expr)>;

/// Fails with `54001` if an optimized plan's sort orders would be too many to list.
pub fn check_orderings(plan: &LogicalPlan) -> Result<()> {
    if plan.exists(|node| Ok(sort_keys(node).len() > 1))? {
        forms_in(plan)?;
    }
    Ok(())
}

/// Whether DataFusion may derive an order of the rows from this window call over `input`.
pub fn gives_order(call: &Expr, input: &DFSchema) -> bool {
    let Expr::WindowFunction(window) = unaliased(call) else { return false };
    let WindowFunctionDefinition::AggregateUDF(function) = &window.fun else { return false };
    let frame = &window.params.window_frame;
    if frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded() {
        // Without partitions it is merely a constant.
        return !window.params.partition_by.is_empty();
    }
    let is_monotonic = |it| function.inner().set_monotonicity(&it) != SetMonotonicity::NotMonotonic;
    call.get_type(input).is_ok_and(is_monotonic)
}

/// The most window calls that give an order, of those that any row of the plan passes through.
#[recursive::recursive]
pub fn calls_giving_order(node: &LogicalPlan) -> usize {
    let own = match node {
        LogicalPlan::Window(window) => {
            window.window_expr.iter().filter(|it| gives_order(it, window.input.schema())).count()
        }
        _ => 0,
    };
    own + node.inputs().into_iter().map(calls_giving_order).max().unwrap_or(0)
}

fn sort_keys(node: &LogicalPlan) -> Vec<&Expr> {
    let call = match node {
        LogicalPlan::Sort(sort) => return sort.expr.iter().map(|key| &key.expr).collect(),
        // The calls of one node share their partitioning and order.
        LogicalPlan::Window(window) => window.window_expr.first().map(unaliased),
        _ => None,
    };
    let Some(Expr::WindowFunction(call)) = call else { return Vec::new() };
    call.params
        .partition_by
        .iter()
        .chain(call.params.order_by.iter().map(|key| &key.expr))
        .collect()
}

fn unaliased(expr: &Expr) -> &Expr {
    if let Expr::Alias(alias) = expr { unaliased(&alias.expr) } else { expr }
}

#[recursive::recursive]
fn forms_in(node: &LogicalPlan) -> Result<Forms> {
    let mut below = Forms::new();
    for input in node.inputs() {
        below.extend(forms_in(input)?);
    }
    let forms: Forms = match node {
        LogicalPlan::Sort(_) | LogicalPlan::Window(_) => (sort_keys(node).into_iter().enumerate())
            .filter_map(|(place, key)| Some((key.try_as_col()?.clone(), (place, key.clone()))))
            .collect(),
        LogicalPlan::SubqueryAlias(alias) => (alias.input.schema().columns().iter())
            .zip(node.schema().columns())
            .filter_map(|(inner, outer)| Some((outer, below.remove(inner)?)))
            .collect(),
        LogicalPlan::Projection(projection) => {
            (projection.expr.iter().zip(node.schema().columns()))
                .filter_map(|(expr, column)| Some((column, form_of(unaliased(expr), &below)?)))
                .collect()
        }
        _ => return Ok(below),
    };
    let mut of_each_key: HashMap<usize, HashSet<&Expr>> = HashMap::new();
    for (place, form) in forms.values() {
        of_each_key.entry(*place).or_default().insert(form);
    }
    if of_each_key.values().map(HashSet::len).fold(1, usize::saturating_mul) > MAX_ORDERINGS {
        return Err(SqlState::STATEMENT_TOO_COMPLEX
            .error("the query selects too many different expressions of its sort keys")
            .with_hint("Sort by fewer columns, or select each of them in one form."));
    }
    Ok(forms)
}

/// DataFusion knows that casts, signs and operators can keep an order. It knows nothing of our
/// functions.
fn form_of(expr: &Expr, below: &Forms) -> Option<(usize, Expr)> {
    let (place, _) = match expr {
        Expr::Column(column) => return below.get(column).cloned(),
        Expr::Cast(cast) => form_of(&cast.expr, below)?,
        Expr::Negative(operand) => form_of(operand, below)?,
        Expr::BinaryExpr(binary) => {
            form_of(&binary.left, below).or_else(|| form_of(&binary.right, below))?
        }
        _ => return None,
    };
    Some((place, expr.clone()))
}
