//! How far each slice's log is known to have got, by which an old disk is told from a current one.
//!
//! A copy that has restarted cannot judge its own disk, because a log with a torn end looks just
//! like one that was restored from an old image. So whoever relies on a log entry first has the
//! council *record* its position. That costs a commit nothing, since its proposal names the
//! positions of its prepares, and a report of settled commits names those of the settlements.
//!
//! A stale copy that *claims* a slice says where its log ends. One log orders claims and records:
//!
//! 1. If the record comes first, a copy whose log ends before it is refused.
//! 2. If the claim comes first, the entries after the end of the claimant's log are *lost*, and a
//!    position among them is refused. Its transaction aborts, or its settlement is made again.
//!
//! So every copy that becomes current holds every recorded entry. Comparing positions is enough to
//! show that: only one primary writes in each epoch, and it began with all that was recorded.
//!
//! Entries are lost only if a claimant's disk is old, or if it takes over from a survivor that had
//! no third worker. No commit is ever among them, except in a salvage. That can also lose recorded
//! entries of a transaction, which then must not commit, and some entries of an unsettled commit,
//! whose others the salvaged copy must then undo.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};
use understudy_placement::{Epoch, Position, SliceId, Timestamp, TransactionId};

/// Older gaps are merged, which can only refuse a transaction that has outlived this many claims.
const MAX_GAPS: usize = 8;

/// Every commit looks up each of its slices in several of these, among thousands.
pub(super) type BySlice<T> = foldhash::HashMap<SliceId, T>;

/// Equal states must have equal snapshots.
pub(super) fn in_order<T: Serialize, S: Serializer>(
    map: &BySlice<T>,
    to: S,
) -> Result<S::Ok, S::Error> {
    BTreeMap::from_iter(map).serialize(to)
}

/// The positions at which slices have acknowledged some writes. Of those in one slice and epoch
/// only the highest is kept, since a log that has it has the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Positions(BTreeMap<(SliceId, Epoch), u64>);

impl Positions {
    /// Adds the position of an entry that its slice has acknowledged as durable.
    pub fn note(&mut self, slice: SliceId, Position { epoch, index }: Position) {
        let highest = self.0.entry((slice, epoch)).or_default();
        *highest = index.max(*highest);
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Positions) {
        other.iter().for_each(|(slice, position)| self.note(slice, position));
    }

    /// Whether no write has been noted.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The epoch of the last write on the slice, if there is any.
    pub fn last_epoch(&self, slice: SliceId) -> Option<Epoch> {
        let mut writes = self.0.range((slice, Epoch::default())..=(slice, Epoch(u64::MAX)));
        writes.next_back().map(|(&(_, epoch), _)| epoch)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (SliceId, Position)> {
        self.0.iter().map(|(&(slice, epoch), &index)| (slice, Position { epoch, index }))
    }
}

/// What a stale copy says of its log when it asks to be made current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The end of its log, all of which is durable.
    pub last: Position,
    /// An operator accepts the loss of the recorded entries that it lacks.
    pub is_salvage: bool,
    /// With such a loss, up to when the copy is [exact](crate::Client::whole_until).
    #[serde(deserialize_with = "crate::old_formats::absent_before_rewinds")]
    pub whole_until: Option<Timestamp>,
}

impl Claim {
    /// One that accepts no loss.
    pub fn lossless(last: Position) -> Claim {
        Claim { last, is_salvage: false, whole_until: None }
    }
}

/// The entries that one claim lost, if any were written: those after `kept` and before `resumed`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Gap {
    kept: Position,
    resumed: Epoch,
    /// There may be recorded entries among them.
    is_salvage: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct SliceLog {
    recorded: Position,
    gaps: Vec<Gap>,
}

/// Where the writes of each unsettled commit are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UnsettledWrites(BTreeMap<TransactionId, Positions>);

impl UnsettledWrites {
    pub fn insert(&mut self, commit: TransactionId, positions: Positions) {
        self.0.insert(commit, positions);
    }

    pub fn remove(&mut self, commit: TransactionId) {
        self.0.remove(&commit);
    }

    pub fn of(&self, commits: &[TransactionId]) -> BTreeMap<TransactionId, Positions> {
        commits.iter().filter_map(|commit| Some((*commit, self.0.get(commit)?.clone()))).collect()
    }

    /// `None` if it has yet to be decided.
    pub fn slices_of(
        &self,
        transaction: TransactionId,
    ) -> Option<impl ExactSizeIterator<Item = SliceId>> {
        Some(self.0.get(&transaction)?.0.keys().map(|(slice, _)| *slice))
    }

