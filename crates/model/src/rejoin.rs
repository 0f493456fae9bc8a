//! Crashes, and the ways back from one: catching up with a survivor, proving that one's disk is
//! current, or taking over from a survivor with the record that a third worker keeps.

use crate::log::{Entry, Log, Record};
use crate::state::{Gate, Member, Role, Roles, Side, SliceCopy, State, Witness};
use crate::{Design, Rule, Taken, require};

impl State {
    pub(crate) fn replace_witness(&mut self) {
        self.witness = Witness { number: self.witness.number + 1, ..Witness::default() };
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

    pub(crate) fn lose_witness(&self, state: &mut State) -> Taken {
        require(state.witness.number < self.bounds.witness_losses)?;
        state.replace_witness();
        Some(())
    }

    /// This uses up the crashes, since at most one disk is ever bad. A restarted witness takes no
    /// more notes.
    pub(crate) fn restore_witness_disk(&self, state: &mut State) -> Taken {
        require(self.bounds.witness_losses > 0 && state.crashes == 0)?;
        state.crashes = self.bounds.crashes;
        let number = state.witness.number;
        state.witness =
            Witness { number, sealed_below: u8::MAX, has_old_disk: true, ..Witness::default() };
        Some(())
    }

    /// A copy that was current before it restarted asks the witness whether its disk is.
    pub(crate) fn reclaim_by_witness(&self, state: &mut State, side: Side) -> Taken {
        let copy = state[side];
        require(
            copy.role == Role::Stale
                && copy.roles.names(side)
                && copy.roles.witness == state.witness.number,
        )?;
        if self.keeps(Rule::SealTheWitness) {
            state.witness.sealed_below = state.witness.sealed_below.max(copy.roles.epoch + 1);
        }
        let witness = state.witness;
        let lacks_only_the_tail =
            copy.log.end() >= witness.replicated && witness.log.continues(&copy.log);
        if lacks_only_the_tail && self.keeps(Rule::CompleteFromTheWitness) {
            state[side].log = witness.log;
            state[side].sync();
        }
        if state[side].log.end() >= witness.log.end() || !self.keeps(Rule::AskTheWitness) {
            self.reclaim(state, side, None);
        }
        Some(())
    }

    /// Both were current, and both restarted. At most one disk is bad, so the longer log holds all
    /// that committed.
    pub(crate) fn reclaim_by_peer(&self, state: &mut State, side: Side) -> Taken {
        let (copy, peer) = (state[side], state[side.peer()]);
        require(copy.role == Role::Stale && peer.role == Role::Stale && copy.roles == peer.roles)?;
        require(copy.roles.standby.is_some() && copy.log.end() >= peer.log.end())?;
        self.reclaim(state, side, (copy.log.end() == peer.log.end()).then_some(peer.member))
    }

    /// With an equal peer, both become current at once.
    fn reclaim(&self, state: &mut State, side: Side, equal: Option<Member>) -> Taken {
        let copy = state[side];
        require(copy.log.end() >= copy.roles.floor)?;
        let (acting, standby) = match equal {
            Some(peer) if peer.side == Side::Primary => (peer, Some(copy.member)),
            _ => (copy.member, equal),
        };
        let is_witnessed = copy.roles.witness == state.witness.number;
        let floor = match equal.is_none() && is_witnessed && self.keeps(Rule::FloorIsWhatCounted) {
            true => copy.roles.floor.max(state.witness.log.end()).min(copy.log.end()),
            false => copy.log.end(),
        };
        self.ask(state, side, Roles { acting, standby, floor, ..copy.roles })
    }

    /// The survivor may be alive and writing. The record is taken to lead on from any log, even an
    /// old disk's, which allows more takeovers than can really happen.
    pub(crate) fn take_over(&self, state: &mut State, side: Side) -> Taken {
        let (copy, witness) = (state[side], state.witness);
        require(
            !copy.is_current() && !copy.roles.names(side) && copy.roles.witness == witness.number,
        )?;
        require(!witness.has_old_disk || !self.keeps(Rule::DistrustRestartedWitness))?;
        if self.keeps(Rule::FenceTheSurvivor) {
            state.witness.sealed_below = witness.sealed_below.max(copy.roles.epoch + 1);
        }
        let is_kept =
            copy.log.end() >= witness.replicated || self.keeps(Rule::ThirdWorkerKeepsTheRecord);
        let leads_on = witness.log.continues(&copy.log) || self.keeps(Rule::TruncateBeforeTakeover);
        if copy.log.end() < witness.log.end() && is_kept && leads_on {
            state[side].log = witness.log;
        }
        state[side].role = Role::Stale;
        state[side].sync();
        let floor = copy.roles.floor.max(witness.log.end());
        if state[side].log.end() >= floor {
            self.ask(
                state,
                side,
                Roles { acting: copy.member, standby: None, floor, ..copy.roles },
            );
        }
        Some(())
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
        self.ask(
            state,
            side,
            Roles {
                standby: Some(copy.primary_state.follower?),
                floor: copy.replicated(),
                ..copy.roles
            },
        )
    }
}
