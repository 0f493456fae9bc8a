//! Noticing that a client's machine has vanished while a reply was on its way.
//!
//! TCP sends no keepalives then, and repeats the reply for a quarter of an hour, in which the
//! session would keep its locks. `TCP_USER_TIMEOUT` would also end a client that only reads slowly.
//!
//! A client that is back after a cut says nothing until TCP tries again, and the gaps between tries
//! double. So the gaps are kept short, and only a try after the limit can end a session.

#![allow(unsafe_code)]

use std::os::fd::RawFd;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use understudy_host::coarsely;

/// As long as the keepalives of an idle connection take.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);
const CHECK_PERIOD: Duration = Duration::from_secs(1);

/// From `linux/tcp.h`. Linux has it since 6.15, and the `libc` crate does not yet.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The kernel gives up by itself after thirteen of these, which must be more than the limit.
const MAX_GAP: Duration = Duration::from_secs(3);
const USUAL_MAX_GAP: Duration = Duration::from_secs(120);

/// Returns only if the client's machine has long acknowledged nothing that is sent to it. The
/// socket must stay open until this is dropped.
pub async fn until_vanished(socket: Option<RawFd>) {
    let Some(socket) = socket else { return std::future::pending().await };
    Watch::new(socket, MAX_GAP).until_silent(SILENCE_LIMIT, CHECK_PERIOD).await;
}

struct Watch(RawFd);

impl Watch {
    fn new(socket: RawFd, max_gap: Duration) -> Watch {
        let watch = Watch(socket);
        watch.limit_gaps(max_gap);
        watch
    }

    async fn until_silent(&self, limit: Duration, period: Duration) {
        while self.outlast(limit, period).await.is_none() {
            // Thousands of waiting statements then share their wake-ups.
            sleep_until(coarsely(Instant::now() + period)).await;
        }
    }

    /// Gives `None` as soon as the client owes no answer.
    async fn outlast(&self, limit: Duration, period: Duration) -> Option<()> {
        let (since, mut tries) = (Instant::now(), self.unanswered_tries(Duration::ZERO)?);
        let next_look = || async move {
            sleep(period).await;
            self.unanswered_tries(since.elapsed())
        };
        while since.elapsed() < limit {
            tries = next_look().await?;
        }
        while next_look().await? == tries {}
        // That try was made after the limit, and its answer may still be on the way.
        next_look().await.map(drop)
    }

    /// How often TCP has repeated data, or asked whether there is room for more. Gives `None` if it
    /// has not, or if anything was acknowledged within `silence`.
    fn unanswered_tries(&self, silence: Duration) -> Option<u16> {
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the structure has only integers, and the kernel writes at most `size` bytes.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let target = (&raw mut info).cast();
            libc::getsockopt(self.0, libc::SOL_TCP, libc::TCP_INFO, target, &mut size);
            info
        };
        let tries = u16::from(info.tcpi_retransmits) + u16::from(info.tcpi_probes);
        let is_silent = Duration::from_millis(info.tcpi_last_ack_recv.into()) >= silence;
        (tries > 0 && is_silent).then_some(tries)
    }

    /// An older kernel refuses this, which only makes the verdict come later.
    fn limit_gaps(&self, most: Duration) {
        let milliseconds = most.as_millis() as libc::c_int;
        let (value, size) = ((&raw const milliseconds).cast(), size_of_val(&milliseconds) as u32);
        // SAFETY: the kernel reads `size` bytes of an integer that outlives the call.
        unsafe { libc::setsockopt(self.0, libc::SOL_TCP, TCP_RTO_MAX_MS, value, size) };
    }
}

impl Drop for Watch {
    /// Once the socket is closed, the kernel waits for a slow reader only until a gap is that long.
    fn drop(&mut self) {
        self.limit_gaps(USUAL_MAX_GAP);
    }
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

    fn let_packets_through(socket: &TcpStream) {
        let (socket, unused) = (socket.as_raw_fd(), std::ptr::from_ref(&0_i32).cast());
        // SAFETY: the kernel reads one integer, which is a constant.
        let status = unsafe {
            libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_DETACH_FILTER, unused, 4)
        };
        assert_eq!(status, 0);
    }

    /// Sends until the client has no room left, and has acknowledged all that fitted.
    async fn fill(gateway: &mut TcpStream) {
        gateway.set_nonblocking(true).unwrap();
        while gateway.write(&[0; 4096]).is_ok() {}
        let queued = |request| {
            let mut bytes: libc::c_int = 0;
            // SAFETY: both requests write one integer.
            assert_eq!(unsafe { libc::ioctl(gateway.as_raw_fd(), request, &raw mut bytes) }, 0);
            bytes
        };
        while queued(libc::TIOCOUTQ) != queued(libc::SIOCOUTQNSD) {
            sleep(LIMIT / 5).await;
        }
    }

    async fn vanishes_within(time: Duration, gateway: &TcpStream) -> bool {
        let watch = Watch::new(gateway.as_raw_fd(), USUAL_MAX_GAP);
        timeout(time, watch.until_silent(LIMIT, LIMIT / 5)).await.is_ok()
    }

    #[tokio::test]
    async fn a_client_that_acknowledges_no_reply_has_vanished() {
        let (mut gateway, client) = connection();
        drop_all_packets_to(&client);
        gateway.write_all(b"a reply").unwrap();
        assert!(vanishes_within(Duration::from_secs(60), &gateway).await);
    }

    #[tokio::test]
    async fn a_client_that_only_reads_nothing_has_not() {
        let (mut gateway, _client) = connection();
        fill(&mut gateway).await;
        assert!(!vanishes_within(4 * LIMIT, &gateway).await);
    }

    #[tokio::test]
    async fn a_client_that_was_behind_with_its_reading_can_vanish_too() {
        let (mut gateway, client) = connection();
        fill(&mut gateway).await;
        drop_all_packets_to(&client);
        assert!(vanishes_within(Duration::from_secs(60), &gateway).await);
    }

    /// The gap after the third try is several times the limit.
    #[tokio::test]
    async fn a_client_that_is_back_before_the_next_try_has_not_vanished() {
        let (mut gateway, client) = connection();
        drop_all_packets_to(&client);
        gateway.write_all(b"a reply").unwrap();
        while Watch(gateway.as_raw_fd()).unanswered_tries(Duration::ZERO) < Some(3) {
            sleep(LIMIT / 50).await;
        }
        let_packets_through(&client);
        assert!(!vanishes_within(8 * LIMIT, &gateway).await);
    }
}
