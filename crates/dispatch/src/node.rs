//! What gateways and workers both need to run their part of a query.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use datafusion_execution::disk_manager::DiskManagerBuilder;
use datafusion_execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use understudy_budget::plan::queries::BROADCASTS;
use understudy_council::Client;
use understudy_host::Host;
use understudy_placement::{NodeId, WorkerId};

use crate::deposit::Deposits;
use crate::failure::Failure;
use crate::memory::QueryMemory;
use crate::pools::{PriorityPools, QUICK_FOR_A_QUERY, QUICK_FOR_A_TASK};
use crate::spill::Spills;
use crate::transport::{
    BroadcastCache, CachedBroadcast, HedgeBudget, Peers, Pinned, QueryId, TaskHandle,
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

/// The resources that all queries share on one gateway or worker.
pub struct Node {
    pub host: Host,
    pub council: Client,
    pub settings: Settings,
    pub pools: Arc<PriorityPools>,
    pub peers: Arc<Peers>,
    pub hedge_budget: HedgeBudget,
    pub broadcast_cache: BroadcastCache,
    /// Only a gateway has any.
    pub deposits: Deposits,
    pub spills: Spills,
    is_patient: AtomicBool,
    /// Built by the first query, so that an idle worker stays small.
    runtime: OnceLock<Arc<RuntimeEnv>>,
}

impl Node {
    pub fn new(host: Host, council: Client, settings: Settings) -> Arc<Node> {
        let spills = Spills::new(
            host.clone(),
            settings.spill_directory.clone(),
            settings.disk_reserve,
            settings.temporary_quota,
        );
        let quick = if matches!(host.node, NodeId::Worker(_)) {
            QUICK_FOR_A_TASK
        } else {
            QUICK_FOR_A_QUERY
        };
        let (pools, peers) = (
            PriorityPools::new(settings.threads, quick),
            Peers::new(host.clone(), council.clone()),
        );
        Arc::new(Node {
            host,
            council,
            broadcast_cache: BroadcastCache::new(BROADCASTS.of(settings.memory_bytes)),
            settings,
            pools,
            peers,
            spills,
            hedge_budget: HedgeBudget::default(),
            deposits: Deposits::default(),
            is_patient: AtomicBool::new(false),
            runtime: OnceLock::new(),
        })
    }

    /// Sends a worker those of a task's broadcasts that it lacks, and has it hold them all.
    pub async fn pin_broadcasts(
        &self,
        query: QueryId,
        worker: WorkerId,
        broadcasts: &[Arc<CachedBroadcast>],
    ) -> Result<Vec<Pinned>, Failure> {
        let new_handle = || TaskHandle { query, number: self.host.random() };
        self.broadcast_cache.pin(&self.peers, worker, broadcasts, new_handle).await
    }

    pub fn memory_in_use(&self) -> usize {
        self.runtime.get().map_or(0, |runtime| runtime.memory_pool.reserved())
    }

    /// The node's memory for queries, and its temporary files.
    pub fn runtime(&self) -> &Arc<RuntimeEnv> {
        self.runtime.get_or_init(|| {
            let memory = QueryMemory::new(self.host.node, self.settings.memory_bytes);
            let disk = DiskManagerBuilder::default()
                .with_max_spill_merge_fan_in(MAX_MERGED_RUNS)
                .with_temp_file_factory(Arc::new(self.spills.clone()));
            RuntimeEnvBuilder::new()
                .with_memory_pool(Arc::new(memory))
                .with_disk_manager_builder(disk)
                .build_arc()
                .expect("it touches no disk yet")
        })
    }

    /// Whether to carry on without a worker that is merely late.
    pub fn bypasses_late_workers(&self) -> bool {
        !self.is_patient.load(Relaxed)
    }

    /// For tests of plans, whose shapes would otherwise depend on the load.
    pub fn wait_for_late_workers(&self) {
        self.is_patient.store(true, Relaxed);
    }
}
