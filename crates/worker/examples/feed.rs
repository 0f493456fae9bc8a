//! Times baskets, and reads among them, with no SQL: real sockets and real fsync, all nodes in one
//! process.
//!
//! `cargo run --release -p understudy-worker --example feed -- [baskets a second] [gateways]
//! [workers]`

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand_distr::Zipf;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep, sleep_until};
use understudy_council::{Client, Config};
use understudy_host::Host;
use understudy_host::real::{self, Peers};
use understudy_placement::{CouncilId, GatewayId, Layout, NodeId, WorkerId};
use understudy_rows::{Column, ColumnId, ColumnType, Filter, Key, TableId, TableShape, Value};
use understudy_transaction::{Coordinator, Result};
use understudy_worker::{Settings, Worker};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FIRST_PORT: u16 = 27_300;
const SECONDS: u32 = 8;
const STORES: f64 = 1_000.0;
const PRODUCTS: f64 = 20_000.0;
const LINES: i64 = 10;
const READS_A_SECOND: u32 = 50;

/// Two key columns and a number, distributed by as many of the key columns as given.
fn table(id: u64, distributed_by: usize) -> Arc<TableShape> {
    let column =
        |id| Column { id: ColumnId(id), column_type: ColumnType::Int64, missing: Value::Null };
    let (columns, distribution) = ((0..3).map(column).collect(), (0..distributed_by).collect());
    Arc::new(TableShape {
        id: TableId(id),
        columns,
        key: vec![0, 1],
        distribution,
        spread: None,
        as_of: None,
        order: vec![0, 1],
    })
}

fn zipf(count: f64) -> i64 {
    rand::rng().sample(Zipf::new(count, 1.0).expect("a valid distribution")) as i64
}

async fn basket(coordinator: Coordinator, receipt: i64) -> Result<()> {
    let store = zipf(STORES);
    let products: BTreeSet<_> = (0..LINES).map(|_| zipf(PRODUCTS)).collect();
    let lines: Vec<_> = (0..LINES).map(|line| [receipt, line]).collect();
    let stock: Vec<_> = products.into_iter().map(|product| [store, product]).collect();
    let mut transaction = coordinator.begin();
    for (table, keys) in [(table(1, 1), lines), (table(2, 2), stock)] {
        let keys: Vec<Key> = keys.into_iter().map(|key| key.map(Value::Integer).to_vec()).collect();
        transaction.next_statement().await?;
        transaction.lock(&table, &keys).await?;
        keys.into_iter()
            .for_each(|key| transaction.put(&table, [key, vec![Value::Integer(receipt)]].concat()));
    }
    transaction.commit().await.map(drop)
}

/// Opens a view of the stock on every slice, as a dashboard would, and so meets every prepared
/// basket.
async fn dashboard(coordinator: Coordinator) -> Result<()> {
    let mut transaction = coordinator.begin();
    transaction.next_statement().await?;
    let busiest_store = Filter::for_key(&table(2, 2), &[Value::Integer(1)]);
    transaction.scan(&table(2, 2), &busiest_store, 0).await.map(drop)
}

/// Starts work on a schedule, and reports the time from each start to its end.
async fn time<Work>(
    name: &str,
    rate: u32,
    gateways: &[(Coordinator, &Runtime)],
    work: impl Fn(Coordinator, i64) -> Work,
) where
    Work: Future<Output = Result<()>> + Send + 'static,
{
    let (started, mut runs) = (Instant::now(), Vec::new());
    for (nth, (coordinator, runtime)) in (0..rate * SECONDS).zip(gateways.iter().cycle()) {
        sleep_until(started + Duration::from_secs(1) * nth / rate).await;
        let (work, began) = (work(coordinator.clone(), nth.into()), Instant::now());
        runs.push(runtime.spawn(async move { work.await.map(|()| began.elapsed()) }));
    }
    let runs =
        join_all(runs).await.into_iter().map(|run| run.expect("no panic").expect("no error"));
    let mut waits: Vec<_> = runs.collect();
    waits.sort();
    let [p50, p99, worst] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{name}: {rate}/s, p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?}");
}

fn boot(node: NodeId, root: &Path, peers: &Peers) -> (&'static Runtime, Host) {
    let threads = if matches!(node, NodeId::Gateway(_)) { 4 } else { 2 };
    let runtime =
        Builder::new_multi_thread().worker_threads(threads).enable_all().build().expect("threads");
    let directory = root.join(node.to_string());
    let host =
        runtime.block_on(real::open(node, &directory, &peers.addresses[&node], peers.clone()));
    (Box::leak(Box::new(runtime)), host.expect("a free port"))
}

fn main() {
    let argument = |nth, default| {
        std::env::args().nth(nth).map_or(default, |text| text.parse().expect("a number"))
    };
    let (rate, gateways, workers): (u32, u32, u32) =
        (argument(1, 2_500), argument(2, 1), argument(3, 16));
    let root = tempfile::tempdir_in(".").expect("a directory");
    let layout = Arc::new(Layout::even(workers as usize, 4).expect("a layout"));
    let config = Config { members: 3, layout };
    let nodes = (0..config.members).map(|id| NodeId::from(CouncilId(id)));
    let nodes = nodes.chain((0..workers).map(|id| WorkerId(id).into()));
    let nodes: Vec<_> = nodes.chain((0..gateways).map(|id| GatewayId(id).into())).collect();
    let addresses =
        nodes.iter().zip(FIRST_PORT..).map(|(node, port)| (*node, format!("127.0.0.1:{port}")));
    let peers = Peers { system: 1, addresses: Arc::new(HashMap::from_iter(addresses)), tls: None };

    let (mut workers, mut gateways) = (Vec::new(), Vec::new());
    for node in nodes {
        let (runtime, host) = boot(node, root.path(), &peers);
        runtime.block_on(async {
            match node {
                NodeId::Council(_) => understudy_council::serve(&host, config.clone()),
                NodeId::Worker(_) => workers.push(
                    Worker::start(host, Settings::new(config.clone())).await.expect("a worker"),
                ),
                NodeId::Gateway(_) | NodeId::Operator => {
                    let council = Client::new(&host, config.clone());
                    let incarnation = council.register().await.expect("a council");
                    gateways.push((Coordinator::start(host, council, incarnation), runtime));
                }
            }
        });
    }
    Builder::new_current_thread().enable_all().build().expect("a runtime").block_on(async {
        while !workers.iter().all(|worker| worker.status().fallback.serving) {
            sleep(Duration::from_millis(100)).await;
        }
        sleep(Duration::from_secs(2)).await;
        let reads = time("reads of every slice", READS_A_SECOND, &gateways, |gateway, _| {
            dashboard(gateway)
        });
        tokio::join!(time("baskets", rate, &gateways, basket), reads);
    });
}
