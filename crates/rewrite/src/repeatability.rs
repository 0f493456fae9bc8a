//! Whether a plan gives the same rows each time that it is run at one snapshot.
//!
//! Workers answer in any order, so many plans do not: a `LIMIT` may keep other rows, `row_number`
//! may break ties the other way, `array_agg` may gather in another order, and a sum of floats may
//! round differently. Only a *repeatable* plan may be computed twice in place of being
//! [materialized](crate::materialization).
//!
//! The analysis is a whitelist: a node, aggregate or window function that is not named here is not
//! repeatable. It goes column by column, since `SELECT k, array_agg(v) .. GROUP BY k` does have the
//! same `k`s every time. Rows are compared as a multiset, and their values bit for bit.

use std::collections::BTreeSet;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, TableScan, TableType, Window, WindowFrameUnits,
    WindowFunctionDefinition,
};
use understudy_functions::{CHECKED_SUM, Effects, ORDER_STATISTICS, ROW_TAG};

use crate::Barrier;

/// A function that is marked volatile only to keep the optimizer from taking it for a constant.
pub const VARYING: &str = "varying";

/// Aggregates whose result does not depend on the order of their input, unless that holds floats.
const COMMUTATIVE_AGGREGATES: [&str; 14] = [
    "sum",
    CHECKED_SUM,
    "min",
    "max",
    "bool_and",
    "bool_or",
    "bit_and",
    "bit_or",
    "bit_xor",
    "grouping",
    "exact_sum",
    "frame_bit_and",
    "frame_bit_or",
    "frame_bit_xor",
];

/// Window functions that give every row of a tie the same result.
pub const RANKINGS: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

/// Columns of a plan, by position.
pub type Positions = BTreeSet<usize>;

/// Whether every run of `plan` at one snapshot gives the same rows, in whatever order.
pub fn is_repeatable(plan: &LogicalPlan) -> bool {
    // The rows of two runs must not be mixed, since each run has its own tags.
    let is_tag = |part: &Expr| matches!(part, Expr::ScalarFunction(it) if it.name() == ROW_TAG);
    let find = |expr: &Expr| match expr.exists(|part| Ok(is_tag(part)))? {
        true => Ok(TreeNodeRecursion::Stop),
        false => Ok(TreeNodeRecursion::Continue),
    };
    is_repeatable_but_for_tags(plan)
        && matches!(plan.apply(|it| it.apply_expressions(find)), Ok(TreeNodeRecursion::Continue))
}

/// Whether two copies of `plan` that are read apart give the same rows.
pub fn is_repeatable_but_for_tags(plan: &LogicalPlan) -> bool {
    repeats(plan, &all_columns(plan))
}

#[recursive::recursive]
fn repeats(plan: &LogicalPlan, wanted: &Positions) -> bool {
    requirements(plan, wanted).is_some_and(|needs| {
        plan.inputs().into_iter().zip(&needs).all(|(input, needs)| repeats(input, needs))
    })
}

/// Whether an expression has one value for each row, however often it is computed.
pub fn is_repeatable_expression(expr: &Expr) -> bool {
    !Effects::of(expr).is_volatile
}

fn all_columns(plan: &LogicalPlan) -> Positions {
    (0..plan.schema().fields().len()).collect()
}

/// The columns of `schema` that `exprs` use.
pub fn used_columns<'e>(schema: &DFSchema, exprs: impl IntoIterator<Item = &'e Expr>) -> Positions {
    let columns = exprs.into_iter().flat_map(Expr::column_refs);
    columns.filter_map(|column| schema.maybe_index_of_column(column)).collect()
}

