//! The context in which one copy of a slice serves one request, and the ways in which it may wait.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use understudy_fallback::{DiskFull, Locked, NotPrimary, Primary, SliceCopy, SyncGroup, Ticket};
use understudy_host::{Bug, HUNG_AFTER, Host, Service};
use understudy_placement::{Epoch, Position, SliceId, TransactionId};
use understudy_storage::StorageError;

use super::transaction_table::TransactionTable;
use super::{Participant, SliceState};
use crate::protocol::{Answer, Blocker, Caller, GatewayRequest};
use crate::{Result, TransactionError};

/// How long a request waits for the other copy before telling its caller to ask again.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(2);

/// A large request is sent again no more often than this, however many steps its blocker takes.
const MIN_RESEND_GAP: Duration = Duration::from_millis(100);

/// So few keys are read faster than they could be handed to another thread.
pub const FEW_KEYS: usize = 32;

/// One request, bound to this worker's copy of its slice. The other modules of the participant add
/// a method for each kind of request.
pub struct SliceRequest<'p> {
    pub participant: &'p Participant,
    pub copy: &'p Arc<SliceCopy<SliceState>>,
    pub slice: SliceId,
    /// The epoch that the caller knows of. An earlier one cannot serve it.
    pub epoch: Epoch,
    pub group: SyncGroup,
    /// Only a large request has this: the wait that it leaves until it has let go of everything.
    pub later_wait: Option<Mutex<Option<(Blocked, Instant)>>>,
}

/// What came of trying a step under the slice's lock.
pub enum StepResult<T> {
    Done(T),
    /// Segments must be read first.
    Cold,
    Blocked(Blocked),
}

pub struct Blocked {
    blockers: Vec<Blocker>,
    /// The blocker, or the waiter just ahead, that `change` watches.
    next: TransactionId,
    change: watch::Receiver<()>,
    /// The blockers that nobody has waited for yet, and that may be settled only with a batch.
    to_hurry: Vec<TransactionId>,
}

impl Blocked {
    /// `None` if nobody is in the way.
    pub fn by(state: &mut SliceState, blockers: Vec<Blocker>) -> Option<Blocked> {
        let first = blockers.first()?.transaction;
        Some(Blocked::behind(state, first, blockers))
    }

    /// Wakes only when `next` moves, so that a queue is woken one waiter at a time.
    pub fn behind(
        state: &mut SliceState,
        next: TransactionId,
        mut blockers: Vec<Blocker>,
    ) -> Blocked {
        blockers.sort();
        blockers.dedup();
        let mut to_hurry = Vec::from_iter(blockers.iter().map(|blocker| blocker.transaction));
        if !to_hurry.contains(&next) {
            to_hurry.push(next);
        }
        to_hurry.retain(|&it| !state.is_awaited(it));
        to_hurry.iter().for_each(|&it| drop(state.watch(it)));
        Blocked { blockers, next, change: state.watch(next), to_hurry }
    }
}

impl Blocker {
    pub fn holder(transaction: TransactionId) -> Blocker {
        Blocker { transaction, barrier: false }
    }
}

impl<'p> SliceRequest<'p> {
    pub fn host(&self) -> &Host {
        self.participant.host()
    }

    /// Waits until the step is worth trying again. Once `until` has passed, it gives the answer
    /// that names the blockers. A large request is given that answer at once.
    pub async fn wait(&self, blocked: Blocked, until: Instant) -> Option<Answer> {
        let Some(later_wait) = &self.later_wait else {
            return self.wait_now(blocked, until).await;
        };
        *later_wait.lock() = Some((blocked, until));
        Some(Answer::Waiting(Vec::new()))
    }

    /// Does the wait that a large request has left, if it has. The answer has it sent again.
    pub async fn wait_empty_handed(&mut self) -> Option<Answer> {
        let (blocked, until) = self.later_wait.take()?.into_inner()?;
        let (mut blockers, next) = (blocked.blockers.clone(), blocked.next);
        let earliest = until.min(Instant::now() + MIN_RESEND_GAP);
        self.wait_now(blocked, until).await;
        let watch = || {
            let mut state = self.primary().ok()?;
            state.transactions.open.contains_key(&next).then(|| state.watch(next))
        };
        while Instant::now() < earliest
            && let Some(mut change) = watch()
        {
            _ = timeout_at(earliest, change.changed()).await;
        }
        // One that has ended meanwhile must not cost the caller a lock timeout.
        let state = self.copy.inspect();
        blockers.retain(|blocker| state.transactions.open.contains_key(&blocker.transaction));
        Some(Answer::Waiting(blockers))
    }

    async fn wait_now(&self, mut blocked: Blocked, until: Instant) -> Option<Answer> {
        for of_gateway in blocked.to_hurry.chunk_by(|one, next| one.gateway == next.gateway) {
            let (gateway, hurry) =
                (of_gateway[0].gateway, GatewayRequest::Hurry(of_gateway.into()));
            let reply = self.host().call::<_, ()>(gateway.into(), Service::Coordinator, &hurry);
            // If it is lost, they are settled with their batch.
            self.host().spawn(async move { drop(timeout(REPLICATION_TIMEOUT, reply).await) });
        }
        if Instant::now() >= until {
            return Some(Answer::Waiting(blocked.blockers));
        }
        // Running out of time here leads to one more try, so the blockers that are reported are
        // fresh.
        _ = timeout_at(until, blocked.change.changed()).await;
        None
    }

