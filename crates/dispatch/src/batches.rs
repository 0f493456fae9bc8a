//! Streams of record batches, and what every layer needs to handle them within a memory budget.

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array, make_array};
use arrow::buffer::Buffer;
use arrow::compute::{BatchCoalescer, take_arrays};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion_common::Result;
use datafusion_common::scalar::copy_array_data;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use understudy_values::{checkpoint, compact_column, held_bytes, reserve};

use crate::memory::is_frugal;

pub type Batches = BoxStream<'static, Result<RecordBatch>>;

/// The most rows that an operator puts in a batch, unless they are large.
pub const BATCH_ROWS: usize = 8192;
/// A batch that stands for more than this, and for much more than it occupies, is cut up.
pub const MAX_EXPANDED_BYTES: usize = 4 << 20;
/// A frugal attempt joins small batches only up to this size.
const FRUGAL_BATCH_BYTES: usize = 512 << 10;

/// The same rows, with a checkpoint before each batch, and room in the budget to make a full copy
/// of it.
pub fn in_safe_batches(mut batches: Batches) -> impl Stream<Item = Result<RecordBatch>> + Send {
    // The parts of a batch that are still to come, last first.
    let mut parts = Vec::new();
    futures::stream::poll_fn(move |context| {
        let batch = match parts.pop() {
            Some(part) => part,
            None => match batches.poll_next_unpin(context) {
                std::task::Poll::Ready(Some(Ok(batch))) => batch,
                other => return other,
            },
        };
        Some(first_safe_part(batch, &mut parts)).into()
    })
}

/// The same rows, with small batches joined until they have `rows` rows or hold a few megabytes.
pub fn gathered(batches: Batches, schema: SchemaRef, rows: usize) -> Batches {
    let gathering =
        BatchCoalescer::new(schema, rows).with_biggest_coalesce_batch_size(Some(rows / 2));
    let max_bytes = if is_frugal() { FRUGAL_BATCH_BYTES } else { MAX_EXPANDED_BYTES };
    let next = move |(mut batches, mut gathering): (Option<Batches>, BatchCoalescer)| async move {
        let mut bytes = 0;
        while !gathering.has_completed_batch()
            && let Some(input) = &mut batches
        {
            match input.try_next().await? {
                Some(batch) => {
                    bytes += batch.columns().iter().map(|column| held_bytes(column)).sum::<usize>();
                    gathering.push_batch(batch)?;
                }
                None => batches = None,
            }
            if batches.is_none() || bytes > max_bytes {
                gathering.finish_buffered_batch()?;
            }
        }
        Ok(gathering.next_completed_batch().map(|batch| (batch, (batches, gathering))))
    };
    futures::stream::try_unfold((Some(batches), gathering), next).boxed()
}

fn first_safe_part(
    mut batch: RecordBatch,
    later_parts: &mut Vec<RecordBatch>,
) -> Result<RecordBatch> {
    loop {
        let expanded_bytes: usize = batch.columns().iter().map(|column| held_bytes(column)).sum();
        if expanded_bytes <= MAX_EXPANDED_BYTES {
            checkpoint()?;
            return with_lean_buffers(batch);
        }
        // DataFusion charges each part for all the buffers that it shares, so real bytes are left
        // together.
        if batch.num_rows() == 1 || expanded_bytes <= 2 * batch.get_array_memory_size() {
            reserve(expanded_bytes)?;
            return with_lean_buffers(batch);
        }
        let half = batch.num_rows() / 2;
        later_parts.push(batch.slice(half, batch.num_rows() - half));
        batch = batch.slice(0, half);
    }
}

/// Copies the columns whose buffers would cost their holder far more than their values do.
fn with_lean_buffers(batch: RecordBatch) -> Result<RecordBatch> {
    let is_wasteful = |column: &ArrayRef| has_many_buffers(column) || is_mostly_unused(column);
    if !batch.columns().iter().any(is_wasteful) {
        return Ok(batch);
    }
    let lean = |column: &ArrayRef| match column.data_type() {
        _ if !is_wasteful(column) => Ok(column.clone()),
        DataType::List(_) if is_mostly_unused(column) => {
            compact_column(&make_array(copy_array_data(&column.to_data())))
        }
        _ => compact_column(column),
    };
    let columns = batch.columns().iter().map(lean).collect::<Result<_>>()?;
    Ok(RecordBatch::try_new(batch.schema(), columns)?)
}

