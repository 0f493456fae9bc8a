//! Two-phase commit, with the council as the replicated record of decisions.
//!
//! In the first phase the transaction is *prepared* on every slice that it touched: its rows become
//! durable there, and the slice confirms that it still has its locks. The council then decides the
//! commit, and the client is answered. The second phase, in `settling`, tells the slices.
//!
//! A slice whose last request was a statement's `operations` is prepared already, unless those
//! deferred their sync. A transaction of such statements alone goes straight to the council.
//!
//! How the timestamp is chosen depends on whether the transaction has *plain reads*, which are
//! reads made without a lock. These must still hold at its commit timestamp.
//!
//! - If it has none, any timestamp will do, and the council assigns one and decides in one step.
//! - If it has some and changes only rows, it takes an *early stamp*: a timestamp at which the
//!   council lists it as undecided. It validates the reads there, and then has the council decide.
//!   Later snapshots that meet its rows wait for that decision.
//! - If it has some and changes the catalog, it must not take its timestamp early, because every
//!   snapshot reads the catalog. It sends its read set with the prepare instead. The slices then
//!   abort it if anybody is about to change those rows (forward validation), so the council can
//!   again assign the timestamp and decide in one step.
//! - If its reads have been overwritten, it may still commit at its snapshot: see `backdating`.
//! - If it has listed the catalog, which others change faster than it can check its listings, it
//!   fixes its timestamp first and checks them there. That is an early stamp if it changes only
//!   rows. Otherwise it is backdated, to as late a snapshot as it can move to.
//!
//! The invariants are these:
//!
//! 1. No commit is proposed until every write has been prepared. The proposal names the positions
//!    of those log entries, and the council refuses it if a slice has recovered without one.
//! 2. Only the coordinator proposes a commit, so until it has done so it may abort without asking.
//! 3. A transaction ends once, and it ends as committed only after the council has been asked.
//!
//! Unlike textbook two-phase commit, this does not block when the coordinator dies, because any
//! participant can ask the council to abort. There is no one-phase shortcut for a transaction on a
//! single slice.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use understudy_council::{CatalogChange, CommitDecision, CouncilError, Positions, Proposal, When};
use understudy_host::{Bug, probe};
use understudy_placement::{Outcome, SliceId, Timestamp, TransactionId};

use super::Transaction;
use super::backdating::as_target_used;
use super::catalog::Extent;
use super::registry::Phase;
use super::settling::{Completion, SecondCopies};
use crate::protocol::{Prepared, TableReads};
use crate::{Result, TransactionError};

/// How long a commit that has been proposed once, and so cannot be cancelled, waits for a writer.
const MAX_UNCANCELLABLE_WAIT: Duration = Duration::from_secs(1);
/// How long such a commit goes on checking its listings while others keep changing the catalog.
const MAX_LISTING_CHECKS: Duration = Duration::from_secs(10);
/// After so many checks of its listings have been overtaken by DDL, a commit fixes its timestamp.
const MAX_OVERTAKEN_CHECKS: usize = 3;

fn unknown(error: impl Into<TransactionError>) -> TransactionError {
    TransactionError::OutcomeUnknown(Box::new(error.into()))
}

fn committed_at(
    id: TransactionId,
    decision: Result<CommitDecision, CouncilError>,
) -> Result<Timestamp> {
    match decision.map_err(unknown)? {
        CommitDecision::Committed(timestamp) => Ok(timestamp),
        CommitDecision::Refused(error) => Err(error.into()),
        CommitDecision::Stamped(_) => {
            unreachable!("only a request for a stamp leaves it undecided")
        }
        CommitDecision::Forgotten => Err(unknown(CouncilError::Forgotten(id))),
    }
}

/// A transaction that is through the first phase. It is still rolled back if it is dropped.
pub struct PreparedTransaction(Option<Box<(Transaction, Decision)>>);

/// How the council is to decide a prepared transaction.
enum Decision {
    Backdated,
    AtEarlyStamp { may_backdate: bool },
    AtOnce { is_costly: bool, validates_forward: bool, may_backdate: bool },
}

/// Where in the serial order a transaction's listings of the catalog put it.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Anywhere,
    AtEarlyStamp,
    AtSnapshot,
}

impl PreparedTransaction {
    /// If not, it makes no difference whether it commits.
    pub fn has_changes(&self) -> bool {
        self.0.is_some()
    }

