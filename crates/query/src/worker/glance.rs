//! Glances: tasks of a compiled plan that are answered at once, by the thread that received them.
//!
//! Registering a task, handing it to a pool and paging its rows cost several times what a thousand
//! rows do. So a worker that already has a task's plan compiled first tries a [bounded
//! read](super::read), and takes those rows through the plan.
//!
//! A glance never waits, reads no disk and keeps no state, so there is nothing to cancel. If it
//! would have to wait, finds many rows, takes long or fails, it is dropped without a trace. The
//! task then starts as any other does, and is what reports errors.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::concat_batches;
use futures::{FutureExt, StreamExt};
use understudy_budget::{Budget, Stopped};
use understudy_dispatch::{
    CachedBroadcast, Count, PriorityPool, QueryId, Reply, RowCounts, ScannedRows, Task,
    processor_time,
};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_operators::{Holders, Operation, Plan, Scan, nodes_of, over_rows};
use understudy_storage::{Allowance, Few, TableView};
use understudy_values::held_bytes;

use super::Server;
use super::read::{BYTES_PER_ROW, MAX_TESTS};

/// These take about a fifth of a millisecond, on a thread that may also carry commits.
const MAX_ROWS: usize = 6 << 10;
/// A task for several workers may have up to this many times as many. Its thread carries no
/// commits.
const MAX_SHARES: usize = 4;

/// Work offers its thread every half a millisecond by the clock, which on a busy machine may only
/// mean that the thread was preempted. To give up then would add work just when there is too much,
/// so these limits are on processor time.
const MAX_TIME_AT_A_YIELD: Duration = Duration::from_millis(1);
/// Work that seems to yield more often than this is really waiting.
const MAX_YIELDS: usize = 8;

/// A function such as `LIKE` can take seconds over one batch without offering its thread, and no
/// request to cancel reaches a glance. So the function's own checkpoints stop it after this long.
const MAX_TIME: Duration = Duration::from_millis(5);

impl Server {
    /// The whole answer to a task, if a glance gives it.
    pub(super) fn glance(
        &self,
        query: QueryId,
        task: &Task,
        packed: &[u8],
        broadcasts: &[Arc<CachedBroadcast>],
        max_bytes: usize,
    ) -> Option<Reply> {
        let is_plain = task.pool == PriorityPool::Quick && !query.is_frugal && !query.is_analyzed;
        let template = self.executor.templates.get()?.for_glances(packed)?;
        if !is_plain || task.slices.is_empty() || template.glances.skips_run() {
            return None;
        }
        let holders = self.executor.holders(self.worker.id(), &task.slices).ok()?;
        let began = processor_time();
        let used = move || processor_time().saturating_sub(began);
        let budget = Budget::watched(move |_| (used() > MAX_TIME).then_some(Stopped::Abandoned));
        budget.set_owner(query.number);
        let glance = || {
            let plan = template.for_glance(packed, broadcasts)?;
            let scanned = self.read_few(&plan, task, &holders)?;
            let rows_read = scanned.iter().map(|rows| rows.num_rows() as u64).sum();
            let rows = self.compute(over_rows(&plan, scanned).ok()?, max_bytes)?;
            Some((rows_read, ScannedRows::encode(rows.num_rows(), rows.columns())))
        };
        let outcome = budget.run(|| catch_unwind(AssertUnwindSafe(glance))).ok().flatten();
        template.glances.note(outcome.is_none());
        let ((rows_read, rows), counts) = (outcome?, RowCounts::default());
        let count = Count { rows_read, rows_sent: rows.rows as u64 };
        counts.add([((task.fragment, self.worker.id()), count)]);
        Shortcut::Glance.note();
        Some(Reply::Glance(rows, counts.page(Default::default(), true, used())))
    }

    /// The rows of each of the plan's scans.
    fn read_few(&self, plan: &Plan, task: &Task, holders: &Holders) -> Option<Vec<RecordBatch>> {
        let shares = holders.workers().len().min(MAX_SHARES);
        let (rows, tests) = (shares * scaled(MAX_ROWS), shares * MAX_TESTS);
        let mut allowance = Allowance { rows, tests, may_read_disk: false };
        let mut room = rows * BYTES_PER_ROW;
        let read = |(node, scan): (&Plan, &Scan)| {
            let views = scan.open_views(holders, &task.view, &task.slices).now_or_never()?.ok()?;
            let Scan { projection, filter, indexed, .. } = scan;
            let few = TableView::read_few(&views, projection, filter, indexed, &mut allowance);
            let Ok(Few::Found { rows, columns }) = few else { return None };
            room = room.checked_sub(columns.iter().map(|column| held_bytes(column)).sum())?;
            let options = RecordBatchOptions::new().with_row_count(Some(rows));
            RecordBatch::try_new_with_options(node.schema(), columns, &options).ok()
        };
        nodes_of(plan).filter_map(|node| Some((node, Scan::of(node)?))).map(read).collect()
    }

    fn compute(&self, plan: Plan, mut room: usize) -> Option<RecordBatch> {
        let context = self
            .context_of_glances
            .get_or_init(|| self.environment.context(self.environment.config()));
        let deadline = processor_time() + MAX_TIME_AT_A_YIELD;
        let mut stream = plan.execute(0, context.clone()).ok()?;
        let (mut batches, mut yields_left) = (Vec::new(), MAX_YIELDS);
        loop {
            match stream.next().now_or_never() {
                None if processor_time() > deadline => return None,
                None => yields_left = yields_left.checked_sub(1)?,
                Some(None) if batches.len() == 1 => return batches.pop(),
                Some(None) => return concat_batches(&plan.schema(), &batches).ok(),
                Some(Some(batch)) => {
                    let batch: RecordBatch = batch.ok()?;
                    room =
                        room.checked_sub(batch.columns().iter().map(|it| held_bytes(it)).sum())?;
                    batches.push(batch);
                }
            }
        }
    }
}
