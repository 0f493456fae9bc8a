//! What a join asks for, apart from how its pairs are found: the test of a pair, and the rows that
//! each kind of join makes of pairs and of rows without any.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array,
    new_null_array,
};
use datafusion::arrow::compute::{filter, take};
use datafusion::arrow::datatypes::{FieldRef, Schema, SchemaRef};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter, build_join_schema};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use understudy_rows::ColumnType;

use crate::physical::{Expression, Plan};

#[derive(Debug)]
pub(super) struct Pairing {
    pub kind: JoinType,
    pub on: Vec<(Expression, Expression)>,
    pub nulls: NullEquality,
    /// It is the constant true if the join has none.
    pub filter: JoinFilter,
    pub has_filter: bool,
    /// The filter's columns, all of which may be null here.
    filter_schema: SchemaRef,
    columns: Vec<ColumnIndex>,
    no_rows: RecordBatch,
}

/// Which of a side's rows go into a batch.
#[derive(Clone, Copy)]
pub(super) enum Taken<'r> {
    Nulls,
    All(&'r RecordBatch),
    At(&'r RecordBatch, &'r UInt32Array),
}

impl Pairing {
    /// That of any of DataFusion's three joins.
    pub fn of(join: &Plan) -> Pairing {
        let (mut on, mut nulls) = (Vec::new(), NullEquality::NullEqualsNothing);
        let (kind, filter, projection) = match join.downcast_ref::<HashJoinExec>() {
            Some(join) => {
                (on, nulls) = (join.on().to_vec(), join.null_equality());
                (*join.join_type(), join.filter(), join.projection.as_deref())
            }
            None if join.is::<CrossJoinExec>() => (JoinType::Inner, None, None),
            None => {
                let join = join.downcast_ref::<NestedLoopJoinExec>().expect("it is a join");
                (*join.join_type(), join.filter(), join.projection().as_deref())
            }
        };
        let has_filter = filter.is_some();
        let always = || JoinFilter::new(lit(true), Vec::new(), Arc::new(Schema::empty()));
        let filter = filter.cloned().unwrap_or_else(always);
        let nullable = |field: &FieldRef| field.as_ref().clone().with_nullable(true);
        let fields = Vec::from_iter(filter.schema().fields().iter().map(nullable));
        let inputs = join.children();
        let (_, mut columns) = build_join_schema(&inputs[0].schema(), &inputs[1].schema(), &kind);
        if let Some(kept) = projection {
            columns = kept.iter().map(|&position| columns[position].clone()).collect();
        }
        let filter_schema = Arc::new(Schema::new(fields));
        let no_rows = RecordBatch::new_empty(join.schema());
        Pairing { kind, on, nulls, filter, has_filter, filter_schema, columns, no_rows }
    }

    /// Whether the join gives this column of a side, or its filter reads it.
    pub fn needs_column(&self, side: JoinSide, index: usize) -> bool {
        let mut all = self.columns.iter().chain(self.filter.column_indices());
        all.any(|it| it.side == side && it.index == index)
    }

    /// Those of some pairs of rows that pass the filter.
    pub fn filtered(
        &self,
        rows: [&RecordBatch; 2],
        pairs: [UInt32Array; 2],
    ) -> Result<[UInt32Array; 2]> {
        if !self.has_filter || pairs[0].is_empty() {
            return Ok(pairs);
        }
        let sides = [Taken::At(rows[0], &pairs[0]), Taken::At(rows[1], &pairs[1])];
        let input = self.filter_input(sides, pairs[0].len())?;
        passing(pairs, self.filter.expression().evaluate(&input)?)
    }

    /// Whether all that matters about a row of this side is if it has a match.
    pub fn needs_one_match(&self, side: usize) -> bool {
        use JoinType::*;
        match self.kind {
            Inner | Left | Right | Full => false,
            LeftSemi | LeftAnti | LeftMark => side == 0,
            RightSemi | RightAnti | RightMark => side == 1,
        }
    }

    /// Whether such a row of this side is given without a row of the other.
    pub fn gives_alone(&self, side: usize, is_matched: bool) -> bool {
        use JoinType::*;
        match (self.kind, side) {
            (Left | LeftAnti, 0) | (Right | RightAnti, 1) | (Full, _) => !is_matched,
            (LeftSemi, 0) | (RightSemi, 1) => is_matched,
            (LeftMark, 0) | (RightMark, 1) => true,
            _ => false,
        }
    }

    pub fn gives_any_alone(&self, side: usize) -> bool {
        self.gives_alone(side, false) || self.gives_alone(side, true)
    }

    /// What the join gives for rows of one side, once it is known which of them have matches.
    pub fn alone(
        &self,
        side: usize,
        rows: &RecordBatch,
        is_matched: &[bool],
    ) -> Result<RecordBatch> {
        let is_given = [false, true].map(|is_matched| self.gives_alone(side, is_matched));
        if is_given == [false, false] {
            return Ok(self.no_rows());
        }
        let given = (0..).zip(is_matched).filter(|(_, it)| is_given[usize::from(**it)]);
        let given = UInt32Array::from(Vec::from_iter(given.map(|(row, _)| row)));
        let mut sides = [Taken::Nulls, Taken::Nulls];
        sides[side] = Taken::At(rows, &given);
        self.output(sides, given.len(), Some(is_matched))
    }

    pub fn no_rows(&self) -> RecordBatch {
        self.no_rows.clone()
    }

    pub fn output(
        &self,
        sides: [Taken; 2],
        rows: usize,
        marks: Option<&[bool]>,
    ) -> Result<RecordBatch> {
        assemble(self.no_rows.schema_ref(), &self.columns, sides, rows, marks)
    }

    pub fn filter_input(&self, sides: [Taken; 2], rows: usize) -> Result<RecordBatch> {
        assemble(&self.filter_schema, self.filter.column_indices(), sides, rows, None)
    }
}

/// Values of any other type can be equal in a join and yet stored apart.
pub(super) fn is_stored_as_compared(column: ColumnType) -> bool {
    !matches!(column, ColumnType::Float32 | ColumnType::Float64 | ColumnType::Interval)
}

fn assemble(
    schema: &SchemaRef,
    sources: &[ColumnIndex],
    sides: [Taken; 2],
    rows: usize,
    marks: Option<&[bool]>,
) -> Result<RecordBatch> {
    let column = |(ColumnIndex { index, side }, field): (&ColumnIndex, &FieldRef)| {
        if let (JoinSide::None, Some(marks)) = (side, marks) {
            return Ok(Arc::new(BooleanArray::from(marks.to_vec())) as ArrayRef);
        }
        match sides[usize::from(*side == JoinSide::Right)] {
            Taken::Nulls => Ok(new_null_array(field.data_type(), rows)),
            Taken::All(batch) => Ok(batch.column(*index).clone()),
            Taken::At(batch, positions) => take(batch.column(*index), positions, None),
        }
    };
    let columns = sources.iter().zip(schema.fields()).map(column).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

pub(super) fn passing(
    pairs: [UInt32Array; 2],
    verdicts: ColumnarValue,
) -> Result<[UInt32Array; 2]> {
    let verdicts: ArrayRef = verdicts.into_array(pairs[0].len())?;
    // A condition that is the constant null may have no type.
    let unknown = || BooleanArray::new_null(verdicts.len());
    let verdicts = verdicts.as_boolean_opt().cloned().unwrap_or_else(unknown);
    let [lefts, rights] = pairs.map(|rows| filter(&rows, &verdicts));
    Ok([lefts?, rights?].map(|rows| rows.as_primitive().clone()))
}
