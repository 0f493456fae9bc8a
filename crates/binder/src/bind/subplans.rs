//! Which subqueries are run for each row as [subplans](understudy_rewrite::subplan), and which
//! become joins.
//!
//! A join computes a subquery for all outer rows together, in any order, and whatever part of it
//! refers to no outer column only once. That is right for one without effects. It is also right for
//! `random()` and its like, whose order cannot show, if each call is made over rows that depend on
//! the outer row: [decorrelation](super::decorrelate) then makes it for each. Anything else is a
//! subplan.
//!
//! PostgreSQL too computes some parts only once. It keeps the rows of a `WITH` query, of a function
//! in `FROM` and of an uncorrelated subquery, and it makes a join of a simple lateral subquery or
//! `EXISTS`.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::functions::core::expr_fn::{get_field, r#struct};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan, Operator, RecursiveQuery, lit};
use understudy_functions::{Effects, Failure, is_volatile_call};
use understudy_rewrite::subplan::{effects_outside, is_subplan};
use understudy_rewrite::{Apply, Runs, Shared, Subplan, nodes};
use understudy_values::{Result, SqlType};

use super::decorrelate::{is_correlated, refers_to};
use super::query::Rows;
use super::scope::Clause;
use super::volatility::once_per_row;
use super::{Binder, Typed};

/// A volatile subquery that is joined reads its outer rows twice, so each one doubles the plan.
const MAX_VOLATILE_JOINS: usize = 4;
/// Nobody would wait for so many rounds of a recursion.
const HUGE_LIMIT: usize = 1_000_000;

/// What the outer query does with a subquery's rows.
#[derive(Clone, Copy, PartialEq)]
pub enum Usage {
    /// It takes one value, or asks whether there is a row.
    Once,
    /// It asks several questions, which must be of the same rows.
    Repeatedly,
    /// PostgreSQL makes the subquery a join, or hashes its rows, if it is simple.
    Joined,
}

