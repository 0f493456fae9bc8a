//! The table cache: small tables kept at the gateway, and validated before each use.
//!
//! A join with a small table would otherwise cost a round trip to every worker just to fetch it.
//! Each entry has a [`CacheDependency`]: the condition that its table has had no commit since the
//! rows were read. Every commit names its tables to the council, and every snapshot comes from the
//! council with the last changes of the tables that are cached. So checking that condition usually
//! takes no message.
//!
//! The invariants:
//!
//! - An entry is used only after its dependency has been validated for the query's snapshot.
//! - An entry serves only snapshots at or after the one at which it was read.
//! - A transaction that has written neither reads the cache nor fills it, since it sees rows of its
//!   own.
//!
//! Entries are never updated in place, and there are no invalidation messages or leases. A table
//! that is found to have changed just bypasses the cache for ten seconds.

use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::time::Instant;
use understudy_council::Client;
use understudy_dispatch::{CachedBroadcast, compact, encode_batches};
use understudy_host::miniature::Shortcut;
use understudy_operators::lookup_keys;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

/// So few that the cache has one shard, and an entry may take any part of it.
const EXPECTED_ENTRIES: usize = 32;
const TABLES_REMEMBERED: usize = 1024;

/// A table that has changed is likely to again, so plans should not count on its being cached.
const BYPASS_AFTER_CHANGE: Duration = Duration::from_secs(10);

/// The rows of a gateway broadcast, both as they are used at the gateway and as they are sent.
pub struct BroadcastRows {
    pub rows: RecordBatch,
    pub broadcast: Arc<CachedBroadcast>,
    pub lookup_keys: Vec<usize>,
}

impl BroadcastRows {
    pub fn new(rows: &RecordBatch) -> Result<Arc<BroadcastRows>> {
        let rows = compact(rows)?;
        let broadcast = CachedBroadcast::new(encode_batches([&rows])?);
        Ok(Arc::new(BroadcastRows { lookup_keys: lookup_keys(&rows), rows, broadcast }))
    }
}

/// The condition that a table is as it was at the snapshot `since`.
#[derive(Clone, Copy, Debug)]
pub struct CacheDependency {
    pub table: TableId,
    pub since: Timestamp,
}

pub struct TableCache {
    council: Client,
    /// By the fingerprint of the plan that gave them.
    entries: Cache<u128, (Arc<BroadcastRows>, CacheDependency), ByBytes>,
    /// When each table was last found changed.
    changes: Cache<TableId, Instant>,
}

impl TableCache {
    pub fn new(council: Client, bytes: usize) -> TableCache {
        let entries = Cache::with_weighter(EXPECTED_ENTRIES, bytes as u64, ByBytes);
        TableCache { council, entries, changes: Cache::new(TABLES_REMEMBERED) }
    }

    /// Whether the table has not recently been found to have changed. This is only a hint that
    /// caching it will pay.
    pub fn is_unchanged(&self, table: TableId) -> bool {
        self.changes.get(&table).is_none_or(|found| found.elapsed() > BYPASS_AFTER_CHANGE)
    }

    /// The rows that the plan with this fingerprint gives at `snapshot`, if they are cached.
    pub async fn get(
        &self,
        fingerprint: u128,
        snapshot: Timestamp,
    ) -> Option<(Arc<BroadcastRows>, CacheDependency)> {
        let (rows, dependency) = self.entries.get(&fingerprint)?;
        let holds = self.holds(dependency, snapshot).await;
        holds.then_some((rows, dependency)).inspect(|_| Shortcut::TableCache.note())
    }

    /// Whether [`get`](Self::get) will give rows, unless their table has just changed.
    pub fn has(&self, fingerprint: u128) -> bool {
        self.entries.contains_key(&fingerprint)
    }

    /// Whether `snapshot` surely shows the table as the dependency's own snapshot did. An earlier
    /// one never does, because a commit may lie between the two.
    pub async fn holds(&self, dependency: CacheDependency, snapshot: Timestamp) -> bool {
        let CacheDependency { table, since } = dependency;
        if snapshot <= since {
            return snapshot == since;
        }
        let last_changed = self.council.last_changed(table, snapshot).await;
        let holds = last_changed.is_ok_and(|last_changed| last_changed <= since);
        if !holds {
            self.bypass(table);
        }
        holds
    }

    /// Advises against caching the table for a while.
    pub fn bypass(&self, table: TableId) {
        self.changes.insert(table, Instant::now());
    }

    pub fn insert(&self, fingerprint: u128, rows: Arc<BroadcastRows>, dependency: CacheDependency) {
        self.entries.insert(fingerprint, (rows, dependency));
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<u128, (Arc<BroadcastRows>, CacheDependency)> for ByBytes {
    fn weight(&self, _: &u128, (rows, _): &(Arc<BroadcastRows>, CacheDependency)) -> u64 {
        (size_of::<CacheDependency>()
            + rows.broadcast.encoded().len()
            + rows.rows.get_array_memory_size()) as u64
    }
}
