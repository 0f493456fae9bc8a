//! Which of a slice's files are on this disk, and when they may go.
//!
//! A file is deleted in two steps. One sweep finds that nothing names it. A later sweep deletes it, if the log
//! as it stood at the first is by then durable here and received by the other copy, so that neither a restart
//! nor a lagging peer can want it back. A copy that might have an old disk deletes nothing.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_host::probe;
use understudy_placement::Position;

use crate::{FilePath, Machine, Role, SliceCopy, directory_of};

/// How long a shipped file waits for the entry that names it. After that it would be fetched again.
const LEASE: Duration = Duration::from_secs(120);
/// A slice whose log stands still is swept this often, for the files that readers have let go.
const IDLE_SWEEP: Duration = Duration::from_secs(20);
/// A sweep lists every file, so between two there is a second's rest for each this many.
const FILES_PER_SECOND_OF_REST: usize = 2000;

#[derive(Default)]
pub struct FileSet {
    /// Known to be complete. Anything else in the directory may be half written.
    pub complete: BTreeSet<FilePath>,
    pins: BTreeMap<FilePath, usize>,
    leases: BTreeMap<FilePath, Instant>,
    /// Unnamed when the last sweep looked.
    marked: BTreeSet<FilePath>,
    swept: Option<(Position, Instant)>,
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

    fn is_held(&self, file: &str) -> bool {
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

    /// The sizes of the files that nothing wants any more, and that sweeps have yet to delete.
    pub fn unswept_files(&self) -> Vec<u64> {
        let snapshot = self.state.lock().machine.snapshot();
        let complete = self.files.lock().complete.iter().cloned().collect();
        let unnamed = without(complete, || M::files_of_snapshot(&snapshot));
        let mut unwanted = without(unnamed, || self.state.lock().machine.files_in_use());
        unwanted.retain(|file| !self.files.lock().is_held(file));
        let size = |file: &FilePath| self.node.host.disk.open(file).and_then(|file| file.size()).ok();
        unwanted.iter().filter_map(size).collect()
    }

    pub fn file_count(&self) -> usize {
        self.files.lock().complete.len()
    }

    pub(crate) async fn sweep(&self) {
        if !self.is_due_for_sweep() {
            return;
        }
        let (disk, directory) = (self.node.host.disk.clone(), directory_of(self.slice.id));
        let snapshot = self.state.lock().machine.snapshot();
        // Listed first: a file that is created after this is not considered at all. Nor is one that the state names,
        // so that usually there is nothing to look for under the lock.
        let list = move || {
            let listed =
                disk.list(&directory).ok()?.iter().map(|name| format!("{directory}/{name}")).collect();
            Some(without(listed, || M::files_of_snapshot(&snapshot)))
        };
        let listed = self.node.host.compute_over(self.file_count(), list).await;
        // The copy's role may have changed meanwhile.
        let Some(unnamed) = listed.filter(|_| self.is_due_for_sweep()) else { return };
        let deletable = self.mark_and_collect(unnamed);
        if deletable.is_empty() {
            return;
        }
        probe!("unnamed files are deleted");
        let (disk, files) = (self.node.host.disk.clone(), self.files.clone());
        let delete = move || {
            for file in deletable {
                if let Err(error) = disk.remove(&file) {
                    tracing::warn!(%error, "cannot delete {file}");
                }
                files.lock().busy.remove(&file);
            }
        };
        self.node.host.compute(delete).await;
    }

    fn is_due_for_sweep(&self) -> bool {
        let state = self.state.lock();
        let files = self.files.lock();
        let released = state
            .primary
            .as_ref()
            .map_or(state.durable.index.min(state.permanent), |primary| primary.released());
        let rest = Duration::from_secs((files.complete.len() / FILES_PER_SECOND_OF_REST) as u64);
        let is_due = |(position, when): (Position, Instant)| match files.marked.is_empty() {
            _ if when.elapsed() < rest => false,
            true => position != state.last || when.elapsed() > IDLE_SWEEP,
            false => released >= position.index,
        };
        (state.role != Role::Stale || state.following.is_some()) && files.swept.is_none_or(is_due)
    }

    /// Gives the files that were doomed and are still unwanted, and dooms those that are newly so.
    fn mark_and_collect(&self, listed: Vec<FilePath>) -> Vec<FilePath> {
        let state = self.state.lock();
        let unused = without(listed, || state.machine.files_in_use());
        let files = &mut *self.files.lock();
        let now = Instant::now();
        files.leases.retain(|_, expiry| *expiry > now);
        let unwanted = unused.into_iter().filter(|file| !files.is_held(file));
        let (deletable, marked): (Vec<_>, Vec<_>) = unwanted.partition(|file| files.marked.contains(file));
        (files.marked, files.swept) = (marked.into_iter().collect(), Some((state.last, now)));
        for file in &deletable {
            files.complete.remove(file);
            files.busy.insert(file.clone());
        }
        deletable
    }
}

fn without(mut files: Vec<FilePath>, others: impl FnOnce() -> Vec<FilePath>) -> Vec<FilePath> {
    if !files.is_empty() {
        let others: HashSet<_> = others().into_iter().collect();
        files.retain(|file| !others.contains(file));
    }
    files
}
