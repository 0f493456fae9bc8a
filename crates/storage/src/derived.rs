//! Derived files: what a worker computes from a segment and keeps on its own disk. Those are
//! secondary indexes, and the groups of incremental views.
//!
//! They are no part of any slice's state. They are never synced, copied or repaired, since a reader
//! that finds one missing or damaged makes it again, or does without. Groups hold the results of
//! functions, which any build may have fixed, so a file is named for the build that made it.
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
use serde::{Deserialize, Serialize};
use understudy_host::{Disk, File};
use understudy_rows::TableId;

use crate::Settings;
use crate::file::FileId;

const FOLDER: &str = "derived";
/// Begins the extension of a file of groups.
const GROUPS: &str = "view-";
/// Each time that a file is wanted, the allowance grows by one of this many of its segment's rows.
const REQUESTS_PER_FILE: u64 = 16;
/// Bulk writes are refused below two reserves of free space, which these files must not cause.
const RESERVES_TO_WRITE: u64 = 4;
const RESERVES_TO_KEEP: u64 = 3;

/// Which of a segment's files is meant.
#[derive(Clone, Copy)]
pub(crate) enum Derived {
    /// With the position of its column.
    Index(usize),
    Groups(GroupsName),
}

/// Tells one kind of groups from every other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GroupsName {
    /// The files are deleted once this has been dropped.
    pub view: TableId,
    /// Stands for all that decides the groups of given rows, in one build of the program.
    pub fingerprint: u128,
}

pub(crate) struct DerivedFiles {
    disk: Arc<dyn Disk>,
    disk_reserve: u64,
    build: u64,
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
        let &Settings { disk_reserve, build, indexed_at_once: allowance, .. } = settings;
        let state = Mutex::new(State { being_written: BTreeSet::new(), may_exist: true });
        DerivedFiles {
            disk,
            disk_reserve,
            build,
            full_allowance: allowance,
            allowance: allowance.into(),
            state,
        }
    }

    pub fn open(&self, segment: FileId, which: Derived) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.path_of(segment, which))
    }

    /// Notes that the file of a segment of so many `rows` is wanted, whether or not it exists.
    pub fn note_request(&self, rows: u64) {
        if self.allowance.load(Relaxed) < self.full_allowance {
            self.allowance.fetch_add(rows.div_ceil(REQUESTS_PER_FILE), Relaxed);
        }
    }

    /// `None` if the file for a segment of so many `rows` cannot or should not be written now.
    pub fn begin(&self, segment: FileId, which: Derived, rows: u64) -> Option<NewFile<'_>> {
        if !self.has_room(RESERVES_TO_WRITE) {
            return None;
        }
        let (path, mut state) = (self.path_of(segment, which), self.state.lock());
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
    /// room or they are of another build or a view that `is_dropped`. It also renews the allowance.
    pub fn sweep(
        &self,
        in_use: impl FnOnce() -> Vec<FileId>,
        is_dropped: impl Fn(TableId) -> bool,
    ) {
        self.state.lock().may_exist = false;
        let listed = self.disk.list(FOLDER);
        let mut kept = HashSet::new();
        if listed.as_ref().is_ok_and(|it| !it.is_empty()) && self.has_room(RESERVES_TO_KEEP) {
            kept.extend(in_use().into_iter().map(stem));
        }
        let mut some_remain = listed.is_err();
        let is_needed = |(stem, extension): (&str, &str)| {
            let is_current = |groups| self.view_of(groups).is_some_and(|it| !is_dropped(it));
            kept.contains(stem) && extension.strip_prefix(GROUPS).is_none_or(is_current)
        };
        for name in listed.unwrap_or_default() {
            some_remain |= name.rsplit_once('.').is_some_and(is_needed)
                || self.disk.remove(&format!("{FOLDER}/{name}")).is_err();
        }
        let mut state = self.state.lock();
        state.may_exist |= some_remain;
        self.allowance.store(self.full_allowance, Relaxed);
    }

    fn has_room(&self, reserves: u64) -> bool {
        self.disk.free_bytes().is_ok_and(|free| free > reserves.saturating_mul(self.disk_reserve))
    }

    fn path_of(&self, segment: FileId, which: Derived) -> String {
        let extension = match which {
            Derived::Index(column) => column.to_string(),
            Derived::Groups(GroupsName { view, fingerprint }) => {
                format!("{GROUPS}{}-{:x}-{:x}", view.0, fingerprint as u64, self.build)
            }
        };
        format!("{FOLDER}/{}.{extension}", stem(segment))
    }

    /// The view that the rest of such an extension names, if this build wrote the file.
    fn view_of(&self, rest: &str) -> Option<TableId> {
        let [view, _, build] = Vec::from_iter(rest.split('-'))[..] else { return None };
        view.parse().ok().map(TableId).filter(|_| u64::from_str_radix(build, 16) == Ok(self.build))
    }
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
