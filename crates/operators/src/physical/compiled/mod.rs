//! Compiled plans: the operators of a reused plan, made ready once and run over few rows.
//!
//! Building, starting and dropping DataFusion's operators takes far longer than a dashboard's rows
//! do. So in a plan that is kept, each connected group of the common operators becomes one
//! [`Compiled`] node, whose inputs are the nodes beneath that group. It holds a [`Program`], which
//! all runs share. A run collects an input into one batch, and takes it through the program's
//! steps with plain function calls.
//!
//! This is no second engine. The steps evaluate the operators' own expressions and accumulators,
//! and the node keeps the operators themselves. It *expands* into them again, over the rows that it
//! has collected and the rest of its inputs, if anything is out of the ordinary:
//!
//! - An input or the result of a step has many rows or bytes. So a program needs no spilling.
//! - A step fails. So every error that a client sees comes from the ordinary operators.
//! - The attempt is short of memory.
//!
//! That is safe because a program gives no row before its last step, and a plan with a volatile
//! function is not compiled.

mod aggregate;
mod groups;
mod inputs;
mod join;
mod program;

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryFutureExt, stream};

use super::parameters::with_values;
use super::reading::parallel::Parallel;
use super::shipping::template::Placeholder;
use super::{
    GatewayBroadcast, Gather, Given, Indexing, Operation, PerPart, Plan, Scan, effects_within,
    for_running, nodes_of, with_like_inputs,
};
use inputs::Inputs;
use program::Program;
use understudy_dispatch::Batches;
use understudy_host::miniature::{Shortcut, scaled};

/// The values of a plan's parameters.
pub type Values = Arc<[ScalarValue]>;

/// A longer constant could be copied into every row, which the ordinary operators guard against.
const MAX_CONSTANT_BYTES: usize = 1 << 10;

/// From about here on, the ordinary operators make up for what it takes to start them. They must
/// lie straight over the scan for that, so it is too late once a program has begun to read it.
const MANY_SCANNED_ROWS: usize = 8 << 10;

/// Stands for a group of operators.
pub struct Compiled {
    program: Arc<Program>,
    values: Values,
}

/// `plan` with its groups of operators compiled, as far as its fragment goes. Its parameters must
/// have these values. `is_read_whole` says that whoever runs it will ask for all of its rows.
pub fn compile(plan: &Plan, values: &Values, is_read_whole: bool) -> Result<Plan> {
    let effects = effects_within([plan]);
    match effects.is_volatile || effects.acts {
        true => Ok(plan.clone()),
        false => compile_from(plan, values, is_read_whole),
    }
}

fn compile_from(plan: &Plan, values: &Values, is_read_whole: bool) -> Result<Plan> {
    // It runs its merging operator and its partial aggregate apart.
    if PerPart::of(plan).is_some() {
        let partial = compile_from(PerPart::partial_beneath(plan), values, true)?;
        let blank = Placeholder.in_place_of(&partial, Vec::new());
        let merging = with_like_inputs(plan.children()[0], vec![blank])?;
        let merging = with_like_inputs(&compile_from(&merging, values, true)?, vec![partial])?;
        return with_like_inputs(plan, vec![merging]);
    }
    // It must find its join as it is.
    if Indexing::of(plan).is_some() {
        return Ok(plan.clone());
    }
    if let Some((program, inputs)) = Program::starting_at(plan, is_read_whole)? {
        let inputs = inputs.iter().map(|input| compile_from(input, values, true));
        let compiled = Compiled { program: Arc::new(program), values: values.clone() };
        return Ok(compiled.in_place_of(plan, inputs.collect::<Result<_>>()?));
    }
    let is_whole = reads_whole_inputs(plan, is_read_whole);
    let inputs = plan.children().into_iter().map(|input| compile_from(input, values, is_whole));
    with_like_inputs(plan, inputs.collect::<Result<_>>()?)
}

/// Whether the node reads all of an input if it reads any. A program does, so it must not stand
/// where a limit would have stopped the reading early.
pub fn reads_whole_inputs(node: &Plan, is_read_whole: bool) -> bool {
    node.is::<SortExec>() || node.is::<AggregateExec>() || (is_read_whole && node.fetch().is_none())
}

/// Whether the plan has no operator that must be rewritten before it runs.
pub(super) fn is_ready(plan: &Plan) -> bool {
    nodes_of(plan).all(|node| {
        Compiled::of(node).is_some()
            || Gather::of(node).is_some()
            || Given::of(node).is_some()
            || Scan::of(node).is_some()
            || Parallel::of(node).is_some()
            || GatewayBroadcast::of(node).is_some()
            || PerPart::of(node).is_some()
    })
}

