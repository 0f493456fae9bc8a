//! Batching, as in group commit: many callers share one operation in flight.
//!
//! A caller that finds the batcher idle is served at once, and those that arrive meanwhile form the
//! next batch. Nobody waits on a timer, and nobody joins a batch that has begun. The operation
//! therefore always starts after each of its callers did, which timestamps and the leader's reads
//! need in order to be linearizable.

use tokio::sync::{mpsc, oneshot};
use understudy_host::Host;

const MAX_WAITING: usize = 16_384;
const MAX_BATCH: usize = 4_096;

pub(crate) struct Batcher<Input, Output> {
    queue: mpsc::Sender<(Input, oneshot::Sender<Output>)>,
}

impl<Input: Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    /// `operation` gives an output for each input, in order, or none at all if it failed.
    pub fn start<Running>(
        host: &Host,
        operation: impl Fn(Vec<Input>) -> Running + Send + 'static,
    ) -> Self
    where
        Running: Future<Output = Vec<Output>> + Send,
    {
        let (queue, mut waiting) = mpsc::channel::<(Input, oneshot::Sender<Output>)>(MAX_WAITING);
        host.spawn(async move {
            let mut batch = Vec::new();
            while waiting.recv_many(&mut batch, MAX_BATCH).await > 0 {
                let (inputs, callers): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                for (caller, output) in callers.into_iter().zip(operation(inputs).await) {
                    // A caller that gave up needs no output.
                    let _ = caller.send(output);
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

    /// Joins the queue before returning, so that calls keep their order. The future gives `None` if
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
