//! A fragment with exchanges below it, as one plan that every worker of a wide system runs: see [`Ring`].

use std::collections::BTreeMap;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};

use super::Attempt;
use super::routing::Share;
use super::staged::with_key_columns;
use crate::lanes::Lane;
use crate::operators::{Dealing, Exchange, Forwarded, Gather, Operation, Plan, Ring};

/// The plan, and its tasks.
pub(super) fn lower(attempt: &Attempt, gather: &Gather) -> Result<(Plan, Vec<Share>)> {
    let (shares, layout) = (attempt.setbacks.share_out_all(&attempt.node().council.map()), attempt.layout());
    let owners = shares.iter().flat_map(|(worker, slices)| slices.iter().map(|(slice, _)| (*slice, *worker)));
    let moved: BTreeMap<_, _> =
        owners.filter(|&(slice, worker)| layout.slice(slice).primary != worker).collect();
    let has_task = |worker| shares.binary_search_by_key(&worker, |(worker, _)| *worker).is_ok();
    let heirs = moved.iter().map(|(&slice, &heir)| (layout.slice(slice).primary, heir));
    let ring = Ring {
        run: attempt.node().host.random(),
        stand_ins: heirs.filter(|&(primary, _)| !has_task(primary)).collect(),
        moved,
        most_peers: attempt.tuning().most_peers,
        lane: attempt.expected_lane().max(Lane::Steady),
        is_merged: gather.order.is_some(),
    };
    let plan = forward(gather.fragment.plan.clone())?;
    Ok((ring.plan(plan.schema(), vec![plan]), shares))
}

fn forward(plan: Plan) -> Result<Plan> {
    let lower = |node: Plan| {
        let Some(Exchange { fragment, dealing }) = Exchange::of(&node) else {
            return Ok(Transformed::no(node));
        };
        let input = forward(fragment.plan.clone())?;
        let (input, keys) = match dealing {
            Dealing::Broadcast => (input, None),
            Dealing::Shuffle(keys) => {
                with_key_columns(input, keys.clone()).map(|(input, keys)| (input, Some(keys)))?
            }
        };
        Ok(Transformed::yes(Forwarded { fragment: fragment.id, keys }.plan(node.schema(), vec![input])))
    };
    plan.transform_up(lower).data()
}
