//! Partial aggregates of single segments, kept from one query to the next.
//!
//! A cache of whole results is useless on a table that changes all day. But nearly all of that
//! table is segments that do not change, and storage gives each an identity that stands for as long
//! as its visible rows do. So an entry is named by that identity and by the plan, and is never
//! invalidated: it just stops being asked for.
//!
//! Two things keep the cost of a repeated query from growing through the day. The older chunks of
//! recent rows have identities too, and are cached as segments are. And the states of all of a
//! task's segments are cached once more, already merged.
//!
//! The plan may join the segment's rows to small tables that the gateway has broadcast. Their rows,
//! or a hash of them, are part of the encoded plan, so the entry's name stands for those too.

use std::convert::Infallible;
use std::fmt;
use std::hash::Hash;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use understudy_placement::SliceId;
use understudy_storage::{PartIdentity, PartView};
use xxhash_rust::xxh3::Xxh3;

use crate::batches::{Batches, compact};
use crate::node::provided;
use crate::operators::compiled::for_many_rows;
use crate::operators::reading::parallel::threads_for;
use crate::operators::reading::scan::{ChosenParts, Parts};
use crate::operators::{
    Given, Operation, Plan, RunningTask, Scan, nodes_of, relabel, with_like_inputs,
};
use crate::pools::{PriorityPool, leave_caller};
use crate::transport::QueryId;

/// A part with fewer rows to examine is not cached, because the plan that would be started for it
/// costs more than many scans of them do. A chunk has less time in which to repay that.
const MIN_SEGMENT_ROWS: usize = 512;
const MIN_CHUNK_ROWS: usize = 2048;
const MAX_ENTRY_BYTES: usize = 1 << 20;
const PLANS_REMEMBERED: usize = 4096;

/// The states of fewer segments than this are not worth caching together.
const MIN_MERGED_SEGMENTS: usize = 3;

/// A larger part takes a while to aggregate, and may have to be read from the disk.
const MAX_ROWS_IN_PLACE: usize = 8 << 10;

/// With more segments than this to aggregate, a large scan uses several threads.
const MAX_SERIAL_SEGMENTS: usize = 4;

/// Caches a partial aggregate for each segment. Its input is an operator that merges partial
/// states, and below that are the partial aggregate and one scan. No operator between the aggregate
/// and the scan may be volatile, or look at more than one of the scan's rows. The merging operator
/// is run only if some segment's states are cached, or are about to be.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PerPart {
    /// A hash of the encoded partial aggregate. It is worked out only as the plan is sent, so that
    /// nothing can change the plan afterwards.
    pub(crate) fingerprint: Option<u128>,
}

impl PerPart {
    /// The partial aggregate whose results the node `plan` caches.
    pub fn partial_beneath(plan: &Plan) -> &Plan {
        plan.children()[0].children()[0]
    }
}

