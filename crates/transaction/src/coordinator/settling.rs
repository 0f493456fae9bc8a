//! Settlement, the second phase of two-phase commit: telling the participants the outcomes.
//!
//! The client does not wait for this, and nor does any reader, since a read carries the council's
//! list of unsettled commits. So transactions are settled in batches. One message to each worker,
//! and one log entry on each slice, settle all that have ended since the last batch. Only a
//! transaction that others may be waiting for is settled at once.
//!
//! A slice is sent the whole of its part of the council's list, and not only this gateway's
//! commits. It can therefore apply commits in timestamp order, and the locks of a gateway that has
//! paused after its commit are released by the next one to come by.
//!
//! The invariants are these:
//!
//! 1. A commit is queued only once this gateway's copy of the list has it.
//! 2. A commit is reported to the council as settled only after each of its slices has acknowledged
//!    a settlement that listed it, and did not hold it back.
//!
//! A slice that is never told asks the council, once the gateway no longer knows the transaction.
//! The commits of a gateway that has gone are adopted by another, so that they leave the list.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use understudy_council::{CouncilError, Settled};
use understudy_host::{Bug, probe};
use understudy_placement::{GatewayId, Outcome, SliceId, Timestamp, TransactionId};

use super::Coordinator;
use super::registry::Phase;
use crate::protocol::{Answer, Request, Settlement};

/// How long a transaction that nobody waits for is kept, so that others can share its messages.
const BATCH_DELAY: Duration = Duration::from_millis(20);
const TELL_AGAIN_AFTER: Duration = Duration::from_secs(1);
const ADOPT_EVERY: Duration = Duration::from_secs(1);

/// How rarely a settlement carries the list of all open transactions. A slice remembers about this
/// many batches of finished ones for each gateway, however long another stays open.
const COMPLETE_WATERMARK_ONE_IN: u64 = 64;

/// A transaction that has ended, and the slices that have yet to log that.
pub struct Completion {
    pub id: TransactionId,
    pub participants: Vec<SliceId>,
    /// Others may be waiting for it, so it is not kept for a batch.
    pub is_urgent: bool,
    /// The council may have it listed, whatever its outcome.
    pub is_listed: bool,
    pub is_aborted: bool,
}

/// The transactions that are waiting to be settled.
#[derive(Default)]
pub struct Queue {
    waiting: Mutex<Vec<Completion>>,
    /// Notified for the first to join an empty queue, and for each that is urgent.
    wake: Notify,
}

impl Queue {
    fn push(&self, completion: Completion) {
        let mut waiting = self.waiting.lock();
        if completion.is_urgent || waiting.is_empty() {
            self.wake.notify_one();
        }
        waiting.push(completion);
    }
}

impl Coordinator {
    /// Ends a transaction whose outcome is known, and has it settled.
    pub(super) fn complete(&self, mut completion: Completion, outcome: Outcome) {
        self.registry().set_phase(completion.id, Phase::Ended(outcome));
        completion.is_aborted = outcome == Outcome::Aborted;
        completion.is_listed |= !completion.is_aborted;
        self.0.unsettled.push(completion);
    }

    /// Handles a commit that the council has not answered in time. The council keeps a commit until
    /// its gateway has settled it, so this never gives up.
    pub(super) async fn complete_unknown(&self, completion: Completion) {
        probe!("transaction: the outcome of a commit is unknown");
        let learn = async || {
            let outcome = self.council().abort(completion.id).await?;
            // This brings a list that has the commit.
            self.council().timestamp().await.map(|_| outcome)
        };
        loop {
            match learn().await {
                Ok(outcome) => return self.complete(completion, outcome),
                Err(CouncilError::Unavailable { .. }) => {}
                Err(_) => break,
            }
        }
        // It can no longer commit, but its early stamp may still be listed.
        let (by, transactions) = (self.registry().process(), vec![completion.id]);
        self.council().report_settled(Settled { by, transactions, watermark: Default::default() });
    }

