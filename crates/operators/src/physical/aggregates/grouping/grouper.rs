//! Computing a rollup's groups from stored blocks, for a query or for the worker itself.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::filter::FilterExec;
use understudy_budget::{catch_stop, uncounted};
use understudy_dispatch::{Failure, compact};
use understudy_rollups::{Classes, Definition, Grouper, Refusal};
use understudy_rows::TableShape;
use understudy_storage::{Coded, Narrow, PartView};
use understudy_values::checkpoint;

use super::Grouping;
use super::table::{Aggregation, Table};
use crate::environment::Environment;
use crate::physical::aggregates::retraction::Retraction;
use crate::physical::reading::rows::{Rows, Values, can_compute};
use crate::physical::{Codec, Expression, Operation, Scan, nodes_of};

const NO_CLASS: u32 = u32::MAX;

struct PlanGrouper {
    environment: Weak<Environment>,
    scan: Arc<Scan>,
    /// In the order in which they are applied.
    tests: Vec<Expression>,
    /// The scan's columns that have classes. Their representatives are put after its columns.
    labelled: Vec<usize>,
    aggregation: Arc<Aggregation>,
    retraction: Option<Retraction>,
}

/// The definition's recipe must be a partial aggregate, over filters, over one scan.
pub fn grouper_of(
    definition: &Definition,
    environment: &Arc<Environment>,
) -> Option<Arc<dyn Grouper>> {
    let partial = uncounted(|| Codec::Whole.read(&definition.recipe, environment.functions()));
    let partial = partial.ok()?;
    let scan = nodes_of(&partial).find_map(Scan::shared_of)?;
    let mut tests = Vec::new();
    for node in nodes_of(&partial) {
        if let Some(test) = node.downcast_ref().map(FilterExec::predicate) {
            can_compute(test, &node.schema()).then(|| tests.insert(0, test.clone()))?;
        }
    }
    let mut aggregation = Arc::into_inner(Grouping::standing_in_for(&partial)?.aggregation)?;
    let mut labelled = Vec::new();
    for key in definition.labelled.iter().map(|it| it.key) {
        let representatives = Arc::new(Column::new("", scan.projection.len() + labelled.len()));
        let column = std::mem::replace(&mut aggregation.keys[key], representatives);
        labelled.push(column.downcast_ref::<Column>()?.index());
    }
    Some(Arc::new(PlanGrouper {
        environment: Arc::downgrade(environment),
        scan,
        tests,
        labelled,
        aggregation: Arc::new(aggregation),
        retraction: Retraction::of(&partial),
    }))
}

impl PlanGrouper {
    /// `None` if they are more than `most`.
    fn groups(
        &self,
        classes: &[Arc<Classes>],
        parts: &[PartView],
        others: &[RecordBatch],
        most: usize,
    ) -> Result<Option<RecordBatch>> {
        let environment = self.environment.upgrade().ok_or(Failure::internal("it has ended"))?;
        let (context, of) = (environment.context(environment.config()), &self.aggregation);
        let add = |table: &mut Table, rows: &Rows| {
            checkpoint()?;
            if rows.len() > 0 {
                table.add(rows)?;
            }
            table.lack_of_room()?.map_or(Ok(table.len() <= most), Err)
        };
        let mut table = Table::new(of.clone(), &context)?;
        let representatives = self.representatives(classes);
        for part in parts {
            // Its reader's table may have gained or lost columns since the rollup was defined.
            let position = |&it: &usize| part.shape().position_of(self.scan.table.columns[it].id);
            let projection = self.scan.projection.iter().map(position).collect::<Option<Vec<_>>>();
            let projection = projection.ok_or(Failure::internal("a rollup's column is gone"))?;
            let mut selector =
                part.selector(&projection, &self.scan.filter, &[]).passing_by_cache();
            selector.open(part, None).map_err(Failure::internal)?;
            while let Some(selection) = selector.next(&mut |_| false).map_err(Failure::internal)? {
                let mut rows = Rows::of_selection(selection, projection.len());
                self.prepare(&mut rows, classes, &representatives)?;
                if !add(&mut table, &rows)? {
                    return Ok(None);
                }
            }
        }
        if !others.is_empty() {
            let own = table.finish(&of.states())?;
            table = Table::new(of.merging(&Vec::from_iter(0..of.keys.len())), &context)?;
            for states in others.iter().chain([&own.all]) {
                if !add(&mut table, &Rows::of_batch(states.clone()))? {
                    return Ok(None);
                }
            }
        }
        compact(&table.finish(&of.states())?.all).map(Some)
    }

    fn representatives(&self, classes: &[Arc<Classes>]) -> Vec<ArrayRef> {
        let array = |(classes, &nth): (&Arc<Classes>, &usize)| {
            let data_type = self.scan.table.columns[self.scan.projection[nth]].column_type.arrow();
            let values = classes.representatives().to_vec().into();
            Narrow { values, nulls: None, bounds: [i64::MIN, i64::MAX], data_type }.into_array()
        };
        classes.iter().zip(&self.labelled).map(array).collect()
    }

    /// Drops the rows that fail a test, and adds the representatives of the others' labelled keys.
    fn prepare(&self, rows: &mut Rows, classes: &[Arc<Classes>], all: &[ArrayRef]) -> Result<()> {
        for test in &self.tests {
            rows.retain(&rows.passing(test)?);
            if rows.len() == 0 {
                return Ok(());
            }
        }
        for ((classes, &column), representatives) in classes.iter().zip(&self.labelled).zip(all) {
            let classes = &**classes;
            let class_of = move |key| classes.class_of(key).unwrap_or(NO_CLASS);
            let codes = rows.codes_by(column, NO_CLASS, class_of)?;
            if !codes.codes.contains(&NO_CLASS) {
                rows.push(Values::Coded(Coded::new(codes, representatives.clone())));
                continue;
            }
            let keys = Narrow::of(&rows.array(column)?).expect("a labelled key is an integer");
            let all = classes.representatives();
            let stand_in = |&key: &i64| classes.class_of(key).map_or(key, |it| all[it as usize]);
            let values = keys.values.iter().map(stand_in).collect();
            rows.push(Values::Array(Narrow { values, ..keys }.into_array()));
        }
        Ok(())
    }
}

impl Grouper for PlanGrouper {
    fn table(&self) -> Arc<TableShape> {
        self.scan.table.clone()
    }

    fn group(
        &self,
        classes: &[Arc<Classes>],
        rows: &[PartView],
        others: &[RecordBatch],
        most: usize,
    ) -> std::result::Result<RecordBatch, Refusal> {
        // The worker would meet a panic again after each restart, with no query to blame.
        let group = || catch_stop(|| self.groups(classes, rows, others, most));
        match catch_unwind(AssertUnwindSafe(group)).map_err(|_| Refusal::Lasting)? {
            Ok(Ok(groups)) => groups.ok_or(Refusal::Lasting),
            Ok(Err(error)) => Err(match Failure::from(error) {
                Failure::Sql(error) if error.state.code().starts_with("22") => Refusal::Lasting,
                _ => Refusal::Passing,
            }),
            Err(_) => Err(Refusal::Passing),
        }
    }

    fn subtract(&self, all: &RecordBatch, deleted: &RecordBatch) -> Option<RecordBatch> {
        let both = [all, deleted].map(std::slice::from_ref);
        self.retraction.as_ref()?.apply(both[0], both[1])?.pop()
    }
}
