//! Partial aggregates of single segments, kept from one query to the next.
//!
//! A cache of whole results is useless on a table that changes all day. But nearly all of that
//! table is segments that seldom change, and storage gives each an identity that stands for as long
//! as its visible rows do. An entry is named by the plan and the segment, and is used as it is only
//! by a reader with the identity that it was made for. So nothing is ever invalidated. Any other
//! reader aggregates just the rows by which the two differ, and adds or
//! [retracts](super::retraction) those.
//!
//! Two things keep the cost of a repeated query from growing through the day. The older chunks of
//! recent rows have identities too, and are cached as segments are. And the states of all of a
//! task's segments are cached once more, already merged.
//!
//! The plan may join the segment's rows to small tables that the gateway has broadcast. Their rows,
//! or a hash of them, are part of the encoded plan, so the entry's name stands for those too.

use std::fmt;
use std::slice::from_ref;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use understudy_storage::{PartView, Seen};

use super::part_cache::{Covered, Entry, Named};
use super::retraction::Retraction;
use crate::batches::Batches;
use crate::node::provided;
use crate::operators::compiled::{for_many_rows, top_operator};
use crate::operators::reading::parallel::threads_for;
use crate::operators::reading::queue::Shared;
use crate::operators::reading::scan::Parts;
use crate::operators::{
    Given, Operation, Plan, RunningTask, Scan, nodes_of, relabel, with_like_inputs,
};
use crate::pools::{PriorityPool, leave_caller};

/// A part with fewer rows to examine is not cached, because the plan that would be started for it
/// costs more than many scans of them do. A chunk has less time in which to repay that.
const MIN_SEGMENT_ROWS: usize = 512;
const MIN_CHUNK_ROWS: usize = 2048;

/// The states of fewer segments than this are not worth caching together.
const MIN_MERGED_SEGMENTS: usize = 3;

/// A larger part takes a while to aggregate, and may have to be read from the disk.
const MAX_ROWS_IN_PLACE: usize = 8 << 10;

/// With more segments than this to aggregate, a large scan uses several threads.
const MAX_SERIAL_SEGMENTS: usize = 4;
/// So does any other, if they store more rows than this.
const MAX_SERIAL_ROWS: usize = 16 << 20;

/// If more than one row in this many has changed, an entry is made afresh.
const ROWS_PER_CHANGE: usize = 4;

/// Caches a partial aggregate for each segment. Its input is an operator that merges partial
/// states, and below that are the partial aggregate and one scan. No operator between the aggregate
/// and the scan may be volatile, or look at more than one of the scan's rows. The merging operator
/// is run only if some segment's states are cached, or are about to be.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PerPart {
    /// A hash of the encoded partial aggregate. It is worked out only as the plan is sent, so that
    /// nothing can change the plan afterwards.
    pub(crate) fingerprint: Option<u128>,
    /// The worker works this out.
    #[serde(skip)]
    retraction: Option<Retraction>,
}

impl PerPart {
    pub fn with_fingerprint(fingerprint: Option<u128>) -> PerPart {
        PerPart { fingerprint, retraction: None }
    }

    /// The partial aggregate whose results the node `plan` caches.
    pub fn partial_beneath(plan: &Plan) -> &Plan {
        plan.children()[0].children()[0]
    }
}

/// `plan` with plain partial aggregates in place of those that no earlier query has run here. So
/// queries that never repeat pay nothing, and evict nothing.
pub(crate) fn only_if_repeated(plan: &Plan, running: &RunningTask) -> Result<Plan> {
    if let Some(per_part) = PerPart::of(plan) {
        let (partial, fingerprint) = (PerPart::partial_beneath(plan), per_part.fingerprint);
        if !fingerprint.is_some_and(|it| running.cache.is_repeated(it, running.caller.query)) {
            return Ok(partial.clone());
        }
        let per_part = PerPart { fingerprint, retraction: Retraction::of(top_operator(partial)) };
        return Ok(per_part.in_place_of(plan, vec![plan.children()[0].clone()]));
    }
    let inputs = plan.children().into_iter().map(|input| only_if_repeated(input, running));
    let inputs = inputs.collect::<Result<Vec<_>>>()?;
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
}

/// A task's parts, by what the cache has for them.
#[derive(Default)]
struct Sorted {
    /// The segments that have entries, though perhaps for other rows, and those entries.
    segments: Vec<Named>,
    entries: Vec<Arc<Entry>>,
    /// States that can be used as they are.
    found: Vec<Arc<Entry>>,
    /// These should be cached, and have no entry or one for other rows.
    missing: Vec<(Named, Option<Arc<Entry>>)>,
    rest: Parts,
}

