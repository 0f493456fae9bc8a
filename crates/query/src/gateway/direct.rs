//! Direct dispatch: a fragment is sent straight to the workers that hold its slices, one message to
//! each.
//!
//! This is the path of most queries.
//!
//! With very many workers, even one message to each is too much for a gateway. It then sends the
//! fragment to a few workers that act as *intermediate aggregators*: each runs it on a group of
//! workers, and merges what they return. If an aggregator fails, the gateway asks that group
//! itself.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::streaming_merge::StreamingMergeBuilder;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{StreamExt, TryFutureExt, TryStreamExt};

use super::{Attempt, redo};
use crate::batches::Batches;
use crate::dispatch::{Assignment, Job, Scatter, TaskRequest};
use crate::operators::{GatewayBroadcast, Gather, IntermediateGather, Operation, Plan, Sink, pack};
use crate::planner::merge_again;
use crate::transport::PAGE_BYTES;

/// About how much of a large result waits at the gateway, in a page from each task.
const BYTES_IN_FLIGHT: usize = 8 << 20;

/// How many workers of a group take turns as its aggregator. Each keeps a connection to all the
/// others.
const AGGREGATORS_PER_GROUP: usize = 8;

/// Routes the fragment's tasks, sends them, and combines their rows into one stream.
pub(super) fn gather(
    attempt: &Arc<Attempt>,
    gather: &Gather,
    context: &Arc<TaskContext>,
) -> Result<Batches> {
    let fragment = &attempt.as_expected(&gather.fragment);
    let (plan, assignments) = (fragment.plan.clone(), attempt.route(fragment, false));
    let job = Job {
        fragment: fragment.id,
        plan: pack(&plan)?,
        view: attempt.view.clone(),
        leader: assignments[0].1.first().expect("a fragment without exchanges scans some slice").0,
        page_bytes: (BYTES_IN_FLIGHT / assignments.len()).clamp(PAGE_BYTES / 16, PAGE_BYTES),
        pool: attempt.first_pool(fragment),
        tasks: assignments.len(),
        repeatable: Sink::of(&fragment.plan).is_none(),
        holds_rows: attempt.retry_state.holds_rows(),
        broadcasts: GatewayBroadcast::cached_in(&plan),
    };
    if let Some(restarts) = Sink::of(&fragment.plan).and_then(|sink| sink.restarts.clone()) {
        return Ok(redo::gather(attempt, fragment, job, restarts, assignments));
    }
    let sorts_everything = gather.order.is_some() && fragment.plan.fetch().is_none();
    let requests = if assignments.len() > attempt.context.tuning.max_direct_tasks
        && job.repeatable
        && !sorts_everything
    {
        // Groups go by the workers' numbers, so that they stay the same when some are absent and
        // connections stay few.
        let size = attempt.context.layout.worker_count().isqrt() as u32;
        let groups = assignments.chunk_by(|(one, _), (other, _)| one.0 / size == other.0 / size);
        groups
            .map(|group| through_aggregator(attempt, &fragment.plan, &job, group))
            .collect::<Result<_>>()?
    } else {
        assignments
            .into_iter()
            .map(|assignment| TaskRequest { assignment, aggregator_plan: None })
            .collect()
    };
    let streams = Scatter::start(attempt.caller.clone(), job, None, requests, &attempt.retry_state);

    let Some(order) = gather.order.clone() else {
        return Ok(streams.try_flatten_unordered(None).boxed());
    };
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

/// The request that has one of the group's workers run the job on all of them. Workers take turns
/// at this, since it is more work than a task is.
fn through_aggregator(
    attempt: &Attempt,
    plan: &Plan,
    job: &Job,
    group: &[Assignment],
) -> Result<TaskRequest> {
    let map = attempt.node().council.map();
    let slices: Vec<_> = group.iter().flat_map(|(_, slices)| slices).copied().collect();
    let copies = slices.iter().map(|&(slice, _)| (slice, *map.roles(slice))).collect();
    let intermediate =
        IntermediateGather { job: job.clone(), copies }.plan(plan.schema(), Vec::new());
    let turn = attempt.caller.query.number as usize % AGGREGATORS_PER_GROUP;
    let (worker, _) = group[turn * group.len() / AGGREGATORS_PER_GROUP];
    Ok(TaskRequest {
        assignment: (worker, slices),
        aggregator_plan: Some(pack(&merge_again(plan, intermediate)?)?),
    })
}
