//! Forms that `sqlparser` reads and PostgreSQL refuses, since they could mean more than one thing.
//!
//! In a text for the catalog to keep they are only noted. An earlier release may have stored it,
//! and it must still open, and load from a dump.

use std::collections::HashSet;
use std::ops::ControlFlow;

use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Token};
use understudy_values::SqlError;

use super::expressions::keyword;
use crate::ast::{BinaryOperator, Expr, Query, Select, SelectItem, VisitorMut};

pub struct Refusal {
    /// Where there is a word that only `AS` can make a result's name, with no `AS` before it.
    bare_words: HashSet<Location>,
}

impl Refusal {
    /// For what the parser has read since the token at `start`.
    pub fn since(start: usize, parser: &Parser) -> Refusal {
        use Keyword::{
            AS, CHAR, CHARACTER, DAY, FILTER, HOUR, MINUTE, MONTH, OVER, PRECISION, SECOND, TO,
            VARYING, WITHIN, WITHOUT, YEAR,
        };
        let needs_as = [
            CHAR, CHARACTER, DAY, FILTER, HOUR, MINUTE, MONTH, OVER, PRECISION, SECOND, TO,
            VARYING, WITHIN, WITHOUT, YEAR,
        ];
        let token = |at: usize| &parser.token_at(at).token;
        let is_bare = |&at: &usize| {
            matches!(token(at), Token::Word(word) if needs_as.contains(&word.keyword))
                && keyword(token(at - 1)) != Some(AS)
        };
        let bare = (start + 1..parser.index()).filter(is_bare);
        Refusal { bare_words: bare.map(|at| parser.token_at(at).span.start).collect() }
    }
}

impl VisitorMut for Refusal {
    type Break = SqlError;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<SqlError> {
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { alias, .. } = item
                && self.bare_words.contains(&alias.span.start)
            {
                let error = SqlError::syntax(format!("syntax error at or near \"{alias}\""));
                return ControlFlow::Break(error.with_hint(format!("Write AS {alias}.")));
            }
        }
        ControlFlow::Continue(())
    }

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

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<SqlError> {
        super::clauses::error_in(query).map_or(ControlFlow::Continue(()), ControlFlow::Break)
    }
}

fn compares(operator: &BinaryOperator) -> bool {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    matches!(operator, Eq | Gt | GtEq | Lt | LtEq | NotEq)
}
