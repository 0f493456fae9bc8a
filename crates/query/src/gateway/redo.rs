//! Writing tasks that can be replaced one by one.
//!
//! Where every task writes only to the slices that it reads, as in most bulk `UPDATE`s and
//! `DELETE`s, all the statement's rows on a slice come from one task. If that task is lost, the
//! statement is undone on its slices alone and the other copies do them again, while the remaining
//! tasks carry on. The replacement runs the very same plan, so whatever the gateway put into it,
//! such as a subquery's value, is the same for all rows.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::DataFusionError;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use understudy_dispatch::{Assignment, Batches, Caller, Failure, Job, RetryState, Scatter};
use understudy_operators::{Environment, Fragment, Operation, Plan, Restarts, Sink, pack};
use understudy_transaction::{BulkGrant, TransactionError};

use super::Attempt;

struct Writing {
    caller: Caller,
    environment: Arc<Environment>,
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
    mut assignments: Vec<Assignment>,
) -> Batches {
    // A task is one thread, so a large write has one for each slice.
    let slices: usize = assignments.iter().map(|(_, slices)| slices.len()).sum();
    let is_large = fragment.rows >= attempt.context.tuning.rows_per_task * slices as f64;
    if is_large && !attempt.caller.query.is_frugal {
        let singly = |(worker, slices): Assignment| {
            slices.into_iter().map(move |slice| (worker, vec![slice]))
        };
        assignments = assignments.into_iter().flat_map(singly).collect();
    }
    let writing = Arc::new(Writing {
        caller: attempt.caller.clone(),
        environment: attempt.environment().clone(),
        plan: fragment.plan.clone(),
        restarts,
    });
    let start = |assignment| {
        writing.clone().run_with_retries(job.clone(), assignment, attempt.retry_state.clone())
    };
    let tasks: FuturesUnordered<_> = assignments.into_iter().map(start).collect();
    tasks
        .err_into::<DataFusionError>()
        .map_ok(|counts| stream::iter(counts).map(Ok))
        .try_flatten()
        .boxed()
}

impl Writing {
    fn run_with_retries(
        self: Arc<Self>,
        job: Job,
        assignment: Assignment,
        mut retry_state: RetryState,
    ) -> BoxFuture<'static, Result<Vec<RecordBatch>, Failure>> {
        async move {
            let (node, worker) = (&self.caller.node, assignment.0);
            let slices: Vec<_> = assignment.1.iter().map(|&(slice, _)| slice).collect();
            let request = vec![assignment];
            let counts =
                Scatter::start(self.caller.clone(), job.clone(), None, request, &retry_state)
                    .try_flatten();
            match counts.try_collect().await {
                Ok(counts) => return Ok(counts),
                Err(error) => retry_state.recover(error.into(), node, &slices).await?,
            }

            tracing::info!(%worker, slices = slices.len(), "a bulk write redoes one task's share");
            let grant = self.restarts.ask(slices.clone()).await;
            let job =
                self.granted(job, grant.ok_or(Failure::Transaction(TransactionError::Cancelled))?)?;
            let assignments = retry_state.assign(node, &node.council.map(), slices).into_iter();
            let again = assignments.map(|assignment| {
                self.clone().run_with_retries(job.clone(), assignment, retry_state.clone())
            });
            Ok(try_join_all(again).await?.concat())
        }
        .boxed()
    }

    fn granted(&self, job: Job, grant: BulkGrant) -> Result<Job, Failure> {
        let sink = Sink::of(&self.plan).expect("only a sink gives restarts");
        let plan = Sink { grant, ..sink.clone() }.over(self.plan.children()[0].clone());
        Ok(Job { plan: pack(&plan, self.environment.functions())?, ..job })
    }
}
