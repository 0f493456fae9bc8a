//! Rows whose columns are decoded only when something needs them, and only as far as it does.
//!
//! An expression is computed in the first of these ways that suits it:
//!
//! 1. [Arithmetic](super::arithmetic) on exact numbers is done in 64 bits.
//! 2. A function of one column is called once for each of its runs or dictionary values.
//! 3. A [`CASE`](super::choices) among constants becomes codes for them.
//! 4. Its [parts](super::parts) are computed in those ways if they can be, and its other columns
//!    are decoded. DataFusion computes the rest, but for [plain `numeric`](numerics).
//!
//! No way computes it for a value that none of the rows has, so all raise the same errors. The
//! premise of the second is that the expression is not volatile.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, NullArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::cast::as_boolean_array;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, IsNullExpr, Literal,
};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use understudy_budget::{catch_stop, uncounted};
use understudy_dispatch::{Failure, MAX_EXPANDED_BYTES};
use understudy_placement::SliceId;
use understudy_storage::{Chosen, Coded, Codes, Narrow, Selection, StorageError, Zone, vectorized};
use understudy_values::{SqlError, held_bytes, reserve};

use super::choices::Choice;
use super::{arithmetic, numerics, parts};
use crate::physical::{Expression, RunningTask, WEIGHT};

/// Some rows of one stored block, or a batch.
#[derive(Clone)]
pub(crate) struct Rows {
    len: usize,
    stored: Option<Block>,
    columns: Vec<Held>,
}

/// What a scan has selected from a block, and whom to tell if the block proves damaged.
pub(super) struct Stored {
    pub selection: Selection,
    pub slice: SliceId,
    pub running: Arc<RunningTask>,
}

/// The same, though rows that are read for a rollup have nobody to tell.
#[derive(Clone)]
struct Block {
    selection: Selection,
    reader: Option<(Arc<RunningTask>, SliceId)>,
}

#[derive(Clone)]
enum Held {
    /// A position in the scan's projection.
    Stored(usize),
    Computed(Values),
}

/// A value for each row.
#[derive(Clone)]
pub(crate) enum Values {
    Array(ArrayRef),
    Narrow(Narrow),
    Coded(Coded),
}

impl Values {
    pub fn into_array(self) -> Result<ArrayRef> {
        Ok(match self {
            Values::Array(array) => array,
            Values::Narrow(narrow) => narrow.into_array(),
            Values::Coded(coded) => {
                let array = coded.to_array();
                // A few long texts may stand for gigabytes, which their reader may copy.
                if held_bytes(&coded.values) * array.len() > MAX_EXPANDED_BYTES {
                    reserve(held_bytes(&array))?;
                }
                array
            }
        })
    }

    pub fn narrowed(&self, to: &Chosen) -> Values {
        match self {
            Values::Array(array) => Values::Array(to.pick_array(array)),
            Values::Narrow(narrow) => Values::Narrow(narrow.narrowed(to)),
            Values::Coded(coded) => Values::Coded(coded.narrowed(to)),
        }
    }
}

/// Calls storage. What that reads stays in the worker's cache long after this query.
pub(super) fn read<T>(
    running: &RunningTask,
    slice: SliceId,
    call: impl FnOnce() -> Result<T, StorageError>,
) -> Result<T> {
    let failure = |error| running.holders.scan_failed(slice, error);
    let outcome = catch_stop(|| uncounted(call)).map_err(SqlError::from)?;
    Ok(outcome.map_err(failure)?)
}

impl Rows {
    pub fn of_batch(batch: RecordBatch) -> Rows {
        let (_, columns, len) = batch.into_parts();
        Rows::of_arrays(columns, len)
    }

    pub fn of_arrays(columns: Vec<ArrayRef>, len: usize) -> Rows {
        let columns = columns.into_iter().map(|array| Held::Computed(Values::Array(array)));
        Rows { len, stored: None, columns: columns.collect() }
    }

    pub(super) fn of_block(Stored { selection, slice, running }: Stored, columns: usize) -> Rows {
        Rows::stored_in(Block { selection, reader: Some((running, slice)) }, columns)
    }

    /// For a reader that does without if the block proves damaged.
    pub fn of_selection(selection: Selection, columns: usize) -> Rows {
        Rows::stored_in(Block { selection, reader: None }, columns)
    }

