//! From text to statements.
//!
//! `sqlparser` reads most of them. Those that it lacks or reads loosely are read here, from the same tokens.
//! Every tree that leaves this module is shallow enough for recursive code to walk, clone and drop.

mod depth;
mod precedence;
mod statements;
mod tokens;

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, TokenizerError};

use crate::{Result, SqlError, ast};

pub(crate) use depth::too_deep;
pub use tokens::Tokens;

#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    /// Whatever is not listed below, as `sqlparser` reads it.
    Standard(Box<ast::Statement>),
    /// `CREATE TABLE .. [DISTRIBUTED BY (..) | DISTRIBUTED RANDOMLY] [ORDER BY (..)] [AS query [WITH [NO] DATA]]`.
    CreateTable {
        definition: Box<ast::CreateTable>,
        distributed_by: Option<Vec<String>>,
        order_by: Option<Vec<String>>,
        with_data: bool,
    },
    Copy(CopyStatement),
    /// `mode` is in lower case, such as `access exclusive`.
    Lock {
        tables: Vec<ast::ObjectName>,
        mode: String,
        nowait: bool,
    },
    /// `ANALYZE` or `VACUUM`; no tables means all.
    Maintain {
        vacuum: bool,
        analyze: bool,
        tables: Vec<ast::ObjectName>,
    },
}

/// `COPY` from or to the client. Files and programs on the server are refused when parsing.
#[derive(Clone, Debug, PartialEq)]
pub struct CopyStatement {
    pub source: CopySource,
    pub to_client: bool,
    /// Names in lower case, with their arguments. The old syntax is translated: `CSV` is `("format", ["csv"])`.
    pub options: Vec<(String, Vec<String>)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum CopySource {
    Table { name: ast::ObjectName, columns: Vec<String> },
    Query(Box<ast::Query>),
}

/// Splits and parses `sql`. Empty statements are dropped.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    let located = |error: SqlError| with_position(error, sql);
    tokenize(sql).map_err(located)?.into_iter().map(|tokens| parse_tokens(tokens).map_err(located)).collect()
}

/// The tokens of each statement in `sql`, without spaces, comments or semicolons.
pub fn tokenize(sql: &str) -> Result<Vec<Vec<TokenWithSpan>>> {
    let mut statements = vec![Vec::new()];
    for token in Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location()? {
        match token.token {
            Token::Whitespace(_) => {}
            Token::SemiColon => statements.push(Vec::new()),
            _ => statements.last_mut().expect("there is always a current statement").push(token),
        }
    }
    statements.retain(|tokens| !tokens.is_empty());
    Ok(statements)
}

/// One statement from [`tokenize`].
pub fn parse_tokens(tokens: Vec<TokenWithSpan>) -> Result<Statement> {
    let may_be_deep = depth::check_tokens(&tokens)?;
    let may_be_misread = precedence::may_be_misread(&tokens);
    let mut statement = statements::read(tokens)?;
    if may_be_misread {
        statement.visit(&mut precedence::Repair)?;
    }
    if may_be_deep {
        statement.visit(&mut depth::Limit::default())?;
    }
    Ok(statement)
}

impl Statement {
    fn visit(&mut self, visitor: &mut impl ast::VisitorMut<Break = SqlError>) -> Result<()> {
        use ast::VisitMut;
        let outcome = match self {
            Statement::Standard(statement) => statement.visit(visitor),
            Statement::CreateTable { definition, .. } => definition.visit(visitor),
            Statement::Copy(CopyStatement { source: CopySource::Query(query), .. }) => query.visit(visitor),
            _ => return Ok(()),
        };
        outcome.break_value().map_or(Ok(()), Err)
    }
}

fn reader(tokens: Vec<TokenWithSpan>) -> Parser<'static> {
    Parser::new(&PostgreSqlDialect {})
        .with_recursion_limit(depth::MAX_TREE_DEPTH)
        .with_tokens_with_locations(tokens)
}

