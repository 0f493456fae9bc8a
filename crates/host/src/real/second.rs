//! A worker's second protocol thread.
//!
//! A request to a worker is some microseconds of work in each of several tasks. A runtime whose threads steal from
//! each other wakes one for nearly every such task, and the waking costs more than the work. So the two threads
//! divide the work by kind instead: the first acts as primary, and the second follows the other workers' logs, writes
//! this one's, and hands queries to their lanes.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{self, Builder, Handle};

use super::OpenError;
use crate::Service;

/// It runs until the process ends, at the priority of the thread that started it.
#[derive(Clone)]
pub struct SecondThread(pub(super) Handle);

impl SecondThread {
    pub fn start() -> Result<SecondThread, OpenError> {
        let runtime = Builder::new_current_thread().thread_name("disk").enable_all().build();
        let runtime = runtime.map_err(OpenError::Threads)?;
        let second = SecondThread(runtime.handle().clone());
        let thread = std::thread::Builder::new().name("second".into());
        thread.spawn(move || runtime.block_on(std::future::pending::<()>())).map_err(OpenError::Threads)?;
        Ok(second)
    }

    pub(super) fn serves(&self, service: Service) -> bool {
        matches!(service, Service::Replication | Service::Query)
    }
}

/// A socket that wakes the runtime which polls it. Its service is known only after a handshake, and by then a plain
/// one is tied to the runtime that accepted it.
pub struct Movable {
    socket: TcpStream,
    runtime: runtime::Id,
}

impl Movable {
    pub fn new(socket: TcpStream) -> Movable {
        Movable { socket, runtime: Handle::current().id() }
    }

    fn here(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if self.runtime != Handle::current().id() {
            *self = Movable::new(TcpStream::from_std(self.socket.as_fd().try_clone_to_owned()?.into())?);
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
        self.get_mut().here()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Movable {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().here()?.poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().here()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().here()?.poll_shutdown(context)
    }
}
