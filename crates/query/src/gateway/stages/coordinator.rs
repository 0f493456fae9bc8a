//! The gateway's record of where a run's tasks are, and the replacement of those that are lost.
//!
//! Each task is *installed* on its worker, and starts when a reader first asks for its rows. Among
//! many workers the gateway sends the plans to one of each group, which passes them on. It reads
//! nothing until every task is installed, so a worker that does not know a task has lost it.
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
//!   runs, so exchanges are spooled only if their [rows
//!   repeat](understudy_planner::exchanges_repeat), or have been [made to](super::depositing).
//! - A task that writes has one slice to itself, which is undone before the task is replaced. Only
//!   the gateway reads such a task, so none is replaced once the statement has its count.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use understudy_dispatch::{
    Answer, Assignment, CachedBroadcast, Division, EncodedStage, Failure, Installation, Lane, Node,
    ProbeTurn, Producers, Pull, Replace, Request, RetryState, StageRun, StageTask, TaskHandle,
    TaskLocation, TaskShare, install, install_each,
};
use understudy_operators::Sink;
use understudy_placement::WorkerId;
use understudy_transaction::TransactionError;

use crate::gateway::Attempt;
use crate::gateway::groups::group_size;

/// A worker that passes plans on holds a copy for each of its group, so larger ones go straight.
const MAX_PASSED_BYTES: usize = 8 << 20;

/// What all the tasks of one stage have in common, and where they first run.
pub(super) struct RoutedStage {
    pub encoded: EncodedStage,
    pub tasks: Vec<Assignment>,
    pub sink: Option<Sink>,
    pub broadcasts: Vec<Arc<CachedBroadcast>>,
}

/// A task that has failed some reader.
struct Moved {
    /// An error once the task has been given up.
    location: Result<TaskLocation, Failure>,
    retry_state: RetryState,
}

/// One run of a fragment's stages. Dropping it closes all their tasks.
pub(super) struct Coordinator {
    node: Arc<Node>,
    retry_state: RetryState,
    stages: Vec<RoutedStage>,
    /// Every task, where it first runs.
    whole: Installation,
    broadcasts: Vec<Arc<CachedBroadcast>>,
    /// The size of the groups that each get one message from the gateway.
    group_size: usize,
    /// Each is locked while its task is being replaced.
    moved: Mutex<HashMap<StageTask, Arc<tokio::sync::Mutex<Moved>>>>,
    replacements: Mutex<Vec<TaskLocation>>,
}

/// The runs on one gateway whose tasks may ask for replacements.
#[derive(Default)]
pub(crate) struct SpoolingRuns(Mutex<HashMap<TaskHandle, Weak<Coordinator>>>);

impl SpoolingRuns {
    pub fn replace(&self, request: Replace) -> BoxFuture<'static, Result<TaskLocation, Failure>> {
        match self.0.lock().get(&request.run).and_then(Weak::upgrade) {
            Some(coordinator) => coordinator.replace(request),
            None => futures::future::err(request.failure).boxed(),
        }
    }
}

impl Coordinator {
    pub fn new(attempt: &Attempt, run: StageRun, stages: Vec<RoutedStage>) -> Arc<Coordinator> {
        let mut tasks = Vec::new();
        for stage in &stages {
            for (number, (worker, slices)) in stage.tasks.iter().cloned().enumerate() {
                let task = StageTask { stage: stage.encoded.id, number };
                tasks.push((worker, TaskShare { task, slices, grant: None }));
            }
        }
        tasks.sort_by_key(|(worker, _)| *worker);
        let workers = attempt.node().peers.machines().groups(1, &tasks).count();
        let encoded = Vec::from_iter(stages.iter().map(|stage| stage.encoded.clone()));
        let bytes: usize = encoded.iter().map(|it| it.stage.len()).sum();
        let group_size = group_size(attempt, workers).filter(|it| it * bytes <= MAX_PASSED_BYTES);
        let (handle, spools) = (run.handle, run.spools);
        let coordinator = Arc::new(Coordinator {
            node: attempt.node().clone(),
            retry_state: attempt.retry_state.clone(),
            whole: Installation { run, handle, stages: encoded, tasks },
            broadcasts: stages.iter().flat_map(|stage| stage.broadcasts.clone()).collect(),
            stages,
            group_size: group_size.unwrap_or(1),
            moved: Mutex::default(),
            replacements: Mutex::default(),
        });
        if spools {
            let mut runs = attempt.gateway.spooling_runs.0.lock();
            runs.retain(|_, run| run.strong_count() > 0);
            runs.insert(handle, Arc::downgrade(&coordinator));
        }
        coordinator
    }

