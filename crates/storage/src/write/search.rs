//! Finding the versions of some keys, and detecting write-write conflicts on them.
//!
//! The search has two steps. The first finds where the keys lie in each segment. That never
//! changes, so it can be done without the lock and remembered. The second decides whether each
//! version found is current, has been replaced, or is being changed by another transaction. It is
//! done under the lock, afresh at each attempt, by intersecting sets of positions. If a compaction
//! comes between two attempts, only its new segments have to be searched.
//!
//! An attempt is *cold* if it needs something that is not cached. Its caller then releases the
//! lock, fetches that, and tries again.

use std::collections::BTreeMap;
use std::sync::Arc;

use roaring::RoaringBitmap;
use smallvec::SmallVec;
use understudy_placement::{Timestamp, TransactionId};
use understudy_rows::TableId;

use super::bounds::KeyBounds;
use crate::escrow::EscrowRow;
use crate::file::FileId;
use crate::journal::{Commit, common};
use crate::key::Keys;
use crate::part::Part;
use crate::part_id::PartId;
use crate::recent::RunIndex;
use crate::segment::{Hit, Segment};
use crate::store::{CacheOnly, CacheOrDisk, ReadMode};
use crate::tablet::Tablet;
use crate::{Result, Settings, SliceRows, Store};

/// A search for more keys than this is made without the lock even if the segment is cached, so that
/// the lock is never held for long.
const MAX_KEYS_UNDER_LOCK: usize = 512;
/// The cost of a binary search among very many keys, measured in probes of a hash table.
const SEARCH_COST: usize = 8;

pub(super) struct Search {
    /// Sorted and distinct. Results refer to a key by its index here.
    pub keys: Keys,
    bounds: KeyBounds,
    hits: BTreeMap<FileId, Option<Arc<Hits>>>,
    located: Located,
    /// The tablet, if the last attempt could not read its index.
    cold_index: Option<(Arc<Store>, Tablet)>,
    /// The segments that the last attempt could not search.
    pub cold: Vec<(Arc<Store>, PartId, Arc<Part>)>,
}

/// What the tablet index said of the keys. That stays true however the index changes afterwards.
#[derive(Default)]
struct Located {
    /// The [instance](Tablet::instance) of the tablet whose ids these are.
    instance: Option<Arc<()>>,
    last_covered: Option<PartId>,
    /// The keys that each covered segment may hold, if it may hold any.
    keys: BTreeMap<PartId, Vec<u32>>,
}

/// The versions of the keys in one part. The bitmap and the latest stamp let the second step deal
/// with them all at once.
struct Hits {
    /// In order of position.
    list: Vec<Hit>,
    positions: RoaringBitmap,
    latest_stamp: Timestamp,
}

/// One part's versions that the transaction would replace.
pub(super) struct Replaceable {
    pub part: PartId,
    pub positions: RoaringBitmap,
    among: Arc<Hits>,
}

#[derive(Default)]
pub(super) struct FoundVersions {
    /// At most one version of each key.
    pub replaceable: Vec<Replaceable>,
    /// Keys that other transactions have unresolved changes to.
    pub pending: Vec<(u32, TransactionId)>,
    /// Keys whose rows have pending additions, of this transaction or of others.
    pub in_escrow: Vec<(u32, Arc<EscrowRow>)>,
    /// Keys that were changed after the snapshot.
    pub changed: Vec<(u32, Timestamp)>,
}

impl Search {
    pub fn new(keys: Keys, bounds: KeyBounds) -> Search {
        let (hits, located, cold_index, cold) = Default::default();
        Search { keys, bounds, hits, located, cold_index, cold }
    }

