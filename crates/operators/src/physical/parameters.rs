//! Parameters in the expressions of a physical plan.
//!
//! There a parameter is a call of the function [`PARAMETER`], whose arguments are its position and
//! its present value. So the plan can be run and sent like any other, and yet nothing that looks
//! for a literal concludes anything from the value.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{InListExpr, Literal, lit};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_functions::PARAMETER;

use super::compiled::{Compiled, Values};
use super::{Expression, Kept, Operation, Plan, nodes_of, with_like_inputs};

/// Which parameter the expression is, if it is one.
pub fn position_of(expression: &Expression) -> Option<usize> {
    let call = expression.downcast_ref::<ScalarFunctionExpr>()?;
    let position = call.args().first().filter(|_| call.name() == PARAMETER)?;
    match position.downcast_ref::<Literal>()?.value() {
        ScalarValue::UInt64(position) => position.map(|position| position as usize),
        _ => None,
    }
}

pub(super) fn has_parameter(expression: &Expression) -> bool {
    matches!(expression.exists(|part| Ok(position_of(part).is_some())), Ok(true))
}

/// Whether any of the node's own expressions passes the test.
pub(super) fn any_expression(node: &Plan, test: impl Fn(&Expression) -> bool) -> bool {
    let visit = &mut |expression: &Expression| {
        Ok(if test(expression) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    !matches!(node.apply_expressions(visit), Ok(TreeNodeRecursion::Continue))
}

pub(crate) fn has_parameters(node: &Plan) -> bool {
    any_expression(node, has_parameter)
}

/// The parameters of all the nodes of a plan that is not compiled.
pub fn positions_in(plan: &Plan) -> BTreeSet<usize> {
    let mut positions = BTreeSet::new();
    let mut note = |part: &Expression| {
        positions.extend(position_of(part));
        Ok(TreeNodeRecursion::Continue)
    };
    for node in nodes_of(plan) {
        let visited = node.apply_expressions(&mut |it: &Expression| it.apply(&mut note));
        visited.expect("the visitor does not fail");
    }
    positions
}

/// Whether [`with_values`] reaches every parameter of the node.
pub fn can_take_values(node: &Plan) -> bool {
    // A list keeps a hash table of its first items, whatever becomes of them.
    let is_listed = |part: &Expression| {
        Ok(part.downcast_ref::<InListExpr>().is_some_and(|it| it.list().iter().any(has_parameter)))
    };
    let is_plain = |call: &Arc<AggregateFunctionExpr>| {
        let sorted_by = call.order_bys().iter().map(|key| key.expr.clone());
        call.order_bys().is_empty()
            || !sorted_by.chain(call.expressions()).any(|it| has_parameter(&it))
    };
    let can_be_rebuilt = match node.downcast_ref::<AggregateExec>() {
        Some(aggregate) => {
            let keys = aggregate.group_expr().input_exprs();
            // For new filters it is made anew, which could change the orders of its calls.
            let is_unordered = aggregate.aggr_expr().iter().all(|it| it.order_bys().is_empty());
            !keys.iter().any(has_parameter)
                && (is_unordered || !aggregate.filter_expr().iter().flatten().any(has_parameter))
                && aggregate.aggr_expr().iter().all(is_plain)
        }
        None => node.is::<FilterExec>() || node.is::<ProjectionExec>() || !has_parameters(node),
    };
    can_be_rebuilt && !any_expression(node, |it| matches!(it.exists(is_listed), Ok(true)))
}

/// The expression with these values for its parameters.
pub(super) fn bound(expression: &Expression, values: &[ScalarValue]) -> Result<Expression> {
    let replace = |part: Expression| match position_of(&part) {
        Some(position) => {
            let arguments = vec![part.children()[0].clone(), lit(values[position].clone())];
            part.with_new_children(arguments).map(Transformed::yes)
        }
        None => Ok(Transformed::no(part)),
    };
    Ok(expression.clone().transform_up(replace)?.data)
}

/// As [`bound`], for the call of an aggregate function.
pub(super) fn bound_call(
    call: &Arc<AggregateFunctionExpr>,
    values: &[ScalarValue],
) -> Result<Arc<AggregateFunctionExpr>> {
    if !call.expressions().iter().any(has_parameter) {
        return Ok(call.clone());
    }
    let unsuitable = || internal_datafusion_err!("{} cannot take other values", call.name());
    let arguments = call.expressions().iter().map(|it| bound(it, values)).collect::<Result<_>>()?;
    call.with_new_expressions(arguments, Vec::new()).map(Arc::new).ok_or_else(unsuitable)
}

/// A fresh copy of the node over inputs like its own, with these values for its parameters.
pub fn with_values(node: &Plan, inputs: Vec<Plan>, values: &Values) -> Result<Plan> {
    if let Some(compiled) = Compiled::of(node) {
        return Ok(compiled.with_values(values).in_place_of(node, inputs));
    } else if let Some(kept) = Kept::of(node) {
        return Ok(kept.with_values(values).in_place_of(node, inputs));
    }
    let node = with_like_inputs(node, inputs)?;
    if !has_parameters(&node) {
        return Ok(node);
    }
    let bound = |expression: &Expression| bound(expression, values);
    if let Some(filter) = node.downcast_ref::<FilterExec>() {
        let builder = FilterExecBuilder::from(filter).with_predicate(bound(filter.predicate())?);
        return Ok(Arc::new(builder.build()?));
    } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        let columns = projection.expr().iter().map(|it| Ok((bound(&it.expr)?, it.alias.clone())));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        return Ok(Arc::new(ProjectionExec::try_new(columns, projection.input().clone())?));
    }
    let unsuitable = || internal_datafusion_err!("{} cannot take other values", node.name());
    let aggregate = node.downcast_ref::<AggregateExec>().ok_or_else(unsuitable)?;
    let calls = aggregate.aggr_expr().iter().map(|call| bound_call(call, values));
    let calls = calls.collect::<Result<Vec<_>>>()?;
    let (mode, filters) = (*aggregate.mode(), aggregate.filter_expr());
    // One that merges states ignores its filters.
    if mode.input_mode() != AggregateInputMode::Raw || !filters.iter().flatten().any(has_parameter)
    {
        return Ok(Arc::new(aggregate.with_new_aggr_exprs(calls)));
    }
    let filters =
        filters.iter().map(|it| it.as_ref().map(bound).transpose()).collect::<Result<_>>()?;
    let (keys, input) = (aggregate.group_expr().clone(), aggregate.input().clone());
    let anew = AggregateExec::try_new(mode, keys, calls, filters, input, aggregate.input_schema())?;
    Ok(Arc::new(anew))
}
