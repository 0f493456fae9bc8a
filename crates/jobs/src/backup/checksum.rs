//! What a backup says of each of its files, and how it comes to say so.

use std::io::{self, Read, Write};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use understudy_files::{Location, Readers, Source, Target};

use super::{At, Result, damaged};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub rows: u64,
    pub bytes: u64,
    pub sha256: String,
}

impl Summary {
    pub fn of(mut file: Source, rows: u64) -> Result<Summary> {
        let (mut hasher, mut buffer) = (Sha256::new(), vec![0; 1 << 20]);
        file.read_ahead(1, 16 << 20);
        while let count @ 1.. = file.read(&mut buffer).map_err(|error| file.explain(error))? {
            hasher.update(&buffer[..count]);
        }
        Ok(Summary { rows, bytes: file.size(), sha256: hexadecimal(&hasher.finalize()) })
    }

    /// Reads all of `file`, which is at `path`, and fails unless it is as this says.
    pub fn check(&self, file: Source, path: &Location) -> Result<()> {
        match Summary::of(file, self.rows)? == *self {
            true => Ok(()),
            false => Err(damaged(path, "does not match its checksum")),
        }
    }
}

/// A new file of a backup, which only its owner may read. Its checksum is taken from the bytes on
/// their way out, because one taken from the file would vouch for whatever had become of them.
pub struct CheckedFile {
    path: Location,
    target: Target,
    hasher: Sha256,
}

impl CheckedFile {
    pub fn create(path: &Location) -> Result<CheckedFile> {
        let target = path.create(Readers::Owner)?;
        Ok(CheckedFile { path: path.clone(), target, hasher: Sha256::new() })
    }

    /// Makes the file durable and reads it back. If it differs, it is removed.
    pub fn finish(self, rows: u64) -> Result<Summary> {
        let CheckedFile { path, target, hasher } = self;
        let (bytes, sha256) = (target.finish()?, hexadecimal(&hasher.finalize()));
        let written = Summary { rows, bytes, sha256 };
        if Summary::of(open_uncached(&path)?, rows)? != written {
            path.remove()?;
            return Err(damaged(&path, "does not read back as it was written"));
        }
        Ok(written)
    }
}

impl Write for CheckedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.target.write(bytes).inspect(|count| self.hasher.update(&bytes[..*count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.target.flush()
    }
}

/// Opens a file so as to read what its disk holds, and not what the page cache remembers.
pub fn open_uncached(path: &Location) -> Result<Source> {
    let source = path.open()?;
    if path.is_local() {
        let file = std::fs::File::open(path.to_string()).at(path)?;
        // A file system that takes no such advice can still hold a backup.
        _ = posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    }
    Ok(source)
}

pub fn hexadecimal(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_read_back_from_its_disk() {
        let fetched = || {
            let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            counts.lines().find(|line| line.starts_with("read_bytes")).map(str::to_owned)
        };
        let folder = tempfile::TempDir::new().unwrap();
        let path = Location::parse(folder.path().join("file").to_str().unwrap()).unwrap();
        let mut file = CheckedFile::create(&path).unwrap();
        file.write_all(&vec![1; 1 << 20]).unwrap();
        let before = fetched();
        file.finish(1).unwrap();
        let after = fetched();
        // This shows whether there is a disk at all, whose reads are counted.
        let control = std::fs::File::open(path.to_string()).unwrap();
        posix_fadvise(&control, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).unwrap();
        Summary::of(path.open().unwrap(), 1).unwrap();
        assert!(before != after || after == fetched());
    }

    #[test]
    fn a_file_that_is_not_kept_as_it_was_written_gets_no_checksum() {
        let folder = tempfile::TempDir::new().unwrap();
        let name = folder.path().join("file");
        let path = Location::parse(name.to_str().unwrap()).unwrap();
        for (kept, is_whole) in [("rows!", false), ("rowz", false), ("rows", true)] {
            let mut file = CheckedFile::create(&path).unwrap();
            file.write_all(b"rows").unwrap();
            std::fs::write(&name, kept).unwrap();
            assert_eq!((file.finish(1).is_ok(), name.exists()), (is_whole, is_whole), "{kept}");
        }
    }
}
