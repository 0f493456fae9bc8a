//! Streaming a hash join's right side past the index of its left.
//!
//! A scan is read as stored blocks. Only their keys are decoded at first, and the other columns for
//! just the rows that the join will give.

use std::future::ready;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, NullArray, RecordBatch, UInt32Array, UInt32Builder,
};
use datafusion::common::{DataFusionError, JoinSide, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use understudy_dispatch::{BATCH_ROWS, Batches, yielding};
use understudy_kernels::Found;
use understudy_storage::Chosen;
use understudy_values::checkpoint;

use super::build::{Built, Left, batch_of};
use super::merging::merged;
use crate::physical::bounds::sort_memory::cut;
use crate::physical::joins::pairing::{Pairing, Taken};
use crate::physical::reading::rows::{Rows, can_compute};
use crate::physical::reading::source::Source;
use crate::physical::reading::steps::scan_of_blocks;
use crate::physical::{Expression, Plan, columns_for};

pub(super) enum Right {
    Batches(Batches),
    Blocks(Source),
}

enum Arrival {
    Batch(RecordBatch),
    Block(Rows),
}

impl Right {
    /// Keys that may be long are hashed in batches, whose size is bounded.
    pub fn has_blocks(pairing: &Pairing, plan: &Plan) -> bool {
        let schema = plan.schema();
        let suits = |(_, key): &(Expression, Expression)| {
            can_compute(key, &schema) && key.data_type(&schema).is_ok_and(|it| it.is_primitive())
        };
        scan_of_blocks(plan).is_some() && pairing.on.iter().all(suits)
    }

    pub fn of(pairing: &Pairing, plan: &Plan, context: Arc<TaskContext>) -> Result<Right> {
        Ok(match Right::has_blocks(pairing, plan) {
            true => Right::Blocks(Source::of(plan, context)?),
            false => Right::Batches(plan.execute(0, context)?.boxed()),
        })
    }

    fn arrivals(self, left: &Left) -> BoxStream<'static, Result<Arrival>> {
        match self {
            Right::Batches(batches) => {
                let batches = batches.map_ok(|rows| cut(rows, 8 * BATCH_ROWS)).try_flatten();
                batches.map_ok(Arrival::Batch).boxed()
            }
            Right::Blocks(mut source) => {
                if matches!(left, Left::BySlice(_)) {
                    source.keep_slices_apart();
                }
                source.into_rows().map_ok(Arrival::Block).boxed()
            }
        }
    }
}

/// No batch repeats left rows more than `batch_rows` times in all.
pub(super) fn join(
    pairing: Arc<Pairing>,
    left: Arc<Left>,
    right: Right,
    batch_rows: usize,
) -> Batches {
    let mut is_matched = Vec::new();
    if let Left::Whole(whole) = &*left {
        let (count, kind) = (whole.index.rows.num_rows(), pairing.kind);
        if (count == 0 && kind.empty_build_side_produces_empty_result())
            || (whole.index.keys.is_empty() && kind.empty_map_produces_empty_result())
        {
            return stream::empty().boxed();
        }
        is_matched = vec![false; if pairing.gives_any_alone(0) { count } else { 0 }];
    }
    let run = Run {
        keys: pairing.on.iter().map(|(_, key)| key.clone()).collect(),
        right: Some(right.arrivals(&left)),
        search: None,
        is_matched,
        settled: 0,
        pairing,
        left,
        batch_rows,
    };
    let step = async |mut run: Run| Ok(run.step().await?.map(|rows| (rows, run)));
    let steps = yielding(stream::try_unfold(run, step).boxed());
    steps.try_filter(|rows| ready(rows.num_rows() > 0)).boxed()
}

