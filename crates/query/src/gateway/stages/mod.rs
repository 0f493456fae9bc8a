//! A fragment that reads from other workers, and everything below it, as stages.
//!
//! `lowering` makes each fragment a stage whose tasks are routed, and each exchange a set of
//! [lanes](understudy_dispatch::Lane). Where that would take too many, `relays` puts stages in
//! between. `coordinator` brings the stages to their workers.
//!
//! An exchange is normally *pipelined*: rows flow as they are made, so the loss of any task ends
//! the attempt. A query that has lost two attempts *spools* its exchanges instead, and a lost task
//! is then replaced alone. `coordinator` explains how, and `depositing` what is done about rows
//! that might differ the second time.

mod coordinator;
mod depositing;
mod lowering;
mod relays;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt, stream};
use understudy_dispatch::{Batches, Inlet, PriorityPool, Spool, StageRun, TaskHandle};
use understudy_operators::{Gather, Operation, Sink};

use super::{Attempt, direct};
use coordinator::Coordinator;
pub(crate) use coordinator::SpoolingRuns;
use lowering::Lowering;

pub(super) fn gather(
    attempt: Arc<Attempt>,
    gather: &Gather,
    context: &Arc<TaskContext>,
) -> Result<Batches> {
    match attempt.retry_state.deposits_exchanges {
        true => Ok(depositing::gather(attempt, gather, context.clone())),
        false => run(attempt, gather, context),
    }
}

fn run(attempt: Arc<Attempt>, gather: &Gather, context: &Arc<TaskContext>) -> Result<Batches> {
    // Every worker has several tasks, and each would have its time beside the short queries.
    let (node, pool) = (attempt.node().clone(), attempt.expected_pool().max(PriorityPool::Steady));
    // A task that writes can be replaced only if its rows can be told from the others'.
    let restarts = Sink::of(&gather.fragment.plan).map(|sink| sink.restarts.clone());
    let spools = attempt.retry_state.spools_exchanges && !matches!(restarts, Some(None));
    let mut lowering = Lowering::new(&attempt, spools);
    let top = lowering.top(gather)?;
    let handle = TaskHandle { query: attempt.caller.query, number: node.host.random() };
    let run = StageRun { handle, view: attempt.view.clone(), pool, spools };
    let coordinator = Coordinator::new(&attempt, run.clone(), lowering.stages);
    let (caller, schema) = (attempt.caller.clone(), gather.fragment.plan.schema());
    let streams = async move {
        coordinator.install().await?;
        let inlet = Inlet { caller, run: Arc::new(run), producers: coordinator, reader: 0 };
        let lanes = stream::iter(inlet.lanes(&top));
        Result::<_>::Ok(lanes.map(move |pages| Ok(inlet.batches(pages, schema.clone()))))
    };
    let batches = direct::combine(streams.try_flatten_stream().boxed(), gather, context);
    if attempt.retry_state.holds_rows() && !spools {
        // Its tasks cannot be replaced singly, but at least they need not outlive a slow client.
        let spool = Spool::new(node.runtime());
        return Ok(spool.fill(batches).try_flatten_stream().boxed());
    }
    Ok(batches)
}
