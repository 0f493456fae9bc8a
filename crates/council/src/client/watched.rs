//! The tables whose last changes a gateway hears of with every timestamp.
//!
//! A gateway that has cached a table's rows must know, for each snapshot, that they are still
//! right. It takes every snapshot from the council anyway, so each request for timestamps lists the
//! tables that have been asked about lately, and the reply says when each last changed. A query
//! therefore validates the cache at no message of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::Client;
use crate::CouncilError;

/// These bound what the list adds to each request for timestamps.
const MAX_TABLES: usize = 256;
const FORGET_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct WatchedTables(BTreeMap<TableId, Watched>);

struct Watched {
    asked: Instant,
    report: Option<Report>,
}

/// What one reply with timestamps said of one table.
#[derive(Clone, Copy)]
struct Report {
    last_changed: Timestamp,
    /// The last of the reply's timestamps.
    upto: Timestamp,
    /// The version of the reservations in the reply.
    reservations: u64,
}

impl WatchedTables {
    /// The tables to list in the next request.
    pub fn wanted(&mut self) -> Vec<TableId> {
        if !self.0.is_empty() {
            let now = Instant::now();
            self.0.retain(|_, watched| now - watched.asked < FORGET_AFTER);
        }
        self.0.keys().copied().collect()
    }

    /// Records the reply that issued the timestamps ending with `upto`.
    pub fn learn(
        &mut self,
        changes: impl Iterator<Item = (TableId, Timestamp)>,
        upto: Timestamp,
        reservations: u64,
    ) {
        for (table, last_changed) in changes {
            if let Some(Watched { report, .. }) = self.0.get_mut(&table)
                && report.is_none_or(|older| older.upto < upto)
            {
                *report = Some(Report { last_changed, upto, reservations });
            }
        }
    }

    /// Watches the table from now on, and gives its latest report if that covers `snapshot`.
    fn ask(&mut self, table: TableId, snapshot: Timestamp) -> Option<Report> {
        if self.0.len() >= MAX_TABLES && !self.0.contains_key(&table) {
            let stalest = self.0.iter().min_by_key(|(_, watched)| watched.asked);
            self.0.remove(&stalest.map(|(table, _)| *table)?);
        }
        let asked = Instant::now();
        let watched = self.0.entry(table).or_insert(Watched { asked, report: None });
        watched.asked = asked;
        watched.report.filter(|report| snapshot <= report.upto)
    }
}

impl Client {
    /// A timestamp at or above that of every commit to `table` which `snapshot` shows. The read
    /// must have been [declared](Self::declare_reads). This usually sends nothing if the table has
    /// been asked about lately.
    pub async fn last_changed(
        &self,
        table: TableId,
        snapshot: Timestamp,
    ) -> Result<Timestamp, CouncilError> {
        // A commit can be backdated to before the snapshot after the report was made. It held a
        // reservation, and declaring the read made sure that this client has heard that it ended.
        let reservations = self.cache.reservations.lock().version();
        let report = self.cache.watched.lock().ask(table, snapshot);
        if let Some(report) = report.filter(|report| report.reservations >= reservations) {
            return Ok(report.last_changed);
        }
        let now = self.timestamp().await?.timestamp;
        let report = self.cache.watched.lock().ask(table, now);
        Ok(report.map_or(now, |report| report.last_changed))
    }
}
