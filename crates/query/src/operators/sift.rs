//! Dropping, as soon as they are read, the rows that a join further up would drop.
//!
//! The keys come inside the plan if the gateway has found them. Otherwise the task notes them itself, as they pass
//! on their way into the join's hash table, which is complete before the join reads its other side.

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

use super::{Batches, KeySet, Operation, Plan, relabel};
use crate::node::provided;
use crate::serving::Running;
use crate::transport::FragmentId;

/// What is left of small batches is joined, since the operators above pay for each.
const LEAST_BATCH_ROWS: usize = 4096;

/// Noted keys that let most of this many rows pass are not worth testing any more.
const TRIAL_ROWS: usize = 32 << 10;
const MOST_PASSING: f64 = 0.6;

/// A task gives up noting keys long before they would matter to its worker's memory.
const BYTES_FOR_A_NOTED_ROW: usize = 1 << 10;

/// Drawn from the same numbers as fragments are.
pub(crate) type NoteId = FragmentId;

/// The keys that one task has noted.
#[derive(Clone, Default)]
pub(crate) struct Notes(Arc<Mutex<HashMap<NoteId, KeySet>>>);

/// Passes its rows on, and when they end notes the values that some columns had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NoteKeys(pub Vec<(NoteId, usize)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sift(pub Vec<Sieve>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sieve {
    pub column: usize,
    pub keys: Keys,
    /// About what share of the rows will pass.
    pub share: f64,
    /// Where given keys came from, for `EXPLAIN`.
    #[serde(skip)]
    pub source: Option<Plan>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Keys {
    /// Always tested, so an exact set can stand in for its join.
    Given(KeySet),
    Noted(NoteId),
}

impl Operation for NoteKeys {
    const NAME: &str = "NoteKeys";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, mut batches) = (provided::<Running>(&context)?, inputs[0].execute(0, context)?);
        let mut room = running.line.node.settings.memory_bytes / BYTES_FOR_A_NOTED_ROW;
        let mut seen = Some(vec![Vec::new(); self.0.len()]);
        let noting = futures::stream::poll_fn(move |context| {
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
                None => running.notes.0.lock().extend(
                    (seen.take().into_iter().flatten().zip(&self.0))
                        .map(|(arrays, &(id, _))| (id, KeySet::of(&arrays))),
                ),
            }
            Poll::Ready(next.map(|batch| relabel(batch?, &schema)))
        });
        Ok(noting.boxed())
    }
}

impl Operation for Sift {
    const NAME: &str = "Sift";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, mut batches) =
            (provided::<Running>(&context).ok(), inputs[0].execute(0, context)?.fuse());
        let (mut tests, mut small, mut small_rows) = (None, Vec::new(), 0);
        let sifting = futures::stream::poll_fn(move |context| {
            while small_rows < LEAST_BATCH_ROWS
                && let Some(batch) = ready!(batches.poll_next_unpin(context)).transpose()?
            {
                let left = sift(batch, tests.get_or_insert_with(|| self.tests(running.as_deref())))?;
                small_rows += left.num_rows();
                small.extend((left.num_rows() > 0).then_some(left));
            }
            small_rows = 0;
            let mut small = std::mem::take(&mut small);
            let joined = if small.len() <= 1 { small.pop() } else { Some(concat_batches(&schema, &small)?) };
            Poll::Ready(joined.map(|batch| relabel(batch, &schema)))
        });
        Ok(sifting.boxed())
    }
}

/// A sieve at work.
struct Test {
    column: usize,
    keys: KeySet,
    is_optional: bool,
    tested: usize,
    passed: usize,
}

impl Test {
    fn share(&self) -> f64 {
        self.passed as f64 / self.tested.max(1) as f64
    }
}

impl Sift {
    /// Keys that have not been noted are done without.
    fn tests(&self, running: Option<&Running>) -> Vec<Test> {
        let test = |sieve: &Sieve| {
            let (keys, is_optional) = match &sieve.keys {
                Keys::Given(keys) => (keys.clone(), false),
                Keys::Noted(id) => (running?.notes.0.lock().get(id)?.clone(), true),
            };
            Some(Test { column: sieve.column, keys, is_optional, tested: 0, passed: 0 })
        };
        self.0.iter().filter_map(test).collect()
    }
}

fn sift(batch: RecordBatch, tests: &mut Vec<Test>) -> Result<RecordBatch> {
    let mut rows: Option<Vec<u32>> = None;
    for test in tests.iter_mut() {
        test.tested += rows.as_ref().map_or(batch.num_rows(), Vec::len);
        let passing = test.keys.passing(batch.column(test.column), rows);
        test.passed += passing.len();
        rows = Some(passing);
    }
    tests.retain(|test| !test.is_optional || test.tested < TRIAL_ROWS || test.share() <= MOST_PASSING);
    tests.sort_by(|one, other| one.share().total_cmp(&other.share()));
    match rows.filter(|rows| rows.len() < batch.num_rows()) {
        Some(rows) => Ok(take_record_batch(&batch, &UInt32Array::from(rows))?),
        None => Ok(batch),
    }
}

impl fmt::Display for NoteKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let notes: Vec<_> = self.0.iter().map(|(id, column)| format!("@{column} as keys {id}")).collect();
        write!(formatter, "Note {}", notes.join(", "))
    }
}

impl fmt::Display for Sift {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |Sieve { column, keys, .. }: &Sieve| match keys {
            Keys::Given(_) => format!("@{column} by keys from the gateway"),
            Keys::Noted(id) => format!("@{column} by keys {id}"),
        };
        write!(formatter, "Sift {}", self.0.iter().map(describe).collect::<Vec<_>>().join(", "))
    }
}
