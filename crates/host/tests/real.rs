//! The real host's promises to the code above it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use understudy_host::real::{self, AddressBook, OpenError, Peers};
use understudy_host::{Host, NetworkError, Service, SystemId, Unanswered};
use understudy_placement::{NodeId, WorkerId};

const WORKER: NodeId = NodeId::Worker(WorkerId(0));

fn peers(system: u64, address: &str) -> Peers {
    Peers { system, addresses: Arc::new([(WORKER, address.to_owned())].into()), tls: None }
}

/// On a host of this process's own, so that nothing can take the port before it is used.
fn free_address() -> String {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(7400);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    format!("127.{}.{middle}.{low}:{}", high + 1, NEXT_PORT.fetch_add(1, Relaxed))
}

#[tokio::test]
async fn calls_arrive_in_order_and_strangers_are_turned_away() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address());
    let caller = real::operator(directory.path(), peers(1, &address)).unwrap();
    let echo = |body: &String| caller.call::<_, String>(WORKER, Service::Admin, body);
    assert_eq!(echo(&String::new()).await, Err(NetworkError::Refused(WORKER)));

    let worker = real::open(WORKER, directory.path(), &address, peers(1, &address)).await.unwrap();
    assert_eq!(echo(&String::new()).await, Err(NetworkError::Starting(WORKER)));
    let seen = Arc::new(Mutex::new(Vec::new()));
    let record = seen.clone();
    worker.serve(Service::Admin, move |_, body: String| {
        record.lock().push(body.clone());
        async { body }
    });

    let mut garbage = tokio::net::TcpStream::connect(&address).await.unwrap();
    garbage.write_all(b"GET / HTTP/1.1\r\nHost: a stranger\r\n\r\n").await.unwrap();
    assert_eq!(garbage.read(&mut [0]).await.unwrap_or(0), 0);
    let stranger = real::operator(directory.path(), peers(2, &address)).unwrap();
    assert_eq!(
        stranger.call::<_, String>(WORKER, Service::Admin, &"").await,
        Err(NetworkError::Broken(WORKER))
    );

    let bodies: Vec<String> = (0..22).map(|power| "x".repeat(1 << (power * 7 % 22))).collect();
    let replies = futures::future::try_join_all(bodies.iter().map(echo)).await.unwrap();
    assert!(replies == bodies && *seen.lock() == bodies);
}

#[tokio::test]
async fn a_message_that_fits_no_frame_has_an_error_of_its_own() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address());
    let worker = real::open(WORKER, directory.path(), &address, peers(1, &address)).await.unwrap();
    // Pages that are never touched take no memory.
    let huge = || bytes::Bytes::from(vec![0; (1 << 30) + 1]);
    worker
        .network
        .serve(Service::Admin, Arc::new(move |_, _| Box::pin(async move { Some(huge()) })));
    for request in [huge(), bytes::Bytes::new()] {
        let reply = worker.network.call(WORKER, Service::Admin, request).await;
        assert_eq!(reply.err(), Some(NetworkError::TooLarge(WORKER)));
    }
}

#[tokio::test]
async fn heartbeats_go_on_while_a_workers_tasks_cannot_run() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address());
    let worker = real::open(WORKER, directory.path(), &address, peers(1, &address)).await.unwrap();
    worker.serve(Service::Ping, |_, ()| async {});
    worker.call::<_, ()>(WORKER, Service::Ping, &()).await.unwrap();

    let ((sender, answers), caller) = (std::sync::mpsc::channel(), worker.clone());
    worker.spawn_heartbeats(async move {
        _ = sender.send(caller.call::<_, ()>(WORKER, Service::Ping, &()).await)
    });
    // This blocks the only thread of the worker's runtime.
    assert_eq!(answers.recv_timeout(std::time::Duration::from_secs(60)), Ok(Ok(())));
}

#[tokio::test]
async fn a_backlog_of_large_calls_outlasts_a_node_that_is_too_busy_to_read() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address());
    let worker = real::open(WORKER, directory.path(), &address, peers(1, &address)).await.unwrap();
    worker.serve(Service::Transaction, |_, body: String| async move {
        if body.is_empty() {
            // This blocks the thread that reads the connection, for longer than TCP's usual limit.
            std::thread::sleep(Duration::from_secs(4));
        }
        body.len()
    });
    let calling = move || {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (caller, sizes) = (caller(peers(1, &address)), [0, 32 << 20, 32 << 20]);
            let call = |size| caller.call(WORKER, Service::Transaction, &"x".repeat(size));
            assert_eq!(futures::future::join_all(sizes.map(call)).await, sizes.map(Ok));
        });
    };
    tokio::task::spawn_blocking(calling).await.unwrap();
}

