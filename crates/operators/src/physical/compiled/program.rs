//! A group of operators as a list of steps, each of which takes whole batches from a stack and puts
//! one back.

use std::borrow::Cow;

use datafusion::arrow::array::{ArrayRef, BooleanArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::{concat_batches, filter_record_batch};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::{SortExec, sort_batch};
use futures::{StreamExt, stream};
use understudy_dispatch::yielding;
use understudy_host::miniature::scaled;
use understudy_values::checkpoint;

use super::aggregate::Aggregate;
use super::inputs::{Inputs, MAX_ROWS, bytes_of};
use super::join::{Join, Operand};
use super::{MAX_CONSTANT_BYTES, reads_whole_inputs};
use crate::physical::order::{is_sorted, known_order};
use crate::physical::parameters::{any_expression, bound, has_parameter, has_parameters};
use crate::physical::shipping::template::Placeholder;
use crate::physical::streak::Streak;
use crate::physical::{
    Concat, Expression, GatewayBroadcast, Gather, Operation, Plan, is_light, nodes_of,
    with_like_inputs,
};

/// Each key of a sort or a grouping may be a copy of the whole batch.
pub(super) const MAX_KEYS: usize = 8;

pub(super) struct Program {
    /// What it stands for, with a placeholder for each input. They are never run themselves.
    pub operators: Plan,
    pub order: Vec<PhysicalSortExpr>,
    pub is_light: bool,
    pub has_parameters: bool,
    pub streak: Streak,
    steps: Vec<Step>,
}

enum Step {
    Read(usize),
    /// Reads an input that is a gateway broadcast, with an index for the join at this step.
    ReadIndexed {
        input: usize,
        join: usize,
    },
    /// Starts inputs that will all be read, so that their waits overlap.
    Prefetch(Vec<usize>),
    /// If the top batch is empty, then so is the result of the join at this step.
    SkipIfEmpty {
        join: usize,
    },
    Filter {
        predicate: Formula,
        projection: Option<Vec<usize>>,
    },
    Project(Vec<Formula>, SchemaRef),
    Aggregate(Aggregate),
    Join(Join),
    Sort(LexOrdering, Option<usize>),
    Limit {
        skip: usize,
        fetch: usize,
    },
    Concat(usize, SchemaRef),
}

/// An expression, which is given the run's values if it has parameters.
#[derive(Clone)]
pub(super) struct Formula {
    expression: Expression,
    pub has_parameter: bool,
}

impl Formula {
    pub fn new(expression: &Expression) -> Formula {
        Formula { expression: expression.clone(), has_parameter: has_parameter(expression) }
    }

    pub fn bound(&self, values: &[ScalarValue]) -> Result<Cow<'_, Expression>> {
        match self.has_parameter {
            true => bound(&self.expression, values).map(Cow::Owned),
            false => Ok(Cow::Borrowed(&self.expression)),
        }
    }

    pub fn evaluate(&self, rows: &RecordBatch, values: &[ScalarValue]) -> Result<ArrayRef> {
        checkpoint()?;
        self.bound(values)?.evaluate(rows)?.into_array_of_size(rows.num_rows())
    }

    pub fn test(&self, rows: &RecordBatch, values: &[ScalarValue]) -> Result<BooleanArray> {
        as_boolean_array(&self.evaluate(rows, values)?).cloned()
    }
}

pub(super) fn batch_of(
    schema: &SchemaRef,
    columns: Vec<ArrayRef>,
    rows: usize,
) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

/// Whether repeating a value of this type takes only a few bytes.
pub(super) fn is_flat(data_type: &DataType) -> bool {
    data_type.is_primitive()
        || matches!(data_type, DataType::Boolean | DataType::Utf8View | DataType::BinaryView)
}

#[derive(Default)]
struct Compiler {
    steps: Vec<Step>,
    inputs: Vec<Plan>,
}

impl Compiler {
    /// Adds the steps that leave the rows of `node` on the stack. Gives the node with placeholders
    /// for the program's inputs.
    fn add(&mut self, node: &Plan) -> Result<Plan> {
        let is_ordered = |input: &Plan| Gather::of(input).is_some_and(|it| it.order.is_some());
        let ends_anyway = |input: &&Plan| reads_whole_inputs(input, false) || is_ordered(input);
        let inputs = node.children();
        let own = match reads_whole_inputs(node, true) || inputs.iter().all(ends_anyway) {
            true => steps_for(node)?,
            false => None,
        };
        let Some(mut own) = own else {
            self.steps.push(Step::Read(self.inputs.len()));
            self.inputs.push(node.clone());
            return Ok(Placeholder.in_place_of(node, Vec::new()));
        };
        let blanked = match own.first_mut() {
            Some(Step::Join(join)) => self.add_sides(join, &inputs)?,
            Some(Step::Concat(..)) => self.add_branches(&inputs)?,
            _ => vec![self.add(inputs[0])?],
        };
        if let (Some(Step::Aggregate(first)), [Step::Aggregate(second)]) =
            (self.steps.last_mut(), &own[..])
            && first.absorb(second)
        {
            own.clear();
        }
        self.steps.extend(own);
        with_like_inputs(node, blanked)
    }

