//! The third worker's side of a slice that has one current copy: keeping the missed-change record
//! complete.
//!
//! The survivor sends it entries as it would send them to a standby. It refuses a message until the
//! record holds all of the message's entries and their files, so every committed entry is in the
//! record. Usually the entries continue the record, and their files were shipped ahead. Otherwise,
//! as when the worker is newly appointed, it *backfills*: it fetches what it lacks from the
//! survivor, while the survivor sends the message again.
//!
//! A record that does not fit the budget, or that the survivor can no longer supply, is abandoned.
//! That fails no write.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_host::{Bug, probe};
use understudy_placement::{Epoch, Member, Position, SliceId};

use crate::copy::local::LocalCopies;
use crate::entry::Entry;
use crate::error::FileError;
use crate::files::transfer::{self, RETRY_DELAY, partial_path};
use crate::log::Record;
use crate::machine::{FilePath, Machine, directory_of};
use crate::messages::{Missed, Refusal, Request, Retained};
use crate::node::Node;
use crate::third_copy::{Span, ThirdCopies, stored_path};

const MAX_CONCURRENT_DOWNLOADS: usize = 3;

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
    /// The record cannot be kept at all.
    Permanent(&'static str),
}

const OVER_BUDGET: Failure = Failure::Permanent("it does not fit the missed-change budget");
const DISK_FULL: Failure = Failure::Permanent("the disk is full");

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
    if copies.abandoned.get(&slice).is_some_and(|abandoned| *abandoned >= epoch) {
        return Err(Refusal::RecordAbandoned);
    }
    let covers_base = |span: &Span| (span.after.index..=span.last().index).contains(&base.index);
    if !copies.span(slice).is_some_and(covers_base) {
        reset_record(node, copies, slice, Some(base));
    }
    let record = copies.records.get_mut(&slice).expect("it has just been begun");
    record.epoch = record.epoch.max(epoch);

    let last = record.span.last();
    let new =
        &missed.entries[missed.entries.iter().take_while(|entry| !entry.follows(last)).count()..];
    if exceeds_budget(node, copies, new.iter().map(Entry::bytes).sum()) {
        give_up(node, copies, source, OVER_BUDGET);
        return Err(Refusal::RecordAbandoned);
    }
    let has_files =
        new.iter().flat_map(Entry::files::<M>).all(|file| copies.files.contains_key(&file));
    if has_files && (!new.is_empty() || reaches(copies, slice, missed.upto)) {
        copies.extend(slice, new);
        return Ok(node.log.append(&Record::ThirdCopyEntries { slice, entries: new.to_vec() }));
    }
    if copies.backfilling.insert(slice) {
        let node = node.clone();
        local.node.host.spawn(async move {
            let outcome = backfill::<M>(&node, source, &missed).await;
            let copies = &mut *node.third_copies.lock();
            copies.backfilling.remove(&slice);
            outcome.unwrap_or_else(|failure| give_up(&node, copies, source, failure));
        });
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
    if local.node.third_copies.lock().records.contains_key(&slice)
        && let Err(failure) = fetch_for_record(&local.node, source, files).await
    {
        give_up(&local.node, &mut local.node.third_copies.lock(), source, failure);
    }
}

/// Drops the records of slices that have two copies again, and deletes the files that no record
/// needs.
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

pub(crate) fn reset_record(
    node: &Node,
    copies: &mut ThirdCopies,
    slice: SliceId,
    after: Option<Position>,
) {
    copies.reset(slice, after);
    node.log.append(&Record::ThirdCopyReset { slice, after });
}

/// Records that are stored for others get what the worker's own leave of the budget.
fn exceeds_budget(node: &Node, copies: &ThirdCopies, more_bytes: u64) -> bool {
    node.missed_change_budget.used() + copies.bytes() + more_bytes > node.missed_change_budget.limit
}

fn give_up(node: &Node, copies: &mut ThirdCopies, source: Source, failure: Failure) {
    if let Failure::Permanent(reason) = failure
        && copies.records.get(&source.slice).is_some_and(|record| record.epoch == source.epoch)
    {
        abandon_record(node, copies, source.slice, reason);
    }
}

