//! Measures the council on real sockets and a real disk: three members on loopback, each on its own
//! thread, and gateways whose callers each ask again as soon as they are answered.
//!
//! `cargo run --release -p understudy-council --example ceiling`

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use tokio::runtime::Builder;
use understudy_council::{
    Client, CommitDecision, Config, Positions, Proposal, Settled, When, serve,
};
use understudy_host::Host;
use understudy_host::real::{self, Peers};
use understudy_placement::{
    CouncilId, Epoch, GatewayId, Incarnation, Layout, NodeId, Position, SliceId, TransactionId,
    Watermark,
};
use understudy_rows::TableId;

const MEMBERS: u32 = 3;
const GATEWAYS: u32 = 400;
const GATEWAY_THREADS: usize = 6;
const RUN: Duration = Duration::from_secs(3);

/// Gateways, and callers on each.
const LOADS: [(usize, usize); 5] = [(1, 1), (16, 16), (400, 1), (400, 4), (400, 16)];

/// As many as a basket has.
const PARTICIPANTS: u32 = 11;

/// No caller falls this many transactions behind the others of its gateway.
const MAX_OPEN: u64 = 1024;

#[derive(Clone, Copy, Debug)]
enum Work {
    Timestamps,
    /// Each takes a timestamp first, as a transaction does.
    Commits,
}

struct Gateway {
    id: GatewayId,
    incarnation: Incarnation,
    client: Client,
    last_sequence: AtomicU64,
}

fn main() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let config = Config { members: MEMBERS, layout: Arc::new(Layout::even(3_200, 4)?) };
    let peers = peers();
    for member in (0..MEMBERS).map(CouncilId) {
        let (runtime, config) =
            (Builder::new_current_thread().enable_all().build()?, config.clone());
        let host = runtime.block_on(open(member.into(), directory.path(), &peers))?;
        std::thread::spawn(move || {
            runtime.block_on(async {
                serve(&host, config);
                std::future::pending::<()>().await
            })
        });
    }
    Builder::new_multi_thread().worker_threads(GATEWAY_THREADS).enable_all().build()?.block_on(
        async {
            let mut gateways = Vec::new();
            for id in (0..GATEWAYS).map(GatewayId) {
                let client =
                    Client::new(&open(id.into(), directory.path(), &peers).await?, config.clone());
                let incarnation = client.register().await?;
                gateways.push(Arc::new(Gateway {
                    id,
                    incarnation,
                    client,
                    last_sequence: AtomicU64::new(0),
                }));
            }
            for work in [Work::Timestamps, Work::Commits] {
                println!("{work:?}\ngateways  callers each  a second  median µs  p99 µs");
                for (count, callers) in LOADS {
                    let waits = measure(work, &gateways[..count], callers).await?;
                    let [median, p99] =
                        [0.5, 0.99].map(|quantile| waits.value_at_quantile(quantile));
                    println!(
                        "{count:8}  {callers:12}  {:8}  {median:9}  {p99:6}",
                        waits.len() / RUN.as_secs()
                    );
                }
            }
            std::process::exit(directory.close().map_or(1, |()| 0))
        },
    )
}

/// On a loopback address of this process's own.
fn peers() -> Peers {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let nodes = (0..MEMBERS)
        .map(|it| CouncilId(it).into())
        .chain((0..GATEWAYS).map(|it| GatewayId(it).into()));
    let seat =
        |(node, port): (NodeId, u16)| (node, format!("127.{}.{middle}.{low}:{port}", high + 1));
    Peers {
        system: 1,
        addresses: Arc::new(nodes.zip(7400..).map(seat).collect::<HashMap<_, _>>()),
        tls: None,
    }
}

async fn open(node: NodeId, directory: &Path, peers: &Peers) -> anyhow::Result<Host> {
    Ok(real::open(node, &directory.join(node.to_string()), &peers.addresses[&node], peers.clone())
        .await?)
}

async fn measure(
    work: Work,
    gateways: &[Arc<Gateway>],
    callers: usize,
) -> anyhow::Result<Histogram<u64>> {
    let end = Instant::now() + RUN;
    let callers = gateways.iter().flat_map(|gateway| std::iter::repeat_n(gateway, callers));
    let callers: Vec<_> =
        callers.map(|gateway| tokio::spawn(gateway.clone().call_until(end, work))).collect();
    let mut waits = Histogram::new(2)?;
    for caller in callers {
        waits.add(caller.await??)?;
    }
    Ok(waits)
}

impl Gateway {
    async fn call_until(
        self: Arc<Self>,
        end: Instant,
        work: Work,
    ) -> anyhow::Result<Histogram<u64>> {
        let mut waits = Histogram::new(2)?;
        while Instant::now() < end {
            let asked = Instant::now();
            let snapshot = self.client.timestamp().await?.timestamp;
            if let Work::Commits = work {
                let written = vec![TableId(1), TableId(2)];
                self.commit(When::Now {
                    snapshot,
                    catalog_keys: Vec::new(),
                    catalog_changes: Vec::new(),
                    author: None,
                    written,
                })
                .await?;
            }
            waits.record(asked.elapsed().as_micros() as u64)?;
        }
        Ok(waits)
    }

    async fn commit(&self, when: When) -> anyhow::Result<()> {
        let sequence = self.last_sequence.fetch_add(1, Relaxed) + 1;
        let transaction =
            TransactionId { gateway: self.id, incarnation: self.incarnation, sequence };
        let participants = (0..PARTICIPANTS).map(SliceId).collect();
        let mut positions = Positions::default();
        let position = Position { epoch: Epoch(1), index: sequence };
        (0..PARTICIPANTS).for_each(|slice| positions.note(SliceId(slice), position));
        let decision = self
            .client
            .commit(Proposal {
                transaction,
                participants,
                positions: positions.clone(),
                recorded: Default::default(),
                used: Vec::new(),
                replaced: Vec::new(),
                when,
            })
            .await?;
        anyhow::ensure!(matches!(decision, CommitDecision::Committed(_)), "{decision:?}");
        drop(self.client.report_settled(Settled {
            positions,
            by: (self.id, self.incarnation),
            transactions: vec![transaction],
            watermark: Watermark::new(sequence.saturating_sub(MAX_OPEN), []),
        }));
        Ok(())
    }
}
