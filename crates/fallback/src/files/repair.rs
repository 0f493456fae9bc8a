//! Finds a good copy of a file that is damaged or missing, wherever there is one.
//!
//! A file's *holders* are the other copy, current or stale, and every worker that is or has been
//! the slice's third worker. While a slice has one current copy, only a third worker has a second
//! copy of its new files, and it drops them once there is a standby again. So a file is given up
//! only after the holders have been asked for it.

use std::io;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};
use understudy_host::{Bug, probe};
use understudy_placement::WorkerId;

use crate::bad_sectors;
use crate::copy::SliceCopy;
use crate::durable::Durably;
use crate::error::FileError;
use crate::files::{sweep, transfer};
use crate::machine::{FilePath, Machine, Role};
use crate::messages::{BadSectors, Chunk, Defect, Request};

/// For how long a file of which nothing can be read keeps its slice's other files on one disk.
const UNREADABLE_LIMIT: Duration = Duration::from_secs(30);

/// What came of asking the holders for a file.
enum Search {
    Found(WorkerId),
    /// Every holder has answered, and none has it intact.
    Nowhere,
    /// A holder that could not be asked, or whose file could not be fetched, may yet have it.
    Undecided,
}

/// Replaces a damaged or missing file with an intact one from any holder. It must then be opened
/// anew.
pub async fn repair<M: Machine>(copy: &SliceCopy<M>, file: &str) -> Result<(), FileError> {
    repair_with_progress(copy, file, |_| ()).await
}

/// Like [`repair`]. `progress` is told the length of each chunk that arrives.
pub async fn repair_with_progress<M: Machine>(
    copy: &SliceCopy<M>,
    file: &str,
    progress: impl Fn(u64),
) -> Result<(), FileError> {
    let _busy = transfer::lock_file(copy, file).await;
    let source = match transfer::download_checked(copy, copy.peer, file, &progress).await {
        Ok(()) => {
            probe!("a file is repaired from the other copy");
            copy.peer
        }
        Err(error @ FileError::Peer { .. }) => {
            match search(copy, third_workers(copy), file, &progress).await? {
                Search::Found(third) => third,
                Search::Nowhere | Search::Undecided => return Err(error),
            }
        }
        Err(error) => return Err(error),
    };
    tracing::warn!("repaired {file} from {source}");
    Ok(())
}

/// Reads the file, repairs it if need be, and gives whether the copy may be left without it.
pub(crate) async fn lacks<M: Machine>(copy: &SliceCopy<M>, file: &str) -> bool {
    let _pinned = copy.pin(vec![file.to_owned()]);
    transfer::owns(copy, file)
        && !matches!(transfer::is_intact(copy, file).await, Ok(true))
        && transfer::is_named(copy, file)
        && repair(copy, file).await.is_err()
        && transfer::is_named(copy, file)
}

/// Takes a part of a file from a [former directory](crate::former_directory), which cannot be
/// called. The file replaces this copy's only if all of it arrives intact.
pub(crate) async fn take_given<M: Machine>(
    copy: &SliceCopy<M>,
    file: &str,
    offset: u64,
    Chunk { file_bytes, bytes }: Chunk,
) -> bool {
    if !transfer::is_named(copy, file) {
        return false;
    }
    let (node, partial) = (&copy.node, transfer::partial_path(&format!("{file}.given")));
    let _busy = transfer::lock_file(copy, file).await;
    copy.files.lock().lease(&partial);
    let is_last = offset.saturating_add(bytes.len() as u64) >= file_bytes;
    let (disk, path) = (node.host.disk.clone(), partial.clone());
    let open = move || if offset == 0 { disk.create(&path) } else { disk.open(&path) };
    let Ok(target) = node.host.compute(open).await else { return false };
    let is_written = node.host.durably(target.write_and_sync(offset, bytes)).await.is_ok();
    if !is_written || !is_last {
        return is_written;
    }
    let is_repaired = matches!(transfer::is_intact_at(copy, file, &partial).await, Ok(true))
        && transfer::publish(node, &partial, file).await.is_ok();
    if is_repaired {
        copy.files.lock().complete.insert(file.to_owned());
        tracing::warn!("repaired {file} from a former directory");
    }
    is_repaired
}

