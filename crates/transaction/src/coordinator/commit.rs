//! Committing a transaction.
//!
//! It is first prepared on every slice that it touched. If it holds locks on all that it read, any timestamp will
//! do, and the council stamps and decides it in one step. Otherwise it takes a timestamp, checks its reads there, and
//! then has the council decide. Until the council has been asked the coordinator may abort on its own word, since
//! nobody else ever proposes a commit.

use tokio::sync::oneshot;
use understudy_council::{CatalogChange, CouncilError, Proposal, Ruling, When};
use understudy_host::{Bug, probe};
use understudy_placement::{Outcome, Timestamp, TransactionId};
use understudy_rows::TableId;

use super::Transaction;
use super::borrowing::Lenders;
use super::ending::Ending;
use super::stage::Stage;
use crate::protocol::Prepared;
use crate::{Result, TransactionError};

fn unknown(error: impl Into<TransactionError>) -> TransactionError {
    TransactionError::OutcomeUnknown(Box::new(error.into()))
}

/// `None` if the proposal was deferred.
fn ruled(id: TransactionId, ruling: Result<Ruling, CouncilError>) -> Result<Option<Timestamp>> {
    match ruling.map_err(unknown)? {
        Ruling::Committed(timestamp) => Ok(Some(timestamp)),
        Ruling::Refused(error) => Err(error.into()),
        Ruling::Deferred => Ok(None),
        Ruling::Forgotten => Err(unknown(CouncilError::Forgotten(id))),
    }
}

impl Transaction {
    /// Once polled, runs to its end even if dropped. An error other than 40003 means rolled back. Gives the
    /// transaction's place in the serial order, if it wrote.
    pub async fn commit(mut self) -> Result<Option<Timestamp>> {
        self.close_grants();
        if self.id.is_none() && self.buffer.first_statement().is_none() && self.catalog.own.is_empty() {
            return Ok(None);
        }
        let (sender, receiver) = oneshot::channel();
        self.coordinator.host().clone().spawn(self.commit_and_clear_away(sender));
        let stopped = || TransactionError::OutcomeUnknown(Box::new(TransactionError::Cancelled));
        receiver.await.unwrap_or_else(|_| Err(stopped()))
    }

    /// Takes effect at once for readers. The locks are freed a round trip later.
    pub fn rollback(self) {
        drop(self);
    }

    async fn commit_and_clear_away(mut self, client: oneshot::Sender<Result<Option<Timestamp>>>) {
        let id = self.identify();
        let mut prepared_catalog = false;
        let result = self.reach_outcome(id, &mut prepared_catalog).await;
        if let Err(error) = &result {
            tracing::debug!(transaction = %id, failed_with = error.sqlstate(), "a commit fails");
        }
        let outcome = match &result {
            Ok(Some(timestamp)) => Some(Outcome::Committed(*timestamp)),
            Err(TransactionError::OutcomeUnknown(_)) => None,
            Ok(None) | Err(_) => Some(Outcome::Aborted),
        };
        if result.is_ok() || outcome.is_none() {
            self.keep_tables_in_use();
        }
        let ending = Ending { prepared_catalog, ..self.ending().expect("the transaction has an id") };
        drop(self);
        let answer_client = || drop(client.send(result));
        match outcome {
            Some(outcome) => ending.announce(outcome, answer_client).await,
            None => ending.disown(answer_client).await,
        }
    }

    async fn reach_outcome(
        &mut self,
        id: TransactionId,
        prepared_catalog: &mut bool,
    ) -> Result<Option<Timestamp>> {
        if self.buffer.first_statement().is_none() {
            Box::pin(self.settle_loans()).await?;
        }
        let changes = self.catalog.changes();
        // If nobody can have read what it wrote, its place in the order is at its snapshot.
        let needs_no_check = changes.is_empty() && (self.reads.is_empty() || !self.wrote_shared);
        // Rows that it sent earlier may be many or unclaimed.
        let lends = needs_no_check && !self.has_sent_rows();
        let mut edits = self.buffered_edits()?;
        for &slice in self.slices.keys() {
            edits.entry(slice).or_default();
        }
        if changes.is_empty() && !self.has_sent_rows() {
            // It only locked. What it read under those locks is right if the slices still have them.
            return self.send_edits(edits, None).await.map(|_| None);
        }

        self.coordinator.registry().set_stage(id, Stage::Preparing);
        let prepared = Prepared { floor: self.coordinator.newest_timestamp(), lends };
        let answers = self.send_edits(edits, Some(prepared)).await?;
        let lenders = self.await_lenders(answers, needs_no_check).await?;
        if needs_no_check && !lends {
            // Doubt about a large load is dear, so it is refused outright if the council is already down.
            self.coordinator.timestamp().await?;
        }
        match needs_no_check {
            true => self.propose(id, lenders).await.map(Some),
            false => Box::pin(self.check_and_decide(id, changes, prepared_catalog)).await.map(Some),
        }
    }

