//! The tasks of `datafusion-distributed`'s stages, from their installation until they are closed.
//!
//! The library's own registry of tasks is not used. It builds a whole session for each, gives up on
//! a plan that is ten seconds late, and forgets one that has waited ten minutes to be read. None of
//! that suits a busy system or a long query.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion_distributed::{DistributedExt, DistributedTaskContext};
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use understudy_placement::WorkerId;

use super::Server;
use crate::batches::Batches;
use crate::dispatch::{Caller, Channels, Producers, spool_stream};
use crate::failure::Failure;
use crate::operators::{Codec, Plan, RenewedGrant, RunningTask};
use crate::pools::PriorityPool;
use crate::spool::Spooled;
use crate::transport::{
    Answer, FromGateway, Replace, Reply, StagePlan, StageTask, Task, TaskHandle, TaskLocation,
    ToGateway,
};

/// A shuffle fills a batch for each reader before it sends it. About this many rows wait in all.
const ROWS_BEING_BATCHED: usize = 128 << 10;
/// The rows may be wide, and a batch is also the unit in which each reader's queue and pages fill.
const FRUGALLY_BATCHED: usize = 1 << 10;
const MIN_BATCH_ROWS: usize = 256;

/// One worker's installed tasks.
#[derive(Default)]
pub(super) struct Stages(Mutex<HashMap<StageTask, Arc<Installed>>>);

struct Installed {
    pool: PriorityPool,
    page_bytes: usize,
    /// The first reader to ask for a partition starts the task.
    partitions: Shared<BoxFuture<'static, Result<Arc<[Partition]>, Failure>>>,
}

/// A task's rows for one reader.
enum Partition {
    /// They can be read once.
    Pipelined(Mutex<Option<Batches>>),
    Spooled(Arc<Spooled>),
}

impl Installed {
    async fn read(self: Arc<Self>, partition: usize) -> Result<Batches, Failure> {
        let batches = match self.partitions.clone().await?.get(partition) {
            Some(Partition::Pipelined(batches)) => batches.lock().take(),
            Some(Partition::Spooled(spooled)) => Some(spooled.clone().read_all()?),
            None => None,
        };
        batches.ok_or_else(|| Failure::internal("a partition is missing, or was read twice"))
    }
}

impl Server {
    pub(super) fn install(
        self: &Arc<Self>,
        handle: TaskHandle,
        task: Task,
        key: StageTask,
        plan: StagePlan,
    ) -> Answer {
        let broadcasts = self.node.broadcast_cache.get_all(&plan.broadcasts)?;
        let (pool, page_bytes, spools) = (task.pool, plan.page_bytes, plan.spools);
        let running = self.running(task, broadcasts, self.registry.hold(handle));
        let closed = running.closed();
        let partitions = self.clone().start_stage(running, key, plan).boxed().shared();
        let installed = Arc::new(Installed { pool, page_bytes, partitions });
        self.stages.0.lock().insert(key, installed.clone());

        let server = self.clone();
        self.node.host.spawn(async move {
            closed.await;
            // The task may have been installed here again, as its own replacement.
            server.stages.0.lock().retain(|_, other| !Arc::ptr_eq(other, &installed));
            if spools {
                // Removing its files must not hold up commits.
                let removing = async move { drop(installed) };
                _ = server.node.pools.run(pool, removing.map(Ok)).await;
            }
        });
        Ok(Reply::Done)
    }

    pub(super) fn open(
        &self,
        handle: TaskHandle,
        key: StageTask,
        partition: usize,
    ) -> BoxFuture<'static, Answer> {
        let installed = match self.installed(key) {
            Ok(installed) => installed,
            Err(lost) => return futures::future::err(lost).boxed(),
        };
        let (pool, page_bytes) = (installed.pool, installed.page_bytes);
        let batches = installed.read(partition).err_into().try_flatten_stream().boxed();
        self.start(self.registry.hold(handle), key.stage, pool, page_bytes, batches)
    }

    /// A task that is missing has been closed, or was given to an earlier run of this process.
    fn installed(&self, key: StageTask) -> Result<Arc<Installed>, Failure> {
        self.stages.0.lock().get(&key).cloned().ok_or(Failure::Lost(self.worker.id()))
    }

    async fn start_stage(
        self: Arc<Self>,
        running: Arc<RunningTask>,
        key: StageTask,
        StagePlan { encoded, tasks, spools, grant, .. }: StagePlan,
    ) -> Result<Arc<[Partition]>, Failure> {
        let (node, pool) = (self.node.clone(), running.task.pool);
        let plan = Codec::read_stage(&encoded, node.functions())?;
        let count = plan.output_partitioning().partition_count();
        let inputs = Arc::new(Inputs { server: self, caller: running.caller.clone() });
        let waiting =
            if running.caller.query.is_frugal { FRUGALLY_BATCHED } else { ROWS_BEING_BATCHED };
        let batch_rows =
            (waiting / count).clamp(MIN_BATCH_ROWS, node.state().config().batch_size());
        let mut config = node
            .config()
            .with_batch_size(batch_rows)
            .with_distributed_channel_resolver(Channels::new(node.clone(), inputs, spools))
            .with_extension(running)
            .with_extension(Arc::new(DistributedTaskContext {
                task_index: key.number,
                task_count: tasks,
            }));
        if let Some(grant) = grant {
            config.set_extension(Arc::new(RenewedGrant(grant)));
        }
        let context = node.context(config);
        let streams = (0..count).map(|partition| plan.execute(partition, context.clone()));
        let streams = streams.collect::<Result<Vec<_>, _>>()?.into_iter().map(StreamExt::boxed);
        if !spools {
            return Ok(streams.map(|rows| Partition::Pipelined(Some(rows).into())).collect());
        }
        // It runs on by itself, so that the loss of a reader does not interrupt it.
        let pools = node.pools.clone();
        let spooling = async move {
            let spooled = try_join_all(streams.map(|rows| spool_stream(&node, rows))).await?;
            Ok(spooled.into_iter().map(Partition::Spooled).collect())
        };
        pools.run(pool, spooling).await
    }
}

/// The tasks that one task reads.
struct Inputs {
    server: Arc<Server>,
    caller: Caller,
}

impl Producers for Inputs {
    fn install(self: Arc<Self>, _: StageTask, _: Plan) -> BoxFuture<'static, ()> {
        unreachable!("only a gateway's plan has stages that are still to be sent")
    }

    fn open(
        self: Arc<Self>,
        worker: WorkerId,
        task: StageTask,
        partition: usize,
    ) -> BoxFuture<'static, Result<Batches, Failure>> {
        async move {
            if worker == self.server.worker.id() {
                self.server.installed(task)?.read(partition).await
            } else {
                self.caller.open_partition(worker, task, partition).await
            }
        }
        .boxed()
    }

    fn replace(
        self: Arc<Self>,
        request: Replace,
    ) -> BoxFuture<'static, Result<TaskLocation, Failure>> {
        async move {
            match self.caller.ask_gateway(&ToGateway::Replace(request)).await {
                FromGateway::Replaced(location) => location,
                _ => Err(Failure::internal("the gateway has answered another question")),
            }
        }
        .boxed()
    }
}