    /// The join must be the next step.
    fn add_sides(&mut self, join: &mut Join, sides: &[&Plan]) -> Result<Vec<Plan>> {
        let left = self.add(sides[0])?;
        let after_left = self.steps.len();
        if join.needs_left_rows() {
            self.steps.push(Step::SkipIfEmpty { join: 0 });
        }
        let right = self.add(sides[1])?;
        let at = self.steps.len();
        if join.needs_left_rows() {
            self.steps[after_left] = Step::SkipIfEmpty { join: at };
        }
        let is_broadcast = |side: &&Plan| GatewayBroadcast::of(side).is_some();
        if let Some(side) = sides.iter().position(is_broadcast).filter(|_| join.has_keys())
            && let read @ &mut Step::Read(input) = &mut self.steps[[after_left, at][side] - 1]
        {
            join.index_side(side);
            *read = Step::ReadIndexed { input, join: at };
        }
        Ok(vec![left, right])
    }

    fn add_branches(&mut self, branches: &[&Plan]) -> Result<Vec<Plan>> {
        let (start, mut first_inputs, mut blanked) = (self.steps.len(), Vec::new(), Vec::new());
        self.steps.push(Step::Prefetch(Vec::new()));
        for branch in branches {
            first_inputs.push(self.inputs.len());
            blanked.push(self.add(branch)?);
        }
        self.steps[start] = Step::Prefetch(first_inputs);
        Ok(blanked)
    }
}

/// What the node does with the batches of its inputs, if it can be compiled.
fn steps_for(node: &Plan) -> Result<Option<Vec<Step>>> {
    let is_long = |part: &Expression| {
        Ok(part.downcast_ref::<Literal>().is_some_and(|it| it.value().size() > MAX_CONSTANT_BYTES))
    };
    let is_single = |input: &&Plan| input.properties().partitioning.partition_count() == 1;
    if any_expression(node, |it| matches!(it.exists(is_long), Ok(true)))
        || !node.children().iter().all(is_single)
    {
        return Ok(None);
    }
    let limit = node.fetch().map(|fetch| Step::Limit { skip: 0, fetch });
    let step = if let Some(filter) = node.downcast_ref::<FilterExec>() {
        let projection = filter.projection().as_deref().map(<[usize]>::to_vec);
        Step::Filter { predicate: Formula::new(filter.predicate()), projection }
    } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        let columns = projection.expr().iter().map(|column| Formula::new(&column.expr));
        Step::Project(columns.collect(), node.schema())
    } else if let Some(sort) = node.downcast_ref::<SortExec>() {
        let mut types = sort.expr().iter().map(|key| key.expr.data_type(&node.schema()));
        let suits = types.len() <= MAX_KEYS && types.all(|it| it.is_ok_and(|it| is_flat(&it)));
        // The operator leaves sorted rows alone, and so ties in the order that a window saw.
        let suits = suits && !is_sorted(sort.input(), &sort.expr().clone().into());
        return Ok(suits.then(|| vec![Step::Sort(sort.expr().clone(), sort.fetch())]));
    } else if let Some(limit) = node.downcast_ref::<GlobalLimitExec>() {
        let fetch = limit.fetch().unwrap_or(usize::MAX);
        return Ok(Some(vec![Step::Limit { skip: limit.skip(), fetch }]));
    } else if node.is::<LocalLimitExec>() || node.is::<CooperativeExec>() {
        return Ok(Some(Vec::from_iter(limit)));
    } else if Concat::of(node).is_some() {
        Step::Concat(node.children().len(), node.schema())
    } else if node.is::<AggregateExec>() {
        let Some(aggregate) = Aggregate::of(node)? else { return Ok(None) };
        Step::Aggregate(aggregate)
    } else {
        let Some(join) = Join::of(node) else { return Ok(None) };
        Step::Join(join)
    };
    Ok(Some([step].into_iter().chain(limit).collect()))
}

