//! The nodes just above a scan that are run on its [blocks](Rows) instead of on batches.
//!
//! They stay in the plan, where other rewrites and `EXPLAIN ANALYZE` find them. It is their reader
//! that takes them over, as it starts. A filter then decodes only its own columns, and the others
//! are decoded for just the rows that pass.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_dispatch::Batches;
use understudy_storage::Chosen;

use super::labelling::Labelling;
use super::rows::{Rows, can_compute};
use super::source::Source;
use crate::physical::bounds::checked::Checked;
use crate::physical::joins::runtime_filter::{Test, reorder};
use crate::physical::measured::Measured;
use crate::physical::{Expression, Operation, Plan, RunningTask, RuntimeFilter, Scan};

/// Drops some rows, or replaces their columns. It is never given none.
pub(super) type Change = Box<dyn FnMut(&mut Rows) -> Result<()> + Send>;

pub(super) enum Step {
    Filter(Change),
    Project(Vec<Expression>),
    Measure(Measured),
}

/// Whether the node gives its input's columns as they are, and needs no batches to do so.
pub(super) fn keeps_columns(plan: &Plan) -> bool {
    plan.is::<CooperativeExec>()
        || OnBlocks::of(plan).is_some()
        || Checked::of(plan).is_some()
        || Measured::of(plan).is_some()
        || RuntimeFilter::of(plan).is_some()
}

/// The scan beneath `plan`, if every node down to it can be run on blocks.
pub(crate) fn scan_of_blocks(plan: &Plan) -> Option<&Plan> {
    let Some(input) = plan.children().pop() else { return Scan::of(plan).and(Some(plan)) };
    let suits = |it: &Expression| it.is::<Column>() || can_compute(it, &input.schema());
    let runs_on_blocks = if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        projection.expr().iter().all(|it| suits(&it.expr))
    } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        suits(filter.predicate())
    } else {
        keeps_columns(plan) || Labelling::of(plan).is_some()
    };
    if runs_on_blocks && plan.fetch().is_none() { scan_of_blocks(input) } else { None }
}

/// The column of the node's input that `column` is, if the node takes rows one by one.
pub(crate) fn column_beneath(plan: &Plan, column: usize) -> Option<usize> {
    let index_of = |expression: &Expression| expression.downcast_ref().map(Column::index);
    let column = if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        index_of(&projection.expr()[column].expr)?
    } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        filter.projection().as_ref().map_or(column, |kept| kept[column])
    } else if let Some(labelling) = Labelling::of(plan) {
        let width = plan.children()[0].schema().fields().len();
        index_of(&labelling.projection[column]).filter(|&column| column < width)?
    } else {
        keeps_columns(plan).then_some(column)?
    };
    plan.fetch().is_none().then_some(column)
}

/// The scan of whose rows `column` is, and its position in the table.
pub(crate) fn stored_column(plan: &Plan, column: usize) -> Option<(&Scan, usize)> {
    match Scan::of(plan) {
        Some(scan) => scan.groups.is_none().then(|| (scan, scan.projection[column])),
        None => column_beneath(plan, column).and_then(|it| stored_column(plan.children()[0], it)),
    }
}

/// What the nodes from a [scan of blocks](scan_of_blocks) up to `plan` do.
pub(super) fn steps_up_to(
    plan: &Plan,
    running: &Arc<RunningTask>,
    context: &Arc<TaskContext>,
) -> Vec<Step> {
    let Some(input) = plan.children().pop() else { return Vec::new() };
    let mut steps = steps_up_to(input, running, context);
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        steps.push(Step::Project(projection.expr().iter().map(|it| it.expr.clone()).collect()));
    } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        for condition in split_conjunction(filter.predicate()) {
            let condition = condition.clone();
            let test = move |rows: &mut Rows| rows.passing(&condition).map(|it| rows.retain(&it));
            steps.push(Step::Filter(Box::new(test)));
        }
        let column = |&position: &usize| Arc::new(Column::new("", position)) as Expression;
        let projection = filter.projection().as_deref();
        steps.extend(projection.map(|it| Step::Project(it.iter().map(column).collect())));
    } else if let Some(filter) = RuntimeFilter::of(plan).cloned() {
        // Keys that this task collects are ready only by the time of the first rows.
        let (running, schema, mut tests) = (running.clone(), input.schema(), None);
        steps.push(Step::Filter(Box::new(move |rows| {
            test_keys(rows, &schema, tests.get_or_insert_with(|| filter.tests(Some(&running))))
        })));
    } else if let Some(labelling) = Labelling::shared_of(plan) {
        steps.push(Step::Filter(labelling.step(context.clone())));
    }
    steps.extend(Measured::of(plan).cloned().map(Step::Measure));
    steps
}

fn test_keys(rows: &mut Rows, schema: &SchemaRef, tests: &mut Vec<Test>) -> Result<()> {
    for test in tests.iter_mut() {
        if rows.len() == 0 {
            break;
        }
        // A number is tested as quickly as its code would be.
        let is_text = *schema.field(test.column).data_type() == DataType::Utf8View;
        let coded = if is_text { rows.coded(test.column)? } else { rows.runs(test.column)? };
        test.tested += rows.len();
        match (coded, test.keys.exact_test().filter(|_| !is_text)) {
            (Some(coded), _) => {
                let passing = Chosen::listed(test.keys.passing(&coded.values, None));
                rows.retain(&coded.codes.passing(&passing.to_mask(coded.values.len())))
            }
            (None, Some(holds)) if rows.retain_integers(test.column, holds)? => {}
            _ => rows.retain(&Chosen::listed(test.keys.passing(&rows.array(test.column)?, None))),
        }
        test.passed += rows.len();
    }
    reorder(tests);
    Ok(())
}

/// Runs the nodes beneath it on blocks, for a reader that wants batches.
#[derive(Debug)]
pub(super) struct OnBlocks;

impl OnBlocks {
    /// Whether `plan` is a filter or a projection that would gain by it.
    pub fn suits(plan: &Plan) -> bool {
        let filters = plan.is::<FilterExec>() || RuntimeFilter::of(plan).is_some();
        let projected = plan.downcast_ref().map_or(&[][..], ProjectionExec::expr);
        let computes = projected.iter().any(|it| !it.expr.children().is_empty());
        (filters || computes) && scan_of_blocks(plan).is_some()
    }
}

impl Operation for OnBlocks {
    const NAME: &str = "OnBlocks";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Ok(Source::of(&inputs[0], context)?.into_batches(schema))
    }
}

impl fmt::Display for OnBlocks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
