//! A worker of `datafusion-distributed`, behind our messages.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion_distributed::{
    DistributedExt, ExecuteTaskRequest, MaybeEncoded, ProducerHead, SetPlanRequest,
    WorkerQueryContext,
};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use http::HeaderMap;
use understudy_placement::NodeId;

use super::Server;
use crate::batches::Batches;
use crate::dispatch::{Channels, url_of};
use crate::failure::Failure;
use crate::node::Node;
use crate::operators::{Codec, RunningTask};
use crate::pools::PriorityPool;
use crate::transport::{Answer, Head, Reply, StageTask, Task, TaskHandle};

/// The library's cache of plans tidies itself when it is used, but no more often than this.
const TIDYING_INTERVAL: Duration = Duration::from_millis(400);

tokio::task_local! {
    /// The library asks for a task's session from inside the call that installs it.
    static INSTALLING: Arc<RunningTask>;
}

pub(super) struct Stages {
    library: datafusion_distributed::Worker,
    node: NodeId,
}

impl Stages {
    pub fn new(node: &Node) -> Stages {
        let library = datafusion_distributed::Worker::from_session_builder(session_for_task);
        Stages {
            library: library.with_runtime_env(node.state().runtime_env().clone()),
            node: node.host.node,
        }
    }

    pub async fn open(&self, key: StageTask, head: Head, partition: usize) -> Result<Batches> {
        let producer_head = match head {
            Head::Whole => ProducerHead::None,
            Head::Broadcast { partitions } => {
                ProducerHead::BroadcastExec { output_partitions: partitions }
            }
            Head::Repartition { encoded } => ProducerHead::RepartitionExec {
                partitioning: MaybeEncoded::Encoded(encoded.into()),
            },
        };
        let request = ExecuteTaskRequest {
            task_key: key.into(),
            target_partition_start: partition,
            target_partition_end: partition + 1,
            producer_head,
        };
        match (self.library.execute_task(request).await, self.node) {
            (Ok((mut streams, _)), _) => Ok(streams.swap_remove(0).boxed()),
            // The plan never came, or came to an earlier run of this process.
            (Err(error), NodeId::Worker(me))
                if error.to_string().contains("waiting for the plan") =>
            {
                Err(Failure::Lost(me).into())
            }
            (Err(error), _) => Err(error),
        }
    }

    /// Makes the library drop the plans of closed tasks, and the rows still queued in them, by
    /// asking it for a task that does not exist.
    async fn tidy(&self) {
        for _ in 0..2 {
            tokio::time::sleep(TIDYING_INTERVAL).await;
            let nothing = self.open(StageTask { run: 0, stage: 0, number: 0 }, Head::Whole, 0);
            let _ = tokio::time::timeout(Duration::from_millis(10), nothing).await;
        }
    }
}

async fn session_for_task(mut given: WorkerQueryContext) -> Result<SessionState> {
    let running = INSTALLING.get();
    let (caller, node) = (running.caller.clone(), running.caller.node.clone());
    let mut state = node.state().clone();
    let mut config = given.builder.config().take().unwrap_or_default();
    *config.options_mut() = state.config().options().as_ref().clone();
    *state.config_mut() = config
        .with_distributed_user_codec(Codec::Whole)
        .with_distributed_channel_resolver(Channels::for_task(caller, running.task.pool))
        .with_extension(node)
        .with_extension(running);
    Ok(state)
}

impl Server {
    pub(super) fn install(
        self: &Arc<Self>,
        handle: TaskHandle,
        task: Task,
        key: StageTask,
        task_count: usize,
        plan: Bytes,
    ) -> BoxFuture<'static, Answer> {
        let (held, server, pools) =
            (self.registry.hold(handle), self.clone(), self.node.pools.clone());
        let budget = held.budget.clone();
        let installing = async move {
            let running = server.running(task, Vec::new(), held);
            let request = SetPlanRequest {
                task_key: key.into(),
                task_count,
                plan: MaybeEncoded::Encoded(plan.into()),
                work_unit_feed_declarations: Vec::new(),
                target_worker_url: url_of(server.worker.id()),
                query_start_time_ns: 0,
            };
            let tidier = server.clone();
            let closed =
                running.closed().map(|_| tokio::spawn(async move { tidier.stages().tidy().await }));
            let until_closed = closed.into_stream().filter_map(async |_| None).boxed();
            let installing = server.stages().library.coordinator_channel(
                HeaderMap::new(),
                request,
                until_closed,
            );
            drop(INSTALLING.scope(running, installing).await?);
            Ok(Reply::Done)
        };
        budget
            .attach(
                handle
                    .query
                    .user
                    .attach(async move { pools.run(PriorityPool::Quick, installing).await }),
            )
            .boxed()
    }
}
