//! Moves a slice's files from one copy to the other: ahead of the entry that names them, and
//! during catch-up.
//!
//! The copy that wants a file always fetches it. *Shipping* a file only asks the other copy to do
//! that early. A standby takes no entry before it has the entry's files, so a change of roles
//! between shipping and appending costs a delay and nothing more. A file is checked as it arrives,
//! so that damage to one copy does not spread to the other.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::sleep;
use understudy_host::{Disk, NetworkError, is_exhaustion, probe};
use understudy_placement::{Epoch, Member, Roles, SliceId, WorkerId};

use crate::bad_sectors::read_around;
use crate::copy::SliceCopy;
use crate::copy::file_set::FileSet;
use crate::copy::primary_state::{Redundancy, Stage};
use crate::durable::Durably;
use crate::error::{DiskFull, FileError};
use crate::machine::{FilePath, Machine, directory_of};
use crate::messages::{BadSectors, Chunk, PullFailure, Request};
use crate::node::Node;

pub(crate) const CHUNK_BYTES: u64 = 1 << 20;
pub(super) const MAX_CONCURRENT_CHUNKS: usize = 3;
/// A large file is synced as it grows, so that no commit waits for the device behind all of it.
pub(super) const SYNC_EVERY_BYTES: u64 = 8 * CHUNK_BYTES;
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(20);
/// A standby that is well and yet cannot fetch a file this many times in a row fails the shipment.
const SHIPPING_ATTEMPTS: u32 = 50;

/// Only one task at a time writes or deletes a file of a given name.
pub(crate) struct FileLock<'f>(&'f Mutex<FileSet>, &'f str);

impl Drop for FileLock<'_> {
    fn drop(&mut self) {
        self.0.lock().busy.remove(self.1);
    }
}

/// Checks that this copy and the standby or the third worker have room for a large file, and should
/// be awaited before writing one. Both disks are measured now, since a bulk write can fill one
/// between two heartbeats.
pub async fn room_for<M: Machine>(copy: &SliceCopy<M>, bytes: u64) -> Result<(), DiskFull> {
    if !copy.node.admits_large_write(bytes) {
        return Err(DiskFull(copy.node.me.worker));
    }
    loop {
        let roles = copy.state.lock().roles;
        let Some(Member { worker, .. }) = roles.standby.or(roles.third_worker) else {
            return Ok(());
        };
        match ask_during(copy, roles.epoch, worker, Request::HasRoom(bytes)).await {
            Some(Ok(false)) => {
                if roles.standby.is_none() {
                    copy.node.note_short_of_room(worker);
                }
                return Err(DiskFull(worker));
            }
            Some(_) => return Ok(()),
            None => {}
        }
    }
}

/// Asks a worker that has a role in `epoch`. Returns `None` if the epoch ends first, since it may
/// have ended because that worker's disk holds up its answers.
pub(crate) async fn ask_during<M: Machine, Reply: DeserializeOwned>(
    copy: &SliceCopy<M>,
    epoch: Epoch,
    worker: WorkerId,
    request: Request,
) -> Option<Result<Reply, NetworkError>> {
    let mut published = copy.published.subscribe();
    tokio::select! {
        biased;
        reply = copy.node.ask(worker, copy.slice.id, request) => Some(reply),
        () = async { _ = published.wait_for(|published| published.epoch > epoch).await } => None,
    }
}

/// Makes pinned, fully written files durable here and on the standby or the third worker, so
/// that an entry may name them.
pub async fn ship<M: Machine>(copy: &SliceCopy<M>, files: &[FilePath]) -> Result<(), FileError> {
    if files.is_empty() {
        return Ok(());
    }
    assert!(
        files.iter().all(|file| owns(copy, file)),
        "{files:?} are not all in the slice's directory"
    );
    copy.files.lock().complete.extend(files.iter().cloned());
    let (here, there, ()) = futures::join!(
        sync_files(copy, files),
        offer(copy, files),
        offer_to_third_worker(copy, files)
    );
    if here.and(there)? {
        return Ok(());
    }
    // A third worker stores what it is given, and the entry may drop the files that these replace.
    for file in files {
        if !is_intact(copy, file).await? {
            probe!("a new file is found damaged");
            let source = io::Error::new(io::ErrorKind::InvalidData, "it is damaged");
            return Err(FileError::Disk { path: file.clone(), source });
        }
    }
    Ok(())
}

