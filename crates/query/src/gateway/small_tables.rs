//! Fragments that read only small tables run at the gateway, over columns in its table cache.
//!
//! A dashboard looks up a name or a region with values that it has never used before, so caching
//! the fragment's result would seldom help. Whole columns serve any filter. The gateway then acts
//! as the fragment's only task, as it does in [`pushback`](super::pushback).

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::{concat_batches, filter_record_batch};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::StreamExt;
use understudy_dispatch::{Batches, Failure};
use understudy_host::codec;
use understudy_operators::{
    Fragment, Gather, Operation, Plan, Scan, is_light, nodes_of, over_rows, relabel,
};
use understudy_planner::{BroadcastRows, CacheDependency, TableCache, TableSize, Tuning};
use understudy_rows::{Filter, TableId};
use understudy_storage::passing;
use understudy_values::{SqlState, held_bytes};
use xxhash_rust::xxh3::xxh3_128;

use super::pushback::suits_gateway;
use super::{Attempt, direct};

/// The gateway tests this many rows in less time than it takes to ask one worker for them.
const MAX_ROWS: f64 = 50e3;
/// It searches a table that is so many times as large, if it would otherwise have to ask so many
/// workers for each multiple.
const MAX_MULTIPLE: usize = 8;
const WORKERS_PER_MULTIPLE: usize = 16;

/// Sizes in rows are estimates, and say nothing of long texts.
const MAX_BYTES: usize = 8 << 20;

/// The most rows to search at the gateway, in place of asking so many workers.
fn max_rows(workers: usize) -> f64 {
    MAX_ROWS * (workers / WORKERS_PER_MULTIPLE).clamp(1, MAX_MULTIPLE) as f64
}

/// Those of a query's tables that it may read from the cache, with their rows. A query of nothing
/// but small tables costs little on a few workers, and there shows the user whether their rows can
/// be reached.
pub(super) fn among(
    sizes: &HashMap<TableId, Arc<TableSize>>,
    workers: usize,
    tuning: &Tuning,
) -> Vec<(TableId, f64)> {
    let all = sizes.iter().map(|(table, size)| (*table, size.rows));
    let small = Vec::from_iter(all.filter(|(_, rows)| *rows <= max_rows(workers)));
    let pays = small.len() < sizes.len() || workers > tuning.max_workers_for_small_tables;
    if pays && tuning.pushback_rows > 0 { small } else { Vec::new() }
}

/// Whether [`run`] is worth trying for a fragment that would have this many tasks.
pub(super) fn suit(attempt: &Attempt, fragment: &Fragment, tasks: usize) -> bool {
    let Some(cache) = &attempt.context.table_cache else { return false };
    let is_cacheable = |scan: &Scan| {
        // The whole of a larger table is cached as a broadcast, and need not be kept twice.
        let most = if scan.filter.conditions.is_empty() { MAX_ROWS } else { max_rows(tasks) };
        rows_of(attempt, scan) <= most && cache.is_unchanged(scan.table.id)
    };
    let has_many_tasks = tasks > attempt.context.tuning.max_workers_for_small_tables;
    nodes_of(&fragment.plan).filter_map(Scan::of).all(is_cacheable)
        && nodes_of(&fragment.plan)
            .all(|node| suits_gateway(node) && (has_many_tasks || is_light(node)))
}

fn rows_of(attempt: &Attempt, scan: &Scan) -> f64 {
    let small = attempt.small_tables.iter().find(|(table, _)| *table == scan.table.id);
    small.map_or(f64::INFINITY, |(_, rows)| *rows)
}

/// Whether [`run`] is likely to find all that it needs in the cache, and so to visit no worker.
pub(super) fn are_at_hand(attempt: &Attempt, fragment: &Fragment, tasks: usize) -> bool {
    let Some(cache) = &attempt.context.table_cache else { return false };
    let mut scans = nodes_of(&fragment.plan).filter_map(Scan::of);
    suit(attempt, fragment, tasks)
        && scans.all(|scan| cache.has(fingerprint_of(&whole_columns(scan))))
}

