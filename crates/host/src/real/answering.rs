//! The answering end of a connection's [circuits](super::circuit), once it has been admitted.
//!
//! A handler's first step is taken in the order of arrival, and may wait for its node's disk. In a
//! shared process the connection's own task therefore takes none but those of pings. Commits go to
//! the node's own thread, and other calls through a task that is the node's alone.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::sync::mpsc;
use understudy_placement::NodeId;

use super::frame::{
    self, CircuitId, Frame, FrameReader, Greeting, MAX_BODY_BYTES, NO_CALL, Status, circuit_of,
};
use super::network::{Destination, TcpNetwork};
use super::outbox::{MAX_FRAMES, Outbox, Reservation, Sink};
use super::switchboard::Switchboard;
use crate::network::Channel;
use crate::{Service, codec};

/// A process of 64 workers needs no more to call another of 64, several times over.
const MAX_CIRCUITS: usize = 1 << 16;

/// How long a reply waits for the others of its bundle. Its caller needs them all, but takes each
/// that is much later for a sign of trouble with that node.
const MAX_WAIT_FOR_BUNDLE: Duration = Duration::from_millis(8);

/// Has a holder for each of some calls that were gathered together, until that is answered.
type Bundle = Arc<()>;

/// What a reply may wait for, so as to share a packet.
enum Company {
    Bundle(Bundle),
    /// Any other frame, for so long.
    Any(Duration),
}

struct Circuit {
    greeting: Greeting,
    caller: Destination,
    _calling: Option<Arc<()>>,
    inbox: Arc<Inbox>,
}

/// One node's, on one connection. It has a holder for each call that is yet to be answered.
struct Inbox(Option<mpsc::UnboundedSender<BoxFuture<'static, ()>>>);

impl Inbox {
    fn with_own_task() -> Inbox {
        let (sender, mut calls) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(answering) = calls.recv().await {
                begin(answering);
            }
        });
        Inbox(Some(sender))
    }
}

/// Many answers are ready at once, and need no task.
fn begin(mut answering: BoxFuture<'static, ()>) {
    if answering.as_mut().now_or_never().is_none() {
        tokio::spawn(answering);
    }
}

struct Answering<'s> {
    switchboard: &'s Switchboard,
    channel: Channel,
    replies: Arc<Outbox>,
    circuits: Mutex<HashMap<CircuitId, Circuit>>,
    inboxes: Mutex<HashMap<NodeId, Arc<Inbox>>>,
}

/// Returns when the connection has ended, or its last circuit has.
pub async fn serve(
    (requests, sink): (FrameReader<impl AsyncRead + Unpin>, Sink),
    (greeting, caller): (Greeting, Destination),
    switchboard: &Switchboard,
) -> io::Result<()> {
    let (channel, replies) = (greeting.channel, Arc::new(switchboard.outbox(greeting.channel)));
    let (circuits, inboxes) = Default::default();
    let answering = Answering { switchboard, channel, replies, circuits, inboxes };
    answering.open(CircuitId::FIRST, greeting, caller);
    tokio::select! {
        biased;
        ended = answering.dispatch(requests) => ended,
        ended = answering.replies.write_to(sink) => ended,
        () = answering.close_outdated() => Ok(()),
    }
}