pub(crate) fn owns<M: Machine>(copy: &SliceCopy<M>, file: &str) -> bool {
    let inside = |(directory, name): (&str, &str)| {
        directory == directory_of(copy.slice.id) && !name.contains('/') && !name.starts_with('.')
    };
    file.split_once('/').is_some_and(inside)
}

fn peer_error<M: Machine>(copy: &SliceCopy<M>, path: &str, reason: impl ToString) -> FileError {
    source_error(copy.peer, path, reason)
}

pub(crate) async fn sync_files<M: Machine>(
    copy: &SliceCopy<M>,
    files: &[FilePath],
) -> Result<(), FileError> {
    let (host, directory) = (&copy.node.host, directory_of(copy.slice.id));
    let sync = async |path: &FilePath| {
        let file = host.disk.open(path).map_err(|error| disk_error(&copy.node, path, error))?;
        host.durably(file.sync()).await.map_err(|error| disk_error(&copy.node, path, error))
    };
    let named = async {
        let synced = host.durably(host.disk.sync_directory(&directory)).await;
        synced.map_err(|error| disk_error(&copy.node, &directory, error))
    };
    futures::try_join!(try_join_all(files.iter().map(sync)), named).map(drop)
}

/// The other copy, if it follows this one's live log, and whether it is the standby. One that is
/// still taking its backlog has yet to show that its disk works, and must hold up no write.
fn follower_of<M: Machine>(copy: &SliceCopy<M>) -> Option<(Member, bool)> {
    let state = copy.state.lock();
    let follower = state.primary.as_ref()?.follower.as_ref()?;
    let is_in_backlog = matches!(follower.joining, Some((_, Stage::Backlog)));
    (!is_in_backlog).then_some((follower.member, follower.joining.is_none()))
}

/// Has the follower fetch the files. A copy that is catching up is waited for too, which keeps its
/// backlog from growing. Returns true if a follower has them, and so has checked them.
async fn offer<M: Machine>(copy: &SliceCopy<M>, files: &[FilePath]) -> Result<bool, FileError> {
    let mut failures = 0;
    while let Some((follower, is_standby)) = follower_of(copy) {
        let gone = async {
            while follower_of(copy).is_some_and(|(member, _)| member == follower) {
                sleep(RETRY_DELAY).await;
            }
        };
        let request = Request::Pull(files.to_vec());
        let pulled = tokio::select! {
            biased;
            pulled = copy.node.ask(copy.peer, copy.slice.id, request) => pulled,
            () = gone => continue,
        };
        match pulled {
            Ok(Ok(())) => return Ok(true),
            _ if !is_standby => break,
            Ok(Err(PullFailure::DiskFull)) => return Err(DiskFull(copy.peer).into()),
            Ok(Err(PullFailure::Other(reason))) if failures == SHIPPING_ATTEMPTS => {
                return Err(peer_error(copy, &files[0], reason));
            }
            Ok(Err(PullFailure::Other(_))) => failures += 1,
            Err(_) => {}
        }
        sleep(RETRY_DELAY).await;
    }
    Ok(false)
}

/// A failure needs no handling: the third worker takes no entry before it has fetched the
/// entry's files.
async fn offer_to_third_worker<M: Machine>(copy: &SliceCopy<M>, files: &[FilePath]) {
    let roles = {
        let state = copy.state.lock();
        let redundancy = state.primary.as_ref().map(|primary| primary.redundancy);
        matches!(redundancy, Some(Redundancy::ThirdCopy { .. })).then_some(state.roles)
    };
    let Some(roles @ Roles { third_worker: Some(third), .. }) = roles else { return };
    let request =
        Request::Store { survivor: copy.node.me, epoch: roles.epoch, files: files.to_vec() };
    ask_during::<M, ()>(copy, roles.epoch, third.worker, request).await;
}

/// Fetches files that an entry is about to name.
pub(crate) async fn pull<M: Machine>(
    copy: &SliceCopy<M>,
    files: Vec<FilePath>,
) -> Result<(), PullFailure> {
    files.iter().for_each(|file| copy.files.lock().lease(file));
    let fetch = |file: FilePath| async move { obtain(copy, &file, false).await };
    let mut fetching = stream::iter(files).map(fetch).buffer_unordered(MAX_CONCURRENT_CHUNKS);
    while let Some(outcome) = fetching.next().await {
        outcome.map_err(|error| match error {
            FileError::DiskFull(_) => PullFailure::DiskFull,
            other => PullFailure::Other(other.to_string()),
        })?;
    }
    Ok(())
}

