//! The coordinator: the gateway's side of transactions.
//!
//! A coordinator keeps nothing on disk, because the council records every decision. It runs no task
//! and sends no message for an idle transaction. A read-only transaction is known to no other node,
//! except that its snapshot holds back the horizon (the oldest timestamp that can still be read).

mod backdating;
mod catalog;
mod commit;
mod deadlock;
mod definitions;
mod listings;
mod locking;
mod participants;
mod provisional;
mod reading;
mod receipts;
mod registry;
mod searches;
mod settling;
mod snapshot;
mod sources;
mod sparing;
mod transaction;
mod waiting;
mod writing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_council::{Client, IssuedTimestamp};
use understudy_host::{Host, Service, codec};
use understudy_placement::{Incarnation, NodeId, Timestamp, TransactionId};

pub use backdating::LockPolicy;
pub use catalog::Catalog;
pub use commit::PreparedTransaction;
pub use definitions::Audience;
pub use listings::Listing;
pub use registry::OpenTransaction;
pub use searches::{BegunSearch, Search};
pub use sources::ReadsFor;
pub use transaction::Transaction;
pub use writing::{Joining, ReadPoint, Savepoint, StatementHistory, Together};

use crate::Result;
use crate::protocol::{GatewayRequest, LockOrder};
use crate::router::Router;
use registry::Registry;
use snapshot::Moment;

/// How far a call that arrived out of order advances its gateway's logical clock, for each time
/// that this has happened.
const LOCK_ORDER_STEP: u64 = 256;
/// One row may take this fraction of a worker's memory.
const ROW_SHARE: usize = 16;

/// Runs one gateway's transactions. Clones share everything.
#[derive(Clone)]
pub struct Coordinator(Arc<Shared>);

struct Shared {
    router: Router,
    registry: Mutex<Registry>,
    /// How many transactions have reported a wait, and still wait.
    waiters: AtomicUsize,
    unsettled: settling::Queue,
    /// The commits whose outcomes are still being asked for, each with its session.
    in_doubt: Mutex<BTreeMap<TransactionId, Option<i32>>>,
    /// With the moment at which it was asked for.
    newest_timestamp: Mutex<Option<(Timestamp, Instant)>>,
    rounds: Mutex<receipts::Rounds>,
    kept_listings: Mutex<Vec<Arc<sparing::KeptListing>>>,
    next_listing: AtomicU64,
    last_lock_order: AtomicU64,
    large_reads: tokio::sync::Semaphore,
    max_row_bytes: AtomicUsize,
}

impl Coordinator {
    /// Serves `Service::Coordinator`. `incarnation` is what the council's `register` gave.
    pub fn start(host: Host, council: Client, incarnation: Incarnation) -> Coordinator {
        let NodeId::Gateway(gateway) = host.node else { panic!("{} is not a gateway", host.node) };
        let coordinator = Coordinator(Arc::new(Shared {
            router: Router::new(host.clone(), council),
            registry: Mutex::new(Registry::new(gateway, incarnation)),
            waiters: AtomicUsize::default(),
            unsettled: settling::Queue::default(),
            in_doubt: Mutex::default(),
            newest_timestamp: Mutex::default(),
            rounds: Mutex::default(),
            kept_listings: Mutex::default(),
            next_listing: AtomicU64::default(),
            last_lock_order: AtomicU64::default(),
            large_reads: tokio::sync::Semaphore::new(reading::MAX_LARGE_READS),
            max_row_bytes: usize::MAX.into(),
        }));
        host.answer_pings();
        host.spawn(coordinator.clone().settle_in_batches());
        host.spawn(coordinator.clone().adopt_commits(gateway));
        let serving = coordinator.clone();
        host.network.serve(
            Service::Coordinator,
            Arc::new(move |from, question| {
                let coordinator = serving.clone();
                async move { Some(coordinator.answer(from, codec::decode(&question).ok()?).await) }
                    .boxed()
            }),
        );
        coordinator
    }

    /// Refuses from now on the rows that are too large for workers with this much memory.
    pub fn limit_rows(&self, worker_bytes: usize) {
        self.0.max_row_bytes.store(worker_bytes / ROW_SHARE, Ordering::Relaxed);
    }

    fn max_row_bytes(&self) -> usize {
        self.0.max_row_bytes.load(Ordering::Relaxed)
    }

    /// The most that the keys or the filters of one call may hold.
    fn max_search_bytes(&self) -> usize {
        self.max_row_bytes().max(crate::sizes::MAX_WRITE_BYTES)
    }

    /// Begins a transaction. This sends nothing, because the first statement takes the snapshot.
    pub fn begin(&self) -> Transaction {
        Transaction::new(self.clone())
    }