/// For each of a node's inputs, the columns that must be repeatable for the node's `wanted` columns
/// to be. `None` if they may not be, even so.
pub fn requirements(node: &LogicalPlan, wanted: &Positions) -> Option<Vec<Positions>> {
    let passed_on =
        || wanted.iter().map(|&at| Expr::Column(Column::from(node.schema().qualified_field(at))));
    let exprs: Vec<Expr> = match node {
        LogicalPlan::TableScan(scan) if has_fixed_rows(scan) => node.expressions(),
        LogicalPlan::EmptyRelation(_) | LogicalPlan::Values(_) => node.expressions(),
        LogicalPlan::Projection(projection) => {
            wanted.iter().map(|&at| projection.expr[at].clone()).collect()
        }
        LogicalPlan::Filter(_) | LogicalPlan::Join(_) => {
            passed_on().chain(node.expressions()).collect()
        }
        // The keys count because whoever reads sorted rows may rely on their order.
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
            passed_on().chain(node.expressions()).collect()
        }
        // It may keep other rows each time, but always as many.
        LogicalPlan::Limit(_) if wanted.is_empty() => node.expressions(),
        LogicalPlan::Aggregate(aggregate) => aggregated(aggregate, wanted)?,
        LogicalPlan::Window(window) => windowed(window, wanted)?,
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            return Some(vec![wanted.clone(); node.inputs().len()]);
        }
        LogicalPlan::Extension(_) if Barrier::of(node).is_some() => {
            return Some(vec![wanted.clone()]);
        }
        LogicalPlan::Unnest(unnest) if unnest.struct_type_columns.is_empty() => {
            let arrays = unnest.list_type_columns.iter().map(|(at, _)| *at);
            return Some(vec![
                wanted.iter().map(|&at| unnest.dependency_indices[at]).chain(arrays).collect(),
            ]);
        }
        LogicalPlan::RecursiveQuery(_) => return Some(vec![all_columns(node); 2]),
        _ => return None,
    };
    let of_input = |input: &LogicalPlan| used_columns(input.schema(), &exprs);
    exprs
        .iter()
        .all(is_repeatable_expression)
        .then(|| node.inputs().into_iter().map(of_input).collect())
}

/// Stored tables and series are base tables, and a recursive query's last round is a temporary one.
/// System views may show the present moment.
fn has_fixed_rows(scan: &TableScan) -> bool {
    scan.fetch.is_none()
        && matches!(scan.source.table_type(), TableType::Base | TableType::Temporary)
}

/// The keys, and those aggregates that are wanted.
fn aggregated(aggregate: &Aggregate, wanted: &Positions) -> Option<Vec<Expr>> {
    let input = aggregate.input.schema();
    let first = aggregate.schema.fields().len() - aggregate.aggr_expr.len();
    // Either of a float's two zeros may stand for their group.
    if wanted.range(..first).any(|&at| aggregate.schema.field(at).data_type().is_floating()) {
        return None;
    }
    let calls =
        wanted.range(first..).map(|at| match aggregate.aggr_expr[at - first].clone().unalias() {
            Expr::AggregateFunction(call)
                if ignores_order(call.func.name(), &call.params.args, input) =>
            {
                Some(Expr::AggregateFunction(call))
            }
            _ => None,
        });
    aggregate.group_expr.iter().cloned().map(Some).chain(calls).collect()
}

/// The wanted columns of the input, and those calls that are wanted.
fn windowed(window: &Window, wanted: &Positions) -> Option<Vec<Expr>> {
    let input = window.input.schema();
    let column = |&at: &usize| {
        let Some(nth) = at.checked_sub(input.fields().len()) else {
            return Some(Expr::Column(Column::from(input.qualified_field(at))));
        };
        let Expr::WindowFunction(call) = window.window_expr[nth].clone().unalias() else {
            return None;
        };
        let frame = &call.params.window_frame;
        let keeps_ties_together = frame.units != WindowFrameUnits::Rows
            || (frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded());
        let repeats = match &call.fun {
            WindowFunctionDefinition::WindowUDF(function) => RANKINGS.contains(&function.name()),
            WindowFunctionDefinition::AggregateUDF(function) => {
                keeps_ties_together && ignores_order(function.name(), &call.params.args, input)
            }
        };
        repeats.then_some(Expr::WindowFunction(call))
    };
    wanted.iter().map(column).collect()
}

fn ignores_order(aggregate: &str, arguments: &[Expr], input: &DFSchema) -> bool {
    let is_exact = |argument: &Expr| argument.get_type(input).is_ok_and(|held| !held.is_floating());
    let is_commutative = COMMUTATIVE_AGGREGATES.contains(&aggregate);
    let is_order_statistic = ORDER_STATISTICS.iter().any(|function| function.name() == aggregate);
    matches!(aggregate, "count" | "count_texts" | "approx_distinct")
        || is_order_statistic
        || (is_commutative && arguments.iter().all(is_exact))
}
