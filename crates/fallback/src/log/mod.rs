//! The write-ahead log, with group commit. Each worker has one, which all its slices and its work
//! as a third worker share. It is also called the physical log, to tell it from a slice's log of
//! entries.
//!
//! Appending only fills a buffer. One task writes and syncs the buffer whenever a sync is
//! requested, so whatever arrives during one sync shares the next.
//!
//! # Invariants
//!
//! - Records become durable in the order of their numbers.
//! - At most one batch is ever unsynced, so a crash can tear only the last batch. Recovery takes
//!   any other gap for damage.

mod files;
mod format;
mod old_names;

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use understudy_host::{Host, probe};
use understudy_placement::{Incarnation, SliceId};

use crate::durable::is_full;

pub use files::{Contents, LogFile, LogFiles};
pub use format::{Batch, DIRECTORY, FileName, HEADER_BYTES, Lsn, Record, Summary, batches};

const SLOW_SYNC: Duration = Duration::from_millis(100);
/// How long a slow sync is held against the disk.
const SLOW_SYNC_MEMORY: Duration = Duration::from_secs(10);
/// How long peers are told of a slow sync. This is shorter, so that when all disks recover
/// together, the first worker to forget its own slow syncs does not blame the others for theirs.
const SLOW_SYNC_REPORT_TIME: Duration = Duration::from_secs(3);
const FULL_DISK_RETRY: Duration = Duration::from_millis(100);

pub struct Log {
    host: Host,
    pub files: LogFiles,
    buffer: Mutex<Buffer>,
    sync_requested: Notify,
    /// The number of the last record that is durable.
    durable: watch::Sender<u64>,
    sync_times: Mutex<SyncTimes>,
}

struct Buffer {
    bytes: Vec<u8>,
    contents: Contents,
    first: Lsn,
    next: Lsn,
}

impl Buffer {
    fn starting_at(first: Lsn) -> Buffer {
        Buffer {
            bytes: vec![0; format::HEADER_BYTES],
            contents: Contents::default(),
            first,
            next: first,
        }
    }
}

#[derive(Default)]
struct SyncTimes {
    /// How long the sync under way has taken. It is counted in waits, so that a pause of the
    /// process is not blamed on the disk.
    waited: Duration,
    /// How long each of the recent slow syncs took, and when it ended.
    slow: Vec<(Duration, Instant)>,
    last_ended: Option<Instant>,
}

impl SyncTimes {
    fn slowest_within(&self, period: Duration) -> Duration {
        self.slowest_ended_within(period).max(self.waited)
    }

    fn slowest_ended_within(&self, period: Duration) -> Duration {
        let recent = self.slow.iter().filter(|(_, ended)| ended.elapsed() < period);
        recent.map(|(took, _)| *took).max().unwrap_or_default()
    }
}

impl Log {
    pub fn new(host: Host, incarnation: Incarnation, files: LogFiles) -> Log {
        Log {
            host,
            files,
            buffer: Mutex::new(Buffer::starting_at(Lsn { incarnation, number: 1 })),
            sync_requested: Notify::new(),
            durable: watch::Sender::new(0),
            sync_times: Mutex::default(),
        }
    }

    /// Adds the record to the buffer, and returns its number.
    pub fn append(&self, record: &Record) -> u64 {
        let buffer = &mut *self.buffer.lock();
        let lsn = buffer.next;
        postcard::to_io(record, &mut buffer.bytes).expect("writing to memory cannot fail");
        buffer.contents.add(lsn, record);
        buffer.next.number += 1;
        lsn.number
    }

    /// Above every record appended so far, and at or below every later one.
    pub fn next_lsn(&self) -> Lsn {
        self.buffer.lock().next
    }

    /// Starts to make the records up to this one durable.
    pub fn request_sync(&self, record: u64) {
        if record >= self.buffer.lock().first.number {
            self.sync_requested.notify_one();
        }
    }

