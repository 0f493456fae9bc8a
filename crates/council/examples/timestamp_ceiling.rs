//! Measures timestamps on real sockets: a council of three on loopback, each member on its own thread, and
//! gateways whose callers each ask again as soon as they are answered.
//!
//! `cargo run --release -p understudy-council --example timestamp_ceiling`

use std::collections::HashMap;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use tokio::runtime::Builder;
use understudy_council::{Client, Config, serve};
use understudy_host::real::{self, Peers};
use understudy_placement::{CouncilId, Layout, NodeId};

const MEMBERS: u32 = 3;
const GATEWAY_THREADS: usize = 6;
const RUN: Duration = Duration::from_secs(3);

/// Gateways, and callers on each.
const LOADS: [(usize, usize); 6] = [(1, 1), (1, 64), (16, 1), (400, 1), (400, 4), (400, 16)];

fn main() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let config = Config { members: MEMBERS, layout: Arc::new(Layout::even(3_200, 4)?) };
    let peers = start_council(directory.path(), &config)?;
    let runtime = Builder::new_multi_thread().worker_threads(GATEWAY_THREADS).enable_all().build()?;
    println!("gateways  callers each  timestamps/s  median µs  p99 µs");
    for (gateways, callers) in LOADS {
        let latencies = runtime.block_on(async {
            let mut clients = Vec::new();
            for _ in 0..gateways {
                let client = Client::new(&real::operator(directory.path(), peers.clone())?, config.clone());
                client.timestamp().await?;
                clients.extend(std::iter::repeat_n(client, callers));
            }
            let end = Instant::now() + RUN;
            let callers: Vec<_> =
                clients.into_iter().map(|client| tokio::spawn(call_until(end, client))).collect();
            let mut latencies = Histogram::<u64>::new(2)?;
            for caller in callers {
                latencies.add(caller.await??)?;
            }
            anyhow::Ok(latencies)
        })?;
        let [median, p99] = [0.5, 0.99].map(|quantile| latencies.value_at_quantile(quantile));
        println!("{gateways:8}  {callers:12}  {:12}  {median:9}  {p99:6}", latencies.len() / RUN.as_secs());
    }
    Ok(())
}

fn start_council(directory: &Path, config: &Config) -> anyhow::Result<Peers> {
    let mut addresses = HashMap::new();
    for member in 0..MEMBERS {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        addresses.insert(NodeId::from(CouncilId(member)), address);
    }
    let peers = Peers { system: 1, addresses: Arc::new(addresses.clone()), tls: None };
    for (node, address) in addresses {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let host =
            runtime.block_on(real::open(node, &directory.join(node.to_string()), &address, peers.clone()))?;
        let config = config.clone();
        std::thread::spawn(move || {
            runtime.block_on(async {
                serve(&host, config);
                std::future::pending::<()>().await
            })
        });
    }
    Ok(peers)
}

async fn call_until(end: Instant, client: Client) -> anyhow::Result<Histogram<u64>> {
    let mut latencies = Histogram::new(2)?;
    while Instant::now() < end {
        let asked = Instant::now();
        client.timestamp().await?;
        latencies.record(asked.elapsed().as_micros() as u64)?;
    }
    Ok(latencies)
}
