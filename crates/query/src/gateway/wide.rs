//! Lowering a fragment and the exchanges below it into one plan that every worker of a wide system
//! runs. Its exchanges become multi-hop shuffles: see [`Ring`].

use std::collections::BTreeMap;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};

use super::Attempt;
use super::staged::with_key_columns;
use crate::dispatch::Assignment;
use crate::operators::{Exchange, Forwarded, Gather, Operation, Plan, Ring, RowPartitioning};
use crate::pools::PriorityPool;

/// The plan, and its tasks.
pub(super) fn lower(attempt: &Attempt, gather: &Gather) -> Result<(Plan, Vec<Assignment>)> {
    let (assignments, layout) =
        (attempt.retry_state.assign_all(&attempt.node().council.map()), &attempt.context.layout);
    let owners = assignments
        .iter()
        .flat_map(|(worker, slices)| slices.iter().map(|(slice, _)| (*slice, *worker)));
    let moved: BTreeMap<_, _> =
        owners.filter(|&(slice, worker)| layout.slice(slice).primary != worker).collect();
    let has_task =
        |worker| assignments.binary_search_by_key(&worker, |(worker, _)| *worker).is_ok();
    let replacements =
        moved.iter().map(|(&slice, &replacement)| (layout.slice(slice).primary, replacement));
    let ring = Ring {
        run: attempt.node().host.random(),
        stand_ins: replacements.filter(|&(primary, _)| !has_task(primary)).collect(),
        moved,
        max_peers: attempt.context.tuning.max_peers,
        pool: attempt.expected_pool().max(PriorityPool::Steady),
        is_merged: gather.order.is_some(),
    };
    let plan = forward(gather.fragment.plan.clone())?;
    Ok((ring.plan(plan.schema(), vec![plan]), assignments))
}

fn forward(plan: Plan) -> Result<Plan> {
    let lower = |node: Plan| {
        let Some(Exchange { fragment, partitioning }) = Exchange::of(&node) else {
            return Ok(Transformed::no(node));
        };
        let input = forward(fragment.plan.clone())?;
        let (input, keys) = match partitioning {
            RowPartitioning::Broadcast => (input, None),
            RowPartitioning::Shuffle(keys, hashing) => with_key_columns(input, keys.clone())
                .map(|(input, keys)| (input, Some((keys, *hashing))))?,
        };
        Ok(Transformed::yes(
            Forwarded { fragment: fragment.id, keys }.plan(node.schema(), vec![input]),
        ))
    };
    plan.transform_up(lower).data()
}
