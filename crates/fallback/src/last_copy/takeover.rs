//! Last-copy recovery for an evicted copy, which takes its slice back when the *survivor*, the only
//! current copy, is lost.
//!
//! 1. For as long as it cannot rely on the survivor, the copy follows the missed-change record on a
//!    third worker instead. If it was the primary, it first truncates the tail that its successor
//!    overwrote.
//! 2. It asks the witness to fence the survivor's epoch. The witness agrees only if it has lost the
//!    survivor too. Otherwise two healthy workers that merely cannot hear each other would keep
//!    taking the slice from one another.
//! 3. Nothing more can be committed now. If the copy reaches the floor and the end of the witness's
//!    log, it has every committed entry, and it asks the council for the slice.
//!
//! The survivor may only have been paused or cut off. It is then a deposed primary like any other,
//! and the record is continued so that it can catch up.

use tokio::time::timeout;
use understudy_host::probe;
use understudy_placement::{Position, Roles, Witness};

use crate::copy::SliceCopy;
use crate::last_copy::{evidence, replay};
use crate::machine::Machine;
use crate::messages::{PeerLogReport, Request, WitnessLogReport};
use crate::node::health::Fault;

/// One attempt by a copy that the roles do not name. It does nothing while the survivor seems
/// well.
pub(crate) async fn take_over<M: Machine>(copy: &SliceCopy<M>, roles: Roles) -> Option<()> {
    let node = &copy.node;
    let fault = node.health.borrow().fault(roles.acting).filter(|fault| fault.stops_commits())?;
    // Without a third worker, the survivor grants locks without telling anybody, so it must be
    // known to have stopped.
    if node.is_leaving() || (copy.candidates.is_empty() && fault != Fault::Restarted) {
        return None;
    }
    replay::follow_third_copies(copy, &roles, None).await;
    let (witness, suspect) = match roles.witness {
        Witness::Worker(witness) => {
            let asked = node.ask(witness.worker, copy.slice.id, Request::Fence(roles));
            let report: Option<WitnessLogReport> =
                timeout(node.settings.heartbeat_timeout, asked).await.ok()?.ok()?;
            if report.is_none() {
                // The survivor lives, so following its record leads to no takeover.
                node.takeovers.forget(copy.slice.id);
            }
            // The witness may share this worker's bad network, so the council must see for itself.
            (report?, fault.needs_corroboration().then_some(copy.peer))
        }
        Witness::Council => (evidence::ask_witness(copy, &roles).await?, Some(copy.peer)),
    };
    let committed = roles.floor.max(witness.log.last());
    let on_survivor = roles.floor.max(witness.log.replicated);
    if witness.has_restarted && !survivor_has_lost(copy, roles, on_survivor).await {
        probe!("an evicted copy does not go by a restarted witness's word");
        return None;
    }
    replay::follow_third_copies(copy, &roles, Some(committed)).await;
    evidence::complete_from(copy, &witness.log, roles.epoch).await;
    let own = evidence::copy_report(copy, &roles)
        .filter(|own| witness.vouched && own.has_all_files && own.last >= committed)?;

    probe!("an evicted copy takes over");
    let floor = evidence::lowest_floor(copy, committed, own.last).await;
    assert!((committed..=own.last).contains(&floor), "the floor must cover every commit");
    evidence::serve_alone(copy, roles, floor, on_survivor, suspect).await;
    Some(())
}

/// Whether the survivor has come back without entries that it had synced. A witness that
/// restarted on an old disk would agree with this copy, which is old too. One bad disk must
/// never give a wrong answer, so such a witness is believed only once the bad disk is known to
/// be the survivor's.
async fn survivor_has_lost<M: Machine>(
    copy: &SliceCopy<M>,
    roles: Roles,
    synced: Position,
) -> bool {
    let asked =
        copy.node.ask(copy.peer, copy.slice.id, Request::AskPeer { from: copy.node.me, roles });
    matches!(asked.await, Ok(PeerLogReport::Restarted(survivor)) if survivor.last < synced)
}
