//! Makes a subscripted column with a qualifier one node, as any other column is.
//!
//! `sqlparser` reads `t.a[1]` as a field `a` of a column `t`. Code that renames or replaces the
//! columns of an expression would take both names for columns.

use std::ops::ControlFlow;

use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::ast::{AccessExpr, Expr, VisitorMut};

pub fn may_be_misread(tokens: &[TokenWithSpan]) -> bool {
    tokens.windows(3).any(|it| it[0].token == Token::Period && it[2].token == Token::LBracket)
}

pub struct Repair;

impl VisitorMut for Repair {
    type Break = ();

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::CompoundFieldAccess { root, access_chain } = expr {
            join_qualifier(root, access_chain);
        }
        ControlFlow::Continue(())
    }
}

fn join_qualifier(root: &mut Expr, chain: &mut Vec<AccessExpr>) {
    let Expr::Identifier(first) = root else { return };
    let rest = chain.iter().map_while(|link| match link {
        AccessExpr::Dot(Expr::Identifier(name)) => Some(name),
        _ => None,
    });
    let parts = Vec::from_iter([&*first].into_iter().chain(rest).cloned());
    if parts.len() > 1 {
        chain.drain(..parts.len() - 1);
        *root = Expr::CompoundIdentifier(parts);
    }
}
