//! Repairs the two places where `sqlparser` groups operators differently from PostgreSQL, and would give a
//! wrong answer: it reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`, and `-a ^ b` as
//! `-(a ^ b)`. Written parentheses are nodes of their own, so a bare loose operator under a tight one can
//! only have come from this.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::depth::take;
use crate::SqlError;
use crate::ast::{BinaryOperator, Expr, UnaryOperator, VisitorMut};

pub fn may_be_misread(tokens: &[TokenWithSpan]) -> bool {
    tokens.windows(2).any(|pair| match (&pair[0].token, &pair[1].token) {
        (Token::Word(first), Token::Word(second)) => {
            (first.keyword, second.keyword) == (Keyword::DISTINCT, Keyword::FROM)
        }
        (first, _) => *first == Token::Caret,
    })
}

/// `sqlparser` takes `x IN ((SELECT ..), y)` for the start of one subquery, and fails at the comma. As
/// `coalesce((SELECT ..))`, which means the same, the first item is read as an item.
pub fn disguise_listed_subqueries(tokens: &mut Vec<TokenWithSpan>) {
    let is =
        |token: &TokenWithSpan, keyword| matches!(&token.token, Token::Word(word) if word.keyword == keyword);
    for at in (0..tokens.len()).rev() {
        let [word, list, item, select, rest @ ..] = &tokens[at..] else { continue };
        if !is(word, Keyword::IN)
            || *list != Token::LParen
            || *item != Token::LParen
            || !is(select, Keyword::SELECT)
        {
            continue;
        }
        let mut depth = 1;
        let length = rest.iter().position(|token| {
            depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
            depth == 0
        });
        if let Some(end) = length
            .map(|length| at + length + 5)
            .filter(|&end| tokens.get(end).is_some_and(|next| *next == Token::Comma))
        {
            tokens.insert(end, TokenWithSpan::wrap(Token::RParen));
            tokens.splice(
                at + 2..at + 2,
                [Token::make_word("coalesce", None), Token::LParen].map(TokenWithSpan::wrap),
            );
        }
    }
}

/// `sqlparser` would take the `ISNULL` of `SELECT x ISNULL` for the column's alias.
pub fn spell_out_isnull(tokens: &mut Vec<TokenWithSpan>) {
    let is = |token: &TokenWithSpan, text: &str| matches!(&token.token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text));
    for at in (1..tokens.len()).rev() {
        if is(&tokens[at], "isnull") && !is(&tokens[at - 1], "as") && tokens[at - 1] != Token::Period {
            tokens.splice(at..=at, ["IS", "NULL"].map(|word| TokenWithSpan::wrap(Token::make_keyword(word))));
        }
    }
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
    use BinaryOperator::{And, Or, PGExp};
    let (operand, looser): (_, &[BinaryOperator]) = match expr {
        Expr::IsDistinctFrom(_, operand)
        | Expr::IsNotDistinctFrom(_, operand)
        | Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => (operand, &[And, Or]),
        Expr::BinaryOp { op: And, right, .. } => (right, &[Or]),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand } => (operand, &[PGExp]),
        _ => return None,
    };
    matches!(&**operand, Expr::BinaryOp { op, .. } if looser.contains(op)).then_some(operand)
}