#[tokio::test]
async fn a_node_is_known_to_be_calling_until_its_connections_close() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address());
    let worker = real::open(WORKER, directory.path(), &address, peers(1, &address)).await.unwrap();
    worker.answer_pings();
    let is_called = || worker.network.is_called_by(NodeId::Operator);
    let caller = caller(peers(1, &address));
    assert!(!is_called());
    caller.round_trip(WORKER, NEVER).await.unwrap();
    assert!(is_called());

    drop(caller);
    let closed = async {
        while is_called() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(NEVER, closed).await.unwrap();
}

#[tokio::test]
async fn a_directory_and_a_port_have_one_owner() {
    let (directory, other, address) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), free_address());
    let _first = real::open(WORKER, directory.path(), &address, peers(1, &address)).await.unwrap();
    let second = real::open(WORKER, directory.path(), &free_address(), peers(1, &address)).await;
    assert!(matches!(second, Err(OpenError::DirectoryInUse(_))));
    let third = real::open(WORKER, other.path(), &address, peers(1, &address)).await;
    assert!(matches!(third, Err(OpenError::Listen { .. })));
}

#[tokio::test]
async fn a_node_that_cannot_be_reached_is_called_through_another_machine() {
    let (address, relay_address) = (free_address(), free_address());
    let peers = |worker: &str| {
        let addresses = [(WORKER, worker.to_owned()), (RELAY, relay_address.clone())];
        Peers { system: 1, addresses: Arc::new(addresses.into()), tls: None }
    };
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let worker =
        real::open(WORKER, directories[0].path(), &address, peers(&address)).await.unwrap();
    worker.serve(Service::Admin, |from, ()| async move { from });
    let _relay =
        real::open(RELAY, directories[1].path(), &relay_address, peers(&address)).await.unwrap();

    // TCP can never reach a multicast address.
    let caller = real::operator(directories[0].path(), peers("224.0.0.1:7400")).unwrap();
    assert_eq!(caller.call(WORKER, Service::Admin, &()).await, Ok(NodeId::Operator));
}

#[tokio::test]
async fn another_format_is_refused_by_name_on_disk_and_on_the_wire() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address());
    std::fs::create_dir(directory.path().join("format-999")).unwrap();
    let open = || real::open(WORKER, directory.path(), &address, peers(1, &address));
    assert!(open().await.err().unwrap().to_string().contains("written in format 999"));
    std::fs::remove_dir(directory.path().join("format-999")).unwrap();
    let _worker = open().await.unwrap();

    let version = 999_u32.to_le_bytes();
    let greeting =
        [&8_u32.to_le_bytes()[..], &[0; 9], &version, &crc32fast::hash(&version).to_le_bytes()];
    let (mut socket, mut answer) =
        (tokio::net::TcpStream::connect(&address).await.unwrap(), Vec::new());
    socket.write_all(&greeting.concat()).await.unwrap();
    socket.read_to_end(&mut answer).await.unwrap();
    assert!(String::from_utf8_lossy(&answer).contains("written in format 999"));
}

/// Raising the mark has two steps, so a crash leaves one of three states.
#[tokio::test]
async fn an_upgrade_that_stopped_at_any_step_is_finished_and_leaves_only_the_new_mark() {
    let new = format!("format-{}", understudy_formats::Format::CURRENT);
    for marks in [&["format-8"][..], &["format-8", &new], &[&new]] {
        let (directory, address) = (tempfile::tempdir().unwrap(), free_address());
        marks.iter().for_each(|mark| std::fs::create_dir(directory.path().join(mark)).unwrap());
        assert_eq!(real::awaits_upgrade(directory.path()), marks == ["format-8"]);
        let host = real::open(WORKER, directory.path(), &address, peers(1, &address)).await;
        assert_eq!(real::awaits_upgrade(directory.path()), marks == ["format-8"]);
        let disk = host.unwrap().disk.clone();
        disk.create("written").unwrap();
        assert_eq!(disk.list("").unwrap(), [new.as_str(), "written"]);
    }
}

#[tokio::test]
async fn neither_a_node_of_this_release_nor_one_that_is_down_is_taken_for_another_release() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address());
    assert_eq!(real::refusal_as_other_release(&peers(1, &address), WORKER).await, None);
    let _worker = real::open(WORKER, directory.path(), &address, peers(1, &address)).await.unwrap();
    for system in [1, 2] {
        assert_eq!(real::refusal_as_other_release(&peers(system, &address), WORKER).await, None);
    }
}

