//! Computing each volatile operand once.
//!
//! Many forms are bound to expressions that repeat an operand: `nullif(a, b)` is `CASE WHEN a = b
//! THEN NULL ELSE a END`, and `avg(a)` is `sum(a) / count(a)`. That is right unless the operand
//! calls `random()`, `nextval` or the like. No form has to take care of this:
//!
//! 1. When an operand has been bound, it is *marked* if it is volatile.
//! 2. When the form has been bound, its marks are counted. One that occurs once is dropped.
//! 3. Otherwise the least part of the result that holds all the copies computes the operand, and
//!    the copies become a variable. So a branch of a `CASE` that is not taken still computes
//!    nothing.
//! 4. If the copies are arguments of aggregates or windows, they get a mark that outlives the form,
//!    and the operand becomes a column of the plan when its subqueries are joined.
//!
//! Copies of an operand that is merely large do no harm, except that nesting such forms doubles the
//! expression at each level. So those forms [ask](Binder::repeated) for it to be marked too.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use understudy_functions::{
    self as functions, has_effect, is_large, is_volatile_call, variable, with_value,
};
use understudy_parser::ast;
use understudy_rewrite::Barrier;
use understudy_rewrite::nodes::{self, keeping, text};
use understudy_rewrite::repeatability::{Positions, used_columns};
use understudy_values::Result;

use super::query::Output;
use super::{Binder, Typed};

/// Each takes a label and the value.
const OPERAND: &str = "volatile_operand";
const LARGE_OPERAND: &str = "large_operand";
const ONCE_PER_ROW: &str = "once_per_row";

/// The names of two kinds of [`ast::Expr::Named`], a form that PostgreSQL's grammar never makes.
const COMPUTED_ONCE: &str = "computed once";
const SUBQUERY_RESULT: &str = "result of a subquery";

/// For a caller that builds a select list with several copies of `expr`: all have one value for a
/// row.
pub fn computed_once(expr: ast::Expr) -> ast::Expr {
    ast::Expr::Named { expr: Box::new(expr), name: ast::Ident::new(COMPUTED_ONCE) }
}

/// One of the `count` results of a subquery that gives at most one row. All such expressions of one
/// query in a select list are of the same row.
pub fn subquery_result(query: &ast::Query, nth: usize, count: usize) -> ast::Expr {
    let number = |number: usize| ast::Expr::value(ast::Value::Number(number.to_string(), false));
    let parts = vec![ast::Expr::Subquery(Box::new(query.clone())), number(nth), number(count)];
    ast::Expr::Named {
        expr: Box::new(ast::Expr::Tuple(parts)),
        name: ast::Ident::new(SUBQUERY_RESULT),
    }
}

/// Marks a value that becomes a column of the plan. Equal values with one label become one column.
pub fn once_per_row(label: &str, value: Expr) -> Expr {
    functions::named(ONCE_PER_ROW).unfolded(vec![text(label), value])
}

/// The value, if this part of an expression is such a mark and can become a column before windows
/// and set-returning functions are computed.
pub fn once_per_row_value(part: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = part else { return None };
    (call.name() == ONCE_PER_ROW && !nodes::contains(part, is_plan_step)).then(|| &call.args[1])
}

/// Has each copy of these operands computed separately. PostgreSQL defines a few forms so.
pub fn for_each_copy(operands: &mut [Typed]) {
    for operand in operands {
        if let Expr::ScalarFunction(call) = &operand.expr
            && call.name() == OPERAND
        {
            operand.expr = call.args[1].clone();
        }
    }
}

/// Whether a plan node of its own computes this part, once, however many copies of it there are.
pub fn is_plan_step(part: &Expr) -> bool {
    matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_))
}

