//! Taking deleted rows out of partial states, without going through the rows that remain.
//!
//! Exact sums and counts are subtracted. A least or greatest value stands if the deleted rows did
//! not reach it. What the states may not tell is whether anything remains: a sum of zero may be
//! that of no values, which is null, or of no rows, which is no group. So there is an answer only
//! if they prove it for each group.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, RecordBatch, make_comparator,
};
use datafusion::arrow::compute::{SortOptions, concat_batches, filter_record_batch};
use datafusion::arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DataType, Decimal128Type, Int64Type,
};
use datafusion::functions_aggregate::count::Count;
use datafusion::functions_aggregate::min_max::{Max, Min};
use datafusion::functions_aggregate::sum::Sum;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::udaf::AggregateFunctionExpr;

use crate::physical::Plan;

/// What the columns of one aggregate's states mean.
#[derive(Clone, Debug)]
pub(super) struct Retraction {
    keys: usize,
    functions: Vec<Kind>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    CountOfRows,
    Count,
    Sum,
    /// With how a deleted value must compare with it.
    Extreme(Ordering),
}

/// What the states prove of a group that has lost rows.
#[derive(Clone, Copy, Default)]
struct Evidence {
    has_rows: bool,
    is_empty: bool,
    is_in_doubt: bool,
}

/// Whether values of the type are equal only if they look the same. Otherwise the one that stands
/// for several might be that of a deleted row.
fn has_one_spelling(data_type: &DataType) -> bool {
    !data_type.is_floating() && !data_type.is_nested()
}

impl Retraction {
    pub fn of(partial: &Plan) -> Option<Retraction> {
        let aggregate = partial.downcast_ref::<AggregateExec>()?;
        let kind = |call: &Arc<AggregateFunctionExpr>| {
            let is_exact =
                matches!(call.field().data_type(), DataType::Int64 | DataType::Decimal128(..));
            let is_constant = call.expressions().iter().all(|argument| {
                argument.downcast_ref::<Literal>().is_some_and(|it| !it.value().is_null())
            });
            Some(match call.fun().inner() {
                own if own.is::<Count>() && is_constant => Kind::CountOfRows,
                own if own.is::<Count>() => Kind::Count,
                own if own.is::<Sum>() && is_exact => Kind::Sum,
                own if own.is::<Min>() => Kind::Extreme(Ordering::Greater),
                own if own.is::<Max>() => Kind::Extreme(Ordering::Less),
                _ => return None,
            })
        };
        let functions =
            aggregate.aggr_expr().iter().zip(aggregate.filter_expr()).map(|(call, filter)| {
                kind(call).map(|it| {
                    if it == Kind::CountOfRows && filter.is_some() { Kind::Count } else { it }
                })
            });
        let (keys, functions) =
            (aggregate.group_expr().expr().len(), functions.collect::<Option<Vec<_>>>()?);
        let schema = partial.schema();
        let is_plain = schema.fields().iter().all(|field| has_one_spelling(field.data_type()));
        (is_plain && schema.fields().len() == keys + functions.len())
            .then_some(Retraction { keys, functions })
    }

    /// The states of the rows that are in `all` and not in `deleted`, if they can be told. Each
    /// must have a group only once, and the rows of the second must be among those of the first.
    /// States which show that they are not get no answer.
    pub fn apply(&self, all: &[RecordBatch], deleted: &[RecordBatch]) -> Option<Vec<RecordBatch>> {
        let Some(schema) = deleted.first().map(RecordBatch::schema) else {
            return Some(all.to_vec());
        };
        let (all, deleted) =
            (concat_batches(&schema, all).ok()?, concat_batches(&schema, deleted).ok()?);
        let (rows, mut columns) = (self.find(&all, &deleted)?, all.columns().to_vec());
        let mut evidence = vec![Evidence::default(); rows.len()];
        for (column, &kind) in (self.keys..).zip(&self.functions) {
            let (ours, theirs) = (all.column(column), deleted.column(column));
            if (0..).zip(&rows).any(|(nth, &row)| theirs.is_valid(nth) && ours.is_null(row)) {
                return None;
            }
            let pairs = rows.iter().copied().zip(&mut evidence).enumerate();
            let pairs = pairs.filter(|(nth, _)| theirs.is_valid(*nth));
            columns[column] = match (kind, ours.data_type()) {
                (Kind::Extreme(inside), _) => {
                    let compare = make_comparator(theirs, ours, SortOptions::default()).ok()?;
                    for (nth, (row, evidence)) in pairs {
                        let stands = compare(nth, row) == inside;
                        evidence.has_rows |= stands;
                        evidence.is_in_doubt |= !stands;
                    }
                    continue;
                }
                (_, DataType::Int64) => subtract::<Int64Type>(kind, ours, theirs, pairs)?,
                _ => subtract::<Decimal128Type>(kind, ours, theirs, pairs)?,
            };
        }
        let mut kept = vec![true; all.num_rows()];
        for (row, Evidence { has_rows, is_empty, is_in_doubt }) in rows.into_iter().zip(evidence) {
            // With no keys there is a row even for no rows.
            kept[row] = !is_empty || self.keys == 0;
            if kept[row] && (is_in_doubt || !(has_rows || self.keys == 0)) {
                return None;
            }
        }
        let all = RecordBatch::try_new(schema, columns).ok()?;
        Some(vec![filter_record_batch(&all, &BooleanArray::from(kept)).ok()?])
    }

    /// For each row of `deleted`, the row of `all` that has its group.
    fn find(&self, all: &RecordBatch, deleted: &RecordBatch) -> Option<Vec<usize>> {
        if self.keys == 0 {
            return (all.num_rows() == 1 && deleted.num_rows() == 1).then(|| vec![0]);
        }
        let keys = Arc::new(all.schema().project(&Vec::from_iter(0..self.keys)).ok()?);
        let mut groups = new_group_values(keys, &GroupOrdering::None).ok()?;
        let [mut ours, mut theirs, mut row_of] = [vec![], vec![], vec![0; all.num_rows()]];
        groups.intern(&all.columns()[..self.keys], &mut ours).ok()?;
        let distinct = groups.len();
        groups.intern(&deleted.columns()[..self.keys], &mut theirs).ok()?;
        if distinct != all.num_rows() || groups.len() != distinct {
            return None;
        }
        ours.into_iter().enumerate().for_each(|(row, group)| row_of[group] = row);
        Some(theirs.into_iter().map(|group| row_of[group]).collect())
    }
}

/// `pairs` gives each row of `theirs` that has a value, with its row of `ours`.
fn subtract<'e, T: ArrowPrimitiveType>(
    kind: Kind,
    ours: &ArrayRef,
    theirs: &ArrayRef,
    pairs: impl Iterator<Item = (usize, (usize, &'e mut Evidence))>,
) -> Option<ArrayRef> {
    let (mut left, theirs) =
        (ours.as_primitive::<T>().values().to_vec(), theirs.as_primitive::<T>());
    for (nth, (row, evidence)) in pairs {
        left[row] = left[row].sub_checked(theirs.value(nth)).ok()?;
        if kind != Kind::Sum && left[row].is_lt(T::Native::ZERO) {
            return None;
        }
        evidence.has_rows |= !left[row].is_zero();
        evidence.is_empty |= left[row].is_zero() && kind == Kind::CountOfRows;
        evidence.is_in_doubt |= left[row].is_zero() && kind == Kind::Sum;
    }
    let left = PrimitiveArray::<T>::new(left.into(), ours.nulls().cloned());
    Some(Arc::new(left.with_data_type(ours.data_type().clone())))
}
