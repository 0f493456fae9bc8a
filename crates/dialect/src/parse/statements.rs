//! The statements that are read here and not by `sqlparser`, and the clauses taken out before it reads one.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{CopySource, CopyStatement, Statement, identifier, reader};
use crate::{Result, SqlError, ast};

fn is_word(token: &Token, word: &str) -> bool {
    matches!(token, Token::Word(found) if found.quote_style.is_none() && found.value.eq_ignore_ascii_case(word))
}

/// Whether the tokens begin with these space-separated words.
fn begins(tokens: &[TokenWithSpan], words: &str) -> bool {
    words
        .split(' ')
        .enumerate()
        .all(|(at, word)| tokens.get(at).is_some_and(|token| is_word(&token.token, word)))
}

/// Consumes these space-separated words if all are next.
fn accept(parser: &mut Parser, words: &str) -> bool {
    let found =
        words.split(' ').enumerate().all(|(at, word)| is_word(&parser.peek_nth_token_ref(at).token, word));
    if found {
        words.split(' ').for_each(|_| parser.advance_token());
    }
    found
}

fn unexpected<T>(parser: &Parser, expected: &str) -> Result<T> {
    Ok(parser.expected(expected, parser.peek_token())?)
}

fn at_end(parser: &Parser) -> bool {
    parser.peek_token_ref().token == Token::EOF
}

fn whole<T>(tokens: Vec<TokenWithSpan>, read: impl FnOnce(&mut Parser) -> Result<T>) -> Result<T> {
    let mut parser = reader(tokens);
    let value = read(&mut parser)?;
    if at_end(&parser) { Ok(value) } else { unexpected(&parser, "end of statement") }
}

pub fn read(tokens: Vec<TokenWithSpan>) -> Result<Statement> {
    let any = |openings: &[&str]| openings.iter().any(|opening| begins(&tokens, opening));
    let table_word = tokens.iter().take(4).position(|token| is_word(&token.token, "table"));
    if any(&["copy"]) {
        whole(tokens, copy)
    } else if any(&["lock"]) {
        whole(tokens, lock)
    } else if any(&["vacuum", "analyze", "analyse"]) {
        whole(tokens, maintain)
    } else if any(&["create"]) && table_word.is_some() {
        create_table(tokens)
    } else {
        whole(tokens, |parser| Ok(Statement::Standard(Box::new(parser.parse_statement()?))))
    }
}

fn columns(parser: &mut Parser) -> Result<Vec<String>> {
    parser.expect_token(&Token::LParen)?;
    let names = parser.parse_comma_separated(Parser::parse_identifier)?;
    parser.expect_token(&Token::RParen)?;
    Ok(names.iter().map(identifier).collect())
}

fn optional_columns(parser: &mut Parser) -> Result<Vec<String>> {
    if parser.peek_token_ref().token == Token::LParen { columns(parser) } else { Ok(Vec::new()) }
}

fn create_table(mut tokens: Vec<TokenWithSpan>) -> Result<Statement> {
    let mut with_data = true;
    for (words, length) in [("with no data", 3), ("with data", 2)] {
        if let Some(start) = tokens.len().checked_sub(length).filter(|&start| begins(&tokens[start..], words))
        {
            tokens.truncate(start);
            with_data = length == 2;
        }
    }
    let (mut distributed_by, mut order_by) = (None, None);
    let (mut at, mut depth, mut in_query) = (0, 0i32, false);
    while let Some(token) = tokens.get(at) {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        let opens = |words| depth == 0 && begins(&tokens[at..], words);
        in_query |= opens("as");
        let clause = if opens("distributed by") || opens("distributed randomly") {
            &mut distributed_by
        } else if opens("order by") && !in_query {
            &mut order_by
        } else {
            at += 1;
            continue;
        };
        let mut rest = reader(tokens.split_off(at + 2));
        let randomly = is_word(&tokens[at + 1].token, "randomly");
        if clause.replace(if randomly { Vec::new() } else { columns(&mut rest)? }).is_some() {
            return Err(SqlError::syntax("conflicting or redundant options"));
        }
        tokens.truncate(at);
        tokens.extend(std::iter::from_fn(|| (!at_end(&rest)).then(|| rest.next_token())));
    }
    Ok(match whole(tokens, |parser| Ok(parser.parse_statement()?))? {
        ast::Statement::CreateTable(definition) => {
            Statement::CreateTable { definition: Box::new(definition), distributed_by, order_by, with_data }
        }
        other => Statement::Standard(Box::new(other)),
    })
}

