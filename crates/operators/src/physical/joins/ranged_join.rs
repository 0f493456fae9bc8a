//! A hash join done one range of keys at a time, for a writing query that joins two tables in their
//! stored order.
//!
//! Each range is one more condition on both scans, which skip to it. So the hash table stays in the
//! processor's cache however large the tables are, nothing spills, and the rows come out nearly in
//! the order in which they will be stored. The sink puts this into its own plan on the worker,
//! which knows where its segments begin and end.

use std::fmt;
use std::ops::Bound;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use understudy_dispatch::Batches;
use understudy_host::miniature::{Shortcut, scaled};
use understudy_rows::{ColumnType, Condition, Test, Value};

use super::deduplicate::is_deduplication;
use super::hash_join::with_own_hash_joins;
use super::pairing::is_stored_as_compared;
use super::spilled_join::divisible_join;
use crate::environment::provided;
use crate::physical::bounds::checked::Checked;
use crate::physical::{Expression, Operation, Plan, RunningTask, Scan, nodes_of, with_like_inputs};

const ROWS_PER_RANGE: usize = 32 << 10;
/// Every range costs a look at each segment's summary.
const MAX_RANGES: usize = 4096;
/// How finely a segment's rows are supposed to be spread between its least and greatest integer.
const ROWS_PER_MARK: usize = 4 << 10;

pub(crate) fn with_ranged_joins(plan: Plan) -> Result<Plan> {
    let replace = |node: Plan| {
        let is_in_order = divisible_join(&node).is_some_and(|join| {
            join.on().iter().any(|(left, right)| {
                let types = [leading_type(join.left(), left), leading_type(join.right(), right)];
                types[0].is_some() && types[0] == types[1]
            })
        });
        Ok(match is_in_order {
            true => Transformed::yes(
                RangedJoin(with_own_hash_joins(&node)?).in_place_of(&node, Vec::new()),
            ),
            false => Transformed::no(node),
        })
    };
    with_own_hash_joins(&plan.transform_up(replace).data()?)
}

/// The type of `key`, if it is the column that `side`'s one table is first ordered by, and is never
/// null. A null would be in no range.
fn leading_type(side: &Plan, key: &Expression) -> Option<ColumnType> {
    let index = key.downcast_ref::<Column>().filter(|_| side.fetch().is_none())?.index();
    if Checked::of(side).is_some() {
        return leading_type(side.children()[0], key);
    }
    if let Some(projection) = side.downcast_ref::<ProjectionExec>() {
        return leading_type(projection.input(), &projection.expr()[index].expr);
    }
    if is_deduplication(side) {
        return leading_type(side.children()[0], key);
    }
    if let Some(filter) = side.downcast_ref::<FilterExec>() {
        let index = filter.projection().as_ref().map_or(index, |kept| kept[index]);
        return leading_type(filter.input(), &(Arc::new(Column::new("", index)) as _));
    }
    let Scan { table, projection, .. } = Scan::of(side)?;
    let position = projection[index];
    let column_type = table.columns[position].column_type;
    (is_stored_as_compared(column_type)
        && table.order.first() == Some(&position)
        && table.is_never_null(position))
    .then_some(column_type)
}

/// Holds the hash join that is run on each range.
#[derive(Debug)]
struct RangedJoin(Plan);

impl Operation for RangedJoin {
    const NAME: &str = "RangedJoin";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Shortcut::RangedJoin.note();
        let running = provided::<RunningTask>(&context)?;
        let joined = async move {
            let hashed = nodes_of(&self.0).find_map(Scan::of).expect("each side has a scan");
            let column = hashed.table.columns[hashed.table.order[0]].id;
            let parts = hashed.parts(&running).await?.into_iter().map(|(_, part)| part);
            let marks =
                parts.flat_map(|part| marks(part.bounds(column), part.stored_rows())).collect();
            let join_range = move |range| within(&self.0, &range)?.execute(0, context.clone());
            Ok::<_, DataFusionError>(stream::iter(ranges(marks)).map(join_range).try_flatten())
        };
        Ok(joined.try_flatten_stream().boxed())
    }
}

/// Ascending values, each with about how many of a part's rows lie from it to the next.
fn marks(bounds: Option<(&Value, &Value)>, rows: usize) -> Vec<(Value, usize)> {
    match bounds {
        Some((&Value::Integer(least), &Value::Integer(greatest))) => {
            let (count, width) =
                (rows.div_ceil(scaled(ROWS_PER_MARK)), i128::from(greatest) - i128::from(least));
            let at = |nth: usize| (i128::from(least) + width * nth as i128 / count as i128) as i64;
            (0..count).map(|nth| (Value::Integer(at(nth)), rows / count)).collect()
        }
        Some((least, _)) => vec![(least.clone(), rows)],
        None => Vec::new(),
    }
}

/// Between them they hold every value once, however wrong the marks are.
fn ranges(mut marks: Vec<(Value, usize)>) -> Vec<Test> {
    marks.sort();
    let enough =
        scaled(ROWS_PER_RANGE).max(marks.iter().map(|(_, rows)| rows).sum::<usize>() / MAX_RANGES);
    let (mut ranges, mut start, mut held) = (Vec::new(), Bound::Unbounded, 0);
    for same in marks.chunk_by(|(one, _), (other, _)| one == other) {
        if held >= enough {
            let cut = &same[0].0;
            ranges.push(Test::Between(start, Bound::Excluded(cut.clone())));
            (start, held) = (Bound::Included(cut.clone()), 0);
        }
        held += same.iter().map(|(_, rows)| rows).sum::<usize>();
    }
    ranges.push(Test::Between(start, Bound::Unbounded));
    ranges
}

/// A fresh copy of the plan, whose scans read only one range of their leading columns.
fn within(plan: &Plan, range: &Test) -> Result<Plan> {
    let Some(scan) = Scan::of(plan) else {
        let inputs =
            plan.children().into_iter().map(|input| within(input, range)).collect::<Result<_>>()?;
        return with_like_inputs(plan, inputs);
    };
    let mut scan = scan.clone();
    let column = scan.table.columns[scan.table.order[0]].id;
    scan.filter.conditions.push(Condition { column, test: range.clone() });
    Ok(scan.in_place_of(plan, Vec::new()))
}

impl fmt::Display for RangedJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_value_is_in_one_range() {
        let parts = [(i64::MIN, i64::MAX, 90_000), (0, 9, 200_000), (5, 5, 70_000), (3, 900, 0)];
        let marks = parts.iter().flat_map(|&(least, greatest, rows)| {
            marks(Some((&Value::Integer(least), &Value::Integer(greatest))), rows)
        });
        let ranges = ranges(marks.collect());
        assert!(ranges.len() > 5);
        for value in (-2..12).chain([i64::MIN, i64::MAX]).map(Value::Integer) {
            assert_eq!(ranges.iter().filter(|range| range.passes(&value)).count(), 1);
        }
    }
}
