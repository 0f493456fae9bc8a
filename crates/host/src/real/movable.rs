//! A socket that wakes the runtime which reads it.
//!
//! A connection's channel is known only after a handshake, and by then a plain socket is tied to
//! the runtime that accepted it. Any thread may write to it.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{self, Handle};

use super::riding_acks::RidingAcks;

pub struct Movable {
    socket: RidingAcks<TcpStream>,
    runtime: runtime::Id,
    /// Reading fails once so many more have been read.
    pub readable_bytes: Option<usize>,
}

impl Movable {
    pub fn new(socket: TcpStream) -> Movable {
        let socket = RidingAcks::new(socket);
        Movable { socket, runtime: Handle::current().id(), readable_bytes: None }
    }

    fn here(&mut self) -> io::Result<Pin<&mut RidingAcks<TcpStream>>> {
        if self.runtime != Handle::current().id() {
            let socket = &mut self.socket.socket;
            *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
            self.runtime = Handle::current().id();
        }
        Ok(Pin::new(&mut self.socket))
    }
}

impl AsyncRead for Movable {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (movable, before) = (self.get_mut(), buffer.filled().len());
        if movable.readable_bytes == Some(0) {
            return Poll::Ready(Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the handshake is too long",
            )));
        }
        let outcome = movable.here()?.poll_read(context, buffer);
        if let Some(left) = &mut movable.readable_bytes {
            *left = left.saturating_sub(buffer.filled().len() - before);
        }
        outcome
    }
}

impl AsyncWrite for Movable {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.get_mut().socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.get_mut().socket).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_shutdown(context)
    }
}
