//! From text to queries and expressions.
//!
//! `sqlparser` reads them. The statements around them are the caller's, to be read from the same
//! [`Tokens`]. Every tree that leaves this module is shallow enough for recursive code to walk,
//! clone and drop.

mod clauses;
mod depth;
mod effort;
mod escapes;
mod expressions;
mod grammar;
mod invalid;
mod left_out;
mod names;
mod precedence;
mod references;
mod respelling;
pub mod scanning;
mod text;
mod tokens;
mod variables;
pub mod walk;

use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;
use understudy_values::{Result, SqlError, identifier};

pub use self::depth::MAX_TREE_DEPTH;

pub use respelling::{EXCLUSION_MARK, is_table_with_clauses};
pub use sqlparser::ast;
pub use text::SqlText;
pub use tokens::Tokens;
pub use variables::{
    Variable, Variables, ambiguous_variable, missing_field, unassigned_record, whole_record,
};

/// The whole of `sql` as one expression, such as a stored default or check.
pub fn parse_expression(sql: &str) -> Result<ast::Expr> {
    whole(sql, Parser::parse_expr)
}

/// The whole of `sql` as one query, such as a stored view.
pub fn parse_query(sql: &str) -> Result<Box<ast::Query>> {
    whole(sql, Parser::parse_query)
}

/// A possibly qualified name that was given as a string, or a number in place of one.
pub fn parse_name(text: &str) -> Result<Vec<String>> {
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        return Ok(vec![text.to_owned()]);
    }
    let name = whole(text, |parser| parser.parse_object_name(false));
    name.map(|name| name_parts(&name))
        .map_err(|_| understudy_values::SqlState::new("42602").error("invalid name syntax"))
}

fn whole<T: walk::Tree>(
    sql: &str,
    step: fn(&mut Parser<'static>) -> Result<T, ParserError>,
) -> Result<T> {
    Tokens::either_way(sql, |mut tokens| {
        tokens.is_kept = true;
        tokens.read(|parser| {
            let tree = step(parser)?;
            while parser.consume_token(&Token::SemiColon) {}
            parser.expect_token(&Token::EOF).map(|_| tree)
        })
    })
}

/// The words that must be quoted to serve as names.
pub fn reserved_words() -> impl Iterator<Item = &'static str> {
    const RESERVED: &str = "all analyse analyze and any array as asc asymmetric both case cast \
                            check collate column \
        constraint create cross current_catalog current_date current_role current_schema \
        current_time current_timestamp \
        current_user default deferrable desc distinct do else end except false fetch for foreign \
        from full grant group \
        having ilike in initially inner intersect into is join lateral leading left like limit \
        localtime localtimestamp \
        natural not null offset on only or order outer placing primary references returning right \
        select session_user \
        similar some symmetric table then to trailing true union unique user using variadic when \
        where window with";
    RESERVED.split(' ')
}

/// A quote that no statement can give a name, since the tokenizer knows only `"`. It must be one
/// that `sqlparser` can print, since an error may show the expression.
const HIDDEN_QUOTE: char = '`';

/// The only way to name a hidden column. It has no spelling in
/// SQL.
pub fn hidden_identifier(name: &str) -> ast::Ident {
    ast::Ident { quote_style: Some(HIDDEN_QUOTE), ..ast::Ident::new(name) }
}

pub fn is_hidden_identifier(ident: &ast::Ident) -> bool {
    ident.quote_style == Some(HIDDEN_QUOTE)
}

/// The parts of a qualified name, each as [`identifier`] gives it.
pub fn name_parts(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().map(|part| part.as_ident().map_or_else(|| part.to_string(), identifier)).collect()
}

/// `sqlparser` gives a line and a column only as the end of its message.
fn with_position(error: SqlError, sql: &str) -> SqlError {
    let position = || {
        let (line, column) =
            error.detail.as_ref()?.rsplit_once(" at Line: ")?.1.split_once(", Column: ")?;
        let earlier_lines =
            sql.split_inclusive('\n').take(line.parse::<usize>().ok()?.checked_sub(1)?);
        Some(
            earlier_lines.map(|line| line.chars().count() as u32).sum::<u32>()
                + column.parse::<u32>().ok()?,
        )
    };
    SqlError { position: position(), ..error }
}

/// Joins the terms, in order, into a tree of logarithmic depth.
pub fn balanced<T>(mut terms: Vec<T>, join: &impl Fn(T, T) -> T) -> Option<T> {
    if terms.len() <= 1 {
        return terms.pop();
    }
    let later = terms.split_off(terms.len().div_ceil(2));
    Some(join(balanced(terms, join)?, balanced(later, join)?))
}
