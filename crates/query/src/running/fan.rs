//! Tasks that talk only to whoever started them: one message to each worker, and for a short query one reply.
//!
//! Until its first page is used a task can be replaced by tasks on the other copies of its slices. That is done when
//! it fails, and also as a *hedge* when it is merely late, and then the first to answer wins. So a paused worker
//! costs a dashboard some milliseconds, and not the second or two that it takes to be sure.
//!
//! A job that *holds* its rows uses no page of a task before the last has come, so the task can be replaced at any time.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use datafusion::common::Result;
use futures::future::{BoxFuture, select_ok, try_join_all};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use understudy_placement::{MAX_CLUSTER_SIZE, Roles, SliceId, WorkerId};
use understudy_transaction::ReadView;

use super::Setbacks;
use super::routing::Share;
use super::spool::Spool;
use crate::failure::Failure;
use crate::lanes::Lane;
use crate::operators::Batches;
use crate::transport::{FragmentId, Line, Parcel, Request, Task};

/// How long a task is left alone before its worker is asked whether it is there, and then has to say so.
const FIRST_PATIENCE: Duration = Duration::from_millis(8);
const PATIENCE_PER_TASK: Duration = Duration::from_micros(100);
const LAST_PATIENCE: Duration = Duration::from_millis(250);

/// A task is a straggler when it has taken this many times as long as most of the others did.
const STRAGGLING: u32 = 8;

/// Each task sent earns a part of a hedge, so that when everything is late hedging adds little to the load.
const TASKS_PER_HEDGE: usize = 20;
const MOST_HEDGES_SAVED: usize = 100;

pub(crate) struct Hedges {
    earned: AtomicUsize,
}

impl Default for Hedges {
    fn default() -> Hedges {
        Hedges { earned: AtomicUsize::new(MOST_HEDGES_SAVED * TASKS_PER_HEDGE) }
    }
}

impl Hedges {
    fn earn(&self, tasks: usize) {
        let add = |earned: usize| (earned + tasks).min(MOST_HEDGES_SAVED * TASKS_PER_HEDGE);
        self.earned.update(Ordering::Relaxed, Ordering::Relaxed, add);
    }

    /// Hedging a delegate asks its whole group, and counts as one for each cluster's worth of tasks.
    fn spend(&self, tasks: usize) -> bool {
        let subtract = |earned: usize| earned.checked_sub(TASKS_PER_HEDGE * tasks.div_ceil(MAX_CLUSTER_SIZE));
        self.earned.try_update(Ordering::Relaxed, Ordering::Relaxed, subtract).is_ok()
    }
}

/// What all the tasks of a fragment have in common.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    pub fragment: FragmentId,
    pub plan: Bytes,
    pub view: ReadView,
    /// The slice whose task leads.
    pub leader: SliceId,
    pub page_bytes: usize,
    pub lane: Lane,
    /// How many there are in all. The more, the longer the slowest usually takes.
    pub tasks: usize,
    /// False if the tasks write, or exchange rows.
    pub repeatable: bool,
    /// Only the gateway holds rows, since a delegate is itself replaced as a whole.
    #[serde(skip)]
    pub holds_rows: bool,
    /// Whether each task confirms premises before its first page.
    pub confirms: bool,
    /// Those that the plan names. A delegate has been sent its own.
    #[serde(skip)]
    pub parcels: Vec<Arc<Parcel>>,
}

/// A first request: to a worker, for some slices.
pub(super) struct Errand {
    pub share: Share,
    /// A plan that has other workers read the slices. Without one the worker reads them itself.
    pub delegation: Option<Bytes>,
}

pub(super) struct Fan {
    line: Line,
    job: Job,
    /// A delegate is told the copies of its slices. A gateway follows the map.
    given: Option<BTreeMap<SliceId, Roles>>,
    errands: usize,
    answered: AtomicUsize,
    started: Instant,
    /// How long three quarters of the errands took to answer, once they have.
    usual: OnceLock<Duration>,
}

type Opening<'f> = BoxFuture<'f, Result<Vec<Batches>, Failure>>;

