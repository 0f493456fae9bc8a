//! Replays the missed-change record from a third worker into a copy that cannot reach the survivor.

use std::future::ready;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use understudy_formats::{Encoded, unseal};
use understudy_host::probe;
use understudy_placement::{Epoch, Position, Roles, WorkerId};

use crate::copy::SliceCopy;
use crate::entry::Entry;
use crate::error::FileError;
use crate::files::transfer;
use crate::machine::{FilePath, Machine, Role};
use crate::messages::Request;
use crate::node::health::Fault;
use crate::recovery::{checkpoint, truncation};
use crate::replication::receiving;
use crate::third_copy::{Span, StoredSnapshot};

const MAX_CONCURRENT_DOWNLOADS: usize = 4;

/// Takes what the third worker's record adds to this copy. One that was appointed lately may have
/// only part of it, so the workers that it may have replaced are tried too, until the copy has an
/// entry of the present epoch. `recorded` is the position that the council has recorded.
pub(crate) async fn follow_third_copies<M: Machine>(
    copy: &SliceCopy<M>,
    roles: &Roles,
    recorded: Position,
) {
    let present = roles.third_worker.map(|third| third.worker);
    let others = copy.candidates.all().filter(|worker| Some(*worker) != present);
    for third in present.into_iter().chain(others) {
        let is_short = copy.state.lock().last.epoch < roles.epoch || !adopt_named_files(copy).await;
        let is_wanted = is_short || Some(third) == present;
        if is_wanted && !copy.node.health.borrow().is_unreachable(third) {
            follow_third_copy(copy, third, roles, recorded).await;
        }
    }
    adopt_named_files(copy).await;
    let record = copy.state.lock().last_record();
    copy.node.log.sync(record).await;
}

async fn follow_third_copy<M: Machine>(
    copy: &SliceCopy<M>,
    third: WorkerId,
    roles: &Roles,
    recorded: Position,
) -> Option<()> {
    let (node, slice, epoch) = (&copy.node, copy.slice.id, roles.epoch);
    // No takeover can do without the present third worker, so it is waited for if it is only slow.
    let patience = if roles.third_worker.is_some_and(|present| present.worker == third) {
        node.watch(third);
        node.settings.stall_timeout()
    } else {
        node.settings.heartbeat_timeout
    };
    let asked = timeout(patience, node.ask(third, slice, Request::ThirdCopy)).await;
    let span: Option<Span> = asked.ok()?.ok()?;
    let span = span?;
    let own = copy.state.lock().last;
    node.takeovers.set_record_short(slice, span.last().max(own) < recorded);
    // The first step may be a long one.
    if span.last() > own && node.takeovers.note_record(slice, span.last()) {
        note_progress(copy);
    }
    // From here on its silence is noticed, and ends any wait for it.
    node.watch(third);
    let mut ends_whole = None;
    loop {
        let last = stop_following(copy, epoch)?;
        let divergence = span.divergence(last);
        if let Some(common) = divergence
            && truncation::truncate(copy, common).await.is_some()
        {
            note_progress(copy);
            continue;
        }
        if divergence.is_some() || last < span.after {
            // A copy that is behind the base lacks files that the record does not have.
            if !span.has_snapshot() || last < span.base || may_be_granted(copy, recorded) {
                return None;
            }
            ends_whole =
                install_snapshot(copy, third, epoch, &span, recorded).await?.then_some(true);
            continue;
        }
        if last >= span.last() {
            return fetch_stored(copy, third, transfer::lacking_files(copy)).await.map(drop);
        }
        let replay = Request::Replay { after: last, upto: span.last().index };
        let mut entries: Vec<Entry> = node.ask(third, slice, replay).await.ok()?;
        // Files come first, because a promotion that the survivor asked for may yet make this
        // copy current.
        fetch_stored(copy, third, Entry::files::<M>(&entries).ok()?).await?;
        let lacks_files =
            |entry: &Entry| Entry::files::<M>([entry]).map_or(true, |it| lacks(copy, it));
        let is_risky = |entry: &Entry| entry.position > recorded && lacks_files(entry);
        if ends_whole.is_none() && entries.iter().any(is_risky) {
            let encoded = async {
                let snapshot = {
                    let state = copy.state.lock();
                    (state.last == last).then(|| state.machine.snapshot())?
                };
                Some(node.host.compute(move || M::encode(snapshot)).await)
            };
            ends_whole = Some(has_files_at_end(copy, third, &span, encoded, last).await?);
        }
        if ends_whole == Some(false) {
            if entries.first().is_some_and(is_risky)
                && may_claim_as_it_is(copy, third, recorded).await?
            {
                return None;
            }
            let harmless = entries.iter().skip(1).take_while(|entry| !is_risky(entry)).count();
            entries.truncate(1 + harmless);
        }
        receiving::apply_backlog(copy, &entries, Some(epoch)).await;
        if copy.state.lock().last == last {
            return None;
        }
        note_progress(copy);
        probe!("an evicted copy follows the record on a third worker");
    }
}

