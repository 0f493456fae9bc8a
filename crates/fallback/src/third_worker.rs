//! The third worker's side of a slice that has one current copy: keeping the missed-change record
//! complete.
//!
//! The survivor sends it entries as it would send them to a standby. It refuses a message until the
//! record holds all of the message's entries and their files, so every committed entry is in the
//! record. Usually the entries continue the record, and their files were shipped ahead. Otherwise,
//! as when the worker is newly appointed, it *backfills*: it fetches what it lacks from the
//! survivor, while the survivor sends the message again.
//!
//! A record is never given up while its slice has one copy, however large it grows:
//!
//! - Once its entries outgrow their share of the budget, they are *folded*: a snapshot from the
//!   survivor replaces them. A backfill takes a snapshot too, if the survivor's log no longer has
//!   the entries.
//! - Its files are limited by the disk and not by the budget. They come to no more than the slice.
//! - If the disk has no room, the message is refused, and the survivor appoints another worker.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_host::{Bug, codec, probe};
use understudy_placement::{Epoch, Member, Position, SliceId};

use crate::copy::local::LocalCopies;
use crate::entry::Entry;
use crate::error::FileError;
use crate::files::transfer::{self, RETRY_DELAY, partial_path};
use crate::log::Record;
use crate::machine::{FilePath, Machine, directory_of};
use crate::messages::{BadSectors, Missed, RecordSnapshot, Refusal, Request, Retained};
use crate::node::Node;
use crate::third_copy::{
    Span, StoredRecord, ThirdCopies, is_snapshot_file, snapshot_file, stored_path,
};

const MAX_CONCURRENT_DOWNLOADS: usize = 3;
/// A record that has lasted for this many reviews is given a snapshot, however small it is. That
/// serves an evicted copy whose diverged tail is too long or too damaged to be truncated. Each
/// process does so afresh, since a summary may vouch for entries that its log has lost.
const REVIEWS_WITHOUT_SNAPSHOT: u32 = 5;

/// The primary, and the epoch, from which a record is being filled.
#[derive(Clone, Copy)]
struct Source {
    slice: SliceId,
    survivor: Member,
    epoch: Epoch,
}

/// Why a record could not be filled.
enum Failure {
    /// The survivor will ask again.
    Transient,
    NoRoom,
}

impl From<FileError> for Failure {
    fn from(error: FileError) -> Failure {
        if matches!(error, FileError::DiskFull(_)) { Failure::NoRoom } else { Failure::Transient }
    }
}

/// Releases a file's name, and the space reserved for it, even if its download is cancelled.
struct Reservation<'a>(&'a Node, &'a str);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.third_copies.lock().busy_files.remove(self.1);
    }
}

/// Adds the entries to the slice's record, if the record then holds all that the message reaches.
/// Returns the number of the log record, which the caller syncs.
pub(crate) fn store_missed_changes<M: Machine>(
    local: &LocalCopies<M>,
    missed: Missed,
) -> Result<u64, Refusal> {
    let (node, &Missed { slice, survivor, epoch, base, .. }) = (&local.node, &missed);
    // An evicted copy may ask whether this worker still hears the survivor.
    node.watch(survivor.worker);
    node.heard_of(survivor);
    let source = Source { slice, survivor, epoch };
    let copies = &mut *node.third_copies.lock();
    if missed.to != node.me.incarnation || !copies.is_open(slice, epoch) {
        probe!("a third worker refuses an old epoch");
        let planted = node.host.planted(Bug::AcceptOldEpoch);
        return if planted { Ok(0) } else { Err(Refusal::Unwilling) };
    }
    let covers_base = |span: &Span| (span.base.index..=span.last().index).contains(&base.index);
    if !copies.span(slice).is_some_and(covers_base) {
        reset_record(node, copies, slice, Some(base));
    }
    let record = copies.records.get_mut(&slice).expect("it has just been begun");
    record.epoch = record.epoch.max(epoch);

    let last = record.span.last();
    let new =
        &missed.entries[missed.entries.iter().take_while(|entry| !entry.follows(last)).count()..];
    let has_files =
        new.iter().flat_map(Entry::files::<M>).all(|file| copies.files.contains_key(&file));
    if has_files && (!new.is_empty() || reaches(copies, slice, missed.upto)) {
        copies.extend(slice, new);
        copies.without_room.remove(&slice);
        return Ok(node.log.append(&Record::ThirdCopyEntries { slice, entries: new.to_vec() }));
    }
    if copies.backfilling.insert(slice) {
        let node = node.clone();
        local.node.host.spawn(async move {
            let outcome = backfill::<M>(&node, source, &missed).await;
            let copies = &mut *node.third_copies.lock();
            copies.backfilling.remove(&slice);
            if let Err(Failure::NoRoom) = outcome {
                probe!("a third worker has no room for a record");
                copies.without_room.insert(slice);
            }
        });
    }
    if copies.without_room.remove(&slice) {
        return Err(Refusal::NoRoom);
    }
    Err(Refusal::Backfilling { fetched_bytes: copies.fetched_bytes })
}