/// All of the fragment's rows, unless some table turns out not to be worth caching.
pub(super) async fn run(
    attempt: &Arc<Attempt>,
    fragment: &Fragment,
    tasks: usize,
    context: &Arc<TaskContext>,
) -> Result<Option<Batches>> {
    let cache = attempt.context.table_cache.as_deref().expect("the fragment suits the cache");
    let scans = nodes_of(&fragment.plan).filter_map(|node| Some((node, Scan::of(node)?)));
    let mut rows = Vec::new();
    for (node, scan) in Vec::from_iter(scans) {
        let whole = whole_columns(scan);
        let Some(columns) = cached_or_fetched(attempt, cache, &whole, tasks, context).await? else {
            return Ok(None);
        };
        rows.push(select(node, scan, &whole.projection, &columns.rows)?);
    }
    attempt.start(&fragment.plan, over_rows(&fragment.plan, rows)?, context.clone()).map(Some)
}

/// A scan of every row of the columns that `scan` gives or tests.
fn whole_columns(scan: &Scan) -> Scan {
    let tested = scan.filter.conditions.iter().filter_map(|it| scan.table.position_of(it.column));
    let mut projection = Vec::from_iter(scan.projection.iter().copied().chain(tested));
    projection.sort_unstable();
    projection.dedup();
    Scan { projection, filter: Filter::default(), is_large: false, groups: None, ..scan.clone() }
}

fn fingerprint_of(whole: &Scan) -> u128 {
    xxh3_128(&codec::encode(whole))
}

async fn cached_or_fetched(
    attempt: &Arc<Attempt>,
    cache: &TableCache,
    whole: &Scan,
    tasks: usize,
    context: &Arc<TaskContext>,
) -> Result<Option<Arc<BroadcastRows>>> {
    let (table, snapshot) = (whole.table.id, attempt.context.snapshot);
    let fingerprint = fingerprint_of(whole);
    if let Some((columns, _)) = cache.get(fingerprint, snapshot).await {
        return Ok(Some(columns));
    }
    let (feedback, rows) = (&attempt.gateway.feedback, rows_of(attempt, whole).max(MAX_ROWS));
    if feedback.were_too_many(fingerprint as u64) {
        return Ok(None);
    }
    let schema = whole.table.schema_of(whole.projection.iter().copied());
    let plan = whole.clone().plan(schema.clone(), Vec::new());
    let fragment = Fragment::new(attempt.context.next_fragment(), plan, rows);
    let assignments = attempt.route(&fragment, false);
    // A lookup on one worker must not become a request to thousands.
    let max_tasks = tasks.max(attempt.context.tuning.max_workers_for_small_tables);
    if assignments.len() > max_tasks || !cache.is_unchanged(table) {
        return Ok(None);
    }
    // The fragment itself may need only slices that can be reached.
    if assignments.iter().any(|(worker, _)| attempt.caller.node.peers.is_suspect(*worker)) {
        return Ok(None);
    }
    let gather = Gather { fragment, order: None };
    let mut fetching = direct::from_workers(attempt, &gather, assignments, context)?;
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while let Some(batch) = fetching.next().await {
        let batch = match batch.map_err(Failure::from) {
            Ok(batch) => batch,
            Err(Failure::Sql(error)) if error.state != SqlState::SYSTEM_ERROR => {
                return Err(Failure::Sql(error).into());
            }
            Err(_) => return Ok(None),
        };
        bytes += batch.columns().iter().map(|column| held_bytes(column)).sum::<usize>();
        if bytes > MAX_BYTES {
            match rows > MAX_ROWS {
                // Its joins still count on its broadcasts being cached.
                true => feedback.note_too_many(fingerprint as u64),
                false => cache.bypass(table),
            }
            return Ok(None);
        }
        batches.push(relabel(batch, &schema)?);
    }
    let columns = BroadcastRows::new(&concat_batches(&schema, &batches)?)?;
    cache.insert(fingerprint, columns.clone(), CacheDependency { table, since: snapshot });
    Ok(Some(columns))
}

/// What `scan`, which is the operation of `node`, gives of a table whose columns at `positions`
/// are `columns`.
fn select(
    node: &Plan,
    scan: &Scan,
    positions: &[usize],
    columns: &RecordBatch,
) -> Result<RecordBatch> {
    let index_of = |position| positions.binary_search(&position).expect("it was fetched");
    let passes = scan.filter.conditions.iter().filter_map(|condition| {
        let column = columns.column(index_of(scan.table.position_of(condition.column)?));
        Some(passing(column, &condition.test))
    });
    let projected = Vec::from_iter(scan.projection.iter().copied().map(index_of));
    let projected = relabel(columns.project(&projected)?, &node.schema())?;
    Ok(match passes.reduce(|all, one| &all & &one) {
        Some(passes) => filter_record_batch(&projected, &BooleanArray::from(passes))?,
        None => projected,
    })
}
