//! Puts [`COUNT_TEXTS`] in place of the distinct counts that have not become groupings.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use understudy_functions::COUNT_TEXTS;

use crate::lists::map_named;

pub fn count_texts_in_small_sets(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let input = match &plan {
        LogicalPlan::Aggregate(it) if !it.group_expr.is_empty() => it.input.schema().clone(),
        _ => return Ok(Transformed::no(plan)),
    };
    let is_view =
        |it: &Expr| matches!(it.get_type(&input), Ok(DataType::Utf8View | DataType::BinaryView));
    let counts_texts = |part: &Expr| {
        matches!(part, Expr::AggregateFunction(AggregateFunction { func, params })
            if func.name() == "count"
                && params.distinct
                && matches!(&params.args[..], [counted] if is_view(counted)))
    };
    let replace = |mut part: Expr| {
        let is_replaced = counts_texts(&part);
        if is_replaced && let Expr::AggregateFunction(call) = &mut part {
            call.func = COUNT_TEXTS.clone();
        }
        Ok(Transformed::new_transformed(part, is_replaced))
    };
    map_named(plan, counts_texts, |expr| expr.transform_down(replace))
}
