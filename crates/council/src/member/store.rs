//! Raft's log and vote: an [`Image`] in memory, and a task that keeps its file up to date.
//!
//! Memory changes first, and the disk follows in the same order, with one sync for all that has
//! queued up. So what a member tells a recovering peer, or a leader that is confirming itself, is
//! never behind what it has promised anybody. A new snapshot replaces the whole file, which is also
//! how the log gets shorter.
//!
//! Every timestamp reads the image, so nothing large is encoded or freed while that is locked. A
//! member acknowledges nothing while it replaces its file, so the members do that at different
//! times.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;
use understudy_formats::Encoded;
use understudy_host::{Host, outlast_exhaustion};
use understudy_placement::CouncilId;

use super::image::{Image, Record, frame};
use crate::raft::{Entry, LogId, SnapshotMeta, Types, Vote};
use crate::state::Mark;

pub(super) const FILE: &str = "raft";

const MAX_QUEUED_WRITES: usize = 1_024;
const MAX_PREALLOCATED_BYTES: u64 = 256 << 10;
/// The log is too long when it has grown by this much, and by more than a new snapshot would take.
const MAX_GROWTH_BYTES: usize = 32 << 20;
const LARGE_SNAPSHOT_BYTES: usize = 1 << 20;
/// A restart applies so many small ones in well under a second.
const MAX_ENTRIES: usize = 20_000;
/// Each member's limits are lower than the last one's by one part in so many.
const STAGGER: usize = 16;

struct Write {
    content: Content,
    on_durable: Box<dyn FnOnce() + Send>,
}

enum Content {
    /// The encoding of a [`Record`].
    Record(Encoded),
    /// It replaces the file.
    Image(Box<Image>),
}

#[derive(Clone)]
pub(super) struct Store {
    host: Host,
    member: CouncilId,
    image: Arc<Mutex<Image>>,
    writes: mpsc::Sender<Write>,
    /// The size of the records since the last snapshot.
    growth: Arc<AtomicUsize>,
    pub too_long: Arc<Notify>,
    last_vote: Arc<Mutex<Option<(Instant, Duration)>>>,
}

impl Store {
    /// Writes nothing until [`Store::rewrite`] is called, which must come first.
    pub fn new(host: &Host, member: CouncilId, image: Image) -> Store {
        let (writes, queue) = mpsc::channel(MAX_QUEUED_WRITES);
        let writer = host.clone();
        host.spawn(async move {
            if let Err(error) = keep_writing(&writer, queue).await {
                writer.halt(format!("cannot write the council's log: {error}")).await
            }
        });
        let (growth, too_long, last_vote) = Default::default();
        let (host, image) = (host.clone(), Arc::new(Mutex::new(image)));
        Store { host, member, image, writes, growth, too_long, last_vote }
    }

    fn staggered(&self, limit: usize) -> usize {
        limit - limit / STAGGER * (self.member.0 as usize % (STAGGER / 2))
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    pub fn image(&self) -> MutexGuard<'_, Image> {
        self.image.lock()
    }

    /// When the latest vote became durable, and how long that took.
    pub fn last_vote(&self) -> Option<(Instant, Duration)> {
        *self.last_vote.lock()
    }

    /// Whether the log is still short beside a large snapshot, which is costly to write.
    pub fn is_snapshot_premature(&self) -> bool {
        let image = self.image();
        image.snapshot.as_ref().is_some_and(|it| it.1.bytes().len() > LARGE_SNAPSHOT_BYTES)
            && self.growth.load(Relaxed) <= self.staggered(MAX_GROWTH_BYTES)
            && image.entries.len() < self.staggered(MAX_ENTRIES)
    }

    /// Whether a write is queued behind one that the disk has yet to finish.
    pub fn is_behind(&self) -> bool {
        self.writes.capacity() < MAX_QUEUED_WRITES
    }

    /// Changes the image, and returns once the whole of it is durable.
    pub async fn rewrite(&self, change: impl FnOnce(&mut Image)) -> io::Result<()> {
        let (done, durable) = oneshot::channel();
        let permit = self.writes.reserve().await.map_err(io::Error::other)?;
        {
            let mut image = self.image();
            change(&mut image);
            let on_durable = Box::new(move || _ = done.send(()));
            permit.send(Write { content: Content::Image(Box::new(image.shortened())), on_durable });
        }
        durable.await.map_err(io::Error::other)
    }

    pub async fn save_snapshot(&self, meta: SnapshotMeta, state: Encoded) -> io::Result<()> {
        self.rewrite(|image| {
            // One that was being built may finish after a newer one has come from the leader.
            if meta.last_log_id > image.last_in_snapshot() {
                image.snapshot = Some((meta, state));
                self.growth.store(0, Relaxed);
            }
        })
        .await
    }

