//! Keeping semi-joins and anti-joins linear in the duplicates of a key.
//!
//! A join with a filter tests every pair of equal keys, even where only the first match of a row
//! matters. A key that occurs n times on each side then costs n² steps. But a row of the
//! *subquery's* side, the one that the join does not return, is of no use if an earlier row would
//! match all that it does. Such rows are dropped just before the join. A join on keys alone is
//! linear as it is, and gets this only if it has run out of memory before.
//!
//! Dropping them is never necessary for the answer, so nothing here spills: when memory is short
//! the rows that have been seen are forgotten. Nothing depends on an estimate either, since the
//! keys with many duplicates are often those of which least is known.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::arrow::array::{
    ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, new_empty_array,
};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{
    DataType, Field, Float32Type, Float64Type, Schema, SchemaRef, UInt32Type, UInt64Type,
};
use datafusion::arrow::row::{OwnedRow, RowConverter, SortField};
use datafusion::common::{HashMap, JoinSide, JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, lit};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use futures::StreamExt;
use understudy_dispatch::{Batches, is_frugal};
use understudy_host::miniature::scaled;
use understudy_values::checkpoint;

use crate::environment::{Environment, provided};
use crate::physical::{Expression, Operation, Plan, with_like_inputs};

/// If no key is hashed more often than this, no probing row finds more matches, and that side is
/// left alone. It is usually much the larger.
const MAX_HARMLESS_DUPLICATES: u8 = 16;

/// The rows that have been seen are forgotten when they take this fraction of the memory for
/// queries.
const MEMORY_SHARE: usize = 32;

/// About what the least and the greatest value of one key take.
const EXTREMES_BYTES: usize = 128;

/// The most rows that are looked at between two checkpoints. Each may cost several allocations.
const CHUNK_ROWS: usize = 8192;

/// For a plan that is about to be run.
pub(crate) fn before_semi_joins(plan: &Plan) -> Result<Plan> {
    let mut inputs =
        plan.children().into_iter().map(before_semi_joins).collect::<Result<Vec<_>>>()?;
    if let Some(join) = SemiJoin::of(plan) {
        let (keys, compared) = join.what_matters();
        let is_needed = Arc::new(AtomicBool::new(true));
        if join.subquery == JoinSide::Right && !join.on.is_empty() {
            is_needed.store(false, Relaxed);
            let keys = join.on.iter().map(|(key, _)| key.clone()).collect();
            let watch = DetectDuplicates { keys, found: is_needed.clone() };
            inputs[0] = watch.in_place_of(&inputs[0], vec![inputs[0].clone()]);
        }
        let side = &mut inputs[usize::from(join.subquery == JoinSide::Right)];
        *side = Deduplicate { keys, compared, is_needed }.in_place_of(side, vec![side.clone()]);
    }
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

/// Whether the node is one of those added here, which pass on rows of their input unchanged.
pub(crate) fn is_deduplication(node: &Plan) -> bool {
    Deduplicate::of(node).is_some() || DetectDuplicates::of(node).is_some()
}

struct SemiJoin<'p> {
    on: &'p [(Expression, Expression)],
    filter: Option<&'p JoinFilter>,
    subquery: JoinSide,
}

