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
use super::{Attempt, Setbacks, redo};
use crate::node::provided;
use crate::operators::{Batches, Confirm, Fragment, Gather, Operation, Plan, Sink, pack, relabel};
use crate::planning::merge_again;
use crate::serving::Running;
use crate::transport::PAGE_BYTES;

/// About how much of a large result waits at the gateway, in a page from each task.
const BYTES_IN_FLIGHT: usize = 8 << 20;

/// Whether a first page from each of the fragment's tasks is word from every slice. A delegate's is not.
pub(super) fn can_confirm(attempt: &Attempt, fragment: &Fragment) -> bool {
    let layout = attempt.layout();
    attempt.is_direct(fragment)
        && attempt.tasks_for(fragment.rows, false) <= attempt.tuning().most_direct_tasks
        && fragment.slices(layout).len() == layout.slices().len()
}

pub(super) fn gather(attempt: &Arc<Attempt>, gather: &Gather, context: &Arc<TaskContext>) -> Result<Batches> {
    let fragment = &gather.fragment;
    let shares = attempt.route(fragment, false);
    let carries = |_: &_| Confirm::of(&fragment.plan).is_none() && can_confirm(attempt, fragment);
    let (plan, carried) = match attempt.premises.unconfirmed().filter(carries) {
        Some((confirm, upto)) => {
            (confirm.plan(fragment.plan.schema(), vec![fragment.plan.clone()]), Some(upto))
        }
        None => (fragment.plan.clone(), None),
    };
    let job = Job {
        fragment: fragment.id,
        plan: pack(&plan)?,
        view: attempt.view,
        leader: shares[0].1.first().expect("a fragment without exchanges scans some slice").0,
        page_bytes: (BYTES_IN_FLIGHT / shares.len()).clamp(PAGE_BYTES / 16, PAGE_BYTES),
        repeatable: Sink::of(&fragment.plan).is_none(),
    };
    if let Some(restarts) = Sink::of(&fragment.plan).and_then(|sink| sink.restarts.clone()) {
        return Ok(redo::gather(attempt, fragment.plan.clone(), job, restarts, shares));
    }
    let sorts_everything = gather.order.is_some() && fragment.plan.fetch().is_none();
    let errands = if shares.len() > attempt.tuning().most_direct_tasks && job.repeatable && !sorts_everything
    {
        let groups = shares.chunks(shares.len().isqrt());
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

/// The group's first worker stands for it. Always choosing the same one keeps connections few.
fn delegate(attempt: &Attempt, plan: &Plan, job: &Job, group: &[Share]) -> Result<Errand> {
    let map = attempt.node().council.map();
    let slices: Vec<_> = group.iter().flat_map(|(_, slices)| slices).copied().collect();
    let copies = slices.iter().map(|&(slice, _)| (slice, *map.roles(slice))).collect();
    let delegated = Delegated { job: job.clone(), copies }.plan(plan.schema(), Vec::new());
    Ok(Errand { share: (group[0].0, slices), delegation: Some(pack(&merge_again(plan, delegated)?)?) })
}

/// On a delegate: the rows that a job gives for these slices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Delegated {
    job: Job,
    copies: BTreeMap<SliceId, Roles>,
}

impl Operation for Delegated {
    const NAME: &str = "Delegated";

    fn run(self: Arc<Self>, _: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<Batches> {
        let (line, setbacks) = (provided::<Running>(&context)?.line.clone(), Setbacks::default());
        let shares =
            setbacks.choose_copies(&line.node, self.copies.iter().map(|(&slice, roles)| (slice, roles)));
        let errands = shares.into_iter().map(|share| Errand { share, delegation: None }).collect();
        let streams = Fan::out(line, self.job.clone(), Some(self.copies.clone()), errands, &setbacks);
        Ok(streams.try_flatten_unordered(None).map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for Delegated {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Gather {} slices for the gateway", self.copies.len())
    }
}
