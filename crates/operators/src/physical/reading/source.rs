//! The input of an operator that can compute on stored blocks: those of a scan, after the
//! [steps](super::steps) above it, or else the batches of any other plan.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, stream};
use understudy_dispatch::{Batches, Count, processor_time, yielding};
use understudy_placement::SliceId;
use understudy_storage::{Concatenator, PartView, Selector, Zone};
use understudy_values::checkpoint;

use super::labelling::Labelling;
use super::queue::{Queue, Shared};
use super::ranking::Ranking;
use super::rows::{Rows, Stored, read};
use super::steps::{Change, Step, scan_of_blocks, steps_up_to};
use crate::environment::provided;
use crate::physical::aggregates::rollups::{Grouped, rolled_up};
use crate::physical::{Operation, Plan, RunningTask, Scan};

/// A frugal attempt computes from so many rows at a time, since each may give a long value.
const FRUGAL_ROWS: usize = 1024;

pub(crate) struct Source {
    input: Input,
    steps: Vec<Step>,
}

enum Input {
    Batches(Batches),
    Blocks(Box<Blocks>),
}

/// What came of a short turn of reading.
pub(crate) enum Turn {
    Rows(Rows),
    Nothing,
    End,
}

/// Is offered each zone before it is read, with the number of rows that it would give if that can
/// be known. It answers whether the zone need not be read.
pub(crate) type Settle<'s> = &'s mut dyn FnMut(&Zone<'_>, &dyn Fn() -> Option<usize>) -> bool;

impl Source {
    pub fn of(plan: &Plan, context: Arc<TaskContext>) -> Result<Source> {
        let Some(scan) = scan_of_blocks(plan).and_then(Scan::shared_of) else {
            // Labels come as codes, also for rows that have been decoded.
            return match Labelling::shared_of(plan) {
                Some(labelling) => labelling.source(plan.children()[0], context),
                None => Ok(Source::of_batches(plan.execute(0, context)?)),
            };
        };
        let steps = steps_up_to(plan, &provided(&context)?, &context);
        Ok(Source { steps, ..Source::of_scan(scan, &context)? })
    }

    pub fn of_batches(batches: Batches) -> Source {
        Source { input: Input::Batches(batches.fuse().boxed()), steps: Vec::new() }
    }

    pub(super) fn of_scan(scan: Arc<Scan>, context: &Arc<TaskContext>) -> Result<Source> {
        let (running, shared) = (provided::<RunningTask>(context)?, Shared::of(&scan, context));
        let blocks = Blocks {
            opening: Some(
                open(scan.clone(), running.clone(), shared.clone(), context.clone()).boxed(),
            ),
            groups: scan.groups.is_some().then(Groups::default),
            scan,
            running,
            shared,
            preferred: None,
            keeps_slices_apart: false,
            selector: None,
            slice: None,
            sparse: Concatenator::default(),
            rest: None,
        };
        Ok(Source { input: Input::Blocks(Box::new(blocks)), steps: Vec::new() })
    }

    pub(super) fn then(&mut self, filter: Change) {
        self.steps.push(Step::Filter(filter));
    }

    /// Asks for the blocks that come first in this order to be read first.
    pub fn prefer(&mut self, ranking: Ranking) {
        if let Input::Blocks(blocks) = &mut self.input {
            blocks.preferred = Some(Arc::new(ranking));
        }
    }

    /// Asks for all rows to come with [their slice](Rows::slice), however few a block has.
    pub fn keep_slices_apart(&mut self) {
        if let Input::Blocks(blocks) = &mut self.input {
            blocks.keeps_slices_apart = true;
        }
    }

    pub fn poll_turn(&mut self, task: &mut Context<'_>, settle: Settle<'_>) -> Poll<Result<Turn>> {
        let is_measured = self.steps.iter().any(|step| matches!(step, Step::Measure(_)));
        let filters = self.steps.iter().any(|step| matches!(step, Step::Filter(_)));
        let (mut began, mut settled_rows) = (is_measured.then(processor_time), 0);
        let mut turn = match &mut self.input {
            Input::Batches(batches) => match ready!(batches.poll_next_unpin(task)).transpose()? {
                Some(batch) => Turn::Rows(Rows::of_batch(batch)),
                None => Turn::End,
            },
            Input::Blocks(blocks) => {
                if let Some(opening) = &mut blocks.opening {
                    let opened = ready!(opening.poll_unpin(task));
                    blocks.opening = None;
                    opened?;
                }
                ready!(blocks.poll_groups(task))?;
                checkpoint()?;
                let turn = blocks.turn(&mut |zone| {
                    let counted = std::cell::OnceCell::new();
                    let rows = || *counted.get_or_init(|| if filters { None } else { zone.rows() });
                    let is_settled = settle(zone, &rows);
                    let rows = counted.get().copied().flatten().filter(|_| is_settled);
                    settled_rows += rows.unwrap_or(0);
                    is_settled
                })?;
                let rows_read = (turn.len() + settled_rows) as u64;
                if rows_read > 0 {
                    blocks.running.count(Count { rows_read, ..Count::default() });
                }
                turn
            }
        };
        for step in &mut self.steps {
            match (step, &mut turn) {
                (Step::Measure(measured), turn) => {
                    began = began.map(|began| measured.note(turn.len() + settled_rows, began));
                }
                (Step::Filter(filter), Turn::Rows(rows)) if rows.len() > 0 => filter(rows)?,
                (Step::Project(to), Turn::Rows(rows)) if rows.len() > 0 => rows.project(to)?,
                _ => {}
            }
        }
        let is_empty = matches!(&turn, Turn::Rows(rows) if rows.len() == 0);
        Poll::Ready(Ok(if is_empty { Turn::Nothing } else { turn }))
    }

    /// The rows that are still to come.
    pub fn into_rows(mut self) -> impl Stream<Item = Result<Rows>> + Send {
        in_turns(stream::poll_fn(move |task| {
            Poll::Ready(match ready!(self.poll_turn(task, &mut |_, _| false))? {
                Turn::Rows(rows) => Some(Ok(Some(rows))),
                Turn::Nothing => Some(Ok(None)),
                Turn::End => None,
            })
        }))
    }

    /// The same, decoded.
    pub fn into_batches(mut self, schema: SchemaRef) -> Batches {
        let mut small = Concatenator::default();
        in_turns(stream::poll_fn(move |task| {
            Poll::Ready(match ready!(self.poll_turn(task, &mut |_, _| false))? {
                Turn::Rows(rows) => Some(Ok(small.push(rows.to_batch(&schema)?)?)),
                Turn::Nothing => Some(Ok(None)),
                Turn::End => small.finish()?.map(|batch| Ok(Some(batch))),
            })
        }))
        .boxed()
    }
}

/// What some turns give, up to the first error. The thread can be given up between any two, so a
/// scan that finds nothing for a long time can still be stopped or moved.
pub(crate) fn in_turns<T: Send>(
    mut turns: impl Stream<Item = Result<Option<T>>> + Send + Unpin,
) -> impl Stream<Item = Result<T>> + Send {
    let mut has_failed = false;
    let turns = stream::poll_fn(move |task| {
        let turn = if has_failed { None } else { ready!(turns.poll_next_unpin(task)) };
        has_failed |= matches!(turn, Some(Err(_)));
        Poll::Ready(turn)
    });
    yielding(turns).filter_map(|turn| std::future::ready(turn.transpose()))
}

impl Turn {
    fn len(&self) -> usize {
        if let Turn::Rows(rows) = self { rows.len() } else { 0 }
    }
}

/// Fills the queue, unless that has been done. No second thread is started until then.
async fn open(
    scan: Arc<Scan>,
    running: Arc<RunningTask>,
    shared: Arc<Shared>,
    context: Arc<TaskContext>,
) -> Result<()> {
    if shared.queue.lock().is_none() {
        let (bundles, parts) = rolled_up(&scan, &running, &context).await?;
        *shared.bundles.lock() = bundles;
        *shared.queue.lock() = Some(Queue::new(parts));
        if scan.is_long_in(&running) {
            // This lets the other threads be started at once.
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}

/// One thread's share of a scan.
struct Blocks {
    scan: Arc<Scan>,
    running: Arc<RunningTask>,
    shared: Arc<Shared>,
    opening: Option<BoxFuture<'static, Result<()>>>,
    preferred: Option<Arc<Ranking>>,
    keeps_slices_apart: bool,
    selector: Option<Selector>,
    /// That of the part which the selector has open.
    slice: Option<SliceId>,
    /// Where few rows of each block pass, they are decoded and put together, so that what is
    /// computed from them has its fixed cost once.
    sparse: Concatenator,
    groups: Option<Groups>,
    /// What a frugal attempt has yet to take of the last rows.
    rest: Option<Rows>,
}

/// What one thread has in hand of a scan that may give the [groups of a rollup](Grouped).
#[derive(Default)]
struct Groups {
    fetching: Option<BoxFuture<'static, (Grouped, Option<RecordBatch>)>>,
    ready: Vec<RecordBatch>,
}

impl Blocks {
    /// Waits for the groups that are being fetched, if any are.
    fn poll_groups(&mut self, task: &mut Context<'_>) -> Poll<Result<()>> {
        let Some(Groups { fetching, .. }) = &mut self.groups else { return Poll::Ready(Ok(())) };
        let Some(future) = fetching else { return Poll::Ready(Ok(())) };
        let (grouped, found) = ready!(future.poll_unpin(task));
        *fetching = None;
        Poll::Ready(self.take_groups(&grouped, found))
    }

    fn ask_for_groups(&mut self, grouped: Grouped) -> Result<()> {
        let groups = self.groups.as_mut().expect("the scan has a rollup");
        groups.fetching = Some(Box::pin(async move {
            let found = grouped.fetch().await;
            (grouped, found)
        }));
        Ok(())
    }

    /// Goes on with a segment's groups, or with its rows if it has none.
    fn take_groups(&mut self, grouped: &Grouped, found: Option<RecordBatch>) -> Result<()> {
        let groups = self.groups.as_mut().expect("the scan has a rollup");
        if let Some(found) = found {
            groups.ready = grouped.rows(found, &self.scan)?;
        } else if let (Some(selector), (slice, part)) = (&mut self.selector, grouped.part()) {
            read(&self.running, slice, || selector.open(part, None))?;
            self.slice = Some(slice);
        }
        Ok(())
    }

    fn turn(&mut self, settle: &mut dyn FnMut(&Zone<'_>) -> bool) -> Result<Turn> {
        let mut turn = match self.rest.take() {
            Some(rest) => Turn::Rows(rest),
            None => self.advance(settle)?,
        };
        if let Turn::Rows(rows) = &mut turn
            && self.running.caller.query.is_frugal
        {
            self.rest = rows.split_off(FRUGAL_ROWS);
        }
        Ok(turn)
    }

    /// Goes on to the next block that has rows, or to the end of a part.
    fn advance(&mut self, settle: &mut dyn FnMut(&Zone<'_>) -> bool) -> Result<Turn> {
        let next = |it: &mut Groups| it.ready.pop().or_else(|| self.shared.bundles.lock().pop());
        if let Some(batch) = self.groups.as_mut().and_then(next) {
            return Ok(self
                .sparse
                .push(batch)?
                .map(Rows::of_batch)
                .map_or(Turn::Nothing, Turn::Rows));
        }
        let leaders = self.shared.leaders.lock();
        let (ranking, threshold) = (leaders.ranking.clone(), leaders.threshold.clone());
        drop(leaders);
        let cutoff = ranking.as_deref().zip(threshold.as_deref());
        let mut skips = |zone: &Zone<'_>| {
            cutoff.is_some_and(|(ranking, last)| ranking.rules_out(zone, last)) || settle(zone)
        };
        let (Some(slice), Some(selector)) = (self.slice, &mut self.selector) else {
            let order = ranking.clone().or(self.preferred.clone());
            if self.open_next_part(order.as_deref(), &mut skips)? {
                return Ok(Turn::Nothing);
            }
            return Ok(self.sparse.finish()?.map(Rows::of_batch).map_or(Turn::End, Turn::Rows));
        };
        let running = &self.running;
        let Some(mut selection) = read(running, slice, || selector.next(&mut skips))? else {
            self.slice = None;
            return Ok(Turn::Nothing);
        };
        if let Some((ranking, last)) = cutoff {
            read(running, slice, || ranking.cut(&mut selection, last))?;
        }
        let may_mix = ranking.is_none() && self.preferred.is_none() && !self.keeps_slices_apart;
        if may_mix && selection.is_sparse() {
            let batch = self.sparse.push(read(running, slice, || selection.to_batch())?)?;
            return Ok(batch.map(Rows::of_batch).map_or(Turn::Nothing, Turn::Rows));
        }
        let stored = Stored { selection, slice, running: running.clone() };
        Ok(Turn::Rows(Rows::of_block(stored, self.scan.projection.len())))
    }

    /// Takes a part from the queue, and opens it unless it is skipped. False if there is none.
    fn open_next_part(
        &mut self,
        order: Option<&Ranking>,
        skips: &mut dyn FnMut(&Zone<'_>) -> bool,
    ) -> Result<bool> {
        let (Scan { projection, filter, indexed, .. }, running) = (&*self.scan, &self.running);
        let mut locked = self.shared.queue.lock();
        let Some(queue) = &mut *locked else { return Ok(false) };
        let Some(first) = queue.first() else { return Ok(false) };
        let new = || first.selector(projection, filter, indexed);
        let selector = self.selector.get_or_insert_with(new);
        if let Some(order) = order {
            queue.sort(|part| Vec::from_iter(order.best_of(&selector.zone_of(part))));
        }
        let (slice, part) = queue.take().expect("it has a first part");
        // A scan in order expects to skip the parts that follow.
        let reads_ahead = order.is_none() && selector.has_read_disk();
        let ahead: Vec<PartView> = if reads_ahead { queue.next_to_prefetch() } else { Vec::new() };
        drop(locked);
        let grouped = read(running, slice, || {
            selector.close();
            ahead.iter().for_each(|part| selector.prefetch(part));
            if !skips(&selector.zone_of(&part)) {
                if let Some(grouped) = Grouped::of(&self.scan, slice, &part) {
                    return Ok(Some(grouped));
                }
                let first_key = order.and_then(|order| order.keys.first());
                selector.open(&part, first_key.map(|(nth, options)| (*nth, options.descending)))?;
                self.slice = Some(slice);
            }
            Ok(None)
        })?;
        grouped.map_or(Ok(()), |it| self.ask_for_groups(it)).map(|()| true)
    }
}
