//! A process's connections, and which process each node that it calls is in.
//!
//! Two processes have one connection for each channel and direction, however many nodes they have.
//! The calls from one node to another are a [*circuit*](super::circuit) of it.
//!
//! Nobody is configured with who shares a process. A node that is not known is called at its own
//! address, and its process answers with a [`Welcome`] that lists all of its nodes. That knowledge
//! is only a hint. A circuit to a node that has left is closed by the other end, and the next one
//! goes to the node's own address again. So it is always a node's own port that refuses its calls.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use understudy_placement::NodeId;

use super::circuit::{Approach, Circuit};
use super::connection::Connection;
use super::frame::{Greeting, Welcome};
use super::listener::Strangers;
use super::network::{AddressBook, TcpNetwork};
use super::threads::RuntimeHandles;
use super::way::{Path, Way};
use crate::health_budget::share_among;
use crate::network::Channel;
use crate::{MachineId, ProcessId};

/// Whom a connection is for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Callee {
    Process(ProcessId),
    /// Whichever process is at this node's address, until it has said which it is.
    At(NodeId),
}

pub struct Switchboard {
    id: ProcessId,
    pub book: AddressBook,
    /// Connections live on these, whichever thread first called.
    pub runtimes: RuntimeHandles,
    /// Whether the process may have several nodes.
    pub is_shared: bool,
    pub strangers: Strangers,
    residents: RwLock<foldhash::HashMap<NodeId, Weak<TcpNetwork>>>,
    /// Changes whenever a node leaves this process.
    pub departures: watch::Sender<()>,
    routes: RwLock<Routes>,
    ways: Mutex<HashMap<NodeId, Arc<Way>>>,
    paths: Mutex<BTreeMap<MachineId, Arc<Path>>>,
    /// Each connection that another process has opened holds a clone.
    pub incoming: Arc<()>,
    callers: Mutex<HashMap<NodeId, Arc<()>>>,
}

#[derive(Default)]
struct Routes {
    /// Each node's process, and the seat that it has there.
    homes: foldhash::HashMap<NodeId, (ProcessId, u32)>,
    /// Those that take new circuits. A connection closes with the last of its circuits.
    connections: foldhash::HashMap<(Callee, Channel), Weak<Connection>>,
}

impl Routes {
    fn usable(&self, key: (Callee, Channel)) -> Option<Arc<Connection>> {
        self.connections.get(&key)?.upgrade().filter(|connection| !connection.has_failed())
    }

    fn confirmed(&self, process: ProcessId, channel: Channel) -> Option<Arc<Connection>> {
        self.usable((Callee::Process(process), channel)).filter(|it| it.is_welcomed())
    }

    /// For a node that is not where it was thought to be. Unless that process is still answering,
    /// it has probably died, and its other nodes are not there either.
    fn evict(&mut self, node: NodeId) {
        let Some((process, _)) = self.homes.remove(&node) else { return };
        if Channel::ALL.iter().all(|&channel| self.confirmed(process, channel).is_none()) {
            self.homes.retain(|_, (home, _)| *home != process);
            self.connections.retain(|(callee, _), _| *callee != Callee::Process(process));
        }
    }
}

impl Switchboard {
    pub fn new(book: AddressBook, runtimes: RuntimeHandles, is_shared: bool) -> Arc<Switchboard> {
        let (strangers, residents, departures, routes, ways, paths, incoming, callers) =
            Default::default();
        Arc::new(Switchboard {
            id: ProcessId(rand::random()),
            book,
            runtimes,
            is_shared,
            strangers,
            residents,
            departures,
            routes,
            ways,
            paths,
            incoming,
            callers,
        })
    }

    pub fn admit(&self, network: &Arc<TcpNetwork>) {
        self.residents.write().insert(network.node, Arc::downgrade(network));
    }

    /// The node's next life may have been admitted already.
    pub fn dismiss(&self, network: &Arc<TcpNetwork>) {
        let is_other = |known: &Weak<TcpNetwork>| !known.ptr_eq(&Arc::downgrade(network));
        self.residents.write().retain(|_, known| is_other(known));
        self.departures.send_replace(());
    }

    pub fn resident(&self, node: NodeId) -> Option<Arc<TcpNetwork>> {
        self.residents.read().get(&node)?.upgrade().filter(|it| !it.life.has_ended())
    }

