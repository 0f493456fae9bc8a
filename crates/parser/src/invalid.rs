//! Forms that `sqlparser` reads and PostgreSQL refuses, since they could mean more than one thing.
//!
//! A text that the catalog keeps is not tested. An earlier release may have stored it, and it must
//! still open, and load from a dump.

use std::ops::ControlFlow;

use understudy_values::SqlError;

use crate::ast::{BinaryOperator, Expr, LimitClause, Query, SetExpr, VisitorMut};

pub struct Refusal;

impl VisitorMut for Refusal {
    type Break = SqlError;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        let near = match &*expr {
            Expr::BinaryOp { left, op, .. }
            | Expr::AnyOp { left, compare_op: op, .. }
            | Expr::AllOp { left, compare_op: op, .. }
                if compares(op) && matches!(&**left, Expr::BinaryOp { op, .. } if compares(op)) =>
            {
                op.to_string()
            }
            Expr::Cube(lists) | Expr::Rollup(lists) if lists.iter().any(Vec::is_empty) => {
                ")".to_owned()
            }
            _ => return ControlFlow::Continue(()),
        };
        ControlFlow::Break(SqlError::syntax(format!("syntax error at or near \"{near}\"")))
    }

    /// A query in parentheses is the same query, and so cannot be given a clause that it has.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<SqlError> {
        let mut body = &*query.body;
        while let SetExpr::Query(inner) = body {
            if let Some(name) = clauses(query).find(|&own| clauses(inner).any(|it| it == own)) {
                let message = format!("multiple {name} clauses not allowed");
                return ControlFlow::Break(SqlError::syntax(message));
            }
            body = &inner.body;
        }
        ControlFlow::Continue(())
    }
}

fn compares(operator: &BinaryOperator) -> bool {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    matches!(operator, Eq | Gt | GtEq | Lt | LtEq | NotEq)
}

fn clauses(query: &Query) -> impl Iterator<Item = &'static str> {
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
