//! What a rollup keeps, and how that follows from the query of an incremental view.

use std::fmt;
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
use understudy_operators::{Codec, MIN_ROWS_PER_GROUP, Operation, Plan, Scan, ViewGroups, WEIGHT};
use understudy_rewrite::nodes;
use understudy_rewrite::subplan::is_subplan;
use understudy_rollups::{Definition, Labelled};
use understudy_rows::{ColumnId, ColumnType, Filter, TableId};
use understudy_values::{SqlError, SqlState};
use xxhash_rust::xxh3::xxh3_128;

use super::route::{self, Labels, Route, columns_of};
use crate::planning::filter_of;

const OTHER_JOINS: &str = "a join or a subquery, other than a lookup by one column of integers";
const SUMS: [&str; 2] = ["sum", "exact_sum"];
const EXTREMES: [&str; 4] = ["min", "max", "least_interval", "greatest_interval"];

/// A rollup of one table, as the planner sees it. All its expressions are [traced](super::route).
#[derive(Debug)]
pub struct IncrementalView {
    /// An automatic rollup has none.
    pub(super) name: Option<String>,
    /// Plain columns come first. They may be more than the view's query has.
    pub(super) keys: Vec<Expr>,
    /// What its labelled keys are looked up for. Their columns are in no other key, test or total.
    pub(super) labels: Vec<Labels>,
    /// The conditions of its filter that storage does not apply exactly.
    pub(super) tests: Vec<Expr>,
    /// The first is the count of rows.
    pub(super) totals: Vec<Total>,
    pub(crate) totals_types: Vec<ColumnType>,
    pub groups: Arc<ViewGroups>,
}

