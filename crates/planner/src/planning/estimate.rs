//! About how many rows each node of a plan gives.
//!
//! The model is the classic one. Columns are independent, values mostly uniform, and the two sides
//! of a join draw their keys from one domain, as a foreign key and its target do.

use std::collections::HashMap;
use std::ops::Bound;
use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::JoinType;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, LikeExpr, Literal, NotExpr};
use datafusion::physical_expr::{ScalarFunctionExpr, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateOutputMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::CrossJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::{StatisticsArgs, StatisticsContext};
use parking_lot::Mutex;
use understudy_functions::{LIKE_FUNCTIONS, quick_form};
use understudy_operators::parameters::position_of;
use understudy_operators::{
    DistinctBits, Exchange, Expression, GatewayBroadcast, Gather, Indexing, MaterializedScan,
    Operation, Plan, RuntimeFilter, Scan, nodes_of,
};
use understudy_rows::{ColumnId, Filter, TableId, TableShape, Test, Value};

use super::dimensions::Room;
use super::few_values::most_values;
use super::lineage::{Join, column_of, columns_in, origin};
use super::statistics::{ColumnSize, TableSize, magnitude};
use super::time_ranges;

/// A stored table that could not be sampled is taken to be large, which is the cheaper mistake.
const UNSAMPLED_ROWS: f64 = 1e7;
const OTHER_TABLE_ROWS: f64 = 1e3;
pub(super) const OPAQUE_CONDITION_PASSES: f64 = 0.3;
/// Sorting a row into an index, or looking one up there, costs as much as testing this many pairs.
pub(super) const PAIRS_PER_LOOKUP: f64 = 16.0;
const HASHED_ROW_BYTES: f64 = 64.0;
/// About how many of the 64 bits of a word are set, in the bitmaps of a distinct count.
const VALUES_IN_A_WORD: f64 = 4.0;
const PATTERN_PASSES: f64 = 0.1;

pub struct Estimator {
    tables: HashMap<TableId, Arc<TableSize>>,
    pub workers: usize,
    /// Present if the plan may count on dimension tables being kept.
    pub(super) room: Option<Room>,
    /// Nodes that have already been run, and the rows that they really gave.
    observed: Mutex<Vec<(Plan, f64)>>,
    /// The query's materializations so far, in order.
    materialized: Mutex<Vec<Estimate>>,
}

#[derive(Clone, Debug)]
pub(super) struct Estimate {
    pub rows: f64,
    pub domains: Vec<Domain>,
}

/// The values from which a column's are drawn. Conditions on other columns do not shrink it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Domain {
    pub distinct: f64,
    /// The rows of the table that the column came from, which bound the combinations of several of
    /// its columns.
    pub table_rows: f64,
    /// A tighter limit than `distinct`, if the column is computed. It is not used for joins, whose
    /// other side may have many more values.
    pub most: f64,
}

impl Estimate {
    /// How many different combinations of values these expressions can take.
    pub fn combinations<'e>(&self, expressions: impl IntoIterator<Item = &'e Expression>) -> f64 {
        let mut columns: Vec<_> = expressions.into_iter().flat_map(columns_in).collect();
        columns.sort_unstable();
        columns.dedup();
        let mut by_table = HashMap::new();
        for Domain { distinct, table_rows, .. } in
            columns.into_iter().map(|column| self.domains[column])
        {
            let product = by_table.entry(table_rows.to_bits()).or_insert(1.0);
            *product = f64::min(*product * distinct, table_rows);
        }
        by_table.values().product::<f64>().max(1.0)
    }

    /// How many groups these keys can make.
    pub fn groups(&self, keys: &[Expression]) -> f64 {
        let each = keys.iter().map(|key| self.most_values(key));
        self.combinations(keys).min(each.product()).max(1.0)
    }

    fn most_values(&self, expression: &Expression) -> f64 {
        let of_column =
            |column: usize| self.domains[column].distinct.min(self.domains[column].most);
        most_values(expression, &of_column)
    }

    /// What it costs to hold these rows in a hash table, as if it were bytes. Each row is a miss of
    /// the cache.
    pub fn hashing_cost(&self, schema: &Schema) -> f64 {
        self.bytes(schema) + self.rows * HASHED_ROW_BYTES
    }

    pub fn bytes(&self, schema: &Schema) -> f64 {
        let widths =
            schema.fields().iter().map(|field| field.data_type().primitive_width().unwrap_or(32));
        self.rows * widths.sum::<usize>().max(1) as f64
    }
}

