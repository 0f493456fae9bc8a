//! Partial aggregates of single segments, kept from one query to the next.
//!
//! A cache of whole results is useless on a table that changes all day. But nearly all of that
//! table is segments that do not change, and storage gives each an identity that stands for as long
//! as its visible rows do. So an entry is named by that identity and by the plan, and is never
//! invalidated: it just stops being asked for.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use understudy_placement::SliceId;
use understudy_storage::PartIdentity;

use super::scan::{ChosenParts, Parts};
use super::{Given, Operation, Plan, RunningTask, Scan, nodes_of, relabel, with_like_inputs};
use crate::batches::{Batches, compact};
use crate::node::provided;

/// A segment with fewer rows to examine is not cached, because scanning them costs less than
/// starting a plan for that segment.
const MIN_ROWS: usize = 2048;
const MAX_ENTRY_BYTES: usize = 1 << 20;
const PLANS_REMEMBERED: usize = 4096;

/// Caches a partial aggregate for each segment. Its input is an operator that merges partial
/// states, and below that are the partial aggregate and one scan. No operator between the aggregate
/// and the scan may be volatile, or look at more than one row. The merging operator is run only if
/// some segment's states are cached, or are about to be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PerPart {
    /// A hash of the encoded partial aggregate.
    pub fingerprint: u128,
}

impl PerPart {
    /// The partial aggregate whose results the node `plan` caches.
    pub(super) fn partial_beneath(plan: &Plan) -> &Plan {
        plan.children()[0].children()[0]
    }
}

type EntryKey = (u128, SliceId, PartIdentity);
type Entry = Arc<[RecordBatch]>;

pub(crate) struct PartCache {
    /// A plan is cached from its second run, so that queries which never repeat pay nothing and
    /// evict nothing.
    seen: Cache<u128, ()>,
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
}

impl Operation for PerPart {
    const NAME: &str = "PerPart";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, merging, fingerprint) =
            (provided::<RunningTask>(&context)?, inputs[0].clone(), self.fingerprint);
        let input = merging.children()[0].clone();
        let cache = running.cache.clone();
        if cache.seen.get(&fingerprint).is_none() {
            cache.seen.insert(fingerprint, ());
            return Ok(input
                .execute(0, context)?
                .map(move |batch| relabel(batch?, &schema))
                .boxed());
        }
        let batches = async move {
            let scan = nodes_of(&input)
                .find_map(Scan::of)
                .ok_or_else(|| internal_datafusion_err!("no scan"))?;
            let (mut found, mut missing, mut rest) = (Vec::new(), Vec::new(), Parts::new());
            for (slice, parts) in scan.parts(&running).await? {
                let mut uncached = Vec::new();
                for part in parts {
                    let key = part.identity().map(|identity| (fingerprint, slice, identity));
                    // A damaged part is for the scan to report.
                    let is_large =
                        || part.examines_at_least(MIN_ROWS, &scan.filter).unwrap_or(false);
                    match key.map(|key| (key, cache.entries.get(&key))) {
                        Some((_, Some(entry))) => found.extend(entry.iter().cloned()),
                        Some((key, None)) if is_large() => missing.push((key, part)),
                        _ => uncached.push(part),
                    }
                }
                rest.push((slice, uncached));
            }
            let (partial, merging_context) = (input.clone(), context.clone());
            let aggregate = move |parts: Parts| -> Result<Batches> {
                let config =
                    context.session_config().clone().with_extension(Arc::new(ChosenParts(parts)));
                Ok(reset_plan_states(input.clone())?
                    .execute(0, running.caller.node.context(config))?
                    .boxed())
            };
            let rest = aggregate(rest)?;
            if found.is_empty() && missing.is_empty() {
                return Ok(rest);
            }
            let computed = futures::stream::iter(missing).then(move |(key, part)| {
                let (computing, cache) = (aggregate(vec![(key.1, vec![part])]), cache.clone());
                async move {
                    let batches: Vec<_> = computing?.try_collect().await?;
                    let entry = batches.iter().map(compact).collect::<Result<Entry>>()?;
                    if bytes_of(&entry) <= MAX_ENTRY_BYTES {
                        cache.entries.insert(key, entry);
                    }
                    Result::<_>::Ok(futures::stream::iter(batches).map(Ok))
                }
            });
            let all =
                futures::stream::iter(found).map(Ok).chain(rest).chain(computed.try_flatten());
            let states = Given::once(all.boxed()).in_place_of(&partial, Vec::new());
            Result::<Batches>::Ok(
                with_like_inputs(&merging, vec![states])?.execute(0, merging_context)?.boxed(),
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