struct Run {
    pairing: Arc<Pairing>,
    left: Arc<Left>,
    /// The right side's.
    keys: Vec<Expression>,
    /// `None` once it has ended.
    right: Option<BoxStream<'static, Result<Arrival>>>,
    search: Option<Search>,
    /// For each left row, if any may be given alone.
    is_matched: Vec<bool>,
    /// How many of those have been dealt with, after the right side's end.
    settled: usize,
    batch_rows: usize,
}

/// A batch of right rows that is being joined.
struct Search {
    left: Arc<Built>,
    rows: RecordBatch,
    found: Found,
    /// For each of them, if any may be given alone.
    is_matched: Vec<bool>,
    /// How many of them have had all their pairs tested.
    settled: usize,
}

/// Does nothing if no marks are kept.
fn mark(is_matched: &mut [bool], rows: &[u32]) {
    if !is_matched.is_empty() {
        rows.iter().for_each(|&row| is_matched[row as usize] = true);
    }
}

impl Run {
    /// Does a bounded amount of work, which may give no rows. Gives `None` at the end.
    async fn step(&mut self) -> Result<Option<RecordBatch>> {
        checkpoint()?;
        if let Some(search) = self.search.take() {
            return self.test_pairs(search).map(Some);
        }
        if let Some(right) = &mut self.right {
            let Some(arrival) = right.try_next().await? else {
                self.right = None;
                return Ok(Some(self.pairing.no_rows()));
            };
            let left = match (&*self.left, &arrival) {
                (Left::Whole(whole), _) => whole.clone(),
                (Left::BySlice(pieces), Arrival::Block(rows)) => {
                    let piece = pieces[&rows.slice().expect("slices are kept apart")].clone();
                    piece.await.map_err(DataFusionError::Shared)?
                }
                (Left::BySlice(_), Arrival::Batch(_)) => unreachable!("only blocks have slices"),
            };
            let (rows, found) = match arrival {
                Arrival::Batch(rows) if rows.num_rows() == 0 => {
                    return Ok(Some(self.pairing.no_rows()));
                }
                Arrival::Batch(rows) => {
                    let found = left.index.keys.find(&columns_for(&self.keys, &rows)?)?;
                    (rows, found)
                }
                Arrival::Block(rows) => match self.search_block(&left, rows)? {
                    Some(searched) => searched,
                    None => return Ok(Some(self.pairing.no_rows())),
                },
            };
            return self.begin(left, rows, found).map(Some);
        }
        let count = self.batch_rows.min(self.is_matched.len() - self.settled);
        let (Left::Whole(left), 1..) = (&*self.left, count) else { return Ok(None) };
        let rows = left.index.rows.slice(self.settled, count);
        self.settled += count;
        self.pairing.alone(0, &rows, &self.is_matched[self.settled - count..self.settled]).map(Some)
    }

    /// What the join needs of a block, unless that is nothing.
    fn search_block(&self, left: &Built, mut rows: Rows) -> Result<Option<(RecordBatch, Found)>> {
        let (index, mut matching) = (&left.index.keys, None);
        let (mut found, keys) = match merged(index, &self.keys, &rows)? {
            Some(found) => (found, Vec::new()),
            None => {
                let keys = self.keys.iter().map(|key| rows.evaluate(key)?.into_array());
                let keys = keys.collect::<Result<Vec<_>>>()?;
                (index.find(&keys)?, keys)
            }
        };
        if !self.pairing.gives_alone(1, false) && found.rows().len() < rows.len() {
            if found.rows().is_empty() {
                return Ok(None);
            }
            rows.retain(matching.insert(Chosen::listed(found.renumber())));
        }
        let column = |column: usize| -> Result<ArrayRef> {
            if !self.pairing.needs_column(JoinSide::Right, column) {
                return Ok(Arc::new(NullArray::new(rows.len())));
            }
            let is_it = |key: &Expression| key.downcast_ref().map(Column::index) == Some(column);
            match (self.keys.iter().position(is_it).and_then(|nth| keys.get(nth)), &matching) {
                (Some(key), Some(matching)) => Ok(matching.pick_array(key)),
                (Some(key), None) => Ok(key.clone()),
                (None, _) => rows.array(column),
            }
        };
        let columns = (0..rows.width()).map(column).collect::<Result<_>>()?;
        Ok(Some((batch_of(columns, rows.len())?, found)))
    }

