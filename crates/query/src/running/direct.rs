//! A fragment that needs nothing from other workers, sent straight to those that hold its slices.
//!
//! With very many workers even one message to each is too much for a gateway. It then sends the fragment to a few
//! *delegates*, each of which runs it on a group of workers and merges what they return. If a delegate fails, the
//! gateway asks that group itself.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::task::{Poll, ready};

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::streaming_merge::StreamingMergeBuilder;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use understudy_placement::{Roles, SliceId};

use super::fan::{Errand, Fan, Job};
use super::routing::Share;
use super::{Attempt, Setbacks, redo, wide};
use crate::node::provided;
use crate::operators::{Batches, Confirm, Fragment, Gather, Operation, Plan, Relayed, Sink, pack, relabel};
use crate::planning::merge_again;
use crate::serving::Running;
use crate::transport::PAGE_BYTES;

/// About how much of a large result waits at the gateway, in a page from each task.
const BYTES_IN_FLIGHT: usize = 8 << 20;

/// Each keeps a connection to every worker of its group.
const DELEGATES_PER_GROUP: usize = 8;

/// Whether a first page from each of the fragment's tasks is word from every slice.
pub(super) fn can_confirm(attempt: &Attempt, fragment: &Fragment) -> bool {
    let layout = attempt.layout();
    attempt.is_direct(fragment) && fragment.slices(layout).len() == layout.slices().len()
}

pub(super) fn gather(attempt: &Arc<Attempt>, gather: &Gather, context: &Arc<TaskContext>) -> Result<Batches> {
    let fragment = &attempt.as_expected(&gather.fragment);
    let exchanges = !attempt.is_direct(fragment);
    let (plan, shares) = match exchanges {
        true => wide::lower(attempt, gather)?,
        false => (fragment.plan.clone(), attempt.route(fragment, false)),
    };
    let carries = |_: &_| Confirm::of(&fragment.plan).is_none() && can_confirm(attempt, fragment);
    let (plan, carried) = match attempt.premises.unconfirmed().filter(carries) {
        Some((confirm, upto)) => (confirm.plan(fragment.plan.schema(), vec![plan]), Some(upto)),
        None => (plan, None),
    };
    let job = Job {
        fragment: fragment.id,
        plan: pack(&plan)?,
        view: attempt.view.clone(),
        leader: shares[0].1.first().expect("a fragment without exchanges scans some slice").0,
        page_bytes: (BYTES_IN_FLIGHT / shares.len()).clamp(PAGE_BYTES / 16, PAGE_BYTES),
        lane: attempt.first_lane(fragment),
        tasks: shares.len(),
        repeatable: Sink::of(&fragment.plan).is_none() && !exchanges,
        holds_rows: attempt.setbacks.holds_rows(),
        confirms: carried.is_some(),
        parcels: Relayed::parcels_of(&plan),
    };
    if let Some(restarts) =
        Sink::of(&fragment.plan).and_then(|sink| sink.restarts.clone()).filter(|_| !exchanges)
    {
        return Ok(redo::gather(attempt, fragment, job, restarts, shares));
    }
    let sorts_everything = gather.order.is_some() && fragment.plan.fetch().is_none();
    let errands = if shares.len() > attempt.tuning().most_direct_tasks
        && (job.repeatable || exchanges)
        && !sorts_everything
    {
        // Groups go by the workers' numbers, so that they stay the same when some are absent and connections stay few.
        let size = attempt.layout().worker_count().isqrt() as u32;
        let groups = shares.chunk_by(|(one, _), (other, _)| one.0 / size == other.0 / size);
        groups.map(|group| delegate(attempt, &fragment.plan, &job, group)).collect::<Result<_>>()?
    } else {
        shares.into_iter().map(|share| Errand { share, delegation: None }).collect()
    };
    let mut streams = Fan::out(attempt.line.clone(), job, None, errands, &attempt.setbacks);
    if let Some(upto) = carried {
        let (attempt, mut failed) = (attempt.clone(), false);
        let mut answers = streams;
        let noting = futures::stream::poll_fn(move |context| {
            let answer = ready!(answers.poll_next_unpin(context));
            failed |= matches!(answer, Some(Err(_)));
            if answer.is_none() && !failed {
                attempt.premises.note_confirmed(upto);
            }
            Poll::Ready(answer)
        });
        streams = noting.boxed();
    }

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

/// Some of the group's workers take turns to stand for it, since that is more work than a task is.
fn delegate(attempt: &Attempt, plan: &Plan, job: &Job, group: &[Share]) -> Result<Errand> {
    let map = attempt.node().council.map();
    let slices: Vec<_> = group.iter().flat_map(|(_, slices)| slices).copied().collect();
    let copies = slices.iter().map(|&(slice, _)| (slice, *map.roles(slice))).collect();
    let delegated = Delegated { job: job.clone(), copies, shares: (!job.repeatable).then(|| group.to_vec()) }
        .plan(plan.schema(), Vec::new());
    let turn = attempt.line.query.number as usize % DELEGATES_PER_GROUP;
    let (worker, _) = group[turn * group.len() / DELEGATES_PER_GROUP];
    Ok(Errand { share: (worker, slices), delegation: Some(pack(&merge_again(plan, delegated)?)?) })
}

/// On a delegate: the rows that a job gives for these slices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Delegated {
    job: Job,
    copies: BTreeMap<SliceId, Roles>,
    /// Given if the delegate may not choose among the copies.
    shares: Option<Vec<Share>>,
}

impl Operation for Delegated {
    const NAME: &str = "Delegated";

    fn run(self: Arc<Self>, _: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<Batches> {
        let (running, setbacks) = (provided::<Running>(&context)?, Setbacks::default());
        let copies = self.copies.iter().map(|(&slice, roles)| (slice, roles));
        let shares =
            self.shares.clone().unwrap_or_else(|| setbacks.choose_copies(&running.line.node, copies));
        let errands = shares.into_iter().map(|share| Errand { share, delegation: None }).collect();
        let job = Job { parcels: running.parcels.clone(), ..self.job.clone() };
        let mut streams = Fan::out(running.line.clone(), job, Some(self.copies.clone()), errands, &setbacks);
        if self.job.confirms {
            // The delegate's first page must be word from its whole group.
            let all = streams.try_collect::<Vec<_>>().map_ok(|all| futures::stream::iter(all).map(Ok));
            streams = all.try_flatten_stream().boxed();
        }
        Ok(streams.try_flatten_unordered(None).map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for Delegated {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Gather {} slices for the gateway", self.copies.len())
    }
}
