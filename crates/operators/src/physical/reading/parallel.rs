//! One task on several threads, so that a worker with more cores than slices uses them all.
//!
//! A *pipeline* is a scan and the nodes above it that take its rows one by one: filters, the
//! probing side of joins, and perhaps a partial aggregate or a top-N's [`Best`] at the top. Each
//! thread runs the whole pipeline on whichever parts it takes from a common queue, and all share
//! each join's hash table. Only the worker knows its cores, so it arranges this.
//!
//! A scan that is expected to give many rows gets its threads at once. One that gives few may still
//! have many to test, so it gets them when its own pace shows that it is not a short one.

use std::fmt;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryStreamExt, stream};
use understudy_dispatch::{Batches, Failure, PriorityPool, QUICK_FOR_A_TASK, processor_time};
use understudy_host::miniature::scaled;

use super::best::Best;
use super::queue::Shared;
use super::steps::OnBlocks;
use crate::environment::provided;
use crate::physical::{
    Indexing, Kept, Operation, PerPart, Plan, RunningTask, RuntimeFilter, Scan, Sink, Spilling,
    nodes_of, with_like_inputs,
};

/// A scan is judged by its pace only once it has run for this long.
const TRIAL: Duration = Duration::from_micros(400);
/// Fewer stored rows than this are not worth waking a thread for.
const MIN_ROWS_LEFT: usize = 64 << 10;

/// Arranges how each scan of a worker's plan is read: on which threads, and with which of the nodes
/// above it.
pub(crate) fn with_threads(plan: Plan) -> Result<Plan> {
    arrange(&plan, Place::Free)
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Free,
    /// Something above decides which parts the scan of the last input reads.
    InPipeline,
    /// Something above keeps to a budget of memory, which more threads would break.
    Serial,
}

fn arrange(plan: &Plan, place: Place) -> Result<Plan> {
    // It rearranges the plan beneath it.
    if Sink::of(plan).is_some() {
        return Ok(plan.clone());
    }
    // Threads cannot share its join's index, so that join is in no pipeline.
    if Indexing::of(plan).is_some() && plan.children()[0].is::<HashJoinExec>() {
        let join = plan.children()[0];
        let sides = join.children().into_iter().map(|side| arrange(side, place));
        return with_like_inputs(
            plan,
            vec![with_like_inputs(join, sides.collect::<Result<_>>()?)?],
        );
    }
    if place == Place::Free
        && let Some(best) = Best::beneath(plan)
    {
        let input = plan.children()[0];
        let best = best.in_place_of(input, vec![input.clone()]);
        return with_like_inputs(plan, vec![arrange(&best, place)?]);
    }
    let top = if is_partial(plan) || Best::of(plan).is_some() { plan.children()[0] } else { plan };
    if place == Place::Free
        && plan.output_ordering().is_none()
        && let Some(scan) = scan_beneath(top).cloned()
    {
        return Ok(Parallel { scan }.in_place_of(plan, vec![arrange(plan, Place::InPipeline)?]));
    }
    if OnBlocks::suits(plan) {
        return Ok(OnBlocks.in_place_of(plan, vec![plan.clone()]));
    }
    let old = plan.children();
    let place_of = |nth: usize| match place {
        _ if PerPart::of(plan).is_some() || Spilling::of(plan).is_some() => Place::Serial,
        Place::InPipeline if nth + 1 < old.len() => Place::Free,
        same => same,
    };
    let new = old.iter().enumerate().map(|(nth, input)| arrange(input, place_of(nth)));
    let new = new.collect::<Result<Vec<_>>>()?;
    let is_unchanged = old.iter().zip(&new).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, new) }
}

/// Whether nearly all of a fragment's work is in one pipeline that leaves few rows, so that threads
/// serve it as well as further tasks would.
pub fn suits_threads(fragment: &Plan) -> bool {
    let top = Kept::as_planned(fragment);
    let has_one_scan = || nodes_of(top).filter_map(Scan::of).count() == 1;
    PerPart::of(top).is_some()
        || (is_partial(top) && scan_beneath(top.children()[0]).is_some() && has_one_scan())
}

fn is_partial(plan: &Plan) -> bool {
    plan.downcast_ref::<AggregateExec>().is_some_and(|it| *it.mode() == AggregateMode::Partial)
}

