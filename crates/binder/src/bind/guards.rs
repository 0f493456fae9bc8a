//! Keeping a subquery from the rows that do not reach it.
//!
//! A subquery is joined to every row before any `CASE`, `AND` or `OR` around it. So is the body of
//! a function that reads a table. In `CASE WHEN a > 0 THEN share(a) END` it could then divide by
//! zero, or draw a number for a row that needs none. Its *guard* says whether a row reaches it.
//! Where one does not, the subquery sees nulls for that row's columns, and computes its results for
//! no row.

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, lit};
use understudy_functions::{can_fail, is_built_in, is_volatile_call};
use understudy_rewrite::barrier::is_leakproof_node;
use understudy_rewrite::lists::map_named;
use understudy_rewrite::logic::lazy_case;
use understudy_rewrite::markers::{as_marker, has_subquery};
use understudy_rewrite::nodes;
use understudy_rewrite::shared::Shared;
use understudy_values::Result;

use super::Binder;
use super::decorrelate::{correlated, is_correlated, is_reference, references_in, with_references};
use super::volatility::once_per_row_value;

/// The conditions on the way to a part of an expression, in order.
pub type Path<'e> = Vec<(&'e Expr, Needs<'e>)>;

/// What a condition must give for a row to go on.
#[derive(Clone, Copy, PartialEq)]
pub enum Needs<'e> {
    True,
    NotTrue,
    NotFalse,
    /// It is no condition, but the value of this variable in the later ones.
    Naming(&'e str),
}

/// A subquery with more paths is guarded only by what they share.
const MAX_PATHS: usize = 64;

/// The paths to each subquery that `exprs` mark, by its number. One answer serves all the copies of
/// a marker. A path is left out if whatever takes it has taken an earlier one.
pub fn paths_to_subqueries(exprs: &[Expr]) -> HashMap<usize, Vec<Path<'_>>> {
    let mut paths = HashMap::<usize, Vec<Path>>::new();
    for expr in exprs {
        visit_paths(expr, &mut Vec::new(), &mut |part, path| {
            let Some((_, number, _)) = as_marker(part) else { return };
            let known = paths.entry(number).or_default();
            if !known.iter().any(|earlier| earlier.iter().all(|step| path.contains(step))) {
                known.push(path.clone());
            }
            if known.len() > MAX_PATHS {
                *known = vec![shared_by(known)];
            }
        });
    }
    paths
}

/// The first steps of the first path, as far as all the others have them too.
pub fn shared_by<'e>(paths: &[Path<'e>]) -> Path<'e> {
    let is_shared = |step: &&(&Expr, Needs)| paths.iter().all(|path| path.contains(step));
    paths[0].iter().take_while(is_shared).copied().collect()
}

/// As [`guard`], for a row that takes any of the paths.
pub fn guard_of_any(paths: &[Path], answers: &[(Expr, Expr)]) -> Result<Option<Expr>> {
    let guards = paths.iter().map(|path| guard(path, answers));
    Ok(guards.collect::<Result<Option<_>>>()?.map(nodes::any))
}

/// The same path, with a step for each operand of an `AND` or `OR` that must pass by itself.
pub fn one_by_one<'e>(path: &[(&'e Expr, Needs<'e>)]) -> Path<'e> {
    let steps = path.iter().flat_map(|&(test, needs)| {
        let tests = match needs {
            Needs::True | Needs::NotFalse => split_binary(test, Operator::And),
            Needs::NotTrue => split_binary(test, Operator::Or),
            Needs::Naming(_) => vec![test],
        };
        tests.into_iter().map(move |test| (test, needs))
    });
    steps.collect()
}