    async fn propose(&self, id: TransactionId, mut lenders: Lenders) -> Result<Timestamp> {
        let council = self.coordinator.council();
        loop {
            let when = When::Now {
                snapshot: self.snapshot,
                catalog_keys: if self.wrote_shared { self.catalog.used() } else { Vec::new() },
                // An earlier proposal that is still about cannot commit without them either.
                lenders: lenders.uncommitted()?,
                written: self.written.iter().copied().collect(),
            };
            // Readers must know before the council does, and borrowers only once it is ahead of them in line.
            let ruling = {
                let mut registry = self.coordinator.registry();
                let ruling = council.commit(self.proposal(id, when));
                registry.set_stage(id, Stage::Proposed);
                ruling
            };
            if let Some(timestamp) = ruled(id, ruling.await)? {
                return Ok(timestamp);
            }
            probe!("transaction: a commit is deferred");
            if !lenders.end().await {
                return Err(unknown(CouncilError::Unavailable { down: Vec::new() }));
            }
            let now = self.coordinator.timestamp().await.map_err(unknown)?;
            council.catalog_at(now).await.map_err(unknown)?;
        }
    }

    async fn check_and_decide(
        &self,
        id: TransactionId,
        changes: Vec<CatalogChange>,
        prepared_catalog: &mut bool,
    ) -> Result<Timestamp> {
        if !changes.is_empty() {
            if self.wrote_shared {
                // Every new snapshot waits for the check below, so first make sure that its slices answer.
                self.check_reads(self.snapshot).await?;
            }
            *prepared_catalog = true;
            self.coordinator.council().prepare_catalog(id, self.snapshot, changes).await?;
        }
        self.coordinator.registry().set_stage(id, Stage::Stamping);
        let timestamp =
            self.coordinator.timestamp_for_changes(self.written.iter().copied().collect()).await?;
        self.coordinator.registry().set_stage(id, Stage::Stamped(timestamp));

        if self.wrote_shared && !self.coordinator.host().planted(Bug::SkipReadCheck) {
            self.check_reads(timestamp).await?;
        }
        self.check_catalog(timestamp).await?;
        let ruling = self.coordinator.council().commit(self.proposal(id, When::At(timestamp))).await;
        Ok(ruled(id, ruling)?.expect("a proposal with a timestamp is never deferred"))
    }

    fn proposal(&self, transaction: TransactionId, when: When) -> Proposal {
        Proposal { transaction, participants: self.slices.keys().copied().collect(), when }
    }

    /// Leaves in `created` only the tables that no catalog entry owns.
    fn keep_tables_in_use(&mut self) {
        let owned: Vec<TableId> =
            self.catalog.own.values().flatten().filter_map(|entry| entry.table).collect();
        self.created.retain(|table| !owned.contains(table));
    }

    fn ending(&mut self) -> Option<Ending> {
        self.close_grants();
        let (coordinator, participants) = (self.coordinator.clone(), self.slices.keys().copied().collect());
        Some(Ending { coordinator, id: self.id.take()?, participants, prepared_catalog: false })
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if let Some(ending) = self.ending() {
            self.coordinator.host().spawn(ending.announce(Outcome::Aborted, || ()));
        }
        if !self.created.is_empty() {
            let (council, tables) =
                (self.coordinator.council().clone(), self.created.iter().copied().collect());
            self.coordinator.host().spawn(async move {
                if let Err(error) = council.discard_tables(tables).await {
                    tracing::warn!(%error, "tables that nothing names stay on the workers");
                }
            });
        }
    }
}
