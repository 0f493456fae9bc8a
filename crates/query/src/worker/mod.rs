//! The worker's half of execution: running tasks, and handing out their pages.
//!
//! A `Run` request registers a task, fills in its plan template, and starts the plan in a priority
//! pool. The reply is the first page. The task computes one page ahead, and then waits for a `Next`
//! request.
//!
//! Handlers run on the threads that carry messages, so they only start work in a pool and wait for
//! it. The exceptions take less time than handing them over would: a `Read` or a [`glance`] for one
//! or two workers, and the first millisecond of a task whose result is mostly cached.

mod glance;
mod process;
mod read;
mod sample;
mod stages;

use std::sync::{Arc, OnceLock};
use std::task::Poll;

use bytes::Bytes;
use datafusion::execution::TaskContext;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::runtime::{Handle, RuntimeFlavor};
use understudy_dispatch::{
    Answer, Batches, CachedBroadcast, Caller, Failure, FragmentId, Node, OpenHandle, PAGE_BYTES,
    PriorityPool, Reply, Request, Settings, Spooled, Task, TaskHandle, TaskRegistry, answer_probe,
    paginate,
};
use understudy_host::Service;
use understudy_operators::{
    CollectedKeys, Environment, IntermediateGather, Operation, PlanTemplates, RunningTask,
    for_this_worker, nodes_of,
};
use understudy_worker::Worker;

use self::glance::Glance;
pub use self::process::Executor;

/// Fragments are numbered from one, so rows that are counted under this show in no `EXPLAIN`.
const NO_FRAGMENT: FragmentId = 0;

/// Answers queries from `worker`'s rows for as long as its host lives, and from those of the other
/// workers that have the same `executor`.
pub fn serve(worker: Worker, settings: Settings, executor: Arc<Executor>) -> Serving {
    let (host, worker) = (worker.host().clone(), Arc::new(worker));
    let (council, settings) = (worker.council().clone(), process::beside_cache(settings));
    let node = Node::new(host.clone(), council, settings, &executor.resources);
    let server = Arc::new(Server {
        registry: TaskRegistry::new(
            node.clone(),
            worker.council().map().layout.worker_count() as u32,
        ),
        environment: Environment::new(node.clone(), executor.hash_tables.clone(), Vec::new()),
        node,
        worker,
        executor,
        context_of_glances: OnceLock::new(),
        #[cfg(test)]
        rows_allowed: OnceLock::new(),
    });
    server.executor.admit(&server);
    let serving = Serving {
        environment: server.environment.clone(),
        #[cfg(test)]
        server: Arc::downgrade(&server),
    };
    host.serve(Service::Query, move |_, request| server.handle(request));
    serving
}

/// A view of a worker's queries. Dropping it stops nothing.
#[derive(Clone)]
pub struct Serving {
    environment: Arc<Environment>,
    #[cfg(test)]
    server: std::sync::Weak<Server>,
}

impl Serving {
    /// The functions that every node has, as [`Engine::state`](crate::Engine::state) gives them.
    pub fn state(&self) -> &datafusion::execution::SessionState {
        self.environment.state()
    }

    /// The bytes that running queries have reserved.
    pub fn memory_in_use(&self) -> usize {
        self.environment.node.memory_in_use()
    }

    #[cfg(test)]
    pub(crate) fn node(&self) -> &Node {
        &self.environment.node
    }

    /// Takes a permit for each row that leaves a stage, by which tests control a query's progress.
    #[cfg(test)]
    pub(crate) fn ration_rows(&self, allowed: Arc<tokio::sync::Semaphore>) {
        self.server.upgrade().unwrap().rows_allowed.set(allowed).unwrap();
    }
}