/// Fetches files that an entry is about to name, so that the entry does not hold up those
/// behind it.
pub(crate) async fn store_files<M: Machine>(
    local: &LocalCopies<M>,
    slice: SliceId,
    survivor: Member,
    epoch: Epoch,
    files: Vec<FilePath>,
) {
    let source = Source { slice, survivor, epoch };
    if local.node.third_copies.lock().records.contains_key(&slice) {
        // A failure shows again when the entry arrives.
        _ = fetch_for_record(&local.node, source, files).await;
    }
}

/// The sealed position and snapshot with which the slice's record begins.
pub(crate) async fn read_snapshot(node: &Node, slice: SliceId) -> Option<Bytes> {
    let (file, disk) = (node.third_copies.lock().snapshot_of(slice)?, node.host.disk.clone());
    node.host.compute(move || disk.read(&stored_path(&file)).ok()?).await
}

/// Drops the records of slices that have two copies again, folds those that have grown, and deletes
/// the files that no record needs.
pub(crate) async fn clean_third_copies<M: Machine>(local: LocalCopies<M>) {
    let node = &local.node;
    loop {
        local.node.sleep_aligned(node.settings.heartbeat_timeout * 2).await;
        let slices: Vec<_> = node.third_copies.lock().records.keys().copied().collect();
        // A worker hears no news of a slice of which it holds no copy.
        if !slices.is_empty() && node.council.refresh_slices(slices.clone()).await.is_ok() {
            futures::future::join_all(slices.into_iter().map(|slice| review_record(node, slice)))
                .await;
        }
        let stored = node.third_copies.lock().files.keys().cloned().collect();
        let is_orphan = |copies: &ThirdCopies, file: &str| {
            !copies.records.keys().any(|slice| is_of(*slice, file))
        };
        delete_stored_files(node, stored, is_orphan).await;
    }
}

/// Checks a stored file, and replaces a damaged one from the survivor. Returns the bytes read.
pub(crate) async fn scrub_stored<M: Machine>(local: &LocalCopies<M>, file: FilePath) -> u64 {
    let node = &local.node;
    let (slice, is_snapshot, bytes) = {
        let copies = node.third_copies.lock();
        let slice = copies.records.keys().copied().find(|slice| is_of(*slice, &file));
        let Some((slice, &bytes)) = slice.zip(copies.files.get(&file)) else { return 0 };
        (slice, is_snapshot_file(&file), bytes)
    };
    let Some(copy) = local.copies().next() else { return 0 };
    let is_intact = async |path: &str| {
        if !is_snapshot {
            return transfer::is_intact_at(copy, &file, path).await;
        }
        let (disk, path) = (node.host.disk.clone(), path.to_owned());
        let unseal = move || codec::unseal::<(Position, Bytes)>(&disk.read(&path).ok()??).ok();
        node.host.compute(unseal).await.is_some()
    };
    if is_intact(&stored_path(&file)).await || !node.third_copies.lock().files.contains_key(&file) {
        return bytes;
    }
    probe!("a scrub finds a damaged third copy");
    let is_repaired = if is_snapshot {
        renew_record(node, slice).await
    } else {
        let survivor = node.council.map().roles(slice).acting.worker;
        let download = async |partial: &str| {
            transfer::download(node, survivor, slice, &file, partial, BadSectors::Fail, |_| ())
                .await?;
            let damaged = || transfer::source_error(survivor, &file, "its copy is damaged");
            is_intact(partial).await.then_some(()).ok_or_else(damaged)
        };
        store(node, &file, bytes, Existing::Replace, download).await.is_ok()
    };
    tracing::warn!(is_repaired, "the third copy of {file} is damaged");
    bytes
}

