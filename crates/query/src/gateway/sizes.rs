//! What a gateway knows of its tables' sizes: samples from a few workers, kept fresh by the queries
//! that use them.
//!
//! Rows are spread by a hash, so a few workers speak for any number. A query waits for a sample
//! only if there is no recent one, never waits long, and never fails for want of one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use understudy_placement::{Layout, SliceId};
use understudy_rows::{TableId, TableShape};
use understudy_transaction::ReadView;

use crate::dispatch::RetryState;
use crate::node::Node;
use crate::planner::{TableSize, extrapolate};
use crate::transport::{Reply, Request};

const REFRESH_AFTER: Duration = Duration::from_secs(2);
const EXPIRES_AFTER: Duration = Duration::from_secs(20);
const SAMPLE_WAIT: Duration = Duration::from_millis(250);
const COLUMNS_WAIT: Duration = Duration::from_secs(1);
const WORKERS_COUNTED: usize = 16;
const WORKERS_SAMPLED: usize = 2;
const TABLES_KEPT: usize = 4096;

#[derive(Default)]
pub(crate) struct Sizes(Mutex<HashMap<TableId, Entry>>);

type Coming = Shared<BoxFuture<'static, Option<Arc<TableSize>>>>;

struct Entry {
    asked_at: Instant,
    latest: Coming,
    before: Option<Arc<TableSize>>,
}

impl Sizes {
    pub async fn of(
        &self,
        node: &Arc<Node>,
        table: &Arc<TableShape>,
        view: ReadView,
    ) -> Option<Arc<TableSize>> {
        let (latest, before) = {
            let mut entries = self.0.lock();
            if entries.get(&table.id).is_none_or(|entry| entry.asked_at.elapsed() > REFRESH_AFTER) {
                if entries.len() >= TABLES_KEPT {
                    entries.retain(|_, entry| entry.asked_at.elapsed() < REFRESH_AFTER);
                }
                let trusted = entries
                    .remove(&table.id)
                    .filter(|entry| entry.asked_at.elapsed() < EXPIRES_AFTER);
                let before = trusted
                    .and_then(|entry| entry.latest.peek().cloned().flatten().or(entry.before));
                let latest = measure(node.clone(), table.clone(), view).boxed().shared();
                node.host.spawn(latest.clone().map(drop));
                entries.insert(table.id, Entry { asked_at: Instant::now(), latest, before });
            }
            (entries[&table.id].latest.clone(), entries[&table.id].before.clone())
        };
        if before.is_some() { latest.peek().cloned().flatten().or(before) } else { latest.await }
    }

    /// What was last measured, however long ago.
    pub fn known(&self, table: TableId) -> Option<Arc<TableSize>> {
        let entries = self.0.lock();
        let entry = entries.get(&table)?;
        entry.latest.peek().cloned().flatten().or_else(|| entry.before.clone())
    }

    pub fn forget(&self, table: TableId) {
        self.0.lock().remove(&table);
    }
}

async fn measure(
    node: Arc<Node>,
    table: Arc<TableShape>,
    view: ReadView,
) -> Option<Arc<TableSize>> {
    let map = node.council.map();
    let slices = map.layout.slices();
    let assignments = RetryState::default().assign(&node, &map, counted_slices(&map.layout));
    let asked = assignments.into_iter().enumerate().map(|(nth, (worker, slices))| {
        let request = Request::Sample {
            table: table.clone(),
            view: view.clone(),
            slices,
            with_columns: nth < WORKERS_SAMPLED,
        };
        node.peers.call(worker, &request).map(move |answer| (nth < WORKERS_SAMPLED, answer))
    });
    let (mut asked, began) = (FuturesUnordered::from_iter(asked), Instant::now());
    // Without columns every condition would seem to leave one row, and the gateway would be sent a
    // large table.
    let (mut samples, mut has_columns) = (Vec::new(), false);
    let wait = |has_columns| match has_columns {
        _ if !node.settings.bypasses_late_workers() => Duration::MAX,
        true => SAMPLE_WAIT.saturating_sub(began.elapsed()),
        false => COLUMNS_WAIT.saturating_sub(began.elapsed()),
    };
    while let Ok(Some((with_columns, answer))) = timeout(wait(has_columns), asked.next()).await {
        if let Ok(Reply::Sample(sample)) = answer {
            has_columns |= with_columns;
            samples.push(sample);
        }
    }
    has_columns.then(|| Arc::new(extrapolate(&table, &samples, slices.len())))
}

fn counted_slices(layout: &Layout) -> impl Iterator<Item = SliceId> {
    let led_by = |worker| layout.slices_on(worker).filter(move |slice| slice.primary == worker);
    layout.workers().take(WORKERS_COUNTED).flat_map(led_by).map(|slice| slice.id)
}

#[cfg(test)]
mod tests {
    use understudy_placement::WorkerId;

    use super::*;

    #[test]
    fn as_many_slices_are_counted_however_the_clusters_are_numbered() {
        let clusters =
            (0..16).rev().map(|first| (0..4).map(|nth| WorkerId(first + 16 * nth)).collect());
        let layout = Layout::try_from(clusters.collect::<Vec<Vec<_>>>()).unwrap();
        assert_eq!(counted_slices(&layout).count(), WORKERS_COUNTED * 3);
    }
}
