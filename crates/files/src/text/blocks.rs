//! Cutting a stream, whose chunks end anywhere, into blocks that hold whole rows.

use bytes::{Buf, Bytes, BytesMut};
use memchr::{memchr, memchr_iter, memchr2_iter, memrchr_iter};
use understudy_functions::Transcoder;
use understudy_values::{Result, SqlError, SqlState};

use super::signatures::ensure_text;
use super::{CopyFormat, CopyOptions, Fields, Header, SIGNATURE, malformed};

const BLOCK_BYTES: usize = 1 << 20;
/// This limit also stops an unclosed quote from using up a node's memory.
const MAX_ROW_BYTES: usize = 256 << 20;

/// Where data comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Client,
    File,
}

/// Whole rows.
pub struct TextBlock {
    pub rows: Bytes,
    /// Whether it begins with the header line.
    pub has_header: bool,
    /// The last byte of each line, as the first line of the data has it: `\n` or `\r`.
    pub line_end: u8,
    /// How many fields the header has before its last, if that one is empty.
    pub named_fields: Option<usize>,
}

/// Gives the same blocks whenever it is given the same chunks.
pub struct BlockSplitter {
    options: CopyOptions,
    origin: Origin,
    /// Always begins at the start of a row.
    pending: BytesMut,
    /// How much must be pending before the next try. It doubles while one row fills it all.
    threshold: usize,
    /// Whether the first bytes have been examined. Until then `pending` is as it came.
    has_begun: bool,
    transcoder: Option<Transcoder>,
    /// `None` until a block has been given.
    line_end: Option<u8>,
    /// See [`TextBlock::named_fields`].
    named_fields: Option<usize>,
}

impl BlockSplitter {
    pub fn new(options: CopyOptions, origin: Origin) -> BlockSplitter {
        BlockSplitter {
            options,
            origin,
            pending: BytesMut::new(),
            threshold: BLOCK_BYTES,
            has_begun: false,
            transcoder: None,
            line_end: None,
            named_fields: None,
        }
    }

    pub fn push(&mut self, chunk: &[u8]) -> Result<Option<TextBlock>> {
        self.append(chunk, false);
        if self.pending.len() < self.threshold {
            return Ok(None);
        }
        self.begin()?;
        let line_end = self.find_line_end(false);
        let end = match self.options.format {
            CopyFormat::Text => end_of_text_rows(&self.pending, line_end),
            CopyFormat::Csv => end_of_csv_rows(&self.pending, &self.options, line_end),
            CopyFormat::Binary => end_of_binary_rows(&self.pending),
        };
        let is_binary = self.options.format == CopyFormat::Binary;
        if is_binary && matches!(self.pending[end..], [0xff, 0xff, _, ..]) {
            return Err(malformed("data follows the trailer of binary COPY data"));
        } else if end == 0 && self.pending.len() > MAX_ROW_BYTES {
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
                .error("a row of COPY is longer than 256 MiB")
                .with_hint("In CSV, a quote that is never closed has this effect."));
        }
        self.threshold = if end == 0 { self.pending.len() * 2 } else { BLOCK_BYTES };
        Ok((end > 0).then(|| self.split(end, line_end)))
    }

    pub(super) fn pending_bytes(&self) -> usize {
        self.pending.len()
    }

    /// The last block, whose last row may be unfinished.
    pub fn finish(&mut self) -> Result<TextBlock> {
        self.begin()?;
        self.append(&[], true);
        Ok(self.split(self.pending.len(), self.find_line_end(true)))
    }

    fn append(&mut self, chunk: &[u8], is_last: bool) {
        match &mut self.transcoder {
            Some(transcoder) => transcoder.convert(chunk, is_last, &mut self.pending),
            None => self.pending.extend_from_slice(chunk),
        }
    }

    fn split(&mut self, length: usize, line_end: u8) -> TextBlock {
        let is_first = self.line_end.replace(line_end).is_none();
        let has_header = is_first && self.options.header != Header::Absent;
        let rows = self.pending.split_to(length).freeze();
        let block = TextBlock { rows, has_header, line_end, named_fields: None };
        if has_header {
            self.named_fields = fields_before_empty_last(Fields::new(&block, &self.options));
        }
        TextBlock { named_fields: self.named_fields, ..block }
    }

    /// Deals with what only the first bytes can have. A byte-order mark outranks `ENCODING`.
    fn begin(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.has_begun, true) {
            return Ok(());
        } else if self.options.format == CopyFormat::Binary {
            return self.skip_signature();
        }
        ensure_text(&self.pending)?;
        let mark = encoding_rs::Encoding::for_bom(&self.pending);
        self.transcoder = match mark {
            None => self.options.encoding.transcoder(),
            Some((encoding, _)) if encoding == encoding_rs::UTF_8 => None,
            Some((encoding, _)) if self.origin == Origin::File => Some(encoding.into()),
            // psql drops the rest of each line from its first zero byte.
            Some(_) => {
                return Err(SqlState::CHARACTER_NOT_IN_REPERTOIRE
                    .error("the data is in UTF-16, which cannot be loaded from a client")
                    .with_hint("Save it as UTF-8, or let the server read the file."));
            }
        };
        self.pending.advance(mark.map_or(0, |(_, length)| length));
        if self.transcoder.is_some() {
            let start = self.pending.split();
            self.append(&start, false);
        }
        Ok(())
    }

    /// It is `\n` while the first line's end is not yet whole, so that nothing is cut.
    fn find_line_end(&self, is_last: bool) -> u8 {
        let data = &self.pending[..];
        if let Some(known) = self.line_end {
            return known;
        } else if self.options.format == CopyFormat::Binary || memchr(b'\r', data).is_none() {
            return b'\n';
        }
        let first = unquoted(data, &self.options).find(|&at| b"\r\n".contains(&data[at]));
        match data[first.unwrap_or(data.len())..] {
            [] | [b'\n', ..] | [b'\r', b'\n', ..] | [b'\r', b'\r', b'\n', ..] => b'\n',
            [b'\r'] | [b'\r', b'\r'] if !is_last => b'\n',
            _ => b'\r',
        }
    }

    fn skip_signature(&mut self) -> Result<()> {
        let mut rest = self
            .pending
            .strip_prefix(SIGNATURE)
            .ok_or_else(|| malformed("COPY file signature not recognized"))?;
        let header = rest.try_get_u32().and_then(|flags| Ok((flags, rest.try_get_u32()? as usize)));
        match header {
            Ok((flags, _)) if flags >> 16 != 0 => {
                Err(SqlError::unsupported("a flag in the header of binary COPY data"))
            }
            Ok((_, extension)) if extension <= rest.len() => {
                self.pending.advance(SIGNATURE.len() + 8 + extension);
                Ok(())
            }
            _ => Err(malformed("invalid COPY file header")),
        }
    }
}

