//! The length of names, which is bounded as in PostgreSQL.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

/// A longer identifier is truncated to this.
pub const MAX_NAME_BYTES: usize = 63;

/// The longest start of `name` that has at most `bytes` bytes and ends between characters.
pub fn clip_name(name: &str, bytes: usize) -> &str {
    &name[..name.floor_char_boundary(bytes)]
}

/// Truncates every long identifier, and gives each as it was written.
pub(super) fn truncate_names(tokens: &mut [TokenWithSpan]) -> Vec<String> {
    let mut truncated = Vec::new();
    for token in tokens {
        if let Token::Word(word) = &mut token.token
            && word.value.len() > MAX_NAME_BYTES
        {
            let short = clip_name(&word.value, MAX_NAME_BYTES).to_owned();
            truncated.push(std::mem::replace(&mut word.value, short));
        }
    }
    truncated
}
