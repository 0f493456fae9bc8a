//! Partial aggregates of single segments, kept from one query to the next.
//!
//! A cache of whole results is useless on a table that changes all day. But nearly all of that
//! table is segments that seldom change, and storage gives each an identity that stands for as long
//! as its visible rows do. An entry is named by the plan and the segment, and is used as it is only
//! by a reader with the identity that it was made for. So nothing is ever invalidated. Any other
//! reader aggregates just the rows by which the two differ, and adds or
//! [retracts](super::retraction) those.
//!
//! Three things keep the cost of a repeated query from growing through the day. The older chunks of
//! recent rows have identities too, and are cached as segments are. Segments that give few rows
//! [share an entry](super::stretches). And the states of all of a task's grown segments are cached
//! once more, already merged, as are those of its small ones.
//!
//! The plan may join the segment's rows to small tables that the gateway has broadcast. Their rows,
//! or a hash of them, are part of the encoded plan, so the entry's name stands for those too.

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, PriorityPool, leave_caller};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_storage::{PartView, Seen};

use super::part_cache::{Covered, Entry, EntryKey, Named, PartCache};
use super::ranges::{Ranges, with_cuts};
use super::retraction::Retraction;
use super::rollups::rolled_up;
use super::stretches::{Sorted, Sorter, Stretch, entry_at, key_of};
use crate::environment::provided;
use crate::physical::compiled::{for_many_rows, for_rows_as_lately, top_operator};
use crate::physical::reading::parallel::threads_for;
use crate::physical::reading::queue::Shared;
use crate::physical::reading::scan::Parts;
use crate::physical::{
    Given, Operation, Plan, RunningTask, Scan, nodes_of, relabel, with_like_inputs,
};

/// The states of fewer stretches than this are not worth caching together.
const MIN_MERGED_STRETCHES: usize = 3;

const COSTLY_ROWS: f64 = 16e6;

/// A larger part takes a while to aggregate, and may have to be read from the disk.
const MAX_ROWS_IN_PLACE: usize = 8 << 10;

/// With more rows than this to examine, even a task that was expected to be short uses several
/// threads.
const MAX_SERIAL_ROWS: usize = 4 << 20;

/// If more than one row in this many has changed, an entry is made afresh.
const ROWS_PER_CHANGE: usize = 4;

/// Caches a partial aggregate for each segment. Its input is an operator that merges partial
/// states, and below that are the partial aggregate and one scan. No operator between the aggregate
/// and the scan may be volatile, or look at more than one of the scan's rows except to combine them
/// into states. The merging operator is run only if some segment's states are cached, or are about
/// to be.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PerPart {
    /// A hash of the encoded partial aggregate. It is worked out only as the plan is sent, so that
    /// nothing can change the plan afterwards.
    pub fingerprint: Option<u128>,
    /// About how many groups it has.
    pub groups: usize,
    /// Whether it reads so many rows that caching adds little to its first run.
    is_costly: bool,
    /// The worker works this out.
    #[serde(skip)]
    retraction: Option<Retraction>,
    /// Whether an earlier query has had the same ranges too. Only then are cut parts cached.
    #[serde(skip)]
    repeats_ranges: bool,
}

impl PerPart {
    /// For an aggregate of so many `groups`, whose scan gives so many `rows` on each worker.
    pub fn new(groups: f64, rows: f64) -> PerPart {
        PerPart {
            groups: groups as usize,
            is_costly: rows >= scaled(COSTLY_ROWS),
            ..PerPart::default()
        }
    }

    pub fn with_fingerprint(&self, fingerprint: Option<u128>) -> PerPart {
        PerPart { fingerprint, ..self.clone() }
    }

    /// The partial aggregate whose results the node `plan` caches.
    pub fn partial_beneath(plan: &Plan) -> &Plan {
        plan.children()[0].children()[0]
    }
}

