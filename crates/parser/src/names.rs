//! The length of names, which is bounded as in PostgreSQL.

use sqlparser::tokenizer::{Token, TokenWithSpan};
use understudy_values::{MAX_NAME_BYTES, clip_name};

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