/// Whether a copy that followed the record from this state to its end would have every file. It is
/// tried on a spare machine, since an entry cannot be undone, and since nothing else tells a file
/// that was lost from one that a later entry drops.
async fn has_files_at_end<M: Machine>(
    copy: &SliceCopy<M>,
    third: WorkerId,
    span: &Span,
    encoded: impl Future<Output = Option<Encoded>>,
    last: Position,
) -> Option<bool> {
    let files = match copy.node.takeovers.tried_files(copy.slice.id, span.last()) {
        Some(files) => files,
        None => try_on_spare(copy, third, span, encoded.await?, last).await?,
    };
    fetch_stored(copy, third, files.clone()).await?;
    Some(!lacks(copy, files))
}

/// Returns the files that the state names after as much of the record as can be read.
async fn try_on_spare<M: Machine>(
    copy: &SliceCopy<M>,
    third: WorkerId,
    span: &Span,
    encoded: Encoded,
    mut last: Position,
) -> Option<Vec<FilePath>> {
    let (node, context, slice) = (&copy.node, copy.context.clone(), copy.slice.id);
    let mut spare = node.host.compute(move || M::restore(&context, slice, encoded).ok()).await?;
    while last < span.last() {
        let replay = Request::Replay { after: last, upto: span.last().index };
        let entries: Vec<Entry> = node.ask(third, slice, replay).await.ok()?;
        let Some(newest) = entries.last() else { break };
        last = newest.position;
        let apply = move || {
            entries.iter().try_for_each(|entry| entry.apply_to(&mut spare)).ok()?;
            Some(spare)
        };
        spare = node.host.compute(apply).await?;
        if node.takeovers.note_trial(slice, last) {
            note_progress(copy);
        }
    }
    let files = node.host.compute(move || M::files_of_snapshot(&spare.snapshot())).await;
    node.takeovers.keep_trial(slice, last, files.clone());
    Some(files)
}

fn lacks<M: Machine>(copy: &SliceCopy<M>, files: Vec<FilePath>) -> bool {
    !copy.files.lock().lacking(files).is_empty()
}

/// Whether the copy has every commit, and every file but those that the third worker may yet be
/// able to read. It must not go on to a state that lacks another, in which it could claim nothing.
async fn may_claim_as_it_is<M: Machine>(
    copy: &SliceCopy<M>,
    third: WorkerId,
    recorded: Position,
) -> Option<bool> {
    if copy.state.lock().last < recorded {
        return Some(false);
    }
    let unreadable = fetch_stored(copy, third, transfer::lacking_files(copy)).await?;
    Some(transfer::lacking_files(copy).iter().all(|file| unreadable.contains(file)))
}

