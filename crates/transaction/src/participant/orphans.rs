//! Orphan resolution: the termination protocol of two-phase commit.
//!
//! An *orphan* is a transaction whose coordinator has gone, leaving locks or prepared rows on a
//! slice. Each worker sweeps its slices for transactions that have lasted from one sweep to the
//! next, and asks their gateways about them. It resolves one only if the gateway no longer knows
//! it, is dead, or is silent while others wait.
//!
//! A standby asks too, though it can resolve nothing. A gateway often fails together with a worker,
//! and its silence must not have to be measured again once the standby has taken over.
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
use understudy_council::{CouncilError, Hearsay};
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

/// How often the transactions of a gateway that has been found silent are looked at.
const SILENT_SWEEP_EVERY: Duration = Duration::from_millis(50);

/// Every worker may be asking one gateway about the same transaction. The interval grows with their
/// number, so that the questions do not overload that gateway.
const CHECK_INTERVAL_PER_WORKER: Duration = Duration::from_micros(500);

/// A gateway that answers nothing, not even pings, for this long loses the transactions that others
/// are waiting for.
const GATEWAY_SILENCE: Duration = Duration::from_secs(2);

/// A transaction that is open on a slice of which this worker has a current copy.
struct OrphanCandidate {
    slice: SliceId,
    transaction: TransactionId,
    /// It is prepared, and this copy is the acting primary.
    is_prepared: bool,
    /// This copy is the acting primary, and others are waiting for it, or may be on the standby, or
    /// the council thinks its gateway gone.
    is_urgent: bool,
}

impl Participant {
    pub(super) async fn resolve_orphans(self) {
        // The sweep at which each was first seen.
        let mut seen = BTreeMap::new();
        let workers = self.0.router.council.map().layout.worker_count() as u32;
        let check_interval = (CHECK_INTERVAL_PER_WORKER * workers).saturating_sub(SWEEP_EVERY);
        for sweep in 0_u64.. {
            let fallback = &self.0.fallback;
            if seen.is_empty() {
                fallback.sleep_aligned_or_idle(SWEEP_EVERY)
            } else {
                fallback.sleep_aligned(SWEEP_EVERY)
            }
            .await;
            let seen_before = std::mem::take(&mut seen);
            let mut by_gateway = BTreeMap::<GatewayId, Vec<OrphanCandidate>>::new();
            for candidate in self.orphan_candidates() {
                let OrphanCandidate { slice, transaction, is_prepared, is_urgent } = candidate;
                let first_seen = seen_before.get(&(slice, transaction)).copied().unwrap_or(sweep);
                seen.insert((slice, transaction), first_seen);
                let is_due = is_urgent
                    || is_prepared
                    || (sweep - first_seen).is_power_of_two()
                    || sweep % SWEEPS_BETWEEN_CHECKS == 0;
                if is_due && sweep > first_seen {
                    by_gateway.entry(transaction.gateway).or_default().push(candidate);
                }
            }
            for (gateway, candidates) in by_gateway {
                self.spawn_unless_running(
                    BackgroundJob::CheckOrphans(gateway),
                    |participant| async move {
                        participant.check_orphans(gateway, candidates).await;
                        sleep(check_interval).await;
                    },
                );
            }
        }
    }

    fn orphan_candidates(&self) -> Vec<OrphanCandidate> {
        let mut candidates = Vec::new();
        for copy in self.0.fallback.copies() {
            let Ok(state) = copy.current(Epoch::default()) else { continue };
            let is_acting = state.role() == Role::Acting;
            for (&transaction, record) in &state.transactions.open {
                let is_urgent = state.is_awaited(transaction)
                    || record.prepared.is_some_and(|prepared| prepared.takes_early_stamp)
                    || self.0.router.council.is_orphan(transaction);
                let (slice, is_prepared) = (copy.slice(), is_acting && record.prepared.is_some());
                let is_urgent = is_acting && is_urgent;
                candidates.push(OrphanCandidate { slice, transaction, is_prepared, is_urgent });
            }
        }
        candidates
    }

