//! The entry points that the SQL layer calls.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use futures::channel::mpsc::Receiver;
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use understudy_budget::plan::queries::{PLANS, SMALL_TABLES};
use understudy_budget::{Budget, StopOnDrop};
use understudy_council::Client;
use understudy_dispatch::{
    Failure, FromGateway, InPlace, KeptOnDisk, MemoryMode, Node, PriorityPool, QueryId, Resources,
    RetryState, RowCounts, Settings, ToGateway, WhichEnded,
};
use understudy_host::{Host, Service};
use understudy_operators::{Environment, HashTables, Output, Restarts, Sink};
use understudy_placement::GatewayId;
use understudy_planner::{BoundPlan, DistributedPlans, OnePartition, TableCache, Tuning};
use understudy_rows::TableId;
use understudy_transaction::{BulkGrant, ReadView, Transaction, TransactionError};
use understudy_values::SqlError;

use super::large_messages::{LargeMessages, MessageTurn};
use super::stages::SpoolingRuns;
use super::{Admission, CardinalityFeedback, Explanation, Query, Queueing, Sharing, Sizes};
use crate::UserId;

/// Runs one gateway's queries. Clones share everything.
#[derive(Clone)]
pub struct Engine {
    pub(super) gateway: Arc<Gateway>,
    queueing: Queueing,
    reuse: Reuse,
}

/// Whether a query may use and fill the caches of partial aggregates and of small tables. Answers
/// are the same either way.
#[derive(Clone, Copy, PartialEq)]
pub enum Reuse {
    Allowed,
    /// For measuring what a query costs the first time, with its data in memory.
    Forbidden,
}

/// What all of one gateway's queries share.
#[derive(Clone)]
pub(crate) struct Gateway {
    pub node: Arc<Node>,
    pub environment: Arc<Environment>,
    pub tuning: Tuning,
    /// Zero for the default tuning, and otherwise a hash of it.
    pub tuning_id: u64,
    pub plans: Arc<DistributedPlans>,
    pub sizes: Arc<Sizes>,
    pub admission: Arc<Admission>,
    pub large_messages: LargeMessages,
    pub table_cache: Arc<TableCache>,
    /// Each worker's memory. Until it is told, a gateway takes that to be like its own.
    pub worker_bytes: usize,
    pub feedback: Arc<CardinalityFeedback>,

    /// The attempts under way. When a worker asks about any other, it is told that it has ended.
    pub live: Arc<Mutex<HashMap<QueryId, LiveAttempt>>>,
    /// Wakes whoever waits, each time that a node is found to be short of memory.
    pub memory_pressure: Arc<Notify>,
    pub spooling_runs: Arc<SpoolingRuns>,
}

/// An attempt's counts, and its budget on the gateway.
type LiveAttempt = (Arc<RowCounts>, Option<Budget>);

