//! A body's tokens. They tell where each piece of SQL ends, and which names it has.

use understudy_parser::scanning::{comment_end, escaped_end, is_word_byte, quoted_end};
use understudy_values::{MAX_NAME_BYTES, Result, SqlError, checkpoint, clip_name};

#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    /// In lower case.
    Word(String),
    Quoted(String),
    Text,
    Number,
    /// `$n`.
    Parameter(usize),
    Symbol,
    End,
}

#[derive(Clone, Debug)]
pub struct Token<'b> {
    pub kind: Kind,
    pub text: &'b str,
    pub start: usize,
    pub line: u32,
}

impl Token<'_> {
    /// Whether it is this keyword, in lower case, or this symbol.
    pub fn is(&self, expected: &str) -> bool {
        match &self.kind {
            Kind::Word(word) => word == expected,
            Kind::Symbol => self.text == expected,
            _ => false,
        }
    }

    /// `$n` is a name too, since it names a parameter.
    pub fn name(&self) -> Option<&str> {
        match &self.kind {
            Kind::Word(name) | Kind::Quoted(name) => Some(name),
            Kind::Parameter(_) => Some(self.text),
            _ => None,
        }
    }

    pub fn end(&self) -> usize {
        self.start + self.text.len()
    }
}

/// The last is [`Kind::End`].
pub fn tokens(body: &str) -> Result<Vec<Token<'_>>> {
    let (bytes, mut tokens, mut at, mut line) = (body.as_bytes(), Vec::new(), 0, 1);
    while at < bytes.len() {
        checkpoint()?;
        let (kind, end) = token_at(body, at).ok_or_else(|| {
            SqlError::syntax(format!("unterminated string, name or comment on line {line}"))
        })?;
        let text = &body[at..end];
        tokens.extend(kind.map(|kind| Token { kind, text, start: at, line }));
        (at, line) = (end, line + text.matches('\n').count() as u32);
    }
    tokens.push(Token { kind: Kind::End, text: "", start: at, line });
    Ok(tokens)
}

/// Its kind, unless it is a space or a comment, and its end.
fn token_at(body: &str, at: usize) -> Option<(Option<Kind>, usize)> {
    let bytes = body.as_bytes();
    let end_of = |from: usize, goes_on: fn(u8) -> bool| {
        from + bytes[from..].iter().take_while(|&&byte| goes_on(byte)).count()
    };
    let digits = |from| end_of(from, |byte| byte.is_ascii_digit());
    let name = |text: &str| clip_name(text, MAX_NAME_BYTES).to_owned();
    let (kind, end) = match bytes[at..] {
        [byte, ..] if byte.is_ascii_whitespace() => return Some((None, at + 1)),
        [b'-', b'-', ..] | [b'/', b'*', ..] => return Some((None, comment_end(bytes, at)?)),
        [b'\'', ..] => (Kind::Text, quoted_end(bytes, at)?),
        [b'e' | b'E', b'\'', ..] => (Kind::Text, escaped_end(bytes, at + 1)?),
        [b'"', ..] => {
            let end = quoted_end(bytes, at)?;
            (Kind::Quoted(name(&body[at + 1..end - 1].replace("\"\"", "\""))), end)
        }
        [b'$', b'0'..=b'9', ..] => {
            let end = digits(at + 1);
            (Kind::Parameter(body[at + 1..end].parse().unwrap_or(usize::MAX)), end)
        }
        [b'$', ..]
            if let end = end_of(at + 1, |byte| byte != b'$' && is_word_byte(byte))
                && bytes.get(end) == Some(&b'$') =>
        {
            let tag = &body[at..=end];
            (Kind::Text, end + 1 + body[end + 1..].find(tag)? + tag.len())
        }
        [b'0'..=b'9', ..] => match digits(at) {
            // In `1..9` the dots are no part of a number.
            end if matches!(bytes[end..], [b'.', b'.', ..]) => (Kind::Number, end),
            end if bytes.get(end) == Some(&b'.') => (Kind::Number, digits(end + 1)),
            end => (Kind::Number, end),
        },
        [byte, ..] if is_word_byte(byte) => {
            let end = end_of(at, is_word_byte);
            (Kind::Word(name(&body[at..end].to_ascii_lowercase())), end)
        }
        [b':', b'=' | b':', ..] | [b'.', b'.', ..] | [b'<', b'<', ..] | [b'>', b'>', ..] => {
            (Kind::Symbol, at + 2)
        }
        _ => (Kind::Symbol, body.ceil_char_boundary(at + 1)),
    };
    Some((Some(kind), end))
}
