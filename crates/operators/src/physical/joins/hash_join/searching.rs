//! A hash join at the gateway that asks the workers of its right side only for its left's keys.
//!
//! A recursion runs its join once a round, with keys that no plan could have known. They become one
//! more condition on the scan, so following a primary key takes one lookup a round. The premise is
//! that the join ignores right rows without a match, and that nothing between it and the scan
//! makes one row depend on another.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{NullEquality, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use understudy_dispatch::{Batches, Failure};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_placement::Layout;
use understudy_rows::{Condition, Test, Value, value_at};

use super::HashJoin;
use crate::environment::{Environment, provided};
use crate::physical::joins::pairing::is_stored_as_compared;
use crate::physical::reading::steps::column_beneath;
use crate::physical::{
    Expression, Fragment, Gather, Given, Operation, Plan, Scan, nodes_of, with_like_inputs,
};

/// A longer list would cost storage more to test than it saves.
const MAX_KEYS: usize = 4096;

#[derive(Debug)]
pub(crate) struct SearchingJoin {
    join: HashJoin,
    /// A key of the left side, and the right's column that must equal it.
    key: Expression,
    column: usize,
}

impl SearchingJoin {
    pub fn standing_in_for(plan: &Plan) -> Option<SearchingJoin> {
        let (join, sides) = (HashJoin::of(plan)?, plan.children());
        let is_plain = join.pairing.nulls == NullEquality::NullEqualsNothing
            && !join.pairing.gives_alone(1, false)
            && nodes_of(sides[1]).any(|node| Gather::of(node).is_some());
        let search = |(key, theirs): &(Expression, Expression)| {
            let column = theirs.downcast_ref::<Column>()?.index();
            let (scan, position) = scanned(sides[1], column)?;
            let stored = scan.table.columns[position].column_type;
            let is_alike = key.data_type(&sides[0].schema()).is_ok_and(|it| it == stored.arrow());
            (key.is::<Column>() && is_stored_as_compared(stored) && is_alike)
                .then(|| (!leads(scan, position), key.clone(), column))
        };
        let searches = join.pairing.on.iter().filter(|_| is_plain).filter_map(search);
        let (_, key, column) = searches.min_by_key(|(is_slow, ..)| *is_slow)?;
        Some(SearchingJoin { join: join.clone(), key, column })
    }

    fn values_in(&self, batches: &[RecordBatch]) -> Result<Vec<Value>> {
        let mut values = Vec::new();
        for batch in batches {
            let keys = self.key.evaluate(batch)?.into_array(batch.num_rows())?;
            for row in (0..keys.len()).filter(|&row| keys.is_valid(row)) {
                values.push(value_at(&keys, row).map_err(Failure::internal)?);
            }
        }
        Ok(values)
    }
}

fn leads(scan: &Scan, position: usize) -> bool {
    [scan.table.key.first(), scan.table.order.first()].contains(&Some(&position))
}

/// The node's input and the column of it that `column` is, if the node takes rows one by one.
fn beneath(plan: &Plan, column: usize) -> Option<(&Plan, usize)> {
    match Gather::of(plan) {
        Some(gather) => Some((&gather.fragment.plan, column)),
        None => column_beneath(plan, column).map(|column| (plan.children()[0], column)),
    }
}

/// The scan that a column comes from, and its position in the table.
fn scanned(plan: &Plan, column: usize) -> Option<(&Scan, usize)> {
    match Scan::of(plan) {
        Some(scan) => scan.groups.is_none().then(|| (scan, scan.projection[column])),
        None => beneath(plan, column).and_then(|(input, column)| scanned(input, column)),
    }
}

/// `plan` with `scan` in place of the one that `column` comes from. It reads about so many `rows`,
/// if that is known.
fn with_scan(plan: &Plan, column: usize, scan: Scan, rows: Option<f64>) -> Result<Plan> {
    let Some((input, column)) = beneath(plan, column) else {
        return Ok(scan.in_place_of(plan, Vec::new()));
    };
    let input = with_scan(input, column, scan, rows)?;
    let Some(Gather { fragment, order }) = Gather::of(plan) else {
        return with_like_inputs(plan, vec![input]);
    };
    let fragment = Fragment { plan: input, rows: rows.unwrap_or(fragment.rows), ..*fragment };
    Ok(Gather { fragment, order: order.clone() }.in_place_of(plan, Vec::new()))
}

/// `plan` with only the rows that have one of these values in the column.
fn restricted(plan: &Plan, column: usize, values: Vec<Value>, layout: &Layout) -> Result<Plan> {
    let (scan, position) = scanned(plan, column).expect("it was found before");
    let rows = (scan.table.key == [position]).then_some(values.len() as f64);
    let (mut scan, is_empty) = (scan.clone(), values.is_empty());
    scan.is_large &= rows.is_none();
    let id = scan.table.columns[position].id;
    scan.filter.conditions.push(Condition { column: id, test: Test::one_of(values) });
    // A fragment that visits no slice would have no task.
    if is_empty || layout.slices_for_filter(&scan.table, &scan.filter).is_empty() {
        return Ok(Given::once(stream::empty().boxed()).in_place_of(plan, Vec::new()));
    }
    with_scan(plan, column, scan, rows)
}

impl Operation for SearchingJoin {
    const NAME: &str = "SearchingJoin";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (left, mut right) = (inputs[0].clone(), inputs[1].clone());
        let mut batches = left.execute(0, context.clone())?.fuse();
        let joined = async move {
            let (mut held, mut count) = (Vec::new(), 0);
            while count <= scaled(MAX_KEYS) {
                let Some(batch) = batches.try_next().await? else {
                    Shortcut::SearchingJoin.note();
                    let map = provided::<Environment>(&context)?.node.council.map();
                    right = restricted(&right, self.column, self.values_in(&held)?, &map.layout)?;
                    break;
                };
                count += batch.num_rows();
                held.push(batch);
            }
            let batches = stream::iter(held).map(Ok).chain(batches).boxed();
            let left = Given::once(batches).in_place_of(&left, Vec::new());
            let join = self.join.afresh().expect("a hash join has state");
            Arc::new(join).run(&[left, right], schema, context)
        };
        Ok(joined.try_flatten_stream().boxed())
    }
}

impl fmt::Display for SearchingJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}
