//! Scatter-gather with retries and hedged requests.
//!
//! A [`Job`] is a fragment whose tasks talk only to whoever started them. Each task is one message,
//! and for a short query one reply.
//!
//! Until its first page is used, a task can be replaced by tasks on the other copies of its slices.
//! That is done when it fails. It is also done as a *hedge* when the task is merely late, and then
//! whichever answers first wins. A task is late if its worker does not answer a probe, or if it
//! *straggles*, by taking much longer than most of the others. So a paused worker costs a dashboard
//! some milliseconds, and not the second or two that it takes to be sure that the worker has
//! failed. Among several machines a task straggles much sooner, since its other copies have other
//! cores, and several of them share its work.
//!
//! There, and among shared processes, a hedge must not feed on itself. Peers that are all
//! overloaded would each be given the others' work as well, and would stay late after the cause had
//! gone. So unless a worker is suspect, its task is hedged only to processes that have done their
//! own part of the job. Among several machines, until it is eight times as late as the others, few
//! of its earlier hedges may have been in vain.
//!
//! A probe costs about as much as a short task, so probing every worker of a slow system would make
//! it slower still. None is sent while answers are still pouring in, nor to a worker that has
//! meanwhile answered some other call.
//!
//! A hedge may be late too, and is then hedged in its turn, though never back to a worker that was
//! late already. A late worker is avoided with the rest of its process, and when an intermediate
//! aggregator is silent, its whole machine is suspected.
//!
//! The invariants:
//!
//! - The streams that are returned cover each slice exactly once. No row of a task that lost or
//!   failed is used.
//! - A task that writes is never hedged or retried here.
//! - Hedges are limited by a budget, so that they add little load when every worker is slow.
//!
//! A task that fails after its first page has been used is not resumed: the error goes to the
//! caller. A job that *holds* its rows avoids that, by using no page of a task until the last has
//! come.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion_common::Result;
use futures::future::{BoxFuture, select_ok, try_join_all};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use understudy_host::ProcessId;
use understudy_placement::{Roles, SliceId, WorkerId};
use understudy_transaction::ReadView;

use super::{Assignment, Caller, Division, RetryState};
use crate::batches::Batches;
use crate::failure::Failure;
use crate::pools::PriorityPool;
use crate::spool::Spool;
use crate::transport::{CachedBroadcast, Copies, FragmentId, Request, Task, plan_bytes};

/// How long a task runs before its worker is probed, and how long the worker then has to answer.
/// Both are shorter if other tasks have shown that no more is needed.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(8);
const HEDGE_DELAY_PER_TASK: Duration = Duration::from_micros(100);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// A worker is probed once its task has taken this many times as long as half of the others did.
const LAGGING: u32 = 3;
const MIN_PROBE_DELAY: Duration = Duration::from_millis(4);

/// A task is a straggler when it has taken this many times as long as most of the others did.
const STRAGGLING: u32 = 8;
/// The same among several machines, and the least by which it must then be later.
const STRAGGLING_APART: f64 = 1.5;
const MIN_LATENESS: Duration = Duration::from_millis(3);
/// Only the last to answer are hedged so readily: one task in this many, or one machine's, or so
/// many. Those that are just a little late would otherwise use up the budget before the latest.
const TASKS_PER_STRAGGLER: usize = 16;
const FEW_STRAGGLERS: usize = 3;

/// What all the tasks of a fragment have in common.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub fragment: FragmentId,
    pub plan: Bytes,
    pub view: ReadView,
    /// The task that reads this slice also produces the rows that belong to no slice.
    pub leader: SliceId,
    pub page_bytes: usize,
    pub pool: PriorityPool,
    /// Whether each task should take less than a millisecond, judging by the last run.
    pub is_brief: bool,
    /// The number of tasks. With more of them the slowest usually takes longer, so hedges are sent
    /// later.
    pub tasks: usize,
    /// False if the tasks write.
    pub repeatable: bool,
    /// See [`Work::spans_workers`].
    pub spans_workers: bool,
    /// Only the gateway holds rows, since an intermediate aggregator is itself replaced as a whole.
    #[serde(skip)]
    pub holds_rows: bool,
    /// Of the tasks' rows. An intermediate aggregator knows it from its own plan.
    #[serde(skip)]
    pub schema: Option<SchemaRef>,
    /// The cached broadcasts that the plan refers to. An intermediate aggregator has its own
    /// copies.
    #[serde(skip)]
    pub broadcasts: Vec<Arc<CachedBroadcast>>,
}

