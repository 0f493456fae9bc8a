//! Tracks which of a slice's files are complete on this disk, and which must not be deleted.
//!
//! A file is kept while the machine names it, while a local task has *pinned* it, and while it is
//! *leased*, which means that it was shipped ahead of an entry that has yet to arrive.
//! `files::sweep` deletes the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_placement::Position;

use crate::copy::SliceCopy;
use crate::machine::{FilePath, Machine};

/// How long a shipped file waits for the entry that names it. After that it would be fetched again.
const LEASE: Duration = Duration::from_secs(120);

/// The files of one copy.
#[derive(Default)]
pub struct FileSet {
    /// The files that are known to be complete. Anything else in the directory may be half written.
    pub complete: BTreeSet<FilePath>,
    pins: BTreeMap<FilePath, usize>,
    pub leases: BTreeMap<FilePath, Instant>,
    /// The files that nothing named when the last sweep looked.
    pub marked: BTreeSet<FilePath>,
    /// The end of the log at the last sweep, and the time of that sweep.
    pub swept: Option<(Position, Instant)>,
    /// The files that some task is deleting or fetching without holding the lock.
    pub busy: BTreeSet<FilePath>,
    /// When each file of which the device reads nothing was first found so.
    pub unreadable_since: BTreeMap<FilePath, Instant>,
}

impl FileSet {
    pub fn containing(complete: BTreeSet<FilePath>) -> FileSet {
        FileSet { complete, ..FileSet::default() }
    }

    pub fn lacking(&self, mut files: Vec<FilePath>) -> Vec<FilePath> {
        files.retain(|file| !self.complete.contains(file));
        files
    }

    /// Records that an entry is about to name these files, and returns those that are not here.
    pub fn name(&mut self, files: Vec<FilePath>) -> Vec<FilePath> {
        let lacking = self.lacking(files.clone());
        for file in &files {
            self.marked.remove(file);
            if lacking.is_empty() {
                self.leases.remove(file);
            }
        }
        lacking
    }

    pub fn lease(&mut self, file: &str) {
        self.leases.insert(file.to_owned(), Instant::now() + LEASE);
    }

    /// Has the sweeps reach these files soon, unless something still uses them.
    pub fn hasten(&mut self, files: &BTreeSet<FilePath>, lease: Duration) {
        let leases = self.leases.iter_mut().filter(|(file, _)| files.contains(*file));
        leases.for_each(|(_, expiry)| *expiry = Instant::min(*expiry, Instant::now() + lease));
        // Marked files must wait for the log to be durable as far as their sweep saw it.
        if self.marked.is_empty() {
            self.swept = None;
        }
    }

    /// Forgets the last sweep. After the machine is replaced, it may name any of the marked files.
    pub fn clear_marks(&mut self) {
        (self.marked, self.swept) = (BTreeSet::new(), None);
    }

    pub fn is_held(&self, file: &str) -> bool {
        self.pins.contains_key(file) || self.leases.contains_key(file) || self.busy.contains(file)
    }
}

/// Keeps files from being deleted until it is dropped.
pub struct Pinned {
    registry: Arc<Mutex<FileSet>>,
    files: Vec<FilePath>,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let pins = &mut self.registry.lock().pins;
        for file in &self.files {
            match pins.get_mut(file) {
                Some(count) if *count > 1 => *count -= 1,
                _ => _ = pins.remove(file),
            }
        }
    }
}

impl<M: Machine> SliceCopy<M> {
    /// Keeps files from being deleted. Pin a file before creating it, and until an entry has named
    /// it, unless [`Machine::files_in_use`] covers that time.
    pub fn pin(&self, files: Vec<FilePath>) -> Pinned {
        let pins = &mut self.files.lock().pins;
        files.iter().for_each(|file| *pins.entry(file.clone()).or_default() += 1);
        Pinned { registry: self.files.clone(), files }
    }

    /// How many complete files this copy has on disk.
    pub fn file_count(&self) -> usize {
        self.files.lock().complete.len()
    }

    pub(crate) fn is_complete(&self, file: &str) -> bool {
        self.files.lock().complete.contains(file)
    }
}
