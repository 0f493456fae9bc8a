//! What an incremental view keeps, as that follows from its query.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::min_max::min_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, AggregateUDF, Expr, LogicalPlan, lit, when};
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::filter::FilterExec;
use understudy_functions::Effects;
use understudy_host::codec;
use understudy_operators::{Codec, Operation, Plan, Scan, ViewGroups, WEIGHT};
use understudy_rewrite::nodes;
use understudy_rewrite::subplan::is_subplan;
use understudy_rows::{ColumnId, ColumnType, TableId};
use understudy_storage::GroupsName;
use understudy_values::{SqlError, SqlState};
use xxhash_rust::xxh3::xxh3_128;

use super::route::{self, Route, columns_of};
use crate::planning::early_aggregate::reduce;
use crate::planning::filter_of;

const SUMS: [&str; 2] = ["sum", "exact_sum"];
const EXTREMES: [&str; 4] = ["min", "max", "least_interval", "greatest_interval"];

/// An incremental view of one table. All its expressions are [traced](super::route).
#[derive(Debug)]
pub struct IncrementalView {
    pub name: String,
    /// Plain columns come first. They may be more than the view's query has.
    pub(super) keys: Vec<Expr>,
    /// The conditions of its filter that storage does not apply exactly.
    pub(super) tests: Vec<Expr>,
    /// The first is the count of rows.
    pub(super) totals: Vec<Total>,
    pub(crate) totals_types: Vec<ColumnType>,
    pub groups: Arc<ViewGroups>,
}

/// A call whose results for two sets of rows give that for both.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Total {
    pub function: Arc<AggregateUDF>,
    /// It is null for a row that the call's `FILTER` rejects.
    pub argument: Expr,
}

pub(super) fn is_count(function: &AggregateUDF) -> bool {
    function.name() == "count"
}

/// Whether a row counts the same however often it comes.
pub(super) fn ignores_repeats(call: &AggregateFunction) -> bool {
    call.params.distinct || EXTREMES.contains(&call.func.name())
}

impl Total {
    pub fn of(call: &AggregateFunction, route: &Route) -> Result<Total, SqlError> {
        let (function, name, clauses) = (call.func.clone(), call.func.name(), &call.params);
        let is_known = is_count(&function) || SUMS.contains(&name) || EXTREMES.contains(&name);
        let argument = match &clauses.args[..] {
            _ if clauses.distinct => {
                return Err(IncrementalView::refusal("an aggregate of DISTINCT values"));
            }
            // The binder chooses with these among a key's spellings, such as `0` and `-0`.
            _ if name == "first_value" || function == *understudy_functions::ANY_ARRAY => {
                return Err(IncrementalView::refusal("groups of floats, intervals or arrays"));
            }
            [argument] if is_known => argument.clone(),
            _ => {
                return Err(IncrementalView::refusal(
                    "an aggregate other than count, sum, avg, min and max",
                ));
            }
        };
        let argument = match &clauses.filter {
            Some(filter) => when(*filter.clone(), argument).end()?,
            None => argument,
        };
        Ok(Total { function, argument: route.traced(&argument).ok_or_else(too_large)? })
    }

    pub fn is_sum(&self) -> bool {
        SUMS.contains(&self.function.name())
    }

    /// Its value for a group of one row, though perhaps in a narrower type.
    pub fn of_one_row(&self) -> Result<Expr> {
        match &self.argument {
            argument if !is_count(&self.function) => Ok(argument.clone()),
            Expr::Literal(value, _) => Ok(lit(i64::from(!value.is_null()))),
            argument => when(argument.clone().is_null(), lit(0i64)).otherwise(lit(1i64)),
        }
    }
}

impl IncrementalView {
    /// The error for a query that has `what`, and so cannot be that of an incremental view.
    pub fn refusal(what: &str) -> SqlError {
        SqlState::FEATURE_NOT_SUPPORTED
            .error(format!("an incremental view cannot have {what}"))
            .with_hint(
                "It takes count, sum, avg, min and max over one table, with WHERE and GROUP BY. \
                 Do the rest in the queries that use it.",
            )
    }