fn fields_before_empty_last(mut header: Fields) -> Option<usize> {
    header.skip_empty_lines();
    header.start_row().ok().filter(|&has_row| has_row)?;
    let mut count = 0;
    loop {
        match header.next_field().ok()? {
            field if field.is_last => return field.bytes.is_empty().then_some(count),
            _ => count += 1,
        }
    }
}

fn end_of_text_rows(data: &[u8], line_end: u8) -> usize {
    let is_escaped =
        |at: usize| data[..at].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1;
    memrchr_iter(line_end, data).find(|&at| !is_escaped(at)).map_or(0, |at| at + 1)
}

fn end_of_csv_rows(data: &[u8], options: &CopyOptions, line_end: u8) -> usize {
    let quote = options.quote;
    if options.escape != quote {
        let last = unquoted(data, options).filter(|&at| data[at] == line_end).last();
        return last.map_or(0, |at| at + 1);
    }
    // A doubled quote closes and opens again, so a line end is outside quotes if an even number
    // precede it.
    let mut is_quoted = memchr_iter(quote, data).count() % 2 == 1;
    let last = memchr2_iter(quote, line_end, data).rev().find(|&at| {
        is_quoted ^= data[at] == quote;
        data[at] == line_end && !is_quoted
    });
    last.map_or(0, |at| at + 1)
}

/// The positions of the bytes that are neither within quotes nor escaped.
fn unquoted(data: &[u8], options: &CopyOptions) -> impl Iterator<Item = usize> {
    let CopyOptions { format, quote, escape, .. } = *options;
    let (mut is_quoted, mut escapes_next) = (false, false);
    (0..data.len()).filter(move |&at| {
        let (byte, is_escaped) = (data[at], escapes_next);
        let is_escape = if format == CopyFormat::Csv {
            is_quoted ^= byte == quote && !is_escaped;
            is_quoted && byte == escape && escape != quote
        } else {
            byte == b'\\'
        };
        escapes_next = is_escape && !is_escaped;
        !is_quoted && !is_escaped
    })
}

/// The trailer is not a row, so it stays pending until the data ends, and nothing can follow it
/// unnoticed. What is malformed is left for the decoder to report.
fn end_of_binary_rows(data: &[u8]) -> usize {
    let after_row = |mut rest: &'_ [u8]| -> Option<usize> {
        for _ in 0..rest.try_get_i16().ok().filter(|&count| count != -1)? {
            let length = rest.try_get_i32().ok()?.max(0) as usize;
            rest = rest.get(length..)?;
        }
        Some(data.len() - rest.len())
    };
    std::iter::successors(Some(0), |&start| after_row(&data[start..])).last().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_never_ends_inside_a_value() {
        assert_eq!(end_of_text_rows(b"a\\\\\nb\\\nc", b'\n'), 4);
        let csv = CopyOptions::of(CopyFormat::Csv);
        let escaped = CopyOptions { escape: b'\\', ..csv.clone() };
        assert_eq!(end_of_csv_rows(b"a,\"\"\"\n\"\nb,\"x\ny", &csv, b'\n'), 8);
        assert_eq!(end_of_csv_rows(b"\"\\\\\"\n\"\\\"\n", &escaped, b'\n'), 5);
        assert_eq!(end_of_binary_rows(b"\0\x01\xff\xff\xff\xff\0\x01\0\0\0\x02\n"), 6);
    }

    #[test]
    fn the_first_line_says_how_lines_end_wherever_a_chunk_ends() {
        let first = format!("\"{}\r\n\"", "x".repeat(BLOCK_BYTES));
        for (ending, line_end) in [("\r", b'\r'), ("\r\n", b'\n'), ("\r\r\n", b'\n')] {
            let mut splitter = BlockSplitter::new(CopyOptions::of(CopyFormat::Csv), Origin::File);
            assert!(splitter.push(format!("{first}\r").as_bytes()).unwrap().is_none());
            let rest = format!("{}{}", &ending[1..], "y".repeat(2 * BLOCK_BYTES));
            let block = splitter.push(rest.as_bytes()).unwrap().unwrap();
            assert_eq!((block.rows.len(), block.line_end), (first.len() + ending.len(), line_end));
        }
    }
}
