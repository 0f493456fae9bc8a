//! The multi-hop shuffle: exchanges in a wide system, where a stream between every two tasks would
//! be millions of streams.
//!
//! Every worker runs one task with the whole plan, including the fragments below its exchanges.
//! Each exchange pushes its input's rows round a [ring] of the workers in a few hops, and gives the
//! rows that arrive for this task. Tasks depend on each other, so none is retried or hedged alone:
//! when one is lost, the query runs again.

mod hop_sender;
mod ring;

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_placement::{Hashing, SliceId, WorkerId};

use super::{Operation, Plan, nodes_of, relabel};
use crate::batches::Batches;
use crate::failure::Failure;
use crate::node::provided;
use crate::operators::RunningTask;
use crate::pools::PriorityPool;
use crate::transport::{Address, Count, FragmentId};
use hop_sender::HopSender;

/// The top of such a plan. It starts every exchange at once, since other tasks wait for this one's
/// rows whether or not it comes to read theirs, and it ends only when they have all finished with
/// this task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ring {
    pub run: u64,
    /// A worker's position on the ring is its number. A worker without a task has a stand-in, which
    /// only passes rows on, so that all the others keep their peers and their connections.
    pub stand_ins: BTreeMap<WorkerId, WorkerId>,
    /// The slices that are not in their primary's task.
    pub moved: BTreeMap<SliceId, WorkerId>,
    pub max_peers: u32,
    pub pool: PriorityPool,
    /// If the gateway merges the tasks' rows, it may not read this one's for a long time, and would
    /// miss its failure.
    pub is_merged: bool,
}

/// An exchange. Its rows are the first columns of its input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Forwarded {
    pub fragment: FragmentId,
    /// The input's columns that are hashed; none for a broadcast.
    pub keys: Option<(Vec<usize>, Hashing)>,
}

/// The rows that arrive for each exchange, until it is read.
#[derive(Default)]
struct Arrivals(Mutex<HashMap<FragmentId, Batches>>);

impl Arrivals {
    /// `fragment`'s rows, after which whatever it never read of its own exchanges is discarded, so
    /// that their senders are not held back. Exchanges further down are left to their own readers,
    /// which may not even have started: a join with an empty side ends without waiting for the
    /// other.
    fn discarding_after(self: Arc<Self>, rows: Batches, fragment: &Plan) -> Batches {
        let (mut own, mut unvisited) = (Vec::new(), vec![fragment]);
        while let Some(node) = unvisited.pop() {
            match Forwarded::of(node) {
                Some(exchange) => own.push(exchange.fragment),
                None => unvisited.extend(node.children()),
            }
        }
        let discard = async move { self.0.lock().retain(|exchange, _| !own.contains(exchange)) };
        rows.chain(discard.into_stream().filter_map(async |()| None)).boxed()
    }
}

type BackgroundWork = BoxFuture<'static, Result<(), Failure>>;

impl Operation for Ring {
    const NAME: &str = "Ring";

    fn run(
        self: Arc<Self>,
        inputs: &[Plan],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let (running, arrivals) = (provided::<RunningTask>(&context)?, Arc::<Arrivals>::default());
        let config = context.session_config().clone().with_extension(arrivals.clone());
        let context = running.caller.node.context(config);
        let mut background = Vec::new();
        for node in nodes_of(&inputs[0]) {
            if let Some(exchange) = Forwarded::of(node) {
                let arriving = self.start(exchange, node, &context, &mut background)?;
                arrivals.0.lock().insert(exchange.fragment, arriving);
            }
        }
        let background = try_join_all(background).map_ok(drop).shared();
        let mut rows = inputs[0].execute(0, context)?.boxed();
        if self.is_merged {
            let done = background.clone();
            rows = rows.and_then(move |batch| done.clone().map_ok(|()| batch).err_into()).boxed();
        }
        let rows = arrivals.discarding_after(rows, &inputs[0]);
        let failure = background
            .into_stream()
            .filter_map(async |ended| ended.err().map(|failure| Err(failure.into())));
        Ok(stream::select(rows, failure).boxed())
    }
}

impl Ring {
    /// Adds this task's work for one exchange to `background`, and gives what arrives.
    fn start(
        self: &Arc<Self>,
        exchange: &Forwarded,
        node: &Plan,
        context: &Arc<TaskContext>,
        background: &mut Vec<BackgroundWork>,
    ) -> Result<Batches> {
        let running = Arc::new(provided::<RunningTask>(context)?.counting_as(exchange.fragment));
        let me = running.worker.id();
        let mut join_ring = |position, rows| {
            self.join_ring(position, rows, exchange, (&running, context), background)
        };
        for (&absent, _) in self.stand_ins.iter().filter(|(_, stand_in)| **stand_in == me) {
            drop(join_ring(absent, stream::empty().boxed()));
        }
        Ok(join_ring(me, self.departures(exchange, node, &running, context)))
    }

