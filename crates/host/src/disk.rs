//! A node's directory.
//!
//! Nothing written is durable until it is synced: a file's bytes by [`File::sync`], and its name by
//! [`Disk::sync_directory`]. A power cut keeps any subset of the rest, and may tear a write. Calls
//! that normally touch only the page cache are synchronous; those that wait for the device are not.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;

/// Whether a call failed for lack of file descriptors or memory, which says nothing about the file
/// or the disk.
pub fn is_exhaustion(error: &io::Error) -> bool {
    use nix::libc::{EMFILE, ENFILE};
    error.kind() == io::ErrorKind::OutOfMemory
        || matches!(error.raw_os_error(), Some(ENFILE | EMFILE))
}

/// Makes an attempt again for as long as it fails by [exhaustion](is_exhaustion), and says
/// so in the log now and then.
pub async fn outlast_exhaustion<T, Attempt: Future<Output = io::Result<T>>>(
    attempt: impl Fn() -> Attempt,
) -> io::Result<T> {
    const PAUSE: Duration = Duration::from_millis(50);
    const WARNING_PERIOD: Duration = Duration::from_secs(10);
    let mut next_warning = tokio::time::Instant::now();
    loop {
        match attempt().await {
            Err(error) if is_exhaustion(&error) => {
                if next_warning <= tokio::time::Instant::now() {
                    next_warning = tokio::time::Instant::now() + WARNING_PERIOD;
                    tracing::warn!(%error, "nothing is saved here until a file can be opened");
                }
                tokio::time::sleep(PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}

/// Paths are relative to the node's directory, and at most one directory deep, as in `log/000017`.
#[async_trait]
pub trait Disk: Send + Sync {
    /// Creates an empty file, and its directory, replacing any file of that name.
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>>;

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>>;

    /// The names in a directory, sorted. A directory that does not exist is empty.
    fn list(&self, directory: &str) -> io::Result<Vec<String>>;

    /// Removes the name. Whoever has the file open can still read it.
    fn remove(&self, path: &str) -> io::Result<()>;

    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Gives a file a second name, which must be free, and makes that name's directory.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;

    async fn sync_directory(&self, directory: &str) -> io::Result<()>;

    fn free_bytes(&self) -> io::Result<u64>;

    /// For how long the oldest call that is still under way, of any kind, has waited for the
    /// device. This itself never waits.
    fn longest_wait(&self) -> Duration;

    /// Counts among those calls one that reaches the same device by another way.
    fn timed(&self, call: &mut dyn FnMut() -> io::Result<()>) -> io::Result<()> {
        call()
    }

    /// A whole file, or `None` if there is none.
    fn read(&self, path: &str) -> io::Result<Option<Bytes>> {
        match self.open(path) {
            Ok(file) => file.read_at(0, file.size()? as usize).map(Some),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Has the next reads of a file come from the device. Any error is left for those to meet.
    fn forget_cached(&self, path: &str) {
        self.open(path).iter().for_each(|file| file.forget_cached());
    }

    /// Durably replaces a whole file: after a crash it holds the old bytes or the new. A crash may
    /// also leave a file named `path` + `.new`.
    async fn replace(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        let temporary = format!("{path}.new");
        self.create(&temporary)?.write_and_sync(0, bytes).await?;
        self.rename(&temporary, path)?;
        self.sync_directory(path.rsplit_once('/').map_or("", |(directory, _)| directory)).await
    }
}

#[async_trait]
pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;

    /// Exactly `length` bytes, or `UnexpectedEof`.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    /// A hint that these bytes will soon be read. It does not wait for them.
    fn prefetch(&self, _offset: u64, _length: usize) {}

    /// A hint that reads through this handle should fetch only what they ask for.
    fn forgo_read_ahead(&self) {}

    /// Drops what has been synced from the page cache.
    fn forget_cached(&self) {}

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn truncate(&self, size: u64) -> io::Result<()>;

    /// After an error, what the file holds is unknown, and syncing again proves nothing.
    async fn sync(&self) -> io::Result<()>;

    /// A write and a sync in one trip to the thread that waits for the device.
    async fn write_and_sync(&self, offset: u64, bytes: Bytes) -> io::Result<()>;

    /// The same for a batch of the write-ahead log, which nearly all of the calling runtime's tasks
    /// are waiting for. While the device is fast, the runtime's own thread may wait for it.
    async fn write_and_sync_log(&self, offset: u64, bytes: Bytes) -> io::Result<()> {
        self.write_and_sync(offset, bytes).await
    }
}