impl Binder<'_> {
    /// How a subquery of an expression is run, unless it is to become a join.
    pub(super) fn runs(&mut self, rows: &mut Rows, usage: Usage) -> Result<Option<Runs>> {
        let is_over_draws = self.scope().is_over_draws;
        if !is_over_draws && !rows.is_volatile() && !has_endless_recursion(&rows.plan, false) {
            return Ok(None);
        }
        let (mut projected, scope) = (self.projected(rows.clone())?, self.scope());
        let mut outer = DFSchema::empty();
        for reference in nodes::outer_references(&projected.plan) {
            if let Expr::OuterReferenceColumn(field, column) = reference
                && scope.value_of(&column).is_some()
            {
                let field = Arc::new(field.as_ref().clone().with_name(&column.name));
                let fields = vec![(column.relation, field)];
                outer.merge(&DFSchema::new_with_metadata(fields, HashMap::new())?);
            }
        }
        let runs = self.runs_over(&mut projected.plan, (&outer, is_over_draws), usage)?;
        *rows = projected;
        Ok(runs)
    }

    /// Whether a function's volatile body may be joined. Unlike a subquery, it is run anew for each
    /// call in all its parts, even in those that PostgreSQL would keep or that refer to no row.
    pub(super) fn can_join_call(&mut self, body: &mut Rows) -> Result<bool> {
        let scope = self.scope();
        let is_for_each_row = match scope.clause {
            // It would be joined to one side, and so give one value to many pairs.
            Clause::Plain("JOIN/ON" | "FROM") => false,
            Clause::Plain("WHERE" | "the arguments of an aggregate") => true,
            // Two such calls must be equal in case one is a key, and yet give two values.
            _ => scope.subqueries.is_none(),
        };
        let is_own = |part: &Expr| match part {
            Expr::OuterReferenceColumn(_, column) => scope.value_of(column).is_some(),
            _ => false,
        };
        let is_correlated = nodes::plan_contains(&body.plan, is_own)
            || body.columns.iter().any(|output| nodes::contains(&output.value.expr, is_own));
        let shares_calls = |node: &LogicalPlan| {
            Ok(Shared::of(node).is_some() && Effects::of_plan(node).is_volatile)
        };
        Ok(is_for_each_row
            && is_correlated
            && !body.plan.exists(shares_calls)?
            && self.runs(body, Usage::Once)?.is_none())
    }

    /// The same as [`runs`](Self::runs) for any subquery of the `outer` rows, which may draw
    /// numbers that are read later. One that is to become a join may be changed for that.
    pub(super) fn runs_over(
        &mut self,
        plan: &mut LogicalPlan,
        (outer, is_over_draws): (&DFSchema, bool),
        usage: Usage,
    ) -> Result<Option<Runs>> {
        let (own, is_awaited) = (own_effects(plan), Effects::of_plan(plan).meets(self.statement));
        if !is_correlated(plan, outer) {
            let has_turn = own.acts || (own.draws & self.statement.draws_twice).any();
            return Ok((is_awaited || has_turn).then_some(Runs::Once));
        } else if is_awaited || is_over_draws || has_endless_recursion(plan, false) {
            return Ok(Some(Runs::EachTime));
        }
        let is_apart = usage != Usage::Joined;
        let has_free_calls = has_free_call(plan, outer, is_apart);
        if !own.is_volatile || !(has_free_calls || calls_for_each_row(plan, outer)?) {
            return Ok(None);
        }
        self.volatile_joins += 1;
        let is_obstacle = |node: &LogicalPlan| Ok(is_run_whole(node) && is_correlated(node, outer));
        let can_join = usage != Usage::Repeatedly
            && self.volatile_joins <= MAX_VOLATILE_JOINS
            && !(own.acts || own.draws.any() || nodes::plan_contains(plan, is_subplan))
            && !plan.exists(is_obstacle)?;
        let lowered = match can_join && has_free_calls {
            true => plan.clone().transform_down(|node| Ok(with_tests_lowered(node, outer)?))?.data,
            false => plan.clone(),
        };
        if !can_join || has_free_call(&lowered, outer, is_apart) {
            return Ok(Some(Runs::EachTime));
        }
        *plan = lowered;
        Ok(None)
    }

    /// The value in the only row of a plan of one column, as an expression of the present query.
    /// The plan may also refer to the columns of `passed`, which stand for those expressions.
    pub(super) fn subplan(
        &mut self,
        plan: LogicalPlan,
        runs: Runs,
        passed: &[(Expr, Expr)],
    ) -> Result<Expr> {
        let others = Vec::from_iter(passed.iter().map(|(reference, _)| reference.clone()));
        let scope = self.scope();
        let call = nodes::replace(Subplan::call(plan, runs, &others)?, |part| {
            let Expr::OuterReferenceColumn(_, column) = part else { return Ok(None) };
            let given = passed.iter().find(|(reference, _)| reference == part);
            Ok(scope.value_of(column).or(given.map(|(_, value)| value.clone())))
        })?;
        Ok(nodes::varying(call))
    }

    /// The values in the only row of a subquery whose results have been projected.
    pub(super) fn values_of_subplan(&mut self, rows: Rows, runs: Runs) -> Result<Vec<Typed>> {
        let types = rows.columns.iter().map(|output| output.value.sql_type);
        if let [only] = &rows.columns[..] {
            return Ok(vec![Typed::new(self.subplan(rows.plan, runs, &[])?, only.value.sql_type)]);
        }
        let whole = r#struct(nodes::columns_of(&rows.plan));
        let call = self.subplan(nodes::project(rows.plan, vec![whole])?, runs, &[])?;
        let row = once_per_row(&self.fresh("row").name, call);
        let field = |(at, sql_type)| Typed::new(get_field(row.clone(), format!("c{at}")), sql_type);
        Ok(types.enumerate().map(field).collect())
    }

    /// `lefts operator ANY (rows)`, likewise.
    pub(super) fn any_row_of_subplan(
        &mut self,
        mut lefts: Vec<Typed>,
        operator: Operator,
        (Rows { mut plan, columns }, runs): (Rows, Runs),
    ) -> Result<Expr> {
        let mut passed = Vec::new();
        for left in lefts.iter_mut().filter(|left| left.sql_type != SqlType::Unknown) {
            let field = Arc::new(Field::new("", left.sql_type.arrow(), true));
            let reference = Expr::OuterReferenceColumn(field, self.fresh("compared"));
            passed.push((reference.clone(), std::mem::replace(&mut left.expr, reference)));
        }
        if runs == Runs::Once {
            plan = Shared::keep_all(Shared::over(plan))?;
        }
        let rights = columns.into_iter().map(|output| output.value).collect();
        let test = self.compare_rows(lefts, operator, rights)?;
        let counts = [test.clone(), test.is_null()].map(|it| nodes::count_rows(Some(it)));
        let (plan, counts) = self.aggregate_node(plan, Vec::new(), counts.into())?;
        let answers = counts.into_iter().zip([lit(true), lit(SqlType::Bool.null())]);
        let answers = answers.map(|(count, answer)| (count.gt(lit(0i64)), answer));
        let answer = nodes::case(answers.collect(), lit(false));
        self.subplan(nodes::project(plan, vec![answer])?, Runs::EachTime, &passed)
    }
}