#[tokio::test]
async fn a_node_that_has_been_replaced_is_no_longer_heard() {
    const MOVER: NodeId = NodeId::Worker(WorkerId(1));
    let [address, old, new] = [(); 3].map(|()| free_address());
    let peers = |mover: &str| {
        let addresses = [(WORKER, address.clone()), (MOVER, mover.to_owned())];
        Peers { system: 1, addresses: Arc::new(addresses.into()), tls: None }
    };
    let (directories, book) =
        ([(); 3].map(|()| tempfile::tempdir().unwrap()), AddressBook::from(peers(&old)));
    let worker = real::open(WORKER, directories[0].path(), &address, book.clone()).await.unwrap();
    worker.serve(Service::Admin, |_, ()| async {});
    let before = real::open(MOVER, directories[1].path(), &old, peers(&old)).await.unwrap();
    let after = real::open(MOVER, directories[2].path(), &new, peers(&new)).await.unwrap();
    let is_heard =
        async |host: &Host| host.call::<_, ()>(WORKER, Service::Admin, &()).await.is_ok();
    assert!(is_heard(&before).await && !is_heard(&after).await);
    book.replace(peers(&new));
    assert!(is_heard(&after).await && !is_heard(&before).await);
}

#[tokio::test]
async fn the_first_call_after_a_move_goes_to_the_new_address() {
    let (directory, [old, new]) = (tempfile::tempdir().unwrap(), [(); 2].map(|()| free_address()));
    let _silent = TcpListener::bind(&old).await.unwrap();
    let worker = real::open(WORKER, directory.path(), &new, peers(1, &new)).await.unwrap();
    worker.serve(Service::Admin, |_, ()| async {});
    let book = AddressBook::from(peers(1, &old));
    let caller = real::operator(directory.path(), book.clone()).unwrap();
    let call = || caller.call::<_, ()>(WORKER, Service::Admin, &());
    assert!(timeout(Duration::from_millis(50), call()).await.is_err());
    book.replace(peers(1, &new));
    assert_eq!(call().await, Ok(()));
}

#[tokio::test]
async fn a_node_of_another_system_of_the_same_name_is_no_longer_heard() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address());
    let worker = real::open(WORKER, directory.path(), &address, peers(1, &address)).await.unwrap();
    worker.serve(Service::Replication, |_, ()| async {});
    let [ours, theirs] =
        [(); 2].map(|()| real::operator(directory.path(), peers(1, &address)).unwrap());
    let is_heard =
        async |host: &Host| host.call::<_, ()>(WORKER, Service::Replication, &()).await.is_ok();
    assert!(is_heard(&theirs).await);
    ours.network.join(SystemId(7));
    theirs.network.join(SystemId(8));
    assert!(is_heard(&theirs).await);
    worker.network.join(SystemId(7));
    assert!(is_heard(&ours).await && !is_heard(&theirs).await && !is_heard(&theirs).await);
}

/// A worker, and a relay that can always reach it. Callers may be given other addresses for both.
struct Detour {
    worker: String,
    relay: String,
    _running: [(Host, tempfile::TempDir); 2],
}

const RELAY: NodeId = NodeId::Worker(WorkerId(1));
const NEVER: Duration = Duration::from_secs(60);

fn with_relay(worker: &str, relay: &str) -> Peers {
    let addresses = [(WORKER, worker.to_owned()), (RELAY, relay.to_owned())];
    Peers { system: 1, addresses: Arc::new(addresses.into()), tls: None }
}

fn free_address_on_another_machine() -> String {
    let address = free_address();
    let (second, rest) = address["127.".len()..].split_once('.').unwrap();
    format!("127.{}.{rest}", second.parse::<u8>().unwrap() + 128)
}

impl Detour {
    async fn start() -> Detour {
        let (worker, relay) = (free_address(), free_address());
        let open = async |node, address: &str| {
            let directory = tempfile::tempdir().unwrap();
            let host = real::open(node, directory.path(), address, with_relay(&worker, &relay));
            let host = host.await.unwrap();
            host.answer_pings();
            host.serve(Service::Admin, |_, ()| async {});
            (host, directory)
        };
        let _running = [open(WORKER, &worker).await, open(RELAY, &relay).await];
        Detour { worker, relay, _running }
    }
}

fn caller(peers: Peers) -> Host {
    real::operator(&std::env::temp_dir(), peers).unwrap()
}

