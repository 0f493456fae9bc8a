//! MVCC garbage collection, and the enforcement of the undo budget.
//!
//! Each slice's horizon follows the council's, which is the oldest snapshot in use. Before-images
//! below it are dropped, so a snapshot that is held for long makes them pile up. When they fill the
//! budget, the horizon is moved past that snapshot, and its next read fails with "snapshot too
//! old". Snapshots of the last few seconds are never passed, so that short queries do not pay for a
//! long one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use understudy_host::probe;
use understudy_placement::{Epoch, Timestamp};
use understudy_storage::{Change, Store};
use understudy_transaction::Entry;

use crate::Worker;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const SAFE_SNAPSHOT_AGE: Duration = Duration::from_secs(5);
const MAX_SAMPLES: usize = 64;

/// Timestamps that were issued while history was piling up, oldest first, and when each was noted.
#[derive(Default)]
struct TimestampSamples(VecDeque<(Instant, Timestamp)>);

impl TimestampSamples {
    fn note(&mut self, timestamp: Timestamp) {
        if self.0.len() == MAX_SAMPLES {
            self.0 = self.0.iter().copied().step_by(2).collect();
        }
        self.0.push_back((Instant::now(), timestamp));
    }

    /// The next step past `horizon`: the oldest snapshots are given up first, and no more than need
    /// be.
    fn take_after(&mut self, horizon: Timestamp) -> Option<Timestamp> {
        self.0.retain(|(_, timestamp)| *timestamp > horizon);
        self.0
            .pop_front_if(|(noted, _)| noted.elapsed() >= SAFE_SNAPSHOT_AGE)
            .map(|(_, timestamp)| timestamp)
    }
}

impl Worker {
    pub(crate) async fn trim_history(self, store: Arc<Store>, undo_budget: u64) {
        let (mut samples, mut horizon) = (TimestampSamples::default(), Timestamp::default());
        loop {
            self.fallback.sleep_aligned_or_idle(POLL_INTERVAL).await;
            horizon = horizon.max(self.council.horizon());
            self.advance_horizon(horizon);
            if store.has_dropped_files() {
                let store = store.clone();
                self.host.compute(move || store.evict_dropped_files()).await;
            }
            let used = self.participant.undo_usage().total_bytes;
            if used > undo_budget
                && self.participant.enforce_undo_budget().is_none()
                && let Some(forced) = samples.take_after(horizon)
            {
                probe!("worker: an old snapshot is given up");
                horizon = forced;
            }
            if used > undo_budget / 2
                && let Ok(stamp) = self.council.timestamp().await
            {
                samples.note(stamp.timestamp);
            }
        }
    }

    /// Logs nothing for a slice that has nothing to give up, so that an idle worker leaves its disk
    /// alone.
    fn advance_horizon(&self, horizon: Timestamp) {
        for copy in self.fallback.copies() {
            let Ok(mut state) = copy.primary(Epoch::default()) else { continue };
            let mut dropped = state.rows().tables();
            dropped.retain(|table| self.council.is_dropped(*table));
            // Read afterwards, so that it is past every snapshot that would find a dropped table
            // empty.
            let horizon = horizon.max(self.council.horizon());
            if state.rows().horizon() < horizon
                && (state.rows().undo_bytes() > 0 || !dropped.is_empty())
            {
                state.append_lazily(Entry::housekeeping(Change::AdvanceHorizon(horizon)));
            }
            for table in dropped {
                state.append_lazily(Entry::housekeeping(Change::DropTable(table)));
            }
        }
    }
}
