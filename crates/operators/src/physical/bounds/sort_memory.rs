//! Sizes the batches of DataFusion's sorts and groupings by bytes.
//!
//! A sort that has spilled holds several batches of each run that it merges, and takes as many runs
//! as the pool allows. With wide rows that left nothing for the operators above it, or for the same
//! sort in the worker's other tasks.
//!
//! A sort with a limit keeps its best rows in a heap, which cannot spill. In a frugal attempt it
//! therefore sorts all its rows, and the limit is applied afterwards.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, stream};
use understudy_dispatch::{Batches, copy_rows, is_frugal};
use understudy_host::miniature::scaled;
use understudy_values::held_bytes;

use super::kept_values::{array_keys, limit_kept_values};
use crate::environment::{Environment, provided};
use crate::physical::packed_sort::sorted;
use crate::physical::{Given, Operation, Plan, with_like_inputs};

/// A batch takes at most this part of the pool. A merge holds about four for each run.
pub(crate) const BATCH_SHARE: usize = 512;
const MIN_BATCH_ROWS: usize = 32;
/// A group may be far wider than its rows, since its accumulators take room of their own.
const MIN_GROUP_BYTES: usize = 256;
/// With a greater limit, it is quicker to sort all the rows than to keep a heap of the best.
const MAX_HEAP_ROWS: usize = 10_000;

/// For a plan that is about to be run.
pub(crate) fn with_sized_batches(plan: &Plan) -> Result<Plan> {
    let mut inputs =
        plan.children().into_iter().map(with_sized_batches).collect::<Result<Vec<_>>>()?;
    if plan.is::<SortExec>() && inputs[0].properties().partitioning.partition_count() == 1 {
        let sort = limit_kept_values(plan, &mut inputs)?;
        return Ok(SizedSort(sort).in_place_of(plan, inputs));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

/// Judges the width of the rows by the first batch.
#[derive(Debug)]
struct SizedSort(Plan);

impl Operation for SizedSort {
    const NAME: &str = "SizedSort";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (input, limit, order) = (inputs[0].clone(), self.0.fetch(), self.sort().expr().clone());
        // Rows that are in order already pass straight through DataFusion's sort.
        if is_frugal()
            || limit.is_some_and(|limit| limit <= scaled(MAX_HEAP_ROWS))
            || input.properties().output_ordering().is_some()
            || order.iter().any(|key| is_volatile(&key.expr))
        {
            return self.by_datafusion(input, context);
        }
        sorted(input, order, limit, context, move |input, context| {
            self.by_datafusion(input, context)
        })
    }
}

impl SizedSort {
    fn sort(&self) -> &SortExec {
        self.0.downcast_ref().expect("it stands for a sort")
    }

    fn by_datafusion(self: Arc<Self>, input: Plan, context: Arc<TaskContext>) -> Result<Batches> {
        let limit = self.0.fetch();
        if limit.is_some() && !is_frugal() {
            return Ok(with_like_inputs(&self.0, vec![input])?.execute(0, context)?.boxed());
        }
        in_sized_batches(input, MIN_BATCH_ROWS, 1, context, move |given, context| {
            let unlimited: Plan = Arc::new(self.sort().with_fetch(None));
            GlobalLimitExec::new(with_like_inputs(&unlimited, vec![given])?, 0, limit)
                .execute(0, context)
        })
    }
}

/// Runs a node. A grouping that spills merges its runs as a sort does, so in a frugal attempt its
/// batches are sized too. Otherwise a few batches of wide keys would be more than it may hold.
///
/// One by arrays is sized in every attempt. It encodes each merged batch in one step, and that
/// takes several times the memory that it has asked for.
pub(crate) fn run_within_share(plan: &Plan, context: Arc<TaskContext>) -> Result<Batches> {
    let grouping = plan.downcast_ref::<AggregateExec>().filter(|it| {
        !it.group_expr().is_empty() && it.input().properties().partitioning.partition_count() == 1
    });
    let is_frugal = is_frugal();
    let (input, min_rows) = match grouping {
        Some(grouping) if !array_keys(grouping).is_empty() => (grouping.input().clone(), 1),
        Some(grouping) if is_frugal => (grouping.input().clone(), MIN_BATCH_ROWS),
        _ => return Ok(plan.execute(0, context)?.boxed()),
    };
    let (plan, min_row_bytes) = (plan.clone(), if is_frugal { MIN_GROUP_BYTES } else { 1 });
    in_sized_batches(input, min_rows, min_row_bytes, context, move |given, context| {
        with_like_inputs(&plan, vec![given])?.execute(0, context)
    })
}

/// Gives `run` the rows of `input`, and a context, with batches of a size that suits their width.
fn in_sized_batches(
    input: Plan,
    min_rows: usize,
    min_row_bytes: usize,
    context: Arc<TaskContext>,
    run: impl FnOnce(Plan, Arc<TaskContext>) -> Result<SendableRecordBatchStream> + Send + 'static,
) -> Result<Batches> {
    let environment = provided::<Environment>(&context)?;
    let batch_bytes = environment.memory_bytes() / BATCH_SHARE;
    let rows = input.execute(0, context.clone())?;
    let mut rows = rows.try_filter(|batch| std::future::ready(batch.num_rows() > 0)).fuse();
    let running = async move {
        let first = rows.try_next().await?;
        let row_bytes = first.as_ref().map_or(0, |batch| {
            batch.columns().iter().map(|it| held_bytes(it)).sum::<usize>() / batch.num_rows()
        });
        let mut config = context.session_config().clone();
        let batch_rows =
            (batch_bytes / row_bytes.max(min_row_bytes)).max(min_rows).min(config.batch_size());
        // Below this a sort joins its batches into one, and so undoes the cutting.
        let joined_bytes = &mut config.options_mut().execution.sort_in_place_threshold_bytes;
        *joined_bytes = (2 * batch_bytes).min(*joined_bytes);
        let rows = stream::iter(first.map(Ok)).chain(rows);
        let pieces = rows.map_ok(move |batch| cut(batch, batch_rows)).try_flatten().boxed();
        let given = Given::once(pieces).in_place_of(&input, Vec::new());
        run(given, environment.context(config.with_batch_size(batch_rows)))
    };
    Ok(stream::once(running).try_flatten().boxed())
}

/// Pieces of at most `rows` that share no buffer. The sort would cut a larger batch itself, and
/// charge each piece for all the texts of the whole.
pub(crate) fn cut(batch: RecordBatch, rows: usize) -> Batches {
    let count = batch.num_rows();
    if count <= rows || batch.num_columns() == 0 {
        return stream::iter([Ok(batch)]).boxed();
    }
    let piece = move |start: usize| {
        let positions = UInt32Array::from_iter_values(start as u32..count.min(start + rows) as u32);
        copy_rows(&batch, &positions)
    };
    stream::iter((0..count).step_by(rows).map(piece)).boxed()
}

impl fmt::Display for SizedSort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
