//! What gateways and workers both need to run their part of a query.

use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionConfig;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use understudy_budget::plan::queries::{BROADCASTS, HASH_TABLES};
use understudy_council::Client;
use understudy_host::Host;
use understudy_placement::{NodeId, WorkerId};

use crate::deposit::Deposits;
use crate::failure::Failure;
use crate::label_index::LabelIndex;
use crate::memory::QueryMemory;
use crate::pools::{PriorityPools, QUICK_FOR_A_QUERY, QUICK_FOR_A_TASK};
use crate::row_index::RowIndex;
use crate::spill::Spills;
use crate::transport::{
    BroadcastCache, BroadcastHash, CachedBroadcast, HedgeBudget, Peers, Pinned, QueryId, TaskHandle,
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
    /// Waits for a worker that is merely late. Tests of plans need that, whose shapes would else
    /// depend on the load.
    #[cfg(test)]
    pub patient: bool,
    /// A permit for each row that may leave a stage, by which tests control a query's progress.
    #[cfg(test)]
    pub rows_allowed: Arc<tokio::sync::Semaphore>,
}

impl Settings {
    /// Whether to carry on without a worker that is merely late. Only tests turn this off.
    pub(crate) fn bypasses_late_workers(&self) -> bool {
        #[cfg(test)]
        if self.patient {
            return false;
        }
        true
    }
}

type PhysicalRules = Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>>;

/// A hash join with its hash table, which later queries may share.
#[derive(Debug)]
pub(crate) struct BuiltJoin {
    pub join: Arc<dyn ExecutionPlan>,
    /// How many copies of it have been run.
    pub runs: AtomicUsize,
    bytes: usize,
}

impl BuiltJoin {
    pub fn new(join: Arc<dyn ExecutionPlan>, bytes: usize) -> Arc<BuiltJoin> {
        Arc::new(BuiltJoin { join, runs: AtomicUsize::new(0), bytes })
    }
}

/// The hash table of a broadcast, for the ordinary operators, a compiled plan or a lookup.
#[derive(Clone)]
pub(crate) enum HashTable {
    OfJoin(Arc<BuiltJoin>),
    OfRows(Arc<RowIndex>),
    Labels(Arc<LabelIndex>),
}

#[derive(Clone)]
pub(crate) struct ByBytes;

impl<Key> Weighter<Key, HashTable> for ByBytes {
    fn weight(&self, _: &Key, table: &HashTable) -> u64 {
        match table {
            HashTable::OfJoin(built) => built.bytes as u64,
            HashTable::OfRows(index) => index.bytes() as u64,
            HashTable::Labels(index) => index.bytes() as u64,
        }
    }
}

/// Each is under its broadcast, and a hash of how that is joined.
type HashTables = Cache<(BroadcastHash, u128), HashTable, ByBytes>;

/// The resources that all queries share on one gateway or worker.
pub(crate) struct Node {
    pub host: Host,
    pub council: Client,
    pub settings: Settings,
    pub pools: Arc<PriorityPools>,
    pub peers: Arc<Peers>,
    pub hedge_budget: HedgeBudget,
    pub broadcast_cache: BroadcastCache,
    /// Only a gateway has any.
    pub deposits: Deposits,
    hash_tables: OnceLock<HashTables>,
    pub spills: Spills,
    physical_rules: PhysicalRules,
    /// Built by the first query, so that an idle worker stays small.
    session: OnceLock<(SessionState, Arc<TaskContext>)>,
}

impl Node {
    /// `physical_rules` replace DataFusion's physical optimizer. A worker plans nothing, and has
    /// none.
    pub fn new(
        host: Host,
        council: Client,
        settings: Settings,
        physical_rules: PhysicalRules,
    ) -> Arc<Node> {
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
            physical_rules,
            hedge_budget: HedgeBudget::default(),
            deposits: Deposits::default(),
            hash_tables: OnceLock::new(),
            session: OnceLock::new(),
        })
    }

    pub fn state(&self) -> &SessionState {
        &self.session().0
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

    /// The hash tables of cached broadcasts.
    pub fn hash_tables(&self) -> &HashTables {
        /// So few that the cache has one shard, and an entry may take any part of it.
        const EXPECTED_ENTRIES: usize = 32;
        let bytes = HASH_TABLES.of(self.settings.memory_bytes) as u64;
        self.hash_tables.get_or_init(|| Cache::with_weighter(EXPECTED_ENTRIES, bytes, ByBytes))
    }

    pub fn memory_in_use(&self) -> usize {
        self.session.get().map_or(0, |(state, _)| state.runtime_env().memory_pool.reserved())
    }

    /// Knows every function by name, as encoding and decoding a plan need.
    pub fn functions(&self) -> &Arc<TaskContext> {
        &self.session().1
    }

    /// The settings that every plan runs with, to which a caller adds what its operators need.
    pub fn config(self: &Arc<Self>) -> SessionConfig {
        self.state().config().clone().with_extension(self.clone())
    }

    /// A context to run a plan in. It lists no functions, since copying them would take longer than
    /// a short task does.
    pub fn context(&self, config: SessionConfig) -> Arc<TaskContext> {
        self.context_with(config, self.state().runtime_env().clone())
    }

    /// As [`context`](Self::context), with another runtime than the node's.
    pub fn context_with(
        &self,
        config: SessionConfig,
        runtime: Arc<RuntimeEnv>,
    ) -> Arc<TaskContext> {
        let (scalar, higher_order, aggregate, window) = Default::default();
        Arc::new(TaskContext::new(
            None,
            String::new(),
            config,
            scalar,
            higher_order,
            aggregate,
            window,
            runtime,
        ))
    }

    fn session(&self) -> &(SessionState, Arc<TaskContext>) {
        self.session.get_or_init(|| {
            let memory_bytes = self.settings.memory_bytes;
            let disk = DiskManagerBuilder::default()
                .with_max_spill_merge_fan_in(MAX_MERGED_RUNS)
                .with_temp_file_factory(Arc::new(self.spills.clone()));
            let runtime = RuntimeEnvBuilder::new()
                .with_memory_pool(Arc::new(QueryMemory::new(self.host.node, memory_bytes)))
                .with_disk_manager_builder(disk)
                .build_arc()
                .expect("it touches no disk yet");

            let mut config = SessionConfig::new().with_target_partitions(1);
            let options = config.options_mut();
            options.optimizer.enable_dynamic_filter_pushdown = false;
            // A join on one integer looks its keys up in an array, even if a filter has left few of
            // them.
            options.execution.perfect_hash_join_small_build_threshold = 1 << 16;
            options.execution.perfect_hash_join_min_key_density = 0.03;
            options.execution.sort_spill_reservation_bytes = (memory_bytes / 64).min(8 << 20);
            let builder = SessionStateBuilder::new().with_config(config).with_runtime_env(runtime);
            let mut builder = builder.with_default_features();
            builder.scalar_functions().get_or_insert_default().extend(crate::row_functions::all());
            let state = understudy_rewrite::install(builder)
                .with_physical_optimizer_rules(self.physical_rules.clone())
                .build();
            let functions = state.task_ctx();
            (state, functions)
        })
    }
}

/// Something that whoever started the plan put in its context.
pub(crate) fn provided<T: Send + Sync + 'static>(context: &TaskContext) -> Result<Arc<T>> {
    let missing = || {
        internal_datafusion_err!(
            "an operator that needs {} ran elsewhere",
            std::any::type_name::<T>()
        )
    };
    context.session_config().get_extension().ok_or_else(missing)
}
