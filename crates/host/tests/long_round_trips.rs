//! Real sockets on a path so slow that they need their allowance. `scripts/test` runs this as root.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, unshare};
use nix::sys::socket::{SockaddrIn, getpeername, getsockopt, sockopt::TcpUserTimeout};
use tokio::time::timeout;
use understudy_host::real::{self, Peers};
use understudy_host::{Host, Service};
use understudy_placement::{NodeId, WorkerId};

const WORKER: NodeId = NodeId::Worker(WorkerId(0));
/// A round trip is longer than either end lets its data go unacknowledged on a quick path.
const DELAY: Duration = Duration::from_millis(1_100);

static IS_SLOW: AtomicBool = AtomicBool::new(false);

#[allow(unsafe_code)]
fn open_tunnel() -> File {
    let tunnel = File::options().read(true).write(true).open("/dev/net/tun").unwrap();
    // SAFETY: `ifreq` holds only integers and a pointer, and outlives the call.
    let outcome = unsafe {
        let mut request = std::mem::zeroed::<libc::ifreq>();
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
        libc::ioctl(tunnel.as_raw_fd(), libc::TUNSETIFF, &raw mut request)
    };
    assert_eq!(outcome, 0, "{}", std::io::Error::last_os_error());
    tunnel
}

/// Gives this thread a network of its own, in which 10.0.0.2 is a mirror of 10.0.0.1.
fn enter_network() {
    unshare(CloneFlags::CLONE_NEWNET).unwrap();
    let mut source = open_tunnel();
    for words in ["address add 10.0.0.1/24 dev tun0", "link set tun0 up"] {
        assert!(Command::new("ip").args(words.split(' ')).status().unwrap().success());
    }
    let (mut sink, (sender, in_flight)) = (source.try_clone().unwrap(), channel());
    spawn(move || {
        let mut packet = [0; 2_000];
        while let Ok(bytes) = source.read(&mut packet) {
            // Swapping the two addresses changes no checksum.
            packet[12..20].rotate_left(4);
            let delay = if IS_SLOW.load(Relaxed) { DELAY } else { Duration::ZERO };
            sender.send((Instant::now() + delay, packet[..bytes].to_vec())).unwrap();
        }
    });
    spawn(move || {
        for (due, packet) in in_flight {
            sleep(due.saturating_duration_since(Instant::now()));
            _ = sink.write(&packet);
        }
    });
}

/// For how long each of this process's connections lets its data go unacknowledged.
#[allow(unsafe_code)]
fn limits_of_connections() -> Vec<Duration> {
    let limit = |descriptor| {
        getpeername::<SockaddrIn>(descriptor).ok()?;
        // SAFETY: it was open just now, and if it no longer is, the one call on it merely fails.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        Some(Duration::from_millis(getsockopt(&socket, TcpUserTimeout).ok()?.into()))
    };
    (0..1_000).filter_map(limit).collect()
}

/// On a busy machine the mirror may be too late for the limit on opening a connection.
async fn call_until_answered(caller: &Host) {
    let call = || caller.call::<_, ()>(WORKER, Service::Transaction, &());
    let answered = async { while call().await.is_err() {} };
    timeout(Duration::from_secs(120), answered).await.expect("no connection could be opened");
}

#[tokio::test]
#[ignore = "it needs root"]
async fn a_connection_outlasts_round_trips_of_over_two_seconds() {
    enter_network();
    let directory = tempfile::tempdir().unwrap();
    // With a third machine there might be a detour, so a path that has failed is tested.
    let addresses = [(WORKER, "10.0.0.2:7400"), (WorkerId(1).into(), "10.0.0.3:7401")];
    let addresses = Arc::new(addresses.map(|(node, address)| (node, address.to_owned())).into());
    let peers = Peers { system: 1, addresses, tls: None };
    let worker =
        real::open(WORKER, directory.path(), "10.0.0.1:7400", peers.clone()).await.unwrap();
    worker.serve(Service::Transaction, |_, ()| async {});
    let [early, late] = [(); 2].map(|()| real::operator(directory.path(), peers.clone()).unwrap());
    call_until_answered(&early).await;

    // A path that suddenly becomes slow looks like a partition, and breaks the first connection.
    IS_SLOW.store(true, Relaxed);
    let began = Instant::now();
    tokio::join!(call_until_answered(&early), call_until_answered(&late));
    assert!(began.elapsed() >= 2 * DELAY);
    late.call::<_, ()>(WORKER, Service::Transaction, &()).await.unwrap();
    let limits = limits_of_connections();
    assert!(limits.iter().any(|limit| *limit > 4 * DELAY), "{limits:?}");
}
