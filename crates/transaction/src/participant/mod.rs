//! The participant: a worker's side of transactions.
//!
//! A request is planned and logged in one step, under its slice's mutex. Anything slow happens
//! outside the mutex: reading segments, waiting for another transaction, and waiting for the other
//! copy. The step is then tried again from the start, because the state may have changed meanwhile.

mod budget;
mod bulk;
mod large_writes;
mod locking;
mod locks;
mod old_formats;
mod operations;
mod orphans;
mod quota;
mod reading;
mod repairs;
mod settling;
mod slice_request;
mod state;
mod transaction_table;
mod validation;
mod writing;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::maybe_done;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::timeout;
use understudy_council::Client;
use understudy_fallback::{Fallback, SyncGroup};
use understudy_host::{DOWN_AFTER, Host, Service, is_exhaustion, probe};
use understudy_placement::{Epoch, GatewayId, Member, SliceId, TransactionId};
use understudy_rows::{Filter, TableShape};
use understudy_storage::{StorageError, Store, TableView};

pub use budget::UndoUsage;
pub use state::{Entry, SliceState};

use crate::protocol::{Answer, BulkRequest, Envelope, ReadView, Request};
use crate::router::Router;
use crate::{Result, TransactionError};
use large_writes::{LargeWrites, bytes_if_large};
use repairs::Repairs;
use slice_request::SliceRequest;

/// Serves transactions from one worker's copies. Clones share everything.
#[derive(Clone)]
pub struct Participant(Arc<Shared>);

struct Shared {
    member: Member,
    router: Router,
    fallback: Fallback<SliceState>,
    store: Arc<Store>,
    budgets: Budgets,
    large_writes: LargeWrites,
    /// Held by the one range lock that has a large copy of others' keys.
    copying_keys: tokio::sync::Mutex<()>,
    background_jobs: Mutex<BTreeSet<BackgroundJob>>,
    repairs: Mutex<Repairs>,
}

/// How much of a worker's disk and memory transactions may take.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    /// For the undo journals and the before-images that they retain.
    pub undo_bytes: u64,
    /// For each user's temporary tables.
    pub temporary_bytes: u64,
    /// For the locks of all its copies.
    pub lock_bytes: u64,
    /// For the part of the undo journals that is in memory.
    pub journal_memory: u64,
    /// For the rows of the large requests that are being served, not counting their copies.
    pub write_bytes: u64,
}

/// Background work that many requests may call for at once.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum BackgroundJob {
    Repair(String),
    CheckOrphans(GatewayId),
    LookUpOutcome(SliceId, TransactionId),
    Resolve(SliceId, TransactionId),
}

impl Participant {
    /// Serves `Service::Transaction`, `Service::Lookup` and `Service::Bulk`, and resolves orphans,
    /// for as long as the node lives.
    pub fn start(
        host: Host,
        council: Client,
        member: Member,
        fallback: Fallback<SliceState>,
        store: Arc<Store>,
        budgets: Budgets,
    ) -> Participant {
        let router = Router::new(host.clone(), council);
        let participant = Participant(Arc::new(Shared {
            member,
            router,
            fallback,
            store,
            budgets,
            large_writes: LargeWrites::default(),
            copying_keys: Default::default(),
            background_jobs: Mutex::default(),
            repairs: Mutex::default(),
        }));
        for service in [Service::Transaction, Service::Lookup, Service::Bulk] {
            let serving = participant.clone();
            host.serve(service, move |_, envelope| {
                // The first step is taken here, in the order of arrival, so that lock calls are not
                // reordered.
                let mut answering = Box::pin(maybe_done(serving.clone().open(service, envelope)));
                (&mut answering).now_or_never();
                async move {
                    (&mut answering).await;
                    answering.as_mut().take_output().unwrap_or_default()
                }
            });
        }
        host.spawn(participant.clone().resolve_orphans());
        participant
    }

    /// This worker's copy of a table's slice as `view` sees it, right for the rows that pass
    /// `filter`.
    pub async fn open_view(
        &self,
        slice: SliceId,
        epoch: Epoch,
        view: ReadView,
        table: &Arc<TableShape>,
        filter: &Filter,
    ) -> Result<TableView> {
        self.slice_request(slice, epoch)
            .await?
            .view(view, table, std::slice::from_ref(filter))
            .await
    }

