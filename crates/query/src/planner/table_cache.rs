//! The table cache: small tables kept at the gateway, with optimistic validation at each use.
//!
//! A join with a small table would otherwise cost a round trip to every worker just to fetch it.
//! Nobody tells a gateway when a table changes. Instead, a query that uses cached rows takes on a
//! [`CacheDependency`]: the condition that the table has had no commit since they were read. It
//! goes ahead as if that were true, and `gateway/cache_validation.rs` checks it.
//!
//! The invariants:
//!
//! - No row, end of rows or SQL error reaches the client until every dependency has been validated.
//!   If one fails, the query runs again and bypasses the cache.
//! - An entry serves only snapshots at or after the one at which it was read.
//! - A transaction that has written neither reads the cache nor fills it, since it sees rows of its
//!   own. Nor does a statement that writes, since its rows cannot be held back.
//!
//! Entries are never updated in place, and there are no invalidation messages or leases. A table
//! that is found to have changed just bypasses the cache for ten seconds.

use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::time::Instant;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use crate::operators::CacheDependency;
use crate::transport::CachedBroadcast;

/// So few that the cache has one shard, and an entry may take any part of it.
const EXPECTED_ENTRIES: usize = 32;
const TABLES_REMEMBERED: usize = 1024;

/// A table that has changed is likely to again, and each wrong guess wastes a round.
const BYPASS_AFTER_CHANGE: Duration = Duration::from_secs(10);

/// The rows of a gateway broadcast, both as they are used at the gateway and as they are sent.
pub(crate) struct BroadcastRows {
    pub rows: RecordBatch,
    pub broadcast: Arc<CachedBroadcast>,
}

pub(crate) struct TableCache {
    /// By the fingerprint of the plan that gave them.
    entries: Cache<u128, (Arc<BroadcastRows>, CacheDependency), ByBytes>,
    /// When each table was last found changed, and at what snapshot.
    changes: Cache<TableId, (Instant, Timestamp)>,
}

impl TableCache {
    pub fn new(bytes: usize) -> TableCache {
        let entries = Cache::with_weighter(EXPECTED_ENTRIES, bytes as u64, ByBytes);
        TableCache { entries, changes: Cache::new(TABLES_REMEMBERED) }
    }

    /// Whether the table has not recently been found to have changed. This is only a hint that
    /// caching it will pay.
    pub fn is_unchanged(&self, table: TableId) -> bool {
        self.changes.get(&table).is_none_or(|(found, _)| found.elapsed() > BYPASS_AFTER_CHANGE)
    }

    /// Rows that were read at a later snapshot are of no use, because validation looks only for
    /// commits after they were read.
    pub fn get(
        &self,
        fingerprint: u128,
        snapshot: Timestamp,
    ) -> Option<(Arc<BroadcastRows>, CacheDependency)> {
        let (rows, dependency) = self.entries.get(&fingerprint)?;
        let is_stale =
            self.changes.get(&dependency.table.id).is_some_and(|(_, at)| at > dependency.since);
        (dependency.since <= snapshot && !is_stale).then_some((rows, dependency))
    }

    pub fn insert(&self, fingerprint: u128, rows: Arc<BroadcastRows>, dependency: CacheDependency) {
        self.entries.insert(fingerprint, (rows, dependency));
    }

    /// Records that validation failed for `table` at `snapshot`.
    pub fn note_change(&self, table: TableId, snapshot: Timestamp) {
        self.changes.insert(table, (Instant::now(), snapshot));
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