    async fn check_orphans(&self, gateway: GatewayId, mut candidates: Vec<OrphanCandidate>) {
        let ids = |all: &[OrphanCandidate]| Vec::from_iter(all.iter().map(|it| it.transaction));
        let newest =
            |all: &[OrphanCandidate]| all.iter().map(|it| it.transaction.incarnation).max();
        let asked = newest(&candidates);
        let open = || {
            let mut open = self.orphan_candidates();
            open.retain(|it| it.transaction.gateway == gateway);
            open
        };
        // Also gives the transactions that a silence can be held against. One that comes later
        // shows that the gateway was not silent throughout.
        let ask = async |transactions| {
            let mut asking = pin!(self.ask_which_are_known(gateway, transactions));
            match timeout(IN_FLIGHT, &mut asking).await {
                Ok(known @ Ok(_)) => (known, Vec::new()),
                Ok(failed) => (failed, ids(&open())),
                Err(_) => {
                    let earlier = ids(&open());
                    (asking.await, earlier)
                }
            }
        };
        let (mut known, mut earlier) = ask(ids(&candidates)).await;
        // For as long as the gateway stays silent, whoever comes to wait for one of its
        // transactions need not sit through another silence.
        while known.as_ref().is_err_and(|error| !matches!(error, NetworkError::Refused(_))) {
            candidates = open();
            // The silence of one incarnation is not held against the next.
            if candidates.is_empty() || newest(&candidates) > asked {
                return;
            }
            let all = BTreeSet::from_iter(ids(&candidates));
            let resolving = async move {
                _ = timeout(REPRIEVE, self.resolve_once_urgent(BTreeSet::from_iter(earlier))).await;
                self.resolve_once_urgent(all).await
            };
            (known, earlier) = tokio::select! {
                biased;
                answer = ask(ids(&candidates)) => answer,
                never = resolving => match never {},
            };
        }
        if let Ok(known) = known {
            let mut known = known.into_iter();
            candidates.retain(|_| known.next() == Some(false));
        }
        candidates.into_iter().for_each(|orphan| self.resolve_in_background(orphan));
    }

    async fn resolve_once_urgent(&self, transactions: BTreeSet<TransactionId>) -> Infallible {
        loop {
            let mut urgent = self.orphan_candidates();
            urgent.retain(|it| it.is_urgent && transactions.contains(&it.transaction));
            urgent.into_iter().for_each(|orphan| self.resolve_in_background(orphan));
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

    /// Fails at once if the gateway refuses others too, and otherwise only after it has been silent
    /// for a while, to others too. One that says that it can call nobody is as good as silent.
    async fn ask_which_are_known(
        &self,
        gateway: GatewayId,
        transactions: Vec<TransactionId>,
    ) -> Result<Vec<bool>, NetworkError> {
        let question = GatewayRequest::Knows(transactions);
        let council = &self.0.router.council;
        let decode = |answer: Bytes| {
            codec::decode(&answer).map_err(|_| NetworkError::Garbled(gateway.into()))
        };
        let asking = async {
            loop {
                match self.host().call(gateway.into(), Service::Coordinator, &question).await {
                    Ok(known) => return Ok(known),
                    Err(refusal @ NetworkError::Refused(_)) => {
                        match council.ask_after_refusal(gateway, codec::encode(&question)).await {
                            Hearsay::Answer(answer) => return decode(answer),
                            Hearsay::Refused => return Err(refusal),
                            Hearsay::Nothing => {}
                        }
                    }
                    Err(_) => {}
                }
                sleep(SWEEP_EVERY).await;
            }
        };
        // The fault may be in this worker's own links, which must cost no transaction its locks.
        let through_others = async {
            let hung_at = Instant::now() + HUNG_AFTER;
            sleep(WATCH_AFTER).await;
            let answer = loop {
                let silence = self.host().until_silent(gateway.into(), ASK_OTHERS_AFTER);
                let is_hung = timeout_at(hung_at, silence).await.is_err();
                let max_wait = GATEWAY_SILENCE - WATCH_AFTER - ASK_OTHERS_AFTER;
                let indirect =
                    council.ask_through_others(gateway, codec::encode(&question), max_wait);
                tokio::select! {
                    biased;
                    answer = indirect => break answer,
                    () = self.host().until_heard(gateway.into()), if !is_hung => {}
                }
            };
            let answer = answer.ok_or(NetworkError::Broken(gateway.into()))?;
            probe!("transaction: a gateway is asked through a peer");
            decode(answer)
        };
        let known: Option<Vec<bool>> = tokio::select! {
            biased;
            known = asking => known?,
            known = through_others => known?,
        };
        if known.is_none() {
            probe!("transaction: a gateway can call nobody");
            sleep(SILENT_SWEEP_EVERY).await;
        }
        known.ok_or(NetworkError::Broken(gateway.into()))
    }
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
