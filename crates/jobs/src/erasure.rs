//! Carries the steps of an [erasure](understudy_worker::erasure) from its gateway to the workers.

use std::time::Duration;

use understudy_host::Service;
use understudy_rows::TableId;
use understudy_values::{Result, SqlError, SqlState};
use understudy_worker::Worker;
pub use understudy_worker::erasure::DroppedColumns;
use understudy_worker::erasure::{self, Done, Hindrance, Step};

use crate::{Workers, council_failure};

/// Takes the steps on `worker`, for as long as its host lives.
pub fn serve(worker: Worker) {
    worker.host().clone().serve(Service::Erasure, move |_, step: Step| {
        let worker = worker.clone();
        async move { Ok::<_, SqlError>(worker.erase(step).await) }
    });
}

/// See [`erasure::erase`].
pub async fn erase(
    workers: &Workers,
    tables: &[(TableId, DroppedColumns)],
    patience: Duration,
) -> Result<()> {
    let ask = |worker, step| async move {
        let answer = workers.ask::<Done>(worker, Service::Erasure, step).await;
        answer.unwrap_or_else(|_| Err("does not answer".to_owned()))
    };
    erasure::erase(&workers.council, tables, patience, ask).await.map_err(|hindrance| {
        let hint = match hindrance {
            Hindrance::Council(error) => return council_failure(error),
            Hindrance::Snapshot => {
                "pg_stat_activity shows it. Set lock_timeout to wait for longer."
            }
            Hindrance::Resize => "Wait for it. If it was interrupted, run resize again first.",
            Hindrance::Worker(..) => "Run it again once that has been mended.",
        };
        let message = format!("the rows have not been erased, because {hindrance}");
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error(message).with_hint(hint)
    })
}
