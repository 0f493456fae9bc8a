//! A worker's cache of the partial states of [single parts](super::per_part).

use std::collections::HashSet;
use std::convert::Infallible;
use std::hash::Hash;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use understudy_dispatch::{QueryId, compact};
use understudy_placement::SliceId;
use understudy_storage::{PartIdentity, PartView, Seen};
use xxhash_rust::xxh3::Xxh3;

const MAX_ENTRY_BYTES: usize = 1 << 20;
/// In a large cache, an entry may take this fraction of it instead. It must fit one shard.
const LARGEST_SHARE: usize = 32;
const SHARDS: usize = 4;
/// The fingerprint of an entry that only says which rows of a segment were seen.
const NO_PLAN: u128 = 0;
const PLANS_REMEMBERED: usize = 4096;

/// A part whose visible rows have a name.
#[derive(Clone)]
pub(super) struct Named {
    pub slice: SliceId,
    pub part: PartView,
    pub identity: PartIdentity,
    /// Stands for the [ranges](super::ranges) that cut it.
    pub cut: Option<u128>,
}

/// The plan's fingerprint, and the parts that it was run over.
pub(super) type EntryKey = (u128, Covered);

/// It is the same whichever of a segment's rows are visible.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Covered {
    One(SliceId, PartIdentity),
    /// A hash of the keys of several segments.
    Several(u128),
}

impl Covered {
    pub fn of(parts: &[Named]) -> Covered {
        let one = |named: &Named| Covered::One(named.slice, named.identity.of_any_rows());
        if let [only] = parts {
            return one(only);
        }
        let mut hasher = Xxh3::new();
        parts.iter().for_each(|named| one(named).hash(&mut hasher));
        Covered::Several(hasher.digest128())
    }
}

pub(super) struct Entry {
    pub states: Vec<RecordBatch>,
    /// The rows that they are of, for each part in turn.
    pub rows: Vec<(PartIdentity, Option<Seen>)>,
}

impl Entry {
    pub(super) fn is_for(&self, parts: &[Named]) -> bool {
        self.rows.iter().map(|(identity, _)| identity).eq(parts.iter().map(|it| &it.identity))
    }

    pub(super) fn bytes(&self) -> usize {
        let of_states = self.states.iter().map(RecordBatch::get_array_memory_size);
        let of_rows = self.rows.iter().flat_map(|(_, seen)| seen).map(Seen::memory_bytes);
        size_of::<Entry>() + size_of_val(&self.rows[..]) + of_states.chain(of_rows).sum::<usize>()
    }
}

pub struct PartCache {
    /// The first query to run each plan. That may have several tasks on this worker.
    seen: Cache<u128, QueryId>,
    entries: Cache<EntryKey, Arc<Entry>, ByBytes>,
    claimed: Mutex<HashSet<EntryKey>>,
}

/// While it lives, it tells other queries that an entry is being computed.
pub(super) struct Claim(Arc<PartCache>, EntryKey);

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.claimed.lock().remove(&self.1);
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<EntryKey, Arc<Entry>> for ByBytes {
    fn weight(&self, _: &EntryKey, entry: &Arc<Entry>) -> u64 {
        (2 * size_of::<(EntryKey, Arc<Entry>)>() + entry.bytes()) as u64
    }
}

impl PartCache {
    pub fn new(bytes: usize) -> PartCache {
        let options = OptionsBuilder::new()
            .shards(SHARDS)
            .weight_capacity(bytes as u64)
            .estimated_items_capacity(bytes / (16 << 10))
            .build()
            .expect("both capacities are given");
        let entries = Cache::with_options(options, ByBytes, Default::default(), Default::default());
        PartCache { seen: Cache::new(PLANS_REMEMBERED), entries, claimed: Mutex::default() }
    }

    /// Whether another query has run this plan here.
    pub(super) fn is_repeated(&self, fingerprint: u128, query: QueryId) -> bool {
        let Ok(first) = self.seen.get_or_insert_with(&fingerprint, || Ok::<_, Infallible>(query));
        first != query
    }

    fn most_entry_bytes(&self) -> usize {
        MAX_ENTRY_BYTES.max(self.entries.capacity() as usize / LARGEST_SHARE)
    }

    pub(super) fn get(&self, key: &EntryKey) -> Option<Arc<Entry>> {
        self.entries.get(key)
    }

    /// The rows that a segment's identity stands for. The entries of all plans share one record.
    pub(super) fn seen(&self, slice: SliceId, identity: PartIdentity) -> Option<Seen> {
        self.get(&(NO_PLAN, Covered::One(slice, identity)))?.rows[0].1.clone()
    }

    /// `None` if some query has the claim already.
    pub(super) fn claim(self: &Arc<Self>, key: EntryKey) -> Option<Claim> {
        let is_free = self.claimed.lock().insert(key);
        is_free.then(|| Claim(self.clone(), key))
    }

    /// Gives an entry for the states, and keeps it unless it is too large.
    pub(super) fn keep(
        &self,
        key: EntryKey,
        parts: &[Named],
        states: &[RecordBatch],
    ) -> Result<Arc<Entry>> {
        for &Named { slice, ref part, identity, .. } in parts {
            if identity.is_lasting() && self.seen(slice, identity).is_none() {
                let rows = vec![(identity, part.seen())];
                self.keep_under((NO_PLAN, Covered::One(slice, identity)), rows, &[])?;
            }
        }
        self.keep_under(key, parts.iter().map(|named| (named.identity, None)).collect(), states)
    }

    /// The same, for one who knows which `rows` they are of.
    fn keep_under(
        &self,
        key: EntryKey,
        rows: Vec<(PartIdentity, Option<Seen>)>,
        states: &[RecordBatch],
    ) -> Result<Arc<Entry>> {
        let entry =
            Arc::new(Entry { states: states.iter().map(compact).collect::<Result<_>>()?, rows });
        if entry.bytes() <= self.most_entry_bytes() {
            self.entries.insert(key, entry.clone());
        }
        Ok(entry)
    }
}