/// Passes bytes from `address` on to `to`. A connection stands still from the first time that more
/// than `most_bytes` come at once.
async fn bottleneck(address: &str, to: &str, most_bytes: Arc<AtomicUsize>) {
    let (listener, to) = (TcpListener::bind(address).await.unwrap(), to.to_owned());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (mut far, most_bytes) =
                (TcpStream::connect(&to).await.unwrap(), most_bytes.clone());
            tokio::spawn(async move {
                let ((mut requests, mut back), (mut replies, mut on)) = (near.split(), far.split());
                let forward = async {
                    let mut bytes = vec![0; 1 << 16];
                    while let Ok(count @ 1..) = requests.read(&mut bytes).await {
                        if count > most_bytes.load(Relaxed) {
                            std::future::pending::<()>().await;
                        }
                        _ = on.write_all(&bytes[..count]).await;
                    }
                };
                _ = tokio::join!(forward, tokio::io::copy(&mut replies, &mut back));
            });
        }
    });
}

#[tokio::test]
async fn a_node_that_refuses_only_this_machine_is_called_through_another() {
    let detour = Detour::start().await;
    let caller = caller(with_relay(&free_address_on_another_machine(), &detour.relay));
    // A relay that is slow to answer is not waited for, and is asked again later.
    let answered =
        async { while caller.call::<_, ()>(WORKER, Service::Admin, &()).await.is_err() {} };
    timeout(NEVER, answered).await.unwrap();
}

#[tokio::test]
async fn a_large_machine_that_is_cut_off_too_does_not_hide_the_one_that_is_not() {
    let detour = Detour::start().await;
    let mut peers = with_relay("224.0.0.1:7400", &detour.relay);
    let cut_off = (10..1_000).map(|n| (NodeId::Worker(WorkerId(n)), format!("224.0.0.2:{n}")));
    Arc::make_mut(&mut peers.addresses).extend(cut_off);
    assert_eq!(caller(peers).call(WORKER, Service::Admin, &()).await, Ok(()));
}

#[tokio::test]
async fn a_call_does_not_wait_for_a_proxy_that_has_stopped() {
    let (detour, relay) = (Detour::start().await, free_address());
    let most_bytes = Arc::new(AtomicUsize::new(usize::MAX));
    bottleneck(&relay, &detour.relay, most_bytes.clone()).await;
    let caller = caller(with_relay("224.0.0.1:7400", &relay));
    while caller.call::<_, ()>(WORKER, Service::Admin, &()).await.is_err() {}

    most_bytes.store(0, Relaxed);
    let answer = timeout(NEVER, caller.call::<_, ()>(WORKER, Service::Admin, &())).await;
    assert_eq!(answer, Ok(Err(NetworkError::Broken(WORKER))));
}

#[tokio::test]
async fn a_write_does_not_wait_on_the_direct_way_once_another_call_has_gone_round() {
    let (detour, worker) = (Detour::start().await, free_address_on_another_machine());
    let listener = TcpListener::bind(&worker).await.unwrap();
    let caller = caller(with_relay(&worker, &detour.relay));
    let write = caller.call::<_, ()>(WORKER, Service::Council, &());
    let (mut silent, _) = listener.accept().await.unwrap();
    silent.read_u8().await.unwrap();

    drop(listener);
    while caller.call::<_, ()>(WORKER, Service::Admin, &()).await.is_err() {}
    assert_eq!(timeout(NEVER, write).await, Ok(Err(NetworkError::Broken(WORKER))));
}

#[tokio::test]
async fn a_proxy_that_has_failed_is_no_longer_preferred() {
    let detour = Detour::start().await;
    let (bad, good, other) = (free_address(), free_address(), NodeId::Worker(WorkerId(9)));
    let mut peers = with_relay("224.0.0.1:7400", &bad);
    Arc::make_mut(&mut peers.addresses).insert(other, good.clone());
    let (caller, directory) = (caller(peers), tempfile::tempdir().unwrap());
    bottleneck(&bad, &detour.relay, Arc::new(AtomicUsize::new(1_400))).await;
    while caller.call::<_, ()>(WORKER, Service::Admin, &()).await.is_err() {}

    let peers = with_relay(&detour.worker, &detour.relay);
    let proxy = real::open(other, directory.path(), &good, peers).await.unwrap();
    proxy.answer_pings();
    let large = || caller.network.call(WORKER, Service::Admin, vec![0; 1 << 15].into());
    let answered = async { while large().await == Err(NetworkError::Broken(WORKER)) {} };
    timeout(NEVER, answered).await.unwrap();
}

#[tokio::test]
async fn a_node_that_gets_only_small_packets_answers_no_ping() {
    let (detour, worker) = (Detour::start().await, free_address());
    let most_bytes = Arc::new(AtomicUsize::new(usize::MAX));
    bottleneck(&worker, &detour.worker, most_bytes.clone()).await;
    let caller = caller(peers(1, &worker));
    caller.round_trip(WORKER, NEVER).await.unwrap();

    most_bytes.store(1_400, Relaxed);
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(caller.round_trip(WORKER, Duration::from_secs(1)).await, Err(Unanswered::Silent));
}

