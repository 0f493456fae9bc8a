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
use understudy_host::probe;
use understudy_placement::Position;

use crate::{FilePath, Machine, Role, SliceCopy, directory_of};

/// How long a shipped file waits for the entry that names it. After that it would be fetched again.
const LEASE: Duration = Duration::from_secs(120);
/// A slice whose log stands still is swept this often, for the files that readers have let go.
const IDLE_SWEEP: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Files {
    /// Known to be complete. Anything else in the directory may be half written.
    pub whole: BTreeSet<FilePath>,
    pins: BTreeMap<FilePath, usize>,
    leases: BTreeMap<FilePath, Instant>,
    /// Unnamed when the last sweep looked.
    doomed: BTreeSet<FilePath>,
    swept: Option<(Position, Instant)>,
    /// Being deleted or fetched, off the lock.
    pub busy: BTreeSet<FilePath>,
}

impl Files {
    pub fn holding(whole: BTreeSet<FilePath>) -> Files {
        Files { whole, ..Files::default() }
    }

    pub fn lacking(&self, mut files: Vec<FilePath>) -> Vec<FilePath> {
        files.retain(|file| !self.whole.contains(file));
        files
    }

    /// An entry is about to name these. Gives those that are not here.
    pub fn name(&mut self, files: Vec<FilePath>) -> Vec<FilePath> {
        let lacking = self.lacking(files.clone());
        for file in &files {
            self.doomed.remove(file);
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
    pub fn reprieve(&mut self) {
        (self.doomed, self.swept) = (BTreeSet::new(), None);
    }

    fn is_held(&self, file: &str) -> bool {
        self.pins.contains_key(file) || self.leases.contains_key(file) || self.busy.contains(file)
    }
}

/// Keeps files from being deleted until it is dropped.
pub struct Pinned {
    registry: Arc<Mutex<Files>>,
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
        let in_use: BTreeSet<_> = self.state.lock().machine.files_in_use().into_iter().collect();
        let unwanted: Vec<FilePath> = {
            let files = self.files.lock();
            files
                .whole
                .iter()
                .filter(|file| !in_use.contains(*file) && !files.is_held(file))
                .cloned()
                .collect()
        };
        let size = |file: &FilePath| self.node.host.disk.open(file).and_then(|file| file.size()).ok();
        unwanted.iter().filter_map(size).collect()
    }

    pub(crate) async fn sweep(&self) {
        if !self.is_due_for_sweep() {
            return;
        }
        let directory = directory_of(self.slice.id);
        // Listed first: a file that is created after this is not considered at all.
        let Ok(names) = self.node.host.disk.list(&directory) else { return };
        let condemned = self.condemn(names.iter().map(|name| format!("{directory}/{name}")));
        if condemned.is_empty() {
            return;
        }
        probe!("unnamed files are deleted");
        let (disk, files) = (self.node.host.disk.clone(), self.files.clone());
        let delete = move || {
            for file in condemned {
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
        let released = state.tenure.as_ref().map_or(state.durable.index, |tenure| tenure.released());
        let is_due = |(position, when): (Position, Instant)| match files.doomed.is_empty() {
            true => position != state.last || when.elapsed() > IDLE_SWEEP,
            false => released >= position.index,
        };
        (state.role != Role::Stale || state.following.is_some()) && files.swept.is_none_or(is_due)
    }

    /// Gives the files that were doomed and are still unwanted, and dooms those that are newly so.
    fn condemn(&self, listed: impl Iterator<Item = FilePath>) -> Vec<FilePath> {
        let state = self.state.lock();
        let in_use: BTreeSet<_> = state.machine.files_in_use().into_iter().collect();
        let files = &mut *self.files.lock();
        let now = Instant::now();
        files.leases.retain(|_, expiry| *expiry > now);
        let unwanted = listed.filter(|file| !in_use.contains(file) && !files.is_held(file));
        let (condemned, doomed): (Vec<_>, Vec<_>) = unwanted.partition(|file| files.doomed.contains(file));
        (files.doomed, files.swept) = (doomed.into_iter().collect(), Some((state.last, now)));
        for file in &condemned {
            files.whole.remove(file);
            files.busy.insert(file.clone());
        }
        condemned
    }
}
