//! Real sockets on a path so slow that they need their allowance. `scripts/test` runs this as root.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, unshare};
use tokio::time::timeout;
use understudy_host::Service;
use understudy_host::real::{self, Peers};
use understudy_placement::{NodeId, WorkerId};

const WORKER: NodeId = NodeId::Worker(WorkerId(0));
/// A round trip is longer than either end lets its data go unacknowledged on a quick path.
const DELAY: Duration = Duration::from_millis(1_100);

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

/// Gives this thread a network of its own, in which 10.0.0.2 is a distant mirror of 10.0.0.1.
fn enter_slow_network() {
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
            sender.send((Instant::now() + DELAY, packet[..bytes].to_vec())).unwrap();
        }
    });
    spawn(move || {
        for (due, packet) in in_flight {
            sleep(due.saturating_duration_since(Instant::now()));
            _ = sink.write(&packet);
        }
    });
}

#[tokio::test]
#[ignore = "it needs root"]
async fn a_connection_outlasts_round_trips_of_over_two_seconds() {
    enter_slow_network();
    let directory = tempfile::tempdir().unwrap();
    let addresses = Arc::new([(WORKER, "10.0.0.2:7400".to_owned())].into());
    let peers = Peers { system: 1, addresses, tls: None };
    let worker =
        real::open(WORKER, directory.path(), "10.0.0.1:7400", peers.clone()).await.unwrap();
    worker.serve(Service::Transaction, |_, ()| async {});
    let caller = real::operator(directory.path(), peers).unwrap();
    let call = || caller.call::<_, ()>(WORKER, Service::Transaction, &());

    // On a busy machine the mirror may be too late for the limit on opening a connection.
    let answered = async { while call().await.is_err() {} };
    timeout(Duration::from_secs(120), answered).await.expect("every connection broke");
    let began = Instant::now();
    call().await.unwrap();
    assert!(began.elapsed() >= 2 * DELAY);
}
