//! What travels on a connection between nodes: a greeting, and then frames.
//!
//! A frame is a length, a call's number, a status and a body. Replies carry the number of their
//! request and may come in any order. The number's lowest byte names the service, and its highest
//! three the [circuit](super::circuit), because several of each share a connection.

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use understudy_formats::{Format, seal_as, unseal_any};
use understudy_placement::NodeId;

use crate::codec::{self, MESSAGE_FORMAT};
use crate::network::Channel;
use crate::{ProcessId, Service, SystemId};

pub const MAX_BODY_BYTES: usize = 1 << 30;
const MAX_GREETING_BYTES: usize = 128;
const HEADER_BYTES: usize = 4 + 8 + 1;

/// Calls are numbered from 1. A request with this number only tests the connection. It is sent
/// back if it has a body.
pub const NO_CALL: u64 = 0;

/// Enough to fill a jumbo frame. Only a loopback interface has larger packets.
static FILLING: [u8; 9 << 10] = [0; 9 << 10];

/// Numbers the circuits of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CircuitId(u32);

const CIRCUIT_SHIFT: u32 = u32::BITS + u8::BITS;

impl CircuitId {
    /// The one that the connection's own greeting opens.
    pub const FIRST: CircuitId = CircuitId(0);

    /// `None` if a call's number has no room for it.
    pub fn new(number: u32) -> Option<CircuitId> {
        (number < 1 << (u64::BITS - CIRCUIT_SHIFT)).then_some(CircuitId(number))
    }

    /// What a frame about the whole circuit has in place of a call's number.
    pub fn call(self) -> u64 {
        u64::from(self.0) << CIRCUIT_SHIFT
    }
}

/// The number of a connection's `nth` call. It comes round again after four billion.
pub fn call_number(circuit: CircuitId, nth: u64, service: Service) -> u64 {
    circuit.call() | (nth % u64::from(u32::MAX) + 1) << u8::BITS | service as u64
}

pub fn circuit_of(call: u64) -> CircuitId {
    CircuitId((call >> CIRCUIT_SHIFT) as u32)
}

pub fn service_of(call: u64) -> Option<Service> {
    // A variant without fields is encoded as its index.
    codec::decode(&[call as u8]).ok()
}

/// Frames are gathered into one write up to this size, and larger bodies are written in place.
pub const GATHER_BYTES: usize = 64 << 10;
const IDLE_BUFFER_BYTES: usize = 4 << 10;

/// In every release, this begins the refusal of a greeting that could not be read.
pub const UNREADABLE_GREETING: &str = "the caller's greeting: ";

/// The first frame's body. It keeps a system from answering another that reuses its ports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Greeting {
    /// See [`Peers::system`](super::Peers::system).
    pub system: u64,
    /// Given by a worker or a gateway, once it has [joined](crate::Network::join).
    pub identity: Option<SystemId>,
    pub from: NodeId,
    /// See [`Peers::seat_of`](super::Peers::seat_of).
    pub seat: u32,
    pub to: NodeId,
    pub channel: Channel,
}

/// What the receiver of a connection's greeting is asked to do.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Answer = 0,
    /// Be a proxy.
    Relay = 1,
    /// Send the next frame back, and then answer.
    Echo = 2,
}

/// What a process sends before its first reply on a connection.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub process: ProcessId,
    /// Its nodes, each with its [seat](super::Peers::seat_of).
    pub nodes: Vec<(NodeId, u32)>,
}

