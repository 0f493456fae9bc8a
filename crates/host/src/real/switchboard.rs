//! A process's connections, and which process each node that it calls is in.
//!
//! Two processes have one connection for each channel and direction, however many nodes they have.
//! The calls from one node to another are a [*circuit*](super::circuit) of it.
//!
//! Nobody is configured with who shares a process. A node that is not known is called at its own
//! address, and its process answers with a [`Welcome`] that lists all of its nodes. That knowledge
//! is only a hint. A circuit to a node that has left is closed by the other end, and the next one
//! goes to the node's own address again. So it is always a node's own port that refuses its calls.
//!
//! Where workers are expected to share, the first call to a machine [scouts](super::scouts) for the
//! others.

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
use super::outbox::Outbox;
use super::roll_call::RollCalls;
use super::scouts::{Scouting, Scouts};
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
    pub roll_calls: RollCalls,
    ways: Mutex<HashMap<NodeId, Arc<Way>>>,
    paths: Mutex<BTreeMap<MachineId, Arc<Path>>>,
    /// Each connection that another process has opened holds a clone.
    pub incoming: Arc<()>,
    /// Likewise each that this one has.
    pub outgoing: Arc<()>,
    callers: Mutex<HashMap<NodeId, Arc<()>>>,
}

/// Where a node was when its process last said so.
struct Home {
    process: ProcessId,
    seat: u32,
    /// All that the process had.
    nodes: Arc<[NodeId]>,
}

#[derive(Default)]
struct Routes {
    homes: foldhash::HashMap<NodeId, Home>,
    scouts: Scouts,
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
        let Some(Home { process, .. }) = self.homes.remove(&node) else { return };
        if Channel::ALL.iter().all(|&channel| self.confirmed(process, channel).is_none()) {
            self.homes.retain(|_, home| home.process != process);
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
            roll_calls: RollCalls::default(),
            ways,
            paths,
            incoming,
            outgoing: Arc::default(),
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
        self.routes.read().homes.get(&node).map(|home| home.process)
    }

    /// The same, if that process had other nodes too.
    pub fn shared_process_of(&self, node: NodeId) -> Option<ProcessId> {
        self.routes.read().homes.get(&node).filter(|it| it.nodes.len() > 1).map(|it| it.process)
    }

    /// For either end of a connection.
    pub fn outbox(&self, channel: Channel) -> Outbox {
        let is_routine = matches!(channel, Channel::Heartbeats | Channel::Council);
        Outbox::new((self.is_shared && is_routine).then(|| self.runtimes.of(channel).id()))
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

    pub fn replies_from_process_of(&self, node: NodeId) -> u64 {
        let nodes = self.routes.read().homes.get(&node).map(|home| home.nodes.clone());
        nodes.as_deref().unwrap_or(&[node]).iter().map(|&it| self.replies_from(it)).sum()
    }

    /// A circuit, on a connection that is open already if there is one. Otherwise it comes with the
    /// future that opens one, which is for the runtime of its channel. If the caller `may_wait`, it
    /// may be told to do so, and then to ask again.
    pub fn connect(
        self: &Arc<Self>,
        greeting: Greeting,
        approach: Approach,
        way: Arc<Way>,
        may_wait: bool,
    ) -> Result<(Arc<Circuit>, Option<impl Future<Output = ()> + use<>>), Scouting> {
        let (Greeting { to, channel, .. }, mut routes) = (greeting, self.routes.write());
        let destination = self.book.destination(to);
        let home = routes.homes.get(&to).filter(|home| home.seat == destination.seat);
        let callee = match (approach, home) {
            (Approach::ByProcess, Some(home)) => Some(Callee::Process(home.process)),
            (Approach::ByProcess | Approach::ByAddress, _) => Some(Callee::At(to)),
            (Approach::Alone, _) => None,
        };
        let open = callee.and_then(|callee| routes.usable((callee, channel)));
        if let Some(circuit) =
            open.and_then(|it| Circuit::beside(it, &greeting, &destination, &way))
        {
            return Ok((circuit, None));
        }
        let may_have_neighbours = self.book.workers_per_process > 1
            && matches!(
                (approach, callee),
                (Approach::ByProcess, Some(Callee::At(NodeId::Worker(_))))
            );
        // A heartbeat's wait would be held against its node.
        if may_have_neighbours
            && may_wait
            && channel != Channel::Heartbeats
            && let Some(scouting) = routes.scouts.wait_for(way.path.machine)
        {
            return Err(scouting);
        }
        let (connection, running) = Connection::new(self, greeting, callee, way.clone());
        if may_have_neighbours {
            routes.scouts.note_opening(way.path.machine, Arc::downgrade(&connection));
        }
        routes.connections.extend(callee.map(|it| ((it, channel), Arc::downgrade(&connection))));
        Ok((Circuit::first(connection, destination, way), Some(running)))
    }

    /// Takes note of the answer to a connection that was opened for `callee`, at the address of the
    /// greeting's node. Gives whether another leads to the same process, and should be used
    /// instead.
    pub fn note_welcome(
        &self,
        connection: &Weak<Connection>,
        (callee, greeting, way): (Option<Callee>, &Greeting, &Way),
        Welcome { process, nodes }: Welcome,
    ) -> bool {
        let (mut routes, channel) = (self.routes.write(), greeting.channel);
        if let Some(key) = callee.map(|callee| (callee, channel))
            && routes.connections.get(&key).is_some_and(|known| known.ptr_eq(connection))
        {
            routes.connections.remove(&key);
        }
        if routes.homes.get(&greeting.to).is_some_and(|home| home.process != process) {
            routes.evict(greeting.to);
        }
        let all = Arc::<[_]>::from_iter(nodes.iter().map(|(node, _)| *node));
        let home = |(node, seat)| (node, Home { process, seat, nodes: all.clone() });
        routes.homes.extend(nodes.into_iter().map(home));
        routes.scouts.note_welcome(way.path.machine);
        let is_redundant = routes.confirmed(process, channel).is_some();
        if !is_redundant {
            routes.connections.insert((Callee::Process(process), channel), connection.clone());
        }
        is_redundant
    }

    pub fn note_end(&self, connection: &Weak<Connection>, way: &Way) {
        self.routes.write().scouts.note_end(way.path.machine, connection);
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
        greeting.channel.is_urgent().then(note)
    }

    pub fn is_called_by(&self, node: NodeId) -> bool {
        self.callers.lock().get(&node).is_some_and(|note| Arc::strong_count(note) > 1)
    }
}