/// Calls `visit` for each part of `expr`, with its path after `path`.
#[recursive::recursive]
fn visit_paths<'e>(
    expr: &'e Expr,
    path: &mut Path<'e>,
    visit: &mut dyn FnMut(&'e Expr, &Path<'e>),
) {
    visit(expr, path);
    let mut within = |path: &mut Path<'e>| {
        let step = |child: &'e Expr| {
            visit_paths(child, path, visit);
            Ok(TreeNodeRecursion::Continue)
        };
        expr.apply_children(step).expect("the visitor does not fail");
    };
    match expr {
        Expr::Case(case) if case.expr.as_deref().is_none_or(|it| *it == lit(true)) => {
            let length = path.len();
            for (condition, result) in &case.when_then_expr {
                visit_paths(condition, path, visit);
                path.push((condition, Needs::True));
                visit_paths(result, path, visit);
                path.pop();
                path.push((condition, Needs::NotTrue));
            }
            case.else_expr.iter().for_each(|otherwise| visit_paths(otherwise, path, visit));
            path.truncate(length);
        }
        Expr::BinaryExpr(both) if matches!(both.op, Operator::And | Operator::Or) => {
            visit_paths(&both.left, path, visit);
            let needs = if both.op == Operator::And { Needs::NotFalse } else { Needs::NotTrue };
            path.push((&both.left, needs));
            visit_paths(&both.right, path, visit);
            path.pop();
        }
        Expr::HigherOrderFunction(call) if let [value, Expr::Lambda(form)] = &call.args[..] => {
            visit_paths(value, path, visit);
            path.push((value, Needs::Naming(&form.params[0])));
            visit_paths(&form.body, path, visit);
            path.pop();
        }
        Expr::AggregateFunction(call) if let Some(filter) = &call.params.filter => {
            visit_paths(filter, &mut Vec::new(), visit);
            let keys = call.params.order_by.iter().map(|key| &key.expr);
            for argument in call.params.args.iter().chain(keys) {
                visit_paths(argument, &mut vec![(&**filter, Needs::True)], visit);
            }
        }
        // These are computed for all rows, whatever encloses them.
        Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_) => {
            within(&mut Vec::new())
        }
        _ if once_per_row_value(expr).is_some() => within(&mut Vec::new()),
        _ => within(path),
    }
}

/// Whether a row takes the path, as far as that can be told from its columns and the `answers` so
/// far. `None` if nothing can.
pub fn guard(path: &[(&Expr, Needs)], answers: &[(Expr, Expr)]) -> Result<Option<Expr>> {
    let is_unknown = |part: &Expr| {
        is_volatile_call(part)
            || matches!(
                part,
                Expr::AggregateFunction(_)
                    | Expr::WindowFunction(_)
                    | Expr::Unnest(_)
                    | Expr::OuterReferenceColumn(..)
            )
    };
    let (mut turns, mut variables) = (Vec::new(), Vec::new());
    for &(condition, needs) in path {
        let mut condition = condition.clone();
        if let Needs::Naming(name) = needs {
            variables.push((name, condition));
            continue;
        }
        for (name, value) in variables.iter().rev() {
            let is_use = |it: &Expr| matches!(it, Expr::LambdaVariable(it) if it.name == *name);
            if nodes::contains(&condition, is_use) {
                condition = understudy_functions::with_value(name, value.clone(), condition);
            }
        }
        // A marker within another has been answered first, so the answers are of that form.
        let answer = |part: Expr| {
            let known = answers.iter().find(|(question, _)| *question == part);
            Ok(known.map_or(Transformed::no(part), |(_, it)| Transformed::yes(it.clone())))
        };
        let condition = condition.transform_up(answer)?.data;
        // The later conditions may need the protection of this one.
        if has_subquery(&condition) || nodes::contains(&condition, is_unknown) {
            break;
        }
        let turns_away = match needs {
            Needs::True => condition.is_not_true(),
            Needs::NotFalse => condition.is_false(),
            _ => condition,
        };
        turns.push((turns_away, lit(false)));
    }
    Ok((!turns.is_empty()).then(|| lazy_case(turns, lit(true))))
}

/// The same test, in which a call that would refuse its arguments gives null. It can be made of
/// rows that never reach it: one that does will fail the test as it is written. `None` if it has a
/// part that cannot be made harmless.
pub fn without_failures(test: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let is_wrapped = |part: &Expr| {
        matches!(part, Expr::ScalarFunction(call) if is_built_in(call.name()))
            && !is_leakproof_node(part, schema)
    };
    let is_obstacle = |part: &Expr| {
        is_volatile_call(part)
            || part.is_volatile_node()
            || as_marker(part).is_some()
            || once_per_row_value(part).is_some()
            || !(is_wrapped(part)
                || is_leakproof_node(part, schema)
                || matches!(part, Expr::Case(_)))
    };
    if nodes::contains(test, is_obstacle) {
        return Ok(None);
    }
    let wrap = |part: Expr| match &part {
        Expr::ScalarFunction(call) if is_wrapped(&part) => {
            let witness = lit(ScalarValue::new_default(&part.get_type(schema)?)?);
            let arguments = [call.args.clone(), vec![nodes::text(call.name()), witness]].concat();
            Ok(Transformed::yes(understudy_functions::call("null_if_refused", arguments)))
        }
        _ => Ok(Transformed::no(part)),
    };
    Ok(Some(test.clone().transform_up(wrap)?.data))
}

