//! Answering aggregates from rollups: those of incremental views, and those that they
//! [suggest](suggestion) themselves.
//!
//! The query keeps its own scan, filters and joins. The scan is only allowed to give [one row for a
//! whole group](understudy_operators::ViewGroups), and each call of the aggregate becomes one that
//! takes either kind of row: `sum(x)` is now `sum(CASE WHEN weight IS NULL THEN x ELSE total END)`.
//! So what the query reads, locks and validates is as it was, and a view that is read by its name
//! is just one more such query.
//!
//! The premises are these:
//!
//! - Between the scan and the aggregate, each row is treated by itself, and by nothing but the
//!   view's keys. Then a group's rows all fare alike. Any node that `route` does not list ends the
//!   search. So no aggregate is matched with a scan across a security barrier.
//! - A labelled key is the exception. It is matched with a join that seems to find only its labels,
//!   but that is a forecast: the worker checks the join itself, and otherwise gives rows.
//! - The query drops every row that the view's filter does.
//! - Each call is one of the view's, or looks only at keys and ignores repeated rows.
//! - Nothing up to the aggregate, or in it, is volatile: it would be called once for a group.

mod definition;
mod route;
mod suggestion;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, lit, when,
};
use understudy_functions::Effects;
use understudy_rollups::slices_in_band;
use understudy_rows::{ColumnId, Condition, Filter, TableShape, Test};

pub use definition::IncrementalView;
use definition::{Total, ignores_repeats, is_count};
use route::Route;
use suggestion::suggestions;
use understudy_host::miniature::scaled;
use understudy_operators::{MIN_ROWS_PER_GROUP, WEIGHT};

use super::{Estimator, PlanContext, StoredTable, filter_of};

/// About the rows of a segment that has been merged as far as it will be.
const SEGMENT_ROWS: f64 = 262_144.0;
/// A worker reads fewer rows than this at a glance, which is quicker than starting a task.
const MIN_ROWS_PER_WORKER: f64 = 6_000.0;
/// Rows cost up to twice as much in a plan that may meet groups too.
const MAX_CUT_SHARE: f64 = 0.5;
/// Nothing is known of a computed key's values, but it was presumably chosen to have few.
const MAX_COMPUTED_VALUES: f64 = 32.0;

/// A scan suggests a rollup only if it gives so many rows of each slice or band, which may all be
/// too recent to have groups, and so many rows for each group.
const MIN_SUGGESTING_ROWS: f64 = 16_384.0;
const MIN_SUGGESTING_ROWS_PER_GROUP: f64 = 16.0;
/// The finer of two suggestions serves more queries, so it is taken if it leaves no more than this
/// share of the work.
const SLIGHT_WORK: f64 = 0.1;

/// The incremental views that may stand in for a table's rows.
#[derive(Clone, Debug, Default)]
pub struct Views {
    pub views: Vec<Arc<IncrementalView>>,
    /// Whether one is used even where the rows are expected to be quicker.
    pub are_forced: bool,
    /// Whether an aggregate that none of them serves may suggest an automatic rollup.
    pub may_be_automatic: bool,
}

/// Has each aggregate of an optimized plan use the view that is expected to save the most.
pub fn with_views(
    plan: &LogicalPlan,
    estimator: &Estimator,
    context: &PlanContext,
) -> Result<LogicalPlan> {
    let layout = &*context.layout;
    let may_suggest = |table: &StoredTable, filters: &[Expr]| {
        let is_large = || {
            let filter = filter_of(table, filters);
            let slices = layout.slices_for_filter(table.shape(), &filter).len().max(1) as f64;
            let bands = slices / band_width(table.shape(), &filter, estimator, context);
            typical_rows(table.shape(), filter, estimator) >= scaled(MIN_SUGGESTING_ROWS) * bands
        };
        context.may_reuse && table.views.may_be_automatic && is_large()
    };
    if !has_views(plan) && !has_scan(plan, may_suggest) {
        return Ok(plan.clone());
    }
    let rewrite = |node: LogicalPlan| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let routes = Route::all_to(&aggregate.input);
        let declared = routes.iter().flat_map(|route| {
            route.table.views.views.iter().map(move |view| (route, view.clone()))
        });
        let suggesting = routes.iter().filter(|it| may_suggest(it.table, &it.scan.filters));
        let suggested = suggesting.flat_map(|route| {
            let all = suggestions(aggregate, route, estimator, context.environment.state());
            all.map(move |view| (route, Arc::new(view)))
        });
        let with_forecast = |(route, view)| {
            Some((Match::of(aggregate, route, &view)?.forecast(estimator, context)?, route, view))
        };
        let saving = |it: &Forecast| it.rows * (1.0 - it.share());
        let best = (declared.filter_map(with_forecast))
            .max_by(|one, other| saving(&one.0).total_cmp(&saving(&other.0)));
        let best_suggested = || {
            let mut all = suggested.filter_map(with_forecast);
            let first = all.next()?;
            let next = (first.0.work() > SLIGHT_WORK).then(|| all.next()).flatten();
            let is_better = |next: &(Forecast, &Route, _)| {
                std::ptr::eq(next.1, first.1) && next.0.work() < first.0.work()
            };
            Some(next.filter(is_better).unwrap_or(first))
        };
        let Some((forecast, route, view)) = best.or_else(best_suggested) else {
            return Ok(Transformed::no(node));
        };
        // The plan must suit the rows too, if it may well be given those.
        let is_sure = view.name.is_some() && view.labels.is_empty();
        let found = Match::of(aggregate, route, &view).expect("it has matched");
        found.rewrite(if is_sure { forecast.share() } else { 1.0 }).map(Transformed::yes)
    };
    plan.clone().transform_up(rewrite).data()
}