/// The request that starts one task: a worker, and the slices that it is to cover.
pub struct TaskRequest<W: Work> {
    pub assignment: Assignment,
    /// If present, the worker is an intermediate aggregator, and does this instead of reading the
    /// slices.
    pub for_aggregator: Option<W::ForAggregator>,
}

impl<W: Work> TaskRequest<W> {
    fn slices(&self) -> Vec<SliceId> {
        self.assignment.1.iter().map(|&(slice, _)| slice).collect()
    }
}

impl<W: Work> From<Assignment> for TaskRequest<W> {
    fn from(assignment: Assignment) -> TaskRequest<W> {
        TaskRequest { assignment, for_aggregator: None }
    }
}

/// Something that is asked of several workers at once, each for some slices.
pub trait Work: Send + Sync + Sized + 'static {
    /// What an intermediate aggregator needs in order to ask its group.
    type ForAggregator: Send;

    /// Dropping one must undo all that it took to get it.
    type Answer: Send + 'static;

    /// How many workers are asked in all.
    fn tasks(&self) -> usize;

    /// Whether it may be asked again of another copy.
    fn is_repeatable(&self) -> bool;

    /// Whether the workers of a process get one request between them.
    fn spans_workers(&self) -> bool;

    fn send(
        &self,
        caller: &Caller,
        request: TaskRequest<Self>,
    ) -> impl Future<Output = Result<Self::Answer, Failure>> + Send;
}

impl Work for Job {
    /// The plan that it runs.
    type ForAggregator = Bytes;

    /// The task's rows, once the first page of them has arrived.
    type Answer = Batches;

    fn tasks(&self) -> usize {
        self.tasks
    }

    fn is_repeatable(&self) -> bool {
        self.repeatable
    }

    fn spans_workers(&self) -> bool {
        self.spans_workers
    }

    async fn send(&self, caller: &Caller, request: TaskRequest<Job>) -> Result<Batches, Failure> {
        let Job { fragment, ref view, leader, page_bytes, pool, ref broadcasts, .. } = *self;
        let TaskRequest { assignment: (worker, slices), for_aggregator } = request;
        let (slices, plan) =
            for_aggregator.map_or_else(|| (slices, self.plan.clone()), |plan| (Vec::new(), plan));
        let leads = slices.iter().any(|&(slice, _)| slice == leader);
        let task = Task { fragment, view: view.for_slices(&slices), slices, leads, pool };
        let run = |handle, plan: &Bytes| {
            let broadcasts = broadcasts.iter().map(|broadcast| broadcast.name).collect();
            Request::Run {
                handle,
                task: task.clone(),
                plan: plan.clone(),
                broadcasts,
                page_bytes,
                is_brief: self.is_brief,
            }
        };
        // Each worker's message is a copy of the plan.
        understudy_values::reserve(2 * plan.len()).map_err(Failure::Sql)?;
        let (node, mut sent) = (&caller.node, plan_bytes::abridged(&plan));
        let mut pins = Vec::new();
        let batches = loop {
            match caller.open(worker, |handle| run(handle, &sent)).await {
                Err(Failure::TemplateMissing) if sent.len() < plan.len() => sent = plan.clone(),
                Err(Failure::BroadcastMissing) => {
                    pins.extend(node.pin_broadcasts(caller.query, worker, broadcasts).await?);
                }
                outcome => {
                    break outcome?
                        .into_batches(self.schema.as_ref().expect("its sender has set it"));
                }
            }
        };
        drop(pins);
        match self.holds_rows {
            true => Ok(Spool::new(node.runtime()).fill(batches).await?),
            false => Ok(batches),
        }
    }
}

/// The requests for one piece of work, while their answers are awaited.
pub struct Scatter<W> {
    caller: Caller,
    job: W,
    /// An intermediate aggregator is told the copies of its slices. A gateway follows the map.
    given: Option<BTreeMap<SliceId, Roles>>,
    /// The worker of each of the first requests, and whether that has had its answer.
    requests: Vec<(WorkerId, AtomicBool)>,
    /// Whether the workers are on several machines.
    is_apart: bool,
    answered: AtomicUsize,
    started: Instant,
    latest_answer: Mutex<Instant>,
    /// How long half of the requests took to answer, once they have.
    median: OnceLock<Duration>,
    /// The same for three quarters.
    usual: SetOnce<Duration>,
    /// Set once so few are left that each may be a straggler.
    few_are_left: SetOnce<()>,
    most_stragglers: usize,
}

