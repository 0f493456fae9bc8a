//! Where one side of a join can have only a few keys, the other is asked for no others.
//!
//! A scan visits only the slices of the keys that it is asked for. So this keeps a query of some
//! rows from being refused because other rows are down. DataFusion copies only the tests that lie
//! above a join, and those of a query with a subquery lie beneath it.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, JoinType, LogicalPlan, Operator, cast, lit,
};
use understudy_functions::Effects;

use crate::parameters::is_computable;

/// More keys than this have rows in most slices.
const MAX_VALUES: usize = 32;

pub fn copy_fixed_keys(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(mut join) = plan else { return Ok(Transformed::no(plan)) };
    // Whether a row of that side counts for nothing unless it has a match.
    let (may_cut_left, may_cut_right) = match join.join_type {
        _ if join.null_aware || join.null_equality == NullEquality::NullEqualsNull => {
            (false, false)
        }
        JoinType::Inner | JoinType::LeftSemi => (true, true),
        JoinType::Left | JoinType::LeftAnti => (false, true),
        JoinType::Right => (true, false),
        _ => (false, false),
    };
    let mut has_changed = false;
    for (left, right) in &join.on {
        has_changed |= may_cut_right && copy((left, &join.left), (right, &mut join.right))?
            || may_cut_left && copy((right, &join.right), (left, &mut join.left))?;
    }
    Ok(Transformed::new_transformed(LogicalPlan::Join(join), has_changed))
}

/// Each side comes with its key. Says whether the second got a filter.
fn copy(from: (&Expr, &LogicalPlan), (key, side): (&Expr, &mut Arc<LogicalPlan>)) -> Result<bool> {
    let Some(values) = values_of(from.0, from.1) else { return Ok(false) };
    // A float's two zeros match in a join, and a filter would spare volatile calls.
    if !(1..=MAX_VALUES).contains(&values.len())
        || !is_stored(key, side)
        || values_of(key, side).is_some()
        || key.get_type(side.schema())?.is_floating()
        || Effects::of_plan(side).is_volatile
    {
        return Ok(false);
    }
    let test = match <[Expr; 1]>::try_from(values) {
        Ok([value]) => key.clone().eq(value),
        Err(values) => key.clone().in_list(values, false),
    };
    *side = Arc::new(LogicalPlan::Filter(Filter::try_new(test, side.clone())?));
    Ok(true)
}

/// Constants, among which is the key of each of the plan's rows unless it is null.
#[recursive::recursive]
fn values_of(key: &Expr, plan: &LogicalPlan) -> Option<Vec<Expr>> {
    let column = match key {
        Expr::Column(column) => column,
        Expr::Literal(value, _) if value.is_null() => return Some(Vec::new()),
        Expr::Cast(widened) if is_widening(key, plan) => {
            let (values, wide) =
                (values_of(&widened.expr, plan)?, key.get_type(plan.schema()).ok()?);
            return Some(values.into_iter().map(|it| cast(it, wide.clone())).collect());
        }
        _ => return is_computable(key).then(|| vec![key.clone()]),
    };
    let tests = match plan {
        LogicalPlan::Filter(filter) => split_conjunction(&filter.predicate),
        LogicalPlan::TableScan(scan) => scan.filters.iter().collect(),
        LogicalPlan::Values(list) if list.values.len() <= MAX_VALUES => {
            let at = plan.schema().maybe_index_of_column(column)?;
            return constants(list.values.iter().map(|row| &row[at]));
        }
        LogicalPlan::Unnest(unnest) if unnest.exec_columns.contains(column) => {
            let arrays = values_of(key, &unnest.input)?;
            let [Expr::Literal(ScalarValue::List(array), _)] = &arrays[..] else { return None };
            let elements = Some(array.value(0)).filter(|it| it.len() <= MAX_VALUES)?;
            let element = |at| ScalarValue::try_from_array(&elements, at).map(lit).ok();
            return constants(&(0..elements.len()).map(element).collect::<Option<Vec<_>>>()?);
        }
        _ => Vec::new(),
    };
    tests.into_iter().find_map(|test| passing(test, key)).or_else(|| {
        let (source, input) = source_of(column, plan)?;
        values_of(&source, input)
    })
}

/// The only values of `key` that pass the test.
fn passing(test: &Expr, key: &Expr) -> Option<Vec<Expr>> {
    let mut values = Vec::new();
    for choice in split_binary(test, Operator::Or) {
        values.extend(match choice {
            Expr::BinaryExpr(it) if it.op == Operator::Eq && *it.left == *key => {
                std::slice::from_ref(&*it.right)
            }
            Expr::InList(it) if !it.negated && *it.expr == *key => &it.list,
            _ => return None,
        });
    }
    (values.len() <= MAX_VALUES).then(|| constants(values))?
}

/// Those that are not null, if all are constants.
fn constants<'e>(values: impl IntoIterator<Item = &'e Expr>) -> Option<Vec<Expr>> {
    let present =
        values.into_iter().filter(|it| !it.as_literal().is_some_and(ScalarValue::is_null));
    present.map(|it| is_computable(it).then(|| it.clone().unalias())).collect()
}

/// Whether the key is a table's column, so that a test of it can choose slices.
#[recursive::recursive]
fn is_stored(key: &Expr, plan: &LogicalPlan) -> bool {
    match key {
        Expr::Cast(widened) => is_widening(key, plan) && is_stored(&widened.expr, plan),
        Expr::Column(column) => {
            matches!(plan, LogicalPlan::TableScan(_))
                || source_of(column, plan).is_some_and(|(it, input)| is_stored(&it, input))
        }
        _ => false,
    }
}

fn is_widening(key: &Expr, plan: &LogicalPlan) -> bool {
    let width = |it: &Expr| {
        it.get_type(plan.schema()).ok().filter(|it| it.is_signed_integer())?.primitive_width()
    };
    matches!(key, Expr::Cast(it) if width(&it.expr).is_some_and(|from| Some(from) <= width(key)))
}

/// An expression that gives, over the rows of an input, every value of the column but null.
fn source_of<'p>(column: &Column, plan: &'p LogicalPlan) -> Option<(Expr, &'p LogicalPlan)> {
    use LogicalPlan::{Aggregate, Filter, Join, Limit, Projection, Sort, SubqueryAlias, Window};
    let at = plan.schema().maybe_index_of_column(column)?;
    Some(match plan {
        Projection(it) => (it.expr[at].clone().unalias(), &it.input),
        SubqueryAlias(it) => (it.input.schema().qualified_field(at).into(), &it.input),
        Aggregate(it) => (it.group_expr.get(at)?.try_as_col()?.clone().into(), &it.input),
        Filter(_) | Join(_) | Limit(_) | Sort(_) | Window(_) => {
            let input = plan.inputs().into_iter().find(|it| it.schema().has_column(column))?;
            (column.clone().into(), input)
        }
        _ => return None,
    })
}
