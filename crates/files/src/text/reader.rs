//! Reading a file of text, CSV or binary rows as blocks.
//!
//! A line end inside quotes looks like any other, so nobody can start in the middle of a file.
//! Readers that share one therefore all cut it from its beginning, which is some twenty times
//! quicker than decoding it. Each keeps the blocks that begin in its own range of bytes.

use std::io::{BufReader, Read};
use std::ops::Range;

use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;
use memchr::memchr_iter;
use understudy_values::{Result, reserve};

use super::{BlockSplitter, CopyFormat, CopyOptions};
use crate::Source;

const CHUNK_BYTES: usize = 1 << 20;
/// Neither can begin a text in UTF-8, so a file's name need not say how it is compressed.
const GZIP_SIGNATURE: &[u8] = b"\x1f\x8b";
const ZSTD_SIGNATURE: &[u8] = b"\x28\xb5\x2f\xfd";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Whole rows of a file.
pub struct TextBlock {
    pub rows: Bytes,
    /// How many line ends come before it. This means nothing in the binary format.
    pub lines_before: u64,
    /// Whether it begins with the file's header line.
    pub has_header: bool,
    pub is_last: bool,
}

/// Gives the blocks that begin in a range of a file. A compressed or binary file is not shared: it
/// all belongs to the range that begins at zero.
pub struct TextReader {
    source: Source,
    input: Box<dyn Read + Send>,
    splitter: BlockSplitter,
    range: Range<u64>,
    offset: u64,
    lines: u64,
    has_header: bool,
    /// Cut but not yet given, since only the next block shows whether it is the last.
    held: Option<Bytes>,
    has_ended: bool,
}

impl TextReader {
    /// It reads ahead by at most about `memory_bytes`.
    pub fn new(
        source: Source,
        options: &CopyOptions,
        range: Range<u64>,
        memory_bytes: usize,
    ) -> Result<TextReader> {
        let mut start = Vec::new();
        source.clone().take(4).read_to_end(&mut start).map_err(|it| source.explain(it))?;
        source.read_ahead(1, memory_bytes);
        let buffered = || BufReader::with_capacity(CHUNK_BYTES / 8, source.clone());
        let (input, is_shared): (Box<dyn Read + Send>, _) = if start.starts_with(GZIP_SIGNATURE) {
            (Box::new(MultiGzDecoder::new(buffered())), false)
        } else if start.starts_with(ZSTD_SIGNATURE) {
            let decoder = zstd::Decoder::with_buffer(buffered());
            (Box::new(decoder.map_err(|error| source.explain(error))?), false)
        } else {
            (Box::new(source.clone()), options.format != CopyFormat::Binary)
        };
        let range = match range.start {
            _ if is_shared => range,
            0 => 0..u64::MAX,
            _ => 0..0,
        };
        Ok(TextReader {
            source,
            input,
            splitter: BlockSplitter::new(options.clone()),
            range,
            offset: 0,
            lines: 0,
            has_header: options.header,
            held: None,
            has_ended: false,
        })
    }

    pub fn next_block(&mut self) -> Result<Option<TextBlock>> {
        while self.offset < self.range.end {
            let Some(mut rows) = self.held.take().map_or_else(|| self.cut(), |it| Ok(Some(it)))?
            else {
                break;
            };
            self.held = self.cut()?;
            let (offset, lines_before) = (self.offset, self.lines);
            self.offset += rows.len() as u64;
            self.lines += memchr_iter(b'\n', &rows).count() as u64;
            if offset == 0 && rows.starts_with(BYTE_ORDER_MARK) {
                rows = rows.slice(BYTE_ORDER_MARK.len()..);
            }
            if offset >= self.range.start {
                let (has_header, is_last) = (self.has_header && offset == 0, self.held.is_none());
                return Ok(Some(TextBlock { rows, lines_before, has_header, is_last }));
            }
        }
        Ok(None)
    }

    /// Every reader of a file pushes the same chunks, and so gets the same blocks.
    fn cut(&mut self) -> Result<Option<Bytes>> {
        let mut chunk = Vec::with_capacity(CHUNK_BYTES);
        while !self.has_ended {
            // The buffer for a long row grows by doubling, and its values are then copied.
            reserve(2 * self.splitter.pending_bytes()).map_err(|error| self.source.blame(error))?;
            chunk.clear();
            let read = self.input.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut chunk);
            self.has_ended = read.map_err(|error| self.source.explain(error))? == 0;
            let block = match self.has_ended {
                true => self.splitter.finish().map(|rest| (!rest.is_empty()).then_some(rest)),
                false => self.splitter.push(&chunk),
            };
            if let Some(block) = block.map_err(|error| self.source.explain(error.message))? {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }
}
