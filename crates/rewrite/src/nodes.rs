//! Plain constructors of DataFusion's plan nodes and expressions. They resolve and rewrite nothing.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, ScalarValue, UnnestOptions};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, Case};
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, EmptyRelation, Expr, Filter, Join, JoinConstraint, JoinType,
    LogicalPlan, LogicalPlanBuilder, Projection, Union, Values, lit,
};
use understudy_values::{Result, SqlError, SqlType};

const MAX_NODES: usize = 10_000;

// DataFusion takes time in the square of a node's columns, and more than that of its sort keys, in
// calls that cannot be stopped. PostgreSQL allows 1,664 columns, but an upsert here needs a table's
// columns three times over.
const MAX_COLUMNS: usize = 5_000;
pub const MAX_SORT_KEYS: usize = 400;

pub fn one_row() -> LogicalPlan {
    LogicalPlan::EmptyRelation(EmptyRelation {
        produce_one_row: true,
        schema: Arc::new(datafusion::common::DFSchema::empty()),
    })
}

pub fn columns_of(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

pub fn project(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    check_width(exprs.len(), MAX_COLUMNS, "columns")?;
    Ok(LogicalPlan::Projection(Projection::try_new(exprs, Arc::new(input))?))
}

/// The input's columns, and more.
pub fn extend(input: LogicalPlan, more: Vec<Expr>) -> Result<LogicalPlan> {
    if more.is_empty() {
        return Ok(input);
    }
    let exprs = [columns_of(&input), more].concat();
    project(input, exprs)
}

pub fn filter(input: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(match understudy_parser::balanced(conditions, &Expr::and) {
        Some(predicate) => LogicalPlan::Filter(Filter::try_new(predicate, Arc::new(input))?),
        None => input,
    })
}

/// The optimiser finds the equalities among the conditions.
pub fn join(
    left: LogicalPlan,
    right: LogicalPlan,
    kind: JoinType,
    conditions: Vec<Expr>,
) -> Result<LogicalPlan> {
    check_size([&left, &right])?;
    let condition = understudy_parser::balanced(conditions, &Expr::and)
        .or_else(|| (kind != JoinType::Inner).then(|| lit(true)));
    let (left, right, nulls) = (Arc::new(left), Arc::new(right), NullEquality::NullEqualsNothing);
    Ok(LogicalPlan::Join(Join::try_new(
        left,
        right,
        Vec::new(),
        condition,
        kind,
        JoinConstraint::On,
        nulls,
        false,
    )?))
}

/// Parts of a plan are shared until the optimiser copies them, so nested subqueries or `WITH`
/// queries can double its size at each level and seem to cost nothing.
fn check_size<'p>(plans: impl IntoIterator<Item = &'p LogicalPlan>) -> Result<()> {
    let mut unvisited = Vec::from_iter(plans);
    for _ in 0..=MAX_NODES {
        let Some(node) = unvisited.pop() else { return Ok(()) };
        unvisited.extend(node.inputs());
    }
    Err(SqlError::unsupported(format!("a query whose plan has more than {MAX_NODES} steps")))
}

/// Fails with `54011` if one step of a plan would have more than `most` of `what`.
pub fn check_width(count: usize, most: usize, what: &str) -> Result<()> {
    if count > most {
        return Err(understudy_values::SqlState::new("54011")
            .error(format!("a query can have at most {most} {what}")));
    }
    understudy_values::checkpoint()
}

pub fn aggregate(
    input: LogicalPlan,
    keys: Vec<Expr>,
    aggregates: Vec<Expr>,
) -> Result<LogicalPlan> {
    check_width(keys.len() + aggregates.len(), MAX_COLUMNS, "grouping keys and aggregates")?;
    Ok(LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(input), keys, aggregates)?))
}

pub fn union_all(mut inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    if inputs.len() == 1 {
        return Ok(inputs.remove(0));
    }
    check_size(&inputs)?;
    Ok(LogicalPlan::Union(Union::try_new(inputs.into_iter().map(Arc::new).collect())?))
}

/// A row for each element of the arrays, side by side; none for empty ones.
pub fn unnest(input: LogicalPlan, arrays: Vec<Column>) -> Result<LogicalPlan> {
    let options = UnnestOptions::new().with_preserve_nulls(false);
    Ok(LogicalPlanBuilder::from(input).unnest_columns_with_options(arrays, options)?.build()?)
}

/// A plan of rows that need no input.
pub fn constant_rows(rows: Vec<Vec<Expr>>, columns: &[(Column, DataType)]) -> Result<LogicalPlan> {
    let field = |(column, held): &(Column, DataType)| Field::new(&column.name, held.clone(), true);
    let schema = Schema::new(Vec::from_iter(columns.iter().map(field)));
    Ok(LogicalPlan::Values(Values { schema: Arc::new(schema.try_into()?), values: rows }))
}

/// One row that holds `true`, if the input has any.
pub fn any_row(input: LogicalPlan) -> Result<LogicalPlan> {
    project(LogicalPlanBuilder::new(input).limit(0, Some(1))?.build()?, vec![lit(true)])
}

/// A test that is always true, but needs the column.
pub fn keeping(column: Expr) -> Expr {
    understudy_functions::call("unchanged", [lit(true), column])
}

/// Each distinct reference that the plan makes to a column of an outer query.
pub fn outer_references(plan: &LogicalPlan) -> Vec<Expr> {
    let is_reference = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(..));
    let mut found = Vec::new();
    let visited = plan.apply(|node| {
        node.apply_expressions(|expr| {
            found.extend(find_all([expr], is_reference));
            Ok(TreeNodeRecursion::Continue)
        })
    });
    visited.expect("the visitor does not fail");
    find_all(&found, |_| true)
}

