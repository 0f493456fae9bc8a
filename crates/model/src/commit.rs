//! Transactions: prepare, propose, decide, resolve, forget. A gateway that dies is one that takes
//! no further step.
//!
//! A writer with no reads to check is stamped and decided in one step at the council. One with
//! reads, as each of two rivals is, takes its timestamp first, checks them there, and then asks the
//! council to decide.

use crate::log::Record::{Aborted, Committed, Prepared};
use crate::log::Writer;
use crate::state::{Decision, Gate, Listed, Phase, Role, Side, SliceCopy, State};
use crate::{Design, Rule, Second, Taken, require};

/// The copy, if it believes that it may write the log.
fn acting(state: &mut State, side: Side) -> Option<&mut SliceCopy> {
    Some(&mut state[side]).filter(|copy| {
        copy.role == Role::Acting && copy.primary_state.gate != Gate::AskedToHandBack
    })
}

impl Design {
    fn writes(&self, writer: Writer) -> bool {
        writer == Writer::First || self.bounds.second == Second::Rival
    }

    fn is_prepared(&self, state: &State, writer: Writer) -> bool {
        let is_acknowledged =
            state[writer].acknowledged.is_some() || !self.keeps(Rule::PrepareBeforeTimestamp);
        self.writes(writer) && state[writer].phase == Phase::Preparing && is_acknowledged
    }

    /// The gateway passes on the position that it was given. False if the council finds it lost.
    fn record(&self, state: &mut State, writer: Writer, rule: Rule) -> bool {
        let Some(log) = state[writer].acknowledged.take().filter(|_| self.keeps(rule)) else {
            return true;
        };
        let end = log.end();
        if state.gaps.iter().any(|gap| gap.kept < end && end.epoch < gap.resumed)
            && self.keeps(Rule::RefuseLostPositions)
        {
            return false;
        }
        if end > state.recorded.end() {
            state.recorded = log;
        }
        self.drop_hopeless_requests(state);
        true
    }

    /// What the reader's gateway has after a reply from the council.
    fn stamped(&self, state: &State, reader: Writer) -> Phase {
        let writer = reader.other();
        let other = match (state[writer].phase, state[writer].decision) {
            _ if state.lower_timestamp != Some(writer) => Listed::No,
            (_, Decision::Committed) if self.keeps(Rule::SnapshotsBringCommits) => {
                Listed::Committed
            }
            (Phase::Stamped { .. } | Phase::Checked, Decision::Undecided) => Listed::Undecided,
            _ => Listed::No,
        };
        Phase::Stamped { epoch: state.roles.epoch, other }
    }

    /// The reader takes the very next timestamp. An earlier one has nothing to see, and a later one
    /// is like this one with a newer list.
    fn stamp_before_the_reader(&self, state: &mut State) {
        state[Writer::First].phase = Phase::Proposed;
        state.lower_timestamp = Some(Writer::First);
        state[Writer::Second].phase = self.stamped(state, Writer::Second);
    }

    /// A newer list that says the same is no use to the reader, and its map only lets it ask fewer
    /// copies.
    pub(crate) fn refresh_list(&self, state: &mut State, reader: Writer) -> Taken {
        let Phase::Stamped { epoch: old, other: before } = state[reader].phase else { return None };
        let Phase::Stamped { epoch, other } = self.stamped(state, reader) else { return None };
        require(other != before)?;
        let epoch = if self.keeps(Rule::ListsBringTheMap) { epoch } else { old };
        state[reader].phase = Phase::Stamped { epoch, other };
        Some(())
    }

    pub(crate) fn prepare(&self, state: &mut State, writer: Writer, side: Side) -> Taken {
        let copy = acting(state, side)?;
        require(
            self.writes(writer)
                && !copy.log.holds(Prepared(writer))
                && !copy.log.has_resolved(writer),
        )?;
        copy.append(Prepared(writer));
        Some(())
    }

    /// The answer lets the client go on, and changes nothing here unless the gateway relies on it.
    pub(crate) fn answer_from_memory(
        &self,
        state: &mut State,
        writer: Writer,
        side: Side,
    ) -> Taken {
        let log = acting(state, side)?.log;
        require(!self.keeps(Rule::SyncWhatWasDeferred) && state[writer].phase == Phase::Preparing)?;
        require(log.holds(Prepared(writer)) && !log.has_resolved(writer))?;
        require(state[side.peer()].log == log)?;
        state[writer].acknowledged.get_or_insert(log);
        Some(())
    }

