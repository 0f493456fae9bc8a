//! Keeping a subplan's rows where they were computed, and reading them again.
//!
//! Each task of the subplan keeps its rows as one [`Partition`], in memory while they are few and
//! then in a spill file, until the attempt ends. A partition is assigned to a slice that its worker
//! serves, and is read by whichever task has that slice. So a scan of materialized rows is routed,
//! hedged and exchanged as a scan of a table is, and knows nothing of exchanges. Its task is
//! normally on the worker that has the rows, and otherwise fetches them from there.
//!
//! A partition has one copy. If it is lost, the query starts again and computes all of them anew.
//! If that keeps happening, the rows are [deposited](understudy_dispatch::Deposit) at the gateway
//! instead.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, BinaryArray, RecordBatch};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{DataFusionError, Result, internal_err};
use datafusion::execution::TaskContext;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use understudy_dispatch::{
    Batches, Deposit, Failure, FromGateway, Node, Request, Spool, Spooled, TaskHandle, ToGateway,
    decode_batches,
};
use understudy_host::codec;
use understudy_placement::{SliceId, WorkerId};

use crate::environment::provided;
use crate::physical::shipping::codec::garbled;
use crate::physical::{Fragment, Operation, Plan, RunningTask, relabel};

/// A partition keeps at most this fraction of a node's memory for queries. What it keeps cannot be
/// spilled later, when the rest of the query may need the room.
const MEMORY_SHARE: usize = 64;

/// Each task that reads a deposit has a page of it in the gateway's memory.
const MAX_DEPOSIT_READERS: usize = 256;

/// The rows that one task kept.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Partition {
    pub worker: WorkerId,
    /// What the worker keeps them under.
    pub number: u64,
    /// The task that reads this slice reads these rows.
    pub slice: SliceId,
    pub rows: usize,
}

impl Partition {
    /// Those that a batch from [`Materialize`] lists.
    pub fn listed_in(batch: &RecordBatch) -> Result<Vec<Partition>> {
        let encoded = batch.column(0).as_binary::<i32>().iter().flatten();
        encoded.map(|encoded| codec::decode(encoded).map_err(garbled)).collect()
    }

    async fn read(self, running: Arc<RunningTask>, columns: Vec<usize>) -> Result<Batches> {
        let lost = move || Failure::MaterializationLost(self.worker);
        let reading = async move {
            if self.worker == running.worker.id() {
                return running.materialized(self.number).ok_or_else(lost)?.read(columns);
            }
            let (rows, pool) = (
                TaskHandle { query: running.caller.query, number: self.number },
                running.task.pool,
            );
            let request = |handle| Request::ReadMaterialized { handle, rows, columns, pool };
            Ok(running.caller.open(self.worker, request).await?.into_pages())
        };
        // If their file cannot be read, the reader's replacement would only fail on it again.
        let attribute = move |error: DataFusionError| match Failure::from(error) {
            Failure::Lost(_) | Failure::CannotSpill(..) => lost().into(),
            other => other.into(),
        };
        Ok(reading.try_flatten_stream().map_err(attribute).boxed())
    }
}

/// Keeps its input's rows on the task's worker, and gives one row that describes their
/// [`Partition`], or none if there were no rows.
#[derive(Debug)]
pub struct Materialize;

impl Materialize {
    pub fn over(input: Plan) -> Plan {
        let schema = Schema::new(vec![Field::new("partition", DataType::Binary, false)]);
        Materialize.plan(Arc::new(schema), vec![input])
    }

    /// Keeps rows on this node, gateway or worker.
    pub async fn hold(node: &Node, batches: Batches) -> Result<Spooled> {
        Materialize::hold_within(node, batches, node.settings.memory_bytes).await
    }

    async fn hold_within(node: &Node, batches: Batches, memory_bytes: usize) -> Result<Spooled> {
        Spool::new(node.runtime()).hold(batches, memory_bytes / MEMORY_SHARE).await
    }
}

impl Operation for Materialize {
    const NAME: &str = "Materialize";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let running = provided::<RunningTask>(&context)?;
        let batches = inputs[0].execute(0, context)?.boxed();
        let kept = async move {
            let spooled =
                Materialize::hold_within(&running.caller.node, batches, running.memory_bytes())
                    .await?;
            if spooled.rows == 0 {
                return Ok(RecordBatch::new_empty(schema));
            }
            let (worker, rows) = (running.worker.id(), spooled.rows);
            let partition = Partition {
                worker,
                rows,
                slice: slice_of(&running),
                number: running.keep_materialized(spooled),
            };
            let encoded = BinaryArray::from_iter_values([codec::encode(&partition)]);
            Ok(RecordBatch::try_new(schema, vec![Arc::new(encoded)])?)
        };
        Ok(kept.into_stream().boxed())
    }
}

