//! Reading the rows of one block, field by field. A field that needs no unescaping is never copied.

use bytes::Buf;
use understudy_values::Result;

use super::malformed;
use super::{CopyFormat, CopyOptions};

/// A cursor over the rows of a block.
pub struct Fields<'b> {
    rest: &'b [u8],
    options: &'b CopyOptions,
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
    pub fn new(block: &'b [u8], options: &'b CopyOptions) -> Fields<'b> {
        let escaping = if options.format == CopyFormat::Csv { options.quote } else { b'\\' };
        let is_special = std::array::from_fn(|byte| {
            [options.delimiter, escaping, b'\n', b'\r'].contains(&(byte as u8))
        });
        Fields {
            rest: block,
            options,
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
            self.has_ended = matches!(
                self.rest,
                [b'\\', b'.'] | [b'\\', b'.', b'\n', ..] | [b'\\', b'.', b'\r', b'\n', ..]
            );
        }
        Ok(!self.has_ended)
    }

    /// The part of the block that has not been read.
    pub fn rest(&self) -> &'b [u8] {
        self.rest
    }

    /// Goes back to where [`rest`](Self::rest) was `row`, and passes over the row that starts
    /// there.
    pub fn skip_row(&mut self, row: &'b [u8]) -> Result<()> {
        self.rest = row;
        if self.start_row()? {
            while !self.next_field()?.is_last {}
        }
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
        let length = match self.options.format {
            _ if is_plain => plain,
            CopyFormat::Csv => self.unquote()?,
            _ => self.unescape()?,
        };
        let (is_last, terminator) = match rest[length..] {
            [] => (true, 0),
            // As in PostgreSQL 15, the end marker also ends its row. The next row will find it.
            [b'\\', b'.', ..] if self.options.format == CopyFormat::Text => (true, 0),
            [b'\\'] if self.options.format == CopyFormat::Text => (true, 1),
            [b'\n', ..] => (true, 1),
            [b'\r', b'\n', ..] => (true, 2),
            [b'\r', ..] => {
                return Err(malformed("carriage return found in data, neither quoted nor escaped"));
            }
            _ => (false, 1),
        };
        self.rest = &rest[length + terminator..];
        let is_null = rest[..length] == *self.options.null.as_bytes();
        Ok(Field {
            bytes: if is_plain { &rest[..length] } else { &self.unescaped },
            is_null,
            is_last,
        })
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
    fn unquote(&mut self) -> Result<usize> {
        let (CopyOptions { quote, escape, .. }, mut at, mut is_quoted) = (self.options, 0, false);
        self.unescaped.clear();
        loop {
            match self.rest[at..] {
                [] if is_quoted => return Err(malformed("unterminated CSV quoted field")),
                [] => return Ok(at),
                [byte, ..] if !is_quoted && self.ends_field(byte) => return Ok(at),
                [byte, next, ..]
                    if is_quoted && byte == *escape && (next == *quote || next == *escape) =>
                {
                    self.unescaped.push(next);
                    at += 1;
                }
                [byte, ..] if byte == *quote => is_quoted = !is_quoted,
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
                [b'\\', b'.', b'\n', ..] | [b'\\', b'.', b'\r', b'\n', ..] => return Ok(at),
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

fn truncated() -> understudy_values::SqlError {
    malformed("unexpected end of COPY data")
}
