//! Derived files: the secondary indexes that a worker computes from a segment and keeps on its own
//! disk. Rollups are derived too, but have a crate and a folder of their own.
//!
//! They are no part of any slice's state. They are never synced, copied or repaired, since a reader
//! that finds one missing or damaged makes it again, or does without.
//!
//! An index costs far more than one scan of its segment, and a query pays for that. So there is
//! an *allowance* of rows. A table within it is indexed by its first lookup. A larger one is
//! indexed a share at a time, so that no lookup takes many times as long as a scan would.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use understudy_host::{Disk, File};

use crate::Settings;
use crate::file::FileId;

const FOLDER: &str = "derived";
/// Each time that a file is wanted, the allowance grows by one of this many of its segment's rows.
const REQUESTS_PER_FILE: u64 = 16;
/// Bulk writes are refused below two reserves of free space, which these files must not cause.
pub(crate) const RESERVES_TO_WRITE: u64 = 4;
pub(crate) const RESERVES_TO_KEEP: u64 = 3;

pub(crate) struct DerivedFiles {
    disk: Arc<dyn Disk>,
    disk_reserve: u64,
    full_allowance: u64,
    /// It falls only under the lock.
    allowance: AtomicU64,
    state: Mutex<State>,
}

struct State {
    being_written: BTreeSet<String>,
    /// It is true at the start, since an earlier process may have left some.
    may_exist: bool,
}

/// The right to write one file. Nobody else gets it while this lives.
pub(crate) struct NewFile<'a> {
    files: &'a DerivedFiles,
    path: String,
    file: Option<Arc<dyn File>>,
}

impl DerivedFiles {
    pub fn new(disk: Arc<dyn Disk>, settings: &Settings) -> DerivedFiles {
        let &Settings { disk_reserve, indexed_at_once: allowance, .. } = settings;
        let state = Mutex::new(State { being_written: BTreeSet::new(), may_exist: true });
        DerivedFiles {
            disk,
            disk_reserve,
            full_allowance: allowance,
            allowance: allowance.into(),
            state,
        }
    }

    pub fn open(&self, segment: FileId, column: usize) -> io::Result<Arc<dyn File>> {
        self.disk.open(&path_of(segment, column))
    }

    /// Notes that the file of a segment of so many `rows` is wanted, whether or not it exists.
    pub fn note_request(&self, rows: u64) {
        if self.allowance.load(Relaxed) < self.full_allowance {
            self.allowance.fetch_add(rows.div_ceil(REQUESTS_PER_FILE), Relaxed);
        }
    }

    /// `None` if the file for a segment of so many `rows` cannot or should not be written now.
    pub fn begin(&self, segment: FileId, column: usize, rows: u64) -> Option<NewFile<'_>> {
        if !self.has_room(RESERVES_TO_WRITE) {
            return None;
        }
        let (path, mut state) = (path_of(segment, column), self.state.lock());
        if self.allowance.load(Relaxed) < rows || !state.being_written.insert(path.clone()) {
            return None;
        }
        self.allowance.fetch_sub(rows, Relaxed);
        drop(state);
        let new = NewFile { files: self, file: self.disk.create(&path).ok(), path };
        new.file.is_some().then_some(new)
    }

    pub fn may_exist(&self) -> bool {
        self.state.lock().may_exist
    }

    /// Deletes the files of all segments but those `in_use`, and those too if the disk is short of
    /// room. It also renews the allowance.
    pub fn sweep(&self, in_use: impl FnOnce() -> Vec<FileId>) {
        self.state.lock().may_exist = false;
        let listed = self.disk.list(FOLDER);
        let mut kept = HashSet::new();
        if listed.as_ref().is_ok_and(|it| !it.is_empty()) && self.has_room(RESERVES_TO_KEEP) {
            kept.extend(in_use().into_iter().map(stem));
        }
        let mut some_remain = listed.is_err();
        // Earlier releases kept other files here too.
        let is_needed =
            |(stem, column): (&str, &str)| kept.contains(stem) && column.parse::<usize>().is_ok();
        for name in listed.unwrap_or_default() {
            some_remain |= name.rsplit_once('.').is_some_and(is_needed)
                || self.disk.remove(&format!("{FOLDER}/{name}")).is_err();
        }
        let mut state = self.state.lock();
        state.may_exist |= some_remain;
        self.allowance.store(self.full_allowance, Relaxed);
    }

    pub fn has_room(&self, reserves: u64) -> bool {
        self.disk.free_bytes().is_ok_and(|free| free > reserves.saturating_mul(self.disk_reserve))
    }
}

/// `column` is a position in the segment.
fn path_of(segment: FileId, column: usize) -> String {
    format!("{FOLDER}/{}.{column}", stem(segment))
}

fn stem(segment: FileId) -> String {
    segment.to_string().replace('/', ".")
}

impl NewFile<'_> {
    /// If this fails, the file is left damaged, which its reader will find out.
    pub fn write(self, bytes: &[u8]) {
        self.file.iter().for_each(|file| _ = file.write_at(0, bytes));
    }
}

impl Drop for NewFile<'_> {
    fn drop(&mut self) {
        let mut state = self.files.state.lock();
        state.being_written.remove(&self.path);
        state.may_exist = true;
    }
}
