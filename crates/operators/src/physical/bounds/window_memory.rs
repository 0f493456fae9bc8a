//! Bounds on DataFusion's windows, which take memory without asking the pool. They compute what
//! [our own](SortedWindow) cannot, such as `array_agg`.
//!
//! A window keeps rows until it can answer for them, and one over whole partitions keeps its entire
//! input. It also gives each row its own copy of its answer.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::partition;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::WindowFrameUnits;
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowUDFExpr};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use understudy_dispatch::Batches;
use understudy_host::miniature::scaled;

use super::repetition::widest_value;
use super::window_checkpoints::stoppable;
use crate::physical::windows::SortedWindow;
use crate::physical::{Expression, Given, Operation, Plan, with_like_inputs};

/// Whole partitions are computed as soon as they make this many rows.
const ROWS_AT_A_TIME: usize = 8192;

/// For a plan that is about to be run.
pub(crate) fn within_memory(plan: &Plan) -> Result<Plan> {
    let inputs = plan.children().into_iter().map(within_memory).collect::<Result<Vec<_>>>()?;
    if let Some(window) = SortedWindow::standing_in_for(plan) {
        return Ok(window.in_place_of(plan, inputs));
    } else if plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>() {
        return Ok(Window(plan.clone()).in_place_of(plan, inputs));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

#[derive(Debug)]
struct Window(Plan);

impl Window {
    fn functions(&self) -> &[Arc<dyn WindowExpr>] {
        match (
            self.0.downcast_ref::<WindowAggExec>(),
            self.0.downcast_ref::<BoundedWindowAggExec>(),
        ) {
            (Some(whole), _) => whole.window_expr(),
            (_, Some(bounded)) => bounded.window_expr(),
            _ => &[],
        }
    }

    /// Whether it makes a scalar for each row that is waiting, before it makes an array of them.
    fn answers_row_by_row(&self) -> bool {
        let walks_frames = |function: &Arc<dyn WindowExpr>| {
            let Some(standard) = function.as_any().downcast_ref::<StandardWindowExpr>() else {
                let frame = function.get_window_frame();
                let all_are_peers =
                    frame.units != WindowFrameUnits::Rows && function.order_by().is_empty();
                return !(frame.start_bound.is_unbounded()
                    && (frame.end_bound.is_unbounded() || all_are_peers));
            };
            let evaluator = standard.get_standard_func_expr().create_evaluator();
            evaluator.is_ok_and(|evaluator| evaluator.uses_window_frame())
        };
        self.functions().iter().any(walks_frames)
    }

    /// Those that may give many rows the same long value of their argument, as `first_value` and
    /// `max` do.
    fn repeating_functions(&self) -> Result<Vec<Arc<dyn WindowExpr>>> {
        let shifts = |function: &Arc<dyn WindowExpr>| {
            let standard = function.as_any().downcast_ref::<StandardWindowExpr>();
            let builtin = standard.and_then(|it| {
                it.get_standard_func_expr().as_any().downcast_ref::<WindowUDFExpr>()
            });
            builtin.is_some_and(|builtin| matches!(builtin.fun().name(), "lag" | "lead"))
        };
        let mut repeating = Vec::new();
        for function in self.functions() {
            let is_long = matches!(
                function.field()?.data_type(),
                DataType::Utf8View | DataType::BinaryView | DataType::List(_)
            );
            // Computing a volatile argument a second time could be noticed.
            if is_long && !shifts(function) && !function.expressions().iter().any(is_volatile) {
                repeating.push(function.clone());
            }
        }
        Ok(repeating)
    }
}

impl Operation for Window {
    const NAME: &str = "Window";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let reservation = MemoryConsumer::new(Self::NAME).register(context.memory_pool());
        let held = Arc::new(Mutex::new(Held {
            reservation,
            batches: VecDeque::new(),
            answered: 0,
            repeating: self.repeating_functions()?,
            widest_answer: 0,
            answer_bytes: self.functions().len() * size_of::<i64>()
                + if self.answers_row_by_row() { size_of::<ScalarValue>() } else { 0 },
        }));
        let (input, holder) = (inputs[0].clone(), held.clone());
        let rows = input
            .execute(0, context.clone())?
            .map(move |batch| holder.lock().take_in(batch?))
            .boxed();
        let pieces = match self.0.downcast_ref::<WindowAggExec>() {
            Some(whole) => whole_partitions(rows, whole.window_expr()[0].partition_by().to_vec())
                .map_ok(|batches| stream::iter(batches.into_iter().map(Ok)).boxed())
                .boxed(),
            None => stream::once(async { Ok(rows) }).boxed(),
        };
        let window = if self.answers_row_by_row() { stoppable(&self.0)? } else { self.0.clone() };
        let compute = move |piece: Result<Batches>| {
            let given = Given::once(piece?).in_place_of(&input, Vec::new());
            with_like_inputs(&window, vec![given])?.execute(0, context.clone())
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
    repeating: Vec<Arc<dyn WindowExpr>>,
    widest_answer: usize,
    /// What any row's answers take while they are being made.
    answer_bytes: usize,
}

impl Held {
    fn take_in(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        // The window joins its batches into one, which is a second copy.
        let bytes = 2 * batch
            .columns()
            .iter()
            .map(|column| understudy_values::held_bytes(column))
            .sum::<usize>();
        self.reservation.try_grow(bytes)?;
        self.batches.push_back((batch.num_rows(), bytes));
        let arguments = self.repeating.iter().map(|function| function.evaluate_args(&batch));
        let widest =
            arguments.collect::<Result<Vec<_>>>()?.iter().flatten().map(widest_value).sum();
        self.widest_answer = self.widest_answer.max(widest);
        let unanswered = self.batches.iter().map(|(rows, _)| rows).sum::<usize>() - self.answered;
        understudy_values::reserve((self.widest_answer + self.answer_bytes) * unanswered)?;
        Ok(batch)
    }

    fn let_go(&mut self, rows: usize) {
        self.answered += rows;
        while let Some((rows, bytes)) =
            self.batches.pop_front_if(|(rows, _)| *rows <= self.answered)
        {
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
            if count >= scaled(ROWS_AT_A_TIME)
                && let Some(cut @ 1..) = start_of_last_partition(&batch, &keys)?
            {
                piece.push(batch.slice(0, cut));
                return Ok(Some((
                    piece,
                    (rows, keys, Some(batch.slice(cut, batch.num_rows() - cut))),
                )));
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

impl fmt::Display for Window {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
