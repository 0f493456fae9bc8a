//! The gateway's record of where a run's tasks are, and the replacement of those that are lost.
//!
//! Each task's plan is *installed* on its worker, and starts when a reader first asks for its rows.
//! The gateway reads nothing until every plan is installed, so a worker that does not know a task
//! has lost it.
//!
//! When exchanges are spooled, recovery follows the lineage of the rows, as in MapReduce. A task
//! runs to its end and keeps its output until the query ends. A reader copies all of its rows from
//! one task before it uses any. If that task is lost, the reader asks here for a replacement, which
//! is installed on the other copy of the task's slice. The replacement reads its own inputs again,
//! and asks in turn for any of those that were lost. So a death costs only that worker's unread
//! rows, and the work that they came from.
//!
//! The invariants:
//!
//! - A reader uses the rows of exactly one run of each task. Different readers may use different
//!   runs, so exchanges are spooled only if their [rows repeat](crate::planner::exchanges_repeat),
//!   or have been [made to](super::depositing).
//! - A task that writes has one slice to itself, which is undone before the task is replaced. Only
//!   the gateway reads such a task, so none is replaced once the statement has its count.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use understudy_placement::WorkerId;
use understudy_transaction::{BulkGrant, ReadView, TransactionError};
use uuid::Uuid;

use crate::batches::Batches;
use crate::dispatch::{Assignment, Caller, Producers, RemoteTask, RetryState};
use crate::failure::Failure;
use crate::gateway::Attempt;
use crate::operators::{Codec, Plan, Sink, check_stage};
use crate::pools::PriorityPool;
use crate::transport::{
    CachedBroadcast, FragmentId, Replace, Request, StagePlan, StageTask, Task, TaskLocation,
};

/// What all the tasks of one stage have in common, and where they first run.
pub(super) struct RoutedStage {
    /// In the library's order.
    pub tasks: Vec<Assignment>,
    pub pool: PriorityPool,
    pub page_bytes: usize,
    pub sink: Option<Sink>,
    pub broadcasts: Vec<Arc<CachedBroadcast>>,
}

struct Stage {
    routed: RoutedStage,
    /// All of its tasks run the same plan, so that is encoded once.
    encoded: OnceLock<Bytes>,
    /// Locked while the task is being installed or replaced.
    tasks: Vec<tokio::sync::Mutex<TaskState>>,
}

struct TaskState {
    /// An error once the task has been given up.
    location: Result<TaskLocation, Failure>,
    retry_state: RetryState,
    /// Dropping it closes the task.
    installed: Option<RemoteTask>,
}

/// One run of a fragment's stages. Dropping it closes all their tasks.
pub(super) struct Coordinator {
    caller: Caller,
    view: ReadView,
    spools: bool,
    max_direct_tasks: usize,
    stages: HashMap<FragmentId, Stage>,
    /// How many plans have yet to be installed, or why one could not be.
    uninstalled: watch::Sender<Result<usize, Failure>>,
}

/// The runs on one gateway whose tasks may ask for replacements.
#[derive(Default)]
pub(crate) struct SpoolingRuns(Mutex<HashMap<u128, Weak<Coordinator>>>);

impl SpoolingRuns {
    pub fn replace(&self, request: Replace) -> BoxFuture<'static, Result<TaskLocation, Failure>> {
        match self.0.lock().get(&request.task.run).and_then(Weak::upgrade) {
            Some(coordinator) => coordinator.replace(request),
            None => futures::future::err(request.failure).boxed(),
        }
    }
}

impl Coordinator {
    pub fn new(
        attempt: &Attempt,
        run: Uuid,
        stages: HashMap<FragmentId, RoutedStage>,
        spools: bool,
    ) -> Arc<Coordinator> {
        let state = |&(worker, _): &Assignment| {
            let location = Ok(TaskLocation { worker, replacements: 0 });
            TaskState { location, retry_state: attempt.retry_state.clone(), installed: None }.into()
        };
        let count = stages.values().map(|stage| stage.tasks.len()).sum();
        let stage = |(id, routed): (_, RoutedStage)| {
            let tasks = routed.tasks.iter().map(state).collect();
            (id, Stage { routed, encoded: OnceLock::new(), tasks })
        };
        let coordinator = Arc::new(Coordinator {
            caller: attempt.caller.clone(),
            view: attempt.view.clone(),
            spools,
            max_direct_tasks: attempt.context.tuning.max_direct_tasks,
            stages: stages.into_iter().map(stage).collect(),
            uninstalled: watch::Sender::new(Ok(count)),
        });
        if spools {
            let mut runs = attempt.gateway.spooling_runs.0.lock();
            runs.retain(|_, run| run.strong_count() > 0);
            runs.insert(run.as_u128(), Arc::downgrade(&coordinator));
        }
        coordinator
    }

    pub fn workers_of(&self, stage: FragmentId) -> impl Iterator<Item = WorkerId> {
        self.stages[&stage].routed.tasks.iter().map(|(worker, _)| *worker)
    }

    async fn install_first(&self, key: StageTask, plan: Plan) -> Result<(), Failure> {
        let stage = &self.stages[&key.stage];
        if stage.encoded.get().is_none() {
            let encoded = Codec::write_stage(&plan)?;
            check_stage(&plan, &encoded, self.caller.node.functions())?;
            _ = stage.encoded.set(encoded);
        }
        let mut state = stage.tasks[key.number].lock().await;
        match self.install_on(key, stage.routed.tasks[key.number].clone(), None).await {
            Ok(installed) => state.installed = Some(installed),
            // Its first reader will find it missing, and ask for a replacement.
            Err(Failure::Lost(_)) if self.spools => {}
            Err(failure) => return Err(failure),
        }
        Ok(())
    }

