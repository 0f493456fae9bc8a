//! A socket whose acknowledgements ride on its next frame.
//!
//! Linux delays an acknowledgement for 40 ms only while it takes a connection for interactive, and
//! stops doing so the first time that nothing has come along to carry one. Among hundreds of
//! machines most connections pause for that long, and each reply was then acknowledged at once by a
//! packet of its own. So the first write after a pause tells the kernel to delay them again.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::sockets::Patience;

/// No delayed acknowledgement can have been given up in a shorter one.
const PAUSE: Duration = Duration::from_millis(30);

/// `S` is a socket, or its writing half.
pub struct RidingAcks<S> {
    pub socket: S,
    written_at: Instant,
    patience: Patience,
}

impl<S: AsRef<TcpStream> + Unpin> RidingAcks<S> {
    pub fn new(socket: S) -> RidingAcks<S> {
        RidingAcks { socket, written_at: Instant::now(), patience: Patience::default() }
    }

    fn write_by(
        self: Pin<&mut Self>,
        write: impl FnOnce(Pin<&mut S>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let (RidingAcks { socket, written_at, patience }, now) = (self.get_mut(), Instant::now());
        if now - std::mem::replace(written_at, now) > PAUSE {
            // The write reports whatever is wrong with the socket.
            _ = socket.as_ref().set_quickack(false);
        }
        let written = write(Pin::new(socket));
        patience.review(socket.as_ref(), written.is_pending());
        written
    }
}

impl AsyncRead for RidingAcks<TcpStream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: AsRef<TcpStream> + AsyncWrite + Unpin> AsyncWrite for RidingAcks<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.write_by(|socket| socket.poll_write(context, bytes))
    }

    /// Without this, each TLS record would take a call and a packet.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.write_by(|socket| socket.poll_write_vectored(context, pieces))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
