//! The channel on which a writing query asks its transaction to undo the work of a lost task.

use tokio::sync::{mpsc, oneshot};
use understudy_placement::SliceId;
use understudy_transaction::{BulkGrant, Transaction, TransactionError};

/// How a running query asks its transaction to undo some slices, and for a grant to write them
/// again.
#[derive(Clone, Debug)]
pub struct Restarts(mpsc::Sender<(Vec<SliceId>, oneshot::Sender<BulkGrant>)>);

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

    pub async fn ask(&self, slices: Vec<SliceId>) -> Option<BulkGrant> {
        let (reply, grant) = oneshot::channel();
        self.0.send((slices, reply)).await.ok()?;
        grant.await.ok()
    }
}