fn division_for(work: &impl Work, retry_state: &RetryState) -> Division {
    let spans_workers = work.spans_workers() && !retry_state.has_lacked_disk();
    if spans_workers { Division::ONE_FOR_EACH_PROCESS } else { Division::ByWorker }
}

fn overdue_after(usual: Duration) -> Duration {
    usual.max(MIN_HEDGE_DELAY) * STRAGGLING
}

type Opening<'f, W> = BoxFuture<'f, Result<Vec<<W as Work>::Answer>, Failure>>;

impl<W: Work> Scatter<W> {
    /// Answers that between them cover each of the requests' slices once, each as it arrives.
    pub fn start(
        caller: Caller,
        job: W,
        given: Option<BTreeMap<SliceId, Roles>>,
        requests: Vec<impl Into<TaskRequest<W>>>,
        retry_state: &RetryState,
    ) -> BoxStream<'static, Result<W::Answer>> {
        caller.node.hedge_budget.earn(requests.len());
        let requests = Vec::from_iter(requests.into_iter().map(Into::<TaskRequest<W>>::into));
        let machines = caller.node.peers.machines();
        let scatter = Arc::new(Scatter {
            is_apart: !machines.is_single(),
            most_stragglers: FEW_STRAGGLERS
                .max(requests.len() / TASKS_PER_STRAGGLER.min(machines.count())),
            caller,
            job,
            given,
            requests: requests.iter().map(|it| (it.assignment.0, false.into())).collect(),
            answered: AtomicUsize::new(0),
            started: Instant::now(),
            latest_answer: Mutex::new(Instant::now()),
            median: OnceLock::new(),
            usual: SetOnce::new(),
            few_are_left: SetOnce::new(),
        });
        let run_with_failover = |(nth, request)| {
            let answers = scatter.clone().run_with_failover(request, retry_state.clone());
            answers.map(move |answers| (nth, answers))
        };
        let answers: FuturesUnordered<_> =
            requests.into_iter().enumerate().map(run_with_failover).collect();
        let streams = |streams: Vec<W::Answer>| futures::stream::iter(streams).map(Ok);
        answers
            .map(move |(nth, answers)| {
                scatter.note_answer(nth);
                answers
            })
            .map_ok(streams)
            .err_into::<datafusion_common::DataFusionError>()
            .try_flatten()
            .boxed()
    }

    /// The same for an intermediate aggregator, which chooses among the copies that it is given.
    pub fn among(caller: Caller, job: W, copies: Copies) -> BoxStream<'static, Result<W::Answer>> {
        let retry_state = RetryState::knowing(&copies);
        let slices = copies.roles.iter().map(|(&slice, roles)| (slice, roles));
        let assignments =
            retry_state.choose_copies(&caller.node, slices, division_for(&job, &retry_state));
        Scatter::start(caller, job, Some(copies.roles), assignments, &retry_state)
    }

    /// Gets the first pages for one request's slices, from its worker or else from the other
    /// copies.
    fn run_with_failover(
        self: Arc<Self>,
        request: TaskRequest<W>,
        mut retry_state: RetryState,
    ) -> Opening<'static, W> {
        async move {
            if !self.job.is_repeatable() {
                return Ok(vec![self.job.send(&self.caller, request).await?]);
            }
            let (node, slices) = (&self.caller.node, request.slices());
            let outcome = self.run_with_hedges(request, &slices, &retry_state, &[]).await;
            let Err(failure) = outcome else { return outcome };
            if self.given.is_some() && retry_state.has_failures() {
                // Only the gateway can learn of new copies, and so only it should wait for them.
                return Err(failure);
            }
            retry_state.recover(failure, node, &slices).await?;
            let requests = self.requests_for(&slices, &retry_state).into_iter();
            let retry = |request| self.clone().run_with_failover(request, retry_state.clone());
            let streams = try_join_all(requests.map(retry));
            Ok(streams.await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    fn requests_for(&self, slices: &[SliceId], retry_state: &RetryState) -> Vec<TaskRequest<W>> {
        let (node, map) = (&self.caller.node, self.caller.node.council.map());
        let roles =
            |&slice| (slice, self.given.as_ref().map_or(map.roles(slice), |given| &given[&slice]));
        let assignments = retry_state.choose_copies(
            node,
            slices.iter().map(roles),
            division_for(&self.job, retry_state),
        );
        assignments.into_iter().map(TaskRequest::from).collect()
    }

    /// The other workers in the process of `worker` that have a copy of any of the slices.
    fn neighbours(&self, worker: WorkerId, slices: &[SliceId]) -> BTreeSet<WorkerId> {
        let (node, layout) = (&self.caller.node, self.caller.node.council.map().layout.clone());
        let copies =
            slices.iter().map(|&it| layout.slice(it)).flat_map(|it| [it.primary, it.fallback]);
        copies.filter(|&other| other != worker && node.peers.are_together(worker, other)).collect()
    }

    /// The process whose races with hedges are recorded. On one machine none has slower cores than
    /// another.
    fn racer(&self, worker: WorkerId) -> Option<ProcessId> {
        self.is_apart.then(|| self.caller.node.peers.process_of(worker)).flatten()
    }

    fn note_race(&self, worker: WorkerId, was_outrun: bool) {
        let laggards = &self.caller.node.peers.laggards;
        match self.racer(worker) {
            Some(process) if was_outrun => laggards.note_outrun(process),
            Some(process) => laggards.note_prompt(process),
            None => {}
        }
    }

    /// Sends a request, and hedges if it is late. It may itself be a hedge for the `late` workers.
    fn run_with_hedges<'a>(
        &'a self,
        request: TaskRequest<W>,
        slices: &'a [SliceId],
        retry_state: &'a RetryState,
        late: &'a [WorkerId],
    ) -> Opening<'a, W> {
        async move {
            let (worker, is_aggregator) = (request.assignment.0, request.for_aggregator.is_some());
            let mut original = pin!(self.job.send(&self.caller, request).map_ok(|it| vec![it]));
            let hedge = self.hedge_when_due((worker, is_aggregator), slices, retry_state, late);
            let (elsewhere, avoiding) = tokio::select! {
                biased;
                outcome = &mut original => {
                    return outcome.inspect(|_| self.note_race(worker, false));
                }
                hedge = hedge, if self.caller.node.bypasses_late_workers() => hedge,
            };
            let (avoiding, late) = (&avoiding, &[late, &[worker]].concat());
            let run = |request: TaskRequest<W>| async move {
                let slices = request.slices();
                self.run_with_hedges(request, &slices, avoiding, late).await
            };
            let hedges = try_join_all(elsewhere.into_iter().map(run));
            let hedges = hedges.map_ok(|answers| (answers.into_iter().flatten().collect(), true));
            let original = original.map_ok(|answers| (answers, false));
            let ((answers, was_outrun), _) = select_ok([original.boxed(), hedges.boxed()]).await?;
            self.note_race(worker, was_outrun && !is_aggregator);
            Ok(answers)
        }
        .boxed()
    }

    /// Ends when `worker` is late and the slices have other copies, with requests to those and the
    /// state that chose them. A worker that answers probes is late only if it straggles: otherwise
    /// the task is just long, and would be as long anywhere.
    async fn hedge_when_due(
        &self,
        (worker, is_aggregator): (WorkerId, bool),
        slices: &[SliceId],
        retry_state: &RetryState,
        late: &[WorkerId],
    ) -> (Vec<TaskRequest<W>>, RetryState) {
        let (node, sent) = (&self.caller.node, Instant::now());
        // Most tasks have answered by now, and so cost only this one timer.
        sleep(MIN_LATENESS).await;
        let hedge = |has_ignored_probe: bool| {
            let are_often_late = node.peers.are_often_late();
            let is_silent =
                if are_often_late { node.peers.is_suspect(worker) } else { has_ignored_probe };
            // A process that hangs may still answer probes.
            let is_overdue =
                self.usual.get().is_some_and(|&it| sent.elapsed() >= overdue_after(it));
            let racer = self.racer(worker).filter(|_| !(is_silent || is_overdue || is_aggregator));
            if racer.is_some_and(|process| !node.peers.laggards.may_hedge(process)) {
                return None;
            }
            let mut avoiding = retry_state.clone();
            avoiding.avoid(worker);
            let neighbours = self.neighbours(worker, slices);
            neighbours.iter().for_each(|&it| avoiding.avoid(it));
            let doubt_neighbours = || neighbours.iter().for_each(|&it| node.peers.doubt(it));
            if is_silent {
                doubt_neighbours();
            }
            if is_aggregator && is_silent {
                node.peers.probe_machine_of(worker).into_iter().for_each(|it| avoiding.avoid(it));
            }
            let elsewhere = self.requests_for(slices, &avoiding);
            let is_late = |other| {
                let is_its = |&it: &WorkerId| it == other || node.peers.are_together(it, other);
                // A slow machine may have had no part of its own.
                let has_no_time =
                    || self.is_behind(other) || (!is_overdue && node.speeds().is_slow(other));
                let is_busy = || node.peers.is_suspect(other) || (!is_silent && has_no_time());
                is_its(&worker) || late.iter().any(is_its) || (are_often_late && is_busy())
            };
            let helps = !elsewhere.iter().any(|request| is_late(request.assignment.0));
            if !(helps && node.hedge_budget.spend(elsewhere.len())) {
                return None;
            }
            match racer {
                Some(process) => node.peers.laggards.note_hedge(process),
                // With no record of its races, a paused process is avoided only as its workers are.
                None if has_ignored_probe && !self.is_apart => doubt_neighbours(),
                None => {}
            }
            Some((elsewhere, avoiding))
        };
        // An aggregator hedges the stragglers of its own group.
        let is_eager = self.is_apart && !is_aggregator;
        let straggling = async {
            let usual = *self.usual.wait().await;
            let mut limit = overdue_after(usual);
            if is_eager && timeout_at(sent + limit, self.few_are_left.wait()).await.is_ok() {
                limit = usual.mul_f64(STRAGGLING_APART).max(usual + MIN_LATENESS);
            }
            loop {
                sleep_until(sent + limit).await;
                match hedge(false) {
                    Some(hedge) => return hedge,
                    None => limit = sent.elapsed() + limit.min(MAX_HEDGE_DELAY),
                }
            }
        };
        let silent = async {
            let mut max_wait = MIN_PROBE_DELAY;
            sleep_until(sent + max_wait).await;
            while max_wait < self.probe_delay() {
                max_wait = self.probe_delay().min(max_wait * 2);
                sleep_until(sent + max_wait).await;
            }
            self.until_answers_pause().await;
            let (mut max_wait, mut looked_at) = (max_wait.max(MIN_HEDGE_DELAY), sent);
            loop {
                let has_replied = node.peers.has_replied_since(worker, looked_at);
                looked_at = Instant::now();
                if !(has_replied || node.peers.answers_within(worker, max_wait).await)
                    && let Some(hedge) = hedge(true)
                {
                    return hedge;
                }
                max_wait = (max_wait * 2).min(MAX_HEDGE_DELAY);
                sleep(max_wait).await;
            }
        };
        tokio::select! {
            hedge = straggling => hedge,
            hedge = silent => hedge,
        }
    }

    /// How long a task runs before its worker is probed, judging by the answers so far.
    fn probe_delay(&self) -> Duration {
        let longest =
            (MIN_HEDGE_DELAY + HEDGE_DELAY_PER_TASK * self.job.tasks() as u32).min(MAX_HEDGE_DELAY);
        self.median.get().map_or(longest, |&median| longest.min(median * LAGGING))
    }

    async fn until_answers_pause(&self) {
        let due = || *self.latest_answer.lock() + MIN_PROBE_DELAY;
        while Instant::now() < due() {
            sleep_until(due()).await;
        }
    }

    /// Whether the process of `worker` has yet to answer its own request.
    fn is_behind(&self, worker: WorkerId) -> bool {
        let mut awaited = self.requests.iter().filter(|it| !it.1.load(Ordering::Relaxed));
        awaited.any(|&(it, _)| it == worker || self.caller.node.peers.are_together(it, worker))
    }

    fn note_answer(&self, nth: usize) {
        let requests = self.requests.len();
        self.requests[nth].1.store(true, Ordering::Relaxed);
        *self.latest_answer.lock() = Instant::now();
        let answered = self.answered.fetch_add(1, Ordering::Relaxed) + 1;
        if answered * 2 >= requests {
            self.median.get_or_init(|| self.started.elapsed());
        }
        if answered * 4 >= requests * 3 && !self.usual.initialized() {
            _ = self.usual.set(self.started.elapsed());
        }
        if requests - answered <= self.most_stragglers {
            _ = self.few_are_left.set(());
        }
    }
}
