//! Bounds on the operators that make many copies of one value in a single step.
//!
//! Repeating a text costs only a view, but repeating an array copies its elements. A join does that
//! for each pair of a batch, `unnest` for each element, and a constant for each row. Grouping sets
//! likewise repeat a whole batch. No checkpoint comes before the damage is done. So such an
//! operator is given few rows at a time, and only after room has been found for the copies. If even
//! one row has too many elements for `unnest`, it is given as several with a run of them each.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, make_array};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::common::scalar::copy_array_data;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::unnest::UnnestExec;
use futures::{StreamExt, TryStreamExt, stream};
use understudy_dispatch::{Batches, MAX_EXPANDED_BYTES, is_frugal};
use understudy_values::{held_bytes, reserve};

use crate::environment::{Environment, provided};
use crate::physical::{Expression, Operation, Plan};

pub(super) const USUAL_BATCH_ROWS: usize = 8192;
/// The rows in each batch of a join that has arrays on either side.
const ARRAY_JOIN_ROWS: usize = 32;
/// The same in a frugal attempt, if only its streamed side has them.
const FRUGAL_ARRAY_JOIN_ROWS: usize = 2;
/// The same for a frugal hash join that gives texts.
const FRUGAL_JOIN_ROWS: usize = 16;
const VALUE_BYTES: usize = size_of::<u128>();
/// The copies of one row take a time that grows as the square of its arrays' length. Past this many
/// bytes it is not divided, and so is refused at once.
const MAX_COPIED_BYTES: usize = 16 << 30;

/// Puts a [`Metered`] node over those of `plan`'s inputs that need one. Gives the size of batch
/// that `plan` must then be run with, if that is not the usual.
pub(crate) fn limit_repetition(plan: &Plan, inputs: &mut [Plan]) -> Result<Option<usize>> {
    let mut rows = (MAX_EXPANDED_BYTES / bytes_per_row(plan)?.max(1)).max(1);
    let copies = match plan.downcast_ref::<UnnestExec>() {
        Some(unnest) => Copies::ForElements(
            unnest.list_column_indices().iter().map(|it| it.index_in_input_schema).collect(),
        ),
        None if is_join(plan) && (inputs.iter().any(has_arrays) || rows < USUAL_BATCH_ROWS) => {
            rows = rows.min(ARRAY_JOIN_ROWS);
            // The left side is kept whole, and would be charged for all of a batch with each slice
            // of it.
            let left = Metered { rows: usize::MAX, copies: Copies::Each(rows) };
            let right = Metered { rows, copies: Copies::Each(rows) };
            for (input, metered) in inputs.iter_mut().zip([left, right]) {
                *input = metered.in_place_of(input, vec![input.clone()]);
            }
            return Ok(Some(rows));
        }
        None if rows < USUAL_BATCH_ROWS => Copies::Each(0),
        None => return Ok(None),
    };
    if let [input] = inputs {
        *input = Metered { rows, copies }.in_place_of(input, vec![input.clone()]);
    }
    Ok(None)
}

/// A join keeps the rows that it finds until they fill a batch, however wide they are. So in a
/// frugal attempt this gives a small size of batch for it, and shields its inputs from that. It
/// leaves to [`limit_repetition`] the joins that may repeat the arrays of their kept side.
pub(crate) fn limit_frugal_join(plan: &Plan, inputs: &mut [Plan]) -> Result<Option<usize>> {
    if !(is_join(plan) && is_frugal()) || has_arrays(&inputs[0]) || bytes_per_row(plan)? > 0 {
        return Ok(None);
    }
    let is_text =
        |it: &FieldRef| matches!(it.data_type(), DataType::Utf8View | DataType::BinaryView);
    // A nested loop also tests its pairs a batch at a time, and they may be far more than its rows.
    let rows = if has_arrays(&inputs[1]) && !plan.is::<NestedLoopJoinExec>() {
        FRUGAL_ARRAY_JOIN_ROWS
    } else if plan.is::<HashJoinExec>() && plan.schema().fields().iter().any(is_text) {
        FRUGAL_JOIN_ROWS
    } else {
        return Ok(None);
    };
    for input in inputs {
        let whole = Metered { rows: usize::MAX, copies: Copies::Each(rows) };
        *input = whole.in_place_of(input, vec![input.clone()]);
    }
    Ok(Some(rows))
}

