//! A join of two batches. Every kind is made from the list of the pairs of rows that match.
//!
//! The index of a gateway broadcast is kept from one query to the next. It is named by a hash of
//! the broadcast's rows, so it can never be stale.

use std::sync::Arc;

use datafusion::arrow::array::new_null_array;
use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat_batches, take};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result, ScalarValue};
use datafusion::physical_expr::expressions::{Column, lit};
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter, build_join_schema};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use understudy_budget::uncounted;
use understudy_host::miniature::scaled;
use understudy_kernels::Arrival;
use understudy_values::held_bytes;

use super::MAX_CONSTANT_BYTES;
use super::inputs::{Inputs, MAX_ROWS, bytes_of};
use super::program::{Formula, batch_of, is_flat};
use crate::environment::HashTable;
use crate::physical::joins::hash_join::MAX_HASH_TABLE_SHARE;
use crate::physical::parameters::has_parameters;
use crate::physical::{Expression, GatewayBroadcast, Operation, Plan};
use crate::row_index::RowIndex;

/// The index of fewer rows than this takes less time to build than to keep.
const MIN_KEPT_ROWS: usize = 32;

/// A batch on a program's stack.
pub(super) struct Operand {
    pub rows: RecordBatch,
    index: Option<Arc<RowIndex>>,
}

impl From<RecordBatch> for Operand {
    fn from(rows: RecordBatch) -> Operand {
        Operand { rows, index: None }
    }
}

pub(super) struct Join {
    kind: JoinType,
    /// Those of the left side, and of the right. Without any, every pair is tried.
    keys: [Vec<Expression>; 2],
    nulls: NullEquality,
    filter: Option<JoinFilter>,
    sides: [SchemaRef; 2],
    /// The side that is a broadcast, and a hash of all that its index depends on but the rows.
    indexed: Option<(usize, u128)>,
    columns: Vec<ColumnIndex>,
    schema: SchemaRef,
}

impl Join {
    pub fn of(node: &Plan) -> Option<Join> {
        let differ = NullEquality::NullEqualsNothing;
        let (kind, on, nulls, filter, projection) =
            if let Some(join) = node.downcast_ref::<HashJoinExec>() {
                let join = Some(join).filter(|join| !join.null_aware)?;
                (
                    *join.join_type(),
                    join.on(),
                    join.null_equality(),
                    join.filter(),
                    join.projection.as_deref(),
                )
            } else if let Some(join) = node.downcast_ref::<NestedLoopJoinExec>() {
                (*join.join_type(), &[][..], differ, join.filter(), join.projection().as_deref())
            } else {
                node.downcast_ref::<CrossJoinExec>()?;
                (JoinType::Inner, &[][..], differ, None, None)
            };
        let sides = [0, 1].map(|side| node.children()[side].schema());
        let can_be_indexed = |(left, right): &(Expression, Expression)| {
            let types = left.data_type(&sides[0]).ok().zip(right.data_type(&sides[1]).ok());
            types
                .is_some_and(|(left, right)| left == right && is_flat(&left) && !left.is_floating())
        };
        let mut fields = sides.iter().flat_map(|side| side.fields());
        if has_parameters(node)
            || !on.iter().all(can_be_indexed)
            || !fields.all(|field| is_flat(field.data_type()))
        {
            return None;
        }
        let (_, mut columns) = build_join_schema(&sides[0], &sides[1], &kind);
        if let Some(projection) = projection {
            columns = projection.iter().map(|&column| columns[column].clone()).collect();
        }
        let keys = <(Vec<_>, Vec<_>)>::from_iter(on.iter().cloned()).into();
        let filter = filter.cloned();
        Some(Join {
            kind,
            keys,
            nulls,
            filter,
            sides,
            indexed: None,
            columns,
            schema: node.schema(),
        })
    }

    pub fn has_keys(&self) -> bool {
        !self.keys[0].is_empty()
    }

