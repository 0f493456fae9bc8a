//! The [`Network`] over TCP: one connection for each node and channel, opened on first use.
//!
//! A gateway of thousands of workers could use up its file descriptors, so idle connections are
//! closed once it has opened half of them, or has three quarters with those that others opened.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::discriminant;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use futures::future::BoxFuture;
use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use understudy_placement::NodeId;

use super::connection::Connection;
use super::frame::Greeting;
use super::threads::RuntimeHandles;
use super::way::{Path, Way};
use crate::health_budget::share_among;
use crate::network::Channel;
use crate::{Handler, MachineId, Network, NetworkError, Service, SystemId};

const OPENED_BETWEEN_CLOSINGS: usize = 16;

/// How to reach the other nodes of one system.
#[derive(Clone)]
pub struct Peers {
    /// Tells this system from any that has another name.
    pub system: u64,
    /// `host:port` for each node.
    pub addresses: Arc<HashMap<NodeId, String>>,
    pub tls: Option<Tls>,
}

impl Peers {
    /// Tells the process at a node's address from one that used to be that node, at another.
    pub(super) fn seat_of(&self, node: NodeId) -> u32 {
        self.addresses.get(&node).map_or(0, |address| crc32fast::hash(address.as_bytes()))
    }

    pub(super) fn machine_of(&self, node: NodeId) -> Option<&str> {
        Some(self.addresses.get(&node)?.rsplit_once(':')?.0)
    }

    pub(super) fn are_apart(&self, one: NodeId, other: NodeId) -> bool {
        self.machine_of(one) != self.machine_of(other)
    }

    /// See [`Network::askers`].
    fn askers_like(&self, node: NodeId) -> usize {
        let nodes = self.addresses.keys();
        match node {
            NodeId::Operator => nodes.map(|it| self.machine_of(*it)).collect::<HashSet<_>>().len(),
            _ => nodes.filter(|it| discriminant(*it) == discriminant(&node)).count(),
        }
    }

    /// How many nodes its machine has.
    pub(super) fn nodes_beside(&self, node: NodeId) -> usize {
        let machine = self.machine_of(node);
        self.addresses.keys().filter(|other| self.machine_of(**other) == machine).count()
    }
}

/// A running node's [`Peers`], which change when a machine is replaced. Clones share everything.
#[derive(Clone)]
pub struct AddressBook(watch::Sender<Peers>);

impl From<Peers> for AddressBook {
    fn from(peers: Peers) -> AddressBook {
        AddressBook(watch::Sender::new(peers))
    }
}

impl AddressBook {
    /// Ends the connections to and from every node whose address this changes.
    pub fn replace(&self, peers: Peers) {
        self.0.send_replace(peers);
    }

    pub(super) fn peers(&self) -> Peers {
        self.0.borrow().clone()
    }

    pub(super) fn destination(&self, node: NodeId) -> Destination {
        let book = self.0.subscribe();
        let seat = book.borrow().seat_of(node);
        Destination { book, node, seat }
    }

    /// Resolves once `node` is no longer where `known` has it.
    pub(super) async fn moved(&self, node: NodeId, known: &Peers) {
        _ = self.0.subscribe().wait_for(|peers| peers.seat_of(node) != known.seat_of(node)).await;
    }
}

/// Where a node was when a connection to it was opened.
pub(super) struct Destination {
    book: watch::Receiver<Peers>,
    node: NodeId,
    seat: u32,
}

impl Destination {
    pub fn has_moved(&self) -> bool {
        self.book.has_changed().unwrap_or(false)
            && self.book.borrow().seat_of(self.node) != self.seat
    }
}

/// Mutual authentication. Every node's certificate bears [`Tls::NAME`], so a node can move to a new
/// address.
#[derive(Clone)]
pub struct Tls {
    pub client: Arc<rustls::ClientConfig>,
    pub server: Arc<rustls::ServerConfig>,
}

impl Tls {
    pub const NAME: &str = "node.understudy";
}

type Connections = foldhash::HashMap<(NodeId, Channel), Arc<Connection>>;

pub struct TcpNetwork {
    pub node: NodeId,
    pub book: AddressBook,
    /// Connections live on these, whichever thread first called.
    pub runtimes: RuntimeHandles,
    identity: OnceLock<SystemId>,
    connections: RwLock<Connections>,
    max_files: usize,
    /// Each connection that another node has opened holds a clone.
    pub incoming: Arc<()>,
    askers: usize,
    ways: Mutex<HashMap<NodeId, Arc<Way>>>,
    paths: Mutex<BTreeMap<MachineId, Arc<Path>>>,
    callers: Mutex<HashMap<NodeId, Arc<()>>>,
    pub itself: Weak<TcpNetwork>,
    handlers: RwLock<foldhash::HashMap<Service, Handler>>,
}

