//! Transactions: prepare, propose, decide, resolve, forget. A gateway that dies is one that takes
//! no further step.
//!
//! A writer with no reads to check is stamped and decided in one step at the council. One with
//! reads, as each of two rivals is, takes its timestamp first, checks them there, and then asks the
//! council to decide.

use crate::log::Record::{Aborted, Blank, Committed, Prepared};
use crate::log::Writer;
use crate::state::{Decision, Gate, Phase, Role, Side, SliceCopy, State};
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
        let counts =
            state.commit_index.holds(Prepared(writer)) || !self.keeps(Rule::PrepareBeforeTimestamp);
        self.writes(writer) && state[writer].phase == Phase::Preparing && counts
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

    pub(crate) fn take_timestamp(&self, state: &mut State, writer: Writer) -> Taken {
        require(self.is_prepared(state, writer))?;
        match self.bounds.second {
            Second::Rival => {
                let stamped = Phase::Stamped { epoch: state.roles.epoch };
                state[writer].phase =
                    if self.keeps(Rule::CheckReads) { stamped } else { Phase::Checked };
                state.lower_timestamp.get_or_insert(writer);
            }
            Second::Reader => {
                require(!self.keeps(Rule::StampInTheLog))?;
                state[writer].phase = Phase::Proposed;
                state.stamp_before_the_reader();
            }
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
        (state[writer].decision, state[writer].seen_committed) = (Decision::Committed, true);
        if is_unstamped {
            state[writer].phase = Phase::Proposed;
            state.stamp_before_the_reader();
        }
        Some(())
    }

    /// Did the other transaction commit below this one's timestamp?
    pub(crate) fn read(&self, state: &mut State, reader: Writer, side: Side) -> Taken {
        let Phase::Stamped { epoch } = state[reader].phase else { return None };
        let (copy, writer) = (state[side], reader.other());
        require(
            copy.is_current()
                && (copy.roles.epoch >= epoch || !self.keeps(Rule::ReadInTheStampsEpoch)),
        )?;
        let mut seen = false;
        if state.lower_timestamp == Some(writer) {
            let is_in_doubt = copy.log.holds(Prepared(writer)) && !copy.log.has_resolved(writer);
            seen = if is_in_doubt {
                self.ask_gateway(state, writer)?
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

    /// Whether the writer committed, or `None` if the reader must wait, or have it settled. Of a
    /// proposal, its gateway knows what came with its latest timestamp, and what is not listed
    /// there lies after that timestamp.
    fn ask_gateway(&self, state: &State, writer: Writer) -> Option<bool> {
        match (state[writer].phase, state[writer].decision) {
            (_, Decision::Forgotten) => None,
            (Phase::Proposed, decision) => {
                Some(decision == Decision::Committed && self.keeps(Rule::TimestampsBringCommits))
            }
            (Phase::Failed, _) | (_, Decision::Aborted) => Some(false),
            (_, Decision::Committed) => Some(true),
            (_, Decision::Undecided) => None,
        }
    }

    /// A copy logs the first transaction's outcome, because the gateway told it or because it asked
    /// the council.
    pub(crate) fn resolve(&self, state: &mut State, side: Side) -> Taken {
        let writer = Writer::First;
        let log = acting(state, side)?.log;
        require(!log.has_resolved(writer))?;
        let outcome = match state[writer].decision {
            // It can now never be prepared here, and so never be proposed.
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
                require(self.still_acts(*state, side) || !self.keeps(Rule::ConfirmBeforeAborting))?;
                Aborted
            }
        };
        state[side].append(outcome(writer));
        Some(())
    }

    /// Whether a no-op entry that the copy appended now would come to be committed.
    fn still_acts(&self, mut state: State, side: Side) -> bool {
        state[side].append(Blank);
        while self.ship(&mut state, side).is_some() {}
        self.collect_acknowledgement(&mut state, side);
        self.count(&mut state, side);
        state.commit_index == state[side].log
    }

    /// A rival adds nothing to the races of forgetting a commit, so they are searched without one.
    pub(crate) fn forget(&self, state: &mut State) -> Taken {
        let writer = Writer::First;
        require(
            self.bounds.second == Second::Reader && state[writer].decision == Decision::Committed,
        )?;
        let is_logged = |copy: &SliceCopy| copy.log.holds(Committed(writer));
        require(match self.keeps(Rule::ForgetLast) {
            true => state.commit_index.holds(Committed(writer)),
            false => state.copies.iter().any(is_logged),
        })?;
        state[writer].decision = Decision::Forgotten;
        Some(())
    }
}

impl State {
    /// The reader takes the very next timestamp. An earlier one has nothing to see, and a later one
    /// comes with a newer map, so it may only ask fewer copies.
    fn stamp_before_the_reader(&mut self) {
        self.lower_timestamp = Some(Writer::First);
        self[Writer::Second].phase = Phase::Stamped { epoch: self.roles.epoch };
    }
}