/// Replaces the record's snapshot and entries, some of which are damaged, by a new snapshot.
/// Returns false if the survivor cannot give one now.
pub(crate) async fn renew_record(node: &Node, slice: SliceId) -> bool {
    let roles = *node.council.map().roles(slice);
    let source = Source { slice, survivor: roles.acting, epoch: roles.epoch };
    let entry_bytes = {
        let copies = &mut *node.third_copies.lock();
        match copies.records.get(&slice) {
            Some(record) if record.epoch == roles.epoch && copies.folding.insert(slice) => {
                record.entry_bytes
            }
            _ => return false,
        }
    };
    let outcome = fold(node, source, entry_bytes).await;
    node.third_copies.lock().folding.remove(&slice);
    outcome.is_ok()
}

/// True if the record holds the entry at `upto`. Comparing positions is enough, because only the
/// sender wrote entries in that epoch.
fn reaches(copies: &ThirdCopies, slice: SliceId, upto: Position) -> bool {
    copies
        .span(slice)
        .is_some_and(|span| span.last().epoch >= upto.epoch && span.last().index >= upto.index)
}

fn is_of(slice: SliceId, file: &str) -> bool {
    file.split_once('/').is_some_and(|(directory, _)| directory == directory_of(slice))
}

fn reset_record(node: &Node, copies: &mut ThirdCopies, slice: SliceId, after: Option<Position>) {
    copies.reset(slice, after);
    node.log.append(&Record::ThirdCopyReset { slice, after });
}

/// Brings the record up to the end of the message.
async fn backfill<M: Machine>(
    node: &Arc<Node>,
    source: Source,
    missed: &Missed,
) -> Result<(), Failure> {
    let Source { slice, survivor, epoch } = source;
    let first_sent =
        missed.entries.first().map_or(missed.upto.index + 1, |entry| entry.position.index);
    loop {
        let last = {
            let copies = node.third_copies.lock();
            if reaches(&copies, slice, missed.upto) {
                return Ok(());
            }
            let record = copies.records.get(&slice).filter(|record| record.epoch == epoch);
            record.ok_or(Failure::Transient)?.span.last()
        };
        let entries: Vec<Entry> = if last.index + 1 >= first_sent {
            missed.entries.iter().skip_while(|entry| !entry.follows(last)).cloned().collect()
        } else if last.index < missed.replicated.index {
            probe!("a third worker backfills a missed-change record");
            let replay = Request::Replay { after: last, upto: missed.replicated.index };
            node.ask(survivor.worker, slice, replay).await.map_err(|_| Failure::Transient)?
        } else {
            // The survivor has yet to sync the missing entries, and will send them again.
            return Err(Failure::Transient);
        };
        if entries.is_empty() {
            // The survivor has trimmed its log, or it has gone another way since what is stored.
            restart_from_snapshot(node, source).await?;
            continue;
        }
        let files: Vec<_> = entries.iter().flat_map(Entry::files::<M>).collect();
        if !files.is_empty() {
            fetch_for_record(node, source, files).await?;
        }

        let copies = &mut *node.third_copies.lock();
        if copies.records.get(&slice).is_none_or(|record| record.epoch != epoch) {
            return Err(Failure::Transient);
        }
        copies.fetched_bytes += entries.iter().map(Entry::bytes).sum::<u64>();
        copies.extend(slice, &entries);
        node.log.append(&Record::ThirdCopyEntries { slice, entries });
    }
}

/// Replaces a record that cannot be continued. The old one stays until the new one is whole.
async fn restart_from_snapshot(node: &Node, source: Source) -> Result<(), Failure> {
    let RecordSnapshot { position, encoded, base, missed_files } =
        ask_snapshot(node, source).await?;
    node.third_copies.lock().fetched_bytes += encoded.len() as u64;
    fetch_for_record(node, source, missed_files).await?;
    let restarted = |_: &_| Some(StoredRecord::of_snapshot(base, position, source.epoch));
    store_snapshot(node, source, position, encoded, restarted).await?;
    probe!("a third worker begins a record with a snapshot");
    Ok(())
}

/// Replaces the record's entries by a snapshot. Their files are here already.
async fn fold(node: &Node, source: Source, entry_bytes: u64) -> Result<(), Failure> {
    let RecordSnapshot { position, encoded, .. } = ask_snapshot(node, source).await?;
    // The snapshot may have overtaken its last entries.
    let arrived = async {
        while !reaches(&node.third_copies.lock(), source.slice, position) {
            sleep(RETRY_DELAY).await;
        }
    };
    timeout(node.settings.stall_timeout(), arrived).await.map_err(|_| Failure::Transient)?;
    let folded = |record: &StoredRecord| match record.span.after == position {
        // The slice has stood still, so only the snapshot's file is written again.
        true => Some(record.clone()),
        false => record.folded(position, entry_bytes),
    };
    store_snapshot(node, source, position, encoded, folded).await?;
    probe!("a third worker folds a record into a snapshot");
    Ok(())
}