/// The rows of an inner join on these pairs of keys.
pub(super) fn matches(left: &Estimate, right: &Estimate, on: &[(Expression, Expression)]) -> f64 {
    // Each side's count is an upper bound on the one domain, so the smaller is the better.
    let keys = f64::min(
        left.combinations(on.iter().map(|(key, _)| key)),
        right.combinations(on.iter().map(|(_, key)| key)),
    );
    (left.rows * right.rows / keys).max(1.0)
}

impl Estimator {
    pub fn new(tables: HashMap<TableId, Arc<TableSize>>, workers: usize) -> Estimator {
        let (observed, materialized) = Default::default();
        Estimator { tables, workers, room: None, observed, materialized }
    }

    pub(super) fn size(&self, table: TableId) -> Option<&TableSize> {
        self.tables.get(&table).map(Arc::as_ref)
    }

    pub(super) fn table_rows(&self, table: TableId) -> f64 {
        self.tables.get(&table).map_or(UNSAMPLED_ROWS, |size| size.rows)
    }

    /// About how many values a column has.
    pub(super) fn distinct(&self, table: TableId, column: ColumnId) -> f64 {
        let size = self.tables.get(&table).and_then(|size| size.columns.get(&column));
        size.map_or(self.table_rows(table), |it| it.distinct)
    }

    pub(super) fn observe(&self, plan: &Plan, rows: f64) {
        self.observed.lock().push((plan.clone(), rows.max(1.0)));
    }

    /// Notes the rows that a plan gave when it was materialized, if it was run, and gives the
    /// materialization its number.
    pub(super) fn note_materialized(&self, plan: &Plan, rows: Option<usize>) -> usize {
        let estimate = self.of(plan);
        let mut materialized = self.materialized.lock();
        materialized.push(Estimate {
            rows: rows.map_or(estimate.rows, |rows| rows.max(1) as f64),
            ..estimate
        });
        materialized.len()
    }

    pub(super) fn of(&self, plan: &Plan) -> Estimate {
        let estimate = self.predict(plan);
        let observed = self
            .observed
            .lock()
            .iter()
            .rfind(|(run, _)| Arc::ptr_eq(run, plan))
            .map(|(_, rows)| *rows);
        Estimate { rows: observed.unwrap_or(estimate.rows), ..estimate }
    }

    /// About how many rows any node gives, even one of a plan that has been cut into fragments.
    pub fn rows_of(&self, plan: &Plan) -> f64 {
        self.of(plan).rows
    }

    /// About how many rows all the scans of a plan give.
    pub(super) fn rows_scanned(&self, plan: &Plan) -> f64 {
        nodes_of(plan).filter(|node| Scan::of(node).is_some()).map(|scan| self.of(scan).rows).sum()
    }

    /// About how many rows the tables that a plan scans have, whatever its conditions.
    pub(super) fn rows_stored(&self, plan: &Plan) -> f64 {
        nodes_of(plan).filter_map(Scan::of).map(|scan| self.table_rows(scan.table.id)).sum()
    }

    /// The values, perhaps null, that very many rows have in this column, each with its share.
    pub(super) fn popular(&self, plan: &Plan, column: usize) -> &[(ArrayRef, f64)] {
        if let Some((input, column)) = origin(plan, column) {
            let is_grouped = plan.is::<AggregateExec>() || DistinctBits::of(plan).is_some();
            return if is_grouped { &[] } else { self.popular(plan.children()[input], column) };
        }
        let size = Scan::of(plan).and_then(|Scan { table, projection, .. }| {
            self.tables.get(&table.id)?.columns.get(&table.columns[projection[column]].id)
        });
        size.map_or(&[], |size| &size.popular)
    }