/// Fetches the files that a stale copy's state names and its disk lacks. Returns false if a holder
/// that has not answered may have one of those that are still lacking.
pub(crate) async fn gather_lacking<M: Machine>(copy: &SliceCopy<M>) -> bool {
    let mut holders = [vec![copy.peer], third_workers(copy)].concat();
    let mut is_decided = true;
    for file in transfer::lacking_files(copy) {
        let _busy = transfer::lock_file(copy, &file).await;
        let found = search(copy, holders.clone(), &file, |_| ()).await;
        if matches!(found, Ok(Search::Undecided) | Err(_)) {
            is_decided = false;
            // A silent holder would cost a timeout for each file.
            holders.retain(|holder| !copy.node.health.borrow().is_unreachable(*holder));
        }
    }
    is_decided
}

/// Fetches a file for a copy that is catching up. If it is intact nowhere, the copy takes it as it
/// is, since all the slice's other files would otherwise have one copy for good.
pub(crate) async fn obtain_for_catch_up<M: Machine>(
    copy: &SliceCopy<M>,
    file: &str,
) -> Result<(), FileError> {
    let error = match transfer::obtain(copy, file, true).await {
        Err(error @ FileError::Peer { .. }) => error,
        outcome => return outcome,
    };
    let (node, slice) = (&copy.node, copy.slice.id);
    let asked = node.ask::<Option<Defect>>(copy.peer, slice, Request::Defect(file.to_owned()));
    let Ok(Some(defect)) = asked.await else { return Err(error) };
    let _busy = transfer::lock_file(copy, file).await;
    if copy.is_complete(file) || transfer::is_intact(copy, file).await? {
        return transfer::keep(copy, file).await;
    }
    match search(copy, third_workers(copy), file, |_| ()).await? {
        Search::Found(_) => return Ok(()),
        Search::Undecided => return Err(error),
        Search::Nowhere => {}
    }
    // An error that is not a bad sector may pass, and says nothing of the contents.
    if matches!(defect, Defect::Unreadable) {
        return Err(error);
    }
    let own_bytes = match node.host.disk.open(file).and_then(|own| own.size()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
        size => size.map_err(|source| FileError::Disk { path: file.to_owned(), source })?,
    };
    sweep::spare_unnamed_files(copy).await?;
    match defect {
        // What this copy has of it may be intact where the primary's is not.
        _ if own_bytes > 0 => {}
        Defect::Damaged => {
            // Its undamaged pieces can still be read.
            let partial = transfer::partial_path(file);
            let _pinned = copy.pin(vec![partial.clone()]);
            transfer::download(
                node,
                copy.peer,
                slice,
                file,
                &partial,
                BadSectors::GiveZeros,
                |_| (),
            )
            .await?;
            transfer::publish(node, &partial, file).await?;
        }
        Defect::Missing | Defect::Unreadable => {
            // An empty file is a damaged one: reads of it fail, and repair goes on trying.
            node.host.disk.create(file).map_err(|error| transfer::disk_error(node, file, error))?;
        }
    }
    probe!("a copy catches up without a file that is intact nowhere");
    tracing::warn!("{file} is intact on no worker, so its table cannot be read");
    transfer::keep(copy, file).await
}

