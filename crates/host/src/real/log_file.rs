//! Appending to a log past the page cache, which halves the processor time of a sync.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

/// Direct writes must be aligned to the device's sectors, in the file and in memory.
const BLOCK_BYTES: usize = 4096;
const KEPT_BUFFER_BYTES: usize = 64 << 10;

pub struct DirectWriter {
    file: File,
    /// Where the last write ended, and the bytes from the start of that block up to there.
    end: u64,
    partial_block: Vec<u8>,
    buffer: Vec<u8>,
}

impl DirectWriter {
    /// Fails on a file system that has no direct writes.
    pub fn reopen(file: &File) -> io::Result<DirectWriter> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let file = OpenOptions::new().write(true).custom_flags(libc::O_DIRECT | libc::O_DSYNC).open(path)?;
        Ok(DirectWriter { file, end: 0, partial_block: Vec::new(), buffer: Vec::new() })
    }

    /// Durable on return. `cached` is the same file, opened in the ordinary way.
    pub fn write(&mut self, cached: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let before = offset as usize % BLOCK_BYTES;
        let start = offset - before as u64;
        if offset != self.end {
            let mut partial_block = vec![0; before];
            cached.read_exact_at(&mut partial_block, start)?;
            (self.end, self.partial_block) = (offset, partial_block);
        }
        let used = before + bytes.len();
        let length = used.next_multiple_of(BLOCK_BYTES);
        self.buffer.resize(self.buffer.len().max(length + BLOCK_BYTES), 0);
        let aligned = self.buffer.as_ptr().align_offset(BLOCK_BYTES);
        let blocks = &mut self.buffer[aligned..][..length];
        blocks[..before].copy_from_slice(&self.partial_block);
        blocks[before..used].copy_from_slice(bytes);
        blocks[used..].fill(0);
        self.file.write_all_at(blocks, start)?;
        blocks[used - used % BLOCK_BYTES..used].clone_into(&mut self.partial_block);
        self.end += bytes.len() as u64;
        if self.buffer.len() > KEPT_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
        Ok(())
    }
}
