//! Which of a slice's files are on this disk, and when they may go.
//!
//! A file is deleted in two steps. One sweep finds that nothing names it. A later sweep deletes it, if the log
//! as it stood at the first is by then durable here and received by the other copy, so that neither a restart
//! nor a lagging peer can want it back. A copy that might have an old disk deletes nothing.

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

#[derive(Default)]
pub struct FileSet {
    /// Known to be complete. Anything else in the directory may be half written.
    pub complete: BTreeSet<FilePath>,
    pins: BTreeMap<FilePath, usize>,
    pub leases: BTreeMap<FilePath, Instant>,
    /// Unnamed when the last sweep looked.
    pub marked: BTreeSet<FilePath>,
    pub swept: Option<(Position, Instant)>,
    /// Being deleted or fetched, off the lock.
    pub busy: BTreeSet<FilePath>,
}

impl FileSet {
    pub fn containing(complete: BTreeSet<FilePath>) -> FileSet {
        FileSet { complete, ..FileSet::default() }
    }

    pub fn lacking(&self, mut files: Vec<FilePath>) -> Vec<FilePath> {
        files.retain(|file| !self.complete.contains(file));
        files
    }

    /// An entry is about to name these. Gives those that are not here.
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

    /// The state has been replaced, so what was unnamed in the old one says nothing.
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
    /// Keeps files from being deleted. Pin a file before creating it, and until an entry has named it, unless
    /// [`Machine::files_in_use`] covers that time.
    pub fn pin(&self, files: Vec<FilePath>) -> Pinned {
        let pins = &mut self.files.lock().pins;
        files.iter().for_each(|file| *pins.entry(file.clone()).or_default() += 1);
        Pinned { registry: self.files.clone(), files }
    }

    pub fn file_count(&self) -> usize {
        self.files.lock().complete.len()
    }

    pub(crate) fn is_complete(&self, file: &str) -> bool {
        self.files.lock().complete.contains(file)
    }
}