fn lock(parser: &mut Parser) -> Result<Statement> {
    const MODES: [&str; 8] = [
        "access share",
        "row share",
        "row exclusive",
        "share update exclusive",
        "share",
        "share row exclusive",
        "exclusive",
        "access exclusive",
    ];
    parser.advance_token();
    accept(parser, "table");
    let tables = parser.parse_comma_separated(|parser| {
        accept(parser, "only");
        parser.parse_object_name(false)
    })?;
    let mode = MODES
        .into_iter()
        .find(|mode| accept(parser, &format!("in {mode} mode")))
        .unwrap_or("access exclusive");
    Ok(Statement::Lock { tables, mode: mode.to_owned(), nowait: accept(parser, "nowait") })
}

fn maintain(parser: &mut Parser) -> Result<Statement> {
    let vacuum = is_word(&parser.next_token().token, "vacuum");
    let mut options: Vec<String> = option_list(parser)?.into_iter().map(|(name, _)| name).collect();
    while let Some(word) =
        ["full", "freeze", "verbose", "analyze", "analyse"].into_iter().find(|word| accept(parser, word))
    {
        options.push(word.to_owned());
    }
    let mut tables = Vec::new();
    while !at_end(parser) && (tables.is_empty() || parser.consume_token(&Token::Comma)) {
        tables.push(parser.parse_object_name(false)?);
        optional_columns(parser)?;
    }
    Ok(Statement::Maintain {
        vacuum,
        analyze: !vacuum || options.iter().any(|name| name.starts_with("analy")),
        tables,
    })
}

fn option_value(parser: &mut Parser) -> Result<String> {
    let value = match &parser.peek_token_ref().token {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::Number(text, _) => {
            text.clone()
        }
        Token::Mul => "*".to_owned(),
        Token::Word(_) => return Ok(identifier(&parser.parse_identifier()?)),
        _ => return unexpected(parser, "an option"),
    };
    parser.advance_token();
    Ok(value)
}

/// `(name [value | (columns)], ..)`, if it is there.
fn option_list(parser: &mut Parser) -> Result<Vec<(String, Vec<String>)>> {
    let mut options = Vec::new();
    while parser.consume_token(if options.is_empty() { &Token::LParen } else { &Token::Comma }) {
        let name = option_value(parser)?;
        let arguments = match parser.peek_token_ref().token {
            Token::Comma | Token::RParen => Vec::new(),
            Token::LParen => columns(parser)?,
            _ => vec![option_value(parser)?],
        };
        options.push((name, arguments));
    }
    if !options.is_empty() {
        parser.expect_token(&Token::RParen)?;
    }
    Ok(options)
}

fn copy(parser: &mut Parser) -> Result<Statement> {
    parser.advance_token();
    let source = if parser.consume_token(&Token::LParen) {
        let query = parser.parse_query()?;
        parser.expect_token(&Token::RParen)?;
        CopySource::Query(query)
    } else {
        CopySource::Table { name: parser.parse_object_name(false)?, columns: optional_columns(parser)? }
    };
    let to_client = accept(parser, "to");
    if !to_client && (matches!(source, CopySource::Query(_)) || !accept(parser, "from")) {
        return unexpected(parser, "FROM or TO");
    }
    if !accept(parser, "stdin") && !accept(parser, "stdout") {
        if at_end(parser) {
            return unexpected(parser, "STDIN or STDOUT");
        }
        return Err(SqlError::unsupported("COPY with a file or program on the server")
            .with_hint("Use STDIN or STDOUT, or psql's \\copy."));
    }
    accept(parser, "with");
    let mut options = option_list(parser)?;
    while !at_end(parser) {
        options.push(old_copy_option(parser)?);
    }
    Ok(Statement::Copy(CopyStatement { source, to_client, options }))
}

fn old_copy_option(parser: &mut Parser) -> Result<(String, Vec<String>)> {
    let mut next = |choices: &[&'static str]| choices.iter().copied().find(|words| accept(parser, words));
    let (name, arguments) = if let Some(format) = next(&["csv", "binary"]) {
        ("format", vec![format.to_owned()])
    } else if let Some(flag) = next(&["header", "freeze"]) {
        (flag, Vec::new())
    } else if let Some(name) = next(&["delimiter", "null", "quote", "escape", "encoding"]) {
        accept(parser, "as");
        (name, vec![option_value(parser)?])
    } else if let Some(name) = next(&["force quote", "force not null", "force null"]) {
        let mut names = vec![option_value(parser)?];
        while parser.consume_token(&Token::Comma) {
            names.push(option_value(parser)?);
        }
        (name, names)
    } else if next(&["where"]).is_some() {
        return Err(SqlError::unsupported("COPY with WHERE"));
    } else {
        return unexpected(parser, "a COPY option");
    };
    Ok((name.replace(' ', "_"), arguments))
}