    fn predict(&self, plan: &Plan) -> Estimate {
        let beyond_edge = (Gather::of(plan).map(|it| &it.fragment.plan))
            .or(Exchange::of(plan).map(|it| &it.fragment.plan))
            .or(GatewayBroadcast::of(plan).and_then(|it| it.source.as_ref()));
        if let Some(source) = beyond_edge {
            return self.of(source);
        }
        if let Some(scan) = Scan::of(plan) {
            return self.scan(scan);
        }
        if let Some(scan) = MaterializedScan::of(plan) {
            let Estimate { rows, domains } = &self.materialized.lock()[scan.number - 1];
            return Estimate {
                rows: *rows,
                domains: scan.columns.iter().map(|&column| domains[column]).collect(),
            };
        }
        let inputs: Vec<_> = plan.children().into_iter().map(|input| self.of(input)).collect();
        let rows = self
            .rows(plan, &inputs)
            .min(plan.fetch().map_or(f64::MAX, |fetch| fetch as f64))
            .max(1.0);
        let domain =
            |column: usize| match (origin(plan, column), plan.downcast_ref::<ProjectionExec>()) {
                (Some((input, column)), _) => inputs[input].domains[column],
                (None, Some(projection)) if !is_volatile(&projection.expr()[column].expr) => {
                    Domain {
                        distinct: inputs[0].combinations([&projection.expr()[column].expr]),
                        table_rows: rows,
                        most: inputs[0].most_values(&projection.expr()[column].expr),
                    }
                }
                (None, _) => {
                    let keys = plan.downcast_ref().map(|it: &AggregateExec| it.group_expr().expr());
                    let key = keys.and_then(|keys| keys.get(column));
                    let most = key.map_or(rows, |(key, _)| inputs[0].most_values(key));
                    Domain { distinct: rows, table_rows: rows, most }
                }
            };
        let mut domains: Vec<_> = (0..plan.schema().fields().len()).map(domain).collect();
        for key_filter in
            RuntimeFilter::of(plan).into_iter().flat_map(|runtime_filter| &runtime_filter.0)
        {
            domains[key_filter.column].distinct =
                (domains[key_filter.column].distinct * key_filter.share).max(1.0);
        }
        Estimate { rows, domains }
    }

