//! Makes the logs of two restarted copies equal before either asks for the slice.
//!
//! A crash usually leaves one log a few entries ahead of the other. If that copy recovered alone,
//! the other would be stale until it had caught up, and losing the first just then would strand
//! rows that the second holds. So the copy that is ahead has the other fetch what it lacks, and the
//! council then makes both current at once.

use std::sync::Arc;

use tokio::time::timeout;
use understudy_host::probe;
use understudy_placement::{Member, Position, Roles};

use crate::copy::SliceCopy;
use crate::entry::Entry;
use crate::files::transfer;
use crate::last_copy::claim;
use crate::machine::{Machine, Role};
use crate::messages::{CopyReport, PeerLogReport, Request};
use crate::replication::receiving;

/// Returns what the peer holds afterwards, or `None` if it was too far behind to finish in time.
pub(crate) async fn ask_peer_to_equalize<M: Machine>(
    copy: &SliceCopy<M>,
    roles: Roles,
    upto: Position,
) -> Option<CopyReport> {
    let request = Request::Equalize { from: copy.node.me, roles, upto };
    match timeout(
        copy.node.settings.stall_timeout(),
        copy.node.ask(copy.peer, copy.slice.id, request),
    )
    .await
    {
        Ok(Ok(PeerLogReport::Restarted(copy_report))) => Some(copy_report),
        _ => None,
    }
}

pub(crate) async fn equalize_with<M: Machine>(
    copy: &Arc<SliceCopy<M>>,
    from: Member,
    roles: Roles,
    upto: Position,
) -> PeerLogReport {
    while take_next_entries(copy, from, roles, upto).await.is_some() {
        probe!("a restarted copy takes the last entries of its peer");
    }
    let record = copy.state.lock().last_record();
    copy.node.log.sync(record).await;
    claim::report_log(copy, from, roles)
}

/// Fetches and applies the next entries. Returns `None` if there is nothing more to take.
async fn take_next_entries<M: Machine>(
    copy: &SliceCopy<M>,
    from: Member,
    roles: Roles,
    upto: Position,
) -> Option<()> {
    let after = Some(copy.state.lock().last).filter(|last| last.index < upto.index)?;
    let request = Request::Replay { after, upto: upto.index };
    let entries: Vec<Entry> = copy.node.ask(copy.peer, copy.slice.id, request).await.ok()?;
    // Files first: this copy may yet be the last, and must never name one that it lacks.
    let files = Entry::files::<M>(&entries).ok()?;
    for file in &files {
        // It was shipped before the entry was written, and the peer's state may have dropped it
        // since.
        if !copy.is_complete(file) && matches!(transfer::is_intact(copy, file).await, Ok(true)) {
            transfer::sync_files(copy, std::slice::from_ref(file)).await.ok()?;
            copy.files.lock().complete.insert(file.clone());
        }
    }
    transfer::pull(copy, files).await.ok()?;
    let state = &mut *copy.state.lock();
    // A later incarnation of the peer may have been told where this log ends, and be relying on
    // that.
    let is_wanted = state.roles.epoch == roles.epoch
        && state.role == Role::Stale
        && copy.node.health.borrow().fault(from).is_none();
    is_wanted.then(|| receiving::follow(copy, state, entries, true).ok())??;
    (state.last != after).then_some(())
}
