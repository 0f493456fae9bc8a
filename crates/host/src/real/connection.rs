//! The calling end of a connection. It is never repaired: when it fails, so do all its
//! [circuits](super::circuit), and the next call opens another.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use understudy_placement::NodeId;

use super::AddressBook;
use super::circuit::{Approach, Circuits, Ending, Fault, Reply};
use super::frame::{
    self, CircuitId, Frame, FrameReader, Greeting, MAX_BODY_BYTES, Status, call_number, circuit_of,
};
use super::outbox::Outbox;
use super::proxy::{self, Opened, Source, Stream};
use super::switchboard::{Callee, Switchboard};
use super::way::{FULL_PACKET_PERIOD, Way};
use crate::network::Channel;
use crate::{Backoff, Network, NetworkError, Service, codec};

const TEST_AFTER: Duration = Duration::from_millis(500);
/// Longer than any heartbeat lingers.
const TEST_HEARTBEAT_AFTER: Duration = Duration::from_millis(900);
const PROXY_WAIT: Duration = Duration::from_millis(200);
/// Several short waits, so that one pause of this process is not held against the proxy.
const PROXY_WAITS_PER_PING: usize = 3;

/// Dropping it closes the connection, once what is queued has been sent.
pub struct Connection(Arc<Shared>);

struct Shared {
    /// The connection is opened at the address of its node.
    greeting: Greeting,
    callee: Option<Callee>,
    /// The nodes own both of these, and dropping them must close the connection.
    owner: Weak<Connection>,
    switchboard: Weak<Switchboard>,
    outbox: Arc<Outbox>,
    calls: Mutex<Calls>,
    called: Notify,
    way: Arc<Way>,
    has_had_reply: AtomicBool,
}

#[derive(Default)]
struct Calls {
    latest: u64,
    latest_at: Option<Instant>,
    circuits: Circuits,
    /// These include the calls whose callers have given up.
    unanswered: usize,
    is_welcomed: bool,
    /// Pings are small, and would pass where work does not if only large packets were lost. So a
    /// full packet goes ahead of some. If it or its echo is lost, they are held up behind it. A
    /// worker sends one only with its heartbeats, since any node may be getting every worker's
    /// pings.
    wants_full_packets: bool,
    /// The size of one, once a connection for heartbeats to another machine is open.
    packet_bytes: Option<usize>,
    awaits_echo: bool,
}

impl Calls {
    /// The size of the full packet that is to be sent now, if any is.
    fn take_full_packet(&mut self, way: &Way) -> Option<usize> {
        let bytes = self.packet_bytes.filter(|_| self.wants_full_packets && !self.awaits_echo)?;
        self.awaits_echo = way.path.take_full_packet_turn(FULL_PACKET_PERIOD);
        self.awaits_echo.then_some(bytes)
    }
}

/// A call's number, and where its reply will come.
type Sent = Result<(u64, oneshot::Receiver<Reply>), Fault>;

impl Drop for Connection {
    fn drop(&mut self) {
        self.0.outbox.close();
    }
}

impl Connection {
    /// The future opens it and carries its frames, and is for the runtime of its channel.
    pub fn new(
        switchboard: &Arc<Switchboard>,
        greeting: Greeting,
        callee: Option<Callee>,
        way: Arc<Way>,
    ) -> (Arc<Connection>, impl Future<Output = ()> + use<>) {
        let connection = Arc::new_cyclic(|owner| {
            let outbox = Arc::new(switchboard.outbox(greeting.channel));
            let (owner, switchboard) = (owner.clone(), Arc::downgrade(switchboard));
            Connection(Arc::new(Shared {
                callee,
                owner,
                switchboard,
                outbox,
                ..Shared::new(greeting, way)
            }))
        });
        let (shared, book, to) = (connection.0.clone(), switchboard.book.clone(), greeting.to);
        let counted = switchboard.outgoing.clone();
        let running = async move {
            let _counted = counted;
            let ending = match shared.run(&book).await {
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    shared.switchboard.upgrade().inspect(|it| it.note_refusal(to));
                    Ending::Refused(to)
                }
                ended => {
                    tracing::debug!(%to, ?ended, "connection ended");
                    Ending::Broken
                }
            };
            shared.calls.lock().circuits.end(ending);
            shared.switchboard.upgrade().inspect(|it| it.note_end(&shared.owner, &shared.way));
        };
        (connection, running)
    }

    pub fn has_failed(&self) -> bool {
        self.0.calls.lock().circuits.ending.is_some()
    }

    /// Whether the other process has said which it is.
    pub fn is_welcomed(&self) -> bool {
        self.0.calls.lock().is_welcomed
    }

    pub fn with_circuits<T>(&self, action: impl FnOnce(&mut Circuits) -> T) -> T {
        action(&mut self.0.calls.lock().circuits)
    }

    /// Sends a frame that is no call. Gives false if there is no room for it.
    pub fn notify(&self, frame: Frame) -> bool {
        self.0.outbox.try_reserve().map(|room| self.0.outbox.queue(room, frame)).is_some()
    }

    /// Gives the request back if the connection has been retired.
    pub fn send(&self, circuit: CircuitId, service: Service, body: Bytes) -> Result<Sent, Bytes> {
        let calls = self.0.calls.lock();
        match calls.circuits.fault_of(circuit) {
            _ if calls.circuits.ending == Some(Ending::Retired) => Err(body),
            Some(fault) => Ok(Err(fault)),
            None => Ok(self.0.send(calls, (circuit, service), body)),
        }
    }
}

