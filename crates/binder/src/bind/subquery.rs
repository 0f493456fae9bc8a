//! Subqueries in expressions, each of which becomes a join.
//!
//! A subquery is bound where it is met, and stands in its expression as a marker until the rows
//! that the expression is computed over are planned. There are two markers. *Exists* asks whether
//! any row passes a test; *value* gives an expression over the only row. `IN`, `ANY` and `ALL` are
//! made of these:
//!
//! ```text
//! x IN (S)  =  exists(S where x = y)  OR  (NULL AND exists(S where (x = y) IS NULL))
//! ```
//!
//! As a whole condition of `WHERE`, *exists* is a semi-join or anti-join. Anywhere else it is a
//! count.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, JoinType, Limit, LogicalPlan, Operator, lit,
};
use understudy_functions::{self as functions, call, can_fail, has_effect, is_volatile_call};
use understudy_parser::ast;
use understudy_rewrite::drawn_numbers::COMPUTED_ONCE;
use understudy_rewrite::is_repeatable_expression;
use understudy_rewrite::markers::{EXISTS, VALUE, as_marker, has_subquery, marker};
use understudy_rewrite::materialization::share;
use understudy_rewrite::nodes::{self, named};
use understudy_rewrite::other_mentions::ANSWER;
use understudy_rewrite::shared::Shared;
use understudy_values::{Result, SqlError, SqlType};

use super::constants::{lone_expression, looks_constant};
use super::decorrelate::{correlated, is_correlated, localized, varying_with};
use super::grouping::{not_grouped, representative};
use super::guards::{
    guard, guard_of_any, one_by_one, paths_to_subqueries, shared_by, shares_correlated_rows,
    without_failures,
};
use super::pairing::Usage;
use super::query::{Output, Rows};
use super::scope::Clause;
use super::volatile_lists::is_aggregated;
use super::volatility::{is_volatile, once_per_row_value, with_steps_kept};
use super::{Binder, Typed};

/// A volatile call reads its outer rows twice, so each one that is joined to the result of the last
/// doubles the plan. More than so many are [answered apart](Binder::answer_apart).
const MAX_CALLS_IN_A_CHAIN: usize = 4;

/// What an expression asks of a subquery, other than its only value.
#[derive(Clone, PartialEq)]
pub enum Question {
    Exists(ast::Query),
    Array(ast::Query),
    Any(Vec<Typed>, Operator, ast::Query),
    /// One of several values of its only row.
    Field(usize, ast::Query),
}

