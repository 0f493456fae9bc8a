//! Accepting clients, so that those who never log in cannot keep out those who would.
//!
//! A cap that refuses newcomers is itself a denial of service: whoever fills it shuts the door. So
//! a newcomer is always taken in, and when a pool is full the connection that makes way is the
//! oldest one of the address that has most. A real login takes milliseconds, and is long finished
//! before it becomes the oldest. Sockets that have sent nothing have a pool of their own, so that
//! no number of them displaces a login that has begun. The SQL port and the console share all this.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

/// A flood of connections must not become a flood of log lines.
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(10);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// The bounds on one port's connections that have not authenticated.
#[derive(Clone, Copy, Debug)]
pub struct LoginLimits {
    /// From the connection's arrival to the end of its login.
    pub timeout: Duration,
    /// How many may have sent nothing yet. As many again may be in the middle of a login.
    pub max_pending: usize,
}

/// A client whose connection will be closed unless it logs in. Clones share the outcome.
#[derive(Clone)]
pub struct Arrival {
    pub address: SocketAddr,
    authenticated: Arc<Notify>,
}

impl Arrival {
    /// Nothing limits its login until [`accept_clients`] does.
    pub fn new(address: SocketAddr) -> Arrival {
        Arrival { address, authenticated: Arc::default() }
    }

    /// Frees the connection from the [`LoginLimits`].
    pub fn note_authenticated(&self) {
        self.authenticated.notify_one();
    }
}

/// Runs `serve` for each client that sends something, for ever. Its future is dropped if the client
/// passes a limit before [`Arrival::note_authenticated`] is called.
pub async fn accept_clients<Serving: Future<Output = ()> + Send>(
    listener: TcpListener,
    limits: LoginLimits,
    serve: impl Fn(TcpStream, Arrival) -> Serving + Clone + Send + 'static,
) {
    let silent = ConnectionPool::new("that have sent nothing", limits.max_pending);
    let logging_in = ConnectionPool::new("that are logging in", limits.max_pending);
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                // The usual cause is that the process has run out of file descriptors.
                silent.evict_half();
                sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                continue;
            }
        };
        let (mut slot, logging_in, serve) =
            (silent.enter(address.ip()), logging_in.clone(), serve.clone());
        tokio::spawn(async move {
            let (mut deadline, mut first_byte) = (pin!(sleep(limits.timeout)), [0]);
            tokio::select! {
                biased;
                _ = socket.peek(&mut first_byte) => {}
                () = slot.evicted() => return,
                () = &mut deadline => return,
            }
            slot = logging_in.enter(address.ip());
            _ = socket.set_nodelay(true);
            let arrival = Arrival::new(address);
            let mut serving = pin!(serve(socket, arrival.clone()));
            tokio::select! {
                biased;
                () = &mut serving => return,
                () = arrival.authenticated.notified() => drop(slot),
                () = slot.evicted() => return,
                () = deadline => return tracing::debug!(client = %address, "a login timed out"),
            }
            serving.await;
        });
        // Those that were evicted must get to close their sockets before many more are opened.
        tokio::task::yield_now().await;
    }
}

/// A bounded set of connections that always has room for one more. Clones share it.
#[derive(Clone)]
pub struct ConnectionPool(Arc<Mutex<Members>>);

struct Members {
    description: &'static str,
    capacity: usize,
    count: usize,
    /// Each address's connections, by order of arrival. Dropping a sender evicts its connection.
    by_address: BTreeMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>,
    arrivals: u64,
    last_warning: Option<Instant>,
}

/// One connection's membership of a [`ConnectionPool`], which ends when this is dropped.
pub struct Slot {
    pool: ConnectionPool,
    address: IpAddr,
    number: u64,
    eviction: oneshot::Receiver<()>,
}

impl ConnectionPool {
    /// The `description` completes "too many connections" in the log.
    pub fn new(description: &'static str, capacity: usize) -> ConnectionPool {
        assert!(capacity > 0, "a pool must have room for a newcomer");
        let by_address = BTreeMap::new();
        let members = Members {
            description,
            capacity,
            count: 0,
            by_address,
            arrivals: 0,
            last_warning: None,
        };
        ConnectionPool(Arc::new(Mutex::new(members)))
    }

    /// If the pool is full, this evicts the oldest connection of the address that has most.
    pub fn enter(&self, address: IpAddr) -> Slot {
        let mut members = self.0.lock();
        if members.count == members.capacity {
            members.evict_one();
        }
        let ((sender, eviction), number) = (oneshot::channel(), members.arrivals);
        members.by_address.entry(address).or_default().insert(number, sender);
        members.arrivals += 1;
        members.count += 1;
        Slot { pool: self.clone(), address, number, eviction }
    }

    fn evict_half(&self) {
        let mut members = self.0.lock();
        (0..members.count.div_ceil(2)).for_each(|_| members.evict_one());
    }
}

impl Members {
    fn evict_one(&mut self) {
        let oldest = self.by_address.iter().filter_map(|(&address, connections)| {
            Some((connections.len(), Reverse(*connections.first_key_value()?.0), address))
        });
        let Some((_, Reverse(number), address)) = oldest.max() else { return };
        self.remove(address, number);
        if self.last_warning.is_none_or(|last| last.elapsed() >= MIN_WARNING_INTERVAL) {
            self.last_warning = Some(Instant::now());
            tracing::warn!(most_from = %address, "closing some of too many connections \
                {}", self.description);
        }
    }

    fn remove(&mut self, address: IpAddr, number: u64) {
        let Some(connections) = self.by_address.get_mut(&address) else { return };
        self.count -= usize::from(connections.remove(&number).is_some());
        if connections.is_empty() {
            self.by_address.remove(&address);
        }
    }
}

impl Slot {
    /// Ends when the connection must close to make way for another.
    pub async fn evicted(&mut self) {
        _ = (&mut self.eviction).await;
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.pool.0.lock().remove(self.address, self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_flood_from_one_address_evicts_only_its_own_oldest() {
        let pool = ConnectionPool::new("in a test", 4);
        let mut bystander = pool.enter([10, 0, 0, 1].into());
        let mut flood: Vec<_> = (0..10).map(|_| pool.enter([10, 0, 0, 2].into())).collect();
        let is_evicted = |slot: &mut Slot| slot.evicted().now_or_never().is_some();
        assert!(!is_evicted(&mut bystander));
        assert_eq!(
            Vec::from_iter(flood.iter_mut().map(is_evicted)),
            [&[true; 7][..], &[false; 3]].concat()
        );
        drop((bystander, flood));
        assert_eq!(pool.0.lock().count, 0);
    }
}
