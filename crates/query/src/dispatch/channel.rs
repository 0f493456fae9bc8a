//! `datafusion-distributed`'s calls, carried over our own network instead of gRPC.
//!
//! That spares every worker a port and a second set of certificates, and gives the library what it
//! lacks: its calls fail when a worker falls silent.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::metrics::ExecutionPlanMetricsSet;
use datafusion_distributed::{
    ChannelResolver, CoordinatorToWorkerMsg, ExecuteTaskRequest, GetWorkerInfoRequest,
    GetWorkerInfoResponse, ProducerHead, SetPlanRequest, TaskKey, WorkerChannel,
    WorkerToCoordinatorMsg,
};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt};
use http::HeaderMap;
use tokio::sync::mpsc;
use understudy_placement::WorkerId;
use url::Url;

use super::{Caller, Cursor};
use crate::batches::Batches;
use crate::failure::Failure;
use crate::pools::PriorityPool;
use crate::transport::{Head, PAGE_BYTES, Request, StageTask, Task};

/// The tasks of one stage, in the library's order.
pub(crate) struct StageTasks {
    pub tasks: Vec<(WorkerId, Task)>,
    /// All of them run the same plan, so it is encoded once.
    pub encoded: OnceLock<Bytes>,
}

#[derive(Clone)]
pub(crate) struct Channels {
    caller: Caller,
    pool: PriorityPool,
    coordinating: Option<Coordinating>,
}

#[derive(Clone)]
struct Coordinating {
    stages: Arc<HashMap<usize, StageTasks>>,
    /// The library would report a plan that was not delivered only once the query had ended.
    undelivered: mpsc::Sender<Failure>,
}

impl Channels {
    /// For a task, which only reads from other tasks.
    pub fn for_task(caller: Caller, pool: PriorityPool) -> Channels {
        Channels { caller, pool, coordinating: None }
    }

    pub fn for_gateway(
        caller: Caller,
        pool: PriorityPool,
        stages: Arc<HashMap<usize, StageTasks>>,
        undelivered: mpsc::Sender<Failure>,
    ) -> Channels {
        Channels { caller, pool, coordinating: Some(Coordinating { stages, undelivered }) }
    }
}

pub(crate) fn url_of(worker: WorkerId) -> Url {
    Url::parse(&format!("worker:{}", worker.0)).expect("a scheme and a number make a URL")
}

#[async_trait]
impl ChannelResolver for Channels {
    async fn get_worker_client_for_url(&self, url: &Url) -> Result<Box<dyn WorkerChannel>> {
        let worker =
            url.path().parse().map_err(|_| internal_datafusion_err!("{url} names no worker"))?;
        Ok(Box::new(Channel { channels: self.clone(), worker: WorkerId(worker) }))
    }
}

struct Channel {
    channels: Channels,
    worker: WorkerId,
}

#[async_trait]
impl WorkerChannel for Channel {
    async fn coordinator_channel(
        &mut self,
        _: HeaderMap,
        request: SetPlanRequest,
        until_the_end: BoxStream<'static, CoordinatorToWorkerMsg>,
        _: ExecutionPlanMetricsSet,
        context: &Arc<TaskContext>,
    ) -> Result<BoxStream<'static, Result<WorkerToCoordinatorMsg>>> {
        let Some(Coordinating { stages, undelivered }) = &self.channels.coordinating else {
            return internal_err!("only a gateway hands out plans");
        };
        let (key, task_count) = (StageTask::from(request.task_key), request.task_count);
        let stage = &stages[&key.stage];
        let installed = async {
            let plan = match stage.encoded.get() {
                Some(plan) => plan.clone(),
                None => {
                    let plan = request.plan.encode(context)?;
                    stage.encoded.get_or_init(|| plan.into()).clone()
                }
            };
            let task = stage.tasks[key.number].1.clone();
            let install = |handle| Request::Install { handle, task, key, task_count, plan };
            self.channels.caller.start_task(self.worker, install).await
        };
        let (remote_task, _) =
            installed.await.inspect_err(|failure| drop(undelivered.try_send(failure.clone())))?;
        let ended = until_the_end.count().map(move |_| drop(remote_task));
        Ok(ended.into_stream().filter_map(async |()| None).boxed())
    }

    async fn execute_task(
        &mut self,
        _: HeaderMap,
        request: ExecuteTaskRequest,
        _: ExecutionPlanMetricsSet,
        context: &Arc<TaskContext>,
    ) -> Result<Vec<Batches>> {
        let (head, page_bytes) = match request.producer_head {
            ProducerHead::None => (Head::Whole, PAGE_BYTES),
            ProducerHead::BroadcastExec { output_partitions } => {
                (Head::Broadcast { partitions: output_partitions }, PAGE_BYTES / 4)
            }
            ProducerHead::RepartitionExec { partitioning } => (
                Head::Repartition { encoded: partitioning.encode(context)?.into() },
                PAGE_BYTES / 4,
            ),
        };
        let (worker, key, pool) = (self.worker, request.task_key.into(), self.channels.pool);
        let open = |partition| {
            let (caller, head) = (self.channels.caller.clone(), head.clone());
            let open =
                move |handle| Request::Open { handle, key, head, partition, pool, page_bytes };
            let opening = async move { caller.open(worker, open).await };
            opening.map_ok(Cursor::into_batches).err_into().try_flatten_stream().boxed()
        };
        Ok((request.target_partition_start..request.target_partition_end).map(open).collect())
    }

    async fn get_worker_info(&mut self, _: GetWorkerInfoRequest) -> Result<GetWorkerInfoResponse> {
        Ok(GetWorkerInfoResponse { version: env!("CARGO_PKG_VERSION").to_owned() })
    }
}

impl From<TaskKey> for StageTask {
    fn from(key: TaskKey) -> StageTask {
        StageTask { run: key.query_id.as_u128(), stage: key.stage_id, number: key.task_number }
    }
}

impl From<StageTask> for TaskKey {
    fn from(key: StageTask) -> TaskKey {
        TaskKey {
            query_id: uuid::Uuid::from_u128(key.run),
            stage_id: key.stage,
            task_number: key.number,
        }
    }
}