fn is_join(plan: &Plan) -> bool {
    plan.is::<HashJoinExec>() || plan.is::<CrossJoinExec>() || plan.is::<NestedLoopJoinExec>()
}

fn has_arrays(side: &Plan) -> bool {
    side.schema().fields().iter().any(|it| matches!(it.data_type(), DataType::List(_)))
}

/// What a node makes of each row that it is given, whatever the row holds.
fn bytes_per_row(plan: &Plan) -> Result<usize> {
    // Our functions take a constant as it is. Anywhere else it is repeated for each row.
    fn of_constants(expression: &Expression) -> usize {
        match expression.downcast_ref::<Literal>().map(Literal::value) {
            Some(ScalarValue::List(array)) => held_bytes(array.as_ref()),
            _ => {
                let is_call = expression.is::<ScalarFunctionExpr>();
                let repeated =
                    expression.children().into_iter().filter(|it| !(is_call && it.is::<Literal>()));
                repeated.map(of_constants).sum()
            }
        }
    }
    let mut bytes = 0;
    plan.apply_expressions(&mut |expression| {
        bytes += of_constants(expression);
        Ok(TreeNodeRecursion::Continue)
    })?;
    if let Some(grouping) = plan.downcast_ref::<AggregateExec>().map(AggregateExec::group_expr) {
        // Each set makes a group of the row, as well as a copy.
        bytes += grouping.groups().len().saturating_sub(1) * VALUE_BYTES;
    }
    Ok(bytes)
}

/// The same context, but for the number of rows that operators put in a batch.
pub(crate) fn with_batch_rows(context: &Arc<TaskContext>, rows: usize) -> Result<Arc<TaskContext>> {
    if context.session_config().batch_size() == rows {
        return Ok(context.clone());
    }
    Ok(provided::<Environment>(context)?
        .context(context.session_config().clone().with_batch_size(rows)))
}

/// What the largest of a column's values holds apart from its fixed part.
pub(crate) fn widest_value(column: &ArrayRef) -> usize {
    match column.data_type() {
        DataType::Utf8View => column.as_string_view().lengths().max().unwrap_or(0) as usize,
        DataType::BinaryView => column.as_binary_view().lengths().max().unwrap_or(0) as usize,
        DataType::List(_) => {
            let lists = column.as_list::<i32>();
            let longest = (0..lists.len()).max_by_key(|&row| lists.value_length(row));
            longest.map_or(0, |row| held_bytes(&lists.value(row)))
        }
        _ => 0,
    }
}

/// The same rows, at most so many at a time, and each batch only once there is room for its copies.
#[derive(Debug)]
struct Metered {
    rows: usize,
    copies: Copies,
}

/// How often the operator above may copy a row in one step.
#[derive(Debug)]
enum Copies {
    Each(usize),
    /// Once for each element of the arrays in these columns.
    ForElements(Vec<usize>),
}

impl Copies {
    fn bytes(&self, batch: &RecordBatch) -> usize {
        let row_bytes = |except: &[usize]| {
            let columns = batch
                .columns()
                .iter()
                .enumerate()
                .filter(|(position, _)| !except.contains(position));
            let bytes = |column: &ArrayRef| match column.data_type() {
                DataType::List(_) => widest_value(column),
                other => other.primitive_width().unwrap_or(VALUE_BYTES),
            };
            columns.map(|(_, column)| bytes(column)).sum::<usize>()
        };
        match self {
            Copies::Each(times) => times * row_bytes(&[]),
            Copies::ForElements(positions) => {
                let arrays = positions
                    .iter()
                    .filter_map(|&position| batch.column(position).as_list_opt::<i32>());
                let lengths = arrays.flat_map(|lists| lists.offsets().lengths());
                // Short arrays are taken together, up to a batch. A long one is taken whole.
                let (longest, total) =
                    lengths.fold((0, 0), |(longest, total), it| (it.max(longest), total + it));
                longest.max(total.min(USUAL_BATCH_ROWS)) * (row_bytes(positions) + VALUE_BYTES)
            }
        }
    }

