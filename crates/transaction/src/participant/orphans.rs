//! Orphan resolution: the termination protocol of two-phase commit.
//!
//! An *orphan* is a transaction whose coordinator has gone, leaving locks or prepared rows on a
//! slice. Each worker sweeps its slices for transactions that have lasted from one sweep to the
//! next, and asks their gateways about them. It resolves one only if the gateway no longer knows
//! it, is dead, or is silent while others wait.
//!
//! Every worker may have the same transaction, so a late gateway gets one question from each and
//! nothing more. Its silence is measured, by pings and through other nodes, only where that is
//! *pressing*: somebody is waiting, or soon may be because the slice's other copy is late too. A
//! gateway often fails together with a worker, and the two waits must not add up. So a standby asks
//! too, though it can resolve nothing.
//!
//! A transaction that has been decided, and was only waiting to be settled, need not sit out that
//! silence. So if it is waited for and its gateway is late, the council is asked about it once.
//!
//! The invariants are these:
//!
//! 1. A slice aborts a transaction by itself only if it has not prepared it. That keeps the
//!    transaction from committing anywhere.
//! 2. The outcome of a prepared transaction always comes from the council. The slice proposes an
//!    abort, and logs whichever decision stands.
//! 3. A slice takes "no commit on record" for an abort only after confirming that it is still the
//!    primary.
//!
//! Mistaking a live transaction for an orphan therefore costs it a retry and nothing else. There is
//! no limit on the age of a transaction whose gateway answers.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use understudy_council::{CouncilError, Decision, Hearsay};
use understudy_fallback::Role;
use understudy_host::{Bug, HUNG_AFTER, NetworkError, Service, codec, probe};
use understudy_placement::{Epoch, GatewayId, Outcome, SliceId, TransactionId};

use super::slice_request::SliceRequest;
use super::{BackgroundJob, Participant};
use crate::protocol::GatewayRequest;
use crate::{Result, TransactionError};

const SWEEP_EVERY: Duration = Duration::from_millis(200);
const WATCH_AFTER: Duration = Duration::from_millis(100);
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(200);

/// What a gateway sent before it fell silent has arrived after this long.
const IN_FLIGHT: Duration = Duration::from_millis(500);

/// How much longer a gateway must be silent to lose the transactions that it began in the silence.
const REPRIEVE: Duration = Duration::from_secs(1);

/// A transaction that blocks nobody is checked each time that its age doubles, and at least once in
/// this many sweeps.
const SWEEPS_BETWEEN_CHECKS: u64 = 25;

/// One that blocks nobody is not checked at all until it is so many times older than the system's
/// leisure. In a large system most transactions outlast a sweep, if only in waiting to be settled,
/// and a question from each of their copies would double the gateway's messages. But the silence
/// of a gateway counts only from the first question, so this is kept short.
const GRACE_IN_LEISURES: u32 = 2;

/// How often the transactions of a gateway that has been found silent are looked at.
const SILENT_SWEEP_EVERY: Duration = Duration::from_millis(50);

/// So much of that time may have passed with only a question unanswered, before the measurement.
const MAX_UNMEASURED_SILENCE: Duration = Duration::from_millis(900);

/// For this long after a waiter has come, its worker does not wait for its turn to ask.
const NEW_WAITER_PERIOD: Duration = Duration::from_secs(3);

/// A measurement of silence sends a ping, and a question through each of three peers and three
/// members.
const MESSAGES_PER_MEASUREMENT: u32 = 7;

/// A gateway that answers nothing, not even pings, for this long loses the transactions that others
/// are waiting for.
const GATEWAY_SILENCE: Duration = Duration::from_secs(2);

/// A transaction that is open on a slice of which this worker has a current copy.
#[derive(Clone, Copy)]
struct OrphanCandidate {
    slice: SliceId,
    transaction: TransactionId,
    /// It is prepared, and this copy is the acting primary.
    is_prepared: bool,
    /// This copy is the acting primary, and others are waiting for it, or may be on the standby, or
    /// the council thinks its gateway gone.
    is_urgent: bool,
    /// It is urgent because of its waiters, or the worker that has the slice's other copy is late.
    is_pressing: bool,
}

