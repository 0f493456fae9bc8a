//! The calling end of a connection. It is never repaired: when it fails, so do all its calls, and
//! the next call opens another.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use understudy_placement::NodeId;

use super::AddressBook;
use super::frame::{self, Frame, FrameReader, Greeting, MAX_BODY_BYTES, Status, call_number};
use super::network::{Destination, TcpNetwork};
use super::outbox::Outbox;
use super::proxy::{self, Opened, Source, Stream};
use super::way::{FULL_PACKET_PERIOD, Way};
use crate::network::Channel;
use crate::{Backoff, Network, NetworkError, Service};

const TEST_AFTER: Duration = Duration::from_millis(500);
/// Longer than any heartbeat lingers.
const TEST_HEARTBEAT_AFTER: Duration = Duration::from_millis(900);
const PROXY_WAIT: Duration = Duration::from_millis(200);
/// Several short waits, so that one pause of this process is not held against the proxy.
const PROXY_WAITS_PER_PING: usize = 3;

type Reply = Result<Bytes, NetworkError>;

/// Dropping it closes the connection, once what is queued has been sent.
pub struct Connection(Arc<Shared>, Destination);

struct Shared {
    from: NodeId,
    to: NodeId,
    outbox: Outbox,
    calls: Mutex<Calls>,
    called: Notify,
    way: Arc<Way>,
    has_had_reply: AtomicBool,
}

#[derive(Default)]
struct Calls {
    latest: u64,
    latest_at: Option<Instant>,
    waiting: HashMap<u64, oneshot::Sender<Reply>>,
    failure: Option<NetworkError>,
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

/// Keeps the connection open for a call. It forgets the call if its caller gives up, so that calls
/// to a paused node do not pile up.
struct Waiting {
    /// `None` once it has been answered.
    call: Option<u64>,
    connection: Arc<Connection>,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if let Some(call) = self.call {
            self.connection.0.calls.lock().waiting.remove(&call);
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.0.outbox.close();
    }
}

impl Connection {
    /// The future opens it and carries its frames, and is for the runtime of its channel.
    pub fn new(
        network: &TcpNetwork,
        greeting: Greeting,
        way: Arc<Way>,
    ) -> (Arc<Connection>, impl Future<Output = ()> + use<>) {
        let (to, shared) = (greeting.to, Shared::new(greeting.from, greeting.to, way));
        let connection = Connection(shared.clone(), network.book.destination(to));
        // The network owns its connections, and dropping it must close them.
        let (book, owner) = (network.book.clone(), network.itself.clone());
        let running = async move {
            let failure = match shared.run(&owner, &book, &greeting).await {
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    NetworkError::Refused(to)
                }
                ended => {
                    tracing::debug!(%to, ?ended, "connection ended");
                    NetworkError::Broken(to)
                }
            };
            let mut calls = shared.calls.lock();
            calls.waiting.drain().for_each(|(_, caller)| drop(caller.send(Err(failure.clone()))));
            calls.failure = Some(failure);
        };
        (Arc::new(connection), running)
    }

    /// Also true if it is about to end, because its node has another address now.
    pub fn has_failed(&self) -> bool {
        self.1.has_moved() || self.0.calls.lock().failure.is_some()
    }

    /// When it was last called, if no call is waiting.
    pub fn idle_since(&self) -> Option<Instant> {
        let calls = self.0.calls.lock();
        calls.latest_at.filter(|_| calls.waiting.is_empty())
    }

    pub fn call(self: Arc<Self>, service: Service, body: Bytes) -> impl Future<Output = Reply> {
        let broken = NetworkError::Broken(self.0.to);
        let sent = self.0.send(service, body);
        let sent =
            sent.map(|(call, reply)| (Waiting { call: Some(call), connection: self }, reply));
        async move {
            let (mut waiting, reply) = sent?;
            let reply = reply.await.unwrap_or(Err(broken));
            waiting.call.take();
            reply
        }
    }
}

impl Shared {
    fn new(from: NodeId, to: NodeId, way: Arc<Way>) -> Arc<Shared> {
        let (calls, called, has_had_reply) = Default::default();
        Arc::new(Shared { from, to, outbox: Outbox::new(), calls, called, way, has_had_reply })
    }