/// How many parts pass the test, outside the arguments of aggregates and the like.
fn count_outside_steps(expr: &Expr, test: impl Fn(&Expr) -> bool) -> usize {
    let mut count = 0;
    let visit = |part: &Expr| {
        count += usize::from(test(part));
        Ok(if is_plan_step(part) { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    };
    expr.apply(visit).expect("the visitor does not fail");
    count
}

fn count_copies(expr: &Expr, mark: &Expr) -> usize {
    let mut count = 0;
    let visit = |part: &Expr| {
        count += usize::from(part == mark);
        Ok(TreeNodeRecursion::Continue)
    };
    expr.apply(visit).expect("the visitor does not fail");
    count
}

/// Whether two copies of the expression could differ.
pub fn is_volatile(expr: &Expr) -> bool {
    count_outside_steps(expr, is_volatile_call) > 0
}

/// A subquery's projected results, of which those with effects are computed even if nobody uses
/// them.
pub fn with_effects_kept(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Projection(projection) = &plan else { return Ok(plan) };
    let results = projection.expr.iter().zip(nodes::columns_of(&plan));
    let needed = results.filter(|(result, _)| nodes::contains(result, has_effect));
    let always_true = needed.map(|(_, column)| keeping(column)).collect();
    nodes::filter(plan, always_true)
}

/// Likewise for the aggregates, windows and subqueries that those results are computed from.
pub fn with_all_effects_kept(plan: LogicalPlan) -> Result<LogicalPlan> {
    match &plan {
        LogicalPlan::Projection(results) if nodes::plan_contains(&results.input, has_effect) => {
            let input = with_steps_kept(results.input.as_ref().clone(), &results.expr)?;
            with_effects_kept(nodes::project(input, results.expr.clone())?)
        }
        _ => with_effects_kept(plan),
    }
}

/// The same plan, which computes those columns of `results` that take an effect to compute.
pub fn with_steps_kept<'e>(
    plan: LogicalPlan,
    results: impl IntoIterator<Item = &'e Expr>,
) -> Result<LogicalPlan> {
    let (used, unkept) = (used_columns(plan.schema(), results), columns_with_effects(&plan));
    let column = |&at: &usize| Expr::from(plan.schema().qualified_field(at));
    let always_true = used.intersection(&unkept).map(column).map(keeping).collect();
    nodes::filter(plan, always_true)
}

/// A statement's plan, in which the views compute even their unused results that have effects.
///
/// A view beneath a join is left alone. PostgreSQL may read only a few of its rows where we read
/// them all, and calls for those could use up a sequence. The same goes for groups under a limit,
/// and for a union, whose sides may be copies of one `WITH` query.
pub fn with_effects_of_views(plan: LogicalPlan) -> Result<LogicalPlan> {
    #[recursive::recursive]
    fn within(plan: LogicalPlan, is_limited: bool) -> Result<LogicalPlan> {
        use LogicalPlan::{Aggregate, Filter, Limit, Projection, Sort, SubqueryAlias, Window};
        let is_limited = match &plan {
            Limit(_) => true,
            Aggregate(it) if it.group_expr.is_empty() || !is_limited => false,
            Filter(_) | Projection(_) | Sort(_) | SubqueryAlias(_) | Window(_) => is_limited,
            _ if Barrier::of(&plan).is_some() => is_limited,
            _ => return Ok(plan),
        };
        let plan =
            plan.map_children(|input| Ok(Transformed::yes(within(input, is_limited)?)))?.data;
        let joins_calls = |node: &LogicalPlan| {
            Ok(matches!(node, LogicalPlan::Join(_)) && nodes::plan_contains(node, has_effect))
        };
        if !matches!(plan, SubqueryAlias(_)) || plan.exists(joins_calls)? {
            return Ok(plan);
        }
        let columns = nodes::columns_of(&plan);
        with_steps_kept(plan, &columns)
    }
    let is_drawing_view = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::SubqueryAlias(_)) && nodes::plan_contains(node, has_effect))
    };
    if plan.exists(is_drawing_view)? { within(plan, false) } else { Ok(plan) }
}

