//! Handing a task to a worker.

use serde::Serialize;
use serde::de::DeserializeOwned;
use understudy_council::{Client, CouncilError};
use understudy_host::{Host, LOST_AFTER, Service};
use understudy_placement::WorkerId;
use understudy_transaction::TransactionError;
use understudy_values::{Result, SqlError, SqlState};

/// The state of a task whose worker was lost, or could not serve it just then. No client sees it.
pub const TRY_AGAIN: SqlState = SqlState::new("58U01");

/// A gateway's way to the workers.
#[derive(Clone)]
pub struct Workers {
    pub host: Host,
    pub council: Client,
}

impl Workers {
    /// A task may take hours, so its worker is waited for until it falls silent or is evicted.
    pub async fn ask<Reply: DeserializeOwned>(
        &self,
        worker: WorkerId,
        service: Service,
        task: impl Serialize,
    ) -> Result<Reply> {
        let fell_silent = async {
            tokio::time::sleep(LOST_AFTER / 2).await;
            self.host.until_silent(worker.into(), LOST_AFTER).await;
        };
        let reply = tokio::select! {
            reply = self.host.call(worker.into(), service, &task) => reply.ok(),
            () = fell_silent => None,
            () = self.council.until_evicted(worker) => None,
        };
        match reply {
            None => Err(TRY_AGAIN.error(format!("{worker} does not answer"))),
            // It is out of file descriptors or threads, and another worker may have some.
            Some(Err::<_, SqlError>(error)) if error.state == SqlState::INSUFFICIENT_RESOURCES => {
                Err(TRY_AGAIN.error(format!("{worker} {}", error.message)))
            }
            Some(reply) => reply,
        }
    }
}

/// An error of the layers below, as a task reports it. A gateway that can read that it was
/// unreachable was so only for a while, or only to this worker.
pub fn task_failure(error: TransactionError) -> SqlError {
    let state = match error {
        TransactionError::GatewayUnreachable(_) => TRY_AGAIN,
        _ => SqlState::new(error.sqlstate()),
    };
    state.error(error.to_string())
}

pub fn council_failure(error: CouncilError) -> SqlError {
    task_failure(error.into())
}