/// Whether it makes a volatile call over rows that depend on the `outer` row.
pub fn calls_for_each_row(plan: &LogicalPlan, outer: &DFSchema) -> Result<bool> {
    Ok(plan.exists(|it| Ok(Effects::of_node(it).is_volatile && is_correlated(it, outer)))?)
}

/// Kinds of recursive query, each of which includes the ones before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Recursion {
    /// Its step drops no row.
    Unconditional,
    /// Its step reads no table, and has no condition that looks like an upper bound.
    Counting,
}

fn kind_of(query: &RecursiveQuery) -> Option<Recursion> {
    use LogicalPlan::{Filter, Projection, SubqueryAlias, TableScan};
    let is_bound = |test: &Expr| {
        matches!(test, Expr::BinaryExpr(it)
            if matches!(it.op, Operator::Lt | Operator::LtEq | Operator::NotEq))
    };
    let (mut kind, mut step) = (Recursion::Unconditional, &*query.recursive_term);
    loop {
        match step {
            TableScan(_) => return Some(kind),
            Projection(_) | SubqueryAlias(_) => {}
            Filter(it) if !nodes::contains(&it.predicate, is_bound) => kind = Recursion::Counting,
            _ => return None,
        }
        step = step.inputs()[0];
    }
}

/// Whether it has a recursive query that perhaps only its reader can end. A join would wait for all
/// its rows. One with a condition counts only if the plan `is_read_in_part`.
pub fn has_endless_recursion(plan: &LogicalPlan, is_read_in_part: bool) -> bool {
    let sought = if is_read_in_part { Recursion::Counting } else { Recursion::Unconditional };
    has_recursion(plan, (sought, is_read_in_part))
}

#[recursive::recursive]
fn has_recursion(plan: &LogicalPlan, (sought, is_limited): (Recursion, bool)) -> bool {
    use LogicalPlan::{Filter, Limit, Projection, RecursiveQuery, SubqueryAlias, Unnest};
    let beneath = match plan {
        RecursiveQuery(it) if kind_of(it).is_some_and(|kind| kind <= sought) => return true,
        Limit(it) if it.fetch.is_some() => {
            // An uncorrelated limit has ended them, unless it is only a safeguard beneath another.
            let is_huge = matches!(it.get_fetch_type(), Ok(FetchType::Literal(Some(HUGE_LIMIT..))));
            if !(is_huge && is_limited) && nodes::outer_references(plan).is_empty() {
                return false;
            }
            (sought, true)
        }
        Filter(_) | Limit(_) | Projection(_) | SubqueryAlias(_) | Unnest(_) => (sought, is_limited),
        _ if Apply::of(plan).is_some() => (sought, is_limited),
        _ => (Recursion::Unconditional, false),
    };
    plan.inputs().into_iter().any(|input| has_recursion(input, beneath))
}

/// Whether a join cannot carry the outer row's tag through this step.
fn is_run_whole(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::RecursiveQuery(_) => true,
        LogicalPlan::Aggregate(it) => matches!(it.group_expr[..], [Expr::GroupingSet(_), ..]),
        LogicalPlan::Limit(it) => {
            it.skip.iter().chain(&it.fetch).any(|count| count.as_literal().is_none())
        }
        _ => Shared::of(node).is_some(),
    }
}

