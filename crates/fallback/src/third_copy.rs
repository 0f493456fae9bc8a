//! What a worker stores for slices that have only one current copy: their missed-change records.
//!
//! Failure detection is sometimes wrong, so the copy that was evicted may be the healthy one. To
//! make that harmless, the survivor acknowledges nothing until a third worker also has it. The
//! third worker stores every entry since the last one that both copies synced, and the files that
//! those entries name. Together with the evicted copy, that is a whole second copy of the slice.
//!
//! A record is never given up while the slice needs it. To keep it small, its older entries are
//! replaced by a snapshot of the machine.
//!
//! This module is the bookkeeping, and does no I/O. The entries are in the physical log, which is
//! not trimmed past them, and the files are in [`DIRECTORY`]. `third_worker` fills the record, and
//! `takeover` reads it.
//!
//! No answer's correctness depends on the record. A copy that has used one must still reach the
//! position that the council has recorded, as in any last-copy recovery.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_placement::{Epoch, Position, SliceId};

use crate::entry::Entry;
use crate::machine::{FilePath, directory_of};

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

/// The contents of a snapshot's file.
#[derive(Serialize, Deserialize)]
pub struct StoredSnapshot {
    pub position: Position,
    /// The machine.
    pub encoded: Encoded,
    /// Those of the machine's files that the record must hold.
    pub files: Vec<FilePath>,
}

/// The name under which a record's snapshot is stored, as if it were one of the slice's files.
pub fn snapshot_file(slice: SliceId, position: Position) -> FilePath {
    format!("{}/snapshot-{}-{}", directory_of(slice), position.epoch.0, position.index)
}

pub fn is_snapshot_file(file: &str) -> bool {
    file.contains("/snapshot-")
}

/// The positions of an unbroken run of entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The record serves a copy that has the log, and its files, up to here. If this is before
    /// `after`, a snapshot stands for the entries in between.
    pub base: Position,
    /// The position before the first entry.
    pub after: Position,
    /// The last position of each epoch from that of `after` on, in order. It is never empty.
    epoch_ends: Vec<Position>,
}

impl Span {
    fn empty(after: Position) -> Span {
        Span { base: after, after, epoch_ends: vec![after] }
    }

    pub fn has_snapshot(&self) -> bool {
        self.base != self.after
    }

    pub fn last(&self) -> Position {
        self.epoch_ends.last().copied().unwrap_or(self.after)
    }

    /// Whether it has anything from before `epoch`, which a salvage may have begun.
    pub fn ends_before(&self, epoch: Epoch) -> bool {
        self.last() != self.base && self.last().epoch < epoch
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
    pub entry_bytes: u64,
    /// How often this process has found the record in use.
    #[serde(skip)]
    pub reviews: u32,
}

impl StoredRecord {
    fn empty(after: Position, epoch: Epoch) -> StoredRecord {
        StoredRecord { span: Span::empty(after), epoch, entry_bytes: 0, reviews: 0 }
    }

    /// A record that consists of a snapshot at `position`.
    pub fn of_snapshot(base: Position, position: Position, epoch: Epoch) -> StoredRecord {
        let span = Span { base, ..Span::empty(position) };
        StoredRecord { span, ..StoredRecord::empty(position, epoch) }
    }

    /// This record with a snapshot in place of the entries up to `position`, which come to at least
    /// `bytes`. Returns `None` unless it has that entry.
    pub fn folded(&self, position: Position, bytes: u64) -> Option<StoredRecord> {
        let mut folded = self.span.contains(position).then(|| self.clone())?;
        folded.span.after = position;
        folded.span.epoch_ends.retain(|end| end.index >= position.index);
        folded.entry_bytes = self.entry_bytes.saturating_sub(bytes);
        Some(folded)
    }
}

/// The state of a record that may not be whole on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    Unchecked,
    /// A check has begun since the doubt arose, and ends it by succeeding.
    Checking,
}

