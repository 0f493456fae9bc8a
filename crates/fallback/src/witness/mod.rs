//! A witness: a third party to a slice that holds no copy of it, and remembers how far its log has
//! got.
//!
//! A restarted copy whose peer is dead cannot tell a current disk from an old one. The witness can,
//! because no entry is committed until the witness has it durably too. The primary sends it entries
//! in *notes*, at the same moment as it sends them to the standby, so it adds no round trip to a
//! commit. It keeps them only until it hears that they are replicated. A copy that lacks no more
//! than that short tail completes its log from it. A copy that is further behind has an old disk.
//!
//! # Invariants
//!
//! - Every entry that was committed under a witness is at or below the end of its [`WitnessedLog`].
//! - Giving a log report fences the epoch: the witness takes no more notes in it.
//! - The witness's own disk may be old, empty or damaged. It vouches for a report only if the disk
//!   holds an intact log of the incarnation that was appointed.
//!
//! A witness serves no reads, and has no vote in who becomes the primary.

pub mod third_copy;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use understudy_placement::{Epoch, Incarnation, Member, Position, SliceId};

use crate::entry::Entry;

const INCARNATIONS_REMEMBERED: usize = 1024;

/// A message from an acting primary to its witness.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub slice: SliceId,
    pub epoch: Epoch,
    /// The log is durable on every current copy up to here.
    pub replicated: Position,
    pub entries: Vec<Entry>,
    /// How far this note and the earlier ones reach.
    pub upto: u64,
}

/// Comes with a note while the slice has one current copy: the witness is to store the
/// missed-change record too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordRequest {
    pub survivor: Member,
    /// The last position that both copies are known to have synced.
    pub base: Position,
    /// The note is to be refused until the record reaches this, its last position.
    pub upto: Position,
}

/// What a witness knows of one slice.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WitnessedLog {
    epoch: Epoch,
    pub replicated: Position,
    /// The entries that follow `replicated`.
    pub tail: VecDeque<Entry>,
    /// The incarnation that took the last note, unless damage may have swallowed a later one.
    kept_by: Option<Incarnation>,
}

impl WitnessedLog {
    /// Every entry that was committed under this witness is at or below this position.
    pub fn last(&self) -> Position {
        self.tail.back().map_or(self.replicated, |entry| entry.position)
    }
}

/// Everything that a worker knows as a witness, and about which of its own incarnations its disk
/// can vouch for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WitnessState {
    /// The incarnations whose notes this disk holds intact, oldest first.
    incarnations: VecDeque<Incarnation>,
    /// The copies of incarnations before this one may have had more than the disk shows.
    undamaged_since: Incarnation,
    logs: BTreeMap<SliceId, WitnessedLog>,
    /// For each slice, the last epoch that is fenced. This need not be durable, because a note is
    /// addressed to one incarnation, and so a restart fences every epoch.
    #[serde(skip)]
    closed: BTreeMap<SliceId, Epoch>,
}

impl WitnessState {
    pub fn begin(&mut self, incarnation: Incarnation) {
        self.incarnations.push_back(incarnation);
        if self.incarnations.len() > INCARNATIONS_REMEMBERED {
            self.incarnations.pop_front();
        }
    }

    pub fn latest_incarnation(&self) -> Incarnation {
        self.incarnations.back().copied().unwrap_or_default()
    }

    /// Recovery has skipped part of the log. A later note makes up for that, for its own slice.
    pub fn notes_were_lost(&mut self) {
        self.incarnations.clear();
        self.logs.values_mut().for_each(|log| log.kept_by = None);
    }

    pub fn copies_were_damaged(&mut self, writer: Incarnation) {
        self.undamaged_since = self.undamaged_since.max(writer.next());
    }

    pub fn vouches_as_witness(&self, slice: SliceId, appointed: Incarnation) -> bool {
        self.incarnations.contains(&appointed)
            || self.logs.get(&slice).is_some_and(|log| log.kept_by == Some(appointed))
    }

    /// An incarnation that never ran has nothing to forget.
    pub fn vouches_as_copy(&self, named: Incarnation) -> bool {
        named == Incarnation::default()
            || (named >= self.undamaged_since && self.incarnations.contains(&named))
    }