    /// Two batches from which the operator makes the same rows, if it can be divided further.
    fn halves(&self, batch: &RecordBatch) -> Result<Option<[RecordBatch; 2]>> {
        let (Copies::ForElements(positions), rows) = (self, batch.num_rows()) else {
            return Ok(None);
        };
        if rows > 1 {
            return Ok(Some([batch.slice(0, rows / 2), batch.slice(rows / 2, rows - rows / 2)]));
        }
        let lists = positions.iter().map(|&it| Some((it, batch.column(it).as_list_opt::<i32>()?)));
        let Some(mut lists) = lists.collect::<Option<Vec<_>>>() else { return Ok(None) };
        lists.retain(|(_, list)| list.is_valid(0));
        let longest = lists.iter().map(|(_, list)| list.value(0).len()).max().unwrap_or(0);
        // Arrays that are unnested side by side are cut at the same places.
        let with_elements = |start: usize, end: usize| {
            let mut columns = batch.columns().to_vec();
            for &(position, list) in &lists {
                let (all, (field, ..)) = (list.value(0), list.clone().into_parts());
                let (start, end) = (start.min(all.len()), end.min(all.len()));
                let (offsets, run) =
                    (OffsetBuffer::from_lengths([end - start]), all.slice(start, end - start));
                columns[position] = Arc::new(ListArray::try_new(field, offsets, run, None)?);
            }
            RecordBatch::try_new(batch.schema(), columns)
        };
        if longest < 2 || self.bytes(batch) > MAX_COPIED_BYTES {
            return Ok(None);
        }
        Ok(Some([with_elements(0, longest / 2)?, with_elements(longest / 2, longest)?]))
    }

    /// The first part of `batch` whose copies are of a safe size, once there is room for them. The
    /// rest are added to `later_parts`, last first.
    fn first_part(
        &self,
        mut batch: RecordBatch,
        later_parts: &mut Vec<RecordBatch>,
    ) -> Result<RecordBatch> {
        while self.bytes(&batch) > MAX_EXPANDED_BYTES
            && let Some([first, second]) = self.halves(&batch)?
        {
            later_parts.push(second);
            batch = first;
        }
        reserve(self.bytes(&batch))?;
        let Copies::ForElements(positions) = self else { return Ok(batch) };
        // Arrow makes room for the copies of a slice as if it had all the elements of its batch.
        let own = |(position, column): (usize, &ArrayRef)| {
            let is_slice = column.as_list_opt::<i32>().is_some_and(|lists| {
                lists.values().len() > 2 * lists.offsets().lengths().sum::<usize>()
            });
            match is_slice && !positions.contains(&position) {
                true => make_array(copy_array_data(&column.to_data())),
                false => column.clone(),
            }
        };
        let columns = batch.columns().iter().enumerate().map(own).collect();
        Ok(RecordBatch::try_new(batch.schema(), columns)?)
    }
}

impl Operation for Metered {
    const NAME: &str = "Metered";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let slices = move |batch: RecordBatch| {
            let (metered, rows) = (self.clone(), batch.num_rows());
            let slice = |start| batch.slice(start, self.rows.min(rows - start));
            let mut parts = Vec::from_iter((0..rows).step_by(self.rows).rev().map(slice));
            let next = move || Some(metered.copies.first_part(parts.pop()?, &mut parts));
            stream::iter(std::iter::from_fn(next))
        };
        let batches = inputs[0].execute(0, with_batch_rows(&context, USUAL_BATCH_ROWS)?)?;
        Ok(batches.map_ok(slices).try_flatten().boxed())
    }
}

impl fmt::Display for Metered {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
