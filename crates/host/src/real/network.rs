//! The [`Network`] over TCP: one [circuit](super::circuit) for each node and channel, opened on
//! first use.
//!
//! A gateway of thousands of workers could use up its file descriptors, so idle connections are
//! closed once it has opened half of them, or has three quarters with those that others opened.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::discriminant;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit};
use parking_lot::{RwLock, RwLockWriteGuard};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use understudy_placement::{NodeId, WorkerId};

use super::Life;
use super::circuit::{Approach, Circuit};
use super::frame::Greeting;
use super::scouts::Scouting;
use super::switchboard::Switchboard;
use crate::leisure::leisure_among;
use crate::network::Channel;
use crate::{Handler, MachineId, Network, NetworkError, Pong, ProcessId, Service, SystemId};

const OPENED_BETWEEN_CLOSINGS: usize = 16;

/// How to reach the other nodes of one system.
#[derive(Clone)]
pub struct Peers {
    /// Tells this system from any that has another name.
    pub system: u64,
    /// `host:port` for each node.
    pub addresses: Arc<HashMap<NodeId, String>>,
    pub tls: Option<CurrentTls>,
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

    /// How many processes the workers have, if each has as many of a machine's as it may.
    fn processes_of_workers(&self, most: usize) -> usize {
        let mut by_machine = HashMap::<_, usize>::new();
        let workers = self.addresses.keys().filter(|it| matches!(it, NodeId::Worker(_)));
        workers.for_each(|it| *by_machine.entry(self.machine_of(*it)).or_default() += 1);
        by_machine.values().map(|workers| workers.div_ceil(most)).sum()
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
pub struct AddressBook {
    peers: watch::Sender<Peers>,
    /// How many workers are expected to share a process. A wrong number costs only time.
    pub(super) workers_per_process: usize,
}

impl From<Peers> for AddressBook {
    fn from(peers: Peers) -> AddressBook {
        AddressBook::new(peers, 1)
    }
}

impl AddressBook {
    pub fn new(peers: Peers, workers_per_process: usize) -> AddressBook {
        AddressBook { peers: watch::Sender::new(peers), workers_per_process }
    }

    /// Ends the connections to and from every node whose address this changes.
    pub fn replace(&self, peers: Peers) {
        self.peers.send_replace(peers);
    }

    pub(super) fn peers(&self) -> Peers {
        self.peers.borrow().clone()
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<Peers> {
        self.peers.subscribe()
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
/// address. It is asked for each handshake, so certificates can be replaced in service.
pub type CurrentTls = Arc<dyn Fn() -> Tls + Send + Sync>;

#[derive(Clone)]
pub struct Tls {
    pub client: Arc<rustls::ClientConfig>,
    pub server: Arc<rustls::ServerConfig>,
}

impl Tls {
    pub const NAME: &str = "node.understudy";
}

type Key = (NodeId, Channel);
type Answer = BoxFuture<'static, Result<Bytes, NetworkError>>;

/// No key is in both.
#[derive(Default)]
struct Circuits {
    open: foldhash::HashMap<Key, Arc<Circuit>>,
    /// The calls, in order, for each circuit that waits for a [scout](super::scouts).
    deferred: foldhash::HashMap<Key, Vec<(Service, Bytes, oneshot::Sender<Answer>)>>,
}

/// One life of one node.
pub struct TcpNetwork {
    me: Weak<TcpNetwork>,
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
    asking_processes: usize,
    leisure: Duration,
    handlers: RwLock<foldhash::HashMap<Service, Handler>>,
}

impl TcpNetwork {
    /// For a node that listens on `address`.
    pub fn new(life: Life, address: &str, switchboard: Arc<Switchboard>) -> Arc<TcpNetwork> {
        let (node, (identity, circuits, handlers)) = (life.node(), Default::default());
        let (peers, is_shared) = (switchboard.book.peers(), switchboard.is_shared);
        let askers = peers.askers_like(node);
        let asking_processes = match is_shared {
            true => peers.processes_of_workers(switchboard.book.workers_per_process),
            false => askers,
        };
        let network = Arc::new_cyclic(|me| TcpNetwork {
            me: me.clone(),
            node,
            life,
            protocol: is_shared.then(Handle::current),
            first_seat: seat_at(address),
            askers,
            asking_processes,
            leisure: leisure_among(peers.askers_like(WorkerId(0).into())),
            switchboard,
            identity,
            circuits,
            max_files: getrlimit(RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft as usize),
            handlers,
        });
        network.answer_roll_calls();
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

    pub fn handler(&self, service: Service) -> Option<Handler> {
        self.handlers.read().get(&service).cloned()
    }

    pub fn is_foreign(&self, greeting: &Greeting) -> bool {
        greeting.channel.is_foreign(greeting.identity, self.identity.get().copied())
    }

    pub fn is_of_other_system(&self, greeting: &Greeting) -> bool {
        greeting.system != self.switchboard.book.peers().system || self.is_foreign(greeting)
    }

    /// For a call that has found no circuit. Another thread may just have opened one.
    fn connect_and_call(&self, key: Key, service: Service, request: Bytes) -> Answer {
        let mut circuits = self.circuits.write();
        let (sender, answer) = oneshot::channel();
        let is_first = !circuits.deferred.contains_key(&key);
        circuits.deferred.entry(key).or_default().push((service, request, sender));
        if is_first
            && let Err(scouting) = self.send_deferred(circuits, key, true)
            && let Some(network) = self.me.upgrade()
        {
            self.switchboard.runtimes.of(key.1).spawn(network.outwait(scouting, key));
        }
        Box::pin(async {
            match answer.await {
                Ok(answer) => answer.await,
                // This node has ended. An error would have it act on that, or spin, for as long as
                // its threads last.
                Err(_) => std::future::pending().await,
            }
        })
    }

    async fn outwait(self: Arc<Self>, mut scouting: Scouting, key: Key) {
        let deadline = scouting.deadline;
        loop {
            // The machine may have further processes, each of which needs a scout.
            let may_wait = scouting.until_welcomed(deadline).await;
            match self.send_deferred(self.circuits.write(), key, may_wait) {
                Ok(()) => return,
                Err(next) => scouting = next,
            }
        }
    }

    /// Sends the calls that wait for this circuit, and opens it if need be.
    fn send_deferred(
        &self,
        mut circuits: RwLockWriteGuard<'_, Circuits>,
        key: Key,
        may_wait: bool,
    ) -> Result<(), Scouting> {
        let (mut openings, mut outcome) = (Vec::new(), Ok(()));
        let mut calls = VecDeque::from(circuits.deferred.remove(&key).unwrap_or_default());
        while let Some((service, request, caller)) = calls.pop_front() {
            if self.life.has_ended() {
                break;
            }
            match self.usable_circuit(&mut circuits, key, may_wait) {
                Ok((circuit, opening)) => {
                    openings.extend(opening);
                    match circuit.call(service, request) {
                        Ok(answer) => drop(caller.send(Box::pin(answer))),
                        Err(unsent) => calls.push_front((service, unsent, caller)),
                    }
                }
                Err(scouting) => {
                    calls.push_front((service, request, caller));
                    circuits.deferred.insert(key, calls.into());
                    outcome = Err(scouting);
                    break;
                }
            }
        }
        // The woken thread preempts this one, and the heartbeats would then wait for the lock.
        drop(circuits);
        openings.into_iter().for_each(|it| drop(self.switchboard.runtimes.of(key.1).spawn(it)));
        outcome
    }

    /// It may come with the future that opens its connection.
    fn usable_circuit(
        &self,
        Circuits { open, .. }: &mut Circuits,
        key @ (to, channel): Key,
        may_wait: bool,
    ) -> Result<(Arc<Circuit>, Option<impl Future<Output = ()> + use<>>), Scouting> {
        let approach = match open.get(&key).map(|it| (it, it.successor())) {
            Some((open, None)) => return Ok((open.clone(), None)),
            Some((_, Some(approach))) => approach,
            None => Approach::ByProcess,
        };
        open.remove(&key);
        let most = most_outgoing(self.max_files, Arc::strong_count(&self.switchboard.incoming) - 1);
        // Only now and then, in case all are busy.
        if open.len() >= most
            && open.len().is_multiple_of(OPENED_BETWEEN_CLOSINGS)
            && Arc::strong_count(&self.switchboard.outgoing) > most
        {
            close_idlest(open, most - most / 8);
        }
        let (system, identity) =
            (self.switchboard.book.peers().system, self.identity.get().copied());
        let greeting =
            Greeting { system, identity, from: self.node, seat: self.seat(), to, channel };
        let way = self.switchboard.way_to(to, self.machine_of(to), self.asking_processes);
        let (circuit, opening) = self.switchboard.connect(greeting, approach, way, may_wait)?;
        open.insert(key, circuit.clone());
        Ok((circuit, opening))
    }
}

impl Network for TcpNetwork {
    fn call(&self, to: NodeId, service: Service, request: Bytes) -> Answer {
        let key = (to, service.channel_to(to));
        let is_usable = |it: &&Arc<Circuit>| it.successor().is_none() && !self.life.has_ended();
        let open = self.circuits.read().open.get(&key).filter(is_usable).cloned();
        let sent = match open {
            Some(circuit) => circuit.call(service, request),
            None => Err(request),
        };
        match sent {
            Ok(answer) => Box::pin(answer),
            Err(unsent) => self.connect_and_call(key, service, unsent),
        }
    }

    fn gather_unhurried(&self, patience: Duration, calls: &mut dyn FnMut()) {
        super::outbox::gather(patience, calls);
    }

    fn ping(
        &self,
        node: NodeId,
        max_age: Duration,
    ) -> BoxFuture<'static, Result<Pong, NetworkError>> {
        Box::pin(self.me.upgrade().expect("it is in use").ping_by_process(node, max_age))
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
            self.circuits.write().open.retain(|(_, channel), _| *channel == Channel::Council);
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

    fn replies_from_process_of(&self, node: NodeId) -> u64 {
        self.switchboard.replies_from_process_of(node)
    }

    fn askers(&self) -> usize {
        self.askers
    }

    fn asking_processes(&self) -> usize {
        self.asking_processes
    }

    fn leisure(&self) -> Duration {
        self.leisure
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

fn close_idlest(circuits: &mut foldhash::HashMap<Key, Arc<Circuit>>, keep: usize) {
    let mut idle: Vec<_> =
        circuits.iter().filter_map(|(key, it)| Some((it.idle_since()?, *key))).collect();
    idle.sort_unstable_by_key(|(since, _)| *since);
    for (_, key) in idle.iter().take(circuits.len().saturating_sub(keep)) {
        circuits.remove(key);
    }
}