/// The columns whose effects would be lost if nobody used them.
#[recursive::recursive]
fn columns_with_effects(plan: &LogicalPlan) -> Positions {
    let computed = match plan {
        LogicalPlan::Projection(projection) => projection.expr.as_slice(),
        LogicalPlan::Aggregate(aggregate) => &aggregate.aggr_expr,
        LogicalPlan::Window(window) => &window.window_expr,
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            return plan.inputs().into_iter().flat_map(columns_with_effects).collect();
        }
        _ => &[],
    };
    let mut below = Vec::new();
    for input in plan.inputs() {
        let column = |at| Expr::from(input.schema().qualified_field(at));
        below.extend(columns_with_effects(input).into_iter().map(column));
    }
    if let LogicalPlan::Filter(filter) = plan {
        let tests = split_conjunction(&filter.predicate);
        below.retain(|column| !tests.contains(&&keeping(column.clone())));
    }
    let mut sources = nodes::columns_of(plan);
    sources.truncate(sources.len() - computed.len());
    let is_lost = |part: &Expr| has_effect(part) || below.contains(part);
    let sources = sources.iter().chain(computed).enumerate();
    sources.filter(|(_, source)| nodes::contains(source, is_lost)).map(|(at, _)| at).collect()
}

/// As [`with_all_effects_kept`], and even for the rows that a reader's condition rejects.
pub fn with_effects_for_all_rows(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !nodes::plan_contains(&plan, has_effect) {
        return Ok(plan);
    }
    // No condition is pushed beneath a limit, where it would spare calls.
    let all =
        LogicalPlanBuilder::new(with_all_effects_kept(plan)?).limit(0, Some(i64::MAX as usize))?;
    Ok(all.build()?)
}

pub fn has_effects(results: &[Output]) -> bool {
    results.iter().any(|output| nodes::contains(&output.value.expr, has_effect))
}

/// Has a reader's condition on this result tested only after the other results are computed.
/// PostgreSQL tests it either then or in the query's own `WHERE`, and never in between.
pub fn fence(result: &mut Output) {
    if result.value.expr.any_column_refs() {
        result.value.expr = nodes::varying(std::mem::take(&mut result.value.expr));
    }
}

/// Equal aggregates, windows and keys are computed once between them. So a volatile result that
/// equals an earlier one in any such part is made to differ from it, though not in value.
pub fn keep_results_apart(results: &mut [Output]) -> Result<()> {
    let mut earlier = Vec::new();
    for (position, output) in
        results.iter_mut().enumerate().filter(|(_, it)| it.value.expr.is_volatile())
    {
        let expr = &mut output.value.expr;
        let mut parts = nodes::find_all([&*expr], |part| is_plan_step(part) && part.is_volatile());
        parts.push(expr.clone());
        if parts.iter().any(|part| earlier.contains(part)) {
            let number_calls = |part: &Expr| {
                let numbered = |call: &Expr| {
                    functions::call("unchanged", [call.clone(), lit(position as u64)])
                };
                nodes::replace(part.clone(), |part| {
                    Ok(is_volatile_call(part).then(|| numbered(part)))
                })
            };
            // Outside aggregates and windows, a mark stands for a value that the results are meant
            // to share.
            *expr = nodes::replace(std::mem::take(expr), |part| match once_per_row_value(part) {
                Some(_) => Ok(Some(part.clone())),
                None => (is_plan_step(part) || is_volatile_call(part))
                    .then(|| number_calls(part))
                    .transpose(),
            })?;
        }
        earlier.extend(parts);
    }
    Ok(())
}