    fn begin(&mut self, left: Arc<Built>, rows: RecordBatch, found: Found) -> Result<RecordBatch> {
        let (pairing, index) = (&self.pairing, &left.index.keys);
        let mut is_matched =
            vec![false; if pairing.gives_any_alone(1) { rows.num_rows() } else { 0 }];
        if !pairing.has_filter && pairing.needs_one_match(0) {
            found.mark_matches(index, &mut self.is_matched);
            Ok(pairing.no_rows())
        } else if !pairing.has_filter && pairing.needs_one_match(1) {
            mark(&mut is_matched, found.rows());
            pairing.alone(1, &rows, &is_matched)
        } else {
            self.test_pairs(Search { left, rows, found, is_matched, settled: 0 })
        }
    }

    /// Takes a batch of pairs, and keeps the search if it has more.
    fn test_pairs(&mut self, mut search: Search) -> Result<RecordBatch> {
        let (pairing, left) = (&self.pairing, search.left.index.clone());
        let pairs = search.found.take_pairs(&left.keys, self.batch_rows).map(UInt32Array::from);
        let pairs = search.left.hoisting.filtered(pairing, [&left.rows, &search.rows], pairs)?;
        mark(&mut self.is_matched, pairs[0].values());
        mark(&mut search.is_matched, pairs[1].values());
        let (count, next) = (search.rows.num_rows(), search.found.rows().first().copied());

        let joined = if pairing.needs_one_match(1) && next.is_none() {
            pairing.alone(1, &search.rows, &search.is_matched)?
        } else if pairing.needs_one_match(0) || pairing.needs_one_match(1) {
            pairing.no_rows()
        } else {
            let [ours, theirs] = search.padded(pairs, next.map_or(count, |row| row as usize));
            let is_whole = theirs.len() == count
                && theirs.values().iter().zip(0..).fold(true, |all, (&it, row)| all & (it == row));
            let has_left = ours.null_count() < ours.len();
            let sides = [
                if has_left { Taken::At(&left.rows, &ours) } else { Taken::Nulls },
                if is_whole { Taken::All(&search.rows) } else { Taken::At(&search.rows, &theirs) },
            ];
            if theirs.is_empty() {
                pairing.no_rows()
            } else {
                pairing.output(sides, theirs.len(), None)?
            }
        };
        self.search = next.map(|_| search);
        Ok(joined)
    }
}

impl Search {
    /// For an outer join, puts among the pairs the rows before `settled` that have had none.
    fn padded(&mut self, pairs: [UInt32Array; 2], settled: usize) -> [UInt32Array; 2] {
        let start = std::mem::replace(&mut self.settled, settled);
        let Some(is_matched) = self.is_matched.get(start..settled).filter(|it| it.contains(&false))
        else {
            return pairs;
        };
        let most = pairs[0].len() + is_matched.len();
        let (mut ours, mut theirs) = (UInt32Builder::with_capacity(most), Vec::with_capacity(most));
        let (mut nth, [lefts, rights]) = (0, pairs.each_ref().map(|it| &it.values()[..]));
        let unmatched = (start as u32..).zip(is_matched).filter(|(_, is_matched)| !**is_matched);
        for (row, _) in unmatched {
            let before = rights[nth..].iter().take_while(|&&right| right < row).count();
            ours.append_slice(&lefts[nth..][..before]);
            theirs.extend_from_slice(&rights[nth..][..before]);
            nth += before;
            ours.append_null();
            theirs.push(row);
        }
        ours.append_slice(&lefts[nth..]);
        theirs.extend_from_slice(&rights[nth..]);
        [ours.finish(), theirs.into()]
    }
}
