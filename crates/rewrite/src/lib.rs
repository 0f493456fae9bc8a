//! Logical plans: how they are built, and the rewrites that keep their meaning.
//!
//! DataFusion optimizes and executes, but it does not decide what a statement means. [`install`]
//! registers our functions and rules on gateways and workers alike, and holds back those of
//! DataFusion's rules that would change an answer. [`optimize`] runs them on a bound plan.

pub mod barrier;
pub mod copied_predicates;
pub mod failing_predicates;
mod fixed_keys;
pub mod inlined_depth;
pub mod lists;
pub mod logic;
pub mod markers;
pub mod materialization;
pub mod nodes;
pub mod null_safe_keys;
pub mod optimizer;
pub mod orderings;
pub mod parameters;
pub mod repeatability;
pub mod shared;
pub mod subplan;
mod text_counts;
pub mod turns;
pub mod zeros;

pub use barrier::Barrier;
pub use failing_predicates::with_lazy_logic;
pub use markers::{KEPT_ORDER, PLACE_IN_LIST};
pub use materialization::{Materialization, optimize, optimize_subplan, within_subplans};
pub use optimizer::{install, without_optional_rules};
pub use orderings::check_orderings;
pub use parameters::{
    Parameters, fixed_parameters, has_parameter, parameter_of, plan_with_values, with_any_values,
    with_values,
};
pub use repeatability::{is_repeatable, is_repeatable_expression};
pub use shared::Shared;
pub use subplan::{Apply, Runs, Subplan};
