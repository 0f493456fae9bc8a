//! Up to when an old copy of a slice is exact, and what each salvage may have lost after that.
//!
//! A copy is *exact* up to a timestamp if it shows every commit up to then. It cannot tell that
//! alone, since it does not know for how long its slice stayed idle after its last entry. So the
//! council keeps a few *readings* of each slice's [recorded position](super::positions), each taken
//! just as that position was passed. A copy that reaches a reading's position has the writes of
//! every commit that had been decided by then.
//!
//! The readings are thinned with age, which only makes an answer earlier than it could be. No
//! command's effect depends on them: the answer comes back in the salvage's
//! [`Claim`](super::Claim).

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_placement::{Member, Outcome, Position, SliceId, Timestamp, TransactionId};
use understudy_rows::TableId;

use super::changes::slot_of;
use super::positions::{BySlice, in_order};
use super::{Change, ChangeResult, Decision, Positions, State};

/// About a quarter of a second. A slice that is written more often has no more readings than this.
const MIN_INTERVAL: u64 = 1 << 29;
/// The unsettled commits are gone through only this often, however many slices take readings.
const SURVEY_INTERVAL: u64 = MIN_INTERVAL / 8;
const MAX_READINGS: usize = 32;
/// An evicted copy stops just where an epoch ends, so this many such readings are not thinned.
const KEPT_ENDS_OF_EPOCHS: usize = 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Reading {
    recorded: Position,
    /// The commits that were decided up to this wrote nothing after `recorded`.
    written_until: Timestamp,
    /// Nor were those up to this settled after it.
    settled_until: Timestamp,
}

/// Up to when each slice's commits had been settled at one moment. That stays true later.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Survey {
    at: Timestamp,
    /// By the slice's number. It is empty if a new survey is needed.
    settled_until: Vec<Timestamp>,
}

/// What a stale copy knows of its own reach.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyEnd {
    /// The end of its log.
    pub last: Position,
    /// The latest timestamp that its log names.
    pub seen: Timestamp,
    /// The transactions whose outcomes it has not logged.
    pub open: Vec<TransactionId>,
}

/// A slice's loss of commits in a salvage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SalvagedSlice {
    /// The slice.
    pub slice: SliceId,
    /// It lost no commit up to this.
    pub whole_until: Timestamp,
    /// When it was salvaged.
    pub at: Timestamp,
    /// The [slots](super::changes) of the tables that were written in between.
    written: BTreeSet<u64>,
}

impl SalvagedSlice {
    /// False if the stored table has lost nothing by it.
    pub fn may_affect(&self, table: TableId) -> bool {
        self.written.contains(&slot_of(table))
    }

