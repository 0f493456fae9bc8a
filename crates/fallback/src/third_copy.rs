//! What a worker stores for slices that have only one current copy: their missed-change records.
//!
//! Failure detection is sometimes wrong, so the copy that was evicted may be the healthy one. To
//! make that harmless, the survivor acknowledges nothing until a third worker also has it. The
//! third worker stores every entry since the last one that both copies synced, and the files that
//! those entries name. Together with the evicted copy, that is a whole second copy of the slice.
//!
//! This module is the bookkeeping, and does no I/O. The entries are in the physical log, which is
//! not trimmed past them, and the files are in [`DIRECTORY`]. `third_worker` fills the record, and
//! `takeover` reads it.
//!
//! No answer's correctness depends on the record. A copy that has used one must still reach the
//! position that the council has recorded, as in any last-copy recovery.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use understudy_placement::{Epoch, Position, SliceId};

use crate::entry::Entry;
use crate::machine::FilePath;

/// Where the files of all the stored records are.
pub const DIRECTORY: &str = "third-copies";

/// Where a third worker keeps `file`, which a slice's machine names as `slice-7/name`.
pub fn stored_path(file: &str) -> String {
    format!("{DIRECTORY}/{}", file.replacen('/', ".", 1))
}

/// The inverse of [`stored_path`], for a name in [`DIRECTORY`]. `None` for a download that was cut
/// short.
pub fn file_stored_as(name: &str) -> Option<FilePath> {
    (!name.ends_with(".partial")).then(|| name.replacen('.', "/", 1))
}

/// The positions of an unbroken run of entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The position before the first entry.
    pub after: Position,
    /// The last position of each epoch from that of `after` on, in order. It is never empty.
    epoch_ends: Vec<Position>,
}

impl Span {
    fn empty(after: Position) -> Span {
        Span { after, epoch_ends: vec![after] }
    }

    pub fn last(&self) -> Position {
        self.epoch_ends.last().copied().unwrap_or(self.after)
    }

    fn push(&mut self, position: Position) {
        self.epoch_ends.pop_if(|end| end.epoch == position.epoch);
        self.epoch_ends.push(position);
    }

    /// Whether the entry at `position` is in the run, and not on a branch that a deposed primary
    /// wrote.
    pub fn contains(&self, position: Position) -> bool {
        let end = self.epoch_ends.iter().find(|end| end.index >= position.index);
        position.index > self.after.index && end.is_some_and(|end| end.epoch == position.epoch)
    }

    /// If a log that ends at `last` has a tail that a later primary overwrote, the position to
    /// truncate it to. Such a tail was never committed. The truncated log may have a further one,
    /// from an earlier epoch.
    pub fn divergence(&self, last: Position) -> Option<Position> {
        let end = *self.epoch_ends.iter().rfind(|end| end.epoch <= last.epoch)?;
        (self.last().epoch > last.epoch && last > end).then_some(end)
    }
}

/// One slice's missed-change record, as a third worker has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredRecord {
    pub span: Span,
    /// The latest epoch in which the survivor is known to have wanted it.
    pub epoch: Epoch,
    entry_bytes: u64,
}

/// All the records that a worker stores for others. The log's summary holds `records`.
#[derive(Debug, Default)]
pub struct ThirdCopies {
    pub records: BTreeMap<SliceId, StoredRecord>,
    /// The files that are durable in [`DIRECTORY`], by the names that entries give them, with their
    /// sizes.
    pub files: BTreeMap<FilePath, u64>,
    /// Files that are being downloaded or deleted, with the space that is reserved for them.
    pub busy_files: BTreeMap<FilePath, u64>,
    /// Slices for which a task is fetching entries or files that the record lacks.
    pub backfilling: BTreeSet<SliceId>,
    /// For each slice, the last epoch in which its record was given up.
    pub abandoned: BTreeMap<SliceId, Epoch>,
    /// For each slice, the last epoch whose survivor is refused. This need not be durable, because
    /// entries are addressed to one incarnation, and so a restart fences every epoch.
    pub fenced: BTreeMap<SliceId, Epoch>,
    /// Rises whenever anything is fetched, so that a survivor can tell a long backfill from a
    /// stalled one.
    pub fetched_bytes: u64,
}

impl ThirdCopies {
    /// Starts the slice's record afresh with the entry that follows `after`, or without one, drops
    /// it.
    pub fn reset(&mut self, slice: SliceId, after: Option<Position>) {
        let before = self.records.remove(&slice);
        if let Some(after) = after {
            let epoch = before.map_or(after.epoch, |before| before.epoch.max(after.epoch));
            self.records
                .insert(slice, StoredRecord { span: Span::empty(after), epoch, entry_bytes: 0 });
        }
    }

    /// Adds those of the entries that continue the slice's record.
    pub fn extend(&mut self, slice: SliceId, entries: &[Entry]) {
        let Some(record) = self.records.get_mut(&slice) else { return };
        for entry in entries {
            if entry.follows(record.span.last()) {
                record.span.push(entry.position);
                record.epoch = record.epoch.max(entry.position.epoch);
                record.entry_bytes += entry.bytes();
            }
        }
    }

    /// Whether the slice's record may still be added to in this epoch.
    pub fn is_open(&self, slice: SliceId, epoch: Epoch) -> bool {
        self.fenced.get(&slice).is_none_or(|fenced| epoch > *fenced)
            && self.records.get(&slice).is_none_or(|record| epoch >= record.epoch)
    }

    pub fn span(&self, slice: SliceId) -> Option<&Span> {
        self.records.get(&slice).map(|record| &record.span)
    }

    /// The disk that entries and files take.
    pub fn bytes(&self) -> u64 {
        let entries = self.records.values().map(|record| &record.entry_bytes);
        entries.chain(self.files.values()).chain(self.busy_files.values()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(epoch: u64, index: u64) -> Position {
        Position { epoch: Epoch(epoch), index }
    }

    /// Epoch 2 ends at entry 7, and epoch 4 goes on to entry 9.
    fn span() -> Span {
        let mut span = Span::empty(at(2, 5));
        [at(2, 6), at(2, 7), at(4, 8), at(4, 9)]
            .into_iter()
            .for_each(|position| span.push(position));
        span
    }

    #[test]
    fn a_span_excludes_what_a_deposed_primary_went_on_writing() {
        assert!([at(2, 6), at(2, 7), at(4, 8), at(4, 9)].into_iter().all(|it| span().contains(it)));
        assert!(
            ![at(2, 5), at(2, 8), at(3, 8), at(4, 10)].into_iter().any(|it| span().contains(it))
        );
    }

    #[test]
    fn only_a_tail_that_was_overwritten_is_truncated() {
        assert_eq!(span().divergence(at(2, 12)), Some(at(2, 7)));
        assert_eq!(span().divergence(at(3, 7)), Some(at(2, 7)), "no entry of epoch 3 was kept");
        for last in [at(1, 9), at(2, 3), at(2, 7), at(4, 8), at(4, 20), at(5, 9)] {
            assert_eq!(span().divergence(last), None, "{last:?}");
        }
    }

    #[test]
    fn a_stored_file_keeps_its_name() {
        let path = stored_path("slice-3/1-2-3.segment");
        assert_eq!(file_stored_as(&path[DIRECTORY.len() + 1..]).unwrap(), "slice-3/1-2-3.segment");
    }
}