impl<'p> SemiJoin<'p> {
    fn of(plan: &'p Plan) -> Option<SemiJoin<'p>> {
        let (kind, on, filter) = match plan.downcast_ref::<HashJoinExec>() {
            Some(join) if join.filter().is_none() && !join.null_aware && !is_frugal() => {
                return None;
            }
            Some(join) => (join.join_type(), join.on(), join.filter()),
            None => plan
                .downcast_ref::<NestedLoopJoinExec>()
                .map(|join| (join.join_type(), &[][..], join.filter()))?,
        };
        let subquery = match kind {
            JoinType::LeftSemi | JoinType::LeftAnti => JoinSide::Right,
            JoinType::RightSemi | JoinType::RightAnti => JoinSide::Left,
            _ => return None,
        };
        let conditions = on.iter().flat_map(|(left, right)| [left, right]);
        let varies = conditions.chain(filter.map(JoinFilter::expression)).any(is_volatile);
        (!varies).then_some(SemiJoin { on, filter, subquery })
    }

    /// The values of a subquery's row that decide what it matches. The second is a column that is
    /// only compared with the other side, as in `b.id <> a.id` or `b.day > a.day`: among rows that
    /// agree on the rest, if any passes such a test then the least or the greatest does.
    fn what_matters(&self) -> (Vec<Expression>, Option<Expression>) {
        let own_key = |(left, right): &(Expression, Expression)| {
            if self.subquery == JoinSide::Left { left.clone() } else { right.clone() }
        };
        let (mut keys, mut compared): (Vec<_>, _) = (self.on.iter().map(own_key).collect(), None);
        let Some(filter) = self.filter else { return (keys, compared) };
        let own_columns = |expression: &Expression| -> Vec<Expression> {
            let own = |column: Column| {
                let source = &filter.column_indices()[column.index()];
                (source.side == self.subquery)
                    .then(|| Arc::new(Column::new(column.name(), source.index)) as _)
            };
            collect_columns(expression).into_iter().filter_map(own).collect()
        };
        for test in split_conjunction(filter.expression()) {
            let comparison = test.downcast_ref::<BinaryExpr>();
            let comparison =
                comparison.filter(|test| matches!(test.op(), Lt | LtEq | Gt | GtEq | NotEq));
            let is_bare = |ours: &Expression, theirs: &Expression| {
                ours.is::<Column>() && own_columns(theirs).is_empty()
            };
            let compares_column = comparison.is_some_and(|test| {
                is_bare(test.left(), test.right()) || is_bare(test.right(), test.left())
            });
            match compares_column && compared.is_none() {
                true => compared = own_columns(test).pop(),
                false => keys.extend(own_columns(test)),
            }
        }
        (keys, compared)
    }
}

/// Whether `0` and `-0` are one key. They are equal, but a join's filter may tell them apart.
#[derive(Clone, Copy)]
enum Zeros {
    AreEqual,
    Differ,
}

impl Zeros {
    /// Where the zeros differ, a float is taken by its bits.
    fn key_of(self, values: ArrayRef) -> ArrayRef {
        match (self, values.data_type()) {
            (Zeros::Differ, DataType::Float32) => {
                Arc::new(values.as_primitive::<Float32Type>().unary::<_, UInt32Type>(f32::to_bits))
            }
            (Zeros::Differ, DataType::Float64) => {
                Arc::new(values.as_primitive::<Float64Type>().unary::<_, UInt64Type>(f64::to_bits))
            }
            _ => values,
        }
    }
}

/// Numbers the distinct keys of a stream from zero.
struct SeenKeys {
    keys: Vec<Expression>,
    zeros: Zeros,
    schema: SchemaRef,
    values: Box<dyn GroupValues>,
    /// The number of each row's key, for the latest batch.
    numbers: Vec<usize>,
    reservation: MemoryReservation,
    max_bytes: usize,
}

impl SeenKeys {
    fn new(
        keys: &[Expression],
        input: &Schema,
        zeros: Zeros,
        context: &TaskContext,
    ) -> Result<SeenKeys> {
        let keys = if keys.is_empty() { vec![lit(0)] } else { keys.to_vec() };
        let field = |key: &Expression| {
            let none = zeros.key_of(new_empty_array(&key.data_type(input)?));
            Ok(Field::new("key", none.data_type().clone(), true))
        };
        let schema = Schema::new(keys.iter().map(field).collect::<Result<Vec<_>>>()?);
        let schema = Arc::new(schema);
        Ok(SeenKeys {
            values: new_group_values(schema.clone(), &GroupOrdering::None)?,
            schema,
            keys,
            zeros,
            numbers: Vec::new(),
            reservation: MemoryConsumer::new(Deduplicate::NAME).register(context.memory_pool()),
            max_bytes: provided::<Environment>(context)?.memory_bytes() / MEMORY_SHARE,
        })
    }

    fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let values = |key| Ok(self.zeros.key_of(column(key, batch)?));
        let columns = self.keys.iter().map(values).collect::<Result<Vec<_>>>()?;
        self.values.intern(&columns, &mut self.numbers)
    }

    /// Forgets every key, and says so, if they and `bytes_per_key` more for each take too much
    /// memory.
    fn forget_if_full(&mut self, bytes_per_key: usize) -> Result<bool> {
        let bytes = self.values.size() + bytes_per_key * self.values.len();
        let is_full = bytes > self.max_bytes || self.reservation.try_resize(bytes).is_err();
        if is_full {
            // `clear_shrink` would keep the number of null, and give it to another key as well.
            self.values = new_group_values(self.schema.clone(), &GroupOrdering::None)?;
            self.reservation.free();
        }
        Ok(is_full)
    }
}

/// A set of whole rows. It forgets none, and fails if they do not fit in memory.
pub(crate) struct SeenRows(SeenKeys);

impl SeenRows {
    pub fn new(schema: &Schema, context: &TaskContext) -> Result<SeenRows> {
        let columns = schema.fields().iter().enumerate();
        let keys = columns.map(|(position, it)| Arc::new(Column::new(it.name(), position)) as _);
        SeenKeys::new(&Vec::from_iter(keys), schema, Zeros::AreEqual, context).map(SeenRows)
    }

    /// Adds the rows, and gives one of each that was not in the set.
    pub fn keep_new(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (SeenRows(seen), mut passing) = (self, BooleanBufferBuilder::new(batch.num_rows()));
        for chunk in chunks(batch) {
            let known = seen.values.len();
            seen.add(&chunk?)?;
            seen.reservation.try_resize(seen.values.size())?;
            passing.append_buffer(first_of_each(seen, known).values());
        }
        Ok(filter_record_batch(batch, &passing.finish().into())?)
    }
}

/// The rows of `batch` in chunks, with a checkpoint before each. A gateway's broadcast arrives as
/// one batch, which may have millions of rows and take seconds to go through.
///
/// The chunks must not be passed on as batches, because a join that keeps them would be charged for
/// the whole batch's buffers with each.
fn chunks(batch: &RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    (0..batch.num_rows()).step_by(scaled(CHUNK_ROWS)).map(|start| {
        checkpoint()?;
        Ok(batch.slice(start, scaled(CHUNK_ROWS).min(batch.num_rows() - start)))
    })
}

fn column(expression: &Expression, batch: &RecordBatch) -> Result<ArrayRef> {
    expression.evaluate(batch)?.into_array(batch.num_rows())
}

/// Passes on the hashed side of a join, and notes whether some key may have many duplicates.
#[derive(Debug)]
struct DetectDuplicates {
    keys: Vec<Expression>,
    found: Arc<AtomicBool>,
}

impl Operation for DetectDuplicates {
    const NAME: &str = "DetectDuplicates";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (mut seen, mut counts) =
            (SeenKeys::new(&self.keys, &schema, Zeros::AreEqual, &context)?, Vec::<u8>::new());
        let watch = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            for chunk in chunks(&batch).take_while(|_| !self.found.load(Relaxed)) {
                seen.add(&chunk?)?;
                counts.resize(seen.values.len(), 0);
                let is_common = |&key: &usize| {
                    counts[key] += 1;
                    counts[key] > MAX_HARMLESS_DUPLICATES
                };
                self.found
                    .store(seen.numbers.iter().any(is_common) || seen.forget_if_full(1)?, Relaxed);
            }
            Ok(batch)
        };
        Ok(inputs[0].execute(0, context)?.map(watch).boxed())
    }
}

/// Drops rows that can match nothing which an earlier row does not.
#[derive(Debug)]
struct Deduplicate {
    keys: Vec<Expression>,
    /// If given, a row also passes if it is the least or the greatest of its key so far in this.
    compared: Option<Expression>,
    is_needed: Arc<AtomicBool>,
}