    fn stored_in(block: Block, columns: usize) -> Rows {
        let (len, columns) = (block.selection.len(), (0..columns).map(Held::Stored).collect());
        Rows { len, stored: Some(block), columns }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// That of their block, if a task is reading one.
    pub fn slice(&self) -> Option<SliceId> {
        self.stored.as_ref()?.reader.as_ref().map(|(_, slice)| *slice)
    }

    /// What is known of these rows without reading them.
    pub fn zone(&self) -> Option<Zone<'_>> {
        self.stored.as_ref().map(|stored| stored.selection.zone())
    }

    fn read<T>(&self, call: impl FnOnce(&Selection) -> Result<T, StorageError>) -> Result<T> {
        let Block { selection, reader } = self.stored.as_ref().expect("it has a block");
        match reader {
            Some((running, slice)) => read(running, *slice, || call(selection)),
            None => Ok(call(selection).map_err(Failure::internal)?),
        }
    }

    pub fn array(&self, column: usize) -> Result<ArrayRef> {
        match &self.columns[column] {
            Held::Stored(nth) => self.read(|selection| selection.array(*nth)),
            Held::Computed(values) => values.clone().into_array(),
        }
    }

    /// The column by its runs or its dictionary, if it has far fewer of those than rows.
    pub(super) fn coded(&self, column: usize) -> Result<Option<Coded>> {
        match &self.columns[column] {
            Held::Stored(nth) => self.read(|selection| selection.coded(*nth)),
            Held::Computed(Values::Coded(coded)) => Ok(Some(coded.clone())),
            Held::Computed(_) => Ok(None),
        }
    }

    /// The same, but only if it is stored as runs.
    pub fn runs(&self, column: usize) -> Result<Option<Coded>> {
        match &self.columns[column] {
            Held::Stored(nth) if self.read(|it| it.has_runs(*nth))? => self.coded(column),
            _ => Ok(None),
        }
    }

    /// The column in 64 bits, if it has exact numbers that fit.
    pub(super) fn narrow(&self, column: usize) -> Result<Option<Narrow>> {
        match &self.columns[column] {
            Held::Stored(nth) => self.read(|selection| selection.narrow(*nth)),
            Held::Computed(Values::Narrow(narrow)) => Ok(Some(narrow.clone())),
            Held::Computed(_) => Ok(Narrow::of(&self.array(column)?)),
        }
    }

    /// What a function gives for each row or run of a column of integers, and `of_null` for a null.
    pub fn codes_by(
        &self,
        column: usize,
        of_null: u32,
        code: impl Fn(i64) -> u32 + Copy,
    ) -> Result<Codes> {
        let of_all = |keys: Narrow| {
            let mut codes = vectorized(keys.values.iter().map(move |&key| code(key)));
            if let Some(valid) = &keys.nulls {
                (!valid.inner()).set_indices().for_each(|row| codes[row] = of_null);
            }
            codes
        };
        let narrow = |keys: &ArrayRef| Narrow::of(keys).expect("they are integers");
        if let Some(runs) = self.runs(column)? {
            return Ok(runs.codes.replaced(&of_all(narrow(&runs.values))));
        } else if let Held::Stored(nth) = self.columns[column]
            && let Some(codes) = self.read(|selection| selection.map_integers(nth, code))?
        {
            return Ok(Codes::each(codes));
        }
        Ok(Codes::each(of_all(self.narrow(column)?.expect("they are integers"))))
    }

    /// Adds an exact sum's argument to the totals of the rows' groups, if it is a stored column
    /// that need not be widened for that.
    pub fn add_up(&self, argument: &Expression, ids: &Codes, totals: &mut [i128]) -> Result<bool> {
        let argument = self.without_groups(argument);
        let cast = argument.downcast_ref::<CastExpr>();
        let column = cast.map_or(argument, CastExpr::expr).downcast_ref::<Column>();
        let Some(&Held::Stored(nth)) = column.map(|it| &self.columns[it.index()]) else {
            return Ok(false);
        };
        self.read(|selection| {
            let is_integer = selection.column_type(nth).arrow().is_integer();
            let only_widens =
                cast.is_none_or(|it| is_integer && *it.cast_type() == DataType::Int64);
            if only_widens { selection.add_up(nth, ids, totals) } else { Ok(false) }
        })
    }