/// Whether the join's rows for each row of its right side depend on no other such row.
pub fn probes(join: &HashJoinExec) -> bool {
    use datafusion::common::JoinType::*;
    !join.null_aware
        && matches!(join.join_type(), Inner | Right | RightSemi | RightAnti | RightMark)
}

/// The scan of the pipeline whose streaming nodes end with `plan`.
pub(super) fn scan_beneath(plan: &Plan) -> Option<&Plan> {
    let streams = plan.is::<ProjectionExec>()
        || plan.is::<FilterExec>()
        || plan.is::<CooperativeExec>()
        || RuntimeFilter::of(plan).is_some()
        || plan.downcast_ref::<HashJoinExec>().is_some_and(probes);
    if streams && plan.fetch().is_none() {
        scan_beneath(plan.children().pop()?)
    } else {
        Scan::of(plan).and(Some(plan))
    }
}

/// The scan that `plan` is, or that it only shares among threads.
pub(crate) fn scan_beneath_threads(plan: &Plan) -> Option<&Scan> {
    Scan::of(Parallel::of(plan).map_or(plan, |_| plan.children()[0]))
}

/// Runs its input, a pipeline, several times at once if that is worth it.
#[derive(Debug)]
pub(crate) struct Parallel {
    scan: Plan,
}

impl Parallel {
    /// How many parts are left, if it is time to share them out after `used` of the processor.
    fn parts_to_share(
        &self,
        shared: &Shared,
        running: &RunningTask,
        used: Duration,
    ) -> Option<usize> {
        let mut queue = shared.queue.lock();
        let queue = queue.as_mut()?;
        let pace = used.as_secs_f64() / queue.rows_taken.max(1) as f64;
        // Such a task would be leaving the quick pool in any case.
        let is_long = used >= TRIAL
            && queue.rows_left >= scaled(MIN_ROWS_LEFT)
            && pace * queue.rows_left as f64 > QUICK_FOR_A_TASK.as_secs_f64();
        (is_long || Scan::of(&self.scan)?.is_long_in(running)).then(|| {
            queue.sort_for_threads();
            queue.len() + usize::from(queue.rows_taken > 0)
        })
    }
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
        let shared = Shared::new(&self.scan, None);
        let context = shared.provide(&context)?;
        let mut batches: Batches = pipeline.execute(0, context.clone())?;
        let (mut threads, mut used) = (threads_for(&running), Duration::ZERO);
        Ok(stream::poll_fn(move |task| {
            if threads > 1
                && let Some(parts) = self.parts_to_share(&shared, &running, used)
                && let count @ 2.. = std::mem::replace(&mut threads, 1).min(parts)
            {
                let mut copies = vec![std::mem::replace(&mut batches, stream::empty().boxed())];
                for _ in 1..count {
                    copies.push(pipeline.execute(0, context.clone())?);
                }
                let (pools, pool) =
                    (&running.caller.node.pools, running.task.pool.max(PriorityPool::Steady));
                let start = |copy: Batches| pools.stream(pool, copy.map_err(Failure::from));
                batches = stream::select_all(copies.into_iter().map(start)).err_into().boxed();
            }
            if threads <= 1 {
                return batches.poll_next_unpin(task);
            }
            // The time before the scan began went on the hash tables of joins.
            let before = shared.queue.lock().is_some().then(processor_time);
            let polled = batches.poll_next_unpin(task);
            used += before.map_or(Duration::ZERO, |before| processor_time().saturating_sub(before));
            if matches!(polled, Poll::Ready(None | Some(Err(_)))) {
                threads = 1;
            }
            polled
        })
        .boxed())
    }
}

/// The task's share of the worker's cores, of which a priority pool has two threads for each.
pub(crate) fn threads_for(running: &RunningTask) -> usize {
    // Each would hold a batch of its own, even if they took turns.
    if running.caller.query.is_frugal {
        return 1;
    }
    let node = &running.caller.node;
    let layout = &node.council.map().layout;
    (node.settings.threads * running.task.slices.len() * layout.worker_count())
        .div_ceil(2 * layout.slices().len())
        .min(node.pools.threads())
}

impl fmt::Display for Parallel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
