//! Finding all that a task does with the labelled columns of its scans.
//!
//! A group's row has a class's representative in such a column. That is right only if the column's
//! values go nowhere but into [lookups](Labelling) that suit the classes. The planner expects so,
//! but it is proved here, on the plan that will run: each column is followed from the scan up to
//! the aggregate that ends its rows. Any node that is not listed, and any other use, ends the
//! search, and the scan then gives rows.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;

use crate::physical::compiled::expanded_at_top;
use crate::physical::reading::labelling::Labelling;
use crate::physical::{Expression, Operation, Plan, Scan, nodes_of};

/// For each labelled key of a scan, the lookups that are the only uses of its column.
#[derive(Clone)]
pub(super) struct SoleUses(Vec<Vec<Arc<Labelling>>>);

impl SoleUses {
    pub fn of_each_key(&self) -> &[Vec<Arc<Labelling>>] {
        &self.0
    }
}

/// Tells each scan that has labelled keys of their uses, if those are only lookups.
pub(crate) fn note_lookups(plan: &Plan) -> Result<()> {
    if !nodes_of(plan).filter_map(Scan::of).any(Scan::has_labelled_keys) {
        return Ok(());
    }
    let plan = expanded_at_top(plan)?;
    if let Some(aggregate) = plan.downcast_ref::<AggregateExec>()
        && aggregate.mode().input_mode() == AggregateInputMode::Raw
        && let Some(flow) = Flow::up_to(aggregate.input())
    {
        let calls = aggregate.aggr_expr().iter().flat_map(|call| {
            let order = call.order_bys().iter().map(|key| key.expr.clone());
            call.expressions().into_iter().chain(order)
        });
        let filters = aggregate.filter_expr().iter().flatten().cloned();
        let mut all = calls.chain(filters).chain(aggregate.group_expr().input_exprs());
        if !all.any(|it| flow.is_used_by(&it)) {
            _ = flow.scan.rollup.sole_uses.set(SoleUses(flow.lookups));
        }
    }
    plan.children().into_iter().try_for_each(note_lookups)
}

/// The rows of one scan, as some node gives them.
struct Flow {
    scan: Arc<Scan>,
    /// For each of the node's columns, the labelled key that it is, if any.
    columns: Vec<Option<usize>>,
    lookups: Vec<Vec<Arc<Labelling>>>,
}

impl Flow {
    fn up_to(plan: &Plan) -> Option<Flow> {
        let plan = &expanded_at_top(plan).ok()?;
        if let Some(scan) = Scan::shared_of(plan) {
            let labelled = &scan.groups.as_ref()?.definition.labelled;
            let key_at = |&position: &usize| {
                labelled.iter().position(|it| it.column == scan.table.columns[position].id)
            };
            let columns = scan.projection.iter().map(key_at).collect();
            return Some(Flow { columns, lookups: vec![Vec::new(); labelled.len()], scan });
        }
        let inputs = Vec::from_iter(plan.children().into_iter().cloned());
        let mut flow = Flow::up_to(inputs.last()?).filter(|_| plan.fetch().is_none())?;
        if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            flow.project(projection.expr().iter().map(|it| &it.expr))?;
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            (!flow.is_used_by(filter.predicate())).then_some(())?;
            if let Some(kept) = filter.projection() {
                flow.columns = kept.iter().map(|&it| flow.columns[it]).collect();
            }
        } else if !plan.is::<CooperativeExec>() {
            let lookup = Arc::new(Labelling::standing_in_for(plan, &inputs)?);
            if let Some(key) = flow.columns[lookup.keys[1]] {
                flow.lookups[key].push(lookup.clone());
            }
            flow.columns.extend(lookup.added.iter().map(|_| None));
            flow.project(lookup.projection.iter())?;
        }
        Some(flow)
    }

    fn project<'e>(&mut self, expressions: impl Iterator<Item = &'e Expression>) -> Option<()> {
        let column = |expression: &Expression| match expression.downcast_ref::<Column>() {
            Some(column) => Some(self.columns[column.index()]),
            None => (!self.is_used_by(expression)).then_some(None),
        };
        self.columns = expressions.map(column).collect::<Option<_>>()?;
        Some(())
    }

    fn is_used_by(&self, expression: &Expression) -> bool {
        collect_columns(expression).iter().any(|it| self.columns[it.index()].is_some())
    }
}