/// All the records that a worker stores for others. The log's summary holds `records`.
#[derive(Debug, Default)]
pub struct ThirdCopies {
    pub records: BTreeMap<SliceId, StoredRecord>,
    /// The files that are durable in [`DIRECTORY`], by the names that entries give them, with their
    /// sizes.
    pub files: BTreeMap<FilePath, u64>,
    /// Those of `files` that this process has not written or found intact.
    pub doubted_files: BTreeSet<FilePath>,
    /// The records that were found on the disk at the start, or in which damage has been seen.
    /// Nothing is acknowledged on the strength of one.
    pub doubts: BTreeMap<SliceId, Doubt>,
    /// Files that are being downloaded or deleted, with the space that is reserved for them.
    pub busy_files: BTreeMap<FilePath, u64>,
    /// Slices for which a task is fetching entries or files that the record lacks.
    pub backfilling: BTreeSet<SliceId>,
    /// Slices for which a task is fetching a snapshot to replace the record's entries.
    pub folding: BTreeSet<SliceId>,
    /// Slices whose last backfill failed for lack of room on the disk.
    pub without_room: BTreeSet<SliceId>,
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
        self.doubts.remove(&slice);
        if let Some(after) = after {
            let epoch = before.map_or(after.epoch, |before| before.epoch.max(after.epoch));
            self.records.insert(slice, StoredRecord::empty(after, epoch));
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

    pub fn doubt(&mut self, slice: SliceId) {
        if self.records.contains_key(&slice) {
            self.doubts.insert(slice, Doubt::Unchecked);
        }
    }

    /// Anything may have become of a disk while its worker was down.
    pub fn doubt_everything(&mut self) {
        self.doubts = self.records.keys().map(|slice| (*slice, Doubt::Unchecked)).collect();
        self.doubted_files = self.files.keys().cloned().collect();
    }

    pub fn has_good_file(&self, file: &str) -> bool {
        self.files.contains_key(file) && !self.doubted_files.contains(file)
    }

    /// Whether the slice's record may still be added to in this epoch.
    pub fn is_open(&self, slice: SliceId, epoch: Epoch) -> bool {
        self.fenced.get(&slice).is_none_or(|fenced| epoch > *fenced)
            && self.records.get(&slice).is_none_or(|record| epoch >= record.epoch)
    }

    pub fn span(&self, slice: SliceId) -> Option<&Span> {
        self.records.get(&slice).map(|record| &record.span)
    }

    /// The file that holds the snapshot with which the slice's record begins, if it has one.
    pub fn snapshot_of(&self, slice: SliceId) -> Option<FilePath> {
        let span = self.span(slice).filter(|span| span.has_snapshot())?;
        Some(snapshot_file(slice, span.after))
    }

    pub fn entry_bytes(&self) -> u64 {
        self.records.values().map(|record| record.entry_bytes).sum()
    }

    /// The disk that entries and files take.
    pub fn bytes(&self) -> u64 {
        self.entry_bytes() + self.files.values().chain(self.busy_files.values()).sum::<u64>()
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
    fn a_snapshot_replaces_only_entries_of_the_record_and_leaves_the_later_ones() {
        let record = StoredRecord {
            span: span(),
            entry_bytes: 400,
            ..StoredRecord::empty(at(2, 5), Epoch(4))
        };
        assert!([at(2, 8), at(4, 10)].into_iter().all(|it| record.folded(it, 0).is_none()));
        let folded = record.folded(at(4, 8), 300).unwrap().span;
        assert_eq!((folded.base, folded.after, folded.last()), (at(2, 5), at(4, 8), at(4, 9)));
        assert!(folded.contains(at(4, 9)) && !folded.contains(at(4, 8)));
        assert_eq!(folded.divergence(at(2, 12)), None, "such a log takes the snapshot");
    }

    #[test]
    fn a_stored_file_keeps_its_name() {
        let path = stored_path("slice-3/1-2-3.segment");
        assert_eq!(file_stored_as(&path[DIRECTORY.len() + 1..]).unwrap(), "slice-3/1-2-3.segment");
    }
}
