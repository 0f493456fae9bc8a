//! What plans need in order to run on a gateway or a worker.

use std::sync::{Arc, OnceLock};

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::prelude::SessionConfig;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use understudy_budget::plan::queries::HASH_TABLES;
use understudy_dispatch::{BATCH_ROWS, BroadcastHash, Node};

use crate::label_index::LabelIndex;
use crate::row_index::RowIndex;

type PhysicalRules = Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>>;

/// The hash table of a broadcast, for a join or a lookup.
#[derive(Clone)]
pub enum HashTable {
    OfRows(Arc<RowIndex>),
    Labels(Arc<LabelIndex>),
}

#[derive(Clone)]
pub struct ByBytes;

impl<Key> Weighter<Key, HashTable> for ByBytes {
    fn weight(&self, _: &Key, table: &HashTable) -> u64 {
        match table {
            HashTable::OfRows(index) => index.bytes() as u64,
            HashTable::Labels(index) => index.bytes() as u64,
        }
    }
}

/// Each is under its broadcast, and a hash of how that is joined.
type ByBroadcast = Cache<(BroadcastHash, u128), HashTable, ByBytes>;

/// Those of one process.
pub struct HashTables {
    bytes: u64,
    cache: OnceLock<ByBroadcast>,
}

impl HashTables {
    /// For a process with so much memory for queries.
    pub fn new(memory_bytes: usize) -> Arc<HashTables> {
        Arc::new(HashTables { bytes: HASH_TABLES.of(memory_bytes) as u64, cache: OnceLock::new() })
    }
}

/// The functions, options and hash tables that all plans share on one node.
pub struct Environment {
    pub node: Arc<Node>,
    hash_tables: Arc<HashTables>,
    physical_rules: PhysicalRules,
    /// Built by the first query, so that an idle worker stays small.
    session: OnceLock<(SessionState, Arc<TaskContext>)>,
}

impl Environment {
    /// `physical_rules` replace DataFusion's physical optimizer. A worker plans nothing, and has
    /// none.
    pub fn new(
        node: Arc<Node>,
        hash_tables: Arc<HashTables>,
        physical_rules: PhysicalRules,
    ) -> Arc<Environment> {
        Arc::new(Environment { node, hash_tables, physical_rules, session: OnceLock::new() })
    }

    pub fn state(&self) -> &SessionState {
        &self.session().0
    }

    /// The node's memory for queries.
    pub fn memory_bytes(&self) -> usize {
        self.node.settings.memory_bytes
    }

    /// The hash tables of cached broadcasts.
    pub fn hash_tables(&self) -> &ByBroadcast {
        /// So few that the cache has one shard, and an entry may take any part of it.
        const EXPECTED_ENTRIES: usize = 32;
        let HashTables { bytes, cache } = &*self.hash_tables;
        cache.get_or_init(|| Cache::with_weighter(EXPECTED_ENTRIES, *bytes, ByBytes))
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
        self.context_with(config, self.node.runtime().clone())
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
            let memory_bytes = self.memory_bytes();
            let mut config =
                SessionConfig::new().with_target_partitions(1).with_batch_size(BATCH_ROWS);
            let options = config.options_mut();
            options.optimizer.enable_dynamic_filter_pushdown = false;
            options.execution.sort_spill_reservation_bytes = (memory_bytes / 64).min(8 << 20);
            let builder = SessionStateBuilder::new()
                .with_config(config)
                .with_runtime_env(self.node.runtime().clone());
            let mut builder = builder.with_default_features();
            let own = crate::row_functions::all()
                .into_iter()
                .chain([crate::bit_count::BIT_COUNT.clone()]);
            builder.scalar_functions().get_or_insert_default().extend(own);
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
