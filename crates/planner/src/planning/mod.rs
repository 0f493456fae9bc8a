//! The distributed planner: greedy join ordering, and cost-based placement of exchanges.
//!
//! First `views` lets aggregates use rollups. DataFusion then makes the physical plan
//! that one thread would run if it had all the rows. These passes rewrite it, guided by the row
//! counts of `estimate`:
//!
//! 1. `semi_joins` moves each `IN` down to the table that it tests.
//! 2. `join_order` orders the joins, and chooses the side of each that is hashed or, for
//!    `dimensions`, looked up.
//! 3. `distinct_aggregates` makes a grouping of each distinct count of many rows.
//! 4. `percentiles` adds a first pass for a percentile or a mode of very many values.
//!    `partition_totals` does so for a window that only gives totals of a few partitions.
//! 5. `early_aggregate` moves an aggregate below a join that only supplies labels for its groups.
//! 6. `top_of_each` drops rows beneath a window that a condition on their rank would reject.
//!    `nearest_matches` spares a join beneath it, or beneath a `max`, from finding them at all.
//! 7. `recursive_joins` has a recursion hash a small table once, and not its last round each time.
//! 8. `distribute` decides where each node runs, adds runtime filters, and cuts the plan into
//!    fragments wherever rows must move.
//!
//! Planning is adaptive. The last pass may have a join's small side computed, through an
//! [`Executor`], and plans the rest for the rows that it really has. A plan therefore belongs to
//! one attempt at one snapshot. Most can be made into a [`ReusablePlan`], from which later attempts
//! with other values get theirs without planning.
//!
//! Two invariants hold. Estimates decide only speed: every choice gives the same rows, and a query
//! that runs out of memory gets a [cautious](Tuning::cautious) plan. And every node has one
//! partition, because parallelism comes from tasks.
//!
//! There is no exhaustive search over join orders, and there are no stored statistics or
//! histograms: sizes come from samples of a few workers. A plan names no workers either. Its tasks
//! are routed when it runs, so that they can avoid a worker that has just failed.

mod aggregation;
mod common_subplans;
mod conditions;
mod context;
mod dimensions;
mod distinct_aggregates;
mod distinct_bitmaps;
mod distribute;
mod distributed_plans;
mod early_aggregate;
mod estimate;
mod few_values;
mod generic;
mod join_keys;
mod join_order;
mod likely_distribution;
mod lineage;
mod materialized;
mod nearest_matches;
mod partition_totals;
mod percentiles;
mod recursive_joins;
mod repeatability;
mod semi_joins;
mod statistics;

mod table;
mod table_cache;
mod time_ranges;
mod top_of_each;
mod tuning;
mod views;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use understudy_operators::{Concat, InTurn, Operation, PerPart, Plan, with_inputs};

pub use conditions::filter_of;
pub use context::{Executor, PlanContext};
pub use distribute::{ReusablePlan, distribute};
pub use distributed_plans::{DistributedPlans, PlanKey};
pub use estimate::Estimator;
pub use generic::{BoundPlan, GenericPlan};
pub use lineage::{Join, origin};
pub use materialized::{Materializations, with_materializations};
pub use repeatability::{exchanges_repeat, placing_row_id};
pub use statistics::{ENOUGH_SAMPLED, TableSize, extrapolate};

pub use table::{StoredTable, reads};
pub use table_cache::{BroadcastRows, CacheDependency, TableCache};
pub use tuning::Tuning;
pub use views::with_views;
pub use views::{IncrementalView, Views};

/// The passes that do not depend on where the rows are.
pub fn arrange(plan: Plan, estimator: &Estimator, tuning: &Tuning) -> Result<Plan> {
    let ordered = join_order::rewrite(&semi_joins::lower(plan)?, estimator)?;
    let grouped = distinct_aggregates::rewrite(ordered, estimator, tuning.gather_rows)?;
    let bounded = percentiles::rewrite(grouped, estimator, tuning.max_percentile_values)?;
    let totalled = partition_totals::rewrite(bounded, estimator, tuning.gather_rows)?;
    let early = early_aggregate::rewrite(totalled, estimator, tuning)?;
    let sifted = top_of_each::rewrite(early, estimator, tuning)?;
    recursive_joins::rewrite(nearest_matches::rewrite(sifted, estimator)?, estimator, tuning)
}

/// Adds over `outputs`, which come from several tasks of `fragment`, the step that reduced each
/// task's own rows: merging partial aggregates, sorting, or a limit.
pub fn merge_again(fragment: &Plan, outputs: Plan) -> Result<Plan> {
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

/// Leaves every node with one partition. It is the only physical rule that runs. DataFusion's own
/// rules plan for the threads of one process, and take longer than a short query does.
#[derive(Debug)]
pub struct OnePartition;

impl PhysicalOptimizerRule for OnePartition {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let concatenate = |node: Plan| {
            Ok(if let Some(union) = node.downcast_ref::<UnionExec>() {
                Transformed::yes(Concat.plan(node.schema(), union.inputs().clone()))
            } else if node.output_partitioning().partition_count() != 1 {
                Transformed::yes(Concat.plan(node.schema(), vec![node]))
            } else if let Some(list) = InTurn::for_sort(&node) {
                Transformed::yes(list)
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
