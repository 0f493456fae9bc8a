//! Reading the rows of one block, field by field. A field that needs no unescaping is never copied.

use bytes::Buf;
use memchr::memchr2;
use understudy_values::{Result, SqlError};

use super::malformed;
use super::{CopyFormat, CopyOptions, TextBlock};

/// A cursor over the rows of a block.
#[derive(Clone)]
pub struct Fields<'b> {
    rest: &'b [u8],
    options: &'b CopyOptions,
    line_end: u8,
    named_fields: Option<usize>,
    /// While a bad row is passed over, a stray carriage return in it is no error.
    is_skipping: bool,
    /// The bytes at which a field may end or need unescaping.
    is_special: [bool; 256],
    unescaped: Vec<u8>,
    /// In binary data, how many fields the row has left.
    remaining: usize,
    /// Whether the marker that ends the data has been met.
    pub has_ended: bool,
}

/// One value as it is written, with its escapes undone.
pub struct Field<'f> {
    pub bytes: &'f [u8],
    /// In CSV a column may overrule this: for it, `bytes` then holds the text that stands for null.
    pub is_null: bool,
    pub is_last: bool,
}

impl<'b> Fields<'b> {
    pub fn new(block: &'b TextBlock, options: &'b CopyOptions) -> Fields<'b> {
        let escaping = if options.format == CopyFormat::Csv { options.quote } else { b'\\' };
        let is_special = std::array::from_fn(|byte| {
            [options.delimiter, escaping, b'\n', b'\r'].contains(&(byte as u8))
        });
        Fields {
            rest: &block.rows,
            options,
            line_end: block.line_end,
            named_fields: block.named_fields,
            is_skipping: false,
            is_special,
            unescaped: Vec::new(),
            remaining: 0,
            has_ended: false,
        }
    }

    /// False at the end of the block or of the data.
    pub fn start_row(&mut self) -> Result<bool> {
        if self.rest.is_empty() {
            return Ok(false);
        }
        if self.options.format == CopyFormat::Binary {
            let count = self.rest.try_get_i16().map_err(|_| truncated())?;
            if count == 0 || count < -1 || (count == -1 && !self.rest.is_empty()) {
                return Err(malformed(format!("row field count is {count}")));
            }
            (self.remaining, self.has_ended) = (count as usize, count == -1);
        } else {
            let after_marker = self.rest.strip_prefix(b"\\.");
            self.has_ended =
                after_marker.is_some_and(|it| it.is_empty() || self.line_end_at(it).is_some());
        }
        Ok(!self.has_ended)
    }

    /// Passes over any lines before the next row that have nothing but spaces, and counts them.
    #[inline]
    pub fn skip_empty_lines(&mut self) -> usize {
        let mut count = 0;
        loop {
            let is_blank = |&&byte: &&u8| byte == b' ' && !self.is_special[usize::from(byte)];
            match &self.rest[self.rest.iter().take_while(is_blank).count()..] {
                // Where lines end in CR, an LF shows that they were not meant to, and fails the
                // next row.
                [byte, rest @ ..] if [b'\r', self.line_end].contains(byte) => {
                    (self.rest, count) = (rest, count + usize::from(*byte == self.line_end));
                }
                [] => {
                    self.rest = &[];
                    return count;
                }
                _ => return count,
            }
        }
    }

    /// Whether the header has this many fields and then ends in a delimiter, as spreadsheets write.
    pub fn has_spare_field_after(&self, columns: usize) -> bool {
        self.named_fields == Some(columns)
    }

    /// The length of the line end with which `text` begins.
    #[inline]
    fn line_end_at(&self, text: &[u8]) -> Option<usize> {
        match *text {
            [byte, ..] if byte == self.line_end => Some(1),
            [b'\r', b'\n', ..] => Some(2),
            // A program on Windows writes this if it ends its lines itself, in a file of text.
            [b'\r', b'\r', b'\n', ..] => Some(3),
            _ => None,
        }
    }

    /// The part of the block that has not been read.
    pub fn rest(&self) -> &'b [u8] {
        self.rest
    }

    /// Goes back to where [`rest`](Self::rest) was `row`, and passes over the row that starts
    /// there.
    pub fn skip_row(&mut self, row: &'b [u8]) -> Result<()> {
        (self.rest, self.is_skipping) = (row, true);
        if self.start_row()? {
            while !self.next_field()?.is_last {}
        }
        self.is_skipping = false;
        Ok(())
    }

    /// The next field of the row that has been started.
    #[inline]
    pub fn next_field(&mut self) -> Result<Field<'_>> {
        if self.options.format == CopyFormat::Binary {
            return self.binary_field();
        }
        let rest = self.rest;
        let plain =
            rest.iter().position(|&byte| self.is_special[usize::from(byte)]).unwrap_or(rest.len());
        let is_plain = rest.get(plain).is_none_or(|&byte| self.ends_field(byte));
        let (length, borrowed) = match self.options.format {
            _ if is_plain => (plain, Some(&rest[..plain])),
            CopyFormat::Csv => match self.simply_quoted() {
                Some(value) => (value.len() + 2, Some(value)),
                None => (self.unquote()?, None),
            },
            _ => (self.unescape()?, None),
        };
        let (is_last, terminator) = match rest[length..] {
            [] => (true, 0),
            [byte, ..] if byte == self.options.delimiter => (false, 1),
            // As in PostgreSQL 15, the end marker also ends its row. The next row will find it.
            [b'\\', b'.', ..] if self.options.format == CopyFormat::Text => (true, 0),
            [b'\\'] if self.options.format == CopyFormat::Text => (true, 1),
            ref end => match self.line_end_at(end) {
                Some(length) => (true, length),
                None if end[0] == b'\n' => {
                    return Err(malformed("newline found in data, neither quoted nor escaped")
                        .with_hint("The first line ends in a carriage return, so all must."));
                }
                None if self.is_skipping => (false, 1),
                None => {
                    return Err(malformed(
                        "carriage return found in data, neither quoted nor escaped",
                    ));
                }
            },
        };
        self.rest = &rest[length + terminator..];
        let is_null = rest[..length] == *self.options.null.as_bytes();
        Ok(Field { bytes: borrowed.unwrap_or(&self.unescaped), is_null, is_last })
    }

    /// The value of a CSV field that is one pair of quotes with no escape between them.
    #[inline]
    fn simply_quoted(&self) -> Option<&'b [u8]> {
        let CopyOptions { quote, escape, .. } = *self.options;
        let inside = self.rest.strip_prefix(&[quote])?;
        let (value, after) = inside.split_at(memchr2(quote, escape, inside)?);
        let is_whole = after[0] == quote && after.get(1).is_none_or(|&byte| self.ends_field(byte));
        is_whole.then_some(value)
    }

    fn ends_field(&self, byte: u8) -> bool {
        byte == self.options.delimiter || byte == b'\n' || byte == b'\r'
    }

    fn binary_field(&mut self) -> Result<Field<'_>> {
        let length = self.rest.try_get_i32().map_err(|_| truncated())?;
        let size = if length == -1 {
            0
        } else {
            usize::try_from(length).map_err(|_| malformed("invalid field size"))?
        };
        let (bytes, rest) = self.rest.split_at_checked(size).ok_or_else(truncated)?;
        (self.rest, self.remaining) = (rest, self.remaining - 1);
        Ok(Field { bytes, is_null: length == -1, is_last: self.remaining == 0 })
    }

    /// Puts the value of a CSV field in `unescaped`, and gives its length as written.
    ///
    /// PostgreSQL lets a quote open anywhere, so two inch marks vanish, with every row between them
    /// inside one value. Here a line end may be quoted only by quotes around the whole value, and
    /// quotes within a bare value are kept unless they enclose a delimiter. A value that begins
    /// with a quote must end with that quote's partner.
    fn unquote(&mut self) -> Result<usize> {
        let (rest, quote) = (self.rest, self.options.quote);
        let (mut at, mut is_bare, mut is_literal, mut goes_on) = (0, None, true, false);
        self.unescaped.clear();
        while let Some(&byte) = rest.get(at).filter(|&&byte| !self.ends_field(byte)) {
            if byte != quote {
                self.unescaped.push(byte);
                at += 1;
                continue;
            }
            let opens_value = is_bare.is_none() && rest[..at].trim_ascii().is_empty();
            let is_bare = *is_bare.get_or_insert(!opens_value);
            let Some(end) = self.unquote_part(at + 1) else {
                let unterminated = || malformed("unterminated CSV quoted field");
                return Err(if opens_value { unterminated() } else { stray_quote() });
            };
            let after = rest[end..].iter().find(|&&byte| byte != b' ' || self.ends_field(byte));
            if !opens_value || after.is_some_and(|&byte| !self.ends_field(byte)) {
                let enclosed = &rest[at..end];
                if enclosed.contains(&self.line_end) {
                    return Err(stray_quote());
                }
                goes_on |= opens_value;
                is_literal &= !enclosed.contains(&self.options.delimiter);
            }
            (at, is_literal) = (end, is_literal && is_bare);
        }
        if goes_on && !self.is_skipping {
            return Err(malformed("a quoted CSV field goes on after its closing quote").with_hint(
                "Double the quotes within a value. If they have a backslash before them, as from \
                 Spark, give ESCAPE '\\'.",
            ));
        } else if is_literal {
            self.unescaped.clear();
            self.unescaped.extend_from_slice(&rest[..at]);
        }
        Ok(at)
    }

    /// Adds to `unescaped` the quoted text that begins at `at`, and gives the position after its
    /// closing quote, if it has one.
    fn unquote_part(&mut self, mut at: usize) -> Option<usize> {
        let CopyOptions { quote, escape, .. } = *self.options;
        loop {
            match self.rest[at..] {
                [] => return None,
                [byte, next, ..] if byte == escape && (next == quote || next == escape) => {
                    self.unescaped.push(next);
                    at += 1;
                }
                [byte, ..] if byte == quote => return Some(at + 1),
                [byte, ..] => self.unescaped.push(byte),
            }
            at += 1;
        }
    }

    /// Puts the value of a text field in `unescaped`, and gives its length as written.
    fn unescape(&mut self) -> Result<usize> {
        let mut at = 0;
        self.unescaped.clear();
        loop {
            let (byte, written) = match self.rest[at..] {
                [] | [b'\\'] => return Ok(at),
                [b'\\', b'.', ref after @ ..] if self.line_end_at(after).is_some() => {
                    return Ok(at);
                }
                [b'\\', b'.', ..] => return Err(malformed("end-of-copy marker corrupt")),
                [byte, ..] if self.ends_field(byte) => return Ok(at),
                [b'\\', b'0'..=b'7', ..] => number(&self.rest[at + 1..], 8, 3, 1),
                [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                    number(&self.rest[at + 2..], 16, 2, 2)
                }
                [b'\\', letter, ..] => (
                    super::ESCAPES
                        .iter()
                        .find(|escape| escape.0 == letter)
                        .map_or(letter, |escape| escape.1),
                    2,
                ),
                [byte, ..] => (byte, 1),
            };
            self.unescaped.push(byte);
            at += written;
        }
    }
}

