//! The worker's side: running tasks, and handing out their pages.
//!
//! Handlers run on the protocol's threads, so they only start work in a lane and wait for it.

mod ledger;
mod sample;
mod stages;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::sync::watch;
use understudy_host::Service;
use understudy_worker::Worker;

use crate::failure::Failure;
use crate::lanes::Lane;
use crate::node::{Node, Settings};
use crate::operators::{Batches, Notes, Outlines, PartCache};
use crate::running::Spooled;
use crate::transport::{
    Answer, Count, FragmentId, Line, Mailboxes, PAGE_BYTES, Parcel, Reply, Request, Task, Ticket, paginate,
};
use ledger::{Held, Ledger};
use stages::Stages;

/// The part of a worker's memory for queries that holds partial aggregates between them.
const CACHE_SHARE: usize = 8;

/// Fragments are numbered from one, so rows that are counted under this show in no `EXPLAIN`.
const NO_FRAGMENT: FragmentId = 0;

/// Answers queries from `worker`'s rows for as long as its host lives.
pub fn serve(worker: Worker, mut settings: Settings) -> Serving {
    let host = worker.host().clone();
    let cache_bytes = settings.memory_bytes / CACHE_SHARE;
    settings.memory_bytes -= cache_bytes;
    let node = Node::new(host.clone(), worker.council().clone(), settings);
    let server = Arc::new(Server {
        ledger: Ledger::new(node.clone(), worker.council().map().layout.worker_count() as u32),
        node,
        mailboxes: Mailboxes::new(worker.id()),
        worker,
        cache_bytes,
        cache: OnceLock::new(),
        outlines: OnceLock::new(),
        stages: OnceLock::new(),
    });
    let serving = Serving(server.node.clone());
    host.serve(Service::Query, move |_, request| server.handle(request));
    serving
}

/// A view of a worker's queries. Dropping it stops nothing.
#[derive(Clone)]
pub struct Serving(Arc<Node>);

impl Serving {
    /// The bytes that running queries have reserved.
    pub fn memory_in_use(&self) -> usize {
        self.0.memory_in_use()
    }
}

struct Server {
    node: Arc<Node>,
    worker: Worker,
    ledger: Arc<Ledger>,
    mailboxes: Arc<Mailboxes>,
    cache_bytes: usize,
    cache: OnceLock<Arc<PartCache>>,
    outlines: OnceLock<Outlines>,
    stages: OnceLock<Stages>,
}

/// A task on its worker, as its operators see it.
#[derive(Clone)]
pub(crate) struct Running {
    pub line: Line,
    pub worker: Worker,
    pub task: Task,
    pub cache: Arc<PartCache>,
    pub mailboxes: Arc<Mailboxes>,
    pub parcels: Vec<Arc<Parcel>>,
    pub notes: Notes,
    ledger: Arc<Ledger>,
    open: watch::Receiver<()>,
}

impl Running {
    /// The same task, for the part of its plan that is another fragment.
    pub fn counting_as(&self, fragment: FragmentId) -> Running {
        Running { task: Task { fragment, ..self.task.clone() }, ..self.clone() }
    }

    pub fn count(&self, count: Count) {
        self.line.tally.add([((self.task.fragment, self.worker.id()), count)]);
    }

    /// Keeps rows on this worker until the query ends, under the number that this gives.
    pub fn keep_materialized(&self, rows: Spooled) -> u64 {
        let number = self.line.node.host.random();
        self.ledger.keep_materialized(Ticket { query: self.line.query, number }, Arc::new(rows));
        number
    }

    /// The rows that this worker keeps under such a number, unless it has lost them.
    pub fn materialized(&self, number: u64) -> Option<Arc<Spooled>> {
        self.ledger.materialized(Ticket { query: self.line.query, number })
    }

    /// Ends when the task's ticket is closed, with the failure that anyone still reading it must get.
    pub fn closed(&self) -> impl Future<Output = Failure> + use<> {
        let (mut open, worker) = (self.open.clone(), self.worker.id());
        async move {
            while open.changed().await.is_ok() {}
            Failure::Lost(worker)
        }
    }
}

