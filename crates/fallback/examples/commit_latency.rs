//! Times how long an entry takes to commit, on real sockets and a real disk: one cluster of four,
//! each node on a runtime of its own.
//!
//! `cargo run --release -p understudy-fallback --example commit_latency -- DIRECTORY [degraded]`
//!
//! With `degraded`, the last worker is stopped, and only the slices that it leaves with one copy
//! are written.

use std::collections::HashMap;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::runtime::{Builder, Runtime};
use understudy_council::{Client, Config};
use understudy_fallback::{Fallback, FilePath, Machine, MachineError, Role, Settings, SliceCopy};
use understudy_formats::Encoded;
use understudy_host::real::{self, Peers};
use understudy_placement::{CouncilId, Epoch, Layout, NodeId, SliceId, WorkerId};

const ENTRY_BYTES: usize = 400;
const PHASE: Duration = Duration::from_secs(2);

/// Keeps nothing, so that only replication is measured.
struct Sink;

impl Machine for Sink {
    type Context = ();
    type Entry = String;
    type Snapshot = ();

    fn new((): &(), _: SliceId) -> Sink {
        Sink
    }
    fn apply(&mut self, _: String) {}
    fn files_of_entry(_: &String) -> Vec<FilePath> {
        Vec::new()
    }
    fn files_in_use(&self) -> Vec<FilePath> {
        Vec::new()
    }
    fn snapshot(&self) {}
    fn files_of_snapshot((): &()) -> Vec<FilePath> {
        Vec::new()
    }
    fn encode((): ()) -> Encoded {
        Encoded::default()
    }
    fn restore((): &(), _: SliceId, _: Encoded) -> Result<Sink, MachineError> {
        Ok(Sink)
    }
    fn digest((): &(), (): ()) -> Result<u64, MachineError> {
        Ok(0)
    }
    fn is_intact((): &(), _: &str, _: &str) -> std::io::Result<bool> {
        Ok(true)
    }
}

type Primaries = Vec<(tokio::runtime::Handle, Arc<SliceCopy<Sink>>)>;

fn start(directory: &Path, degraded: bool) -> Result<(Vec<Runtime>, Primaries), MachineError> {
    let config = Config { members: 3, layout: Arc::new(Layout::even(4, 4)?) };
    let council = (0..config.members).map(|id| NodeId::from(CouncilId(id)));
    let nodes: Vec<_> = council.chain(config.layout.workers().map(NodeId::from)).collect();
    let free_address =
        |node: &NodeId| Ok((*node, TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string()));
    let addresses = nodes.iter().map(free_address).collect::<std::io::Result<HashMap<_, _>>>()?;
    let peers = Peers { system: 1, addresses: Arc::new(addresses), tls: None };
    let (mut runtimes, mut primaries) = (Vec::new(), Vec::new());
    for node in nodes {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        runtime.block_on(async {
            let directory = directory.join(node.to_string());
            let host = real::open(node, &directory, &peers.addresses[&node], peers.clone()).await?;
            let NodeId::Worker(worker) = node else {
                understudy_council::serve(&host, config.clone());
                return Ok(());
            };
            let (council, layout) = (Client::new(&host, config.clone()), config.layout.clone());
            let incarnation = council.register().await?;
            let settings = Settings::default();
            let fallback =
                Fallback::start(host, council, incarnation, layout, settings, Arc::new(())).await?;
            let led = fallback.copies().filter(|copy| {
                let slice = config.layout.slice(copy.slice());
                slice.primary == worker && (!degraded || slice.fallback == WorkerId(3))
            });
            primaries.extend(led.map(|copy| (runtime.handle().clone(), copy.clone())));
            Ok::<_, MachineError>(())
        })?;
        runtimes.push(runtime);
    }
    Ok((runtimes, primaries))
}

async fn write(copy: Arc<SliceCopy<Sink>>, durably: bool) -> Result<Vec<Duration>, MachineError> {
    copy.role().wait_for(|role| *role == Role::Acting).await?;
    let (began, mut waits) = (Instant::now(), Vec::new());
    while began.elapsed() < PHASE {
        let (asked, entry) = (Instant::now(), "7".repeat(ENTRY_BYTES));
        if durably {
            let ticket = copy.primary(Epoch::default())?.append(entry);
            copy.committed(ticket).await?;
        } else {
            let ticket = copy.primary(Epoch::default())?.append_lazily(entry);
            copy.received(ticket).await?;
        }
        waits.push(asked.elapsed());
    }
    Ok(waits)
}

fn main() -> Result<(), MachineError> {
    let parent =
        PathBuf::from(std::env::args().nth(1).ok_or("name a directory on the disk to measure")?);
    let directory = tempfile::tempdir_in(parent)?;
    let degraded = std::env::args().nth(2).is_some_and(|mode| mode == "degraded");
    let (mut runtimes, primaries) = start(directory.path(), degraded)?;
    if degraded {
        std::thread::sleep(PHASE);
        runtimes.pop().into_iter().for_each(Runtime::shutdown_background);
        std::thread::sleep(2 * PHASE);
    }
    println!("awaited   writers  entries/s  p50 µs  p99 µs");
    // The first phase grows the log files, and is not shown.
    let phases = [(192, true), (1, false), (1, true), (12, true), (192, true)];
    for (phase, (writers, durably)) in phases.into_iter().enumerate() {
        let writing = primaries.iter().cycle().take(writers);
        let writing = writing.map(|(runtime, copy)| runtime.spawn(write(copy.clone(), durably)));
        let mut waits = Vec::new();
        for outcome in runtimes[0].block_on(join_all(writing)) {
            waits.extend(outcome??);
        }
        waits.sort();
        let percentile = |hundredths: usize| waits[waits.len() * hundredths / 100].as_micros();
        let (awaited, rate) =
            (if durably { "committed" } else { "received" }, waits.len() as u64 / PHASE.as_secs());
        if phase > 0 {
            println!("{awaited:9} {writers:7} {rate:10} {:7} {:7}", percentile(50), percentile(99));
        }
    }
    Ok(())
}