pub(crate) fn abandon_record(node: &Node, copies: &mut ThirdCopies, slice: SliceId, reason: &str) {
    let Some(record) = copies.records.get(&slice) else { return };
    probe!("a third worker abandons a missed-change record");
    tracing::warn!(%slice, "no longer storing the missed-change record: {reason}");
    copies.abandoned.insert(slice, record.epoch);
    reset_record(node, copies, slice, None);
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
    let mut has_restarted = false;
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
        let files: Vec<_> = entries.iter().flat_map(Entry::files::<M>).collect();
        // The answer also shows that no successor on some other disk gave an empty replay.
        if entries.is_empty() || !files.is_empty() {
            fetch_for_record(node, source, files).await?;
        }

        let copies = &mut *node.third_copies.lock();
        if copies.records.get(&slice).is_none_or(|record| record.epoch != epoch) {
            return Err(Failure::Transient);
        }
        if entries.is_empty() && copies.span(slice).is_some_and(|span| span.last() == last) {
            // What is stored is left from an earlier outage, and the log has gone another way
            // since.
            if std::mem::replace(&mut has_restarted, true) {
                return Err(Failure::Permanent("the survivor's log no longer holds it"));
            }
            reset_record(node, copies, slice, Some(missed.base));
        }
        copies.fetched_bytes += entries.iter().map(Entry::bytes).sum::<u64>();
        copies.extend(slice, &entries);
        node.log.append(&Record::ThirdCopyEntries { slice, entries });
        if exceeds_budget(node, copies, 0) {
            return Err(OVER_BUDGET);
        }
    }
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
    let _reserved = loop {
        {
            let copies = &mut *node.third_copies.lock();
            if copies.files.contains_key(file) {
                return Ok(());
            }
            if !copies.busy_files.contains_key(file) {
                if exceeds_budget(node, copies, bytes) {
                    return Err(OVER_BUDGET);
                }
                copies.busy_files.insert(file.to_owned(), bytes);
                break Reservation(node, file);
            }
        }
        sleep(RETRY_DELAY).await;
    };
    if !node.has_room_for(bytes) {
        return Err(DISK_FULL);
    }
    let (path, partial) = (stored_path(file), partial_path(&stored_path(file)));
    let stored = async {
        let progress = |length| node.third_copies.lock().fetched_bytes += length;
        transfer::download(node, source.survivor.worker, source.slice, file, &partial, progress)
            .await?;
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
            Err(if matches!(error, FileError::DiskFull(_)) {
                DISK_FULL
            } else {
                Failure::Transient
            })
        }
    }
}

async fn review_record(node: &Node, slice: SliceId) -> Option<()> {
    let roles = *node.council.map().roles(slice);
    let stored: Vec<_> = {
        let copies = &mut *node.third_copies.lock();
        let epoch = copies.records.get(&slice)?.epoch;
        if roles.epoch > epoch && roles.standby.is_some() {
            reset_record(node, copies, slice, None);
            return None;
        }
        copies
            .files
            .keys()
            .filter(|file| roles.epoch == epoch && is_of(slice, file))
            .cloned()
            .collect()
    };
    if stored.is_empty() {
        return None;
    }
    // A file that the survivor has deleted was compacted away, and a copy that replays the
    // whole record will not need it. So a long outage costs the size of what changed, and not
    // that of all its compactions.
    let source = Source { slice, survivor: roles.acting, epoch: roles.epoch };
    let retained =
        timeout(node.settings.heartbeat_timeout, ask_retained(node, source, stored.clone()))
            .await
            .ok()??;
    let is_needed =
        |file: &_| retained.files.contains_key(file) || retained.unreadable.contains(file);
    let dropped: Vec<_> = stored.into_iter().filter(|file| !is_needed(file)).collect();
    if !dropped.is_empty() {
        sleep(node.settings.tick()).await;
        let is_dropped = |copies: &ThirdCopies, _: &str| reaches(copies, slice, retained.as_of);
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
        files.retain(|file| unneeded(copies, file));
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
