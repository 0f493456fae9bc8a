//! Last-copy recovery for a copy that was current when its worker stopped.
//!
//! The roles still name an earlier incarnation of this worker. If the peer has restarted too, the
//! copy with the longer log acts for both, so that the slice comes back with two copies. Otherwise
//! the copy claims the slice alone.
//!
//! The council records no compaction, so a log that has lost one passes its test. Such a state
//! names files that were deleted long ago, and must not replace a good one. So a copy that lacks a
//! file claims only once every worker that may have the file, or a longer log, has answered.

use std::sync::Arc;

use bytes::Bytes;
use tokio::time::timeout;
use understudy_council::Claim;
use understudy_host::{Bug, NetworkError, Service, probe};
use understudy_placement::{Epoch, Position, Roles, Slice};

use crate::copy::SliceCopy;
use crate::failover::reconfiguration;
use crate::files::{repair, sweep, transfer};
use crate::last_copy::{claim, equalize, replay};
use crate::machine::Machine;
use crate::messages::{CopyReport, PeerLogReport, Request};

/// After a cold start, the other workers are given this many heartbeat timeouts to come up. The
/// longer wait is for a peer that is seen to be starting, and for a new system, in which thousands
/// of workers may be starting and no client is waiting yet.
const STARTUP_TIMEOUTS: u32 = 2;
const LONG_STARTUP_TIMEOUTS: u32 = 10;

/// Of two restarted copies, exactly one acts for both.
fn acts_for_both(slice: &Slice, own: CopyReport, peer: CopyReport) -> bool {
    let rank = |it: CopyReport| (it.last, it.has_all_files, it.member.worker == slice.primary);
    rank(own) > rank(peer)
}

/// Makes one attempt. An error says why the copy did not ask for the slice, in the cases that an
/// operator might want to know of.
pub(crate) async fn recover_last_copy<M: Machine>(
    copy: &Arc<SliceCopy<M>>,
    roles: Roles,
) -> Result<(), &'static str> {
    let (node, slice) = (&copy.node, copy.slice.id);
    let is_new = roles.epoch == Epoch::default();
    let startup_wait = node.settings.heartbeat_timeout
        * if is_new { LONG_STARTUP_TIMEOUTS } else { STARTUP_TIMEOUTS };
    let is_starting_up = node.started.elapsed() < startup_wait;

    let peer_is_named = roles.copies().any(|member| member.worker == copy.peer);
    let mut peer = None;
    if peer_is_named {
        match node.ask(copy.peer, slice, Request::AskPeer { from: node.me, roles }).await {
            Ok(PeerLogReport::Restarted(copy_report)) => peer = Some(copy_report),
            Ok(PeerLogReport::Roles(roles)) => {
                copy.adopt_roles(roles);
                return Ok(());
            }
            Err(_) if is_starting_up || peer_is_about_to_start(copy).await => return Ok(()),
            Err(_) => {}
        }
    }
    let report = || claim::copy_report(copy, &roles);
    let gives_way = |own, peer| !acts_for_both(&copy.slice, own, peer);
    if peer.is_some_and(|peer| report().is_none_or(|own| gives_way(own, peer))) {
        return Ok(());
    }
    let recorded = if is_new { Position::default() } else { claim::recorded(copy).await? };
    if roles.standby.is_none() {
        // The third worker may have entries that this disk had not synced, and if the disk is an
        // old one, it is no worse off than the copy that it evicted.
        replay::follow_third_copies(copy, &roles, recorded).await;
    }
    let Some(own) = report() else { return Ok(()) };
    if own.last < recorded {
        probe!("an old disk is not believed");
        return Err("its disk is older than what has been committed");
    }
    if !own.has_all_files && !node.host.planted(Bug::ClaimWithoutFiles) {
        seek_lacking_files(copy, roles, recorded, peer).await?;
    }
    let Some(own) = report() else { return Ok(()) };
    // A peer that lacks recorded entries may be a long way behind, and is left to catch up later.
    if peer.is_some_and(|peer| (recorded..own.last).contains(&peer.last)) {
        peer = equalize::ask_peer_to_equalize(copy, roles, own.last).await.or(peer);
        if report() != Some(own) {
            return Ok(());
        }
    }
    let (acting, standby) = match peer {
        Some(peer) if gives_way(own, peer) => return Ok(()),
        Some(peer) if peer.last != own.last || !peer.has_all_files => (node.me, None),
        Some(peer) if peer.member.worker == copy.slice.primary => (peer.member, Some(node.me)),
        peer => (node.me, peer.map(|peer| peer.member)),
    };
    let health = node.health.borrow().clone();
    reconfiguration::watch_outside_candidates_if_needed(copy, &health);
    let third_worker =
        copy.candidates.keep_or_replace(roles.third_worker, &health).filter(|_| standby.is_none());
    let proposed = Roles { acting, standby, third_worker, ..roles };
    let suspect = (peer_is_named && peer.is_none()).then_some(copy.peer);
    if !own.has_all_files {
        sweep::spare_unnamed_files(copy).await.map_err(|_| "it cannot set files aside")?;
    }
    claim::submit(copy, proposed, Claim::lossless(own.last), suspect).await
}

/// Succeeds if the copy then has every file, or if nobody has a better copy. `named_peer` is the
/// report of a peer that the roles name, and that gives way to this copy.
async fn seek_lacking_files<M: Machine>(
    copy: &SliceCopy<M>,
    roles: Roles,
    recorded: Position,
    named_peer: Option<CopyReport>,
) -> Result<(), &'static str> {
    const WAITING: &str = "it lacks files, which a worker that does not answer may have";
    probe!("a restarted copy lacks files");
    let all_have_answered = repair::gather_lacking(copy).await;
    if roles.standby.is_none() {
        // A third worker that has only now answered may have the entries that drop the files.
        replay::follow_third_copies(copy, &roles, recorded).await;
    }
    if transfer::lacking_files(copy).is_empty() {
        return Ok(());
    }
    if !all_have_answered || (roles.standby.is_some() && named_peer.is_none()) {
        return Err(WAITING);
    }
    if named_peer.is_some() {
        return Ok(());
    }
    let request = Request::AskPeer { from: copy.node.me, roles };
    match copy.node.ask(copy.peer, copy.slice.id, request).await {
        Ok(PeerLogReport::Restarted(evicted))
            if evicted.has_all_files && evicted.last >= recorded =>
        {
            Err("it lacks files, and leaves the slice to the evicted copy, which lacks nothing")
        }
        Ok(PeerLogReport::Restarted(_)) => Ok(()),
        _ => Err(WAITING),
    }
}

/// A peer that is still reading its disk is worth waiting for, or the slice would begin with one
/// copy.
async fn peer_is_about_to_start<M: Machine>(copy: &SliceCopy<M>) -> bool {
    let (node, heartbeat_timeout) = (&copy.node, copy.node.settings.heartbeat_timeout);
    let ping = || node.host.network.call(copy.peer.into(), Service::Ping, Bytes::new());
    node.started.elapsed() < heartbeat_timeout * LONG_STARTUP_TIMEOUTS
        && matches!(
            timeout(heartbeat_timeout, ping()).await,
            Ok(Ok(_) | Err(NetworkError::Starting(_)))
        )
}