    fn send(
        &self,
        service: Service,
        body: Bytes,
    ) -> Result<(u64, oneshot::Receiver<Reply>), NetworkError> {
        if body.len() > MAX_BODY_BYTES {
            return Err(NetworkError::TooLarge(self.to));
        }
        let ((caller, reply), mut calls) = (oneshot::channel(), self.calls.lock());
        if let Some(failure) = &calls.failure {
            return Err(failure.clone());
        }
        let room = self.outbox.try_reserve().ok_or(NetworkError::Congested(self.to))?;
        calls.latest += 1;
        calls.latest_at = Some(Instant::now());
        let call = call_number(calls.latest, service);
        calls.waiting.insert(call, caller);
        calls.wants_full_packets = !body.is_empty() || !matches!(self.from, NodeId::Worker(_));
        let full_packet = calls.take_full_packet(&self.way);
        drop(calls);
        full_packet.into_iter().for_each(|bytes| self.send_test(bytes));
        self.outbox.send(room, Frame { call, status: Status::Ok, body });
        self.called.notify_one();
        Ok((call, reply))
    }

    /// Opens the connection, and returns when it has ended.
    async fn run(
        self: &Arc<Self>,
        network: &Weak<TcpNetwork>,
        book: &AddressBook,
        greeting: &Greeting,
    ) -> io::Result<()> {
        let (peers, way) = (book.peers(), &*self.way);
        let Opened { mut stream, packet_bytes, proxy, _tuning } =
            proxy::open(&peers, greeting, way).await?;
        if greeting.channel == Channel::Heartbeats && peers.are_apart(greeting.from, self.to) {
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
            while greeting.channel == Channel::Queries && !self.calls.lock().waiting.is_empty() {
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
            () = self.until_proxy_stops(network, proxy) => Ok(()),
            () = book.moved(self.to, &peers) => Ok(()),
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

    /// A paused proxy's kernel goes on acknowledging, so TCP would never time out. Its answer to
    /// one ping serves all the connections that go through it.
    async fn until_proxy_stops(&self, network: &Weak<TcpNetwork>, proxy: Option<NodeId>) {
        let Some(proxy) = proxy else { return std::future::pending().await };
        let replies = || network.upgrade().map(|network| network.replies_from(proxy));
        'alive: loop {
            let before = replies();
            sleep(PROXY_WAIT).await;
            if self.calls.lock().waiting.is_empty() || replies() != before {
                continue;
            }
            let ping = |network: Arc<TcpNetwork>| network.call(proxy, Service::Ping, Bytes::new());
            let Some(mut reply) = network.upgrade().map(ping) else { continue };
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
                calls.latest_at.filter(|_| !calls.waiting.is_empty())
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
                if !self.calls.lock().waiting.is_empty() {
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

    async fn read_replies(
        &self,
        mut replies: FrameReader<Source>,
        is_direct: bool,
    ) -> io::Result<()> {
        loop {
            let Frame { call, status, body } = replies.frame().await?;
            if is_direct {
                self.way.path.note_direct_frame();
            }
            if status != Status::Unwelcome && !self.has_had_reply.swap(true, Relaxed) {
                self.way.note_revival();
            }
            let reply = match status {
                Status::Ok if call == frame::NO_CALL => {
                    self.calls.lock().awaits_echo = false;
                    self.way.path.note_echo(is_direct);
                    continue;
                }
                Status::Ok => {
                    self.way.note_reply();
                    Ok(body)
                }
                Status::Starting => Err(NetworkError::Starting(self.to)),
                Status::Garbled => Err(NetworkError::Garbled(self.to)),
                Status::TooLarge => Err(NetworkError::TooLarge(self.to)),
                Status::Unwelcome => {
                    let reason = String::from_utf8_lossy(&body);
                    // A command says once, for all the nodes, that they run another release.
                    if self.from != NodeId::Operator
                        || !reason.starts_with(frame::UNREADABLE_GREETING)
                    {
                        tracing::warn!("{} refuses this process: {reason}", self.to);
                    }
                    continue;
                }
            };
            let caller = self.calls.lock().waiting.remove(&call);
            if let Some(caller) = caller {
                drop(caller.send(reply));
            }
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
        let shared = Shared::new(NodeId::Operator, NodeId::Operator, Arc::new(way));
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
                shared.send(Service::Transaction, Bytes::new()).unwrap();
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