/// The byte that some digits stand for, and the length of their escape.
fn number(text: &[u8], radix: u32, most_digits: usize, prefix: usize) -> (u8, usize) {
    let digits =
        text.iter().take(most_digits).map_while(|&digit| char::from(digit).to_digit(radix));
    let (value, length) =
        digits.fold((0, prefix), |(value, length), digit| (value * radix + digit, length + 1));
    (value as u8, length)
}

fn stray_quote() -> SqlError {
    malformed("a stray quote in a CSV field would join this line to the next").with_hint(
        "Put such a value in quotes and double its own, or if the file quotes nothing, name as \
         QUOTE a character that it lacks.",
    )
}

fn truncated() -> SqlError {
    malformed("unexpected end of COPY data")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_that_is_not_copied_is_read_as_if_it_were() {
        for (escape, number) in (0..6_usize.pow(6)).flat_map(|it| [(b'"', it), (b'\\', it)]) {
            let letter = |place| b"\"\\,\n a"[number / 6_usize.pow(place) % 6];
            let rows = (0..6).map(letter).collect();
            let block = TextBlock { rows, has_header: false, line_end: b'\n', named_fields: None };
            let options = CopyOptions { escape, ..CopyOptions::of(CopyFormat::Csv) };
            let mut fields = Fields::new(&block, &options);
            if let Some(value) = fields.simply_quoted() {
                assert_eq!(fields.unquote(), Ok(value.len() + 2));
                assert_eq!(fields.unescaped, value);
                assert_eq!(fields.next_field().unwrap().bytes, value);
            }
        }
    }
}