impl Participant {
    pub(super) async fn resolve_orphans(self) {
        // The sweep at which each was first seen.
        let mut seen = BTreeMap::new();
        let mut urgent_since = BTreeMap::new();
        let mut looked_up = BTreeSet::new();
        let mut asked_at = BTreeMap::<GatewayId, Instant>::new();
        for sweep in 0_u64.. {
            let fallback = &self.0.fallback;
            if seen.is_empty() {
                fallback.sleep_aligned_or_idle(SWEEP_EVERY)
            } else {
                fallback.sleep_aligned(SWEEP_EVERY)
            }
            .await;
            let seen_before = std::mem::take(&mut seen);
            let urgent_before = std::mem::take(&mut urgent_since);
            let mut by_gateway = BTreeMap::<GatewayId, Vec<OrphanCandidate>>::new();
            // The gateways whose own work, or a waiter, has just given cause for a question.
            let mut with_news = BTreeSet::new();
            let grace = GRACE_IN_LEISURES * self.host().network.leisure();
            let sweeps_of_grace = (grace.as_millis() / SWEEP_EVERY.as_millis()) as u64;
            for candidate in self.orphan_candidates() {
                let OrphanCandidate { slice, transaction, is_prepared, is_urgent, is_pressing } =
                    candidate;
                let first_seen = seen_before.get(&(slice, transaction)).copied().unwrap_or(sweep);
                seen.insert((slice, transaction), first_seen);
                let grace = if is_urgent || is_pressing { 0 } else { sweeps_of_grace };
                let age = (sweep - first_seen).saturating_sub(grace);
                let mut is_news = age > 0 && sweep - first_seen <= sweeps_of_grace + 1;
                if is_urgent && is_pressing {
                    let since =
                        urgent_before.get(&transaction).copied().unwrap_or_else(Instant::now);
                    urgent_since.insert(transaction, since);
                    is_news |= since.elapsed() < NEW_WAITER_PERIOD;
                    if is_prepared
                        && self.is_being_asked(transaction.gateway)
                        && looked_up.insert((slice, transaction))
                    {
                        self.resolve_if_decided(candidate);
                    }
                }
                with_news.extend(is_news.then_some(transaction.gateway));
                let is_due = is_urgent
                    || is_prepared
                    || age.is_power_of_two()
                    || sweep % SWEEPS_BETWEEN_CHECKS == 0;
                if is_due && age > 0 {
                    by_gateway.entry(transaction.gateway).or_default().push(candidate);
                }
            }
            looked_up.retain(|it| seen.contains_key(it));
            for (gateway, candidates) in by_gateway {
                let share = self.host().health_share();
                let is_early = asked_at.get(&gateway).is_some_and(|at| at.elapsed() < share);
                if is_early && !with_news.contains(&gateway) {
                    continue;
                }
                asked_at.insert(gateway, Instant::now());
                self.spawn_unless_running(
                    BackgroundJob::CheckOrphans(gateway),
                    |participant| async move {
                        let began = Instant::now();
                        let is_answered = participant.check_orphans(gateway, candidates).await;
                        // No news brings a late gateway more than its budget.
                        if is_answered && began.elapsed() >= WATCH_AFTER {
                            sleep(share).await;
                        }
                    },
                );
            }
        }
    }

    fn is_being_asked(&self, gateway: GatewayId) -> bool {
        self.0.background_jobs.lock().contains(&BackgroundJob::CheckOrphans(gateway))
    }

    fn resolve_if_decided(&self, candidate: OrphanCandidate) {
        let job = BackgroundJob::LookUpOutcome(candidate.slice, candidate.transaction);
        self.spawn_unless_running(job, |participant| async move {
            let decision = participant.0.router.council.outcome(candidate.transaction).await;
            if let Ok(Decision::Decided(_)) = decision {
                probe!("transaction: a late gateway's decided transaction is resolved");
                participant.resolve_in_background(candidate);
            }
        });
    }

