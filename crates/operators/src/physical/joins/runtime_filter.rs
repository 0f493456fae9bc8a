//! The operators of runtime filters, which drop the rows that a join further up would drop.
//!
//! The keys come inside the plan if the gateway has prefetched them. Otherwise [`CollectKeys`]
//! collects them as they pass into the join's hash table, which is complete before the join reads
//! its other side. The planner's `runtime_filters.rs` decides where both go.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::task::{Poll, ready};

use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat_batches, take_record_batch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::StreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Batches, FragmentId};
use understudy_host::miniature::{Shortcut, scaled};

use crate::environment::provided;
use crate::physical::{KeySet, Operation, Plan, RunningTask, relabel};

/// What is left of small batches is joined, since the operators above pay for each.
const MIN_BATCH_ROWS: usize = 4096;

/// A local filter is switched off if most of this many rows have passed it.
const TRIAL_ROWS: usize = 32 << 10;
const MAX_PASSING: f64 = 0.6;

/// A task stops collecting keys long before they would matter to its worker's memory.
const BYTES_PER_COLLECTED_ROW: usize = 1 << 10;

/// Drawn from the same numbers as fragments are.
pub(crate) type KeySetId = FragmentId;

/// The key sets that one task has collected.
#[derive(Clone, Default)]
pub struct CollectedKeys(Arc<Mutex<HashMap<KeySetId, KeySet>>>);

/// Passes its rows on, and when they end publishes the set of values that some columns had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectKeys(pub Vec<(KeySetId, usize)>);

/// Keeps the rows that pass all of its filters, and tests the most selective first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RuntimeFilter(pub Vec<KeyFilter>);

/// Tests whether one column's value is in a set of keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyFilter {
    pub column: usize,
    pub keys: Keys,
    /// About what share of the rows will pass.
    pub share: f64,
    /// Where given keys came from, for `EXPLAIN`.
    #[serde(skip)]
    pub source: Option<Plan>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Keys {
    /// Always tested, so an exact set can stand in for its join.
    Given(KeySet),
    /// An optional filter may be switched off, and so may drop only some of a key's rows.
    Collected { id: KeySetId, is_optional: bool },
}

impl Operation for CollectKeys {
    const NAME: &str = "CollectKeys";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        Shortcut::RuntimeFilter.note();
        let (running, mut batches) =
            (provided::<RunningTask>(&context)?, inputs[0].execute(0, context)?);
        let mut room = running.memory_bytes() / BYTES_PER_COLLECTED_ROW;
        let mut seen = Some(vec![Vec::new(); self.0.len()]);
        let collecting = futures::stream::poll_fn(move |context| {
            let next = ready!(batches.poll_next_unpin(context));
            match &next {
                Some(Ok(batch)) if batch.num_rows() > room => seen = None,
                Some(Ok(batch)) => {
                    room -= batch.num_rows();
                    for (arrays, &(_, column)) in seen.iter_mut().flatten().zip(&self.0) {
                        arrays.push(batch.column(column).clone());
                    }
                }
                Some(Err(_)) => seen = None,
                None => running.collected_keys.0.lock().extend(
                    (seen.take().into_iter().flatten().zip(&self.0))
                        .map(|(arrays, &(id, _))| (id, KeySet::of(&arrays))),
                ),
            }
            Poll::Ready(next.map(|batch| relabel(batch?, &schema)))
        });
        Ok(collecting.boxed())
    }
}

impl Operation for RuntimeFilter {
    const NAME: &str = "RuntimeFilter";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, mut batches) =
            (provided::<RunningTask>(&context).ok(), inputs[0].execute(0, context)?.fuse());
        let (mut tests, mut small, mut small_rows) = (None, Vec::new(), 0);
        let filtering = futures::stream::poll_fn(move |context| {
            while small_rows < scaled(MIN_BATCH_ROWS)
                && let Some(batch) = ready!(batches.poll_next_unpin(context)).transpose()?
            {
                let left = apply_tests(
                    batch,
                    tests.get_or_insert_with(|| self.tests(running.as_deref())),
                )?;
                small_rows += left.num_rows();
                small.extend((left.num_rows() > 0).then_some(left));
            }
            small_rows = 0;
            let mut small = std::mem::take(&mut small);
            let joined =
                if small.len() <= 1 { small.pop() } else { Some(concat_batches(&schema, &small)?) };
            Poll::Ready(joined.map(|batch| relabel(batch, &schema)))
        });
        Ok(filtering.boxed())
    }
}

/// A running filter, with counts of how selective it has been.
pub struct Test {
    pub column: usize,
    pub keys: KeySet,
    is_optional: bool,
    pub tested: usize,
    pub passed: usize,
}

impl Test {
    fn share(&self) -> f64 {
        self.passed as f64 / self.tested.max(1) as f64
    }
}

impl RuntimeFilter {
    /// A local filter is left out if its keys were too many to collect.
    pub fn tests(&self, running: Option<&RunningTask>) -> Vec<Test> {
        let test = |key_filter: &KeyFilter| {
            let (keys, is_optional) = match &key_filter.keys {
                Keys::Given(keys) => (keys.clone(), false),
                Keys::Collected { id, is_optional } => {
                    (running?.collected_keys.0.lock().get(id)?.clone(), *is_optional)
                }
            };
            Some(Test { column: key_filter.column, keys, is_optional, tested: 0, passed: 0 })
        };
        self.0.iter().filter_map(test).collect()
    }
}

/// Puts the most selective first, and drops those that are not worth their time.
pub(crate) fn reorder(tests: &mut Vec<Test>) {
    tests.retain(|test| {
        !test.is_optional || test.tested < scaled(TRIAL_ROWS) || test.share() <= MAX_PASSING
    });
    tests.sort_by(|one, other| one.share().total_cmp(&other.share()));
}

fn apply_tests(batch: RecordBatch, tests: &mut Vec<Test>) -> Result<RecordBatch> {
    let mut rows: Option<Vec<u32>> = None;
    for test in tests.iter_mut() {
        test.tested += rows.as_ref().map_or(batch.num_rows(), Vec::len);
        let passing = test.keys.passing(batch.column(test.column), rows);
        test.passed += passing.len();
        rows = Some(passing);
    }
    reorder(tests);
    match rows.filter(|rows| rows.len() < batch.num_rows()) {
        Some(rows) => Ok(take_record_batch(&batch, &UInt32Array::from(rows))?),
        None => Ok(batch),
    }
}

impl fmt::Display for CollectKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let collected_keys: Vec<_> =
            self.0.iter().map(|(id, column)| format!("@{column} as keys {id}")).collect();
        write!(formatter, "Collect {}", collected_keys.join(", "))
    }
}

impl fmt::Display for RuntimeFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |KeyFilter { column, keys, .. }: &KeyFilter| match keys {
            Keys::Given(_) => format!("@{column} by keys from the gateway"),
            Keys::Collected { id, .. } => format!("@{column} by keys {id}"),
        };
        write!(
            formatter,
            "Runtime filter on {}",
            self.0.iter().map(describe).collect::<Vec<_>>().join(", ")
        )
    }
}
