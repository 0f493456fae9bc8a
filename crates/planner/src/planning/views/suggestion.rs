//! The automatic rollup that a large aggregate suggests.
//!
//! It is what an incremental view for just this query would be, with the query's values left out:
//! each column that the query tests or groups by is a key, and each that it only looks up is a
//! labelled key. The plan carries the definition, and each worker decides whether to keep it. Until
//! one does, the scan gives rows.
//!
//! Nobody has asked for it, so it computes nothing but cheap, exact arithmetic.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable};
use understudy_functions::PARAMETER;
use understudy_operators::max_label_slots;
use understudy_rewrite::nodes;
use understudy_rows::Filter;

use super::definition::{Contents, IncrementalView, Total, ignores_repeats, is_of_session};
use super::route::{self, Labels, Route, columns_of};
use crate::planning::{Estimator, filter_of};

/// A lookup gives up to so many labels as codes.
const MAX_LABELS: f64 = u8::MAX as f64;
/// A column with so many values for each row is taken to have none twice.
const UNIQUE_SHARE: f64 = 0.99;

/// The first has the table's leading column as a key wherever the query uses it, so that no period
/// cuts its groups. The second is for a column with too many values for that, such as a time.
pub(super) fn suggestions<'s>(
    aggregate: &'s Aggregate,
    route: &'s Route,
    estimator: &'s Estimator,
    state: &'s SessionState,
) -> impl Iterator<Item = IncrementalView> + 's {
    let mut both = Vec::from_iter(
        [true, false].into_iter().filter_map(|it| contents(aggregate, route, estimator, state, it)),
    );
    both.dedup_by(|one, other| one.keys == other.keys);
    both.into_iter().filter_map(|it| IncrementalView::of(None, route, it, state).ok())
}

fn contents(
    aggregate: &Aggregate,
    route: &Route,
    estimator: &Estimator,
    state: &SessionState,
    keeps_leading: bool,
) -> Option<Contents> {
    let (shape, schema) = (route.table.shape(), route.traced_schema().ok()?);
    let leading = shape.order.first().map(|&position| shape.columns[position].id);
    let is_cheap = |traced: &Expr| is_cheap(traced, &schema, state);
    let (mut keys, mut used) = (Vec::new(), [&route.tests[..], &route.join_terms].concat());
    for key in &aggregate.group_expr {
        let key = route.traced(key)?;
        let is_coarser = !keeps_leading && columns_of(&key) == leading.as_slice() && is_cheap(&key);
        if is_coarser { &mut keys } else { &mut used }.push(key);
    }
    let first_call = aggregate.schema.fields().len() - aggregate.aggr_expr.len();
    let mut totals = Vec::new();
    for (nth, expr) in aggregate.aggr_expr.iter().enumerate() {
        let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else {
            return None;
        };
        // A sum of floats depends on the order of its rows.
        let is_exact = !aggregate.schema.field(first_call + nth).data_type().is_floating();
        let total_of = |call: &AggregateFunction| {
            Total::of(call, route).ok().filter(|it| is_exact && is_cheap(&it.argument))
        };
        if let Some(total) = total_of(&call) {
            totals.push(total);
        } else if ignores_repeats(&call) {
            used.push(route.traced(expr)?);
        } else {
            used.push(route.traced(&*call.params.filter.take()?)?);
            totals.push(total_of(&call)?);
        }
    }
    totals.sort_by_cached_key(|it| format!("{}({})", it.function.name(), it.argument));
    let (labels, many): (Vec<_>, Vec<_>) =
        route.lookups.iter().cloned().partition(|it| has_few_labels(it, estimator));
    let tested = filter_of(route.table, &route.scan.filters).conditions.into_iter();
    let tested = tested.map(|it| it.column).filter(|&it| keeps_leading || Some(it) != leading);
    let plain = used.iter().flat_map(columns_of).chain(tested);
    keys.extend(plain.chain(many.iter().map(|it| it.column)).map(route::column));
    Some(Contents { keys, labels, tests: Vec::new(), filter: Filter::default(), totals })
}

/// Whether it is a column, or takes and makes only values of a fixed width. It must also be the
/// same in every run of the plan.
fn is_cheap(traced: &Expr, schema: &DFSchema, state: &SessionState) -> bool {
    let is_dear = |part: &Expr| match part {
        Expr::Literal(..) => false,
        Expr::ScalarFunction(call) if call.name() == PARAMETER => true,
        Expr::Placeholder(_) | Expr::GroupingSet(_) => true,
        _ => {
            let is_fixed = |it: DataType| it.is_primitive() || it == DataType::Boolean;
            is_of_session(part, state) || !part.get_type(schema).is_ok_and(is_fixed)
        }
    };
    route::is_own(traced)
        && (matches!(traced, Expr::Column(_)) || !nodes::contains(traced, is_dear))
}

/// Whether the lookup is expected to be one in an array, and to find few different labels.
fn has_few_labels(labels: &Labels, estimator: &Estimator) -> bool {
    let range = || estimator.size(labels.table)?.columns.get(&labels.key)?.range;
    let rows = estimator.table_rows(labels.table);
    let slots = max_label_slots(rows as usize) as f64;
    (labels.is_by_primary_key
        || estimator.distinct(labels.table, labels.key) >= rows * UNIQUE_SHARE)
        && range().is_some_and(|(least, greatest)| greatest - least < slots)
        && labels.count(estimator).is_some_and(|it| it <= MAX_LABELS)
}