    /// Begins a transaction that [`open_transactions`](Self::open_transactions) will attribute to
    /// `session`.
    pub fn begin_for(&self, session: i32) -> Transaction {
        let mut transaction = self.begin();
        transaction.session = Some(session);
        transaction
    }

    /// The transactions that have locked or written, and have not ended.
    pub fn open_transactions(&self) -> Vec<OpenTransaction> {
        self.registry().open_transactions()
    }

    /// Whether a transaction of the session may yet commit. Its client may have been told that the
    /// outcome is unknown, and gone.
    pub fn may_yet_commit(&self, session: i32) -> bool {
        // A commit is put in doubt before it leaves the registry, so this order cannot miss it.
        let is_open = self.open_transactions().iter().any(|it| it.session == Some(session));
        is_open || self.0.in_doubt.lock().values().any(|it| *it == Some(session))
    }

    /// The gateway's network, disk and task spawner.
    pub fn host(&self) -> &Host {
        &self.0.router.host
    }

    /// The gateway's client of the council, which also caches the map and the catalog.
    pub fn council(&self) -> &Client {
        &self.0.router.council
    }

    /// How many transactions have locked or written, and are not yet cleared away.
    pub fn writing_transactions(&self) -> usize {
        self.registry().len()
    }

    fn router(&self) -> &Router {
        &self.0.router
    }

    fn registry(&self) -> parking_lot::MutexGuard<'_, Registry> {
        self.0.registry.lock()
    }

    async fn answer(&self, from: NodeId, question: GatewayRequest) -> Bytes {
        match question {
            GatewayRequest::Hurry(transactions) => {
                self.hurry(from, &transactions);
                codec::encode(&())
            }
            GatewayRequest::Knows(transactions) => {
                let can_work = !self.council().can_call_nobody(from).await;
                let registry = self.registry();
                let known = Vec::from_iter(transactions.iter().map(|&it| registry.knows(it)));
                codec::encode(&can_work.then_some(known))
            }
            GatewayRequest::LastRead { incarnation, resources, except } => {
                codec::encode(&self.last_read_here(incarnation, &resources, except).await)
            }
            GatewayRequest::ListedChanges(transaction, trial) => {
                codec::encode(&self.show_changes(transaction, from, trial))
            }
            GatewayRequest::EndTrial(listing, holder) => {
                codec::encode(&self.give_place(listing, holder).await)
            }
            GatewayRequest::SpareAgain(holder) => codec::encode(&self.spare_again(holder).await),
            GatewayRequest::Waits(transactions) => {
                codec::encode(&self.registry().waiters(&transactions))
            }
            GatewayRequest::Enlist { transaction, statement, table, slices, rows } => {
                codec::encode(&self.registry().enlist(transaction, statement, table, slices, rows))
            }
            GatewayRequest::Delivered { transaction, statement, positions, findings } => {
                codec::encode(&self.registry().note_delivery(
                    transaction,
                    statement,
                    &positions,
                    findings,
                ))
            }
            GatewayRequest::Blocked { transaction, writer, blockers, waited } => {
                codec::encode(&self.advise(transaction, Some(writer), blockers, waited).await)
            }
        }
    }

    /// A new timestamp. The cached catalog then has every commit from before the call.
    pub async fn timestamp(&self) -> Result<Timestamp> {
        Ok(self.moment().await?.at)
    }

    async fn moment(&self) -> Result<Moment> {
        let asked = Instant::now();
        let IssuedTimestamp { timestamp, time, .. } = self.council().timestamp().await?;
        self.0.rounds.lock().note_timestamp(asked.elapsed());
        let mut newest = self.0.newest_timestamp.lock();
        *newest = Some((timestamp, asked)).max(*newest);
        self.0.last_lock_order.fetch_max(timestamp.0, Ordering::Relaxed);
        Ok(Moment { at: timestamp, time: Some(time) })
    }

    fn newest_timestamp(&self) -> Timestamp {
        self.timestamp_within(Duration::MAX).unwrap_or_default()
    }

    /// The newest timestamp that a transaction here has had, unless it was asked for longer ago.
    pub fn timestamp_within(&self, max_age: Duration) -> Option<Timestamp> {
        let (timestamp, asked) = (*self.0.newest_timestamp.lock())?;
        (asked.elapsed() <= max_age).then_some(timestamp)
    }

    fn next_lock_order(&self) -> LockOrder {
        LockOrder(self.0.last_lock_order.fetch_add(1, Ordering::Relaxed) + 1)
    }

    /// Advances this gateway's logical clock past another's. The step grows each time that the call
    /// loses, so that it cannot starve.
    fn advance_lock_order_past(&self, lock_order: LockOrder, times: u64) {
        self.0.last_lock_order.fetch_max(lock_order.0 + times * LOCK_ORDER_STEP, Ordering::Relaxed);
    }
}
