//! Running one slice's flushes and compactions.
//!
//! Only the acting primary runs them. It builds the new segments outside the slice's mutex, ships
//! them to the other copy, and then logs the change, so both copies hold the same files. A job that
//! fails, or whose input has changed meanwhile, has no effect.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_fallback::{FileError, NotPrimary, Role, SliceCopy};
use understudy_host::probe;
use understudy_placement::Epoch;
use understudy_storage::{Job, Maintenance, StateSnapshot};
use understudy_transaction::{Entry, SliceState, TransactionError};

use crate::Worker;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub(crate) enum JobError {
    #[error(transparent)]
    NotPrimary(#[from] NotPrimary),
    #[error(transparent)]
    Building(#[from] TransactionError),
    #[error(transparent)]
    Shipping(#[from] FileError),
}

impl Worker {
    pub(crate) async fn maintain(self, copy: Arc<SliceCopy<SliceState>>) {
        let (started, mut role) = (Instant::now(), copy.role());
        let mut maintenance = Maintenance::default();
        while role.wait_for(|role| *role == Role::Acting).await.is_ok() {
            let turn = self.job_turns[&copy.slice()].lock().await;
            let (rows, now) = (
                copy.primary(Epoch::default())
                    .ok()
                    .map(|state| maintenance.candidates(state.rows())),
                started.elapsed(),
            );
            let parts = rows.as_ref().map_or(0, StateSnapshot::parts);
            let choose =
                move || (rows.and_then(|rows| maintenance.next_job(&rows, now)), maintenance);
            let job;
            (job, maintenance) = self.host.compute_over(parts, choose).await;
            let Some(job) = job else {
                drop(turn);
                self.fallback.sleep_aligned_or_idle(POLL_INTERVAL).await;
                continue;
            };
            if let Err(error) = self.run_job(&copy, job).await {
                tracing::info!(slice = %copy.slice(), %error, "a flush or compaction is put off");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    pub(crate) async fn run_job(
        &self,
        copy: &SliceCopy<SliceState>,
        job: Job,
    ) -> Result<(), JobError> {
        if job.is_flush() {
            probe!("worker: recent rows are flushed")
        } else if job.is_indexing() {
            probe!("worker: a tablet index is built")
        } else {
            probe!("worker: segments are compacted")
        }
        let built = self.host.compute(move || job.run()).await;
        let built = built.map_err(|error| self.scan_failed(copy.slice(), error))?;
        let _pinned = copy.pin(built.files());
        understudy_fallback::ship(copy, &built.files()).await?;
        let mut state = copy.primary(Epoch::default())?;
        match state.rows().finish(&built) {
            Some(change) => _ = state.append_lazily(Entry::housekeeping(change)),
            None => probe!("worker: a job is overtaken"),
        }
        Ok(())
    }
}
