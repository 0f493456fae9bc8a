//! The files of the physical log, and what each holds.
//!
//! Syncing bytes that overwrite others is several times cheaper than syncing bytes that grow a
//! file, so a spare is filled with zeros ahead of need, and trimmed files become spares again.
//! Files start tiny and grow only while they fill quickly, so an idle worker costs no disk. The
//! writer never waits for a spare: without one it grows the file that it has.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use understudy_formats::Format;
use understudy_host::{File, Host, probe};
use understudy_placement::SliceId;

use super::format::{DIRECTORY, FileName, Lsn, Record};
use crate::durable::Durably;

const MIN_FILE_BYTES: u64 = 64 << 10;
const FILES_PER_LOG: u64 = 8;
const GROWTH: u64 = 4;
/// A file that is half full this soon is followed by a larger one.
const FAST_FILL_TIME: Duration = Duration::from_secs(10);
/// Zeros are synced in pieces, so that no commit waits for the device behind a whole file of them.
const ZEROS_PER_SYNC: u64 = 512 << 10;
/// Linux caches a file in units as large as the writes that filled it, and each later sync goes
/// through a whole unit, however little of it has changed.
static ZEROS: [u8; 16 << 10] = [0; _];

/// For each slice with entries in a stretch of the log, the last record and the lowest and highest
/// index.
#[derive(Clone, Debug, Default)]
pub struct Contents(BTreeMap<SliceId, (Lsn, u64, u64)>);

impl Contents {
    pub fn add(&mut self, lsn: Lsn, record: &Record) {
        if let Some((slice, entries @ [first, ..])) = record.entries() {
            let highest = entries[entries.len() - 1].position.index;
            self.extend_to(slice, (lsn, first.position.index, highest));
        }
    }

    fn extend_to(&mut self, slice: SliceId, (lsn, lowest, highest): (Lsn, u64, u64)) {
        let known = self.0.entry(slice).or_insert((lsn, lowest, highest));
        *known = (lsn, lowest.min(known.1), highest.max(known.2));
    }

    fn may_have_entry(&self, slice: SliceId, index: u64) -> bool {
        self.0.get(&slice).is_some_and(|&(_, lowest, highest)| (lowest..=highest).contains(&index))
    }

    pub fn slices(&self) -> impl Iterator<Item = SliceId> {
        self.0.keys().copied()
    }

    pub fn has_record_from(&self, slice: SliceId, lsn: Lsn) -> bool {
        self.0.get(&slice).is_some_and(|(last, ..)| *last >= lsn)
    }

    pub fn has_entry_after(&self, slice: SliceId, index: u64) -> bool {
        self.0.get(&slice).is_some_and(|(.., highest)| *highest > index)
    }
}

#[derive(Clone, Debug)]
pub struct LogFile {
    pub name: FileName,
    pub bytes: u64,
    pub contents: Contents,
    /// How many intact batches it should have.
    pub batches: usize,
}

impl LogFile {
    fn empty(name: FileName, bytes: u64) -> LogFile {
        LogFile { name, bytes, contents: Contents::default(), batches: 0 }
    }
}

struct Writable {
    described: LogFile,
    file: Arc<dyn File>,
}

pub struct LogFiles {
    host: Host,
    max_file_bytes: u64,
    /// Only files that this incarnation made are reused: a crash may have left an older one with
    /// two names.
    first_own: u64,
    state: Mutex<State>,
    /// The next file's number. Held while a spare is made, so that spares queue in the order of
    /// their numbers.
    numbering: tokio::sync::Mutex<u64>,
    spare_wanted: Notify,
}

struct State {
    sealed: VecDeque<LogFile>,
    active: Writable,
    written: u64,
    active_since: Instant,
    spares: VecDeque<Writable>,
    /// The files below this number take no more batches, and are never reused.
    retired_below: u64,
}

impl LogFiles {
    /// Starts file `number` after the `sealed` ones: nothing is ever written behind a torn batch.
    pub async fn open(
        host: Host,
        log_bytes: u64,
        sealed: Vec<LogFile>,
        number: u64,
    ) -> io::Result<LogFiles> {
        let max_file_bytes = log_bytes / FILES_PER_LOG;
        let active = prewrite(&host, number, MIN_FILE_BYTES.min(max_file_bytes)).await?;
        let (sealed, spares) = (sealed.into(), VecDeque::new());
        Ok(LogFiles {
            host,
            max_file_bytes,
            first_own: number,
            state: Mutex::new(State {
                sealed,
                active,
                written: 0,
                active_since: Instant::now(),
                spares,
                retired_below: 0,
            }),
            numbering: tokio::sync::Mutex::new(number + 1),
            spare_wanted: Notify::new(),
        })
    }

    /// Where the next batch goes.
    pub(super) fn allocate(
        &self,
        bytes: u64,
        contents: &Contents,
    ) -> (FileName, Arc<dyn File>, u64) {
        let state = &mut *self.state.lock();
        let LogFile { name, bytes: room, .. } = state.active.described;
        if (state.written + bytes > room || name.number < state.retired_below)
            && let Some(spare) = state.spares.pop_front()
        {
            state.sealed.push_back(std::mem::replace(&mut state.active, spare).described);
            (state.written, state.active_since) = (0, Instant::now());
        }
        let (offset, active) = (state.written, &mut state.active.described);
        state.written += bytes;
        active.bytes = active.bytes.max(state.written);
        active.batches += 1;
        contents.0.iter().for_each(|(slice, held)| active.contents.extend_to(*slice, *held));
        if state.written > active.bytes / 2 && state.spares.is_empty() {
            self.spare_wanted.notify_one();
        }
        (active.name, state.active.file.clone(), offset)
    }