    /// Likewise. The primary's answer to the same request may follow at any later time.
    pub(crate) fn give_receipt(&self, state: &mut State, writer: Writer, side: Side) -> Taken {
        let SliceCopy { log, role, .. } = state[side];
        require(!self.keeps(Rule::ReceiptsAreNoPrepares) && role == Role::Standby)?;
        require(state[writer].phase == Phase::Preparing)?;
        require(log.holds(Prepared(writer)) && !log.has_resolved(writer))?;
        state[writer].acknowledged.get_or_insert(log);
        Some(())
    }

    pub(crate) fn take_timestamp(&self, state: &mut State, writer: Writer) -> Taken {
        require(self.is_prepared(state, writer))?;
        require(self.bounds.second == Second::Rival || !self.keeps(Rule::StampInTheLog))?;
        require(state[writer].decision == Decision::Undecided)?;
        if !self.record(state, writer, Rule::RecordPrepares) {
            state[writer].decision = Decision::Aborted;
        } else if self.bounds.second == Second::Reader {
            self.stamp_before_the_reader(state);
        } else {
            state.lower_timestamp.get_or_insert(writer);
            let stamped = self.stamped(state, writer);
            state[writer].phase =
                if self.keeps(Rule::CheckReads) { stamped } else { Phase::Checked };
        }
        Some(())
    }

    /// The council applies the gateway's proposal, however long ago that was sent.
    pub(crate) fn decide(&self, state: &mut State, writer: Writer) -> Taken {
        let is_unstamped = self.bounds.second == Second::Reader && self.is_prepared(state, writer);
        require(is_unstamped || matches!(state[writer].phase, Phase::Checked | Phase::Proposed))?;
        match state[writer].decision {
            Decision::Undecided => {}
            Decision::Aborted if !self.keeps(Rule::FirstOutcomeStands) => {}
            _ => return None,
        }
        if is_unstamped && !self.record(state, writer, Rule::RecordPrepares) {
            state[writer].decision = Decision::Aborted;
            return Some(());
        }
        (state[writer].decision, state[writer].seen_committed) = (Decision::Committed, true);
        if is_unstamped {
            self.stamp_before_the_reader(state);
        }
        Some(())
    }

    /// Did the other transaction commit below this one's timestamp?
    pub(crate) fn read(&self, state: &mut State, reader: Writer, side: Side) -> Taken {
        let Phase::Stamped { epoch, other } = state[reader].phase else { return None };
        let (copy, writer) = (state[side], reader.other());
        require(
            copy.is_current()
                && (copy.roles.epoch >= epoch || !self.keeps(Rule::ReadInTheStampsEpoch)),
        )?;
        let mut seen = false;
        if state.lower_timestamp == Some(writer) {
            let is_in_doubt = copy.log.holds(Prepared(writer)) && !copy.log.has_resolved(writer);
            seen = if is_in_doubt {
                require(other != Listed::Undecided || !self.keeps(Rule::WaitForUndecidedStamps))?;
                other == Listed::Committed
            } else {
                copy.log.holds(Committed(writer))
            };
            state[writer].seen_committed |= seen;
            state[writer].seen_aborted |= !seen;
        }
        if self.writes(reader) {
            state[reader].phase = if seen { Phase::Failed } else { Phase::Checked };
        }
        Some(())
    }

    /// A copy logs the first transaction's outcome, because the gateway told it or because it asked
    /// the council.
    pub(crate) fn resolve(&self, state: &mut State, side: Side) -> Taken {
        let writer = Writer::First;
        let log = acting(state, side)?.log;
        require(!log.has_resolved(writer))?;
        let outcome = match state[writer].decision {
            // It can now never be prepared on this copy.
            _ if !log.holds(Prepared(writer)) => Aborted,
            Decision::Undecided => {
                if self.keeps(Rule::LogEveryAbort) {
                    state[writer].decision = Decision::Aborted;
                }
                Aborted
            }
            Decision::Aborted => Aborted,
            Decision::Committed => Committed,
            Decision::Forgotten => {
                let still_acts = state[side].roles.epoch == state.roles.epoch;
                require(still_acts || !self.keeps(Rule::ConfirmBeforeAborting))?;
                Aborted
            }
        };
        state[side].append(outcome(writer));
        Some(())
    }

    /// A rival adds nothing to the races of forgetting a commit, so they are searched without one.
    pub(crate) fn forget(&self, state: &mut State) -> Taken {
        let writer = Writer::First;
        require(
            self.bounds.second == Second::Reader && state[writer].decision == Decision::Committed,
        )?;
        let is_logged = |copy: &SliceCopy| copy.log.holds(Committed(writer));
        require(match self.keeps(Rule::ForgetLast) {
            true => state[writer].acknowledged.is_some(),
            false => state.copies.iter().any(is_logged),
        })?;
        // If the settlement is lost, the gateway must have it acknowledged again.
        if self.record(state, writer, Rule::RecordSettlements) {
            state[writer].decision = Decision::Forgotten;
        }
        Some(())
    }
}
