//! Noticing that a client's machine has vanished while a reply was on its way.
//!
//! TCP sends no keepalives then, and repeats the reply for a quarter of an hour, in which the
//! session would keep its locks. `TCP_USER_TIMEOUT` would also end a client that only reads slowly.

#![allow(unsafe_code)]

use std::os::fd::RawFd;
use std::time::Duration;

/// As long as the keepalives of an idle connection take.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);
const CHECK_PERIOD: Duration = Duration::from_secs(3);

/// Returns only if the client's machine has long acknowledged nothing that is sent to it.
pub async fn until_vanished(socket: Option<RawFd>) {
    match socket {
        Some(socket) => until_unacknowledged(socket, SILENCE_LIMIT, CHECK_PERIOD).await,
        None => std::future::pending().await,
    }
}

async fn until_unacknowledged(socket: RawFd, limit: Duration, period: Duration) {
    let mut silence = Duration::ZERO;
    while silence < limit {
        tokio::time::sleep(period).await;
        silence = silence_while_retransmitting(socket).min(silence + period);
    }
}

/// The time since the last acknowledgement, or zero if none is overdue.
fn silence_while_retransmitting(socket: RawFd) -> Duration {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure has only integers, and the kernel writes at most `size` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size);
        info
    };
    Duration::from_millis(if info.tcpi_retransmits > 0 {
        info.tcpi_last_ack_recv.into()
    } else {
        0
    })
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use tokio::time::timeout;

    use super::*;

    const LIMIT: Duration = Duration::from_millis(500);

    /// The gateway's end, and the client's.
    fn connection() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (listener.accept().unwrap().0, client)
    }

    fn drop_all_packets_to(socket: &TcpStream) {
        let mut reject = libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: 0 };
        let program = libc::sock_fprog { len: 1, filter: &raw mut reject };
        let (program, size) = ((&raw const program).cast(), size_of_val(&program) as u32);
        let socket = socket.as_raw_fd();
        // SAFETY: the kernel copies the program, which outlives the call.
        let status = unsafe {
            libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, program, size)
        };
        assert_eq!(status, 0);
    }

    #[tokio::test]
    async fn a_client_that_acknowledges_no_reply_has_vanished() {
        let (mut gateway, client) = connection();
        drop_all_packets_to(&client);
        gateway.write_all(b"a reply").unwrap();
        let noticed = until_unacknowledged(gateway.as_raw_fd(), LIMIT, LIMIT / 5);
        timeout(Duration::from_secs(60), noticed).await.unwrap();
    }

    #[tokio::test]
    async fn a_client_that_only_reads_nothing_has_not() {
        let (mut gateway, _client) = connection();
        gateway.set_nonblocking(true).unwrap();
        while gateway.write(&[0; 4096]).is_ok() {}
        let noticed = until_unacknowledged(gateway.as_raw_fd(), LIMIT, LIMIT / 5);
        assert!(timeout(4 * LIMIT, noticed).await.is_err());
    }
}
