//! A [`Disk`] that is a directory of the machine's file system.

use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use nix::fcntl::{AT_FDCWD, OFlag, OpenHow, ResolveFlag, openat2};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use parking_lot::Mutex;

use super::disk_gate::{DiskGate, Tenancy};
use super::format_mark::PendingMark;
use super::{Life, OpenError};
use crate::{Disk, File};

/// The log is synced in place while its recent syncs have averaged less than this. Handing a sync
/// to another thread and back costs more processor time than the sync, but a thread that waits for
/// a slow device can neither forward entries to other workers nor grant locks.
const MAX_SYNC_IN_PLACE: Duration = Duration::from_micros(400);
/// The average gives the latest sync one part in this many.
const SYNCS_AVERAGED: u32 = 32;
const MAX_BYTES_IN_PLACE: usize = 256 << 10;

pub struct Directory {
    root: PathBuf,
    pub may_sync_in_place: bool,
    /// Its file system has no device to wait for.
    is_in_memory: bool,
    /// The average time of the log's recent syncs.
    sync_time: Arc<Mutex<Duration>>,
    pub calls: Arc<DiskGate>,
    mark: Arc<PendingMark>,
}

impl Directory {
    pub fn claim(root: &Path, life: Life, has_neighbours: bool) -> Result<Directory, OpenError> {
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
        let mark = Arc::new(PendingMark::of(root)?);
        let calls = Arc::new(DiskGate::new(Some(Tenancy { life, lock, has_neighbours })));
        let is_in_memory = statfs(root).is_ok_and(|it| it.filesystem_type() == TMPFS_MAGIC);
        Ok(Directory { mark, calls, is_in_memory, ..Directory::unclaimed(root) })
    }

    pub fn unclaimed(root: &Path) -> Directory {
        // The device has to prove that it is fast.
        let sync_time = Arc::new(Mutex::new(2 * MAX_SYNC_IN_PLACE));
        let (root, calls) = (root.to_owned(), Arc::new(DiskGate::new(None)));
        let (may_sync_in_place, is_in_memory, mark) = Default::default();
        Directory { root, may_sync_in_place, is_in_memory, sync_time, calls, mark }
    }

    fn opened(&self, file: fs::File) -> Arc<dyn File> {
        let sync_time = self.may_sync_in_place.then(|| self.sync_time.clone());
        let (calls, mark) = (self.calls.clone(), self.mark.clone());
        let is_in_memory = self.is_in_memory;
        Arc::new(OpenFile { file: Arc::new(file), is_in_memory, sync_time, calls, mark })
    }
}

pub(super) fn create_durably(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    match directory.parent() {
        Some(parent) if !directory.is_dir() => {
            create_durably(parent)?;
            // First, since a directory that exists is taken to be durable.
            let parent = fs::File::open(parent)?;
            // Privileges would mean little if any user of the machine could read the rows.
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
            parent.sync_all()
        }
        _ => Ok(()),
    }
}

async fn waiting(
    calls: &Arc<DiskGate>,
    work: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let calls = calls.clone();
    tokio::task::spawn_blocking(move || calls.timed(work)).await.map_err(io::Error::other)?
}

#[async_trait]
impl Disk for Directory {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.mark.raise()?;
        let path = self.root.join(path);
        let file = self.calls.timed(|| {
            create_durably(path.parent().unwrap_or(&self.root))?;
            // Unlinked, not truncated, so that whoever has the old file open can still read it.
            if let Err(error) = fs::remove_file(&path)
                && error.kind() != io::ErrorKind::NotFound
            {
                return Err(error);
            }
            OpenOptions::new().read(true).write(true).create_new(true).open(&path)
        });
        Ok(self.opened(file?))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let path = self.root.join(path);
        let open = || self.calls.timed(|| OpenOptions::new().read(true).write(true).open(&path));
        let cached = self.calls.is_dear().then(|| open_if_cached(&path)).flatten();
        Ok(self.opened(cached.map_or_else(open, Ok)?))
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let read = || fs::read_dir(self.root.join(directory)).map(Vec::from_iter);
        let entries = match self.calls.timed(read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.into_iter(),
        };
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.mark.raise()?;
        self.calls.timed(|| fs::remove_file(self.root.join(path)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.mark.raise()?;
        let to = self.root.join(to);
        self.calls.timed(|| {
            create_durably(to.parent().unwrap_or(&self.root))?;
            fs::rename(self.root.join(from), &to)
        })
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.mark.raise()?;
        let to = self.root.join(to);
        self.calls.timed(|| {
            create_durably(to.parent().unwrap_or(&self.root))?;
            fs::hard_link(self.root.join(from), &to)
        })
    }

    async fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let (path, gate) = (self.root.join(directory), self.calls.clone());
        waiting(&self.calls, move || match (fs::File::open(path), &gate.tenancy) {
            (Err(error), _) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            // A failed sync halts the node. This one is slower, but needs no new descriptor.
            #[cfg(target_os = "linux")]
            (Err(error), Some(tenancy)) if crate::is_exhaustion(&error) => {
                Ok(nix::unistd::syncfs(&tenancy.lock)?)
            }
            (opened, _) => opened?.sync_all(),
        })
        .await
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let usage = self.calls.timed(|| Ok(nix::sys::statvfs::statvfs(&self.root)?))?;
        Ok(usage.blocks_available() * usage.fragment_size())
    }

