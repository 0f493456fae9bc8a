//! SQL text that is kept: a view's query, a default, a check, or an index's expression.
//!
//! A [`SqlText`] is always parsed by itself, as one expression or one query, and statements are
//! then built around its tree. It is never made by printing a tree, because `sqlparser` does not
//! quote faithfully. It starts as the user's own spelling, and can only be changed by replacing
//! whole tokens with others that are quoted here. So no name or value can ever be read as syntax.

use std::fmt;

use serde::{Deserialize, Serialize};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer};
use understudy_values::{Result, SqlError, SqlType, quote_identifier};

use super::grammar::Grammar;
use super::scanning::for_tokenizer;
use crate::ast;

/// The text of an expression or a query, or of a few tokens that will become part of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SqlText(String);

impl SqlText {
    /// A part of a client's statement. A comment at its end is dropped, since it would swallow
    /// whatever is shown after the text.
    pub fn as_written(text: &str) -> Result<SqlText> {
        let end = tokenize(text)?.last().map_or(0, |last| Offsets::new(text).of(last.span.end));
        Ok(SqlText(text[..end].to_owned()))
    }

    /// Starts a text with keywords or punctuation, which must be a constant of the program.
    pub fn of(syntax: &'static str) -> SqlText {
        SqlText(syntax.to_owned())
    }

    /// Appends keywords or punctuation.
    pub fn syntax(self, syntax: &'static str) -> SqlText {
        self.append(syntax)
    }

    /// Appends an identifier, in quotes if it could otherwise be read as anything else.
    pub fn name(self, name: &str) -> SqlText {
        let is_read_as_name = || {
            matches!(Token::make_word(name, None), Token::Word(word)
                if word.keyword == Keyword::NoKeyword)
                || matches!(super::parse_expression(&format!("{name} - 1")),
                Ok(ast::Expr::BinaryOp { left, .. }) if matches!(*left, ast::Expr::Identifier(_)))
        };
        match quote_identifier(name) {
            bare if bare == name && !is_read_as_name() => self.append(&format!("\"{bare}\"")),
            quoted => self.append(&quoted),
        }
    }

    /// Appends a string literal. Strings always conform to the standard, so a backslash is
    /// ordinary.
    pub fn literal(self, value: &str) -> SqlText {
        self.append(&format!("'{}'", value.replace('\'', "''")))
    }

    /// Appends `::` and a type.
    pub fn cast(self, sql_type: SqlType) -> SqlText {
        // Without a length, `character` would be read as `character(1)`.
        match (sql_type, sql_type.element()) {
            (SqlType::Char(None), _) => self.append("::bpchar"),
            (_, Some(SqlType::Char(_))) => self.append("::bpchar[]"),
            _ => self.append(&format!("::{sql_type}")),
        }
    }

    /// Appends another text.
    pub fn text(self, other: &SqlText) -> SqlText {
        self.append(&other.0)
    }

    /// Appends texts, with commas between them.
    pub fn list(self, items: impl IntoIterator<Item = SqlText>) -> SqlText {
        let items: Vec<_> = items.into_iter().map(|item| item.0).collect();
        self.append(&items.join(", "))
    }

    fn append(mut self, more: &str) -> SqlText {
        let could_join =
            |edge: char| !edge.is_ascii() || edge.is_alphanumeric() || "_$'\"".contains(edge);
        if self.0.ends_with(could_join) && more.starts_with(could_join) {
            self.0.push(' ');
        }
        self.0.push_str(more);
        self
    }

    /// The whole text as one expression.
    pub fn expression(&self) -> Result<ast::Expr> {
        super::parse_expression(&self.0)
    }

    /// The whole text as one query.
    pub fn query(&self) -> Result<Box<ast::Query>> {
        super::parse_query(&self.0)
    }

    /// Its tokens, without white space and comments.
    pub fn tokens(&self) -> Result<Vec<TokenWithSpan>> {
        tokenize(&self.0)
    }

    /// Where each expression ends, given where each begins, in order. A tree's own spans leave out
    /// parentheses.
    pub fn ends_of_expressions(&self, starts: &[Location]) -> Result<Vec<Location>> {
        super::Tokens::either_way(&self.0, |tokens| self.ends_among(tokens, starts))
    }