    /// Puts a storage error in a client's terms. A damaged file is replaced from the other copy, so
    /// that the caller's next attempt can succeed.
    pub fn explain(&self, slice: SliceId, error: StorageError) -> TransactionError {
        let worker = self.0.member.worker;
        match error {
            StorageError::SnapshotTooOld { snapshot, .. } => {
                TransactionError::SnapshotTooOld { snapshot, worker }
            }
            StorageError::Unwritable { ref source, .. }
                if (self.0.fallback.copy(slice))
                    .is_some_and(|copy| understudy_fallback::note_failed_write(copy, source)) =>
            {
                TransactionError::DiskFull(worker)
            }
            StorageError::Unwritable { ref source, .. }
            | StorageError::Exhausted { ref source, .. }
                if is_exhaustion(source) =>
            {
                TransactionError::TryOtherCopy { slice, worker }
            }
            StorageError::Damaged { ref path, .. } => {
                let is_being_repaired = self.repair(slice, path.clone());
                TransactionError::Damaged { worker, reason: error.to_string(), is_being_repaired }
            }
            StorageError::Unwritable { .. } | StorageError::Undecodable(_) => {
                let reason = error.to_string();
                TransactionError::Damaged { worker, reason, is_being_repaired: false }
            }
            StorageError::FetchTooLarge(error) => error.into(),
            other => TransactionError::Misuse(other.to_string()),
        }
    }

    /// Applies a batch from a writer in this process, if this worker is the slice's acting primary.
    pub(crate) async fn write_if_acting(
        &self,
        slice: SliceId,
        request: BulkRequest,
    ) -> Result<Answer> {
        let roles = *self.0.router.council.map().roles(slice);
        if roles.acting != self.0.member {
            return Err(TransactionError::TryOtherCopy { slice, worker: self.0.member.worker });
        }
        self.answer(slice, roles.epoch, SyncGroup::ALONE, Request::Bulk(request)).await
    }

    pub(crate) fn router(&self) -> &Router {
        &self.0.router
    }

    /// Gives whether the repair is [worth waiting for](repairs).
    fn repair(&self, slice: SliceId, path: String) -> bool {
        let Some(copy) = self.0.fallback.copy(slice).cloned() else { return false };
        probe!("transaction: a damaged file is met");
        let is_promising = self.0.repairs.lock().is_promising(&path);
        self.spawn_unless_running(BackgroundJob::Repair(path.clone()), |participant| async move {
            let progress = |bytes| participant.0.repairs.lock().note_fetched(&path, bytes);
            match understudy_fallback::repair_with_progress(&copy, &path, progress).await {
                Ok(()) => tracing::warn!(path, "replaced a damaged file by the other copy's"),
                Err(error) => tracing::warn!(path, %error, "cannot yet replace a damaged file"),
            }
            participant.0.repairs.lock().note_ended(path);
        });
        is_promising
    }

    /// Starts a job in the background, unless the same job is running already.
    fn spawn_unless_running<Work>(&self, job: BackgroundJob, work: impl FnOnce(Participant) -> Work)
    where
        Work: Future<Output = ()> + Send + 'static,
    {
        if self.0.background_jobs.lock().insert(job.clone()) {
            let (participant, work) = (self.clone(), work(self.clone()));
            self.host().spawn(async move {
                work.await;
                participant.0.background_jobs.lock().remove(&job);
            });
        }
    }

    fn host(&self) -> &Host {
        &self.0.router.host
    }

