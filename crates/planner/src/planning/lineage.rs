//! Following columns through a plan.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::physical_expr::expressions::{CastExpr, Column};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use understudy_operators::{
    Barrier, CollectKeys, DistinctBits, Expression, Foremost, GatewayBroadcast, Indexing, Nearest,
    Operation, PerPart, Plan, RuntimeFilter, Scan, nodes_of, probes,
};
use understudy_placement::hash_alike;

use super::early_aggregate::has_simple_states;
use super::materialized::ReadOften;

/// Any of DataFusion's three joins.
pub struct Join<'p> {
    pub sides: [&'p Plan; 2],
    pub kind: JoinType,
    /// Pairs of expressions, of the left side and of the right, that must be equal.
    pub on: &'p [(Expression, Expression)],
    /// The rest of its condition.
    pub filter: Option<&'p JoinFilter>,
    /// `NOT IN`: one null on the right decides the fate of every row on the left.
    pub null_aware: bool,
    /// Whether it has keys, and a row with a null in one matches nothing.
    pub nulls_differ: bool,
    /// Set by whoever has found it beneath an [`Indexing`].
    pub nearest: Option<Nearest>,
    projection: Option<&'p [usize]>,
}

impl<'p> Join<'p> {
    /// An inner join by these keys alone, which need not have been built.
    pub(super) fn inner(sides: [&'p Plan; 2], on: &'p [(Expression, Expression)]) -> Join<'p> {
        let (kind, nulls_differ) = (JoinType::Inner, !on.is_empty());
        let (filter, nearest, projection) = Default::default();
        Join { sides, kind, on, filter, null_aware: false, nulls_differ, nearest, projection }
    }

    pub fn of(plan: &'p Plan) -> Option<Join<'p>> {
        let plain = |left, right, kind| Join { kind, ..Join::inner([left, right], &[]) };
        if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
            let (on, null_aware, projection) =
                (join.on(), join.null_aware, join.projection.as_deref());
            Some(Join {
                on,
                filter: join.filter(),
                null_aware,
                nulls_differ: join.null_equality() == NullEquality::NullEqualsNothing,
                projection,
                ..plain(join.left(), join.right(), *join.join_type())
            })
        } else if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>() {
            let projection = join.projection().as_deref();
            Some(Join {
                projection,
                filter: join.filter(),
                ..plain(join.left(), join.right(), *join.join_type())
            })
        } else {
            plan.downcast_ref::<CrossJoinExec>()
                .map(|join| plain(join.left(), join.right(), JoinType::Inner))
        }
    }

    pub fn keys(&self, side: usize) -> impl Iterator<Item = &'p Expression> + use<'p> {
        self.on.iter().map(move |(left, right)| if side == 0 { left } else { right })
    }

    /// For each pair of keys, the column of this side that it is, if it is one.
    pub fn key_columns(&self, side: usize) -> Vec<Option<usize>> {
        self.keys(side).map(|key| as_column(key, self.sides[side])).collect()
    }

    /// Whether a row of this side may be produced on its own account, and not once for each match.
    /// Such a side must reach the join exactly once.
    pub fn preserves(&self, side: usize) -> bool {
        use JoinType::*;
        match self.kind {
            Inner => false,
            Full => true,
            Left | LeftSemi | LeftAnti | LeftMark => side == 0,
            Right | RightSemi | RightAnti | RightMark => side == 1,
        }
    }

    /// Whether a row of this side that matches nothing has no effect on the result.
    pub fn drops_unmatched(&self, side: usize) -> bool {
        !self.null_aware
            && (!self.preserves(side)
                || matches!(self.kind, JoinType::LeftSemi | JoinType::RightSemi))
    }

    fn origin(&self, column: usize) -> Option<(usize, usize)> {
        use JoinType::*;
        let column = self.projection.map_or(column, |projection| projection[column]);
        let width = |side: usize| self.sides[side].schema().fields().len();
        match self.kind {
            LeftSemi | LeftAnti | LeftMark => (column < width(0)).then_some((0, column)),
            RightSemi | RightAnti | RightMark => (column < width(1)).then_some((1, column)),
            _ => Some(column.checked_sub(width(0)).map_or((0, column), |column| (1, column))),
        }
    }
}

