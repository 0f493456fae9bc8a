//! A bound on the operators that keep many copies of one long value.
//!
//! Passing a text on costs only a view, but whatever keeps it makes a copy: each aggregate of each
//! grouping set, and each key of a grouping or a sort. They all do so in one step, with no
//! checkpoint. So the values are measured first, and the operator is given only as many rows as
//! there is room to copy. A volatile argument is computed just once, and passed on as a column.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{Array, RecordBatch};
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, stream};
use understudy_dispatch::{Batches, MAX_EXPANDED_BYTES};
use understudy_functions::encoding_bytes;
use understudy_values::{checkpoint, held_bytes, reserve};

use super::repetition::widest_value;
use crate::physical::{Expression, Operation, Plan};

/// Any batch has room for so many copies of itself, and for a constant this long in each row.
const HARMLESS_COPIES: usize = 4;
const HARMLESS_CONSTANT_BYTES: usize = 1 << 10;
/// A few rows say little about the length of the next ones' values.
const STEP_GROWTH: usize = 8;

/// The name of each column that is made of a volatile value.
const COMPUTED: &str = "computed";

/// Puts a [`KeptValues`] node over the input of an aggregate or a sort that needs one. Gives the
/// node that is to read that input in place of `plan`.
pub(crate) fn limit_kept_values(plan: &Plan, inputs: &mut [Plan]) -> Result<Plan> {
    let aggregate = plan.downcast_ref::<AggregateExec>();
    let (mut values, copies): (Vec<_>, _) = match (plan.downcast_ref::<SortExec>(), aggregate) {
        (Some(sort), _) => (sort.expr().iter().map(|key| key.expr.clone()).collect(), 1),
        (_, Some(aggregate)) if aggregate.mode().input_mode() == AggregateInputMode::Raw => {
            (kept_by(aggregate), aggregate.group_expr().groups().len().max(1))
        }
        // Each partial state is a column of its own, and so is kept once.
        (_, Some(_)) => (Vec::new(), 1),
        _ => return Ok(plan.clone()),
    };
    let input = &mut inputs[0];
    let schema = input.schema();
    values.retain(|value| is_long(value, &schema));
    let mut array_keys = aggregate.map_or_else(Vec::new, array_keys);
    let has_many_sets = copies > HARMLESS_COPIES && !values.is_empty();
    if input.properties().partitioning.partition_count() > 1
        || !(has_many_sets || !array_keys.is_empty() || repeat_much(&values, copies, &schema)?)
    {
        return Ok(plan.clone());
    }
    // Computing a volatile value a second time could be noticed. A key that is one is a column.
    values.retain(|value| !is_volatile(value));
    array_keys.retain(|key| !is_volatile(key));
    let (mut plan, mut rows, mut computed) = (plan.clone(), input.clone(), Vec::new());
    if let Some(aggregate) =
        aggregate.filter(|it| it.mode().input_mode() == AggregateInputMode::Raw)
    {
        let functions = with_computed_arguments(aggregate, &schema, &mut computed)?;
        if !computed.is_empty() {
            let fields = schema.fields().iter().enumerate();
            let columns = fields.map(|(at, it)| (column(at, it.name()), it.name().clone()));
            let added = computed.iter().map(|value| (value.clone(), COMPUTED.to_owned()));
            rows = Arc::new(ProjectionExec::try_new(columns.chain(added), rows)?);
            values.extend(
                (0..computed.len()).map(|nth| column(schema.fields().len() + nth, COMPUTED)),
            );
            plan = Arc::new(aggregate.with_new_aggr_exprs(functions));
        }
    }
    *input =
        KeptValues { computed, values, array_keys, copies }.in_place_of(&rows, vec![input.clone()]);
    Ok(plan)
}

/// Whether an operator may keep a copy of each of these values without such a node.
pub(crate) fn keeps_little(mut values: Vec<Expression>, schema: &SchemaRef) -> bool {
    values.retain(|value| is_long(value, schema));
    matches!(repeat_much(&values, 1, schema), Ok(false))
}

