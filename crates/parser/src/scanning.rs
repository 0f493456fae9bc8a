//! Where the strings, names and comments of a text end, found without making tokens.

use std::borrow::Cow;

/// Whether the byte may be part of a name without quotes.
#[inline]
pub fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'$' || !byte.is_ascii()
}

/// Whether the byte may be part of an operator.
#[inline]
pub fn is_operator_byte(byte: u8) -> bool {
    b"+-*/<>=~!@#%^&|`?".contains(&byte)
}

/// The end of a string or a name, within which its quote is written twice.
pub fn quoted_end(bytes: &[u8], mut at: usize) -> Option<usize> {
    let quote = bytes[at];
    while bytes.get(at) == Some(&quote) {
        let length = bytes[at + 1..].iter().position(|&byte| byte == quote || byte == 0)?;
        at += length + 2;
    }
    (bytes[at - 1] == quote).then_some(at)
}

/// The end of the comment that begins at `at`. Those in brackets may be nested.
pub fn comment_end(bytes: &[u8], mut at: usize) -> Option<usize> {
    if bytes[at] == b'-' {
        return Some(at + bytes[at..].iter().take_while(|byte| !b"\r\n".contains(byte)).count());
    }
    let mut depth = 0;
    loop {
        match bytes[at..] {
            [] => return None,
            [b'/', b'*', ..] => (at, depth) = (at + 2, depth + 1),
            [b'*', b'/', ..] if depth == 1 => return Some(at + 2),
            [b'*', b'/', ..] => (at, depth) = (at + 2, depth - 1),
            _ => at += 1,
        }
    }
}

/// The end of a string in which a backslash protects the next byte. `at` is its opening quote.
fn escaped_end(bytes: &[u8], mut at: usize) -> Option<usize> {
    loop {
        match bytes.get(at + 1..)? {
            [] => return None,
            [b'\\', ..] | [b'\'', b'\'', ..] => at += 2,
            [b'\'', ..] => return Some(at + 2),
            _ => at += 1,
        }
    }
}

/// The end of the string that the `$` at `at` opens, or of that byte if it opens none.
fn dollar_quoted_end(text: &str, at: usize) -> Option<usize> {
    let after_tag = text[at + 1..].trim_start_matches(|it: char| it.is_alphanumeric() || it == '_');
    let Some(body) = after_tag.strip_prefix('$') else { return Some(at + 1) };
    let quote = &text[at..text.len() - body.len()];
    Some(at + body.find(quote)? + 2 * quote.len())
}

/// The text with spaces in place of each comment that touches an operator, whose start `sqlparser`
/// would take for more of that operator. Every token keeps its line and its column.
pub(crate) fn with_comments_set_apart(text: &str) -> Cow<'_, str> {
    let (bytes, mut edited) = (text.as_bytes(), String::new());
    let (mut at, mut copied) = (0, 0);
    while at < bytes.len() {
        let is_comment = matches!(bytes[at..], [b'-', b'-', ..] | [b'/', b'*', ..]);
        let end = match bytes[at..] {
            _ if is_comment => comment_end(bytes, at),
            [b'\'' | b'"', ..] => quoted_end(bytes, at),
            [b'e' | b'E', b'\'', ..] => escaped_end(bytes, at + 1),
            [b'$', ..] => dollar_quoted_end(text, at),
            [first, ..] if is_word_byte(first) && !first.is_ascii_digit() => {
                Some(at + bytes[at..].iter().take_while(|&&byte| is_word_byte(byte)).count())
            }
            _ => Some(at + 1),
        };
        // The tokenizer reports what is never closed.
        let Some(end) = end else { break };
        if is_comment && at > 0 && is_operator_byte(bytes[at - 1]) {
            edited.push_str(&text[copied..at]);
            edited.extend(text[at..end].chars().map(|it| if it == '\n' { it } else { ' ' }));
            copied = end;
        }
        at = end;
    }
    if copied == 0 { text.into() } else { (edited + &text[copied..]).into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_real_comments_are_set_apart() {
        assert_eq!(with_comments_set_apart("a||/*é\n'*/b#--c\nd"), "a||   \n   b#   \nd");
        for text in ["'|--'", "\"|--\"", "E'\\'|--'", "$a$ $$|-- $a$", "/* |-- */ 1", "'|-- "] {
            assert_eq!(with_comments_set_apart(text), text);
        }
        assert_eq!(with_comments_set_apart("date'\\'||--'"), "date'\\'||   ");
        assert_eq!(with_comments_set_apart("$1||a$$||--$$"), "$1||a$$||    ");
    }
}
