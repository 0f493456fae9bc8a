//! Goes through the members or the elements of a JSON container, and allocates nothing.
//!
//! The premise is that the text is valid, so that only quotes and brackets need to be looked at.
//! Other text gives parts that mean nothing.

use std::borrow::Cow;

/// The values directly within a container, as they were written. An object's names count as values.
#[derive(Clone)]
pub(crate) struct Parts<'j> {
    json: &'j str,
    at: usize,
}

impl<'j> Parts<'j> {
    /// Gives `None` unless the value begins with this bracket.
    #[inline]
    pub fn within(json: &'j str, bracket: char) -> Option<Parts<'j>> {
        Some(Parts { json: json.trim_ascii_start().strip_prefix(bracket)?, at: 0 })
    }

    /// An object's names, still in their quotes, and its values.
    #[inline]
    pub fn in_pairs(mut self) -> impl Iterator<Item = (&'j str, &'j str)> {
        std::iter::from_fn(move || Some((self.next()?, self.next()?)))
    }
}

/// The position after the string that begins at `start`.
#[inline(always)]
fn end_of_string(bytes: &[u8], start: usize) -> Option<usize> {
    let mut at = start + 1;
    loop {
        match *bytes.get(at)? {
            b'"' => return Some(at + 1),
            b'\\' => at += 2,
            _ => at += 1,
        }
    }
}

impl<'j> Iterator for Parts<'j> {
    type Item = &'j str;

    #[inline(always)]
    fn next(&mut self) -> Option<&'j str> {
        let (bytes, mut at) = (self.json.as_bytes(), self.at);
        while let b',' | b':' | ..=b' ' = *bytes.get(at)? {
            at += 1;
        }
        let (start, mut depth) = (at, 0_usize);
        match bytes[start] {
            b']' | b'}' => return None,
            b'"' => at = end_of_string(bytes, at)?,
            b'[' | b'{' => {
                while depth > 0 || at == start {
                    match *bytes.get(at)? {
                        b'"' => at = end_of_string(bytes, at)? - 1,
                        b'[' | b'{' => depth += 1,
                        b']' | b'}' => depth -= 1,
                        _ => {}
                    }
                    at += 1;
                }
            }
            _ => {
                while !matches!(*bytes.get(at)?, b',' | b']' | b'}' | ..=b' ') {
                    at += 1;
                }
            }
        }
        self.at = at;
        self.json.get(start..at)
    }
}

/// The text of a string. Gives `None` for any other value, and for one that is not valid Unicode.
#[inline]
pub(crate) fn unquoted(json: &str) -> Option<Cow<'_, str>> {
    let inner = json.trim_ascii().strip_prefix('"')?.strip_suffix('"')?;
    match inner.bytes().any(|byte| byte == b'\\') {
        true => serde_json::from_str(json).ok().map(Cow::Owned),
        false => Some(Cow::Borrowed(inner)),
    }
}
