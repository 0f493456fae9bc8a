//! Direct dispatch: a fragment is sent straight to the workers that hold its slices, one message to
//! each.
//!
//! This is the path of most queries.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::streaming_merge::StreamingMergeBuilder;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use understudy_dispatch::{Assignment, Batches, Job, PAGE_BYTES, Scatter, TaskRequest};
use understudy_host::miniature::scaled;
use understudy_operators::{
    Fragment, GatewayBroadcast, Gather, IntermediateGather, Kept, Operation, Sink, is_light,
    nodes_of, pack, pack_merging,
};
use understudy_planner::merge_again;

use super::groups::in_groups;
use super::pushback::Pushback;
use super::{Attempt, redo, small_tables};

/// About how much of a large result waits at the gateway, in a page from each task.
const BYTES_IN_FLIGHT: usize = 8 << 20;

/// A task aggregates this many rows in well under a millisecond.
const BRIEF_ROWS: usize = 16 << 10;

/// Routes the fragment's tasks, sends them, and combines their rows into one stream.
pub(super) fn gather(
    attempt: &Arc<Attempt>,
    gather: &Gather,
    context: &Arc<TaskContext>,
) -> Result<Batches> {
    let gather =
        Gather { fragment: attempt.as_expected(&gather.fragment), order: gather.order.clone() };
    let workers = attempt.workers_for(&gather.fragment);
    let ask = |attempt: &Arc<Attempt>, gather: &Gather, context: &Arc<TaskContext>| {
        from_workers(attempt, gather, attempt.route(&gather.fragment, false), context)
    };
    if !small_tables::suit(attempt, &gather.fragment, workers) {
        return ask(attempt, &gather, context);
    }
    let (attempt, context) = (attempt.clone(), context.clone());
    let starting = async move {
        match small_tables::run(&attempt, &gather.fragment, workers, &context).await? {
            Some(batches) => Ok(batches),
            None => ask(&attempt, &gather, &context),
        }
    };
    Ok(starting.try_flatten_stream().boxed())
}

/// Gets the fragment's rows from these workers, by pushback or by sending them its plan.
pub(super) fn from_workers(
    attempt: &Arc<Attempt>,
    gather: &Gather,
    assignments: Vec<Assignment>,
    context: &Arc<TaskContext>,
) -> Result<Batches> {
    let fragment = &gather.fragment;
    let is_ordered = gather.order.is_some();
    let Some(pushback) = Pushback::of(attempt, fragment, assignments.len()) else {
        let streams = start_tasks(attempt, fragment, is_ordered, assignments)?;
        return Ok(combine(streams, gather, context));
    };
    let (attempt, fragment, own_context) = (attempt.clone(), fragment.clone(), context.clone());
    let starting = async move {
        let (own, declined) = pushback.run(&attempt, &fragment, assignments, own_context).await?;
        let own = stream::iter(own.map(Ok));
        Result::<_>::Ok(match declined.is_empty() {
            true => own.boxed(),
            false => start_tasks(&attempt, &fragment, is_ordered, declined)?.chain(own).boxed(),
        })
    };
    Ok(combine(starting.try_flatten_stream().boxed(), gather, context))
}

/// Sends the plan to these workers. Gives each task's rows, as its first page arrives.
fn start_tasks(
    attempt: &Attempt,
    fragment: &Fragment,
    is_ordered: bool,
    assignments: Vec<Assignment>,
) -> Result<BoxStream<'static, Result<Batches>>> {
    let plan = &fragment.plan;
    let functions = attempt.environment().functions();
    let (pool, repeatable) = (attempt.first_pool(fragment), Sink::of(plan).is_none());
    let job = Job {
        fragment: fragment.id,
        plan: pack(plan, functions)?,
        view: attempt.view.clone(),
        leader: assignments[0].1.first().expect("a fragment without exchanges scans some slice").0,
        page_bytes: (BYTES_IN_FLIGHT / assignments.len()).clamp(PAGE_BYTES / 16, PAGE_BYTES),
        pool,
        is_brief: attempt
            .gateway
            .feedback
            .reads_at_most(fragment, scaled(BRIEF_ROWS) * assignments.len())
            && nodes_of(plan).all(|node| is_light(node) && Sink::of(node).is_none()),
        tasks: assignments.len(),
        repeatable,
        spans_workers: repeatable && attempt.may_span_workers(),
        schema: Some(plan.schema()),
        holds_rows: attempt.retry_state.holds_rows(),
        broadcasts: GatewayBroadcast::cached_in(plan),
    };
    if let Some(restarts) = Sink::of(&fragment.plan).and_then(|sink| sink.restarts.clone()) {
        let counts = redo::gather(attempt, fragment, job, restarts, assignments);
        return Ok(stream::iter([Ok(counts)]).boxed());
    }
    let sorts_everything = is_ordered && Kept::as_planned(plan).fetch().is_none();
    let requests = if job.repeatable && !sorts_everything {
        in_groups(attempt, assignments, |copies| {
            let gather = IntermediateGather { job: job.clone(), copies };
            pack_merging(plan, gather.plan(plan.schema(), Vec::new()), merge_again, functions)
        })?
    } else {
        assignments.into_iter().map(TaskRequest::from).collect()
    };
    Ok(Scatter::start(attempt.caller.clone(), job, None, requests, &attempt.retry_state))
}

/// One stream of all the tasks' rows, in the gather's order if it has one.
pub(super) fn combine(
    streams: BoxStream<'static, Result<Batches>>,
    gather: &Gather,
    context: &Arc<TaskContext>,
) -> Batches {
    let Some(order) = gather.order.clone() else {
        return streams.try_flatten_unordered(None).boxed();
    };
    let (schema, context) = (gather.fragment.plan.schema(), context.clone());
    let merging = streams.try_collect::<Vec<_>>().and_then(async move |mut streams| {
        if streams.len() == 1 {
            return Ok(streams.remove(0));
        }
        let typed = |batches| Box::pin(RecordBatchStreamAdapter::new(schema.clone(), batches)) as _;
        StreamingMergeBuilder::new()
            .with_streams(streams.into_iter().map(typed).collect())
            .with_schema(schema.clone())
            .with_expressions(&order)
            .with_metrics(BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0))
            .with_batch_size(context.session_config().batch_size())
            .with_reservation(MemoryConsumer::new(Gather::NAME).register(context.memory_pool()))
            .build()
            .map(StreamExt::boxed)
    });
    merging.try_flatten_stream().boxed()
}