/// `plan` with plain partial aggregates in place of those that no earlier query has run here. So
/// queries that never repeat pay nothing, and evict nothing.
pub(crate) fn only_if_repeated(plan: &Plan, running: &RunningTask) -> Result<Plan> {
    if let Some(per_part) = PerPart::of(plan) {
        let (seen, query) = (&running.cache.seen, running.caller.query);
        let first_query = per_part.fingerprint.map(|fingerprint| {
            let Ok(first) = seen.get_or_insert_with(&fingerprint, || Ok::<_, Infallible>(query));
            first
        });
        let is_repeated = first_query.is_some_and(|first| first != query);
        return Ok(if is_repeated { plan } else { PerPart::partial_beneath(plan) }.clone());
    }
    let inputs = plan.children().into_iter().map(|input| only_if_repeated(input, running));
    let inputs = inputs.collect::<Result<Vec<_>>>()?;
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

/// The plan's fingerprint, and the rows that it was run over.
type EntryKey = (u128, Covered);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Covered {
    One(SliceId, PartIdentity),
    /// A hash of the keys of several segments.
    Several(u128),
}

type Entry = Arc<[RecordBatch]>;

pub(crate) struct PartCache {
    /// The first query to run each plan. That may have several tasks on this worker.
    seen: Cache<u128, QueryId>,
    entries: Cache<EntryKey, Entry, ByBytes>,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<EntryKey, Entry> for ByBytes {
    fn weight(&self, _: &EntryKey, entry: &Entry) -> u64 {
        (2 * size_of::<(EntryKey, Entry)>() + bytes_of(entry)) as u64
    }
}

fn bytes_of(entry: &Entry) -> usize {
    entry.iter().map(RecordBatch::get_array_memory_size).sum()
}

impl PartCache {
    pub fn new(bytes: usize) -> PartCache {
        let entries = Cache::with_weighter(bytes / (16 << 10), bytes as u64, ByBytes);
        PartCache { seen: Cache::new(PLANS_REMEMBERED), entries }
    }

    /// Gives the states, and keeps them unless they are too large.
    fn keep(&self, key: EntryKey, states: &[RecordBatch]) -> Result<Entry> {
        let entry = states.iter().map(compact).collect::<Result<Entry>>()?;
        if bytes_of(&entry) <= MAX_ENTRY_BYTES {
            self.entries.insert(key, entry.clone());
        }
        Ok(entry)
    }
}

/// A task's parts, by what the cache has for them.
#[derive(Default)]
struct Sorted {
    /// The states of the segments that are cached.
    segments: Vec<(Covered, Entry)>,
    /// Those of the chunks of recent rows that are.
    found: Vec<Entry>,
    /// These are not cached, and should be.
    missing: Vec<(EntryKey, SliceId, PartView)>,
    rest: Parts,
}

impl Sorted {
    fn of(parts: Parts, scan: &Scan, fingerprint: u128, cache: &PartCache) -> Sorted {
        let mut sorted = Sorted::default();
        for (slice, parts) in parts {
            let mut rest = Vec::new();
            for part in parts.into_iter().flat_map(|part| part.split(MIN_CHUNK_ROWS)) {
                let Some(identity) = part.identity() else {
                    rest.push(part);
                    continue;
                };
                let key @ (_, covered) = (fingerprint, Covered::One(slice, identity));
                let min_rows =
                    if identity.is_lasting() { MIN_SEGMENT_ROWS } else { MIN_CHUNK_ROWS };
                // A damaged part is for the scan to report.
                let is_large = || part.examines_at_least(min_rows, &scan.filter).unwrap_or(false);
                match cache.entries.get(&key) {
                    Some(entry) if identity.is_lasting() => sorted.segments.push((covered, entry)),
                    Some(entry) => sorted.found.push(entry),
                    None if is_large() => sorted.missing.push((key, slice, part)),
                    None => rest.push(part),
                }
            }
            sorted.rest.push((slice, rest));
        }
        sorted
    }
}

fn batches_of(entries: Vec<Entry>) -> Batches {
    futures::stream::iter(entries.into_iter().flat_map(|entry| entry.to_vec())).map(Ok).boxed()
}

impl Operation for PerPart {
    const NAME: &str = "PerPart";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, merging) = (provided::<RunningTask>(&context)?, inputs[0].clone());
        let fingerprint = self.fingerprint.expect("only a repeated plan keeps this node");
        let input = merging.children()[0].clone();
        let cache = running.cache.clone();
        let batches = async move {
            let scan = nodes_of(&input)
                .find_map(Scan::of)
                .ok_or_else(|| internal_datafusion_err!("no scan"))?;
            let parts = scan.parts(&running).await?;
            let Sorted { segments, mut found, missing, rest } =
                Sorted::of(parts, scan, fingerprint, &cache);
            let (partial, merging_context) = (input.clone(), context.clone());
            let merge = |states: Batches| {
                let states = Given::once(states).in_place_of(&partial, Vec::new());
                with_like_inputs(&merging, vec![states])?.execute(0, merging_context.clone())
            };
            if segments.len() < MIN_MERGED_SEGMENTS {
                found.extend(segments.into_iter().map(|(_, entry)| entry));
            } else {
                let mut hasher = Xxh3::new();
                segments.iter().for_each(|(covered, _)| covered.hash(&mut hasher));
                let key = (fingerprint, Covered::Several(hasher.digest128()));
                found.push(match cache.entries.get(&key) {
                    Some(merged) => merged,
                    None => {
                        let states =
                            batches_of(segments.into_iter().map(|(_, entry)| entry).collect());
                        cache.keep(key, &merge(states)?.try_collect::<Vec<_>>().await?)?
                    }
                });
            }
            if found.len() == 1 && missing.is_empty() && rest.iter().all(|(_, it)| it.is_empty()) {
                return Ok(batches_of(found));
            }
            if missing.iter().any(|(_, _, part)| part.stored_rows() > MAX_ROWS_IN_PLACE) {
                leave_caller().await;
            }
            let is_long = scan.is_large && missing.len() > MAX_SERIAL_SEGMENTS;
            let threads = if is_long { threads_for(&running).max(1) } else { 1 };
            let (pools, pool) =
                (running.caller.node.pools.clone(), running.task.pool.max(PriorityPool::Steady));
            let for_segments = match missing.is_empty() {
                true => input.clone(),
                false => for_many_rows(&input)?,
            };
            // Its state is not reset between runs, so that they share the hash tables of its joins.
            let aggregate = move |input: &Plan, parts: Parts| -> Result<Batches> {
                let config =
                    context.session_config().clone().with_extension(Arc::new(ChosenParts(parts)));
                Ok(input.execute(0, running.caller.node.context(config))?.boxed())
            };
            let rest = aggregate(&input, rest)?;
            if found.is_empty() && missing.is_empty() {
                return Ok(rest);
            }
            let computed = futures::stream::iter(missing).map(move |(key, slice, part)| {
                let (computing, cache) =
                    (aggregate(&for_segments, vec![(slice, vec![part])]), cache.clone());
                let pools = pools.clone();
                async move {
                    let collecting = computing?.try_collect::<Vec<_>>();
                    let batches = match threads {
                        1 => collecting.await?,
                        _ => pools.run(pool, collecting.err_into()).await?,
                    };
                    cache.keep(key, &batches).map(|entry| batches_of(vec![entry]))
                }
            });
            let computed = computed.buffer_unordered(threads).try_flatten();
            Result::<Batches>::Ok(
                merge(batches_of(found).chain(rest).chain(computed).boxed())?.boxed(),
            )
        };
        Ok(batches.try_flatten_stream().map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for PerPart {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Cached for each segment")
    }
}