/// Likewise for an expression whose aggregates or windows have volatile arguments, and equal some
/// of the `earlier` ones. Its own are then added to those.
pub fn keep_steps_apart(expr: Expr, earlier: &mut Vec<Expr>) -> Result<Expr> {
    let number = lit(earlier.len() as u64);
    let numbered = |argument: Expr| {
        let wrap = |call: &Expr| functions::call("unchanged", [call.clone(), number.clone()]);
        nodes::replace(argument, |part| Ok(is_volatile_call(part).then(|| wrap(part))))
    };
    let mut pairs = Vec::new();
    for step in volatile_steps([&expr]) {
        let mut changed = step.clone();
        while earlier.contains(&changed) {
            match &mut changed {
                // Two calls with one `OVER` clause share its keys, as they do in PostgreSQL.
                Expr::WindowFunction(call) => nodes::rewrite_each(&mut call.params.args, numbered)?,
                _ => changed = numbered(changed)?,
            }
        }
        earlier.push(changed.clone());
        pairs.extend((changed != step).then_some((step, changed)));
    }
    if pairs.is_empty() { Ok(expr) } else { nodes::substitute(expr, &pairs) }
}

/// The aggregates and windows that make volatile calls of their own.
pub fn volatile_steps<'e>(exprs: impl IntoIterator<Item = &'e Expr>) -> Vec<Expr> {
    let calls = |expr: &Expr| nodes::contains(expr, is_volatile_call);
    nodes::find_all(exprs, |part| match part {
        Expr::WindowFunction(call) => call.params.args.iter().any(calls),
        Expr::AggregateFunction(_) => calls(part),
        _ => false,
    })
}

/// What is volatile in the operands so far of the form that is being bound.
#[derive(Default)]
pub struct Operands {
    marked: Vec<Operand>,
    steps: Vec<Expr>,
}

struct Operand {
    mark: Expr,
    value: Expr,
    data_type: DataType,
}

impl Binder<'_> {
    /// Binds one form by means of `bind`, and then marks it if it is an operand of another.
    pub(super) fn with_operands_once(
        &mut self,
        form: &ast::Expr,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let siblings = self.operands.replace(Operands::default());
        let bound = bind(self);
        let operands = std::mem::replace(&mut self.operands, siblings).unwrap_or_default();
        let Typed { mut expr, sql_type } = bound?;
        for (nth, operand) in operands.marked.into_iter().enumerate() {
            expr = compute_once(expr, operand, &format!("{} {nth}", super::column_name(form)))?;
        }
        let Some(Operands { marked: siblings, steps }) = &mut self.operands else {
            return Ok(Typed::new(expr, sql_type));
        };
        expr = keep_steps_apart(expr, steps)?;
        if is_volatile(&expr) {
            let mark = functions::named(OPERAND)
                .unfolded(vec![text(siblings.len().to_string()), expr.clone()]);
            siblings.push(Operand { mark: mark.clone(), value: expr, data_type: sql_type.arrow() });
            expr = mark;
        }
        Ok(Typed::new(expr, sql_type))
    }

    /// For an operand that the form will repeat, outside any aggregate or subquery.
    pub(super) fn repeated(&mut self, mut operand: Typed) -> Typed {
        if let Some(Operands { marked, .. }) = &mut self.operands
            && is_large(&operand.expr)
            && !is_volatile(&operand.expr)
        {
            // One mark may lie within another, if a function's body repeats its argument.
            self.names_made += 1;
            let (label, value) = (text(self.names_made.to_string()), operand.expr);
            operand.expr = functions::named(LARGE_OPERAND).unfolded(vec![label, value.clone()]);
            let (mark, data_type) = (operand.expr.clone(), operand.sql_type.arrow());
            marked.push(Operand { mark, value, data_type });
        }
        operand
    }

    /// Puts the form's marked operands under a `guard`, which they keep even if they are computed
    /// apart from the form. Those within the `spared` expressions are left alone.
    pub(super) fn guard_operands(&mut self, spared: &[&Expr], guard: impl Fn(Expr) -> Expr) {
        for operand in self.operands.iter_mut().flat_map(|it| &mut it.marked) {
            if spared.iter().all(|expr| count_copies(expr, &operand.mark) == 0) {
                operand.value = guard(std::mem::take(&mut operand.value));
            }
        }
    }

    pub(super) fn each_repeated(&mut self, operands: Vec<Typed>) -> Vec<Typed> {
        operands.into_iter().map(|operand| self.repeated(operand)).collect()
    }

    /// Binds expressions that are no operands of the form that encloses them, as a subquery's are
    /// not.
    pub(super) fn apart_from_form<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let operands = self.operands.take();
        let bound = bind(self);
        self.operands = operands;
        bound
    }

    /// Marks each volatile value to become a column of its own, for a use that is not a form.
    pub(super) fn compute_each_once(&mut self, values: &mut [Typed]) {
        for_each_copy(values);
        for value in values.iter_mut().filter(|value| is_volatile(&value.expr)) {
            value.expr = once_per_row(&self.fresh("value").name, std::mem::take(&mut value.expr));
        }
    }

    /// What [`computed_once`] or [`subquery_result`] made.
    pub(super) fn shared_value(&mut self, name: &str, written: &ast::Expr) -> Result<Typed> {
        let (source, nth, count) = match (name, written) {
            (COMPUTED_ONCE, _) => (written, 0, 1),
            (SUBQUERY_RESULT, ast::Expr::Tuple(parts)) if let [query, nth, count] = &parts[..] => {
                let number = |number: &ast::Expr| {
                    number.to_string().parse().expect("it was made of a number")
                };
                (query, number(nth), number(count))
            }
            _ => {
                return Err(understudy_values::SqlError::syntax(format!(
                    "syntax error at or near \"{name}\""
                )));
            }
        };
        if let Some((_, values)) =
            self.scope().shared_values.iter().find(|(known, _)| known == source)
        {
            return Ok(values[nth].clone());
        }
        let mut values = match source {
            ast::Expr::Subquery(query) if name == SUBQUERY_RESULT => self.row_subquery(query)?,
            _ => vec![self.apart_from_form(|binder| binder.bind(source))?],
        };
        if values.len() != count {
            return Err(understudy_values::SqlError::syntax(
                "number of columns does not match number of values",
            ));
        }
        self.compute_each_once(&mut values);
        self.scope().shared_values.push((source.clone(), values.clone()));
        Ok(values.swap_remove(nth))
    }
}

