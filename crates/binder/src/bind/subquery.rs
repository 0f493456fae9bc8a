//! Subqueries in expressions. Each becomes a join, unless it is to be a [subplan](super::subplans).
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
use understudy_functions::{self as functions, call, can_fail, is_volatile_call};
use understudy_parser::ast;
use understudy_rewrite::is_repeatable_expression;
use understudy_rewrite::markers::{ANSWER, EXISTS, VALUE, as_marker, has_subquery, marker};
use understudy_rewrite::materialization::share;
use understudy_rewrite::nodes::{self, named};
use understudy_rewrite::shared::Shared;
use understudy_rewrite::subplan::is_subplan;
use understudy_rewrite::{Runs, Subplan};
use understudy_values::{Result, SqlError, SqlType};

use super::constants::{lone_expression, looks_constant};
use super::decorrelate::{correlated, is_correlated, localized};
use super::grouping::{not_grouped, representative};
use super::guards::{
    guard, guard_of_any, one_by_one, paths_to_subqueries, shared_by, without_failures,
};
use super::query::{Output, Rows};
use super::scope::Clause;
use super::subplans::{Usage, calls_for_each_row, is_aggregated, is_picked_by_keys};
use super::volatility::{is_volatile, once_per_row_value, with_steps_kept};
use super::{Binder, Typed};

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
        let address = std::ptr::from_ref(query).addr();
        let is_joined =
            self.scope().whole_conditions.contains(&address) || is_picked_by_keys(&rows.plan);
        let mut tested = Rows { plan: rows.plan.clone(), columns: Vec::new() };
        if let Some(runs) =
            self.runs(&mut tested, if is_joined { Usage::Joined } else { Usage::Once })?
        {
            return Ok(self.subplan(nodes::any_row(rows.plan)?, runs, &[])?.is_not_null());
        } else if tested.is_volatile() {
            rows = Rows { plan: tested.plan, columns: Vec::new() };
        }
        let answer = marker(EXISTS, self.remember(rows), lit(true));
        self.note_question(|| Question::Exists(query.clone()), &answer);
        Ok(answer)
    }

    /// Whether two mentions of the subquery that was bound last could give different answers.
    fn is_last_volatile(&self) -> bool {
        self.subqueries.last().is_some_and(Rows::is_volatile)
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
        if !nodes::contains(&value.expr, is_subplan) && !self.is_last_volatile() {
            self.scope()
                .subqueries
                .iter_mut()
                .for_each(|known| known.push((query.clone(), value.clone())));
        }
        Ok(value)
    }

    pub(super) fn row_subquery(&mut self, query: &ast::Query) -> Result<Vec<Typed>> {
        let mut rows = self.subquery(query)?;
        let usage = if rows.columns.len() > 1 { Usage::Repeatedly } else { Usage::Once };
        if let Some(runs) = self.runs(&mut rows, usage)?.filter(|_| !rows.columns.is_empty()) {
            return self.values_of_subplan(rows, runs);
        } else if rows.columns.len() <= 1 {
            return self.values_of_only_row(rows);
        }
        // Each value is joined to the outer rows separately.
        let rows = self.shared_rows(rows)?;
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

    /// A subquery's rows, of which several questions will be asked.
    fn shared_rows(&mut self, rows: Rows) -> Result<Rows> {
        let Rows { plan, columns } = self.projected(rows)?;
        let used = nodes::columns_of(&plan);
        Ok(Rows { plan: Shared::keep_all(share(plan, &used)?)?, columns })
    }

    /// A value that uses no column, computed once as the subquery `(SELECT value)` would be.
    pub(super) fn in_subquery(&mut self, mut value: Typed) -> Result<Typed> {
        let input =
            self.join_subqueries(nodes::one_row(), std::slice::from_mut(&mut value.expr))?;
        let (plan, mut results) =
            self.aggregate_node(input, Vec::new(), vec![representative(&value)])?;
        self.row_counts.push(self.subqueries.len());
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
        let value = Typed::new(array, sql_type);
        let columns = vec![Output { name: String::new(), value, declared: false, precision: None }];
        let mut rows = Rows { plan, columns };
        if let Some(runs) = self.runs(&mut rows, Usage::Once)? {
            return Ok(self.values_of_subplan(rows, runs)?.remove(0));
        }
        let answer = self.value_of(rows.plan, rows.columns.remove(0).value);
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
        let (mut lefts, mut rows) = (self.fields(left)?, self.subquery(query)?);
        if lefts.len() != rows.columns.len() {
            return Err(SqlError::syntax(format!(
                "subquery has too {} columns",
                if lefts.len() < rows.columns.len() { "many" } else { "few" }
            )));
        }
        if let Some(runs) = self.runs(&mut rows, Usage::Repeatedly)? {
            return self.any_row_of_subplan(lefts, operator, (rows, runs));
        }
        super::query::refuse(&[(
            self.scope().clause == Clause::Plain("JOIN/ON")
                && lefts.iter().any(|left| is_volatile(&left.expr)),
            "comparing a volatile value with a subquery's rows in a join's condition",
        )])?;
        self.compute_each_once(&mut lefts);
        let rows = self.shared_rows(rows)?;
        let rights: Vec<Typed> = rows.columns.iter().map(|output| output.value.clone()).collect();
        let test = self.compare_rows(lefts.clone(), operator, rights.clone())?;
        // Each question of such a subquery reads the outer rows again, with the earlier answers.
        let needs_domain = rows.plan.exists(|node| {
            let is_outer = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(..));
            Ok(!matches!(node, LogicalPlan::Filter(_)) && nodes::node_contains(node, is_outer))
        })?;
        let number = self.remember(rows);
        let unknown = match (lefts.as_slice(), rights.as_slice()) {
            // Asked as two questions of the subquery alone, this needs no join of every row with
            // every other.
            ([left], [right]) if !needs_domain => {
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
                    let (candidates, mut conditions) = self.decorrelate(candidates, &mut plan)?;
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
        let (mut plan, mut answers) = (plan, Vec::<(Expr, Expr)>::new());
        let needs_plan =
            |part: &Expr| as_marker(part).is_some() || once_per_row_value(part).is_some();
        let written = Vec::from_iter(exprs.iter().filter(|it| has_subquery(it)).cloned());
        let paths = paths_to_subqueries(&written);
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
                    // No guard can know what a subplan will say, so it is run in its place too.
                    let mut tests = paths[&number].iter().flatten();
                    if tests.any(|(test, _)| nodes::contains(test, is_subplan))
                        && self.depends_on(&part, plan.schema())
                    {
                        self.as_subplan(&part, &plan)?
                    } else {
                        self.answer(&mut plan, &part, guard_of_any(&paths[&number], &answers)?)?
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

    /// Makes subplans of the marked subqueries that have volatile calls for each row of `outer`. A
    /// join would give one answer to all the rows that are later made of that one.
    pub(super) fn unjoin_volatile(&self, outer: &LogicalPlan, exprs: &mut [Expr]) -> Result<()> {
        let mut pairs = Vec::new();
        for marked in nodes::find_all(exprs.iter(), |part| as_marker(part).is_some()) {
            let (_, number, _) = as_marker(&marked).expect("it was found as one");
            if calls_for_each_row(&self.subqueries[number].plan, outer.schema())? {
                let subplan = self.as_subplan(&marked, outer)?;
                pairs.push((marked, subplan));
            }
        }
        nodes::rewrite_each(exprs, |expr| nodes::substitute(expr, &pairs))
    }

    pub(super) fn as_subplan(&self, marked: &Expr, outer: &LogicalPlan) -> Result<Expr> {
        let (name, number, passes) = as_marker(marked).expect("the caller found a marker");
        self.check_references(number, outer)?;
        let call = |plan| localized(Subplan::call(plan, Runs::EachTime, &[])?, outer.schema());
        if name == EXISTS {
            let rows = self.candidates(number, passes, outer.schema())?;
            return Ok(call(nodes::any_row(rows)?)?.is_not_null());
        }
        let Rows { plan, columns } = &self.subqueries[number];
        call(nodes::project(plan.clone(), vec![columns[0].value.expr.clone()])?)
    }

    /// Extends `plan` by a column with this value, and gives that column.
    pub(super) fn add_column(&mut self, plan: &mut LogicalPlan, value: Expr) -> Result<Expr> {
        let column = self.fresh("once");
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
            let Rows { plan, columns } = &self.subqueries[number];
            (plan.clone(), columns[0].value.expr.clone())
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
        let guarded = self.guarded(LogicalPlan::Aggregate(aggregate), guard, outer)?;
        let LogicalPlan::Aggregate(aggregate) = guarded else { unreachable!("it keeps its nodes") };
        let (right, mut exprs, kind) =
            if is_correlated(&LogicalPlan::Aggregate(aggregate.clone()), outer.schema()) {
                let (right, conditions) =
                    self.decorrelate_aggregate(&aggregate, outer, name == EXISTS)?;
                value = nodes::substitute(value, &super::decorrelate::counts_as_zero(&aggregate))?;
                (right, conditions, JoinType::Left)
            } else {
                // It has one value for the statement, even within the rounds of a recursive query.
                let mut plan = LogicalPlan::Aggregate(aggregate);
                if nodes::plan_contains(&plan, is_volatile_call) {
                    plan = Shared::over(plan);
                    if !self.row_counts.contains(&number) {
                        plan = Shared::keep_all(plan)?;
                    }
                }
                (plan, Vec::new(), JoinType::Inner)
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
        const FINISHERS: [&str; 3] =
            ["array_joined", "continuous_percentile", "discrete_percentile"];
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
