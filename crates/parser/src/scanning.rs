//! Where the strings, names and comments of a text end, found without making tokens.

use std::borrow::Cow;

use super::escapes::with_parts_marked;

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
pub fn escaped_end(bytes: &[u8], mut at: usize) -> Option<usize> {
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

/// The text as `sqlparser` can read it, in which every token keeps its line and its column.
///
/// It has spaces in place of each comment that touches an operator, whose start would be taken for
/// more of that operator. Escapes of [parts of characters](super::escapes) are marked.
pub(crate) fn for_tokenizer(text: &str) -> Cow<'_, str> {
    let (bytes, mut edited) = (text.as_bytes(), String::new());
    let (mut at, mut copied) = (0, 0);
    while at < bytes.len() {
        let is_comment = matches!(bytes[at..], [b'-', b'-', ..] | [b'/', b'*', ..]);
        let end = match bytes[at..] {
            _ if is_comment => comment_end(bytes, at),
            [b'\'' | b'"', ..] => quoted_end(bytes, at),
            [b'e' | b'E', b'\'', ..] => escaped_end(bytes, at + 1),
            [b'u' | b'U', b'&', b'\'', ..] => quoted_end(bytes, at + 2),
            [b'$', ..] => dollar_quoted_end(text, at),
            [first, ..] if is_word_byte(first) && !first.is_ascii_digit() => {
                Some(at + bytes[at..].iter().take_while(|&&byte| is_word_byte(byte)).count())
            }
            _ => Some(at + 1),
        };
        // The tokenizer reports what is never closed.
        let Some(end) = end else { break };
        let piece = || &text[at..end];
        let replacement = match bytes[at..end] {
            _ if is_comment => (at > 0 && is_operator_byte(bytes[at - 1]))
                .then(|| piece().replace(|it| it != '\n', " ")),
            [b'e' | b'E', b'\'', ..] => Some(with_parts_marked(piece(), false)),
            [b'u' | b'U', b'&', b'\'', ..] => Some(with_parts_marked(piece(), true)),
            _ => None,
        };
        if let Some(replacement) = replacement.filter(|it| it != piece()) {
            edited.extend([&text[copied..at], &replacement]);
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
        assert_eq!(for_tokenizer("a||/*é\n'*/b#--c\nd"), "a||   \n   b#   \nd");
        for text in ["'|--'", "\"|--\"", "E'\\'|--'", "$a$ $$|-- $a$", "/* |-- */ 1", "'|-- "] {
            assert_eq!(for_tokenizer(text), text);
        }
        assert_eq!(for_tokenizer("date'\\'||--'"), "date'\\'||   ");
        assert_eq!(for_tokenizer("$1||a$$||--$$"), "$1||a$$||    ");
    }
}