pub(crate) fn array_keys(aggregate: &AggregateExec) -> Vec<Expression> {
    let (mut keys, schema) = (aggregate.group_expr().input_exprs(), aggregate.input().schema());
    keys.retain(|key| matches!(key.data_type(&schema), Ok(DataType::List(_))));
    keys
}

fn column(position: usize, name: &str) -> Expression {
    Arc::new(Column::new(name, position))
}

/// The aggregate's functions, with their long volatile arguments moved to `computed`.
fn with_computed_arguments(
    aggregate: &AggregateExec,
    schema: &SchemaRef,
    computed: &mut Vec<Expression>,
) -> Result<Vec<Arc<AggregateFunctionExpr>>> {
    let mut functions = aggregate.aggr_expr().to_vec();
    // A function that is given new arguments forgets that it was reversed.
    for function in functions.iter_mut().filter(|it| keeps_values(it) && !it.is_reversed()) {
        let earlier = computed.len();
        let mut moved = |value: Expression| -> Expression {
            if !is_volatile(&value) || !is_long(&value, schema) {
                return value;
            }
            computed.push(value.clone());
            Arc::new(Computed { value, position: schema.fields().len() + computed.len() - 1 })
        };
        let arguments = function.expressions().into_iter().map(&mut moved).collect();
        let keys = function.order_bys().iter().map(|key| moved(key.expr.clone())).collect();
        if computed.len() > earlier {
            let Some(changed) = function.with_new_expressions(arguments, keys) else {
                return internal_err!("{} refused its own arguments", function.name());
            };
            *function = Arc::new(changed);
        }
    }
    Ok(functions)
}

fn keeps_values(function: &AggregateFunctionExpr) -> bool {
    function.fun().name() != "count" || function.is_distinct()
}

fn kept_by(aggregate: &AggregateExec) -> Vec<Expression> {
    let mut values = aggregate.group_expr().input_exprs();
    for function in aggregate.aggr_expr().iter().filter(|it| keeps_values(it)) {
        values.extend(function.expressions());
        values.extend(function.order_bys().iter().map(|key| key.expr.clone()));
    }
    values
}

pub(crate) fn is_long(value: &Expression, schema: &SchemaRef) -> bool {
    use DataType::{BinaryView, List, Utf8View};
    matches!(value.data_type(schema), Ok(Utf8View | BinaryView | List(_)))
}

/// Whether they may be made of long constants, or of one column many times over.
fn repeat_much(values: &[Expression], copies: usize, schema: &SchemaRef) -> Result<bool> {
    let (mut mentions, mut constant_bytes) = (BTreeMap::<usize, usize>::new(), 0);
    let mut parts = Vec::from_iter(values);
    while let Some(part) = parts.pop() {
        if let Some(column) = part.downcast_ref::<Column>() {
            *mentions.entry(column.index()).or_default() += copies;
        } else if let Some(constant) = part.downcast_ref::<Literal>() {
            constant_bytes += copies * widest_value(&constant.value().to_array()?);
        }
        parts.extend(part.children().into_iter().filter(|it| is_long(it, schema)));
    }
    Ok(constant_bytes > HARMLESS_CONSTANT_BYTES
        || mentions.into_values().any(|count| count > HARMLESS_COPIES))
}

/// The same rows, each batch only once there is room for so many copies of these values.
#[derive(Debug)]
struct KeptValues {
    /// Volatile values, which become further columns.
    computed: Vec<Expression>,
    values: Vec<Expression>,
    /// A grouping encodes these to compare them.
    array_keys: Vec<Expression>,
    copies: usize,
}

impl KeptValues {
    fn bytes(&self, batch: &RecordBatch) -> Result<usize> {
        let mut bytes = 0;
        let kept = self.values.iter().map(|value| (value, held_bytes as fn(&dyn Array) -> usize));
        for (value, measure) in
            kept.chain(self.array_keys.iter().map(|key| (key, encoding_bytes as _)))
        {
            checkpoint()?;
            bytes += match value.evaluate(batch) {
                Ok(ColumnarValue::Array(column)) => measure(&column),
                Ok(ColumnarValue::Scalar(one)) => measure(&one.to_array()?) * batch.num_rows(),
                // The operator reports it, if it needs the value.
                Err(_) => 0,
            };
        }
        Ok(bytes.saturating_mul(self.copies))
    }

