//! What travels on a connection between nodes: a greeting, and then frames.
//!
//! A frame is a length, a call's number, a status and a body. Replies carry the number of their
//! request and may come in any order.

use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use nix::sys::socket::{setsockopt, sockopt};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use understudy_placement::NodeId;

use crate::Service;
use crate::codec::{self, DecodeError};

pub const MAX_BODY_BYTES: usize = 1 << 30;
const MAX_GREETING_BYTES: usize = 128;
const HEADER_BYTES: usize = 4 + 8 + 1;

/// Calls are numbered from 1. A request with this number only tests the connection, and gets no
/// reply.
pub const NO_CALL: u64 = 0;

/// Frames are gathered into one write up to this size, and larger bodies are written in place.
const GATHER_BYTES: usize = 64 << 10;
const IDLE_BUFFER_BYTES: usize = 4 << 10;

/// How long sent bytes may go unacknowledged. Without a limit TCP backs off during a partition, and
/// then stays silent long after it has healed. It is also how long a partial partition lasts before
/// a proxied connection.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(2);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// The first frame's body. It keeps a system from answering another that reuses its ports.
#[derive(Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub system: u64,
    pub from: NodeId,
    /// See [`Peers::seat_of`](super::Peers::seat_of).
    pub seat: u32,
    pub to: NodeId,
    pub service: Service,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Ok = 0,
    Starting = 1,
    Garbled = 2,
    /// The answer to a greeting that is refused. Its body says why, in words, and so must stay as
    /// it is in every format.
    Unwelcome = 3,
}

pub struct Frame {
    pub call: u64,
    pub status: Status,
    pub body: Bytes,
}

impl Greeting {
    /// In place of a call's number, it says whether the receiver is asked to be a proxy.
    pub fn frame(&self, to_relay: bool) -> Frame {
        Frame { call: to_relay.into(), status: Status::Ok, body: codec::seal(self) }
    }
}

pub fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    setsockopt(socket, sockopt::TcpUserTimeout, &(UNACKNOWLEDGED_LIMIT.as_millis() as u32))?;
    // Probes notice a peer that lost power while the connection was idle.
    setsockopt(socket, sockopt::KeepAlive, &true)?;
    setsockopt(socket, sockopt::TcpKeepIdle, &30)?;
    setsockopt(socket, sockopt::TcpKeepInterval, &5)?;
    Ok(())
}

pub struct FrameReader<R> {
    source: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(source: R) -> Self {
        FrameReader { source, buffer: BytesMut::new() }
    }

    /// Also gives whether it is to be relayed.
    pub async fn greeting(&mut self) -> io::Result<(Result<Greeting, DecodeError>, bool)> {
        let frame = self.frame_within(MAX_GREETING_BYTES).await?;
        Ok((codec::unseal(&frame.body), frame.call != 0))
    }

    pub fn into_source(self) -> R {
        self.source
    }

    pub async fn frame(&mut self) -> io::Result<Frame> {
        self.frame_within(MAX_BODY_BYTES).await
    }

    async fn frame_within(&mut self, limit: usize) -> io::Result<Frame> {
        self.fill(HEADER_BYTES).await?;
        let (length, call) = (self.buffer.get_u32_le() as usize, self.buffer.get_u64_le());
        let status = match self.buffer.get_u8() {
            0 if length <= limit => Status::Ok,
            1 if length == 0 => Status::Starting,
            2 if length == 0 => Status::Garbled,
            3 if length <= limit => Status::Unwelcome,
            _ => {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "not a message from a node",
                ));
            }
        };
        self.fill(length).await?;
        let body = self.buffer.split_to(length).freeze();
        if length > GATHER_BYTES {
            // Thousands of idle connections must not each keep their largest message's buffer.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Frame { call, status, body })
    }

    /// The buffer grows with the bytes that arrive, and not with the length that the sender claims.
    async fn fill(&mut self, wanted: usize) -> io::Result<()> {
        while self.buffer.len() < wanted {
            let missing = wanted - self.buffer.len();
            self.buffer.reserve(missing.clamp(IDLE_BUFFER_BYTES, self.buffer.len().max(1 << 20)));
            if self.source.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

/// Reads a connection whose bytes may be anything, for the fuzzer.
pub fn exercise_frames(bytes: &[u8]) {
    codec::exercise::<Greeting>(bytes);
    futures::executor::block_on(async {
        let mut reader = FrameReader::new(bytes);
        _ = reader.greeting().await;
        while reader.frame().await.is_ok() {}
    });
}

fn put_header(bytes: &mut Vec<u8>, call: u64, status: Status, body: &[u8]) {
    bytes.extend((body.len() as u32).to_le_bytes());
    bytes.extend(call.to_le_bytes());
    bytes.push(status as u8);
}

pub async fn write_one(mut sink: impl AsyncWrite + Unpin, frame: Frame) -> io::Result<()> {
    let mut bytes = Vec::new();
    put_header(&mut bytes, frame.call, frame.status, &frame.body);
    bytes.extend_from_slice(&frame.body);
    sink.write_all(&bytes).await?;
    sink.flush().await
}

/// Writes frames until the queue closes, gathering those that are waiting into one system call.
pub async fn write_all(
    mut sink: impl AsyncWrite + Unpin,
    queue: &mut mpsc::Receiver<Frame>,
) -> io::Result<()> {
    while let Some(first) = queue.recv().await {
        let mut gathered = Vec::with_capacity(HEADER_BYTES + first.body.len().min(GATHER_BYTES));
        let mut next = Some(first);
        while let Some(Frame { call, status, body }) = next {
            put_header(&mut gathered, call, status, &body);
            if gathered.len() + body.len() <= GATHER_BYTES {
                gathered.extend_from_slice(&body);
            } else {
                sink.write_all(&gathered).await?;
                sink.write_all(&body).await?;
                gathered.clear();
            }
            next = queue.try_recv().ok();
        }
        sink.write_all(&gathered).await?;
        sink.flush().await?;
    }
    Ok(())
}
