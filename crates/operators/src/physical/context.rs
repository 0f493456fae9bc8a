//! What operators are given by whoever runs them.
//!
//! An operator finds its context in DataFusion's `TaskContext`, with
//! [`provided`](crate::environment::provided). A worker provides a [`RunningTask`], and a gateway
//! provides a [`FragmentRunner`]. Operators therefore depend on neither side's implementation.

use std::sync::Arc;

use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::ScalarUDF;
use understudy_dispatch::{
    Batches, CachedBroadcast, Caller, Count, Spooled, Task, TaskHandle, TaskRegistry,
};
use understudy_worker::Worker;

use super::{CollectedKeys, Gather, Holders, PartCache};
use crate::environment::Environment;

/// What the gateway's operators have run for them.
pub trait RunFragment: Send + Sync {
    /// Runs a fragment on workers, for the [`Gather`] that reads it.
    fn gather(self: Arc<Self>, gather: &Gather, context: &Arc<TaskContext>) -> Result<Batches>;

    /// The rows of a [subplan](understudy_rewrite::subplan). None is computed until it is asked
    /// for.
    fn run_subplan(
        &self,
        function: &Arc<ScalarUDF>,
        arguments: Vec<ScalarValue>,
        context: &TaskContext,
    ) -> Result<Batches>;
}

/// The gateway's context. It is a struct because DataFusion looks extensions up by their concrete
/// type.
pub struct FragmentRunner(pub Arc<dyn RunFragment>);

/// A task on its worker, as its operators see it.
#[derive(Clone)]
pub struct RunningTask {
    pub caller: Caller,
    pub environment: Arc<Environment>,
    /// The one to which it was sent.
    pub worker: Arc<Worker>,
    pub holders: Holders,
    pub task: Task,
    pub cache: Arc<PartCache>,
    pub broadcasts: Vec<Arc<CachedBroadcast>>,
    pub collected_keys: CollectedKeys,
    pub registry: Arc<TaskRegistry>,
}

impl RunningTask {
    pub fn count(&self, count: Count) {
        self.caller.row_counts.add([((self.task.fragment, self.worker.id()), count)]);
    }

    /// The memory for queries of all the workers for which it stands.
    pub fn memory_bytes(&self) -> usize {
        self.caller.node.settings.memory_bytes * self.holders.workers().len().max(1)
    }

    /// Keeps rows on this worker until the query ends, under the number that this gives.
    pub fn keep_materialized(&self, rows: Spooled) -> u64 {
        let number = self.caller.node.host.random();
        let handle = TaskHandle { query: self.caller.query, number };
        self.registry.hold(handle);
        self.registry.keep(handle, Arc::new(rows));
        number
    }

    /// The rows that this worker keeps under such a number, unless it has lost them.
    pub fn materialized(&self, number: u64) -> Option<Arc<Spooled>> {
        self.registry.kept(TaskHandle { query: self.caller.query, number })
    }
}
