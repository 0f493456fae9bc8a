//! Once one side of a join has been computed, the other need only read rows that have one of its
//! keys. That becomes a condition on the scan, which then skips segments, and perhaps whole
//! workers.

use std::ops::Bound;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::Result;
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator};
use datafusion::logical_expr::Accumulator;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_operators::{
    Barrier, CollectKeys, ConditionOfRows, Exchange, GatewayBroadcast, Operation, Plan,
    Restriction, RuntimeFilter, Scan, with_inputs,
};
use understudy_rows::{ColumnType, Condition, Test, Value, value_at};

use super::Distributor;
use super::gateway_broadcasts::Fetched;
use crate::planning::conditions::add_condition;
use crate::planning::lineage::{Join, origin};

/// Longer lists cost storage more to test than they save the join, unless it can search for the
/// values.
const MAX_LISTED: usize = 32;
const MAX_SEARCHED: usize = 1024;
const MAX_SORTED: usize = 4 * MAX_SEARCHED;

/// Testing every row, and copying those that pass, costs more than a wider range would save the
/// join.
const MAX_PASSING_A_RANGE: f64 = 0.5;
const MAX_PASSING_A_LIST: f64 = 0.99;

impl Distributor<'_> {
    /// `plan` without some of the rows that match none of those `fetched`, which are the join's
    /// side `known`.
    pub(super) fn add_key_conditions(
        &self,
        plan: &Plan,
        join: &Join,
        known: usize,
        fetched: &Fetched,
    ) -> Result<Plan> {
        let mut plan = plan.clone();
        for (key, column) in join.keys(known).zip(join.key_columns(1 - known)) {
            let Some(column) = column else { continue };
            let key = key.clone();
            // An error is left for the join.
            let condition = move |scan: &Scan, column, rows: &RecordBatch| {
                let keys = key.evaluate(rows).and_then(|keys| keys.into_array(rows.num_rows()));
                condition_for(scan, column, &keys.ok()?)
            };
            plan = self.restrict(&plan, column, fetched, &(Arc::new(condition) as _))?;
        }
        Ok(plan)
    }

    /// Follows a column down to its scan, through nodes for which dropping a row below drops only
    /// rows with that value above.
    pub(super) fn restrict(
        &self,
        plan: &Plan,
        column: usize,
        fetched: &Fetched,
        condition: &ConditionOfRows,
    ) -> Result<Plan> {
        if let Some(scan) = Scan::of(plan) {
            let broadcast = GatewayBroadcast::of(&fetched.0.plan).expect("it was fetched").number;
            let restriction = Restriction { broadcast, column, condition: condition.clone() };
            let restricted = self.restrict_scan(plan, scan, restriction, &fetched.1);
            return Ok(restricted.unwrap_or_else(|| plan.clone()));
        }
        if let Some(exchange) = Exchange::of(plan) {
            let mut exchange = exchange.clone();
            exchange.fragment.plan =
                self.restrict(&exchange.fragment.plan, column, fetched, condition)?;
            return Ok(exchange.plan(plan.schema(), Vec::new()));
        }
        // This stops at a cached aggregate, whose fingerprint stands for its scan as it is.
        let passes = plan.is::<ProjectionExec>()
            || plan.is::<FilterExec>()
            || plan.is::<CooperativeExec>()
            || Barrier::of(plan).is_some()
            || plan.is::<AggregateExec>()
            || RuntimeFilter::of(plan).is_some()
            || CollectKeys::of(plan).is_some();
        let is_kept_side = |input: usize| Join::of(plan).is_some_and(|it| !it.preserves(1 - input));
        let Some((input, column)) =
            origin(plan, column).filter(|&(input, _)| passes || is_kept_side(input))
        else {
            return Ok(plan.clone());
        };
        let mut inputs: Vec<_> = plan.children().into_iter().cloned().collect();
        inputs[input] = self.restrict(&inputs[input], column, fetched, condition)?;
        with_inputs(plan, inputs)
    }

    fn restrict_scan(
        &self,
        plan: &Plan,
        scan: &Scan,
        restriction: Restriction,
        rows: &RecordBatch,
    ) -> Option<Plan> {
        let condition = (restriction.condition)(scan, restriction.column, rows)?;
        let mut labelled = scan.groups.iter().flat_map(|it| &it.definition.labelled);
        if labelled.any(|it| it.column == condition.column) {
            return None;
        }
        let is_list = matches!(condition.test, Test::OneOf(_));
        let mut scan = scan.clone();
        add_condition(&mut scan.filter, condition);
        scan.origin.restrictions.push(restriction);
        // A fragment that visits no slice would have no task to run the rest of it.
        let visits_any =
            !self.context.layout.slices_for_filter(&scan.table, &scan.filter).is_empty();
        let restricted = scan.in_place_of(plan, Vec::new());
        let passing = self.estimator.of(&restricted).rows / self.estimator.of(plan).rows;
        let most = if is_list { MAX_PASSING_A_LIST } else { MAX_PASSING_A_RANGE };
        (visits_any && (passing <= most || (is_list && !self.is_large(plan)))).then_some(restricted)
    }
}

fn condition_for(scan: &Scan, column: usize, keys: &ArrayRef) -> Option<Condition> {
    let position = scan.projection[column];
    let stored = &scan.table.columns[position];
    let same_type = keys.data_type() == &stored.column_type.arrow();
    if !same_type || stored.column_type == ColumnType::Interval {
        return None;
    }
    if keys.len() > MAX_SORTED && !keys.data_type().is_floating() {
        let end = |extreme: &mut dyn Accumulator| {
            extreme.update_batch(std::slice::from_ref(keys)).ok()?;
            let value = value_at(&extreme.evaluate().ok()?.to_array().ok()?, 0).ok()?;
            (!value.is_null()).then_some(Bound::Included(value))
        };
        let least = end(&mut MinAccumulator::try_new(keys.data_type()).ok()?)?;
        let greatest = end(&mut MaxAccumulator::try_new(keys.data_type()).ok()?)?;
        return Some(Condition { column: stored.id, test: Test::Between(least, greatest) });
    }
    let values = (0..keys.len()).map(|row| value_at(keys, row));
    let Test::OneOf(values) = Test::one_of(values.collect::<Result<Vec<Value>, _>>().ok()?) else {
        return None;
    };
    let searchable = [scan.table.key.first(), scan.table.order.first()].contains(&Some(&position));
    let is_dense = match values[..] {
        [Value::Integer(least), .., Value::Integer(greatest)] => {
            greatest.abs_diff(least) < 2 * values.len() as u64
        }
        _ => false,
    };
    let most = if searchable && !is_dense { MAX_SEARCHED } else { MAX_LISTED };
    let test = match &values[..] {
        [least, .., greatest] if values.len() > most => {
            Test::Between(Bound::Included(least.clone()), Bound::Included(greatest.clone()))
        }
        _ => Test::OneOf(values),
    };
    Some(Condition { column: stored.id, test })
}