impl Shared {
    fn new(greeting: Greeting, way: Arc<Way>) -> Shared {
        let (callee, owner, switchboard, calls, called, has_had_reply) = Default::default();
        Shared {
            greeting,
            callee,
            owner,
            switchboard,
            outbox: Arc::new(Outbox::new(None)),
            calls,
            called,
            way,
            has_had_reply,
        }
    }

    fn send(
        &self,
        mut calls: MutexGuard<'_, Calls>,
        (circuit, service): (CircuitId, Service),
        body: Bytes,
    ) -> Sent {
        if body.len() > MAX_BODY_BYTES {
            return Err(NetworkError::TooLarge);
        }
        let room = self.outbox.try_reserve().ok_or(NetworkError::Congested as Fault)?;
        calls.latest += 1;
        calls.unanswered += 1;
        calls.latest_at = Some(Instant::now());
        let (call, (caller, reply)) =
            (call_number(circuit, calls.latest, service), oneshot::channel());
        calls.circuits.waiting.insert(call, caller);
        calls.wants_full_packets =
            !body.is_empty() || !matches!(self.greeting.from, NodeId::Worker(_));
        let full_packet = calls.take_full_packet(&self.way);
        drop(calls);
        full_packet.into_iter().for_each(|bytes| self.send_test(bytes));
        self.outbox.call(room, Frame { call, status: Status::Ok, body });
        self.called.notify_one();
        Ok((call, reply))
    }

    /// Opens the connection, and returns when it has ended.
    async fn run(self: &Arc<Self>, book: &AddressBook) -> io::Result<()> {
        let (peers, greeting, way) = (book.peers(), &self.greeting, &*self.way);
        let Opened { mut stream, packet_bytes, proxy, _tuning } =
            proxy::open(&peers, greeting, way).await?;
        if greeting.channel == Channel::Heartbeats && peers.are_apart(greeting.from, greeting.to) {
            self.calls.lock().packet_bytes = Some(packet_bytes);
            let full_packet = self.calls.lock().take_full_packet(way);
            if let Some(bytes) = full_packet {
                frame::write_one(&mut stream, Frame::test(bytes)).await?;
            }
        }
        let share = if greeting.is_one_of_many() { way.path.share } else { Duration::ZERO };
        let testing = async {
            match greeting.channel {
                Channel::Council => std::future::pending().await,
                Channel::Heartbeats => self.test_after_last_call(share).await,
                _ => self.test_while_waiting(share).await,
            }
        };
        let detour_ends = async {
            proxy::direct_way_reopens(&peers, greeting, way).await;
            // One broken call may cost a long query all its work.
            while greeting.channel == Channel::Queries
                && !self.calls.lock().circuits.waiting.is_empty()
            {
                sleep(TEST_AFTER).await;
            }
        };
        let is_urgent = greeting.channel.is_urgent();
        // The frames have a task of their own, so that none of the rest is polled for each reply.
        let exchanging = tokio::spawn(self.clone().exchange_frames(stream, proxy.is_none()));
        let ended = tokio::select! {
            ended = AbortOnDropHandle::new(exchanging) => ended?,
            () = testing => Ok(()),
            () = detour_ends, if proxy.is_some() => Ok(()),
            () = self.until_proxy_stops(proxy) => Ok(()),
            () = self.until_all_have_moved(book) => Ok(()),
            () = way.cut_off.notified(), if proxy.is_none() => Ok(()),
            () = way.detoured.notified(), if proxy.is_none() && is_urgent => Ok(()),
        };
        way.path.proxy.send_if_modified(|known| known.take_if(|it| Some(*it) == proxy).is_some());
        let failure = ended.as_ref().err().map(io::Error::kind).filter(|_| proxy.is_none());
        // A reset is how this end learns that the other has timed out.
        if matches!(failure, Some(io::ErrorKind::TimedOut | io::ErrorKind::ConnectionReset)) {
            way.note_lost_data();
        }
        if failure == Some(io::ErrorKind::TimedOut) {
            if greeting.is_one_of_many() || !self.has_had_reply.load(Relaxed) {
                way.put_off_openings();
            }
            way.cut_off.notify_waiters();
        }
        ended
    }