/// A snapshot is not taken for less than its own size in entries, or a large state would be written
/// again and again for the sake of a small budget.
fn is_due_for_folding(node: &Node, copies: &ThirdCopies, slice: SliceId) -> bool {
    let record = &copies.records[&slice];
    // The other half of the budget is for the entries of other slices that lie between these.
    let share = node.missed_change_budget.limit / 2 / copies.records.len() as u64;
    match copies.snapshot_of(slice).and_then(|file| copies.files.get(&file)) {
        _ if record.span.last() == record.span.after => false,
        Some(&bytes) if record.is_renewed => record.entry_bytes > share.max(bytes),
        _ => record.entry_bytes > share || record.reviews > REVIEWS_WITHOUT_SNAPSHOT,
    }
}

async fn ask_snapshot(node: &Node, source: Source) -> Result<RecordSnapshot, Failure> {
    let request = Request::Snapshot { epoch: source.epoch };
    let answer: Result<Option<_>, _> =
        node.ask(source.survivor.worker, source.slice, request).await;
    answer.ok().flatten().ok_or(Failure::Transient)
}

/// Makes the snapshot durable, and then replaces the record by what `revise` makes of it.
async fn store_snapshot(
    node: &Node,
    Source { slice, epoch, .. }: Source,
    position: Position,
    encoded: Bytes,
    revise: impl FnOnce(&StoredRecord) -> Option<StoredRecord>,
) -> Result<(), Failure> {
    let file = snapshot_file(slice, position);
    let sealed = node.host.compute(move || codec::seal(&(position, encoded))).await;
    let bytes = sealed.len() as u64;
    let write = async |partial: &str| transfer::write_whole(node, partial, sealed).await;
    store(node, &file, bytes, Existing::Replace, write).await?;
    let replaced = {
        let copies = &mut *node.third_copies.lock();
        // After a fence the evicted copy is reading the record, and must find it unchanged.
        let is_wanted = copies.is_open(slice, epoch) && copies.files.contains_key(&file);
        let record = copies.records.get(&slice).filter(|_| is_wanted).and_then(revise);
        let record = StoredRecord { is_renewed: true, ..record.ok_or(Failure::Transient)? };
        let replaced = copies.snapshot_of(slice);
        copies.records.insert(slice, record.clone());
        node.log.append(&Record::ThirdCopySnapshot { slice, record });
        replaced
    };
    let is_replaced = |copies: &ThirdCopies, file: &str| !is_snapshot_in_use(copies, slice, file);
    delete_stored_files(node, Vec::from_iter(replaced), is_replaced).await;
    Ok(())
}

fn is_snapshot_in_use(copies: &ThirdCopies, slice: SliceId, file: &str) -> bool {
    copies.snapshot_of(slice).as_deref() == Some(file)
}

/// Downloads those of the files that the survivor still has. Later entries have dropped the
/// others.
async fn fetch_for_record(
    node: &Node,
    source: Source,
    mut files: Vec<FilePath>,
) -> Result<(), Failure> {
    files.retain(|file| is_of(source.slice, file));
    let retained = ask_retained(node, source, files).await.ok_or(Failure::Transient)?;
    // Without such a file, the commit that names it would be on one disk.
    if retained.unreadable.iter().any(|file| !node.third_copies.lock().files.contains_key(file)) {
        return Err(Failure::Transient);
    }
    let fetch = |(file, bytes): (FilePath, u64)| async move {
        store_file(node, source, &file, bytes).await
    };
    stream::iter(retained.files)
        .map(fetch)
        .buffer_unordered(MAX_CONCURRENT_DOWNLOADS)
        .try_collect()
        .await
}

async fn ask_retained(node: &Node, source: Source, files: Vec<FilePath>) -> Option<Retained> {
    let request = Request::Retained { epoch: source.epoch, files };
    node.ask(source.survivor.worker, source.slice, request).await.ok()?
}

async fn store_file(node: &Node, source: Source, file: &str, bytes: u64) -> Result<(), Failure> {
    let download = async |partial: &str| {
        let progress = |length| node.third_copies.lock().fetched_bytes += length;
        let (survivor, slice) = (source.survivor.worker, source.slice);
        transfer::download(node, survivor, slice, file, partial, BadSectors::Fail, progress).await
    };
    store(node, file, bytes, Existing::Keep, download).await
}

/// What becomes of a file that is stored already.
#[derive(PartialEq)]
enum Existing {
    Keep,
    Replace,
}

