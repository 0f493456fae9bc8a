//! Hash aggregation, in place of DataFusion's.
//!
//! A [table](table) finds each row's [group](groups), and adds the row to that group's
//! [totals](totals). Above a scan it does both on stored blocks, with as little decoded as it can.
//! Counts and sums by few codes are first [tallied](tally) for each block.
//! With no keys, counts and extremes come from zone maps where they can, and nothing is read.
//!
//! A [partial](partial) aggregate may give a group many times, so it empties its table when memory
//! is short. A [complete](complete) one must give each once, and spills.
//!
//! DataFusion's aggregate remains for functions that gather values, for sorted input, and for
//! expressions that are volatile, make arrays or [copy long values](keeps_little) many times. A
//! frugal attempt completes the groups of gathered values here too.

mod complete;
pub(crate) mod distinct_bits;
pub(in crate::physical) mod grouper;
mod groups;
mod partial;
mod sums;
mod table;
mod tally;
mod totals;

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode, PhysicalGroupBy,
};
use understudy_dispatch::Batches;

use super::overflow::with_checked_totals;
use crate::physical::bounds::kept_values::{is_long, keeps_little};
use crate::physical::reading::rows::can_compute;
use crate::physical::reading::source::Source;
use crate::physical::{Expression, Operation, Plan, with_like_inputs};
use table::{Aggregation, Output};
use totals::Function;

const MAX_SETS_OF_LONG_VALUES: usize = 64;

/// For a plan that is about to be run. Its other sums are [checked](with_checked_totals).
pub(crate) fn with_own_groupings(plan: &Plan) -> Result<Plan> {
    let inputs = plan.children().into_iter().map(with_own_groupings).collect::<Result<Vec<_>>>()?;
    if let Some(grouping) = Grouping::standing_in_for(plan) {
        return Ok(grouping.in_place_of(plan, inputs));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    with_checked_totals(if is_unchanged { plan.clone() } else { with_like_inputs(plan, inputs)? })
}

#[derive(Debug)]
struct Grouping {
    mode: AggregateMode,
    aggregation: Arc<Aggregation>,
    sets: Option<PhysicalGroupBy>,
}

impl Grouping {
    fn standing_in_for(plan: &Plan) -> Option<Grouping> {
        let aggregate = plan.downcast_ref::<AggregateExec>()?;
        let (mode, by, input) = (*aggregate.mode(), aggregate.group_expr(), aggregate.input());
        let (keys, sets) = (by.input_exprs(), (!by.is_single()).then(|| by.clone()));
        let is_partial = mode == AggregateMode::Partial;
        if *aggregate.input_order_mode() != InputOrderMode::Linear
            || aggregate.limit_options().is_some()
            || input.properties().partitioning.partition_count() > 1
            || !is_partial && (keys.is_empty() || sets.is_some())
            || sets.as_ref().is_some_and(|sets| !partial::can_number(sets))
        {
            return None;
        }
        let functions = (0..aggregate.aggr_expr().len()).map(|nth| Function::of(aggregate, nth));
        let mut functions = functions.collect::<Option<Vec<_>>>()?;
        if mode.input_mode() == AggregateInputMode::Partial {
            functions = Function::merging(&functions, keys.len());
        }
        let suits = |it: &Expression| it.is::<Column>() || can_compute(it, &input.schema());
        let inputs = functions.iter().flat_map(Function::inputs);
        let inputs = Vec::from_iter(inputs.chain(&keys).cloned());
        // Every set keeps a copy of a long value.
        let has_long_values = inputs.iter().any(|it| is_long(it, &input.schema()));
        let is_safe = inputs.iter().all(suits)
            && (!has_long_values || by.groups().len() <= MAX_SETS_OF_LONG_VALUES)
            && keeps_little(inputs, &input.schema());
        let fields = plan.schema().fields()[..keys.len()].to_vec();
        let aggregation = Arc::new(Aggregation { keys, fields, functions });
        is_safe.then_some(Grouping { mode, aggregation, sets })
    }
}

impl Operation for Grouping {
    const NAME: &str = "Grouping";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (mut source, of) = (Source::of(&inputs[0], context.clone())?, self.aggregation.clone());
        let rankings = of.functions.iter().map(Function::ranking).collect::<Option<Vec<_>>>();
        if let Some(ranking) = rankings.and_then(|mut all| all.pop()) {
            source.prefer(ranking);
        }
        if self.mode == AggregateMode::Partial {
            return partial::aggregate(source, of, self.sets.as_ref(), schema, &context);
        }
        let is_final = self.mode.output_mode() == AggregateOutputMode::Final;
        complete::aggregate(source, of, Output { schema, is_final }, context, 0)
    }
}

impl fmt::Display for Grouping {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
