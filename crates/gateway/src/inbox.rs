//! Messages from the client.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use pgwire::messages::{DecodeContext, PgWireFrontendMessage as Message, ProtocolVersion};
use tokio::io::{AsyncReadExt, ReadHalf};
use understudy_sql::{Encoding, HANG_UP_GRACE};
use understudy_values::{SqlError, SqlState, reserve};

use crate::encoding::decoded_message;
use crate::{Interruption, Result, Socket};

/// Before it has logged in, a client may make us hold no more than this.
const MAX_GREETING_BYTES: usize = 10_000;
const MAX_MESSAGE_BYTES: usize = 256 << 20;
const READ_BYTES: usize = 8 << 10;
const READ_AHEAD_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Messages have no type byte yet.
    Greeting,
    Password,
    LoggedIn,
}

const SYNC: &[u8] = b"S\0\0\0\x04";

/// A message that was too large for the memory that is free, or not in the client's encoding.
pub struct Unreadable {
    /// The byte that gives its type.
    pub kind: u8,
    pub error: SqlError,
}

pub struct Inbox {
    source: ReadHalf<Box<dyn Socket>>,
    buffer: BytesMut,
}

impl Inbox {
    pub fn new(source: ReadHalf<Box<dyn Socket>>, unread: &[u8]) -> Inbox {
        Inbox { source, buffer: unread.into() }
    }

    /// Whether the next message has arrived, and is `Sync`.
    pub fn has_sync_next(&self) -> bool {
        self.buffer.starts_with(SYNC)
    }

    /// Whether more has arrived than a `Sync` and a `Terminate`.
    pub fn has_more_than_sync(&self) -> bool {
        self.buffer.strip_prefix(SYNC).unwrap_or(&self.buffer).first().is_some_and(|&it| it != b'X')
    }

    /// Whether the next message has arrived, and is `Describe`.
    pub fn has_describe_next(&self) -> bool {
        self.buffer.starts_with(b"D")
    }

    /// Waits for a client that has logged in to begin its next message.
    pub async fn next_request_length(&mut self) -> Result<usize> {
        self.next_length(Stage::LoggedIn).await
    }

    /// Whether all of a message that is shorter than `max_bytes` comes within `patience`.
    pub async fn has_request_within(&mut self, patience: Duration, max_bytes: usize) -> bool {
        let arriving = async {
            let length = self.next_request_length().await.ok().filter(|&it| it < max_bytes)?;
            self.fill(length).await.ok()
        };
        tokio::time::timeout(patience, arriving).await.is_ok_and(|arrived| arrived.is_some())
    }

    /// The bytes of the next message, which has arrived and has this length.
    pub fn peek(&self, length: usize) -> &[u8] {
        &self.buffer[..length]
    }

    /// Has these messages read again, before any other.
    pub fn put_back(&mut self, mut messages: BytesMut) {
        messages.extend_from_slice(&self.buffer);
        self.buffer = messages;
    }

    /// The message that has that length. It is read and thrown away if there is a `refusal`, or no
    /// memory for it.
    pub async fn request(
        &mut self,
        length: usize,
        encoding: Encoding,
        refusal: Option<SqlError>,
    ) -> Result<std::result::Result<Message, Unreadable>> {
        let kind = self.buffer[0];
        if let Some(error) = refusal {
            return self.skip(length).await.map(|()| Err(Unreadable { kind, error }));
        }
        if length > READ_AHEAD_BYTES {
            // It is copied once when it is decoded.
            if let Err(error) = reserve(2 * length) {
                return self.skip(length).await.map(|()| Err(Unreadable { kind, error }));
            }
            self.buffer.reserve(length.saturating_sub(self.buffer.len()) + READ_BYTES);
        }
        self.fill(length).await?;
        let message = self.buffer.split_to(length);
        if length > READ_AHEAD_BYTES {
            // What is left of a buffer would keep all of it.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        match decoded_message(message, encoding) {
            Ok(message) => decode(message, Stage::LoggedIn).map(Ok),
            Err(error) => Ok(Err(Unreadable { kind, error })),
        }
    }

    pub async fn next(&mut self, stage: Stage) -> Result<Message> {
        let length = self.next_length(stage).await?;
        self.fill(length).await?;
        decode(self.buffer.split_to(length), stage)
    }

    async fn skip(&mut self, mut bytes: usize) -> Result {
        while bytes > 0 {
            self.fill(1).await?;
            let skipped = bytes.min(self.buffer.len());
            self.buffer.advance(skipped);
            bytes -= skipped;
        }
        Ok(())
    }

