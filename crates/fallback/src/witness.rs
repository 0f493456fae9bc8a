//! A worker's work as the witness of slices of which it holds no copy.
//!
//! A restarted copy whose peer is dead cannot tell a current disk from an old one. The witness can: no entry
//! counts until the witness has it durably too. It is sent entries at the same moment as the standby, so it
//! adds no round to a commit, and it keeps them only until it hears that every copy has them. A copy that is
//! behind by no more than that short tail completes its log from it. A copy that is further behind has an old
//! disk.
//!
//! The witness's own disk may be old, empty or damaged. It vouches for its answer only if the disk holds an
//! intact log of the incarnation that was appointed.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use understudy_placement::{Epoch, Incarnation, Member, Position, SliceId};

use crate::entry::Entry;

const INCARNATIONS_REMEMBERED: usize = 1024;

/// From an acting primary to its witness.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub slice: SliceId,
    pub epoch: Epoch,
    /// Durable on every current copy.
    pub secured: Position,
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
pub struct Page {
    epoch: Epoch,
    pub secured: Position,
    /// The entries that follow `secured`.
    pub tail: VecDeque<Entry>,
    /// The incarnation that took the last note, unless damage may have swallowed a later one.
    kept_by: Option<Incarnation>,
}

impl Page {
    /// Every entry that counted under this witness is at or below this position.
    pub fn last(&self) -> Position {
        self.tail.back().map_or(self.secured, |entry| entry.position)
    }
}

/// Everything that a worker can testify to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Book {
    /// The incarnations whose notes this disk holds intact, oldest first.
    incarnations: VecDeque<Incarnation>,
    /// The copies of incarnations before this one may have had more than the disk shows.
    undamaged_since: Incarnation,
    pages: BTreeMap<SliceId, Page>,
    /// For each slice, the last epoch in which testimony was given. A restart closes those epochs anyway,
    /// because a note is addressed to one incarnation.
    #[serde(skip)]
    closed: BTreeMap<SliceId, Epoch>,
}

impl Book {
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
        self.pages.values_mut().for_each(|page| page.kept_by = None);
    }

    pub fn copies_were_damaged(&mut self, writer: Incarnation) {
        self.undamaged_since = self.undamaged_since.max(writer.next());
    }

    pub fn vouches_as_witness(&self, slice: SliceId, appointed: Incarnation) -> bool {
        self.incarnations.contains(&appointed)
            || self.pages.get(&slice).is_some_and(|page| page.kept_by == Some(appointed))
    }

    /// An incarnation that never ran has nothing to forget.
    pub fn vouches_as_copy(&self, named: Incarnation) -> bool {
        named == Incarnation::default()
            || (named >= self.undamaged_since && self.incarnations.contains(&named))
    }

    pub fn is_open(&self, slice: SliceId, epoch: Epoch) -> bool {
        self.closed.get(&slice).is_none_or(|closed| epoch > *closed)
            && self.pages.get(&slice).is_none_or(|page| epoch >= page.epoch)
    }

    /// False if an earlier note is missing.
    pub fn take(&mut self, note: &Note, taken_by: Incarnation) -> bool {
        let page = self.pages.entry(note.slice).or_default();
        if note.epoch > page.epoch {
            *page = Page { epoch: note.epoch, secured: note.secured, ..Page::default() };
        }
        page.secured = page.secured.max(note.secured);
        while page.tail.front().is_some_and(|entry| entry.position.index <= page.secured.index) {
            page.tail.pop_front();
        }
        for entry in &note.entries {
            if entry.follows(page.last()) {
                page.tail.push_back(entry.clone());
            }
        }
        let complete = page.last().index >= note.upto;
        page.kept_by = if complete { Some(taken_by) } else { page.kept_by };
        complete
    }

    /// Also closes the epoch. Otherwise a primary that is alive but out of the asker's reach could go on to
    /// count an entry that the asker acknowledged before it lost its disk.
    pub fn testify(&mut self, slice: SliceId, epoch: Epoch) -> Page {
        let closed = self.closed.entry(slice).or_default();
        *closed = epoch.max(*closed);
        self.pages.get(&slice).cloned().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::Body;

    const SLICE: SliceId = SliceId(3);
    const ME: Incarnation = Incarnation(1);

    fn note(epoch: u64, secured: u64, entries: std::ops::RangeInclusive<u64>) -> Note {
        let epoch = Epoch(epoch);
        let at = |index| Position { epoch, index };
        let upto = *entries.end();
        let entries = entries.map(|index| Entry::after(at(index - 1), epoch, Body::Blank)).collect();
        Note { slice: SLICE, epoch, secured: at(secured), entries, upto }
    }

    #[test]
    fn keeps_only_what_the_copies_may_lack() {
        let mut book = Book::default();
        assert!(book.take(&note(1, 4, 5..=7), ME));
        assert!(book.take(&note(1, 6, 8..=9), ME));
        assert!(!book.take(&note(1, 6, 12..=12), ME), "entries 10 and 11 were lost on the way");
        let page = book.testify(SLICE, Epoch(1));
        assert_eq!((page.secured.index, page.tail.len(), page.last().index), (6, 3, 9));
    }

    #[test]
    fn after_damage_it_vouches_only_for_slices_with_a_later_note() {
        let mut book = Book::default();
        book.begin(ME);
        book.take(&note(1, 4, 5..=7), ME);
        book.notes_were_lost();
        assert!(!book.vouches_as_witness(SLICE, ME));
        book.take(&note(1, 8, 9..=9), ME);
        assert!(book.vouches_as_witness(SLICE, ME) && !book.vouches_as_witness(SLICE.next(), ME));
    }

    #[test]
    fn nothing_more_counts_in_an_epoch_once_testimony_is_given() {
        let mut book = Book::default();
        book.take(&note(2, 4, 5..=5), ME);
        assert!(!book.is_open(SLICE, Epoch(1)) && book.is_open(SLICE, Epoch(2)));
        book.testify(SLICE, Epoch(2));
        assert!(!book.is_open(SLICE, Epoch(2)) && book.is_open(SLICE, Epoch(3)));
    }
}
