//! Writing tasks that can be replaced one by one.
//!
//! Where every task writes only to the slices that it reads, as in most bulk `UPDATE`s and `DELETE`s, all the
//! statement's rows on a slice come from one task. If that task is lost, the statement is undone on its slices alone
//! and the other copies do them again, while the remaining tasks carry on. The replacement runs the very same plan,
//! so whatever the gateway put into it, such as a subquery's value, is the same for all rows.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::DataFusionError;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::sync::{mpsc, oneshot};
use understudy_placement::SliceId;
use understudy_transaction::{BulkGrant, Transaction, TransactionError};

use super::fan::{Errand, Fan, Job};
use super::routing::Share;
use super::{Attempt, Setbacks};
use crate::failure::Failure;
use crate::operators::{Batches, Fragment, Operation, Plan, Sink, pack};
use crate::transport::Line;

/// How a running query asks its transaction to undo some slices, and for a grant to write them again.
#[derive(Clone, Debug)]
pub(crate) struct Restarts(mpsc::Sender<(Vec<SliceId>, oneshot::Sender<BulkGrant>)>);

impl Restarts {
    /// The future must be polled beside the query. It ends only if the transaction fails.
    pub fn serve(
        transaction: &mut Transaction,
        grant: &BulkGrant,
    ) -> (Restarts, impl Future<Output = TransactionError>) {
        let (sender, mut requests) = mpsc::channel(1);
        let restarts = Restarts(sender);
        let serving = async move {
            while let Some((slices, reply)) = requests.recv().await {
                match transaction.restart_slices(grant, &slices).await {
                    Ok(grant) => drop(reply.send(grant)),
                    Err(error) => return error,
                }
            }
            std::future::pending().await
        };
        (restarts, serving)
    }

    async fn ask(&self, slices: Vec<SliceId>) -> Option<BulkGrant> {
        let (reply, grant) = oneshot::channel();
        self.0.send((slices, reply)).await.ok()?;
        grant.await.ok()
    }
}

struct Writing {
    line: Line,
    /// A [`Sink`] is its top node.
    plan: Plan,
    restarts: Restarts,
}

/// The counts of tasks that between them have written each of the shares' slices once.
pub(super) fn gather(
    attempt: &Attempt,
    fragment: &Fragment,
    job: Job,
    restarts: Restarts,
    mut shares: Vec<Share>,
) -> Batches {
    // A task is one thread, so a large write has one for each slice.
    let slices: usize = shares.iter().map(|(_, slices)| slices.len()).sum();
    if fragment.rows >= attempt.tuning().rows_per_task * slices as f64 {
        let singly = |(worker, slices): Share| slices.into_iter().map(move |slice| (worker, vec![slice]));
        shares = shares.into_iter().flat_map(singly).collect();
    }
    let writing = Arc::new(Writing { line: attempt.line.clone(), plan: fragment.plan.clone(), restarts });
    let start = |share| writing.clone().see_through(job.clone(), share, attempt.setbacks.clone());
    let tasks: FuturesUnordered<_> = shares.into_iter().map(start).collect();
    tasks.err_into::<DataFusionError>().map_ok(|counts| stream::iter(counts).map(Ok)).try_flatten().boxed()
}

impl Writing {
    fn see_through(
        self: Arc<Self>,
        job: Job,
        share: Share,
        mut setbacks: Setbacks,
    ) -> BoxFuture<'static, Result<Vec<RecordBatch>, Failure>> {
        async move {
            let (node, worker) = (&self.line.node, share.0);
            let slices: Vec<_> = share.1.iter().map(|&(slice, _)| slice).collect();
            let errand = vec![Errand { share, delegation: None }];
            let counts = Fan::out(self.line.clone(), job.clone(), None, errand, &setbacks).try_flatten();
            match counts.try_collect().await {
                Ok(counts) => return Ok(counts),
                Err(error) => setbacks.recover(error.into(), node, &slices).await?,
            }

            tracing::info!(%worker, slices = slices.len(), "a bulk write redoes one task's share");
            let grant = self.restarts.ask(slices.clone()).await;
            let job = self.granted(job, grant.ok_or(Failure::Transaction(TransactionError::Cancelled))?)?;
            let shares = setbacks.share_out(node, &node.council.map(), slices).into_iter();
            let again = shares.map(|share| self.clone().see_through(job.clone(), share, setbacks.clone()));
            Ok(try_join_all(again).await?.concat())
        }
        .boxed()
    }

    fn granted(&self, job: Job, grant: BulkGrant) -> Result<Job, Failure> {
        let sink = Sink::of(&self.plan).expect("only a sink gives restarts");
        let plan = Sink { grant, ..sink.clone() }.over(self.plan.children()[0].clone());
        Ok(Job { plan: pack(&plan)?, ..job })
    }
}
