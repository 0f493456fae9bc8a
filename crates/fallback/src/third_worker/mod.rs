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
//!
//! A record that was found on the disk at the start, or in which damage has been seen, is *in
//! doubt*. It acknowledges nothing until its snapshot, its entries and its files have all been read
//! back, and whatever is missing or damaged has been fetched again.
//!
//! A record with entries that a salvage has given up is [set aside](keep_record) before it is
//! dropped or replaced.

mod given_up;

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_formats::{seal, unseal};
use understudy_host::{Bug, probe};
use understudy_placement::{Epoch, Member, Position, SliceId};

use self::given_up::keep_record;
use crate::copy::local::LocalCopies;
use crate::entry::Entry;
use crate::error::FileError;
use crate::files::transfer::{self, RETRY_DELAY, partial_path};
use crate::log::Record;
use crate::machine::{FilePath, Machine, slice_of_file};
use crate::messages::{BadSectors, Missed, RecordSnapshot, Refusal, Request, Retained};
use crate::node::Node;
use crate::stored_entries::entries_after;
use crate::third_copy::{
    Doubt, Span, StoredRecord, StoredSnapshot, ThirdCopies, is_snapshot_file, snapshot_file,
    stored_path,
};

const MAX_CONCURRENT_DOWNLOADS: usize = 3;
/// A record that has lasted for this many reviews is given a snapshot, however small it is. That
/// serves an evicted copy whose diverged tail is too long or too damaged to be truncated.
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
    // A record that begins later than `base` is kept. Both copies did have the log up to its own
    // base, though a survivor that has restarted or taken over may not know that.
    // One that may have to be set aside is left to the backfill.
    if copies.span(slice).is_none_or(|it| is_outdated(it, base) && !it.ends_before(base.epoch)) {
        reset_record(node, copies, slice, Some(base));
    }
    let record = copies.records.get_mut(&slice).expect("it has just been begun");
    record.epoch = record.epoch.max(epoch);

    let last = record.span.last();
    let new =
        &missed.entries[missed.entries.iter().take_while(|entry| !entry.follows(last)).count()..];
    let files = Entry::files::<M>(new).map_err(|_| Refusal::Unwilling)?;
    let is_whole =
        !copies.doubts.contains_key(&slice) && files.iter().all(|file| copies.has_good_file(file));
    if is_whole && (!new.is_empty() || reaches(copies, slice, missed.upto)) {
        copies.extend(slice, new);
        copies.without_room.remove(&slice);
        return Ok(node.log.append(&Record::ThirdCopyEntries { slice, entries: new.to_vec() }));
    }
    if copies.backfilling.insert(slice) {
        let local = local.clone();
        node.host.spawn(async move {
            let outcome = backfill(&local, source, &missed).await;
            let copies = &mut *local.node.third_copies.lock();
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
        _ = fetch_for_record(local, source, files).await;
    }
}

/// Those of the files that are stored. The disk is asked too, since a takeover that is promised a
/// deleted file would try to fetch it for ever.
pub(crate) async fn stored_among(node: &Node, mut files: Vec<FilePath>) -> Vec<FilePath> {
    files.retain(|file| node.third_copies.lock().files.contains_key(file));
    let disk = node.host.disk.clone();
    let look = move || {
        files.retain(|file| !transfer::is_absent(&*disk, &stored_path(file)));
        files
    };
    node.host.compute(look).await
}

/// The sealed position and snapshot with which the slice's record begins.
pub(crate) async fn read_snapshot(node: &Node, slice: SliceId) -> Option<Bytes> {
    let (file, disk) = (node.third_copies.lock().snapshot_of(slice)?, node.host.disk.clone());
    node.host.compute(move || disk.read(&stored_path(&file)).ok()?).await
}

/// Drops the records of slices that have two copies again, folds those that have grown, and deletes
/// the files that no slice needs.
pub(crate) async fn clean_third_copies<M: Machine>(local: LocalCopies<M>) {
    let (node, layout) = (&local.node, local.node.council.map().layout.clone());
    let slice_of =
        |file: &str| slice_of_file(file).filter(|it| (it.0 as usize) < layout.slices().len());
    loop {
        local.node.sleep_aligned(node.settings.heartbeat_timeout * 2).await;
        let (mut slices, stored): (BTreeSet<_>, Vec<_>) = {
            let copies = node.third_copies.lock();
            (copies.records.keys().copied().collect(), copies.files.keys().cloned().collect())
        };
        slices.extend(stored.iter().filter_map(|file| slice_of(file)));
        // A worker hears no news of a slice of which it holds no copy.
        let slices = Vec::from_iter(slices);
        if slices.is_empty() || node.council.refresh_slices(slices.clone()).await.is_err() {
            continue;
        }
        join_all(slices.into_iter().map(|slice| review_record(&local, slice))).await;
        // A file whose record was lost with the log may still be the only good copy.
        let map = node.council.map();
        let is_orphan = |copies: &ThirdCopies, file: &str| {
            slice_of(file).is_some_and(|slice| {
                !copies.records.contains_key(&slice) && map.roles(slice).standby.is_some()
            })
        };
        delete_stored_files(node, stored, is_orphan).await;
    }
}

/// Checks a stored file, and has a damaged one replaced from the survivor.
pub(crate) async fn scrub_stored<M: Machine>(local: &LocalCopies<M>, file: FilePath) {
    let node = &local.node;
    let slice = {
        let copies = node.third_copies.lock();
        let slice = copies.records.keys().copied().find(|slice| is_of(*slice, &file));
        let Some(slice) = slice.filter(|_| copies.files.contains_key(&file)) else { return };
        slice
    };
    // A file that cannot be read is put in doubt too, which costs only another look at it.
    let is_intact = match is_snapshot_file(&file) {
        true => files_of_stored_snapshot(node, &file).await.is_some(),
        false => is_stored_intact(local, &file).await,
    };
    if is_intact || !node.third_copies.lock().files.contains_key(&file) {
        return;
    }
    probe!("a scrub finds a damaged third copy");
    tracing::warn!("the third copy of {file} is damaged");
    node.third_copies.lock().doubted_files.insert(file);
    mend_record(local, slice).await;
}

async fn is_stored_intact<M: Machine>(local: &LocalCopies<M>, file: &str) -> bool {
    matches!(is_intact(local, file, &stored_path(file)).await, Ok(true))
}

async fn is_intact<M: Machine>(
    local: &LocalCopies<M>,
    file: &str,
    path: &str,
) -> Result<bool, FileError> {
    let Some(copy) = local.copies().next() else { return Ok(false) };
    transfer::is_intact_at(copy, file, path).await
}

/// Returns `None` if the snapshot cannot be read.
async fn files_of_stored_snapshot(node: &Node, file: &str) -> Option<Vec<FilePath>> {
    let (disk, path) = (node.host.disk.clone(), stored_path(file));
    let read = move || unseal::<StoredSnapshot>(&disk.read(&path).ok()??).ok();
    node.host.compute(read).await.map(|snapshot| snapshot.files)
}

/// Puts a record in which damage has been seen in doubt, and tries to make it whole. Returns false
/// if that must wait.
pub(crate) async fn mend_record<M: Machine>(local: &LocalCopies<M>, slice: SliceId) -> bool {
    local.node.third_copies.lock().doubt(slice);
    check_unasked(local, slice).await
}

/// Checks a record that the survivor is relying on, unless a backfill is doing so.
async fn check_unasked<M: Machine>(local: &LocalCopies<M>, slice: SliceId) -> bool {
    let node = &local.node;
    let roles = *node.council.map().roles(slice);
    {
        let copies = &mut *node.third_copies.lock();
        let is_in_use = copies.records.get(&slice).is_some_and(|it| it.epoch == roles.epoch);
        if !is_in_use || !copies.backfilling.insert(slice) {
            return false;
        }
    }
    let source = Source { slice, survivor: roles.acting, epoch: roles.epoch };
    let outcome = check_if_in_doubt(local, source).await;
    node.third_copies.lock().backfilling.remove(&slice);
    outcome.is_ok()
}

/// Reads the whole record back, and fetches what it has lost.
async fn check_if_in_doubt<M: Machine>(
    local: &LocalCopies<M>,
    source: Source,
) -> Result<(), Failure> {
    let (node, slice) = (&local.node, source.slice);
    match node.third_copies.lock().doubts.get_mut(&slice) {
        Some(doubt) => *doubt = Doubt::Checking,
        None => return Ok(()),
    }
    probe!("a third worker reads a record back");
    match files_of_record::<M>(node, slice).await {
        Some(files) => fetch_for_record(local, source, files).await?,
        None => {
            probe!("a third worker finds a hole in a record");
            tracing::warn!(%slice, "the third copy has a hole, so a new snapshot replaces it");
            restart_from_snapshot(local, source).await?;
        }
    }
    let doubts = &mut node.third_copies.lock().doubts;
    if doubts.get(&slice) == Some(&Doubt::Checking) {
        doubts.remove(&slice);
    }
    Ok(())
}

/// The files that the record's snapshot and entries name. Returns `None` unless all of those can be
/// read.
async fn files_of_record<M: Machine>(node: &Node, slice: SliceId) -> Option<Vec<FilePath>> {
    let (mut last, end, snapshot) = {
        let copies = node.third_copies.lock();
        let span = copies.span(slice)?;
        (span.after, span.last(), copies.snapshot_of(slice))
    };
    let mut files = match snapshot {
        Some(snapshot) => files_of_stored_snapshot(node, &snapshot).await?,
        None => Vec::new(),
    };
    node.log.sync_all().await;
    while last != end {
        let entries = entries_after(node, slice, last, end.index).await;
        last = entries.last()?.position;
        files.extend(Entry::files::<M>(&entries).ok()?);
        node.third_copies.lock().fetched_bytes += entries.iter().map(Entry::bytes).sum::<u64>();
    }
    Some(files)
}

/// True if the record holds the entry at `upto`. Comparing positions is enough, because only the
/// sender wrote entries in that epoch.
fn reaches(copies: &ThirdCopies, slice: SliceId, upto: Position) -> bool {
    copies
        .span(slice)
        .is_some_and(|span| span.last().epoch >= upto.epoch && span.last().index >= upto.index)
}

fn is_outdated(span: &Span, base: Position) -> bool {
    span.last().index < base.index
}

fn is_of(slice: SliceId, file: &str) -> bool {
    slice_of_file(file) == Some(slice)
}

fn reset_record(node: &Node, copies: &mut ThirdCopies, slice: SliceId, after: Option<Position>) {
    copies.reset(slice, after);
    node.log.append(&Record::ThirdCopyReset { slice, after });
}

/// Brings the record up to the end of the message.
async fn backfill<M: Machine>(
    local: &LocalCopies<M>,
    source: Source,
    missed: &Missed,
) -> Result<(), Failure> {
    let (node, Source { slice, survivor, epoch }) = (&local.node, source);
    let is_due = |copies: &ThirdCopies| {
        copies.is_open(slice, epoch)
            && copies.span(slice).is_some_and(|it| is_outdated(it, missed.base))
    };
    if is_due(&node.third_copies.lock()) {
        keep_record(node, slice, epoch).await?;
        let copies = &mut *node.third_copies.lock();
        if is_due(copies) {
            reset_record(node, copies, slice, Some(missed.base));
        }
    }
    check_if_in_doubt(local, source).await?;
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
            restart_from_snapshot(local, source).await?;
            continue;
        }
        let files = Entry::files::<M>(&entries).map_err(|_| Failure::Transient)?;
        if !files.is_empty() {
            fetch_for_record(local, source, files).await?;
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
async fn restart_from_snapshot<M: Machine>(
    local: &LocalCopies<M>,
    source: Source,
) -> Result<(), Failure> {
    let node = &local.node;
    keep_record(node, source.slice, source.epoch).await?;
    let snapshot = ask_snapshot(node, source).await?;
    let RecordSnapshot { position, base, .. } = snapshot;
    node.third_copies.lock().fetched_bytes += snapshot.encoded.bytes().len() as u64;
    fetch_for_record(local, source, snapshot.missed_files.clone()).await?;
    let restarted = |_: &_| Some(StoredRecord::of_snapshot(base, position, source.epoch));
    store_snapshot(node, source, snapshot, restarted).await?;
    probe!("a third worker begins a record with a snapshot");
    Ok(())
}

/// Replaces the record's entries by a snapshot. Their files are here already.
async fn fold(node: &Node, source: Source, entry_bytes: u64) -> Result<(), Failure> {
    let snapshot = ask_snapshot(node, source).await?;
    let position = snapshot.position;
    // The snapshot may have overtaken its last entries.
    let arrived = async {
        while !reaches(&node.third_copies.lock(), source.slice, position) {
            sleep(RETRY_DELAY).await;
        }
    };
    timeout(node.settings.stall_timeout(), arrived).await.map_err(|_| Failure::Transient)?;
    // A record in doubt may lack files, which its new snapshot would then not list.
    if node.third_copies.lock().doubts.contains_key(&source.slice) {
        return Err(Failure::Transient);
    }
    store_snapshot(node, source, snapshot, |record| record.folded(position, entry_bytes)).await?;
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
        Some(&bytes) => record.entry_bytes > share.max(bytes),
        None => record.entry_bytes > share || record.reviews > REVIEWS_WITHOUT_SNAPSHOT,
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
    RecordSnapshot { position, encoded, mut missed_files, .. }: RecordSnapshot,
    revise: impl FnOnce(&StoredRecord) -> Option<StoredRecord>,
) -> Result<(), Failure> {
    let file = snapshot_file(slice, position);
    // A survivor that has restarted lists files that the evicted copy has, too.
    missed_files.retain(|file| node.third_copies.lock().files.contains_key(file));
    let stored = StoredSnapshot { position, encoded, files: missed_files };
    let sealed = node.host.compute(move || seal(&stored)).await;
    let bytes = sealed.len() as u64;
    let write = async |partial: &str| transfer::write_whole(node, partial, sealed).await;
    store(node, &file, bytes, Existing::Replace, write).await?;
    let replaced = {
        let copies = &mut *node.third_copies.lock();
        // After a fence the evicted copy is reading the record, and must find it unchanged.
        let is_wanted = copies.is_open(slice, epoch) && copies.files.contains_key(&file);
        let record = copies.records.get(&slice).filter(|_| is_wanted).and_then(revise);
        let record = record.ok_or(Failure::Transient)?;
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
async fn fetch_for_record<M: Machine>(
    local: &LocalCopies<M>,
    source: Source,
    mut files: Vec<FilePath>,
) -> Result<(), Failure> {
    let node = &local.node;
    files.retain(|file| is_of(source.slice, file));
    for file in &files {
        if node.third_copies.lock().doubted_files.contains(file) {
            let is_intact = is_stored_intact(local, file).await;
            let copies = &mut *node.third_copies.lock();
            copies.fetched_bytes += copies.files.get(file).copied().unwrap_or(0);
            if is_intact {
                copies.doubted_files.remove(file);
            }
        }
    }
    let retained = ask_retained(node, source, files).await.ok_or(Failure::Transient)?;
    // Without such a file, the commit that names it would be on one disk.
    if retained.unreadable.iter().any(|file| !node.third_copies.lock().has_good_file(file)) {
        return Err(Failure::Transient);
    }
    let fetch = |(file, bytes): (FilePath, u64)| async move {
        store_file(local, source, &file, bytes).await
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

async fn store_file<M: Machine>(
    local: &LocalCopies<M>,
    source: Source,
    file: &str,
    bytes: u64,
) -> Result<(), Failure> {
    let (node, survivor, slice) = (&local.node, source.survivor.worker, source.slice);
    let mut is_intact_nowhere = false;
    let download = async |partial: &str| {
        let progress = |length| node.third_copies.lock().fetched_bytes += length;
        transfer::download(node, survivor, slice, file, partial, BadSectors::Fail, progress)
            .await?;
        let would_replace = node.third_copies.lock().files.contains_key(file);
        is_intact_nowhere = would_replace && !is_intact(local, file, partial).await?;
        match is_intact_nowhere {
            true => Err(transfer::source_error(survivor, file, "its copy is damaged")),
            false => Ok(()),
        }
    };
    let stored = store(node, file, bytes, Existing::Keep, download).await;
    // Holding up the slice's writes would not bring such a file back.
    if is_intact_nowhere { Ok(()) } else { stored }
}

/// What becomes of a file that is stored already, and not in doubt.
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
            if existing == Existing::Keep && copies.has_good_file(file) {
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
            let copies = &mut *node.third_copies.lock();
            copies.files.insert(file.to_owned(), bytes);
            copies.doubted_files.remove(file);
            Ok(())
        }
        Err(error) => {
            _ = node.host.disk.remove(&partial);
            Err(error.into())
        }
    }
}

async fn review_record<M: Machine>(local: &LocalCopies<M>, slice: SliceId) -> Option<()> {
    let node = &local.node;
    let roles = *node.council.map().roles(slice);
    let source = Source { slice, survivor: roles.acting, epoch: roles.epoch };
    if roles.standby.is_some() {
        keep_record(node, slice, roles.epoch).await.ok()?;
    }
    let stored: Vec<_> = {
        let copies = &mut *node.third_copies.lock();
        let record = copies.records.get_mut(&slice)?;
        record.reviews = record.reviews.saturating_add(1);
        let (epoch, entry_bytes) = (record.epoch, record.entry_bytes);
        if roles.epoch > epoch && roles.standby.is_some() {
            reset_record(node, copies, slice, None);
            return None;
        }
        if copies.doubts.contains_key(&slice) {
            // No message comes from a slice that is not written.
            let local = local.clone();
            node.host.spawn(async move { _ = check_unasked(&local, slice).await });
        } else if roles.epoch == epoch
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
        files.iter().for_each(|file| _ = copies.doubted_files.remove(file));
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