impl Welcome {
    pub fn frame(&self) -> Frame {
        Frame { call: NO_CALL, status: Status::Welcome, body: codec::encode(self) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Ok,
    Starting,
    Garbled,
    /// The answer to a greeting that is refused. Its body says why, in words, and so must stay as
    /// it is in every format.
    Unwelcome,
    /// Stands in for a reply that fits in no frame.
    TooLarge,
    /// Opens a further circuit.
    Greeting,
    /// Closes a circuit, from either end. It may stand in for a reply.
    Gone,
    Welcome,
    /// The node has too many of this connection's calls to answer.
    Congested,
    /// A call that was [gathered](crate::Network::gather) with the next one.
    Bundled,
    /// A call whose reply may wait for another frame, up to so many milliseconds.
    Unhurried(u8),
}

/// This and the higher bytes stand for [`Status::Unhurried`].
const UNHURRIED: u8 = 128;

impl Status {
    pub fn unhurried(patience: Duration) -> Status {
        Status::Unhurried(patience.as_millis().min((u8::MAX - UNHURRIED).into()) as u8)
    }

    pub fn byte(self) -> u8 {
        match self {
            Status::Ok => 0,
            Status::Starting => 1,
            Status::Garbled => 2,
            Status::Unwelcome => 3,
            Status::TooLarge => 4,
            Status::Greeting => 5,
            Status::Gone => 6,
            Status::Welcome => 7,
            Status::Congested => 8,
            Status::Bundled => 9,
            Status::Unhurried(milliseconds) => UNHURRIED + milliseconds,
        }
    }
}

pub struct Frame {
    pub call: u64,
    pub status: Status,
    pub body: Bytes,
}

impl Frame {
    pub fn test(bytes: usize) -> Frame {
        let body = Bytes::from_static(&FILLING[..bytes.min(FILLING.len())]);
        Frame { call: NO_CALL, status: Status::Ok, body }
    }

    pub fn gone(call: u64) -> Frame {
        Frame { call, status: Status::Gone, body: Bytes::new() }
    }

    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.body.len()
    }

    pub fn put_header(&self, bytes: &mut impl BufMut) {
        bytes.put_u32_le(self.body.len() as u32);
        bytes.put_u64_le(self.call);
        bytes.put_u8(self.status.byte());
    }

    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.bytes());
        self.put_header(&mut bytes);
        bytes.extend_from_slice(&self.body);
        bytes.into()
    }
}

impl Greeting {
    /// Whether every worker may be opening such a connection to the same node just now, and can
    /// wait. One that cannot reach the council or a gateway asks through its peers meanwhile.
    pub fn is_one_of_many(&self) -> bool {
        let is_to_peer = matches!(self.to, NodeId::Worker(_)) && self.channel.is_urgent();
        matches!(self.from, NodeId::Worker(_)) && !is_to_peer
    }

    /// Entries and snapshots travel as they are stored, so the disk formats must be equal too.
    fn read(sealed: &[u8]) -> Result<Greeting, String> {
        let (messages, body) = unseal_any(sealed).map_err(|error| error.to_string())?;
        if messages != MESSAGE_FORMAT {
            return Err(format!(
                "written in format {messages}, and this program's messages have format \
                 {MESSAGE_FORMAT}"
            ));
        }
        match codec::decode(body).map_err(|error| error.to_string())? {
            (Format::CURRENT, greeting) => Ok(greeting),
            (disk, _) => Err(format!(
                "its program stores format {disk}, and this one format {}",
                Format::CURRENT
            )),
        }
    }

    /// It has its purpose in place of a call's number.
    pub fn frame(&self, purpose: Purpose) -> Frame {
        let body = seal_as(MESSAGE_FORMAT, &(Format::CURRENT, self));
        Frame { call: purpose as u64, status: Status::Ok, body }
    }

    pub fn frame_for(&self, circuit: CircuitId) -> Frame {
        Frame { call: circuit.call(), status: Status::Greeting, body: codec::encode(self) }
    }
}

pub struct FrameReader<R> {
    source: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(source: R) -> Self {
        FrameReader { source, buffer: BytesMut::new() }
    }

    pub async fn greeting(&mut self) -> io::Result<(Result<Greeting, String>, Purpose)> {
        let frame = self.frame_within(MAX_GREETING_BYTES).await?;
        let purpose = match frame.call {
            0 => Purpose::Answer,
            1 => Purpose::Relay,
            _ => Purpose::Echo,
        };
        Ok((Greeting::read(&frame.body), purpose))
    }

    /// The size of a frame that [tests](Frame::test) the connection.
    pub async fn test(&mut self) -> io::Result<usize> {
        Ok(self.frame_within(FILLING.len()).await?.body.len())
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
            4 if length == 0 => Status::TooLarge,
            5 if length <= MAX_GREETING_BYTES => Status::Greeting,
            6 if length == 0 => Status::Gone,
            7 if length <= limit => Status::Welcome,
            8 if length == 0 => Status::Congested,
            9 if length <= limit => Status::Bundled,
            byte @ UNHURRIED.. if length <= limit => Status::Unhurried(byte - UNHURRIED),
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
    codec::exercise::<Welcome>(bytes);
    futures::executor::block_on(async {
        let mut reader = FrameReader::new(bytes);
        _ = reader.greeting().await;
        while reader.frame().await.is_ok() {}
    });
}

pub async fn write_one(mut sink: impl AsyncWrite + Unpin, frame: Frame) -> io::Result<()> {
    sink.write_all(&frame.encode()).await?;
    sink.flush().await
}