impl Operation for Deduplicate {
    const NAME: &str = "Deduplicate";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let mut seen = SeenKeys::new(&self.keys, &schema, Zeros::Differ, &context)?;
        let mut extremes = Vec::new();
        let drop_duplicates = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            if !self.is_needed.load(Relaxed) {
                return Ok(batch);
            }
            let mut passing = BooleanBufferBuilder::new(batch.num_rows());
            for chunk in chunks(&batch) {
                let (chunk, known) = (chunk?, seen.values.len());
                seen.add(&chunk)?;
                let verdicts = match &self.compared {
                    None => first_of_each(&seen, known),
                    Some(compared) => {
                        new_extremes(&seen, &column(compared, &chunk)?, &mut extremes)?
                    }
                };
                passing.append_buffer(verdicts.values());
                if seen.forget_if_full(if self.compared.is_some() { EXTREMES_BYTES } else { 0 })? {
                    extremes = Vec::new();
                }
            }
            Ok(filter_record_batch(&batch, &passing.finish().into())?)
        };
        Ok(inputs[0].execute(0, context)?.map(drop_duplicates).boxed())
    }
}

/// The first row of each key that is not among the first `known`.
fn first_of_each(seen: &SeenKeys, known: usize) -> BooleanArray {
    let mut is_pending = vec![true; seen.values.len() - known];
    let is_first = |key: &usize| {
        key.checked_sub(known).is_some_and(|new| std::mem::take(&mut is_pending[new]))
    };
    seen.numbers.iter().map(is_first).collect::<Vec<_>>().into()
}

/// The rows, at most two for a key, that extend the range of its `values`. A null passes no
/// comparison.
fn new_extremes(
    seen: &SeenKeys,
    values: &ArrayRef,
    extremes: &mut Vec<Option<[OwnedRow; 2]>>,
) -> Result<BooleanArray> {
    let converter = RowConverter::new(vec![SortField::new(values.data_type().clone())])?;
    let ordered = converter.convert_columns(std::slice::from_ref(values))?;
    let mut in_batch = HashMap::<usize, [usize; 2]>::default();
    for (row, &key) in seen.numbers.iter().enumerate().filter(|(row, _)| values.is_valid(*row)) {
        let [least, greatest] = in_batch.entry(key).or_insert([row, row]);
        if ordered.row(row) < ordered.row(*least) {
            *least = row;
        } else if ordered.row(row) > ordered.row(*greatest) {
            *greatest = row;
        }
    }
    extremes.resize(seen.values.len(), None);
    let mut passing = vec![false; values.len()];
    for (key, [least, greatest]) in in_batch {
        let (is_new, low, high) =
            (extremes[key].is_none(), ordered.row(least), ordered.row(greatest));
        let [lowest, highest] = extremes[key].get_or_insert_with(|| [low.owned(), high.owned()]);
        if is_new || low < lowest.row() {
            (*lowest, passing[least]) = (low.owned(), true);
        }
        if is_new || high > highest.row() {
            (*highest, passing[greatest]) = (high.owned(), true);
        }
    }
    Ok(passing.into())
}

impl fmt::Display for DetectDuplicates {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Display for Deduplicate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::Int32Array;
    use understudy_budget::Budget;

    use super::*;

    #[test]
    fn a_large_batch_is_left_between_two_chunks_once_its_statement_has_stopped() {
        let values = Int32Array::from_iter_values(0..2 * CHUNK_ROWS as i32 + 1);
        let batch = RecordBatch::try_from_iter([("i", Arc::new(values) as ArrayRef)]).unwrap();
        let sizes = Vec::from_iter(chunks(&batch).map(|chunk| chunk.unwrap().num_rows()));
        assert_eq!(sizes, [CHUNK_ROWS, CHUNK_ROWS, 1]);

        let statement = Budget::until_dropped();
        let (budget, mut chunks) = (statement.budget(), chunks(&batch));
        assert!(budget.run(|| chunks.next()).unwrap().is_ok());
        drop(statement);
        assert!(budget.run(|| chunks.next()).unwrap().is_err());
    }
}