/// A failure needs no handling: the entry that wants the files is sent again and again.
pub(crate) fn fetch_soon<M: Machine>(copy: &Arc<SliceCopy<M>>, mut files: Vec<FilePath>) {
    files.retain(|file| !copy.files.lock().busy.contains(file));
    if !files.is_empty() {
        let (host, copy) = (&copy.node.host, copy.clone());
        host.spawn(async move { _ = pull(&copy, files).await });
    }
}

pub(crate) async fn lock_file<'f, M: Machine>(
    copy: &'f SliceCopy<M>,
    file: &'f str,
) -> FileLock<'f> {
    while !copy.files.lock().busy.insert(file.to_owned()) {
        sleep(RETRY_DELAY).await;
    }
    FileLock(&copy.files, file)
}

/// Fetches the file from the peer, unless it is complete here already. With `catching_up`, its
/// bytes are reported as progress.
pub(crate) async fn obtain<M: Machine>(
    copy: &SliceCopy<M>,
    file: &str,
    catching_up: bool,
) -> Result<(), FileError> {
    let _busy = lock_file(copy, file).await;
    if copy.files.lock().complete.contains(file) || adopt(copy, file, catching_up).await? {
        return Ok(());
    }
    let progress = |length| {
        if catching_up {
            copy.progress.lock().advance(length);
        }
    };
    download_checked(copy, copy.peer, file, progress).await
}

/// Fetches the file from a third worker's record, unless it is complete here already. `progress`
/// is told of each chunk's length. Returns false if the file is damaged there.
pub(crate) async fn obtain_from<M: Machine>(
    copy: &SliceCopy<M>,
    third: WorkerId,
    file: &str,
    progress: impl Fn(u64),
) -> Result<bool, FileError> {
    let _busy = lock_file(copy, file).await;
    if copy.is_complete(file) {
        Ok(true)
    } else {
        download_if_intact(copy, third, file, BadSectors::GiveZeros, progress).await
    }
}

/// Whether `holder` answers that it cannot read the file. A download may also have failed because
/// of the network or of this disk.
pub(crate) async fn is_unreadable_on<M: Machine>(
    copy: &SliceCopy<M>,
    holder: WorkerId,
    file: &str,
) -> bool {
    let request =
        Request::Read { file: file.to_owned(), offset: 0, bad_sectors: BadSectors::GiveZeros };
    let answer = copy.node.ask::<Result<Chunk, String>>(holder, copy.slice.id, request).await;
    matches!(answer, Ok(Err(_)))
}

/// Keeps a file that is on the disk although the recovered state did not name it, if its checksum
/// matches the peer's.
async fn adopt<M: Machine>(
    copy: &SliceCopy<M>,
    file: &str,
    catching_up: bool,
) -> Result<bool, FileError> {
    let (disk, path) = (copy.node.host.disk.clone(), file.to_owned());
    let Ok(bytes) = copy.node.host.compute(move || disk.open(&path)?.size()).await else {
        return Ok(false);
    };
    let theirs =
        copy.node.ask::<Option<u32>>(copy.peer, copy.slice.id, Request::Checksum(file.to_owned()));
    let (theirs, ours) = futures::join!(theirs, checksum(copy, file.to_owned()));
    if ours.is_none() || theirs.map_err(|error| peer_error(copy, file, error))? != ours {
        return Ok(false);
    }
    probe!("a file found on the disk is kept");
    keep(copy, file).await?;
    if catching_up {
        copy.progress.lock().advance(bytes);
    }
    Ok(true)
}

/// Makes a file that is on the disk durable, and counts it as complete.
pub(crate) async fn keep<M: Machine>(copy: &SliceCopy<M>, file: &str) -> Result<(), FileError> {
    sync_files(copy, &[file.to_owned()]).await?;
    copy.files.lock().complete.insert(file.to_owned());
    Ok(())
}

pub(crate) async fn download_checked<M: Machine>(
    copy: &SliceCopy<M>,
    source: WorkerId,
    file: &str,
    progress: impl Fn(u64),
) -> Result<(), FileError> {
    let is_intact = download_if_intact(copy, source, file, BadSectors::Fail, progress).await?;
    if is_intact { Ok(()) } else { Err(source_error(source, file, "its copy is damaged")) }
}

