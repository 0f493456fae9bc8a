//! Last-copy recovery for an evicted copy, which takes its slice back when the *survivor*, the only
//! current copy, is lost.
//!
//! 1. For as long as it cannot rely on the survivor, the copy follows the missed-change record on a
//!    third worker instead. If it was the primary, it first truncates the tail that its successor
//!    overwrote.
//! 2. It asks the third worker to *fence* the survivor's epoch, which means to refuse all further
//!    entries in it. The third worker agrees only if it has lost the survivor too. Otherwise two
//!    healthy workers that merely cannot hear each other would keep taking the slice from one
//!    another. If there is no third worker, it asks the survivor through the council, and leaves
//!    alone one that is stranded, for which the council has confirmed that none is to be had.
//! 3. The record is now complete. The copy follows it to its end, so that no open transaction loses
//!    a lock or a write, and claims the slice.
//!
//! The survivor may only have been paused or cut off. It is then a deposed primary like any other,
//! and the record is continued so that it can catch up.

use tokio::time::timeout;
use understudy_council::Claim;
use understudy_host::probe;
use understudy_placement::{Position, Roles};

use crate::copy::SliceCopy;
use crate::last_copy::{claim, replay};
use crate::machine::Machine;
use crate::messages::{CopyReport, Request};
use crate::node::health::Fault;

/// One attempt by a copy that the roles do not name. It does nothing while the survivor seems
/// well.
pub(crate) async fn take_over<M: Machine>(copy: &SliceCopy<M>, roles: Roles) -> Option<()> {
    let node = &copy.node;
    let fault = node.health.borrow().fault(roles.acting).filter(|fault| fault.stops_commits())?;
    // Without a third worker, the survivor's open transactions are known to nobody else, so it must
    // be known to have stopped.
    if node.is_leaving() || (copy.candidates.is_empty() && fault != Fault::Restarted) {
        return None;
    }
    let recorded = claim::recorded(copy).await.ok()?;
    node.takeovers.begin_attempt(copy.slice.id, roles.third_worker.map(|third| third.worker));
    let own = prepare_claim(copy, roles, fault, recorded).await;
    node.takeovers.end_attempt(copy.slice.id, &node.health.borrow());
    let claim = Claim::lossless(own?.last);
    if !node.may_become_current(&copy.slice) {
        return None;
    }

    probe!("an evicted copy takes over");
    // The third worker may share this worker's bad network, so the council must see for itself.
    let suspect =
        (fault.needs_corroboration() || roles.third_worker.is_none()).then_some(copy.peer);
    claim::serve_alone(copy, roles, claim, recorded, suspect).await;
    Some(())
}

/// Follows the record and fences the survivor. Describes this copy, if it may then claim the slice.
async fn prepare_claim<M: Machine>(
    copy: &SliceCopy<M>,
    roles: Roles,
    fault: Fault,
    recorded: Position,
) -> Option<CopyReport> {
    let node = &copy.node;
    replay::follow_third_copies(copy, &roles, recorded).await;
    if let Some(third) = roles.third_worker {
        let asked = node.ask::<Option<bool>>(third.worker, copy.slice.id, Request::Fence(roles));
        if !timeout(node.settings.stall_timeout(), asked).await.ok()?.ok()?? {
            // The survivor lives, so following its record leads to no takeover.
            node.takeovers.forget(copy.slice.id);
            return None;
        }
        replay::follow_third_copies(copy, &roles, recorded).await;
    } else if fault.needs_corroboration() && is_survivor_stranded(copy).await? {
        probe!("a survivor with no third worker is left alone");
        node.takeovers.forget(copy.slice.id);
        return None;
    }
    claim::copy_report(copy, &roles).filter(|it| it.has_all_files && it.last >= recorded)
}

/// Whether the survivor says that no third worker is to be had. This copy could commit nothing
/// either, so the two would take turns, and the open transactions would lose their writes. Returns
/// `None` if the council cannot be heard.
async fn is_survivor_stranded<M: Machine>(copy: &SliceCopy<M>) -> Option<bool> {
    let node = &copy.node;
    let asked = node.council.ping_through_members(copy.peer, node.settings.tick());
    let reply = timeout(node.settings.heartbeat_timeout, asked).await.ok()?;
    Some(reply.is_some_and(|reply| reply.stranded.contains(&copy.slice.id)))
}