impl Fan {
    /// Streams that between them cover each of the errands' slices once, each as its first page arrives.
    pub fn out(
        line: Line,
        job: Job,
        given: Option<BTreeMap<SliceId, Roles>>,
        errands: Vec<Errand>,
        setbacks: &Setbacks,
    ) -> BoxStream<'static, Result<Batches>> {
        line.node.hedges.earn(errands.len());
        let (answered, started, usual) = (AtomicUsize::new(0), Instant::now(), OnceLock::new());
        let fan = Arc::new(Fan { line, job, given, errands: errands.len(), answered, started, usual });
        let secure = |errand| fan.clone().secure(errand, setbacks.clone());
        let answers: FuturesUnordered<_> = errands.into_iter().map(secure).collect();
        let streams = |streams: Vec<Batches>| futures::stream::iter(streams).map(Ok);
        answers
            .inspect(move |_| fan.note_answer())
            .map_ok(streams)
            .err_into::<datafusion::common::DataFusionError>()
            .try_flatten()
            .boxed()
    }

    fn secure(self: Arc<Self>, errand: Errand, mut setbacks: Setbacks) -> Opening<'static> {
        async move {
            let (node, worker) = (&self.line.node, errand.share.0);
            let slices: Vec<_> = errand.share.1.iter().map(|&(slice, _)| slice).collect();
            let mut original = self.open(vec![errand]);
            if !self.job.repeatable {
                return original.await;
            }
            let outcome = tokio::select! {
                biased;
                outcome = &mut original => outcome,
                elsewhere = self.hedge_when_due(worker, &slices, &setbacks), if !node.settings.patient => {
                    select_ok([original, self.open(elsewhere)]).await.map(|(streams, _)| streams)
                }
            };
            let Err(failure) = outcome else { return outcome };
            if self.given.is_some() && setbacks.has_any() {
                // Only the gateway can learn of new copies, and so only it should wait for them.
                return Err(failure);
            }
            setbacks.recover(failure, node, &slices).await?;
            let errands = self.errands_for(&slices, &setbacks).into_iter();
            let streams = try_join_all(errands.map(|errand| self.clone().secure(errand, setbacks.clone())));
            Ok(streams.await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    fn errands_for(&self, slices: &[SliceId], setbacks: &Setbacks) -> Vec<Errand> {
        let map = self.line.node.council.map();
        let roles = |&slice| (slice, self.given.as_ref().map_or(map.roles(slice), |given| &given[&slice]));
        let shares = setbacks.choose_copies(&self.line.node, slices.iter().map(roles));
        shares.into_iter().map(|share| Errand { share, delegation: None }).collect()
    }

    fn open(&self, errands: Vec<Errand>) -> Opening<'_> {
        let Job { fragment, ref view, leader, page_bytes, lane, .. } = self.job;
        let open = |Errand { share: (worker, slices), delegation }| {
            let (slices, plan) =
                delegation.map_or_else(|| (slices, self.job.plan.clone()), |plan| (Vec::new(), plan));
            let leads = slices.iter().any(|&(slice, _)| slice == leader);
            let task = Task { fragment, view: view.clone(), slices, leads, lane };
            async move {
                let (node, parcels) = (&self.line.node, &self.job.parcels);
                let run = |ticket| {
                    let parcels = parcels.iter().map(|parcel| parcel.name).collect();
                    Request::Run { ticket, task: task.clone(), plan: plan.clone(), parcels, page_bytes }
                };
                // Each worker's message is a copy of the plan.
                understudy_dialect::reserve(2 * plan.len()).map_err(Failure::Sql)?;
                let batches = loop {
                    match self.line.open(worker, &run).await {
                        Err(Failure::Lacking) => node.parcels.hand_over(&node.peers, worker, parcels).await?,
                        outcome => break outcome?.into_batches(),
                    }
                };
                match self.job.holds_rows {
                    true => Ok(Spool::new(node.state().runtime_env()).fill(batches).await?),
                    false => Ok(batches),
                }
            }
        };
        try_join_all(errands.into_iter().map(open)).boxed()
    }

    /// Ends when `worker` is late and the slices have other copies, with errands to those. A worker that answers
    /// probes is late only if it straggles: otherwise the task is just long, and would be as long anywhere.
    async fn hedge_when_due(&self, worker: WorkerId, slices: &[SliceId], setbacks: &Setbacks) -> Vec<Errand> {
        let node = &self.line.node;
        let mut patience = (FIRST_PATIENCE + PATIENCE_PER_TASK * self.job.tasks as u32).min(LAST_PATIENCE);
        loop {
            sleep(patience).await;
            if self.is_straggling() || !node.peers.answers_within(worker, patience).await {
                let mut avoiding = setbacks.clone();
                avoiding.avoid(worker);
                let elsewhere = self.errands_for(slices, &avoiding);
                if elsewhere.iter().all(|errand| errand.share.0 != worker)
                    && node.hedges.spend(elsewhere.len())
                {
                    return elsewhere;
                }
            }
            patience = (patience * 2).min(LAST_PATIENCE.max(patience));
        }
    }

    fn note_answer(&self) {
        if (self.answered.fetch_add(1, Ordering::Relaxed) + 1) * 4 >= self.errands * 3 {
            self.usual.get_or_init(|| self.started.elapsed());
        }
    }

    fn is_straggling(&self) -> bool {
        self.usual.get().is_some_and(|&usual| self.started.elapsed() > usual.max(FIRST_PATIENCE) * STRAGGLING)
    }
}
