//! Window functions over sorted batches, with nothing boxed for a value or for a partition.
//!
//! Rows are numbered as they come. A batch waits until the frames of its last row are complete, and
//! then leaves with a column for each call. So a ranking or a running total holds a batch or two
//! however large its partition is, and only a frame that ends with its partition holds all of that.
//! If the pool refuses them, the waiting rows and the arguments that no call has read go to disk,
//! as does the middle of a long moving frame.
//!
//! The premise is that the rows come sorted by the partition's keys and then by the order's. A node
//! with a call that is not known here is [left to DataFusion](super::bounds::window_memory).

mod backlog;
mod calls;
mod feed;
pub(super) mod foremost;
mod framing;
mod places;

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{InputOrderMode, WindowExpr};
use futures::{StreamExt, TryStreamExt, stream};
use understudy_dispatch::Batches;
use understudy_functions::FramePart;
use understudy_values::checkpoint;

use super::{Operation, Plan, columns_for};
use backlog::Backlog;
use calls::{Call, Function};
use feed::{Feed, Feeding};
use framing::{Bound, Framing};
use places::Places;

#[derive(Debug)]
pub(super) struct SortedWindow(Vec<Arc<dyn WindowExpr>>);

impl SortedWindow {
    pub fn standing_in_for(plan: &Plan) -> Option<SortedWindow> {
        let calls = match plan.downcast_ref::<BoundedWindowAggExec>() {
            Some(it) if it.input_order_mode == InputOrderMode::Sorted => it.window_expr(),
            _ => plan.downcast_ref::<WindowAggExec>()?.window_expr(),
        };
        let keys = (calls.first()?.partition_by(), calls.first()?.order_by());
        let share_keys = calls.iter().all(|it| (it.partition_by(), it.order_by()) == keys);
        Some(SortedWindow(calls.to_vec()))
            .filter(|window| share_keys && window.calls(&plan.children()[0].schema()).is_some())
    }

    fn calls(&self, input: &Schema) -> Option<Vec<Call>> {
        self.0.iter().map(|call| Call::of(&**call, input)).collect()
    }
}

impl Operation for SortedWindow {
    const NAME: &str = "SortedWindow";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let changed = || internal_datafusion_err!("a window's input has changed its types");
        let calls = self.calls(&inputs[0].schema()).ok_or_else(changed)?;
        let (order, mut framings) = (self.0[0].order_by(), Vec::<Framing>::new());
        for call in &calls {
            if framings.iter().all(|known| known.bounds != call.bounds) {
                framings.push(Framing::new(call.bounds, order));
            }
        }
        let has_peers = calls.iter().any(Call::asks_about_peers);
        let peer_keys = order.iter().filter(|_| has_peers).map(|key| key.expr.clone());
        let reservation = |can_spill| {
            MemoryConsumer::new(Self::NAME)
                .with_can_spill(can_spill)
                .register(context.memory_pool())
        };
        let feeds_of = |call: &Call| call.parts().iter().map(|_| Feed::default()).collect();
        let running = Running {
            places: Places::new(self.0[0].partition_by(), peer_keys),
            memory: reservation(false),
            memory_of_backlogs: reservation(true),
            runtime: context.runtime_env(),
            input: Some(inputs[0].execute(0, context)?),
            waiting: VecDeque::new(),
            columns: Backlog::default(),
            feeds: calls.iter().map(feeds_of).collect(),
            calls,
            framings,
            schema,
        };
        let next = async |mut running: Running| Ok(running.next().await?.map(|it| (it, running)));
        Ok(stream::try_unfold(running, next).boxed())
    }
}

impl fmt::Display for SortedWindow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

struct Running {
    /// `None` once it has ended.
    input: Option<Batches>,
    schema: SchemaRef,
    calls: Vec<Call>,
    framings: Vec<Framing>,
    places: Places,
    /// The rows of each batch that has not been answered.
    waiting: VecDeque<std::ops::Range<usize>>,
    /// The columns of those batches.
    columns: Backlog,
    /// For each call, one for each part of its frames.
    feeds: Vec<Vec<Feed>>,
    runtime: Arc<RuntimeEnv>,
    memory_of_backlogs: MemoryReservation,
    /// For what cannot spill.
    memory: MemoryReservation,
}