    fn orphan_candidates(&self) -> Vec<OrphanCandidate> {
        let (mut candidates, map) = (Vec::new(), self.0.router.council.map());
        for copy in self.0.fallback.copies() {
            let Ok(state) = copy.current(Epoch::default()) else { continue };
            let is_acting = state.role() == Role::Acting;
            let peer = map.layout.slice(copy.slice()).peer_of(self.0.member.worker);
            for (&transaction, record) in &state.transactions.open {
                let has_waiters = state.is_awaited(transaction)
                    || record.prepared.is_some_and(|prepared| prepared.takes_early_stamp);
                let (slice, is_prepared) = (copy.slice(), is_acting && record.prepared.is_some());
                let is_urgent =
                    is_acting && (has_waiters || self.0.router.council.is_orphan(transaction));
                let is_pressing = is_acting && has_waiters || self.0.fallback.is_overdue(peer);
                candidates.push(OrphanCandidate {
                    slice,
                    transaction,
                    is_prepared,
                    is_urgent,
                    is_pressing,
                });
            }
        }
        candidates
    }

    /// A few workers can afford to measure every silence, which spares a write that meets several
    /// orphans from waiting for each.
    fn is_worth_measuring(&self, candidates: &[OrphanCandidate]) -> bool {
        self.host().health_share() * MESSAGES_PER_MEASUREMENT <= WATCH_AFTER
            || candidates.iter().any(|it| it.is_pressing)
    }

    fn open_for(&self, gateway: GatewayId) -> Vec<OrphanCandidate> {
        let mut open = self.orphan_candidates();
        open.retain(|it| it.transaction.gateway == gateway);
        open
    }

    /// Gives whether the gateway answered.
    async fn check_orphans(&self, gateway: GatewayId, candidates: Vec<OrphanCandidate>) -> bool {
        if self.is_worth_measuring(&candidates) {
            return self.check_and_measure_silence(gateway, candidates, Duration::ZERO).await;
        }
        let question = GatewayRequest::Knows(ids(&candidates));
        // The wait for that question counts as silence, so its answer must still be heeded.
        let measuring = async {
            let (open, silence) = self.until_pressing(gateway).await;
            !open.is_empty() && self.check_and_measure_silence(gateway, open, silence).await
        };
        tokio::select! {
            biased;
            known = self.ask_directly(gateway, &question) => match known {
                Ok(None) => true,
                known => self.resolve_unless_known(candidates, known.ok().flatten()),
            },
            outcome = measuring => outcome,
        }
    }

    /// Also ends if the gateway has no transaction left here. Gives those that it has, and for how
    /// long it has begun no other.
    ///
    /// Every worker hears at once that the council has given a gateway up, so they take turns.
    async fn until_pressing(&self, gateway: GatewayId) -> (Vec<OrphanCandidate>, Duration) {
        let mut seen = BTreeSet::from_iter(ids(&self.open_for(gateway)));
        let all_turns = self.host().health_share() * MESSAGES_PER_MEASUREMENT;
        let mut until_turn = all_turns * (self.host().random() % 1_000) as u32 / 1_000;
        let mut silence = Duration::ZERO;
        loop {
            sleep(WATCH_AFTER).await;
            let (open, count) = (self.open_for(gateway), seen.len());
            seen.extend(ids(&open));
            silence = if seen.len() == count { silence + WATCH_AFTER } else { Duration::ZERO };
            let is_urgent = open.iter().any(|it| it.is_urgent);
            until_turn = until_turn.saturating_sub(WATCH_AFTER * is_urgent.into());
            if open.is_empty()
                || self.is_worth_measuring(&open)
                || is_urgent && until_turn.is_zero()
            {
                return (open, silence);
            }
        }
    }

