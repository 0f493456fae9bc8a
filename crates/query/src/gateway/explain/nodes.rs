//! What each kind of node is called in `EXPLAIN`, and what its columns are called above it.
//!
//! The names in a plan's schemas are the binder's and the optimizer's, and mean little to a user.
//! So a column is named after the stored column, or the expression, that it came from.

use datafusion::common::JoinType;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{WindowExpr, displayable};
use understudy_dispatch::{Destination, Skew};
use understudy_operators::{
    CollectKeys, DistinctBits, Exchange, Gather, MaterializedScan, Operation, Plan,
    RowPartitioning, RuntimeFilter, Scan,
};
use understudy_planner::{Join, origin};

use super::expressions::{list, of_stored_row, ordering, text};

/// A computed column whose expression is longer than this goes by its alias.
const MAX_NAME_BYTES: usize = 60;

/// What to call each column of a node.
pub(super) type Names = Vec<String>;

/// One node in words.
pub(super) struct Described {
    /// Empty for a node that only chooses and renames columns, which is not shown.
    pub kind: String,
    pub detail: String,
    pub columns: Names,
}

/// `inputs` name the columns of the node's inputs. With `qualifies`, a stored column is given with
/// its table's name.
pub(super) fn describe(node: &Plan, inputs: &[Names], qualifies: bool) -> Described {
    let input = inputs.first().map_or(&[][..], Vec::as_slice);
    let mut columns = inherited_names(node, inputs);
    let (kind, detail) = if let Some(scan) = Scan::of(node) {
        if let Some((table, _)) = scan.names.as_ref().filter(|_| qualifies) {
            columns.iter_mut().for_each(|column| *column = format!("{table}.{column}"));
        }
        ("Scan".to_owned(), scan.to_string().split_off("Scan ".len()))
    } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        let mut computed = Vec::new();
        for (name, item) in columns.iter_mut().zip(projection.expr()) {
            // The columns of a materialization are only numbered.
            if item.expr.is::<Column>() && MaterializedScan::of(projection.input()).is_some() {
                *name = without_number(&item.alias);
                continue;
            }
            let text = text(&item.expr, input);
            let is_new = !item.expr.is::<Column>() && !input.contains(&text);
            if is_new && text.len() > MAX_NAME_BYTES {
                computed.push(format!("{text} AS {name}"));
            } else {
                computed.extend(is_new.then(|| text.clone()));
                *name = text;
            }
        }
        (if computed.is_empty() { "" } else { "Compute" }.to_owned(), computed.join(", "))
    } else if let Some(filter) = node.downcast_ref::<FilterExec>() {
        ("Filter".to_owned(), text(filter.predicate(), input))
    } else if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
        aggregation(aggregate, input, &mut columns)
    } else if let (Some(join), [left, right]) = (Join::of(node), inputs) {
        joining(node, &join, [left, right])
    } else if let Some(sort) = node.downcast_ref::<SortExec>() {
        let kept = sort.fetch().map_or(String::new(), |rows| format!(", keeping {rows}"));
        ("Sort".to_owned(), format!("by {}{kept}", ordering(sort.expr(), input)))
    } else if let Some(limit) = node.downcast_ref::<GlobalLimitExec>() {
        let rows = limit.fetch().map_or("all".to_owned(), |rows| rows.to_string());
        let skipped = Some(limit.skip()).filter(|&rows| rows > 0);
        (
            "Limit".to_owned(),
            skipped.map_or(rows.clone(), |skipped| format!("{rows} after {skipped}")),
        )
    } else if let Some(limit) = node.downcast_ref::<LocalLimitExec>() {
        ("Limit".to_owned(), format!("{} in each task", limit.fetch()))
    } else if let Some(windows) = windows_of(node) {
        let calls = Vec::from_iter(windows.iter().map(|it| window(&**it, input)));
        columns
            .splice(input.len().min(columns.len()).., calls.iter().map(|(name, _)| name.clone()));
        let whole = calls.into_iter().map(|(name, over)| format!("{name} OVER ({over})"));
        ("Window".to_owned(), Vec::from_iter(whole).join(", "))
    } else if let Some(Gather { order, .. }) = Gather::of(node) {
        let merging = order.as_ref().map(|it| format!("in order of {}", ordering(it, input)));
        ("Gather".to_owned(), merging.unwrap_or_default())
    } else if let Some(exchange) = Exchange::of(node) {
        match &exchange.partitioning {
            RowPartitioning::Broadcast => ("Broadcast".to_owned(), String::new()),
            RowPartitioning::Shuffle(keys, _) => {
                ("Shuffle".to_owned(), format!("by {}{}", list(keys, input), skew(&exchange.skew)))
            }
        }
    } else if let Some(RuntimeFilter(filters)) = RuntimeFilter::of(node) {
        let tested = Vec::from_iter(filters.iter().map(|it| input[it.column].as_str()));
        ("Runtime filter".to_owned(), format!("on {}", tested.join(", ")))
    } else if let Some(CollectKeys(sets)) = CollectKeys::of(node) {
        let collected = Vec::from_iter(sets.iter().map(|(_, column)| input[*column].as_str()));
        ("Collect".to_owned(), format!("{} for a runtime filter", collected.join(", ")))
    } else if let Some(&DistinctBits { keys }) = DistinctBits::of(node) {
        columns.truncate(keys);
        columns.extend(node.schema().fields()[keys..].iter().map(|it| it.name().clone()));
        let by =
            if keys == 0 { String::new() } else { format!(" by {}", input[..keys].join(", ")) };
        ("Bitmaps".to_owned(), format!("of {}{by}", input[keys..].join(", ")))
    } else {
        (other(node), String::new())
    };
    Described { kind, detail, columns }
}

