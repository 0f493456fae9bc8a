//! The distributed planner: from an optimized logical plan to fragments that workers can run.
//!
//! A [`StoredTable`] is how a logical plan names a table, and a [`BoundPlan`] is such a plan with
//! the values of its parameters. [`arrange`] orders its joins and aggregates, and [`distribute`]
//! cuts it into *fragments* wherever rows must move between nodes. `planning` lists the passes.
//!
//! The planner sends nothing itself. Where it needs rows in order to plan the rest, it asks its
//! [`Executor`]. Estimates decide only speed: every choice gives the same rows.

mod planning;

pub use planning::{
    BoundPlan, BroadcastRows, CacheDependency, DistributedPlans, ENOUGH_SAMPLED, Estimator,
    Executor, GenericPlan, IncrementalView, Join, Materializations, OnePartition, PlanContext,
    PlanKey, ReusablePlan, StoredTable, TableCache, TableSize, Tuning, Views, arrange, distribute,
    exchanges_repeat, extrapolate, filter_of, merge_again, origin, placing_row_id, reads,
    with_materializations, with_views,
};