/// Rids `expr` of an operand's marks. The `label` depends on nothing but how the form is written,
/// so that an expression of `GROUP BY` still equals the same one in the select list.
fn compute_once(expr: Expr, operand: Operand, label: &str) -> Result<Expr> {
    let copies = count_copies(&expr, &operand.mark);
    if copies <= 1 {
        nodes::substitute(expr, &[(operand.mark, operand.value)])
    } else if count_outside_steps(&expr, |part| *part == operand.mark) < copies {
        // Aggregates that differ only in a filter, an order or a window must not share the column.
        let form = BuildHasherDefault::<DefaultHasher>::default().hash_one(&expr);
        let column = once_per_row(&format!("{label} {form}"), operand.value);
        nodes::substitute(expr, &[(operand.mark, column)])
    } else {
        // A form in a function's body may have this label too, and would hide the argument.
        let mut name = label.to_owned();
        while nodes::contains(&expr, |it| matches!(it, Expr::Lambda(it) if it.params[0] == name)) {
            name.push('+');
        }
        bind_variable(expr, &operand, &name, copies)
    }
}

#[recursive::recursive]
fn bind_variable(expr: Expr, operand: &Operand, name: &str, copies: usize) -> Result<Expr> {
    let descend = |child: Expr| match count_copies(&child, &operand.mark) == copies {
        true => Ok(Transformed::yes(bind_variable(child, operand, name, copies)?)),
        false => Ok(Transformed::no(child)),
    };
    let within_one_child = expr.map_children(descend)?;
    if within_one_child.transformed {
        return Ok(within_one_child.data);
    }
    let pair = [(operand.mark.clone(), variable(name, &operand.data_type))];
    Ok(with_value(name, operand.value.clone(), nodes::substitute(within_one_child.data, &pair)?))
}