impl Program {
    /// The largest group of operators with `top` at its top, and the nodes beneath it.
    pub fn starting_at(top: &Plan, is_read_whole: bool) -> Result<Option<(Program, Vec<Plan>)>> {
        if !is_read_whole && !reads_whole_inputs(top, false) {
            return Ok(None);
        }
        let mut compiler = Compiler::default();
        let operators = compiler.add(top)?;
        if Placeholder::of(&operators).is_some() {
            return Ok(None);
        }
        let is_light = nodes_of(&operators).all(is_light);
        let has_parameters = nodes_of(&operators).any(has_parameters);
        let (order, steps) = (known_order(top), compiler.steps);
        let program = Program {
            operators,
            order,
            is_light,
            has_parameters,
            streak: Streak::default(),
            steps,
        };
        Ok(Some((program, compiler.inputs)))
    }

    /// All of its rows, or `None` if the ordinary operators must take over.
    pub async fn run(&self, inputs: &mut Inputs, values: &[ScalarValue]) -> Option<RecordBatch> {
        let (mut stack, mut next) = (Vec::<Operand>::with_capacity(4), 0);
        let mut turns = yielding(stream::repeat(()));
        while let Some(step) = self.steps.get(next) {
            turns.next().await;
            checkpoint().ok()?;
            next += 1;
            match *step {
                Step::Read(input) => stack.push(inputs.rows(input).await?.into()),
                Step::ReadIndexed { input, join } => {
                    stack.push(match self.join_at(join).kept_index(inputs, input).ok()? {
                        Some(indexed) => indexed,
                        None => inputs.rows(input).await?.into(),
                    })
                }
                Step::Prefetch(ref which) => inputs.prefetch(which).await,
                Step::SkipIfEmpty { join } => {
                    if stack.pop_if(|left| left.rows.num_rows() == 0).is_some() {
                        stack.push(self.join_at(join).no_rows().into());
                        next = join + 1;
                    }
                }
                _ => {
                    let rows = step.compute(&mut stack, values, inputs.max_bytes).ok()??;
                    if rows.num_rows() > scaled(MAX_ROWS) || bytes_of(&rows) > inputs.max_bytes {
                        return None;
                    }
                    stack.push(rows.into());
                }
            }
        }
        stack.pop().map(|result| result.rows)
    }

    fn join_at(&self, step: usize) -> &Join {
        let Step::Join(join) = &self.steps[step] else { unreachable!("the step is a join") };
        join
    }
}

impl Step {
    /// Gives `None` if a join has too many pairs.
    fn compute(
        &self,
        stack: &mut Vec<Operand>,
        values: &[ScalarValue],
        max_bytes: usize,
    ) -> Result<Option<RecordBatch>> {
        let top = stack.pop().expect("an earlier step has left its rows");
        let (rows, count) = (&top.rows, top.rows.num_rows());
        Ok(Some(match self {
            Step::Filter { predicate, projection } => {
                let kept = projection.as_ref().map(|columns| rows.project(columns)).transpose()?;
                match count {
                    0 => kept.unwrap_or(top.rows),
                    _ => filter_record_batch(
                        kept.as_ref().unwrap_or(rows),
                        &predicate.test(rows, values)?,
                    )?,
                }
            }
            Step::Project(_, schema) if count == 0 => RecordBatch::new_empty(schema.clone()),
            Step::Project(columns, schema) => {
                let mut computed = Vec::with_capacity(columns.len());
                for column in columns {
                    computed.push(column.evaluate(rows, values)?);
                }
                batch_of(schema, computed, count)?
            }
            Step::Aggregate(aggregate) => aggregate.compute(rows, values)?,
            Step::Join(join) => {
                let left = stack.pop().expect("a join has two sides");
                return join.compute([left, top], max_bytes);
            }
            Step::Sort(..) if count == 0 => top.rows,
            Step::Sort(order, fetch) => sort_batch(rows, order, *fetch)?,
            &Step::Limit { skip: 0, fetch } if count <= fetch => top.rows,
            &Step::Limit { skip, fetch } => {
                rows.slice(skip.min(count), fetch.min(count.saturating_sub(skip)))
            }
            Step::Concat(branches, schema) => {
                let others = stack.split_off(stack.len() + 1 - branches);
                concat_batches(schema, others.iter().map(|branch| &branch.rows).chain([rows]))?
            }
            Step::Read(_)
            | Step::ReadIndexed { .. }
            | Step::Prefetch(_)
            | Step::SkipIfEmpty { .. } => {
                unreachable!("it computes nothing")
            }
        }))
    }
}
