//! A whole query: its body and the order and limit of its result.

use std::sync::Arc;

use datafusion::logical_expr::{Expr, LogicalPlan, Sort, SortExpr};
use understudy_functions::Effects;
use understudy_parser::ast;
use understudy_rewrite::nodes::{self, named};
use understudy_values::{Result, ResultColumn, SqlError, SqlState};

use super::limits::has_limit;
use super::listed_rows::{Part, slots_of};
use super::scope::{Clause, Scope, ScopeColumn};
use super::volatility::with_effects_for_all_rows;
use super::{Binder, Typed};

/// A common table is bound afresh wherever it is named, so a chain of them can double the work at
/// each link.
const MAX_QUERIES: usize = 5_000;
const MAX_QUERY_DEPTH: usize = 100;

/// A plan and the expressions over it that are a query's result. They are projected only when their
/// consumer has said which types it wants, because until then a literal's may be unknown.
#[derive(Clone)]
pub struct Rows {
    pub plan: LogicalPlan,
    pub columns: Vec<Output>,
}

#[derive(Clone)]
pub struct Output {
    pub name: String,
    pub value: Typed,
    /// As [`ScopeColumn::declared`].
    pub declared: bool,
    /// As [`ScopeColumn::precision`].
    pub precision: Option<u8>,
}

impl Rows {
    pub fn is_volatile(&self) -> bool {
        let results = self.columns.iter().map(|output| Effects::of(&output.value.expr));
        (Effects::of_plan(&self.plan) | results.sum()).is_volatile
    }

    /// The names of a result whose columns have been projected.
    pub fn scope(&self, table: Option<&str>) -> Scope {
        let column = |output: &Output| ScopeColumn {
            table: table.map(str::to_owned),
            name: output.name.clone(),
            column: output.value.expr.try_as_col().expect("the result was projected").clone(),
            sql_type: output.value.sql_type,
            declared: output.declared,
            precision: output.precision,
            hidden: false,
            merged: false,
            dropped: false,
            denied: None,
        };
        Scope { columns: self.columns.iter().map(column).collect(), ..Scope::default() }
    }

    pub fn renamed(
        mut self,
        table: &str,
        names: impl ExactSizeIterator<Item = String>,
    ) -> Result<Rows> {
        check_column_count(table, self.columns.len(), names.len())?;
        self.columns.iter_mut().zip(names).for_each(|(column, name)| column.name = name);
        Ok(self)
    }
}

pub fn check_column_count(table: &str, available: usize, specified: usize) -> Result<()> {
    let message = || {
        format!(
            "table \"{table}\" has {available} columns available but {specified} columns specified"
        )
    };
    if specified <= available {
        Ok(())
    } else {
        Err(SqlState::INVALID_COLUMN_REFERENCE.error(message()))
    }
}

pub fn refuse(clauses: &[(bool, &str)]) -> Result<()> {
    clauses
        .iter()
        .find(|(present, _)| *present)
        .map_or(Ok(()), |(_, name)| Err(SqlError::unsupported(name)))
}

pub fn sorted(input: LogicalPlan, keys: Vec<SortExpr>) -> Result<LogicalPlan> {
    nodes::check_width(keys.len(), nodes::MAX_SORT_KEYS, "sort keys")?;
    Ok(if keys.is_empty() {
        input
    } else {
        LogicalPlan::Sort(Sort { expr: keys, input: Arc::new(input), fetch: None })
    })
}

/// Whether it is a `SELECT`, in any number of parentheses, with no order or limit of its own.
fn takes_outer_order(query: &ast::Query) -> bool {
    (query.order_by.is_none() && query.limit_clause.is_none() && query.fetch.is_none())
        && match &*query.body {
            ast::SetExpr::Query(inner) => takes_outer_order(inner),
            body => matches!(body, ast::SetExpr::Select(_)),
        }
}

/// Whether a sort key that is right for a query's results can get this error within the query.
fn is_of_a_key(error: &SqlError) -> bool {
    error.state.code().starts_with("42")
}