    /// The values are all held at once, so they are computed for few rows at a time. They may be
    /// far longer than what they are made of, so each part is sized by the one before it.
    fn compute(self: Arc<Self>, batch: RecordBatch, schema: SchemaRef) -> Batches {
        let bytes: usize = batch.columns().iter().map(|column| held_bytes(column)).sum();
        let rows = batch.num_rows();
        let longest_step = rows_at_once(rows, bytes.saturating_mul(self.computed.len()));
        let (mut start, mut step) = (0, 1);
        let part = move |part: RecordBatch| -> Result<_> {
            let (mut columns, mut bytes) = (part.columns().to_vec(), 1);
            for value in &self.computed {
                checkpoint()?;
                let column = value.evaluate(&part)?.into_array(part.num_rows())?;
                bytes += held_bytes(&column);
                columns.push(column);
            }
            Ok((RecordBatch::try_new(schema.clone(), columns)?, bytes))
        };
        let next = move || {
            let taken = step.min(rows - start);
            start += taken;
            (taken > 0).then(|| {
                let (part, bytes) = part(batch.slice(start - taken, taken))?;
                let fitting = taken * MAX_EXPANDED_BYTES / bytes;
                step = fitting.clamp(1, longest_step.min(taken * STEP_GROWTH));
                Ok(part)
            })
        };
        stream::iter(std::iter::from_fn(next)).boxed()
    }

    fn cut(self: Arc<Self>, batch: RecordBatch) -> Result<Batches> {
        let (rows, bytes) = (batch.num_rows(), self.bytes(&batch)?);
        let step = rows_at_once(rows, bytes);
        let part = move |start: usize| {
            let part = batch.slice(start, step.min(rows - start));
            reserve(if step == rows { bytes } else { self.bytes(&part)? })?;
            Ok(part)
        };
        Ok(stream::iter((0..rows).step_by(step)).map(part).boxed())
    }
}

fn rows_at_once(rows: usize, bytes: usize) -> usize {
    rows.div_ceil(bytes.div_ceil(MAX_EXPANDED_BYTES).max(1)).max(1)
}

impl Operation for KeptValues {
    const NAME: &str = "KeptValues";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let mut batches = inputs[0].execute(0, context)?.boxed();
        if !self.computed.is_empty() {
            let node = self.clone();
            let compute = move |batch| node.clone().compute(batch, schema.clone());
            batches = batches.map_ok(compute).try_flatten().boxed();
        }
        Ok(batches.map(move |batch| self.clone().cut(batch?)).try_flatten().boxed())
    }
}

impl fmt::Display for KeptValues {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

/// Reads the column that [`KeptValues`] has made of a value. It is not a plain column, because an
/// aggregate function asks for its arguments' types with the schema that it was planned for.
#[derive(Debug, Eq)]
struct Computed {
    value: Expression,
    position: usize,
}

impl PhysicalExpr for Computed {
    fn data_type(&self, schema: &Schema) -> Result<DataType> {
        self.value.data_type(schema)
    }

    fn nullable(&self, schema: &Schema) -> Result<bool> {
        self.value.nullable(schema)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        Ok(ColumnarValue::Array(batch.column(self.position).clone()))
    }

    fn children(&self) -> Vec<&Expression> {
        Vec::new()
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Expression>) -> Result<Expression> {
        Ok(self)
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.value.fmt_sql(formatter)
    }
}

impl PartialEq for Computed {
    fn eq(&self, other: &Computed) -> bool {
        self.position == other.position
    }
}

impl Hash for Computed {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.position.hash(state);
    }
}

impl fmt::Display for Computed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.value.fmt(formatter)
    }
}
