//! The acting primary's side of catch-up: it admits a returning copy, and hands out what that copy
//! missed.

use std::collections::HashSet;

use understudy_host::probe;
use understudy_placement::{Epoch, Member, Position};

use crate::copy::SliceCopy;
use crate::copy::primary_state::{Phase, Stage};
use crate::entry::Entry;
use crate::files::transfer;
use crate::machine::{FilePath, Machine, Role};
use crate::messages::{Admission, Backlog, RecordSnapshot, Retained, Session};
use crate::missed_changes::MissedChanges;

/// Opens a catch-up session. It refuses while a promotion or a takeover may be on its way, because
/// an admitted copy may discard its state, and the new roles would then name a copy without files.
pub(crate) async fn admit<M: Machine>(
    copy: &SliceCopy<M>,
    joiner: Member,
    last: Option<Position>,
    claimed_in: Option<Epoch>,
) -> Option<Admission> {
    let (node, slice) = (&copy.node, copy.slice.id);
    node.heard_of(joiner);
    // The joiner may hold entries that are not yet durable here, and only durable ones can be
    // replayed.
    let record = copy.state.lock().last_record();
    node.log.sync(record).await;

    let session = Session(node.host.random());
    let (roles, joined_at, snapshot, record) = {
        let state = &mut *copy.state.lock();
        let primary =
            state.primary.as_mut().filter(|it| it.phase == Phase::Normal && it.is_established())?;
        let fault = copy.candidates.fault_of_peer(joiner, &node.health.borrow());
        if state.roles.standby.is_some() || fault.is_some() {
            return None;
        }
        if claimed_in >= Some(state.roles.epoch) {
            // Only the end of the epoch makes the joiner's request void.
            probe!("an epoch is ended to void a takeover");
            primary.phase = Phase::AwaitingEpoch;
            node.review_roles.notify_one();
            return None;
        }
        if let (Some(last), MissedChanges::Kept { after, bytes }) = (last, state.missed)
            && (after.index..=primary.replicated.index).contains(&last.index)
        {
            primary.admit(joiner, session, primary.replicated.index);
            let backlog = Backlog::MissedChanges { bytes };
            return Some(Admission {
                session,
                roles: state.roles,
                joined_at: primary.replicated,
                backlog,
            });
        }
        primary.admit(joiner, session, state.last.index);
        (state.roles, state.last, state.machine.snapshot(), state.last_record())
    };
    // The joiner makes a checkpoint of it, which must hold nothing that a power cut here could
    // take back.
    node.log.sync(record).await;
    let backlog = Backlog::Snapshot(node.host.compute(move || M::encode(snapshot)).await);
    tracing::info!(%slice, "{} catches up from a snapshot", joiner.worker);
    Some(Admission { session, roles, joined_at, backlog })
}

/// The files that may be named by entries up to `upto` that are not committed. Returns `None`
/// unless this copy is the acting primary.
pub(crate) fn uncommitted_files<M: Machine>(
    copy: &SliceCopy<M>,
    upto: u64,
) -> Option<Vec<FilePath>> {
    let state = copy.state.lock();
    let primary = state.primary.as_ref()?;
    if primary.committed.index < primary.noop.index {
        // The entries from before its time are not in memory.
        let mut files = M::files_of_snapshot(&state.machine.snapshot());
        files.retain(|file| state.file_ages.may_be_named_after(file, state.missed.base()));
        return Some(files);
    }
    let entries = primary.uncommitted().take_while(|entry| entry.position.index <= upto);
    Entry::files::<M>(entries).ok()
}

/// Records the returning copy's progress. Returns false if its session has been closed.
pub(crate) fn take_report<M: Machine>(copy: &SliceCopy<M>, session: Session, ready: bool) -> bool {
    let state = &mut *copy.state.lock();
    let follower = state.primary.as_mut().and_then(|primary| primary.follower.as_mut());
    let Some((_, stage)) =
        follower.and_then(|it| it.joining.as_mut()).filter(|(it, _)| *it == session)
    else {
        return false;
    };
    *stage = match *stage {
        Stage::Backlog | Stage::Live if ready => Stage::Ready(state.last.index),
        Stage::Backlog => Stage::Live,
        unchanged => unchanged,
    };
    copy.request_sync(state);
    copy.propagate(state);
    true
}

/// Tells a third worker which of the files this copy still has. Returns `None` unless this copy is
/// the acting primary in `epoch`.
pub(crate) async fn retained_files<M: Machine>(
    copy: &SliceCopy<M>,
    epoch: Epoch,
    files: Vec<FilePath>,
) -> Option<Retained> {
    let mut unreadable = files.clone();
    let files = transfer::sizes_by_name(copy, files).await;
    unreadable.retain(|file| !files.contains_key(file));
    if !unreadable.is_empty() {
        // A file that has not been swept may be needed although the state does not name it. Its
        // entry may be yet to come, or the one that drops it may never be committed.
        let named: HashSet<_> = transfer::named_files(copy).into_iter().collect();
        unreadable.retain(|file| named.contains(file) || copy.is_complete(file));
    }
    let is_there = |file: &FilePath| copy.is_complete(file) && transfer::may_have(copy, file);
    let (unreadable, missing) = unreadable.into_iter().partition(is_there);
    let state = copy.state.lock();
    (state.role == Role::Acting && state.roles.epoch == epoch).then_some(Retained {
        files,
        unreadable,
        missing,
        as_of: state.last,
    })
}

/// Gives a third worker a snapshot for its record. Returns `None` unless this copy is the acting
/// primary in `epoch`.
pub(crate) async fn record_snapshot<M: Machine>(
    copy: &SliceCopy<M>,
    epoch: Epoch,
) -> Option<RecordSnapshot> {
    let (snapshot, position, record) = {
        let state = &mut *copy.state.lock();
        state.primary.as_ref().filter(|_| state.roles.epoch == epoch)?;
        copy.request_sync(state);
        copy.propagate(state);
        (state.machine.snapshot(), state.last, state.last_record())
    };
    copy.node.log.sync(record).await;
    let mut missed_files = M::files_of_snapshot(&snapshot);
    let base = {
        let state = copy.state.lock();
        // A copy whose promotion may be on its way has every replicated entry. So it is never
        // behind this snapshot, and never installs it just as it becomes current.
        let primary = state.primary.as_ref().filter(|_| state.roles.epoch == epoch)?;
        if primary.replicated < position || state.roles.standby.is_some() {
            return None;
        }
        let base = state.missed.base();
        missed_files.retain(|file| state.file_ages.may_be_named_after(file, base));
        base
    };
    let encoded = copy.node.host.compute(move || M::encode(snapshot)).await;
    Some(RecordSnapshot { position, encoded, base, missed_files })
}