    /// Whether the slice may no longer show what it once showed at this timestamp.
    pub fn has_changed(&self, timestamp: Timestamp) -> bool {
        self.whole_until < timestamp && timestamp < self.at
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Salvages {
    /// Among thousands of slices these are most of the state, so its copies share them.
    #[serde(serialize_with = "in_order")]
    readings: BySlice<Arc<Vec<Reading>>>,
    survey: Survey,
    /// In order. The last is never forgotten.
    pub done: Vec<SalvagedSlice>,
    /// The last salvage before the first of those, by a release that kept no such account.
    pub unmeasured: Timestamp,
}

impl Salvages {
    /// An entry that issues no stamp skips timestamps only for its own length. Call this when the
    /// clock has jumped, since those after `ceiling` may then be issued after all.
    pub fn limit_readings(&mut self, ceiling: Timestamp) {
        self.survey = Survey::default();
        for reading in self.readings.values_mut().flat_map(Arc::make_mut) {
            reading.written_until = reading.written_until.min(ceiling);
            reading.settled_until = reading.settled_until.min(ceiling);
        }
    }
}

/// Removes the reading whose loss costs least, for its age.
fn thin(readings: &mut Vec<Reading>) {
    let Some(now) = readings.last().map(|it| it.written_until.0) else { return };
    let ends_epoch = |&nth: &usize| readings[nth].recorded.epoch < readings[nth + 1].recorded.epoch;
    let older = 0..readings.len() - 1;
    let kept = Vec::from_iter(older.clone().rev().filter(ends_epoch).take(KEPT_ENDS_OF_EPOCHS));
    let cost = |nth: usize| {
        let before = nth.checked_sub(1).map_or(0, |it| readings[it].written_until.0);
        let since = |later: u64| u128::from(later.saturating_sub(before));
        (since(readings[nth].written_until.0) << 32) / (since(now) + 1)
    };
    if let Some(least) = older.filter(|nth| !kept.contains(nth)).min_by_key(|&nth| cost(nth)) {
        readings.remove(least);
    }
}

impl State {
    /// Records all of the positions or, if one has been lost, none. The error names its slice. A
    /// commit's positions come before its stamp, and a settlement's before it leaves the list.
    pub(super) fn record(&mut self, positions: &Positions) -> Result<(), SliceId> {
        for (slice, position) in positions.iter() {
            self.take_reading(slice, position);
        }
        self.slices.positions.record(positions)
    }

    fn take_reading(&mut self, slice: SliceId, next: Position) {
        let (recorded, now) = (self.slices.positions.of(slice), Timestamp(self.timestamps.ceiling));
        if next <= recorded {
            return;
        }
        let last = self.salvages.readings.get(&slice).and_then(|it| it.last());
        let is_due = |last: &Reading| now.0.saturating_sub(last.written_until.0) >= MIN_INTERVAL;
        if next.epoch == recorded.epoch && !last.is_none_or(is_due) {
            return;
        }
        let Survey { at, settled_until } = &self.salvages.survey;
        if settled_until.is_empty() || now.0.abs_diff(at.0) >= SURVEY_INTERVAL {
            self.salvages.survey = self.survey(now);
        }
        let Salvages { readings, survey, .. } = &mut self.salvages;
        let settled_until = survey.settled_until.get(slice.0 as usize).copied().unwrap_or_default();
        let (readings, settled_until) =
            (Arc::make_mut(readings.entry(slice).or_default()), settled_until.min(now));
        readings.push(Reading { recorded, written_until: now, settled_until });
        if readings.len() > MAX_READINGS {
            thin(readings);
        }
    }

    fn survey(&self, at: Timestamp) -> Survey {
        let (mut settled_until, mut all) = (vec![at; self.slices.layout().slices().len()], at);
        for (transaction, listed) in self.unsettled.iter() {
            let before = Timestamp(listed.stamp.timestamp.0.saturating_sub(1));
            let Some(slices) = self.unsettled_writes.slices_of(transaction) else {
                all = all.min(before);
                continue;
            };
            for slice in slices {
                if let Some(until) = settled_until.get_mut(slice.0 as usize) {
                    *until = before.min(*until);
                }
            }
        }
        settled_until.iter_mut().for_each(|it| *it = all.min(*it));
        Survey { at, settled_until }
    }

    /// See [`Client::whole_until`](crate::Client::whole_until).
    pub fn whole_until(&self, slice: SliceId, copy: &CopyEnd) -> Timestamp {
        // The copy will abort such a transaction, which may have committed at any time.
        let may_lose_outcomes = copy.open.iter().any(|&it| match self.decisions.of(it) {
            Decision::Undecided | Decision::Decided(Outcome::Aborted) => false,
            Decision::Decided(Outcome::Committed(_)) | Decision::Forgotten => {
                self.unsettled.get(it).is_none()
            }
        });
        let readings = self.salvages.readings.get(&slice).into_iter().flat_map(|it| it.iter());
        let reached = readings.filter(|it| it.recorded <= copy.last);
        let until = |it: &Reading| match may_lose_outcomes {
            true => it.settled_until,
            false => it.written_until,
        };
        let chronology = &self.history.chronology;
        let read = chronology.round_down(reached.map(until).max().unwrap_or_default());
        // Whatever was decided with or before a commit that it has seen was prepared before that.
        if may_lose_outcomes { read } else { read.max(chronology.round_up(copy.seen)) }
    }

    /// Changes the roles of slices, and keeps an account of each salvage that is granted.
    pub(super) fn reconfigure(&mut self, from: Member, changes: &[Change]) -> Vec<ChangeResult> {
        let previous = self.changes.salvaged;
        if changes.iter().filter_map(|change| change.claim).any(|claim| claim.is_salvage) {
            self.changes.note_salvage(self.timestamps.stamp());
        }
        let salvages = changes.iter().filter_map(|change| {
            Some((change.slice, change.claim?.whole_until?, self.slices.roles(change.slice)))
        });
        let salvages = Vec::from_iter(salvages);
        let results = self.slices.reconfigure(&self.nodes, from, changes);
        for (slice, whole_until, before) in salvages {
            if self.slices.roles(slice) == before {
                continue;
            }
            let Salvages { done, unmeasured, .. } = &mut self.salvages;
            if done.is_empty() {
                *unmeasured = previous;
            }
            // One that overlaps the new one still tells how far back the doubt reaches.
            done.retain(|it| it.at > self.history.horizon.min(whole_until));
            let (at, written) = (self.changes.salvaged, self.changes.slots_after(whole_until));
            done.push(SalvagedSlice { slice, whole_until, at, written });
        }
        results
    }
}

#[cfg(test)]
mod tests {
    use understudy_placement::{Epoch, GatewayId, Incarnation, Layout};

    use super::super::{Listed, SliceMask, Stamp};
    use super::*;

    const SLICE: SliceId = SliceId(1);

    fn at(epoch: u64, index: u64) -> Position {
        Position { epoch: Epoch(epoch), index }
    }

    fn record(state: &mut State, position: Position, now: u64) {
        let mut positions = Positions::default();
        positions.note(SLICE, position);
        state.timestamps.skip_to(Timestamp(now * MIN_INTERVAL + 1));
        state.record(&positions).unwrap();
    }

    fn whole_until(state: &State, last: Position, open: &[TransactionId]) -> u64 {
        let copy = CopyEnd { last, seen: Timestamp(0), open: open.to_vec() };
        state.whole_until(SLICE, &copy).0 / MIN_INTERVAL
    }

    fn state() -> State {
        State::initial(Arc::new(Layout::even(2, 2).unwrap()))
    }

    #[test]
    fn thinned_readings_are_never_late_and_keep_pauses_and_the_ends_of_epochs() {
        let mut state = state();
        // Entry N is recorded at the time N, but for a long pause after entry 1,000.
        let time_of = |index| if index > 1_000 { index + 50_000 } else { index };
        let position = |index| at(1 + u64::from(index > 3_333), index);
        (1..=20_000).for_each(|index| record(&mut state, position(index), time_of(index)));
        assert_eq!(state.salvages.readings[&SLICE].len(), MAX_READINGS);
        for index in 0..20_000 {
            let (found, exact) = (whole_until(&state, position(index), &[]), time_of(index + 1));
            assert!(found <= exact && exact - found <= time_of(20_000) - exact, "{index} {found}");
            assert!(found == exact || ![1_000, 3_333].contains(&index), "{index} {found}");
        }
    }

    #[test]
    fn a_copy_is_not_exact_past_a_commit_whose_outcome_is_lost() {
        let (gateway, incarnation) = (GatewayId(0), Incarnation::default());
        let (mut state, id) = (state(), TransactionId { gateway, incarnation, sequence: 1 });
        record(&mut state, at(1, 1), 10);
        let stamp = Stamp { timestamp: state.timestamps.stamp(), is_decided: true };
        state.decisions.decide(id, Some(stamp.timestamp));
        state.unsettled.insert(id, Listed { stamp, slices: SliceMask::of([SLICE]) });
        record(&mut state, at(1, 2), 20);
        assert_eq!(whole_until(&state, at(1, 1), &[id]), 20);
        state.unsettled.remove(id);
        assert_eq!(whole_until(&state, at(1, 1), &[id]), 10);
        assert_eq!(whole_until(&state, at(1, 1), &[]), 20);
    }

    #[test]
    fn one_survey_serves_every_slice_and_holds_back_only_those_with_unsettled_commits() {
        let (gateway, incarnation) = (GatewayId(0), Incarnation::default());
        let (mut state, id) = (state(), TransactionId { gateway, incarnation, sequence: 1 });
        let mut writes = Positions::default();
        writes.note(SliceId(0), at(1, 1));
        state.timestamps.skip_to(Timestamp(10 * MIN_INTERVAL + 1));
        let stamp = Stamp { timestamp: state.timestamps.stamp(), is_decided: true };
        state.unsettled.insert(id, Listed { stamp, slices: SliceMask::of([SliceId(0)]) });
        state.unsettled_writes.insert(id, writes.clone());
        record(&mut state, at(1, 1), 20);
        let surveyed = state.salvages.survey.at;
        state.timestamps.stamp();
        state.record(&writes).unwrap();
        assert_eq!(state.salvages.survey.at, surveyed);
        let until = |slice| state.salvages.readings[&slice][0].settled_until.0 / MIN_INTERVAL;
        assert_eq!([until(SliceId(0)), until(SLICE)], [10, 20]);
    }
}
