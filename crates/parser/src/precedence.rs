//! Repairs a place where `sqlparser` groups operators differently from PostgreSQL, and would give a
//! wrong answer: it reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`. Written
//! parentheses are nodes of their own, so a bare loose operator under a tight one can only have
//! come from this.

use std::ops::ControlFlow;

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};
use understudy_values::SqlError;

use super::depth::take;
use crate::ast::{BinaryOperator, Expr, UnaryOperator, VisitorMut};

pub fn may_be_misread(tokens: &[TokenWithSpan]) -> bool {
    tokens.windows(2).any(|pair| match (&pair[0].token, &pair[1].token) {
        (Token::Word(first), Token::Word(second)) => {
            (first.keyword, second.keyword) == (Keyword::DISTINCT, Keyword::FROM)
        }
        _ => false,
    })
}

pub struct Repair;

impl VisitorMut for Repair {
    type Break = SqlError;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        // Each rotation moves the tight operator one step down the left edge of its former operand.
        let mut node = expr;
        while let Some(operand) = overreaching_operand(node) {
            let Expr::BinaryOp { mut left, op, right } = take(operand) else { break };
            *operand = take(&mut left);
            *left = take(node);
            *node = Expr::BinaryOp { left, op, right };
            let Expr::BinaryOp { left, .. } = node else { break };
            node = left;
        }
        ControlFlow::Continue(())
    }
}

fn overreaching_operand(expr: &mut Expr) -> Option<&mut Expr> {
    use BinaryOperator::{And, Or};
    let (operand, looser): (_, &[BinaryOperator]) = match expr {
        Expr::IsDistinctFrom(_, operand)
        | Expr::IsNotDistinctFrom(_, operand)
        | Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => (operand, &[And, Or]),
        Expr::BinaryOp { op: And, right, .. } => (right, &[Or]),
        _ => return None,
    };
    matches!(&**operand, Expr::BinaryOp { op, .. } if looser.contains(op)).then_some(operand)
}