/// Returns false if the file arrives damaged, and then leaves any that has its name here alone.
pub(crate) async fn download_if_intact<M: Machine>(
    copy: &SliceCopy<M>,
    source: WorkerId,
    file: &str,
    bad_sectors: BadSectors,
    progress: impl Fn(u64),
) -> Result<bool, FileError> {
    if !owns(copy, file) {
        return Err(source_error(source, file, "it is not in the slice's directory"));
    }
    let partial = partial_path(file);
    let _pinned = copy.pin(vec![partial.clone()]);
    download(&copy.node, source, copy.slice.id, file, &partial, bad_sectors, progress).await?;
    if !is_intact_at(copy, file, &partial).await? {
        probe!("a file arrives damaged", file);
        _ = copy.node.host.disk.remove(&partial);
        return Ok(false);
    }
    publish(&copy.node, &partial, file).await?;
    copy.files.lock().complete.insert(file.to_owned());
    Ok(true)
}

/// Gives false if this copy's file must be replaced, as it must if the disk cannot read it. Fails
/// if the process lacks the descriptors or the memory to tell.
pub(crate) async fn is_intact<M: Machine>(
    copy: &SliceCopy<M>,
    file: &str,
) -> Result<bool, FileError> {
    match is_intact_at(copy, file, file).await {
        Err(FileError::Disk { source, .. }) if !is_exhaustion(&source) => Ok(false),
        outcome => outcome,
    }
}

/// Gives false only for wrong bytes, or none. So a download that is not intact shows damage at its
/// source, and one that this disk cannot read back does not.
pub(crate) async fn is_intact_at<M: Machine>(
    copy: &SliceCopy<M>,
    file: &str,
    path: &str,
) -> Result<bool, FileError> {
    let (context, file, path) = (copy.context.clone(), file.to_owned(), path.to_owned());
    let check = move || {
        M::is_intact(&context, &file, &path).map_err(|source| FileError::Disk { path, source })
    };
    copy.node.host.compute(check).await
}

/// Call it before a search for damage.
pub(crate) async fn forget_cached(node: &crate::node::Node, path: &str) {
    let (disk, path) = (node.host.disk.clone(), path.to_owned());
    node.host.compute(move || disk.forget_cached(&path)).await
}

pub(crate) async fn checksum<M: Machine>(copy: &SliceCopy<M>, file: FilePath) -> Option<u32> {
    let disk = copy.node.host.disk.clone();
    let sum = move || {
        let (mut hasher, mut offset) = (crc32fast::Hasher::new(), 0);
        loop {
            let chunk = chunk_of(&*disk, &file, offset, BadSectors::Fail).ok()?;
            hasher.update(&chunk.bytes);
            offset += CHUNK_BYTES;
            if offset >= chunk.file_bytes {
                return Some(hasher.finalize());
            }
        }
    };
    copy.node.host.compute(sum).await
}

pub(crate) async fn file_sizes<M: Machine>(copy: &SliceCopy<M>, files: Vec<FilePath>) -> Vec<u64> {
    sizes_by_name(copy, files).await.into_values().collect()
}

/// Returns the sizes of those of the files that are complete here.
pub(crate) async fn sizes_by_name<M: Machine>(
    copy: &SliceCopy<M>,
    mut files: Vec<FilePath>,
) -> BTreeMap<FilePath, u64> {
    files.retain(|file| copy.is_complete(file));
    let disk = copy.node.host.disk.clone();
    let sized = move |file: FilePath| {
        disk.open(&file).and_then(|it| it.size()).ok().map(|size| (file, size))
    };
    copy.node.host.compute(move || files.into_iter().filter_map(sized).collect()).await
}

/// Copies `file` from another worker to `target`, and syncs its contents. `progress` is told of
/// each chunk's length.
pub(crate) async fn download(
    node: &Node,
    source: WorkerId,
    slice: SliceId,
    file: &str,
    target: &str,
    bad_sectors: BadSectors,
    progress: impl Fn(u64),
) -> Result<(), FileError> {
    let host = &node.host;
    let failed = |error| disk_error(node, file, error);
    let progress = &progress;
    let read = |offset| async move {
        let request = Request::Read { file: file.to_owned(), offset, bad_sectors };
        let chunk = node.ask::<Result<Chunk, String>>(source, slice, request).await;
        let chunk = chunk.map_err(|error| source_error(source, file, error))?;
        let chunk = chunk.map_err(|reason| source_error(source, file, reason))?;
        progress(chunk.bytes.len() as u64);
        Ok::<_, FileError>((offset, chunk))
    };
    let first = read(0).await?;
    let offsets = (CHUNK_BYTES..first.1.file_bytes).step_by(CHUNK_BYTES as usize);
    let mut chunks = stream::iter([Ok(first)])
        .chain(stream::iter(offsets).map(read).buffered(MAX_CONCURRENT_CHUNKS));

    // The connection's thread has other requests to answer while the disk is slow.
    let (disk, target) = (host.disk.clone(), target.to_owned());
    let target = host.compute(move || disk.create(&target)).await.map_err(failed)?;
    while let Some(chunk) = chunks.next().await {
        let (offset, Chunk { file_bytes, bytes }) = chunk?;
        let (length, end) = (bytes.len() as u64, offset + bytes.len() as u64);
        if end == file_bytes || end % SYNC_EVERY_BYTES == 0 {
            host.durably(target.write_and_sync(offset, bytes)).await.map_err(failed)?;
        } else {
            let target = target.clone();
            host.compute(move || target.write_at(offset, &bytes)).await.map_err(failed)?;
        }
        node.keep_to_rebuild_rate(slice, length).await;
    }
    Ok(())
}