    /// `plan` is the view's query, optimized. Its files are deleted once `id` is dropped.
    pub fn new(
        name: String,
        id: TableId,
        plan: &LogicalPlan,
        state: &SessionState,
    ) -> Result<IncrementalView, SqlError> {
        let aggregate = only_aggregate(plan, state)?;
        let route = Route::all_to(&aggregate.input).pop().ok_or_else(too_large)?;
        let shape = route.table.shape();
        if shape.as_of.is_some() {
            return Err(Self::refusal("AS OF"));
        }
        let mut totals = vec![Total { function: count_udaf(), argument: lit(1i64) }];
        for call in &aggregate.aggr_expr {
            let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else {
                return Err(SqlError::internal("an aggregate has something other than calls"));
            };
            let total = Total::of(&call, &route)?;
            totals.extend((!totals.contains(&total)).then_some(total));
        }
        let keys = aggregate.group_expr.iter().map(|key| route.traced(key));
        let keys = keys.collect::<Option<Vec<_>>>().ok_or_else(too_large)?;
        let position_of = |id| shape.position_of(id).expect("it was traced to this table");
        let (plain, sampled) =
            key_columns(&keys, &route.tests, |id| shape.columns[position_of(id)].column_type)?;
        let computed = keys.into_iter().filter(|key| !matches!(key, Expr::Column(_)));
        let keys = Vec::from_iter(plain.iter().copied().map(route::column).chain(computed));
        let sample = |&id| Total { function: min_udaf(), argument: route::column(id) };
        let calls = Vec::from_iter(totals.iter().cloned().chain(sampled.iter().map(sample)));

        let used = keys.iter().chain(&route.tests).chain(calls.iter().map(|it| &it.argument));
        let mut read = Vec::from_iter(used.flat_map(columns_of).map(position_of));
        read.sort_unstable();
        read.dedup();
        let filter = filter_of(route.table, &route.scan.filters);
        let tested = filter.conditions.iter().map(|it| position_of(it.column));
        let sources =
            Vec::from_iter(read.iter().copied().chain(tested).map(|it| &shape.columns[it]));
        let scan = Scan::plain(shape.clone(), read, filter.clone());
        let grouping = grouping(scan, &route.tests, &keys, &calls, state)?;
        // The table's other columns are left out, so that adding one keeps the files of use.
        let outline = (Codec::Template.write(&grouping)?, sources, &filter);
        let fingerprint = xxh3_128(&codec::encode(&(id, outline)));

        let schema = grouping.schema();
        let states = schema.fields()[keys.len()..].iter();
        let types = states.map(|it| stored_type(it.data_type())).collect::<Option<Vec<_>>>();
        let mut totals_types = (types.filter(|it| it.len() == calls.len()))
            .ok_or_else(|| Self::refusal("an aggregate of this type"))?;
        totals_types.truncate(totals.len());
        let of_keys = (0..keys.len()).map(|nth| plain.get(nth).copied());
        let of_calls = (0..totals.len()).map(Self::column_of_total).chain(sampled);
        let groups = Arc::new(ViewGroups {
            name: GroupsName { view: id, fingerprint },
            plan: Codec::Whole.write(&grouping)?,
            filter,
            columns: of_keys.chain(of_calls.map(Some)).collect(),
            plain_keys: plain.len(),
            key_sources: keys.iter().map(columns_of).collect(),
        });
        Ok(IncrementalView { name, keys, tests: route.tests, totals, totals_types, groups })
    }

    pub fn is_grouped_by(&self, column: ColumnId) -> bool {
        self.groups.key_sources.iter().any(|sources| sources.contains(&column))
    }

    pub(crate) fn column_of_total(nth: usize) -> ColumnId {
        ColumnId(WEIGHT.0 + nth as u32)
    }

    /// Whether an expression uses the table's columns only by way of the keys.
    pub(super) fn determines(&self, traced: &Expr) -> bool {
        use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Jump, Stop};
        let visited = traced.apply(|part| {
            Ok(match part {
                _ if self.keys.contains(part) => Jump,
                Expr::Column(column) if route::id_of(column).is_some() => Stop,
                _ => Continue,
            })
        });
        matches!(visited, Ok(Continue | Jump))
    }

    /// Whether computing it for a group's row fails only if it would for one of the rows.
    pub(super) fn can_compute(&self, traced: &Expr) -> bool {
        let has_it = |whole: &Expr| nodes::contains(whole, |part| part == traced);
        matches!(traced, Expr::Column(_))
            || self.determines(traced)
            || self.keys.iter().chain(&self.tests).any(has_it)
    }
}

