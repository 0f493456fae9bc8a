//! Cutting a stream, whose chunks end anywhere, into blocks that hold whole rows.

use bytes::{Buf, Bytes, BytesMut};
use memchr::{memchr_iter, memchr2_iter, memrchr_iter};
use understudy_values::{Result, SqlError, SqlState};

use super::{CopyFormat, CopyOptions};
use super::{SIGNATURE, malformed};

const BLOCK_BYTES: usize = 1 << 20;
/// This limit also stops an unclosed quote from using up a node's memory.
const MAX_ROW_BYTES: usize = 256 << 20;

/// Gives the same blocks whenever it is given the same chunks.
pub struct BlockSplitter {
    options: CopyOptions,
    /// Always begins at the start of a row.
    pending: BytesMut,
    /// How much must be pending before the next try. It doubles while one row fills it all.
    threshold: usize,
    awaits_signature: bool,
}

impl BlockSplitter {
    pub fn new(options: CopyOptions) -> BlockSplitter {
        let awaits_signature = options.format == CopyFormat::Binary;
        BlockSplitter {
            options,
            pending: BytesMut::new(),
            threshold: BLOCK_BYTES,
            awaits_signature,
        }
    }

    pub fn push(&mut self, chunk: &[u8]) -> Result<Option<Bytes>> {
        self.pending.extend_from_slice(chunk);
        if self.pending.len() < self.threshold {
            return Ok(None);
        }
        self.skip_signature()?;
        let end = match self.options.format {
            CopyFormat::Text => end_of_text_rows(&self.pending),
            CopyFormat::Csv => {
                end_of_csv_rows(&self.pending, self.options.quote, self.options.escape)
            }
            CopyFormat::Binary => end_of_binary_rows(&self.pending),
        };
        if end == 0 && self.pending.len() > MAX_ROW_BYTES {
            return Err(
                SqlState::PROGRAM_LIMIT_EXCEEDED.error("a row of COPY is longer than 256 MiB")
            );
        }
        self.threshold = if end == 0 { self.pending.len() * 2 } else { BLOCK_BYTES };
        Ok((end > 0).then(|| self.pending.split_to(end).freeze()))
    }

    pub(super) fn pending_bytes(&self) -> usize {
        self.pending.len()
    }

    /// The last block, whose last row may be unfinished.
    pub fn finish(&mut self) -> Result<Bytes> {
        self.skip_signature()?;
        Ok(self.pending.split().freeze())
    }

    fn skip_signature(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.awaits_signature) {
            return Ok(());
        }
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

fn end_of_text_rows(data: &[u8]) -> usize {
    let is_escaped =
        |at: usize| data[..at].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1;
    memrchr_iter(b'\n', data).find(|&at| !is_escaped(at)).map_or(0, |at| at + 1)
}

fn end_of_csv_rows(data: &[u8], quote: u8, escape: u8) -> usize {
    if escape != quote {
        return end_of_escaped_csv_rows(data, quote, escape);
    }
    // A doubled quote closes and opens again, so a line end is outside quotes if an even number
    // precede it.
    let mut is_quoted = memchr_iter(quote, data).count() % 2 == 1;
    let last = memchr2_iter(quote, b'\n', data).rev().find(|&at| {
        is_quoted ^= data[at] == quote;
        data[at] == b'\n' && !is_quoted
    });
    last.map_or(0, |at| at + 1)
}

fn end_of_escaped_csv_rows(data: &[u8], quote: u8, escape: u8) -> usize {
    let (mut end, mut is_quoted, mut is_escaped) = (0, false, false);
    for (at, &byte) in data.iter().enumerate() {
        is_quoted ^= byte == quote && !is_escaped;
        is_escaped = is_quoted && byte == escape && !is_escaped;
        if byte == b'\n' && !is_quoted {
            end = at + 1;
        }
    }
    end
}

/// The trailer counts as a row with no fields. What is malformed is left for the decoder to report.
fn end_of_binary_rows(data: &[u8]) -> usize {
    let after_row = |mut rest: &'_ [u8]| -> Option<usize> {
        for _ in 0..rest.try_get_i16().ok()? {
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
        assert_eq!(end_of_text_rows(b"a\\\\\nb\\\nc"), 4);
        assert_eq!(end_of_csv_rows(b"a,\"\"\"\n\"\nb,\"x\ny", b'"', b'"'), 8);
        assert_eq!(end_of_csv_rows(b"\"\\\\\"\n\"\\\"\n", b'"', b'\\'), 5);
        assert_eq!(end_of_binary_rows(b"\0\x01\xff\xff\xff\xff\0\x01\0\0\0\x02\n"), 6);
    }
}
