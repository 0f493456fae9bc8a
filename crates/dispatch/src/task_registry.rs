//! The task registry: the work that a worker keeps for its callers, and its garbage collection.
//!
//! Each task is registered under a *handle*, a number that its caller chose. The caller closes the
//! handle when it loses interest, but that message may be lost and the caller may die. So while any
//! task is registered, the worker asks its gateway which queries have ended. Closing by mistake is
//! safe: whoever still wanted the rows is told that this worker lost them, and starts again.

use std::any::Any;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use understudy_budget::{Budget, StopOnDrop, is_nearly_full, was_crowded_lately};
use understudy_host::{HUNG_AFTER, NetworkError, Service};
use understudy_placement::{NodeId, WorkerId};

use crate::failure::Failure;
use crate::node::Node;
use crate::transport::{
    Answer, FromGateway, Page, QueryId, Reply, RowCounts, TaskHandle, ToGateway, WhichEnded,
};

const INQUIRY_INTERVAL: Duration = Duration::from_millis(250);

/// A dead gateway refuses the inquiry at once. This is for one that is paused or cut off, and so
/// has no heartbeat.
const SILENCE_LIMIT: Duration = Duration::from_secs(3);
const WATCH_AFTER: Duration = Duration::from_secs(1);

/// Every worker asks one gateway about the same query, so in a large system they ask less often and
/// wait longer.
const INTERVAL_PER_WORKER: Duration = Duration::from_micros(600);
const SILENCE_PER_WORKER: Duration = Duration::from_millis(5);

type Pages = BoxStream<'static, Result<Page, Failure>>;

pub struct TaskRegistry {
    node: Arc<Node>,
    workers: u32,
    /// A gateway is listed for exactly as long as a task is watching it.
    gateways: Mutex<HashMap<NodeId, HashMap<QueryId, Query>>>,
}

struct Query {
    row_counts: Arc<RowCounts>,
    handles: HashMap<u64, Entry>,
    /// For all of the query's tasks on this worker. It is dropped after the handles, so that a
    /// caller who is still waiting hears that its task was lost, and not that it was cancelled.
    budget: StopOnDrop,
    /// Most queries end before anyone need ask about them.
    outlived_an_interval: bool,
}

impl Default for Query {
    fn default() -> Query {
        let (row_counts, handles) = Default::default();
        Query { row_counts, handles, budget: Budget::until_dropped(), outlived_an_interval: false }
    }
}

struct Entry {
    /// Dropped to close the handle.
    open: watch::Sender<()>,
    /// Away while a caller waits for the next page.
    pages: Option<Pages>,
    /// Materialized rows, or the tasks of stages.
    kept: Option<Arc<dyn Any + Send + Sync>>,
}

/// A handle that has just been opened.
#[derive(Clone)]
pub struct OpenHandle {
    pub handle: TaskHandle,
    pub row_counts: Arc<RowCounts>,
    pub open: watch::Receiver<()>,
    pub budget: Budget,
}

/// Is dropped with its worker's tasks. If the process goes on, the worker's queries must not.
struct Watcher(Arc<TaskRegistry>);

impl Drop for Watcher {
    fn drop(&mut self) {
        if self.0.node.host.has_ended() {
            let queries = std::mem::take(&mut *self.0.gateways.lock());
            drop(queries);
        }
    }
}

impl TaskRegistry {
    pub fn new(node: Arc<Node>, workers: u32) -> Arc<TaskRegistry> {
        Arc::new(TaskRegistry { node, workers, gateways: Mutex::default() })
    }

    pub fn hold(self: &Arc<Self>, handle: TaskHandle) -> OpenHandle {
        let mut gateways = self.gateways.lock();
        let is_new = !gateways.contains_key(&handle.query.gateway);
        let queries = gateways.entry(handle.query.gateway).or_default();
        let query = queries.entry(handle.query).or_default();
        let (sender, open) = watch::channel(());
        query.handles.insert(handle.number, Entry { open: sender, pages: None, kept: None });
        let (row_counts, budget) = (query.row_counts.clone(), query.budget.budget());
        budget.set_frugal(handle.query.is_frugal);
        budget.set_holds_locks(handle.query.holds_locks);
        budget.set_owner(handle.query.number);
        if handle.query.is_frugal {
            budget.use_one_thread();
        }
        // The woken thread preempts this one, and would then wait for the lock.
        drop(gateways);
        if is_new {
            let watcher = Watcher(self.clone());
            self.node.host.spawn(async move {
                watcher.0.watch(handle.query.gateway).await;
                drop(watcher)
            });
        }
        OpenHandle { handle, row_counts, open, budget }
    }

    pub fn keep_pages(&self, handle: TaskHandle, pages: Pages) {
        self.with_entry(handle, |entry| entry.pages = Some(pages));
    }

