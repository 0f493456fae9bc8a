//! The gateway's side: what the SQL layer calls.

use std::collections::HashSet;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use understudy_budget::{Budget, StopOnDrop};
use understudy_council::Client;
use understudy_dialect::SqlError;
use understudy_host::{Host, Service};
use understudy_rows::TableId;
use understudy_transaction::{BulkGrant, ReadView, Transaction, TransactionError};

use crate::failure::Failure;
use crate::node::{Node, Settings};
use crate::operators::{Output, Sink};
use crate::planning::Sizes;
use crate::pools::PriorityPool;
use crate::running::{
    Admission, CardinalityFeedback, MemoryMode, Query, Queueing, Restarts, RetryState, TableCache,
};
use crate::transport::{QueryId, WhichEnded};

/// Small tables are kept between queries in up to this fraction more than a gateway's memory for queries.
const TABLE_CACHE_SHARE: usize = 32;

/// Runs one gateway's queries. Clones share everything.
#[derive(Clone)]
pub struct Engine(Arc<Gateway>, Queueing, Reuse);

/// Whether a query may use, and leave behind, partial aggregates and relayed rows. Answers are the same either way.
#[derive(Clone, Copy, PartialEq)]
pub enum Reuse {
    Allowed,
    /// For measuring what a query costs the first time, with its data in memory.
    Forbidden,
}

#[derive(Clone)]
pub(crate) struct Gateway {
    pub node: Arc<Node>,
    pub tuning: Tuning,
    pub sizes: Arc<Sizes>,
    pub admission: Arc<Admission>,
    pub table_cache: Arc<TableCache>,
    pub feedback: Arc<CardinalityFeedback>,

    /// The attempts under way. A worker that asks is told that all others have ended.
    pub live: Arc<Mutex<HashSet<QueryId>>>,
    /// Wakes whoever waits, each time that a worker says that it is short of memory.
    pub memory_pressure: Arc<Notify>,
}

/// The sizes at which plans change their shape. They decide only speed, and tests lower them to reach every shape
/// with few rows.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Up to this many rows are grouped at the gateway, where that takes less time than to set up a shuffle.
    pub gather_rows: f64,
    /// A side of a join of up to this many bytes goes to the gateway, if the other side is there already.
    pub gather_bytes: f64,
    /// Up to this many bytes go to each task inside its plan.
    pub gateway_broadcast_bytes: f64,
    /// What it costs to ask the workers for a side of a join before the join can start, as if it were bytes moved.
    pub round_bytes: f64,
    /// What it costs to set up an exchange, as if it were bytes moved.
    pub exchange_bytes: f64,
    /// A task that reads no slice is worth starting for this many rows.
    pub rows_per_task: f64,
    /// A scan of this many rows on each worker is worth several threads, and sifting by the keys of a join above it.
    pub large_scan_rows: f64,
    /// Keys are sent to sift a scan if they let at most this share of its rows pass.
    pub passing: f64,
    /// To find them the gateway may have this share of that scan's rows read, perhaps for a second time.
    pub read_twice: f64,
    /// A fragment with more tasks than this is sent through delegates.
    pub max_direct_tasks: usize,
    /// A system with more workers than this is *wide*: its exchanges are forwarded, and its workers keep relayed tables.
    pub max_narrow_workers: usize,
    /// Fewer bytes than this cost less inside every task's plan than it does to hand them over as a parcel.
    pub min_cached_broadcast_bytes: usize,
    /// In a wide system, an exchange takes as many hops as keep each task to this many peers in each.
    pub max_peers: u32,
    /// Runs even fragments without exchanges as stages, to measure what sending them straight saves.
    pub always_staged: bool,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            gather_rows: 200e3,
            gather_bytes: 256e3,
            gateway_broadcast_bytes: 4e6,
            round_bytes: 2e6,
            exchange_bytes: 8e6,
            rows_per_task: 50e3,
            large_scan_rows: 100e3,
            passing: 0.5,
            read_twice: 0.8,
            max_direct_tasks: 128,
            max_narrow_workers: 32,
            min_cached_broadcast_bytes: 2048,
            max_peers: 20,
            always_staged: false,
        }
    }
}