/// A query's result. Dropping it stops the work on every node.
pub struct Rows {
    batches: Receiver<RecordBatch>,
    /// The query, until it has ended, and then its failure, which follows its rows.
    running: Option<InPlace>,
    failure: Option<Failure>,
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
        if let Some(Poll::Ready(outcome)) = self.running.as_mut().map(|it| it.poll_unpin(context)) {
            (self.running, self.failure) = (None, outcome.err());
        }
        match (ready!(self.batches.poll_next_unpin(context)), &mut self.running) {
            (Some(batch), running) => {
                // The query must go on whether or not more rows are read, so that it can notice a
                // stalled client.
                running.iter_mut().for_each(InPlace::move_to_pool);
                Poll::Ready(Some(Ok(batch)))
            }
            (None, Some(_)) => Poll::Pending,
            (None, None) => Poll::Ready(self.failure.take().map(|failure| Err(failure.into()))),
        }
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
    /// Serves [`Service::Query`], on which workers ask whether queries still run, for
    /// replacements of lost tasks, and for deposited rows.
    pub fn new(host: Host, council: Client, settings: Settings) -> Engine {
        let live = Arc::new(Mutex::new(HashMap::<QueryId, LiveAttempt>::new()));
        let memory_pressure = Arc::new(Notify::new());
        let (running, pressure) = (live.clone(), memory_pressure.clone());
        let spooling_runs = Arc::<SpoolingRuns>::default();
        let runs = spooling_runs.clone();
        let table_cache =
            Arc::new(TableCache::new(council.clone(), SMALL_TABLES.of(settings.memory_bytes)));
        let plans = Arc::new(DistributedPlans::new(PLANS.of(settings.memory_bytes)));
        let large_messages = LargeMessages::new(settings.memory_bytes);
        let worker_bytes = settings.memory_bytes;
        let resources = Resources::new(host.node, &settings, 1);
        let hash_tables = HashTables::new(settings.memory_bytes);
        let node = Node::new(host.clone(), council, settings, &resources);
        node.peers.keep_census();
        let depository = Arc::downgrade(&node);
        host.serve(Service::Query, move |_, request| match request {
            ToGateway::WhichEnded(WhichEnded { queries, is_short_of_memory }) => {
                if is_short_of_memory {
                    pressure.notify_waiters();
                }
                let running = running.lock();
                let (mut ended, mut idle) = (Vec::new(), Vec::new());
                for (query, time) in queries {
                    let Some((counts, budget)) = running.get(&query) else {
                        ended.push(query);
                        continue;
                    };
                    counts.add_processor_time(time);
                    idle.extend(budget.as_ref().is_some_and(Budget::is_idle).then_some(query));
                }
                let reply = match idle.is_empty() {
                    true => FromGateway::Ended(ended),
                    false => FromGateway::EndedOrIdle { ended, idle },
                };
                std::future::ready(reply).boxed()
            }
            ToGateway::Replace(request) => runs.replace(request).map(FromGateway::Replaced).boxed(),
            ToGateway::ReadDeposit { number, page } => {
                let node = depository.upgrade();
                let reading = async move {
                    let kept = node.and_then(|node| Some((node.deposits.get(number)?, node)));
                    let (deposit, node) =
                        kept.ok_or(Failure::Transaction(TransactionError::Cancelled))?;
                    let read = async move { Ok(deposit.page(page)?) };
                    node.pools.run(PriorityPool::Steady, read).await
                };
                reading.map(FromGateway::Deposited).boxed()
            }
        });
        let (tuning, sizes, admission, feedback) = Default::default();
        let gateway = Gateway {
            environment: Environment::new(node.clone(), hash_tables, vec![Arc::new(OnePartition)]),
            node,
            tuning,
            tuning_id: 0,
            plans,
            sizes,
            admission,
            large_messages,
            table_cache,
            worker_bytes,
            feedback,
            live,
            memory_pressure,
            spooling_runs,
        };
        Engine { gateway: Arc::new(gateway), queueing: Queueing::default(), reuse: Reuse::Allowed }
    }

    /// The same engine, with other thresholds for the planner's choices.
    pub fn tuned(&self, tuning: Tuning) -> Engine {
        let tuning_id = xxhash_rust::xxh3::xxh3_64(format!("{tuning:?}").as_bytes());
        Engine {
            gateway: Arc::new(Gateway { tuning, tuning_id, ..Gateway::clone(&self.gateway) }),
            ..self.clone()
        }
    }

    /// The same engine, which admits no more queries at once than workers with this much memory in
    /// all, and so many cores each, can take from this gateway. No plan is sent that is too large
    /// for one of them.
    pub fn for_workers_with(&self, all_workers_bytes: u64, cores: f64, sharing: Sharing) -> Engine {
        let workers = self.gateway.node.council.map().layout.worker_count() as u64;
        let worker_bytes = (all_workers_bytes / workers) as usize;
        self.gateway.node.peers.limit_plans(worker_bytes);
        let admission =
            Arc::new(Admission::for_workers(workers, all_workers_bytes / workers, cores, sharing));
        Engine {
            gateway: Arc::new(Gateway { admission, worker_bytes, ..Gateway::clone(&self.gateway) }),
            ..self.clone()
        }
    }

    /// Rations costly queries together with the others of these `gateways`, which are all there
    /// are.
    pub fn share_slots_among(&self, gateways: tokio::sync::watch::Receiver<Vec<GatewayId>>) {
        let Gateway { node, admission, .. } = &*self.gateway;
        let workers = node.council.map().layout.worker_count() as u32;
        admission.share_among(node.host.clone(), gateways, workers);
    }

    /// The same engine, which tells `queueing` when its queries must wait for room to run.
    pub fn watched(&self, queueing: &Queueing) -> Engine {
        Engine { queueing: queueing.clone(), ..self.clone() }
    }