    /// Computes an expression, with its values coded if they can be.
    pub fn evaluate_as_key(&self, expression: &Expression) -> Result<Values> {
        match self.once_for_each_value(expression)? {
            Some(coded) => Ok(Values::Coded(coded)),
            None => self.evaluate_as_number(expression),
        }
    }

    /// Computes an expression, in 64 bits if it can be.
    pub fn evaluate_as_number(&self, expression: &Expression) -> Result<Values> {
        let expression = self.without_groups(expression);
        if self.stored.is_some()
            && let Some(narrow) = arithmetic::evaluate(expression, self)?
        {
            return Ok(Values::Narrow(narrow));
        }
        self.evaluate(expression)
    }

    /// The `x` of `CASE WHEN weight IS NULL THEN x ..`, if these are stored rows. No such row has a
    /// [weight](WEIGHT).
    pub fn without_groups<'e>(&self, expression: &'e Expression) -> &'e Expression {
        let of_rows = || {
            let selection = &self.stored.as_ref()?.selection;
            let case = expression.downcast_ref::<CaseExpr>().filter(|it| it.expr().is_none())?;
            let (test, value) = case.when_then_expr().first()?;
            let tested = test.downcast_ref::<IsNullExpr>()?.arg().downcast_ref::<Column>()?;
            let Held::Stored(nth) = self.columns[tested.index()] else { return None };
            (selection.column_id(nth) == WEIGHT).then_some(value)
        };
        of_rows().unwrap_or(expression)
    }

    pub fn evaluate(&self, expression: &Expression) -> Result<Values> {
        let expression = self.without_groups(expression);
        if let Some(column) = expression.downcast_ref::<Column>() {
            return self.array(column.index()).map(Values::Array);
        }
        if let Some(coded) = self.evaluate_coded(expression)? {
            return Ok(Values::Coded(coded));
        }
        let (width, mut computed) = (self.columns.len(), Vec::new());
        let rest = parts::without_quick_parts(expression, self, width, &mut computed, 0)?;
        let array = |column: usize| match column.checked_sub(width) {
            Some(part) => Ok((column, computed[part].clone())),
            None => Ok((column, self.array(column)?)),
        };
        let arrays = columns_of(&rest).into_iter().map(array).collect::<Result<_>>()?;
        evaluate_over(&rest, arrays, self.len).map(Values::Array)
    }

    /// Computes an expression if it is known to have few values.
    pub(super) fn evaluate_coded(&self, expression: &Expression) -> Result<Option<Coded>> {
        if !is_light(expression)
            && let Some(coded) = self.once_for_each_value(expression)?
        {
            return Ok(Some(coded));
        }
        Choice::of(expression).filter(|_| self.len > 0).map_or(Ok(None), |it| it.coded(self))
    }

    /// Computes an expression of one column, if that column is coded.
    pub fn once_for_each_value(&self, expression: &Expression) -> Result<Option<Coded>> {
        // An aggregate's `FILTER` may leave no row, and so no value that a function may be shown.
        if self.len == 0 {
            return Ok(None);
        }
        if let Some(column) = expression.downcast_ref::<Column>() {
            return self.coded(column.index());
        }
        let [column] = Vec::from_iter(columns_of(expression))[..] else { return Ok(None) };
        let compute = |values: ArrayRef| {
            let count = values.len();
            evaluate_over(expression, vec![(column, values)], count)
        };
        self.coded(column)?.map(|coded| coded.map(compute)).transpose()
    }

    /// The rows for which a condition is true.
    pub fn passing(&self, condition: &Expression) -> Result<Chosen> {
        let trues = |array: &ArrayRef| -> Result<_> {
            let verdicts = as_boolean_array(array)?.values();
            Ok(array.nulls().map_or_else(|| verdicts.clone(), |nulls| verdicts & nulls.inner()))
        };
        Ok(match self.evaluate(condition)? {
            Values::Coded(coded) => coded.codes.passing(&trues(&coded.values)?),
            values => Chosen::masked(0, trues(&values.into_array()?)?),
        })
    }

    pub fn retain(&mut self, chosen: &Chosen) {
        if chosen.len() == self.len {
            return;
        }
        self.len = chosen.len();
        self.stored.iter_mut().for_each(|stored| stored.selection.retain(chosen));
        for column in &mut self.columns {
            if let Held::Computed(values) = column {
                *values = values.narrowed(chosen);
            }
        }
    }

    /// Keeps the first `count` rows, and gives any others.
    pub(super) fn split_off(&mut self, count: usize) -> Option<Rows> {
        let mut rest = (self.len > count).then(|| self.clone())?;
        rest.retain(&Chosen::listed(Vec::from_iter(count as u32..self.len as u32)));
        self.retain(&Chosen::listed(Vec::from_iter(0..count as u32)));
        Some(rest)
    }

    /// As [`Selection::retain_integers`].
    pub fn retain_integers(
        &mut self,
        column: usize,
        test: impl Fn(i64) -> bool + Copy,
    ) -> Result<bool> {
        let are_stored = self.columns.iter().all(|it| matches!(it, Held::Stored(_)));
        let (Some(Block { selection, reader: Some((running, slice)) }), &Held::Stored(nth), true) =
            (&mut self.stored, &self.columns[column], are_stored)
        else {
            return Ok(false);
        };
        let is_done = read(running, *slice, || selection.retain_integers(nth, test))?;
        self.len = selection.len();
        Ok(is_done)
    }

    /// Adds a column.
    pub fn push(&mut self, values: Values) {
        self.columns.push(Held::Computed(values));
    }

    /// Replaces the columns.
    pub(super) fn project(&mut self, expressions: &[Expression]) -> Result<()> {
        let held = |expression: &Expression| match expression.downcast_ref::<Column>() {
            Some(column) => Ok(self.columns[column.index()].clone()),
            None => self.evaluate_as_number(expression).map(Held::Computed),
        };
        self.columns = expressions.iter().map(held).collect::<Result<_>>()?;
        Ok(())
    }

    pub fn to_batch(&self, schema: &SchemaRef) -> Result<RecordBatch> {
        let columns = (0..self.columns.len()).map(|it| self.array(it)).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(self.len));
        Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
    }
}

