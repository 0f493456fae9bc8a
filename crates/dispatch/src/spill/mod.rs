//! Where queries put the rows that do not fit in memory.
//!
//! A join partitions its rows to many files, and a worker may be running dozens of such joins. So a
//! file is open only for the moment of a read or a write: descriptors are few, and commits and
//! scans need them too. They need the disk as well, so a query that would eat into its reserve is
//! refused first. It is then tried on the other copies, as it is if the disk fails.
//!
//! A query keeps its files for as long as its client likes. So a user's files may pass
//! `temporary_quota` by no more than they leave free. Rows that outlive their query may not pass
//! the quota at all.
//!
//! Everything is written in [frames] with checksums, and is read only through this module. Damage
//! counts as a failure of the disk, and so costs another attempt.

mod disk_threads;
mod frames;

use std::collections::HashMap;
use std::fs::{File, OpenOptions};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use datafusion_common::Result;
use datafusion_execution::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use understudy_budget::UserId;
use understudy_host::Host;
use understudy_placement::NodeId;
use understudy_values::{SqlError, SqlState, checkpoint};

use crate::failure::Failure;
use disk_threads::DiskThreads;

/// So much is framed at once, which takes a copy.
const WRITE_BYTES: usize = 128 << 10;
const READ_BYTES: u64 = 128 << 10;

#[derive(Clone)]
pub struct Spills(Arc<Directory>);

struct Directory {
    host: Host,
    path: PathBuf,
    /// Only a gateway has them.
    threads: Option<DiskThreads>,
    min_free_bytes: u64,
    quota: u64,
    files_named: AtomicU64,
    written: Ledger,
    /// The part of that which has outlived its queries.
    kept: Ledger,
}

/// Some bytes for each user.
#[derive(Default)]
struct Ledger(Mutex<HashMap<UserId, u64>>);

impl Ledger {
    /// Gives the user's new total.
    fn add(&self, user: UserId, bytes: i64) -> u64 {
        // The table outlives the statement, which must not be charged for it.
        understudy_budget::uncounted(|| {
            let mut totals = self.0.lock();
            let total = totals.remove(&user).unwrap_or(0).saturating_add_signed(bytes);
            totals.extend((total > 0).then_some((user, total)));
            total
        })
    }
}

/// Counts against its user's `temporary_quota` until it is dropped.
pub struct KeptOnDisk {
    directory: Arc<Directory>,
    user: UserId,
    bytes: u64,
}

impl KeptOnDisk {
    /// Fails with `53400` if the user then keeps more than the quota.
    pub fn grow_to(&mut self, bytes: u64) -> Result<(), SqlError> {
        let (Directory { kept, quota, host, .. }, more) = (&*self.directory, bytes - self.bytes);
        self.bytes = bytes;
        if more == 0 || kept.add(self.user, more as i64) <= *quota {
            return Ok(());
        }
        Err(SqlState::new("53400").error(format!(
            "this user's held cursors have filled temporary_quota on {}: close some, or raise it",
            host.node
        )))
    }
}

impl Drop for KeptOnDisk {
    fn drop(&mut self) {
        self.directory.kept.add(self.user, -(self.bytes as i64));
    }
}

impl Spills {
    /// Clears away what an earlier process left. Like a large write, a spill must leave twice the
    /// reserve.
    pub fn new(host: Host, path: PathBuf, disk_reserve: u64, quota: u64) -> Spills {
        // Usually there is no such directory, and if it cannot be emptied only space is lost.
        let _ = std::fs::remove_dir_all(&path);
        let min_free_bytes = disk_reserve.saturating_mul(2);
        // An earlier life of this worker may still be removing its files.
        let (files_named, (written, kept)) = ((host.random() >> 1).into(), Default::default());
        Spills(Arc::new(Directory {
            threads: matches!(host.node, NodeId::Gateway(_)).then(DiskThreads::start),
            host,
            path,
            min_free_bytes,
            quota,
            files_named,
            written,
            kept,
        }))
    }

    pub fn keep(&self, user: UserId) -> KeptOnDisk {
        KeptOnDisk { directory: self.0.clone(), user, bytes: 0 }
    }

    pub fn create(&self) -> Spill {
        let path = self.0.path.join(self.0.files_named.fetch_add(1, Relaxed).to_string());
        let (directory, user) = (self.0.clone(), UserId::current());
        let seed = self.0.host.random();
        Spill(Arc::new(Written { directory, path, user, seed, bytes: AtomicU64::new(0) }))
    }
}

impl TempFileFactory for Spills {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(self.create()))
    }
}

impl Directory {
    fn full(&self) -> io::Error {
        let node = self.host.node;
        let advice = "free some space, lower disk_reserve, or raise worker_memory";
        let message =
            format!("the disk of {node} is too full for this query's temporary files: {advice}");
        self.refusal(SqlState::DISK_FULL.error(message))
    }

