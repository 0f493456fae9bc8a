//! What gateways and workers both need to run their part of a query.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use datafusion_execution::disk_manager::DiskManagerBuilder;
use datafusion_execution::memory_pool::MemoryPool;
use datafusion_execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use futures::future::try_join_all;
use understudy_budget::plan::queries::BROADCASTS;
use understudy_council::Client;
use understudy_host::{Host, Speeds};
use understudy_placement::{NodeId, WorkerId};

use crate::deposit::Deposits;
use crate::failure::Failure;
use crate::memory::QueryMemory;
use crate::pools::{PriorityPools, QUICK_FOR_A_QUERY, QUICK_FOR_A_TASK};
use crate::spill::Spills;
use crate::transport::{
    BroadcastCache, CachedBroadcast, Handouts, HedgeBudget, Peers, Pinned, QueryId, TaskHandle,
};

/// A sort merges at most so many spilled runs at once, or it would take all the memory that it can.
const MAX_MERGED_RUNS: usize = 16;

/// What queries may use on one node, gateway or worker.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This node's share of `worker_memory` for queries.
    pub memory_bytes: usize,
    /// Where queries that outgrow it spill. Emptied at each start.
    pub spill_directory: PathBuf,
    /// The free space that commits must be left.
    pub disk_reserve: u64,
    /// What each user may have there, however little that leaves for the others.
    pub temporary_quota: u64,
    /// Threads for each pool. None starts before it is needed.
    pub threads: usize,
}

/// What all the nodes of one process share.
pub struct Resources {
    pools: Arc<PriorityPools>,
    broadcast_cache: Arc<BroadcastCache>,
    memory: Arc<QueryMemory>,
}

impl Resources {
    /// For so many `sharers` like `node`, which each have these `settings`.
    pub fn new(node: NodeId, settings: &Settings, sharers: usize) -> Arc<Resources> {
        // A task over the slices of several workers does the work of several.
        let is_small = matches!(node, NodeId::Worker(_)) && sharers == 1;
        let quick = if is_small { QUICK_FOR_A_TASK } else { QUICK_FOR_A_QUERY };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = (settings.threads * sharers).min(cores).max(settings.threads);
        let broadcast_bytes = BROADCASTS.of(settings.memory_bytes * sharers);
        Arc::new(Resources {
            pools: PriorityPools::new(threads, quick),
            broadcast_cache: Arc::new(BroadcastCache::new(broadcast_bytes)),
            memory: Arc::new(QueryMemory::new(node, settings.memory_bytes, sharers)),
        })
    }
}

/// What all queries share on one gateway or worker.
pub struct Node {
    pub host: Host,
    pub council: Client,
    pub settings: Settings,
    pub pools: Arc<PriorityPools>,
    pub peers: Arc<Peers>,
    pub hedge_budget: HedgeBudget,
    pub broadcast_cache: Arc<BroadcastCache>,
    handouts: Handouts,
    memory: Arc<QueryMemory>,
    /// Only a gateway has any.
    pub deposits: Deposits,
    pub spills: Spills,
    is_patient: AtomicBool,
    /// Built by the first query, so that an idle worker stays small.
    runtime: OnceLock<Arc<RuntimeEnv>>,
}

impl Node {
    pub fn new(host: Host, council: Client, settings: Settings, shared: &Resources) -> Arc<Node> {
        let spills = Spills::new(
            host.clone(),
            settings.spill_directory.clone(),
            settings.disk_reserve,
            settings.temporary_quota,
        );
        Arc::new(Node {
            peers: Peers::new(host.clone(), council.clone()),
            host,
            council,
            broadcast_cache: shared.broadcast_cache.clone(),
            memory: shared.memory.clone(),
            settings,
            pools: shared.pools.clone(),
            spills,
            handouts: Handouts::default(),
            hedge_budget: HedgeBudget::default(),
            deposits: Deposits::default(),
            is_patient: AtomicBool::new(false),
            runtime: OnceLock::new(),
        })
    }

    /// Gets a worker those of a task's broadcasts that it lacks, and has it hold them all.
    pub async fn pin_broadcasts(
        &self,
        query: QueryId,
        worker: WorkerId,
        broadcasts: &[Arc<CachedBroadcast>],
    ) -> Result<Vec<Pinned>, Failure> {
        let handle = || TaskHandle { query, number: self.host.random() };
        let pins = broadcasts.iter().map(|it| self.handouts.pin(&self.peers, worker, it, handle()));
        try_join_all(Vec::from_iter(pins)).await
    }

    pub fn memory_in_use(&self) -> usize {
        self.memory.reserved()
    }

    /// Whether the process's queries hold more than half of its memory for them.
    pub fn is_half_full(&self) -> bool {
        self.memory.reserved() > self.memory.capacity() / 2
    }

    /// The node's memory for queries, and its temporary files.
    pub fn runtime(&self) -> &Arc<RuntimeEnv> {
        self.runtime.get_or_init(|| {
            let disk = DiskManagerBuilder::default()
                .with_max_spill_merge_fan_in(MAX_MERGED_RUNS)
                .with_temp_file_factory(Arc::new(self.spills.clone()));
            RuntimeEnvBuilder::new()
                .with_memory_pool(self.memory.clone())
                .with_disk_manager_builder(disk)
                .build_arc()
                .expect("it touches no disk yet")
        })
    }

    /// Whether to carry on without a worker that is merely late.
    pub fn bypasses_late_workers(&self) -> bool {
        !self.is_patient.load(Relaxed)
    }

    /// How fast the workers' machines run, as far as routing is to go by that.
    pub fn speeds(&self) -> Arc<Speeds> {
        if self.bypasses_late_workers() { self.host.speeds() } else { Arc::default() }
    }

    /// For tests of plans, whose shapes would otherwise depend on the load.
    pub fn wait_for_late_workers(&self) {
        self.is_patient.store(true, Relaxed);
    }
}
