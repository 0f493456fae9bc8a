//! The log's way from the acting primary to counting: shipped, synced on both copies, and
//! witnessed.

use crate::log::Writer;
use crate::log::{Log, Record};
use crate::state::{Gate, Role, Side, SliceCopy, State};
use crate::{Design, Rule, Taken, require};

impl Design {
    fn follows(&self, follower: &SliceCopy, acting: &SliceCopy) -> bool {
        let in_epoch = matches!(follower.role, Role::Standby | Role::Joining)
            && follower.roles.epoch == acting.roles.epoch;
        let in_step = acting.log.continues(&follower.log) || !self.keeps(Rule::DropDivergedTails);
        acting.primary_state.follower == Some(follower.member)
            && ((in_epoch && in_step) || !self.keeps(Rule::RejectOldEpochs))
    }

    pub(crate) fn ship(&self, state: &mut State, side: Side) -> Taken {
        let [acting, follower] = state.pair(side);
        require(self.follows(follower, acting))?;
        follower.log.push(*acting.log.get(follower.log.len())?);
        Some(())
    }

    pub(crate) fn collect_acknowledgement(&self, state: &mut State, side: Side) -> Taken {
        let [acting, follower] = state.pair(side);
        require(self.follows(follower, acting))?;
        if self.keeps(Rule::StandbySyncsFirst) {
            follower.sync();
        }
        acting.primary_state.acknowledged = follower.length().min(acting.length());
        Some(())
    }

    /// Entries go to the witness at the same moment as to the standby, so it may be ahead of both
    /// disks.
    pub(crate) fn tell_witness_early(&self, state: &mut State, side: Side) -> Taken {
        let log = state[side].log;
        tell_witness(state, side, log)
    }

    /// The primary syncs, and what is then durable on every current copy is committed if the
    /// witness takes it.
    pub(crate) fn count(&self, state: &mut State, side: Side) -> Taken {
        let accusing = state
            .requests
            .iter()
            .any(|request| request.from == side && request.roles.standby.is_none());
        let copy = &mut state[side];
        require(copy.role == Role::Acting && copy.primary_state.gate == Gate::Open)?;
        let alone =
            copy.roles.standby.is_none() || (accusing && !self.keeps(Rule::RemovalComesFirst));
        let replicated = if alone { copy.length() } else { copy.primary_state.acknowledged };
        require(replicated >= copy.primary_state.opening.max(copy.primary_state.replicated))?;
        copy.sync();
        copy.primary_state.replicated = replicated;
        let log = copy.log.first(replicated);
        if tell_witness(state, side, log).is_some() {
            for writer in Writer::BOTH {
                state[writer].seen_committed |= log.holds(Record::Committed(writer));
                state[writer].seen_aborted |= log.holds(Record::Aborted(writer));
            }
            state.commit_index =
                if log.len() > state.commit_index.len() { log } else { state.commit_index };
        }
        Some(())
    }
}

fn tell_witness(state: &mut State, side: Side, log: Log) -> Taken {
    let (copy, witness) = (state[side], &mut state.witness);
    require(
        copy.role == Role::Acting && copy.primary_state.replicated >= copy.primary_state.opening,
    )?;
    require(
        witness.number == copy.roles.witness
            && copy.roles.epoch >= witness.sealed_below.max(witness.epoch),
    )?;
    if copy.roles.epoch > witness.epoch || log.len() > witness.log.len() {
        witness.log = log;
    }
    (witness.epoch, witness.replicated) = (copy.roles.epoch, copy.replicated());
    Some(())
}
