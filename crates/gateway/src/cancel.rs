//! Passing a cancel request on to its session's gateway.
//!
//! The request comes on a new connection, which a load balancer gives to any gateway. Its process
//! id names the right one, which alone knows the secret.
//!
//! Anybody may send one, so the calls between gateways are paced, and each carries all the keys
//! that have gathered. Dropping requests instead would let a stranger keep statements from being
//! cancelled. Each gateway has a queue of its own, so that a silent one holds up no other.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use understudy_host::{Host, Service};
use understudy_placement::{GatewayId, NodeId};
use understudy_sql::{CancelKey, Database, gateway_of};

const PAUSE_BETWEEN_CALLS: Duration = Duration::from_millis(20);
const MAX_KEYS_IN_A_CALL: usize = 1024;
const ANSWER_LIMIT: Duration = Duration::from_secs(5);

/// A key, and what is dropped once it has been delivered or given up.
type Waiting = (CancelKey, oneshot::Sender<()>);

/// The queues to the other gateways.
#[derive(Clone)]
pub struct CancelRelay {
    gateways: watch::Receiver<Vec<GatewayId>>,
    queues: Arc<Mutex<HashMap<GatewayId, mpsc::Sender<Waiting>>>>,
}

/// That of a system with no other gateway.
impl Default for CancelRelay {
    fn default() -> CancelRelay {
        CancelRelay { gateways: watch::channel(Vec::new()).1, queues: Arc::default() }
    }
}

impl CancelRelay {
    /// Also serves the requests that the others pass on. `gateways` are all the system's.
    pub fn start(database: &Database, gateways: watch::Receiver<Vec<GatewayId>>) -> CancelRelay {
        let (host, own) = (database.host(), database.clone());
        host.serve(Service::Cancel, move |_, keys: Vec<(i32, i32)>| {
            for (process_id, secret) in keys {
                own.cancel(CancelKey { process_id, secret });
            }
            async {}
        });
        CancelRelay { gateways, queues: Arc::default() }
    }

    /// `None` unless that is another of the system's gateways.
    fn queue_to(&self, host: &Host, gateway: GatewayId) -> Option<mpsc::Sender<Waiting>> {
        let open = || {
            let (sender, queue) = mpsc::channel(MAX_KEYS_IN_A_CALL);
            tokio::spawn(deliver(host.clone(), gateway.into(), queue));
            sender
        };
        let is_other = host.node != gateway.into() && self.gateways.borrow().contains(&gateway);
        is_other.then(|| self.queues.lock().entry(gateway).or_insert_with(open).clone())
    }

    /// Returns only once the request has had its effect. A client waits for that before it sends
    /// its next statement, which a late request would cancel.
    pub(crate) async fn cancel(&self, database: &Database, key: CancelKey) {
        let Some(queue) =
            gateway_of(key.process_id).and_then(|it| self.queue_to(database.host(), it))
        else {
            return database.cancel(key);
        };
        let (sender, delivered) = oneshot::channel();
        _ = queue.send((key, sender)).await;
        _ = delivered.await;
    }
}

async fn deliver(host: Host, gateway: NodeId, mut queue: mpsc::Receiver<Waiting>) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_KEYS_IN_A_CALL).await > 0 {
        batch.retain(|(_, client)| !client.is_closed());
        let keys = Vec::from_iter(batch.iter().map(|(key, _)| (key.process_id, key.secret)));
        _ = timeout(ANSWER_LIMIT, host.call::<_, ()>(gateway, Service::Cancel, &keys)).await;
        batch.clear();
        sleep(PAUSE_BETWEEN_CALLS).await;
    }
}
