//! Dividing a task's parts among the entries of a [cached aggregate](super::per_part).
//!
//! An entry costs a run of the plan to make, and a lookup and a merge to use. That is too much for
//! a segment from which the scan takes few rows, as it does for one store or one product. So an
//! entry is of a *stretch*: as many consecutive segments as give a good number of rows together.
//!
//! An entry is found by its first segment, and lists the others. It is used only if the reader has
//! exactly those next. So a compaction spoils only the stretches whose segments it replaces.

use std::sync::Arc;

use understudy_host::miniature::scaled;
use understudy_storage::Selector;

use super::part_cache::{Covered, Entry, EntryKey, Named, PartCache};
use super::ranges::{Ranges, with_cuts};
use crate::physical::Scan;
use crate::physical::reading::scan::Parts;

/// A part with fewer rows to examine is not cached, because the plan that would be started for it
/// costs more than many scans of them do. A chunk has less time in which to repay that.
const MIN_SEGMENT_ROWS: usize = 512;
const MIN_CHUNK_ROWS: usize = 2048;
/// So many segments take long enough to open, however few rows they give.
const MIN_SEGMENTS: usize = 8;

/// A stretch ends once it has this many rows to examine, or this many segments.
const STRETCH_ROWS: usize = 128 << 10;
const STRETCH_SEGMENTS: usize = 128;
/// It needs more rows if they make many groups, or its entry would not be much smaller than they.
const ROWS_PER_GROUP: usize = 128;

/// A smaller segment will soon be merged, and would spoil any entry that it shared.
const GROWN_ROWS: usize = 128 << 10;

/// Some parts that share an entry.
pub(super) type Stretch = Vec<Named>;

/// A task's parts, by what the cache has for them.
#[derive(Default)]
pub(super) struct Sorted {
    /// The stretches that have entries, though perhaps for other rows: first those of small
    /// segments, and then those of grown ones.
    pub known: [Vec<(Stretch, Arc<Entry>)>; 2],
    /// States that can be used as they are.
    pub found: Vec<Arc<Entry>>,
    /// These should be cached, and have no entry or one for other rows.
    pub missing: Vec<Stretch>,
    /// About how many rows must be examined for those that have none.
    pub missing_rows: usize,
    pub rest: Parts,
}

pub(super) fn key_of(fingerprint: u128, first: &Named) -> EntryKey {
    (with_cuts(fingerprint, [first.cut]), Covered::of(std::slice::from_ref(first)))
}

/// The entry of a stretch with which `parts` begin.
pub(super) fn entry_at(cache: &PartCache, plan: u128, parts: &[Named]) -> Option<Arc<Entry>> {
    let entry = cache.get(&key_of(plan, parts.first()?))?;
    // A file's name says which slice it is of.
    let mut pairs = parts.get(..entry.rows.len())?.iter().zip(&entry.rows);
    let are_same = pairs.all(|(ours, (theirs, _))| {
        ours.cut == parts[0].cut && ours.identity.of_any_rows() == theirs.of_any_rows()
    });
    are_same.then_some(entry)
}

pub(super) struct Sorter<'s> {
    pub cache: &'s PartCache,
    pub fingerprint: u128,
    pub scan: &'s Scan,
    /// Whether the parts that the scan's ranges cut are cached too.
    pub repeats_ranges: bool,
    pub groups: usize,
}

impl Sorter<'_> {
    pub fn sort(&self, parts: Parts) -> Sorted {
        let (mut sorted, mut ranges) = (Sorted::default(), Ranges::of(self.scan));
        let mut segments = [Vec::new(), Vec::with_capacity(parts.len())];
        for (slice, whole) in parts {
            for part in whole.split(scaled(MIN_CHUNK_ROWS)) {
                let cut = ranges.cutting(&part);
                let may_recur = cut.is_none() || self.repeats_ranges;
                let Some(identity) = may_recur.then(|| part.identity()).flatten() else {
                    sorted.rest.push((slice, part));
                    continue;
                };
                let named = Named { slice, part, identity, cut };
                match identity.is_lasting() {
                    true => segments[usize::from(named.part.stored_rows() >= scaled(GROWN_ROWS))]
                        .push(named),
                    false => self.sort_chunk(named, &mut sorted),
                }
            }
        }
        sorted.known = segments.map(|alike| self.sort_segments(alike, &mut sorted));
        sorted
    }

    fn sort_chunk(&self, chunk: Named, sorted: &mut Sorted) {
        match self.cache.get(&key_of(self.fingerprint, &chunk)) {
            Some(entry) => sorted.found.push(entry),
            None if self.examines(&chunk, scaled(MIN_CHUNK_ROWS)) => {
                sorted.missing.push(vec![chunk])
            }
            None => sorted.rest.push((chunk.slice, chunk.part)),
        }
    }

    /// Gives the stretches that have entries, and makes new ones of the segments between them.
    fn sort_segments(&self, all: Vec<Named>, sorted: &mut Sorted) -> Vec<(Stretch, Arc<Entry>)> {
        let (mut known, mut left, mut selector) = (Vec::new(), all.into_iter(), None::<Selector>);
        let (mut open, mut open_rows) = (Stretch::new(), 0);
        while let Some(next) = left.as_slice().first() {
            let entry = entry_at(self.cache, self.fingerprint, left.as_slice());
            if entry.is_some()
                || open_rows >= scaled(STRETCH_ROWS).max(self.groups.saturating_mul(ROWS_PER_GROUP))
                || open.len() >= STRETCH_SEGMENTS
                || open.first().is_some_and(|first| first.cut != next.cut)
            {
                self.close(std::mem::take(&mut open), std::mem::take(&mut open_rows), sorted);
            }
            if let Some(entry) = entry {
                known.push((left.by_ref().take(entry.rows.len()).collect(), entry));
                continue;
            }
            let select = || next.part.selector(&[], &self.scan.filter, &[]);
            // A damaged part is for the scan to report.
            open_rows +=
                selector.get_or_insert_with(select).rows_to_examine(&next.part).unwrap_or(0);
            open.extend(left.next());
        }
        self.close(open, open_rows, sorted);
        known
    }

    fn close(&self, stretch: Stretch, rows: usize, sorted: &mut Sorted) {
        if stretch.len() >= MIN_SEGMENTS
            || stretch.iter().any(|segment| self.examines(segment, scaled(MIN_SEGMENT_ROWS)))
        {
            sorted.missing.push(stretch);
            sorted.missing_rows += rows;
        } else {
            sorted.rest.extend(stretch.into_iter().map(|named| (named.slice, named.part)));
        }
    }

    fn examines(&self, named: &Named, rows: usize) -> bool {
        named.part.examines_at_least(rows, &self.scan.filter).unwrap_or(false)
    }
}