/// What is wrong with the acting primary's file. It is `None` for an intact file, and for one that
/// the state no longer names.
pub(crate) async fn defect_of<M: Machine>(copy: &SliceCopy<M>, file: FilePath) -> Option<Defect> {
    let is_needed = || *copy.role.borrow() == Role::Acting && transfer::is_named(copy, &file);
    let verdict =
        if is_needed() { transfer::is_intact_at(copy, &file, &file).await } else { Ok(true) };
    match verdict {
        Ok(true) => {
            copy.files.lock().unreadable_since.remove(&file);
            return None;
        }
        Err(FileError::Disk { source, .. }) if !bad_sectors::is_bad_sector(&source) => {
            return Some(Defect::Unreadable);
        }
        Ok(false) | Err(_) => {}
    }
    let (disk, path) = (copy.node.host.disk.clone(), file.clone());
    let read = move || bad_sectors::is_partly_readable(&*disk.open(&path)?);
    let defect = match copy.node.host.compute(read).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Defect::Missing,
        Ok(true) => Defect::Damaged,
        Ok(false) if is_alone_unreadable(copy, &file).await => Defect::Damaged,
        Ok(false) | Err(_) => Defect::Unreadable,
    };
    is_needed().then_some(defect)
}

/// For a file of which the device has just read nothing: whether that has lasted, and the device
/// reads the log. The fault is then the file's, and not that of a disk which may come back.
async fn is_alone_unreadable<M: Machine>(copy: &SliceCopy<M>, file: &str) -> bool {
    let since =
        *copy.files.lock().unreadable_since.entry(file.to_owned()).or_insert_with(Instant::now);
    let (disk, logs) = (copy.node.host.disk.clone(), copy.node.log.files.all());
    let read = move || {
        let mut opened = logs.iter().filter_map(|log| disk.open(&log.name.path()).ok());
        opened.any(|log| log.read_at(0, 1).is_ok())
    };
    since.elapsed() > UNREADABLE_LIMIT && copy.node.host.compute(read).await
}

/// The present third worker, and then those that it may have replaced.
fn third_workers<M: Machine>(copy: &SliceCopy<M>) -> Vec<WorkerId> {
    if copy.node.host.planted(Bug::RepairFromPeerOnly) {
        return Vec::new();
    }
    let present = copy.state.lock().roles.third_worker.map(|third| third.worker);
    let others = copy.candidates.all().filter(|worker| Some(*worker) != present);
    present.into_iter().chain(others).collect()
}

/// Whether the worker is too unlikely a holder to wait for. One worker of every cluster may be
/// down, so some of the many that could stand in from outside usually are.
fn is_remote<M: Machine>(copy: &SliceCopy<M>, worker: WorkerId) -> bool {
    const LIKELY_OUTSIDE: usize = 2;
    let is_present = copy.state.lock().roles.third_worker.is_some_and(|it| it.worker == worker);
    !is_present
        && copy.candidates.outside_cluster.iter().skip(LIKELY_OUTSIDE).any(|it| *it == worker)
}

/// Takes the file from the first of `holders` that has it intact. The caller holds its lock.
async fn search<M: Machine>(
    copy: &SliceCopy<M>,
    holders: Vec<WorkerId>,
    file: &str,
    progress: impl Fn(u64),
) -> Result<Search, FileError> {
    let node = &copy.node;
    let mut outcome = Search::Nowhere;
    let ask = |holder: &WorkerId| {
        let request = Request::Stored(vec![file.to_owned()]);
        timeout(node.settings.heartbeat_timeout, node.ask(*holder, copy.slice.id, request))
    };
    let answers: Vec<Result<Result<Vec<FilePath>, _>, _>> = join_all(holders.iter().map(ask)).await;
    for (holder, answer) in holders.into_iter().zip(answers) {
        match answer {
            Ok(Ok(stored)) if stored.is_empty() => continue,
            Ok(Ok(_)) => {}
            _ if is_remote(copy, holder) => continue,
            _ => {
                outcome = Search::Undecided;
                continue;
            }
        }
        // From here on its silence is noticed, and ends any wait for it.
        node.watch(holder);
        match transfer::download_if_intact(copy, holder, file, BadSectors::Fail, &progress).await {
            Ok(true) => {
                probe!("a file is found on another holder");
                return Ok(Search::Found(holder));
            }
            Ok(false) => {}
            Err(FileError::Peer { .. }) => outcome = Search::Undecided,
            Err(error) => return Err(error),
        }
    }
    Ok(outcome)
}
