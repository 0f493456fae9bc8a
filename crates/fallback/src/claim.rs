//! How a restarted copy becomes current when no current copy is left to catch up from.
//!
//! The roles still name an earlier incarnation of this worker, but its disk may be any disk at all: a log with
//! a torn end looks just like one that has lost entries which counted. So a copy never goes by its own word.
//! It claims the slice only if it reaches the council's floor and everything that its peer and its witness
//! know of, and only if at least one of those two vouches for its own disk. Either of them has, or has seen,
//! every entry that counted. Once both named copies have restarted, or the witness has testified, nothing
//! more can count in the epoch, and the council's compare-and-swap lets only one claim win.
//!
//! A copy that was evicted claims on the same evidence: see `takeover`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tokio::time::timeout;
use understudy_council::Change;
use understudy_host::{NetworkError, Service, probe};
use understudy_placement::{Epoch, Member, Position, Roles, Slice, Witness, WorkerId};

use crate::entry::Entry;
use crate::messages::{CopyReport, PeerLogReport, Request, WitnessLogReport};
use crate::witness::WitnessedLog;
use crate::{Fallback, Machine, Role, SliceCopy};

/// After a cold start the others are given this many silences to come up. A peer that is seen to be
/// starting gets more, and so does everybody in a new system, where thousands may be and there is no hurry.
const STARTUP_TIMEOUTS: u32 = 2;
const LONG_STARTUP_TIMEOUTS: u32 = 10;

#[derive(Debug, PartialEq, Eq)]
enum Conclusion {
    /// Nobody else can say whether the disk is current.
    Unconfirmed,
    OldDisk,
    PeerRecovers,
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
    // Of two equal copies, the one that cannot vouch claims, because the other can then vouch to it.
    let rank = |it: CopyReport| (it.last, it.has_all_files, !it.vouched, it.member.worker == slice.primary);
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
        Some(peer) if peer.last == own.last && peer.has_all_files => Conclusion::Together(peer.member),
        _ => Conclusion::Alone,
    }
}

impl<M: Machine> Fallback<M> {
    /// The operator's word that this process started on its worker's latest disk. It is for a last copy whose
    /// witness is lost for good, and does not help a disk that is known to be old.
    pub fn vouch_for_disk(&self) {
        self.node.operator_vouches.store(true, Relaxed);
    }
}

impl<M: Machine> SliceCopy<M> {
    /// One attempt. Gives why it made no claim, if an operator might want to know.
    pub(crate) async fn recover_last_copy(self: &Arc<Self>, roles: Roles) -> Result<(), &'static str> {
        let (node, slice) = (&self.node, self.slice.id);
        let is_new = roles.epoch == Epoch::default();
        let startup_wait =
            node.settings.heartbeat_timeout * if is_new { LONG_STARTUP_TIMEOUTS } else { STARTUP_TIMEOUTS };
        let is_starting_up = node.started.elapsed() < startup_wait;

