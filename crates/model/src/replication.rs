//! The log's way from the acting primary to its commit: shipped, and synced on both copies or on
//! the survivor and its third worker.

use crate::log::Writer;
use crate::log::{Log, Record};
use crate::state::{Decision, Gate, Phase, Role, Side, SliceCopy, State};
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

    /// Entries go to the third worker before the survivor has synced them, so it may be ahead.
    pub(crate) fn tell_third_worker_early(&self, state: &mut State, side: Side) -> Taken {
        require(self.keeps(Rule::ThirdWorkerKeepsTheRecord))?;
        let log = state[side].log;
        tell_third_worker(state, side, log)
    }

    /// The primary syncs, and what is then durable on every current copy is committed, provided
    /// that a survivor's third worker takes it.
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
        let needs_third_worker =
            copy.roles.standby.is_none() && self.keeps(Rule::ThirdWorkerKeepsTheRecord);
        if !needs_third_worker || tell_third_worker(state, side, log).is_some() {
            state.acknowledge(log);
        }
        Some(())
    }
}

impl State {
    /// A gateway keeps the first acknowledgement that it gets, and may use it at any later time.
    fn acknowledge(&mut self, log: Log) {
        for writer in Writer::BOTH {
            let transaction = &mut self[writer];
            let is_awaited = match (transaction.phase, transaction.decision) {
                (Phase::Preparing, Decision::Undecided) => {
                    log.holds(Record::Prepared(writer)) && !log.has_resolved(writer)
                }
                (Phase::Proposed, Decision::Committed) => log.holds(Record::Committed(writer)),
                _ => false,
            };
            if is_awaited {
                transaction.acknowledged.get_or_insert(log);
            }
            transaction.seen_committed |= log.holds(Record::Committed(writer));
        }
        if log.end() > self.commit_index.end() {
            self.commit_index = log;
        }
    }
}

fn tell_third_worker(state: &mut State, side: Side, log: Log) -> Taken {
    let (copy, third) = (state[side], &mut state.third_worker);
    require(copy.role == Role::Acting && copy.roles.standby.is_none())?;
    require(copy.primary_state.replicated >= copy.primary_state.opening)?;
    require(
        third.number == copy.roles.third_worker
            && copy.roles.epoch >= third.fenced_below.max(third.epoch),
    )?;
    if copy.roles.epoch > third.epoch || log.len() > third.log.len() {
        third.log = log;
    }
    third.epoch = copy.roles.epoch;
    Some(())
}
