//! Aggregates of up to some thousands of groups, with no hashing for each row.
//!
//! That is most of what a warehouse groups by: a day, a store, a product, a kind of payment. The
//! [groups](groups) are found by indexing with an integer, or once for each run or dictionary code
//! of a stored block. The [totals](totals) are added up from 64-bit values. With no groups, counts
//! and extremes come from zone maps where they can, and nothing is read.
//!
//! How many groups there are is known only from the rows. So when they prove too many, the rest of
//! the rows go to the aggregate that this stands in for.

mod groups;
mod sums;
mod totals;

use std::fmt;
use std::sync::Arc;
use std::task::{Poll, ready};

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use understudy_storage::Zone;

use super::overflow::with_checked_totals;
use crate::batches::Batches;
use crate::operators::bounds::kept_values::keeps_little;
use crate::operators::bounds::sort_memory::cut;
use crate::operators::reading::rows::{Rows, can_compute};
use crate::operators::reading::source::{Source, Turn, in_turns};
use crate::operators::reading::steps::scan_of_blocks;
use crate::operators::{Expression, Given, Operation, Plan, with_like_inputs};
use groups::Groups;
use totals::{Function, Total};

const MAX_GROUPS: usize = 1 << 17;
/// The table cannot spill, so long keys must leave the memory to operators that can.
const MAX_KEY_BYTES: usize = 4 << 20;

/// For a plan that is about to be run. Its other sums are [checked](with_checked_totals).
pub(crate) fn with_dense_aggregates(plan: &Plan) -> Result<Plan> {
    let inputs =
        plan.children().into_iter().map(with_dense_aggregates).collect::<Result<Vec<_>>>()?;
    if let Some(dense) = Dense::standing_in_for(plan) {
        return Ok(dense.in_place_of(plan, inputs));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    with_checked_totals(if is_unchanged { plan.clone() } else { with_like_inputs(plan, inputs)? })
}

#[derive(Debug)]
struct Dense {
    aggregate: Plan,
    merges_states: bool,
    reads_blocks: bool,
    keys: Vec<Expression>,
    functions: Vec<Function>,
}

impl Dense {
    fn standing_in_for(plan: &Plan) -> Option<Dense> {
        let aggregate = plan.downcast_ref::<AggregateExec>()?;
        let merges_states = match aggregate.mode() {
            AggregateMode::Partial => false,
            AggregateMode::PartialReduce | AggregateMode::Final => true,
            _ => return None,
        };
        let (keys, input) = (aggregate.group_expr().input_exprs(), aggregate.input().schema());
        let reads_blocks = !merges_states && scan_of_blocks(aggregate.input()).is_some();
        let is_plain = aggregate.group_expr().is_single()
            && *aggregate.input_order_mode() == InputOrderMode::Linear
            && aggregate.limit_options().is_none()
            && (reads_blocks || groups::are_indexed(&plan.schema().fields()[..keys.len()]));
        if !is_plain {
            return None;
        }
        let functions = (0..aggregate.aggr_expr().len())
            .map(|nth| Function::of(aggregate, nth, merges_states))
            .collect::<Option<Vec<_>>>()?;
        let inputs = functions.iter().flat_map(Function::inputs);
        let computed = Vec::from_iter(inputs.chain(&keys).cloned());
        (computed.iter().all(|it| can_compute(it, &input)) && keeps_little(computed, &input)).then(
            || Dense { aggregate: plan.clone(), merges_states, reads_blocks, keys, functions },
        )
    }
}

impl Operation for Dense {
    const NAME: &str = "Dense";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (input, mut source) = (inputs[0].clone(), Source::of(&inputs[0], context.clone())?);
        let rankings = self.functions.iter().map(Function::ranking).collect::<Option<Vec<_>>>();
        if let Some(ranking) = rankings.and_then(|mut all| all.pop()) {
            source.prefer(ranking);
        }
        let memory = MemoryConsumer::new(Self::NAME).register(context.memory_pool());
        let mut table = Table::new(self.clone(), &schema, memory)?;
        let batch_rows = context.session_config().batch_size();
        let aggregating = async move {
            // It ends early with any rows that the table has not taken.
            let turns = stream::poll_fn(|task| {
                let turn = source.poll_turn(task, &mut |zone, rows| table.settle(zone, rows));
                Poll::Ready(match ready!(turn)? {
                    Turn::Rows(rows) if !table.add(&rows)? => Some(Ok(Some(Some(rows)))),
                    Turn::Rows(_) if !table.has_room() => Some(Ok(Some(None))),
                    Turn::Rows(_) | Turn::Nothing => Some(Ok(None)),
                    Turn::End => None,
                })
            });
            let Some(refused) = in_turns(turns).boxed().try_next().await? else {
                return table.into_batches(&schema, batch_rows);
            };
            let refused = refused.map(|rows: Rows| rows.to_batch(&input.schema()));
            let rest = stream::iter(refused).chain(source.into_batches(input.schema()));
            let fall_back = |rest: Batches| {
                let rest = Given::once(rest).in_place_of(&input, Vec::new());
                with_like_inputs(&with_checked_totals(self.aggregate.clone())?, vec![rest])?
                    .execute(0, context)
            };
            // A partial aggregate may give a group twice. One that merges must not, and can take
            // its own results.
            Ok(if self.merges_states {
                fall_back(table.into_batches(&input.schema(), batch_rows)?.chain(rest).boxed())?
            } else {
                table.into_batches(&schema, batch_rows)?.chain(fall_back(rest.boxed())?).boxed()
            })
        };
        Ok(aggregating.try_flatten_stream().boxed())
    }
}