    fn longest_wait(&self) -> Duration {
        self.calls.longest_wait()
    }

    fn timed(&self, call: &mut dyn FnMut() -> io::Result<()>) -> io::Result<()> {
        self.calls.timed(call)
    }
}

/// Gives the file if the kernel knows it without asking the device.
fn open_if_cached(path: &Path) -> Option<fs::File> {
    let cached = ResolveFlag::from_bits_retain(libc::RESOLVE_CACHED);
    let how = OpenHow::new().flags(OFlag::O_RDWR | OFlag::O_CLOEXEC).resolve(cached);
    openat2(AT_FDCWD, path, how).ok().map(fs::File::from)
}

/// Gives whether the page cache had all the bytes. It never waits for the device.
#[allow(unsafe_code)]
fn read_if_cached(file: &fs::File, bytes: &mut [u8], offset: u64) -> bool {
    let place = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    // SAFETY: the kernel writes only within `bytes`, which is borrowed until the call returns.
    let read = unsafe { libc::preadv2(file.as_raw_fd(), &place, 1, offset as _, libc::RWF_NOWAIT) };
    read == bytes.len() as isize
}

struct OpenFile {
    file: Arc<fs::File>,
    is_in_memory: bool,
    /// `None` unless the log may be synced in place.
    sync_time: Option<Arc<Mutex<Duration>>>,
    calls: Arc<DiskGate>,
    mark: Arc<PendingMark>,
}

impl OpenFile {
    /// Gives whether it has filled `bytes`, and so spared the thread a change.
    fn read_at_once(&self, bytes: &mut [u8], offset: u64) -> bool {
        self.calls.is_dear()
            && (read_if_cached(&self.file, bytes, offset)
                || self.is_in_memory && self.file.read_exact_at(bytes, offset).is_ok())
    }
}

#[async_trait]
impl File for OpenFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.calls.timed(|| self.file.metadata())?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; length];
        if !self.read_at_once(&mut bytes, offset) {
            self.calls.timed(|| self.file.read_exact_at(&mut bytes, offset))?;
        }
        Ok(bytes.into())
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64, length: usize) {
        use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_WILLNEED, posix_fadvise};
        if self.read_at_once(&mut [0], offset) {
            return;
        }
        let advise = || posix_fadvise(&*self.file, offset as _, length as _, POSIX_FADV_WILLNEED);
        _ = self.calls.timed(|| advise().map_err(io::Error::from));
    }

    #[cfg(target_os = "linux")]
    fn forgo_read_ahead(&self) {
        use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_RANDOM, posix_fadvise};
        _ = posix_fadvise(&*self.file, 0, 0, POSIX_FADV_RANDOM);
    }

    #[cfg(target_os = "linux")]
    fn forget_cached(&self) {
        use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
        let advise = || posix_fadvise(&*self.file, 0, 0, POSIX_FADV_DONTNEED);
        _ = self.calls.timed(|| advise().map_err(io::Error::from));
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.mark.raise()?;
        self.calls.timed(|| self.file.write_all_at(bytes, offset))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.mark.raise()?;
        self.calls.timed(|| self.file.set_len(size))
    }

    async fn sync(&self) -> io::Result<()> {
        let file = self.file.clone();
        waiting(&self.calls, move || file.sync_data()).await
    }

    async fn write_and_sync(&self, offset: u64, bytes: Bytes) -> io::Result<()> {
        self.mark.raise()?;
        let file = self.file.clone();
        let sync = move || file.write_all_at(&bytes, offset).and_then(|()| file.sync_data());
        waiting(&self.calls, sync).await
    }

    async fn write_and_sync_log(&self, offset: u64, bytes: Bytes) -> io::Result<()> {
        self.mark.raise()?;
        let Some(average) = self.sync_time.clone().filter(|_| bytes.len() <= MAX_BYTES_IN_PLACE)
        else {
            return self.write_and_sync(offset, bytes).await;
        };
        let (file, is_fast) = (self.file.clone(), *average.lock() < MAX_SYNC_IN_PLACE);
        let sync = move || {
            let began = Instant::now();
            file.write_all_at(&bytes, offset).and_then(|()| file.sync_data())?;
            let mut average = average.lock();
            *average = (*average * (SYNCS_AVERAGED - 1) + began.elapsed()) / SYNCS_AVERAGED;
            Ok(())
        };
        if is_fast { self.calls.timed(sync) } else { waiting(&self.calls, sync).await }
    }
}