/// Those of the calls that are made again when the plan is run again.
fn own_effects(plan: &LogicalPlan) -> Effects {
    effects_outside(plan, |shared| shared.is_kept)
}

/// Whether a part that refers to no `outer` column makes a volatile call, which PostgreSQL would
/// make again for each outer row.
#[recursive::recursive]
fn has_free_call(node: &LogicalPlan, outer: &DFSchema, is_apart: bool) -> bool {
    if !is_correlated(node, outer) {
        return is_apart && own_effects(node).is_volatile;
    }
    let is_apart = is_apart || is_run_apart(node);
    node.inputs().into_iter().any(|input| has_free_call(input, outer, is_apart))
}

/// Whether PostgreSQL runs a subquery with this correlated node by itself. It makes anything
/// simpler part of the outer query.
fn is_run_apart(node: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Join, Limit, Projection, Sort, Unnest, Window};
    nodes::node_contains(node, is_volatile_call)
        || match node {
            // A select list is computed above its own query's other steps.
            Projection(results) => {
                let step = beneath_filters(&results.input);
                matches!(step, Limit(_) | Sort(_) | Unnest(_) | Window(_)) || is_aggregated(step)
            }
            _ => !matches!(node, Filter(_) | Join(_)),
        }
}

/// Whether the plan's own query has aggregates. Those of a derived table lie beneath one more
/// projection.
pub fn is_aggregated(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Projection(renamed) = beneath_filters(plan) else { return false };
    matches!(&*renamed.input, LogicalPlan::Aggregate(it) if !it.aggr_expr.is_empty())
}

fn beneath_filters(mut plan: &LogicalPlan) -> &LogicalPlan {
    while let LogicalPlan::Filter(filter) = plan {
        plan = &filter.input;
    }
    plan
}

/// Whether all that picks a subquery's rows by the outer row is equalities.
pub fn is_picked_by_keys(plan: &LogicalPlan) -> bool {
    let is_key = |test: &Expr| {
        matches!(test, Expr::BinaryExpr(it) if it.op == Operator::Eq
            && it.left.contains_outer() != it.right.contains_outer()
            && it.left.any_column_refs() != it.right.any_column_refs())
    };
    let LogicalPlan::Filter(filter) = plan else { return false };
    split_conjunction(&filter.predicate).into_iter().all(|it| !it.contains_outer() || is_key(it))
}

/// Moves a filter's tests of the outer row one step down, towards calls that do not depend on that
/// row yet. A hash join then finds the pairs of rows for which they are made.
fn with_tests_lowered(node: LogicalPlan, outer: &DFSchema) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
    let step = &*filter.input;
    let sources = match step {
        _ if !has_free_call(step, outer, true) => return Ok(Transformed::no(node)),
        LogicalPlan::Projection(it) => it.expr.iter().cloned().map(Expr::unalias).collect(),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) | LogicalPlan::Sort(_) => {
            nodes::columns_of(step.inputs()[0])
        }
        _ => return Ok(Transformed::no(node)),
    };
    let mut pairs = Vec::from_iter(nodes::columns_of(step).into_iter().zip(sources));
    pairs.retain(|(_, source)| source.try_as_col().is_some());
    let is_passed_on = |it: &Column| pairs.iter().any(|(own, _)| own.try_as_col() == Some(it));
    let can_move = |test: &Expr| {
        let effects = Effects::of(test);
        refers_to(test, outer)
            && !(effects.is_volatile || effects.failure == Failure::Common)
            && test.column_refs().into_iter().all(is_passed_on)
    };
    let tests = split_conjunction(&filter.predicate).into_iter().cloned();
    let (mut below, above): (Vec<_>, Vec<_>) = tests.partition(can_move);
    // An equality that stayed above would leave every pair of rows to be made.
    if below.is_empty() || above.iter().any(|test| refers_to(test, outer)) {
        return Ok(Transformed::no(node));
    }
    nodes::rewrite_each(&mut below, |test| nodes::substitute(test, &pairs))?;
    let input = nodes::filter(step.inputs()[0].clone(), below)?;
    let step = step.clone().map_children(|_| Ok(Transformed::yes(input.clone())))?.data;
    Ok(Transformed::yes(nodes::filter(step, above)?))
}
