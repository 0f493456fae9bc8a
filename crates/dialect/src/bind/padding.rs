//! Hiding from the optimiser the columns that an outer join may have padded with nulls.
//!
//! DataFusion believes that a column which is constant beneath an outer join is constant above it,
//! and then skips sorting by it, or takes its groups to be contiguous. So before such a column is
//! sorted or grouped by, it is passed through a function that the optimiser cannot take for a
//! constant. So is an aggregate over a window: it believes a running `max` to be sorted with its
//! nulls last, although they come first.

use datafusion::common::Column;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, WindowFunctionDefinition};

use super::nodes;
use crate::Result;
use crate::functions::call;
use crate::repeatability::VARYING;

/// The same rows under the same names, safe to sort or group by `keys`.
pub fn shield<'e>(
    plan: LogicalPlan,
    keys: impl IntoIterator<Item = &'e Expr>,
) -> Result<LogicalPlan> {
    let padded = nodes::find_all(keys, |part| {
        part.try_as_col().is_some_and(|column| may_be_padded(&plan, column))
    });
    if padded.is_empty() {
        return Ok(plan);
    }
    let hide = |column: Column| match Expr::Column(column.clone()) {
        value if padded.contains(&value) => {
            varying(value).alias_qualified(column.relation, column.name)
        }
        value => value,
    };
    let exprs = plan.schema().columns().into_iter().map(hide).collect();
    nodes::project(plan, exprs)
}

/// The same value, which the optimiser cannot take for a constant.
pub fn varying(value: Expr) -> Expr {
    call("unchanged", [value, call(VARYING, [])])
}

#[recursive::recursive]
fn may_be_padded(plan: &LogicalPlan, column: &Column) -> bool {
    let Some(position) = plan.schema().maybe_index_of_column(column) else { return false };
    match plan {
        LogicalPlan::Join(join) => {
            let is_left = join.left.schema().has_column(column);
            let padding = if is_left { JoinType::Right } else { JoinType::Left };
            [padding, JoinType::Full].contains(&join.join_type)
                || may_be_padded(if is_left { &join.left } else { &join.right }, column)
        }
        LogicalPlan::Window(window) if !window.input.schema().has_column(column) => {
            let call = &window.window_expr[position - window.input.schema().fields().len()];
            nodes::contains(call, |part| {
                matches!(part, Expr::WindowFunction(call)
                    if matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_)))
            })
        }
        LogicalPlan::Projection(projection) => {
            let expr = &projection.expr[position];
            !expr.is_volatile()
                && expr
                    .column_refs()
                    .into_iter()
                    .any(|source| may_be_padded(&projection.input, source))
        }
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::RecursiveQuery(_) => {
            plan.inputs().into_iter().any(|input| {
                may_be_padded(input, &Column::from(input.schema().qualified_field(position)))
            })
        }
        _ => plan.inputs().into_iter().any(|input| may_be_padded(input, column)),
    }
}