/// Takes every connection and all its bytes, and never answers, like a paused node's kernel. Gives
/// the counts of both.
async fn sink(address: &str) -> Arc<[AtomicUsize; 2]> {
    let (listener, counts) = (TcpListener::bind(address).await.unwrap(), Arc::default());
    let counted: Arc<[AtomicUsize; 2]> = Arc::clone(&counts);
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            counted[0].fetch_add(1, Relaxed);
            let counted = counted.clone();
            tokio::spawn(async move {
                while let Ok(bytes @ 1..) = socket.read(&mut [0; 1 << 12]).await {
                    counted[1].fetch_add(bytes, Relaxed);
                }
            });
        }
    });
    counts
}

#[tokio::test]
async fn a_node_that_has_not_echoed_a_full_packet_gets_no_other() {
    let address = free_address();
    let (counts, caller) = (sink(&address).await, caller(peers(1, &address)));
    while counts[1].load(Relaxed) < 9_000 {
        _ = caller.round_trip(WORKER, Duration::from_millis(100)).await;
    }
    for _ in 0..10 {
        _ = caller.round_trip(WORKER, Duration::from_millis(100)).await;
    }
    assert!(counts[1].load(Relaxed) < 18_000, "{counts:?}");
}

#[tokio::test]
async fn the_nodes_of_a_machine_that_cannot_be_reached_share_one_search_for_a_proxy() {
    let (proxy, nodes) = (free_address(), (0..64).map(|n| NodeId::Worker(WorkerId(n))));
    let (counts, mut peers) = (sink(&proxy).await, with_relay("224.0.0.1:7400", &proxy));
    let cut_off = Vec::from_iter(nodes.skip(10).zip(7401..));
    let addresses = cut_off.iter().map(|(node, port)| (*node, format!("224.0.0.1:{port}")));
    Arc::make_mut(&mut peers.addresses).extend(addresses);
    let caller = caller(peers);
    let calls = cut_off.iter().map(|(node, _)| caller.call::<_, ()>(*node, Service::Admin, &()));
    assert!(futures::future::join_all(calls).await.iter().all(Result::is_err));
    // A second may begin just as the first gives up.
    assert!((1..=2).contains(&counts[0].load(Relaxed)), "{counts:?}");
}

#[tokio::test]
async fn one_of_thousands_of_workers_goes_through_a_proxy_at_its_second_attempt() {
    const CALLER: NodeId = NodeId::Worker(WorkerId(2));
    let (address, relay, own) = (free_address(), free_address(), free_address_on_another_machine());
    let peers = |worker: &str| {
        let mut peers = with_relay(worker, &relay);
        Arc::make_mut(&mut peers.addresses).insert(CALLER, own.clone());
        peers
    };
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let worker =
        real::open(WORKER, directories[0].path(), &address, peers(&address)).await.unwrap();
    worker.serve(Service::Admin, |_, ()| async {});
    let relay = real::open(RELAY, directories[1].path(), &relay, peers(&address)).await.unwrap();
    relay.answer_pings();

    let mut crowded = peers("224.0.0.1:7400");
    let crowd = (3..3_200).map(|n| (NodeId::Worker(WorkerId(n)), format!("224.0.0.1:{n}")));
    Arc::make_mut(&mut crowded.addresses).extend(crowd);
    let caller = real::open(CALLER, directories[2].path(), &own, crowded).await.unwrap();
    for expected in [Err(NetworkError::Broken(WORKER)), Ok(())] {
        assert_eq!(caller.call::<_, ()>(WORKER, Service::Admin, &()).await, expected);
    }
}

#[test]
#[allow(unsafe_code)]
fn a_thread_that_cannot_rise_to_its_niceness_still_gets_its_policy() {
    const NOBODY: libc::uid_t = 65534;
    // SAFETY: none takes a pointer, and each applies only to the calling thread. The first fails
    // only for a user who has no privileges to give up.
    let policies = std::thread::spawn(|| unsafe {
        libc::syscall(libc::SYS_setresuid, NOBODY, NOBODY, NOBODY);
        libc::setpriority(libc::PRIO_PROCESS, 0, 19);
        [real::Priority::Long, real::Priority::Quick].map(|priority| {
            priority.adopt();
            libc::sched_getscheduler(0)
        })
    });
    assert_eq!(policies.join().unwrap(), [libc::SCHED_BATCH, libc::SCHED_OTHER]);
}
