//! The steps that every kind of last-copy recovery shares: describing the copy's log, and asking
//! the council for the slice.

use tokio::time::sleep;
use understudy_council::{Change, Claim};
use understudy_host::{Bug, probe};
use understudy_placement::{Member, Position, Roles, WorkerId};

use crate::copy::SliceCopy;
use crate::failover::reconfiguration;
use crate::machine::{Machine, Role};
use crate::messages::{CopyReport, PeerLogReport};

/// The position that a copy must reach. The council tests a claim again when it gets it.
pub(crate) async fn recorded<M: Machine>(copy: &SliceCopy<M>) -> Result<Position, &'static str> {
    if copy.node.host.planted(Bug::TrustAnyDisk) {
        return Ok(Position::default());
    }
    copy.node.council.recorded(copy.slice.id).await.map_err(|_| "the council is unavailable")
}

/// Asks the council for the proposed roles, and adopts whichever roles it answers with.
pub(crate) async fn submit<M: Machine>(
    copy: &SliceCopy<M>,
    proposed: Roles,
    mut claim: Claim,
    suspect: Option<WorkerId>,
) -> Result<(), &'static str> {
    let (node, slice) = (&copy.node, copy.slice.id);
    claim.is_salvage |= node.host.planted(Bug::TrustAnyDisk);
    let change = Change { slice, from_epoch: proposed.epoch, roles: proposed, claim: Some(claim) };
    let suspicion = suspect.map(|suspect| node.health.borrow().suspicion(suspect));
    let verdicts = node.council.reconfigure(node.me, vec![change], suspicion).await;
    for verdict in verdicts.map_err(|_| "the council is unavailable")? {
        if verdict.refusal.is_none() && proposed.standby.is_none() {
            probe!("a restarted copy serves alone");
            tracing::info!(%slice, last = ?claim.last, "confirmed, and serving alone");
        }
        copy.adopt_roles(verdict.roles);
    }
    Ok(())
}

/// Describes this copy's log. Returns `None` if the epoch of `roles` is over, if the
/// copy is current in it, or if some of its log is not yet durable.
pub(crate) fn copy_report<M: Machine>(copy: &SliceCopy<M>, roles: &Roles) -> Option<CopyReport> {
    let (snapshot, last) = {
        let state = copy.state.lock();
        if state.roles.epoch != roles.epoch
            || state.role != Role::Stale
            || state.durable != state.last
        {
            return None;
        }
        (state.machine.snapshot(), state.last)
    };
    let has_all_files = copy.files.lock().lacking(M::files_of_snapshot(&snapshot)).is_empty();
    Some(CopyReport { member: copy.node.me, last, has_all_files })
}

/// Answers a peer that has restarted and wants to know how far this copy's log reaches.
pub(crate) fn report_log<M: Machine>(
    copy: &SliceCopy<M>,
    from: Member,
    roles: Roles,
) -> PeerLogReport {
    copy.node.heard_of(from);
    copy.adopt_roles(roles);
    match copy_report(copy, &roles) {
        Some(copy_report) => PeerLogReport::Restarted(copy_report),
        None => PeerLogReport::Roles(copy.state.lock().roles),
    }
}

/// Asks to be the only current copy, and returns once the council has answered. The peer is
/// known to have the log up to `on_peer`.
pub(crate) async fn serve_alone<M: Machine>(
    copy: &SliceCopy<M>,
    roles: Roles,
    claim: Claim,
    on_peer: Position,
    suspect: Option<WorkerId>,
) {
    let node = &copy.node;
    {
        let state = &mut *copy.state.lock();
        if state.roles.epoch != roles.epoch {
            return;
        }
        state.claimed_in = Some(roles.epoch);
        let known =
            Some(state.missed.base()).filter(|base| *base <= state.last).unwrap_or_default();
        state.missed.clear(known.max(on_peer).min(state.last), &node.missed_change_budget);
    }
    let health = node.health.borrow().clone();
    reconfiguration::watch_outside_candidates_if_needed(copy, &health);
    let third_worker = copy.candidates.keep_or_replace(roles.third_worker, &health);
    let proposed = Roles { acting: node.me, standby: None, third_worker, ..roles };
    // A request that fails may still take effect, so until one is answered the copy must stay
    // as it is.
    while submit(copy, proposed, claim, suspect).await.is_err() {
        sleep(node.settings.tick()).await;
    }
}