/// The whole of `sql` as one expression, such as a stored default or check.
pub fn parse_expression(sql: &str) -> Result<ast::Expr> {
    let query = parse_query(&format!("VALUES ({sql})"))?;
    match *query.body {
        ast::SetExpr::Values(values) if values.rows.len() == 1 && values.rows[0].len() == 1 => {
            Ok(values.rows[0][0].clone())
        }
        _ => Err(SqlError::syntax("expected one expression")),
    }
}

/// The whole of `sql` as one query, such as a stored view.
pub fn parse_query(sql: &str) -> Result<Box<ast::Query>> {
    if let [Statement::Standard(statement)] = parse(sql)?.as_slice()
        && let ast::Statement::Query(query) = &**statement
    {
        return Ok(query.clone());
    }
    Err(SqlError::syntax("expected one query"))
}

/// A bare parser over `sql`, for statements that [`parse`] does not read. Pass whatever it gives to [`settle`].
pub fn parser(sql: &str) -> Result<Parser<'static>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location()?;
    for statement in tokens.split(|token| token.token == Token::SemiColon) {
        depth::check_tokens(statement)?;
    }
    Ok(reader(tokens))
}

/// Repairs the precedence of a tree from [`parser`], and bounds its depth.
pub fn settle(tree: &mut impl ast::VisitMut) -> Result<()> {
    let failure = tree.visit(&mut precedence::Repair).break_value();
    failure.or_else(|| tree.visit(&mut depth::Limit::default()).break_value()).map_or(Ok(()), Err)
}

/// Whether a word in lower case must be quoted to serve as a name.
pub(crate) fn is_reserved(word: &str) -> bool {
    const RESERVED: &str = "all analyse analyze and any array as asc asymmetric both case cast check collate column \
        constraint create cross current_catalog current_date current_role current_schema current_time current_timestamp \
        current_user default deferrable desc distinct do else end except false fetch for foreign from full grant group \
        having ilike in initially inner intersect into is join lateral leading left like limit localtime localtimestamp \
        natural not null offset on only or order outer placing primary references returning right select session_user \
        similar some symmetric table then to trailing true union unique user using variadic when where window with";
    RESERVED.split(' ').any(|reserved| reserved == word)
}

/// An identifier as the catalog knows it: in lower case unless quoted.
pub fn identifier(ident: &ast::Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

/// The parts of a qualified name, each as [`identifier`] gives it.
pub fn name_parts(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().map(|part| part.as_ident().map_or_else(|| part.to_string(), identifier)).collect()
}

impl From<ParserError> for SqlError {
    fn from(error: ParserError) -> SqlError {
        let (ParserError::ParserError(text) | ParserError::TokenizerError(text)) = error else {
            return too_deep();
        };
        let found =
            text.rsplit_once("found: ").map(|(_, found)| found.split(" at Line: ").next().unwrap_or(found));
        let message = match found {
            Some("EOF") => "syntax error at end of input".to_owned(),
            Some(token) => format!("syntax error at or near \"{token}\""),
            None => "syntax error".to_owned(),
        };
        SqlError::syntax(message).with_detail(text)
    }
}

impl From<TokenizerError> for SqlError {
    fn from(error: TokenizerError) -> SqlError {
        SqlError::syntax(error.message.to_lowercase()).with_detail(error.to_string())
    }
}

/// `sqlparser` gives a line and a column only as the end of its message.
fn with_position(error: SqlError, sql: &str) -> SqlError {
    let position = || {
        let (line, column) = error.detail.as_ref()?.rsplit_once(" at Line: ")?.1.split_once(", Column: ")?;
        let earlier_lines = sql.split_inclusive('\n').take(line.parse::<usize>().ok()?.checked_sub(1)?);
        Some(
            earlier_lines.map(|line| line.chars().count() as u32).sum::<u32>()
                + column.parse::<u32>().ok()?,
        )
    };
    SqlError { position: position(), ..error }
}