/// What a rollup is to keep.
pub(super) struct Contents {
    pub keys: Vec<Expr>,
    /// Those whose columns have other uses too become plain keys.
    pub labels: Vec<Labels>,
    pub tests: Vec<Expr>,
    pub filter: Filter,
    pub totals: Vec<Total>,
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
                "It takes count, sum, avg, min and max over one table, with WHERE, GROUP BY and \
                 joins that look its integer columns up. Do the rest in the queries that use it.",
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
        let calls =
            aggregate.aggr_expr.iter().map(|call| match call.clone().unalias_nested().data {
                Expr::AggregateFunction(call) => Ok(call),
                _ => Err(SqlError::internal("an aggregate has something other than calls")),
            });
        let calls = calls.collect::<Result<Vec<_>, _>>()?;
        let totals_on = |route: &Route| -> Result<Vec<_>, _> {
            calls.iter().map(|call| Total::of(call, route)).collect()
        };
        let mut routes = Route::all_to(&aggregate.input);
        let has_joins = routes.is_empty() || routes.iter().any(|it| it.joins() > 0);
        routes.retain(|route| route.lookups.len() == route.joins());
        routes.sort_by_key(|route| route.lookups.iter().any(|it| !it.is_by_primary_key));
        let mut candidates = routes.iter().map(|route| Ok((route, totals_on(route)?)));
        let are_own = |totals: &[Total]| totals.iter().all(|it| route::is_own(&it.argument));
        let is_of_others = |found: &Result<(_, Vec<Total>), SqlError>| {
            found.as_ref().is_ok_and(|(_, totals)| !are_own(totals))
        };
        let (route, totals) = match candidates.find(|it| !is_of_others(it)) {
            Some(found) => found?,
            None if !routes.is_empty() => return Err(Self::refusal("totals of several tables")),
            None if has_joins => return Err(Self::refusal(OTHER_JOINS)),
            None => return Err(too_large()),
        };
        if route.table.shape().as_of.is_some() {
            return Err(Self::refusal("AS OF"));
        }
        let keys = aggregate.group_expr.iter().map(|key| route.traced(key));
        let keys = keys.collect::<Option<Vec<_>>>().ok_or_else(too_large)?;
        // What uses a label is left to the query, and needs the table's own columns as keys.
        let (mut keys, mixed_keys): (Vec<_>, Vec<_>) = keys.into_iter().partition(route::is_own);
        let (tests, mixed): (Vec<_>, Vec<_>) = route.tests.iter().cloned().partition(route::is_own);
        keys.extend(mixed_keys.iter().chain(&mixed).flat_map(columns_of).map(route::column));
        let (labels, filter) = (route.lookups.clone(), filter_of(route.table, &route.scan.filters));
        Self::of(Some((name, id)), route, Contents { keys, labels, tests, filter, totals }, state)
    }

    /// `view` is the name and the id of the view that declares it.
    pub(super) fn of(
        view: Option<(String, TableId)>,
        route: &Route,
        Contents { mut keys, mut labels, tests, filter, totals: wanted }: Contents,
        state: &SessionState,
    ) -> Result<IncrementalView, SqlError> {
        let ((name, id), shape) = (view.unzip(), route.table.shape());
        let mut totals = vec![Total { function: count_udaf(), argument: lit(1i64) }];
        for total in wanted {
            totals.extend((!totals.contains(&total)).then_some(total));
        }
        let used = keys.iter().chain(&tests).chain(totals.iter().map(|it| &it.argument));
        let tested = filter.conditions.iter().map(|it| it.column);
        let used = Vec::from_iter(used.flat_map(columns_of).chain(tested));
        let also_used = labels.extract_if(.., |it| used.contains(&it.column));
        keys.extend(also_used.map(|it| route::column(it.column)));
        labels.sort_by_key(|it| it.column);
        let labelled = Vec::from_iter(labels.chunk_by(|one, other| one.column == other.column));

        let position_of = |id| shape.position_of(id).expect("it was traced to this table");
        let (plain, sampled) =
            key_columns(&keys, &tests, |id| shape.columns[position_of(id)].column_type)?;
        keys.retain(|key| !matches!(key, Expr::Column(_)));
        let stored = plain.iter().copied().chain(labelled.iter().map(|all| all[0].column));
        let (stored, computed) = (Vec::from_iter(stored), keys);
        let with = |columns: &[ColumnId]| {
            Vec::from_iter(columns.iter().copied().map(route::column).chain(computed.clone()))
        };
        let keys = with(&stored);
        let sample = |&id| Total { function: min_udaf(), argument: route::column(id) };
        let calls = Vec::from_iter(totals.iter().cloned().chain(sampled.iter().map(sample)));

        let used = keys.iter().chain(&tests).chain(calls.iter().map(|it| &it.argument));
        let mut read = Vec::from_iter(used.flat_map(columns_of).map(position_of));
        read.sort_unstable();
        read.dedup();
        let tested = filter.conditions.iter().map(|it| position_of(it.column));
        let sources =
            Vec::from_iter(read.iter().copied().chain(tested).map(|it| &shape.columns[it]));
        let scan = Scan::plain(shape.clone(), read, filter.clone());
        let grouping = grouping(scan, &tests, &keys, &calls, state)?;
        // It goes by names, so that it outlasts a reload of the other table.
        let kind_of = |all: &[Labels]| {
            let all = Vec::from_iter(all.iter().map(|it| (it.column, &it.description)));
            xxh3_128(&codec::encode(&(shape.id, all)))
        };
        let labelled = (plain.len()..).zip(labelled);
        let labelled = Vec::from_iter(labelled.map(|(key, all)| Labelled {
            column: all[0].column,
            key,
            kind: kind_of(all),
            tables: all.iter().map(|it| it.table).collect(),
        }));
        // The table's other columns are left out, so that adding one keeps the files of use.
        let kinds = Vec::from_iter(labelled.iter().map(|it| (it.column, it.key, it.kind)));
        let outline = (Codec::Template.write(&grouping)?, sources, &filter, kinds);
        let names = |columns: &[ColumnId]| {
            Vec::from_iter(columns.iter().map(|&it| route.table.name_of(it).to_owned()))
        };
        let mut description = names(&plain);
        description.extend(labels.iter().map(|it| it.description.clone()));
        let function_of = |key| format!("a function of {}", names(&columns_of(key)).join(" and "));
        description.extend(computed.iter().map(function_of));
        let definition = Definition {
            table: shape.id,
            view: id,
            fingerprint: xxh3_128(&codec::encode(&(id, outline))),
            description: description.join(", "),
            keys: keys.len(),
            labelled,
            rows_per_group: MIN_ROWS_PER_GROUP,
            recipe: Codec::Whole.write(&grouping)?,
        };

        let schema = grouping.schema();
        let states = schema.fields()[keys.len()..].iter();
        let types = states.map(|it| stored_type(it.data_type())).collect::<Option<Vec<_>>>();
        let mut totals_types = (types.filter(|it| it.len() == calls.len()))
            .ok_or_else(|| Self::refusal("an aggregate of this type"))?;
        totals_types.truncate(totals.len());
        let of_keys = (0..keys.len()).map(|nth| stored.get(nth).copied());
        let of_calls = (0..totals.len()).map(Self::column_of_total).chain(sampled);
        let groups = Arc::new(ViewGroups {
            definition: Arc::new(definition),
            filter,
            columns: of_keys.chain(of_calls.map(Some)).collect(),
            plain_keys: plain.len(),
            key_sources: keys.iter().map(columns_of).collect(),
        });
        let keys = with(&plain);
        Ok(IncrementalView { name, keys, labels, tests, totals, totals_types, groups })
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

    /// Whether it has all that a join needs of the column that it looks up.
    pub(super) fn can_look_up(&self, labels: &Labels) -> bool {
        self.is_key(labels) || self.labels.iter().any(|own| own.include(labels))
    }

    /// Whether the column that is looked up is a plain key.
    pub(super) fn is_key(&self, labels: &Labels) -> bool {
        self.determines(&route::column(labels.column))
    }

    /// Whether computing it for a group's row fails only if it would for one of the rows.
    pub(super) fn can_compute(&self, traced: &Expr) -> bool {
        let has_it = |whole: &Expr| nodes::contains(whole, |part| part == traced);
        matches!(traced, Expr::Column(_))
            || self.determines(traced)
            || self.keys.iter().chain(&self.tests).any(has_it)
    }
}

/// As `EXPLAIN` calls it.
impl fmt::Display for IncrementalView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.name {
            Some(name) => write!(formatter, "incremental view {name}"),
            None => write!(formatter, "rollup ({})", self.groups.definition.description),
        }
    }
}

/// Whether it calls a function that only its own session has.
pub(super) fn is_of_session(part: &Expr, state: &SessionState) -> bool {
    let Expr::ScalarFunction(call) = part else { return false };
    state.scalar_functions().get(call.name()) != Some(&call.func)
}

/// The plan's aggregate, if the plan has nothing that a view may not.
fn only_aggregate<'p>(
    plan: &'p LogicalPlan,
    state: &SessionState,
) -> Result<&'p Aggregate, SqlError> {
    let refuse = |what| Err(IncrementalView::refusal(what));
    let is_of_session = |part: &Expr| is_of_session(part, state);
    if nodes::plan_contains(plan, is_subplan) {
        return refuse("a subquery");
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
            LogicalPlan::Join(_) => return found.map_or(refuse(OTHER_JOINS), Ok),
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
    Ok(Arc::new(partial))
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
