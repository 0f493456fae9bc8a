//! Ending a transaction.
//!
//! To commit: prepare on every slice that it touched; take the timestamp; check the reads; decide at the home.
//! The client is answered then, while the participants are told. Until the decision has been proposed the
//! coordinator may abort on its own word, since nobody else ever proposes a commit.
//!
//! What a coordinator leaves undone, the slices finish among themselves once it
//! no longer knows the transaction.

use std::collections::BTreeMap;

use futures::StreamExt;
use tokio::sync::oneshot;
use understudy_council::CouncilError;
use understudy_host::{Bug, probe};
use understudy_placement::{Outcome, SliceId, Timestamp, TransactionId};
use understudy_rows::TableId;

use super::{Coordinator, Transaction};
use crate::protocol::{Answer, Fate, Home, Prepared, Request};
use crate::router::unexpected;
use crate::{Result, TransactionError};

/// A wider transaction is decided on the council, so that the loss of one cluster cannot leave rows in doubt
/// all over the system. A bulk change holds far more rows, and so qualifies sooner.
const WIDE_SLICES: usize = 1024;
const WIDE_BULK_SLICES: usize = 16;

/// What remains to be done once a transaction's outcome is known.
struct Ending {
    coordinator: Coordinator,
    id: TransactionId,
    participants: Vec<SliceId>,
    /// Set once the home may hold something of the transaction.
    home: Option<Home>,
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
        let mut home = None;
        let result = self.reach_outcome(id, &mut home).await;
        let outcome = match &result {
            Ok(Some(timestamp)) => Some(Outcome::Committed(*timestamp)),
            Err(TransactionError::OutcomeUnknown(_)) => None,
            Ok(None) | Err(_) => Some(Outcome::Aborted),
        };
        if result.is_ok() || outcome.is_none() {
            self.keep_tables_in_use();
        }
        let ending = self.ending(home).expect("the transaction has an id");
        drop(self);
        let answer_client = || drop(client.send(result));
        match outcome {
            Some(outcome) => ending.announce(outcome, answer_client).await,
            None => {
                probe!("transaction: the outcome of a commit is unknown");
                ending.coordinator.registry().remove(id);
                answer_client();
                if home == Some(Home::Council) {
                    ending.coordinator.abort_on_council(id).await;
                }
            }
        }
    }

    async fn reach_outcome(
        &mut self,
        id: TransactionId,
        involved: &mut Option<Home>,
    ) -> Result<Option<Timestamp>> {
        if self.buffer.first_statement().is_none() {
            Box::pin(self.settle_loans()).await?;
        }
        // Its reads may fail their check, and rows that it sent earlier may be many or unclaimed.
        let is_simple = self.reads.is_empty() && !self.has_sent_rows();
        let mut edits = self.buffered_edits()?;
        for &slice in self.slices.keys() {
            edits.entry(slice).or_default();
        }
        let changes = self.catalog.changes();
        if changes.is_empty() && !self.has_sent_rows() {
            // It only locked. What it read under those locks is right if the slices still have them.
            return self.send_edits(edits, None).await.map(|()| None);
        }

        let participants: Vec<_> = edits.keys().copied().collect();
        let wide = participants.len() > if self.wrote_in_bulk { WIDE_BULK_SLICES } else { WIDE_SLICES };
        let home = if wide || !changes.is_empty() {
            Home::Council
        } else {
            Home::Slice(participants[id.sequence as usize % participants.len()])
        };
        let lends = is_simple && home != Home::Council;
        self.send_edits(edits, Some(Prepared { home, floor: self.coordinator.newest_timestamp(), lends }))
            .await?;
        let changes_catalog = !changes.is_empty();
        if changes_catalog {
            if self.wrote_shared {
                // Every new snapshot waits for the check below, so first make sure that its slices answer.
                self.check_reads(self.snapshot).await?;
            }
            *involved = Some(home);
            self.coordinator.council().prepare_catalog(id, self.snapshot, changes).await?;
        }

        self.coordinator.registry().set_fate(id, Fate::Stamping);
        let timestamp = self.coordinator.timestamp().await?;
        self.coordinator.registry().set_fate(id, Fate::Stamped(timestamp));

        // If nobody can have read what it wrote, its place in the order is at its snapshot.
        if self.wrote_shared && !self.coordinator.host().planted(Bug::SkipReadCheck) {
            self.check_reads(timestamp).await?;
        }
        if self.wrote_shared || changes_catalog {
            self.check_catalog(timestamp).await?;
        }
        *involved = Some(home);
        self.decide(id, home, timestamp, participants).await.map(|()| Some(timestamp))
    }

    async fn decide(
        &self,
        id: TransactionId,
        home: Home,
        timestamp: Timestamp,
        participants: Vec<SliceId>,
    ) -> Result<()> {
        let unknown = |error: TransactionError| TransactionError::OutcomeUnknown(Box::new(error));
        let Home::Slice(slice) = home else {
            return match self.coordinator.council().decide(id, Outcome::Committed(timestamp)).await {
                Ok(Outcome::Committed(_)) => Ok(()),
                Ok(Outcome::Aborted) => Err(CouncilError::Aborted(id).into()),
                Err(error) => Err(unknown(error.into())),
            };
        };
        let request = Request::Commit { transaction: id, timestamp, participants };
        match self.coordinator.router().ask(slice, &request).await.map_err(unknown)? {
            Answer::Decided(Some(_)) => Ok(()),
            // A commit is not forgotten while its coordinator still knows the transaction.
            Answer::Decided(None) => Err(TransactionError::Lost(slice)),
            other => Err(unknown(unexpected(other))),
        }
    }

    /// Leaves in `created` only the tables that no catalog entry owns.
    fn keep_tables_in_use(&mut self) {
        let owned: Vec<TableId> =
            self.catalog.own.values().flatten().filter_map(|entry| entry.table).collect();
        self.created.retain(|table| !owned.contains(table));
    }

    fn ending(&mut self, home: Option<Home>) -> Option<Ending> {
        self.close_grants();
        let participants = self.slices.keys().copied().collect();
        Some(Ending { coordinator: self.coordinator.clone(), id: self.id.take()?, participants, home })
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if let Some(ending) = self.ending(None) {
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

impl Coordinator {
    /// Aborts the transaction unless it is decided. New snapshots wait for prepared catalog changes, and the
    /// council gives those up only when their gateway is gone, so this alone is tried for as long as it takes.
    async fn abort_on_council(&self, id: TransactionId) {
        while let Err(CouncilError::Unavailable { .. }) = self.council().decide(id, Outcome::Aborted).await {}
    }
}

impl Ending {
    /// Tells the participants. `on_sent` runs once the messages are on their way, so that the next transaction
    /// in line for a hot row is not kept waiting by the client's answer.
    async fn announce(self, outcome: Outcome, on_sent: impl FnOnce()) {
        let Ending { coordinator, id: transaction, participants, home } = self;
        let low_water = {
            let mut registry = coordinator.registry();
            registry.set_fate(transaction, Fate::Ended(outcome));
            registry.low_water()
        };
        // A home slice that decided to commit has told itself.
        let told = |slice: &SliceId| outcome != Outcome::Aborted && home == Some(Home::Slice(*slice));
        let resolve = |slice| (slice, Request::Resolve { transaction, outcome, low_water });
        let requests: BTreeMap<_, _> =
            participants.into_iter().filter(|slice| !told(slice)).map(resolve).collect();
        let answers = coordinator.router().ask_all(&requests);
        on_sent();
        if (home, outcome) == (Some(Home::Council), Outcome::Aborted) {
            coordinator.abort_on_council(transaction).await;
        }
        let all_told = answers.fold(true, |all, (_, answer)| std::future::ready(all && answer.is_ok())).await;
        let forgotten = match home.filter(|_| all_told && outcome != Outcome::Aborted) {
            Some(Home::Slice(slice)) => {
                coordinator.router().ask(slice, &Request::Forget { transaction, low_water }).await.map(drop)
            }
            Some(Home::Council) => coordinator.council().forget(transaction).await.map_err(Into::into),
            None => Ok(()),
        };
        if let Err(error) = forgotten {
            tracing::debug!(%transaction, %error, "a decision outlives its need");
        }
        coordinator.registry().remove(transaction);
    }
}
