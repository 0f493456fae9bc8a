//! `LIMIT`, `OFFSET` and `FETCH`, and `TABLESAMPLE`.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::functions::core::least;
use datafusion::logical_expr::{Expr, Limit, LogicalPlan, SortExpr, cast, lit};
use understudy_functions::{call, evaluate, has_effect};
use understudy_parser::ast;
use understudy_rewrite::markers::{has_subquery, is_kept_order};
use understudy_rewrite::{Apply, Barrier, Runs, Subplan, nodes};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::Binder;
use super::casts::Coercion;
use super::decorrelate::{correlated, localized, order_of};
use super::from::kept_if_volatile;
use super::query::{Output, refuse, sorted};
use super::row_order::is_tie_breaker;
use super::scope::{Clause, Scope};
use super::subplans::has_endless_recursion;
use super::volatility::{fence, has_effects, with_effects_kept};

/// More rows than any query has. The optimizer adds limits and offsets up, and would overflow.
const MAX_ROWS: i64 = 1 << 55;

/// A query's `ORDER BY`, even if sets or the bodies of functions are computed after the sort.
fn written_order(plan: &LogicalPlan) -> Vec<SortExpr> {
    let mut beneath = std::iter::successors(Some(plan), |node| node.inputs().first().copied());
    let sort = beneath.find(|it| matches!(it, LogicalPlan::Sort(sort) if !is_kept_order(sort)));
    let mut keys = sort.map_or(Vec::new(), order_of);
    // A query whose keys are all constant has no sort, and this one is then a subquery's.
    let is_own = |key: &Expr| key.column_refs().iter().all(|it| plan.schema().has_column(it));
    keys.retain(|key| !is_tie_breaker(key) && is_own(&key.expr));
    keys
}

/// The parser reads `LIMIT ALL` as `LIMIT NULL`. Neither keeps a stored view from having a clause
/// that a real limit would rule out.
fn is_all(count: &ast::Expr) -> bool {
    matches!(count, ast::Expr::Value(it) if it.value == ast::Value::Null)
}

pub fn has_limit(query: &ast::Query) -> bool {
    query.fetch.is_some()
        || matches!(&query.limit_clause,
            Some(ast::LimitClause::LimitOffset { limit: Some(count), .. }) if !is_all(count))
}

/// The clauses of a query in parentheses are also those of the query around it, which cannot then
/// have a second limit.
fn has_order_by(query: &ast::Query) -> bool {
    query.order_by.is_some()
        || matches!(&*query.body, ast::SetExpr::Query(it) if !has_limit(it) && has_order_by(it))
}

