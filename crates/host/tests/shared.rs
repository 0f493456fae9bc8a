//! What nodes that share a process can rely on, and those who call them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::oneshot;
use understudy_host::real::{self, AddressBook, Carriers, Life, OpenError, Peers, Process};
use understudy_host::{DOUBTFUL_AFTER, Host, NetworkError, Service};
use understudy_placement::{NodeId, WorkerId};

const WORKERS: u32 = 8;

fn node(number: u32) -> NodeId {
    WorkerId(number).into()
}

/// Each worker has an address on a host of this process's own.
struct Machine {
    peers: Peers,
    folder: TempDir,
}

/// It echoes its calls of `Transaction`, and leaves those of `Bulk` waiting.
struct Resident {
    host: Host,
    life: Life,
    seen: Arc<Mutex<Vec<(NodeId, u32)>>>,
}

impl Machine {
    fn new() -> Machine {
        static NEXT_PORT: AtomicU16 = AtomicU16::new(7400);
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let address =
            || format!("127.{}.{middle}.{low}:{}", high + 1, NEXT_PORT.fetch_add(1, Relaxed));
        let addresses = HashMap::from_iter((0..WORKERS).map(|number| (node(number), address())));
        let peers = Peers { system: 1, addresses: Arc::new(addresses), tls: None };
        Machine { peers, folder: TempDir::new().unwrap() }
    }

    fn process(&self) -> Arc<Process> {
        Arc::new(Process::start(self.peers.clone().into(), Carriers::Shared { cores: 1 }).unwrap())
    }

    async fn try_start(&self, process: &Arc<Process>, number: u32) -> Result<Resident, OpenError> {
        let (life, (sender, opened)) = (Life::new(node(number), |_, _| ()), oneshot::channel());
        let directory = self.folder.path().join(number.to_string());
        let (process, address, own) =
            (process.clone(), self.peers.addresses[&node(number)].clone(), life.clone());
        std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                if sender.send(process.open(&own, &directory, &address).await).is_ok() {
                    own.ended().await;
                }
            });
        });
        let (host, seen) = (opened.await.unwrap()?, Arc::new(Mutex::new(Vec::new())));
        let record = seen.clone();
        host.serve(Service::Transaction, move |from, number: u32| {
            record.lock().push((from, number));
            async move { number }
        });
        host.serve(Service::Bulk, |_, ()| std::future::pending::<()>());
        Ok(Resident { host, life, seen })
    }

    /// It waits for an earlier life to let go of the directory and the port.
    async fn start(&self, process: &Arc<Process>, number: u32) -> Resident {
        until(async || self.try_start(process, number).await.ok()).await
    }

    async fn start_all(&self, numbers: std::ops::Range<u32>) -> (Arc<Process>, Vec<Resident>) {
        let process = self.process();
        let residents = join_all(numbers.map(|number| self.start(&process, number))).await;
        (process, residents)
    }

    /// How many connections the workers' ports have accepted, that are open at both ends.
    fn connections(&self) -> usize {
        self.sockets().iter().filter(|(is_local, state)| *is_local && state == "01").count()
    }

    /// How many connections have lately been opened to them. The end that closes first lingers.
    fn connections_ever(&self) -> usize {
        self.sockets().iter().filter(|(is_local, state)| !is_local || state == "06").count()
    }

    /// For each socket that has a worker's address, whether that is its own, and its state.
    fn sockets(&self) -> Vec<(bool, String)> {
        let in_hex = |address: &String| {
            let address: std::net::SocketAddrV4 = address.parse().unwrap();
            format!("{:08X}:{:04X}", u32::from_le_bytes(address.ip().octets()), address.port())
        };
        let own = Vec::from_iter(self.peers.addresses.values().map(in_hex));
        let is_own = |address: &str| own.iter().any(|it| it == address);
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        // The table may list a socket twice if it changes while it is read.
        let rows = BTreeMap::from_iter(rows.map(|row| ((row[1], row[2]), row[3])));
        let rows = rows.into_iter().filter(|((local, remote), _)| is_own(local) || is_own(remote));
        rows.map(|((local, _), state)| (is_own(local), state.to_owned())).collect()
    }

    fn caller_that_expects_sharing(&self) -> Host {
        real::operator(self.folder.path(), AddressBook::new(self.peers.clone(), 8)).unwrap()
    }
}

impl Drop for Resident {
    fn drop(&mut self) {
        self.life.end();
    }
}