    /// Commits, and gives the transaction's timestamp if it wrote anything. Once this has been
    /// polled it runs to its end, even if the future is dropped. Any error but
    /// [`TransactionError::OutcomeUnknown`] means that the transaction was rolled back.
    pub async fn commit(self) -> Result<Option<Timestamp>> {
        let Some((transaction, decision)) = self.0.map(|it| *it) else { return Ok(None) };
        let (sender, receiver) = oneshot::channel();
        let host = transaction.coordinator.host().clone();
        host.spawn(transaction.commit_and_complete(decision, sender));
        let stopped = || TransactionError::OutcomeUnknown(Box::new(TransactionError::Cancelled));
        receiver.await.unwrap_or_else(|_| Err(stopped())).map(Some)
    }
}

impl Transaction {
    /// Both [`prepare`](Self::prepare) and [`PreparedTransaction::commit`]. If the future is
    /// dropped, the transaction may or may not commit.
    pub async fn commit(self) -> Result<Option<Timestamp>> {
        self.prepare().await?.commit().await
    }

    /// The first phase, which may have to wait for other transactions' locks. An error, or
    /// dropping the future, rolls the transaction back.
    pub async fn prepare(mut self) -> Result<PreparedTransaction> {
        self.close_grants();
        if self.id.is_none()
            && self.writes.buffer.first_statement().is_none()
            && self.catalog.own.is_empty()
        {
            return Ok(PreparedTransaction(None));
        }
        self.ensure_id();
        let decision = Box::pin(self.prepare_slices()).await?;
        Ok(PreparedTransaction(decision.map(|decision| Box::new((self, decision)))))
    }

    /// Takes effect at once for readers. The locks are freed a round trip later.
    pub fn rollback(self) {
        drop(self);
    }

    async fn commit_and_complete(
        mut self,
        decision: Decision,
        client: oneshot::Sender<Result<Timestamp>>,
    ) {
        let (id, map_before) = (self.ensure_id(), self.council().map());
        let result = self.reach_outcome(id, decision).await;
        let outcome = match &result {
            Ok(timestamp) => Some(Outcome::Committed(*timestamp)),
            Err(TransactionError::OutcomeUnknown(_)) => None,
            Err(_) => Some(Outcome::Aborted),
        };
        if result.is_ok() || outcome.is_none() {
            self.keep_tables_in_use();
        }
        let mut completion = self.completion().expect("the transaction has an id");
        completion.second_copies = SecondCopies::of_proposed(&map_before, &completion.participants);
        let (coordinator, session) = (self.coordinator.clone(), self.session);
        let holders = (outcome == Some(Outcome::Aborted)).then(|| self.declare_vacated_keys(id));
        drop(self);
        if let Some(holders) = holders {
            coordinator.abort(completion, holders);
            _ = client.send(result);
        } else if let Some(outcome) = outcome {
            coordinator.complete(completion, outcome);
            _ = client.send(result);
        } else {
            coordinator.0.in_doubt.lock().insert(id, session);
            // The slices then take the transaction for an orphan, and ask the council themselves.
            coordinator.registry().remove(id);
            _ = client.send(result);
            coordinator.complete_unknown(completion).await;
            coordinator.0.in_doubt.lock().remove(&id);
        }
    }

