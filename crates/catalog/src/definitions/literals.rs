//! The relations that stored SQL names by their oids, as in `nextval('16384'::regclass)`.

use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan};
use understudy_parser::SqlText;
use understudy_values::Result;

use super::Oid;

/// The relations that a stored text names in literals, each with the place of its literal.
pub fn oid_literals(text: &SqlText) -> Result<Vec<(Span, Oid)>> {
    let tokens = text.tokens()?;
    let oid_at = |(at, token): (usize, &TokenWithSpan)| match &token.token {
        Token::SingleQuotedString(digits) if is_regclass_cast(&tokens[at + 1..]) => {
            Some((token.span, Oid(digits.parse().ok()?)))
        }
        _ => None,
    };
    Ok(tokens.iter().enumerate().filter_map(oid_at).collect())
}

pub fn is_word(token: &TokenWithSpan, words: &[&str]) -> bool {
    matches!(&token.token, Token::Word(word)
        if words.iter().any(|it| word.value.eq_ignore_ascii_case(it)))
}

pub fn is_regclass_cast(tokens: &[TokenWithSpan]) -> bool {
    matches!(tokens, [colons, name, ..]
        if colons.token == Token::DoubleColon && is_word(name, &["regclass"]))
}

/// The relations that a default names, if it calls a function of sequences.
pub fn sequences_called(default: &SqlText) -> impl Iterator<Item = Oid> {
    let is_call = |token| is_word(token, &["nextval", "currval", "setval"]);
    let tokens = default.tokens().unwrap_or_default();
    let named = tokens.iter().any(is_call).then(|| oid_literals(default).ok());
    named.flatten().unwrap_or_default().into_iter().map(|(_, oid)| oid)
}
