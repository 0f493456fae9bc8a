//! Last-copy recovery for a copy that was current when its worker stopped.
//!
//! The roles still name an earlier incarnation of this worker. The copy collects log reports from
//! its peer and its witness, and [`decide`] says what follows from them. If the peer has restarted
//! too, the copy with the longer log acts for both, so that the slice comes back with two copies.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tokio::time::timeout;
use understudy_host::{NetworkError, Service, probe};
use understudy_placement::{Epoch, Member, Position, Roles, Slice, Witness};

use crate::copy::SliceCopy;
use crate::failover::reconfiguration;
use crate::last_copy::{equalize, evidence, replay};
use crate::machine::Machine;
use crate::messages::{CopyReport, PeerLogReport, Request, WitnessLogReport};

/// After a cold start, the other workers are given this many heartbeat timeouts to come up. The
/// longer wait is for a peer that is seen to be starting, and for a new system, in which thousands
/// of workers may be starting and no client is waiting yet.
const STARTUP_TIMEOUTS: u32 = 2;
const LONG_STARTUP_TIMEOUTS: u32 = 10;

/// What a restarted copy concludes from the log reports.
#[derive(Debug, PartialEq, Eq)]
enum Conclusion {
    /// Nobody else can say whether the disk is current.
    Unconfirmed,
    /// This copy lacks entries that may have been committed.
    OldDisk,
    /// The peer is better placed, and will ask the council.
    PeerRecovers,
    /// This copy may become the only current one.
    Alone,
    /// The logs are equal, so both copies can be current at once.
    Together(Member),
}

