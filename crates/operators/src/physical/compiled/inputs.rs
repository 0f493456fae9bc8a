//! The inputs of one run of a program. What is read from them is kept, so that the ordinary
//! operators can take over at any point.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat_batches;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::future::join_all;
use futures::{StreamExt, stream};
use understudy_budget::Budget;
use understudy_dispatch::{Batches, MAX_EXPANDED_BYTES};
use understudy_host::miniature::scaled;
use understudy_values::held_bytes;

use crate::environment::{Environment, provided};
use crate::physical::reading::parallel::scan_beneath_threads;
use crate::physical::{GatewayBroadcast, Given, Operation, Plan};

/// With more rows than this, starting the ordinary operators is a small part of the work.
pub(super) const MAX_ROWS: usize = 16 << 10;

/// A run's inputs may take this fraction of the node's memory for queries, and so may the result of
/// each step. They count against the statement's budget, and are not reserved from the pool.
const MEMORY_SHARE: usize = 128;

pub(super) struct Inputs {
    pub environment: Arc<Environment>,
    pub context: Arc<TaskContext>,
    pub max_bytes: usize,
    inputs: Vec<Input>,
}

struct Input {
    plan: Plan,
    batches: Vec<RecordBatch>,
    bytes: usize,
    progress: Progress,
}

enum Progress {
    Unread,
    /// With the rest of its rows, or its error.
    Stopped(Batches),
    Complete,
}

pub(super) fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| held_bytes(column)).sum()
}

impl Inputs {
    pub fn new(plans: &[Plan], context: Arc<TaskContext>) -> Result<Inputs> {
        let environment = provided::<Environment>(&context)?;
        let max_bytes = match Budget::current().is_some_and(|budget| budget.is_frugal()) {
            true => 0,
            false => (environment.memory_bytes() / MEMORY_SHARE).min(MAX_EXPANDED_BYTES),
        };
        let unread =
            |plan| Input { plan, batches: Vec::new(), bytes: 0, progress: Progress::Unread };
        Ok(Inputs {
            environment,
            context,
            max_bytes,
            inputs: plans.iter().cloned().map(unread).collect(),
        })
    }

    pub fn plan(&self, input: usize) -> &Plan {
        &self.inputs[input].plan
    }

    fn room(&self) -> usize {
        self.max_bytes.saturating_sub(self.inputs.iter().map(|input| input.bytes).sum())
    }

    /// Reads these inputs at the same time.
    pub async fn prefetch(&mut self, which: &[usize]) {
        let room = self.room() / which.len();
        let chosen = self.inputs.iter_mut().enumerate().filter(|(nth, _)| which.contains(nth));
        join_all(chosen.map(|(_, input)| input.read(&self.context, room))).await;
    }

    /// All of an input's rows, unless they are too many or it fails.
    pub async fn rows(&mut self, input: usize) -> Option<RecordBatch> {
        let (room, input) = (self.room(), &mut self.inputs[input]);
        input.read(&self.context, room).await;
        let Progress::Complete = input.progress else { return None };
        if input.batches.len() != 1 {
            input.batches = vec![concat_batches(&input.plan.schema(), &input.batches).ok()?];
        }
        input.batches.first().cloned()
    }

    /// How many rows have been read from the inputs that are scans.
    pub fn scanned_rows(&self) -> usize {
        let scans = self.inputs.iter().filter(|input| scan_beneath_threads(&input.plan).is_some());
        scans.flat_map(|scan| &scan.batches).map(RecordBatch::num_rows).sum()
    }

    /// Plans that give each input's rows from the first.
    pub fn into_plans(self) -> Vec<Plan> {
        let from_start = |Input { plan, batches, progress, .. }| {
            let rest = match progress {
                // A join must see that it is a broadcast, in order to find its kept index.
                _ if GatewayBroadcast::of(&plan).is_some() => return plan,
                Progress::Unread if plan.children().is_empty() => return plan,
                // Its operators have been made ready to run, which must not be done twice.
                Progress::Unread => start(&plan, &self.context),
                Progress::Stopped(rest) => rest,
                Progress::Complete => stream::empty().boxed(),
            };
            let read = batches.into_iter().filter(|batch: &RecordBatch| batch.num_rows() > 0);
            Given::once(stream::iter(read.map(Ok)).chain(rest).boxed())
                .in_place_of(&plan, Vec::new())
        };
        self.inputs.into_iter().map(from_start).collect()
    }
}

fn start(plan: &Plan, context: &Arc<TaskContext>) -> Batches {
    match plan.execute(0, context.clone()) {
        Ok(batches) => batches,
        Err(error) => stream::iter([Err(error)]).boxed(),
    }
}

impl Input {
    async fn read(&mut self, context: &Arc<TaskContext>, max_bytes: usize) {
        let Progress::Unread = self.progress else { return };
        // Even to measure a large broadcast's texts takes longer than most tasks do.
        let broadcast = GatewayBroadcast::of(&self.plan).and_then(|it| it.batches(context).ok());
        if broadcast.is_some_and(|all| all.iter().any(|batch| batch.num_rows() > scaled(MAX_ROWS)))
        {
            return;
        }
        let (mut rest, mut rows) = (start(&self.plan, context), 0);
        self.progress = loop {
            match rest.next().await {
                None => break Progress::Complete,
                Some(Err(error)) => break Progress::Stopped(stream::iter([Err(error)]).boxed()),
                Some(Ok(batch)) => {
                    rows += batch.num_rows();
                    self.bytes += bytes_of(&batch);
                    self.batches.push(batch);
                }
            }
            if rows > scaled(MAX_ROWS) || self.bytes > max_bytes {
                break Progress::Stopped(rest);
            }
        };
    }
}