/// A slice whose next reader will probably run on the task's worker.
fn slice_of(running: &RunningTask) -> SliceId {
    let (layout, me) = (running.caller.node.council.map().layout.clone(), running.worker.id());
    let own = || layout.slices_on(me).min_by_key(|slice| slice.primary != me).map(|slice| slice.id);
    running
        .task
        .slices
        .first()
        .map(|&(slice, _)| slice)
        .or_else(own)
        .expect("every worker has a slice")
}

impl fmt::Display for Materialize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

/// Where materialized rows are.
#[derive(Clone, Serialize, Deserialize)]
pub enum Location {
    Workers(Vec<Partition>),
    Deposited(Deposited),
    /// The subplan ended there, as a `LIMIT` does. No plan that reads these is sent to a worker.
    #[serde(skip)]
    Gateway(Arc<Spooled>),
}

/// Rows at the gateway, which tasks on workers fetch from there.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deposited {
    number: u64,
    pages: usize,
    /// The pages are dealt out in turn to the tasks that read these.
    slices: Vec<SliceId>,
    #[serde(skip)]
    _kept: Option<Arc<Deposit>>,
}

impl Location {
    /// Deposits all the rows that `source` gives, and counts them. They are kept for as long as the
    /// result or a clone of it is.
    pub async fn deposit(node: &Node, rows: Batches, source: &Fragment) -> Result<(Self, usize)> {
        let pool = &node.runtime().memory_pool;
        let kept = node.deposits.keep(node.host.random(), &node.spills, pool, rows).await?;
        let (number, pages, rows) = (kept.number, kept.pages(), kept.rows);
        if pages == 0 {
            return Ok((Location::Workers(Vec::new()), 0));
        }
        // Slices that the query has needed anyway, so that it is not refused for another's outage.
        let layout = node.council.map().layout.clone();
        let mut slices = Vec::from_iter(source.slices_beneath(&layout));
        if slices.is_empty() {
            slices.extend(layout.slices().iter().map(|slice| slice.id));
        }
        let stride = slices.len().div_ceil(pages.min(MAX_DEPOSIT_READERS));
        let slices = slices.into_iter().step_by(stride).collect();
        Ok((Location::Deposited(Deposited { number, pages, slices, _kept: Some(kept) }), rows))
    }
}

impl Deposited {
    /// The rows that fall to the task's slices.
    fn read(&self, running: Arc<RunningTask>) -> Batches {
        let is_own = |nth: &usize| running.task.slices.iter().any(|it| it.0 == self.slices[*nth]);
        let own = Vec::from_iter((0..self.slices.len()).filter(is_own));
        let (number, pages, readers) = (self.number, self.pages, self.slices.len());
        let fetch = move |page| {
            let caller = running.caller.clone();
            async move {
                let answer = caller.ask_gateway(&ToGateway::ReadDeposit { number, page }).await;
                let FromGateway::Deposited(encoded) = answer else {
                    return internal_err!("the gateway has answered another question");
                };
                Ok(stream::iter(decode_batches(&encoded?)?).map(Ok))
            }
        };
        let pages = own.into_iter().flat_map(move |first| (first..pages).step_by(readers));
        stream::iter(pages).then(fetch).try_flatten().boxed()
    }
}

/// Some columns of materialized rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct MaterializedScan {
    /// Which of the query's materializations, from one. Zero for the rows of an exchange.
    pub number: usize,
    pub location: Location,
    pub columns: Vec<usize>,
}

impl MaterializedScan {
    /// The slices that its fragment must visit. With none, it runs at the gateway.
    pub fn slices(&self) -> impl Iterator<Item = SliceId> {
        let slices = match &self.location {
            Location::Workers(partitions) => partitions.iter().map(|it| it.slice).collect(),
            Location::Deposited(deposited) => deposited.slices.clone(),
            Location::Gateway(_) => Vec::new(),
        };
        slices.into_iter()
    }
}

impl Operation for MaterializedScan {
    const NAME: &str = "MaterializedScan";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let columns = self.columns.clone();
        let batches = match &self.location {
            Location::Gateway(spooled) => spooled.clone().read(columns)?,
            Location::Deposited(deposited) => {
                let batches = deposited.read(provided::<RunningTask>(&context)?);
                batches.map(move |batch| Ok(batch?.project(&columns)?)).boxed()
            }
            Location::Workers(partitions) if partitions.is_empty() => stream::empty().boxed(),
            Location::Workers(partitions) => {
                let running = provided::<RunningTask>(&context)?;
                let is_own = |partition: &Partition| {
                    running.task.slices.iter().any(|(slice, _)| *slice == partition.slice)
                };
                let own: Vec<_> = partitions.iter().copied().filter(is_own).collect();
                let read =
                    move |partition: Partition| partition.read(running.clone(), columns.clone());
                stream::iter(own).then(read).try_flatten().boxed()
            }
        };
        Ok(batches.map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for MaterializedScan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Scan materialization {}", self.number)
    }
}

impl fmt::Debug for MaterializedScan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
