//! A fragment whose tasks talk only to the gateway: one message to each worker, and for a short query one reply.
//!
//! Until its first page is used a task can be replaced by tasks on the other copies of its slices. That is done when
//! it fails, and also as a *hedge* when it is merely late, and then the first to answer wins. So a paused worker
//! costs a dashboard some milliseconds, and not the second or two that it takes to be sure.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::streaming_merge::StreamingMergeBuilder;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::{BoxFuture, select_ok, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use tokio::time::{Instant, sleep};
use understudy_placement::{SliceId, WorkerId};

use super::routing::Share;
use super::{Attempt, Setbacks};
use crate::failure::Failure;
use crate::lanes::Lane;
use crate::operators::{Batches, Codec, Gather, Operation, Sink};
use crate::transport::{Cursor, FragmentId, Request};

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

    fn spend(&self) -> bool {
        let subtract = |earned: usize| earned.checked_sub(TASKS_PER_HEDGE);
        self.earned.try_update(Ordering::Relaxed, Ordering::Relaxed, subtract).is_ok()
    }
}

pub(super) fn gather(attempt: Arc<Attempt>, gather: &Gather, context: &Arc<TaskContext>) -> Result<Batches> {
    let fragment = &gather.fragment;
    let shares = attempt.route(fragment, false);
    attempt.gateway.hedges.earn(shares.len());
    let fan = Arc::new(Fan {
        fragment: fragment.id,
        plan: Codec::encode(&fragment.plan)?,
        leader: shares.iter().flat_map(|(_, slices)| slices).map(|&(slice, _)| slice).next(),
        repeatable: Sink::of(&fragment.plan).is_none(),
        tasks: shares.len(),
        answered: AtomicUsize::new(0),
        started: Instant::now(),
        usual: std::sync::OnceLock::new(),
        attempt,
    });
    assert!(fan.leader.is_some(), "a fragment without exchanges scans some slice");
    let secure = |share| fan.clone().secure(share, fan.attempt.setbacks.clone());
    let answers: FuturesUnordered<_> = shares.into_iter().map(secure).collect();
    let cursors =
        answers.inspect(move |_| fan.note_answer()).map_ok(|cursors| futures::stream::iter(cursors).map(Ok));
    let streams =
        cursors.err_into::<datafusion::common::DataFusionError>().try_flatten().map_ok(Cursor::into_batches);

    let Some(order) = gather.order.clone() else { return Ok(streams.try_flatten_unordered(None).boxed()) };
    let (schema, context) = (fragment.plan.schema(), context.clone());
    let merging = streams.try_collect::<Vec<_>>().and_then(async move |streams| {
        let typed = |batches| Box::pin(RecordBatchStreamAdapter::new(schema.clone(), batches)) as _;
        StreamingMergeBuilder::new()
            .with_streams(streams.into_iter().map(typed).collect())
            .with_schema(schema.clone())
            .with_expressions(&order)
            .with_metrics(BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0))
            .with_batch_size(context.session_config().batch_size())
            .with_reservation(MemoryConsumer::new(Gather::NAME).register(context.memory_pool()))
            .build()
    });
    Ok(merging.try_flatten_stream().boxed())
}

/// The tasks of one fragment, under way.
struct Fan {
    attempt: Arc<Attempt>,
    fragment: FragmentId,
    plan: Bytes,
    leader: Option<SliceId>,
    /// False if the tasks write.
    repeatable: bool,
    tasks: usize,
    answered: AtomicUsize,
    started: Instant,
    /// How long three quarters of the tasks took to answer, once they have.
    usual: std::sync::OnceLock<Duration>,
}

type Opening<'f> = BoxFuture<'f, Result<Vec<Cursor>, Failure>>;

impl Fan {
    /// Cursors that between them cover the share's slices once.
    fn secure(self: Arc<Self>, share: Share, mut setbacks: Setbacks) -> Opening<'static> {
        async move {
            if !self.repeatable {
                return self.open(vec![share]).await;
            }
            let (node, worker) = (self.attempt.node(), share.0);
            let slices: Vec<_> = share.1.iter().map(|&(slice, _)| slice).collect();
            let mut original = self.open(vec![share]);
            let outcome = tokio::select! {
                biased;
                outcome = &mut original => outcome,
                elsewhere = self.hedge_when_due(worker, &slices, &setbacks) => {
                    select_ok([original, self.open(elsewhere)]).await.map(|(cursors, _)| cursors)
                }
            };
            let Err(failure) = outcome else { return outcome };
            setbacks.recover(failure, node, &slices).await?;
            let shares = setbacks.share_out(node, &node.council.map(), slices);
            let cursors =
                try_join_all(shares.into_iter().map(|share| self.clone().secure(share, setbacks.clone())));
            Ok(cursors.await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    fn open(&self, shares: Vec<Share>) -> Opening<'_> {
        let open = |share| {
            let (worker, task) = self.attempt.task(self.fragment, share, self.leader, Lane::Quick);
            self.attempt.line.open(worker, move |ticket| Request::Run {
                ticket,
                task,
                plan: self.plan.clone(),
            })
        };
        try_join_all(shares.into_iter().map(open)).boxed()
    }

    /// Ends when `worker` is late and its slices have other copies, with the shares of those. A worker that answers
    /// probes is late only if it straggles: otherwise the task is just long, and would be as long anywhere.
    async fn hedge_when_due(&self, worker: WorkerId, slices: &[SliceId], setbacks: &Setbacks) -> Vec<Share> {
        let node = self.attempt.node();
        let mut patience = FIRST_PATIENCE + PATIENCE_PER_TASK * self.tasks as u32;
        loop {
            sleep(patience).await;
            if self.is_straggling() || !node.peers.answers_within(worker, patience).await {
                let mut elsewhere = setbacks.clone();
                elsewhere.avoid(worker);
                let shares = elsewhere.share_out(node, &node.council.map(), slices.iter().copied());
                if shares.iter().all(|(other, _)| *other != worker) && self.attempt.gateway.hedges.spend() {
                    return shares;
                }
            }
            patience = (patience * 2).min(LAST_PATIENCE.max(patience));
        }
    }

    fn note_answer(&self) {
        if (self.answered.fetch_add(1, Ordering::Relaxed) + 1) * 4 >= self.tasks * 3 {
            self.usual.get_or_init(|| self.started.elapsed());
        }
    }

    fn is_straggling(&self) -> bool {
        self.usual.get().is_some_and(|&usual| self.started.elapsed() > usual.max(FIRST_PATIENCE) * STRAGGLING)
    }
}