    pub(super) async fn settle_in_batches(self) {
        let Queue { waiting, wake } = &self.0.unsettled;
        let mut batch_due = None;
        loop {
            match batch_due {
                Some(due) => _ = timeout_at(due, wake.notified()).await,
                None => wake.notified().await,
            }
            let now = Instant::now();
            let is_due = batch_due.take_if(|due| *due <= now).is_some();
            let mut waiting = waiting.lock();
            let batch = Vec::from_iter(waiting.extract_if(.., |it| is_due || it.is_urgent));
            if !waiting.is_empty() {
                batch_due.get_or_insert(now + BATCH_DELAY);
            }
            drop(waiting);
            if !batch.is_empty() {
                self.host().spawn(self.clone().settle(batch));
            }
        }
    }

    pub(super) async fn adopt_commits(self, gateway: GatewayId) {
        loop {
            sleep(ADOPT_EVERY).await;
            let adopted = self.council().commits_to_adopt(gateway).into_iter();
            let batch = Vec::from_iter(adopted.map(|(id, participants)| Completion {
                id,
                participants,
                is_urgent: false,
                is_listed: true,
                is_aborted: false,
            }));
            if !batch.is_empty() {
                probe!("transaction: a gateway adopts the commits of one that has gone");
                self.settle_once(batch).await;
            }
        }
    }

    async fn settle(self, batch: Vec<Completion>) {
        let (left, has_failed) = self.settle_once(batch).await;
        if has_failed {
            sleep(TELL_AGAIN_AFTER).await;
        }
        for completion in left {
            self.0.unsettled.push(Completion { is_urgent: false, ..completion });
        }
    }

    /// Gives the commits that some slice has not logged, and whether any slice failed to answer.
    async fn settle_once(&self, mut batch: Vec<Completion>) -> (Vec<Completion>, bool) {
        // The choice is random, so that no pattern in a workload can keep the complete list from
        // reaching some slice.
        let complete = self.host().random().is_multiple_of(COMPLETE_WATERMARK_ONE_IN);
        let (from, watermark) = {
            let registry = self.registry();
            (registry.process(), registry.watermark(complete))
        };
        let mut aborted = BTreeMap::<SliceId, Vec<TransactionId>>::new();
        for Completion { id, participants, is_aborted, .. } in &batch {
            for &slice in participants {
                aborted.entry(slice).or_default().extend(is_aborted.then_some(*id));
            }
        }
        let settlement = |(slice, aborted)| {
            let listed = self.council().outcomes(Some(slice), Timestamp(u64::MAX));
            let watermark = Some((from, watermark.clone()));
            (slice, Request::Settle(Settlement { listed, aborted, watermark }))
        };
        let requests = BTreeMap::from_iter(aborted.into_iter().map(settlement));
        if self.host().planted(Bug::UnlistBeforeSettling) {
            let transactions = batch.iter().filter(|it| it.is_listed).map(|it| it.id).collect();
            let watermark = watermark.clone();
            self.council().report_settled(Settled { by: from, transactions, watermark });
        }

        let mut held_back = BTreeMap::new();
        let mut answers = self.router().ask_all(&requests);
        while let Some((slice, answer)) = answers.next().await {
            if let Ok(Answer::Settled { held_back: transactions }) = answer {
                held_back.insert(slice, transactions);
            }
        }
        let has_failed = held_back.len() < requests.len();
        let mut registry = self.registry();
        for Completion { id, participants, is_aborted, .. } in &mut batch {
            // A slice that has missed an abort finds the transaction orphaned, and aborts it.
            participants.retain(|slice| {
                !*is_aborted && held_back.get(slice).is_none_or(|held_back| held_back.contains(id))
            });
            if participants.is_empty() || has_failed {
                registry.remove(*id);
            }
        }
        drop(registry);
        let done = batch.extract_if(.., |it| it.participants.is_empty());
        let transactions = Vec::from_iter(done.filter(|it| it.is_listed).map(|it| it.id));
        if !transactions.is_empty() {
            self.council().report_settled(Settled { by: from, transactions, watermark });
        }
        (batch, has_failed)
    }
}