    pub fn is_open(&self, slice: SliceId, epoch: Epoch) -> bool {
        self.closed.get(&slice).is_none_or(|closed| epoch > *closed)
            && self.logs.get(&slice).is_none_or(|log| epoch >= log.epoch)
    }

    /// How far the slice's log reaches for now. Unlike a report, this fences nothing.
    pub fn last_of(&self, slice: SliceId) -> Position {
        self.logs.get(&slice).map(WitnessedLog::last).unwrap_or_default()
    }

    /// Adds the note to the slice's log. Returns false if an earlier note is missing.
    pub fn take(&mut self, note: &Note, taken_by: Incarnation) -> bool {
        let log = self.logs.entry(note.slice).or_default();
        if note.epoch > log.epoch {
            *log = WitnessedLog {
                epoch: note.epoch,
                replicated: note.replicated,
                ..WitnessedLog::default()
            };
        }
        log.replicated = log.replicated.max(note.replicated);
        while log.tail.front().is_some_and(|entry| entry.position.index <= log.replicated.index) {
            log.tail.pop_front();
        }
        for entry in &note.entries {
            if entry.follows(log.last()) {
                log.tail.push_back(entry.clone());
            }
        }
        let complete = log.last().index >= note.upto;
        log.kept_by = if complete { Some(taken_by) } else { log.kept_by };
        complete
    }

    /// Returns the slice's log, and fences the epoch. Otherwise a primary that is alive but out of
    /// the asker's reach could go on to commit an entry that the asker acknowledged before it lost
    /// its disk.
    pub fn report_log(&mut self, slice: SliceId, epoch: Epoch) -> WitnessedLog {
        let closed = self.closed.entry(slice).or_default();
        *closed = epoch.max(*closed);
        assert!(!self.is_open(slice, epoch), "a reported log can still grow");
        self.logs.get(&slice).cloned().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::Body;

    const SLICE: SliceId = SliceId(3);
    const ME: Incarnation = Incarnation(1);

    fn note(epoch: u64, replicated: u64, entries: std::ops::RangeInclusive<u64>) -> Note {
        let epoch = Epoch(epoch);
        let at = |index| Position { epoch, index };
        let upto = *entries.end();
        let entries = entries.map(|index| Entry::after(at(index - 1), epoch, Body::Noop)).collect();
        Note { slice: SLICE, epoch, replicated: at(replicated), entries, upto }
    }

    #[test]
    fn keeps_only_what_the_copies_may_lack() {
        let mut witness_state = WitnessState::default();
        assert!(witness_state.take(&note(1, 4, 5..=7), ME));
        assert!(witness_state.take(&note(1, 6, 8..=9), ME));
        assert!(
            !witness_state.take(&note(1, 6, 12..=12), ME),
            "entries 10 and 11 were lost on the way"
        );
        let log = witness_state.report_log(SLICE, Epoch(1));
        assert_eq!((log.replicated.index, log.tail.len(), log.last().index), (6, 3, 9));
    }

    #[test]
    fn after_damage_it_vouches_only_for_slices_with_a_later_note() {
        let mut witness_state = WitnessState::default();
        witness_state.begin(ME);
        witness_state.take(&note(1, 4, 5..=7), ME);
        witness_state.notes_were_lost();
        assert!(!witness_state.vouches_as_witness(SLICE, ME));
        witness_state.take(&note(1, 8, 9..=9), ME);
        assert!(
            witness_state.vouches_as_witness(SLICE, ME)
                && !witness_state.vouches_as_witness(SLICE.next(), ME)
        );
    }

    #[test]
    fn nothing_more_commits_in_an_epoch_once_its_log_is_reported() {
        let mut witness_state = WitnessState::default();
        witness_state.take(&note(2, 4, 5..=5), ME);
        assert!(!witness_state.is_open(SLICE, Epoch(1)) && witness_state.is_open(SLICE, Epoch(2)));
        witness_state.report_log(SLICE, Epoch(2));
        assert!(!witness_state.is_open(SLICE, Epoch(2)) && witness_state.is_open(SLICE, Epoch(3)));
    }
}
