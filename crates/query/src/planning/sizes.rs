//! What a gateway knows of its tables' sizes: samples from a few workers, kept fresh by the queries that use them.
//!
//! Rows are spread by a hash, so a few workers speak for any number. A query waits for a sample only if there is
//! no recent one, never waits long, and never fails for want of one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use understudy_placement::{Layout, SliceId};
use understudy_rows::{ColumnId, ColumnType, TableId, TableShape, Value};
use understudy_transaction::ReadView;

use crate::node::Node;
use crate::running::RetryState;
use crate::transport::{Reply, Request};

const REFRESH_AFTER: Duration = Duration::from_secs(2);
const EXPIRES_AFTER: Duration = Duration::from_secs(20);
const SAMPLE_WAIT: Duration = Duration::from_millis(250);
const COLUMNS_WAIT: Duration = Duration::from_secs(1);
const WORKERS_COUNTED: usize = 16;
const WORKERS_SAMPLED: usize = 2;
const TABLES_KEPT: usize = 4096;

/// A value that is sampled less often than this may be common only by chance.
const MIN_COMMON: usize = 16;

/// One worker's answer for some of its slices.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub slices: usize,
    pub rows: u64,
    /// Without those that are deleted or not yet committed.
    pub live_rows: u64,
    pub columns: Vec<ColumnSample>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ColumnSample {
    pub column: ColumnId,
    pub range: Option<(Value, Value)>,
    pub sampled: usize,
    /// How many different values there were among those sampled.
    pub different: usize,
    /// How many of those sampled had the most common value.
    pub commonest: usize,
}

#[derive(Debug, Default)]
pub(crate) struct TableSize {
    pub rows: f64,
    pub live_rows: f64,
    pub columns: HashMap<ColumnId, ColumnSize>,
}

#[derive(Debug)]
pub(crate) struct ColumnSize {
    pub distinct: f64,
    /// The share of the rows that have its most common value, if that stands out.
    pub commonest: f64,
    pub range: Option<(f64, f64)>,
}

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
                let trusted =
                    entries.remove(&table.id).filter(|entry| entry.asked_at.elapsed() < EXPIRES_AFTER);
                let before =
                    trusted.and_then(|entry| entry.latest.peek().cloned().flatten().or(entry.before));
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

async fn measure(node: Arc<Node>, table: Arc<TableShape>, view: ReadView) -> Option<Arc<TableSize>> {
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
    // Without columns every condition would seem to leave one row, and the gateway would be sent a large table.
    let (mut samples, mut has_columns) = (Vec::new(), false);
    let wait = |has_columns| match has_columns {
        _ if node.settings.patient => Duration::MAX,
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

fn extrapolate(table: &TableShape, samples: &[Sample], all_slices: usize) -> TableSize {
    let counted: usize = samples.iter().map(|sample| sample.slices).sum();
    let counted_rows: u64 = samples.iter().map(|sample| sample.rows).sum();
    let rows = counted_rows as f64 * all_slices as f64 / counted as f64;
    let size = |position: usize| {
        let column = &table.columns[position];
        let found =
            || samples.iter().flat_map(|sample| &sample.columns).filter(|found| found.column == column.id);
        let ranges = found().filter_map(|found| found.range.as_ref());
        let ranges = ranges.filter_map(|(least, greatest)| Some((magnitude(least)?, magnitude(greatest)?)));
        let range = ranges.reduce(|(a, b), (c, d)| (a.min(c), b.max(d)));
        let fullest = found().max_by_key(|found| found.sampled).filter(|found| found.sampled > 0);
        let whole = matches!(
            column.column_type,
            ColumnType::Int16 | ColumnType::Int32 | ColumnType::Int64 | ColumnType::Date
        );
        let distinct = match (range, fullest) {
            _ if table.key == [position] => rows,
            (Some((least, greatest)), _) if whole => greatest - least + 1.0,
            // Each worker sees other values of a distribution column, so its repeats prove little.
            (_, Some(found)) if found.different * 2 <= found.sampled && table.distribution != [position] => {
                found.different as f64
            }
            (_, Some(found)) => rows * found.different as f64 / found.sampled as f64,
            (_, None) => rows,
        };
        // A sample takes the first rows of segments, so it exaggerates the column by which they are sorted.
        let skewed =
            fullest.filter(|found| found.commonest >= MIN_COMMON && table.order.first() != Some(&position));
        let commonest = skewed.map_or(0.0, |found| found.commonest as f64 / found.sampled as f64);
        (column.id, ColumnSize { distinct: distinct.min(rows).max(1.0), commonest, range })
    };
    let live_rows = samples.iter().map(|sample| sample.live_rows).sum::<u64>() as f64 * all_slices as f64
        / counted as f64;
    TableSize { rows, live_rows, columns: (0..table.columns.len()).map(size).collect() }
}

/// Where a value lies on a line, if its type has one.
pub(super) fn magnitude(value: &Value) -> Option<f64> {
    match value {
        Value::Integer(integer) => Some(*integer as f64),
        Value::Numeric(unscaled) => Some(*unscaled as f64),
        Value::Float(float) => Some(float.0).filter(|float| float.is_finite()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use understudy_placement::WorkerId;

    use super::*;

    #[test]
    fn as_many_slices_are_counted_however_the_clusters_are_numbered() {
        let clusters = (0..16).rev().map(|first| (0..4).map(|nth| WorkerId(first + 16 * nth)).collect());
        let layout = Layout::try_from(clusters.collect::<Vec<Vec<_>>>()).unwrap();
        assert_eq!(counted_slices(&layout).count(), WORKERS_COUNTED * 3);
    }
}
