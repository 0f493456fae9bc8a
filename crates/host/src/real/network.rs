//! The [`Network`] over TCP: one connection for each node and service called, opened on first use.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use understudy_placement::NodeId;

use super::connection::Connection;
use super::frame::Greeting;
use crate::{Handler, Network, NetworkError, Service};

/// How to reach the other nodes of one system.
#[derive(Clone)]
pub struct Peers {
    /// Tells this system from any other.
    pub system: u64,
    /// `host:port` for each node.
    pub addresses: Arc<HashMap<NodeId, String>>,
    pub tls: Option<Tls>,
}

/// Mutual authentication. Every node's certificate bears [`Tls::NAME`], so a node can move to a new address.
#[derive(Clone)]
pub struct Tls {
    pub client: Arc<rustls::ClientConfig>,
    pub server: Arc<rustls::ServerConfig>,
}

impl Tls {
    pub const NAME: &str = "node.understudy";
}

pub struct TcpNetwork {
    pub node: NodeId,
    pub peers: Peers,
    /// Connections live on the node's own runtime, whichever thread first called.
    runtime: Handle,
    connections: Mutex<HashMap<(NodeId, Service), Connection>>,
    cut_off: Mutex<HashMap<NodeId, Arc<Notify>>>,
    handlers: RwLock<HashMap<Service, Handler>>,
}

impl TcpNetwork {
    pub fn new(node: NodeId, peers: Peers) -> Arc<TcpNetwork> {
        let (connections, cut_off, handlers) = Default::default();
        Arc::new(TcpNetwork { node, peers, runtime: Handle::current(), connections, cut_off, handlers })
    }

    pub fn handler(&self, service: Service) -> Option<Handler> {
        self.handlers.read().get(&service).cloned()
    }
}

impl Network for TcpNetwork {
    fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let open = || {
            let greeting = Greeting { system: self.peers.system, from: self.node, to, service };
            let cut_off = self.cut_off.lock().entry(to).or_default().clone();
            Connection::open(&self.runtime, self.peers.clone(), greeting, cut_off)
        };
        let connection = {
            let mut connections = self.connections.lock();
            let connection = connections.entry((to, service)).or_insert_with(open);
            if connection.has_failed() {
                *connection = open();
            }
            connection.clone()
        };
        Box::pin(connection.call(request))
    }

    fn serve(&self, service: Service, handler: Handler) {
        self.handlers.write().insert(service, handler);
    }
}
