//! Glances: tasks of a compiled plan that are answered at once, with no operators and no pages.
//!
//! Starting a plan and paging its rows cost several times what a thousand rows do. So a process
//! that already has a task's plan compiled first tries a [bounded read](super::read), and takes
//! those rows through the plan.
//!
//! A glance keeps no state. If it finds many rows, takes long or fails, it is dropped without a
//! trace. The task then starts as any other does, and is what reports errors. One that is made by
//! the thread that received it also gives up if it would have to wait, or to read the disk.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::SchemaRef;
use futures::{FutureExt, StreamExt};
use understudy_budget::{Budget, Stopped};
use understudy_dispatch::{
    Count, PriorityPool, QueryId, Reply, RowCounts, ScannedRows, processor_time,
};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_operators::{DecodedTemplate, Holders, Operation, Plan, Scan, nodes_of, over_rows};
use understudy_storage::{Allowance, Few, TableView};
use understudy_values::held_bytes;

use super::read::{BYTES_PER_ROW, MAX_TESTS};
use super::{Order, Server};

/// These take about a fifth of a millisecond, on a thread that may also carry commits.
const MAX_ROWS: usize = 6 << 10;
/// A task for several workers may have up to this many times as many. Beyond that it is better
/// served by cached aggregates.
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

/// A task that may be answered at a glance.
pub(super) struct Glance {
    server: Arc<Server>,
    template: Arc<DecodedTemplate>,
    pub holders: Holders,
    query: QueryId,
    order: Arc<Order>,
}

impl Glance {
    pub fn at(server: &Arc<Server>, query: QueryId, order: &Arc<Order>) -> Option<Glance> {
        let Order { task, plan, .. } = &**order;
        let is_plain = task.pool == PriorityPool::Quick && !query.is_frugal && !query.is_analyzed;
        let template = server.executor.templates.get()?.for_glances(plan)?;
        if !is_plain || task.slices.is_empty() || template.glances.skips_run() {
            return None;
        }
        let holders = server.executor.holders(server.worker.id(), &task.slices).ok()?;
        Some(Glance { server: server.clone(), template, holders, query, order: order.clone() })
    }

    /// The whole answer, if it can be had without waiting.
    pub fn in_place(self) -> Option<Reply> {
        let reply = AssertUnwindSafe(self.answer(false)).catch_unwind().now_or_never();
        self.noting(reply.and_then(Result::ok).flatten())
    }

    pub async fn in_pool(self) -> Option<Reply> {
        let reply = AssertUnwindSafe(self.answer(true)).catch_unwind().await;
        self.noting(reply.ok().flatten())
    }

    fn noting(&self, reply: Option<Reply>) -> Option<Reply> {
        self.template.glances.note(reply.is_none());
        reply.inspect(|_| Shortcut::Glance.note())
    }

    async fn answer(&self, may_read_disk: bool) -> Option<Reply> {
        let Order { task, plan, broadcasts, page_bytes } = &*self.order;
        let (plan, mut opened) = (self.template.for_glance(plan, broadcasts)?, Vec::new());
        let scans = nodes_of(&plan).filter_map(|node| Some((node, Scan::of(node)?)));
        for (node, scan) in Vec::from_iter(scans) {
            let views = scan.open_views(&self.holders, &task.view, &task.slices).await.ok()?;
            opened.push((node.schema(), scan, views));
        }
        let began = processor_time();
        let scanned = self.read_few(opened, may_read_disk)?;
        let rows_read = scanned.iter().map(|rows| rows.num_rows() as u64).sum();
        let deadline = processor_time() + MAX_TIME;
        let is_late = move |_| (processor_time() > deadline).then_some(Stopped::Abandoned);
        let budget = Budget::watched(is_late);
        budget.set_owner(self.query.number);
        let rows =
            budget.run(|| self.server.compute(over_rows(&plan, scanned).ok()?, *page_bytes))?;
        let (rows, counts) =
            (ScannedRows::encode(rows.num_rows(), rows.columns()), RowCounts::default());
        let count = Count { rows_read, rows_sent: rows.rows as u64, ..Count::default() };
        counts.add([((task.fragment, self.server.worker.id()), count)]);
        let used = processor_time().saturating_sub(began);
        Some(Reply::Glance(rows, counts.page(Default::default(), true, used)))
    }

    /// The rows of each of the plan's scans.
    fn read_few(
        &self,
        opened: Vec<(SchemaRef, &Scan, Vec<TableView>)>,
        may_read_disk: bool,
    ) -> Option<Vec<RecordBatch>> {
        let workers = self.holders.workers().len();
        let (rows, tests) = (workers.min(MAX_SHARES) * scaled(MAX_ROWS), workers * MAX_TESTS);
        let (mut allowance, mut room) =
            (Allowance { rows, tests, may_read_disk }, rows * BYTES_PER_ROW);
        let read = |(schema, scan, views): (SchemaRef, &Scan, Vec<TableView>)| {
            let Scan { projection, filter, indexed, .. } = scan;
            let few = TableView::read_few(&views, projection, filter, indexed, &mut allowance);
            let Ok(Few::Found { rows, columns }) = few else { return None };
            room = room.checked_sub(columns.iter().map(|column| held_bytes(column)).sum())?;
            let options = RecordBatchOptions::new().with_row_count(Some(rows));
            RecordBatch::try_new_with_options(schema, columns, &options).ok()
        };
        opened.into_iter().map(read).collect()
    }
}

impl Server {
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