impl TcpNetwork {
    pub fn new(node: NodeId, book: AddressBook, runtimes: RuntimeHandles) -> Arc<TcpNetwork> {
        let (connections, incoming, ways, paths, callers, handlers) = Default::default();
        let askers = book.peers().askers_like(node);
        Arc::new_cyclic(|itself| TcpNetwork {
            node,
            book,
            runtimes,
            identity: OnceLock::new(),
            connections,
            max_files: getrlimit(RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft as usize),
            incoming,
            askers,
            ways,
            paths,
            callers,
            itself: itself.clone(),
            handlers,
        })
    }

    pub fn handler(&self, service: Service) -> Option<Handler> {
        self.handlers.read().get(&service).cloned()
    }

    pub fn is_foreign(&self, greeting: &Greeting) -> bool {
        greeting.channel.is_foreign(greeting.identity, self.identity.get().copied())
    }

    /// The node [counts as calling](Network::is_called_by) for as long as the result is kept.
    pub fn note_caller(&self, greeting: &Greeting) -> Option<Arc<()>> {
        if let Some(way) = self.ways.lock().get(&greeting.from) {
            way.note_revival();
        }
        let note = || self.callers.lock().entry(greeting.from).or_default().clone();
        greeting.channel.is_urgent().then(note)
    }

    /// A node that has moved to another machine gets a new one.
    fn way_to(&self, node: NodeId) -> Arc<Way> {
        let (machine, mut ways) = (self.machine_of(node), self.ways.lock());
        if ways.get(&node).is_none_or(|way| way.path.machine != machine) {
            let new = || Arc::new(Path::new(machine, share_among(self.askers)));
            let path = self.paths.lock().entry(machine).or_insert_with(new).clone();
            ways.insert(node, Arc::new(Way::new(path)));
        }
        ways[&node].clone()
    }

    /// Opens a connection, unless another thread has just done so.
    fn connect(&self, key @ (to, channel): (NodeId, Channel)) -> Arc<Connection> {
        let mut connections = self.connections.write();
        if let Some(open) = connections.get(&key).filter(|open| !open.has_failed()) {
            return open.clone();
        }
        connections.remove(&key);
        let most = most_outgoing(self.max_files, Arc::strong_count(&self.incoming) - 1);
        // Only now and then, in case all are busy.
        if connections.len() >= most && connections.len().is_multiple_of(OPENED_BETWEEN_CLOSINGS) {
            close_idlest(&mut connections, most - most / 8);
        }
        let (peers, from) = (self.book.peers(), self.node);
        let (system, identity) = (peers.system, self.identity.get().copied());
        let greeting = Greeting { system, identity, from, seat: peers.seat_of(from), to, channel };
        let (opened, running) = Connection::new(self, greeting, self.way_to(to));
        connections.insert(key, opened.clone());
        // The woken thread preempts this one, and the heartbeats would then wait for the lock.
        drop(connections);
        self.runtimes.of(channel).spawn(running);
        opened
    }
}

impl Network for TcpNetwork {
    fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let key = (to, service.channel_to(to));
        let open = self.connections.read().get(&key).filter(|it| !it.has_failed()).cloned();
        Box::pin(open.unwrap_or_else(|| self.connect(key)).call(service, request))
    }

    fn serve(&self, service: Service, handler: Handler) {
        self.handlers.write().insert(service, handler);
    }

    fn join(&self, system: SystemId) {
        if self.identity.set(system).is_ok() {
            // These began with a greeting that had no identity. Their calls are still answered.
            self.connections.write().retain(|(_, channel), _| *channel == Channel::Council);
        }
    }

    fn is_called_by(&self, node: NodeId) -> bool {
        self.callers.lock().get(&node).is_some_and(|note| Arc::strong_count(note) > 1)
    }

    fn replies_from(&self, node: NodeId) -> u64 {
        self.ways.lock().get(&node).map_or(0, |way| way.replies())
    }

    fn askers(&self) -> usize {
        self.askers
    }

    fn nodes(&self) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.book.peers().addresses.keys().copied());
        nodes.sort_unstable();
        nodes
    }

    fn machine_of(&self, node: NodeId) -> MachineId {
        MachineId(
            BuildHasherDefault::<DefaultHasher>::new().hash_one(self.book.peers().machine_of(node)),
        )
    }
}

/// Some are always allowed, since a node cannot close the connections of others.
fn most_outgoing(max_files: usize, incoming: usize) -> usize {
    (max_files / 4 * 3).saturating_sub(incoming).clamp(max_files / 8, max_files / 2)
}

fn close_idlest(connections: &mut Connections, keep: usize) {
    let mut idle: Vec<_> =
        connections.iter().filter_map(|(key, it)| Some((it.idle_since()?, *key))).collect();
    idle.sort_unstable_by_key(|(since, _)| *since);
    for (_, key) in idle.iter().take(connections.len().saturating_sub(keep)) {
        connections.remove(key);
    }
}