    /// `None` if there is nothing for the council to decide.
    async fn prepare_slices(&mut self) -> Result<Option<Decision>> {
        self.collect_prepares().await;
        if !self.writes.sent.unfinished_locks.is_empty() && !self.planted(Bug::CommitOutOfTurn) {
            probe!("transaction: a commit first takes a lock that was cut short");
            Box::pin(self.finish_locks()).await?;
        }
        self.adopt_binding_reads().await?;
        let changes_catalog = !self.catalog.own.is_empty();
        self.catalog.check_own_size()?;
        let must_validate = self.is_noticeable() && !self.reads.is_empty();
        self.writes.sent.conclude_latest(false);
        let unprepared = self
            .participants
            .such_that(|it| it.written_upto.is_some() && !it.is_prepared && !it.has_deferred_sync);
        let is_costly = changes_catalog || !unprepared.is_empty();
        let place = match self.must_check_listings() {
            true => Box::pin(self.place_by_listings()).await?,
            false => Place::Anywhere,
        };
        let mut backdates = place == Place::AtSnapshot;
        let takes_early_stamp =
            (must_validate || place == Place::AtEarlyStamp) && !changes_catalog && !backdates;
        let mut edits = self.buffered_edits()?;
        // Every slice has to know that readers may wait for an early stamp.
        for slice in self.participants.such_that(|it| !it.is_prepared || takes_early_stamp) {
            edits.entry(slice).or_default();
        }
        if !changes_catalog && !self.participants.has_sent_rows() {
            // It only locked. What it read under those locks is right if the slices still have
            // them.
            return self.send_edits(edits, None, BTreeMap::new()).await.map(|()| None);
        }
        if self.relies_on_catalog() {
            // The council checks only what comes after the snapshot.
            self.check_catalog(self.snapshot())?;
        }

        let may_backdate = must_validate && self.may_backdate();
        // Forward validation cannot be tried first, because a failure of it is final.
        if may_backdate && changes_catalog && !backdates {
            backdates = Box::pin(self.ready_to_backdate()).await?;
        }
        let validates_forward = must_validate && changes_catalog && !backdates;
        let read_sets = if validates_forward { self.read_sets() } else { BTreeMap::new() };
        read_sets.keys().for_each(|&slice| _ = edits.entry(slice).or_default());
        let prepare = Prepared { takes_early_stamp, statement: self.writes.statement() };
        let prepared = self.send_edits(edits, Some(prepare), read_sets).await;
        prepared.map_err(|error| if may_backdate { as_target_used(error) } else { error })?;
        Ok(Some(if backdates {
            Decision::Backdated
        } else if takes_early_stamp {
            Decision::AtEarlyStamp { may_backdate }
        } else {
            Decision::AtOnce { is_costly, validates_forward, may_backdate }
        }))
    }

    fn read_sets(&self) -> BTreeMap<SliceId, Vec<TableReads>> {
        match self.planted(Bug::SkipReadCheck) {
            true => BTreeMap::new(),
            false => self.by_slice(&self.reads),
        }
    }

    fn must_check_listings(&self) -> bool {
        self.catalog.was_listed() && self.is_noticeable()
    }

    /// Fails unless the listings hold at `at`. The reservations that they do not notice are then
    /// spared by the commit. Nobody can cancel this, so it has a deadline.
    async fn confirm_listings(&mut self, at: Timestamp, deadline: Instant) -> Result<()> {
        if !self.must_check_listings() {
            return Ok(());
        }
        let confirming = async {
            self.check_listings(Extent::Definitions, at).await?;
            // The commit itself revokes all the reservations that an opaque listing might notice.
            if self.has_opaque_listing() { Ok(()) } else { self.declare_listings(at).await }
        };
        let too_slow = CouncilError::Conflict { key: CatalogChange::LISTING.to_owned() };
        timeout_at(deadline, Box::pin(confirming)).await.unwrap_or(Err(too_slow.into()))
    }

    /// Fails if a listing no longer holds, and the transaction cannot be backdated either.
    async fn place_by_listings(&mut self) -> Result<Place> {
        let mut check_time = Duration::ZERO;
        for _ in 0..MAX_OVERTAKEN_CHECKS {
            let (now, began) = (self.coordinator.timestamp().await?, Instant::now());
            if self.listings_are_checked(now) {
                return Ok(Place::Anywhere);
            }
            if let Err(outdated) = self.check_listings(Extent::Definitions, now).await {
                // A listing that is out of date is still true at the snapshot.
                return self.place_at_snapshot().await?.ok_or(outdated);
            }
            check_time = began.elapsed();
        }
        if !self.catalog.own.is_empty() {
            return Ok(self.place_at_snapshot().await?.unwrap_or(Place::Anywhere));
        }
        // Readers will wait for the check at an early stamp, so it is given little time.
        let is_quick = check_time < MAX_UNCANCELLABLE_WAIT;
        Ok(if is_quick { Place::AtEarlyStamp } else { Place::Anywhere })
    }

    async fn place_at_snapshot(&mut self) -> Result<Option<Place>> {
        let is_ready = self.snapshot.is_own() && self.ready_to_backdate().await?;
        Ok(is_ready.then_some(Place::AtSnapshot))
    }