    /// The gateway has already left a question unanswered for `silence`. Gives whether it answered.
    async fn check_and_measure_silence(
        &self,
        gateway: GatewayId,
        mut candidates: Vec<OrphanCandidate>,
        silence: Duration,
    ) -> bool {
        let newest =
            |all: &[OrphanCandidate]| all.iter().map(|it| it.transaction.incarnation).max();
        let (asked, open) = (newest(&candidates), || self.open_for(gateway));
        // Also gives the transactions that a silence can be held against. One that comes later
        // shows that the gateway was not silent throughout.
        let ask = async |transactions, silence| {
            let mut asking = pin!(self.ask_which_are_known(gateway, transactions, silence));
            match timeout(IN_FLIGHT, &mut asking).await {
                Ok(known @ Ok(_)) => (known, Vec::new()),
                Ok(failed) => (failed, ids(&open())),
                Err(_) => {
                    let earlier = ids(&open());
                    (asking.await, earlier)
                }
            }
        };
        let (mut known, mut earlier) = ask(ids(&candidates), silence).await;
        // For as long as the silence is measured, whoever comes to wait for one of the gateway's
        // transactions need not sit through another.
        while known.as_ref().is_err_and(|error| !matches!(error, NetworkError::Refused(_))) {
            candidates = open();
            // The silence of one incarnation is not held against the next.
            if candidates.is_empty()
                || newest(&candidates) > asked
                || !(self.is_worth_measuring(&candidates)
                    || candidates.iter().any(|it| it.is_urgent))
            {
                return false;
            }
            let all = BTreeSet::from_iter(ids(&candidates));
            let resolving = async move {
                _ = timeout(REPRIEVE, self.resolve_once_urgent(BTreeSet::from_iter(earlier))).await;
                self.resolve_once_urgent(all).await
            };
            (known, earlier) = tokio::select! {
                biased;
                answer = ask(ids(&candidates), Duration::ZERO) => answer,
                never = resolving => match never {},
            };
        }
        self.resolve_unless_known(candidates, known.ok())
    }

    /// A dead gateway has no answer. Gives whether there is one.
    fn resolve_unless_known(
        &self,
        mut candidates: Vec<OrphanCandidate>,
        known: Option<Vec<bool>>,
    ) -> bool {
        if let Some(known) = &known {
            let mut known = known.iter();
            candidates.retain(|_| known.next() == Some(&false));
        }
        self.resolve_all(candidates);
        known.is_some()
    }

    fn resolve_all(&self, orphans: Vec<OrphanCandidate>) {
        orphans.into_iter().for_each(|orphan| self.resolve_in_background(orphan));
    }

    async fn resolve_once_urgent(&self, transactions: BTreeSet<TransactionId>) -> Infallible {
        loop {
            let mut urgent = self.orphan_candidates();
            urgent.retain(|it| it.is_urgent && transactions.contains(&it.transaction));
            self.resolve_all(urgent);
            sleep(SILENT_SWEEP_EVERY).await;
        }
    }

    fn resolve_in_background(&self, OrphanCandidate { slice, transaction, .. }: OrphanCandidate) {
        let job = BackgroundJob::Resolve(slice, transaction);
        self.spawn_unless_running(job, |participant| async move {
            let resolving = async {
                let request = participant.slice_request(slice, Epoch::default()).await?;
                request.resolve_orphan(transaction).await
            };
            if let Err(error) = resolving.await {
                tracing::debug!(%slice, %transaction, %error, "orphan not resolved yet");
            }
        });
    }

    /// Fails if the gateway refuses others too. Gives `None` if it says that it can call nobody.
    async fn ask_directly(
        &self,
        gateway: GatewayId,
        question: &GatewayRequest,
    ) -> Result<Option<Vec<bool>>, NetworkError> {
        let (council, mut retries) = (&self.0.router.council, self.host().backoff(SWEEP_EVERY));
        loop {
            match self.host().call(gateway.into(), Service::Coordinator, question).await {
                Ok(known) => return Ok(known),
                Err(refusal @ NetworkError::Refused(_)) => {
                    match council.ask_after_refusal(gateway, codec::encode(question)).await {
                        Hearsay::Answer(answer) => return decode(gateway, &answer),
                        Hearsay::Refused => return Err(refusal),
                        Hearsay::Nothing => {}
                    }
                }
                Err(_) => {}
            }
            sleep(retries.defer()).await;
        }
    }

