//! Provisional snapshots: starting a write while its timestamp is still on the way.
//!
//! A statement that locks its rows or sends operations works on the newest rows, and needs its
//! snapshot only for the catalog. So a transaction that begins with one may start from the last
//! timestamp that its gateway had, and ask for its own at the same time. That takes the council's
//! two round trips off the path of a small write.
//!
//! The invariants are these:
//!
//! 1. Nothing is read without a lock, and the client is told nothing, until the snapshot has been
//!    *confirmed*: moved to a timestamp that was asked for after the statement arrived.
//! 2. Confirming fails if the catalog has changed at all, and the statement then starts afresh.

use std::future::pending;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::time::sleep;
use understudy_council::CouncilError;
use understudy_host::{Bug, probe};
use understudy_placement::Timestamp;

use super::Transaction;
use super::snapshot::Moment;
use crate::{CatalogVersion, Result, TransactionError};

/// Well within the time for which the council's client keeps a timestamp readable without a hold.
const MAX_AGE: Duration = Duration::from_millis(250);

/// A statement that has waited for this long checks whether it is waiting in vain.
const CHECK_AFTER: Duration = Duration::from_secs(1);

fn catalog_has_changed() -> TransactionError {
    probe!("transaction: the catalog has changed since a provisional snapshot");
    CouncilError::Conflict { key: "*".to_owned() }.into()
}

/// What it takes to confirm a provisional snapshot.
pub(super) struct Provisional {
    timestamp: Shared<BoxFuture<'static, Result<Moment>>>,
    catalog: Option<CatalogVersion>,
}

impl Transaction {
    /// Gives a new transaction a provisional snapshot, if its gateway has a recent one. The caller
    /// must [confirm](Self::confirm_snapshot) it before answering the statement, even with an
    /// error, and must be able to run the statement again in another transaction.
    pub fn start_provisionally(&mut self) {
        let recent =
            self.coordinator.timestamp_within(MAX_AGE).filter(|_| !self.snapshot.is_taken());
        let council = self.council();
        // A change that is known of already would only make the statement run twice.
        let is_current = |recent: &Timestamp| council.last_catalog_change() <= *recent;
        let Some(snapshot) = recent.filter(is_current) else { return };
        if self.start_at(snapshot.into()).is_ok() {
            let coordinator = self.coordinator.clone();
            let timestamp = async move { coordinator.moment().await }.boxed().shared();
            // Polling it once sends the request.
            timestamp.clone().now_or_never();
            self.provisional = Some(Provisional { timestamp, catalog: self.catalog.version() });
        }
    }

    /// Resolves only if confirming is bound to fail. A statement that has to wait is ended by this,
    /// or it might wait until it is refused, start afresh, and wait as long again.
    pub(super) fn until_outdated(&self) -> Option<impl Future<Output = TransactionError> + use<>> {
        let Provisional { timestamp, catalog } = self.provisional.as_ref()?;
        let (timestamp, catalog, snapshot) = (timestamp.clone(), *catalog, self.snapshot());
        let coordinator = self.coordinator.clone();
        Some(async move {
            sleep(CHECK_AFTER).await;
            let newest = |now: Moment| coordinator.council().catalog_at(now.at.max(snapshot)).ok();
            let newest = timestamp.await.ok().and_then(newest);
            if newest.is_none_or(|newest| catalog == Some(newest.version())) {
                pending().await
            }
            catalog_has_changed()
        })
    }

    /// Makes a provisional snapshot a real one. After an error, the transaction must be rolled
    /// back.
    pub async fn confirm_snapshot(&mut self) -> Result<()> {
        let Some(Provisional { timestamp, catalog }) = &self.provisional else { return Ok(()) };
        let (catalog, now) = (*catalog, timestamp.clone().await?);
        if self.planted(Bug::KeepProvisionalSnapshot) {
            return Ok(());
        }
        let newest = self.council().catalog_at(now.at.max(self.snapshot()))?;
        if newest.has_gaps() || catalog != Some(newest.version()) {
            return Err(catalog_has_changed());
        } else if now.at > self.snapshot() {
            Box::pin(self.move_snapshot(now)).await?;
        }
        self.provisional = None;
        Ok(())
    }
}
