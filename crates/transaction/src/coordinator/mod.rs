//! The gateway's side of transactions.
//!
//! A coordinator keeps nothing on disk. It runs no task and sends no message for a transaction that is idle,
//! and a transaction that only reads is known to nobody else, but for the hold on its snapshot.

mod backdating;
mod borrowing;
mod buffer;
mod catalog;
mod commit;
mod completion;
mod deadlock;
mod locking;
mod phase;
mod reading;
mod registry;
mod transaction;
mod writing;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::timeout;
use understudy_council::Client;
use understudy_host::{Host, Service, codec};
use understudy_placement::{Incarnation, NodeId, Timestamp, TransactionId};
use understudy_rows::TableId;

pub use backdating::LockPolicy;
pub use borrowing::VersionTest;
pub use catalog::Catalog;
pub use registry::OpenTransaction;
pub use transaction::{Audience, Transaction};
pub use writing::Savepoint;

use crate::Result;
use crate::protocol::{GatewayRequest, LockOrder, Visibility};
use crate::router::Router;
use registry::Registry;

/// How far a call that was overtaken moves its gateway's turns, for each time that it has been.
const LOCK_ORDER_STEP: u64 = 256;

/// How long another gateway's reader is kept waiting for news of a commit, before it is told to ask again.
const COMMIT_UPDATE_TIMEOUT: Duration = Duration::from_millis(100);

/// Runs one gateway's transactions. Clones share everything.
#[derive(Clone)]
pub struct Coordinator(Arc<Shared>);

struct Shared {
    router: Router,
    registry: Mutex<Registry>,
    newest_timestamp: AtomicU64,
    last_lock_order: AtomicU64,
}

impl Coordinator {
    /// Serves `Service::Coordinator`. `incarnation` is what the council's `register` gave.
    pub fn start(host: Host, council: Client, incarnation: Incarnation) -> Coordinator {
        let NodeId::Gateway(gateway) = host.node else { panic!("{} is not a gateway", host.node) };
        let coordinator = Coordinator(Arc::new(Shared {
            router: Router::new(host.clone(), council),
            registry: Mutex::new(Registry::new(gateway, incarnation)),
            newest_timestamp: AtomicU64::default(),
            last_lock_order: AtomicU64::default(),
        }));
        host.answer_pings();
        host.spawn(coordinator.clone().finish_earlier_incarnations(gateway, incarnation));
        let serving = coordinator.clone();
        host.network.serve(
            Service::Coordinator,
            Arc::new(move |_, question| {
                let coordinator = serving.clone();
                async move { Some(coordinator.answer(codec::decode(&question).ok()?).await) }.boxed()
            }),
        );
        coordinator
    }

    /// Sends nothing: the snapshot is taken by the first statement.
    pub fn begin(&self) -> Transaction {
        Transaction::new(self.clone())
    }

    /// The same, with a number by which [`open_transactions`](Self::open_transactions) tells whose it is.
    pub fn begin_for(&self, session: i32) -> Transaction {
        let mut transaction = self.begin();
        transaction.session = Some(session);
        transaction
    }

    /// Those that have locked or written, and have not ended.
    pub fn open_transactions(&self) -> Vec<OpenTransaction> {
        self.registry().open_transactions()
    }

    pub fn host(&self) -> &Host {
        &self.0.router.host
    }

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

    async fn answer(&self, question: GatewayRequest) -> Bytes {
        match question {
            GatewayRequest::Visibilities(transactions, snapshot) => {
                codec::encode(&self.visibilities(&transactions, snapshot).await)
            }
            GatewayRequest::LastRead { incarnation, resources, except } => {
                codec::encode(&self.last_read_here(incarnation, &resources, except).await)
            }
            GatewayRequest::Waits(transactions) => codec::encode(&self.registry().waiters(&transactions)),
            GatewayRequest::Enlist { transaction, statement, slices, rows } => {
                codec::encode(&self.registry().enlist(transaction, statement, slices, rows))
            }
            GatewayRequest::Blocked { transaction, writer, blockers } => {
                codec::encode(&self.advise(transaction, Some(writer), blockers).await)
            }
        }
    }

    async fn visibilities(&self, transactions: &[TransactionId], snapshot: Timestamp) -> Vec<Visibility> {
        let look = || -> Vec<_> {
            let registry = self.registry();
            transactions.iter().map(|&id| registry.visibility(self.council(), id, snapshot)).collect()
        };
        let mut visibilities = look();
        if visibilities.contains(&None) {
            _ = timeout(COMMIT_UPDATE_TIMEOUT, self.timestamp()).await;
            visibilities = look();
        }
        visibilities
            .into_iter()
            .map(|visibility| visibility.unwrap_or(Visibility::AwaitingTimestamp))
            .collect()
    }

    async fn timestamp(&self) -> Result<Timestamp> {
        self.timestamp_for_changes(Vec::new()).await
    }

    async fn timestamp_for_changes(&self, tables: Vec<TableId>) -> Result<Timestamp> {
        let timestamp = self.council().timestamp_for_changes(tables).await?.timestamp;
        self.0.newest_timestamp.fetch_max(timestamp.0, Ordering::Relaxed);
        self.0.last_lock_order.fetch_max(timestamp.0, Ordering::Relaxed);
        Ok(timestamp)
    }

    fn newest_timestamp(&self) -> Timestamp {
        Timestamp(self.0.newest_timestamp.load(Ordering::Relaxed))
    }

    fn next_lock_order(&self) -> LockOrder {
        LockOrder(self.0.last_lock_order.fetch_add(1, Ordering::Relaxed) + 1)
    }

    /// Moves this gateway's turns past another's, and the further the more often the call has lost.
    fn advance_lock_order_past(&self, lock_order: LockOrder, times: u64) {
        self.0.last_lock_order.fetch_max(lock_order.0 + times * LOCK_ORDER_STEP, Ordering::Relaxed);
    }
}
