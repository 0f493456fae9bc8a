//! Settlement, the second phase of two-phase commit: telling the participants the outcomes.
//!
//! The client does not wait for this, and nor does any reader, since a read carries the council's
//! list of unsettled commits. So transactions are settled in batches. One message to each worker,
//! and one log entry on each slice, settle all that have ended since the last batch. Only a
//! transaction that others may be waiting for is settled at once: one that has met
//! contention, or one that a slice has found to be in somebody's way.
//!
//! Among thousands of workers no two commits of a batch share a slice. So each message, and each
//! sync, also waits for up to the system's [leisure](understudy_host::Network::leisure) for one
//! that is needed anyway.
//!
//! The invariants are these:
//!
//! 1. A commit is sent to its slices under a map that is at least as new as its decision.
//! 2. It is reported to the council as settled only after each of its slices has acknowledged it.
//!    The report names the positions of all those entries, so that an old disk cannot bring the
//!    transaction back as open once the council has forgotten it.
//! 3. A commit whose rows are on both copies of a slice is not reported until its outcome is too.
//!    If one copy is evicted in between, the commit stays on the council's list until the slice has
//!    two again. A salvage of the evicted copy then keeps it. Only the commits that were under way
//!    at the eviction wait like this, so a long absence does not lengthen the list.
//!
//! A slice that is never told asks the council, once the gateway no longer knows the transaction.
//! The commits of a gateway that has gone are adopted by another, so that they leave the list.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use understudy_council::{Client, CouncilError, Positions, Settled};
use understudy_host::{Bug, probe};
use understudy_placement::{
    Epoch, GatewayId, Map, NodeId, Outcome, Position, SliceId, TransactionId,
};

use super::Coordinator;
use super::registry::Phase;
use crate::protocol::{Answer, Request, Settlement};

/// How long a transaction that nobody waits for is kept, so that others can share its messages.
const MIN_BATCH_DELAY: Duration = Duration::from_millis(20);
/// Every read carries the commits of this long a time.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(150);
const DELAY_PER_WORKER: Duration = Duration::from_millis(1);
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
    pub second_copies: SecondCopies,
}

/// What a commit needs of the copies beside its participants' acting primaries.
#[derive(Default)]
pub struct SecondCopies {
    /// The participants that had one copy before it was decided, and so need log it on only that
    /// one. Each comes with an epoch in which it had one copy.
    excused: BTreeMap<SliceId, Epoch>,
    /// Each participant that is left has logged it on one copy, and must still do so on two.
    are_awaited: bool,
    /// Where it was logged by the participants that are done. A salvage can still give up such an
    /// entry and go on showing the commit from the list, so the last report names them again.
    logged: Vec<(SliceId, Position)>,
}

impl SecondCopies {
    /// `map` must be from before the commit was proposed. The gateway may hear of the decision long
    /// after others have read the commit, and a copy may have been evicted in between.
    pub fn of_proposed(map: &Map, slices: &[SliceId]) -> SecondCopies {
        SecondCopies::excusing(map, slices.iter().copied().filter(|&it| !has_two_copies(map, it)))
    }

    /// An adopter did not see the decision, so it judges by the commit's writes. One in a slice's
    /// present epoch shows that the decision came in that epoch too. `map` must be as new as the
    /// decision, and `slices` may include some that the commit never wrote to.
    fn of_adopted(map: &Map, slices: &[SliceId], writes: &Positions) -> SecondCopies {
        let is_excused = |&slice: &SliceId| {
            !has_two_copies(map, slice)
                && writes.last_epoch(slice).is_none_or(|epoch| epoch == map.roles(slice).epoch)
        };
        SecondCopies::excusing(map, slices.iter().copied().filter(is_excused))
    }

    fn excusing(map: &Map, slices: impl Iterator<Item = SliceId>) -> SecondCopies {
        let excused = slices.map(|slice| (slice, map.roles(slice).epoch)).collect();
        SecondCopies { excused, ..SecondCopies::default() }
    }