impl Binder<'_> {
    fn subquery(&mut self, query: &ast::Query) -> Result<Rows> {
        if self.scope().clause == Clause::SingleRow {
            return Err(SqlError::unsupported("a subquery here"));
        }
        self.rows_of_query(query, &[])
    }

    fn remember(&mut self, rows: Rows) -> usize {
        self.subqueries.push(rows);
        self.subqueries.len() - 1
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> Result<Expr> {
        let mut rows = self.subquery(query)?;
        for output in &rows.columns {
            self.known(output.value.clone())?;
        }
        // PostgreSQL drops the select list, unless that has an aggregate.
        if is_one_aggregated_row(&rows.plan) || is_aggregated(&rows.plan) {
            rows.plan = with_steps_kept(rows.plan, rows.columns.iter().map(|it| &it.value.expr))?;
        }
        let answer = marker(EXISTS, self.remember(rows), lit(true));
        self.note_question(|| Question::Exists(query.clone()), &answer);
        Ok(answer)
    }

    /// Whether two mentions of the subquery that was bound last could give different answers.
    fn is_last_volatile(&self) -> bool {
        let Rows { plan, columns } = &self.subqueries[self.subqueries.len() - 1];
        nodes::plan_contains(plan, is_volatile_call)
            || columns.iter().any(|output| output.value.expr.is_volatile())
    }

    /// Keeps it in case it is part of a grouping key, or repeats one.
    fn note_question(&mut self, question: impl FnOnce() -> Question, answer: &Expr) {
        if self.scope().subqueries.is_some() && !self.is_last_volatile() {
            self.scope().questions.push((question(), answer.clone()));
        }
    }

    pub(super) fn scalar_subquery(&mut self, query: &ast::Query) -> Result<Typed> {
        // A constant needs no join, and can then choose slices and skip segments.
        if self.scope().clause != Clause::SingleRow
            && let Some(lone) = lone_expression(query).filter(|it| looks_constant(it, |_| true))
            && let Ok(value) = self.padding_scale(false, |binder| binder.bind_known(lone))
            && !nodes::contains(&value.expr, |part| matches!(part, Expr::Unnest(_)))
        {
            return Ok(value);
        }
        let earlier = self.scope().subqueries.iter().flatten().find(|(known, _)| known == query);
        if let Some(value) = earlier.map(|(_, value)| value.clone()) {
            if self.notes_places() {
                self.subquery(query)?;
            }
            return Ok(value);
        }
        let Ok([value]) = <[Typed; 1]>::try_from(self.row_subquery(query)?) else {
            return Err(SqlError::syntax("subquery must return only one column"));
        };
        if !self.is_last_volatile() {
            self.scope()
                .subqueries
                .iter_mut()
                .for_each(|known| known.push((query.clone(), value.clone())));
        }
        Ok(value)
    }

    pub(super) fn row_subquery(&mut self, query: &ast::Query) -> Result<Vec<Typed>> {
        let rows = self.subquery(query)?;
        if rows.columns.len() <= 1 {
            return self.values_of_only_row(rows);
        }
        // Each value is joined to the outer rows separately.
        let rows = self.shared_rows(rows, Usage::Values)?;
        let values = self.values_of_only_row(rows)?;
        for (nth, value) in values.iter().enumerate() {
            self.note_question(|| Question::Field(nth, query.clone()), &value.expr);
        }
        Ok(values)
    }

    /// Markers for the values of a subquery that must not give more than one row.
    pub(super) fn values_of_only_row(
        &mut self,
        Rows { plan, columns }: Rows,
    ) -> Result<Vec<Typed>> {
        let mut values = columns
            .into_iter()
            .map(|output| self.known(output.value))
            .collect::<Result<Vec<_>>>()?;
        // What lies above that aggregation is computed after the join, for each outer row.
        let is_fixed = values.iter().all(|value| is_repeatable_expression(&value.expr))
            && !(values.iter().any(|value| value.expr.contains_outer())
                && nodes::plan_contains(&plan, is_volatile_call));
        let plan = match is_fixed && is_one_aggregated_row(&plan) {
            true => plan,
            false => {
                let aggregates =
                    values.iter().map(representative).chain([nodes::count_rows(None)]).collect();
                let (plan, mut results) = self.aggregate_node(plan, Vec::new(), aggregates)?;
                let count = results.pop().expect("added above");
                values.iter_mut().zip(results).for_each(|(value, result)| {
                    value.expr = call("only_row", [result, count.clone()])
                });
                plan
            }
        };
        Ok(values.into_iter().map(|value| self.value_of(plan.clone(), value)).collect())
    }

    /// A marker for the value of a function's body, which has one column and at most one row.
    pub(super) fn value_of_call(&mut self, body: Rows) -> Result<Typed> {
        let value = self.values_of_only_row(body)?.remove(0);
        let number = self.subqueries.len() - 1;
        if nodes::plan_contains(&self.subqueries[number].plan, is_volatile_call) {
            self.volatile_calls.push(number);
        }
        Ok(value)
    }

    /// The plan of a subquery's value. That of a volatile call is correlated with a new column of
    /// `outer`, since each row makes the call whatever its arguments are.
    fn plan_of_value(&mut self, number: usize, outer: &mut LogicalPlan) -> Result<LogicalPlan> {
        let mut plan = self.subqueries[number].plan.clone();
        if !self.volatile_calls.contains(&number) {
            return Ok(plan);
        }
        if nodes::plan_contains(&plan, has_effect)
            && let Some(turn) = self.number_turns(outer)?
        {
            plan = varying_with(plan, &correlated(turn, outer.schema())?)?;
        }
        let unique = self.call("gen_random_uuid", &[])?.expr;
        let tag = self.add_column(outer, unique)?;
        varying_with(plan, &correlated(tag, outer.schema())?)
    }

    /// Whether this part marks the value of a volatile function's body.
    pub(super) fn is_volatile_marker(&self, part: &Expr) -> bool {
        as_marker(part).is_some_and(|(_, number, _)| self.volatile_calls.contains(&number))
    }

    /// Those markers in `exprs`, and the markers that they guard, unless a window, a set or another
    /// subquery needs their values.
    pub(super) fn free_volatile_markers(&self, exprs: &[Expr]) -> Vec<Expr> {
        let is_volatile = |part: &Expr| self.is_volatile_marker(part);
        if !exprs.iter().any(|expr| nodes::contains(expr, is_volatile)) {
            return Vec::new();
        }
        let is_step = |part: &Expr| {
            matches!(part, Expr::WindowFunction(_) | Expr::Unnest(_))
                || as_marker(part).is_some()
                || once_per_row_value(part).is_some()
        };
        let paths = paths_to_subqueries(exprs);
        let is_guarded = |part: &Expr| {
            let paths = as_marker(part).and_then(|(_, number, _)| paths.get(&number));
            let mut tests = paths.into_iter().flatten().flatten();
            tests.any(|(test, _)| nodes::contains(test, is_volatile))
        };
        let steps = nodes::find_all(exprs, is_step).into_iter();
        let (mut markers, steps): (Vec<_>, Vec<_>) =
            steps.partition(|it| is_volatile(it) || is_guarded(it));
        markers.retain(|marked| !steps.iter().any(|it| nodes::contains(it, |it| it == marked)));
        markers
    }

    /// A subquery's rows, of which several questions will be asked.
    fn shared_rows(&mut self, rows: Rows, usage: Usage) -> Result<Rows> {
        let Rows { plan, columns } = self.projected(rows)?;
        let used = nodes::columns_of(&plan);
        let shared = share(plan.clone(), &used)?;
        // A part that is shared by itself would come to refer to the outer rows. No `CASE` could
        // then guard the subquery, and each such part would multiply the plan's size.
        if Shared::of(&shared).is_none() && !nodes::plan_contains(&plan, has_effect) {
            self.keep_shared_rows(&plan)?;
            return Ok(Rows { plan: shared, columns });
        }
        Ok(Rows { plan: share(self.with_calls_for_each_row(plan, usage)?, &used)?, columns })
    }

    /// A value that uses no column, computed once as the subquery `(SELECT value)` would be.
    pub(super) fn in_subquery(&mut self, mut value: Typed) -> Result<Typed> {
        let input =
            self.join_subqueries(nodes::one_row(), std::slice::from_mut(&mut value.expr))?;
        let (plan, mut results) =
            self.aggregate_node(input, Vec::new(), vec![representative(&value)])?;
        Ok(self.value_of(plan, Typed::new(results.remove(0), value.sql_type)))
    }

    /// `value` is over `plan`, which is an aggregation without keys.
    fn value_of(&mut self, plan: LogicalPlan, value: Typed) -> Typed {
        let sql_type = value.sql_type;
        let number = self.remember(Rows {
            plan,
            columns: vec![Output { name: String::new(), value, declared: false, precision: None }],
        });
        Typed::new(marker(VALUE, number, nodes::witness(sql_type)), sql_type)
    }

    /// `ARRAY (query)`, in the query's order.
    pub(super) fn array_subquery(&mut self, query: &ast::Query) -> Result<Typed> {
        let Rows { plan, columns } = self.subquery(query)?;
        let Ok([output]) = <[Output; 1]>::try_from(columns) else {
            return Err(SqlError::syntax("subquery must return only one column"));
        };
        let (element, order) = (self.element(output.value)?, super::decorrelate::order_of(&plan));
        let gathered = AggregateFunction::new_udf(
            functions::GATHER.clone(),
            vec![element.expr],
            false,
            None,
            order,
            None,
        );
        let (plan, mut results) =
            self.aggregate_node(plan, Vec::new(), vec![Expr::AggregateFunction(gathered)])?;
        let sql_type = element.sql_type.array();
        let array = nodes::coalesce(results.remove(0), nodes::witness(sql_type));
        let answer = self.value_of(plan, Typed::new(array, sql_type));
        self.note_question(|| Question::Array(query.clone()), &answer.expr);
        Ok(answer)
    }

    /// `left operator ANY (query)`.
    pub(super) fn any_row(
        &mut self,
        left: &ast::Expr,
        operator: Operator,
        query: &ast::Query,
    ) -> Result<Expr> {
        let (mut lefts, rows) = (self.fields(left)?, self.subquery(query)?);
        if lefts.len() != rows.columns.len() {
            return Err(SqlError::syntax(format!(
                "subquery has too {} columns",
                if lefts.len() < rows.columns.len() { "many" } else { "few" }
            )));
        }
        super::query::refuse(&[(
            self.scope().clause == Clause::Plain("JOIN/ON")
                && lefts.iter().any(|left| is_volatile(&left.expr)),
            "comparing a volatile value with a subquery's rows in a join's condition",
        )])?;
        self.compute_each_once(&mut lefts);
        let is_key = operator == Operator::Eq && lefts.iter().any(|it| it.expr.any_column_refs());
        let rows = self.shared_rows(rows, if is_key { Usage::Compared } else { Usage::Values })?;
        let rights: Vec<Typed> = rows.columns.iter().map(|output| output.value.clone()).collect();
        let test = self.compare_rows(lefts.clone(), operator, rights.clone())?;
        let number = self.remember(rows);
        let unknown = match (lefts.as_slice(), rights.as_slice()) {
            // Asked as two questions of the subquery alone, this needs no join of every row with
            // every other.
            ([left], [right]) => {
                let any_is_null = marker(EXISTS, number, right.expr.clone().is_null());
                any_is_null.or(self.known(left.clone())?.expr.is_null().and(marker(
                    EXISTS,
                    number,
                    lit(true),
                )))
            }
            _ => marker(EXISTS, number, test.clone().is_null()),
        };
        let answer = marker(EXISTS, number, test).or(unknown.and(lit(SqlType::Bool.null())));
        self.note_question(|| Question::Any(lefts, operator, query.clone()), &answer);
        Ok(answer)
    }

    /// Keeps the rows for which `condition` is true. Tests without subqueries come first.
    pub(super) fn restrict(&mut self, plan: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
        let plan = super::narrowing::with_narrow_domains(plan, &condition)?;
        if !has_subquery(&condition) {
            return nodes::filter(plan, vec![condition]);
        }
        let mut tests = Vec::new();
        tests_of_truth(condition, true, &mut tests);
        let (with_subqueries, plain) = tests.into_iter().partition(has_subquery);
        let mut plan = nodes::filter(plan, plain)?;
        let mut remaining = Vec::new();
        for test in Vec::into_iter(with_subqueries) {
            let (kind, question) = if let Expr::Not(inner) = &test {
                (JoinType::LeftAnti, &**inner)
            } else {
                (JoinType::LeftSemi, &test)
            };
            match as_marker(question) {
                Some((EXISTS, number, passes))
                    if !has_subquery(passes)
                        && !is_volatile(passes)
                        && self.depends_on(question, plan.schema()) =>
                {
                    let candidates = self.candidates(number, passes, plan.schema())?;
                    let usage =
                        if is_aggregated(&candidates) { Usage::Tested } else { Usage::Joined };
                    let (candidates, mut conditions) =
                        self.decorrelate(candidates, &mut plan, usage)?;
                    let candidates = self.isolated(candidates, &mut conditions)?;
                    plan = nodes::join(plan, candidates, kind, conditions)?;
                }
                _ => remaining.push(test),
            }
        }
        let plan = self.join_subqueries(plan, &mut remaining)?;
        nodes::filter(plan, remaining)
    }

    /// Whether a marker's answer varies with the columns of `outer`.
    pub(super) fn depends_on(&self, marked: &Expr, outer: &DFSchema) -> bool {
        nodes::contains(marked, |part| match (part, as_marker(part)) {
            (Expr::Column(column), _) => outer.has_column(column),
            (_, Some((_, number, _))) => {
                let Rows { plan, columns } = &self.subqueries[number];
                is_correlated(plan, outer)
                    || columns
                        .iter()
                        .any(|output| super::decorrelate::refers_to(&output.value.expr, outer))
            }
            _ => false,
        })
    }

    /// Whether a subquery that `exprs` mark refers to this column of the query around it.
    pub(super) fn subqueries_use(&self, exprs: &[Expr], column: &Column) -> bool {
        let is_use =
            |part: &Expr| matches!(part, Expr::OuterReferenceColumn(_, named) if named == column);
        let uses = |part: &Expr| {
            as_marker(part).map(|(_, number, _)| &self.subqueries[number]).is_some_and(
                |Rows { plan, columns }| {
                    nodes::plan_contains(plan, is_use)
                        || columns.iter().any(|output| nodes::contains(&output.value.expr, is_use))
                },
            )
        };
        exprs.iter().any(|expr| nodes::contains(expr, uses))
    }

    /// The subquery's rows that pass a test, which may name the columns of `outer`.
    fn candidates(&self, number: usize, passes: &Expr, outer: &DFSchema) -> Result<LogicalPlan> {
        let plan = self.subqueries[number].plan.clone();
        let passes = correlated(passes.clone(), outer)?;
        nodes::filter(
            plan,
            split_conjunction_owned(passes).into_iter().filter(|test| *test != lit(true)).collect(),
        )
    }

    /// Joins to `plan` each subquery that `exprs` mark, and puts its answer in the marker's place.
    /// Values that are marked to be computed once for each row become columns too.
    pub(super) fn join_subqueries(
        &mut self,
        plan: LogicalPlan,
        exprs: &mut [Expr],
    ) -> Result<LogicalPlan> {
        self.join_subqueries_but(plan, exprs, &[])
    }

    /// The same, except for the markers that are to be joined `later`.
    pub(super) fn join_subqueries_but(
        &mut self,
        plan: LogicalPlan,
        exprs: &mut [Expr],
        later: &[Expr],
    ) -> Result<LogicalPlan> {
        let (mut plan, mut answers) = (plan, Vec::<(Expr, Expr)>::new());
        let needs_plan = |part: &Expr| {
            (as_marker(part).is_some() && !later.contains(part))
                || once_per_row_value(part).is_some()
        };
        let written = Vec::from_iter(exprs.iter().filter(|it| has_subquery(it)).cloned());
        let paths = paths_to_subqueries(&written);
        let mut calls =
            nodes::find_all(&written, |it| self.is_volatile_marker(it) && needs_plan(it));
        if !calls.is_empty() {
            // They are made anew for each outer row that the expressions beside them refer to.
            let outer = nodes::find_all(&*exprs, |it| matches!(it, Expr::OuterReferenceColumn(..)));
            let always_true = outer.into_iter().map(|it| call("unchanged", [lit(true), it]));
            plan = nodes::filter(plan, always_true.collect())?;
        }
        // A subquery that is computed for each row reads its outer rows twice too.
        let is_drawn = |part: &Expr| {
            let Some((VALUE, number, _)) = as_marker(part) else { return false };
            let subquery = &self.subqueries[number].plan;
            nodes::plan_contains(subquery, is_volatile_call)
                && !nodes::plan_contains(subquery, has_effect)
                && is_correlated(subquery, plan.schema())
        };
        let drawn = nodes::find_all(&written, |it| needs_plan(it) && is_drawn(it));
        if drawn.len() > MAX_CALLS_IN_A_CHAIN {
            calls.extend(drawn);
        }
        let has_many_calls = calls.len() > MAX_CALLS_IN_A_CHAIN;
        let tagged = has_many_calls.then(|| self.tagged_and_shared(&mut plan)).transpose()?;
        let mut answer = |part: Expr| {
            if !needs_plan(&part) {
                return Ok(Transformed::no(part));
            }
            if let Some((_, known)) = answers.iter().find(|(question, _)| *question == part) {
                return Ok(Transformed::yes(known.clone()));
            }
            let found = match once_per_row_value(&part) {
                Some(value) => self.add_column(&mut plan, value.clone())?,
                None => {
                    let (_, number, _) = as_marker(&part).expect("it needs a plan");
                    let guard = guard_of_any(&paths[&number], &answers)?;
                    match tagged.as_ref().filter(|_| calls.contains(&part)) {
                        Some(tagged) => self.answer_apart(&mut plan, tagged, &part, guard)?,
                        None => self.answer(&mut plan, &part, guard)?,
                    }
                }
            };
            answers.push((part, found.clone()));
            Ok(Transformed::yes(found))
        };
        nodes::rewrite_each(
            exprs.iter_mut().filter(|expr| nodes::contains(expr, needs_plan)),
            |expr| Ok(expr.transform_up(&mut answer)?.data),
        )?;
        Ok(plan)
    }

    /// Gives the rows a unique tag, and returns a copy of them with that column.
    fn tagged_and_shared(&mut self, plan: &mut LogicalPlan) -> Result<(LogicalPlan, Expr)> {
        let unique = self.call("gen_random_uuid", &[])?.expr;
        let tag = self.add_column(plan, unique)?;
        self.share_outer_rows(plan, &nodes::columns_of(plan))?;
        Ok((plan.clone(), tag))
    }

    /// Answers a call for a copy of the `rows` that `plan` began with, and joins it by their `tag`.
    fn answer_apart(
        &mut self,
        plan: &mut LogicalPlan,
        (rows, tag): &(LogicalPlan, Expr),
        marked: &Expr,
        guard: Option<Expr>,
    ) -> Result<Expr> {
        // The guard may need an earlier answer.
        if guard.iter().flat_map(Expr::column_refs).any(|it| !rows.schema().has_column(it)) {
            return self.answer(plan, marked, guard);
        }
        let mut rows = rows.clone();
        let mut exprs = [self.answer(&mut rows, marked, guard)?, tag.clone()];
        let answers = self.isolated(rows, &mut exprs)?;
        let [value, their_tag] = exprs;
        *plan =
            nodes::join(plan.clone(), answers, JoinType::Left, vec![tag.clone().eq(their_tag)])?;
        Ok(value)
    }

    /// Extends `plan` by a column with this value, and gives that column.
    pub(super) fn add_column(&mut self, plan: &mut LogicalPlan, value: Expr) -> Result<Expr> {
        let column = self.fresh(COMPUTED_ONCE);
        *plan = nodes::extend(plan.clone(), vec![named(value, &column)])?;
        Ok(Expr::Column(column))
    }

    /// For an outer join's condition, whose subqueries must be answered on one side before the
    /// join.
    pub(super) fn join_subqueries_to_either(
        &mut self,
        mut left: LogicalPlan,
        mut right: LogicalPlan,
        conditions: &mut [Expr],
    ) -> Result<(LogicalPlan, LogicalPlan)> {
        let written = conditions.to_vec();
        let paths = paths_to_subqueries(&written);
        for marked in nodes::find_all(conditions.iter(), |part| as_marker(part).is_some()) {
            let side = match (
                self.depends_on(&marked, left.schema()),
                self.depends_on(&marked, right.schema()),
            ) {
                (true, true) => {
                    return Err(SqlError::unsupported(
                        "a subquery that refers to both sides of an outer join's condition",
                    ));
                }
                (true, false) => &mut left,
                (false, _) => &mut right,
            };
            // Only the conditions on that side's own columns can guard it there.
            let path = shared_by(&paths[&as_marker(&marked).expect("it was found as one").1]);
            let is_own =
                |test: &Expr| test.column_refs().iter().all(|it| side.schema().has_column(it));
            let (first, rest) = path.split_at(path.iter().take_while(|it| is_own(it.0)).count());
            // The operands of a test of both sides would be computed for unmatched rows too.
            let rest = one_by_one(rest);
            let is_safe = |test: &Expr| is_own(test) && !nodes::contains(test, can_fail);
            let (next, later) = rest.split_at(rest.iter().take_while(|it| is_safe(it.0)).count());
            // Those after any other may need protection themselves, which they cannot be given.
            let mut harmless = Vec::new();
            for &(test, needs) in later.iter().filter(|it| is_own(it.0)) {
                harmless.extend(without_failures(test, side.schema())?.map(|test| (test, needs)));
            }
            let later = harmless.iter().map(|(test, needs)| (test, *needs));
            let guard =
                guard(&Vec::from_iter(first.iter().chain(next).copied().chain(later)), &[])?;
            let is_guarded = guard.is_some();
            let mut answer = [match guard {
                Some(guard) => nodes::case(vec![(guard, marked.clone())], lit(ScalarValue::Null)),
                None => marked.clone(),
            }];
            *side = self.join_subqueries(side.clone(), &mut answer)?;
            let pair = match answer {
                [Expr::Case(mut case)] if is_guarded => {
                    [(marked, *case.when_then_expr.remove(0).1)]
                }
                [answer] => [(marked, answer)],
            };
            nodes::rewrite_each(conditions.iter_mut(), |condition| {
                nodes::substitute(condition, &pair)
            })?;
        }
        Ok((left, right))
    }

    fn answer(
        &mut self,
        outer: &mut LogicalPlan,
        marked: &Expr,
        guard: Option<Expr>,
    ) -> Result<Expr> {
        let (name, number, argument) = as_marker(marked).expect("the caller found a marker");
        self.check_references(number, outer)?;
        let (plan, value) = if name == VALUE {
            (
                self.plan_of_value(number, outer)?,
                self.subqueries[number].columns[0].value.expr.clone(),
            )
        } else {
            if let Expr::IsNull(tested) = argument
                && tested.try_as_col().is_some()
                && !tested.nullable(self.subqueries[number].plan.schema()).unwrap_or(true)
            {
                return Ok(lit(false));
            }
            let mut candidates = self.candidates(number, argument, outer.schema())?;
            if !nodes::plan_contains(&candidates, |part| {
                matches!(part, Expr::OuterReferenceColumn(..))
            }) {
                candidates = LogicalPlan::Limit(Limit {
                    skip: None,
                    fetch: Some(Box::new(lit(1i64))),
                    input: Arc::new(candidates),
                });
            }
            let (plan, mut results) =
                self.aggregate_node(candidates, Vec::new(), vec![nodes::count_rows(None)])?;
            (plan, results.remove(0).gt(lit(0i64)))
        };
        let (aggregate, mut value) = beneath_projections(plan, value)?;
        let usage = if name == VALUE { Usage::Values } else { Usage::Tested };
        let plan = LogicalPlan::Aggregate(aggregate);
        let varied = self.with_lists_for_each_row(plan.clone(), outer.schema(), usage)?;
        // Shared rows cannot be guarded once they refer to the outer query.
        let guarded = if shares_correlated_rows(&varied, outer.schema())? {
            let guarded = self.guarded(plan, guard, outer)?;
            self.with_lists_for_each_row(guarded, outer.schema(), usage)?
        } else {
            self.guarded(varied, guard, outer)?
        };
        let LogicalPlan::Aggregate(aggregate) = guarded else { unreachable!("it keeps its nodes") };
        let (right, mut exprs, kind) =
            if is_correlated(&LogicalPlan::Aggregate(aggregate.clone()), outer.schema()) {
                let (right, conditions) =
                    self.decorrelate_aggregate(&aggregate, outer, name == EXISTS)?;
                value = nodes::substitute(value, &super::decorrelate::counts_as_zero(&aggregate))?;
                (right, conditions, JoinType::Left)
            } else {
                // It has one value for the statement, even within the rounds of a recursive query.
                let plan =
                    self.with_calls_for_each_row(LogicalPlan::Aggregate(aggregate), usage)?;
                let varies = nodes::plan_contains(&plan, is_volatile_call);
                (if varies { Shared::over(plan) } else { plan }, Vec::new(), JoinType::Inner)
            };
        let right = self.finish_arrays(right, &mut value)?;
        exprs.push(value);
        let right = self.isolated(right, &mut exprs)?;
        let value = localized(exprs.pop().expect("added above"), outer.schema())?;
        *outer = nodes::join(outer.clone(), right, kind, exprs)?;
        Ok(value)
    }

    /// Takes a percentile, or the like, of a gathered array before a join gives a copy of that
    /// array to every row.
    fn finish_arrays(&mut self, plan: LogicalPlan, value: &mut Expr) -> Result<LogicalPlan> {
        const FINISHERS: [&str; 4] =
            ["array_joined", "array_total", "continuous_percentile", "discrete_percentile"];
        let is_finisher = |part: &Expr| {
            matches!(part, Expr::ScalarFunction(call) if FINISHERS.contains(&call.name())
                && call.args[0].try_as_col().is_some_and(|array| plan.schema().has_column(array))
                && call.args[1..].iter().all(|argument| argument.as_literal().is_some()))
        };
        let (mut added, mut pairs) = (Vec::new(), Vec::new());
        for finished in nodes::find_all([&*value], is_finisher) {
            let column = self.fresh("finished");
            added.push(named(finished.clone(), &column));
            pairs.push((finished, Expr::Column(column)));
        }
        *value = nodes::substitute(std::mem::take(value), &pairs)?;
        nodes::extend(plan, added)
    }

    /// After grouping, a subquery may refer only to the columns that were grouped by.
    fn check_references(&self, number: usize, outer: &LogicalPlan) -> Result<()> {
        let Some(scope) = self.scopes.last().filter(|it| it.is_grouped) else { return Ok(()) };
        let lost = scope
            .columns
            .iter()
            .map(|known| &known.column)
            .filter(|column| !outer.schema().has_column(column));
        for column in lost {
            if nodes::plan_contains(
                &self.subqueries[number].plan,
                |part| matches!(part, Expr::OuterReferenceColumn(_, named) if named == column),
            ) {
                return Err(not_grouped(column));
            }
        }
        Ok(())
    }

    /// Only the columns that `exprs` use, under fresh names, so that one subquery can be joined
    /// more than once.
    fn isolated(&mut self, plan: LogicalPlan, exprs: &mut [Expr]) -> Result<LogicalPlan> {
        let used = nodes::find_all(exprs.iter(), |part| {
            part.try_as_col().is_some_and(|column| plan.schema().has_column(column))
        });
        let fresh: Vec<_> = used.iter().map(|_| self.fresh(ANSWER)).collect();
        let pairs: Vec<(Expr, Expr)> =
            used.iter().cloned().zip(fresh.iter().cloned().map(Expr::Column)).collect();
        nodes::rewrite_each(exprs, |expr| nodes::substitute(expr, &pairs))?;
        nodes::project(
            plan,
            used.into_iter().zip(&fresh).map(|(expr, column)| named(expr, column)).collect(),
        )
    }
}