impl Running {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            let answered = self.answer()?;
            match self.reserve() {
                Err(DataFusionError::ResourcesExhausted(_)) => self.spill()?,
                outcome => outcome?,
            }
            let (None, Some(input)) = (&answered, &mut self.input) else { return Ok(answered) };
            match input.try_next().await? {
                Some(batch) if batch.num_rows() == 0 => {}
                Some(batch) => self.take_in(batch)?,
                None => {
                    self.input = None;
                    self.places.close();
                }
            }
        }
    }

    fn take_in(&mut self, batch: RecordBatch) -> Result<()> {
        let rows = self.places.rows..self.places.rows + batch.num_rows();
        self.places.push(&batch)?;
        self.framings.iter_mut().try_for_each(|framing| framing.push(&batch))?;
        for (call, feeds) in self.calls.iter().zip(&mut self.feeds) {
            checkpoint()?;
            let arguments = columns_for(&call.arguments, &batch)?;
            feeds.iter_mut().for_each(|feed| feed.unread.push(arguments.clone()));
        }
        self.waiting.push_back(rows);
        self.columns.push(batch.into_parts().1);
        Ok(())
    }

    /// The oldest batch with its answers, if they are known.
    fn answer(&mut self) -> Result<Option<RecordBatch>> {
        let (places, framings) = (&self.places, &mut self.framings);
        let is_settled = |place| framings.iter().all(|it| it.is_settled(place, places));
        let Some(rows) =
            (self.waiting).pop_front_if(|rows| places.of(rows.end - 1..rows.end).all(is_settled))
        else {
            return Ok(None);
        };
        let (mut answers, mut kept_groups) = (vec![None; self.calls.len()], 0);
        for framing in framings {
            let frames = framing.frames(rows.clone(), places);
            let calls = self.calls.iter_mut().zip(self.feeds.iter_mut().zip(&mut answers));
            for (call, (feeds, answer)) in calls.filter(|(it, _)| it.bounds == framing.bounds) {
                checkpoint()?;
                let parts = call.split(&frames, rows.clone(), places);
                *answer = Some(match &mut call.function {
                    Function::OfPlace(ranking) => ranking.answer(rows.clone(), places),
                    Function::OfFrame(function) => {
                        let (memory, runtime) = (&self.memory_of_backlogs, &self.runtime);
                        let feeding = |feed| Feeding { feed, memory, runtime, failure: None };
                        let mut feeds = Vec::from_iter(feeds.iter_mut().map(feeding));
                        let parts = parts.iter().zip(&mut feeds);
                        let mut parts = parts.map(|(frames, unread)| FramePart { frames, unread });
                        let first = parts.next().expect("a frame has a part");
                        let answer = function.answer(first, &mut Vec::from_iter(parts));
                        let failure = feeds.into_iter().find_map(|it| it.failure);
                        answer.map_err(|error| failure.unwrap_or_else(|| error.into()))?
                    }
                });
            }
            for bound in framing.bounds {
                if let Bound::Groups(offset @ ..0) = bound {
                    kept_groups = offset.unsigned_abs().max(kept_groups);
                }
            }
        }
        self.places.forget_before(rows.end - 1, kept_groups);
        let columns = self.columns.pop()?.expect("each waiting batch has its columns");
        let columns = columns.into_iter().chain(answers.into_iter().flatten());
        Ok(Some(RecordBatch::try_new(self.schema.clone(), columns.collect())?))
    }

    fn reserve(&self) -> Result<()> {
        let of_call = |(call, feeds): (&Call, &Vec<Feed>)| {
            let is_shared = call.arguments.iter().all(|it| it.is::<Column>());
            let shared = if is_shared { self.columns.batches_in_memory() } else { 0 };
            let of_feed = |it: &Feed| it.unread.bytes_without(shared) + it.parked.bytes_without(0);
            feeds.iter().map(of_feed).sum::<usize>()
        };
        let of_calls: usize = self.calls.iter().zip(&self.feeds).map(of_call).sum();
        self.memory_of_backlogs.try_resize(self.columns.bytes_without(0) + of_calls)?;
        self.memory.try_resize(self.memory_bytes())
    }

    fn spill(&mut self) -> Result<()> {
        let feeds = self.feeds.iter_mut().flatten().flat_map(|it| [&mut it.unread, &mut it.parked]);
        for backlog in feeds.chain([&mut self.columns]) {
            backlog.spill(&self.runtime)?;
        }
        self.reserve()
    }

    fn memory_bytes(&self) -> usize {
        let of_call = |call: &Call| match &call.function {
            Function::OfPlace(_) => 0,
            Function::OfFrame(function) => function.memory_bytes(),
        };
        let of_framings = self.framings.iter().map(Framing::memory_bytes);
        let kept: usize = self.calls.iter().map(of_call).chain(of_framings).sum();
        self.places.memory_bytes() + kept
    }
}