    /// The commits of which a log that ends at `last` lacks some write.
    pub fn beyond(&self, slice: SliceId, last: Position) -> Vec<TransactionId> {
        let lacks = |writes: &Positions| writes.iter().any(|it| it.0 == slice && it.1 > last);
        self.0.iter().filter(|(_, writes)| lacks(writes)).map(|(commit, _)| *commit).collect()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecordedPositions(#[serde(serialize_with = "in_order")] BySlice<SliceLog>);

impl RecordedPositions {
    pub fn of(&self, slice: SliceId) -> Position {
        self.0.get(&slice).map(|log| log.recorded).unwrap_or_default()
    }

    /// A slice on which one of the positions has been lost, if there is any.
    pub fn first_lost(&self, positions: &Positions) -> Option<SliceId> {
        self.first_in_gap(positions, |_| true)
    }

    /// The same for positions that have been recorded, which only a salvage can lose.
    pub fn first_given_up(&self, recorded: &Positions) -> Option<SliceId> {
        self.first_in_gap(recorded, |gap| gap.is_salvage)
    }

    /// Whether a salvage has given up the entry at this position.
    pub fn is_given_up(&self, slice: SliceId, position: Position) -> bool {
        let mut positions = Positions::default();
        positions.note(slice, position);
        self.first_given_up(&positions).is_some()
    }

    fn first_in_gap(&self, positions: &Positions, counts: fn(&Gap) -> bool) -> Option<SliceId> {
        let is_lost = |&(slice, position): &(SliceId, Position)| {
            let mut gaps = self.0.get(&slice).into_iter().flat_map(|log| &log.gaps);
            gaps.any(|gap| counts(gap) && gap.kept < position && position.epoch < gap.resumed)
        };
        positions.iter().find(is_lost).map(|(slice, _)| slice)
    }

    /// Records all of the positions or, if one has been lost, none. The error names its slice.
    pub fn record(&mut self, positions: &Positions) -> Result<(), SliceId> {
        self.first_lost(positions).map_or(Ok(()), Err)?;
        for (slice, position) in positions.iter() {
            let log = self.0.entry(slice).or_default();
            log.recorded = log.recorded.max(position);
        }
        Ok(())
    }

    pub fn admits(&self, slice: SliceId, claim: Claim) -> bool {
        claim.is_salvage || claim.last >= self.of(slice)
    }

    /// Notes that the claimant is current from the epoch `resumed`.
    pub fn grant(&mut self, slice: SliceId, claim: Claim, resumed: Epoch) {
        assert!(self.admits(slice, claim), "a copy with an old disk is made current");
        let log = self.0.entry(slice).or_default();
        if claim.is_salvage {
            // The disk that was given up must not bring its commits back, should it return.
            log.recorded = Position { epoch: resumed, index: 0 };
        }
        log.gaps.push(Gap { kept: claim.last, resumed, is_salvage: claim.is_salvage });
        if log.gaps.len() > MAX_GAPS {
            let oldest = log.gaps.remove(0);
            log.gaps[0].kept = log.gaps[0].kept.min(oldest.kept);
            log.gaps[0].is_salvage |= oldest.is_salvage;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: SliceId = SliceId(3);

    fn at(epoch: u64, index: u64) -> Position {
        Position { epoch: Epoch(epoch), index }
    }

    fn positions(all: &[Position]) -> Positions {
        let mut positions = Positions::default();
        all.iter().for_each(|&position| positions.note(SLICE, position));
        positions
    }

    fn claim(last: Position) -> Claim {
        Claim::lossless(last)
    }

    #[test]
    fn whichever_of_a_record_and_a_claim_comes_second_is_refused() {
        let mut recorded = RecordedPositions::default();
        assert_eq!(recorded.record(&positions(&[at(1, 5)])), Ok(()));
        assert!(!recorded.admits(SLICE, claim(at(1, 4))));
        recorded.grant(SLICE, claim(at(1, 7)), Epoch(2));
        assert_eq!(recorded.record(&positions(&[at(1, 7)])), Ok(()));
        assert_eq!(recorded.record(&positions(&[at(1, 8), at(2, 9)])), Err(SLICE));
        assert_eq!(recorded.of(SLICE), at(1, 7));
    }

    #[test]
    fn an_entry_stays_lost_however_many_claims_follow() {
        let mut recorded = RecordedPositions::default();
        for epoch in 1..30 {
            recorded.grant(SLICE, claim(at(epoch, 10 * epoch)), Epoch(epoch + 1));
            assert_eq!(recorded.first_lost(&positions(&[at(1, 11)])), Some(SLICE));
            assert_eq!(recorded.first_lost(&positions(&[at(epoch, 10 * epoch)])), None);
        }
    }
}
