//! One task on several threads, so that a worker with more cores than slices uses them all.
//!
//! A *pipeline* is a large scan and the nodes above it that take its rows one by one: filters, the
//! probing side of joins, and perhaps a partial aggregate at the top. Each thread runs the whole
//! pipeline on whichever parts it takes from a common queue, and all share each join's hash table.
//! Only the worker knows its cores, so it arranges this.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::scan::{ChosenParts, Parts};
use crate::batches::Batches;
use crate::failure::Failure;
use crate::node::provided;
use crate::operators::{
    Operation, PerPart, Plan, RunningTask, RuntimeFilter, Scan, Sink, Spilling, nodes_of,
    with_like_inputs,
};
use crate::pools::PriorityPool;

pub(crate) fn with_threads(plan: Plan) -> Result<Plan> {
    if nodes_of(&plan).filter_map(Scan::of).any(|scan| scan.is_large) {
        arrange(&plan)
    } else {
        Ok(plan)
    }
}

fn arrange(plan: &Plan) -> Result<Plan> {
    // These rearrange the plans beneath them, or keep to a budget of memory.
    if plan.children().is_empty()
        || PerPart::of(plan).is_some()
        || Sink::of(plan).is_some()
        || Spilling::of(plan).is_some()
    {
        return Ok(plan.clone());
    }
    let is_partial =
        plan.downcast_ref::<AggregateExec>().is_some_and(|it| *it.mode() == AggregateMode::Partial);
    let top = if is_partial { plan.children()[0] } else { plan };
    if let Some(scan) =
        scan_beneath(top).filter(|scan| scan.is_large && plan.output_ordering().is_none())
    {
        let parallel = Parallel { scan: scan.clone(), queue: Arc::default() };
        let pipeline = reading_from(plan, &parallel.queue)?;
        return Ok(parallel.in_place_of(plan, vec![pipeline]));
    }
    with_like_inputs(plan, plan.children().into_iter().map(arrange).collect::<Result<_>>()?)
}

/// Whether the join's rows for each row of its right side depend on no other such row.
pub(crate) fn probes(join: &HashJoinExec) -> bool {
    use datafusion::common::JoinType::*;
    !join.null_aware
        && matches!(join.join_type(), Inner | Right | RightSemi | RightAnti | RightMark)
}

fn scan_beneath(plan: &Plan) -> Option<&Scan> {
    let streams = plan.is::<ProjectionExec>()
        || plan.is::<FilterExec>()
        || plan.is::<CooperativeExec>()
        || RuntimeFilter::of(plan).is_some()
        || plan.downcast_ref::<HashJoinExec>().is_some_and(probes);
    if streams && plan.fetch().is_none() {
        scan_beneath(plan.children().pop()?)
    } else {
        Scan::of(plan)
    }
}

fn reading_from(plan: &Plan, queue: &Queue) -> Result<Plan> {
    let mut inputs = plan.children();
    let Some(streamed) = inputs.pop() else {
        return Ok(
            Queued { scan: plan.clone(), queue: queue.clone() }.in_place_of(plan, Vec::new())
        );
    };
    let inputs = inputs.into_iter().map(arrange).chain([reading_from(streamed, queue)]);
    with_like_inputs(plan, inputs.collect::<Result<_>>()?)
}

type Queue = Arc<Mutex<VecDeque<Parts>>>;

/// Runs its input, a pipeline, several times at once.
struct Parallel {
    scan: Scan,
    queue: Queue,
}

/// Stands in for the pipeline's scan.
struct Queued {
    scan: Plan,
    queue: Queue,
}

impl Operation for Parallel {
    const NAME: &str = "Parallel";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, pipeline) = (provided::<RunningTask>(&context)?, inputs[0].clone());
        let batches = async move {
            let parts = self.scan.parts(&running).await?.into_iter();
            let mut parts: Vec<_> = parts
                .flat_map(|(slice, parts)| parts.into_iter().map(move |part| (slice, part)))
                .collect();
            // With the smallest last, the threads finish together.
            parts.sort_by_key(|(_, part)| std::cmp::Reverse(part.stored_rows()));
            let threads = threads_for(&running).min(parts.len());
            self.queue
                .lock()
                .extend(parts.into_iter().map(|(slice, part)| vec![(slice, vec![part])]));
            if threads <= 1 {
                return Ok(pipeline.execute(0, context)?.boxed());
            }
            let (pools, pool) =
                (&running.caller.node.pools, running.task.pool.max(PriorityPool::Steady));
            let start = |_| {
                Ok(pools.stream(pool, pipeline.execute(0, context.clone())?.map_err(Failure::from)))
            };
            let threads = (0..threads).map(start).collect::<Result<Vec<_>>>()?;
            Result::<Batches>::Ok(stream::select_all(threads).err_into().boxed())
        };
        Ok(batches.try_flatten_stream().boxed())
    }
}

/// The task's share of the worker's cores, of which a priority pool has two threads for each.
pub(crate) fn threads_for(running: &RunningTask) -> usize {
    let node = &running.caller.node;
    let layout = &node.council.map().layout;
    (node.settings.threads * running.task.slices.len() * layout.worker_count())
        .div_ceil(2 * layout.slices().len())
}

impl Operation for Queued {
    const NAME: &str = "Queued";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, queue) = (provided::<RunningTask>(&context)?, self.queue.clone());
        let read = move |parts| {
            let config =
                context.session_config().clone().with_extension(Arc::new(ChosenParts(parts)));
            self.scan.execute(0, running.caller.node.context(config))
        };
        Ok(stream::iter(std::iter::from_fn(move || queue.lock().pop_front()))
            .map(read)
            .try_flatten()
            .boxed())
    }
}

macro_rules! shown_by_name {
    ($($operation:ty),*) => {$(
        impl fmt::Display for $operation {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(Self::NAME)
            }
        }

        impl fmt::Debug for $operation {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(Self::NAME)
            }
        }
    )*};
}

shown_by_name!(Parallel, Queued);