impl fmt::Display for Dense {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

struct Table {
    dense: Arc<Dense>,
    groups: Groups,
    /// How many rows each group has, if anything is counted. Most counts are just that.
    rows: Option<Vec<i64>>,
    totals: Vec<Total>,
    memory: MemoryReservation,
}

impl Table {
    fn new(dense: Arc<Dense>, schema: &SchemaRef, memory: MemoryReservation) -> Result<Table> {
        let groups = Groups::new(&schema.fields()[..dense.keys.len()], dense.reads_blocks)?;
        let totals = dense.functions.iter().map(|it| Total::new(it, !dense.keys.is_empty()));
        let totals = totals.collect::<Result<Vec<_>>>()?;
        let rows = totals.iter().any(|total| matches!(total, Total::Count(_))).then(Vec::new);
        Ok(Table { dense, groups, rows, totals, memory })
    }

    /// False, with nothing added, if the keys of these rows do not suit.
    fn add(&mut self, rows: &Rows) -> Result<bool> {
        let Some(ids) = self.groups.find(&self.dense.keys, rows)? else { return Ok(false) };
        let groups = self.groups.len();
        for (total, function) in self.totals.iter_mut().zip(&self.dense.functions) {
            total.add(function, rows, &ids, groups, self.rows.as_deref().unwrap_or_default())?;
        }
        self.rows.iter_mut().for_each(|counts| sums::count(counts, &ids, groups));
        Ok(true)
    }

    /// Adds a zone's rows without reading them, if every function can.
    fn settle(&mut self, zone: &Zone<'_>, rows: &dyn Fn() -> Option<usize>) -> bool {
        let mut each = self.totals.iter().zip(&self.dense.functions);
        if !self.dense.keys.is_empty() || !each.all(|(it, of)| it.can_settle(of, zone, rows)) {
            return false;
        }
        let counted = if self.rows.is_some() { rows().unwrap_or(0) } else { 0 };
        self.rows.iter_mut().for_each(|counts| sums::count_one_group(counts, counted));
        let each = self.totals.iter_mut().zip(&self.dense.functions);
        each.for_each(|(total, function)| total.settle(function, zone, counted));
        true
    }

    fn has_room(&mut self) -> bool {
        let of_totals: usize = self.totals.iter().map(Total::memory_bytes).sum();
        let bytes = self.groups.memory_bytes() + self.groups.len() * size_of::<i64>() + of_totals;
        self.groups.len() <= MAX_GROUPS
            && self.groups.memory_bytes() <= MAX_KEY_BYTES
            && (bytes <= self.memory.size() || self.memory.try_resize(bytes).is_ok())
    }

    fn into_batches(self, schema: &SchemaRef, batch_rows: usize) -> Result<Batches> {
        let groups = self.groups.len();
        if groups == 0 {
            return Ok(stream::empty().boxed());
        }
        let (mut columns, rows) = (self.groups.into_keys()?, self.rows.unwrap_or_default());
        for total in self.totals {
            let data_type = schema.field(columns.len()).data_type();
            columns.extend(total.into_state(data_type, groups, &rows)?);
        }
        let options = RecordBatchOptions::new().with_row_count(Some(groups));
        Ok(cut(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?, batch_rows))
    }
}
