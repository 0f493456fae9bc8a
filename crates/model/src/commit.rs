//! Transactions: prepare, take a timestamp, check, decide, resolve, forget. A gateway that dies is one that
//! takes no further step.

use crate::log::Record::{Aborted, Committed, Forgotten, Prepared};
use crate::state::{Gate, Phase, Role, Side, SliceCopy, State, Writer};
use crate::{Design, Rule, Second, Taken, require};

/// The copy, if it believes that it may write the log.
fn acting(state: &mut State, side: Side) -> Option<&mut SliceCopy> {
    Some(&mut state[side])
        .filter(|copy| copy.role == Role::Acting && copy.tenure.gate != Gate::AskedToHandBack)
}

impl Design {
    fn writes(&self, writer: Writer) -> bool {
        writer == Writer::First || self.bounds.second == Second::Rival
    }

    pub(crate) fn prepare(&self, state: &mut State, writer: Writer, side: Side) -> Taken {
        let copy = acting(state, side)?;
        require(self.writes(writer) && !copy.log.holds(Prepared(writer)) && !copy.log.has_decided(writer))?;
        copy.append(Prepared(writer));
        Some(())
    }

    pub(crate) fn take_timestamp(&self, state: &mut State, writer: Writer) -> Taken {
        let prepared = state.counted.holds(Prepared(writer)) || !self.keeps(Rule::PrepareBeforeTimestamp);
        require(self.writes(writer) && state[writer].phase == Phase::Preparing && prepared)?;
        let stamped = Phase::Stamped { epoch: state.roles.epoch };
        if self.writes(writer.other()) {
            state[writer].phase = if self.keeps(Rule::CheckReads) { stamped } else { Phase::Deciding };
        } else {
            // The reader takes the very next timestamp. An earlier one has nothing to see, and a later one
            // comes with a newer map, so it may only ask fewer copies.
            (state[writer].phase, state[writer.other()].phase) = (Phase::Deciding, stamped);
        }
        state.lower_timestamp.get_or_insert(writer);
        Some(())
    }

    /// Did the other transaction commit below this one's timestamp?
    pub(crate) fn read(&self, state: &mut State, reader: Writer, side: Side) -> Taken {
        let Phase::Stamped { epoch } = state[reader].phase else { return None };
        let (copy, writer) = (state[side], reader.other());
        require(copy.is_current() && (copy.roles.epoch >= epoch || !self.keeps(Rule::ReadInTheStampsEpoch)))?;
        let mut seen = false;
        if state.lower_timestamp == Some(writer) {
            // What is not prepared is skipped. For what is, the reader waits for the home's answer.
            if copy.log.holds(Prepared(writer)) {
                let home = if self.keeps(Rule::DecisionsShowOnceCounted) { state.counted } else { copy.log };
                require(home.has_decided(writer))?;
                seen = home.holds(Committed(writer));
            }
            state[writer].seen_committed |= seen;
            state[writer].seen_aborted |= !seen;
        }
        if self.writes(reader) {
            state[reader].phase = if seen { Phase::Failed } else { Phase::Deciding };
        }
        Some(())
    }

    pub(crate) fn commit(&self, state: &mut State, writer: Writer, side: Side) -> Taken {
        require(state[writer].phase == Phase::Deciding)?;
        let copy = acting(state, side)?;
        require(copy.log.holds(Prepared(writer)) && !copy.log.holds(Committed(writer)))?;
        require(!copy.log.holds(Aborted(writer)) || !self.keeps(Rule::CommitByCompareAndSwap))?;
        copy.append(Committed(writer));
        Some(())
    }

    pub(crate) fn abort(&self, state: &mut State, side: Side) -> Taken {
        let (writer, still_prepared_elsewhere) = (Writer::First, !state.resolved_elsewhere);
        let copy = acting(state, side)?;
        let unheard_of = !copy.log.holds(Prepared(writer)) && !self.keeps(Rule::LogEveryAbort);
        if unheard_of || copy.log.holds(Forgotten) {
            // The home knows no commit, and a participant that is still prepared takes that for an abort.
            state[writer].seen_aborted |= still_prepared_elsewhere;
        } else if !copy.log.has_decided(writer) {
            copy.append(Aborted(writer));
        }
        Some(())
    }

    /// A rival adds nothing to the races of collecting a decision, so they are searched without one.
    pub(crate) fn resolve_elsewhere(&self, state: &mut State) -> Taken {
        require(self.bounds.second == Second::Reader && state.counted.holds(Committed(Writer::First)))?;
        state.resolved_elsewhere = true;
        Some(())
    }

    pub(crate) fn forget(&self, state: &mut State, side: Side) -> Taken {
        require(state.counted.holds(Committed(Writer::First)))?;
        require(state.resolved_elsewhere || !self.keeps(Rule::ForgetLast))?;
        acting(state, side).filter(|copy| !copy.log.holds(Forgotten))?.append(Forgotten);
        Some(())
    }
}