    fn rows(&self, plan: &Plan, inputs: &[Estimate]) -> f64 {
        if let (Some(join), [left, right]) = (Join::of(plan), inputs) {
            let opaque = join.on.is_empty() && !plan.is::<CrossJoinExec>();
            let pairs =
                matches(left, right, join.on) * if opaque { OPAQUE_CONDITION_PASSES } else { 1.0 };
            let kept = |side: usize| if join.preserves(side) { inputs[side].rows } else { 0.0 };
            match join.kind {
                JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => {
                    pairs.max(kept(0) + kept(1))
                }
                JoinType::LeftSemi | JoinType::RightSemi => pairs.min(kept(0) + kept(1)),
                _ => kept(0) + kept(1),
            }
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            let conditions = split_conjunction(filter.predicate()).into_iter();
            let conditions = conditions.filter(|it| !is_range_of_scan(it, filter.input()));
            inputs[0].rows
                * conditions.map(|condition| passes(condition, &inputs[0])).product::<f64>()
        } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
            let groups = inputs[0].groups(&aggregate.group_expr().input_exprs());
            let partial = aggregate.mode().output_mode() == AggregateOutputMode::Partial;
            inputs[0].rows.min(groups * if partial { self.workers as f64 } else { 1.0 })
        } else if let Some(&DistinctBits { keys }) = DistinctBits::of(plan) {
            let column = |column| column_of(plan.children()[0], column);
            let words = |argument| {
                let columns = Vec::from_iter((0..keys).chain([argument]).map(column));
                inputs[0].rows.min(inputs[0].groups(&columns) * self.workers as f64)
            };
            (keys..inputs[0].domains.len()).map(words).sum::<f64>() / VALUES_IN_A_WORD
        } else if let Some(nearest) = Indexing::of(plan).and_then(|it| it.nearest)
            && let Some(join) = Join::of(plan.children()[0])
        {
            inputs[0].rows.min(self.of(join.sides[1]).rows * f64::from(nearest.count))
        } else if let Some(RuntimeFilter(key_filters)) = RuntimeFilter::of(plan) {
            inputs[0].rows * key_filters.iter().map(|key_filter| key_filter.share).product::<f64>()
        } else if inputs.is_empty() {
            let statistics =
                StatisticsContext::new().compute(plan.as_ref(), &StatisticsArgs::new());
            let rows =
                statistics.ok().and_then(|statistics| statistics.num_rows.get_value().copied());
            rows.map_or(OTHER_TABLE_ROWS, |rows| rows as f64)
        } else {
            inputs.iter().map(|input| input.rows).sum()
        }
    }

    /// About how many of the table's rows pass the filter.
    pub(super) fn rows_passing(&self, table: &TableShape, filter: &Filter) -> f64 {
        self.rows_passing_on(table, filter, |_| true)
    }

    /// About how many rows a scan must look at. Only those conditions spare it any that choose its
    /// slices, or that test the first of the columns by which segments are sorted.
    pub fn rows_to_examine(&self, table: &TableShape, filter: &Filter) -> f64 {
        let id = |&position: &usize| table.columns[position].id;
        let tests = |id| filter.conditions.iter().filter(move |it| it.column == id);
        let is_listed = |id| tests(id).any(|it| matches!(it.test, Test::OneOf(_)));
        let sorted = table.order.iter().chain(&table.key).map(id);
        let sorted = sorted.take_while(|&id| tests(id).next().is_some());
        let placing = table.distribution.iter().map(id);
        let chooses_slices = placing.clone().all(is_listed);
        let mut sparing = Vec::from_iter(sorted);
        sparing.extend(placing.filter(|_| chooses_slices));
        self.rows_passing_on(table, filter, |id| sparing.contains(&id))
    }

    /// About how many rows pass the conditions on the columns that are `counted`.
    fn rows_passing_on(
        &self,
        table: &TableShape,
        filter: &Filter,
        counted: impl Fn(ColumnId) -> bool,
    ) -> f64 {
        let size = self.tables.get(&table.id);
        let table_rows = self.table_rows(table.id).max(1.0);
        let unknown = ColumnSize { distinct: table_rows, ..ColumnSize::default() };
        let column = |id| size.and_then(|size| size.columns.get(&id)).unwrap_or(&unknown);
        let conditions = filter.conditions.iter().filter(|it| counted(it.column));
        let shares = conditions.map(|it| share_of_rows(&it.test, column(it.column)));
        table_rows * shares.product::<f64>()
    }

    fn scan(&self, scan: &Scan) -> Estimate {
        let size = self.tables.get(&scan.table.id);
        let table_rows = size.map_or(UNSAMPLED_ROWS, |size| size.rows).max(1.0);
        let unknown = ColumnSize { distinct: table_rows, ..ColumnSize::default() };
        let column = |id| size.and_then(|size| size.columns.get(&id)).unwrap_or(&unknown);
        let passing = |id| {
            let tests = scan.filter.conditions.iter().filter(|condition| condition.column == id);
            tests.map(|condition| share(&condition.test, column(id))).product::<f64>()
        };
        let left_by_view = scan.view.as_ref().map_or(1.0, |(_, share)| *share);
        let rows = self.rows_passing(&scan.table, &scan.filter) * left_by_view;
        let domain = |&position: &usize| {
            let id = scan.table.columns[position].id;
            let distinct = (column(id).distinct * passing(id)).max(1.0);
            Domain { distinct, table_rows, most: f64::INFINITY }
        };
        Estimate { rows: rows.max(1.0), domains: scan.projection.iter().map(domain).collect() }
    }
}