    /// The nodes of this process, in order.
    pub fn residents(&self) -> Vec<Arc<TcpNetwork>> {
        let mut residents = Vec::from_iter(self.residents.read().values().flat_map(Weak::upgrade));
        residents.retain(|it| !it.life.has_ended());
        residents.sort_unstable_by_key(|it| it.node);
        residents
    }

    pub fn welcome(&self) -> Welcome {
        let nodes = self.residents().iter().map(|it| (it.node, it.seat())).collect();
        Welcome { process: self.id, nodes }
    }

    pub fn process_of(&self, node: NodeId) -> Option<ProcessId> {
        self.routes.read().homes.get(&node).map(|(process, _)| *process)
    }

    /// A node that has moved to another machine gets a new one.
    pub fn way_to(&self, node: NodeId, machine: MachineId, askers: usize) -> Arc<Way> {
        let mut ways = self.ways.lock();
        if ways.get(&node).is_none_or(|way| way.path.machine != machine) {
            let new = || Arc::new(Path::new(machine, share_among(askers)));
            let path = self.paths.lock().entry(machine).or_insert_with(new).clone();
            ways.insert(node, Arc::new(Way::new(path)));
        }
        ways[&node].clone()
    }

    /// To any node of this process.
    pub fn replies_from(&self, node: NodeId) -> u64 {
        self.ways.lock().get(&node).map_or(0, |way| way.replies())
    }

    /// A circuit, on a connection that is open already if there is one. Otherwise it comes with the
    /// future that opens one, which is for the runtime of its channel.
    pub fn connect(
        self: &Arc<Self>,
        greeting: Greeting,
        approach: Approach,
        way: Arc<Way>,
    ) -> (Arc<Circuit>, Option<impl Future<Output = ()> + use<>>) {
        let (Greeting { to, channel, .. }, mut routes) = (greeting, self.routes.write());
        let destination = self.book.destination(to);
        let home = routes.homes.get(&to).filter(|(_, seat)| *seat == destination.seat);
        let callee = match (approach, home) {
            (Approach::ByProcess, Some(&(process, _))) => Some(Callee::Process(process)),
            (Approach::ByProcess | Approach::ByAddress, _) => Some(Callee::At(to)),
            (Approach::Alone, _) => None,
        };
        let open = callee.and_then(|callee| routes.usable((callee, channel)));
        if let Some(circuit) =
            open.and_then(|it| Circuit::beside(it, &greeting, &destination, &way))
        {
            return (circuit, None);
        }
        let (connection, running) = Connection::new(self, greeting, callee, way.clone());
        routes.connections.extend(callee.map(|it| ((it, channel), Arc::downgrade(&connection))));
        (Circuit::first(connection, destination, way), Some(running))
    }

    /// Takes note of the answer to a connection that was opened for `callee`, at the address of the
    /// greeting's node. Gives whether another leads to the same process, and should be used
    /// instead.
    pub fn note_welcome(
        &self,
        connection: &Weak<Connection>,
        (callee, greeting): (Option<Callee>, &Greeting),
        Welcome { process, nodes }: Welcome,
    ) -> bool {
        let (mut routes, channel) = (self.routes.write(), greeting.channel);
        if let Some(key) = callee.map(|callee| (callee, channel))
            && routes.connections.get(&key).is_some_and(|known| known.ptr_eq(connection))
        {
            routes.connections.remove(&key);
        }
        if routes.homes.get(&greeting.to).is_some_and(|(home, _)| *home != process) {
            routes.evict(greeting.to);
        }
        routes.homes.extend(nodes.into_iter().map(|(node, seat)| (node, (process, seat))));
        let is_redundant = routes.confirmed(process, channel).is_some();
        if !is_redundant && channel != Channel::Replication {
            routes.connections.insert((Callee::Process(process), channel), connection.clone());
        }
        is_redundant
    }

    pub fn note_refusal(&self, node: NodeId) {
        self.routes.write().evict(node);
    }

    /// The node [counts as calling](crate::Network::is_called_by) for as long as the result is
    /// kept.
    pub fn note_caller(&self, greeting: &Greeting) -> Option<Arc<()>> {
        if let Some(way) = self.ways.lock().get(&greeting.from) {
            way.note_revival();
        }
        let note = || self.callers.lock().entry(greeting.from).or_default().clone();
        // A node's own thread may hang, and then keeps its connections open after the node's end.
        (greeting.channel.is_urgent() && greeting.channel != Channel::Replication).then(note)
    }

    pub fn is_called_by(&self, node: NodeId) -> bool {
        self.callers.lock().get(&node).is_some_and(|note| Arc::strong_count(note) > 1)
    }
}