    fn groups(&self) -> Vec<&[(WorkerId, TaskShare)]> {
        self.node.peers.machines().groups(self.group_size, &self.whole.tasks).collect()
    }

    pub async fn install(&self) -> Result<(), Failure> {
        let groups = Vec::from_iter(self.groups().into_iter().map(|it| self.install_group(it)));
        try_join_all(groups).await.map(drop)
    }

    async fn install_group(&self, tasks: &[(WorkerId, TaskShare)]) -> Result<(), Failure> {
        let Coordinator { node, whole, broadcasts, .. } = self;
        let (first, last) = (tasks[0].0, tasks[tasks.len() - 1].0);
        if first != last {
            match install(node, whole, broadcasts, first, tasks).await {
                Err(Failure::Lost(_)) if whole.run.spools => {}
                outcome => return outcome,
            }
        }
        install_each(node, whole, broadcasts, tasks).await
    }

    /// Installs the task again, on a worker that has failed it least.
    async fn move_task(
        &self,
        Replace { task, mut lost, mut failure, .. }: Replace,
        retry_state: &mut RetryState,
    ) -> Result<TaskLocation, Failure> {
        let node = &self.node;
        let routed = self.stages.iter().find(|stage| stage.encoded.id == task.stage);
        let routed = routed.filter(|stage| task.number < stage.tasks.len());
        let routed = routed.ok_or_else(|| Failure::internal("no such task"))?;
        let slices = Vec::from_iter(routed.tasks[task.number].1.iter().map(|&(slice, _)| slice));
        assert!(slices.len() <= 1, "a task that can be replaced has at most one slice");
        tracing::debug!(%failure, stage = task.stage, task = task.number, "a task is replaced");
        loop {
            node.peers.tell(lost.worker, &Request::Stop(lost.handle, task));
            retry_state.recover(failure, node, &slices).await?;
            let mut grant = None;
            if let Some(sink) = &routed.sink {
                let restarts = sink.restarts.as_ref().expect("its exchanges are spooled");
                let cancelled = Failure::Transaction(TransactionError::Cancelled);
                grant = Some(restarts.ask(slices.clone()).await.ok_or(cancelled)?);
            }
            let map = node.council.map();
            let any = || retry_state.pick(node, &map, 1, Division::ByWorker);
            let (worker, slices) = (retry_state.assign(node, &map, slices.clone()).pop())
                .unwrap_or_else(|| (any()[0], Vec::new()));
            let handle = TaskHandle { number: node.host.random(), ..self.whole.handle };
            let location = TaskLocation { worker, handle };
            self.replacements.lock().push(location);
            let one = Installation {
                run: self.whole.run.clone(),
                handle,
                stages: vec![routed.encoded.clone()],
                tasks: vec![(worker, TaskShare { task, slices, grant })],
            };
            match install(node, &one, &routed.broadcasts, worker, &one.tasks).await {
                Ok(()) => return Ok(location),
                Err(another) => (lost, failure) = (location, another),
            }
        }
    }
}

impl Producers for Coordinator {
    fn pull(&self, worker: WorkerId, pull: Pull, turn: ProbeTurn) -> BoxFuture<'static, Answer> {
        self.node.peers.call_in_turn(worker, &Request::Pull(pull), turn)
    }

    /// The gateway drops its lanes only together with the whole run.
    fn abandon(&self, _: TaskLocation, _: Lane) {}

    fn replace(
        self: Arc<Self>,
        request: Replace,
    ) -> BoxFuture<'static, Result<TaskLocation, Failure>> {
        let first_loss = || {
            let retry_state = self.retry_state.clone();
            Arc::new(Moved { location: Ok(request.lost), retry_state }.into())
        };
        let moved = self.moved.lock().entry(request.task).or_insert_with(first_loss).clone();
        async move {
            let moved = &mut *moved.lock().await;
            // Otherwise another reader has already had it replaced.
            if moved.location.clone()? == request.lost {
                moved.location = self.move_task(request, &mut moved.retry_state).await;
            }
            moved.location.clone()
        }
        .boxed()
    }
}

impl Drop for Coordinator {
    fn drop(&mut self) {
        let peers = &self.node.peers;
        for group in self.groups() {
            let mut others = Vec::from_iter(group.iter().map(|(worker, _)| *worker));
            others.dedup();
            let sound = others.iter().position(|&worker| !peers.is_suspect(worker));
            let worker = others.remove(sound.unwrap_or(0));
            peers.tell(worker, &Request::CloseGroup { handle: self.whole.handle, others });
        }
        for TaskLocation { worker, handle } in self.replacements.lock().drain(..) {
            peers.tell(worker, &Request::Close(handle));
        }
    }
}
