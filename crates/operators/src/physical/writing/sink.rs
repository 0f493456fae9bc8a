//! Writing a query's rows to a table, from the node that produced them.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayBuilder, ArrayRef, AsArray, BinaryViewBuilder, RecordBatch, UInt64Array,
};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::future::poll_fn;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, Failure, PriorityPool, in_safe_batches};
use understudy_host::miniature::scaled;
use understudy_placement::{Hashing, NodeId};
use understudy_rows::{ColumnType, TableShape};
use understudy_transaction::{BulkAction, BulkGrant, BulkWriter};

use super::bad_row::Computation;
use crate::environment::{Environment, provided};
use crate::physical::joins::ranged_join::with_ranged_joins;
use crate::physical::joins::spilled_join::with_spilled_joins;
use crate::physical::{Operation, Plan, Restarts, RunningTask};
use crate::row_functions::row_ids;

/// A task that writes more than this goes on in the bulk pool.
const SMALL_WRITE_ROWS: usize = 4096;
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// A small share, because the slice holds each row several times over while it sorts, encodes and
/// looks for it.
const BUFFER_SHARE: usize = 16;

/// One thing to do with each row of a writing query. Most statements have one; `MERGE` has several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub action: BulkAction,
    /// The query's columns that make the row to write, or for a delete its key.
    pub columns: Vec<usize>,
    /// A boolean column of the query: rows for which it is not true are left out.
    pub when: Option<usize>,
}

impl Output {
    /// The query's column that gives the value at a position of the table.
    pub fn column_for(&self, table: &TableShape, position: usize) -> Option<usize> {
        let at = match self.action {
            BulkAction::Delete => table.key.iter().position(|&part| part == position)?,
            BulkAction::Insert | BulkAction::Replace => position,
        };
        self.columns.get(at).copied()
    }
}

/// Gives one row: how many it wrote. A task with a sink may run again only once its rows have been
/// undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sink {
    pub grant: BulkGrant,
    pub outputs: Vec<Output>,
    /// Set once an attempt has run out of memory.
    pub spills_joins: bool,
    /// The position of the table's row id, if each task is to choose ids that place its rows in its
    /// own slices. A lost task can then be undone alone, although the ids are random.
    pub local_row_ids: Option<usize>,
    /// At the gateway, and only if each task writes to no slices but those that it reads.
    #[serde(skip)]
    pub restarts: Option<Restarts>,
}

/// When a context provides this, its sink writes under it, in place of the grant in its plan.
pub struct RenewedGrant(pub BulkGrant);

impl Sink {
    pub fn over(self, input: Plan) -> Plan {
        self.plan(
            Arc::new(Schema::new(vec![Field::new("written", DataType::UInt64, false)])),
            vec![input],
        )
    }

    /// The query's columns that hold the key, unless that is a row id or other bytes, which would
    /// tell nobody anything.
    fn naming_columns(&self) -> Vec<usize> {
        let table = &self.grant.table;
        let column = |&position: &usize| {
            let is_readable = table.columns[position].column_type != ColumnType::Bytes;
            self.outputs.last().filter(|_| is_readable)?.column_for(table, position)
        };
        table.key.iter().map(column).collect::<Option<_>>().unwrap_or_default()
    }
}