    /// Whether the ordinary operator leaves its right side unread if the left has no rows.
    pub fn needs_left_rows(&self) -> bool {
        self.has_keys() && self.kind.empty_build_side_produces_empty_result()
    }

    pub fn no_rows(&self) -> RecordBatch {
        RecordBatch::new_empty(self.schema.clone())
    }

    /// Notes that this side is a gateway broadcast.
    pub fn index_side(&mut self, side: usize) {
        let how = RowIndex::name(&self.keys[side], self.nulls, &self.sides[side]);
        self.indexed = Some((side, how));
    }

    /// The rows of the broadcast with their index, unless that is not worth keeping.
    pub fn kept_index(&self, inputs: &Inputs, input: usize) -> Result<Option<Operand>> {
        let is_tiny = |rows: &RecordBatch| rows.num_rows() < MIN_KEPT_ROWS;
        let broadcast = GatewayBroadcast::of(inputs.plan(input))
            .filter(|it| !it.once && !it.rows.as_ref().is_some_and(is_tiny));
        let Some((broadcast, (side, how))) = broadcast.zip(self.indexed) else { return Ok(None) };
        let (tables, name) = (inputs.environment.hash_tables(), (broadcast.name(), how));
        if let Some(HashTable::OfRows(index)) = tables.get(&name) {
            return Ok(Some(Operand { rows: index.rows.clone(), index: Some(index) }));
        }
        if broadcast.encoded_bytes(&inputs.context)? as u64
            > tables.capacity() / MAX_HASH_TABLE_SHARE as u64
        {
            return Ok(None);
        }
        // It outlives the query.
        uncounted(|| {
            let batches = broadcast.batches(&inputs.context)?;
            let rows = concat_batches(&self.sides[side], &batches)?;
            let index = self.index_of(&rows, side)?;
            tables.insert(name, HashTable::OfRows(index.clone()));
            Ok(Some(Operand { rows, index: Some(index) }))
        })
    }

    fn keys_of(&self, rows: &RecordBatch, side: usize) -> Result<Vec<ArrayRef>> {
        let evaluate = |key: &Expression| key.evaluate(rows)?.into_array_of_size(rows.num_rows());
        self.keys[side].iter().map(evaluate).collect()
    }

    fn index_of(&self, rows: &RecordBatch, side: usize) -> Result<Arc<RowIndex>> {
        let keys = self.keys_of(rows, side)?;
        RowIndex::new(rows.clone(), keys, self.nulls, Arrival::Unordered, &mut |_| Ok(()))
            .map(Arc::new)
    }

    /// Gives `None` if there are too many pairs.
    pub fn compute(&self, sides: [Operand; 2], max_bytes: usize) -> Result<Option<RecordBatch>> {
        use JoinType::*;
        let Some(mut pairs) = self.candidates(&sides)? else { return Ok(None) };
        let sides = sides.map(|side| side.rows);
        if let Some(filter) = self.filter.as_ref().filter(|_| !pairs[0].is_empty()) {
            let picks = pairs.clone().map(UInt32Array::from);
            let columns = pick(filter.column_indices(), &sides, &picks, &[])?;
            let both = batch_of(filter.schema(), columns, picks[0].len())?;
            if bytes_of(&both) > max_bytes {
                return Ok(None);
            }
            let verdicts = Formula::new(&with_lone_rows(filter, &sides)?).test(&both, &[])?;
            for rows in &mut pairs {
                let mut verdicts = verdicts.iter();
                rows.retain(|_| verdicts.next() == Some(Some(true)));
            }
        }
        let matched = |side: usize| {
            let mut matched = vec![false; sides[side].num_rows()];
            pairs[side].iter().for_each(|&row| matched[row as usize] = true);
            matched
        };
        let those = |side: usize, wanted: bool| {
            (0..).zip(matched(side)).filter(move |&(_, it)| it == wanted).map(|(row, _)| row)
        };
        // These kinds give the columns of only one side.
        let alone = |rows: Vec<u32>| [rows.clone(), rows].map(UInt32Array::from);
        let own = usize::from(matches!(self.kind, RightSemi | RightAnti | RightMark));
        let mut marks = Vec::new();
        let picks = match self.kind {
            Inner => pairs.map(UInt32Array::from),
            LeftSemi | RightSemi => alone(those(own, true).collect()),
            LeftAnti | RightAnti => alone(those(own, false).collect()),
            LeftMark | RightMark => {
                marks = matched(own);
                alone((0..marks.len() as u32).collect())
            }
            Left | Right | Full => {
                let mut picks =
                    pairs.each_ref().map(|it| Vec::from_iter(it.iter().copied().map(Some)));
                for (side, other_kind) in [(0, Right), (1, Left)] {
                    if self.kind != other_kind {
                        picks[side].extend(those(side, false).map(Some));
                        let count = picks[side].len();
                        picks[1 - side].resize(count, None);
                    }
                }
                picks.map(UInt32Array::from)
            }
        };
        let columns = pick(&self.columns, &sides, &picks, &marks)?;
        batch_of(&self.schema, columns, picks[0].len()).map(Some)
    }