fn batches_of(entries: Vec<Arc<Entry>>) -> Batches {
    stream::iter(entries.into_iter().flat_map(|entry| entry.states.clone())).map(Ok).boxed()
}

/// One run of a [`PerPart`].
struct Run {
    node: Arc<PerPart>,
    fingerprint: u128,
    merging: Plan,
    /// The partial aggregate as it is run for a whole part.
    for_parts: OnceLock<Plan>,
    scan: Plan,
    running: Arc<RunningTask>,
    context: Arc<TaskContext>,
}

impl Run {
    fn sort(&self, parts: Parts, scan: &Scan) -> Sorted {
        let mut sorted = Sorted::default();
        for (slice, whole) in parts {
            for part in whole.split(MIN_CHUNK_ROWS) {
                let Some(identity) = part.identity() else {
                    sorted.rest.push((slice, part));
                    continue;
                };
                let (named, is_segment) = (Named { slice, part, identity }, identity.is_lasting());
                let min_rows = if is_segment { MIN_SEGMENT_ROWS } else { MIN_CHUNK_ROWS };
                // A damaged part is for the scan to report.
                let is_large =
                    || named.part.examines_at_least(min_rows, &scan.filter).unwrap_or(false);
                match self.entry_of(from_ref(&named)) {
                    Some(entry) if is_segment => {
                        sorted.segments.push(named);
                        sorted.entries.push(entry);
                    }
                    Some(entry) => sorted.found.push(entry),
                    None if is_large() => sorted.missing.push((named, None)),
                    None => sorted.rest.push((slice, named.part)),
                }
            }
        }
        sorted
    }

    fn entry_of(&self, parts: &[Named]) -> Option<Arc<Entry>> {
        self.running.cache.get(&(self.fingerprint, Covered::of(parts)))
    }

    async fn keep(&self, parts: &[Named], states: Batches) -> Result<Arc<Entry>> {
        let states: Vec<_> = states.try_collect().await?;
        self.running.cache.keep(self.fingerprint, parts, &states)
    }

    fn aggregate(&self, parts: Parts) -> Result<Batches> {
        self.aggregate_with(self.merging.children()[0], parts)
    }

    /// The plan's state is not reset between runs, so that they share the hash tables of its joins.
    fn aggregate_with(&self, partial: &Plan, parts: Parts) -> Result<Batches> {
        Ok(partial.execute(0, Shared::new(&self.scan, Some(parts)).provide(&self.context)?)?)
    }

    fn merge(&self, states: Batches) -> Result<Batches> {
        let states = Given::once(states).in_place_of(self.merging.children()[0], Vec::new());
        Ok(with_like_inputs(&self.merging, vec![states])?.execute(0, self.context.clone())?)
    }

    /// Brings an entry for other rows of these parts up to date, if that can be done.
    async fn update(&self, entry: Arc<Entry>, parts: &[Named]) -> Result<Option<Arc<Entry>>> {
        if entry.is_for(parts) {
            return Ok(Some(entry));
        }
        let Some((retraction, [added, deleted])) =
            self.node.retraction.as_ref().and_then(|it| Some((it, changes(&entry, parts)?)))
        else {
            return Ok(None);
        };
        let mut all: Vec<RecordBatch> = entry.states.clone();
        if !added.is_empty() || !deleted.is_empty() {
            // The rows may have to be read from the disk.
            leave_caller().await;
        }
        if !added.is_empty() {
            let both = batches_of(vec![entry]).chain(self.aggregate(added)?);
            all = self.merge(both.boxed())?.try_collect().await?;
        }
        if !deleted.is_empty() {
            let deleted: Vec<_> = self.merge(self.aggregate(deleted)?)?.try_collect().await?;
            let Some(left) = retraction.apply(&all, &deleted) else { return Ok(None) };
            all = left;
        }
        self.running.cache.keep(self.fingerprint, parts, &all).map(Some)
    }

