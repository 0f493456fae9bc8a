//! A bound on the operators that keep many copies of one long value.
//!
//! Passing a text on costs only a view, but whatever keeps it makes a copy: each aggregate of each
//! grouping set, and each key of a grouping or a sort. They all do so in one step, with no
//! checkpoint. So the values are measured first, and the operator is given only as many rows as
//! there is room to copy.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, stream};
use understudy_dialect::{checkpoint, held_bytes, reserve};

use super::repetition::widest_value;
use super::{Expression, Operation, Plan};
use crate::batches::{Batches, MAX_EXPANDED_BYTES};

/// Any batch has room for so many copies of itself, and for a constant this long in each row.
const HARMLESS_COPIES: usize = 4;
const HARMLESS_CONSTANT_BYTES: usize = 1 << 10;

/// Puts a [`KeptValues`] node over the input of an aggregate or a sort that needs one.
pub(super) fn limit_kept_values(plan: &Plan, inputs: &mut [Plan]) -> Result<()> {
    let (mut values, copies): (Vec<_>, _) = if let Some(sort) = plan.downcast_ref::<SortExec>() {
        (sort.expr().iter().map(|key| key.expr.clone()).collect(), 1)
    } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>()
        // Each partial state is a column of its own, and so is kept once.
        && aggregate.mode().input_mode() == AggregateInputMode::Raw
    {
        (kept_by(aggregate), aggregate.group_expr().groups().len().max(1))
    } else {
        return Ok(());
    };
    let input = &mut inputs[0];
    let schema = input.schema();
    // Computing a volatile value a second time could be noticed.
    values.retain(|value| is_long(value, &schema) && !is_volatile(value));
    let has_many_sets = copies > HARMLESS_COPIES && !values.is_empty();
    if input.properties().partitioning.partition_count() == 1
        && (has_many_sets || repeat_much(&values, copies, &schema)?)
    {
        *input = KeptValues { values, copies }.in_place_of(input, vec![input.clone()]);
    }
    Ok(())
}

fn kept_by(aggregate: &AggregateExec) -> Vec<Expression> {
    let mut values = aggregate.group_expr().input_exprs();
    for function in aggregate.aggr_expr() {
        if function.fun().name() != "count" || function.is_distinct() {
            values.extend(function.expressions());
            values.extend(function.order_bys().iter().map(|key| key.expr.clone()));
        }
    }
    values
}

fn is_long(value: &Expression, schema: &SchemaRef) -> bool {
    use DataType::{BinaryView, List, Utf8View};
    matches!(value.data_type(schema), Ok(Utf8View | BinaryView | List(_)))
}

/// Whether they may be made of long constants, or of one column many times over.
fn repeat_much(values: &[Expression], copies: usize, schema: &SchemaRef) -> Result<bool> {
    let (mut mentions, mut constant_bytes) = (BTreeMap::<usize, usize>::new(), 0);
    let mut parts = Vec::from_iter(values);
    while let Some(part) = parts.pop() {
        if let Some(column) = part.downcast_ref::<Column>() {
            *mentions.entry(column.index()).or_default() += copies;
        } else if let Some(constant) = part.downcast_ref::<Literal>() {
            constant_bytes += copies * widest_value(&constant.value().to_array()?);
        }
        parts.extend(part.children().into_iter().filter(|it| is_long(it, schema)));
    }
    Ok(constant_bytes > HARMLESS_CONSTANT_BYTES
        || mentions.into_values().any(|count| count > HARMLESS_COPIES))
}

/// The same rows, each batch only once there is room for so many copies of these values.
#[derive(Debug)]
struct KeptValues {
    values: Vec<Expression>,
    copies: usize,
}

impl KeptValues {
    fn bytes(&self, batch: &RecordBatch) -> Result<usize> {
        let mut bytes = 0;
        for value in &self.values {
            checkpoint()?;
            bytes += match value.evaluate(batch) {
                Ok(ColumnarValue::Array(column)) => held_bytes(&column),
                Ok(ColumnarValue::Scalar(one)) => held_bytes(&one.to_array()?) * batch.num_rows(),
                // The operator reports it, if it needs the value.
                Err(_) => 0,
            };
        }
        Ok(bytes.saturating_mul(self.copies))
    }

    fn cut(self: Arc<Self>, batch: RecordBatch) -> Result<Batches> {
        let (rows, bytes) = (batch.num_rows(), self.bytes(&batch)?);
        let step = rows.div_ceil(bytes.div_ceil(MAX_EXPANDED_BYTES).max(1)).max(1);
        let part = move |start: usize| {
            let part = batch.slice(start, step.min(rows - start));
            reserve(if step == rows { bytes } else { self.bytes(&part)? })?;
            Ok(part)
        };
        Ok(stream::iter((0..rows).step_by(step)).map(part).boxed())
    }
}

impl Operation for KeptValues {
    const NAME: &str = "KeptValues";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let batches = inputs[0].execute(0, context)?;
        Ok(batches.map(move |batch| self.clone().cut(batch?)).try_flatten().boxed())
    }
}

impl fmt::Display for KeptValues {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
