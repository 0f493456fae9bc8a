//! The [`Network`] over TCP: one [circuit](super::circuit) for each node and channel, opened on
//! first use.
//!
//! A gateway of thousands of workers could use up its file descriptors, so idle connections are
//! closed once it has opened half of them, or has three quarters with those that others opened.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::discriminant;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::BoxFuture;
use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit};
use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::watch;
use understudy_placement::NodeId;

use super::Life;
use super::circuit::{Approach, Circuit};
use super::frame::Greeting;
use super::switchboard::Switchboard;
use crate::network::Channel;
use crate::{Handler, MachineId, Network, NetworkError, ProcessId, Service, SystemId};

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
        self.addresses.get(&node).map_or(0, |address| seat_at(address))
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

fn seat_at(address: &str) -> u32 {
    crc32fast::hash(address.as_bytes())
}

/// A running process's [`Peers`], which change when a machine is replaced. Clones share everything.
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

    pub(super) fn subscribe(&self) -> watch::Receiver<Peers> {
        self.0.subscribe()
    }

    pub(super) fn destination(&self, node: NodeId) -> Destination {
        let book = self.subscribe();
        let seat = book.borrow().seat_of(node);
        Destination { book, node, seat }
    }

    /// The same by `known`, which may be out of date already.
    pub(super) fn destination_in(&self, known: &Peers, node: NodeId) -> Destination {
        let mut destination = self.destination(node);
        if std::mem::replace(&mut destination.seat, known.seat_of(node)) != destination.seat {
            destination.book.mark_changed();
        }
        destination
    }
}

/// Where a node was when a circuit to it, or from it, was opened.
#[derive(Clone)]
pub(super) struct Destination {
    book: watch::Receiver<Peers>,
    pub node: NodeId,
    pub seat: u32,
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

type Circuits = foldhash::HashMap<(NodeId, Channel), Arc<Circuit>>;

/// One life of one node.
pub struct TcpNetwork {
    pub node: NodeId,
    pub life: Life,
    pub switchboard: Arc<Switchboard>,
    /// In a shared process, the node's own runtime. The handlers of commits run there.
    pub protocol: Option<Handle>,
    first_seat: u32,
    identity: OnceLock<SystemId>,
    circuits: RwLock<Circuits>,
    max_files: usize,
    askers: usize,
    handlers: RwLock<foldhash::HashMap<Service, Handler>>,
}

impl TcpNetwork {
    /// For a node that listens on `address`.
    pub fn new(life: Life, address: &str, switchboard: Arc<Switchboard>) -> Arc<TcpNetwork> {
        let (node, (identity, circuits, handlers)) = (life.node(), Default::default());
        let network = Arc::new(TcpNetwork {
            node,
            life,
            protocol: switchboard.is_shared.then(Handle::current),
            first_seat: seat_at(address),
            askers: switchboard.book.peers().askers_like(node),
            switchboard,
            identity,
            circuits,
            max_files: getrlimit(RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft as usize),
            handlers,
        });
        network.switchboard.admit(&network);
        network
    }

    /// For a node whose life has ended. Its handlers hold nearly all of its memory, which is
    /// therefore freed on another thread than the caller's.
    pub fn close(self: &Arc<Self>) {
        self.switchboard.dismiss(self);
        let circuits = std::mem::take(&mut *self.circuits.write());
        let handlers = std::mem::take(&mut *self.handlers.write());
        drop(circuits);
        self.switchboard.runtimes.of(Channel::Bulk).spawn_blocking(move || drop(handlers));
    }

    /// A neighbour may tell the process that this node has been moved, before the node has ended.
    /// It must not then pass for its successor.
    pub fn seat(&self) -> u32 {
        match self.switchboard.is_shared {
            true => self.first_seat,
            false => self.switchboard.book.peers().seat_of(self.node),
        }
    }

    /// Where this node's connections of that channel are carried.
    pub fn runtime_for(&self, channel: Channel) -> &Handle {
        let own = self.protocol.as_ref().filter(|_| channel == Channel::Replication);
        own.unwrap_or_else(|| self.switchboard.runtimes.of(channel))
    }

    pub fn handler(&self, service: Service) -> Option<Handler> {
        self.handlers.read().get(&service).cloned()
    }

    pub fn is_foreign(&self, greeting: &Greeting) -> bool {
        greeting.channel.is_foreign(greeting.identity, self.identity.get().copied())
    }

