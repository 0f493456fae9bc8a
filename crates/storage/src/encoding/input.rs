//! A cursor over the bytes of a piece, from which every decoder reads.

use arrow::buffer::Buffer;
use bytes::Bytes;

use crate::file::ALIGNMENT;
use crate::key::take_number;
use crate::store::DecodeResult;

pub(crate) struct Input {
    piece: Buffer,
    offset: usize,
}

impl Input {
    pub fn new(piece: Bytes) -> Input {
        let is_aligned = piece.as_ptr().addr().is_multiple_of(ALIGNMENT);
        let piece = if is_aligned { piece.into() } else { Buffer::from_slice_ref(piece) };
        Input { piece, offset: 0 }
    }

    pub fn number(&mut self) -> DecodeResult<u64> {
        let mut rest = &self.piece[self.offset..];
        let number = take_number(&mut rest)?;
        self.offset = self.piece.len() - rest.len();
        Ok(number)
    }

    /// A number that may not be greater than `most`.
    pub fn count(&mut self, most: usize) -> DecodeResult<usize> {
        let count = usize::try_from(self.number()?).ok().filter(|&count| count <= most);
        Ok(count.ok_or("a count is out of range")?)
    }

    pub fn bytes(&mut self, length: usize) -> DecodeResult<&[u8]> {
        let bytes = self.piece[self.offset..].get(..length).ok_or("a column is cut short")?;
        self.offset += length;
        Ok(bytes)
    }

    /// The next bytes, without a copy. They keep the whole piece in memory.
    pub fn shared(&mut self, length: usize) -> DecodeResult<Buffer> {
        self.bytes(length)?;
        Ok(self.piece.slice_with_length(self.offset - length, length))
    }

    /// Passes over what [`pad`](crate::file::pad) wrote.
    pub fn align(&mut self) -> DecodeResult<()> {
        self.bytes(self.offset.next_multiple_of(ALIGNMENT) - self.offset).map(drop)
    }

    /// How much memory the values that were read keep from being freed.
    pub fn pinned_bytes(&self) -> usize {
        if self.piece.strong_count() > 1 { self.piece.len() } else { 0 }
    }
}