impl Binder<'_> {
    pub(super) fn rows_of_query(
        &mut self,
        query: &ast::Query,
        targets: &[Option<ResultColumn>],
    ) -> Result<Rows> {
        self.rows_in_order(query, targets, &[])
    }

    /// `outer_order` is an `ORDER BY` that follows the query's parentheses.
    #[recursive::recursive]
    fn rows_in_order(
        &mut self,
        query: &ast::Query,
        targets: &[Option<ResultColumn>],
        outer_order: &[ast::OrderByExpr],
    ) -> Result<Rows> {
        refuse(&[
            (!query.locks.is_empty(), "FOR UPDATE or FOR SHARE here"),
            (
                query.for_clause.is_some()
                    || query.settings.is_some()
                    || query.format_clause.is_some(),
                "a FOR, SETTINGS or FORMAT clause",
            ),
            (!query.pipe_operators.is_empty(), "a pipe operator"),
        ])?;
        understudy_values::checkpoint()?;
        self.queries_bound += 1;
        if self.queries_bound > MAX_QUERIES || self.query_depth > MAX_QUERY_DEPTH {
            return Err(understudy_values::error::too_deep());
        }
        let outer_tables = self.common_tables.len();
        let was_read_in_part = self.is_read_in_part;
        self.is_read_in_part = (was_read_in_part || has_limit(query)) && query.order_by.is_none();
        self.query_depth += 1;
        let rows = self
            .padding_scale(false, |binder| binder.query_with_tables(query, targets, outer_order));
        self.query_depth -= 1;
        self.is_read_in_part = was_read_in_part;
        self.common_tables.truncate(outer_tables);
        rows
    }

    fn query_with_tables(
        &mut self,
        query: &ast::Query,
        targets: &[Option<ResultColumn>],
        outer_order: &[ast::OrderByExpr],
    ) -> Result<Rows> {
        let first = self.common_tables.len();
        self.declare_common_tables(query.with.as_ref())?;
        let order = match &query.order_by {
            None => outer_order,
            Some(ast::OrderBy {
                kind: ast::OrderByKind::Expressions(order),
                interpolate: None,
            }) => order.as_slice(),
            Some(other) => return Err(SqlError::unsupported(other)),
        };
        let mut rows = match &*query.body {
            ast::SetExpr::Select(select) => self.select(select, order)?,
            ast::SetExpr::Query(inner) if !order.is_empty() && takes_outer_order(inner) => {
                match self.rows_in_order(inner, targets, order) {
                    // A stored view may sort by what only its results have, as `x + 1` of an alias.
                    Err(error) if query.order_by.is_some() && is_of_a_key(&error) => {
                        self.ordered_body(&query.body, targets, order).or(Err(error))?
                    }
                    rows => rows?,
                }
            }
            body => self.ordered_body(body, targets, order)?,
        };
        self.bind_unused_common_tables(first)?;
        Ok(Rows { plan: self.limit(rows.plan, &mut rows.columns, query)?, ..rows })
    }

    #[recursive::recursive]
    pub(super) fn rows_of_body(
        &mut self,
        body: &ast::SetExpr,
        targets: &[Option<ResultColumn>],
    ) -> Result<Rows> {
        match body {
            ast::SetExpr::Select(select) => self.select(select, &[]),
            ast::SetExpr::Query(query) => self.rows_of_query(query, targets),
            ast::SetExpr::Values(values) => self.values(values, targets),
            ast::SetExpr::SetOperation { .. } => self.set_operation(body),
            ast::SetExpr::Table(_) => Err(SqlError::unsupported("TABLE as a query")),
            _ => Err(SqlError::unsupported("a data-modifying statement within a query")),
        }
    }

    /// Projects the result, so that each of its values is a column with a fresh name and a known
    /// type.
    pub(super) fn projected(&mut self, mut rows: Rows) -> Result<Rows> {
        let mut exprs = Vec::new();
        for output in &mut rows.columns {
            let (value, column) = (self.known(output.value.clone())?, self.fresh(&output.name));
            exprs.push(named(value.expr, &column));
            output.value = Typed::new(Expr::Column(column), value.sql_type);
        }
        Ok(Rows { plan: nodes::project(rows.plan, exprs)?, ..rows })
    }

    /// Sorts by expressions of the results.
    fn ordered_body(
        &mut self,
        body: &ast::SetExpr,
        targets: &[Option<ResultColumn>],
        order: &[ast::OrderByExpr],
    ) -> Result<Rows> {
        let rows = self.rows_of_body(body, targets)?;
        if order.is_empty() {
            return Ok(rows);
        }
        let rows = self.projected(rows)?;
        let (keys, _) = self.within(rows.scope(None), Clause::SingleRow, |binder| {
            order
                .iter()
                .map(|item| {
                    super::select::sort_by(
                        &binder.result_or_input(&item.expr, &rows.columns, "ORDER BY")?,
                        item,
                    )
                })
                .collect()
        })?;
        Ok(Rows { plan: sorted(rows.plan, keys)?, ..rows })
    }

    fn values(&mut self, values: &ast::Values, targets: &[Option<ResultColumn>]) -> Result<Rows> {
        let bind = |binder: &mut Self| {
            values.rows.iter().map(|row| binder.bind_all(row.iter())).collect::<Result<Vec<_>>>()
        };
        let (mut rows, _) = self.within(Scope::default(), Clause::Plain("VALUES"), bind)?;
        let width = rows.first().map_or(0, Vec::len);
        if width == 0 || rows.iter().any(|row| row.len() != width) {
            return Err(SqlError::syntax("VALUES lists must all be the same length"));
        }
        let mut columns = Vec::new();
        for position in 0..width {
            let target = targets.get(position).and_then(Option::as_ref);
            let sql_type = match target {
                Some(target) => target.sql_type,
                None => self.common_type(
                    &rows.iter().map(|row| &row[position]).collect::<Vec<_>>(),
                    "VALUES",
                )?,
            };
            for row in &mut rows {
                let value = std::mem::replace(&mut row[position], Typed::boolean(Expr::default()));
                row[position] = if let Some(target) = target {
                    self.assign(value, target)?
                } else {
                    self.coerce(value, sql_type)?
                };
            }
            let name = format!("column{}", position + 1);
            columns.push(Output {
                value: Typed::new(Expr::Column(self.fresh(&name)), sql_type),
                name,
                declared: target.is_some(),
                precision: None,
            });
        }
        let rows: Vec<Vec<Expr>> =
            rows.into_iter().map(|row| row.into_iter().map(|value| value.expr).collect()).collect();
        let slots = slots_of(&columns);
        let needs_input =
            |expr: &Expr| expr.contains_outer() || understudy_rewrite::markers::has_subquery(expr);
        let plan = if rows.iter().flatten().any(needs_input) {
            let mut parts = Vec::new();
            for mut exprs in rows {
                let plan = self.join_subqueries(nodes::one_row(), &mut exprs)?;
                parts.push(Part { plan, exprs });
            }
            // PostgreSQL computes each row of such a list before it tests any condition on it.
            let is_scanned = parts.len() > 1 && targets.is_empty();
            let plan = self.listed(parts, &slots, false)?;
            if is_scanned { with_effects_for_all_rows(plan)? } else { plan }
        } else {
            nodes::constant_rows(rows, &slots)?
        };
        Ok(Rows { plan, columns })
    }
}