    /// Records the identity and the tenure that committed state has. They reach the disk before any
    /// snapshot that is saved afterwards, and so before the entry that they came from is purged.
    pub async fn note_committed(&self, mark: Option<Mark>) -> io::Result<()> {
        let known = self.image().committed;
        let is_news =
            |new: &Mark| known.is_none_or(|it| it.tenure != new.tenure && it.changes < new.changes);
        match mark.filter(is_news) {
            Some(mark) => self.record(Record::Committed(mark), || {}).await,
            None => Ok(()),
        }
    }

    async fn record(
        &self,
        record: Record,
        on_durable: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let permit = self.writes.reserve().await.map_err(io::Error::other)?;
        let encoded = Encoded::of(&record);
        let bytes = encoded.bytes().len();
        let mut image = self.image();
        let purged = image.apply(record);
        let growth = self.growth.fetch_add(bytes, Relaxed) + bytes;
        let snapshot_bytes = image.snapshot.as_ref().map_or(0, |it| it.1.bytes().len());
        if growth > self.staggered(snapshot_bytes.max(MAX_GROWTH_BYTES)) {
            self.too_long.notify_one();
        }
        permit.send(Write { content: Content::Record(encoded), on_durable: Box::new(on_durable) });
        if !purged.is_empty() {
            let host = self.host.clone();
            self.host.spawn(async move { host.compute(move || drop(purged)).await });
        }
        Ok(())
    }
}

async fn keep_writing(host: &Host, mut queue: mpsc::Receiver<Write>) -> io::Result<()> {
    let (disk, mut batch, mut file, mut size, mut room) = (&host.disk, Vec::new(), None, 0, 0);
    while queue.recv_many(&mut batch, MAX_QUEUED_WRITES).await > 0 {
        let (mut replacement, mut records, mut waiting) = (None, Vec::new(), Vec::new());
        for Write { content, on_durable } in batch.drain(..) {
            waiting.push(on_durable);
            match content {
                Content::Record(record) => records.push(record),
                Content::Image(image) => (replacement, records) = (Some(image), Vec::new()),
            }
        }
        if let Some(image) = replacement {
            let first_frame = move || frame(0, [vec![Encoded::of(&*image)], records].concat());
            let bytes = bytes::Bytes::from(host.compute(first_frame).await);
            let length = bytes.len() as u64;
            // Its descriptor may be the only one to be had.
            drop(file);
            outlast_exhaustion(|| disk.replace(FILE, bytes.clone())).await?;
            file = Some(outlast_exhaustion(|| std::future::ready(disk.open(FILE))).await?);
            (size, room) = (length, length);
        } else {
            let mut bytes = frame(size, records);
            let length = bytes.len() as u64;
            // Every commit waits for this sync, which is several times cheaper when the file does
            // not grow.
            if size + length > room {
                room = size + length + size.min(MAX_PREALLOCATED_BYTES);
                bytes.resize((room - size) as usize, 0);
            }
            file.as_ref()
                .expect("the first write replaces the file")
                .write_and_sync(size, bytes.into())
                .await?;
            size += length;
        }
        waiting.into_iter().for_each(|on_durable| on_durable());
    }
    Ok(())
}

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<Range>(&mut self, range: Range) -> io::Result<Vec<Entry>>
    where
        Range: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.image().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.image().vote))
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Store;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let image = self.image();
        Ok(LogState { last_purged_log_id: image.purged, last_log_id: image.last_in_log() })
    }

    async fn get_log_reader(&mut self) -> Store {
        self.clone()
    }

    /// Raft sends and answers nothing until this returns, not even a heartbeat. So it does not wait
    /// to record only that the candidate has won. The promise, which is the term and the candidate,
    /// is durable already, and no entry of that leader's reaches the disk before this record does.
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let ((done, durable), began) = (oneshot::channel(), Instant::now());
        let is_new_promise = self.image().vote.leader_id != vote.leader_id;
        self.record(Record::Vote(*vote), move || _ = done.send(())).await?;
        if is_new_promise {
            durable.await.map_err(io::Error::other)?;
            *self.last_vote.lock() = Some((Instant::now(), began.elapsed()));
        }
        Ok(())
    }

    async fn append<Entries>(
        &mut self,
        entries: Entries,
        flushed: IOFlushed<Types>,
    ) -> io::Result<()>
    where
        Entries: IntoIterator<Item = Entry, IntoIter: Send> + Send,
    {
        self.record(Record::Append(entries.into_iter().collect()), move || {
            flushed.io_completed(Ok(()))
        })
        .await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.record(Record::TruncateAfter(last), || {}).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.record(Record::Purge(last), || {}).await
    }
}
