//! PostgreSQL's spellings that we cannot read. They are no syntax errors, and must not be called
//! so.
//!
//! Whether a text is valid is asked of PostgreSQL's own grammar, whose tables the crate
//! `postgresql-cst-parser` holds. That happens only after our parser has failed.

use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;
use understudy_values::{SqlError, SqlState};

use super::expressions::is_string;
use super::respelling::operator_text;

/// Of a longer statement only the spellings below are recognized.
const MAX_CHECKED_TOKENS: usize = 20_000;
/// The grammar builds and drops its tree by recursion, with a level for each item of a list.
const STACK_BYTES_PER_TOKEN: usize = 4 << 10;
const QUOTED_CHARACTERS: usize = 30;

/// Words that come together, and the feature that they spell.
const SPELLINGS: [(&str, &str); 15] = [
    ("between symmetric", "BETWEEN SYMMETRIC"),
    ("using <", "ORDER BY .. USING"),
    ("using >", "ORDER BY .. USING"),
    ("by distinct", "GROUP BY DISTINCT"),
    ("rows from", "ROWS FROM"),
    ("collation for", "COLLATION FOR"),
    ("current of", "WHERE CURRENT OF"),
    ("( variadic", "VARIADIC"),
    (", variadic", "VARIADIC"),
    ("depth first", "SEARCH in WITH"),
    ("breadth first", "SEARCH in WITH"),
    (") cycle", "CYCLE in WITH"),
    ("is document", "IS DOCUMENT"),
    ("xmlelement (", "XML"),
    ("xmlparse (", "XML"),
];

/// A syntax error, or `0A000` if the statement in which the parser stopped is valid in PostgreSQL.
pub fn explaining(error: SqlError, parser: &Parser, text: &str) -> SqlError {
    if error.state != SqlState::SYNTAX_ERROR {
        return error;
    }
    // The parser may have gone back before it gave up, so this looks at the whole statement.
    let is_within =
        |&index: &usize| !matches!(parser.token_at(index).token, Token::SemiColon | Token::EOF);
    let start = (0..parser.get_current_index())
        .rev()
        .take_while(is_within)
        .last()
        .unwrap_or(parser.get_current_index());
    let shown = |index| parser.token_at(index).token.to_string().to_ascii_lowercase();
    let feature = (start..).take_while(is_within).find_map(|index| {
        let pair = format!("{} {}", shown(index), shown(index + 1));
        SPELLINGS.iter().find(|(words, _)| *words == pair)
    });
    let refusal = match (
        is_valid((start..).take_while(is_within).map(|index| &parser.token_at(index).token)),
        feature,
    ) {
        (Some(false), _) | (None, None) => return error,
        (_, Some((_, feature))) => SqlError::unsupported(feature),
        (Some(true), None) => {
            let at = error.position.map_or(0, |position| position as usize - 1);
            SqlError::unsupported(format!("the syntax \"{}\"", excerpt(text, at)))
        }
    };
    SqlError { position: error.position, ..refusal }
}

/// The whole words around the character at `at`.
fn excerpt(text: &str, at: usize) -> String {
    let (mut words, mut start) = (Vec::new(), 0);
    for word in text.split(char::is_whitespace) {
        let end = start + word.chars().count();
        let is_near = end + QUOTED_CHARACTERS / 2 > at && start < at + QUOTED_CHARACTERS;
        words.extend(Some(word).filter(|word| is_near && !word.is_empty()));
        start = end + 1;
    }
    words.join(" ").chars().take(4 * QUOTED_CHARACTERS).collect()
}

/// A token of the same kind for the grammar, whose scanner panics on some characters and escapes.
/// `None` if PostgreSQL has no such token.
fn plain_form(token: &Token) -> Option<String> {
    use Token::{Colon, Comma, DoubleColon, LBracket, LParen, Period, RBracket, RParen};
    let is_integer = |digits: &str| digits.parse::<i32>().is_ok();
    let stand_in = match token {
        Token::Word(word) if word.quote_style.is_none() && word.value.is_ascii() => &word.value,
        Token::Word(word) if !word.value.is_empty() => "x",
        Token::Number(digits, false) => {
            if is_integer(digits) {
                "1"
            } else {
                "1.0"
            }
        }
        Token::Placeholder(name) if name.strip_prefix('$').is_some_and(is_integer) => "$1",
        Token::HexStringLiteral(_)
        | Token::NationalStringLiteral(_)
        | Token::SingleQuotedByteStringLiteral(_) => "'x'",
        string if is_string(string) => "'x'",
        Colon | Comma | DoubleColon | LBracket | LParen | Period | RBracket | RParen => {
            return Some(token.to_string());
        }
        other => return operator_text(other),
    };
    Some(stand_in.to_owned())
}

/// `None` if that cannot be told.
fn is_valid<'t>(statement: impl Iterator<Item = &'t Token>) -> Option<bool> {
    let forms: Option<Vec<String>> =
        statement.take(MAX_CHECKED_TOKENS + 1).map(plain_form).collect();
    let Some(forms) = forms.filter(|forms| !forms.is_empty()) else { return Some(false) };
    if forms.len() > MAX_CHECKED_TOKENS {
        return None;
    }
    let builder =
        std::thread::Builder::new().stack_size((1 << 20) + STACK_BYTES_PER_TOKEN * forms.len());
    builder.spawn(move || postgresql_cst_parser::parse(&forms.join(" ")).is_ok()).ok()?.join().ok()
}