impl Operation for Sink {
    const NAME: &str = "Sink";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let node = provided::<Environment>(&context)?.node.clone();
        let in_pieces = if self.spills_joins { with_spilled_joins } else { with_ranged_joins };
        let (computation, input) = Computation::split(in_pieces(inputs[0].clone())?);
        let key = self.naming_columns();
        let batches = input.execute(0, context.clone())?.fuse().boxed();
        let written = async move {
            // With less memory the rows go in smaller batches, which is slower but as right.
            let reservation = MemoryConsumer::new(Self::NAME).register(context.memory_pool());
            let mut buffer_bytes =
                MAX_BUFFERED_BYTES.min(node.settings.memory_bytes / BUFFER_SHARE);
            // A statement that has been stopped is refused even nothing.
            while buffer_bytes > 0 && reservation.try_grow(buffer_bytes).is_err() {
                buffer_bytes /= 2;
            }
            let renewed = context.session_config().get_extension::<RenewedGrant>();
            let grant = renewed.map_or_else(|| self.grant.clone(), |renewed| renewed.0.clone());
            let writer = match provided::<RunningTask>(&context) {
                Ok(task) => task.worker.bulk_writer(grant, buffer_bytes),
                Err(_) => {
                    BulkWriter::new(node.host.clone(), node.council.clone(), grant, buffer_bytes)
                }
            };
            let task = provided::<RunningTask>(&context).ok();
            let mut run = SinkRun {
                sink: self,
                task,
                batches,
                computation,
                key,
                writer,
                node: node.host.node,
            };
            let written = if run.write_rows(scaled(SMALL_WRITE_ROWS)).await? {
                run.finish().await?
            } else {
                let (host, mut rest) = (node.host.clone(), run.finish().boxed());
                let making_way = poll_fn(move |context| {
                    host.make_way();
                    rest.poll_unpin(context)
                });
                node.pools.run(PriorityPool::Bulk, making_way).await?
            };
            Ok(RecordBatch::try_new(schema, vec![Arc::new(UInt64Array::from(vec![written]))])?)
        };
        Ok(written.into_stream().boxed())
    }
}

/// A sink at work.
struct SinkRun {
    sink: Arc<Sink>,
    /// Absent at the gateway.
    task: Option<Arc<RunningTask>>,
    batches: Batches,
    computation: Computation,
    key: Vec<usize>,
    writer: BulkWriter,
    node: NodeId,
}

impl SinkRun {
    /// Takes in about so many rows, and says whether there were no more.
    async fn write_rows(&mut self, mut rows_left: usize) -> Result<bool> {
        while rows_left > 0 {
            let Some(batch) = self.batches.try_next().await? else { return Ok(true) };
            rows_left = rows_left.saturating_sub(batch.num_rows());
            let mut computed =
                in_safe_batches(stream::iter([self.computation.run(&batch, &self.key)]).boxed());
            while let Some(batch) = computed.try_next().await? {
                for output in &self.sink.outputs {
                    let mut rows = batch.project(&output.columns)?;
                    if let Some(when) = output.when {
                        rows = filter_record_batch(&rows, batch.column(when).as_boolean())?;
                    }
                    if let Some((position, task)) = self.sink.local_row_ids.zip(self.task.as_ref())
                    {
                        let (schema, mut columns, count) = rows.into_parts();
                        columns[position] =
                            local_row_ids(task, &self.sink.grant.table, count).await?;
                        rows = RecordBatch::try_new(schema, columns)?;
                    }
                    let written = self.writer.write(output.action, rows).await;
                    written.map_err(|error| Failure::writing(self.node, error))?;
                }
            }
        }
        Ok(false)
    }

    async fn finish(mut self) -> Result<u64, Failure> {
        self.write_rows(usize::MAX).await?;
        self.writer.finish().await.map_err(|error| Failure::writing(self.node, error))
    }
}

/// Draws ids until `count` of them lie in the task's slices. That costs a hash for each row and
/// each slice of the system, so it is done only for a statement that keeps losing workers.
async fn local_row_ids(
    running: &RunningTask,
    table: &TableShape,
    count: usize,
) -> Result<ArrayRef> {
    const DRAWN_AT_ONCE: usize = 4096;
    let (layout, own) = (running.caller.node.council.map().layout.clone(), &running.task.slices);
    assert!(!own.is_empty(), "a task that writes in place has slices");
    let mut ids = BinaryViewBuilder::with_capacity(count);
    while ids.len() < count {
        let drawn = [row_ids(DRAWN_AT_ONCE)];
        let buckets = layout.buckets_of(Hashing::of(table), &drawn).map_err(Failure::internal)?;
        let slices = buckets.into_iter().map(|bucket| layout.slice_for(bucket));
        let local = std::iter::zip(drawn[0].as_binary_view(), slices)
            .filter(|(_, slice)| own.iter().any(|(own, _)| own == slice));
        ids.extend(local.map(|(id, _)| id).take(count - ids.len()));
        tokio::task::yield_now().await;
    }
    Ok(Arc::new(ids.finish()))
}

impl fmt::Display for Sink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Write to {}", self.grant.table.id)
    }
}