/// Splits a condition into tests that all pass exactly when it is `wanted`, and not null or the
/// opposite.
fn tests_of_truth(condition: Expr, wanted: bool, tests: &mut Vec<Expr>) {
    let is_or_null = |right: &Expr| {
        matches!(right, Expr::BinaryExpr(and)
        if and.op == Operator::And && *and.right == lit(SqlType::Bool.null()))
    };
    match condition {
        Expr::Not(inner) => tests_of_truth(*inner, !wanted, tests),
        Expr::BinaryExpr(or) if wanted && or.op == Operator::Or && is_or_null(&or.right) => {
            tests_of_truth(*or.left, true, tests)
        }
        Expr::BinaryExpr(and)
            if !wanted && and.op == Operator::And && *and.right == lit(SqlType::Bool.null()) =>
        {
            tests_of_truth(*and.left, false, tests);
        }
        Expr::BinaryExpr(both) if both.op == if wanted { Operator::And } else { Operator::Or } => {
            tests_of_truth(*both.left, wanted, tests);
            tests_of_truth(*both.right, wanted, tests);
        }
        other => tests.push(if wanted { other } else { !other }),
    }
}

pub fn is_one_aggregated_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(projection) => {
            projection.expr.iter().all(is_repeatable_expression)
                && is_one_aggregated_row(&projection.input)
        }
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        _ => false,
    }
}

/// The aggregation under a plan of one aggregated row, and `value` in terms of its results.
fn beneath_projections(mut plan: LogicalPlan, mut value: Expr) -> Result<(Aggregate, Expr)> {
    while let LogicalPlan::Projection(projection) = &plan {
        let pairs: Vec<_> = nodes::columns_of(&plan)
            .into_iter()
            .zip(projection.expr.iter().cloned().map(Expr::unalias))
            .collect();
        value = nodes::substitute(value, &pairs)?;
        plan = projection.input.as_ref().clone();
    }
    let LogicalPlan::Aggregate(aggregate) = plan else {
        return Err(SqlError::internal("a subquery's value was not aggregated"));
    };
    Ok((aggregate, value))
}
