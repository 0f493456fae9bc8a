//! The clauses after a query in parentheses, which to PostgreSQL are that query's own.
//!
//! So `(SELECT .. LIMIT 1) ORDER BY a` sorts before it limits, where `sqlparser` has two queries.

use std::convert::Infallible;
use std::ops::ControlFlow;

use crate::ast::{Expr, LimitClause, Query, SetExpr, Value, VisitorMut};

/// Stands for the count of a `FETCH`, which has been respelled as a `LIMIT` before it. No statement
/// can spell it.
pub const COUNT_OF_LIMIT: &str = "count of limit";

pub struct Repair;

impl VisitorMut for Repair {
    type Break = Infallible;

    /// Moves the clauses through one pair of parentheses, if a limit or an offset lies within.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        restore_count(query);
        if within(query).any(|it| it.limit_clause.is_some() || it.fetch.is_some())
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

fn restore_count(query: &mut Query) {
    let mark = Value::Placeholder(COUNT_OF_LIMIT.into());
    let is_mark = |count: &&mut Expr| matches!(count, Expr::Value(it) if it.value == mark);
    if let Some(count) = query.fetch.as_mut().and_then(|it| it.quantity.as_mut()).filter(is_mark)
        && let Some(LimitClause::LimitOffset { limit, .. }) = &mut query.limit_clause
        && let Some(written) = limit.take()
    {
        *count = written;
    }
}

/// The name of a clause that the query has both within its parentheses and outside them.
pub fn repeated(query: &Query) -> Option<&'static str> {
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