    /// Of the whole message, its header included.
    async fn next_length(&mut self, stage: Stage) -> Result<usize> {
        let type_bytes = usize::from(stage != Stage::Greeting);
        let limit = if stage == Stage::LoggedIn { MAX_MESSAGE_BYTES } else { MAX_GREETING_BYTES };
        self.fill(type_bytes + 4).await?;
        let length =
            u32::from_be_bytes(self.buffer[type_bytes..][..4].try_into().expect("four bytes"))
                as usize;
        if !(4..=limit).contains(&length) {
            return Err(violation(format!("invalid message length {length}")));
        }
        Ok(type_bytes + length)
    }

    /// Returns only if the client goes away. Meanwhile it reads ahead, up to a bound.
    pub async fn hung_up(&mut self, descriptor: Option<RawFd>) {
        let reading = async {
            self.read_a_little().await?;
            // A large message that follows is better left in the socket until it has its turn.
            tokio::time::sleep(HANG_UP_GRACE).await;
            self.fill(READ_AHEAD_BYTES).await
        };
        if reading.await.is_ok() {
            // The end of the stream lies behind what is still unread, but the kernel knows of it.
            while !descriptor.is_some_and(has_hung_up) {
                tokio::time::sleep(HANG_UP_GRACE).await;
            }
        }
        tokio::time::sleep(HANG_UP_GRACE).await;
    }

    /// Reads ahead no more than a stranger may have kept. It fails if the client goes away first.
    pub async fn read_a_little(&mut self) -> io::Result<()> {
        self.fill(READ_BYTES).await
    }

    async fn fill(&mut self, wanted: usize) -> io::Result<()> {
        while self.buffer.len() < wanted {
            if self.buffer.capacity() - self.buffer.len() < READ_BYTES / 8 {
                self.buffer.reserve(self.buffer.len().max(READ_BYTES));
            }
            if self.source.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

/// Whether the other end of a socket has closed it. The descriptor is only looked at.
#[allow(unsafe_code)]
pub fn has_hung_up(socket: RawFd) -> bool {
    let mut interest = libc::pollfd { fd: socket, events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: the kernel writes only to `interest`, and does not wait.
    unsafe { libc::poll(&mut interest, 1, 0) > 0 }
}

pub fn violation(complaint: impl Into<String>) -> Interruption {
    Interruption::Fatal(SqlState::PROTOCOL_VIOLATION.error(complaint))
}

/// Decodes exactly one message, so that a malformed one cannot borrow bytes from the next.
fn decode(mut bytes: BytesMut, stage: Stage) -> Result<Message> {
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    context.awaiting_frontend_startup = stage == Stage::Greeting;
    context.awaiting_frontend_ssl = false;
    if stage != Stage::Greeting {
        pass_fields(bytes[0], &bytes[5..])
            .ok_or_else(|| violation("insufficient data left in message"))?;
    }
    let message =
        Message::decode(&mut bytes, &context).map_err(|error| violation(error.to_string()))?;
    message.ok_or_else(|| violation("insufficient data left in message"))
}

/// `None` if a message ends before its fields do, on which the library would panic.
fn pass_fields(kind: u8, mut body: &[u8]) -> Option<()> {
    fn take<const N: usize>(body: &mut &[u8]) -> Option<[u8; N]> {
        body.split_off(..N)?.try_into().ok()
    }
    let text =
        |body: &mut &[u8]| body.split_off(..=body.iter().position(|&byte| byte == 0)?).map(drop);
    let list = |body: &mut &[u8], width: usize| {
        let count = usize::from(u16::from_be_bytes(take(body)?));
        body.split_off(..count * width).map(drop)
    };
    let body = &mut body;
    match kind {
        b'C' | b'D' => take::<1>(body).and_then(|_| text(body)),
        b'E' => text(body).and_then(|()| take::<4>(body)).map(drop),
        b'P' => text(body).and_then(|()| text(body)).and_then(|()| list(body, 4)),
        b'B' => {
            text(body).and_then(|()| text(body)).and_then(|()| list(body, 2))?;
            for _ in 0..u16::from_be_bytes(take(body)?) {
                let length = i32::from_be_bytes(take(body)?).max(0) as usize;
                body.split_off(..length)?;
            }
            list(body, 2)
        }
        _ => Some(()),
    }
}