fn view_buffers(values: &ArrayRef) -> &[Buffer] {
    let texts = values.as_string_view_opt().map(|it| it.data_buffers());
    texts.or(values.as_binary_view_opt().map(|it| it.data_buffers())).map_or(&[], |it| it)
}

/// An aggregate that sorts gives each group's array a buffer of its own. Every part that is cut
/// from its rows would list all those buffers, and handling them would take quadratic time.
fn has_many_buffers(column: &ArrayRef) -> bool {
    const MAX_BUFFERS: usize = 256;
    column.as_list_opt::<i32>().is_some_and(|it| view_buffers(it.values()).len() > MAX_BUFFERS)
}

/// However few rows a join or a filter puts in a batch, Arrow gives their texts a new buffer of up
/// to a megabyte, and their arrays one as large as that of the batch that they were sliced from.
fn is_mostly_unused(column: &ArrayRef) -> bool {
    const MAX_UNUSED_BYTES: usize = 16 << 10;
    let unused_in = |buffer: &Buffer| buffer.capacity().saturating_sub(buffer.len());
    let unused = match column.as_list_opt::<i32>() {
        Some(lists) => lists.values().to_data().buffers().first().map_or(0, unused_in),
        None => view_buffers(column).last().map_or(0, unused_in),
    };
    unused > MAX_UNUSED_BYTES && unused > 8 * held_bytes(column)
}

/// A join is charged for all the buffers of each batch. Where batches are slices of one, as an
/// aggregate's are, it would be refused rows that fit many times over.
pub fn unshared(batch: RecordBatch) -> Result<RecordBatch> {
    let own_bytes: usize = batch.columns().iter().map(|column| held_bytes(column)).sum();
    if batch.get_array_memory_size() <= 2 * own_bytes {
        return Ok(batch);
    }
    let copy = |column: &ArrayRef| make_array(copy_array_data(&column.to_data()));
    let columns = batch.columns().iter().map(copy).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    compact(&RecordBatch::try_new_with_options(batch.schema(), columns, &options)?)
}

/// A few views can pin the buffers of a whole segment, and Arrow would send them all.
pub fn compact(batch: &RecordBatch) -> Result<RecordBatch> {
    // For this copy, and the one that encoding it makes.
    reserve(2 * batch.columns().iter().map(|column| held_bytes(column)).sum::<usize>())?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(
        batch.schema(),
        batch.columns().iter().map(compact_column).collect::<Result<_>>()?,
        &options,
    )?)
}

/// A [compact] copy of some rows. Unlike Arrow's own function, it takes a batch with no columns.
pub fn copy_rows(batch: &RecordBatch, rows: &UInt32Array) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    let columns = take_arrays(batch.columns(), rows, None)?;
    compact(&RecordBatch::try_new_with_options(batch.schema(), columns, &options)?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int32Array, ListArray, StringViewBuilder};
    use arrow::compute::take;
    use arrow::datatypes::Int32Type;
    use datafusion_common::ScalarValue;

    use super::*;

    #[test]
    fn the_arrays_of_many_groups_share_a_buffer() -> Result<()> {
        let group = |number| {
            let text = ScalarValue::Utf8View(Some(format!("too long for its view: {number}")));
            ScalarValue::List(ScalarValue::new_list_nullable(&[text], &DataType::Utf8View))
        };
        let arrays = ScalarValue::iter_to_array((0..1000).map(group))?;
        let batch = RecordBatch::try_from_iter([("arrays", arrays)])?.slice(10, 20);
        let safe = first_safe_part(batch.clone(), &mut Vec::new())?;
        assert_eq!(safe, batch);
        let texts = safe.column(0).as_list::<i32>().values().as_string_view();
        assert_eq!(texts.data_buffers().len(), 1);
        Ok(())
    }

    #[test]
    fn a_few_joined_rows_keep_no_unused_space() -> Result<()> {
        let mut texts = StringViewBuilder::new().with_fixed_block_size(1 << 20);
        texts.append_value("too long for its view");
        let arrays = (0..100_000).map(|number| Some([Some(number)]));
        let arrays = ListArray::from_iter_primitive::<Int32Type, _, _>(arrays).slice(7, 1);
        let arrays = take(&arrays, &Int32Array::from(vec![0]), None)?;
        for column in [Arc::new(texts.finish()), arrays] {
            let batch = RecordBatch::try_from_iter([("column", column)])?;
            let safe = first_safe_part(batch.clone(), &mut Vec::new())?;
            assert_eq!(safe, batch);
            assert!(batch.get_array_memory_size() > 100_000);
            assert!(safe.get_array_memory_size() < 1000);
        }
        Ok(())
    }
}