fn or_refusal(begun: Result<BoxFuture<'static, Answer>, Failure>) -> BoxFuture<'static, Answer> {
    begun.unwrap_or_else(|failure| futures::future::err(failure).boxed())
}

/// What a `Run` request asks for.
#[derive(Clone)]
struct Order {
    task: Task,
    plan: Bytes,
    broadcasts: Vec<Arc<CachedBroadcast>>,
    page_bytes: usize,
}

struct Server {
    node: Arc<Node>,
    environment: Arc<Environment>,
    worker: Arc<Worker>,
    executor: Arc<Executor>,
    registry: Arc<TaskRegistry>,
    context_of_glances: OnceLock<Arc<TaskContext>>,
    #[cfg(test)]
    rows_allowed: OnceLock<Arc<tokio::sync::Semaphore>>,
}

impl Server {
    /// Handles are opened and closed before this returns, and so in the order in which the caller
    /// asked.
    fn handle(self: &Arc<Self>, request: Request) -> BoxFuture<'static, Answer> {
        match request {
            Request::Read { read, slices } => {
                self.node.host.note_short_request();
                let server = self.clone();
                async move { Ok(Reply::Scanned(vec![server.read(read, slices).await?])) }.boxed()
            }
            Request::ReadGroup { read, query, copies } => {
                let caller = Caller { node: self.node.clone(), query, row_counts: Arc::default() };
                read::from_group(caller, read, copies).map_ok(Reply::Scanned).boxed()
            }
            Request::Run { handle, task, plan, broadcasts, page_bytes, is_brief } => {
                match self.node.broadcast_cache.get_all(&broadcasts) {
                    Ok(broadcasts) => {
                        self.run(handle, Order { task, plan, broadcasts, page_bytes }, is_brief)
                    }
                    Err(missing) => futures::future::err(missing).boxed(),
                }
            }
            Request::PinBroadcast(handle, name) => {
                or_refusal(self.node.broadcast_cache.get(name).map(|it| self.pin(handle, it)))
            }
            Request::CacheBroadcast(handle, encoded) => {
                let broadcast = CachedBroadcast::new(encoded);
                self.node.broadcast_cache.insert(&broadcast);
                self.pin(handle, broadcast)
            }
            Request::PassBroadcast { handle, name, to } => {
                or_refusal(self.node.broadcast_cache.get(name).map(|rows| {
                    self.node
                        .peers
                        .call(to, &Request::CacheBroadcast(handle, rows.encoded().clone()))
                }))
            }
            Request::Install(installation) => or_refusal(self.install(installation)),
            Request::Pull(pull) => or_refusal(self.pull(pull)),
            Request::Abandon(handle, lane) => {
                self.abandon(handle, lane);
                futures::future::ok(Reply::Done).boxed()
            }
            Request::Stop(handle, task) => {
                self.stop(handle, task);
                futures::future::ok(Reply::Done).boxed()
            }
            Request::CloseGroup { handle, others } => {
                others.iter().for_each(|&it| self.node.peers.tell(it, &Request::Close(handle)));
                self.handle(Request::Close(handle))
            }
            Request::ReadMaterialized { handle, rows, columns, pool } => {
                let rows =
                    self.registry.kept::<Spooled>(rows).ok_or(Failure::Lost(self.worker.id()));
                let batches = async move { rows?.read(columns) }.try_flatten_stream().boxed();
                let (held, never) = (self.registry.hold(handle), std::future::pending());
                self.start(held, (NO_FRAGMENT, pool), PAGE_BYTES, batches, never)
            }
            Request::Next(handle) => self.registry.next_page(handle, self.worker.id()).boxed(),
            Request::Close(handle) => {
                self.registry.close(handle);
                futures::future::ok(Reply::Done).boxed()
            }
            Request::Sample { table, view, slices, with_columns } => {
                let pools = self.node.pools.clone();
                // It has no budget, so from the quick pool it could sink to the lowest threads.
                let pool =
                    if view.holds_locks { PriorityPool::Locking } else { PriorityPool::Quick };
                let sampling =
                    sample::take(Worker::clone(&self.worker), table, view, slices, with_columns);
                async move { pools.run(pool, sampling).await.map(Reply::Sample) }.boxed()
            }
            Request::Ping => answer_probe(self.node.host.clone()).boxed(),
        }
    }

    fn pin(&self, handle: TaskHandle, rows: Arc<CachedBroadcast>) -> BoxFuture<'static, Answer> {
        self.registry.hold(handle);
        self.registry.keep(handle, rows);
        futures::future::ok(Reply::Done).boxed()
    }

    fn run(
        self: &Arc<Self>,
        handle: TaskHandle,
        order: Order,
        is_brief: bool,
    ) -> BoxFuture<'static, Answer> {
        if order.task.pool == PriorityPool::Quick {
            self.node.host.note_short_request();
        }
        let order = Arc::new(order);
        let glance = match Glance::at(self, handle.query, &order) {
            Some(glance) if read::leaves_receiver(&glance.holders) => glance,
            glance => {
                return match glance.and_then(Glance::in_place) {
                    Some(reply) => futures::future::ok(reply).boxed(),
                    None => self.run_plan(self.registry.hold(handle), order, is_brief),
                };
            }
        };
        let (server, mut held, me) = (self.clone(), self.registry.hold(handle), self.worker.id());
        let lost = glance.holders.until_one_is_lost(me);
        let looking = glance.in_pool().map(Ok);
        async move {
            let outcome = tokio::select! {
                biased;
                reply = server.node.pools.run(PriorityPool::Quick, looking) => reply,
                lost = lost => Err(lost),
                _ = held.open.changed() => Err(Failure::Lost(me)),
            };
            match outcome.transpose() {
                None => server.run_plan(held, order, is_brief).await,
                Some(answer) => {
                    server.registry.close(handle);
                    answer
                }
            }
        }
        .boxed()
    }

    fn run_plan(
        self: &Arc<Self>,
        held: OpenHandle,
        order: Arc<Order>,
        is_brief: bool,
    ) -> BoxFuture<'static, Answer> {
        let Order { task, plan, broadcasts, page_bytes } = Arc::unwrap_or_clone(order);
        let (handle, fragment, pool) = (held.handle, task.fragment, task.pool);
        // A hedge may run beside another task of its query, and its pages may be thrown away. So
        // the task has counts of its own, which go only with its own pages.
        let held = OpenHandle { row_counts: Arc::default(), ..held };
        let running = match self.running(task, broadcasts, held.clone()) {
            Ok(running) => running,
            Err(failure) => {
                self.registry.close(handle);
                return futures::future::err(failure).boxed();
            }
        };
        let (server, me) = (self.clone(), self.worker.id());
        let spans_workers = running.holders.has_others_than(me);
        let lost = running.holders.until_one_is_lost(me);
        let batches = async move {
            let environment = &server.environment;
            let templates = server.executor.templates.get_or_init(PlanTemplates::default);
            let plan = templates.unpack(&plan, environment.functions())?;
            let is_fragment = nodes_of(&plan).all(|node| IntermediateGather::of(node).is_none());
            let plan = for_this_worker(&plan, Some(&plan).filter(|_| is_fragment), &running)?;
            plan.execute(0, environment.context(environment.config().with_extension(running)))
        };
        let batches = batches.try_flatten_stream().boxed();
        // On a crowded machine a worker has one thread, of the other kind, and that carries
        // commits. Nor may a task wait here for another worker's disk.
        let has_streams = Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread;
        if !is_brief || !has_streams || spans_workers {
            return self.start(held, (fragment, pool), page_bytes, batches, lost);
        }
        let OpenHandle { row_counts, budget, .. } = held;
        let pages = paginate(batches, page_bytes, row_counts, (fragment, self.worker.id())).boxed();
        let pools = self.node.pools.clone();
        let pages = pools.stream_in_place(budget, handle.query.user, pages, |page| page.last);
        self.registry.keep_pages(handle, pages);
        self.registry.next_page(handle, self.worker.id()).boxed()
    }

    /// Starts making pages of `batches`, and answers with the first. If `lost` resolves while a
    /// page is awaited, its failure is the answer.
    fn start(
        &self,
        held: OpenHandle,
        (fragment, pool): (FragmentId, PriorityPool),
        page_bytes: usize,
        batches: Batches,
        lost: impl Future<Output = Failure> + Send + 'static,
    ) -> BoxFuture<'static, Answer> {
        let pages =
            paginate(batches, page_bytes, held.row_counts.clone(), (fragment, self.worker.id()));
        let start = || held.handle.query.user.run(|| self.node.pools.stream(pool, pages));
        let (mut pages, mut lost) = (held.budget.run(start), Box::pin(lost.fuse()));
        let pages = futures::stream::poll_fn(move |context| match pages.poll_next_unpin(context) {
            Poll::Pending => lost.poll_unpin(context).map(|failure| Some(Err(failure))),
            page => page,
        });
        self.registry.keep_pages(held.handle, pages.boxed());
        self.registry.next_page(held.handle, self.worker.id()).boxed()
    }

    fn running(
        &self,
        task: Task,
        broadcasts: Vec<Arc<CachedBroadcast>>,
        OpenHandle { handle, row_counts, .. }: OpenHandle,
    ) -> Result<Arc<RunningTask>, Failure> {
        let (holders, cache) = self.executor.holders_with_cache(self.worker.id(), &task.slices)?;
        let caller = Caller { node: self.node.clone(), query: handle.query, row_counts };
        caller.note_task(task.fragment, holders.workers().iter().map(|it| it.id()));
        Ok(Arc::new(RunningTask {
            holders,
            caller,
            environment: self.environment.clone(),
            worker: self.worker.clone(),
            task,
            cache,
            broadcasts,
            collected_keys: CollectedKeys::default(),
            registry: self.registry.clone(),
        }))
    }
}