/// About how many rows pass if the values that are asked for are average ones. Other estimates
/// take them to be the commonest, but a search for most stores' rows is quicker than any rollup.
fn typical_rows(table: &TableShape, mut filter: Filter, estimator: &Estimator) -> f64 {
    let leading = table.order.first().map(|&position| table.columns[position].id);
    let mut share = 1.0;
    filter.conditions.retain(|Condition { column, test }| match test {
        Test::OneOf(values) if Some(*column) != leading => {
            share *= (values.len() as f64 / estimator.distinct(table.id, *column)).min(1.0);
            false
        }
        _ => true,
    });
    estimator.rows_passing(table, &filter) * share
}

/// About how many of the slices that a scan reads are in each [band](understudy_rollups::Band).
fn band_width(
    table: &TableShape,
    filter: &Filter,
    estimator: &Estimator,
    context: &PlanContext,
) -> f64 {
    let (layout, processes) = (&*context.layout, context.environment.node.peers.processes());
    let sharers = layout.worker_count() as f64 / processes as f64;
    if sharers < 2.0 {
        return 1.0;
    }
    let slices = |filter: &Filter| layout.slices_for_filter(table, filter).len() as f64;
    let slice_rows = (estimator.table_rows(table.id) / slices(&Filter::default())).max(1.0);
    let together = sharers * slices(filter) / layout.slices().len() as f64;
    together.min(slices_in_band(slice_rows)).floor().max(1.0)
}

/// How many pairs of an aggregate and a view match, whatever the filters of the scans.
pub(super) fn count_matches(plan: &LogicalPlan) -> usize {
    let mut count = 0;
    let visit = |node: &LogicalPlan| {
        if let LogicalPlan::Aggregate(aggregate) = node {
            count += matches(aggregate, &Route::all_to(&aggregate.input)).count();
        }
        Ok(TreeNodeRecursion::Continue)
    };
    if has_views(plan) {
        plan.apply(visit).expect("the visitor never fails");
    }
    count
}

fn has_views(plan: &LogicalPlan) -> bool {
    has_scan(plan, |table, _| !table.views.views.is_empty())
}

/// Whether some scan's table and conditions pass a test.
fn has_scan(plan: &LogicalPlan, test: impl Fn(&StoredTable, &[Expr]) -> bool) -> bool {
    let passes = |node: &LogicalPlan| {
        let LogicalPlan::TableScan(scan) = node else { return Ok(false) };
        Ok(StoredTable::scanned_by(scan).is_some_and(|table| test(table, &scan.filters)))
    };
    matches!(plan.exists(passes), Ok(true))
}

fn matches<'p>(
    aggregate: &'p Aggregate,
    routes: &'p [Route<'p>],
) -> impl Iterator<Item = Match<'p>> {
    routes.iter().flat_map(move |route| {
        route.table.views.views.iter().filter_map(move |view| Match::of(aggregate, route, view))
    })
}

/// An aggregate that a view can answer.
struct Match<'p> {
    aggregate: &'p Aggregate,
    route: &'p Route<'p>,
    view: &'p Arc<IncrementalView>,
    calls: Vec<Call>,
}