/// Whether an earlier claim of this copy's may yet make it current, so that its machine must not be
/// replaced.
fn may_be_granted<M: Machine>(copy: &SliceCopy<M>, recorded: Position) -> bool {
    let state = copy.state.lock();
    let is_named = state.roles.copies().any(|member| member.worker == copy.node.me.worker);
    state.last >= recorded && (is_named || state.claimed_in == Some(state.roles.epoch))
}

/// Replaces the machine by the snapshot with which the third worker's record begins. Returns
/// whether the record has been tried from there, and ends whole.
async fn install_snapshot<M: Machine>(
    copy: &SliceCopy<M>,
    third: WorkerId,
    epoch: Epoch,
    span: &Span,
    recorded: Position,
) -> Option<bool> {
    let (context, slice, position) = (copy.context.clone(), copy.slice.id, span.after);
    let sealed: Option<Bytes> = copy.node.ask(third, slice, Request::StoredSnapshot).await.ok()?;
    let restore = move || {
        let StoredSnapshot { position: at, encoded, .. } = unseal(&sealed?).ok()?;
        let encoded = Some(encoded).filter(|_| at == position)?;
        Some((M::restore(&context, slice, encoded.clone()).ok()?, encoded))
    };
    let (machine, encoded) = copy.node.host.compute(restore).await?;
    let files = M::files_of_snapshot(&machine.snapshot());
    fetch_stored(copy, third, files.clone()).await?;
    let is_risky = lacks(copy, files) && may_claim_as_it_is(copy, third, recorded).await?;
    let start = ready(Some(encoded.clone()));
    if is_risky && !has_files_at_end(copy, third, span, start, position).await? {
        return None;
    }
    stop_following(copy, epoch)?;
    checkpoint::install(copy, machine, encoded, position).await.ok()?;
    note_progress(copy);
    probe!("an evicted copy takes a snapshot from a third worker");
    Some(is_risky)
}

/// Keeps the slice's requests waiting, unless the third worker is lost. The copy could not count on
/// taking over then, however much it fetched.
fn note_progress<M: Machine>(copy: &SliceCopy<M>) {
    let third = copy.state.lock().roles.third_worker;
    let fault = third.and_then(|third| copy.node.health.borrow().fault(third));
    if !matches!(fault, Some(Fault::Dead | Fault::Silent)) {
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
            && matches!(transfer::is_intact(copy, &file).await, Ok(true))
            && transfer::sync_files(copy, std::slice::from_ref(&file)).await.is_ok()
        {
            copy.files.lock().complete.insert(file);
            note_progress(copy);
        }
    }
    transfer::lacking_files(copy).is_empty()
}

/// Fetches those of the files that this disk lacks and that the third worker has intact. Returns
/// those that it has and cannot read, which may come back.
async fn fetch_stored<M: Machine>(
    copy: &SliceCopy<M>,
    third: WorkerId,
    files: Vec<FilePath>,
) -> Option<Vec<FilePath>> {
    let lacking = copy.files.lock().lacking(files);
    if lacking.is_empty() {
        return Some(Vec::new());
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
        match transfer::obtain_from(copy, third, &file, progress).await {
            Ok(true) => {}
            Ok(false) => tracing::info!(slice = %copy.slice.id, "{file} is damaged on {third}"),
            Err(error) => {
                let goes_on = transfer::is_unreadable_on(copy, third, &file).await
                    && copy.node.takeovers.note_unreadable(copy.slice.id);
                if !goes_on {
                    return Err(error);
                }
                tracing::info!(slice = %copy.slice.id, %error, "going on without a file");
                return Ok(Some(file));
            }
        }
        Ok(None)
    };
    let fetched: Result<_, FileError> = stream::iter(stored)
        .map(fetch)
        .buffer_unordered(MAX_CONCURRENT_DOWNLOADS)
        .try_filter_map(|unreadable| ready(Ok(unreadable)))
        .try_collect()
        .await;
    fetched
        .inspect_err(|error| tracing::info!(slice = %copy.slice.id, %error, "cannot take over yet"))
        .ok()
}