    pub fn with_reuse(self, reuse: Reuse) -> Engine {
        Engine { reuse, ..self }
    }

    /// The functions and rules that every node has. Optimize plans with this, or with a copy that
    /// has more: other functions, and tables other than [`StoredTable`](crate::StoredTable), run on
    /// the gateway.
    pub fn state(&self) -> &SessionState {
        self.gateway.environment.state()
    }

    /// Waits until there is room to work on a client's message of this length.
    pub async fn turn_for_message(&self, user: UserId, bytes: usize) -> Option<MessageTurn> {
        self.gateway.large_messages.turn(user, bytes).await
    }

    /// Begins to count rows that a user keeps on this gateway's disk after their query has ended.
    pub fn keep_on_disk(&self, user: UserId) -> KeptOnDisk {
        self.gateway.node.spills.keep(user)
    }

    /// Starts an optimized plan. Hold the view's snapshot until the rows are dropped.
    pub fn run(&self, plan: impl Into<BoundPlan>, view: ReadView) -> Rows {
        let (sender, batches) = futures::channel::mpsc::channel(0);
        let (query, budget) = (self.query(plan, view), Budget::until_dropped());
        let (watched, is_new) = (budget.budget(), !query.plan.has_run());
        let running = async move {
            tokio::select! {
                biased;
                outcome = query.run(sender) => outcome,
                reason = watched.until_overdrawn() => Err(Failure::Sql(reason.into())),
            }
        };
        let pools = self.gateway.node.pools.clone();
        let mut running = InPlace::new(pools, budget.budget(), self.queueing.user, running);
        if is_new {
            running.move_to_pool();
        }
        Rows { batches, running: Some(running), failure: None, budget }
    }

    /// Writes the rows of an optimized plan from the nodes that produce them, and counts the rows
    /// written. If one of those nodes is lost, its rows are undone and written again. Where they
    /// cannot be told from the others, the whole statement is. That needs the transaction, which is
    /// why writes have a retry loop of their own.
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
                local_row_ids: None,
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

    /// For `EXPLAIN`: which workers run what. To `analyze` runs the plan, and measures each step.
    pub async fn explain(
        &self,
        plan: impl Into<BoundPlan>,
        view: ReadView,
        analyze: bool,
    ) -> Result<Explanation, SqlError> {
        Ok(self.run_until_dropped(self.query(plan, view).explain(analyze)).await?)
    }

    /// How many times a query has been distributed, because there was no plan to reuse.
    pub fn plans_made(&self) -> u64 {
        self.gateway.plans.made.load(Ordering::Relaxed)
    }

    /// Forgets the table's cached size, as after `COPY` or `ANALYZE`.
    pub fn forget_size(&self, table: TableId) {
        self.gateway.sizes.forget(table);
    }

    /// Samples a table afresh.
    pub async fn measure(&self, table: &Arc<understudy_rows::TableShape>, view: ReadView) {
        self.forget_size(table.id);
        self.gateway.sizes.of(&self.gateway.node, table, view).await;
    }

    #[cfg(test)]
    pub(crate) fn environment(&self) -> &Arc<Environment> {
        &self.gateway.environment
    }

    #[cfg(test)]
    pub(crate) fn kept_hash_tables(&self) -> usize {
        self.gateway.environment.hash_tables().len()
    }

    #[cfg(test)]
    pub(crate) fn kept_label_indexes(&self) -> usize {
        let tables = self.gateway.environment.hash_tables().iter();
        tables
            .filter(|(_, table)| matches!(table, understudy_operators::HashTable::Labels(_)))
            .count()
    }

    /// About how many rows the table had when this gateway last sampled it.
    pub fn estimated_rows(&self, table: TableId) -> Option<f64> {
        self.gateway.sizes.known(table).map(|size| size.live_rows)
    }

    /// Runs `work` in the pools, under a budget of its own that ends with this future.
    async fn run_until_dropped<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        let budget = Budget::until_dropped();
        budget
            .budget()
            .attach(
                self.queueing.user.attach(self.gateway.node.pools.run(PriorityPool::Quick, work)),
            )
            .await
    }

    fn query(&self, plan: impl Into<BoundPlan>, view: ReadView) -> Query {
        Query {
            gateway: self.gateway.clone(),
            plan: plan.into(),
            view,
            queueing: self.queueing.clone(),
            reuse: self.reuse,
            explains: false,
            frame: None,
        }
    }
}
