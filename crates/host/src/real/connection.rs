//! The calling end of a connection. It is never repaired: when it fails, so do all its calls, and the next
//! call opens another.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio_rustls::TlsConnector;
use understudy_placement::NodeId;

use super::Tls;
use super::frame::{self, Frame, FrameReader, Greeting, MAX_BODY_BYTES, Status, Stream};
use crate::NetworkError;

const MAX_QUEUED_CALLS: usize = 32_768;
const CONNECT_LIMIT: Duration = Duration::from_secs(3);

type Reply = Result<Bytes, NetworkError>;

#[derive(Clone)]
pub struct Connection {
    to: NodeId,
    queue: mpsc::Sender<Frame>,
    calls: Arc<Mutex<Calls>>,
}

#[derive(Default)]
struct Calls {
    latest: u64,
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
    pub fn open(runtime: &Handle, address: String, greeting: Greeting, tls: Option<Tls>) -> Connection {
        let (queue, mut queued) = mpsc::channel(MAX_QUEUED_CALLS);
        queue.try_send(greeting.frame()).unwrap_or_else(|_| unreachable!("the queue is new"));
        let (to, calls) = (greeting.to, Arc::<Mutex<Calls>>::default());
        let connection = Connection { to, queue, calls: calls.clone() };
        runtime.spawn(async move {
            let ended = async {
                let stream = tokio::time::timeout(CONNECT_LIMIT, connect(&address, tls)).await??;
                let (source, sink) = tokio::io::split(stream);
                tokio::select! {
                    ended = frame::write_all(sink, &mut queued) => ended,
                    ended = read_replies(FrameReader::new(source), to, &calls) => ended,
                }
            };
            let failure = match ended.await {
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => NetworkError::Refused(to),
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
        let call = calls.latest;
        self.queue
            .try_send(Frame { call, status: Status::Ok, body })
            .map_err(|_| NetworkError::Congested(self.to))?;
        let (caller, reply) = oneshot::channel();
        calls.waiting.insert(call, caller);
        Ok((Waiting { call, calls: self.calls.clone() }, reply))
    }
}

async fn connect(address: &str, tls: Option<Tls>) -> io::Result<Box<dyn Stream>> {
    let socket = TcpStream::connect(address).await?;
    frame::tune(&socket)?;
    let Some(tls) = tls else { return Ok(Box::new(socket)) };
    let name = ServerName::try_from(Tls::NAME).expect("a valid name");
    Ok(Box::new(TlsConnector::from(tls.client).connect(name, socket).await?))
}

async fn read_replies(
    mut replies: FrameReader<impl tokio::io::AsyncRead + Unpin>,
    from: NodeId,
    calls: &Mutex<Calls>,
) -> io::Result<()> {
    loop {
        let Frame { call, status, body } = replies.frame().await?;
        let caller = calls.lock().waiting.remove(&call);
        if let Some(caller) = caller {
            drop(caller.send(match status {
                Status::Ok => Ok(body),
                Status::Starting => Err(NetworkError::Starting(from)),
                Status::Garbled => Err(NetworkError::Garbled(from)),
            }));
        }
    }
}