/// The top node of `plan`, or of the operators that it stands for.
pub(super) fn top_operator(plan: &Plan) -> &Plan {
    Compiled::of(plan).map_or(plan, |compiled| &compiled.program.operators)
}

impl Compiled {
    /// The same program for other values.
    pub(super) fn with_values(&self, values: &Values) -> Compiled {
        Compiled { program: self.program.clone(), values: values.clone() }
    }

    /// Whether all of its operators are [light](super::is_light).
    pub(super) fn is_light(&self) -> bool {
        self.program.is_light
    }

    pub(super) fn known_order(&self) -> &[PhysicalSortExpr] {
        &self.program.order
    }

    /// The operators that it stands for, over these inputs.
    fn expand(&self, inputs: Vec<Plan>) -> Result<Plan> {
        fn fill(
            node: &Plan,
            values: &Values,
            inputs: &mut std::vec::IntoIter<Plan>,
        ) -> Result<Plan> {
            if Placeholder::of(node).is_some() {
                return Ok(inputs.next().expect("it has an input for each placeholder"));
            }
            let own = node.children().into_iter().map(|input| fill(input, values, inputs));
            with_values(node, own.collect::<Result<_>>()?, values)
        }
        fill(&self.program.operators, &self.values, &mut inputs.into_iter())
    }
}

/// `plan` with ordinary operators wherever they would take the rows of a scan that is large, or has
/// lately been. Those are quicker for many rows, and can use several threads.
pub(super) fn expanded_over_large_scans(plan: &Plan) -> Result<Plan> {
    fn reads_many(plan: &Plan) -> bool {
        Scan::of(plan).is_some_and(|scan| scan.is_large)
            || (!chooses_later(plan) && plan.children().into_iter().any(reads_many))
    }
    expanded_where(plan, |node, compiled| reads_many(node) || compiled.program.streak.skips_run())
}

/// A plan that is ready to run, with ordinary operators if it can still be given them.
pub(super) fn for_many_rows(plan: &Plan) -> Result<Plan> {
    if is_ready(plan) { for_running(&expanded_where(plan, |_, _| true)?) } else { Ok(plan.clone()) }
}

/// Whether it is a cached aggregate that will choose [its own operators](for_many_rows), once it
/// knows how many rows are left to read. It cannot if any must be rewritten before that, such as a
/// runtime filter.
fn chooses_later(plan: &Plan) -> bool {
    PerPart::of(plan).is_some() && is_ready(plan)
}

fn expanded_where(plan: &Plan, is_chosen: fn(&Plan, &Compiled) -> bool) -> Result<Plan> {
    let old = plan.children();
    if old.is_empty() || chooses_later(plan) {
        return Ok(plan.clone());
    }
    let inputs = old.iter().map(|input| expanded_where(input, is_chosen));
    let inputs = inputs.collect::<Result<Vec<_>>>()?;
    match Compiled::of(plan) {
        Some(compiled) if is_chosen(plan, compiled) => compiled.expand(inputs),
        _ if old.iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new)) => Ok(plan.clone()),
        _ => with_like_inputs(plan, inputs),
    }
}

impl Operation for Compiled {
    const NAME: &str = "Compiled";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let mut inputs = Inputs::new(inputs, context.clone())?;
        let running = async move {
            let are_short = self.values.iter().all(|value| value.size() <= MAX_CONSTANT_BYTES);
            let rows = match are_short || !self.program.has_parameters {
                true => self.program.run(&mut inputs, &self.values).await,
                false => None,
            };
            self.program.streak.note(inputs.scanned_rows() >= scaled(MANY_SCANNED_ROWS));
            if let Some(rows) = rows {
                Shortcut::CompiledPlan.note();
                return Ok(in_batches(rows, context.session_config().batch_size()));
            }
            let operators = for_running(&self.expand(inputs.into_plans())?)?;
            Result::<Batches>::Ok(operators.execute(0, context)?.boxed())
        };
        Ok(running.try_flatten_stream().boxed())
    }
}

fn in_batches(rows: RecordBatch, batch_rows: usize) -> Batches {
    let count = rows.num_rows();
    if count <= batch_rows {
        return stream::iter((count > 0).then_some(Ok(rows))).boxed();
    }
    let from = move |start| Ok(rows.slice(start, batch_rows.min(count - start)));
    stream::iter((0..count).step_by(batch_rows).map(from)).boxed()
}

impl fmt::Display for Compiled {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Debug for Compiled {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