    /// For one whose target was used at the last moment, and whose reads may well still hold.
    async fn prepare_read_sets(&mut self) -> Result<()> {
        self.locks.timeout = Some(MAX_UNCANCELLABLE_WAIT);
        let read_sets = self.read_sets();
        let edits = read_sets.keys().map(|&slice| (slice, Vec::new())).collect();
        let prepare = Prepared { takes_early_stamp: false, statement: self.writes.statement() };
        match self.send_edits(edits, Some(prepare), read_sets).await {
            Err(TransactionError::LockTimeout) => Err(CouncilError::TargetUsed.into()),
            prepared => prepared.map_err(as_target_used),
        }
    }

    async fn reach_outcome(&mut self, id: TransactionId, decision: Decision) -> Result<Timestamp> {
        self.coordinator.registry().set_phase(id, Phase::Proposed);
        match self.try_decision(id, decision).await {
            Err(TransactionError::Council(CouncilError::OldCopyUsed)) => {
                Box::pin(self.validate_copies_and_propose(id)).await
            }
            decided => decided,
        }
    }

    /// For one that replaces a copy which a writer has used. It may still commit after that writer,
    /// if the new copy is not out of date.
    async fn validate_copies_and_propose(&mut self, id: TransactionId) -> Result<Timestamp> {
        let proposing = async {
            self.adopt_copied_reads().await?;
            self.prepare_read_sets().await?;
            self.propose(id).await
        };
        match proposing.await.map_err(as_target_used) {
            Err(TransactionError::Council(
                CouncilError::TargetUsed | CouncilError::Aborted(_) | CouncilError::Conflict { .. },
            )) => Err(CouncilError::OldCopyUsed.into()),
            decided => decided,
        }
    }

    async fn try_decision(&mut self, id: TransactionId, decision: Decision) -> Result<Timestamp> {
        let (is_costly, validates_forward, may_backdate) = match decision {
            Decision::Backdated => {
                match Box::pin(self.backdate(id)).await {
                    Err(TransactionError::Council(CouncilError::TargetUsed)) => {}
                    decided => return decided,
                }
                Box::pin(self.prepare_read_sets()).await?;
                (false, true, true)
            }
            Decision::AtEarlyStamp { may_backdate } => {
                return Box::pin(self.check_and_decide(id, may_backdate)).await;
            }
            Decision::AtOnce { is_costly, validates_forward, may_backdate } => {
                (is_costly, validates_forward, may_backdate)
            }
        };
        if is_costly {
            // An unknown outcome is costly for a bulk load or DDL, so fail early if the council is
            // down.
            self.coordinator.timestamp().await?;
        }
        match (self.propose(id).await, self.reads.first_table()) {
            // The council does not record why a slice asked it to abort the transaction.
            (Err(TransactionError::Council(CouncilError::Aborted(_))), Some(table))
                if validates_forward =>
            {
                Err(if may_backdate {
                    CouncilError::TargetUsed.into()
                } else {
                    TransactionError::Conflict { table }
                })
            }
            (result, _) => result,
        }
    }

    async fn propose(&mut self, id: TransactionId) -> Result<Timestamp> {
        if !self.must_check_listings() || self.has_opaque_listing() {
            let checked = self.check_known_catalog()?;
            return self.propose_from(id, checked).await;
        }
        // The council cannot run a query. It refuses the commit if any definition has changed since
        // the listings were checked, and leaves it undecided so that they can be checked again.
        let deadline = Instant::now() + MAX_LISTING_CHECKS;
        loop {
            let now = self.coordinator.timestamp().await?;
            self.check_catalog(now)?;
            self.confirm_listings(now, deadline).await?;
            match self.propose_from(id, now).await {
                Err(TransactionError::Council(CouncilError::Conflict { .. }))
                    if Instant::now() < deadline => {}
                decided => return decided,
            }
        }
    }

    /// Gives a timestamp at which the entries that it uses still hold. The council checks only from
    /// there on, since it may have forgotten the commits that the gateway keeps for this snapshot.
    fn check_known_catalog(&self) -> Result<Timestamp> {
        let known = self.council().last_catalog_change();
        let needs_old_state = self.must_check_listings() || !self.replaced_copies().is_empty();
        if known <= self.snapshot() || !self.relies_on_catalog() || needs_old_state {
            return Ok(self.snapshot());
        }
        self.check_catalog(known).map(|()| known)
    }

    fn relies_on_catalog(&self) -> bool {
        self.wrote_shared() || !self.catalog.own.is_empty()
    }

