//! Forms that `sqlparser` reads and PostgreSQL refuses, since they could mean more than one thing.
//!
//! A text that the catalog keeps is not tested. An earlier release may have stored it, and it must
//! still open, and load from a dump.

use std::ops::ControlFlow;

use understudy_values::SqlError;

use crate::ast::{BinaryOperator, Expr, Query, VisitorMut};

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
        super::clauses::repeated(query).map_or(ControlFlow::Continue(()), |name| {
            ControlFlow::Break(SqlError::syntax(format!("multiple {name} clauses not allowed")))
        })
    }
}

fn compares(operator: &BinaryOperator) -> bool {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    matches!(operator, Eq | Gt | GtEq | Lt | LtEq | NotEq)
}