/// The share of a table's rows that pass a test.
fn share_of_rows(test: &Test, column: &ColumnSize) -> f64 {
    let known: f64 = column.outsized.iter().map(|(_, share)| share).sum();
    let passing = column.outsized.iter().filter(|(value, _)| test.passes(value));
    passing.map(|(_, share)| share).sum::<f64>() + (1.0 - known).max(0.0) * share(test, column)
}

/// The share of a column's values that pass a test.
fn share(test: &Test, column: &ColumnSize) -> f64 {
    let end = |bound: &Bound<Value>, open: f64| match bound {
        Bound::Included(value) | Bound::Excluded(value) => magnitude(value),
        Bound::Unbounded => Some(open),
    };
    let share = match (test, column.range) {
        // People ask about the best seller, so plan as if the value were the most common one.
        (Test::OneOf(values), _) => (values.len() as f64 / column.distinct).max(column.commonest),
        (Test::Between(low, high), Some((least, greatest))) => {
            match (end(low, least), end(high, greatest)) {
                (Some(low), Some(high)) => {
                    let covered = (high.min(greatest) - low.max(least)).max(0.0);
                    covered / (greatest - least).max(f64::MIN_POSITIVE) + 1.0 / column.distinct
                }
                _ => OPAQUE_CONDITION_PASSES,
            }
        }
        (Test::Between(..), None) => OPAQUE_CONDITION_PASSES,
    };
    share.min(1.0)
}

fn is_constant(expression: &Expression) -> bool {
    expression.is::<Literal>() || position_of(expression).is_some()
}

/// Whether the condition is on a function of a time, and the scan beneath it has already dropped
/// nearly all the rows that fail it.
fn is_range_of_scan(condition: &Expression, input: &Plan) -> bool {
    let condition = quick_form(condition);
    let (Some(comparison), Some(scan)) = (condition.downcast_ref::<BinaryExpr>(), Scan::of(input))
    else {
        return false;
    };
    let is_undone = |side: &Expression| {
        let call = side.downcast_ref::<ScalarFunctionExpr>();
        call.is_some_and(|call| time_ranges::is_undone(call.name()))
    };
    let has_range = |column: usize| {
        let id = scan.table.columns[scan.projection[column]].id;
        scan.filter.conditions.iter().any(|it| it.column == id)
    };
    is_undone(comparison.left())
        && is_constant(comparison.right())
        && columns_in(comparison.left()).into_iter().all(has_range)
}

fn passes(condition: &Expression, input: &Estimate) -> f64 {
    let condition = quick_form(condition);
    if let Some(negation) = condition.downcast_ref::<NotExpr>() {
        return (1.0 - passes(negation.arg(), input)).max(OPAQUE_CONDITION_PASSES);
    } else if let Some(like) = condition.downcast_ref::<LikeExpr>() {
        return if like.negated() { 1.0 - PATTERN_PASSES } else { PATTERN_PASSES };
    } else if condition
        .downcast_ref::<ScalarFunctionExpr>()
        .is_some_and(|call| LIKE_FUNCTIONS.contains(&call.name()))
    {
        return PATTERN_PASSES;
    }
    match condition.downcast_ref::<BinaryExpr>() {
        Some(binary) if *binary.op() == Operator::And => {
            passes(binary.left(), input) * passes(binary.right(), input)
        }
        Some(binary) if *binary.op() == Operator::Or => {
            1.0 - (1.0 - passes(binary.left(), input)) * (1.0 - passes(binary.right(), input))
        }
        Some(binary) if *binary.op() == Operator::NotEq => 1.0,
        // A function of a column may have far fewer values than the column.
        Some(binary) if *binary.op() == Operator::Eq && is_constant(binary.right()) => {
            (1.0 / input.combinations([binary.left()])).max(0.05)
        }
        _ => OPAQUE_CONDITION_PASSES,
    }
}
