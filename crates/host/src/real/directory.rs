//! A [`Disk`] that is a directory of the machine's file system.

use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use super::OpenError;
use crate::codec::{DecodeError, FORMAT_VERSION};
use crate::{Disk, File};

/// An empty directory is named for the format of the files beside it. It is checked before any of
/// them is opened, because recovery would take a log of another format for a damaged one, and clear
/// it away.
const FORMAT_MARK: &str = "format-";

pub struct Directory {
    root: PathBuf,
    /// The operating system releases this lock when the process dies, however it dies.
    _lock: Option<fs::File>,
}

impl Directory {
    pub fn claim(root: &Path) -> Result<Directory, OpenError> {
        let failed = |source| OpenError::Directory { path: root.to_owned(), source };
        create_durably(root).map_err(failed)?;
        let lock = fs::File::open(root).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                return Err(OpenError::DirectoryInUse(root.to_owned()));
            }
            Err(TryLockError::Error(source)) => return Err(failed(source)),
        }
        let directory = Directory { root: root.to_owned(), _lock: Some(lock) };
        let names = directory.list("").map_err(failed)?;
        let mut formats =
            names.iter().filter_map(|name| name.strip_prefix(FORMAT_MARK)?.parse().ok());
        if let Some(other) = formats.find(|&format| format != FORMAT_VERSION) {
            return Err(OpenError::Format {
                path: directory.root,
                source: DecodeError::Version(other),
            });
        }
        create_durably(&root.join(format!("{FORMAT_MARK}{FORMAT_VERSION}"))).map_err(failed)?;
        Ok(directory)
    }

    pub fn unclaimed(root: &Path) -> Directory {
        Directory { root: root.to_owned(), _lock: None }
    }
}

fn create_durably(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    match directory.parent() {
        Some(parent) if !directory.is_dir() => {
            create_durably(parent)?;
            // Privileges would mean little if any user of the machine could read the rows.
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
            fs::File::open(parent)?.sync_all()
        }
        _ => Ok(()),
    }
}

async fn waiting(work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}

#[async_trait]
impl Disk for Directory {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let path = self.root.join(path);
        create_durably(path.parent().unwrap_or(&self.root))?;
        // Unlinked, not truncated, so that whoever has the old file open can still read it.
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error);
        }
        let file = OpenOptions::new().read(true).write(true).create_new(true).open(path)?;
        Ok(Arc::new(OpenFile(Arc::new(file))))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let file = OpenOptions::new().read(true).write(true).open(self.root.join(path))?;
        Ok(Arc::new(OpenFile(Arc::new(file))))
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.root.join(directory)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let to = self.root.join(to);
        create_durably(to.parent().unwrap_or(&self.root))?;
        fs::rename(self.root.join(from), to)
    }

    async fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let path = self.root.join(directory);
        waiting(move || match fs::File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            opened => opened?.sync_all(),
        })
        .await
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let usage = nix::sys::statvfs::statvfs(&self.root)?;
        Ok(usage.blocks_available() * usage.fragment_size())
    }
}

struct OpenFile(Arc<fs::File>);

#[async_trait]
impl File for OpenFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; length];
        self.0.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.set_len(size)
    }

    async fn sync(&self) -> io::Result<()> {
        let file = self.0.clone();
        waiting(move || file.sync_data()).await
    }

    async fn write_and_sync(&self, offset: u64, bytes: Bytes) -> io::Result<()> {
        let file = self.0.clone();
        waiting(move || file.write_all_at(&bytes, offset).and_then(|()| file.sync_data())).await
    }
}