    /// Fails at once if the gateway refuses others too, and otherwise only after it has been silent
    /// for a while, to others too. One that says that it can call nobody is as good as silent.
    async fn ask_which_are_known(
        &self,
        gateway: GatewayId,
        transactions: Vec<TransactionId>,
        silence: Duration,
    ) -> Result<Vec<bool>, NetworkError> {
        let question = GatewayRequest::Knows(transactions);
        let council = &self.0.router.council;
        // The fault may be in this worker's own links, which must cost no transaction its locks.
        let through_others = async {
            let hung_at = Instant::now() + HUNG_AFTER;
            let mut credit = silence.min(MAX_UNMEASURED_SILENCE);
            sleep(WATCH_AFTER).await;
            let answer = loop {
                let silence = self.host().until_silent(gateway.into(), ASK_OTHERS_AFTER);
                let began = Instant::now();
                let is_hung = timeout_at(hung_at, silence).await.is_err();
                // If that took longer, the gateway was answering pings meanwhile.
                if began.elapsed() > ASK_OTHERS_AFTER + 2 * WATCH_AFTER {
                    credit = Duration::ZERO;
                }
                let max_wait = GATEWAY_SILENCE - WATCH_AFTER - ASK_OTHERS_AFTER - credit;
                let indirect =
                    council.ask_through_others(gateway, codec::encode(&question), max_wait);
                tokio::select! {
                    biased;
                    answer = indirect => break answer,
                    () = self.host().until_heard(gateway.into()), if !is_hung => {
                        credit = Duration::ZERO;
                    }
                }
            };
            let answer = answer.ok_or(NetworkError::Broken(gateway.into()))?;
            probe!("transaction: a gateway is asked through a peer");
            decode(gateway, &answer)
        };
        let known: Option<Vec<bool>> = tokio::select! {
            biased;
            known = self.ask_directly(gateway, &question) => known?,
            known = through_others => known?,
        };
        if known.is_none() {
            probe!("transaction: a gateway can call nobody");
            sleep(SILENT_SWEEP_EVERY).await;
        }
        known.ok_or(NetworkError::Broken(gateway.into()))
    }
}

fn ids(candidates: &[OrphanCandidate]) -> Vec<TransactionId> {
    Vec::from_iter(candidates.iter().map(|it| it.transaction))
}

fn decode(gateway: GatewayId, answer: &Bytes) -> Result<Option<Vec<bool>>, NetworkError> {
    codec::decode(answer).map_err(|_| NetworkError::Garbled(gateway.into()))
}

impl SliceRequest<'_> {
    async fn resolve_orphan(&self, transaction: TransactionId) -> Result<()> {
        let record =
            self.primary()?.transactions.open.get(&transaction).map(|record| record.prepared);
        match record {
            Some(None) => {
                probe!("transaction: an orphan's locks are freed");
                self.abort_unprepared(transaction, TransactionError::Lost(self.slice)).await
            }
            Some(Some(_)) => self.force_outcome(transaction).await,
            None => Ok(()),
        }
    }

    /// Has the council decide a transaction that is prepared here, and logs the outcome.
    pub async fn force_outcome(&self, transaction: TransactionId) -> Result<()> {
        probe!("transaction: a prepared orphan is resolved");
        let outcome = match self.participant.0.router.council.abort(transaction).await {
            Ok(outcome) => outcome,
            // Had it committed, a copy that is still acting would have logged that.
            Err(CouncilError::Forgotten(_)) => {
                if !self.host().planted(Bug::AbortWithoutConfirming) {
                    self.replicated(self.copy.confirm_primary()).await?;
                }
                Outcome::Aborted
            }
            Err(error) => return Err(error.into()),
        };
        if outcome == Outcome::Aborted {
            probe!("transaction: a prepared orphan is aborted");
        }
        self.settle_if_acting(transaction, outcome);
        if !self.primary()?.transactions.is_over(transaction) {
            return Err(self.try_other_copy());
        }
        Ok(())
    }
}
