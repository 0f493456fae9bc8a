//! A sort in memory [on packed keys](sorted_positions). If the pool has no room for the rows, they
//! all go to DataFusion's sort, which can spill.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::compute::concat;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use understudy_dispatch::{Batches, MAX_EXPANDED_BYTES, compact, copy_rows};
use understudy_functions::sorted_positions;
use understudy_values::{held_bytes, reserve};

use super::{Given, Operation, Plan, columns_for};

/// What a row takes while it is sorted, and what each key of text adds to that.
const BYTES_PER_ROW: usize = 32;
const BYTES_PER_TEXT: usize = 64;

/// The first `limit` rows of `input` in this order, whose keys are not volatile. `spilling` is
/// given a stand-in for the input, and must do the same.
pub(super) fn sorted(
    input: Plan,
    order: LexOrdering,
    limit: Option<usize>,
    context: Arc<TaskContext>,
    spilling: impl FnOnce(Plan, Arc<TaskContext>) -> Result<Batches> + Send + 'static,
) -> Result<Batches> {
    let (schema, mut rest) = (input.schema(), input.execute(0, context.clone())?);
    let memory = MemoryConsumer::new("Sort").with_can_spill(true).register(context.memory_pool());
    let keys = order.iter().map(|key| key.expr.clone());
    let texts = keys.clone().filter(|it| !it.data_type(&schema).is_ok_and(|it| it.is_primitive()));
    let row_bytes = BYTES_PER_ROW + texts.count() * BYTES_PER_TEXT;
    let computed = Vec::from_iter(keys.filter(|key| !key.is::<Column>()));
    let sorting = async move {
        let (mut batches, mut computed_keys, mut rows, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
        while let Some(batch) = rest.try_next().await? {
            let (own, keys) = (bytes_of(batch.columns()), columns_for(&computed, &batch)?);
            (rows, bytes) = (rows + batch.num_rows(), bytes + own);
            // The rows that leave are copies, and a whole batch of wide ones would be too large.
            let is_narrow = own * context.session_config().batch_size()
                <= MAX_EXPANDED_BYTES * batch.num_rows();
            let needed = 2 * (own + bytes_of(&keys)) + batch.num_rows() * row_bytes;
            match (is_narrow && u32::try_from(rows).is_ok()).then(|| memory.try_grow(needed)) {
                Some(Ok(())) => batches.push(compact(&batch)?),
                None | Some(Err(DataFusionError::ResourcesExhausted(_))) => {
                    let all = stream::iter(batches.into_iter().chain([batch]).map(Ok)).chain(rest);
                    let given = Given::once(all.boxed()).in_place_of(&input, Vec::new());
                    return spilling(given, context);
                }
                Some(Err(error)) => return Err(error),
            }
            computed_keys.push(keys);
        }
        drop(rest);
        if rows == 0 {
            return Ok(stream::empty().boxed());
        }
        let columns = joined(batches.into_iter().map(|batch| batch.into_parts().1).collect())?;
        let mut computed_keys = joined(computed_keys)?.into_iter();
        let keys = order.iter().map(|key| match key.expr.downcast_ref::<Column>() {
            Some(column) => (columns[column.index()].clone(), key.options),
            None => (computed_keys.next().expect("it was computed"), key.options),
        });
        let positions = UInt32Array::from(sorted_positions(rows as u32, keys)?);
        memory.resize(bytes + rows * size_of::<u32>());
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let all = RecordBatch::try_new_with_options(schema, columns, &options)?;
        let (count, step) =
            (rows.min(limit.unwrap_or(rows)), context.session_config().batch_size());
        let piece = move |start: usize| {
            let _held = &memory;
            copy_rows(&all, &positions.slice(start, step.min(count - start)))
        };
        Ok(stream::iter((0..count).step_by(step).map(piece)).boxed())
    };
    Ok(sorting.try_flatten_stream().boxed())
}

fn bytes_of(columns: &[ArrayRef]) -> usize {
    columns.iter().map(|column| held_bytes(column)).sum()
}

/// Joins the batches' columns one at a time, and lets go of the parts of each.
fn joined(mut batches: Vec<Vec<ArrayRef>>) -> Result<Vec<ArrayRef>> {
    let mut columns = Vec::new();
    for _ in 0..batches[0].len() {
        let parts = Vec::from_iter(batches.iter_mut().filter_map(Vec::pop));
        reserve(bytes_of(&parts))?;
        columns.push(concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?);
    }
    columns.reverse();
    Ok(columns)
}