/// The plan's aggregate, if the plan has nothing that a view may not.
fn only_aggregate<'p>(
    plan: &'p LogicalPlan,
    state: &SessionState,
) -> Result<&'p Aggregate, SqlError> {
    let refuse = |what| Err(IncrementalView::refusal(what));
    let is_of_session = |part: &Expr| {
        let Expr::ScalarFunction(call) = part else { return false };
        state.scalar_functions().get(call.name()) != Some(&call.func)
    };
    if nodes::plan_contains(plan, is_subplan) {
        return refuse("a join or a subquery");
    } else if Effects::of_plan(plan).is_volatile || nodes::plan_contains(plan, is_of_session) {
        return refuse("a function whose result can change");
    }
    let (mut node, mut found) = (plan, None);
    loop {
        match node {
            LogicalPlan::TableScan(_) => {
                return found.map_or(refuse("rows that are not aggregated"), Ok);
            }
            LogicalPlan::Aggregate(_) if found.is_some() => {
                return refuse("DISTINCT, or an aggregate of aggregates");
            }
            LogicalPlan::Aggregate(it) if matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
                return refuse("grouping sets");
            }
            LogicalPlan::Aggregate(aggregate) => found = Some(aggregate),
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() && found.is_none() => {}
            LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => {
                return refuse("LIMIT, OFFSET or sorted input");
            }
            LogicalPlan::Join(_) => return refuse("a join or a subquery"),
            LogicalPlan::Window(_) => return refuse("a window function"),
            LogicalPlan::Union(_) => return refuse("UNION or grouping sets"),
            LogicalPlan::EmptyRelation(_) => return refuse("a filter that no row can pass"),
            _ => return refuse("anything but filters and groups of a table's rows"),
        }
        node = node.inputs()[0];
    }
}

/// The columns by which rows are grouped, and those of which a group keeps its least value.
///
/// A key or a test is computed again from a group's row. If it has one column that is not grouped
/// by, any of the group's values there gives the right result. With two, the values would have to
/// come from the same row, so both are grouped by.
fn key_columns(
    keys: &[Expr],
    tests: &[Expr],
    type_of: impl Fn(ColumnId) -> ColumnType,
) -> Result<(Vec<ColumnId>, Vec<ColumnId>), SqlError> {
    use ColumnType::{Boolean, Float32, Float64, Interval};
    let columns = keys.iter().filter(|key| matches!(key, Expr::Column(_)));
    let (mut plain, mut sampled) = (Vec::from_iter(columns.flat_map(columns_of)), Vec::new());
    for mut columns in keys.iter().chain(tests).map(columns_of) {
        // Neither grouping nor `min` keeps `0` apart from `-0`.
        if columns.iter().any(|&it| matches!(type_of(it), Float32 | Float64)) {
            return Err(IncrementalView::refusal(
                "groups or a computed filter on a floating-point column",
            ));
        }
        columns.retain(|it| !plain.contains(it));
        match columns[..] {
            [only] if !matches!(type_of(only), Boolean | Interval) => sampled.push(only),
            _ => plain.extend(columns),
        }
    }
    sampled.retain(|it| !plain.contains(it));
    for columns in [&mut plain, &mut sampled] {
        columns.sort_unstable();
        columns.dedup();
    }
    Ok((plain, sampled))
}

/// The plan by which a worker makes a segment's groups.
fn grouping(
    scan: Scan,
    tests: &[Expr],
    keys: &[Expr],
    calls: &[Total],
    state: &SessionState,
) -> Result<Plan> {
    let columns = scan.projection.iter().map(|&position| &scan.table.columns[position]);
    let fields = columns.map(|it| Field::new(route::name_of(it.id), it.column_type.arrow(), true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let logical = DFSchema::try_from(schema.clone())?;
    let physical = |expr: &Expr| state.create_physical_expr(expr.clone(), &logical);
    let mut rows = scan.plan(schema.clone(), Vec::new());
    // In turn, since one may guard the next.
    for test in tests {
        rows = Arc::new(FilterExec::try_new(physical(test)?, rows)?);
    }
    let key = |(nth, key)| Ok((physical(key)?, format!("key_{nth}")));
    let keys =
        PhysicalGroupBy::new_single(keys.iter().enumerate().map(key).collect::<Result<_>>()?);
    let call = |(nth, call): (usize, &Total)| {
        let builder =
            AggregateExprBuilder::new(call.function.clone(), vec![physical(&call.argument)?]);
        builder.schema(schema.clone()).alias(format!("total_{nth}")).build().map(Arc::new)
    };
    let filters = vec![None; calls.len()];
    let calls = calls.iter().enumerate().map(call).collect::<Result<_>>()?;
    let partial =
        AggregateExec::try_new(AggregateMode::Partial, keys, calls, filters, rows, schema)?;
    reduce(&partial, Arc::new(partial.clone()))
}

fn stored_type(data_type: &DataType) -> Option<ColumnType> {
    use ColumnType::*;
    if let DataType::Decimal128(precision, scale) = *data_type {
        return Some(Numeric { precision, scale });
    }
    let numbers = [Int16, Int32, Int64, Float32, Float64].into_iter();
    let mut all = numbers.chain([Text, Bytes, Date, Time, Timestamp, TimestampTz, Interval]);
    all.find(|it| it.arrow() == *data_type)
}

fn too_large() -> SqlError {
    IncrementalView::refusal("so large an expression")
}