/// A column that passes through the node keeps its name.
fn inherited_names(node: &Plan, inputs: &[Names]) -> Names {
    let schema = node.schema();
    let name = |column: usize| {
        let own = schema.field(column).name();
        let passed = match (origin(node, column), inputs) {
            (Some((input, column)), _) => inputs.get(input).and_then(|names| names.get(column)),
            (None, [only]) if Join::of(node).is_none() && !node.is::<ProjectionExec>() => {
                only.get(column)
            }
            (None, _) => None,
        };
        passed.cloned().unwrap_or_else(|| without_number(own))
    };
    (0..schema.fields().len()).map(name).collect()
}

/// The binder numbers its names to keep them apart.
fn without_number(name: &str) -> String {
    name.split('#').next().unwrap_or(name).to_owned()
}

/// Each column of a partial aggregate's state is named for its call, so that the aggregate that
/// merges it can tell what that was.
fn aggregation(
    aggregate: &AggregateExec,
    input: &[String],
    columns: &mut Names,
) -> (String, String) {
    use AggregateMode::*;
    let (mode, groups) = (*aggregate.mode(), aggregate.group_expr());
    let widths = aggregate.aggr_expr().iter().map(|it| it.state_fields().map_or(1, |it| it.len()));
    let widths = Vec::from_iter(widths);
    let mut state = input.len().saturating_sub(widths.iter().sum());
    let mut calls = Vec::new();
    for ((call, filter), width) in
        aggregate.aggr_expr().iter().zip(aggregate.filter_expr()).zip(&widths)
    {
        calls.push(if matches!(mode, Final | FinalPartitioned | PartialReduce) {
            input.get(state).cloned().unwrap_or_default()
        } else {
            let distinct = if call.is_distinct() { "DISTINCT " } else { "" };
            let filter = filter.iter().map(|it| format!(" FILTER (WHERE {})", text(it, input)));
            let (name, arguments) = (call.fun().name(), list(&call.expressions(), input));
            let is_weighted =
                call.expressions().iter().any(|it| of_stored_row(it, input).is_some());
            let name =
                if is_weighted && (name, &*arguments) == ("sum", "1") { "count" } else { name };
            format!("{name}({distinct}{arguments}){}", String::from_iter(filter))
                .replace("count(1)", "count(*)")
                .replace("count_texts(", "count(")
        });
        state += width;
    }
    let gives_states = matches!(mode, Partial | PartialReduce);
    let copies = |(call, width): (&String, &usize)| {
        vec![call.clone(); if gives_states { *width } else { 1 }]
    };
    let results = Vec::from_iter(calls.iter().zip(&widths).flat_map(copies));
    columns.splice(columns.len().saturating_sub(results.len()).., results);
    let mut keys = Vec::new();
    for (name, (key, alias)) in columns.iter_mut().zip(groups.expr()) {
        *name = text(key, input);
        keys.extend((!alias.starts_with("__")).then(|| name.clone()));
    }
    let sets = if groups.is_single() { "" } else { "grouping sets of " };
    let by = (!keys.is_empty()).then(|| format!("by {sets}{}", keys.join(", ")));
    let detail =
        Vec::from_iter((!calls.is_empty()).then(|| calls.join(", ")).into_iter().chain(by));
    let kind = match mode {
        Partial => "Partial Aggregate",
        PartialReduce => "Merge Aggregate",
        Final | FinalPartitioned => "Final Aggregate",
        _ => "Aggregate",
    };
    (kind.to_owned(), detail.join(" "))
}