pub fn text(value: impl Into<String>) -> Expr {
    lit(ScalarValue::Utf8View(Some(value.into())))
}

/// A constant that only tells a function the type of its result. It is not null, which would make a
/// strict function's result null.
pub fn witness(sql_type: SqlType) -> Expr {
    lit(ScalarValue::new_default(&sql_type.arrow()).expect("every type has a default value"))
}

/// An array of type `result`, with what the `function` of that name gives for each element.
pub fn of_each_element(function: &str, array: Expr, result: SqlType) -> Expr {
    understudy_functions::call("of_each_element", [array, text(function), witness(result)])
}

/// The same value, which the optimiser cannot take for a constant.
pub fn varying(value: Expr) -> Expr {
    use understudy_functions::call;
    call("unchanged", [value, call(crate::repeatability::VARYING, [])])
}

pub fn named(expr: Expr, column: &Column) -> Expr {
    expr.alias(&column.name)
}

pub fn all(terms: Vec<Expr>) -> Expr {
    understudy_parser::balanced(terms, &Expr::and).unwrap_or(lit(true))
}

pub fn any(terms: Vec<Expr>) -> Expr {
    understudy_parser::balanced(terms, &Expr::or).unwrap_or(lit(false))
}

/// `IS NOT DISTINCT FROM`, as two plain equalities. The optimiser would make the operator itself
/// into a join that matches nulls, and then forget that it does when it next rearranges the joins.
pub fn not_distinct(left: Expr, right: Expr) -> Expr {
    let filled = |value: &Expr| understudy_functions::call("or_default", [value.clone()]);
    filled(&left).eq(filled(&right)).and(left.is_null().eq(right.is_null()))
}

pub fn case(branches: Vec<(Expr, Expr)>, otherwise: Expr) -> Expr {
    if branches.is_empty() {
        return otherwise;
    }
    // The optimizer repeats the conditions of a boolean `CASE`, unless that has an operand.
    // Those that it has repeated in a nested one would be repeated again at each level.
    let is_costly = |part: &Expr| part.is_volatile_node() || matches!(part, Expr::Case(_));
    let is_kept = branches.iter().any(|(condition, _)| contains(condition, is_costly));
    let operand = is_kept.then(|| Box::new(lit(true)));
    let branches =
        branches.into_iter().map(|(condition, result)| (Box::new(condition), Box::new(result)));
    Expr::Case(Case::new(operand, branches.collect(), Some(Box::new(otherwise))))
}

pub fn coalesce(first: Expr, otherwise: Expr) -> Expr {
    case(vec![(first.clone().is_not_null(), first)], otherwise)
}

pub fn gather(function: Arc<AggregateUDF>, argument: Expr, filter: Option<Expr>) -> Expr {
    Expr::AggregateFunction(AggregateFunction::new_udf(
        function,
        vec![argument],
        false,
        filter.map(Box::new),
        Vec::new(),
        None,
    ))
}

pub fn count_rows(filter: Option<Expr>) -> Expr {
    gather(count_udaf(), lit(1i64), filter)
}

pub fn contains(expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
    expr.exists(|part| Ok(test(part))).unwrap_or(false)
}

pub fn plan_contains(plan: &LogicalPlan, test: impl Fn(&Expr) -> bool) -> bool {
    plan.exists(|node| Ok(node_contains(node, &test))).unwrap_or(false)
}

/// Looks at the node's own expressions, not its inputs'.
pub fn node_contains(node: &LogicalPlan, test: impl Fn(&Expr) -> bool) -> bool {
    let step = |expr: &Expr| {
        Ok(if contains(expr, &test) {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    };
    matches!(node.apply_expressions(step), Ok(TreeNodeRecursion::Stop))
}

/// Replaces the outermost parts for which `replacement` gives something.
pub fn replace(
    expr: Expr,
    mut replacement: impl FnMut(&Expr) -> Result<Option<Expr>>,
) -> Result<Expr> {
    let step = |part: Expr| {
        understudy_values::checkpoint()?;
        Ok(match replacement(&part)? {
            Some(new) => Transformed::new(new, true, TreeNodeRecursion::Jump),
            None => Transformed::no(part),
        })
    };
    Ok(expr.transform_down(step)?.data)
}

pub fn substitute(expr: Expr, pairs: &[(Expr, Expr)]) -> Result<Expr> {
    replace(expr, |part| Ok(pairs.iter().find(|(old, _)| old == part).map(|(_, new)| new.clone())))
}

/// Each distinct outermost part that passes the test, in order.
pub fn find_all<'e>(
    exprs: impl IntoIterator<Item = &'e Expr>,
    test: impl Fn(&Expr) -> bool,
) -> Vec<Expr> {
    let mut found: Vec<Expr> = Vec::new();
    for expr in exprs {
        let step = |part: &Expr| {
            if !test(part) {
                return Ok(TreeNodeRecursion::Continue);
            }
            understudy_values::error::checkpoint_or_unwind();
            if !found.contains(part) {
                found.push(part.clone());
            }
            Ok(TreeNodeRecursion::Jump)
        };
        expr.apply(step).expect("the visitor does not fail");
    }
    found
}

/// Applies a fallible rewrite to each expression in place.
pub fn rewrite_each<'e>(
    exprs: impl IntoIterator<Item = &'e mut Expr>,
    mut rewrite: impl FnMut(Expr) -> Result<Expr>,
) -> Result<()> {
    exprs.into_iter().try_for_each(|expr| rewrite(std::mem::take(expr)).map(|new| *expr = new))
}