impl Tuning {
    /// Sifts even the smallest scan.
    pub fn runtime_filters() -> Tuning {
        Tuning { large_scan_rows: 0.0, read_twice: f64::MAX, passing: 1.0, ..Tuning::default() }
    }

    /// Has workers exchange the rows of every join and grouping that must move any.
    pub fn exchanging() -> Tuning {
        let runtime_filters = Tuning::runtime_filters();
        Tuning {
            gather_rows: 0.0,
            gather_bytes: 0.0,
            gateway_broadcast_bytes: 0.0,
            exchange_bytes: 0.0,
            rows_per_task: 100.0,
            ..runtime_filters
        }
    }
}

/// A query's result. Dropping it stops the work on every node.
pub struct Rows {
    batches: BoxStream<'static, Result<RecordBatch, Failure>>,
    budget: StopOnDrop,
}

impl Rows {
    /// The budget of the query's part on this gateway.
    pub fn budget(&self) -> Budget {
        self.budget.budget()
    }
}

impl Stream for Rows {
    type Item = Result<RecordBatch, SqlError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.batches.poll_next_unpin(context).map_err(SqlError::from)
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    #[error(transparent)]
    Query(#[from] SqlError),
    /// Kept as it is, because only the caller can put names to its tables and keys.
    #[error(transparent)]
    Transaction(#[from] TransactionError),
}

impl From<Failure> for WriteError {
    fn from(failure: Failure) -> WriteError {
        match failure {
            Failure::Transaction(error) => WriteError::Transaction(error),
            other => WriteError::Query(other.into()),
        }
    }
}

impl Engine {
    /// Serves [`Service::Query`], on which workers ask whether queries still run.
    pub fn new(host: Host, council: Client, settings: Settings) -> Engine {
        let live = Arc::new(Mutex::new(HashSet::new()));
        let memory_pressure = Arc::new(Notify::new());
        let (running, pressure) = (live.clone(), memory_pressure.clone());
        host.serve(Service::Query, move |_, WhichEnded { mut queries, is_short_of_memory }| {
            if is_short_of_memory {
                pressure.notify_waiters();
            }
            let running = running.lock();
            queries.retain(|query| !running.contains(query));
            std::future::ready(queries)
        });
        Engine::assemble(Node::new(host, council, settings), live, memory_pressure)
    }

    /// The same engine, which plans by other sizes.
    pub fn tuned(&self, tuning: Tuning) -> Engine {
        Engine(Arc::new(Gateway { tuning, ..Gateway::clone(&self.0) }), self.1.clone(), self.2)
    }

    /// The same engine, which admits no more large queries at once than workers with this much memory in all can hold.
    pub fn for_workers_with(&self, all_workers_bytes: u64) -> Engine {
        let workers = self.0.node.council.map().layout.worker_count() as u64;
        let admission = Arc::new(Admission::for_workers(workers, all_workers_bytes / workers));
        Engine(Arc::new(Gateway { admission, ..Gateway::clone(&self.0) }), self.1.clone(), self.2)
    }

    /// The same engine, which tells `queueing` when its queries must wait for room to run.
    pub fn watched(&self, queueing: &Queueing) -> Engine {
        Engine(self.0.clone(), queueing.clone(), self.2)
    }

    fn assemble(node: Arc<Node>, live: Arc<Mutex<HashSet<QueryId>>>, memory_pressure: Arc<Notify>) -> Engine {
        let (tuning, sizes, admission, feedback) = Default::default();
        let table_cache = Arc::new(TableCache::new(node.settings.memory_bytes / TABLE_CACHE_SHARE));
        Engine(
            Arc::new(Gateway {
                node,
                tuning,
                sizes,
                admission,
                table_cache,
                feedback,
                live,
                memory_pressure,
            }),
            Queueing::default(),
            Reuse::Allowed,
        )
    }

    pub fn with_reuse(self, reuse: Reuse) -> Engine {
        Engine(self.0, self.1, reuse)
    }

    /// The functions and rules that every node has. Optimize plans with this, or with a copy that has more:
    /// other functions, and tables other than [`StoredTable`](crate::StoredTable), run on the gateway.
    pub fn state(&self) -> &SessionState {
        self.0.node.state()
    }

    /// Starts an optimized plan. Hold the view's snapshot until the rows are dropped.
    pub fn run(&self, plan: LogicalPlan, view: ReadView) -> Rows {
        let (sender, batches) = futures::channel::mpsc::channel(0);
        // It runs whether or not its rows are read, so that it can tell when its client has stalled.
        let (query, budget) = (self.query(plan, view), Budget::until_dropped());
        let watched = budget.budget();
        let running = async move {
            tokio::select! {
                biased;
                outcome = query.run(sender) => outcome,
                reason = watched.until_overdrawn() => Err(Failure::Sql(reason.into())),
            }
        };
        let start =
            || self.1.user.run(|| self.0.node.pools.stream(PriorityPool::Quick, running.into_stream()));
        let outcome = budget.budget().run(start);
        let batches = batches.map(Ok).chain(outcome.filter_map(async |ended| ended.err().map(Err)));
        Rows { batches: batches.fuse().boxed(), budget }
    }

    /// Writes the rows of an optimized plan from the nodes that produce them, and counts the rows written.
    /// If one of those nodes is lost, its share is undone and run again, or where that cannot be told apart, all.
    pub async fn write(
        &self,
        plan: LogicalPlan,
        outputs: Vec<Output>,
        transaction: &mut Transaction,
        mut grant: BulkGrant,
        view: ReadView,
    ) -> Result<u64, WriteError> {
        let (mut query, mut retry_state) = (self.query(plan, view), RetryState::default());
        loop {
            let (restarts, serving) = Restarts::serve(transaction, &grant);
            let sink = Sink {
                grant: grant.clone(),
                outputs: outputs.clone(),
                spills_joins: retry_state.memory_mode > MemoryMode::InMemory,
                restarts: Some(restarts),
            };
            let writing = self.run_until_dropped(query.clone().write(sink, retry_state.clone()));
            let outcome = tokio::select! {
                outcome = writing => outcome,
                error = serving => return Err(error.into()),
            };
            match outcome {
                Ok(written) => {
                    self.forget_size(grant.table.id);
                    return Ok(written);
                }
                Err(failure) => query.recover(&mut retry_state, failure).await?,
            }
            (grant, query.view) = transaction.restart_statement(&grant, query.view).await?;
        }
    }

    /// The lines of `EXPLAIN`: which workers run what. To `analyze` runs the plan, and adds how many rows moved.
    pub async fn explain(
        &self,
        plan: LogicalPlan,
        view: ReadView,
        analyze: bool,
    ) -> Result<Vec<String>, SqlError> {
        Ok(self.run_until_dropped(self.query(plan, view).explain(analyze)).await?)
    }

    /// Forgets the table's cached size, as after `COPY` or `ANALYZE`.
    pub fn forget_size(&self, table: TableId) {
        self.0.sizes.forget(table);
    }

    /// Samples a table afresh.
    pub async fn measure(&self, table: &Arc<understudy_rows::TableShape>, view: ReadView) {
        self.forget_size(table.id);
        self.0.sizes.of(&self.0.node, table, view).await;
    }

    /// About how many rows the table had when this gateway last sampled it.
    pub fn estimated_rows(&self, table: TableId) -> Option<f64> {
        self.0.sizes.known(table).map(|size| size.live_rows)
    }

    /// Runs `work` in the lanes, under a budget of its own that ends with this future.
    async fn run_until_dropped<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        let budget = Budget::until_dropped();
        budget.budget().attach(self.1.user.attach(self.0.node.pools.run(PriorityPool::Quick, work))).await
    }

    fn query(&self, plan: LogicalPlan, view: ReadView) -> Query {
        Query { gateway: self.0.clone(), plan, view, queueing: self.1.clone(), reuse: self.2 }
    }
}