    /// All that the transaction has read of the catalog must be known to hold at `checked`.
    async fn propose_from(&mut self, id: TransactionId, checked: Timestamp) -> Result<Timestamp> {
        let catalog_changes = self.catalog_changes();
        let mut catalog_keys = if self.relies_on_catalog() {
            self.catalog.used(&self.keys_of_mere_sources())
        } else {
            Vec::new()
        };
        if self.must_check_listings() {
            catalog_keys.push(CatalogChange::LISTING.to_owned());
        }
        let when = When::Now {
            snapshot: checked,
            catalog_keys,
            catalog_changes,
            author: self.catalog.author,
            written: self.writes.tables(),
        };
        self.decide(id, when).await
    }

    async fn check_and_decide(
        &mut self,
        id: TransactionId,
        may_backdate: bool,
    ) -> Result<Timestamp> {
        assert!(
            self.catalog.own.is_empty(),
            "a change to the catalog never takes its timestamp early"
        );
        self.has_early_stamp = true;
        let early = When::Early { written: self.writes.tables() };
        let proposal = self.proposal(id, early);
        let timestamp = match self.council().commit(proposal).await? {
            CommitDecision::Stamped(timestamp) => timestamp,
            CommitDecision::Refused(error) => return Err(error.into()),
            _ => return Err(CouncilError::Aborted(id).into()),
        };

        self.check_catalog(timestamp)?;
        if !self.planted(Bug::SkipReadCheck) {
            let checked = async {
                // Readers of its rows are waiting.
                self.confirm_listings(timestamp, Instant::now() + MAX_UNCANCELLABLE_WAIT).await?;
                self.check_reads(timestamp).await
            };
            match checked.await {
                Err(
                    TransactionError::Conflict { .. }
                    | TransactionError::Council(CouncilError::Conflict { .. }),
                ) if may_backdate => {
                    // Any reader of its targets now revokes its reservation and so aborts it.
                    // Readers therefore need not wait for it.
                    self.council().withdraw_stamp(id).await?;
                    return match self.ready_to_backdate().await? {
                        true => self.backdate(id).await,
                        false => Err(CouncilError::TargetUsed.into()),
                    };
                }
                checked => checked?,
            }
        }
        self.decide(id, When::At(timestamp)).await
    }

    async fn backdate(&mut self, id: TransactionId) -> Result<Timestamp> {
        assert!(self.snapshot.is_own(), "nobody else has a backdated commit's timestamp");
        probe!("transaction: a commit is backdated");
        // Its listings hold at its snapshot like any reader's, provided that all are declared.
        self.declare_new_listings().await?;
        let when = When::AtSnapshot {
            snapshot: self.snapshot(),
            catalog_keys: self.catalog.used(&self.keys_of_mere_sources()),
            catalog_changes: self.catalog_changes(),
            author: self.catalog.author,
            written: self.writes.tables(),
        };
        self.decide(id, when).await
    }

    async fn decide(&mut self, id: TransactionId, when: When) -> Result<Timestamp> {
        let (proposal, council) = (self.proposal(id, when), self.council());
        let _turn = council.wait_to_propose(&proposal.when).await?;
        committed_at(id, council.commit(proposal).await)
    }

    fn proposal(&mut self, transaction: TransactionId, when: When) -> Proposal {
        assert!(
            self.writes.buffer.first_statement().is_none(),
            "every write is prepared before a commit is proposed"
        );
        let (participants, used) = (self.participants.such_that(|_| true), self.resources_used());
        let (mut positions, recorded) =
            self.participants.positions(matches!(when, When::Early { .. }));
        if self.planted(Bug::CommitWithoutPositions) {
            positions = Positions::default();
        }
        let replaced = self.replaced_copies();
        Proposal { transaction, participants, positions, recorded, used, replaced, when }
    }

    fn completion(&mut self) -> Option<Completion> {
        self.close_grants();
        Some(Completion {
            id: self.id.take()?,
            participants: self.participants.such_that(|_| true),
            is_urgent: self.locks.are_contended
                || self.has_early_stamp
                || self.has_written_in_bulk(),
            // The council keeps a reservation until it hears that its transaction is over.
            is_listed: self.has_early_stamp || !self.backdating.reserved.is_empty(),
            second_copies: SecondCopies::default(),
        })
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if let Some(completion) = self.completion() {
            let holders = self.declare_vacated_keys(completion.id);
            self.coordinator.abort(completion, holders);
        }
        self.discard_created_tables();
    }
}
