//! Replays the missed-change record from a third worker into a copy that cannot reach the survivor.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use understudy_host::probe;
use understudy_placement::{Epoch, Position, Roles, Witness, WorkerId};

use crate::copy::SliceCopy;
use crate::entry::Entry;
use crate::error::FileError;
use crate::files::transfer;
use crate::machine::{FilePath, Machine, Role};
use crate::messages::Request;
use crate::node::health::Fault;
use crate::recovery::truncation;
use crate::replication::receiving;
use crate::witness::third_copy::Span;

const MAX_CONCURRENT_DOWNLOADS: usize = 4;

/// Takes what the witness's record adds to this copy. A witness that was appointed lately may
/// have only part of it, so the workers that it may have replaced are tried too, for as long as
/// the copy falls short of `goal`.
pub(crate) async fn follow_third_copies<M: Machine>(
    copy: &SliceCopy<M>,
    roles: &Roles,
    goal: Option<Position>,
) {
    let witness = match roles.witness {
        Witness::Worker(witness) => Some(witness.worker),
        Witness::Council => None,
    };
    let others = copy.candidates.all().filter(|worker| Some(*worker) != witness);
    for third in witness.into_iter().chain(others) {
        let is_short =
            copy.state.lock().last < goal.unwrap_or(roles.floor) || !adopt_named_files(copy).await;
        let is_wanted = is_short || (goal.is_none() && Some(third) == witness);
        if is_wanted && !copy.node.health.borrow().is_unreachable(third) {
            follow_third_copy(copy, third, roles.epoch).await;
        }
    }
    adopt_named_files(copy).await;
    let record = copy.state.lock().last_record();
    copy.node.log.sync(record).await;
}

async fn follow_third_copy<M: Machine>(
    copy: &SliceCopy<M>,
    third: WorkerId,
    epoch: Epoch,
) -> Option<()> {
    let (node, slice) = (&copy.node, copy.slice.id);
    let asked =
        timeout(node.settings.heartbeat_timeout, node.ask(third, slice, Request::ThirdCopy)).await;
    let (span, witnessed): (Option<Span>, Position) = asked.ok()?.ok()?;
    let (roles, own) = {
        let state = copy.state.lock();
        (state.roles, state.last)
    };
    if matches!(roles.witness, Witness::Worker(witness) if witness.worker == third) {
        // A former third worker's record reaches the floor.
        let stored = span.as_ref().map(Span::last).unwrap_or_default().max(roles.floor);
        node.takeovers.set_record_abandoned(slice, witnessed > stored.max(own));
    }
    let span = span?;
    // From here on its silence is noticed, and ends any wait for it.
    node.watch(third);
    loop {
        let last = stop_following(copy, epoch)?;
        if let Some(common) = span.divergence(last) {
            truncation::truncate(copy, common).await?;
            note_progress(copy);
            continue;
        }
        if last < span.after {
            return None;
        }
        if last >= span.last() {
            return fetch_stored(copy, third, transfer::lacking_files(copy)).await;
        }
        let replay = Request::Replay { after: last, upto: span.last().index };
        let entries: Vec<Entry> = node.ask(third, slice, replay).await.ok()?;
        // Files come first, because a promotion that the survivor asked for may yet make this
        // copy current.
        fetch_stored(copy, third, entries.iter().flat_map(Entry::files::<M>).collect()).await?;
        receiving::apply_backlog(copy, &entries, Some(epoch)).await;
        if copy.state.lock().last == last {
            return None;
        }
        note_progress(copy);
        probe!("an evicted copy follows the record on a third worker");
    }
}

/// Keeps the slice's requests waiting, unless the witness is lost or has restarted. The copy could
/// not count on taking over then, however much it fetched.
fn note_progress<M: Machine>(copy: &SliceCopy<M>) {
    let Witness::Worker(witness) = copy.state.lock().roles.witness else { return };
    let fault = copy.node.health.borrow().fault(witness);
    if !matches!(fault, Some(Fault::Restarted | Fault::Dead | Fault::Silent)) {
        copy.node.takeovers.note_progress(copy.slice.id);
    }
}

/// Ends any catch-up from the survivor, and returns the end of the log. Returns `None` if the epoch
/// is over.
fn stop_following<M: Machine>(copy: &SliceCopy<M>, epoch: Epoch) -> Option<Position> {
    let state = &mut *copy.state.lock();
    (state.roles.epoch == epoch && state.role == Role::Stale).then(|| {
        state.following = None;
        state.last
    })
}

/// Takes the files that the state names and that are on the disk already. True if it then lacks
/// none.
async fn adopt_named_files<M: Machine>(copy: &SliceCopy<M>) -> bool {
    for file in transfer::lacking_files(copy) {
        if copy.node.host.disk.open(&file).is_ok()
            && transfer::is_intact(copy, &file).await
            && transfer::sync_files(copy, std::slice::from_ref(&file)).await.is_ok()
        {
            copy.files.lock().complete.insert(file);
            note_progress(copy);
        }
    }
    transfer::lacking_files(copy).is_empty()
}

/// Fetches those of the files that this disk lacks and that the third worker has.
async fn fetch_stored<M: Machine>(
    copy: &SliceCopy<M>,
    third: WorkerId,
    files: Vec<FilePath>,
) -> Option<()> {
    let lacking = copy.files.lock().lacking(files);
    if lacking.is_empty() {
        return Some(());
    }
    let stored: Vec<FilePath> =
        copy.node.ask(third, copy.slice.id, Request::Stored(lacking)).await.ok()?;
    let fetch = |file: FilePath| async move {
        let fetched_bytes = AtomicU64::new(0);
        let progress = |length| {
            let bytes = fetched_bytes.fetch_add(length, Relaxed) + length;
            if copy.node.takeovers.note_download(copy.slice.id, &file, bytes) {
                note_progress(copy);
            }
        };
        transfer::obtain_from(copy, third, &file, progress).await
    };
    let fetched: Result<(), FileError> = stream::iter(stored)
        .map(fetch)
        .buffer_unordered(MAX_CONCURRENT_DOWNLOADS)
        .try_collect()
        .await;
    fetched
        .inspect_err(|error| tracing::info!(slice = %copy.slice.id, %error, "cannot take over yet"))
        .ok()
}