    /// Opens the mailboxes of one ring position, one for each hop, and sends `rows` on their way
    /// from there.
    fn join_ring(
        &self,
        WorkerId(position): WorkerId,
        mut rows: Batches,
        exchange: &Forwarded,
        (running, context): (&RunningTask, &TaskContext),
        background: &mut Vec<BackgroundWork>,
    ) -> Batches {
        let positions = running.caller.node.council.map().layout.worker_count() as u32;
        for (nth, hop) in ring::hops(positions, self.max_peers).into_iter().enumerate() {
            let address =
                Address { run: self.run, fragment: exchange.fragment, hop: nth, position };
            let memory = MemoryConsumer::new(Forwarded::NAME).register(context.memory_pool());
            let (opened, arriving) = running.mailboxes.open(address, hop.peers as usize, memory);
            let ahead = |peer| {
                let owner = WorkerId((position + peer * hop.stride) % positions);
                (
                    *self.stand_ins.get(&owner).unwrap_or(&owner),
                    Address { position: owner.0, ..address },
                )
            };
            let hop_sender = HopSender {
                network: running.caller.node.peers.clone(),
                hop,
                peers: (0..hop.peers).map(ahead).collect(),
                broadcasts: exchange.keys.is_none(),
            };
            let carrying = hop_sender.carry(std::mem::replace(&mut rows, arriving));
            let (pools, pool) = (running.caller.node.pools.clone(), self.pool);
            background.push(async move { pools.run(pool, carrying).await }.boxed());
            background.push(opened.close_when_senders_finish().map(Ok).boxed());
        }
        rows
    }

    /// The exchange's input, with how far each row has to go.
    fn departures(
        self: &Arc<Self>,
        exchange: &Forwarded,
        node: &Plan,
        running: &Arc<RunningTask>,
        context: &TaskContext,
    ) -> Batches {
        let (ring, running, keys) = (self.clone(), running.clone(), exchange.keys.clone());
        let context = running
            .caller
            .node
            .context(context.session_config().clone().with_extension(running.clone()));
        let layout = running.caller.node.council.map().layout.clone();
        let (me, positions) = (running.worker.id(), layout.worker_count() as u32);
        let (input, width) = (node.children()[0].clone(), node.schema().fields().len());
        let to_go = Arc::new(Field::new("to_go", DataType::UInt32, false));
        let schema = Arc::new(Schema::new(
            node.schema().fields().iter().cloned().chain([to_go]).collect::<Vec<_>>(),
        ));
        let label = move |batch: RecordBatch| {
            let to_go = match &keys {
                None => UInt32Array::from_value(positions, batch.num_rows()),
                Some((keys, hashing)) => {
                    let keys: Vec<_> = keys.iter().map(|&key| batch.column(key).clone()).collect();
                    let slices = layout
                        .buckets_of(*hashing, &keys)
                        .map_err(Failure::internal)?
                        .into_iter()
                        .map(|it| layout.slice_for(it));
                    let owner =
                        |slice| *ring.moved.get(&slice).unwrap_or(&layout.slice(slice).primary);
                    UInt32Array::from_iter_values(
                        slices.map(|slice| (owner(slice).0 + positions - me.0) % positions),
                    )
                }
            };
            running.count(Count { rows_sent: batch.num_rows() as u64, ..Count::default() });
            let columns =
                batch.columns()[..width].iter().cloned().chain([Arc::new(to_go) as ArrayRef]);
            Ok(RecordBatch::try_new(schema.clone(), columns.collect())?)
        };
        let rows = async move {
            let arrivals = provided::<Arrivals>(&context)?;
            Result::<_>::Ok(arrivals.discarding_after(input.execute(0, context)?.boxed(), &input))
        };
        rows.try_flatten_stream().map(move |batch| label(batch?)).boxed()
    }
}

impl Operation for Forwarded {
    const NAME: &str = "Forwarded";

    fn run(
        self: Arc<Self>,
        _: &[Plan],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let arriving = provided::<Arrivals>(&context)?.0.lock().remove(&self.fragment);
        let arriving =
            arriving.ok_or_else(|| internal_datafusion_err!("an exchange is read twice"))?;
        let columns: Vec<_> = (0..schema.fields().len()).collect();
        Ok(arriving.map(move |batch| relabel(batch?.project(&columns)?, &schema)).boxed())
    }
}

impl fmt::Display for Ring {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Ring with {} stand-ins", self.stand_ins.len())
    }
}

impl fmt::Display for Forwarded {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Forward fragment {}", self.fragment)
    }
}
