//! A whole system inside this process, so that the fuzzer sees all of it run.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, Runtime};
use understudy_council::{Client, Config};
use understudy_gateway::Gateway;
use understudy_host::{Host, real};
use understudy_placement::{CouncilId, GatewayId, Layout, NodeId, WorkerId};
use understudy_sql::Database;
use understudy_worker::Worker;

const MEMORY_BYTES: usize = 256 << 20;
const STACK_BYTES: usize = 32 << 20;
/// Of a longer answer, the rest is read and dropped.
const KEPT_BYTES: u64 = 1 << 20;

static DIRECTORY: OnceLock<PathBuf> = OnceLock::new();

/// Empties the directory. The system lasts as long as the process, and would halt it if its files
/// were removed sooner.
pub fn keep_files_in(directory: &Path) {
    _ = std::fs::remove_dir_all(directory);
    DIRECTORY.set(directory.to_owned()).expect("it is called once");
}

pub static RIG: LazyLock<Rig> = LazyLock::new(Rig::start);

pub struct Rig {
    pub runtime: Runtime,
    pub gateway: Gateway,
}

impl Rig {
    fn start() -> Rig {
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .thread_stack_size(STACK_BYTES)
            .enable_all()
            .build();
        let runtime = runtime.expect("threads start");
        let directory = DIRECTORY.get().expect("`keep_files_in` is called first");
        let nodes: [NodeId; 4] =
            [CouncilId(0).into(), WorkerId(0).into(), WorkerId(1).into(), GatewayId(0).into()];
        // An address that no other process has, so that none can take these ports.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let addresses = (7400..).map(|port| format!("127.{}.{middle}.{low}:{port}", high + 1));
        let addresses = Arc::new(HashMap::from_iter(nodes.into_iter().zip(addresses)));
        let peers = real::Peers { system: std::process::id().into(), addresses, tls: None };
        let open = async |node: NodeId| -> Host {
            let path = directory.join(node.to_string());
            real::open(node, &path, &peers.addresses[&node], peers.clone()).await.expect("it opens")
        };
        let council = Config {
            members: 1,
            layout: Arc::new(Layout::even(2, 2).expect("two make a cluster")),
        };
        let spill_directory = directory.join("spill");
        let database = runtime.block_on(async {
            understudy_council::serve(&open(nodes[0]).await, council.clone());
            let mut settings = understudy_worker::Settings::new(council.clone());
            // So that a little work reaches segments and checkpoints.
            settings.storage = understudy_storage::Settings::tiny();
            settings.fallback.log_bytes = 32 << 10;
            let mut workers = Vec::new();
            for &node in &nodes[1..3] {
                let worker = Worker::start(open(node).await, settings.clone())
                    .await
                    .expect("a worker starts");
                let spill_directory = spill_directory.join(node.to_string());
                let queries = understudy_query::Settings {
                    memory_bytes: MEMORY_BYTES,
                    spill_directory,
                    disk_reserve: 0,
                    temporary_quota: u64::MAX,
                    threads: 1,
                };
                let executor = understudy_query::Executor::new(&worker, &queries, 1);
                understudy_query::serve(worker.clone(), queries, executor);
                workers.push(worker);
            }
            while !workers.iter().all(|worker| worker.status().fallback.serving) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let all_workers_bytes = 2 * MEMORY_BYTES as u64;
            let settings = understudy_sql::Settings {
                file_locations: Default::default(),
                memory_bytes: MEMORY_BYTES,
                spill_directory,
                disk_reserve: 0,
                temporary_quota: u64::MAX,
                all_workers_bytes,
                cores_per_worker: 1.0,
                gateways: 1,
                workers_per_process: 1,
                max_connections: 10_000,
                default_variables: Vec::new(),
            };
            let host = open(nodes[3]).await;
            Database::start(&host, Client::new(&host, council), settings)
                .await
                .expect("the gateway starts")
        });
        Rig {
            runtime,
            gateway: Gateway {
                database,
                access: None,
                throttle: Default::default(),
                relay: Default::default(),
                drain: Default::default(),
            },
        }
    }

    /// Sends everything that a client has to say, and gives the answer. Only a client that
    /// `hangs_up` need not end with a `Terminate`, and its statements are cut short.
    pub fn converse(&self, said: &[u8], hangs_up: bool) -> Vec<u8> {
        let ((ours, theirs), gateway) = (tokio::io::duplex(1 << 16), self.gateway.clone());
        let serving = self
            .runtime
            .spawn(async move { understudy_gateway::serve_one(theirs, &gateway).await });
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
        self.runtime
            .block_on(async { tokio::join!(say, listen, serving).2 })
            .expect("the gateway panicked");
        answer
    }
}