    /// Moves the segments that have entries to those that are found or missing.
    async fn resolve(&self, sorted: &mut Sorted) -> Result<()> {
        let Sorted { segments, entries, found, missing, .. } = sorted;
        if segments.len() >= MIN_MERGED_SEGMENTS
            && let Some(merged) = self.entry_of(segments)
            && let Some(merged) = self.update(merged, segments).await?
        {
            found.push(merged);
            return Ok(());
        }
        let (mut current, mut states) = (Vec::new(), Vec::new());
        for (named, entry) in segments.drain(..).zip(entries.drain(..)) {
            if entry.is_for(from_ref(&named)) {
                current.push(named);
                states.push(entry);
            } else {
                missing.push((named, Some(entry)));
            }
        }
        if current.len() >= MIN_MERGED_SEGMENTS {
            states = vec![self.keep(&current, self.merge(batches_of(states))?).await?];
        }
        found.extend(states);
        Ok(())
    }

    async fn compute(self: Arc<Self>, named: Named, old: Option<Arc<Entry>>) -> Result<Arc<Entry>> {
        if let Some(old) = old
            && let Some(entry) = self.update(old, from_ref(&named)).await?
        {
            return Ok(entry);
        }
        let partial = self.for_parts.get().expect("it is made before any part is computed");
        let states = self.aggregate_with(partial, vec![(named.slice, named.part.clone())])?;
        self.keep(from_ref(&named), states).await
    }

    async fn start(self: Arc<Self>) -> Result<Batches> {
        let scan = Scan::of(&self.scan).expect("it is a scan");
        let mut sorted = self.sort(scan.parts(&self.running).await?, scan);
        self.resolve(&mut sorted).await?;
        let Sorted { found, missing, rest, .. } = sorted;
        if missing.is_empty() && found.is_empty() {
            return self.aggregate(rest);
        } else if missing.is_empty() && found.len() == 1 && rest.is_empty() {
            return Ok(batches_of(found));
        }
        if !missing.is_empty() {
            _ = self.for_parts.set(for_many_rows(self.merging.children()[0])?);
        }
        let sizes = || missing.iter().map(|(named, _)| named.part.stored_rows());
        if sizes().any(|rows| rows > MAX_ROWS_IN_PLACE) {
            leave_caller().await;
        }
        let is_long = missing.len() > MAX_SERIAL_SEGMENTS
            && (scan.is_large || sizes().sum::<usize>() > MAX_SERIAL_ROWS);
        let threads = if is_long { threads_for(&self.running).max(1) } else { 1 };
        let (run, pool) = (self.clone(), self.running.task.pool.max(PriorityPool::Steady));
        let computed = stream::iter(missing).map(move |(named, old)| {
            let (pools, computing) =
                (run.running.caller.node.pools.clone(), run.clone().compute(named, old));
            async move {
                Result::<Batches>::Ok(batches_of(vec![match threads {
                    1 => computing.await?,
                    _ => pools.run(pool, computing.err_into()).await?,
                }]))
            }
        });
        let computed = computed.buffer_unordered(threads).try_flatten();
        self.merge(batches_of(found).chain(self.aggregate(rest)?).chain(computed).boxed())
    }
}

/// The rows of `parts` that the entry lacks, and those that it has and should not, if they are few.
fn changes(entry: &Entry, parts: &[Named]) -> Option<[Parts; 2]> {
    let mut changes = [Parts::new(), Parts::new()];
    for (Named { slice, part, identity }, (old_identity, old)) in parts.iter().zip(&entry.rows) {
        if identity == old_identity {
            continue;
        }
        for (found, rows) in
            changes.iter_mut().zip(differences(part, &part.seen()?, old.as_ref()?)?)
        {
            found.extend(rows.map(|rows| (*slice, rows)));
        }
    }
    Some(changes)
}

/// The rows of a part that are only among the `new`, and only among the `old`, if they are few.
pub(super) fn differences(
    part: &PartView,
    new: &Seen,
    old: &Seen,
) -> Option<[Option<PartView>; 2]> {
    let both = [part.difference(new, old), part.difference(old, new)];
    let are_few = both.iter().all(|(_, count)| count * ROWS_PER_CHANGE <= part.stored_rows());
    are_few.then(|| both.map(|(rows, count)| (count > 0).then_some(rows)))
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
        let scan = nodes_of(&merging).find(|node| Scan::of(node).is_some()).cloned();
        let scan = scan.ok_or_else(|| internal_datafusion_err!("no scan"))?;
        let for_parts = OnceLock::new();
        let run =
            Arc::new(Run { node: self, fingerprint, merging, for_parts, scan, running, context });
        Ok(run.start().try_flatten_stream().map(move |batch| relabel(batch?, &schema)).boxed())
    }
}

impl fmt::Display for PerPart {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Cached for each segment")
    }
}