/// Has `write` make the file under another name, and publishes it.
async fn store(
    node: &Node,
    file: &str,
    bytes: u64,
    existing: Existing,
    write: impl AsyncFnOnce(&str) -> Result<(), FileError>,
) -> Result<(), Failure> {
    let _reserved = loop {
        {
            let copies = &mut *node.third_copies.lock();
            if existing == Existing::Keep && copies.files.contains_key(file) {
                return Ok(());
            }
            if !copies.busy_files.contains_key(file) {
                copies.busy_files.insert(file.to_owned(), bytes);
                break Reservation(node, file);
            }
        }
        sleep(RETRY_DELAY).await;
    };
    // Large writes stop at twice the reserve. Those that are under way, and the files of small
    // ones, may use the second reserve but must not cost this worker its own copies.
    let needed = node.settings.disk_reserve.saturating_add(bytes);
    if node.host.disk.free_bytes().is_ok_and(|free| free < needed) {
        return Err(Failure::NoRoom);
    }
    let (path, partial) = (stored_path(file), partial_path(&stored_path(file)));
    let stored = async {
        write(&partial).await?;
        transfer::publish(node, &partial, &path).await
    };
    match stored.await {
        Ok(()) => {
            probe!("a third worker stores a file");
            node.third_copies.lock().files.insert(file.to_owned(), bytes);
            Ok(())
        }
        Err(error) => {
            _ = node.host.disk.remove(&partial);
            Err(error.into())
        }
    }
}

async fn review_record(node: &Arc<Node>, slice: SliceId) -> Option<()> {
    let roles = *node.council.map().roles(slice);
    let source = Source { slice, survivor: roles.acting, epoch: roles.epoch };
    let stored: Vec<_> = {
        let copies = &mut *node.third_copies.lock();
        let record = copies.records.get_mut(&slice)?;
        record.reviews = record.reviews.saturating_add(1);
        let (epoch, entry_bytes) = (record.epoch, record.entry_bytes);
        if roles.epoch > epoch && roles.standby.is_some() {
            reset_record(node, copies, slice, None);
            return None;
        }
        if roles.epoch == epoch
            && is_due_for_folding(node, copies, slice)
            && copies.folding.insert(slice)
        {
            let folder = node.clone();
            node.host.spawn(async move {
                _ = fold(&folder, source, entry_bytes).await;
                folder.third_copies.lock().folding.remove(&slice);
            });
        }
        copies
            .files
            .keys()
            .filter(|file| roles.epoch == epoch && is_of(slice, file))
            .filter(|file| !is_snapshot_in_use(copies, slice, file))
            .cloned()
            .collect()
    };
    if stored.is_empty() {
        return None;
    }
    // A file that the survivor has deleted was compacted away, and a copy that replays the
    // whole record will not need it. So a long outage costs the size of what changed, and not
    // that of all its compactions.
    let retained =
        timeout(node.settings.heartbeat_timeout, ask_retained(node, source, stored.clone()))
            .await
            .ok()??;
    let Retained { files, unreadable, missing, as_of } = retained;
    let is_needed =
        |file: &_| files.contains_key(file) || unreadable.contains(file) || missing.contains(file);
    let dropped: Vec<_> = stored.into_iter().filter(|file| !is_needed(file)).collect();
    if !dropped.is_empty() {
        sleep(node.settings.tick()).await;
        let is_dropped = |copies: &ThirdCopies, file: &str| {
            reaches(copies, slice, as_of) && !is_snapshot_in_use(copies, slice, file)
        };
        delete_stored_files(node, dropped, is_dropped).await;
    }
    Some(())
}

/// Deletes those of the files that are `unneeded`, once the log that makes them so is durable.
async fn delete_stored_files(
    node: &Node,
    mut files: Vec<FilePath>,
    unneeded: impl Fn(&ThirdCopies, &str) -> bool,
) {
    {
        let copies = &mut *node.third_copies.lock();
        files.retain(|file| unneeded(copies, file) && !copies.busy_files.contains_key(file));
        files.retain(|file| copies.files.remove(file).is_some());
        copies.busy_files.extend(files.iter().map(|file| (file.clone(), 0)));
    }
    if files.is_empty() {
        return;
    }
    probe!("a third worker deletes files");
    node.log.sync_all().await;
    for file in &files {
        let (_reserved, disk, path) =
            (Reservation(node, file), node.host.disk.clone(), stored_path(file));
        if let Err(error) = node.host.compute(move || disk.remove(&path)).await {
            tracing::warn!(%error, "cannot delete the third copy of {file}");
        }
    }
}
