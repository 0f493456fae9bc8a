//! MVCC garbage collection, and the enforcement of the undo budget.
//!
//! Each slice's horizon follows the council's, which is the oldest snapshot in use. Before-images
//! below it are dropped, so a snapshot that is held for long makes them pile up. When they fill the
//! budget, the horizon is moved past that snapshot, and its next read fails with "snapshot too
//! old". Snapshots of the last few seconds are never passed, so that short queries do not pay for a
//! long one.
//!
//! The history that `AS OF` reads has only what is left of the budget, and of the disk. A worker
//! that has too much asks the council to advance the history horizon, which is one for the whole
//! system. That history is never counted against a transaction.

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
/// Each file of history takes memory too, so it is charged at least this fraction of the budget.
const MAX_HISTORY_FILES: u64 = 16_384;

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
    pub(crate) async fn trim_history(self, store: Arc<Store>, undo_budget: u64, disk_reserve: u64) {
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
            self.limit_history(undo_budget, used, disk_reserve).await;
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

    /// The size of each piece of history on this worker, after the history horizon that frees it.
    pub(crate) fn history(&self) -> Vec<(Timestamp, u64)> {
        let mut pieces = Vec::new();
        for copy in self.fallback.copies() {
            let state = copy.inspect();
            pieces.extend(state.rows().archived_files());
            let former =
                |table| Some((self.council.replaced_at(table)?, state.rows().size(table).bytes));
            pieces.extend(state.rows().tables().into_iter().filter_map(former));
        }
        pieces
    }

    /// Gives up the oldest history, if there is more than may be kept.
    async fn limit_history(&self, undo_budget: u64, used: u64, disk_reserve: u64) {
        let (mut pieces, horizon) = (self.history(), self.council.history_horizon());
        let bytes: u64 = pieces.iter().map(|(_, bytes)| bytes).sum();
        pieces.retain(|(until, _)| *until > horizon);
        if pieces.is_empty() {
            return;
        }
        // Files are deleted a little later, so a writer that is filling the disk needs a head
        // start.
        let free = self.host.disk.free_bytes().unwrap_or(u64::MAX);
        let on_disk = free.saturating_add(bytes).saturating_sub(4 * disk_reserve) / 2;
        let (mut in_budget, mut on_disk) = (Some(undo_budget.saturating_sub(used)), Some(on_disk));
        pieces.sort_unstable();
        let first_excess = pieces.iter().rev().find(|&&(_, bytes)| {
            let charge = bytes.max(undo_budget / MAX_HISTORY_FILES);
            in_budget = in_budget.and_then(|left| left.checked_sub(charge));
            on_disk = on_disk.and_then(|left| left.checked_sub(bytes));
            in_budget.is_none() || on_disk.is_none()
        });
        if let Some(&(until, _)) = first_excess
            && self.council.forget_history(until).await.is_ok()
        {
            probe!("worker: history is given up");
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
            let history_horizon = self.council.history_horizon().min(horizon);
            let (rows, drops) = (state.rows(), !dropped.is_empty());
            let expires = rows.history_horizon() < history_horizon && (drops || rows.has_history());
            if expires || (rows.horizon() < horizon && (drops || rows.undo_bytes() > 0)) {
                let change = Change::AdvanceHorizons { horizon, history_horizon };
                state.append_lazily(Entry::housekeeping(change));
            }
            for table in dropped {
                state.append_lazily(Entry::housekeeping(Change::DropTable(table)));
            }
        }
    }
}