        let peer_is_named = roles.copies().any(|member| member.worker == self.peer);
        let mut peer = None;
        if peer_is_named {
            match node.ask(self.peer, slice, Request::AskPeer { from: node.me, roles }).await {
                Ok(PeerLogReport::Restarted(copy_report)) => peer = Some(copy_report),
                Ok(PeerLogReport::Roles(roles)) => {
                    self.adopt_roles(roles);
                    return Ok(());
                }
                Err(_) if is_starting_up || self.peer_is_about_to_start().await => return Ok(()),
                Err(_) => {}
            }
        }
        let mut witness = self.ask_witness(&roles).await;
        let health = node.health.borrow().clone();
        self.watch_outside_candidates_if_needed(&health);
        let appointed = self.candidates.best(&health, None, false);
        let lacks_witness = appointed == Witness::Council && !self.candidates.is_empty();
        if is_starting_up && (witness.is_none() || is_new && lacks_witness) {
            return Ok(());
        }
        if let Some(witness) = &witness {
            if roles.standby.is_none() && self.state.lock().last < witness.log.replicated {
                // A last copy on an old disk is no worse off than the copy that it evicted.
                self.follow_third_copies(&roles, Some(witness.log.last())).await;
            }
            self.complete_from(&witness.log, roles.epoch).await;
        }
        let Some(own) = self.copy_report(&roles) else { return Ok(()) };
        let committed = witness.as_ref().filter(|it| it.vouched).map(|it| roles.floor.max(it.log.last()));
        if node.operator_vouches.load(Relaxed) {
            witness.get_or_insert_default().vouched = true;
        }
        let conclusion = |peer| decide(&self.slice, roles.floor, own, peer, witness.as_ref());
        if conclusion(peer) == Conclusion::Alone
            && peer.is_some_and(|peer| peer.vouched && peer.last < own.last)
        {
            peer = self.ask_peer_to_equalize(roles, own.last).await.or(peer);
            if self.copy_report(&roles) != Some(own) {
                return Ok(());
            }
        }
        let (acting, standby) = match conclusion(peer) {
            Conclusion::Unconfirmed => return Err("neither its peer nor its witness can confirm its disk"),
            Conclusion::OldDisk => {
                probe!("an old disk is not believed");
                return Err("its disk is older than what has been committed");
            }
            Conclusion::PeerRecovers => return Ok(()),
            Conclusion::Alone => (node.me, None),
            Conclusion::Together(peer) if peer.worker == self.slice.primary => (peer, Some(node.me)),
            Conclusion::Together(peer) => (node.me, Some(peer)),
        };
        // If the slice has had one copy for a while, the present witness stores its missed-change
        // record.
        let appointed = if standby.is_none() {
            self.candidates.keep_or_replace(roles.witness, &health)
        } else {
            appointed
        };
        let floor = match committed.filter(|_| standby.is_none()) {
            Some(committed) => self.lowest_floor(committed, own.last).await,
            None => own.last,
        };
        let proposed = Roles { acting, standby, witness: appointed, floor, ..roles };
        self.submit(proposed, (peer_is_named && peer.is_none()).then_some(self.peer)).await
    }

    /// The floor for a copy that is about to serve alone. Its last entries may be on no other disk,
    /// and a floor that covered them would keep the other copy from taking over, although they
    /// never counted.
    pub(crate) async fn lowest_floor(&self, committed: Position, last: Position) -> Position {
        // The council accepts no floor below what it was once told as a witness.
        let witnessed = self.node.council.witnessed(self.slice.id).await;
        witnessed.map_or(last, |witnessed| committed.max(witnessed).min(last))
    }

    /// A peer that is still reading its disk is worth waiting for, or the slice would begin with one copy.
    async fn peer_is_about_to_start(&self) -> bool {
        let (node, heartbeat_timeout) = (&self.node, self.node.settings.heartbeat_timeout);
        let ping = || node.host.network.call(self.peer.into(), Service::Ping, Bytes::new());
        node.started.elapsed() < heartbeat_timeout * LONG_STARTUP_TIMEOUTS
            && matches!(timeout(heartbeat_timeout, ping()).await, Ok(Ok(_) | Err(NetworkError::Starting(_))))
    }

    pub(crate) async fn submit(
        &self,
        proposed: Roles,
        suspect: Option<WorkerId>,
    ) -> Result<(), &'static str> {
        let (node, slice) = (&self.node, self.slice.id);
        let change = Change { slice, from_epoch: proposed.epoch, roles: proposed };
        let suspicion = suspect.map(|suspect| node.health.borrow().suspicion(suspect));
        let verdicts = node.council.reconfigure(node.me, vec![change], suspicion).await;
        for verdict in verdicts.map_err(|_| "the council is unavailable")? {
            if verdict.refusal.is_none() && proposed.standby.is_none() {
                probe!("a restarted copy serves alone");
                tracing::info!(%slice, last = ?proposed.floor, "confirmed, and serving alone");
            }
            self.adopt_roles(verdict.roles);
        }
        Ok(())
    }

    pub(crate) async fn ask_witness(&self, roles: &Roles) -> Option<WitnessLogReport> {
        let (node, slice) = (&self.node, self.slice.id);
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

    /// Takes the entries that reached the witness but not this disk. Nobody can tell whether they counted.
    pub(crate) async fn complete_from(&self, log: &WitnessedLog, epoch: Epoch) {
        // They were synced before any entry named them, though this disk's log does not name them yet.
        let mut files: Vec<_> = log.tail.iter().flat_map(Entry::files::<M>).collect();
        files.retain(|file| self.node.host.disk.open(file).is_ok());
        self.files.lock().complete.extend(files);
        let synced = {
            let state = &mut *self.state.lock();
            if state.roles.epoch == epoch && state.last < log.last() && state.last >= log.replicated {
                probe!("a copy completes its log from the witness");
                _ = self.follow(state, log.tail.iter().cloned(), true);
            }
            self.node.log.sync(state.last_record())
        };
        synced.await;
    }

    /// `None` if the epoch of `roles` is over, if this copy is current in it, or if its log is on the move.
    pub(crate) fn copy_report(&self, roles: &Roles) -> Option<CopyReport> {
        let named = roles.copies().find(|member| member.worker == self.node.me.worker);
        let (snapshot, last) = {
            let state = self.state.lock();
            if state.roles.epoch != roles.epoch || state.role != Role::Stale || state.durable != state.last {
                return None;
            }
            (state.machine.snapshot(), state.last)
        };
        let has_all_files = self.files.lock().lacking(M::files_of_snapshot(&snapshot)).is_empty();
        let vouched =
            named.is_some_and(|named| self.node.witness_state.lock().vouches_as_copy(named.incarnation));
        Some(CopyReport { member: self.node.me, last, has_all_files, vouched })
    }

    pub(crate) fn report_log(&self, from: Member, roles: Roles) -> PeerLogReport {
        self.node.heard_of(from);
        self.adopt_roles(roles);
        match self.copy_report(&roles) {
            Some(copy_report) => PeerLogReport::Restarted(copy_report),
            None => PeerLogReport::Roles(self.state.lock().roles),
        }
    }
}

#[cfg(test)]
mod tests {
    use understudy_placement::{Incarnation, Layout};

    use super::*;

    fn at(index: u64) -> Position {
        Position { epoch: Epoch(1), index }
    }

    fn copy_report(worker: u32, index: u64, vouched: bool) -> CopyReport {
        let member = Member { worker: WorkerId(worker), incarnation: Incarnation(2) };
        CopyReport { member, last: at(index), has_all_files: true, vouched }
    }

    fn conclusion(own: CopyReport, peer: Option<CopyReport>, witness: Option<(u64, bool)>) -> Conclusion {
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
            let (first, second) = (copy_report(0, 7, first_vouches), copy_report(1, 7, second_vouches));
            let conclusions = [conclusion(first, Some(second), None), conclusion(second, Some(first), None)];
            assert!(conclusions.contains(&Conclusion::PeerRecovers));
            assert!(conclusions.iter().any(|conclusion| matches!(conclusion, Conclusion::Together(_))));
        }
    }
}