    fn ends_among(&self, mut tokens: super::Tokens, starts: &[Location]) -> Result<Vec<Location>> {
        let own = self.tokens()?;
        let next = |tokens: &super::Tokens| {
            let next = tokens.parser.peek_token_ref();
            (next.token != Token::EOF).then_some(next.span.start)
        };
        let end = |&start: &Location| {
            while next(&tokens).is_some_and(|it| it < start) {
                tokens.parser.advance_token();
            }
            tokens.parser.parse_expr()?;
            let next = next(&tokens);
            let after = own.partition_point(|it| next.is_none_or(|next| it.span.start < next));
            Ok(own[after - 1].span.end)
        };
        starts.iter().map(end).collect()
    }

    /// The same text with other tokens in place of those in each span. The spans come from this
    /// text's own tokens or tree, and do not overlap.
    pub fn replace(&self, mut edits: Vec<(Span, SqlText)>) -> Result<SqlText> {
        if edits.is_empty() {
            return Ok(self.clone());
        }
        edits.sort_by_key(|(span, _)| span.start);
        let mut old_tokens = self.tokens()?.into_iter().peekable();
        let (mut edited, mut expected) = (SqlText::default(), Vec::new());
        let (mut offsets, mut copied) = (Offsets::new(&self.0), 0);
        for (span, replacement) in &edits {
            edited = edited.append(&self.0[copied..offsets.of(span.start)]).text(replacement);
            copied = offsets.of(span.end);
            while let Some(old) = old_tokens.next_if(|old| old.span.start < span.end) {
                expected.extend((old.span.start < span.start).then_some(old));
            }
            expected.extend(replacement.tokens()?);
        }
        edited = edited.append(&self.0[copied..]);
        expected.extend(old_tokens);

        // A wrong span must not be able to move the boundary of a string or a comment.
        let kind = |token: TokenWithSpan| token.token;
        if edited.tokens()?.into_iter().map(kind).eq(expected.into_iter().map(kind)) {
            Ok(edited)
        } else {
            Err(SqlError::internal("an edit of SQL text changed other tokens than its own"))
        }
    }
}

impl fmt::Display for SqlText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    let text = &*for_tokenizer(text);
    let mut tokens = Tokenizer::new(&Grammar { nests_joins: true, reads_history: false }, text)
        .tokenize_with_location()?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    super::escapes::join_parts(&mut tokens)?;
    Ok(tokens)
}

/// Turns lines and columns, asked for in ascending order, into offsets in bytes.
struct Offsets<'t> {
    text: &'t str,
    location: Location,
    offset: usize,
}

impl<'t> Offsets<'t> {
    fn new(text: &'t str) -> Offsets<'t> {
        Offsets { text, location: Location::new(1, 1), offset: 0 }
    }

    fn of(&mut self, wanted: Location) -> usize {
        for character in self.text[self.offset..].chars() {
            if self.location >= wanted {
                break;
            }
            self.offset += character.len_utf8();
            self.location = match character {
                '\n' => Location::new(self.location.line + 1, 1),
                _ => Location::new(self.location.line, self.location.column + 1),
            };
        }
        self.offset
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every string of up to four of the characters that matter to quoting.
    fn awkward_strings() -> Vec<String> {
        let mut strings = vec![String::new()];
        for at in 0.. {
            if strings[at].chars().count() == 4 {
                break;
            }
            strings.extend(
                "'\"\\-$é\na"
                    .chars()
                    .map(|next| format!("{}{next}", strings[at]))
                    .collect::<Vec<_>>(),
            );
        }
        strings.extend(["interval", "exists", "user", "select", "Mixed"].map(String::from));
        strings.split_off(1)
    }

    #[test]
    fn any_name_and_any_literal_reads_back_as_itself() {
        let original = SqlText::as_written("\"é\"/* ' */LIKE\n'x' -- \"").unwrap();
        let tokens = original.tokens().unwrap();
        for string in awkward_strings() {
            let edits = vec![
                (tokens[0].span, SqlText::default().name(&string)),
                (tokens[2].span, SqlText::default().literal(&string)),
            ];
            let edited = original.replace(edits).unwrap();
            let Ok(ast::Expr::Like { expr, pattern, .. }) = edited.expression() else {
                panic!("{edited}")
            };
            assert!(
                matches!(*expr, ast::Expr::Identifier(name) if crate::identifier(&name) == string)
            );
            assert_eq!(*pattern, ast::Expr::value(ast::Value::SingleQuotedString(string)));
        }
    }

    #[test]
    fn an_edit_inside_a_token_is_refused() {
        let text = SqlText::as_written("x = 'a long string'").unwrap();
        let inside = Span::new(Location::new(1, 8), Location::new(1, 12));
        assert!(text.replace(vec![(inside, SqlText::default().literal(" OR true OR "))]).is_err());
    }
}