/// What a scan is expected to give with a view.
struct Forecast {
    /// Without it.
    rows: f64,
    /// The groups for each of those rows, and the share of them that is still read row by row.
    groups: f64,
    cut: f64,
}

impl Forecast {
    /// The share of the rows that is left.
    fn share(&self) -> f64 {
        (self.groups + self.cut).min(1.0)
    }

    /// The share of the work that is left.
    fn work(&self) -> f64 {
        self.groups * MIN_ROWS_PER_GROUP as f64 + self.cut
    }
}

/// How one of the query's calls is answered.
enum Call {
    AsItIs,
    /// From one of the view's totals, with the `FILTER` that remains to be applied.
    Total(usize, Option<Box<Expr>>),
}

impl<'p> Match<'p> {
    fn of(
        aggregate: &'p Aggregate,
        route: &'p Route<'p>,
        view: &'p Arc<IncrementalView>,
    ) -> Option<Match<'p>> {
        let mut own = aggregate.group_expr.iter().chain(&aggregate.aggr_expr).map(Effects::of);
        // A view is also offered to the tables that it only looks up.
        if !own.all(route::may_share_calls)
            || view.groups.definition.table != route.table.shape().id
        {
            return None;
        }
        let is_of_keys = |expr: &Expr| route.traced(expr).is_some_and(|it| view.determines(&it));
        let treats_groups_alike = aggregate.group_expr.iter().all(is_of_keys)
            && route.lookups.iter().all(|it| view.can_look_up(it))
            && route.join_terms.iter().all(|it| view.determines(it))
            && route.tests.iter().all(|it| view.determines(it) || view.tests.contains(it));
        if !treats_groups_alike || !view.tests.iter().all(|it| route.tests.contains(it)) {
            return None;
        }
        let call = |expr: &Expr| {
            let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else {
                return None;
            };
            let find = |call: &AggregateFunction| {
                let total = Total::of(call, route).ok()?;
                view.totals.iter().position(|it| *it == total)
            };
            if ignores_repeats(&call) && is_of_keys(expr) {
                return Some(Call::AsItIs);
            } else if let Some(nth) = find(&call) {
                return Some(Call::Total(nth, None));
            }
            let filter = call.params.filter.take().filter(|it| is_of_keys(it))?;
            Some(Call::Total(find(&call)?, Some(filter)))
        };
        let calls = aggregate.aggr_expr.iter().map(call).collect::<Option<_>>()?;
        Some(Match { aggregate, route, view, calls })
    }

    /// `None` if the rows are expected to be quicker.
    fn forecast(&self, estimator: &Estimator, context: &PlanContext) -> Option<Forecast> {
        let (Route { table, scan, .. }, layout) = (self.route, &*context.layout);
        let (shape, filter) = (table.shape(), filter_of(table, &scan.filters));
        let id_at = |&position: &usize| shape.columns[position].id;
        // A range of this column takes in most of its segments whole.
        let is_leading = |column: ColumnId| shape.order.first().map(id_at) == Some(column);
        let is_on_leading = |condition: &Condition| is_leading(condition.column);
        if !self.view.groups.can_answer(&filter, is_on_leading) {
            return None;
        }
        let slices = layout.slices_for_filter(shape, &Filter::default()).len() as f64;
        let slice_rows = (estimator.table_rows(shape.id) / slices).max(1.0);
        let segment_rows = slice_rows.min(scaled(SEGMENT_ROWS));
        // A segment at each end of a range that is of no key is read row by row.
        let is_cut = !self.view.groups.can_answer(&filter, |_| false);
        let width = if is_cut { 1.0 } else { band_width(shape, &filter, estimator, context) };
        // The rows that are grouped together.
        let unit_rows = if width > 1.0 { slice_rows * width } else { segment_rows };
        let values_in_unit = |&column: &ColumnId| {
            let is_first = shape.distribution.first().map(id_at) == Some(column);
            let in_slice = match shape.spread {
                Some(it) if is_first && it.leading == 1 => f64::from(it.workers) / slices,
                None if is_first && shape.distribution.len() == 1 => 1.0 / slices,
                _ => 1.0,
            };
            let of_slice = if is_leading(column) { unit_rows / slice_rows } else { 1.0 };
            let share = (in_slice * width).min(1.0) * of_slice.min(1.0);
            (estimator.distinct(shape.id, column) * share).max(1.0)
        };
        let values_of = |key: &Expr| {
            let values = route::columns_of(key).iter().map(values_in_unit).product::<f64>();
            if matches!(key, Expr::Column(_)) { values } else { values.min(MAX_COMPUTED_VALUES) }
        };
        let labels = self.view.labels.iter().map(|it| it.count(estimator));
        let labels = labels.map(|count| count.unwrap_or(MAX_COMPUTED_VALUES));
        let share = self.view.keys.iter().map(values_of).chain(labels).product::<f64>() / unit_rows;
        let (rows_per_group, is_forced) = match self.view.name {
            Some(_) => (MIN_ROWS_PER_GROUP as f64, table.views.are_forced),
            None => (MIN_SUGGESTING_ROWS_PER_GROUP, false),
        };
        let rows = estimator.rows_passing(shape, &filter);
        let workers = layout.slices_for_filter(shape, &filter).len().min(layout.worker_count());
        let is_sum =
            |call: &Call| matches!(call, Call::Total(nth, _) if self.view.totals[*nth].is_sum());
        let zone_maps_suffice = self.aggregate.group_expr.is_empty()
            && matches!(*self.aggregate.input, LogicalPlan::TableScan(_))
            && filter.conditions.iter().all(is_on_leading)
            && !self.calls.iter().any(is_sum);
        let cut_share = if is_cut { 2.0 * segment_rows * slices / rows } else { 0.0 };
        let pays = share * rows_per_group <= 1.0
            && rows >= scaled(MIN_ROWS_PER_WORKER) * workers as f64
            && cut_share <= MAX_CUT_SHARE
            && !zone_maps_suffice
            && self
                .route
                .lookups
                .iter()
                .all(|it| self.view.is_key(it) || estimator.is_broadcast(it.table));
        (pays || is_forced).then_some(Forecast { rows, groups: share, cut: cut_share })
    }

    fn rewrite(&self, share: f64) -> Result<LogicalPlan> {
        let Match { aggregate, route, view, calls } = self;
        let mut wanted = vec![WEIGHT];
        for call in calls {
            if let Call::Total(nth, _) = *call {
                wanted.push(IncrementalView::column_of_total(nth));
                wanted.extend(route::columns_of(&view.totals[nth].argument));
            }
        }
        wanted.sort_unstable();
        wanted.dedup();
        let input = route.rebuilt(&aggregate.input, view, share, &wanted)?;
        let rewritten = |(call, original): (&Call, &Expr)| {
            let Call::Total(nth, filter) = call else { return Ok(original.clone()) };
            let total = &view.totals[*nth];
            let function =
                if is_count(&total.function) { sum_udaf() } else { total.function.clone() };
            let of_row = route::carried(total.of_one_row()?, input.schema())?;
            let of_row = of_row.cast_to(&view.totals_types[*nth].arrow(), input.schema())?;
            let column = |id| route::carried(route::column(id), input.schema());
            let either = when(column(WEIGHT)?.is_null(), of_row)
                .otherwise(column(IncrementalView::column_of_total(*nth))?)?;
            let filter = filter.clone();
            let call =
                AggregateFunction::new_udf(function, vec![either], false, filter, vec![], None);
            Ok(Expr::AggregateFunction(call).alias(original.qualified_name().1))
        };
        let new_calls = calls.iter().zip(&aggregate.aggr_expr).map(rewritten);
        let new_calls = new_calls.collect::<Result<Vec<_>>>()?;
        let new = Aggregate::try_new(Arc::new(input), aggregate.group_expr.clone(), new_calls)?;
        let first_call = aggregate.schema.fields().len() - calls.len();
        let result = |position: usize| {
            let mut value = Expr::from(new.schema.qualified_field(position));
            let call = position.checked_sub(first_call).map(|nth| &calls[nth]);
            let Some(Call::Total(nth, _)) = call else { return Ok(value) };
            if is_count(&view.totals[*nth].function) {
                value = when(value.clone().is_null(), lit(0i64)).otherwise(value)?;
            }
            // A sum of sums has a wider type.
            let (qualifier, field) = aggregate.schema.qualified_field(position);
            let value = value.cast_to(field.data_type(), &new.schema)?;
            Ok(value.alias_qualified(qualifier.cloned(), field.name()))
        };
        let results = (0..new.schema.fields().len()).map(result).collect::<Result<_>>()?;
        Projection::try_new(results, Arc::new(LogicalPlan::Aggregate(new)))
            .map(LogicalPlan::Projection)
    }
}