impl Binder<'_> {
    /// The `results` are computed above the plan that this gives.
    pub(super) fn limit(
        &mut self,
        mut input: LogicalPlan,
        results: &mut [Output],
        query: &ast::Query,
    ) -> Result<LogicalPlan> {
        let (limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by })
                if limit_by.is_empty() =>
            {
                (limit.as_ref(), offset.as_ref())
            }
            Some(other) => return Err(SqlError::unsupported(other.to_string().trim())),
        };
        let fetch = match (&query.fetch, limit) {
            (Some(_), Some(count)) if !is_all(count) => {
                return Err(SqlError::syntax("multiple LIMIT clauses not allowed"));
            }
            (Some(fetch), _) if fetch.percent => {
                return Err(SqlError::syntax("syntax error at or near \"PERCENT\""));
            }
            (Some(ast::Fetch { quantity: None, .. }), _) => Some(lit(1i64)),
            (Some(ast::Fetch { quantity: count, .. }), _) => {
                self.row_count(count.as_ref(), "LIMIT")?
            }
            (None, count) => self.row_count(count, "LIMIT")?,
        };
        let skip = self.row_count(offset.map(|offset| &offset.value), "OFFSET")?;
        let with_ties = query.fetch.as_ref().is_some_and(|fetch| fetch.with_ties);
        if (query.limit_clause.is_some() || query.fetch.is_some()) && has_effects(results) {
            results.iter_mut().for_each(fence);
        }
        if with_ties && !has_order_by(query) {
            return Err(SqlError::syntax("WITH TIES cannot be specified without ORDER BY clause"));
        } else if with_ties || fetch.iter().chain(&skip).any(has_subquery) {
            return self.limit_by_numbering(input, skip, fetch, with_ties);
        } else if skip.is_none() && fetch.is_none() {
            return Ok(input);
        }
        // `OFFSET 0` is written to keep a reader's expressions from the rows that a query drops.
        // In a correlated query it becomes a numbering of the rows, which does that already.
        let is_reference = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(..));
        if fetch.is_none() && !nodes::plan_contains(&input, is_reference) {
            input = Barrier::over(input);
        }
        let known = |count: &Expr| match count.as_literal()? {
            ScalarValue::Int64(count) => *count,
            _ => None,
        };
        if let Some(skipped) = skip.as_ref().and_then(known).filter(|&it| it > 0)
            && has_effects(results)
        {
            if let Some(kept) = fetch.as_ref().and_then(known) {
                let needed = if kept == 0 { 0 } else { skipped.saturating_add(kept) };
                input = limited(input, None, Some(lit(needed)));
            }
            input = self.with_effects_computed(input, results)?;
        }
        Ok(limited(input, skip, fetch))
    }

    /// Computes the results that have effects, which even the rows that `OFFSET` skips must have.
    fn with_effects_computed(
        &mut self,
        input: LogicalPlan,
        results: &mut [Output],
    ) -> Result<LogicalPlan> {
        let mut computed = Vec::new();
        for expr in results.iter_mut().map(|output| &mut output.value.expr) {
            if nodes::contains(expr, has_effect) {
                let column = self.fresh("result");
                let value = std::mem::replace(expr, Expr::Column(column.clone()));
                computed.push(nodes::named(value, &column));
            }
        }
        with_effects_kept(nodes::extend(input, computed)?)
    }

    /// For a number of rows that is not known beforehand.
    pub(super) fn limit_by_numbering(
        &mut self,
        input: LogicalPlan,
        skip: Option<Expr>,
        fetch: Option<Expr>,
        with_ties: bool,
    ) -> Result<LogicalPlan> {
        let (mut order, tying) = (order_of(&input), written_order(&input));
        let count = |given: Option<Expr>, clause, otherwise: i64| {
            let checked = |given| {
                nodes::coalesce(
                    call("row_count_int8_text", [given, nodes::text(clause)]),
                    lit(otherwise),
                )
            };
            given.map_or(lit(otherwise), checked)
        };
        let (skip, fetch) = (count(skip, "OFFSET", 0), count(fetch, "LIMIT", i64::MAX));
        let is_apart = self.scopes.iter().all(|scope| scope.columns.is_empty());
        if is_apart && !with_ties && order.is_empty() && has_endless_recursion(&input, true) {
            return self.limit_as_subplan(input, [skip, fetch]);
        }
        let (mut plan, position) = self.numbered(input, Vec::new(), order.clone())?;
        let mut place = position.clone();
        if with_ties {
            (plan, place) = self.ranked(plan, tying)?;
            order = vec![Expr::Column(position.clone()).sort(true, false)];
        }
        let past_skipped =
            |column| cast(Expr::Column(column), SqlType::Int8.arrow()) - skip.clone();
        let tests = [
            past_skipped(position).gt(lit(0i64)),
            past_skipped(place).lt_eq(fetch.clone()),
            fetch.gt(lit(0i64)),
        ];
        let (kept, _) = self.within(Scope::default(), Clause::Results, |binder| {
            binder.restrict(plan, nodes::all(tests.into()))
        })?;
        sorted(kept, order)
    }

    /// Computes the numbers first, and then runs a plain limit with them. Unlike a test of the
    /// rows' positions, that stops its input.
    fn limit_as_subplan(&mut self, input: LogicalPlan, counts: [Expr; 2]) -> Result<LogicalPlan> {
        let mut counts = counts.map(|count| least().call(vec![count, lit(MAX_ROWS)]));
        let mut row = self.join_subqueries(nodes::one_row(), &mut counts)?;
        for count in &mut counts {
            *count = correlated(self.add_column(&mut row, count.clone())?, row.schema())?;
        }
        let ([skip, fetch], columns) = (counts, nodes::columns_of(&input));
        let call = Subplan::call(limited(input, Some(skip), Some(fetch)), Runs::EachTime, &[])?;
        let call = localized(call, row.schema())?;
        nodes::project(Apply::over(row, call, false)?, columns)
    }

    fn row_count(
        &mut self,
        count: Option<&ast::Expr>,
        clause: &'static str,
    ) -> Result<Option<Expr>> {
        let Some(count) = count else { return Ok(None) };
        let (count, _) =
            self.within(Scope::default(), Clause::Plain(clause), |binder| binder.bind(count))?;
        let mut count = self.cast(count, SqlType::Int8, Coercion::Assignment)?;
        if count.expr.is_volatile() {
            count = self.in_subquery(count)?;
        }
        let count = count.expr;
        if has_subquery(&count) {
            return Ok(Some(count));
        }
        evaluate(&call("row_count_int8_text", [count.clone(), nodes::text(clause)])).transpose()?;
        Ok(match evaluate(&count) {
            Some(Ok(ScalarValue::Int64(None))) => None,
            Some(Ok(ScalarValue::Int64(Some(MAX_ROWS..)))) => Some(lit(MAX_ROWS)),
            _ => Some(count),
        })
    }

    /// `SYSTEM` may choose whole pages, and so may as well choose single rows.
    pub(super) fn sample(
        &mut self,
        plan: LogicalPlan,
        sample: &ast::TableSampleKind,
    ) -> Result<LogicalPlan> {
        use ast::TableSampleMethod::{Bernoulli, System};
        let ast::TableSampleKind::AfterTableAlias(sample) = sample else {
            return Err(SqlError::syntax("syntax error at or near \"TABLESAMPLE\""));
        };
        refuse(&[(sample.seed.is_some(), "REPEATABLE in TABLESAMPLE")])?;
        let (Some(Bernoulli | System), Some(ast::TableSampleQuantity { value, unit: None, .. })) =
            (&sample.name, &sample.quantity)
        else {
            return Err(SqlError::unsupported(sample));
        };
        let (percent, _) =
            self.within(Scope::default(), Clause::SingleRow, |binder| binder.bind(value))?;
        let percent = self.coerce(percent, SqlType::Float8)?.expr;
        if let Some(Ok(ScalarValue::Float64(known))) = evaluate(&percent)
            && !known.is_some_and(|percent| (0.0..=100.0).contains(&percent))
        {
            return Err(SqlState::new("2202H").error("sample percentage must be between 0 and 100"));
        }
        let drawn = self.call("random", &[])?.expr;
        kept_if_volatile(nodes::filter(plan, vec![(drawn * lit(100.0)).lt(percent)])?)
    }
}

fn limited(input: LogicalPlan, skip: Option<Expr>, fetch: Option<Expr>) -> LogicalPlan {
    let (skip, fetch) = (skip.map(Box::new), fetch.map(Box::new));
    LogicalPlan::Limit(Limit { skip, fetch, input: Arc::new(input) })
}
