//! The workers whose copies one task reads.
//!
//! A task is sent to one worker, but may name slices of the others in its process. No process has
//! both copies of a slice, so the slice says which is meant. A failure names the worker whose copy
//! failed, and not the one that runs the task.

use std::sync::Arc;
use std::time::Duration;

use understudy_dispatch::Failure;
use understudy_host::DISK_STALL;
use understudy_placement::{SliceId, WorkerId};
use understudy_storage::StorageError;
use understudy_transaction::TransactionError;
use understudy_worker::Worker;

const WATCH_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct Holders {
    workers: Vec<Arc<Worker>>,
    /// In order, each with its worker's place in that list.
    slices: Vec<(SliceId, usize)>,
}

impl Holders {
    /// `find` gives the worker here that has a copy of a slice.
    pub fn new(
        slices: impl Iterator<Item = SliceId>,
        find: impl Fn(SliceId) -> Result<Arc<Worker>, Failure>,
    ) -> Result<Holders, Failure> {
        let mut holders = Holders::default();
        for slice in slices {
            let (worker, count) = (find(slice)?, holders.workers.len());
            let place = holders.workers.iter().rposition(|known| known.id() == worker.id());
            holders.workers.extend(place.is_none().then_some(worker));
            holders.slices.push((slice, place.unwrap_or(count)));
        }
        holders.slices.sort_unstable();
        Ok(holders)
    }

    pub fn workers(&self) -> &[Arc<Worker>] {
        &self.workers
    }

    /// For one of the task's own slices.
    pub fn of(&self, slice: SliceId) -> &Worker {
        let place = self.slices.binary_search_by_key(&slice, |(slice, _)| *slice);
        &self.workers[self.slices[place.expect("a task reads only its own slices")].1]
    }

    /// Whatever a worker says once it has ended is only about that.
    fn refusal(&self, slice: SliceId, error: TransactionError) -> Failure {
        match self.of(slice) {
            worker if worker.host().has_ended() => Failure::Lost(worker.id()),
            worker => Failure::reading(worker.id(), error),
        }
    }

    /// Takes what came of opening a view. One that its worker gave after it ended is not used,
    /// since a panic may have left the slice half changed.
    pub fn opened<T>(
        &self,
        slice: SliceId,
        outcome: Result<T, TransactionError>,
    ) -> Result<T, Failure> {
        let worker = self.of(slice);
        if worker.host().has_ended() {
            return Err(Failure::Lost(worker.id()));
        }
        outcome.map_err(|error| self.refusal(slice, error))
    }

    /// See [`Worker::scan_failed`].
    pub fn scan_failed(&self, slice: SliceId, error: StorageError) -> Failure {
        self.refusal(slice, self.of(slice).scan_failed(slice, error))
    }

    pub fn has_others_than(&self, runner: WorkerId) -> bool {
        self.workers.iter().any(|worker| worker.id() != runner)
    }

    /// See [`until_lost`]. The caller watches only the `runner`.
    pub fn until_one_is_lost(&self, runner: WorkerId) -> impl Future<Output = Failure> + use<> {
        until_lost(self.workers.iter().filter(|it| it.id() != runner).cloned().collect())
    }
}

/// Resolves if one of these workers of this process has ended or its disk has stalled, since a task
/// may then wait for it for ever.
pub async fn until_lost(workers: Vec<Arc<Worker>>) -> Failure {
    if workers.is_empty() {
        return std::future::pending().await;
    }
    loop {
        tokio::time::sleep(WATCH_PERIOD).await;
        let is_lost = |worker: &&Arc<Worker>| {
            worker.host().has_ended() || worker.host().disk.longest_wait() >= DISK_STALL
        };
        if let Some(lost) = workers.iter().find(is_lost) {
            return Failure::Lost(lost.id());
        }
    }
}
