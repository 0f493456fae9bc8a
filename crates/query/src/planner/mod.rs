//! From a logical plan to fragments.
//!
//! DataFusion first makes the plan that one thread would run if it had all the rows. Then, guided by `estimate`:
//!
//! 1. `semi_joins` moves each `IN` down to its table, and `join_order` arranges the joins, and chooses the side of each that is held in memory;
//! 2. `early_aggregate` moves aggregates below joins that only label their groups;
//! 3. `distribute` decides where each node runs, and cuts the plan where rows must move.
//!
//! Estimates decide only speed. Every choice gives the same rows.

mod conditions;
mod context;
mod distribute;
mod early_aggregate;
mod estimate;
mod join_order;
mod likely_distribution;
mod lineage;
mod materialized;
mod semi_joins;
mod statistics;

mod table;
mod table_cache;
mod tuning;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;

pub use conditions::filter_of;
pub(crate) use context::{Executor, PlanContext};
pub(crate) use distribute::distribute;
pub(crate) use estimate::Estimator;
pub(crate) use materialized::{Materializations, with_materializations};
pub(crate) use statistics::{TableSize, extrapolate};

pub use table::{StoredTable, reads};
pub(crate) use table_cache::{BroadcastRows, TableCache};
pub use tuning::Tuning;

use crate::operators::{Concat, Operation, PerPart, Plan, with_inputs};

/// The passes that do not depend on where the rows are.
pub(crate) fn arrange(plan: Plan, estimator: &Estimator) -> Result<Plan> {
    early_aggregate::rewrite(join_order::rewrite(&semi_joins::lower(plan)?, estimator)?, estimator)
}

/// Does to `outputs`, which come from several tasks that run `fragment`, what will shrink them as its top node
/// shrank each task's own rows.
pub(crate) fn merge_again(fragment: &Plan, outputs: Plan) -> Result<Plan> {
    match fragment.downcast_ref::<AggregateExec>() {
        Some(partial) if early_aggregate::is_simple_partial(partial) => {
            early_aggregate::reduce(partial, outputs)
        }
        Some(reducing) if *reducing.mode() == AggregateMode::PartialReduce => {
            with_inputs(fragment, vec![outputs])
        }
        _ if PerPart::of(fragment).is_some() => merge_again(fragment.children()[0], outputs),
        _ if fragment.is::<SortExec>() || fragment.is::<LocalLimitExec>() => {
            with_inputs(fragment, vec![outputs])
        }
        _ => Ok(outputs),
    }
}

/// Leaves every node with one partition. It is the only physical rule that runs: DataFusion's own plan for the
/// threads of one process, and cost more than a short query does.
#[derive(Debug)]
pub(crate) struct OnePartition;

impl PhysicalOptimizerRule for OnePartition {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let concatenate = |node: Plan| {
            Ok(if let Some(union) = node.downcast_ref::<UnionExec>() {
                Transformed::yes(Concat.plan(node.schema(), union.inputs().clone()))
            } else if node.output_partitioning().partition_count() != 1 {
                Transformed::yes(Concat.plan(node.schema(), vec![node]))
            } else {
                Transformed::no(node)
            })
        };
        plan.transform_up(concatenate).data()
    }

    fn name(&self) -> &str {
        "one_partition"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