    /// An excuse lapses once the other copy has come back, as the standby or by taking over. Both
    /// copies then have the commit's rows, and either may be evicted without the outcome.
    fn is_excused(&self, council: &Client, slice: SliceId) -> bool {
        let has_lapsed = |since| council.may_have_regained_copy_after(slice, since);
        self.excused.get(&slice).is_some_and(|&since| !has_lapsed(since))
    }
}

fn has_two_copies(map: &Map, slice: SliceId) -> bool {
    map.roles(slice).standby.is_some()
}

impl Completion {
    /// Whether there is no use in telling its participants again until the map changes.
    fn must_wait(&self, map: &Map) -> bool {
        self.second_copies.are_awaited
            && !self.participants.iter().any(|&slice| has_two_copies(map, slice))
    }
}

type Batch = Vec<(Completion, Outcome)>;

/// How long to gather the batch after this one. Once a batch reaches most workers, a longer one
/// needs no more messages. If it reaches few of them, waiting would only lengthen the list.
fn delay_after(batch: &Batch, map: &Map) -> Duration {
    let slices = batch.iter().flat_map(|(completion, _)| &completion.participants);
    let reached = BTreeSet::from_iter(slices.map(|&slice| map.roles(slice).acting.worker)).len();
    let delay = DELAY_PER_WORKER * (reached * reached / map.layout.worker_count()) as u32;
    delay.clamp(MIN_BATCH_DELAY, MAX_BATCH_DELAY)
}

/// The transactions that are waiting to be settled.
#[derive(Default)]
pub struct Queue {
    waiting: Mutex<Batch>,
    /// Notified for the first to join an empty queue, and for each that is urgent.
    wake: Notify,
}

impl Coordinator {
    /// Ends a transaction whose outcome is known, and has it settled.
    pub(super) fn complete(&self, mut completion: Completion, outcome: Outcome) {
        self.registry().set_phase(completion.id, Phase::Ended(outcome));
        completion.is_listed |= outcome != Outcome::Aborted;
        if self.host().planted(Bug::ExcuseByLaterMap) {
            let map = self.council().map();
            completion.second_copies = SecondCopies::of_proposed(&map, &completion.participants);
        }
        let Queue { waiting, wake } = &self.0.unsettled;
        let mut waiting = waiting.lock();
        completion.is_urgent |=
            self.registry().update(completion.id, |it| it.is_awaited) == Some(true);
        if completion.is_urgent || waiting.is_empty() {
            wake.notify_one();
        }
        waiting.push((completion, outcome));
    }

    /// The same for one that is rolled back, and keeps its locks until these reservations have
    /// been revoked.
    pub(super) fn abort(&self, completion: Completion, holders: BTreeSet<TransactionId>) {
        if holders.is_empty() {
            return self.complete(completion, Outcome::Aborted);
        }
        let coordinator = self.clone();
        self.host().spawn(async move {
            let revoke = async || coordinator.council().revoke(holders.clone()).await;
            while let Err(CouncilError::Unavailable { .. }) = revoke().await {}
            coordinator.complete(completion, Outcome::Aborted);
        });
    }

    /// Has these transactions settled without waiting for a batch, now or when they end.
    pub(super) fn hurry(&self, asker: NodeId, transactions: &[TransactionId]) {
        let Queue { waiting, wake } = &self.0.unsettled;
        let (mut waiting, mut registry) = (waiting.lock(), self.registry());
        let mut on_their_way = 0_usize;
        for &transaction in transactions {
            registry.update(transaction, |active| {
                active.is_awaited = true;
                on_their_way += usize::from(active.has_ended());
            });
        }
        for (completion, _) in waiting.iter_mut().filter(|(it, _)| transactions.contains(&it.id)) {
            probe!("transaction: a settlement is hurried");
            completion.is_urgent = true;
            on_their_way = on_their_way.saturating_sub(1);
            wake.notify_one();
        }
        drop((waiting, registry));
        if let NodeId::Worker(worker) = asker
            && on_their_way > 0
            && !self.host().network.leisure().is_zero()
        {
            probe!("transaction: a settlement that has left its batch is hurried");
            self.router().nudge(worker);
        }
    }

