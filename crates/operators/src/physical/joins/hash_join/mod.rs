//! The hash join. DataFusion's node only describes one, and this takes its place when it is run.
//!
//! The left side is [built](build) into an index, and the right [streams past it](probe). All the
//! runs of one node share that index, so a task may run it on each of its threads, or for each of
//! its segments. Rows come in the order of the right side's, and then any left rows that are given
//! alone. A large left side may have an index for [each slice](by_slice) of the right, which is
//! [merged](merging) with it if the right is stored in the order of the keys.
//!
//! A left side that does not fit in memory fails the attempt. The next one joins it [in
//! pieces](super::spilled_join).

mod build;
mod by_slice;
mod hoisting;
mod merging;
mod probe;
mod searching;

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::HashJoinExec;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use understudy_dispatch::{Batches, BroadcastHash, gathered};

use super::pairing::Pairing;
use crate::physical::{
    GatewayBroadcast, Operation, Payload, Plan, Sink, Spilling, with_like_inputs,
};
pub use build::MAX_HASH_TABLE_SHARE;
use build::{Coming, Left, coming};
use by_slice::Placing;
use probe::Right;
pub(crate) use searching::SearchingJoin;

/// For a plan that is about to be run. It is the last rewrite, since the others look for
/// DataFusion's node.
pub(crate) fn with_own_hash_joins(plan: &Plan) -> Result<Plan> {
    // These take the joins beneath them apart first.
    if Sink::of(plan).is_some() || Spilling::of(plan).is_some() {
        return Ok(plan.clone());
    }
    let inputs = plan.children().into_iter().map(with_own_hash_joins);
    let inputs = inputs.collect::<Result<Vec<_>>>()?;
    if plan.downcast_ref().is_some_and(|it: &HashJoinExec| !it.null_aware) && plan.fetch().is_none()
    {
        return Ok(HashJoin::standing_in_for(plan, inputs));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

/// A clone shares its index.
#[derive(Clone)]
pub(crate) struct HashJoin {
    pairing: Arc<Pairing>,
    /// The left side, if it is a cached broadcast whose index may be kept for later queries.
    broadcast: Option<BroadcastHash>,
    left: Arc<Mutex<Option<Coming<Left>>>>,
}

impl HashJoin {
    /// Does over `inputs` what `join` does, which is DataFusion's hash join.
    pub fn standing_in_for(join: &Plan, inputs: Vec<Plan>) -> Plan {
        let pairing = Arc::new(merging::in_stored_order(Pairing::of(join), &inputs[1]));
        let is_fixed = !pairing.on.iter().any(|(key, _)| is_volatile(key));
        let broadcast = GatewayBroadcast::of(&inputs[0]).filter(|it| is_fixed && !it.once);
        let broadcast = broadcast.and_then(|it| match it.payload {
            Payload::Cached(name, _) => Some(name),
            Payload::Inline(..) => None,
        });
        HashJoin { pairing, broadcast, left: Arc::default() }.in_place_of(join, inputs)
    }

    fn building(&self, sides: &[Plan], context: &Arc<TaskContext>) -> Result<Coming<Left>> {
        let mut known = self.left.lock();
        if let Some(building) = &*known {
            return Ok(building.clone());
        }
        let (pairing, in_blocks) = (&self.pairing, Right::has_blocks(&self.pairing, &sides[1]));
        let placing = in_blocks.then(|| Placing::of(pairing, sides, context)).flatten();
        let left = Left::of(pairing.clone(), &sides[0], self.broadcast, placing, context.clone())?;
        Ok(known.insert(coming(left)).clone())
    }
}

impl Operation for HashJoin {
    const NAME: &str = "HashJoin";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let left = self.building(inputs, &context)?.map_err(DataFusionError::Shared);
        let batch_rows = context.session_config().batch_size();
        let (pairing, right) =
            (self.pairing.clone(), Right::of(&self.pairing, &inputs[1], context)?);
        let joined = left.map_ok(move |left| probe::join(pairing, left, right, batch_rows));
        Ok(gathered(joined.try_flatten_stream().boxed(), schema, batch_rows))
    }

    fn afresh(&self) -> Option<HashJoin> {
        Some(HashJoin { left: Arc::default(), ..self.clone() })
    }
}

impl fmt::Debug for HashJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple(Self::NAME).field(&self.pairing).finish()
    }
}

impl fmt::Display for HashJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
