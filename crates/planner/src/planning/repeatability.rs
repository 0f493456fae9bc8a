//! Whether one task of an exchange may be run again, while its readers keep what they already have.
//!
//! Some readers then have rows from the first run, and others from the second. That is right only
//! if both runs send each reader the same rows. A shuffle by `random()` would lose some and repeat
//! others, and a broadcast of it would tell each reader something different.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use understudy_functions::OrderStatistic;
use understudy_operators::{Sink, is_new_row_id, required_value};
use understudy_rewrite::{is_repeatable, is_repeatable_expression, nodes};

use super::with_materializations;

/// True if whatever `plan` might send through an exchange is the same in every run at one snapshot.
pub fn exchanges_repeat(plan: &LogicalPlan, sink: Option<&Sink>) -> Result<bool> {
    let plan = without_constraints(plan)?;
    let may_differ = |node: &LogicalPlan| {
        Ok(match node {
            LogicalPlan::Join(_) => !is_repeatable(node),
            LogicalPlan::Aggregate(aggregate) => {
                // Several passes exchange the arguments and the results of the calls too.
                let has_passes = aggregate.aggr_expr.iter().any(may_take_passes);
                let calls = aggregate.aggr_expr.iter().filter(|_| has_passes);
                !is_repeatable(&aggregate.input)
                    || !aggregate.group_expr.iter().chain(calls).all(is_repeatable_expression)
            }
            LogicalPlan::Window(window) => !is_repeatable(&window.input),
            _ => false,
        })
    };
    for part in with_materializations(&plan) {
        if part.exists(may_differ)? {
            return Ok(false);
        }
    }
    let shuffled_to_writers = sink.filter(|sink| sink.local_row_ids.is_none());
    shuffled_to_writers.map_or(Ok(true), |sink| written_rows_repeat(&plan, sink))
}

fn may_take_passes(call: &Expr) -> bool {
    nodes::contains(call, |part| {
        matches!(part, Expr::AggregateFunction(it)
            if it.params.distinct || OrderStatistic::of(&it.func).is_some())
    })
}

/// The position of the table's row id, if new ids alone place the rows that `plan` inserts, and may
/// place them in any slice.
pub fn placing_row_id(plan: &LogicalPlan, sink: &Sink) -> Result<Option<usize>> {
    let table = &sink.grant.table;
    let (&[position], [output], None) = (&table.distribution[..], &sink.outputs[..], &table.spread)
    else {
        return Ok(None);
    };
    let (plan, mut column) = (without_constraints(plan)?, output.column_for(table, position));
    let mut node = &plan;
    while let (LogicalPlan::Projection(projection), Some(at)) = (node, column) {
        column = match projection.expr[at].clone().unalias_nested().data {
            Expr::Column(passed_on) => projection.input.schema().maybe_index_of_column(&passed_on),
            computed => return Ok(is_new_row_id(&computed).then_some(position)),
        };
        node = &projection.input;
    }
    Ok(None)
}

/// Each row goes to one writer, so values that are computed row by row may differ, unless they
/// choose the writer.
fn written_rows_repeat(plan: &LogicalPlan, sink: &Sink) -> Result<bool> {
    let table = &sink.grant.table;
    let placing = sink.outputs.iter().flat_map(|output| {
        table.distribution.iter().filter_map(|&position| output.column_for(table, position))
    });
    let columns = plan.schema().columns();
    let named =
        |(nth, at): (usize, usize)| Expr::Column(columns[at].clone()).alias(nth.to_string());
    let keys =
        Projection::try_new(placing.enumerate().map(named).collect(), Arc::new(plan.clone()));
    let mut rows = plan;
    while let LogicalPlan::Projection(projection) = rows {
        rows = &projection.input;
    }
    Ok(is_repeatable(rows) && is_repeatable(&LogicalPlan::Projection(keys?)))
}

/// A check of constraints is marked volatile only so that the optimizer leaves it alone.
fn without_constraints(plan: &LogicalPlan) -> Result<LogicalPlan> {
    let unwrap = |expr: Expr| match required_value(&expr) {
        Some(value) => Ok(Transformed::yes(value.clone())),
        None => Ok(Transformed::no(expr)),
    };
    plan.clone().transform_up(|node| node.map_expressions(|expr| expr.transform_up(unwrap))).data()
}
