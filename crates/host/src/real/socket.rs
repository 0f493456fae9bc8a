//! The sockets between nodes: TCP, or on one machine a Unix socket, which costs less for each message.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::runtime::{self, Handle};
use tokio_util::either::Either;

/// How long sent bytes may go unacknowledged. Without a limit TCP backs off during a partition, and then
/// stays silent long after it has healed. It is also how long a partial partition lasts before a detour.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(2);

/// It wakes whichever runtime polls it. A connection's service is known only after a handshake, and by then a plain
/// socket is tied to the runtime that accepted it.
pub struct Socket {
    stream: Either<TcpStream, UnixStream>,
    runtime: runtime::Id,
}

pub struct Listener {
    tcp: TcpListener,
    local: UnixListener,
}

/// In Linux's abstract namespace, so that the name goes when the process does.
fn local_name(address: &str) -> String {
    format!("\0understudy/{:016x}", xxhash_rust::xxh3::xxh3_64(address.as_bytes()))
}

impl Listener {
    pub async fn bind(address: &str) -> io::Result<Listener> {
        Ok(Listener {
            tcp: TcpListener::bind(address).await?,
            local: UnixListener::bind(local_name(address))?,
        })
    }

    /// Also gives the caller's address.
    pub async fn accept(&self) -> io::Result<(Socket, String)> {
        tokio::select! {
            accepted = self.tcp.accept() => {
                let (stream, address) = accepted?;
                Ok((Socket::tuned(stream)?, address.to_string()))
            }
            accepted = self.local.accept() => Ok((Socket::new(Either::Right(accepted?.0)), "this machine".into())),
        }
    }
}

impl Socket {
    /// Any error is TCP's.
    pub async fn connect(address: &str, is_on_this_machine: bool) -> io::Result<Socket> {
        if is_on_this_machine
            && crate::trial!("UNIX") > 0
            && let Ok(stream) = UnixStream::connect(local_name(address)).await
        {
            return Ok(Socket::new(Either::Right(stream)));
        }
        Socket::tuned(TcpStream::connect(address).await?)
    }

    fn new(stream: Either<TcpStream, UnixStream>) -> Socket {
        Socket { stream, runtime: Handle::current().id() }
    }

    fn tuned(stream: TcpStream) -> io::Result<Socket> {
        stream.set_nodelay(true)?;
        setsockopt(&stream, sockopt::TcpUserTimeout, &(UNACKNOWLEDGED_LIMIT.as_millis() as u32))?;
        // Probes notice a peer that lost power while the connection was idle.
        setsockopt(&stream, sockopt::KeepAlive, &true)?;
        setsockopt(&stream, sockopt::TcpKeepIdle, &30)?;
        setsockopt(&stream, sockopt::TcpKeepInterval, &5)?;
        Ok(Socket::new(Either::Left(stream)))
    }

    fn here(&mut self) -> io::Result<Pin<&mut Either<TcpStream, UnixStream>>> {
        if self.runtime != Handle::current().id() {
            *self = Socket::new(match &self.stream {
                Either::Left(tcp) => {
                    Either::Left(TcpStream::from_std(tcp.as_fd().try_clone_to_owned()?.into())?)
                }
                Either::Right(unix) => {
                    Either::Right(UnixStream::from_std(unix.as_fd().try_clone_to_owned()?.into())?)
                }
            });
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_mut().here()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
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
