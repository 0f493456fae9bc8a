//! Checkpoints in DataFusion's operators, which know nothing of a statement's budget.
//!
//! An operator can be stopped only where it calls our code. So every batch that leaves one passes
//! through a [`Checked`] node. That is not enough for a join, which may try billions of pairs
//! without giving a row, so its filter gets a checkpoint too.
//!
//! Between two checkpoints an operator partitions with one batch, and may copy it. A batch of
//! *views* can stand for far more than it occupies, as when a join pairs one long text with
//! thousands of rows. Such a batch is cut up first.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_dispatch::{Batches, MAX_EXPANDED_BYTES, gathered};
use understudy_values::{checkpoint, held_bytes};

use super::kept_values::limit_kept_values;
use super::repetition::{USUAL_BATCH_ROWS, limit_frugal_join, limit_repetition, with_batch_rows};
use super::sort_memory::run_within_share;
use crate::physical::joins::loop_join::{Indexing, LoopJoin};
use crate::physical::{Expression, Operation, Plan, Sink, with_like_inputs};

/// For a plan that is about to be run.
pub(crate) fn with_checkpoints(plan: &Plan) -> Result<Plan> {
    rewrite(plan, false, None)
}

/// A sink computes the projections just beneath it by itself, so nothing may come between them.
fn rewrite(plan: &Plan, is_beneath_sink: bool, indexing: Option<&Indexing>) -> Result<Plan> {
    let is_sinks_own = is_beneath_sink && plan.is::<ProjectionExec>();
    let rewrite_input =
        |input| rewrite(input, is_sinks_own || Sink::of(plan).is_some(), Indexing::of(plan));
    let mut inputs = plan.children().into_iter().map(rewrite_input).collect::<Result<Vec<_>>>()?;
    let (batch_rows, mut gathered_rows) = match limit_frugal_join(plan, &mut inputs)? {
        Some(rows) => (Some(rows), Some(USUAL_BATCH_ROWS)),
        None => (limit_repetition(plan, &mut inputs)?, None),
    };
    let plan = &limit_kept_values(plan, &mut inputs)?;
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    let mut node = with_checked_filter(if is_unchanged {
        plan.clone()
    } else {
        with_like_inputs(plan, inputs)?
    })?;
    if node.is::<NestedLoopJoinExec>() || (indexing.is_some() && node.is::<HashJoinExec>()) {
        let sides = node.children().into_iter().cloned().collect();
        node = LoopJoin::standing_in_for(&node, sides, indexing.and_then(|it| it.nearest));
    }
    if is_sinks_own || !needs_checking(plan) {
        return Ok(node);
    }
    // A filter would gather thousands of rows for each batch, however wide they are.
    if let Some(filter) = node.downcast_ref::<FilterExec>() {
        gathered_rows = Some(filter.batch_size());
        node = Arc::new(filter.with_batch_size(1)?);
    }
    Ok(Checked { batch_rows, gathered_rows }.in_place_of(plan, vec![node]))
}

/// Whether a node may give more batches than it takes, or ones that stand for more.
fn needs_checking(plan: &Plan) -> bool {
    let has_long_values = |position: usize| {
        let schema = plan.schema();
        let data_type = schema.field(position).data_type();
        !data_type.is_primitive() && *data_type != DataType::Boolean
    };
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        let mut columns = projection.expr().iter().enumerate();
        columns.any(|(position, column)| !column.expr.is::<Column>() && has_long_values(position))
    } else if plan.is::<FilterExec>() {
        // Its small batches are joined together again.
        (0..plan.schema().fields().len()).any(has_long_values)
    } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        // Partial states go straight to one of our nodes, some of which take the aggregate apart.
        !matches!(aggregate.mode(), AggregateMode::Partial | AggregateMode::PartialReduce)
    } else {
        // Our own nodes check themselves, and only they read a boundary of several partitions.
        plan.name().ends_with("Exec") && plan.properties().partitioning.partition_count() == 1
    }
}

fn with_checked_filter(plan: Plan) -> Result<Plan> {
    let checked = |filter: &JoinFilter| {
        let expression = Arc::new(CheckedFilter(filter.expression().clone()));
        JoinFilter::new(expression, filter.column_indices().to_vec(), filter.schema().clone())
    };
    if let Some(join) = plan.downcast_ref::<HashJoinExec>()
        && let Some(filter) = join.filter()
    {
        return join.builder().with_filter(Some(checked(filter))).reset_state().build_exec();
    }
    let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>() else { return Ok(plan) };
    Ok(Arc::new(NestedLoopJoinExec::try_new(
        join.left().clone(),
        join.right().clone(),
        join.filter().map(checked),
        join.join_type(),
        join.projection().as_deref().map(<[usize]>::to_vec),
    )?))
}

/// A join's filter as it was before [`with_checkpoints`].
pub(crate) fn without_checkpoint(filter: &Expression) -> &Expression {
    filter.downcast_ref::<CheckedFilter>().map_or(filter, |checked| &checked.0)
}

/// Passes its input on. Being one of our nodes, it takes turns and gives [safe
/// batches](in_safe_batches).
#[derive(Debug)]
pub(crate) struct Checked {
    /// For an input that must make smaller batches than usual.
    batch_rows: Option<usize>,
    /// For an input whose small batches are to be joined, up to this many rows.
    gathered_rows: Option<usize>,
}

impl Operation for Checked {
    const NAME: &str = "Checked";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let context = match self.batch_rows {
            Some(rows) => with_batch_rows(&context, rows)?,
            None => context,
        };
        let batches = run_within_share(&inputs[0], context)?;
        Ok(match self.gathered_rows {
            Some(rows) => gathered(batches, schema, rows),
            None => batches,
        })
    }
}

impl fmt::Display for Checked {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

/// A join's filter, with a checkpoint before each batch of pairs.
#[derive(Debug, Eq)]
struct CheckedFilter(Expression);

impl PhysicalExpr for CheckedFilter {
    fn data_type(&self, schema: &Schema) -> Result<DataType> {
        self.0.data_type(schema)
    }

    fn nullable(&self, schema: &Schema) -> Result<bool> {
        self.0.nullable(schema)
    }

    fn evaluate(&self, pairs: &RecordBatch) -> Result<ColumnarValue> {
        checkpoint()?;
        let bytes: usize = pairs.columns().iter().map(|column| held_bytes(column)).sum();
        let rows = pairs.num_rows().div_ceil(bytes.div_ceil(MAX_EXPANDED_BYTES).max(1));
        if rows >= pairs.num_rows() {
            return self.0.evaluate(pairs);
        }
        // Merely comparing a batch of long texts can take minutes.
        let verdicts = |start: usize| {
            let part = pairs.slice(start, rows.min(pairs.num_rows() - start));
            checkpoint()?;
            self.0.evaluate(&part)?.into_array(part.num_rows())
        };
        let verdicts =
            (0..pairs.num_rows()).step_by(rows).map(verdicts).collect::<Result<Vec<_>>>()?;
        Ok(ColumnarValue::Array(concat(&Vec::from_iter(verdicts.iter().map(AsRef::as_ref)))?))
    }

    fn children(&self) -> Vec<&Expression> {
        vec![&self.0]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Expression>) -> Result<Expression> {
        Ok(Arc::new(CheckedFilter(children.remove(0))))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt_sql(formatter)
    }
}

impl PartialEq for CheckedFilter {
    fn eq(&self, other: &CheckedFilter) -> bool {
        self.0.eq(&other.0)
    }
}

impl Hash for CheckedFilter {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl fmt::Display for CheckedFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