    /// Whether the request has yet to be logged. One that has is answered again from the state.
    pub fn is_new(&self, transactions: &TransactionTable, caller: &Caller) -> Result<bool> {
        if !self.host().planted(Bug::AcceptLateRequests) {
            transactions.require_live(self.slice, caller.transaction)?;
        }
        let record = transactions.open.get(&caller.transaction);
        let last = record.map(|record| record.last_request).unwrap_or_default();
        if last < caller.after && !self.host().planted(Bug::IgnoreLostRequests) {
            return Err(TransactionError::Lost(self.slice));
        }
        // Its coordinator has moved on, and nobody is waiting for the answer.
        if last > caller.number {
            return Err(TransactionError::Cancelled);
        }
        Ok(last < caller.number)
    }

    pub fn try_other_copy(&self) -> TransactionError {
        TransactionError::TryOtherCopy {
            slice: self.slice,
            worker: self.participant.0.member.worker,
        }
    }

    pub fn explain(&self, error: StorageError) -> TransactionError {
        self.participant.explain(self.slice, error)
    }

    pub fn primary(&self) -> Result<Primary<'p, SliceState>> {
        self.copy.primary(self.epoch).map_err(|_| self.try_other_copy())
    }

    pub fn current(&self) -> Result<Locked<'p, SliceState>> {
        self.copy.current(self.epoch).map_err(|_| self.try_other_copy())
    }

    pub async fn replicated(
        &self,
        wait: impl Future<Output = Result<(), NotPrimary>>,
    ) -> Result<()> {
        self.with_timeout(wait).await?.map_err(|_| self.try_other_copy())
    }

    /// Limits a wait for the other copy, but not a wait for slow disks. A request that is sent
    /// again waits for the newest log entry, so under such a limit it might never finish.
    async fn with_timeout<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let (mut wait, began) = (pin!(wait), Instant::now());
        loop {
            match timeout(REPLICATION_TIMEOUT, &mut wait).await {
                Ok(outcome) => return Ok(outcome),
                Err(_) if self.copy.waits_only_for_disks() && began.elapsed() < HUNG_AFTER => {}
                Err(_) => return self.second_disk().and(Err(self.try_other_copy())),
            }
        }
    }

    fn second_disk(&self) -> Result<()> {
        let (slice, worker) = (self.slice, self.participant.0.member.worker);
        match self.copy.is_stranded() {
            // The router sends it again, for as long as it would wait for a node that hangs.
            true if self.copy.awaits_catch_up() => Err(self.try_other_copy()),
            true => Err(TransactionError::NoSecondDisk { slice, worker }),
            false => Ok(()),
        }
    }

    /// A lock needs no room, but it does need a second worker. If only a lack of room keeps the
    /// slice from having one, it is refused as the write that follows it would be.
    pub async fn require_room_for_lock(&self) -> Result<()> {
        let is_stuck = self.copy.is_stranded() && !self.copy.awaits_catch_up();
        match is_stuck.then(|| self.copy.third_worker_without_room()).flatten() {
            Some(full) => {
                self.primary().map(drop)?;
                self.retry_if_disk_fails_over(Err(TransactionError::DiskFull(full))).await.map(drop)
            }
            None => Ok(()),
        }
    }

    pub async fn received(&self, ticket: Ticket) -> Result<()> {
        self.replicated(self.copy.received(ticket)).await
    }

    /// Waits until the log entry is committed, so that no failover can lose it. Gives the position
    /// that the council must record if the entry is to outlast an old disk too.
    pub async fn committed(&self, ticket: Ticket) -> Result<Position> {
        self.replicated(self.copy.committed(ticket)).await.map(|()| ticket.position())
    }

    /// Waits until the log can take new rows.
    pub async fn room(&self) -> Result<()> {
        self.with_timeout(self.copy.wait_for_room())
            .await?
            .map_err(|full| TransactionError::DiskFull(full.0))?;
        self.second_disk()
    }

    /// Fails a large write early enough that small ones never find the disk full.
    pub async fn room_for(&self, bytes: u64) -> Result<()> {
        self.with_timeout(understudy_fallback::room_for(self.copy, bytes))
            .await?
            .map_err(|full| TransactionError::DiskFull(full.0))
    }

    /// A write that a full disk has refused is sent again if the slice carries on without that
    /// disk.
    pub async fn retry_if_disk_fails_over(&self, written: Result<Answer>) -> Result<Answer> {
        let Err(TransactionError::DiskFull(worker)) = written else { return written };
        match Box::pin(
            self.with_timeout(understudy_fallback::fail_over_from(self.copy, DiskFull(worker))),
        )
        .await?
        {
            Ok(()) => Err(self.try_other_copy()),
            Err(_) => written,
        }
    }

    /// Runs work that may read segments: here if there is little of it, and otherwise on another
    /// thread.
    pub async fn read<T: Send + 'static>(
        &self,
        is_small: bool,
        work: impl FnOnce() -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T> {
        let result = if is_small {
            // A request starts on its connection's task, and must not hold up those behind it.
            tokio::task::yield_now().await;
            work()
        } else {
            self.host().compute(work).await
        };
        result.map_err(|error| self.explain(error))
    }
}
