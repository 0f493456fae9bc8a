//! Crashes, and the ways back from one: catching up with a survivor, claiming the slice on one's
//! own disk, or taking over from a survivor with the record that a third worker keeps.

use crate::log::{Entry, Log, Record};
use crate::state::{Gate, Member, Role, Roles, Side, SliceCopy, State, ThirdWorker};
use crate::{Design, Rule, Taken, require};

impl State {
    pub(crate) fn replace_third_worker(&mut self) {
        let number = self.third_worker.number + 1;
        self.third_worker = ThirdWorker { number, ..ThirdWorker::default() };
    }
}

impl Design {
    /// Keeping fewer entries than were synced is an old disk, and keeping none an empty one.
    pub(crate) fn crash(&self, state: &mut State, side: Side, kept: usize) -> Taken {
        let copy = state[side];
        self.restart(state, side, copy.log.first(kept as u8), kept < usize::from(copy.synced))
    }

    pub(crate) fn restore_diverged_disk(&self, state: &mut State, side: Side) -> Taken {
        let log = state[side].diverged;
        require(!log.is_empty())?;
        self.restart(state, side, log, true)
    }

    fn restart(&self, state: &mut State, side: Side, log: Log, bad_disk: bool) -> Taken {
        require(state.crashes < self.bounds.crashes && !(bad_disk && state.bad_disk.is_some()))?;
        state.crashes += 1;
        state.bad_disk = state.bad_disk.or(bad_disk.then_some(side));
        let (old, roles) = (state[side], state.roles);
        let member = Member { side, incarnation: old.member.incarnation + 1 };
        state[side] = match self.keeps(Rule::RestartsAreStale) {
            true => {
                SliceCopy { member, roles, log, diverged: old.diverged, ..SliceCopy::default() }
            }
            false => SliceCopy { log, ..old },
        };
        state[side].sync();
        if state.crashes == self.bounds.crashes || state.bad_disk.is_some() {
            // No disk can be restored any more, and states that differ only in this are one.
            state.copies.iter_mut().for_each(|copy| copy.diverged = Log::default());
        }
        self.drop_hopeless_requests(state);
        Some(())
    }

    pub(crate) fn lose_third_worker(&self, state: &mut State) -> Taken {
        require(state.third_worker.number < self.bounds.third_worker_losses)?;
        state.replace_third_worker();
        Some(())
    }

    /// A restarted third worker takes no more entries. A copy's disk may be bad as well.
    pub(crate) fn restore_third_workers_disk(&self, state: &mut State) -> Taken {
        let ThirdWorker { number, log, .. } = state.third_worker;
        require(self.bounds.third_worker_losses > 0 && !log.is_empty())?;
        state.third_worker =
            ThirdWorker { number, fenced_below: u8::MAX, has_old_disk: true, ..Default::default() };
        Some(())
    }

    /// A copy that was current before it restarted asks for the slice, and the council judges its
    /// disk. Its peer may be alive and writing.
    pub(crate) fn claim_alone(&self, state: &mut State, side: Side) -> Taken {
        let copy = state[side];
        require(copy.role == Role::Stale && copy.roles.names(side))?;
        self.ask(state, side, Roles { acting: copy.member, standby: None, ..copy.roles })
    }

    /// Both were current, both restarted, and their logs are equal.
    pub(crate) fn claim_with_peer(&self, state: &mut State, side: Side) -> Taken {
        let (copy, peer) = (state[side], state[side.peer()]);
        require(side == Side::Primary && copy.roles == peer.roles && copy.roles.standby.is_some())?;
        require(copy.role == Role::Stale && peer.role == Role::Stale)?;
        require(copy.log.end() == peer.log.end())?;
        self.ask(
            state,
            side,
            Roles { acting: copy.member, standby: Some(peer.member), ..copy.roles },
        )
    }

    /// The survivor may be alive and writing. The record is taken to lead on from any log, even an
    /// old disk's, which allows more takeovers than can really happen.
    pub(crate) fn take_over(&self, state: &mut State, side: Side) -> Taken {
        let (copy, third) = (state[side], state.third_worker);
        require(!copy.is_current() && !copy.roles.names(side))?;
        require(copy.roles.third_worker == third.number)?;
        if self.keeps(Rule::FenceTheSurvivor) {
            state.third_worker.fenced_below = third.fenced_below.max(copy.roles.epoch + 1);
        }
        let leads_on = third.log.continues(&copy.log) || self.keeps(Rule::TruncateBeforeTakeover);
        if copy.log.end() < third.log.end() && leads_on {
            state[side].log = third.log;
        }
        state[side].role = Role::Stale;
        state[side].sync();
        self.ask(state, side, Roles { acting: copy.member, standby: None, ..copy.roles })
    }

    /// A returner whose log is a prefix of the survivor's is shipped the rest, from the
    /// missed-change record. Any other takes a snapshot.
    pub(crate) fn join(&self, state: &mut State, side: Side) -> Taken {
        let may_be_restored = state.crashes < self.bounds.crashes && state.bad_disk.is_none();
        let [returner, survivor] = state.pair(side);
        require(
            returner.role == Role::Stale
                && survivor.role == Role::Acting
                && survivor.roles.standby.is_none(),
        )?;
        let primary_state = survivor.primary_state;
        require(
            primary_state.gate == Gate::Open
                && primary_state.replicated >= primary_state.opening
                && returner.roles == survivor.roles,
        )?;
        if !survivor.log.continues(&returner.log) && self.keeps(Rule::DropDivergedTails) {
            returner.diverged = if may_be_restored { returner.log } else { Log::default() };
            returner.log = survivor.log.iter().map(|&entry| self.as_caught_up(entry)).collect();
            returner.sync();
        }
        returner.role = Role::Joining;
        (survivor.primary_state.follower, survivor.primary_state.acknowledged) =
            (Some(returner.member), 0);
        Some(())
    }

    fn as_caught_up(&self, entry: Entry) -> Entry {
        match entry.record {
            Record::Prepared(_) if !self.keeps(Rule::CatchUpCarriesPrepares) => {
                Entry { record: Record::Blank, ..entry }
            }
            _ => entry,
        }
    }

    pub(crate) fn ask_to_promote(&self, state: &mut State, side: Side) -> Taken {
        let copy = state[side];
        require(
            copy.role == Role::Acting
                && copy.roles.standby.is_none()
                && copy.primary_state.gate == Gate::Open,
        )?;
        require(
            copy.primary_state.acknowledged >= copy.primary_state.replicated
                || !self.keeps(Rule::CatchUpBeforePromotion),
        )?;
        if self.keeps(Rule::WaitOnceAsked) {
            state[side].primary_state.gate = Gate::Asked;
        }
        self.ask(state, side, Roles { standby: Some(copy.primary_state.follower?), ..copy.roles })
    }
}