    /// Handles a commit that the council has not answered in time. The council keeps a commit until
    /// its gateway has settled it, so this never gives up.
    pub(super) async fn complete_unknown(&self, completion: Completion) {
        probe!("transaction: the outcome of a commit is unknown");
        let learn = async || {
            let outcome = self.council().abort(completion.id).await?;
            // This brings a map that is as new as the decision.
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
        let (positions, watermark) = Default::default();
        self.council().report_settled(Settled { by, transactions, positions, watermark }).await;
    }

    pub(super) async fn settle_in_batches(self) {
        let Queue { waiting, wake } = &self.0.unsettled;
        let (mut batch_due, mut delay) = (None, MIN_BATCH_DELAY);
        loop {
            match batch_due {
                Some(due) => _ = timeout_at(due, wake.notified()).await,
                None => wake.notified().await,
            }
            let now = Instant::now();
            let is_due = batch_due.take_if(|due| *due <= now).is_some();
            let mut waiting = waiting.lock();
            let batch = Vec::from_iter(waiting.extract_if(.., |(it, _)| is_due || it.is_urgent));
            if !waiting.is_empty() {
                batch_due.get_or_insert(now + delay);
            }
            drop(waiting);
            if is_due {
                delay = delay_after(&batch, &self.council().map());
            }
            if !batch.is_empty() {
                self.host().spawn(self.clone().settle(batch));
            }
        }
    }

    pub(super) async fn adopt_commits(self, gateway: GatewayId) {
        let mut left = BTreeMap::new();
        loop {
            sleep(ADOPT_EVERY).await;
            let mut listed = self.council().commits_to_adopt(gateway);
            listed.sort_by_key(|(_, timestamp, _)| *timestamp);
            let map = self.council().map();
            let doubtful = listed.iter().filter(|(id, _, slices)| {
                !left.contains_key(id) && !slices.iter().all(|&it| has_two_copies(&map, it))
            });
            let doubtful = Vec::from_iter(doubtful.map(|(id, ..)| *id));
            let writes = match doubtful.is_empty() {
                true => Ok(BTreeMap::new()),
                false => self.council().writes_of(doubtful).await,
            };
            let Ok(writes) = writes else { continue };
            let mut batch = Batch::new();
            for (id, timestamp, participants) in listed {
                let completion = left.remove(&id).unwrap_or_else(|| {
                    let second_copies = writes.get(&id).map_or_else(SecondCopies::default, |it| {
                        SecondCopies::of_adopted(&map, &participants, it)
                    });
                    Completion {
                        id,
                        participants,
                        is_urgent: false,
                        is_listed: true,
                        second_copies,
                    }
                });
                batch.push((completion, Outcome::Committed(timestamp)));
            }
            if !batch.is_empty() {
                probe!("transaction: a gateway adopts the commits of one that has gone");
            }
            let unsettled = self.settle_unless_waiting(batch).await;
            left = unsettled.into_iter().map(|(it, _)| (it.id, it)).collect();
        }
    }

    async fn settle(self, mut batch: Batch) {
        loop {
            batch = self.settle_unless_waiting(batch).await;
            if batch.is_empty() {
                return;
            }
            sleep(TELL_AGAIN_AFTER).await;
        }
    }

    /// Gives the commits that are still unsettled.
    async fn settle_unless_waiting(&self, mut batch: Batch) -> Batch {
        let map = self.council().map();
        let mut left = Vec::from_iter(batch.extract_if(.., |(it, _)| it.must_wait(&map)));
        if !batch.is_empty() {
            left.extend(self.settle_once(batch).await);
        }
        left
    }

    /// Gives the commits that must be sent again, each with the slices that are to get it.
    async fn settle_once(&self, mut batch: Batch) -> Batch {
        // The choice is random, so that no pattern in a workload can keep the complete list from
        // reaching some slice.
        let complete = self.host().random().is_multiple_of(COMPLETE_WATERMARK_ONE_IN);
        let (by, watermark) = {
            let registry = self.registry();
            (registry.process(), registry.watermark(complete))
        };
        let mut by_slice = BTreeMap::<SliceId, Vec<_>>::new();
        for (Completion { id, participants, .. }, outcome) in &batch {
            for &slice in participants {
                by_slice.entry(slice).or_default().push((*id, *outcome));
            }
        }
        let settlement = |(slice, outcomes)| {
            let watermark = Some((by, watermark.clone()));
            (slice, Request::Settle(Settlement { outcomes, watermark }, self.council().mark()))
        };
        let requests = BTreeMap::from_iter(by_slice.into_iter().map(settlement));
        let report = |transactions, positions| {
            let watermark = watermark.clone();
            self.council().report_settled(Settled { by, transactions, positions, watermark })
        };
        if self.host().planted(Bug::UnlistBeforeSettling) {
            drop(report(batch.iter().map(|(it, _)| it.id).collect(), Positions::default()));
        }

        let (mut failed, mut logged) = (BTreeSet::new(), BTreeMap::new());
        let is_urgent = batch.iter().any(|(completion, _)| completion.is_urgent);
        let mut answers = self.router().ask_all_to_settle(&requests, is_urgent);
        while let Some((slice, answer)) = answers.next().await {
            match answer {
                Ok(_) if self.host().planted(Bug::SettleWithoutPositions) => {}
                Ok(Answer::Durable(position)) => _ = logged.insert(slice, position),
                _ => _ = failed.insert(slice),
            }
        }
        {
            let mut registry = self.registry();
            batch.iter().for_each(|(completion, _)| registry.remove(completion.id));
        }
        // A slice that has missed an abort finds the transaction orphaned, and aborts it.
        batch.retain(|(completion, _)| completion.is_listed);
        // A slice answers only in its request's epoch, so this map is as new as every answer. A
        // standby that has been promoted since has every committed entry.
        let map = self.council().map();
        let is_done = |slice: &SliceId, second_copies: &SecondCopies| {
            !failed.contains(slice)
                && (has_two_copies(&map, *slice)
                    || second_copies.is_excused(self.council(), *slice))
        };
        let is_settled = |(it, outcome): &(Completion, Outcome)| {
            *outcome == Outcome::Aborted
                || it.participants.iter().all(|slice| is_done(slice, &it.second_copies))
        };
        if batch.is_empty() {
            return batch;
        }
        let (mut settled, mut positions) = (Vec::new(), Positions::default());
        logged.iter().for_each(|(&slice, &position)| positions.note(slice, position));
        for (Completion { id, second_copies, .. }, _) in batch.iter().filter(|it| is_settled(it)) {
            settled.push(*id);
            second_copies.logged.iter().for_each(|&(slice, at)| positions.note(slice, at));
        }
        if !report(settled, positions).await {
            probe!("transaction: a settlement is lost with a disk, and is made again");
            for (Completion { participants, second_copies, .. }, _) in &mut batch {
                participants.extend(second_copies.logged.drain(..).map(|(slice, _)| slice));
                second_copies.are_awaited = false;
            }
            return batch;
        }
        batch.retain(|it| !is_settled(it));
        for (Completion { participants, second_copies, .. }, _) in &mut batch {
            let done = Vec::from_iter(participants.extract_if(.., |it| is_done(it, second_copies)));
            second_copies.logged.extend(done.iter().filter_map(|it| Some((*it, *logged.get(it)?))));
            second_copies.are_awaited = participants.iter().all(|slice| !failed.contains(slice));
            if second_copies.are_awaited {
                probe!("transaction: a commit stays listed for an evicted copy");
            }
        }
        batch
    }
}