    async fn until_all_have_moved(&self, book: &AddressBook) {
        let mut changes = book.subscribe();
        while !self.calls.lock().circuits.close_moved() {
            _ = changes.changed().await;
        }
    }

    /// A paused proxy's kernel goes on acknowledging, so TCP would never time out. Its answer to
    /// one ping serves all the connections that go through it.
    async fn until_proxy_stops(&self, proxy: Option<NodeId>) {
        let Some(proxy) = proxy else { return std::future::pending().await };
        let replies = || self.switchboard.upgrade().map(|it| it.replies_from(proxy));
        'alive: loop {
            let before = replies();
            sleep(PROXY_WAIT).await;
            if self.calls.lock().circuits.waiting.is_empty() || replies() != before {
                continue;
            }
            let caller = self.switchboard.upgrade().and_then(|it| it.residents().pop());
            let ping = caller.map(|caller| caller.call(proxy, Service::Ping, Bytes::new()));
            let Some(mut reply) = ping else { continue };
            for _ in 0..PROXY_WAITS_PER_PING {
                match timeout(PROXY_WAIT, &mut reply).await {
                    // That is how a worker answers whose tasks hang.
                    Ok(Err(NetworkError::Garbled(_))) => return,
                    // If it has died, this connection is about to break too.
                    Ok(_) => continue 'alive,
                    Err(_) => {}
                }
            }
            return;
        }
    }

    async fn exchange_frames(
        self: Arc<Self>,
        stream: Box<dyn Stream>,
        is_direct: bool,
    ) -> io::Result<()> {
        let (source, sink) = stream.into_halves();
        tokio::select! {
            biased;
            ended = self.outbox.write_to(sink) => ended,
            ended = self.read_replies(FrameReader::new(source), is_direct) => ended,
        }
    }

    /// TCP notices a dead connection only by sending. Without this, a caller whose reply was lost
    /// in a partition would wait on long after it had healed, since the other end has given the
    /// connection up in silence.
    async fn test_while_waiting(&self, share: Duration) {
        let mut tests = Backoff::new(TEST_AFTER.max(share));
        let (mut tested_call, mut due) = (None, Instant::now());
        loop {
            let called_at = {
                let calls = self.calls.lock();
                calls.latest_at.filter(|_| !calls.circuits.waiting.is_empty())
            };
            let Some(called_at) = called_at else {
                self.called.notified().await;
                continue;
            };
            if tested_call.replace(called_at) != Some(called_at) {
                tests.reset();
                due = called_at + tests.defer();
            }
            if Instant::now() < due {
                // A new call is due its test sooner.
                sleep_until(due.min(Instant::now() + tests.least())).await;
            } else {
                self.send_test(0);
                due = Instant::now() + tests.defer();
            }
        }
    }

    /// The same for heartbeats, which are always waiting. Each puts the test off, so that it wakes
    /// nobody.
    async fn test_after_last_call(&self, share: Duration) {
        let mut tests = Backoff::new(TEST_HEARTBEAT_AFTER.max(share));
        loop {
            if timeout(tests.defer(), self.called.notified()).await.is_err() {
                if !self.calls.lock().circuits.waiting.is_empty() {
                    self.send_test(0);
                    continue;
                }
                self.called.notified().await;
            }
            tests.reset();
        }
    }

    fn send_test(&self, bytes: usize) {
        if let Some(room) = self.outbox.try_reserve() {
            self.outbox.queue(room, Frame::test(bytes));
        }
    }

    /// Returns if the connection proves to be one too many, once all its calls have been answered.
    /// No later call on the other can then overtake them.
    async fn read_replies(
        &self,
        mut replies: FrameReader<Source>,
        is_direct: bool,
    ) -> io::Result<()> {
        let mut is_redundant = false;
        loop {
            let Frame { call, status, body } = replies.frame().await?;
            if is_direct {
                self.way.path.note_direct_frame();
            }
            if status != Status::Unwelcome && !self.has_had_reply.swap(true, Relaxed) {
                self.way.note_revival();
            }
            let circuit = circuit_of(call);
            let reply: Reply = match status {
                Status::Ok if call == frame::NO_CALL => {
                    self.calls.lock().awaits_echo = false;
                    self.way.path.note_echo(is_direct);
                    continue;
                }
                Status::Ok => Ok(body),
                Status::Starting => Err(NetworkError::Starting),
                Status::Garbled | Status::Greeting | Status::Bundled | Status::Unhurried(_) => {
                    Err(NetworkError::Garbled)
                }
                Status::TooLarge => Err(NetworkError::TooLarge),
                Status::Congested => Err(NetworkError::Congested),
                Status::Gone => {
                    self.calls.lock().circuits.close(circuit, Approach::ByAddress);
                    Err(NetworkError::Broken)
                }
                Status::Unwelcome => {
                    self.turned_away(circuit, &String::from_utf8_lossy(&body));
                    continue;
                }
                Status::Welcome => {
                    is_redundant = self.welcomed(&body);
                    continue;
                }
            };
            let mut calls = self.calls.lock();
            calls.unanswered = calls.unanswered.saturating_sub((call != circuit.call()).into());
            if reply.is_ok() {
                calls.circuits.note_reply(circuit);
            }
            let caller = calls.circuits.waiting.remove(&call);
            let retires = is_redundant && calls.unanswered == 0;
            if retires {
                calls.circuits.end(Ending::Retired);
            }
            drop(calls);
            if let Some(caller) = caller {
                drop(caller.send(reply));
            }
            if retires {
                return Ok(());
            }
        }
    }

    /// Gives whether another connection leads to the same process.
    fn welcomed(&self, welcome: &[u8]) -> bool {
        let (Some(switchboard), Ok(welcome)) = (self.switchboard.upgrade(), codec::decode(welcome))
        else {
            return false;
        };
        self.calls.lock().is_welcomed = true;
        switchboard.note_welcome(&self.owner, (self.callee, &self.greeting, &self.way), welcome)
    }

    fn turned_away(&self, circuit: CircuitId, reason: &str) {
        if circuit != CircuitId::FIRST {
            return self.calls.lock().circuits.close(circuit, Approach::Alone);
        }
        self.calls.lock().circuits.note_turned_away();
        // A command says once, for all the nodes, that they run another release.
        let Greeting { from, to, .. } = self.greeting;
        if from != NodeId::Operator || !reason.starts_with(frame::UNREADABLE_GREETING) {
            tracing::warn!("{to} refuses this process: {reason}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MachineId;
    use crate::real::way::Path;

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_tested_soon_after_its_last_call_and_then_less_often() {
        let way = Way::new(Arc::new(Path::new(MachineId(0), Duration::ZERO)));
        let (to, channel) = (NodeId::Operator, Channel::Commits);
        let greeting = Greeting { system: 0, identity: None, from: to, seat: 0, to, channel };
        let shared = Arc::new(Shared::new(greeting, Arc::new(way)));
        let (sink, source) = tokio::io::duplex(1 << 10);
        let running = shared.clone();
        tokio::spawn(async move {
            let testing = running.test_while_waiting(Duration::ZERO);
            tokio::join!(running.outbox.write_to(Box::new(sink)), testing)
        });
        let mut frames = FrameReader::new(source);
        for _ in 0..2 {
            for _ in 0..2 {
                sleep(TEST_AFTER / 10).await;
                let to = (CircuitId::FIRST, Service::Transaction);
                shared.send(shared.calls.lock(), to, Bytes::new()).unwrap();
                assert_ne!(frames.frame().await.unwrap().call, frame::NO_CALL);
            }
            for pause in [1, 2, 4, 4].map(|times| TEST_AFTER * times) {
                let quiet_since = Instant::now();
                assert_eq!(frames.frame().await.unwrap().call, frame::NO_CALL);
                assert_eq!(quiet_since.elapsed(), pause);
            }
        }
    }
}
