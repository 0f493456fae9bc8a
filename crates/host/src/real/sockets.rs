//! The options of a socket between two nodes, and what the kernel has measured of its path.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::{SLOW_ROUND_TRIP, allowance_for};

/// How long sent bytes may go unacknowledged. Without a limit TCP backs off during a partition, and
/// then stays silent long after it has healed. It is also how long a partial partition lasts before
/// a proxied connection.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(2);
/// For what a small write waits for. Of its 3 s, half a second may pass before anything is sent
/// into the partition, a third of one before TCP begins to count, and half of one in finding a
/// proxy. On a local network TCP resends as often within this limit as within the other.
const URGENT_UNACKNOWLEDGED_LIMIT: Duration = Duration::from_millis(1_500);
/// The limit while the other process is merely not reading. TCP's probes of a closed window grow
/// ever rarer, so a longer one would leave a partition unnoticed for too long.
const UNREAD_LIMIT: Duration = Duration::from_secs(30);

/// A socket to another machine holds what it can send in one round trip at this rate, or else so
/// many bytes. Left alone it grows to megabytes. A few such fill the queues of a machine that is
/// starved, whose heartbeats then wait for seconds. See `journal/slowest-machine.md`.
const SENT_BYTES_PER_SECOND: f64 = 128e6;
const MIN_SEND_BUFFER_BYTES: usize = 512 << 10;
/// A path that needs more is left to the kernel.
const MAX_SEND_BUFFER_BYTES: usize = 2 << 20;

pub const REVIEW_PERIOD: Duration = Duration::from_millis(250);

/// Keeps a slow socket's limit in step with its round trips. It also keeps that socket open.
pub struct Tuning {
    _review: Option<AbortOnDropHandle<()>>,
}

/// Linux applies a socket's limit also to a receiver that acknowledges everything, but has no room
/// for more. That one is only busy, and a break would make its callers send their whole backlog
/// again. So the limit is raised for as long as that is what holds up a write.
#[derive(Default)]
pub struct Patience {
    /// In milliseconds, while it is raised.
    usual_limit: Option<u32>,
}

impl Patience {
    /// Call it after each attempt to write. A failure leaves the limit as it was.
    pub fn review(&mut self, socket: &TcpStream, is_held_up: bool) {
        // One probe may be on its way.
        let is_answered = |info: libc::tcp_info| info.tcpi_unacked == 0 && info.tcpi_probes <= 1;
        let limit = if is_held_up && is_answered(info_of(socket)) {
            let present = || getsockopt(socket, sockopt::TcpUserTimeout).ok();
            self.usual_limit = self.usual_limit.or_else(present);
            self.usual_limit.and(Some(UNREAD_LIMIT.as_millis() as u32))
        } else {
            self.usual_limit.take()
        };
        if let Some(limit) = limit {
            _ = setsockopt(socket, sockopt::TcpUserTimeout, &limit);
        }
    }
}

/// Only the calling end knows whether its channel is urgent.
///
/// A socket that is opened on a slow path gets an [allowance](crate::latency). One whose path
/// becomes slow later breaks, since that looks just like a partition, and its successor gets one.
pub fn tune(socket: &TcpStream, is_urgent: bool) -> io::Result<Tuning> {
    socket.set_nodelay(true)?;
    // Probes notice a peer that lost power while the connection was idle.
    setsockopt(socket, sockopt::KeepAlive, &true)?;
    setsockopt(socket, sockopt::TcpKeepIdle, &30)?;
    setsockopt(socket, sockopt::TcpKeepInterval, &5)?;
    limit_send_buffer(socket)?;
    let limit = if is_urgent { URGENT_UNACKNOWLEDGED_LIMIT } else { UNACKNOWLEDGED_LIMIT };
    if set_limit(socket, limit)?.is_zero() {
        return Ok(Tuning { _review: None });
    }
    let socket = socket.as_fd().try_clone_to_owned()?;
    let review = tokio::spawn(async move {
        while set_limit(&socket, limit).is_ok_and(|allowance| !allowance.is_zero()) {
            sleep(REVIEW_PERIOD).await;
        }
    });
    Ok(Tuning { _review: Some(AbortOnDropHandle::new(review)) })
}

fn limit_send_buffer(socket: &TcpStream) -> io::Result<()> {
    let (least, usual) = round_trips(socket);
    let bytes = (least.min(usual).as_secs_f64() * SENT_BYTES_PER_SECOND) as usize;
    let peer = socket.peer_addr()?.ip();
    if bytes <= MAX_SEND_BUFFER_BYTES && !peer.is_loopback() && peer != socket.local_addr()?.ip() {
        // Linux doubles what it is given.
        setsockopt(socket, sockopt::SndBuf, &(bytes.max(MIN_SEND_BUFFER_BYTES) / 2))?;
    }
    Ok(())
}

/// Gives the allowance that it has added.
fn set_limit(socket: &impl AsFd, limit: Duration) -> io::Result<Duration> {
    let allowance = slow_round_trip(socket).map_or(Duration::ZERO, allowance_for);
    setsockopt(socket, sockopt::TcpUserTimeout, &((limit + allowance).as_millis() as u32))?;
    Ok(allowance)
}

/// The socket's usual round trip, unless it has had a quick one. The kernel's figures include no
/// wait for a lost packet, nor for a busy process.
pub fn slow_round_trip(socket: &impl AsFd) -> Option<Duration> {
    let (least, usual) = round_trips(socket);
    (least.min(usual) >= SLOW_ROUND_TRIP).then_some(usual)
}

/// The least and the usual.
fn round_trips(socket: &impl AsFd) -> (Duration, Duration) {
    let info = info_of(socket);
    [info.tcpi_min_rtt, info.tcpi_rtt].map(|it| Duration::from_micros(it.into())).into()
}

#[allow(unsafe_code)]
fn info_of(socket: &impl AsFd) -> libc::tcp_info {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers, and the kernel writes at most `size` bytes of it.
    // What it leaves unwritten stays zero, as for a quick path.
    unsafe {
        let (socket, mut info) = (socket.as_fd().as_raw_fd(), std::mem::zeroed::<libc::tcp_info>());
        let place = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut size);
        info
    }
}

/// How many bytes fill one of the socket's packets.
pub fn packet_bytes(socket: &TcpStream) -> io::Result<usize> {
    Ok(getsockopt(socket, sockopt::TcpMaxSeg)? as usize)
}