/// `plan` with plain partial aggregates in place of those that no earlier query has run here. So
/// queries that never repeat pay nothing, and evict nothing, unless they are costly.
pub(crate) fn only_if_repeated(plan: &Plan, running: &RunningTask) -> Result<Plan> {
    if let Some(per_part) = PerPart::of(plan) {
        let (partial, fingerprint) = (PerPart::partial_beneath(plan), per_part.fingerprint);
        let is_repeated = |it| running.cache.is_repeated(it, running.caller.query);
        let scan = nodes_of(partial).find_map(Scan::of);
        let ranges = scan.and_then(|it| Ranges::of(it).all());
        let with_ranges = fingerprint.zip(ranges).map(|(it, all)| with_cuts(it, [Some(all)]));
        // The gateway knows better than the estimate, if it has chosen the quick pool.
        let is_costly = per_part.is_costly && running.task.pool > PriorityPool::Quick;
        let repeats_ranges = with_ranges.is_none_or(is_repeated);
        if !fingerprint.is_some_and(|it| is_repeated(it) || is_costly) {
            return Ok(partial.clone());
        }
        // Deleted rows are read as they are stored. If their group was counted under another row's
        // value, they might be taken out of a state that never had them.
        let has_samples = |it: &Scan| it.groups.iter().any(|groups| groups.has_samples_for(it));
        let retraction =
            Retraction::of(top_operator(partial)).filter(|_| !scan.is_some_and(has_samples));
        let per_part = PerPart { retraction, repeats_ranges, ..per_part.clone() };
        return Ok(per_part.in_place_of(plan, vec![plan.children()[0].clone()]));
    }
    let inputs = plan.children().into_iter().map(|input| only_if_repeated(input, running));
    let inputs = inputs.collect::<Result<Vec<_>>>()?;
    let is_unchanged =
        plan.children().into_iter().zip(&inputs).all(|(old, new)| Arc::ptr_eq(old, new));
    if is_unchanged { Ok(plan.clone()) } else { with_like_inputs(plan, inputs) }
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
    async fn keep(&self, key: EntryKey, parts: &[Named], states: Batches) -> Result<Arc<Entry>> {
        let states: Vec<_> = states.try_collect().await?;
        self.running.cache.keep(key, parts, &states)
    }

    fn aggregate(&self, parts: Parts) -> Result<Batches> {
        self.aggregate_with(self.merging.children()[0], parts)
    }

    fn aggregate_bundles(&self, bundles: Vec<RecordBatch>) -> Result<Batches> {
        let shared = Shared::new(&self.scan, Some(Parts::new()));
        *shared.bundles.lock() = bundles;
        Ok(self.merging.children()[0].execute(0, shared.provide(&self.context)?)?)
    }

    /// The plan's state is not reset between runs, so that they share the hash tables of its joins.
    fn aggregate_with(&self, partial: &Plan, parts: Parts) -> Result<Batches> {
        Ok(partial.execute(0, Shared::new(&self.scan, Some(parts)).provide(&self.context)?)?)
    }

    /// The same for parts that may have many rows, which so many threads then share.
    fn aggregate_many(&self, parts: Parts, threads: usize) -> Result<Batches> {
        let partial = self.for_parts.get().expect("it is made for a long scan");
        let threads @ 2.. = threads.min(parts.len()) else {
            return self.aggregate_with(partial, parts);
        };
        let context = Shared::new(&self.scan, Some(parts)).provide(&self.context)?;
        let RunningTask { caller, task, .. } = &*self.running;
        let start = |_| {
            let states = partial.execute(0, context.clone())?;
            Ok(caller.node.pools.stream(task.pool, states.err_into()))
        };
        let streams = (0..threads).map(start).collect::<Result<Vec<_>>>()?;
        Ok(stream::select_all(streams).err_into().boxed())
    }

    fn merge(&self, states: Batches) -> Result<Batches> {
        let states = Given::once(states).in_place_of(self.merging.children()[0], Vec::new());
        Ok(with_like_inputs(&self.merging, vec![states])?.execute(0, self.context.clone())?)
    }

    /// Brings an entry for other rows of these parts up to date, if that can be done.
    async fn update(
        &self,
        key: EntryKey,
        entry: Arc<Entry>,
        parts: &[Named],
    ) -> Result<Option<Arc<Entry>>> {
        if entry.is_for(parts) {
            return Ok(Some(entry));
        }
        let Some((retraction, [added, deleted])) = self
            .node
            .retraction
            .as_ref()
            .and_then(|it| Some((it, changes(&self.running.cache, &entry, parts)?)))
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
        Shortcut::CorrectedAggregate.note();
        self.running.cache.keep(key, parts, &all).map(Some)
    }

    /// Moves stretches that have entries to those that are found or missing.
    async fn resolve(&self, known: Vec<(Stretch, Arc<Entry>)>, sorted: &mut Sorted) -> Result<()> {
        let key_of_all = |all: &[Named]| {
            (with_cuts(self.fingerprint, all.iter().map(|named| named.cut)), Covered::of(all))
        };
        let (stretches, entries): (Vec<_>, Vec<_>) = known.into_iter().unzip();
        let all = Vec::from_iter(stretches.into_iter().flatten());
        if entries.len() >= MIN_MERGED_STRETCHES
            && let key = key_of_all(&all)
            && let Some(merged) = self.running.cache.get(&key)
            && let Some(merged) = self.update(key, merged, &all).await?
        {
            Shortcut::MergedAggregate.note();
            sorted.found.push(merged);
            return Ok(());
        }
        let (mut current, mut states, mut all) = (Vec::new(), Vec::new(), all.into_iter());
        for entry in entries {
            let stretch = Stretch::from_iter(all.by_ref().take(entry.rows.len()));
            if entry.is_for(&stretch) {
                current.extend(stretch);
                states.push(entry);
            } else {
                sorted.missing.push(stretch);
            }
        }
        if states.len() >= MIN_MERGED_STRETCHES {
            let merged = self.merge(batches_of(states))?;
            states = vec![self.keep(key_of_all(&current), &current, merged).await?];
        }
        sorted.found.extend(states);
        Ok(())
    }

    /// Another query may have made the entry since this one began.
    async fn compute(self: Arc<Self>, stretch: Stretch) -> Result<Arc<Entry>> {
        let key = key_of(self.fingerprint, &stretch[0]);
        if let Some(old) = entry_at(&self.running.cache, self.fingerprint, &stretch)
            && old.rows.len() == stretch.len()
            && let Some(entry) = self.update(key, old, &stretch).await?
        {
            return Ok(entry);
        }
        let partial = self.for_parts.get().expect("it is made before any part is computed");
        let parts = stretch.iter().map(|named| (named.slice, named.part.clone())).collect();
        self.keep(key, &stretch, self.aggregate_with(partial, parts)?).await
    }

    /// The states of some stretches. One that another query is computing is put off until last, so
    /// that queries which come together share the work, and yet none waits for another.
    fn compute_all(self: Arc<Self>, stretches: Vec<Stretch>, threads: usize) -> Batches {
        let (mut unseen, mut queue) = (stretches.len(), VecDeque::from(stretches));
        let next = move || loop {
            let stretch = queue.pop_front()?;
            let claim = self.running.cache.claim(key_of(self.fingerprint, &stretch[0]));
            let may_be_put_off = unseen > 0;
            unseen = unseen.saturating_sub(1);
            if claim.is_some() || !may_be_put_off {
                return Some((self.clone(), stretch, claim));
            }
            queue.push_back(stretch);
        };
        let computed = stream::iter(std::iter::from_fn(next)).map(move |(run, stretch, claim)| {
            let pools = run.running.caller.node.pools.clone();
            let pool = run.running.task.pool.max(PriorityPool::Steady);
            async move {
                let _claim = claim;
                Result::<Batches>::Ok(batches_of(vec![match threads {
                    1 => run.compute(stretch).await?,
                    _ => pools.run(pool, run.compute(stretch).err_into()).await?,
                }]))
            }
        });
        computed.buffer_unordered(threads).try_flatten().boxed()
    }

    async fn start(self: Arc<Self>) -> Result<Batches> {
        let (scan, cache) = (Scan::of(&self.scan).expect("it is a scan"), &*self.running.cache);
        let PerPart { repeats_ranges, groups, .. } = *self.node;
        let sorter = Sorter { cache, fingerprint: self.fingerprint, scan, repeats_ranges, groups };
        let (bundles, parts) = rolled_up(scan, &self.running, &self.context).await?;
        let mut sorted = sorter.sort(parts);
        for known in std::mem::take(&mut sorted.known) {
            self.resolve(known, &mut sorted).await?;
        }
        let Sorted { found, missing, missing_rows, rest, .. } = sorted;
        if !found.is_empty() {
            Shortcut::CachedAggregate.note();
        }
        if missing.is_empty() && found.len() == 1 && rest.is_empty() && bundles.is_empty() {
            return Ok(batches_of(found));
        }
        let is_long = scan.is_long_in(&self.running);
        if is_long || !missing.is_empty() {
            _ = self.for_parts.set(for_many_rows(self.merging.children()[0])?);
        }
        let threads = || threads_for(&self.running).max(1);
        let mut rest = match is_long {
            true => self.aggregate_many(rest, threads())?,
            false => self.aggregate_with(&for_rows_as_lately(self.merging.children()[0])?, rest)?,
        };
        if !bundles.is_empty() {
            rest = rest.chain(self.aggregate_bundles(bundles)?).boxed();
        }
        if missing.is_empty() && found.is_empty() {
            return Ok(rest);
        }
        if missing
            .iter()
            .flatten()
            .any(|named| named.part.stored_rows() > scaled(MAX_ROWS_IN_PLACE))
        {
            leave_caller().await;
        }
        let is_shared = missing.len() > 1 && (is_long || missing_rows > scaled(MAX_SERIAL_ROWS));
        let computed = self.clone().compute_all(missing, if is_shared { threads() } else { 1 });
        self.merge(batches_of(found).chain(rest).chain(computed).boxed())
    }
}

/// The rows of `parts` that the entry lacks, and those that it has and should not, if they are few.
fn changes(cache: &PartCache, entry: &Entry, parts: &[Named]) -> Option<[Parts; 2]> {
    let mut changes = [Parts::new(), Parts::new()];
    for (Named { slice, part, identity, .. }, (old_identity, _)) in parts.iter().zip(&entry.rows) {
        if identity == old_identity {
            continue;
        }
        let old = cache.seen(*slice, *old_identity)?;
        for (found, rows) in changes.iter_mut().zip(differences(part, &part.seen()?, &old)?) {
            found.extend(rows.map(|rows| (*slice, rows)));
        }
    }
    Some(changes)
}

/// The rows of a part that are only among the `new`, and only among the `old`, if they are few.
fn differences(part: &PartView, new: &Seen, old: &Seen) -> Option<[Option<PartView>; 2]> {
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