    async fn install_on(
        &self,
        key: StageTask,
        (worker, slices): Assignment,
        grant: Option<BulkGrant>,
    ) -> Result<RemoteTask, Failure> {
        let Stage { routed, encoded, .. } = &self.stages[&key.stage];
        let (view, leads) = (self.view.clone(), key.number == 0);
        let task = Task { fragment: key.stage, view, slices, leads, pool: routed.pool };
        let plan = StagePlan {
            encoded: encoded.get().expect("the library hands over the plan first").clone(),
            broadcasts: routed.broadcasts.iter().map(|broadcast| broadcast.name).collect(),
            tasks: routed.tasks.len(),
            page_bytes: routed.page_bytes,
            spools: self.spools,
            grant,
        };
        // Each worker's message is a copy of the plan.
        understudy_values::reserve(2 * plan.encoded.len()).map_err(Failure::Sql)?;
        loop {
            let install =
                |handle| Request::Install { handle, task: task.clone(), key, plan: plan.clone() };
            match self.caller.start_task(worker, install).await {
                Err(Failure::BroadcastMissing) => {
                    self.send_broadcasts(routed, key.number, worker).await?
                }
                outcome => return Ok(outcome?.0),
            }
        }
    }

    /// With many tasks, the gateway sends the rows to one worker in each group, which passes them
    /// on.
    async fn send_broadcasts(
        &self,
        RoutedStage { tasks, broadcasts, .. }: &RoutedStage,
        task: usize,
        worker: WorkerId,
    ) -> Result<(), Failure> {
        let node = &self.caller.node;
        let send = |worker| node.broadcast_cache.send_missing(&node.peers, worker, broadcasts);
        let (first, _) = tasks[task - task % tasks.len().isqrt()];
        if tasks.len() > self.max_direct_tasks && first != worker && send(first).await.is_ok() {
            let names = broadcasts.iter().map(|broadcast| broadcast.name).collect();
            let passed = node.peers.call(first, &Request::PassBroadcasts { names, to: worker });
            if passed.await.is_ok() {
                return Ok(());
            }
        }
        send(worker).await
    }

    /// Installs the task again, on a worker that has failed it least.
    async fn move_task(
        &self,
        key: StageTask,
        state: &mut TaskState,
        mut failure: Failure,
    ) -> Result<WorkerId, Failure> {
        let (node, routed) = (&self.caller.node, &self.stages[&key.stage].routed);
        let slices = Vec::from_iter(routed.tasks[key.number].1.iter().map(|&(slice, _)| slice));
        assert!(slices.len() <= 1, "a task that can be replaced has at most one slice");
        tracing::debug!(%failure, stage = key.stage, task = key.number, "a task is replaced");
        state.installed = None;
        loop {
            state.retry_state.recover(failure, node, &slices).await?;
            let mut grant = None;
            if let Some(sink) = &routed.sink {
                let restarts = sink.restarts.as_ref().expect("its exchanges are spooled");
                let cancelled = Failure::Transaction(TransactionError::Cancelled);
                grant = Some(restarts.ask(slices.clone()).await.ok_or(cancelled)?);
            }
            let map = node.council.map();
            let assignment = (state.retry_state.assign(node, &map, slices.clone()).pop())
                .unwrap_or_else(|| (state.retry_state.pick(node, &map, 1)[0], Vec::new()));
            let worker = assignment.0;
            match self.install_on(key, assignment, grant).await {
                Ok(installed) => {
                    state.installed = Some(installed);
                    return Ok(worker);
                }
                Err(another) => failure = another,
            }
        }
    }
}

impl Producers for Coordinator {
    fn install(self: Arc<Self>, task: StageTask, plan: Plan) -> BoxFuture<'static, ()> {
        async move {
            let outcome = self.install_first(task, plan).await;
            self.uninstalled.send_if_modified(|uninstalled| {
                *uninstalled = uninstalled.clone().and_then(|count| outcome.map(|()| count - 1));
                !matches!(uninstalled, Ok(1..))
            });
        }
        .boxed()
    }

    fn open(
        self: Arc<Self>,
        worker: WorkerId,
        task: StageTask,
        partition: usize,
    ) -> BoxFuture<'static, Result<Batches, Failure>> {
        async move {
            let mut uninstalled = self.uninstalled.subscribe();
            let settled = uninstalled.wait_for(|count| !matches!(count, Ok(1..))).await;
            settled.map(|count| count.clone()).expect("this holds the sender")?;
            self.caller.open_partition(worker, task, partition).await
        }
        .boxed()
    }

    fn replace(
        self: Arc<Self>,
        Replace { task, lost, failure }: Replace,
    ) -> BoxFuture<'static, Result<TaskLocation, Failure>> {
        async move {
            let stage = self.stages.get(&task.stage);
            let state = stage.and_then(|stage| stage.tasks.get(task.number));
            let mut state = state.ok_or_else(|| Failure::internal("no such task"))?.lock().await;
            // Otherwise another reader has already had it replaced.
            if state.location.clone()? == lost {
                let moved = self.move_task(task, &mut state, failure).await;
                let replacements = lost.replacements + 1;
                state.location = moved.map(|worker| TaskLocation { worker, replacements });
            }
            state.location.clone()
        }
        .boxed()
    }
}