    /// Runs for the life of the process.
    pub async fn make_spares(&self) {
        loop {
            self.spare_wanted.notified().await;
            let mut number = self.numbering.lock().await;
            let Some(bytes) = self.spare_bytes() else { continue };
            *number += 1;
            match prewrite(&self.host, *number - 1, bytes).await {
                Ok(spare) => self.state.lock().spares.push_back(spare),
                Err(error) => {
                    tracing::warn!(%error, "cannot make a new log file");
                    drop(number);
                    sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }

    fn spare_bytes(&self) -> Option<u64> {
        let state = self.state.lock();
        let bytes = state.active.described.bytes;
        let growth = if state.active_since.elapsed() < FAST_FILL_TIME { GROWTH } else { 1 };
        (state.spares.is_empty() && state.written > bytes / 2)
            .then(|| (bytes * growth).min(self.max_file_bytes))
    }

    /// Has the next batch begin a new file, and every present one deleted when it is trimmed. The
    /// spares go at once, since a reused one still has its old bytes. Gives the new file's number.
    pub async fn retire(&self) -> io::Result<u64> {
        let mut number = self.numbering.lock().await;
        let (first, bytes) = (*number, self.state.lock().active.described.bytes);
        *number += 1;
        let fresh = prewrite(&self.host, first, bytes.min(self.max_file_bytes)).await?;
        let spares = {
            let state = &mut *self.state.lock();
            state.retired_below = first;
            std::mem::replace(&mut state.spares, [fresh].into())
        };
        let (disk, names) =
            (self.host.disk.clone(), spares.into_iter().map(|it| it.described.name));
        self.host
            .compute(move || names.into_iter().try_for_each(|it| disk.remove(&it.path())))
            .await?;
        Ok(first)
    }

    pub fn is_retired(&self, file: &LogFile) -> bool {
        file.name.number < self.state.lock().retired_below
    }

    /// The files that are no longer written, oldest first.
    pub fn sealed(&self) -> Vec<LogFile> {
        self.state.lock().sealed.iter().cloned().collect()
    }

    /// The sealed files, and then the one that is being written.
    pub fn all(&self) -> Vec<LogFile> {
        let state = self.state.lock();
        state.sealed.iter().chain([&state.active.described]).cloned().collect()
    }

    /// Notes that so many of the file's batches are damaged, and no longer needed.
    pub fn forget_batches(&self, name: FileName, count: usize) {
        let state = &mut *self.state.lock();
        let files = state.sealed.iter_mut().chain([&mut state.active.described]);
        files.filter(|file| file.name == name).for_each(|file| file.batches -= count);
    }

    pub fn with_entries_after(&self, slice: SliceId, index: u64) -> Vec<FileName> {
        self.with(|contents| contents.has_entry_after(slice, index))
    }

    /// The files that may hold the slice's entry of this index.
    pub fn with_entry(&self, slice: SliceId, index: u64) -> Vec<FileName> {
        self.with(|contents| contents.may_have_entry(slice, index))
    }

    fn with(&self, is_wanted: impl Fn(&Contents) -> bool) -> Vec<FileName> {
        let state = self.state.lock();
        let files = state.sealed.iter().chain([&state.active.described]);
        files.filter(|file| is_wanted(&file.contents)).map(|file| file.name).collect()
    }

    pub fn bytes(&self) -> u64 {
        let state = self.state.lock();
        state.sealed.iter().map(|file| file.bytes).sum::<u64>() + state.written
    }

    /// Lets go of the sealed files numbered below `first_kept`.
    pub async fn trim(&self, first_kept: u64) -> io::Result<()> {
        let mut number = self.numbering.lock().await;
        let (trimmed, room): (Vec<_>, _) = {
            let state = &mut *self.state.lock();
            let count = state.sealed.partition_point(|file| file.name.number < first_kept);
            (
                state.sealed.drain(..count).collect(),
                (FILES_PER_LOG as usize).saturating_sub(state.spares.len()),
            )
        };
        let mut reused = Vec::new();
        for old in trimmed {
            if old.name.number >= self.first_own
                && !self.is_retired(&old)
                && old.bytes == self.max_file_bytes
                && reused.len() < room
            {
                probe!("a log file is reused");
                let name = new_name(&self.host, *number);
                *number += 1;
                self.host.disk.rename(&old.name.path(), &name.path())?;
                let described = LogFile::empty(name, old.bytes);
                reused.push(Writable { described, file: self.host.disk.open(&name.path())? });
            } else {
                let disk = self.host.disk.clone();
                self.host.compute(move || disk.remove(&old.name.path())).await?;
            }
        }
        self.host.durably(self.host.disk.sync_directory(DIRECTORY)).await?;
        self.state.lock().spares.extend(reused);
        Ok(())
    }
}

fn new_name(host: &Host, number: u64) -> FileName {
    // Never zero, which is what a prewritten file is full of.
    FileName { number, marker: host.random() | 1, format: Format::CURRENT }
}

async fn prewrite(host: &Host, number: u64, bytes: u64) -> io::Result<Writable> {
    let name = new_name(host, number);
    let file = host.disk.create(&name.path())?;
    let write_zeros = async |piece: Range<u64>| {
        for offset in piece.clone().step_by(ZEROS.len()) {
            file.write_at(offset, &ZEROS[..ZEROS.len().min((piece.end - offset) as usize)])?;
        }
        file.sync().await
    };
    for start in (0..bytes).step_by(ZEROS_PER_SYNC as usize) {
        // On a full disk the file is merely not prewritten.
        if host.durably(write_zeros(start..bytes.min(start + ZEROS_PER_SYNC))).await.is_err() {
            break;
        }
    }
    host.durably(host.disk.sync_directory(DIRECTORY)).await?;
    Ok(Writable { described: LogFile::empty(name, bytes), file })
}
