//! Reading a file of text, CSV or binary rows as blocks.
//!
//! A line end inside quotes looks like any other, so nobody can start in the middle of a file.
//! Readers that share one therefore all cut it from its beginning, which is some twenty times
//! quicker than decoding it. Each keeps the blocks that begin in its own range of bytes.

use std::io::{BufReader, Read};
use std::ops::Range;

use flate2::bufread::MultiGzDecoder;
use memchr::memchr_iter;
use understudy_values::{Result, SqlError, SqlState, reserve};

use super::signatures::{GZIP, is_zstd};
use super::{BlockSplitter, CopyFormat, CopyOptions, Origin, TextBlock};
use crate::Source;

const CHUNK_BYTES: usize = 1 << 20;

/// Whole rows of a file.
pub struct FileBlock {
    pub text: TextBlock,
    /// How many line ends come before it. This means nothing in the binary format.
    pub lines_before: u64,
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
    /// Cut but not yet given, since only the next block shows whether it is the last.
    held: Option<TextBlock>,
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
        // Neither signature can begin a text, so a file's name need not say how it is compressed.
        let (input, is_shared): (Box<dyn Read + Send>, _) = if start.starts_with(GZIP) {
            (Box::new(MultiGzDecoder::new(buffered())), false)
        } else if is_zstd(&start) {
            let decoder = zstd::Decoder::with_buffer(buffered());
            (Box::new(decoder.map_err(|error| source.explain(error))?), false)
        } else {
            (Box::new(source.clone()), options.format != CopyFormat::Binary)
        };
        let range = match range.start {
            // Offsets count the text in UTF-8, which may be longer than the file.
            start if is_shared && range.end >= source.size() => start..u64::MAX,
            _ if is_shared => range,
            0 => 0..u64::MAX,
            _ => 0..0,
        };
        Ok(TextReader {
            source,
            input,
            splitter: BlockSplitter::new(options.clone(), Origin::File),
            range,
            offset: 0,
            lines: 0,
            held: None,
            has_ended: false,
        })
    }

    pub fn next_block(&mut self) -> Result<Option<FileBlock>> {
        while self.offset < self.range.end {
            let Some(text) = self.held.take().map_or_else(|| self.cut(), |it| Ok(Some(it)))? else {
                break;
            };
            self.held = self.cut()?;
            let (offset, lines_before) = (self.offset, self.lines);
            self.offset += text.rows.len() as u64;
            self.lines += memchr_iter(text.line_end, &text.rows).count() as u64;
            if offset >= self.range.start {
                return Ok(Some(FileBlock { text, lines_before, is_last: self.held.is_none() }));
            }
        }
        Ok(None)
    }

    fn name_file(&self, error: SqlError) -> SqlError {
        let named = self.source.explain(&error.message);
        let is_about_bytes = error.state == SqlState::CHARACTER_NOT_IN_REPERTOIRE;
        let state = if is_about_bytes { error.state } else { named.state };
        SqlError { state, hint: error.hint, ..named }
    }

    /// Every reader of a file pushes the same chunks, and so gets the same blocks.
    fn cut(&mut self) -> Result<Option<TextBlock>> {
        let mut chunk = Vec::with_capacity(CHUNK_BYTES);
        while !self.has_ended {
            // The buffer for a long row grows by doubling, and its values are then copied.
            reserve(2 * self.splitter.pending_bytes()).map_err(|error| self.source.blame(error))?;
            chunk.clear();
            let read = self.input.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut chunk);
            self.has_ended = read.map_err(|error| self.source.explain(error))? == 0;
            let block = match self.has_ended {
                true => self.splitter.finish().map(|rest| (!rest.rows.is_empty()).then_some(rest)),
                false => self.splitter.push(&chunk),
            };
            if let Some(block) = block.map_err(|error| self.name_file(error))? {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }
}