    /// The rows of each side in the pairs whose keys are equal.
    fn candidates(&self, sides: &[Operand; 2]) -> Result<Option<[Vec<u32>; 2]>> {
        let [left, right] = sides.each_ref().map(|side| side.rows.num_rows());
        if !self.has_keys() || left * right == 0 {
            let pairs = (0..left * right).map(|pair| ((pair % left) as u32, (pair / left) as u32));
            return Ok((pairs.len() <= scaled(MAX_ROWS))
                .then(|| <(Vec<_>, Vec<_>)>::from_iter(pairs).into()));
        }
        let kept = sides.iter().position(|side| side.index.is_some());
        let side = kept.unwrap_or(usize::from(right < left));
        let index = match &sides[side].index {
            Some(index) => index,
            None => &self.index_of(&sides[side].rows, side)?,
        };
        let mut found = index.keys.find(&self.keys_of(&sides[1 - side].rows, 1 - side)?)?;
        let mut pairs = found.take_pairs(&index.keys, scaled(MAX_ROWS));
        pairs.swap(0, side);
        Ok(found.rows().is_empty().then_some(pairs))
    }
}

/// The filter with constants for the columns of a side that has only one row, as that of a scalar
/// subquery does. What depends on those alone is then computed once, and not for each pair.
fn with_lone_rows(filter: &JoinFilter, sides: &[RecordBatch; 2]) -> Result<Expression> {
    let replace = |part: Expression| {
        let source = part.downcast_ref().map(|it: &Column| &filter.column_indices()[it.index()]);
        let values =
            source.map(|it| sides[usize::from(it.side == JoinSide::Right)].column(it.index));
        Ok(match values.filter(|it| it.len() == 1 && held_bytes(it) <= MAX_CONSTANT_BYTES) {
            Some(value) => Transformed::yes(lit(ScalarValue::try_from_array(value, 0)?)),
            None => Transformed::no(part),
        })
    };
    Ok(filter.expression().clone().transform_up(replace)?.data)
}

/// These columns, for the rows that are picked from each side. A null picks a row of nulls.
fn pick(
    columns: &[ColumnIndex],
    sides: &[RecordBatch; 2],
    picks: &[UInt32Array; 2],
    marks: &[bool],
) -> Result<Vec<ArrayRef>> {
    let column = |column: &ColumnIndex| {
        let side = match column.side {
            JoinSide::Left => 0,
            JoinSide::Right => 1,
            JoinSide::None => return Ok(Arc::new(BooleanArray::from(marks.to_vec())) as ArrayRef),
        };
        Ok(match sides[side].column(column.index) {
            values if values.is_empty() => new_null_array(values.data_type(), picks[side].len()),
            values => take(values, &picks[side], None)?,
        })
    };
    columns.iter().map(column).collect()
}