    /// Searches using only what is in memory. Returns `None` if some segments must be fetched
    /// first.
    pub fn attempt(
        &mut self,
        rows: &SliceRows,
        table: TableId,
        transaction: TransactionId,
        snapshot: Timestamp,
    ) -> Option<FoundVersions> {
        let mut findings = FoundVersions::default();
        let Some(tablet) = rows.tablet(table) else { return Some(findings) };
        self.cold.clear();
        let cheap = self.keys.len() * tablet.parts.index().sections.len() <= MAX_KEYS_UNDER_LOCK;
        if !self.is_located_in(tablet)
            && (!cheap || self.locate::<CacheOnly>(&rows.store, tablet).is_err())
        {
            self.cold_index = Some((rows.store.clone(), tablet.clone()));
            return None;
        }
        let possible = self.search_all_cached(&rows.store, tablet);
        if !self.cold.is_empty() {
            return None;
        }
        for (id, part) in possible {
            let hits = match part.segment() {
                Some(segment) => self.hits.get(&segment.file).cloned().flatten(),
                None => Hits::of(self.search_run(part, &rows.run_indexes[&(table, id)])),
            };
            if let Some(hits) = hits {
                findings.examine(tablet, id, &hits, transaction, snapshot);
            }
        }
        findings.in_escrow = tablet.escrow.among(&self.keys);
        Some(findings)
    }

    pub fn fetch(&mut self) -> Result<()> {
        if let Some((store, tablet)) = self.cold_index.take() {
            self.locate::<CacheOrDisk>(&store, &tablet)?;
            self.search_all_cached(&store, &tablet);
        }
        for (store, id, part) in &self.cold {
            let Some(segment) = part.segment() else { continue };
            let located = self.located.keys.get(id).map(Vec::as_slice);
            let hits = segment.find_keys::<CacheOrDisk>(store, &self.keys, located)?;
            self.hits.insert(segment.file, Hits::of(hits));
        }
        Ok(())
    }

    fn is_located_in(&self, tablet: &Tablet) -> bool {
        self.located.instance.as_ref().is_some_and(|it| Arc::ptr_eq(it, &tablet.instance))
    }

    fn locate<R: ReadMode>(&mut self, store: &Store, tablet: &Tablet) -> Result<(), R::Failure> {
        let (index, mut keys) = (tablet.parts.index(), BTreeMap::<_, Vec<_>>::new());
        let last_covered = index.last_covered().filter(|_| !self.is_compact(store, tablet));
        if last_covered.is_some() {
            for (id, key) in index.locate::<R>(store, self.keys.iter())? {
                keys.entry(id).or_default().push(key);
            }
        }
        self.located = Located { instance: Some(tablet.instance.clone()), last_covered, keys };
        Ok(())
    }

    /// Whether the keys are many, and zone maps leave few segments for them. Their hashes would
    /// lead to pages all over the tablet index, so it is quicker to search those segments.
    fn is_compact(&self, store: &Store, tablet: &Tablet) -> bool {
        let Search { keys, bounds, .. } = self;
        let parts = tablet
            .parts
            .in_groups_after(None, |group| bounds.may_overlap(|column| group.zone_map_of(column)));
        let mut possible = parts.filter_map(|(_, part)| part.segment()).filter(|segment| {
            bounds.may_overlap(|column| segment.zone_map_of(column))
                && !segment.within_range(keys).is_empty()
        });
        let Settings { bulk_rows, index_segments, .. } = store.settings;
        keys.len() >= bulk_rows && possible.nth(2 * index_segments).is_none()
    }

