//! The calls from one node to another, on a connection that other nodes of both processes may
//! share.
//!
//! A circuit has all the properties of a connection of its own. It begins with a greeting, keeps
//! its calls in order, and is never repaired: when it is closed all its calls fail, and the next
//! call opens another. The other circuits of its connection go on.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;
use understudy_placement::NodeId;

use super::connection::Connection;
use super::frame::{CircuitId, Frame, Greeting, circuit_of};
use super::network::Destination;
use super::way::Way;
use crate::{NetworkError, Service};

/// An error, once it is given the node that was called.
pub type Fault = fn(NodeId) -> NetworkError;
pub type Reply = Result<Bytes, Fault>;

/// How a circuit finds its connection. That depends on how the one before it ended.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Approach {
    #[default]
    ByProcess,
    /// The node was not in the process where it was last known to be.
    ByAddress,
    /// The caller was turned away. So would be a connection that began with its greeting, which
    /// therefore carries nobody else's calls.
    Alone,
}

/// How a connection has ended.
#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    /// By the node at whose address it was to be opened.
    Refused(NodeId),
    Broken,
    /// It was one too many, and was closed between calls. None was lost.
    Retired,
}

impl Ending {
    fn fault(self, callee: NodeId) -> Fault {
        if self == Ending::Refused(callee) { NetworkError::Refused } else { NetworkError::Broken }
    }
}

/// One connection's circuits, and their calls.
#[derive(Default)]
pub struct Circuits {
    opened: u32,
    /// Each has an entry until it is dropped.
    states: HashMap<CircuitId, State>,
    pub waiting: HashMap<u64, oneshot::Sender<Reply>>,
    pub ending: Option<Ending>,
}

struct State {
    destination: Destination,
    /// To its own node, which may not be the one at whose address the connection was opened.
    way: Arc<Way>,
    /// Once it has been closed, how the next should go.
    successor: Option<Approach>,
    is_turned_away: bool,
}

impl Circuits {
    fn add(&mut self, destination: Destination, way: Arc<Way>) -> Option<CircuitId> {
        let id = CircuitId::new(self.opened)?;
        self.opened += 1;
        self.states.insert(id, State { destination, way, successor: None, is_turned_away: false });
        Some(id)
    }

    pub fn note_reply(&self, id: CircuitId) {
        self.states.get(&id).inspect(|state| state.way.note_reply());
    }

    /// Why the circuit takes no more calls, if it does not.
    pub fn fault_of(&self, id: CircuitId) -> Option<Fault> {
        let State { destination, successor, .. } = &self.states[&id];
        let closed = successor.map(|_| NetworkError::Broken as Fault);
        self.ending.map(|ending| ending.fault(destination.node)).or(closed)
    }

    pub fn close(&mut self, id: CircuitId, successor: Approach) {
        let Some(state) = self.states.get_mut(&id).filter(|it| it.successor.is_none()) else {
            return;
        };
        state.successor = Some(successor);
        let calls = self.waiting.extract_if(|call, _| circuit_of(*call) == id);
        calls.for_each(|(_, caller)| drop(caller.send(Err(NetworkError::Broken))));
    }

    /// Its calls fail when the other end closes the connection, which it puts off.
    pub fn note_turned_away(&mut self) {
        if let Some(first) = self.states.get_mut(&CircuitId::FIRST) {
            first.is_turned_away = true;
        }
    }

    /// Closes those whose nodes have other addresses now. Gives whether those were the last.
    pub fn close_moved(&mut self) -> bool {
        let moved = self.states.iter().filter(|(_, state)| state.destination.has_moved());
        let moved = Vec::from_iter(moved.map(|(id, _)| *id));
        moved.iter().for_each(|&id| self.close(id, Approach::ByProcess));
        !moved.is_empty() && self.states.values().all(|state| state.successor.is_some())
    }

    pub fn end(&mut self, ending: Ending) {
        let ending = *self.ending.get_or_insert(ending);
        for (call, caller) in self.waiting.drain() {
            let callee = self.states[&circuit_of(call)].destination.node;
            drop(caller.send(Err(ending.fault(callee))));
        }
    }
}

/// Dropping it closes it, once what is queued has been sent.
pub struct Circuit {
    connection: Arc<Connection>,
    id: CircuitId,
    to: NodeId,
    called_at: parking_lot::Mutex<Instant>,
}

/// Keeps the circuit open for a call. It forgets the call if its caller gives up, so that calls to
/// a paused node do not pile up.
struct Waiting {
    /// `None` once it has been answered.
    call: Option<u64>,
    circuit: Arc<Circuit>,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if let Some(call) = self.call {
            self.circuit.connection.with_circuits(|circuits| circuits.waiting.remove(&call));
        }
    }
}

impl Drop for Circuit {
    fn drop(&mut self) {
        let has_others = self.connection.with_circuits(|circuits| {
            circuits.states.remove(&self.id);
            !circuits.states.is_empty()
        });
        if has_others {
            self.connection.notify(Frame::gone(self.id.call()));
        }
    }
}

impl Circuit {
    /// The one whose greeting opens the connection.
    pub fn first(
        connection: Arc<Connection>,
        destination: Destination,
        way: Arc<Way>,
    ) -> Arc<Circuit> {
        let to = destination.node;
        let id = connection.with_circuits(|circuits| circuits.add(destination, way));
        Circuit::new(connection, id.expect("the connection is new"), to)
    }

    /// `None` if the connection has no room for another.
    pub fn beside(
        connection: Arc<Connection>,
        greeting: &Greeting,
        destination: &Destination,
        way: &Arc<Way>,
    ) -> Option<Arc<Circuit>> {
        let id =
            connection.with_circuits(|circuits| circuits.add(destination.clone(), way.clone()))?;
        let circuit = Circuit::new(connection, id, greeting.to);
        circuit.connection.notify(greeting.frame_for(id)).then_some(circuit)
    }

    fn new(connection: Arc<Connection>, id: CircuitId, to: NodeId) -> Arc<Circuit> {
        Arc::new(Circuit { connection, id, to, called_at: Instant::now().into() })
    }

    /// How to open the next, if this one has failed. It is about to if its node has another
    /// address.
    pub fn successor(&self) -> Option<Approach> {
        self.connection.with_circuits(|circuits| {
            let State { destination, successor, is_turned_away, .. } = &circuits.states[&self.id];
            let has_failed = circuits.ending.is_some() || destination.has_moved();
            let usual = if *is_turned_away { Approach::Alone } else { Approach::ByProcess };
            successor.or(has_failed.then_some(usual))
        })
    }

    /// When it was last called, if no call is waiting.
    pub fn idle_since(self: &Arc<Self>) -> Option<Instant> {
        (Arc::strong_count(self) == 1).then(|| *self.called_at.lock())
    }

    /// Gives the request back if the connection has just been retired.
    pub fn call(
        self: Arc<Self>,
        service: Service,
        body: Bytes,
    ) -> Result<impl Future<Output = Result<Bytes, NetworkError>>, Bytes> {
        let (to, sent) = (self.to, self.connection.send(self.id, service, body)?);
        *self.called_at.lock() = Instant::now();
        let sent = sent.map(|(call, reply)| (Waiting { call: Some(call), circuit: self }, reply));
        Ok(async move {
            let (mut waiting, reply) = sent.map_err(|fault| fault(to))?;
            let reply = reply.await.unwrap_or(Err(NetworkError::Broken));
            waiting.call.take();
            reply.map_err(|fault| fault(to))
        })
    }
}
