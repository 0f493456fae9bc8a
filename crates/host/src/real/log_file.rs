//! Appending to a log past the page cache, which halves the processor time of a sync.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

/// Direct writes must be aligned to the device's sectors, in the file and in memory.
const BLOCK_BYTES: usize = 4096;
const KEPT_BUFFER_BYTES: usize = 64 << 10;

#[derive(Default)]
pub enum Appender {
    #[default]
    Unused,
    Direct(DirectWriter),
    /// The file system has no direct writes.
    Cached,
}

impl Appender {
    /// Durable on return.
    pub fn append(&mut self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if let Appender::Unused = self
            && crate::trial!("DIRECT") > 0
        {
            *self = DirectWriter::reopen(file).map_or(Appender::Cached, Appender::Direct);
        }
        if let Appender::Direct(direct) = self {
            match direct.write(file, offset, bytes) {
                // Nothing was written: the sectors are larger than we took them to be.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => *self = Appender::Cached,
                written => return written,
            }
        }
        file.write_all_at(bytes, offset).and_then(|()| file.sync_data())
    }
}

pub struct DirectWriter {
    file: File,
    /// Where the last write ended, and the bytes from the start of that block up to there.
    end: u64,
    partial_block: Vec<u8>,
    buffer: Vec<u8>,
}

impl DirectWriter {
    fn reopen(file: &File) -> io::Result<DirectWriter> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let file = OpenOptions::new().write(true).custom_flags(libc::O_DIRECT | libc::O_DSYNC).open(path)?;
        Ok(DirectWriter { file, end: 0, partial_block: Vec::new(), buffer: Vec::new() })
    }

    /// `cached` is the same file, opened in the ordinary way.
    fn write(&mut self, cached: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_of_any_length_are_read_back_through_the_cache() {
        let (file, mut expected) = (tempfile::tempfile().unwrap(), b"written in the ordinary way".to_vec());
        file.write_all_at(&expected, 0).unwrap();
        let mut appender = Appender::default();
        for (byte, length) in (1..).zip([1, 4068, 4096, 0, 5, 100_000, 4095, 7]) {
            appender.append(&file, expected.len() as u64, &vec![byte; length]).unwrap();
            expected.resize(expected.len() + length, byte);
            let mut found = vec![0; file.metadata().unwrap().len() as usize];
            file.read_exact_at(&mut found, 0).unwrap();
            let (appended, rest) = found.split_at(expected.len());
            assert!(appended == expected && rest.iter().all(|&byte| byte == 0));
        }
    }
}
