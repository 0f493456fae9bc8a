//! The calling end of a connection. It is never repaired: when it fails, so do all its calls, and
//! the next call opens another.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use understudy_placement::NodeId;

use super::AddressBook;
use super::frame::{Frame, FrameReader, Greeting, MAX_BODY_BYTES, NO_CALL, Status, call_number};
use super::outbox::Outbox;
use super::proxy::{self, Opened, Source, Stream};
use crate::network::Channel;
use crate::{NetworkError, Service};

const TEST_AFTER: Duration = Duration::from_millis(500);
/// Longer than any heartbeat lingers.
const TEST_HEARTBEAT_AFTER: Duration = Duration::from_millis(900);

type Reply = Result<Bytes, NetworkError>;

/// Dropping it closes the connection, once what is queued has been sent.
pub struct Connection(Arc<Shared>);

struct Shared {
    to: NodeId,
    outbox: Outbox,
    calls: Mutex<Calls>,
    called: Notify,
}

#[derive(Default)]
struct Calls {
    latest: u64,
    latest_at: Option<Instant>,
    waiting: HashMap<u64, oneshot::Sender<Reply>>,
    failure: Option<NetworkError>,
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
    /// The connections to one node share `cut_off`. When one times out they all end, so that the
    /// rest need not each take as long to find out.
    pub fn open(
        runtime: &Handle,
        book: AddressBook,
        greeting: Greeting,
        cut_off: Arc<Notify>,
    ) -> Arc<Connection> {
        let (to, calls, called) = (greeting.to, Mutex::default(), Notify::new());
        let shared = Arc::new(Shared { to, outbox: Outbox::new(), calls, called });
        let connection = Connection(shared.clone());
        runtime.spawn(async move {
            let failure = match shared.run(&book, &greeting, &cut_off).await {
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
        });
        Arc::new(connection)
    }

    pub fn has_failed(&self) -> bool {
        self.0.calls.lock().failure.is_some()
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
        drop(calls);
        self.outbox.send(room, Frame { call, status: Status::Ok, body });
        self.called.notify_one();
        Ok((call, reply))
    }

    /// Opens the connection, and returns when it has ended.
    async fn run(
        self: &Arc<Self>,
        book: &AddressBook,
        greeting: &Greeting,
        cut_off: &Notify,
    ) -> io::Result<()> {
        let peers = book.peers();
        let Opened { stream, is_proxied } = proxy::open(&peers, greeting).await?;
        let testing = async {
            match greeting.channel {
                Channel::Council => std::future::pending().await,
                Channel::Heartbeats => self.test_after_last_call().await,
                _ => self.test_while_waiting().await,
            }
        };
        let detour_ends = async {
            proxy::direct_way_reopens(&peers, self.to).await;
            // One broken call may cost a long query all its work.
            while greeting.channel == Channel::Queries && !self.calls.lock().waiting.is_empty() {
                sleep(TEST_AFTER).await;
            }
        };
        // The frames have a task of their own, so that none of the rest is polled for each reply.
        let exchanging = tokio::spawn(self.clone().exchange_frames(stream));
        let ended = tokio::select! {
            ended = AbortOnDropHandle::new(exchanging) => ended?,
            () = testing => Ok(()),
            () = detour_ends, if is_proxied => Ok(()),
            () = book.moved(self.to, &peers) => Ok(()),
            () = cut_off.notified(), if !is_proxied => Ok(()),
        };
        if ended.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            cut_off.notify_waiters();
        }
        ended
    }

    async fn exchange_frames(self: Arc<Self>, stream: Box<dyn Stream>) -> io::Result<()> {
        let (source, sink) = stream.into_halves();
        tokio::select! {
            biased;
            ended = self.outbox.write_to(sink) => ended,
            ended = self.read_replies(FrameReader::new(source)) => ended,
        }
    }

    /// TCP notices a dead connection only by sending. Without this, a caller whose reply was lost
    /// in a partition would wait on long after it had healed, since the other end has given the
    /// connection up in silence.
    async fn test_while_waiting(&self) {
        loop {
            if self.calls.lock().waiting.is_empty() {
                self.called.notified().await;
            }
            let latest = self.calls.lock().latest;
            sleep(TEST_AFTER).await;
            let is_quiet = |calls: &Calls| calls.latest == latest && !calls.waiting.is_empty();
            if is_quiet(&self.calls.lock()) {
                self.send_test();
            }
        }
    }

    /// The same for heartbeats, which are always waiting. Each puts the test off, so that it wakes
    /// nobody.
    async fn test_after_last_call(&self) {
        loop {
            if timeout(TEST_HEARTBEAT_AFTER, self.called.notified()).await.is_ok() {
                continue;
            }
            if self.calls.lock().waiting.is_empty() {
                self.called.notified().await;
            } else {
                self.send_test();
            }
        }
    }

    fn send_test(&self) {
        if let Some(room) = self.outbox.try_reserve() {
            self.outbox
                .queue(room, Frame { call: NO_CALL, status: Status::Ok, body: Bytes::new() });
        }
    }

    async fn read_replies(&self, mut replies: FrameReader<Source>) -> io::Result<()> {
        loop {
            let Frame { call, status, body } = replies.frame().await?;
            let reply = match status {
                Status::Ok => Ok(body),
                Status::Starting => Err(NetworkError::Starting(self.to)),
                Status::Garbled => Err(NetworkError::Garbled(self.to)),
                Status::TooLarge => Err(NetworkError::TooLarge(self.to)),
                Status::Unwelcome => {
                    let reason = String::from_utf8_lossy(&body);
                    tracing::warn!("{} refuses this process: {reason}", self.to);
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