fn decide(
    slice: &Slice,
    floor: Position,
    own: CopyReport,
    peer: Option<CopyReport>,
    witness: Option<&WitnessLogReport>,
) -> Conclusion {
    // Of two equal copies, the one that cannot vouch for its disk asks the council, because the
    // other can then vouch to it.
    let rank = |it: CopyReport| {
        (it.last, it.has_all_files, !it.vouched, it.member.worker == slice.primary)
    };
    if own.last < floor || witness.is_some_and(|witness| own.last < witness.log.last()) {
        return Conclusion::OldDisk;
    }
    if peer.is_some_and(|peer| rank(peer) > rank(own)) {
        return Conclusion::PeerRecovers;
    }
    if !peer.is_some_and(|peer| peer.vouched) && !witness.is_some_and(|witness| witness.vouched) {
        return Conclusion::Unconfirmed;
    }
    match peer {
        Some(peer) if peer.last == own.last && peer.has_all_files => {
            Conclusion::Together(peer.member)
        }
        _ => Conclusion::Alone,
    }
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
    let mut witness = evidence::ask_witness(copy, &roles).await;
    let health = node.health.borrow().clone();
    reconfiguration::watch_outside_candidates_if_needed(copy, &health);
    let appointed = copy.candidates.best(&health, None, false);
    let lacks_witness = appointed == Witness::Council && !copy.candidates.is_empty();
    if is_starting_up && (witness.is_none() || is_new && lacks_witness) {
        return Ok(());
    }
    if let Some(witness) = &witness {
        if roles.standby.is_none() && copy.state.lock().last < witness.log.replicated {
            // A last copy on an old disk is no worse off than the copy that it evicted.
            replay::follow_third_copies(copy, &roles, Some(witness.log.last())).await;
        }
        evidence::complete_from(copy, &witness.log, roles.epoch).await;
    }
    let Some(own) = evidence::copy_report(copy, &roles) else { return Ok(()) };
    let committed =
        witness.as_ref().filter(|it| it.vouched).map(|it| roles.floor.max(it.log.last()));
    if node.operator_vouches.load(Relaxed) {
        witness.get_or_insert_default().vouched = true;
    }
    let conclusion = |peer| decide(&copy.slice, roles.floor, own, peer, witness.as_ref());
    if conclusion(peer) == Conclusion::Alone
        && peer.is_some_and(|peer| peer.vouched && peer.last < own.last)
    {
        peer = equalize::ask_peer_to_equalize(copy, roles, own.last).await.or(peer);
        if evidence::copy_report(copy, &roles) != Some(own) {
            return Ok(());
        }
    }
    let (acting, standby) = match conclusion(peer) {
        Conclusion::Unconfirmed => {
            return Err("neither its peer nor its witness can confirm its disk");
        }
        Conclusion::OldDisk => {
            probe!("an old disk is not believed");
            return Err("its disk is older than what has been committed");
        }
        Conclusion::PeerRecovers => return Ok(()),
        Conclusion::Alone => (node.me, None),
        Conclusion::Together(peer) if peer.worker == copy.slice.primary => (peer, Some(node.me)),
        Conclusion::Together(peer) => (node.me, Some(peer)),
    };
    let reported = witness.as_ref().map(|witness| witness.log.last()).unwrap_or_default();
    assert!(own.last >= roles.floor.max(reported), "a copy with an old disk asks for the slice");
    // If the slice has had one copy for a while, the present witness stores its missed-change
    // record.
    let appointed = if standby.is_none() {
        copy.candidates.keep_or_replace(roles.witness, &health)
    } else {
        appointed
    };
    let floor = match committed.filter(|_| standby.is_none()) {
        Some(committed) => evidence::lowest_floor(copy, committed, own.last).await,
        None => own.last,
    };
    let proposed = Roles { acting, standby, witness: appointed, floor, ..roles };
    evidence::submit(copy, proposed, (peer_is_named && peer.is_none()).then_some(copy.peer)).await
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

#[cfg(test)]
mod tests {
    use understudy_placement::{Incarnation, Layout, WorkerId};

    use super::*;
    use crate::witness::WitnessedLog;

    fn at(index: u64) -> Position {
        Position { epoch: Epoch(1), index }
    }

    fn copy_report(worker: u32, index: u64, vouched: bool) -> CopyReport {
        let member = Member { worker: WorkerId(worker), incarnation: Incarnation(2) };
        CopyReport { member, last: at(index), has_all_files: true, vouched }
    }

    fn conclusion(
        own: CopyReport,
        peer: Option<CopyReport>,
        witness: Option<(u64, bool)>,
    ) -> Conclusion {
        let witness = witness.map(|(index, vouched)| {
            let mut log = WitnessedLog::default();
            log.replicated = at(index);
            WitnessLogReport { log, vouched, has_restarted: false }
        });
        decide(&Layout::even(2, 2).unwrap().slices()[0], at(5), own, peer, witness.as_ref())
    }

    #[test]
    fn a_copy_never_goes_by_its_own_word() {
        let own = copy_report(0, 9, true);
        assert_eq!(conclusion(own, None, None), Conclusion::Unconfirmed);
        assert_eq!(
            conclusion(own, Some(copy_report(1, 0, false)), Some((0, false))),
            Conclusion::Unconfirmed
        );
        assert_eq!(conclusion(own, None, Some((9, true))), Conclusion::Alone);
        assert_eq!(conclusion(own, Some(copy_report(1, 8, true)), None), Conclusion::Alone);
    }

    #[test]
    fn an_old_disk_is_not_believed_even_if_its_peer_agrees() {
        assert_eq!(conclusion(copy_report(0, 4, true), None, Some((0, true))), Conclusion::OldDisk);
        assert_eq!(
            conclusion(copy_report(0, 7, true), Some(copy_report(1, 7, true)), Some((9, true))),
            Conclusion::OldDisk
        );
    }

    #[test]
    fn of_two_equal_copies_exactly_one_recovers_for_both() {
        for (first_vouches, second_vouches) in [(true, true), (true, false), (false, true)] {
            let (first, second) =
                (copy_report(0, 7, first_vouches), copy_report(1, 7, second_vouches));
            let conclusions =
                [conclusion(first, Some(second), None), conclusion(second, Some(first), None)];
            assert!(conclusions.contains(&Conclusion::PeerRecovers));
            assert!(
                conclusions.iter().any(|conclusion| matches!(conclusion, Conclusion::Together(_)))
            );
        }
    }
}
