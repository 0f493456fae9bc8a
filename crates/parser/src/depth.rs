//! Limits on the depth of a statement, so that no input can overflow a stack.
//!
//! The parser bounds its own recursion, but builds `a + b + c + ...` in a loop, as a tree as deep
//! as the chain is long. So the tokens are first checked for chains too long even to drop. Then
//! long chains of `AND` and `OR`, which programs do write, are rebuilt as balanced trees, and what
//! depth remains is measured.

use std::ops::ControlFlow;

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};
use understudy_values::error::too_deep;
use understudy_values::{Result, SqlError};

use crate::ast::{BinaryOperator, Expr, TableFactor, Value, VisitorMut};

pub const MAX_TREE_DEPTH: usize = 200;
const MAX_CHAIN: usize = 10_000;
const MAX_SET_OPERATIONS: usize = 500;
const BALANCE_FROM: usize = 16;

/// Whether the tree might be deep enough to need [`Limit`]. Every token but a name or a value is
/// counted as one more level, until a comma ends its chain.
pub fn check_tokens(tokens: &[TokenWithSpan]) -> Result<bool> {
    // For each open bracket: the chain's length so far, the deepest bracket within it, and the
    // deepest item.
    let mut levels = vec![[0usize; 3]];
    let (mut deepest, mut set_operations) = (0, 0);
    for token in tokens {
        let outermost = levels.len() == 1;
        let [chain, within, item] = levels.last_mut().expect("the outermost level is never closed");
        match &token.token {
            Token::LParen | Token::LBracket => {
                *chain += usize::from(token.token == Token::LBracket);
                levels.push([0; 3]);
                continue;
            }
            Token::RParen | Token::RBracket if !outermost => {
                let depth = *item + 1;
                levels.pop();
                let [_, within, _] =
                    levels.last_mut().expect("the outermost level is never closed");
                *within = depth.max(*within);
            }
            Token::Comma => (*chain, *within) = (0, 0),
            Token::Whitespace(_)
            | Token::Number(..)
            | Token::SingleQuotedString(_)
            | Token::Placeholder(_)
            | Token::Period => {}
            Token::Word(word) => match word.keyword {
                Keyword::NoKeyword => {}
                Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT | Keyword::MINUS => {
                    set_operations += 1
                }
                // The arms of a `CASE` are a list. They cannot end a chain, since these words are
                // also names.
                Keyword::WHEN | Keyword::THEN => {}
                _ => *chain += 1,
            },
            _ => *chain += 1,
        }
        let [chain, within, item] = levels.last_mut().expect("the outermost level is never closed");
        *item = (*chain + *within).max(*item);
        deepest = deepest.max(*item);
    }
    if deepest > MAX_CHAIN || set_operations > MAX_SET_OPERATIONS {
        return Err(too_deep());
    }
    Ok(deepest > MAX_TREE_DEPTH / 2)
}

#[derive(Default)]
pub struct Limit {
    depth: usize,
}

impl Limit {
    fn descend(&mut self) -> ControlFlow<SqlError> {
        self.depth += 1;
        if self.depth > MAX_TREE_DEPTH {
            ControlFlow::Break(too_deep())
        } else {
            ControlFlow::Continue(())
        }
    }
}

impl VisitorMut for Limit {
    type Break = SqlError;

    fn pre_visit_table_factor(&mut self, _: &mut TableFactor) -> ControlFlow<SqlError> {
        self.descend()
    }

    fn post_visit_table_factor(&mut self, _: &mut TableFactor) -> ControlFlow<SqlError> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        balance(expr);
        self.descend()
    }

    fn post_visit_expr(&mut self, _: &mut Expr) -> ControlFlow<SqlError> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

pub(super) fn take(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, Expr::value(Value::Null))
}

fn balance(expr: &mut Expr) {
    let Expr::BinaryOp { op: operator @ (BinaryOperator::And | BinaryOperator::Or), .. } = expr
    else {
        return;
    };
    let operator = operator.clone();
    let links = std::iter::successors(Some(&*expr), |link| match link {
        Expr::BinaryOp { left, op, .. } if *op == operator => Some(&**left),
        _ => None,
    });
    if links.count() <= BALANCE_FROM {
        return;
    }
    let (mut terms, mut rest) = (Vec::new(), take(expr));
    while let Expr::BinaryOp { left, op, right } = &mut rest
        && *op == operator
    {
        terms.push(take(right));
        rest = take(left);
    }
    terms.push(rest);
    terms.reverse();
    let join = |left, right| Expr::BinaryOp {
        left: Box::new(left),
        op: operator.clone(),
        right: Box::new(right),
    };
    *expr = crate::balanced(terms, &join).expect("a chain has terms");
}
