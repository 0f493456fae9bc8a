//! The calling end of a connection. It is never repaired: when it fails, so do all its calls, and
//! the next call opens another.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use understudy_placement::NodeId;

use super::AddressBook;
use super::frame::{self, Frame, FrameReader, Greeting, MAX_BODY_BYTES, NO_CALL, Status};
use super::proxy::{self, Opened};
use crate::{NetworkError, Service};

const MAX_QUEUED_CALLS: usize = 32_768;
const TEST_AFTER: Duration = Duration::from_millis(500);
/// Longer than any heartbeat lingers.
const TEST_HEARTBEAT_AFTER: Duration = Duration::from_millis(900);

type Reply = Result<Bytes, NetworkError>;

#[derive(Clone)]
pub struct Connection {
    to: NodeId,
    queue: mpsc::Sender<Frame>,
    calls: Arc<Mutex<Calls>>,
    called: Arc<Notify>,
}

#[derive(Default)]
struct Calls {
    latest: u64,
    latest_at: Option<Instant>,
    waiting: HashMap<u64, oneshot::Sender<Reply>>,
    failure: Option<NetworkError>,
}

/// Forgets a call whose caller gave up, so that calls to a paused node do not pile up.
struct Waiting {
    call: u64,
    calls: Arc<Mutex<Calls>>,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.calls.lock().waiting.remove(&self.call);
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
    ) -> Connection {
        let (queue, mut queued) = mpsc::channel(MAX_QUEUED_CALLS);
        let (to, calls, called) =
            (greeting.to, Arc::<Mutex<Calls>>::default(), Arc::<Notify>::default());
        let tests = queue.downgrade();
        let connection = Connection { to, queue, calls: calls.clone(), called: called.clone() };
        runtime.spawn(async move {
            let ended = async {
                let peers = book.peers();
                let Opened { stream, is_proxied } = proxy::open(&peers, &greeting).await?;
                let (source, sink) = tokio::io::split(stream);
                // Calls to the council wait long by design, and are sent again if they wait longer.
                let is_tested = greeting.service != Service::Council;
                let testing = async {
                    match greeting.service {
                        Service::Ping => test_after_last_call(tests, &calls, &called).await,
                        _ => test_while_waiting(tests, &calls, &called).await,
                    }
                };
                let detour_ends = async {
                    proxy::direct_way_reopens(&peers, to).await;
                    // One broken call may cost a long query all its work.
                    while greeting.service == Service::Query && !calls.lock().waiting.is_empty() {
                        sleep(TEST_AFTER).await;
                    }
                };
                let ended = tokio::select! {
                    ended = frame::write_all(sink, &mut queued) => ended,
                    ended = read_replies(FrameReader::new(source), to, &calls) => ended,
                    () = testing, if is_tested => Ok(()),
                    () = detour_ends, if is_proxied => Ok(()),
                    () = book.moved(to, &peers) => Ok(()),
                    () = cut_off.notified(), if !is_proxied => Ok(()),
                };
                if ended.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
                    cut_off.notify_waiters();
                }
                ended
            };
            let failure = match ended.await {
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    NetworkError::Refused(to)
                }
                ended => {
                    tracing::debug!(%to, ?ended, "connection ended");
                    NetworkError::Broken(to)
                }
            };
            let mut calls = calls.lock();
            calls.waiting.drain().for_each(|(_, caller)| drop(caller.send(Err(failure.clone()))));
            calls.failure = Some(failure);
        });
        connection
    }

    pub fn has_failed(&self) -> bool {
        self.calls.lock().failure.is_some()
    }

    /// When it was last called, if no call is waiting.
    pub fn idle_since(&self) -> Option<Instant> {
        let calls = self.calls.lock();
        calls.latest_at.filter(|_| calls.waiting.is_empty())
    }

    pub fn call(self, body: Bytes) -> impl Future<Output = Reply> {
        let queued = self.enqueue(body);
        async move {
            let (_waiting, reply) = queued?;
            reply.await.unwrap_or(Err(NetworkError::Broken(self.to)))
        }
    }

    fn enqueue(&self, body: Bytes) -> Result<(Waiting, oneshot::Receiver<Reply>), NetworkError> {
        if body.len() > MAX_BODY_BYTES {
            return Err(NetworkError::Garbled(self.to));
        }
        let mut calls = self.calls.lock();
        if let Some(failure) = &calls.failure {
            return Err(failure.clone());
        }
        calls.latest += 1;
        calls.latest_at = Some(Instant::now());
        let call = calls.latest;
        self.queue
            .try_send(Frame { call, status: Status::Ok, body })
            .map_err(|_| NetworkError::Congested(self.to))?;
        let (caller, reply) = oneshot::channel();
        calls.waiting.insert(call, caller);
        self.called.notify_one();
        Ok((Waiting { call, calls: self.calls.clone() }, reply))
    }
}

/// TCP notices a dead connection only by sending. Without this, a caller whose reply was lost in a
/// partition would wait on long after it had healed, since the other end has given the connection
/// up in silence.
async fn test_while_waiting(queue: mpsc::WeakSender<Frame>, calls: &Mutex<Calls>, called: &Notify) {
    loop {
        if calls.lock().waiting.is_empty() {
            called.notified().await;
        }
        let latest = calls.lock().latest;
        sleep(TEST_AFTER).await;
        let is_quiet = |calls: &Calls| calls.latest == latest && !calls.waiting.is_empty();
        if let Some(queue) = queue.upgrade().filter(|_| is_quiet(&calls.lock())) {
            _ = queue.try_send(Frame { call: NO_CALL, status: Status::Ok, body: Bytes::new() });
        }
    }
}

/// The same for heartbeats, which are always waiting. Each puts the test off, so that it wakes
/// nobody.
async fn test_after_last_call(
    queue: mpsc::WeakSender<Frame>,
    calls: &Mutex<Calls>,
    called: &Notify,
) {
    loop {
        if timeout(TEST_HEARTBEAT_AFTER, called.notified()).await.is_ok() {
            continue;
        }
        if calls.lock().waiting.is_empty() {
            called.notified().await;
        } else if let Some(queue) = queue.upgrade() {
            _ = queue.try_send(Frame { call: NO_CALL, status: Status::Ok, body: Bytes::new() });
        }
    }
}

async fn read_replies(
    mut replies: FrameReader<impl tokio::io::AsyncRead + Unpin>,
    from: NodeId,
    calls: &Mutex<Calls>,
) -> io::Result<()> {
    loop {
        let Frame { call, status, body } = replies.frame().await?;
        let reply = match status {
            Status::Ok => Ok(body),
            Status::Starting => Err(NetworkError::Starting(from)),
            Status::Garbled => Err(NetworkError::Garbled(from)),
            Status::Unwelcome => {
                tracing::warn!("{from} refuses this process: {}", String::from_utf8_lossy(&body));
                continue;
            }
        };
        let caller = calls.lock().waiting.remove(&call);
        if let Some(caller) = caller {
            drop(caller.send(reply));
        }
    }
}
