//! Hash joins whose hash tables are kept from one query to the next.
//!
//! A dashboard that joins a few rows to 20,000 products would spend most of that join on hashing
//! the products. A cached broadcast is named by a hash of its rows, so a hash table of it can never
//! be stale. DataFusion's join shares its table with any copy of itself that is not reset. So a
//! node keeps a join that has been run over no rows, and each query runs a copy over its own.
//!
//! Only a join that never marks the rows of its hash table can share it.

use std::fmt;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryPool, UnboundedMemoryPool};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_plan::common::collect;
use datafusion::physical_plan::joins::HashJoinExec;
use futures::{StreamExt, TryFutureExt};
use tokio::sync::OnceCell;
use understudy_dispatch::{Batches, BroadcastHash};
use understudy_host::miniature::Shortcut;
use xxhash_rust::xxh3::Xxh3;

use crate::environment::{BuiltJoin, Environment, HashTable, provided};
use crate::physical::shipping::template::Placeholder;
use crate::physical::{
    GatewayBroadcast, Given, Operation, Payload, Plan, Sink, Spilling, probes, with_like_inputs,
};

/// A hash table is kept only if its broadcast takes at most this fraction of the room for them.
/// Any other is built from its query's own memory.
pub const MAX_HASH_TABLE_SHARE: usize = 8;

/// The copies of a join also share its list of metrics, which grows with each run.
const MAX_RUNS: usize = 256;
const METRICS_BYTES_PER_RUN: usize = 2 << 10;

/// For a plan that is about to be run.
pub(crate) fn with_kept_hash_tables(plan: &Plan) -> Result<Plan> {
    // These take the joins beneath them apart.
    if Sink::of(plan).is_some() || Spilling::of(plan).is_some() {
        return Ok(plan.clone());
    }
    let inputs = plan.children().into_iter().map(with_kept_hash_tables);
    let inputs = inputs.collect::<Result<Vec<_>>>()?;
    if let Some(broadcast) = plan.downcast_ref().and_then(hashed_broadcast) {
        let kept = KeptJoin { join: plan.clone(), broadcast, built: OnceCell::new() };
        return Ok(kept.in_place_of(plan, inputs));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

/// The cached broadcast that the join hashes, if its hash table can be shared.
fn hashed_broadcast(join: &HashJoinExec) -> Option<BroadcastHash> {
    let is_plain = probes(join) && join.filter().is_none();
    match GatewayBroadcast::of(join.left()).filter(|it| is_plain && !it.once)?.payload {
        Payload::Cached(name, _) => Some(name),
        Payload::Inline(..) => None,
    }
}

/// Stands in for `join`, and has its inputs.
#[derive(Debug)]
struct KeptJoin {
    join: Plan,
    broadcast: BroadcastHash,
    /// One task may run this node for each of its segments, or on each of its threads.
    built: OnceCell<Arc<BuiltJoin>>,
}

impl KeptJoin {
    /// A copy of the join that has its hash table, or will build it when it is first run.
    async fn built(&self, inputs: &[Plan], context: &Arc<TaskContext>) -> Result<Arc<BuiltJoin>> {
        let (environment, key) = (provided::<Environment>(context)?, self.key());
        if let Some(HashTable::OfJoin(kept)) = environment.hash_tables().get(&key)
            && is_alike(&kept.join, &self.join)
            && kept.runs.load(Ordering::Relaxed) < MAX_RUNS
        {
            return Ok(kept);
        }
        let rows = collect(inputs[0].execute(0, context.clone())?).await?;
        let bytes: usize = rows.iter().map(|batch| batch.get_array_memory_size()).sum();
        if bytes as u64 > environment.hash_tables().capacity() / MAX_HASH_TABLE_SHARE as u64 {
            return Ok(BuiltJoin::new(with_like_inputs(&self.join, inputs.to_vec())?, 0));
        }
        // The table outlives the query, so it is not reserved from the memory for queries.
        let memory = Arc::new(UnboundedMemoryPool::default());
        let runtime = RuntimeEnvBuilder::from_runtime_env(&context.runtime_env());
        let runtime = runtime.with_memory_pool(memory.clone()).build_arc()?;
        let apart =
            TaskContext::default().with_session_config(environment.config()).with_runtime(runtime);
        let given = |(side, rows): (&Plan, Vec<RecordBatch>)| {
            Given::once(futures::stream::iter(rows).map(Ok).boxed()).in_place_of(side, Vec::new())
        };
        let sides = inputs.iter().zip([rows, Vec::new()]).map(given).collect();
        let join = with_like_inputs(&self.join, sides)?;
        collect(join.execute(0, Arc::new(apart))?).await?;

        let blanks = inputs.iter().map(|side| Placeholder.in_place_of(side, Vec::new()));
        let join = as_join(&join).builder().with_new_children(blanks.collect())?.build_exec()?;
        let bytes = memory.reserved() + MAX_RUNS * METRICS_BYTES_PER_RUN;
        let kept = BuiltJoin::new(join, bytes);
        environment.hash_tables().insert(key, HashTable::OfJoin(kept.clone()));
        Ok(kept)
    }

    /// Joins that have one key are nearly always [alike](is_alike).
    fn key(&self) -> (BroadcastHash, u128) {
        let (join, mut hasher) = (as_join(&self.join), Xxh3::new());
        (join.on(), join.join_type(), &join.projection, self.join.schema()).hash(&mut hasher);
        (self.broadcast, hasher.digest128())
    }
}

fn as_join(plan: &Plan) -> &HashJoinExec {
    plan.downcast_ref().expect("a kept join is a hash join")
}

/// Whether two joins without filters give the same rows from the same inputs.
fn is_alike(one: &Plan, other: &Plan) -> bool {
    let (ours, theirs) = (as_join(one), as_join(other));
    ours.on() == theirs.on()
        && ours.join_type() == theirs.join_type()
        && ours.null_equality() == theirs.null_equality()
        && ours.projection == theirs.projection
        && ours.left().schema() == theirs.left().schema()
        && ours.right().schema() == theirs.right().schema()
        && one.fetch() == other.fetch()
}

impl Operation for KeptJoin {
    const NAME: &str = "KeptJoin";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let inputs = inputs.to_vec();
        let batches = async move {
            let built = self.built.get_or_try_init(|| self.built(&inputs, &context)).await?;
            Shortcut::KeptHashTable.note();
            built.runs.fetch_add(1, Ordering::Relaxed);
            let join = as_join(&built.join).builder().with_new_children(inputs)?.build_exec()?;
            join.execute(0, context)
        };
        Ok(batches.try_flatten_stream().boxed())
    }
}

impl fmt::Display for KeptJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
