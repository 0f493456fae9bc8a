//! Fragments, and the three ways in which rows leave one: they are gathered at the gateway,
//! exchanged between workers, or broadcast by the gateway.
//!
//! Each of these edges is a leaf of the fragment that reads it. It names no workers, because tasks
//! are routed when it runs.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::LexOrdering;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use understudy_dispatch::{
    Batches, BroadcastHash, CachedBroadcast, Failure, FragmentId, Skew, decode_batches,
};
use understudy_placement::{Hashing, Layout, SliceId};

use crate::environment::provided;
use crate::physical::{
    Expression, FragmentRunner, MaterializedScan, Operation, Plan, RunningTask, Scan, nodes_of,
    relabel,
};

/// A piece of a plan that runs on workers.
#[derive(Clone, Debug)]
pub struct Fragment {
    pub id: FragmentId,
    pub plan: Plan,
    /// About how many rows its tasks take in, all together.
    pub rows: f64,
    /// Present if it is gathered only because it is thought to give few rows. To give more than
    /// this ends the attempt.
    pub max_gathered: Option<usize>,
}

impl Fragment {
    pub fn new(id: FragmentId, plan: Plan, rows: f64) -> Fragment {
        Fragment { id, plan, rows, max_gathered: None }
    }

    /// The slices that it must visit, in order. If it only reads from exchanges there are none.
    pub fn slices(&self, layout: &Layout) -> Vec<SliceId> {
        let scanned =
            nodes_of(&self.plan).filter_map(Scan::of).map(|scan| (&scan.table, &scan.filter));
        let mut slices = Vec::new();
        scanned.for_each(|(table, filter)| slices.extend(layout.slices_for_filter(table, filter)));
        let materialized = nodes_of(&self.plan)
            .filter_map(MaterializedScan::of)
            .flat_map(MaterializedScan::slices);
        slices.extend(materialized);
        slices.sort();
        slices.dedup();
        slices
    }

    /// The slices that it or any fragment beneath it visits.
    pub fn slices_beneath(&self, layout: &Layout) -> BTreeSet<SliceId> {
        let lower = self.exchanges().flat_map(|it| it.fragment.slices_beneath(layout));
        lower.chain(self.slices(layout)).collect()
    }

    pub fn exchanges(&self) -> impl Iterator<Item = &Exchange> {
        nodes_of(&self.plan).filter_map(Exchange::of)
    }
}

/// The rows of all of a fragment's tasks, at the gateway.
#[derive(Debug)]
pub struct Gather {
    pub fragment: Fragment,
    /// If given, each task's rows come in this order, and are merged.
    pub order: Option<LexOrdering>,
}

impl Operation for Gather {
    const NAME: &str = "Gather";

    fn ordering(&self) -> Option<&LexOrdering> {
        self.order.as_ref()
    }

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let batches = provided::<FragmentRunner>(&context)?.0.clone().gather(&self, &context)?;
        let batches = at_most(self.fragment.max_gathered, batches);
        Ok(batches.map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

/// The same batches, unless they have more rows than the plan was made for.
pub(super) fn at_most(rows: Option<usize>, batches: Batches) -> Batches {
    let Some(mut allowed) = rows else { return batches };
    let counted = move |batch: Result<RecordBatch>| {
        let batch = batch?;
        allowed = allowed.checked_sub(batch.num_rows()).ok_or(Failure::Underestimated)?;
        Ok(batch)
    };
    batches.map(counted).boxed()
}

impl fmt::Display for Gather {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.order {
            Some(order) => write!(formatter, "Gather, merging by [{order}]"),
            None => formatter.write_str("Gather"),
        }
    }
}

/// The rows of one fragment's tasks, sent straight to the tasks of another.
#[derive(Clone, Debug)]
pub struct Exchange {
    pub fragment: Fragment,
    pub partitioning: RowPartitioning,
    pub skew: Skew,
    /// About how many rows the fragment gives.
    pub rows: f64,
}

#[derive(Clone, Debug)]
pub enum RowPartitioning {
    /// Every task gets every row.
    Broadcast,
    /// A row goes to the task that would hold it if it were stored with this distribution key, and
    /// this hashing.
    Shuffle(Vec<Expression>, Hashing),
}

impl Operation for Exchange {
    const NAME: &str = "Exchange";