/// The input, and its column, whose values a column of `plan` passes on unchanged, or as null in an
/// outer join.
pub fn origin(plan: &Plan, column: usize) -> Option<(usize, usize)> {
    if let Some(join) = Join::of(plan) {
        return join.origin(column);
    }
    let input = *plan.children().first()?;
    let column = if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        as_column(&projection.expr()[column].expr, input)?
    } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        filter.projection().as_ref().map_or(column, |projection| projection[column])
    } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        let groups = Some(aggregate.group_expr()).filter(|groups| groups.is_single())?;
        as_column(&groups.expr().get(column)?.0, input)?
    } else if let Some(bits) = DistinctBits::of(plan) {
        Some(column).filter(|&column| column < bits.keys)?
    } else if plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>() {
        Some(column).filter(|&column| column < input.schema().fields().len())?
    } else {
        let limits = plan.is::<GlobalLimitExec>() || plan.is::<LocalLimitExec>();
        let is_ours = PerPart::of(plan).is_some()
            || Foremost::of(plan).is_some()
            || RuntimeFilter::of(plan).is_some()
            || Indexing::of(plan).is_some()
            || CollectKeys::of(plan).is_some();
        let passes = limits
            || is_ours
            || Barrier::of(plan).is_some()
            || ReadOften::of(plan).is_some()
            || plan.is::<SortExec>()
            || plan.is::<CooperativeExec>();
        passes.then_some(column)?
    };
    Some((0, column))
}

/// The column of `input` that an expression is, looking through casts that keep values and their
/// hashes.
pub(super) fn as_column(expression: &Expression, input: &Plan) -> Option<usize> {
    if let Some(cast) = expression.downcast_ref::<CastExpr>() {
        let from = cast.expr().data_type(&input.schema()).ok()?;
        return as_column(cast.expr(), input).filter(|_| hash_alike(&from, cast.cast_type()));
    }
    expression.downcast_ref::<Column>().map(Column::index)
}

pub(super) fn column_of(plan: &Plan, index: usize) -> Expression {
    Arc::new(Column::new(plan.schema().field(index).name(), index))
}

/// The columns that an expression uses, in order.
pub(super) fn columns_in(expression: &Expression) -> Vec<usize> {
    let mut columns: Vec<_> = collect_columns(expression).iter().map(Column::index).collect();
    columns.sort_unstable();
    columns
}

/// The expression with something else in place of each column.
pub(super) fn substitute(
    expression: &Expression,
    replacement: impl Fn(usize) -> Expression,
) -> Result<Expression> {
    let replace = |node: Expression| match node.downcast_ref::<Column>() {
        Some(column) => Ok(Transformed::yes(replacement(column.index()))),
        None => Ok(Transformed::no(node)),
    };
    expression.clone().transform_up(replace).data()
}

/// The one scan below `plan`, if each of its rows is filtered and computed by itself.
pub(super) fn scanned_row_by_row(plan: &Plan) -> Option<&Scan> {
    if plan.is::<ProjectionExec>() || plan.is::<FilterExec>() {
        return scanned_row_by_row(plan.children()[0]);
    }
    Scan::of(plan)
}

/// Whether `plan` takes each row of one scan by itself: it filters it, computes from it, and joins
/// it to rows that the gateway has broadcast. It may also combine rows into partial states, since
/// whatever merges those cannot tell which rows were taken together.
pub(super) fn labels_one_scan(plan: &Plan) -> bool {
    fn is_broadcast(plan: &Plan) -> bool {
        match CollectKeys::of(plan) {
            Some(_) => is_broadcast(plan.children()[0]),
            None => GatewayBroadcast::of(plan).is_some_and(|broadcast| !broadcast.once),
        }
    }
    let is_labelling = |join: &HashJoinExec| probes(join) && is_broadcast(join.left());
    let streams = plan.is::<ProjectionExec>()
        || plan.is::<FilterExec>()
        || plan.is::<CooperativeExec>()
        || RuntimeFilter::of(plan).is_some()
        || plan.downcast_ref::<HashJoinExec>().is_some_and(is_labelling)
        || plan.downcast_ref::<AggregateExec>().is_some_and(has_simple_states);
    match plan.children().pop() {
        Some(input) => streams && plan.fetch().is_none() && labels_one_scan(input),
        None => Scan::of(plan).is_some(),
    }
}

/// Whether a node computes the same from the same input each time.
pub(super) fn is_deterministic(node: &Plan) -> bool {
    let stop_at_volatile = &mut |expression: &Expression| {
        Ok(if is_volatile(expression) {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    };
    matches!(node.apply_expressions(stop_at_volatile), Ok(TreeNodeRecursion::Continue))
}

/// Whether every run of the plan at one snapshot gives the same rows.
pub(super) fn is_repeatable(plan: &Plan) -> bool {
    nodes_of(plan).all(|node| {
        let is_plain = Scan::of(node).is_some()
            || RuntimeFilter::of(node).is_some()
            || Join::of(node).is_some()
            || Barrier::of(node).is_some()
            || node.is::<ProjectionExec>()
            || node.is::<FilterExec>();
        is_plain && is_deterministic(node) && node.fetch().is_none()
    })
}
