//! What nodes that share a process can rely on, and those who call them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::oneshot;
use understudy_host::real::{self, Carriers, Life, OpenError, Peers, Process};
use understudy_host::{Host, NetworkError, Service};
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
        let in_hex = |address: &String| {
            let address: std::net::SocketAddrV4 = address.parse().unwrap();
            format!("{:08X}:{:04X}", u32::from_le_bytes(address.ip().octets()), address.port())
        };
        let own = Vec::from_iter(self.peers.addresses.values().map(in_hex));
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        rows.filter(|row| own.iter().any(|it| it == row[1]) && row[3] == "01").count()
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
    residents.pop();
    let _moved = machine.start_all(1..2).await;
    assert_eq!(echo(&caller, 1, 2).await, Err(NetworkError::Broken(node(1))));
    assert_eq!(echo(&caller, 1, 3).await, Ok(3));
    assert_ne!(process_of(0), process_of(1));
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
