//! The clauses after a query in parentheses, which to PostgreSQL are that query's own.
//!
//! So `(SELECT .. LIMIT 1) ORDER BY a` sorts before it limits, where `sqlparser` has two queries.

use std::convert::Infallible;
use std::ops::ControlFlow;

use understudy_values::{SqlError, SqlState};

use crate::ast::{Expr, LimitClause, Query, SetExpr, Value, VisitorMut};

/// Stands for the count of a `FETCH`, which has been respelled as a `LIMIT` before it. No statement
/// can spell it.
pub const COUNT_OF_LIMIT: &str = "count of limit";

pub struct Repair {
    /// A stored view may sort by an expression of its results, which only an outer query can.
    pub is_kept: bool,
}

impl VisitorMut for Repair {
    type Break = Infallible;

    /// Moves the clauses through one pair of parentheses, if a limit or an offset lies within, or
    /// if they sort a `SELECT`.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        restore_count(query);
        let sorts_select = query.order_by.is_some()
            && within(query).any(|it| matches!(*it.body, SetExpr::Select(_)));
        if (within(query).any(has_limit_or_offset) || sorts_select && !self.is_kept)
            && repeated(query).is_none()
            && let SetExpr::Query(inner) = &mut *query.body
        {
            inner.order_by = inner.order_by.take().or(query.order_by.take());
            inner.fetch = inner.fetch.take().or(query.fetch.take());
            match (&mut inner.limit_clause, query.limit_clause.take()) {
                (
                    Some(LimitClause::LimitOffset { limit, offset, .. }),
                    Some(LimitClause::LimitOffset { limit: kept, offset: skipped, limit_by }),
                ) if limit_by.is_empty() => {
                    (*limit, *offset) = (limit.take().or(kept), offset.take().or(skipped));
                }
                (own @ None, outer) => *own = outer,
                (_, outer) => query.limit_clause = outer,
            }
        }
        ControlFlow::Continue(())
    }
}

fn is_mark(count: &Expr) -> bool {
    matches!(count, Expr::Value(it) if it.value == Value::Placeholder(COUNT_OF_LIMIT.into()))
}

fn restore_count(query: &mut Query) {
    if let Some(count) = query.fetch.as_mut().and_then(|it| it.quantity.as_mut())
        && is_mark(count)
        && let Some(LimitClause::LimitOffset { limit, .. }) = &mut query.limit_clause
        && let Some(written) = limit.take()
    {
        *count = written;
    }
}

/// What PostgreSQL has against a query's clauses, before any [`Repair`].
pub fn error_in(query: &Query) -> Option<SqlError> {
    let has_ties = |query: &Query| query.fetch.as_ref().is_some_and(|it| it.with_ties);
    let limit = match &query.limit_clause {
        Some(LimitClause::LimitOffset { limit, .. }) => limit.as_ref(),
        _ => None,
    };
    let (count, second_count) = match query.fetch.as_ref().map(|it| it.quantity.as_ref()) {
        Some(count) if !count.is_some_and(is_mark) => (count, limit),
        _ => (limit, None),
    };
    Some(if let Some(name) = repeated(query).or(second_count.map(|_| "LIMIT")) {
        SqlError::syntax(format!("multiple {name} clauses not allowed"))
    } else if has_limit_or_offset(query) && within(query).any(has_ties) {
        SqlError::syntax("multiple limit options not allowed")
    } else if !has_ties(query) {
        return None;
    } else if query.order_by.is_none() && within(query).all(|it| it.order_by.is_none()) {
        SqlError::syntax("WITH TIES cannot be specified without ORDER BY clause")
    } else if count.is_some_and(is_null) {
        SqlState::new("2201W").error("row count cannot be null in FETCH FIRST ... WITH TIES clause")
    } else {
        return None;
    })
}

fn has_limit_or_offset(query: &Query) -> bool {
    query.limit_clause.is_some() || query.fetch.is_some()
}

fn is_null(mut count: &Expr) -> bool {
    while let Expr::Nested(inner) = count {
        count = inner;
    }
    matches!(count, Expr::Value(it) if it.value == Value::Null)
}

/// The name of a clause that the query has both within its parentheses and outside them.
fn repeated(query: &Query) -> Option<&'static str> {
    within(query).flat_map(names).find(|&inner| names(query).any(|own| own == inner))
}

fn within(query: &Query) -> impl Iterator<Item = &Query> {
    std::iter::successors(Some(query), |outer| match &*outer.body {
        SetExpr::Query(inner) => Some(&**inner),
        _ => None,
    })
    .skip(1)
}

fn names(query: &Query) -> impl Iterator<Item = &'static str> {
    let (has_limit, has_offset) = match &query.limit_clause {
        Some(LimitClause::LimitOffset { limit, offset, .. }) => (limit.is_some(), offset.is_some()),
        _ => (false, false),
    };
    let all = [
        (query.order_by.is_some(), "ORDER BY"),
        (has_offset, "OFFSET"),
        (has_limit || query.fetch.is_some(), "LIMIT"),
        (query.with.is_some(), "WITH"),
    ];
    all.into_iter().filter_map(|(is_present, name)| is_present.then_some(name))
}