    fn run(self: Arc<Self>, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<Batches> {
        internal_err!("an exchange becomes a boundary between stages before it runs")
    }
}

impl fmt::Display for Exchange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.partitioning {
            RowPartitioning::Broadcast => formatter.write_str("Broadcast"),
            RowPartitioning::Shuffle(keys, _) => {
                let keys: Vec<_> = keys.iter().map(ToString::to_string).collect();
                write!(formatter, "Shuffle by [{}]", keys.join(", "))
            }
        }
    }
}

/// A few rows that the gateway has already computed. They cost one message a worker, where a
/// broadcast costs one for each pair, and the tasks that use them stay independent of each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayBroadcast {
    pub payload: Payload,
    /// Whether only the leading task produces them, so that they appear once in all.
    pub once: bool,
    /// The columns that are [keys](crate::physical::lookup_keys) of these very rows.
    pub lookup_keys: Vec<usize>,
    /// At the gateway, which then need not decode them.
    #[serde(skip)]
    pub rows: Option<RecordBatch>,
    /// Which of the planner's fetches they came from.
    #[serde(skip)]
    pub number: usize,
    /// Where they came from, for `EXPLAIN`.
    #[serde(skip)]
    pub source: Option<Plan>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    Inline(BroadcastHash, Bytes),
    /// Only the name travels with the plan.
    Cached(BroadcastHash, #[serde(skip)] Option<Arc<CachedBroadcast>>),
}

impl GatewayBroadcast {
    /// A hash of its rows.
    pub fn name(&self) -> BroadcastHash {
        match &self.payload {
            Payload::Inline(name, _) | Payload::Cached(name, _) => *name,
        }
    }

    pub fn batches(&self, context: &TaskContext) -> Result<Vec<RecordBatch>> {
        Ok(match &self.payload {
            _ if let Some(rows) = &self.rows => vec![rows.clone()],
            Payload::Inline(_, encoded) => decode_batches(encoded)?,
            Payload::Cached(..) => self.cached(context)?.batches()?,
        })
    }

    pub fn encoded_bytes(&self, context: &TaskContext) -> Result<usize> {
        Ok(match &self.payload {
            Payload::Inline(_, encoded) => encoded.len(),
            Payload::Cached(..) => self.cached(context)?.encoded().len(),
        })
    }

    fn cached(&self, context: &TaskContext) -> Result<Arc<CachedBroadcast>> {
        if let Payload::Cached(_, Some(broadcast)) = &self.payload {
            return Ok(broadcast.clone());
        }
        let running = provided::<RunningTask>(context)?;
        let named = running.broadcasts.iter().find(|it| it.name == self.name());
        Ok(named.ok_or(Failure::BroadcastMissing)?.clone())
    }

    /// At the gateway: the cached broadcasts that `plan` names.
    pub fn cached_in(plan: &Plan) -> Vec<Arc<CachedBroadcast>> {
        let broadcast = |broadcast_input: &GatewayBroadcast| match &broadcast_input.payload {
            Payload::Inline(..) => None,
            Payload::Cached(_, broadcast) => broadcast.clone(),
        };
        nodes_of(plan).filter_map(GatewayBroadcast::of).filter_map(broadcast).collect()
    }
}

impl Operation for GatewayBroadcast {
    const NAME: &str = "GatewayBroadcast";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        // A gateway runs these rows only when it stands for all of a fragment's tasks.
        if self.once && provided::<RunningTask>(&context).is_ok_and(|it| !it.task.leads) {
            return Ok(futures::stream::empty().boxed());
        }
        let batches = self.batches(&context)?;
        Ok(futures::stream::iter(batches).map(move |batch| relabel(batch, &schema)).boxed())
    }
}

impl fmt::Display for GatewayBroadcast {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if matches!(self.payload, Payload::Inline(..)) { "Inline" } else { "Cached" };
        let tasks = if self.once { "one" } else { "every" };
        write!(formatter, "{kind} broadcast from the gateway to {tasks} task")
    }
}
