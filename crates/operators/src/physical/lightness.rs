//! Which nodes take time only in proportion to their rows.

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::unnest::UnnestExec;
use understudy_functions::{LIKE_FUNCTIONS, PARAMETER};

use super::compiled::Compiled;
use super::{Expression, Operation, Plan};

/// These only pass on one of their arguments, whatever its type.
const LIGHT_FUNCTIONS: [&str; 2] = ["unchanged", "first_present"];

/// Whether a few rows surely make little work for the node. Some joins test every pair of
/// them, and a function of texts or arrays can take any time over one. Such work is left to the
/// workers, which share it.
pub fn is_light(node: &Plan) -> bool {
    if let Some(compiled) = Compiled::of(node) {
        return compiled.is_light();
    }
    let tests_pairs = node.is::<NestedLoopJoinExec>()
        || node.downcast_ref::<HashJoinExec>().is_some_and(|join| join.filter().is_some());
    if tests_pairs || node.is::<CrossJoinExec>() || node.is::<UnnestExec>() {
        return false;
    }
    let input = match node.downcast_ref::<AggregateExec>() {
        // The arguments of one that merges states still refer to the rows that those came from.
        Some(aggregate) => Some(aggregate.input_schema()),
        None => node.children().first().map(|input| input.schema()),
    };
    let is_fixed =
        |data_type: &DataType| data_type.is_primitive() || *data_type == DataType::Boolean;
    let is_heavy = |expression: &Expression| {
        let Some(call) = expression.downcast_ref::<ScalarFunctionExpr>() else { return Ok(false) };
        let is_light_argument = |argument: &Expression| {
            let of_input = |schema: &SchemaRef| argument.data_type(schema).ok();
            argument.is::<Literal>()
                || input.as_ref().and_then(of_input).is_some_and(|it| is_fixed(&it))
        };
        let has_fixed_widths =
            is_fixed(call.return_type()) && call.args().iter().all(is_light_argument);
        Ok(!has_fixed_widths
            && call.name() != PARAMETER
            && !LIGHT_FUNCTIONS.contains(&call.name())
            && !LIKE_FUNCTIONS.contains(&call.name()))
    };
    let stop_at_heavy = &mut |expression: &Expression| {
        Ok(if expression.exists(is_heavy)? {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    };
    matches!(node.apply_expressions(stop_at_heavy), Ok(TreeNodeRecursion::Continue))
}
