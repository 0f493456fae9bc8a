//! Estimates of the sizes of tables, for the planner.
//!
//! Rows are spread by a hash, so a few slices speak for all. An estimate that has aged is still given at
//! once, and renewed behind the caller's back.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use understudy_rows::TableId;
use understudy_storage::TableSize;

use super::Coordinator;
use crate::protocol::{Answer, Request};

const SLICES_SAMPLED: usize = 12;
const SAMPLING_PATIENCE: Duration = Duration::from_millis(250);
const MAX_TABLES: usize = 10_000;

/// A small table may be in the middle of being loaded, and mistaking a large table for a small one is costly.
const SMALL_ROWS: u64 = 100_000;
const SMALL_FRESH_FOR: Duration = Duration::from_secs(1);
const LARGE_FRESH_FOR: Duration = Duration::from_secs(10);

/// Each table's estimate, and when to renew it.
#[derive(Default)]
pub struct Sizes(Mutex<BTreeMap<TableId, (TableSize, Instant)>>);

impl Coordinator {
    /// A table's size over all slices, from a sample of them. Cached, and zero if none answers soon.
    pub async fn estimate(&self, table: TableId) -> TableSize {
        let known = self.0.sizes.0.lock().get_mut(&table).map(|(size, renew_at)| {
            let due = *renew_at <= Instant::now();
            if due {
                *renew_at = Instant::now() + SMALL_FRESH_FOR;
            }
            (*size, due)
        });
        match known {
            Some((size, false)) => size,
            Some((size, true)) if size.rows > 0 => {
                let coordinator = self.clone();
                self.host().spawn(async move { _ = coordinator.sample(table).await });
                size
            }
            _ => self.sample(table).await,
        }
    }

    pub(super) fn forget_size(&self, table: TableId) {
        self.0.sizes.0.lock().remove(&table);
    }

    async fn sample(&self, table: TableId) -> TableSize {
        let map = self.council().map();
        let slices = map.layout.slices();
        let sampled = slices.iter().step_by(slices.len().div_ceil(SLICES_SAMPLED));
        let requests = sampled.map(|slice| (slice.id, Request::Size(table))).collect();
        let mut answers = self.router().ask_all(&requests);
        let mut samples = Vec::new();
        while let Ok(Some((_, Ok(Answer::Size(size))))) = timeout(SAMPLING_PATIENCE, answers.next()).await {
            samples.push(size);
        }
        if samples.is_empty() {
            return TableSize::default();
        }
        let scaled = |part: fn(&TableSize) -> u64| {
            samples.iter().map(part).sum::<u64>() * slices.len() as u64 / samples.len() as u64
        };
        let size = TableSize {
            rows: scaled(|size| size.rows),
            bytes: scaled(|size| size.bytes),
            segments: scaled(|size| size.segments),
            recent_rows: scaled(|size| size.recent_rows),
        };
        let fresh_for = if size.rows < SMALL_ROWS { SMALL_FRESH_FOR } else { LARGE_FRESH_FOR };
        let mut sizes = self.0.sizes.0.lock();
        if sizes.len() >= MAX_TABLES {
            sizes.retain(|_, (_, renew_at)| *renew_at > Instant::now());
        }
        sizes.insert(table, (size, Instant::now() + fresh_for));
        size
    }
}