    async fn slice_request(&self, slice: SliceId, epoch: Epoch) -> Result<SliceRequest<'_>> {
        let try_other_copy = TransactionError::TryOtherCopy { slice, worker: self.0.member.worker };
        let copy = self.0.fallback.copy(slice).ok_or(try_other_copy)?;
        copy.wait_for_epoch(epoch).await;
        let group = SyncGroup::ALONE;
        Ok(SliceRequest { participant: self, copy, slice, epoch, group, later_wait: None })
    }

    /// Answers the requests in their order. No answers at all means that they should be sent again.
    async fn open(self, service: Service, mut envelope: Envelope<Request>) -> Vec<Result<Answer>> {
        if envelope.to.worker != self.0.member.worker {
            probe!("transaction: a request goes through a peer");
            let relayed = self.host().call(envelope.to.worker.into(), service, &envelope);
            return timeout(2 * DOWN_AFTER, relayed)
                .await
                .ok()
                .and_then(Result::ok)
                .unwrap_or_default();
        }
        if envelope.to != self.0.member {
            return Vec::new();
        }
        if envelope.requests.len() == 1
            && let Some((slice, epoch, group, request)) = envelope.requests.pop()
        {
            return vec![self.answer(slice, epoch, group, request).await];
        }
        let mut answers = vec![Ok(Answer::Waiting(Vec::new())); envelope.requests.len()];
        // A read that is refused for its size has taken nothing, and needs the other answers.
        let may_give_way = envelope.requests.iter().any(|(.., request)| !request.is_read());
        let participant = &self;
        let answer = |(nth, (slice, epoch, group, request))| async move {
            (nth, participant.answer(slice, epoch, group, request).await)
        };
        let mut answering: FuturesUnordered<_> =
            envelope.requests.into_iter().enumerate().map(answer).collect();
        while let Some((nth, answer)) = answering.next().await {
            let gives_way = may_give_way && answer.as_ref().is_ok_and(Answer::gives_way);
            answers[nth] = answer;
            // The call is about to give back its other keys, and others may be waiting for that.
            if gives_way {
                break;
            }
        }
        answers
    }

    async fn answer(
        &self,
        slice: SliceId,
        epoch: Epoch,
        group: SyncGroup,
        request: Request,
    ) -> Result<Answer> {
        let (bytes, max_bytes) = (bytes_if_large(&request), self.0.budgets.write_bytes as usize);
        let admit = |bytes| self.0.large_writes.admit(&request, bytes, max_bytes);
        let turn = match bytes.map_or(Ok(None), admit) {
            Ok(turn) => turn,
            Err(max_wait) => {
                drop(request);
                Box::pin(self.0.large_writes.wait(max_wait)).await;
                return Ok(Answer::Waiting(Vec::new()));
            }
        };
        let mut slice_request = self.slice_request(slice, epoch).await?;
        slice_request.group = group;
        slice_request.later_wait = bytes.map(|_| Mutex::default());
        if matches!(
            request,
            Request::LockKeys(_) | Request::Operate(_) | Request::Get { .. } | Request::Scan { .. }
        ) {
            self.host().note_short_request();
        }
        let answer = match request {
            Request::LockKeys(request) => slice_request.lock_keys(&request).await,
            Request::AwaitKeys(request) => Box::pin(slice_request.await_keys(&request)).await,
            Request::LockRange(request) => Box::pin(slice_request.lock_range(&request)).await,
            Request::Release { caller, call } => slice_request.release(caller, call).await,
            Request::Write(request) => {
                slice_request.retry_if_disk_fails_over(slice_request.write(request).await).await
            }
            Request::Operate(request) => {
                slice_request.retry_if_disk_fails_over(slice_request.operate(request).await).await
            }
            Request::Receipt(caller) => slice_request.receipt(caller).await,
            Request::Bulk(request) => {
                slice_request
                    .retry_if_disk_fails_over(Box::pin(slice_request.write_bulk(request)).await)
                    .await
            }
            Request::Undo { caller, from, next, withdraws } => {
                slice_request.undo(caller, from, next, withdraws).await
            }
            Request::Settle(settlement, mark) => {
                mark.into_iter().for_each(|mark| self.0.router.council.overhear(mark));
                slice_request.settle(settlement).await
            }
            Request::Get { view, table, keys, max_bytes } => {
                Box::pin(slice_request.get(view, table, keys, max_bytes)).await
            }
            Request::Scan { view, table, filter, limit, max_bytes } => {
                Box::pin(slice_request.scan(view, table, filter, limit, max_bytes)).await
            }
            Request::Check { checker, after, upto, outcomes, reads, counts_prepared } => {
                let view = ReadView { snapshot: upto, outcomes, ..ReadView::default() };
                Box::pin(slice_request.check(checker, after, view, reads, counts_prepared)).await
            }
        };
        drop(turn);
        slice_request.wait_empty_handed().await.map_or(answer, Ok)
    }
}
