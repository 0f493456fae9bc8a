//! What a gateway knows of its tables' sizes: samples from a few workers, kept fresh by the queries
//! that use them.
//!
//! Rows are spread by a hash, so a few workers speak for any number. A query waits for a sample
//! only if there is no recent one, never waits long, and never fails for want of one.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use understudy_dispatch::{Assignment, Node, Reply, Request, RetryState, Sample};
use understudy_placement::{Hashing, Layout, SliceId};
use understudy_planner::{ENOUGH_SAMPLED, TableSize, extrapolate};
use understudy_rows::{Filter, TableId, TableShape};
use understudy_transaction::ReadView;

const REFRESH_AFTER: Duration = Duration::from_secs(2);
const EXPIRES_AFTER: Duration = Duration::from_secs(20);
const SAMPLE_WAIT: Duration = Duration::from_millis(250);
const FIRST_ANSWER_WAIT: Duration = Duration::from_secs(1);
const WORKERS_COUNTED: usize = 16;
const CLUSTERS_COUNTED: usize = 64;
const MIN_WORKERS_SAMPLED: usize = 2;
/// Columns are sampled again only after this time, or once the counts of the rows have changed.
const RESAMPLE_AFTER: Duration = Duration::from_secs(30);
const TABLES_KEPT: usize = 4096;

#[derive(Default)]
pub(crate) struct Sizes(Mutex<HashMap<TableId, Entry>>);

type Coming = Shared<BoxFuture<'static, Option<Measured>>>;

struct Entry {
    asked_at: Instant,
    latest: Coming,
    before: Option<Measured>,
}

#[derive(Clone)]
struct Measured {
    size: Arc<TableSize>,
    sampled_at: Instant,
}

impl Measured {
    /// Whether it is still good for a table whose rows have just been `counted`.
    fn stands(&self, table: &TableShape, counted: &TableSize) -> bool {
        let size = &self.size;
        self.sampled_at.elapsed() < RESAMPLE_AFTER
            && (size.rows, size.live_rows) == (counted.rows, counted.live_rows)
            && table.columns.iter().all(|column| size.columns.contains_key(&column.id))
    }
}

impl Sizes {
    pub async fn of(
        &self,
        node: &Arc<Node>,
        table: &Arc<TableShape>,
        view: ReadView,
    ) -> Option<Arc<TableSize>> {
        // The size is kept for every reader of the table, so it must be today's.
        let today =
            table.as_of.map(|_| Arc::new(TableShape { as_of: None, ..TableShape::clone(table) }));
        let table = today.as_ref().unwrap_or(table);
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
                let latest = measure(node.clone(), table.clone(), view, before.clone());
                let latest = latest.boxed().shared();
                node.host.spawn(latest.clone().map(drop));
                entries.insert(table.id, Entry { asked_at: Instant::now(), latest, before });
            }
            (entries[&table.id].latest.clone(), entries[&table.id].before.clone())
        };
        let measured = match before {
            Some(_) => latest.peek().cloned().flatten().or(before),
            None => latest.await,
        };
        measured.map(|it| it.size)
    }

    /// What was last measured, however long ago.
    pub fn known(&self, table: TableId) -> Option<Arc<TableSize>> {
        let entries = self.0.lock();
        let entry = entries.get(&table)?;
        entry.latest.peek().cloned().flatten().or_else(|| entry.before.clone()).map(|it| it.size)
    }

    pub fn forget(&self, table: TableId) {
        self.0.lock().remove(&table);
    }
}

