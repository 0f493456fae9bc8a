//! Small tables that the gateway has relayed before, kept so that the next join with one needs no round to fetch it.
//!
//! Nobody tells a gateway when a table changes. Instead whoever uses kept rows takes on a [`Premise`]: that the table
//! has had no commit since they were read. The query's own tasks check it at the query's own snapshot, and nothing is
//! shown to the client until all have. If it is false the query runs again without the kept rows.

use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::time::Instant;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use crate::operators::Premise;
use crate::transport::Parcel;

/// So few that the cache has one shard, and an entry may take any part of it.
const EXPECTED_ENTRIES: usize = 32;
const TABLES_REMEMBERED: usize = 1024;

/// A table that has changed is likely to again, and each wrong guess wastes a round.
const DISTRUST: Duration = Duration::from_secs(10);

/// The rows of a relay, both as they are used at the gateway and as they are sent.
pub(crate) struct Relay {
    pub rows: RecordBatch,
    pub parcel: Arc<Parcel>,
}

pub(crate) struct Kept {
    /// By the fingerprint of the plan that gave them.
    relays: Cache<u128, (Arc<Relay>, Premise), ByBytes>,
    /// When each table was last found changed, and at what snapshot.
    changes: Cache<TableId, (Instant, Timestamp)>,
}

impl Kept {
    pub fn new(bytes: usize) -> Kept {
        let relays = Cache::with_weighter(EXPECTED_ENTRIES, bytes as u64, ByBytes);
        Kept { relays, changes: Cache::new(TABLES_REMEMBERED) }
    }

    pub fn is_calm(&self, table: TableId) -> bool {
        self.changes.get(&table).is_none_or(|(found, _)| found.elapsed() > DISTRUST)
    }

    /// Rows from a later snapshot are of no use: the premise speaks only of commits after them.
    pub fn get(&self, fingerprint: u128, snapshot: Timestamp) -> Option<(Arc<Relay>, Premise)> {
        let (relay, premise) = self.relays.get(&fingerprint)?;
        let refuted = self.changes.get(&premise.table.id).is_some_and(|(_, at)| at > premise.since);
        (premise.since <= snapshot && !refuted).then_some((relay, premise))
    }

    pub fn keep(&self, fingerprint: u128, relay: Arc<Relay>, premise: Premise) {
        self.relays.insert(fingerprint, (relay, premise));
    }

    pub fn note_change(&self, table: TableId, snapshot: Timestamp) {
        self.changes.insert(table, (Instant::now(), snapshot));
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<u128, (Arc<Relay>, Premise)> for ByBytes {
    fn weight(&self, _: &u128, (relay, _): &(Arc<Relay>, Premise)) -> u64 {
        (size_of::<Premise>() + relay.parcel.encoded().len() + relay.rows.get_array_memory_size()) as u64
    }
}
