//! A whole system inside this process, so that the fuzzer sees all of it run.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, Runtime};
use understudy_council::{Client, Config};
use understudy_gateway::Gateway;
use understudy_host::{Handler, Host, Network, NetworkError, Service, real};
use understudy_placement::{CouncilId, GatewayId, Layout, NodeId, WorkerId};
use understudy_sql::Database;
use understudy_worker::Worker;

const MEMORY_BYTES: usize = 256 << 20;
const STACK_BYTES: usize = 32 << 20;
/// Of a longer answer, the rest is read and dropped.
const KEPT_BYTES: u64 = 1 << 20;

pub static RIG: LazyLock<Rig> = LazyLock::new(Rig::start);

/// One message of each service, size and opening.
type Overheard = Arc<Mutex<BTreeMap<(Service, u32, Option<u8>), Bytes>>>;

pub struct Rig {
    runtime: Runtime,
    gateway: Gateway,
    pub directory: PathBuf,
    pub overheard: Overheard,
}

impl Rig {
    fn start() -> Rig {
        let runtime =
            Builder::new_multi_thread().worker_threads(2).thread_stack_size(STACK_BYTES).enable_all().build();
        let (runtime, overheard) = (runtime.expect("threads start"), Overheard::default());
        let directory = tempfile::tempdir().expect("there is a temporary directory").keep();
        let nodes: [NodeId; 4] =
            [CouncilId(0).into(), WorkerId(0).into(), WorkerId(1).into(), GatewayId(0).into()];
        // An address that no other process has, so that none can take these ports.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let addresses = (7400..).map(|port| format!("127.{}.{middle}.{low}:{port}", high + 1));
        let addresses = Arc::new(HashMap::from_iter(nodes.into_iter().zip(addresses)));
        let peers = real::Peers { system: std::process::id().into(), addresses, tls: None };
        let open = async |node: NodeId| -> Host {
            let path = directory.join(node.to_string());
            let mut host =
                real::open(node, &path, &peers.addresses[&node], peers.clone()).await.expect("it opens");
            host.network = Arc::new(Tap(host.network, overheard.clone()));
            host
        };
        let council =
            Config { members: 1, layout: Arc::new(Layout::even(2, 2).expect("two make a cluster")) };
        let spill_directory = directory.join("spill");
        let database = runtime.block_on(async {
            understudy_council::serve(&open(nodes[0]).await, council.clone());
            let mut settings = understudy_worker::Settings::new(council.clone());
            // So that a little work leaves segments and checkpoints.
            settings.storage = understudy_storage::Settings::tiny();
            settings.fallback.log_bytes = 32 << 10;
            let mut workers = Vec::new();
            for &node in &nodes[1..3] {
                let worker =
                    Worker::start(open(node).await, settings.clone()).await.expect("a worker starts");
                let spill_directory = spill_directory.join(node.to_string());
                let queries =
                    understudy_query::Settings { memory_bytes: MEMORY_BYTES, spill_directory, threads: 1 };
                understudy_query::serve(worker.clone(), queries);
                workers.push(worker);
            }
            while !workers.iter().all(|worker| worker.status().fallback.serving) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let all_workers_bytes = 2 * MEMORY_BYTES as u64;
            let settings =
                understudy_sql::Settings { memory_bytes: MEMORY_BYTES, spill_directory, all_workers_bytes };
            let host = open(nodes[3]).await;
            Database::start(&host, Client::new(&host, council), settings).await.expect("the gateway starts")
        });
        Rig { runtime, gateway: Gateway { database, access: None }, directory, overheard }
    }

    /// Sends everything that a client has to say, and gives the answer. Only a client that `hangs_up` need not end
    /// with a `Terminate`, and its statements are cut short.
    pub fn converse(&self, said: &[u8], hangs_up: bool) -> Vec<u8> {
        let ((ours, theirs), gateway) = (tokio::io::duplex(1 << 16), self.gateway.clone());
        let serving =
            self.runtime.spawn(async move { understudy_gateway::serve_one(theirs, &gateway).await });
        let ((mut source, mut sink), mut answer) = (tokio::io::split(ours), Vec::new());
        let say = async {
            if sink.write_all(said).await.is_ok() && hangs_up {
                _ = sink.shutdown().await;
            }
        };
        let listen = async {
            _ = (&mut source).take(KEPT_BYTES).read_to_end(&mut answer).await;
            _ = tokio::io::copy(&mut source, &mut tokio::io::sink()).await;
        };
        self.runtime.block_on(async { tokio::join!(say, listen, serving).2 }).expect("the gateway panicked");
        answer
    }
}

/// The system itself lasts as long as the process.
pub fn remove_files() {
    _ = std::fs::remove_dir_all(&RIG.directory);
}

struct Tap(Arc<dyn Network>, Overheard);

impl Network for Tap {
    fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, NetworkError>> {
        let overheard = self.1.clone();
        let note = move |message: &Bytes| {
            let sort = (service, (message.len() + 1).pow(2).ilog2(), message.first().copied());
            overheard.lock().entry(sort).or_insert_with(|| message.clone());
        };
        note(&request);
        let reply = self.0.call(to, service, request);
        Box::pin(async move { reply.await.inspect(note) })
    }

    fn serve(&self, service: Service, handler: Handler) {
        self.0.serve(service, handler);
    }
}
