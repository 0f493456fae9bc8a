//! Handing a search that has found no violation to its transaction, which may run it again.

use datafusion::arrow::array::RecordBatch;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, TryStreamExt};
use understudy_catalog::error::failed;
use understudy_query::{BoundPlan, Engine, Reuse};
use understudy_transaction::{ReadView, Search};
use understudy_values::Result;

use crate::context::StatementContext;

struct KeptSearch {
    engine: Engine,
    plan: BoundPlan,
}

impl Search for KeptSearch {
    fn finds_nothing(&self, view: ReadView) -> BoxFuture<'_, bool> {
        let batches = self.engine.run(self.plan.clone(), view);
        batches.all(|batch| ready(batch.is_ok_and(|it| it.num_rows() == 0))).boxed()
    }
}

/// Runs a search that reads nothing but stored tables.
pub(super) async fn run_repeatable(
    context: &mut StatementContext<'_>,
    plan: BoundPlan,
) -> Result<Vec<RecordBatch>> {
    let begun = context.transaction.begin_search(plan.reads()).await.map_err(failed)?;
    let batches: Vec<_> = context.stream_at(plan.clone(), begun.view.clone()).try_collect().await?;
    if batches.iter().all(|batch| batch.num_rows() == 0) {
        // It may run at the timestamp of its own undecided commit, which no cache must remember.
        let engine = context.engine().with_reuse(Reuse::Forbidden);
        context.transaction.keep_search(begun, Box::new(KeptSearch { engine, plan }));
    }
    Ok(batches)
}
