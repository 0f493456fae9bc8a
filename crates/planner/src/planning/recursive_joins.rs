//! The side that is hashed, where a recursion joins its last round to a table.
//!
//! The last round is usually the smaller. But a recursion keeps the hash table of a side that does
//! not change, so a table that the gateway has room for is read once for all rounds. A larger one
//! stays on the right, where each round asks its workers for just the keys that it has.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_plan::joins::HashJoinExec;
use understudy_operators::{Indexing, LastRound, Operation, Plan, nodes_of};

use super::join_order::swapped;
use super::lineage::{Join, is_repeatable};
use super::{Estimator, Tuning};

pub(super) fn rewrite(plan: Plan, estimator: &Estimator, tuning: &Tuning) -> Result<Plan> {
    let has = |plan: &Plan, test: fn(&Plan) -> bool| nodes_of(plan).any(test);
    let is_round = |node: &Plan| LastRound::of(node).is_some();
    // The sides of a join beneath an `Indexing` must stay where they are.
    if !has(&plan, is_round) || has(&plan, |node| Indexing::of(node).is_some()) {
        return Ok(plan);
    }
    let swap = |node: Plan| {
        let gains = |Join { sides: [round, table], .. }| {
            has(round, is_round)
                && is_repeatable(table)
                && estimator.of(table).hashing_cost(&table.schema())
                    <= tuning.max_cached_broadcast_bytes()
        };
        match node.is::<HashJoinExec>() && Join::of(&node).is_some_and(gains) {
            true => swapped(&node).map(Transformed::yes),
            false => Ok(Transformed::no(node)),
        }
    };
    plan.transform_up(swap).data()
}