    /// Resolves once the record is durable. The sync is requested at once, whether or not the
    /// result is awaited.
    pub fn sync(&self, record: u64) -> impl Future<Output = ()> + Send + use<> {
        self.request_sync(record);
        self.until_durable(record)
    }

    /// Like [`sync`](Self::sync), but it is for somebody else to request it.
    pub fn until_durable(&self, record: u64) -> impl Future<Output = ()> + Send + use<> {
        let mut durable = self.durable.subscribe();
        async move {
            if durable.wait_for(|durable| *durable >= record).await.is_err() {
                std::future::pending().await
            }
        }
    }

    /// Makes every record that has been appended durable.
    pub fn sync_all(&self) -> impl Future<Output = ()> + Send + use<> {
        self.sync(self.next_lsn().number - 1)
    }

    /// The longest that a sync has lately taken, or is taking.
    pub fn sync_latency(&self) -> Duration {
        self.sync_times.lock().slowest_within(SLOW_SYNC_MEMORY)
    }

    /// The same within `period`, unless no sync has ended in it.
    pub fn sync_latency_within(&self, period: Duration) -> Option<Duration> {
        let sync_times = self.sync_times.lock();
        (sync_times.last_ended?.elapsed() < period).then(|| sync_times.slowest_within(period))
    }

    pub fn sync_latency_to_report(&self) -> Duration {
        self.sync_times.lock().slowest_within(SLOW_SYNC_REPORT_TIME)
    }

    pub fn slowest_sync_to_report(&self) -> Duration {
        self.sync_times.lock().slowest_ended_within(SLOW_SYNC_REPORT_TIME)
    }

    /// Runs for the life of the process. Each slice with entries in a batch is told the number of
    /// the batch's last record before anyone who waits in [`Log::sync`] is.
    pub async fn write_batches(&self, synced: impl Fn(SliceId, u64)) {
        loop {
            self.sync_requested.notified().await;
            // The sync may block this thread. So the other tasks first send these entries on, for
            // both copies to sync at the same time, and log whatever else has arrived.
            tokio::task::yield_now().await;
            let Some(batch) = self.take_batch() else { continue };
            assert_eq!(
                batch.first.number,
                *self.durable.borrow() + 1,
                "an earlier batch is unsynced"
            );
            let (name, file, offset) =
                self.files.allocate(batch.bytes.len() as u64, &batch.contents);
            self.timed(self.write(&*file, offset, format::frame(batch.bytes, name, batch.first)))
                .await;
            let last = batch.next.number - 1;
            batch.contents.slices().for_each(|slice| synced(slice, last));
            self.durable.send_replace(last);
        }
    }

    fn take_batch(&self) -> Option<Buffer> {
        let buffer = &mut *self.buffer.lock();
        (buffer.next > buffer.first)
            .then(|| std::mem::replace(buffer, Buffer::starting_at(buffer.next)))
    }

    async fn write(&self, file: &dyn understudy_host::File, offset: u64, batch: Bytes) {
        while let Err(error) = file.write_and_sync_log(offset, batch.clone()).await {
            if !is_full(&error) {
                return self.host.halt(format!("cannot sync the log: {error}")).await;
            }
            // The whole batch is written again, so this does not lean on a sync that failed.
            // Meanwhile the disk looks slow, and the peers carry on without it.
            probe!("the log waits for disk space");
            sleep(FULL_DISK_RETRY).await;
        }
    }

    async fn timed(&self, sync: impl Future<Output = ()>) {
        let mut sync = pin!(sync);
        while timeout(SLOW_SYNC, &mut sync).await.is_err() {
            self.sync_times.lock().waited += SLOW_SYNC;
        }
        let mut sync_times = self.sync_times.lock();
        let took = std::mem::take(&mut sync_times.waited);
        sync_times.last_ended = Some(Instant::now());
        if took >= SLOW_SYNC {
            sync_times.slow.retain(|(_, ended)| ended.elapsed() < SLOW_SYNC_MEMORY);
            sync_times.slow.push((took, Instant::now()));
        }
    }
}