    fn failed(&self, error: io::Error) -> io::Error {
        if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
            return self.full();
        }
        let message =
            format!("{} cannot use this query's temporary files: {error}", self.host.node);
        self.refusal(SqlState::IO_ERROR.error(message))
    }

    fn damaged(&self) -> io::Error {
        let node = self.host.node;
        tracing::warn!("a temporary file does not match its checksum, so the disk may be failing");
        let error = SqlState::IO_ERROR.error(format!("a temporary file on {node} is damaged"));
        match node {
            NodeId::Worker(_) => self.refusal(error),
            _ => io::Error::other(Failure::DamagedAtGateway(error)),
        }
    }

    fn refusal(&self, error: SqlError) -> io::Error {
        match self.host.node {
            NodeId::Worker(worker) => io::Error::other(Failure::CannotSpill(worker, error)),
            _ => io::Error::other(error),
        }
    }
}

/// A file is created by its first write, and removed with the last clone.
#[derive(Clone)]
pub struct Spill(Arc<Written>);

impl Spill {
    /// Where the next write will begin.
    pub fn end(&self) -> u64 {
        self.0.bytes.load(Relaxed)
    }

    /// What was written between two of its [ends](Self::end).
    pub fn read(&self, range: Range<u64>) -> Result<Bytes> {
        match self.read_frames(range.clone())? {
            (bytes, end) if end == range.end => Ok(bytes),
            _ => Err(self.0.directory.damaged().into()),
        }
    }

    /// The contents of the whole frames with which a range begins, and where they end. Unless it is
    /// empty, the range must have room for the first.
    fn read_frames(&self, range: Range<u64>) -> Result<(Bytes, u64)> {
        if range.is_empty() {
            return Ok((Bytes::new(), range.end));
        }
        let buffer = vec![0; (range.end - range.start) as usize];
        Ok(self.call_disk(move |file| file.read_frames(range.start, buffer))?)
    }

    fn call_disk<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Written) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        checkpoint().map_err(io::Error::other)?;
        let Some(threads) = &self.0.directory.threads else { return call(&self.0) };
        let file = self.0.clone();
        threads.call(move || call(&file))
    }
}

struct Written {
    directory: Arc<Directory>,
    path: PathBuf,
    user: UserId,
    /// Goes into its checksums, so that no other file's bytes pass for its own.
    seed: u64,
    bytes: AtomicU64,
}

impl Written {
    fn read_frames(&self, start: u64, mut bytes: Vec<u8>) -> io::Result<(Bytes, u64)> {
        let Written { directory, path, seed, .. } = self;
        let mut read = || File::open(path)?.read_exact_at(&mut bytes, start);
        directory.host.disk.timed(&mut read).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound => directory.damaged(),
            _ => directory.failed(error),
        })?;
        let end = frames::unwrap(&mut bytes, *seed, start).filter(|&end| end > start);
        Ok((bytes.into(), end.ok_or_else(|| directory.damaged())?))
    }

    fn write_frames(&self, start: u64, framed: &[u8]) -> io::Result<()> {
        let Written { directory, path, user, .. } = self;
        let own = directory.written.add(*user, 0);
        let needed = directory.min_free_bytes.saturating_add(own.saturating_sub(directory.quota));
        if directory.host.disk.free_bytes().is_ok_and(|free| free < needed) {
            return Err(directory.full());
        }
        let mut append = || {
            if start == 0 {
                std::fs::create_dir_all(&directory.path)?;
            }
            let mut file =
                OpenOptions::new().create(true).write(true).truncate(false).open(path)?;
            // A write that failed may have left some bytes beyond the end.
            file.seek(SeekFrom::Start(start))?;
            file.write_all(framed)
        };
        directory.host.disk.timed(&mut append).map_err(|error| directory.failed(error))
    }
}

impl Drop for Written {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.path);
        // What cannot be removed now goes at the next start. This is not timed, since a sound disk
        // may take seconds over a large file.
        let remove = move || _ = std::fs::remove_file(&path);
        match &self.directory.threads {
            Some(threads) => threads.send(remove),
            None => remove(),
        }
        self.directory.written.add(self.user, -(*self.bytes.get_mut() as i64));
    }
}

impl Write for Spill {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Written { directory, user, seed, bytes: written, .. } = &*self.0;
        let (bytes, end) = (&bytes[..bytes.len().min(WRITE_BYTES)], self.end());
        let framed = frames::wrap(bytes, *seed, end);
        let length = framed.len();
        self.call_disk(move |file| file.write_frames(end, &framed))?;
        written.fetch_add(length as u64, Relaxed);
        directory.written.add(*user, length as i64);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SpillFile for Spill {
    fn size(&self) -> Option<u64> {
        Some(self.0.bytes.load(Relaxed))
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let (file, mut offset) = (self.clone(), 0);
        let mut read = move || {
            let (bytes, end) = file.read_frames(offset..file.end().min(offset + READ_BYTES))?;
            offset = end;
            Ok(Some(bytes).filter(|bytes| !bytes.is_empty()))
        };
        Ok(stream::iter(std::iter::from_fn(move || read().transpose())).boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Buffered(BufWriter::with_capacity(frames::MAX_CONTENT_BYTES, self.clone()))))
    }
}

struct Buffered(BufWriter<Spill>);

impl Write for Buffered {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl SpillWriter for Buffered {
    fn finish(&mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}