/// Writes and syncs a file in pieces, so that no commit waits for the device behind all of it.
pub(crate) async fn write_whole(node: &Node, path: &str, bytes: Bytes) -> Result<(), FileError> {
    let (host, failed) = (&node.host, |error| disk_error(node, path, error));
    let file = host.disk.create(path).map_err(failed)?;
    for offset in (0..bytes.len()).step_by(SYNC_EVERY_BYTES as usize) {
        let piece = bytes.slice(offset..bytes.len().min(offset + SYNC_EVERY_BYTES as usize));
        host.durably(file.write_and_sync(offset as u64, piece)).await.map_err(failed)?;
    }
    Ok(())
}

/// Durably gives a downloaded file its name.
pub(crate) async fn publish(node: &Node, partial: &str, path: &str) -> Result<(), FileError> {
    let (host, failed) = (&node.host, |error| disk_error(node, path, error));
    host.disk.rename(partial, path).map_err(failed)?;
    let directory = path.split_once('/').map_or("", |(directory, _)| directory);
    host.durably(host.disk.sync_directory(directory)).await.map_err(failed)
}

/// Without a `path`, the worker does not have the file that was asked for.
pub(crate) async fn read_chunk(
    node: &Node,
    path: Option<String>,
    offset: u64,
    bad_sectors: BadSectors,
) -> Result<Chunk, String> {
    let (disk, path) = (node.host.disk.clone(), path.ok_or("it has no such file")?);
    let read = move || chunk_of(&*disk, &path, offset, bad_sectors);
    node.host.compute(read).await.map_err(|error| error.to_string())
}

pub(crate) fn disk_error(node: &Node, path: &str, source: io::Error) -> FileError {
    match node.note_failed_write(&source) {
        true => DiskFull(node.me.worker).into(),
        false => FileError::Disk { path: path.to_owned(), source },
    }
}

/// Where a file is written until it is complete.
pub(crate) fn partial_path(path: &str) -> String {
    format!("{path}.partial")
}

pub(crate) fn source_error(source: WorkerId, path: &str, reason: impl ToString) -> FileError {
    FileError::Peer { path: path.to_owned(), peer: source, reason: reason.to_string() }
}

pub(crate) fn chunk_of(
    disk: &dyn Disk,
    path: &str,
    offset: u64,
    bad_sectors: BadSectors,
) -> io::Result<Chunk> {
    let file = disk.open(path)?;
    let file_bytes = file.size()?;
    let length = file_bytes.saturating_sub(offset).min(CHUNK_BYTES) as usize;
    let bytes = match bad_sectors {
        BadSectors::Fail => file.read_at(offset, length)?,
        BadSectors::GiveZeros => read_around(&*file, offset, length)?,
    };
    Ok(Chunk { file_bytes, bytes })
}

pub(crate) fn named_files<M: Machine>(copy: &SliceCopy<M>) -> Vec<FilePath> {
    let snapshot = copy.state.lock().machine.snapshot();
    M::files_of_snapshot(&snapshot)
}

pub(crate) fn is_named<M: Machine>(copy: &SliceCopy<M>, file: &str) -> bool {
    named_files(copy).iter().any(|named| named == file)
}

pub(crate) fn lacking_files<M: Machine>(copy: &SliceCopy<M>) -> Vec<FilePath> {
    let named = named_files(copy);
    copy.files.lock().lacking(named)
}

/// Whether this copy may have the file to give, even if its state does not name it. Whoever takes
/// a file checks it.
pub(crate) fn may_have<M: Machine>(copy: &SliceCopy<M>, file: &str) -> bool {
    owns(copy, file) && !is_absent(&*copy.node.host.disk, file)
}

/// A file that merely cannot be opened may come back.
pub(crate) fn is_absent(disk: &dyn Disk, path: &str) -> bool {
    disk.open(path).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}