fn skew(skew: &Skew) -> String {
    let nulls = if skew.nulls_go == Destination::Anywhere { ", spreading nulls" } else { "" };
    let popular = match skew.popular_go {
        _ if skew.popular.is_empty() => "",
        Destination::Everywhere => ", broadcasting popular keys",
        _ => ", spreading popular keys",
    };
    format!("{nulls}{popular}")
}

/// The first input is the one that is hashed or kept, and the other streams past it.
fn joining(node: &Plan, join: &Join, sides: [&Names; 2]) -> (String, String) {
    let (method, filter) = match node.downcast_ref::<HashJoinExec>() {
        Some(hash) => ("Hash", hash.filter()),
        None => {
            ("Nested Loop", node.downcast_ref::<NestedLoopJoinExec>().and_then(|it| it.filter()))
        }
    };
    let kind = match join.kind {
        JoinType::Inner => "",
        JoinType::Left => "Left ",
        JoinType::Right => "Right ",
        JoinType::Full => "Full ",
        JoinType::LeftSemi => "Left Semi ",
        JoinType::RightSemi => "Right Semi ",
        JoinType::LeftAnti => "Left Anti ",
        JoinType::RightAnti => "Right Anti ",
        JoinType::LeftMark => "Left Mark ",
        JoinType::RightMark => "Right Mark ",
    };
    let other_condition = |filter: &JoinFilter| {
        let name = |it: &datafusion::physical_plan::joins::utils::ColumnIndex| {
            let side = usize::from(it.side == datafusion::common::JoinSide::Right);
            sides[side].get(it.index).cloned().unwrap_or_default()
        };
        text(filter.expression(), &Vec::from_iter(filter.column_indices().iter().map(name)))
    };
    let equalities =
        join.on.iter().map(|(l, r)| format!("{} = {}", text(l, sides[0]), text(r, sides[1])));
    let conditions = Vec::from_iter(equalities.chain(filter.map(other_condition)));
    let on = if conditions.is_empty() {
        String::new()
    } else {
        format!("on {}", conditions.join(" AND "))
    };
    (format!("{method} {kind}Join"), on)
}

fn windows_of(node: &Plan) -> Option<&[std::sync::Arc<dyn WindowExpr>]> {
    (node.downcast_ref::<WindowAggExec>().map(WindowAggExec::window_expr))
        .or_else(|| node.downcast_ref::<BoundedWindowAggExec>().map(|it| it.window_expr()))
}

/// The call, and what goes in its `OVER`.
fn window(window: &dyn WindowExpr, input: &[String]) -> (String, String) {
    use datafusion::physical_expr::window::*;
    let any = window.as_any();
    let standard = any.downcast_ref::<StandardWindowExpr>().and_then(|it| {
        let function = it.get_standard_func_expr().as_any();
        function.downcast_ref::<datafusion::physical_plan::windows::WindowUDFExpr>()
    });
    let name = (standard.map(|it| it.fun().name()))
        .or(any
            .downcast_ref::<PlainAggregateWindowExpr>()
            .map(|it| it.get_aggregate_expr().fun().name()))
        .or(any
            .downcast_ref::<SlidingAggregateWindowExpr>()
            .map(|it| it.get_aggregate_expr().fun().name()))
        .unwrap_or("window");
    let (partition, order) =
        (list(window.partition_by(), input), ordering(window.order_by(), input));
    let clauses = [("PARTITION BY", partition), ("ORDER BY", order)].into_iter();
    let clauses =
        clauses.filter(|(_, keys)| !keys.is_empty()).map(|(words, keys)| format!("{words} {keys}"));
    (format!("{name}({})", list(&window.expressions(), input)), Vec::from_iter(clauses).join(" "))
}

/// Our own nodes describe themselves. Of DataFusion's others, the name is enough.
fn other(node: &Plan) -> String {
    match node.name() {
        "PlaceholderRowExec" => "One row".to_owned(),
        "EmptyExec" => "No rows".to_owned(),
        "DataSourceExec" => "Values".to_owned(),
        "RecursiveQueryExec" => "Recursive Union".to_owned(),
        name if let Some(name) = name.strip_suffix("Exec") => name.to_owned(),
        _ => displayable(node.as_ref()).one_line().to_string().trim_end().to_owned(),
    }
}