/// Whether [`Rows`] may compute it. A long constant or an array in each row needs the guards that
/// are put around DataFusion's own operators.
pub(crate) fn can_compute(expression: &Expression, input: &Schema) -> bool {
    const MAX_CONSTANT_BYTES: usize = 1 << 10;
    fn has_long_constant(expression: &Expression) -> bool {
        let constant = expression.downcast_ref::<Literal>();
        constant.is_some_and(|it| it.value().size() > MAX_CONSTANT_BYTES)
            || expression.children().into_iter().any(has_long_constant)
    }
    let is_flat = expression.data_type(input).is_ok_and(|it| !it.is_nested() && !it.is_null());
    is_flat && !is_volatile(expression) && !has_long_constant(expression)
}

/// Whether it only compares numbers, which takes less time for a row than looking up a code does.
fn is_light(expression: &Expression) -> bool {
    if let Some(constant) = expression.downcast_ref::<Literal>() {
        return constant.value().data_type().is_primitive();
    }
    (expression.is::<Column>() || expression.is::<BinaryExpr>() || expression.is::<CastExpr>())
        && expression.children().into_iter().all(is_light)
}

fn columns_of(expression: &Expression) -> BTreeSet<usize> {
    let (mut columns, mut unvisited) = (BTreeSet::new(), vec![expression]);
    while let Some(part) = unvisited.pop() {
        columns.extend(part.downcast_ref::<Column>().map(Column::index));
        unvisited.extend(part.children());
    }
    columns
}

/// Computes an expression from just the columns that it uses, given in order with their positions.
fn evaluate_over(
    expression: &Expression,
    used: Vec<(usize, ArrayRef)>,
    rows: usize,
) -> Result<ArrayRef> {
    let (mut columns, unused) = (Vec::new(), Arc::new(NullArray::new(rows)) as ArrayRef);
    for (position, array) in used {
        columns.resize(position, unused.clone());
        columns.push(array);
    }
    let fields = columns.iter().map(|it| Field::new("", it.data_type().clone(), true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    let batch = RecordBatch::try_new_with_options(schema, columns, &options)?;
    numerics::fused(expression)?.evaluate(&batch)?.into_array(rows)
}
