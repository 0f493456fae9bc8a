//! Garbage collection of a slice's files, by mark and sweep.
//!
//! A file is deleted in two steps. One sweep finds that nothing names it, and marks it. A later
//! sweep deletes it, if the log as it stood at the first is by then durable here and received by
//! the other copy. After that, neither a restart nor a lagging peer can need the file. A stale copy
//! might have an old disk, so it deletes nothing until it is following the live log and has every
//! file that its new state names, or needs the room for those.

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use tokio::time::Instant;
use understudy_host::{Disk, probe};
use understudy_placement::Position;

use crate::copy::SliceCopy;
use crate::durable::Durably;
use crate::error::FileError;
use crate::files::transfer;
use crate::machine::{FilePath, Machine, Role, directory_of, slice_of_file};

/// A slice whose log stands still is swept this often, for the files that readers have let go.
const IDLE_SWEEP: Duration = Duration::from_secs(20);
/// A sweep lists every file, so sweeps are a second apart for each this many files.
const FILES_PER_SECOND_OF_REST: usize = 2000;

/// Where spared files go. Only an operator deletes them.
pub const SET_ASIDE: &str = "set-aside";

/// Called when a copy goes on without a file that its state names. The files that it does not name
/// may be the lost file's inputs or its successor, and so the only place where those rows are left.
///
/// An empty file is made in the place to which each will be moved, so that a restart spares it too.
pub(crate) async fn spare_unnamed_files<M: Machine>(copy: &SliceCopy<M>) -> Result<(), FileError> {
    let (host, directory) = (&copy.node.host, directory_of(copy.slice.id));
    let (disk, named) = (host.disk.clone(), transfer::named_files(copy));
    let reserve = move || {
        let listed = disk.list(&directory)?.iter().map(|it| format!("{directory}/{it}")).collect();
        let mut unnamed = without(listed, || named);
        unnamed.retain(|file| !file.ends_with(".partial") && is_unspared(&*disk, file));
        unnamed.iter().try_for_each(|file| disk.create(&set_aside_path(file)).map(drop))?;
        Ok(!unnamed.is_empty())
    };
    let failed = |error| transfer::disk_error(&copy.node, SET_ASIDE, error);
    if host.compute(reserve).await.map_err(failed)? {
        host.durably(host.disk.sync_directory(SET_ASIDE)).await.map_err(failed)?;
    }
    Ok(())
}

/// Moves the files that were spared, and that no sweep has reached, in a directory that is about to
/// be deleted.
pub fn finish_setting_aside(disk: &dyn Disk) -> io::Result<()> {
    for name in disk.list(SET_ASIDE)? {
        let (file, path) = (name.replacen('.', "/", 1), format!("{SET_ASIDE}/{name}"));
        if slice_of_file(&file).is_none() || disk.open(&path)?.size()? > 0 {
            continue;
        }
        match transfer::is_absent(disk, &file) {
            true => disk.remove(&path)?,
            false => delete_or_set_aside(disk, &file)?,
        }
    }
    Ok(())
}

pub(crate) fn set_aside_path(file: &str) -> String {
    format!("{SET_ASIDE}/{}", file.replacen('/', ".", 1))
}

fn is_unspared(disk: &dyn Disk, file: &str) -> bool {
    disk.open(&set_aside_path(file)).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

fn delete_or_set_aside(disk: &dyn Disk, file: &str) -> io::Result<()> {
    let path = set_aside_path(file);
    // One that has been set aside before is not overwritten.
    if is_unspared(disk, file) || disk.open(&path)?.size()? > 0 {
        return disk.remove(file);
    }
    disk.rename(file, &path)?;
    tracing::warn!("{file} may hold rows of a file that was lost, and is kept as {path}");
    Ok(())
}

/// The sizes of the files that nothing wants any more, and that sweeps have yet to delete.
pub fn unswept_files<M: Machine>(copy: &SliceCopy<M>) -> Vec<u64> {
    let snapshot = copy.state.lock().machine.snapshot();
    let complete = copy.files.lock().complete.iter().cloned().collect();
    let unnamed = without(complete, || M::files_of_snapshot(&snapshot));
    let mut unwanted = without(unnamed, || copy.state.lock().machine.files_in_use());
    unwanted.retain(|file| !copy.files.lock().is_held(file));
    let size = |file: &FilePath| copy.node.host.disk.open(file).and_then(|file| file.size()).ok();
    unwanted.iter().filter_map(size).collect()
}

pub(crate) async fn sweep<M: Machine>(copy: &SliceCopy<M>) {
    if !is_due_for_sweep(copy) {
        return;
    }
    let (disk, directory) = (copy.node.host.disk.clone(), directory_of(copy.slice.id));
    let snapshot = copy.state.lock().machine.snapshot();
    // The directory is listed first, so a file that is created later is not considered at all.
    // Files that the snapshot names are left out too, so that there is usually nothing to check
    // under the lock.
    let list = move || {
        let listed =
            disk.list(&directory).ok()?.iter().map(|name| format!("{directory}/{name}")).collect();
        Some(without(listed, || M::files_of_snapshot(&snapshot)))
    };
    let listed = copy.node.host.compute_over(copy.file_count(), list).await;
    // The copy's role may have changed meanwhile.
    let Some(unnamed) = listed.filter(|_| is_due_for_sweep(copy)) else { return };
    let deletable = mark_and_collect(copy, unnamed);
    if deletable.is_empty() {
        return;
    }
    probe!("unnamed files are deleted");
    let (disk, files) = (copy.node.host.disk.clone(), copy.files.clone());
    let delete = move || {
        for file in deletable {
            if let Err(error) = delete_or_set_aside(&*disk, &file) {
                tracing::warn!(%error, "cannot delete {file}");
            }
            files.lock().busy.remove(&file);
        }
    };
    copy.node.host.compute(delete).await;
}

fn is_due_for_sweep<M: Machine>(copy: &SliceCopy<M>) -> bool {
    let state = copy.state.lock();
    let files = copy.files.lock();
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
    let may_delete = state.following.is_some_and(|it| it.ready || it.needs_room);
    (state.role != Role::Stale || may_delete) && files.swept.is_none_or(is_due)
}

/// Returns the marked files that are still unwanted, and marks those that are newly unwanted.
fn mark_and_collect<M: Machine>(copy: &SliceCopy<M>, listed: Vec<FilePath>) -> Vec<FilePath> {
    let state = copy.state.lock();
    let unused = without(listed, || state.machine.files_in_use());
    let files = &mut *copy.files.lock();
    let now = Instant::now();
    files.leases.retain(|_, expiry| *expiry > now);
    let unwanted = unused.into_iter().filter(|file| !files.is_held(file));
    let (deletable, marked): (Vec<_>, Vec<_>) =
        unwanted.partition(|file| files.marked.contains(file));
    (files.marked, files.swept) = (marked.into_iter().collect(), Some((state.last, now)));
    for file in &deletable {
        files.complete.remove(file);
        let was_free = files.busy.insert(file.clone());
        assert!(was_free, "{file} is deleted while another task is using it");
    }
    deletable
}

fn without(mut files: Vec<FilePath>, others: impl FnOnce() -> Vec<FilePath>) -> Vec<FilePath> {
    if !files.is_empty() {
        let others: HashSet<_> = others().into_iter().collect();
        files.retain(|file| !others.contains(file));
    }
    files
}