    /// Returns the parts that may hold some of the keys, in order, and notes those that are cold.
    fn search_all_cached<'t>(
        &mut self,
        store: &Arc<Store>,
        tablet: &'t Tablet,
    ) -> SmallVec<[(PartId, &'t Arc<Part>); 32]> {
        let covered = self.located.keys.keys().filter_map(|id| tablet.parts.get_key_value(id));
        let others = tablet.parts.in_groups_after(self.located.last_covered, |group| {
            self.bounds.may_overlap(|column| group.zone_map_of(column))
        });
        let possible =
            SmallVec::<[_; 32]>::from_iter(covered.chain(others).map(|(id, part)| (*id, part)));
        for &(id, part) in &possible {
            if part.segment().is_some_and(|segment| !self.search_cached(store, id, segment)) {
                self.cold.push((store.clone(), id, part.clone()));
            }
        }
        possible
    }

    pub fn hits_in(&self, segment: &Segment) -> &[Hit] {
        self.hits.get(&segment.file).and_then(Option::as_ref).map_or(&[], |hits| &hits.list)
    }

    /// Returns whether the segment's hits are now known.
    fn search_cached(&mut self, store: &Store, id: PartId, segment: &Segment) -> bool {
        if !self.bounds.may_overlap(|column| segment.zone_map_of(column)) {
            return true;
        }
        let located = self.located.keys.get(&id).map(Vec::as_slice);
        let possible = located.map_or_else(|| segment.within_range(&self.keys).len(), <[_]>::len);
        if possible == 0 || self.hits.contains_key(&segment.file) {
            return true;
        }
        let cheap = possible <= MAX_KEYS_UNDER_LOCK;
        let hits = cheap
            .then(|| segment.find_keys::<CacheOnly>(store, &self.keys, located).ok())
            .flatten();
        hits.map(|hits| self.hits.insert(segment.file, Hits::of(hits))).is_some()
    }

    fn search_run(&self, part: &Part, index: &RunIndex) -> Vec<Hit> {
        let mut hits = Vec::new();
        let mut note = |key: u32, bytes: &[u8]| {
            for position in index.versions(bytes) {
                hits.push(Hit { key, position, stamp: Timestamp(0) });
                // Whatever came before the newest committed version is of no interest to a writer.
                if !part.hidden.contains(position) {
                    break;
                }
            }
        };
        // The lock is held, so take the cheaper direction: a large write looks for the run's few
        // keys among its own many.
        if index.keys().len() * SEARCH_COST < self.keys.len() {
            for bytes in index.keys() {
                self.keys.position(bytes).into_iter().for_each(|key| note(key as u32, bytes));
            }
        } else {
            (0..).zip(self.keys.iter()).for_each(|(key, bytes)| note(key, bytes));
        }
        hits.sort_unstable_by_key(|hit| hit.position);
        hits
    }
}

impl Hits {
    fn of(list: Vec<Hit>) -> Option<Arc<Hits>> {
        let latest_stamp = list.iter().map(|hit| hit.stamp).max()?;
        let mut positions = RoaringBitmap::new();
        for unbroken in list.chunk_by(|hit, next| hit.position + 1 == next.position) {
            match unbroken {
                [only] => _ = positions.insert(only.position),
                _ => {
                    _ = positions
                        .insert_range(unbroken[0].position..=unbroken[unbroken.len() - 1].position)
                }
            }
        }
        Some(Arc::new(Hits { list, positions, latest_stamp }))
    }
}

impl FoundVersions {
    /// The replaceable versions one by one, in order of address.
    pub fn current(&self) -> impl Iterator<Item = (PartId, Hit)> {
        self.replaceable.iter().flat_map(|Replaceable { part, positions, among }| {
            among
                .list
                .iter()
                .filter(|hit| positions.contains(hit.position))
                .map(|hit| (*part, *hit))
        })
    }

    fn examine(
        &mut self,
        tablet: &Tablet,
        id: PartId,
        among: &Arc<Hits>,
        own: TransactionId,
        snapshot: Timestamp,
    ) {
        let part = &tablet.parts[&id];
        let Hits { list: hits, positions, latest_stamp } = &**among;
        let key_at = |position: u32| hits[hits.partition_point(|hit| hit.position < position)].key;

        let mut hidden = common(positions, &part.hidden);
        let mut replaced = RoaringBitmap::new();
        for (transaction, entries) in tablet.entries_of(id) {
            if transaction == own {
                hidden -= &entries.total.created;
                replaced |= positions & &entries.total.replaced;
            } else {
                self.pending.extend(
                    entries.total.touched_among(positions).map(|at| (key_at(at), transaction)),
                );
            }
        }
        let shown = positions - hidden - replaced;
        if !shown.is_empty() {
            self.replaceable.push(Replaceable { part: id, positions: shown, among: among.clone() });
        }

        if *latest_stamp > snapshot {
            self.changed.extend(
                hits.iter().filter(|hit| hit.stamp > snapshot).map(|hit| (hit.key, hit.stamp)),
            );
        }
        for Commit { at: committed, effect, .. } in part.history.commits.near(positions, snapshot) {
            self.changed.extend(effect.touched_among(positions).map(|at| (key_at(at), *committed)));
        }
    }
}
