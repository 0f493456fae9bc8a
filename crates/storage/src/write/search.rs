//! Finds every version of some keys that matters to a writer, and what has happened to each.
//!
//! Where a key lies in a file never changes, so that can be found off the lock and kept. Whether the version
//! there is current, replaced or claimed by someone else is judged under the lock, afresh at each attempt,
//! by intersecting sets of positions. A compaction in between costs only a search of its new segments.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use roaring::RoaringBitmap;
use understudy_placement::{Timestamp, TransactionId};
use understudy_rows::TableId;

use crate::key::Keys;
use crate::part::{Part, PartId};
use crate::recent::RunIndex;
use crate::segment::{Hit, Segment};
use crate::store::{CacheOnly, FileId, ToDisk};
use crate::tablet::Tablet;
use crate::{Result, SliceRows, Store};

/// More keys than this are searched for off the lock, even in cached segments.
const MOST_KEYS_UNDER_LOCK: usize = 512;

pub(super) struct Search {
    /// Sorted and distinct. Findings refer to them by index.
    pub keys: Keys,
    hits: BTreeMap<FileId, Vec<Hit>>,
    /// The segments that the last attempt could not search.
    pub cold: Vec<(Arc<Store>, Arc<Part>)>,
}

#[derive(Default)]
pub(super) struct Findings {
    /// The version of each key that the transaction would replace, in order of address.
    pub current: Vec<(PartId, Hit)>,
    /// Keys that other transactions have unresolved changes to.
    pub pending: Vec<(u32, TransactionId)>,
    /// Keys that were changed after the snapshot.
    pub changed: Vec<(u32, Timestamp)>,
}

impl Search {
    pub fn new(keys: Keys) -> Search {
        Search { keys, hits: BTreeMap::new(), cold: Vec::new() }
    }

    /// `None` if some segments must be fetched first.
    pub fn attempt(
        &mut self,
        rows: &SliceRows,
        table: TableId,
        transaction: TransactionId,
        snapshot: Timestamp,
    ) -> Option<Findings> {
        let mut findings = Findings::default();
        let Some(tablet) = rows.tablet(table) else { return Some(findings) };
        self.cold.clear();
        for part in tablet.parts.values() {
            if part.segment().is_some_and(|segment| !self.search_cached(&rows.store, segment)) {
                self.cold.push((rows.store.clone(), part.clone()));
            }
        }
        if !self.cold.is_empty() {
            return None;
        }
        for (&id, part) in &tablet.parts {
            let hits = match part.segment() {
                Some(segment) => Cow::Borrowed(self.hits_in(segment)),
                None => Cow::Owned(self.search_run(part, &rows.run_indexes[&(table, id)])),
            };
            if !hits.is_empty() {
                findings.examine(tablet, id, &hits, transaction, snapshot);
            }
        }
        Some(findings)
    }

    pub fn fetch(&mut self) -> Result<()> {
        for (store, segment) in self.cold.iter().filter_map(|(store, part)| Some((store, part.segment()?))) {
            self.hits.insert(segment.file, segment.find_keys::<ToDisk>(store, &self.keys)?);
        }
        Ok(())
    }

    pub fn hits_in(&self, segment: &Segment) -> &[Hit] {
        self.hits.get(&segment.file).map_or(&[], Vec::as_slice)
    }

    /// Returns whether the segment's hits are now known.
    fn search_cached(&mut self, store: &Store, segment: &Segment) -> bool {
        let possible = segment.within_range(&self.keys).len();
        if possible == 0 || self.hits.contains_key(&segment.file) {
            return true;
        }
        let cheap = possible <= MOST_KEYS_UNDER_LOCK;
        let hits = cheap.then(|| segment.find_keys::<CacheOnly>(store, &self.keys).ok()).flatten();
        hits.map(|hits| self.hits.insert(segment.file, hits)).is_some()
    }

    fn search_run(&self, part: &Part, index: &RunIndex) -> Vec<Hit> {
        let mut hits = Vec::new();
        for (key, bytes) in (0..).zip(self.keys.iter()) {
            for position in index.versions(bytes) {
                hits.push(Hit { key, position, stamp: Timestamp(0) });
                // Whatever came before the newest committed version is of no interest to a writer.
                if !part.hidden.contains(position) {
                    break;
                }
            }
        }
        hits.sort_unstable_by_key(|hit| hit.position);
        hits
    }
}

impl Findings {
    fn examine(
        &mut self,
        tablet: &Tablet,
        id: PartId,
        hits: &[Hit],
        own: TransactionId,
        snapshot: Timestamp,
    ) {
        let part = &tablet.parts[&id];
        let positions = RoaringBitmap::from_sorted_iter(hits.iter().map(|hit| hit.position))
            .expect("a position holds one key, and hits are in order");
        let key_at = |position: u32| hits[hits.partition_point(|hit| hit.position < position)].key;

        let mut hidden = &positions & &*part.hidden;
        for (transaction, entries) in tablet.entries_of(id) {
            if transaction == own {
                entries.total.redo(&mut hidden);
            } else {
                self.pending
                    .extend(entries.total.touched_among(&positions).map(|at| (key_at(at), transaction)));
            }
        }
        self.current.extend(hits.iter().filter(|hit| !hidden.contains(hit.position)).map(|hit| (id, *hit)));

        self.changed.extend(hits.iter().filter(|hit| hit.stamp > snapshot).map(|hit| (hit.key, hit.stamp)));
        for (committed, effect) in part.history.after(snapshot) {
            self.changed.extend(effect.touched_among(&positions).map(|at| (key_at(at), committed)));
        }
    }
}