impl Answering<'_> {
    fn open(&self, id: CircuitId, greeting: Greeting, caller: Destination) {
        let mut nodes = self.inboxes.lock();
        // Each node has room of its own, so that one which hangs cannot hold back the others'
        // calls.
        if !nodes.is_empty() && !nodes.contains_key(&greeting.to) {
            self.replies.widen();
        }
        let has_task =
            self.switchboard.is_shared && matches!(self.channel, Channel::Queries | Channel::Bulk);
        let new = || Arc::new(if has_task { Inbox::with_own_task() } else { Inbox(None) });
        let inbox = nodes.entry(greeting.to).or_insert_with(new).clone();
        let _calling = self.switchboard.note_caller(&greeting);
        self.circuits.lock().insert(id, Circuit { greeting, caller, _calling, inbox });
    }

    /// Closes the circuits from nodes that have moved, and to those that have left this process.
    /// Returns when that leaves none, and no other can come.
    async fn close_outdated(&self) {
        let mut book = self.switchboard.book.subscribe();
        let mut departures = self.switchboard.departures.subscribe();
        loop {
            let is_outdated = |_: &CircuitId, it: &mut Circuit| {
                it.caller.has_moved() || self.switchboard.resident(it.greeting.to).is_none()
            };
            let closed = Vec::from_iter(self.circuits.lock().extract_if(is_outdated));
            // The greeting of a circuit to a neighbour may be on its way.
            let expects_no_other = closed.iter().any(|(_, it)| it.caller.has_moved())
                || (!closed.is_empty() && self.switchboard.residents().is_empty());
            if expects_no_other && self.circuits.lock().is_empty() {
                return;
            }
            for id in Vec::from_iter(closed.into_iter().map(|(id, _)| id)) {
                self.replies.queue(self.replies.reserve().await, Frame::gone(id.call()));
            }
            tokio::select! {
                _ = book.changed() => {}
                _ = departures.changed() => {}
            }
        }
    }

    /// While the outbox has no room for another reply the connection is not read, and TCP holds the
    /// caller back.
    async fn dispatch(&self, mut requests: FrameReader<impl AsyncRead + Unpin>) -> io::Result<()> {
        let (mut has_welcomed, mut open_bundle) = (false, None);
        loop {
            let Frame { call, status, body } = requests.frame().await?;
            let answer = match status {
                Status::Greeting => self.greeted(circuit_of(call), &body)?,
                Status::Gone => self.circuits.lock().remove(&circuit_of(call)).and(None),
                _ if call == NO_CALL => (!body.is_empty()).then(|| Frame::test(body.len())),
                _ => {
                    if !std::mem::replace(&mut has_welcomed, true) {
                        let welcome = self.switchboard.welcome().frame();
                        self.replies.queue(self.replies.reserve().await, welcome);
                    }
                    let company = match status {
                        Status::Bundled => {
                            Some(Company::Bundle(Arc::clone(open_bundle.get_or_insert_default())))
                        }
                        Status::Unhurried(ms) => {
                            Some(Company::Any(Duration::from_millis(ms.into())))
                        }
                        _ => open_bundle.take().map(Company::Bundle),
                    };
                    let (replies, room) = (self.replies.clone(), self.replies.reserve().await);
                    self.called(OwedReply { replies, call, room: Some(room), company }, body);
                    None
                }
            };
            if let Some(frame) = answer {
                self.replies.queue(self.replies.reserve().await, frame);
            }
        }
    }

    /// Opens a further circuit, or gives the frame that refuses it.
    fn greeted(&self, id: CircuitId, body: &[u8]) -> io::Result<Option<Frame>> {
        let greeting = codec::decode::<Greeting>(body).ok().filter(|it| it.channel == self.channel);
        let Some(greeting) = greeting.filter(|_| self.circuits.lock().len() < MAX_CIRCUITS) else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "not a node's greeting"));
        };
        let Some(node) = self.switchboard.resident(greeting.to) else {
            return Ok(Some(Frame::gone(id.call())));
        };
        let caller = self.switchboard.book.destination(greeting.from);
        // The caller is told why on a connection of its own.
        if node.is_of_other_system(&greeting) || greeting.seat != caller.seat {
            return Ok(Some(Frame { status: Status::Unwelcome, ..Frame::gone(id.call()) }));
        }
        self.open(id, greeting, caller);
        Ok(None)
    }

    /// The circuit's caller and its node, with that node's inbox.
    fn ends_of(&self, id: CircuitId) -> Option<(NodeId, Arc<TcpNetwork>, Arc<Inbox>)> {
        let mut circuits = self.circuits.lock();
        let Circuit { greeting, inbox, .. } = circuits.get(&id)?;
        // The node may have joined its system since it was greeted.
        match self.switchboard.resident(greeting.to).filter(|it| !it.is_foreign(greeting)) {
            Some(node) => Some((greeting.from, node, inbox.clone())),
            None => circuits.remove(&id).and(None),
        }
    }

    fn called(&self, mut owed: OwedReply, body: Bytes) {
        let Some((from, node, inbox)) = self.ends_of(circuit_of(owed.call)) else { return };
        if self.switchboard.is_shared && Arc::strong_count(&inbox) > MAX_FRAMES / 2 {
            return owed.give(Status::Congested, Bytes::new(), Outbox::queue);
        }
        let service = frame::service_of(owed.call);
        let Some(handler) = service.and_then(|service| node.handler(service)) else {
            // A node that has just ended has no handlers either.
            let status = if service.is_some() { Status::Starting } else { Status::Garbled };
            if !node.life.has_ended() {
                owed.give(status, Bytes::new(), Outbox::queue);
            }
            return;
        };
        let own_thread = node.protocol.as_ref().filter(|_| self.channel == Channel::Commits);
        // Otherwise the connection's task is on the same runtime, and one sync often completes many
        // replies.
        let send = if own_thread.is_some() { Outbox::send } else { Outbox::queue };
        let (life, place) = (node.life.clone(), inbox.clone());
        let answering = async move {
            let replying = AssertUnwindSafe(async { handler(from, body).await }).catch_unwind();
            let (status, body) = match life.run(replying).await {
                Some(Ok(Some(body))) if body.len() <= MAX_BODY_BYTES => (Status::Ok, body),
                Some(Ok(Some(_))) => (Status::TooLarge, Bytes::new()),
                Some(Ok(None)) => (Status::Garbled, Bytes::new()),
                // A query changes nothing of the node's, so its panic need fail only itself.
                Some(Err(_)) if service == Some(Service::Query) => (Status::Garbled, Bytes::new()),
                Some(Err(_)) => return life.halt(true),
                None => return,
            };
            drop(place);
            owed.give(status, body, send);
        };
        match (own_thread, &inbox.0) {
            // A runtime of one thread first polls such tasks in the order in which they come.
            (Some(runtime), _) => drop(runtime.spawn(answering)),
            (None, Some(task)) => drop(task.send(Box::pin(answering))),
            (None, None) => begin(Box::pin(answering)),
        }
    }
}

/// Every call gets one frame. If this is dropped unused, the node has gone.
struct OwedReply {
    replies: Arc<Outbox>,
    call: u64,
    room: Option<Reservation>,
    company: Option<Company>,
}

impl OwedReply {
    fn give(&mut self, status: Status, body: Bytes, send: fn(&Arc<Outbox>, Reservation, Frame)) {
        let Some(room) = self.room.take() else { return };
        let frame = Frame { call: self.call, status, body };
        match self.company.take() {
            Some(Company::Any(patience)) if status == Status::Ok => {
                self.replies.hold(room, frame, patience);
            }
            Some(Company::Bundle(bundle)) if Arc::strong_count(&bundle) > 1 => {
                self.replies.hold(room, frame, MAX_WAIT_FOR_BUNDLE);
                // The others may have been answered meanwhile.
                if Bundle::into_inner(bundle).is_some() {
                    self.replies.flush();
                }
            }
            _ => send(&self.replies, room, frame),
        }
    }
}

impl Drop for OwedReply {
    fn drop(&mut self) {
        self.give(Status::Gone, Bytes::new(), Outbox::queue);
    }
}
