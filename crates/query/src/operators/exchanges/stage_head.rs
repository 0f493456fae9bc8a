//! The top of each stage of `datafusion-distributed`, which makes its shuffles follow the storage
//! hash.
//!
//! The library partitions rows by DataFusion's hash, while stored rows are placed by ours. If the
//! two were joined as they are, most matches would be silently lost. So the head adds a column of
//! *tokens*, and the library hashes only that. A task's token is some number that DataFusion's hash
//! sends to it.

use std::fmt;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::metrics::Time;
use datafusion::physical_plan::repartition::BatchPartitioner;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use understudy_placement::{Bucket, Hashing, Layout};

use crate::batches::Batches;
use crate::failure::Failure;
use crate::node::{Node, provided};
use crate::operators::{Expression, Operation, Plan, RunningTask, for_this_worker};
use crate::pools::panicked;
use crate::transport::FragmentId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StageHead {
    pub fragment: FragmentId,
    /// Whether its input is not the fragment, but a projection of it that adds columns to hash.
    pub computes_keys: bool,
    /// For a shuffle: the input's columns that are hashed, how, and where each bucket goes.
    pub shuffle: Option<(Vec<usize>, Hashing, Routes)>,
}

/// Ranges of buckets, each by its first, and the token of the task that takes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Routes(Vec<(Bucket, u32)>);

impl Routes {
    /// `ranges` are in order from bucket zero, and name tasks by their number.
    pub fn new(tasks: usize, ranges: impl IntoIterator<Item = (Bucket, usize)>) -> Result<Routes> {
        let tokens = tokens(tasks)?;
        let mut routes: Vec<_> =
            ranges.into_iter().map(|(first, task)| (first, tokens[task])).collect();
        routes.dedup_by_key(|(_, token)| *token);
        assert!(routes.is_sorted() && routes[0].0 == Bucket(0));
        Ok(Routes(routes))
    }

    fn token_for(&self, bucket: Bucket) -> u32 {
        self.0[self.0.partition_point(|&(first, _)| first <= bucket) - 1].1
    }
}

/// Tries numbers on DataFusion's own partitioner, so nothing here depends on how that hashes.
fn tokens(tasks: usize) -> Result<Vec<u32>> {
    let column: Expression = Arc::new(Column::new(StageHead::TOKEN, 0));
    let mut partitioner = BatchPartitioner::new_hash_partitioner(vec![column], tasks, Time::new())?;
    let mut tokens = vec![None; tasks];
    let mut untried = 0..;
    loop {
        let numbers: ArrayRef =
            Arc::new(UInt32Array::from_iter_values(untried.by_ref().take(8 * tasks)));
        partitioner.partition(
            RecordBatch::try_from_iter([(StageHead::TOKEN, numbers)])?,
            |task, numbers| {
                tokens[task].get_or_insert(numbers.column(0).as_primitive::<UInt32Type>().value(0));
                Ok(())
            },
        )?;
        if let Some(tokens) = tokens.iter().copied().collect() {
            return Ok(tokens);
        }
    }
}

impl StageHead {
    pub const TOKEN: &str = "token";

    /// The first `width` columns of `input`, and after them the token if there is one.
    pub fn over(self, input: Plan, width: usize) -> Plan {
        let token = self
            .shuffle
            .as_ref()
            .map(|_| Arc::new(Field::new(Self::TOKEN, DataType::UInt32, false)));
        let fields: Vec<_> =
            input.schema().fields()[..width].iter().cloned().chain(token).collect();
        self.plan(Arc::new(Schema::new(fields)), vec![input])
    }

    fn label(
        &self,
        batch: RecordBatch,
        schema: &SchemaRef,
        layout: &Layout,
    ) -> Result<RecordBatch> {
        let Some((keys, hashing, routes)) = &self.shuffle else { return Ok(batch) };
        let keys: Vec<_> = keys.iter().map(|&key| batch.column(key).clone()).collect();
        let buckets = layout.buckets_of(*hashing, &keys).map_err(Failure::internal)?;
        let tokens = UInt32Array::from_iter_values(
            buckets.into_iter().map(|bucket| routes.token_for(bucket)),
        );
        let mut columns = batch.columns()[..schema.fields().len() - 1].to_vec();
        columns.push(Arc::new(tokens));
        Ok(RecordBatch::try_new(schema.clone(), columns)?)
    }
}

impl Operation for StageHead {
    const NAME: &str = "StageHead";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let running = provided::<RunningTask>(&context)?;
        // Only the shuffle above this makes smaller batches.
        let node = provided::<Node>(&context)?;
        let batch_rows = node.state().config().batch_size();
        let context = node.context(context.session_config().clone().with_batch_size(batch_rows));
        // The shuffle keeps its plan until its last reader has finished. A copy that only this
        // stream holds frees its hash tables at once.
        let plan = reset_plan_states(inputs[0].clone())?;
        // The keys of a shuffle may have been computed by a node that was put above the fragment.
        let shown = if self.computes_keys { plan.children()[0] } else { &plan };
        let batches = for_this_worker(&plan, Some(shown), &running)?.execute(0, context)?;
        #[cfg(test)]
        let batches = rationed(batches.boxed(), node.settings.rows_allowed.clone());
        let layout = node.council.map().layout.clone();
        let labelled = batches.map(move |batch| self.label(batch?, &schema, &layout));
        // A broadcast reads this in a task that nobody joins, and would take a panic for the end.
        let caught = AssertUnwindSafe(labelled).catch_unwind();
        let mut batches = Some(caught.map(|it| it.unwrap_or_else(|it| Err(panicked(&*it).into()))));
        let mut closed = running.closed().boxed();
        Ok(futures::stream::poll_fn(move |context| match &mut batches {
            None => None.into(),
            Some(open) => match closed.poll_unpin(context) {
                std::task::Poll::Pending => open.poll_next_unpin(context),
                std::task::Poll::Ready(failure) => {
                    batches = None;
                    Some(Err(failure.into())).into()
                }
            },
        })
        .boxed())
    }
}

impl fmt::Display for StageHead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Stage of fragment {}", self.fragment)
    }
}

/// Takes a permit for each row.
#[cfg(test)]
fn rationed(batches: Batches, allowed: Arc<tokio::sync::Semaphore>) -> Batches {
    let pay = move |batch: Result<RecordBatch>| {
        let rows = batch.as_ref().map_or(0, RecordBatch::num_rows);
        let permits = allowed.clone().acquire_many_owned(rows as u32);
        permits.map(|permits| permits.expect("it is never closed").forget()).map(|()| batch)
    };
    batches.then(pay).boxed()
}