    pub fn is_of_other_system(&self, greeting: &Greeting) -> bool {
        greeting.system != self.switchboard.book.peers().system || self.is_foreign(greeting)
    }

    /// Opens a circuit, unless another thread has just done so, or the node has ended.
    fn connect(&self, key @ (to, channel): (NodeId, Channel)) -> Option<Arc<Circuit>> {
        let mut circuits = self.circuits.write();
        if self.life.has_ended() {
            return None;
        }
        let approach = match circuits.get(&key).map(|it| (it, it.successor())) {
            Some((open, None)) => return Some(open.clone()),
            _ if channel == Channel::Replication => Approach::Alone,
            Some((_, Some(approach))) => approach,
            None => Approach::ByProcess,
        };
        circuits.remove(&key);
        let most = most_outgoing(self.max_files, Arc::strong_count(&self.switchboard.incoming) - 1);
        // Only now and then, in case all are busy.
        if circuits.len() >= most && circuits.len().is_multiple_of(OPENED_BETWEEN_CLOSINGS) {
            close_idlest(&mut circuits, most - most / 8);
        }
        let (system, identity) =
            (self.switchboard.book.peers().system, self.identity.get().copied());
        let greeting =
            Greeting { system, identity, from: self.node, seat: self.seat(), to, channel };
        let way = self.switchboard.way_to(to, self.machine_of(to), self.askers);
        let (opened, running) = self.switchboard.connect(greeting, approach, way);
        circuits.insert(key, opened.clone());
        // The woken thread preempts this one, and the heartbeats would then wait for the lock.
        drop(circuits);
        if let Some(running) = running {
            self.runtime_for(channel).spawn(running);
        }
        Some(opened)
    }
}

impl Network for TcpNetwork {
    fn call(
        &self,
        to: NodeId,
        service: Service,
        mut request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let key = (to, service.channel_to(to));
        let is_usable = |it: &&Arc<Circuit>| it.successor().is_none() && !self.life.has_ended();
        loop {
            let open = self.circuits.read().get(&key).filter(is_usable).cloned();
            // An error would have the node act on it, or spin, for as long as its threads last.
            let Some(circuit) = open.or_else(|| self.connect(key)) else {
                return Box::pin(std::future::pending());
            };
            match circuit.call(service, request) {
                Ok(reply) => return Box::pin(reply),
                Err(unsent) => request = unsent,
            }
        }
    }

    fn gather(&self, calls: &mut dyn FnMut()) {
        if crate::trial("GATHER") { super::outbox::gather(calls) } else { calls() }
    }

    fn serve(&self, service: Service, handler: Handler) {
        let mut handlers = self.handlers.write();
        if !self.life.has_ended() {
            handlers.insert(service, handler);
        }
    }

    fn join(&self, system: SystemId) {
        if self.identity.set(system).is_ok() {
            // These began with a greeting that had no identity. Their calls are still answered.
            self.circuits.write().retain(|(_, channel), _| *channel == Channel::Council);
        }
    }

    fn is_called_by(&self, node: NodeId) -> bool {
        self.switchboard.is_called_by(node)
    }

    fn process_of(&self, node: NodeId) -> Option<ProcessId> {
        self.switchboard.process_of(node)
    }

    fn replies_from(&self, node: NodeId) -> u64 {
        self.switchboard.replies_from(node)
    }

    fn askers(&self) -> usize {
        self.askers
    }

    fn nodes(&self) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.switchboard.book.peers().addresses.keys().copied());
        nodes.sort_unstable();
        nodes
    }

    fn machine_of(&self, node: NodeId) -> MachineId {
        MachineId(
            BuildHasherDefault::<DefaultHasher>::new()
                .hash_one(self.switchboard.book.peers().machine_of(node)),
        )
    }
}

/// Some are always allowed, since a node cannot close the connections of others.
fn most_outgoing(max_files: usize, incoming: usize) -> usize {
    (max_files / 4 * 3).saturating_sub(incoming).clamp(max_files / 8, max_files / 2)
}

fn close_idlest(circuits: &mut Circuits, keep: usize) {
    let mut idle: Vec<_> =
        circuits.iter().filter_map(|(key, it)| Some((it.idle_since()?, *key))).collect();
    idle.sort_unstable_by_key(|(since, _)| *since);
    for (_, key) in idle.iter().take(circuits.len().saturating_sub(keep)) {
        circuits.remove(key);
    }
}
