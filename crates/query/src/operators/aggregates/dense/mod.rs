//! Counts and sums by one integer of small range, in arrays instead of a hash table.
//!
//! That is most of what a warehouse groups by: a day, a store, a product. Indexing by the key is
//! several times quicker than hashing it, and costs nothing to set up. Whether the range is small
//! is known only from the rows, so at the first batch that does not fit, or has a null, the rest
//! goes to the aggregate that this stands in for.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Int64Array, RecordBatch,
};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::functions_aggregate::count::Count;
use datafusion::functions_aggregate::sum::Sum;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use understudy_values::SqlState;

use super::overflow::with_checked_totals;
use crate::batches::Batches;
use crate::operators::{Expression, Given, Operation, Plan, with_like_inputs};

const MAX_SLOTS: usize = 1 << 17;
/// Beyond the first so many slots, there must be a row for every so many, or clearing them would
/// cost the most.
const FREE_SLOTS: usize = 1024;
const SLOTS_PER_ROW: usize = 16;

/// For a plan that is about to be run. Its other sums are [checked](with_checked_totals).
pub(crate) fn with_dense_aggregates(plan: &Plan) -> Result<Plan> {
    let inputs =
        plan.children().into_iter().map(with_dense_aggregates).collect::<Result<Vec<_>>>()?;
    if let Some(dense) = Dense::standing_in_for(plan) {
        let aggregate = with_checked_totals(plan.clone())?;
        return Ok(Dense { aggregate, ..dense }.in_place_of(plan, inputs));
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    with_checked_totals(if is_unchanged { plan.clone() } else { with_like_inputs(plan, inputs)? })
}

#[derive(Debug)]
struct Dense {
    aggregate: Plan,
    merges_states: bool,
    key: Expression,
    /// What is added up for each function. `None` counts rows.
    addends: Vec<Option<Expression>>,
}

impl Dense {
    fn standing_in_for(plan: &Plan) -> Option<Dense> {
        let aggregate = plan.downcast_ref::<AggregateExec>()?;
        let merges_states = match aggregate.mode() {
            AggregateMode::Partial => false,
            AggregateMode::PartialReduce | AggregateMode::Final => true,
            _ => return None,
        };
        let (schema, functions) = (plan.schema(), aggregate.aggr_expr());
        let [(key, _)] = aggregate.group_expr().expr() else { return None };
        let is_plain = aggregate.group_expr().is_single()
            && *aggregate.input_order_mode() == InputOrderMode::Linear
            && aggregate.limit_options().is_none()
            && aggregate.filter_expr().iter().all(Option::is_none)
            && schema.fields().len() == 1 + functions.len()
            && matches!(
                schema.field(0).data_type(),
                DataType::Int16 | DataType::Int32 | DataType::Int64 | DataType::Date32
            );
        if !is_plain {
            return None;
        }
        let mut addends = Vec::new();
        for (column, function) in (1..).zip(functions) {
            let (counts, sums) =
                (function.fun().inner().is::<Count>(), function.fun().inner().is::<Sum>());
            let [argument] = &function.expressions()[..] else { return None };
            let result = schema.field(column).data_type();
            if function.is_distinct()
                || !(counts || sums)
                || !matches!(result, DataType::Int64 | DataType::Decimal128(..))
            {
                return None;
            }
            addends.push(if merges_states {
                Some(Arc::new(Column::new(aggregate.input().schema().field(column).name(), column))
                    as Expression)
            } else if sums {
                Some(argument.clone())
            } else if argument
                .downcast_ref::<Literal>()
                .is_some_and(|literal| !literal.value().is_null())
            {
                None
            } else {
                return None;
            });
        }
        // The batch that does not fit is computed twice.
        if addends.iter().flatten().chain([key]).any(is_volatile) {
            return None;
        }
        Some(Dense { aggregate: plan.clone(), merges_states, key: key.clone(), addends })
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
        let (input, mut batches) = (inputs[0].clone(), inputs[0].execute(0, context.clone())?);
        let mut table = Table::new(
            &self,
            &schema,
            MemoryConsumer::new(Self::NAME).register(context.memory_pool()),
        );
        let batch_rows = context.session_config().batch_size();
        let aggregating = async move {
            while let Some(batch) = batches.try_next().await? {
                if table.add(&self, &batch)? {
                    continue;
                }
                let rest = stream::iter([Ok(batch)]).chain(batches);
                let fall_back = |rest: Batches| {
                    with_like_inputs(
                        &self.aggregate,
                        vec![Given::once(rest).in_place_of(&input, Vec::new())],
                    )?
                    .execute(0, context)
                };
                // A partial aggregate may give a group twice. One that merges must not, and can
                // take its own results.
                return Result::<Batches>::Ok(if self.merges_states {
                    fall_back(table.into_batches(&input.schema(), batch_rows)?.chain(rest).boxed())?
                        .boxed()
                } else {
                    table.into_batches(&schema, batch_rows)?.chain(fall_back(rest.boxed())?).boxed()
                });
            }
            table.into_batches(&schema, batch_rows)
        };
        Ok(aggregating.try_flatten_stream().boxed())
    }
}

impl fmt::Display for Dense {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

/// A slot for each key from `first` on.
struct Table {
    first: i64,
    rows: Vec<i64>,
    totals: Vec<Totals>,
    rows_seen: usize,
    memory: MemoryReservation,
}

enum Totals {
    Rows,
    Integers(Vec<i64>),
    Decimals(Vec<i128>),
}

impl Table {
    fn new(dense: &Dense, schema: &SchemaRef, memory: MemoryReservation) -> Table {
        let totals = (1..).zip(&dense.addends).map(|(column, addend)| {
            match schema.field(column).data_type() {
                _ if addend.is_none() => Totals::Rows,
                DataType::Int64 => Totals::Integers(Vec::new()),
                _ => Totals::Decimals(Vec::new()),
            }
        });
        Table { first: 0, rows: Vec::new(), totals: totals.collect(), rows_seen: 0, memory }
    }

    /// False, with nothing added, if the batch does not suit.
    fn add(&mut self, dense: &Dense, batch: &RecordBatch) -> Result<bool> {
        let evaluate =
            |expression: &Expression| expression.evaluate(batch)?.into_array(batch.num_rows());
        let keys = cast(&evaluate(&dense.key)?, &DataType::Int64)?;
        let addends = dense.addends.iter().flatten().map(evaluate).collect::<Result<Vec<_>>>()?;
        if keys.null_count() > 0 || addends.iter().any(|addend| addend.null_count() > 0) {
            return Ok(false);
        }
        let keys = keys.as_primitive::<Int64Type>().values();
        let Some(&some) = keys.first() else { return Ok(true) };
        let (least, greatest) =
            keys.iter().fold((some, some), |(low, high), &key| (low.min(key), high.max(key)));
        self.rows_seen += keys.len();
        if !self.cover(least, greatest) {
            return Ok(false);
        }
        let (first, mut addends) = (self.first, addends.iter());
        let slots = || keys.iter().map(|key| (key - first) as usize);
        slots().for_each(|slot| self.rows[slot] += 1);
        let mut overflows = false;
        for totals in &mut self.totals {
            let mut next = || addends.next().expect("each sum has an addend");
            match totals {
                Totals::Rows => {}
                Totals::Integers(sums) => slots()
                    .zip(next().as_primitive::<Int64Type>().values())
                    .for_each(|(slot, value)| {
                        let (sum, wraps) = sums[slot].overflowing_add(*value);
                        (sums[slot], overflows) = (sum, overflows | wraps);
                    }),
                Totals::Decimals(sums) => slots()
                    .zip(next().as_primitive::<Decimal128Type>().values())
                    .for_each(|(slot, value)| {
                        let (sum, wraps) = sums[slot].overflowing_add(*value);
                        (sums[slot], overflows) = (sum, overflows | wraps);
                    }),
            }
        }
        if overflows {
            return Err(SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error("a sum is out of range").into());
        }
        Ok(true)
    }

    /// Grows to have slots for these keys, if it may.
    fn cover(&mut self, least: i64, greatest: i64) -> bool {
        if self.rows.is_empty() {
            self.first = least;
        }
        let first = self.first.min(least);
        let last = greatest.max(self.first + self.rows.len().saturating_sub(1) as i64);
        let allowed = (FREE_SLOTS + SLOTS_PER_ROW * self.rows_seen).min(MAX_SLOTS);
        if last.abs_diff(first) >= allowed as u64 {
            return false;
        }
        let kept = (self.first - first) as usize..(last - first) as usize + 1;
        if kept.end > self.rows.len() {
            if self
                .memory
                .try_resize(kept.end * size_of::<i128>() * (1 + self.totals.len()))
                .is_err()
            {
                return false;
            }
            self.first = first;
            widen(&mut self.rows, &kept);
            for totals in &mut self.totals {
                match totals {
                    Totals::Rows => {}
                    Totals::Integers(sums) => widen(sums, &kept),
                    Totals::Decimals(sums) => widen(sums, &kept),
                }
            }
        }
        true
    }

    fn into_batches(self, schema: &SchemaRef, batch_rows: usize) -> Result<Batches> {
        let used: Vec<usize> = (0..self.rows.len()).filter(|&slot| self.rows[slot] > 0).collect();
        let batch = |slots: &[usize]| {
            let keys =
                Int64Array::from_iter_values(slots.iter().map(|&slot| self.first + slot as i64));
            let integers = |all: &[i64]| {
                Arc::new(Int64Array::from_iter_values(slots.iter().map(|&slot| all[slot])))
            };
            let totals =
                self.totals.iter().zip(&schema.fields()[1..]).map(|(totals, field)| -> ArrayRef {
                    match totals {
                        Totals::Rows => integers(&self.rows),
                        Totals::Integers(sums) => integers(sums),
                        Totals::Decimals(sums) => Arc::new(
                            Decimal128Array::from_iter_values(slots.iter().map(|&slot| sums[slot]))
                                .with_data_type(field.data_type().clone()),
                        ),
                    }
                });
            let columns =
                [cast(&keys, schema.field(0).data_type())?].into_iter().chain(totals).collect();
            Ok(RecordBatch::try_new(schema.clone(), columns)?)
        };
        Ok(stream::iter(used.chunks(batch_rows).map(batch).collect::<Vec<_>>()).boxed())
    }
}

/// Moves the slots up to `kept.start`, and makes `kept.end` of them.
fn widen<T: Copy + Default>(slots: &mut Vec<T>, kept: &Range<usize>) {
    slots.splice(..0, std::iter::repeat_n(T::default(), kept.start));
    slots.resize(kept.end, T::default());
}