impl Binder<'_> {
    /// The subquery's `plan` under a guard, for which `outer` gets further columns.
    pub(super) fn guarded(
        &mut self,
        plan: LogicalPlan,
        guard: Option<Expr>,
        outer: &mut LogicalPlan,
    ) -> Result<LogicalPlan> {
        let schema = outer.schema().clone();
        let refers = |part: &Expr| is_reference(part, &schema);
        let matters = |part: &Expr| {
            is_volatile_call(part)
                || (can_fail(part) && part.any_column_refs())
                || (matches!(part, Expr::ScalarFunction(_)) && nodes::contains(part, refers))
        };
        let Some(guard) = guard else { return Ok(plan) };
        if !is_correlated(&plan, &schema)
            || !nodes::plan_contains(&plan, matters)
            || shares_correlated_rows(&plan, &schema)?
        {
            return Ok(plan);
        }
        // The call makes it nullable, as the columns of a recursive query must be.
        let is_reached =
            self.add_column(outer, understudy_functions::call("unchanged", [guard]))?;
        let mut pairs = Vec::new();
        for column in references_in(&plan, &schema)? {
            let null = ScalarValue::try_from(column.get_type(&schema)?)?;
            let masked = nodes::case(vec![(is_reached.clone(), column.clone())], lit(null));
            let masked = self.add_column(outer, masked)?;
            pairs.push((column, correlated(masked, outer.schema())?));
        }
        let is_reached = correlated(is_reached, outer.schema())?;
        let only_reached =
            |input| Ok(Transformed::yes(nodes::filter(input, vec![is_reached.clone()])?));
        let restrict = |node: LogicalPlan| match node {
            LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_)
                if nodes::node_contains(&node, matters) && is_correlated(&node, &schema) =>
            {
                node.map_children(only_reached)
            }
            LogicalPlan::Filter(_) | LogicalPlan::Join(_) => map_named(node, refers, |test| {
                test.transform_down(|part| outer_value_if(&is_reached, part, &schema))
            }),
            _ => Ok(Transformed::no(node)),
        };
        // Nulls match nothing, and the count of zero that they would give might be divided by.
        let without_empty_totals = |node: LogicalPlan| {
            node.map_children(|input| match &input {
                LogicalPlan::Aggregate(total)
                    if total.group_expr.is_empty() && is_correlated(&input, &schema) =>
                {
                    only_reached(input)
                }
                _ => Ok(Transformed::no(input)),
            })
        };
        let plan = plan.transform_up(restrict)?.data.transform_up(without_empty_totals)?.data;
        with_references(plan, &pairs)
    }
}

/// Such a plan gets no guard, since the other copies of those rows must stay the same.
fn shares_correlated_rows(plan: &LogicalPlan, outer: &DFSchema) -> Result<bool> {
    Ok(plan.exists(|node| Ok(Shared::of(node).is_some() && is_correlated(node, outer)))?)
}

/// Makes null of a value that is computed from `outer` columns alone, unless their row
/// `is_reached`. Nulls for those columns are not enough: `concat(y, '-01-01')::date` fails on them.
fn outer_value_if(
    is_reached: &Expr,
    part: Expr,
    outer: &DFSchema,
) -> datafusion::common::Result<Transformed<Expr>> {
    let is_inner = |it: &Expr| matches!(it, Expr::Column(_) | Expr::LambdaVariable(_));
    if matches!(part, Expr::OuterReferenceColumn(..) | Expr::Lambda(_))
        || !nodes::contains(&part, |it| is_reference(it, outer))
        || nodes::contains(&part, is_inner)
    {
        return Ok(Transformed::no(part));
    }
    let null = lit(ScalarValue::try_from(part.get_type(outer)?)?);
    let value = lazy_case(vec![(is_reached.clone(), part)], null);
    Ok(Transformed::new(value, true, TreeNodeRecursion::Jump))
}
