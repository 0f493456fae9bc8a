//! A comparison with a scalar subquery skips as much data as one with a literal.
//!
//! The binder makes such a subquery a join with one row. The gateway computes that row before it
//! plans the join's other side, and adds to that side's scans the conditions that the row implies.
//! The join then uses the very row that was fetched, so the subquery need not be repeatable.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::{JoinSide, JoinType, Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateOutputMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_functions::quick_form;
use understudy_operators::{Expression, Operation, Plan, Scan, nodes_of, with_inputs};

use super::Distributor;
use super::gateway_broadcasts::Fetched;
use super::placement::Placed;
use crate::planning::conditions::comparison;
use crate::planning::join_order;
use crate::planning::lineage::{Join, as_column, columns_in, is_deterministic, substitute};

/// A column of the join's right side, on the left of an operator, and a value of its left side.
type Comparison = (usize, Operator, Expression);

impl Distributor<'_> {
    /// The join over a restricted right side, and the row of `left`, if that is a scalar subquery
    /// with which the right side's columns are compared.
    pub(super) async fn compute_scalar(
        &self,
        node: &Plan,
        join: &Join<'_>,
        left: &Placed,
    ) -> Result<Option<(Plan, Fetched)>> {
        let applies = self.context.executes
            && join.kind == JoinType::Inner
            && is_one_row(join.sides[0])
            && is_deterministic(node)
            && nodes_of(join.sides[1]).any(|node| Scan::of(node).is_some());
        let comparisons = if applies { comparisons(join) } else { Vec::new() };
        if comparisons.is_empty() {
            return Ok(None);
        }
        let Some(fetched) = self.broadcast_from_gateway(left, false).await? else {
            return Ok(None);
        };
        let mut right = join.sides[1].clone();
        for (column, operator, value) in comparisons {
            // An error is left for the join, which may have no row to raise it for.
            let condition = move |scan: &Scan, column: usize, rows: &RecordBatch| {
                let value = only_value(&value, rows)?;
                comparison(&scan.table.columns[scan.projection[column]], operator, &value)
            };
            right = self.restrict(&right, column, &fetched, &(Arc::new(condition) as _))?;
        }
        let sides = vec![join.sides[0].clone(), join_order::rewrite(&right, self.estimator)?];
        Ok(Some((with_inputs(node, sides)?, fetched)))
    }
}

/// Whether the plan never gives more than one row.
fn is_one_row(plan: &Plan) -> bool {
    if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        return aggregate.mode().output_mode() == AggregateOutputMode::Final
            && aggregate.group_expr().is_true_no_grouping();
    }
    let keeps_count = plan.is::<ProjectionExec>()
        || plan.is::<FilterExec>()
        || Join::of(plan).is_some_and(|join| join.kind == JoinType::Inner);
    plan.fetch() == Some(1) || (keeps_count && plan.children().into_iter().all(is_one_row))
}

fn only_value(expression: &Expression, rows: &RecordBatch) -> Option<ScalarValue> {
    let values = expression.evaluate(rows).ok()?.into_array(rows.num_rows()).ok()?;
    (values.len() == 1).then(|| ScalarValue::try_from_array(&values, 0).ok())?
}

fn comparisons(join: &Join) -> Vec<Comparison> {
    let keys = join.keys(0).zip(join.key_columns(1)).filter(|_| join.nulls_differ);
    let mut found: Vec<Comparison> =
        keys.filter_map(|(value, column)| Some((column?, Operator::Eq, value.clone()))).collect();
    let Some(filter) = join.filter else { return found };
    let over = |side: JoinSide, expression: &Expression| {
        let source = |column: usize| &filter.column_indices()[column];
        let in_side = |column| std::sync::Arc::new(Column::new("", source(column).index)) as _;
        let is_of_side = columns_in(expression).into_iter().all(|it| source(it).side == side);
        is_of_side.then(|| substitute(expression, in_side).ok())?
    };
    let tests = split_conjunction(filter.expression()).into_iter();
    for test in tests.flat_map(|it| split_conjunction(quick_form(it))) {
        let Some(test) = test.downcast_ref::<BinaryExpr>() else { continue };
        let compared = |column: &Expression, operator: Option<Operator>, value: &Expression| {
            let column = as_column(&over(JoinSide::Right, column)?, join.sides[1])?;
            Some((column, operator?, over(JoinSide::Left, value)?))
        };
        found.extend(
            compared(test.left(), Some(*test.op()), test.right())
                .or_else(|| compared(test.right(), test.op().swap(), test.left())),
        );
    }
    found
}