impl Server {
    /// Tickets are opened and closed before this returns, and so in the order in which the caller asked.
    fn handle(self: &Arc<Self>, request: Request) -> BoxFuture<'static, Answer> {
        match request {
            Request::Run { ticket, task, plan, parcels, page_bytes } => {
                match parcels.into_iter().map(|name| self.node.parcels.get(name)).collect() {
                    Ok(parcels) => self.run(ticket, task, plan, parcels, page_bytes),
                    Err(lacking) => futures::future::err(lacking).boxed(),
                }
            }
            Request::Post { address, postmark, batches } => {
                self.mailboxes.clone().deliver(address, postmark, batches).map_ok(|()| Reply::Done).boxed()
            }
            Request::HasParcel(name) => {
                std::future::ready(self.node.parcels.get(name).map(|_| Reply::Done)).boxed()
            }
            Request::KeepParcel(encoded) => {
                self.node.parcels.keep(Parcel::new(encoded));
                futures::future::ok(Reply::Done).boxed()
            }
            Request::Install { ticket, task, key, task_count, plan } => {
                self.install(ticket, task, key, task_count, plan)
            }
            Request::Open { ticket, key, head, partition, lane, page_bytes } => {
                let server = self.clone();
                let batches = async move { server.stages().open(key, head, partition).await };
                let (held, batches) = (self.ledger.hold(ticket), batches.try_flatten_stream().boxed());
                self.start(held, key.stage as FragmentId, lane, page_bytes, batches)
            }
            Request::ReadMaterialized { ticket, rows, columns, lane } => {
                let rows = self.ledger.materialized(rows).ok_or(Failure::Lost(self.worker.id()));
                let batches = async move { rows?.read(columns) }.try_flatten_stream().boxed();
                self.start(self.ledger.hold(ticket), NO_FRAGMENT, lane, PAGE_BYTES, batches)
            }
            Request::Next(ticket) => self.ledger.next_page(ticket, self.worker.id()).boxed(),
            Request::Close(ticket) => {
                self.ledger.close(ticket);
                futures::future::ok(Reply::Done).boxed()
            }
            Request::Sample { table, view, slices, with_columns } => {
                let lanes = self.node.lanes.clone();
                let sampling = sample::take(self.worker.clone(), table, view, slices, with_columns);
                async move { lanes.run(Lane::Quick, sampling).await.map(Reply::Sample) }.boxed()
            }
            Request::Ping => futures::future::ok(Reply::Done).boxed(),
        }
    }

    fn run(
        self: &Arc<Self>,
        ticket: Ticket,
        task: Task,
        plan: Bytes,
        parcels: Vec<Arc<Parcel>>,
        page_bytes: usize,
    ) -> BoxFuture<'static, Answer> {
        let (held, fragment, lane) = (self.ledger.hold(ticket), task.fragment, task.lane);
        if lane == Lane::Quick {
            self.node.host.note_short_request();
        }
        let (server, claimed) = (self.clone(), held.clone());
        let batches = async move {
            let node = &server.node;
            let context = node.context(node.config().with_extension(server.running(task, parcels, claimed)));
            server
                .outlines
                .get_or_init(Outlines::default)
                .unpack(&plan, node.functions())?
                .execute(0, context)
        };
        self.start(held, fragment, lane, page_bytes, batches.try_flatten_stream().boxed())
    }

    /// Starts making pages of `batches`, and answers with the first.
    fn start(
        &self,
        held: Held,
        fragment: FragmentId,
        lane: Lane,
        page_bytes: usize,
        batches: Batches,
    ) -> BoxFuture<'static, Answer> {
        let pages = paginate(batches, page_bytes, held.tally.clone(), (fragment, self.worker.id()));
        let start = || held.ticket.query.user.run(|| self.node.lanes.stream(lane, pages));
        self.ledger.keep_pages(held.ticket, held.budget.run(start));
        self.ledger.next_page(held.ticket, self.worker.id()).boxed()
    }

    fn running(
        &self,
        task: Task,
        parcels: Vec<Arc<Parcel>>,
        Held { ticket, tally, open, .. }: Held,
    ) -> Arc<Running> {
        let line = Line { node: self.node.clone(), query: ticket.query, tally };
        let cache = self.cache.get_or_init(|| Arc::new(PartCache::new(self.cache_bytes))).clone();
        Arc::new(Running {
            line,
            worker: self.worker.clone(),
            task,
            cache,
            mailboxes: self.mailboxes.clone(),
            parcels,
            notes: Notes::default(),
            ledger: self.ledger.clone(),
            open,
        })
    }

    fn stages(&self) -> &Stages {
        self.stages.get_or_init(|| Stages::new(&self.node))
    }
}