async fn until<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let trying = async {
        loop {
            match attempt().await {
                Some(done) => return done,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(120), trying).await.expect("it never happened")
}

fn echo(
    from: &Host,
    to: u32,
    number: u32,
) -> impl Future<Output = Result<u32, NetworkError>> + use<> {
    from.call(node(to), Service::Transaction, &number)
}

#[tokio::test]
async fn two_processes_end_up_with_one_connection_and_no_call_is_lost_or_overtaken() {
    const ROUNDS: u32 = 200;
    let machine = Machine::new();
    let ((_one, callers), (_other, callees)) =
        (machine.start_all(0..4).await, machine.start_all(4..8).await);
    let keep_calling = async |(from, to): (&Resident, u32)| {
        for round in 0..ROUNDS {
            // Nobody waits for the first of each pair.
            drop(echo(&from.host, to, 2 * round));
            assert_eq!(echo(&from.host, to, 2 * round + 1).await, Ok(2 * round + 1));
        }
    };
    let pairs = callers.iter().flat_map(|from| (4..8).map(move |to| (from, to)));
    join_all(pairs.map(keep_calling)).await;
    for (callee, from) in callees.iter().flat_map(|it| (0..4).map(move |from| (it, node(from)))) {
        let seen = callee.seen.lock();
        assert!(seen.iter().filter(|it| it.0 == from).map(|it| it.1).eq(0..2 * ROUNDS));
    }
    until(async || (machine.connections() == 1).then_some(())).await;
    let process_of = |number| callers[0].host.network.process_of(node(number)).unwrap();
    assert!((5..8).all(|number| process_of(number) == process_of(4)));
}

#[tokio::test]
async fn a_node_that_ends_looks_dead_and_its_neighbours_calls_go_on() {
    let machine = Machine::new();
    let (process, mut residents) = machine.start_all(0..2).await;
    let caller = real::operator(machine.folder.path(), machine.peers.clone()).unwrap();
    // The connections are opened at the address of the one that will end.
    let doomed = caller.call::<_, ()>(node(0), Service::Bulk, &());
    assert_eq!(echo(&caller, 0, 1).await, Ok(1));
    let (release, released) = oneshot::channel::<()>();
    let released = Mutex::new(Some(released));
    residents[1].host.serve(Service::Transaction, move |_, number: u32| {
        let released = released.lock().take().unwrap();
        async move { released.await.map_or(0, |()| number) }
    });
    let held = echo(&caller, 1, 7);

    let ended = residents.remove(0);
    ended.life.end();
    assert_eq!(doomed.await, Err(NetworkError::Broken(node(0))));
    until(async || {
        (echo(&caller, 0, 2).await == Err(NetworkError::Refused(node(0)))).then_some(())
    })
    .await;
    release.send(()).unwrap();
    assert_eq!(held.await, Ok(7));
    assert!(ended.host.disk.create("late").is_err());

    let (_other, elsewhere) = machine.start_all(2..3).await;
    drop(echo(&ended.host, 2, 3));
    let again = machine.start(&process, 0).await;
    assert_eq!(echo(&again.host, 2, 4).await, Ok(4));
    assert_eq!(*elsewhere[0].seen.lock(), [(node(0), 4)], "only the new life is heard");
    assert_eq!(echo(&caller, 0, 5).await, Ok(5));
}

#[tokio::test]
async fn a_node_is_found_in_whichever_process_it_returns() {
    let machine = Machine::new();
    let (_process, mut residents) = machine.start_all(0..2).await;
    let caller = real::operator(machine.folder.path(), machine.peers.clone()).unwrap();
    assert_eq!(echo(&caller, 0, 1).await, Ok(1));
    let process_of = |number| caller.network.process_of(node(number)).unwrap();
    assert_eq!(process_of(0), process_of(1));
    assert_eq!(caller.network.replies_from_process_of(node(1)), 1);
    residents.pop();
    let _moved = machine.start_all(1..2).await;
    assert_eq!(echo(&caller, 1, 2).await, Err(NetworkError::Broken(node(1))));
    assert_eq!(echo(&caller, 1, 3).await, Ok(3));
    assert_ne!(process_of(0), process_of(1));
    let replies = caller.network.replies_from_process_of(node(0));
    assert_eq!(echo(&caller, 1, 4).await, Ok(4));
    assert_eq!(caller.network.replies_from_process_of(node(0)), replies);
}

#[tokio::test]
async fn a_hung_disk_holds_up_no_neighbour_and_keeps_its_directory_locked() {
    let machine = Machine::new();
    let (process, residents) = machine.start_all(0..2).await;
    let caller = real::operator(machine.folder.path(), machine.peers.clone()).unwrap();
    let (release, released) = std::sync::mpsc::channel::<()>();
    let (disk, released) = (residents[0].host.disk.clone(), Mutex::new(released));
    // This runs on the process's only thread for queries.
    residents[0].host.serve(Service::Lookup, move |_, ()| {
        disk.timed(&mut || released.lock().recv().map_err(std::io::Error::other)).unwrap();
        async {}
    });
    residents[1].host.serve(Service::Lookup, |_, ()| async {});
    assert_eq!(caller.call(node(1), Service::Lookup, &()).await, Ok(()));
    let _hung = caller.call::<_, ()>(node(0), Service::Lookup, &());
    until(async || (!residents[0].host.disk.longest_wait().is_zero()).then_some(())).await;
    assert_eq!(caller.call(node(1), Service::Lookup, &()).await, Ok(()));

    residents[0].life.end();
    until(async || {
        (echo(&caller, 0, 1).await == Err(NetworkError::Refused(node(0)))).then_some(())
    })
    .await;
    let refusal = machine.try_start(&process, 0).await.err();
    assert!(matches!(refusal, Some(OpenError::DirectoryInUse(_))));
    release.send(()).unwrap();
    machine.start(&process, 0).await;
}

#[tokio::test]
async fn neighbours_share_a_watch_and_it_outlives_the_one_that_began_it() {
    let machine = Machine::new();
    let (_process, residents) = machine.start_all(0..2).await;
    let finds_silent = async |watcher: &Resident, silence: Duration| {
        until(async || (watcher.host.silence_of(node(7)) > silence).then_some(())).await
    };
    finds_silent(&residents[0], Duration::ZERO).await;
    let found = residents[1].host.silence_of(node(7));
    assert!(!found.is_zero(), "a watch of its own would have only just begun");
    residents[0].life.end();
    finds_silent(&residents[1], found + Duration::from_secs(1)).await;
}

/// The clock of this runtime stands still for as long as the result is kept.
fn stop_the_clock() -> std::sync::mpsc::Sender<()> {
    let (holder, held) = std::sync::mpsc::channel::<()>();
    tokio::time::pause();
    tokio::task::spawn_blocking(move || held.recv());
    holder
}

#[tokio::test]
async fn a_cold_caller_opens_one_connection_to_each_process_and_its_calls_keep_their_order() {
    let machine = Machine::new();
    let processes = [machine.start_all(0..5).await, machine.start_all(5..8).await];
    let (caller, _stopped) = (machine.caller_that_expects_sharing(), stop_the_clock());
    for (to, number) in (0..WORKERS).flat_map(|to| [(to, 0), (to, 1)]) {
        drop(echo(&caller, to, number));
    }
    assert_eq!(join_all((0..WORKERS).map(|to| echo(&caller, to, 2))).await, vec![Ok(2); 8]);
    for resident in processes.iter().flat_map(|(_, residents)| residents) {
        assert!(resident.seen.lock().iter().map(|it| it.1).eq(0..3));
    }
    assert!(machine.connections_ever() <= 2, "{:?}", machine.sockets());
}

#[tokio::test]
async fn a_scout_that_is_refused_or_never_answered_stops_no_other_call() {
    let machine = Machine::new();
    let _running = machine.start_all(2..4).await;
    let _paused = std::net::TcpListener::bind(&machine.peers.addresses[&node(1)]).unwrap();
    let caller = machine.caller_that_expects_sharing();
    let answers = join_all([0, 2, 4].map(|to| echo(&caller, to, 7))).await;
    let refused = |number| Err(NetworkError::Refused(node(number)));
    assert_eq!(answers, [refused(0), Ok(7), refused(4)]);

    let caller = machine.caller_that_expects_sharing();
    let _unanswered = echo(&caller, 1, 7);
    assert_eq!(echo(&caller, 3, 7).await, Ok(7));
}

#[tokio::test]
async fn a_late_process_gets_one_ping_however_many_of_its_nodes_are_watched() {
    let machine = Machine::new();
    let (_process, residents) = machine.start_all(0..WORKERS).await;
    let pings = Arc::new(AtomicUsize::new(0));
    for (resident, service) in
        residents.iter().flat_map(|it| [(it, Service::Ping), (it, Service::RollCall)])
    {
        let pings = pings.clone();
        resident.host.serve(service, move |_, ()| {
            pings.fetch_add(1, Relaxed);
            std::future::pending::<()>()
        });
    }
    let caller = machine.caller_that_expects_sharing();
    assert_eq!(echo(&caller, 0, 1).await, Ok(1));
    let _stopped = stop_the_clock();
    // After a second of silence, the caller would also check its own network.
    for _ in 0..9 {
        (0..WORKERS).for_each(|number| _ = caller.silence_of(node(number)));
        while pings.load(Relaxed) == 0 {
            tokio::task::yield_now().await;
        }
        tokio::time::advance(Duration::from_millis(101)).await;
    }
    assert!((0..WORKERS).all(|number| caller.silence_of(node(number)) >= DOUBTFUL_AFTER));
    // This is answered after all that has been sent on its connection.
    residents[0].host.answer_pings();
    caller.call::<_, ()>(node(0), Service::Ping, &()).await.unwrap();
    assert_eq!(pings.load(Relaxed), 1);
}

#[tokio::test]
async fn one_ping_of_a_process_tells_each_nodes_own_state() {
    let machine = Machine::new();
    let (_process, residents) = machine.start_all(0..5).await;
    for (number, resident) in (0_u8..3).zip(&residents) {
        resident.host.serve(Service::Ping, move |_, ()| async move { number });
    }
    residents[3].host.network.serve(Service::Ping, Arc::new(|_, _| Box::pin(async { None })));
    let caller = machine.caller_that_expects_sharing();
    assert_eq!(echo(&caller, 0, 1).await, Ok(1));
    let ping = async |number| {
        let pong = caller.network.ping(node(number), Duration::ZERO).await;
        pong.map(|it| (it.reply[0], it.nodes))
    };
    let (hangs, starts) = (NetworkError::Garbled(node(3)), NetworkError::Starting(node(4)));
    let pongs = join_all((0..5).map(ping)).await;
    assert_eq!(pongs, [Ok((0, 4)), Ok((1, 4)), Ok((2, 4)), Err(hangs), Err(starts)]);

    // It is the one to which the roll call is sent.
    residents[0].life.end();
    until(async || {
        let pongs = join_all((0..3).map(ping)).await;
        assert_eq!(pongs[1..], [Ok((1, 3)), Ok((2, 3))]);
        (pongs[0].as_ref().unwrap_err() == &NetworkError::Refused(node(0))).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_large_write_that_waits_for_its_disk_holds_up_no_neighbours() {
    let machine = Machine::new();
    let (_process, residents) = machine.start_all(0..2).await;
    let ((release, released), (begin, begun)) =
        (std::sync::mpsc::channel::<()>(), oneshot::channel());
    // Steps take turns only while short requests are arriving.
    let step = |resident: &Resident, work: Box<dyn FnOnce() + Send>| {
        let host = resident.host.clone();
        host.note_short_request();
        tokio::spawn(async move { host.compute_in_bulk(work).await })
    };
    let hung = step(&residents[0], Box::new(move || _ = (begin.send(()), released.recv())));
    begun.await.unwrap();
    let other = step(&residents[1], Box::new(|| ()));
    until(async || other.is_finished().then_some(())).await;
    assert!(!hung.is_finished());
    release.send(()).unwrap();
}

#[tokio::test]
async fn a_node_that_has_been_moved_cannot_pass_for_its_successor() {
    let machine = Machine::new();
    let books = [(); 2].map(|()| AddressBook::from(machine.peers.clone()));
    let [old, other] =
        books.clone().map(|book| Process::start(book, Carriers::Shared { cores: 1 }));
    let (old, other) = (Arc::new(old.unwrap()), Arc::new(other.unwrap()));
    let (moved, neighbour) = (machine.start(&old, 0).await, machine.start(&old, 1).await);
    let callee = machine.start(&other, 2).await;
    // A neighbour has heard of the move, and has told the whole process.
    let mut peers = machine.peers.clone();
    let elsewhere = Machine::new().peers.addresses[&node(0)].clone();
    Arc::make_mut(&mut peers.addresses).insert(node(0), elsewhere);
    books.iter().for_each(|book| book.replace(peers.clone()));
    assert_eq!(echo(&neighbour.host, 2, 1).await, Ok(1));
    for _ in 0..2 {
        assert_eq!(echo(&moved.host, 2, 2).await, Err(NetworkError::Broken(node(2))));
    }
    assert_eq!(*callee.seen.lock(), [(node(1), 1)]);
}

#[tokio::test]
async fn a_reply_that_waits_for_company_still_comes_if_there_is_none() {
    let machine = Machine::new();
    let (_process, residents) = machine.start_all(0..3).await;
    let caller = machine.caller_that_expects_sharing();
    residents[2].host.serve(Service::Transaction, |_, _: u32| std::future::pending::<u32>());
    assert_eq!(join_all([0, 1].map(|to| echo(&caller, to, 0))).await, [Ok(0), Ok(0)]);
    for (round, patience) in (1..).zip([0, 0, 1, 20, 500].map(Duration::from_millis)) {
        let mut calls = Vec::new();
        let mut call_all = || calls.extend((0..3).map(|to| echo(&caller, to, round)));
        caller.network.gather_unhurried(patience, &mut call_all);
        let _never_answered = calls.pop();
        assert_eq!(join_all(calls).await, [Ok(round), Ok(round)]);
    }
    // An unhurried call is not overtaken by the one that takes it along.
    caller.network.gather_unhurried(Duration::from_secs(3600), &mut || drop(echo(&caller, 0, 6)));
    assert_eq!(echo(&caller, 0, 7).await, Ok(7));
    assert!(residents[0].seen.lock().iter().map(|it| it.1).eq(0..8));
}
