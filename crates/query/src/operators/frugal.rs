//! Bounds on the nodes of DataFusion that take memory without asking the pool.
//!
//! A window keeps rows until it can answer for them, and one over whole partitions keeps its entire input. A join of
//! every row with every other copies one side's arrays for each row of a batch of the other.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::partition;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::joins::{CrossJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{Batches, Expression, Given, Operation, Plan, with_like_inputs};

/// Whole partitions are computed as soon as they make this many rows.
const ROWS_AT_A_TIME: usize = 8192;
const ROWS_TO_MEET_AN_ARRAY: usize = 16;

/// For a plan that is about to be run.
pub(super) fn within_memory(plan: &Plan) -> Result<Plan> {
    let mut inputs = plan.children().into_iter().map(within_memory).collect::<Result<Vec<_>>>()?;
    if plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>() {
        return Ok(Window(plan.clone()).in_place_of(plan, inputs));
    }
    let has_arrays =
        |side: &Plan| side.schema().fields().iter().any(|it| matches!(it.data_type(), DataType::List(_)));
    if (plan.is::<CrossJoinExec>() || plan.is::<NestedLoopJoinExec>()) && has_arrays(&inputs[0]) {
        inputs[1] = Trickle.in_place_of(&inputs[1], vec![inputs[1].clone()]);
    }
    let is_unchanged = plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

#[derive(Debug)]
struct Window(Plan);

impl Operation for Window {
    const NAME: &str = "Window";

    fn run(self: Arc<Self>, inputs: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<Batches> {
        let reservation = MemoryConsumer::new(Self::NAME).register(context.memory_pool());
        let held = Arc::new(Mutex::new(Held { reservation, batches: VecDeque::new(), answered: 0 }));
        let (input, holder) = (inputs[0].clone(), held.clone());
        let rows = input.execute(0, context.clone())?.map(move |batch| holder.lock().take_in(batch?)).boxed();
        let pieces = match self.0.downcast_ref::<WindowAggExec>() {
            Some(whole) => whole_partitions(rows, whole.window_expr()[0].partition_by().to_vec())
                .map_ok(|batches| stream::iter(batches.into_iter().map(Ok)).boxed())
                .boxed(),
            None => stream::once(async { Ok(rows) }).boxed(),
        };
        let compute = move |piece: Result<Batches>| {
            let given = Given::once(piece?).in_place_of(&input, Vec::new());
            with_like_inputs(&self.0, vec![given])?.execute(0, context.clone())
        };
        let answers = pieces.map(compute).try_flatten();
        Ok(answers.inspect_ok(move |batch| held.lock().let_go(batch.num_rows())).boxed())
    }
}

/// The rows that have gone into a window and not yet come out. They come out in the same order.
struct Held {
    reservation: MemoryReservation,
    /// The rows and the bytes of each.
    batches: VecDeque<(usize, usize)>,
    answered: usize,
}

impl Held {
    fn take_in(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        // The window joins its batches into one, which is a second copy.
        let bytes =
            2 * batch.columns().iter().map(|column| understudy_dialect::held_bytes(column)).sum::<usize>();
        self.reservation.try_grow(bytes)?;
        self.batches.push_back((batch.num_rows(), bytes));
        Ok(batch)
    }

    fn let_go(&mut self, rows: usize) {
        self.answered += rows;
        while let Some((rows, bytes)) = self.batches.pop_front_if(|(rows, _)| *rows <= self.answered) {
            self.answered -= rows;
            self.reservation.shrink(bytes);
        }
    }
}

/// Cuts rows that are sorted by `keys` only where those change.
fn whole_partitions(
    rows: Batches,
    keys: Vec<Expression>,
) -> impl futures::Stream<Item = Result<Vec<RecordBatch>>> {
    stream::try_unfold((rows.fuse(), keys, None), |(mut rows, keys, begun)| async move {
        let (mut piece, mut count): (Vec<RecordBatch>, _) = (Vec::from_iter(begun), 0);
        while let Some(batch) = rows.try_next().await? {
            count += batch.num_rows();
            if count >= ROWS_AT_A_TIME
                && let Some(cut @ 1..) = start_of_last_partition(&batch, &keys)?
            {
                piece.push(batch.slice(0, cut));
                return Ok(Some((piece, (rows, keys, Some(batch.slice(cut, batch.num_rows() - cut))))));
            }
            piece.push(batch);
        }
        Ok((!piece.is_empty()).then_some((piece, (rows, keys, None))))
    })
}

fn start_of_last_partition(batch: &RecordBatch, keys: &[Expression]) -> Result<Option<usize>> {
    if keys.is_empty() {
        return Ok(None);
    }
    let column = |key: &Expression| key.evaluate(batch)?.into_array(batch.num_rows());
    let columns = keys.iter().map(column).collect::<Result<Vec<_>>>()?;
    Ok(partition(&columns)?.ranges().last().map(|rows| rows.start))
}

/// The same rows, a few at a time.
#[derive(Debug)]
struct Trickle;

impl Operation for Trickle {
    const NAME: &str = "Trickle";

    fn run(self: Arc<Self>, inputs: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<Batches> {
        let slices = |batch: RecordBatch| {
            let starts = (0..batch.num_rows()).step_by(ROWS_TO_MEET_AN_ARRAY);
            stream::iter(
                starts.map(move |at| Ok(batch.slice(at, ROWS_TO_MEET_AN_ARRAY.min(batch.num_rows() - at)))),
            )
        };
        Ok(inputs[0].execute(0, context)?.map_ok(slices).try_flatten().boxed())
    }
}

impl fmt::Display for Window {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Display for Trickle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
