//! The steps from which the grammar is written: words, names, lists, and the text that a step
//! covered.

use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Token};
use understudy_parser::{SqlText, Tokens, ast};
use understudy_values::{Result, SqlError, SqlType, identifier};

use super::Name;

pub struct Reader<'t> {
    pub tokens: Tokens<'t>,
    text: &'t str,
    /// The last location that was turned into an offset. The next is usually just after it.
    bookmark: (Location, usize),
}

const START: (Location, usize) = (Location { line: 1, column: 1 }, 0);

impl<'t> Reader<'t> {
    #[expect(clippy::disallowed_methods, reason = "this is a client's statement")]
    pub fn new(text: &'t str) -> Result<Reader<'t>> {
        Ok(Reader::of(text, Tokens::new(text)?))
    }

    pub fn of(text: &'t str, tokens: Tokens<'t>) -> Reader<'t> {
        Reader { tokens, text, bookmark: START }
    }

    /// Skips empty statements. False at the end of the text.
    pub fn start_statement(&mut self) -> bool {
        while self.take_token(Token::SemiColon) {}
        *self.token() != Token::EOF
    }

    pub fn end_statement(&mut self) -> Result<()> {
        if self.is_at_end() { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn is_at_end(&self) -> bool {
        matches!(self.token(), Token::SemiColon | Token::EOF)
    }

    pub fn token(&self) -> &Token {
        &self.tokens.parser.peek_token_ref().token
    }

    pub fn take_token(&mut self, token: Token) -> bool {
        self.tokens.parser.consume_token(&token)
    }

    pub fn expect_token(&mut self, token: Token) -> Result<()> {
        if self.take_token(token) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// Whether these words, separated by spaces, come next.
    pub fn sees(&self, phrase: &str) -> bool {
        phrase.split(' ').enumerate().all(|(ahead, word)| self.sees_ahead(ahead, word))
    }

    pub fn sees_ahead(&self, ahead: usize, expected: &str) -> bool {
        matches!(&self.tokens.parser.peek_nth_token_ref(ahead).token,
            Token::Word(word)
                if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
    }

    pub fn take(&mut self, phrase: &str) -> bool {
        let seen = self.sees(phrase);
        if seen {
            phrase.split(' ').for_each(|_| self.tokens.parser.advance_token());
        }
        seen
    }

    pub fn take_any(&mut self, phrases: &[&'static str]) -> Option<&'static str> {
        phrases.iter().copied().find(|phrase| self.take(phrase))
    }

    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.take(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// Gives `0A000` if one of these phrases, which PostgreSQL would understand, comes next.
    pub fn refuse(&self, phrases: &[&str], within: &str) -> Result<()> {
        match phrases.iter().find(|phrase| self.sees(phrase)) {
            Some(phrase) => Err(SqlError::unsupported(format!("{phrase} in {within}"))),
            None => Ok(()),
        }
    }

    /// Gives `0A000` for a statement that goes on with a word, after `start`.
    pub fn unsupported(&mut self, start: &str) -> SqlError {
        const PHRASES: &str = "ACCESS METHOD,ATTACH PARTITION,CLUSTER ON,CONSTRAINT TRIGGER,\
            DEFAULT CONVERSION,DETACH PARTITION,EVENT TRIGGER,FOREIGN DATA WRAPPER,FOREIGN TABLE,\
            LARGE OBJECT,NO INHERIT,OPERATOR CLASS,OPERATOR FAMILY,PROCEDURAL LANGUAGE,\
            REPLICA IDENTITY,RESOURCE GROUP,RESOURCE QUEUE,SET ACCESS METHOD,SET COMPRESSION,\
            SET DISTRIBUTED BY,SET LOGGED,SET SCHEMA,SET STATISTICS,SET STORAGE,SET TABLESPACE,\
            SET UNLOGGED,SET WITHOUT CLUSTER,TEXT SEARCH,USER MAPPING,VALIDATE CONSTRAINT,\
            MULTISET TABLE,SET TABLE,VOLATILE TABLE,JOIN INDEX";
        if let Some(phrase) = PHRASES.split(',').find(|phrase| self.sees(phrase)) {
            return SqlError::unsupported(format!("{start} {phrase}"));
        }
        match self.token() {
            Token::Word(word) => {
                SqlError::unsupported(format!("{start} {}", word.value.to_uppercase()))
            }
            _ => self.unexpected(),
        }
    }

    pub fn unexpected(&mut self) -> SqlError {
        let offset = self.offset();
        let message = match self.token() {
            Token::EOF => "syntax error at end of input".to_owned(),
            token => format!("syntax error at or near \"{token}\""),
        };
        let position = self.text[..offset].chars().count() as u32 + 1;
        self.tokens.explaining(SqlError { position: Some(position), ..SqlError::syntax(message) })
    }

    pub fn identifier(&mut self) -> Result<String> {
        match self.token() {
            Token::Word(word) if !word.value.is_empty() => {
                Ok(identifier(&self.tokens.parser.parse_identifier()?))
            }
            _ => Err(self.unexpected()),
        }
    }

    pub fn name(&mut self) -> Result<Name> {
        let mut parts = vec![self.identifier()?];
        while self.take_token(Token::Period) {
            parts.push(self.identifier()?);
        }
        Ok(parts)
    }

    /// No table inherits from another, so `ONLY` changes nothing.
    pub fn table_name(&mut self) -> Result<Name> {
        self.take("ONLY");
        self.name()
    }

    /// A word, a number or a string, as the value of an option.
    pub fn value(&mut self) -> Result<String> {
        let sign = if self.take_token(Token::Minus) { "-" } else { "" };
        let value = match self.token() {
            Token::Word(_) if sign.is_empty() => return self.identifier(),
            Token::Number(digits, _) => format!("{sign}{digits}"),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text)
                if sign.is_empty() =>
            {
                text.clone()
            }
            Token::DollarQuotedString(text) if sign.is_empty() => text.value.clone(),
            _ => return Err(self.unexpected()),
        };
        self.tokens.parser.advance_token();
        Ok(value)
    }

    /// The value after an option's name, which by itself means true.
    pub fn switch(&mut self, option: &str) -> Result<bool> {
        if matches!(self.token(), Token::Comma | Token::RParen) {
            return Ok(true);
        }
        crate::variables::boolean(&self.value()?)
            .ok_or_else(|| SqlError::syntax(format!("{option} requires a Boolean value")))
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.take_token(Token::Comma) {
            understudy_values::checkpoint()?;
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn parenthesized<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect_token(Token::LParen)?;
        let inner = inner(self)?;
        self.expect_token(Token::RParen)?;
        Ok(inner)
    }

    /// A list in parentheses, or nothing if none comes next.
    pub fn optional_list<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        match self.token() {
            Token::LParen => self.parenthesized(|reader| reader.list(item)),
            _ => Ok(Vec::new()),
        }
    }

    pub fn columns(&mut self) -> Result<Vec<String>> {
        self.parenthesized(|reader| reader.list(Self::identifier))
    }

    pub fn after<T>(
        &mut self,
        phrase: &str,
        then: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        self.take(phrase).then(|| then(self)).transpose()
    }

    pub fn expression(&mut self) -> Result<ast::Expr> {
        self.tokens.read(Parser::parse_expr)
    }

    pub fn query(&mut self) -> Result<Box<ast::Query>> {
        self.tokens.read(Parser::parse_query)
    }

    /// A query that one of `phrases` may follow. Where a select list comes just before it, the
    /// general parser would take its first word for an alias, so the query is read from its own
    /// text.
    pub fn query_before(&mut self, phrases: &[&str]) -> Result<Box<ast::Query>> {
        if self.sees("VALUES") {
            return self.query();
        }
        let start = self.offset();
        let mut depth = 0;
        while !self.is_at_end()
            && (depth > 0
                || !(phrases.iter().any(|phrase| self.sees(phrase))
                    || *self.token() == Token::RParen))
        {
            depth += i32::from(*self.token() == Token::LParen)
                - i32::from(*self.token() == Token::RParen);
            self.tokens.parser.advance_token();
        }
        let (before, query) = self.text[..self.offset()].split_at(start);
        let skipped = before.chars().count() as u32;
        let read = |mut own: Tokens| {
            (own.is_kept, own.variables) = (self.tokens.is_kept, self.tokens.variables.clone());
            let query = own.read(|parser| {
                let query = parser.parse_query()?;
                parser.expect_token(&Token::EOF).map(|_| query)
            });
            self.tokens.invalid_form = own.invalid_form;
            query.inspect(|_| self.tokens.variables = own.variables)
        };
        Tokens::either_way(query, read)
            .map_err(|error| SqlError { position: error.position.map(|at| at + skipped), ..error })
    }

    pub fn sql_type(&mut self) -> Result<SqlType> {
        SqlType::from_ast(&self.tokens.read(Parser::parse_data_type)?)
    }

    /// A type, and the decimals of a second that it keeps if not all.
    pub fn column_type(&mut self) -> Result<(SqlType, Option<u8>)> {
        let data_type = self.tokens.read(Parser::parse_data_type)?;
        if SqlType::constrained_element(&data_type).is_some() {
            return Err(SqlError::unsupported(format!("a column of type {data_type}"))
                .with_hint("Leave out the length or precision of the elements."));
        }
        SqlType::with_precision(&data_type)
    }

    /// What `step` reads, with its text as it was written. Printing a syntax tree is not as
    /// faithful.
    pub fn with_text<T>(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, &'t str)> {
        let start = self.offset();
        let read = step(self)?;
        let end = self.offset().max(start);
        Ok((read, self.text[start..end].trim_end()))
    }

    /// The text of what `step` reads, for the catalog to keep.
    #[expect(clippy::disallowed_methods, reason = "this is a part of a client's statement")]
    pub fn sql_text<T>(&mut self, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<SqlText> {
        let was_kept = std::mem::replace(&mut self.tokens.is_kept, true);
        let text = self.with_text(step).and_then(|(_, text)| SqlText::as_written(text));
        self.tokens.is_kept = was_kept;
        text
    }

    /// An expression to be bound at once, and its text for the catalog to keep.
    #[expect(clippy::disallowed_methods, reason = "this is a part of a client's statement")]
    pub fn kept_expression(&mut self) -> Result<(Box<ast::Expr>, SqlText)> {
        let (expression, text) = self.with_text(Self::expression)?;
        Ok((Box::new(expression), SqlText::as_written(text)?))
    }

    /// Where the next token starts, in bytes.
    fn offset(&mut self) -> usize {
        let next = self.tokens.parser.peek_token_ref();
        if next.token == Token::EOF {
            return self.text.len();
        }
        let wanted = next.span.start;
        let (mut location, mut offset) =
            if self.bookmark.0 <= wanted { self.bookmark } else { START };
        for character in self.text[offset..].chars() {
            if location >= wanted {
                break;
            }
            offset += character.len_utf8();
            location = match character {
                '\n' => Location { line: location.line + 1, column: 1 },
                _ => Location { column: location.column + 1, ..location },
            };
        }
        self.bookmark = (location, offset);
        offset
    }
}