/// Counts the rows on some workers, and then samples the columns on those that have most.
async fn measure(
    node: Arc<Node>,
    table: Arc<TableShape>,
    view: ReadView,
    before: Option<Measured>,
) -> Option<Measured> {
    let (map, began) = (node.council.map(), Instant::now());
    let ask = async |assignments: Vec<Assignment>, with_columns| {
        let call = |assignment: Assignment| {
            let (table, view, slices) = (table.clone(), view.clone(), assignment.1.clone());
            let request = Request::Sample { table, view, slices, with_columns };
            node.peers.call(assignment.0, &request).map(|answer| (assignment, answer))
        };
        let mut asked = FuturesUnordered::from_iter(assignments.into_iter().map(call));
        let mut samples = Vec::new();
        let wait = |has_none| match has_none {
            _ if !node.bypasses_late_workers() => Duration::MAX,
            true => FIRST_ANSWER_WAIT.saturating_sub(began.elapsed()),
            false => SAMPLE_WAIT.saturating_sub(began.elapsed()),
        };
        while let Ok(Some((from, answer))) = timeout(wait(samples.is_empty()), asked.next()).await {
            if let Ok(Reply::Sample(sample)) = answer {
                samples.push((from, sample));
            }
        }
        samples.sort_by_key(|((worker, _), sample)| (Reverse(sample.rows), *worker));
        samples.into_iter().unzip::<_, _, Vec<_>, Vec<_>>()
    };
    let all = map.layout.slices_for_filter(&table, &Filter::default());
    let counted = counted_slices(&map.layout, Hashing::of(&table), &all, table.id);
    let counted = avoiding(counted, &node.host.slices_that_seem_down(&map));
    let (mut fullest, counts) =
        ask(RetryState::default().assign(&node, &map, counted), false).await;
    let size_by = |samples: &[Sample]| {
        extrapolate(&table, &counts, samples, all.len(), map.layout.worker_count())
    };
    if let Some(before) = before.filter(|it| it.stands(&table, &size_by(&[]))) {
        return Some(before);
    }
    fullest.truncate(workers_to_sample(&counts));
    let (_, samples) = ask(fullest, true).await;
    // Without columns every condition would seem to leave one row, and the gateway would be sent a
    // large table. The same would happen if all of its rows were in clusters that were not counted.
    let may_have_missed = matches!(Hashing::of(&table), Hashing::TwoLevel(_))
        && map.layout.clusters().len() > CLUSTERS_COUNTED
        && counts.iter().all(|count| count.rows == 0);
    (!samples.is_empty() && !may_have_missed)
        .then(|| Measured { size: Arc::new(size_by(&samples)), sampled_at: began })
}

/// How many of these, which come fullest first, have enough rows between them.
fn workers_to_sample(counts: &[Sample]) -> usize {
    let mut rows = 0;
    let is_needed = |count: &&Sample| {
        rows += count.rows;
        count.rows > 0 && rows - count.rows < ENOUGH_SAMPLED
    };
    counts.iter().take_while(is_needed).count().max(MIN_WORKERS_SAMPLED)
}

/// The slices that speak for `all` those of a table. Their workers are far apart, and differ
/// between tables, so that no machine is asked about everything by every gateway.
fn counted_slices(
    layout: &Layout,
    hashing: Hashing,
    all: &[SliceId],
    table: TableId,
) -> Vec<SliceId> {
    let led_by = |worker| layout.slices_on(worker).filter(move |slice| slice.primary == worker);
    let workers: Vec<_> = match hashing {
        Hashing::Narrow { .. } => return all.iter().copied().take(WORKERS_COUNTED).collect(),
        // Clusters hold unequal shares of such a table, and the members of one hold much the same.
        Hashing::TwoLevel(_) if layout.clusters().len() * 2 > WORKERS_COUNTED => {
            layout.clusters().iter().take(CLUSTERS_COUNTED).map(|members| members[0]).collect()
        }
        Hashing::TwoLevel(_) => layout.workers().take(WORKERS_COUNTED).collect(),
        _ => {
            let step = (layout.worker_count() / WORKERS_COUNTED).max(1);
            let first = (table.0 as usize).wrapping_mul(WORKERS_COUNTED + 1) % step;
            layout.workers().skip(first).step_by(step).take(WORKERS_COUNTED).collect()
        }
    };
    workers.into_iter().flat_map(led_by).map(|slice| slice.id).collect()
}

/// A slice that is down would cost every query the whole wait for a sample. It may only seem so,
/// and is still asked if there is no other.
fn avoiding(mut slices: Vec<SliceId>, down: &BTreeSet<SliceId>) -> Vec<SliceId> {
    if slices.iter().any(|slice| !down.contains(slice)) {
        slices.retain(|slice| !down.contains(slice));
    }
    slices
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
        assert_eq!(
            counted_slices(&layout, Hashing::OneLevel, &[], TableId(7)).len(),
            WORKERS_COUNTED * 3
        );
    }

    #[test]
    fn slices_that_seem_down_are_counted_only_for_want_of_others() {
        let down = BTreeSet::from([SliceId(0), SliceId(1)]);
        assert_eq!(avoiding(vec![SliceId(1), SliceId(2)], &down), [SliceId(2)]);
        assert_eq!(avoiding(vec![SliceId(1)], &down), [SliceId(1)]);
    }
}
