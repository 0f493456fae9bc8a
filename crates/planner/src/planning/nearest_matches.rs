//! Finds joins of which each row of one side needs only its [nearest](Nearest) matches.
//!
//! "The latest rate before each sale" is bound as a join of every earlier rate, beneath a rank or a
//! `max`. The premise is that the rank's partitions, or the groups, depend on the sale alone. Then
//! a pair that comes after enough other pairs of its sale comes after enough rows of its group.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::functions_aggregate::min_max::{Max, Min};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_operators::{Expression, Indexing, Nearest, Operation, Plan, with_inputs};

use super::estimate::{Estimator, PAIRS_PER_LOOKUP, matches};
use super::join_order::swapped;
use super::lineage::{Join, column_of, columns_in, is_deterministic, origin};

/// Beyond this, the pairs that are wanted cost more than any that could be spared.
pub(super) const MAX_COUNT: u32 = 1000;

/// What the node above wants of a plan's rows: in each group, the first few by one column.
pub(super) struct Wanted {
    /// The columns on which the groups depend.
    pub grouping: Vec<usize>,
    pub nearest: Nearest,
}

impl Wanted {
    pub fn new(groups: &[Expression], by: &Expression, descends: bool, count: u32) -> Option<Self> {
        let nearest = Nearest { column: by.downcast_ref::<Column>()?.index(), descends, count };
        let grouping = groups.iter().flat_map(columns_in).collect();
        (!groups.iter().any(is_volatile)).then_some(Wanted { grouping, nearest })
    }

    /// `plan` with its join told so, if it is one that would gain.
    pub fn told_to(&self, plan: &Plan, estimator: &Estimator) -> Result<Option<Plan>> {
        let Nearest { column, descends, count } = self.nearest;
        if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let below = |&column: &usize| projection.expr()[column].expr.clone();
            let groups = Vec::from_iter(self.grouping.iter().map(below));
            let wanted = Wanted::new(&groups, &below(&column), descends, count);
            let Some(wanted) = wanted.filter(|_| is_deterministic(plan)) else { return Ok(None) };
            let input = wanted.told_to(projection.input(), estimator)?;
            return input.map(|input| with_inputs(plan, vec![input])).transpose();
        }
        let join = Join::of(plan).filter(|it| it.filter.is_some() && is_deterministic(plan));
        let Some((join, (side, column))) = join.zip(origin(plan, column)) else { return Ok(None) };
        // A key is the same in all the pairs of a row, unless it is a float's zero.
        let is_of_other = |&column: &usize| {
            origin(plan, column).is_some_and(|(from, below)| {
                let own = join.sides[from];
                let is_key = join.keys(side).any(|key| key == &column_of(own, below));
                from != side || (is_key && !own.schema().field(below).data_type().is_floating())
            })
        };
        let [left, right] = join.sides.map(|side| estimator.of(side));
        if !self.grouping.iter().all(is_of_other)
            || matches(&left, &right, join.on) <= PAIRS_PER_LOOKUP * (left.rows + right.rows)
            || plan.fetch().is_some()
        {
            return Ok(None);
        }
        let nearest = Nearest { column, ..self.nearest };
        let indexed = |join: &Plan| {
            let indexing = Indexing { nearest: Some(nearest) };
            nearest.suits(join).then(|| indexing.plan(join.schema(), vec![join.clone()]))
        };
        if side == 0 {
            return Ok(indexed(plan));
        }
        let swapped = swapped(plan)?;
        if swapped.is::<ProjectionExec>() {
            return indexed(swapped.children()[0])
                .map(|it| with_inputs(&swapped, vec![it]))
                .transpose();
        }
        Ok(indexed(&swapped).filter(|_| !std::sync::Arc::ptr_eq(&swapped, plan)))
    }
}

/// Does so beneath the aggregates that only want the least, or the greatest, of one column.
pub(super) fn rewrite(plan: Plan, estimator: &Estimator) -> Result<Plan> {
    let tell = |node: Plan| {
        let wanted = node.downcast_ref::<AggregateExec>().and_then(wanted_by);
        match wanted.map(|it| it.told_to(node.children()[0], estimator)).transpose()?.flatten() {
            Some(input) => with_inputs(&node, vec![input]).map(Transformed::yes),
            None => Ok(Transformed::no(node)),
        }
    };
    plan.transform_up(tell).data()
}

fn wanted_by(aggregate: &AggregateExec) -> Option<Wanted> {
    let ([call], [None]) = (aggregate.aggr_expr(), aggregate.filter_expr()) else { return None };
    let (function, groups) = (call.fun().inner(), aggregate.group_expr());
    let is_extreme = function.is::<Max>() || function.is::<Min>();
    (is_extreme && *aggregate.mode() == AggregateMode::Partial).then_some(())?;
    Wanted::new(&groups.input_exprs(), call.expressions().first()?, function.is::<Max>(), 1)
}
