//! Instrumentation for `EXPLAIN ANALYZE`: the rows and the time of each step of a plan.
//!
//! The plan that runs is not the plan that is shown, because whoever runs it first rewrites it. The
//! rewrites match on the shape of the plan, so measuring nodes can be added only after them, or
//! another plan would be measured. But a node that replaces another takes over its very properties.
//! The address of those therefore tells which step of the original a node stands for.
//!
//! A step's time is the processor time that it uses apart from its inputs, so the times add up.

use std::cell::Cell;
use std::fmt;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::StreamExt;
use parking_lot::Mutex;
use understudy_dispatch::{Batches, FragmentId, RowCounts, StepCount, StepId, processor_time};
use understudy_placement::WorkerId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Operation, Plan, with_like_inputs};

thread_local! {
    /// The time that the inputs of the step that is being polled have taken so far in this poll.
    static OF_INPUTS: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// The nodes of an original plan, each after those above it.
pub type Steps = Vec<(Plan, StepId)>;

/// Names each node of a fragment by its path from the top, which is the same on every node, and
/// does not change when an exchange at a leaf is replaced by the node that receives its rows.
pub fn steps_of(plan: &Plan, fragment: FragmentId) -> Steps {
    let (mut steps, mut unvisited) = (Vec::new(), vec![(plan, 0)]);
    while let Some((node, path)) = unvisited.pop() {
        steps.push((node.clone(), StepId::OnWorkers(fragment, path)));
        let longer = |nth: u32| xxh3_64_with_seed(&nth.to_le_bytes(), path);
        unvisited.extend(node.children().into_iter().zip((0..).map(longer)));
    }
    steps
}

/// Which of `steps` a node is, or stands for.
pub fn step_for(node: &Plan, steps: &Steps) -> Option<StepId> {
    // A node may have the very properties of its input, so the names must decide.
    let mut alike = steps.iter().filter(|(it, _)| Arc::ptr_eq(it.properties(), node.properties()));
    alike.clone().find(|(it, _)| it.name() == node.name()).or(alike.next()).map(|(_, step)| *step)
}

/// `plan`, which is ready to run, with each node that stands for one of `steps` measured.
/// `worker` is the one that runs it, if a worker does.
pub fn measured(
    plan: &Plan,
    steps: &Steps,
    counts: &Arc<RowCounts>,
    worker: Option<WorkerId>,
) -> Result<Plan> {
    fn beneath(
        above: Option<StepId>,
        node: &Plan,
        steps: &Steps,
        counts: &Arc<RowCounts>,
        worker: Option<WorkerId>,
    ) -> Result<Plan> {
        // A node that has several partitions is measured as part of its reader.
        let has_one_partition = node.properties().partitioning.partition_count() == 1;
        let step = step_for(node, steps).filter(|_| has_one_partition);
        let inputs =
            node.children().into_iter().map(|input| beneath(step, input, steps, counts, worker));
        let rebuilt = match inputs.collect::<Result<Vec<_>>>()? {
            inputs if inputs.is_empty() => node.clone(),
            inputs => with_like_inputs(node, inputs)?,
        };
        // Of several nodes that stand for one step, only the topmost is measured.
        Ok(match step.filter(|_| step != above) {
            Some(step) => {
                let (counts, in_task) = (counts.clone(), Arc::default());
                let measured = Measured { step, counts, worker, in_task, began: None };
                measured.in_place_of(node, vec![rebuilt])
            }
            None => rebuilt,
        })
    }
    beneath(None, plan, steps, counts, worker)
}

#[derive(Clone)]
pub(super) struct Measured {
    step: StepId,
    counts: Arc<RowCounts>,
    worker: Option<WorkerId>,
    /// The processor time and the rows so far, on all the threads of this task.
    in_task: Arc<Mutex<(Duration, u64)>>,
    /// For a step that its reader runs.
    began: Option<Instant>,
}

impl Measured {
    /// For a step that its reader runs: counts some rows, and the processor time since `before`.
    /// Gives the processor time now.
    pub fn note(&mut self, rows: usize, before: Duration) -> Duration {
        let (now, began) = (processor_time(), *self.began.get_or_insert_with(Instant::now));
        let processor = now.saturating_sub(before);
        OF_INPUTS.set(OF_INPUTS.get() + processor);
        let elapsed = began.elapsed().max(processor);
        self.count(rows as u64, processor, elapsed);
        now
    }

    fn count(&self, rows: u64, processor: Duration, elapsed: Duration) {
        let mut in_task = self.in_task.lock();
        *in_task = (in_task.0 + processor, in_task.1 + rows);
        let slowest = self.worker.map(|worker| (in_task.0, in_task.1, worker));
        self.counts.add_step(self.step, StepCount { rows, processor, elapsed, slowest });
    }
}

impl Operation for Measured {
    const NAME: &str = "Measured";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (mut batches, mut began) = (inputs[0].execute(0, context)?, None);
        Ok(futures::stream::poll_fn(move |context| {
            let began = *began.get_or_insert_with(Instant::now);
            let (of_earlier_siblings, before) = (OF_INPUTS.take(), processor_time());
            let polled = batches.poll_next_unpin(context);
            let all = processor_time().saturating_sub(before);
            let processor = all.saturating_sub(OF_INPUTS.replace(of_earlier_siblings + all));
            let rows =
                if let Poll::Ready(Some(Ok(batch))) = &polled { batch.num_rows() } else { 0 };
            self.count(rows as u64, processor, began.elapsed());
            polled
        })
        .boxed())
    }
}

impl fmt::Display for Measured {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Debug for Measured {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
