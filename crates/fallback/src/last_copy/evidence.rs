//! The steps that every kind of last-copy recovery shares: giving and collecting log reports,
//! completing the log from the witness, and asking the council for the slice.

use tokio::time::{sleep, timeout};
use understudy_council::Change;
use understudy_host::probe;
use understudy_placement::{Epoch, Member, Position, Roles, Witness, WorkerId};

use crate::copy::SliceCopy;
use crate::entry::Entry;
use crate::failover::reconfiguration;
use crate::machine::{Machine, Role};
use crate::messages::{CopyReport, PeerLogReport, Request, WitnessLogReport};
use crate::replication::receiving;
use crate::witness::WitnessedLog;

/// The floor for a copy that is about to serve alone. Its last entries may be on no other disk, and
/// a floor that covered them would keep the other copy from taking over, although they were never
/// committed.
pub(crate) async fn lowest_floor<M: Machine>(
    copy: &SliceCopy<M>,
    committed: Position,
    last: Position,
) -> Position {
    // The council accepts no floor below what it was once told as a witness.
    let witnessed = copy.node.council.witnessed(copy.slice.id).await;
    witnessed.map_or(last, |witnessed| committed.max(witnessed).min(last))
}

/// Asks the council for the proposed roles, and adopts whichever roles it answers with.
pub(crate) async fn submit<M: Machine>(
    copy: &SliceCopy<M>,
    proposed: Roles,
    suspect: Option<WorkerId>,
) -> Result<(), &'static str> {
    let (node, slice) = (&copy.node, copy.slice.id);
    let change = Change { slice, from_epoch: proposed.epoch, roles: proposed };
    let suspicion = suspect.map(|suspect| node.health.borrow().suspicion(suspect));
    let verdicts = node.council.reconfigure(node.me, vec![change], suspicion).await;
    for verdict in verdicts.map_err(|_| "the council is unavailable")? {
        if verdict.refusal.is_none() && proposed.standby.is_none() {
            probe!("a restarted copy serves alone");
            tracing::info!(%slice, last = ?proposed.floor, "confirmed, and serving alone");
        }
        copy.adopt_roles(verdict.roles);
    }
    Ok(())
}

/// Gets the witness's log report. A worker fences the epoch when it gives one.
pub(crate) async fn ask_witness<M: Machine>(
    copy: &SliceCopy<M>,
    roles: &Roles,
) -> Option<WitnessLogReport> {
    let (node, slice) = (&copy.node, copy.slice.id);
    let mut log = WitnessedLog::default();
    match roles.witness {
        Witness::Worker(Member { worker, incarnation }) => {
            let request = Request::AskWitness { epoch: roles.epoch, appointed: incarnation };
            return timeout(node.settings.heartbeat_timeout, node.ask(worker, slice, request))
                .await
                .ok()?
                .ok();
        }
        // Nobody has ever acted in the first epoch.
        Witness::Council if roles.epoch == Epoch::default() => {}
        Witness::Council => log.replicated = node.council.witnessed(slice).await.ok()?,
    }
    Some(WitnessLogReport { log, vouched: true, has_restarted: false })
}

/// Takes the entries that reached the witness but not this disk. Nobody can tell whether they were
/// committed, so they must be kept.
pub(crate) async fn complete_from<M: Machine>(
    copy: &SliceCopy<M>,
    log: &WitnessedLog,
    epoch: Epoch,
) {
    // Their files were synced here before any entry named them, although this disk's log does not
    // name them yet.
    let mut files: Vec<_> = log.tail.iter().flat_map(Entry::files::<M>).collect();
    files.retain(|file| copy.node.host.disk.open(file).is_ok());
    copy.files.lock().complete.extend(files);
    let synced = {
        let state = &mut *copy.state.lock();
        if state.roles.epoch == epoch && state.last < log.last() && state.last >= log.replicated {
            probe!("a copy completes its log from the witness");
            _ = receiving::follow(copy, state, log.tail.iter().cloned(), true);
        }
        copy.node.log.sync(state.last_record())
    };
    synced.await;
}

/// Describes this copy for a log report. Returns `None` if the epoch of `roles` is over, if the
/// copy is current in it, or if some of its log is not yet durable.
pub(crate) fn copy_report<M: Machine>(copy: &SliceCopy<M>, roles: &Roles) -> Option<CopyReport> {
    let named = roles.copies().find(|member| member.worker == copy.node.me.worker);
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
    let vouched = named
        .is_some_and(|named| copy.node.witness_state.lock().vouches_as_copy(named.incarnation));
    Some(CopyReport { member: copy.node.me, last, has_all_files, vouched })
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
    floor: Position,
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
        let known = state.missed.base().filter(|base| *base <= state.last).unwrap_or_default();
        state.missed.clear(known.max(on_peer).min(state.last), &node.missed_change_budget);
    }
    let health = node.health.borrow().clone();
    reconfiguration::watch_outside_candidates_if_needed(copy, &health);
    // The present witness has the record already.
    let witness = copy.candidates.keep_or_replace(roles.witness, &health);
    let proposed = Roles { acting: node.me, standby: None, witness, floor, ..roles };
    // A request that fails may still take effect, so until one is answered the copy must stay
    // as it is.
    while submit(copy, proposed, suspect).await.is_err() {
        sleep(node.settings.tick()).await;
    }
}