    /// Keeps something under an open handle, until that is closed or its query ends.
    pub fn keep(&self, handle: TaskHandle, kept: Arc<dyn Any + Send + Sync>) {
        self.with_entry(handle, |entry| entry.kept = Some(kept));
    }

    pub fn kept<T: Any + Send + Sync>(&self, handle: TaskHandle) -> Option<Arc<T>> {
        self.with_entry(handle, |entry| entry.kept.clone())??.downcast().ok()
    }

    pub fn next_page(
        self: &Arc<Self>,
        handle: TaskHandle,
        me: WorkerId,
    ) -> impl Future<Output = Answer> + use<> {
        let taken =
            self.with_entry(handle, |entry| Some((entry.pages.take()?, entry.open.subscribe())));
        let registry = self.clone();
        async move {
            let (mut pages, mut open) = taken.flatten().ok_or(Failure::Lost(me))?;
            let page = tokio::select! {
                page = pages.next() => page,
                _ = open.changed() => None,
            };
            let page = page.filter(|_| open.has_changed().is_ok());
            match &page {
                Some(Ok(Page { last: false, .. })) => registry.keep_pages(handle, pages),
                _ => registry.close(handle),
            }
            page.unwrap_or(Err(Failure::Lost(me))).map(Reply::Page)
        }
    }

    pub fn close(&self, handle: TaskHandle) {
        if let Some(queries) = self.gateways.lock().get_mut(&handle.query.gateway)
            && let Some(query) = queries.get_mut(&handle.query)
        {
            query.handles.remove(&handle.number);
            if query.handles.is_empty() {
                queries.remove(&handle.query);
            }
        }
    }

    fn with_entry<T>(&self, handle: TaskHandle, action: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        let mut gateways = self.gateways.lock();
        let query = gateways.get_mut(&handle.query.gateway)?.get_mut(&handle.query)?;
        query.handles.get_mut(&handle.number).map(action)
    }

    async fn watch(&self, gateway: NodeId) {
        loop {
            sleep(INQUIRY_INTERVAL.max(INTERVAL_PER_WORKER * self.workers)).await;
            let Some(candidates) = self.candidates(gateway) else { return };
            if candidates.queries.is_empty() {
                continue;
            }
            let silence = SILENCE_LIMIT.max(SILENCE_PER_WORKER * self.workers);
            // Dropping the work of a gateway that is only busy would have it start all of that
            // again.
            let gone = async {
                sleep(WATCH_AFTER.max(silence / 3)).await;
                _ = timeout(HUNG_AFTER, self.node.host.until_silent(gateway, silence)).await;
            };
            let answer = tokio::select! {
                biased;
                answer = self.inquire(gateway, &candidates) => answer,
                () = gone => None,
            };
            let all = || (candidates.queries.iter().map(|(id, _)| *id).collect(), HashSet::new());
            let (ended, idle) = answer.unwrap_or_else(all);
            if let Some(queries) = self.gateways.lock().get_mut(&gateway) {
                ended.iter().for_each(|query| drop(queries.remove(query)));
                queries.iter().for_each(|(id, it)| it.budget.budget().set_idle(idle.contains(id)));
            }
        }
    }

    /// The queries that have ended, and those that are idle. A broken connection proves nothing.
    async fn inquire(
        &self,
        gateway: NodeId,
        candidates: &WhichEnded,
    ) -> Option<(Vec<QueryId>, HashSet<QueryId>)> {
        let request = ToGateway::WhichEnded(candidates.clone());
        loop {
            match self.node.host.call(gateway, Service::Query, &request).await {
                Ok(FromGateway::Ended(ended)) => return Some((ended, HashSet::new())),
                Ok(FromGateway::EndedOrIdle { ended, idle }) => {
                    return Some((ended, HashSet::from_iter(idle)));
                }
                Err(NetworkError::Broken(_)) => sleep(INQUIRY_INTERVAL).await,
                _ => return None,
            }
        }
    }

    /// The queries to ask about, or `None` if the gateway has none left here and need not be
    /// watched.
    fn candidates(&self, gateway: NodeId) -> Option<WhichEnded> {
        let mut gateways = self.gateways.lock();
        let queries = gateways.get_mut(&gateway)?;
        if queries.is_empty() {
            gateways.remove(&gateway);
            return None;
        }
        let old = queries.iter_mut().filter_map(|(id, query)| {
            std::mem::replace(&mut query.outlived_an_interval, true)
                .then(|| (*id, query.budget.budget().take_processor_time()))
        });
        Some(WhichEnded {
            queries: old.collect(),
            is_short_of_memory: self.node.is_half_full()
                || was_crowded_lately()
                || is_nearly_full(),
        })
    }
}
