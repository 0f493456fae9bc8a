//! Batching, as in group commit: many callers share one operation.
//!
//! A caller that finds the batcher idle is served at once, and those that arrive meanwhile form the
//! next batch. Nobody joins a batch that has begun. The operation therefore always starts after
//! each of its callers did, which timestamps and the leader's reads need in order to be
//! linearizable.
//!
//! Waiting for the operation in flight adds half of its time, on average. So operations that take
//! network rounds may *overlap*. They are then spread evenly over the time that one takes, or they
//! would all leave together and the next caller would wait as long as before.

use std::time::Duration;

use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use understudy_host::Host;

const MAX_WAITING: usize = 16_384;
const MAX_BATCH: usize = 4_096;
pub(crate) const MAX_IN_FLIGHT: usize = 4;
/// An operation that takes less than this is not worth overlapping.
const MIN_GAP: Duration = Duration::from_micros(500);
/// One that takes longer than this is likely to be waiting for a slow disk. Others beside it would
/// only queue there, and might miss a sync that they could have shared. So nothing overlaps until
/// one has been seen to be quick.
pub(crate) const MAX_OVERLAPPED: Duration = Duration::from_millis(100);

pub(crate) struct Batcher<Input, Output> {
    queue: mpsc::Sender<(Input, oneshot::Sender<Output>)>,
}

impl<Input: Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    /// `operation` gives an output for each input, in order, or none at all if it failed. It runs
    /// for one batch at a time.
    pub fn start<Running>(
        host: &Host,
        operation: impl Fn(Vec<Input>) -> Running + Send + 'static,
    ) -> Self
    where
        Running: Future<Output = Vec<Output>> + Send,
    {
        Batcher::with_limit(host, 1, operation)
    }

    /// The same for an operation that may overlap. Batches begin in order, and may end in any.
    pub fn overlapping<Running>(
        host: &Host,
        operation: impl Fn(Vec<Input>) -> Running + Send + 'static,
    ) -> Self
    where
        Running: Future<Output = Vec<Output>> + Send,
    {
        Batcher::with_limit(host, MAX_IN_FLIGHT, operation)
    }

    fn with_limit<Running>(
        host: &Host,
        limit: usize,
        operation: impl Fn(Vec<Input>) -> Running + Send + 'static,
    ) -> Self
    where
        Running: Future<Output = Vec<Output>> + Send,
    {
        let (queue, mut waiting) = mpsc::channel::<(Input, oneshot::Sender<Output>)>(MAX_WAITING);
        host.spawn(async move {
            let (mut batch, mut running) = (Vec::new(), FuturesUnordered::new());
            let (mut last_began, mut took, mut is_open) = (Instant::now(), MAX_OVERLAPPED, true);
            loop {
                let now = Instant::now();
                let may_overlap =
                    running.len() < limit && took.max(now - last_began) < MAX_OVERLAPPED;
                let overlaps_from = last_began + MIN_GAP.max(took / limit as u32);
                let is_due = running.is_empty() || (may_overlap && now >= overlaps_from);
                if is_due && !batch.is_empty() {
                    while batch.len() < MAX_BATCH
                        && let Ok(call) = waiting.try_recv()
                    {
                        batch.push(call);
                    }
                    let (inputs, callers): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                    running.push(operation(inputs).map(move |outputs| (now, callers, outputs)));
                    last_began = now;
                    continue;
                }
                let room = MAX_BATCH - batch.len();
                let due = (may_overlap && !batch.is_empty()).then(|| sleep_until(overlaps_from));
                // Timers are coarse, so each arrival is a reason to look at the clock too.
                let takes_more = is_open && room > 0 && (may_overlap || running.is_empty());
                tokio::select! {
                    biased;
                    Some((began, callers, outputs)) = running.next() => {
                        took = began.elapsed();
                        for (caller, output) in callers.into_iter().zip(outputs) {
                            // A caller that gave up needs no output.
                            _ = caller.send(output);
                        }
                    }
                    count = waiting.recv_many(&mut batch, room), if takes_more => {
                        is_open = count > 0;
                    }
                    Some(()) = OptionFuture::from(due) => {}
                    else => return,
                }
            }
        });
        Batcher { queue }
    }

    pub async fn call(&self, input: Input) -> Option<Output> {
        let (caller, output) = oneshot::channel();
        self.queue.send((input, caller)).await.ok()?;
        output.await.ok()
    }

    /// Joins the queue before returning, so that calls begin in order. The future gives `None` if
    /// the queue was full.
    pub fn call_now(
        &self,
        input: Input,
    ) -> impl Future<Output = Option<Output>> + use<Input, Output> {
        let (caller, output) = oneshot::channel();
        drop(self.queue.try_send((input, caller)));
        async { output.await.ok() }
    }
}
