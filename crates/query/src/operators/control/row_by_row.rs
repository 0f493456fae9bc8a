//! Calling the functions of sequences row after row.
//!
//! An expression is computed for a whole batch before the next one is. So in `SELECT nextval('s'),
//! currval('s')` every row would get the last number that its batch drew. Where one call can see
//! the effect of another, the nodes that make them are given one row at a time. Each row then
//! passes through all of them before the next is begun. These functions run only at the gateway.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryStreamExt, stream};

use crate::batches::Batches;
use crate::operators::joins::loop_join::unshared;
use crate::operators::{Operation, Plan, effects_of, effects_within, with_like_inputs};

/// For a plan that is about to be run.
pub(crate) fn with_sequence_calls_in_order(plan: &Plan) -> Result<Plan> {
    match effects_within([plan]).depends_on_order() {
        true => Ok(rewrite(plan)?.0),
        false => Ok(plan.clone()),
    }
}

/// Also says whether the node gives single rows.
fn rewrite(plan: &Plan) -> Result<(Plan, bool)> {
    let inputs = plan.children().into_iter().map(rewrite).collect::<Result<Vec<_>>>()?;
    let (mut inputs, singly): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
    let mut is_single =
        singly == [true] && (plan.is::<ProjectionExec>() || plan.is::<FilterExec>());
    let calls = (plan.is::<ProjectionExec>() || plan.is::<FilterExec>())
        && effects_of(plan).uses_sequences();
    if calls && !is_single {
        inputs[0] = RowByRow.in_place_of(&inputs[0], inputs.clone());
        is_single = true;
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    let node = if is_unchanged { plan.clone() } else { with_like_inputs(plan, inputs)? };
    Ok(match node.downcast_ref::<FilterExec>() {
        // It would join the rows into batches again.
        Some(filter) if is_single => (Arc::new(filter.with_batch_size(1)?), true),
        _ => (node, is_single),
    })
}

#[derive(Debug)]
struct RowByRow;

impl Operation for RowByRow {
    const NAME: &str = "RowByRow";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        // Each is a copy, since whoever keeps a slice is charged for its whole batch.
        let rows = |batch: RecordBatch| {
            stream::iter((0..batch.num_rows()).map(move |at| unshared(batch.slice(at, 1))))
        };
        Ok(inputs[0].execute(0, context)?.map_ok(rows).try_flatten().boxed())
    }
}

impl fmt::Display for RowByRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
