//! Reads what can be read of a file in which the device has lost a sector.

use std::io;

use bytes::Bytes;
use understudy_host::{Disk, File};

const BLOCK_BYTES: usize = 4 << 10;
/// A block is given up only if it fails this often, since an error may pass.
const ATTEMPTS: usize = 3;

/// Any other error says nothing of the contents.
pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    const EIO: i32 = 5;
    error.raw_os_error() == Some(EIO)
}

/// Reads a whole file, with zeros for the blocks that the device cannot read, so that they show as
/// damage. Any other error says nothing of the contents, and fails.
pub(crate) fn read_around_bad_sectors(disk: &dyn Disk, path: &str) -> io::Result<Option<Bytes>> {
    match disk.read(path) {
        Err(error) if is_bad_sector(&error) => tracing::warn!(%error, "cannot read {path}"),
        outcome => return outcome,
    }
    let file = disk.open(path)?;
    read_around(&*file, 0, file.size()? as usize).map(Some)
}

/// Gives zeros for the blocks that the device cannot read, so that they show as damage.
pub(crate) fn read_around(file: &dyn File, offset: u64, length: usize) -> io::Result<Bytes> {
    match file.read_at(offset, length) {
        Err(error) if is_bad_sector(&error) => {}
        outcome => return outcome,
    }
    let mut bytes = vec![0; length];
    for (number, block) in bytes.chunks_mut(BLOCK_BYTES).enumerate() {
        if let Some(read) = read_block(file, offset + (number * BLOCK_BYTES) as u64, block.len())? {
            block.copy_from_slice(&read);
        }
    }
    Ok(bytes.into())
}

/// Whether the device reads any of the file. If so, its errors are not those of a whole disk, which
/// may come back.
pub(crate) fn is_partly_readable(file: &dyn File) -> io::Result<bool> {
    let size = file.size()?;
    for offset in (0..size).step_by(BLOCK_BYTES) {
        if read_block(file, offset, BLOCK_BYTES.min((size - offset) as usize))?.is_some() {
            return Ok(true);
        }
    }
    Ok(size == 0)
}

fn read_block(file: &dyn File, offset: u64, length: usize) -> io::Result<Option<Bytes>> {
    for _ in 0..ATTEMPTS {
        match file.read_at(offset, length) {
            Err(error) if is_bad_sector(&error) => {}
            outcome => return outcome.map(Some),
        }
    }
    Ok(None)
}
