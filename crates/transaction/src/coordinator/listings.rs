//! Listings: queries of the catalog, such as those of `pg_class`, as reads of their transaction.
//!
//! A listing is computed from the whole catalog, but most depend on little of it. So the SQL layer
//! hands over each query that it can run again, and a change to the catalog conflicts with such a
//! query only if it changes the answer. The query is run again in two situations.
//!
//! - The catalog has changed, and the transaction is to commit or to move its snapshot.
//! - Another transaction may yet be [backdated](super::backdating) to before the listing. Its
//!   gateway is asked for its changes, and the query is run on a catalog that has them. If the
//!   answer is the same, its reservation is [*spared*](super::sparing) instead of being revoked.
//!
//! Any other listing is *opaque*. It makes its transaction conflict with every change that a
//! listing could show.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use understudy_council::{CatalogChange, CatalogView, CouncilError, Resource};
use understudy_host::Bug;
use understudy_placement::{Timestamp, TransactionId};

use super::catalog::{Extent, OwnChanges};
use super::{Catalog, Transaction};
use crate::Result;

/// The listings of a transaction that would have to keep more than this are opaque.
const MAX_KEPT_BYTES: usize = 16 << 20;
const BYTES_FOR_A_CHANGE: usize = 128;

/// A query of the catalog that has no effects, and reads nothing else.
pub trait Listing: Send + Sync {
    /// Whether it gives on `catalog` the answer that its client got. False if in any doubt.
    fn holds_in(&self, catalog: Catalog) -> BoxFuture<'_, bool>;
}

/// A query, and the changes that its transaction had made by then.
pub(super) type Query = (Arc<dyn Listing>, OwnChanges);

/// The listings that a transaction has made.
#[derive(Default)]
pub(super) struct Listings {
    queries: Vec<Query>,
    bytes: usize,
    is_opaque: bool,
    /// The first of `queries` that has not been declared, if any listing has not.
    undeclared: Option<usize>,
    /// A timestamp after the snapshot at which all the queries were found to hold.
    pub held_at: Option<Timestamp>,
    /// The reservations that the last declaration left standing.
    pub spared: BTreeSet<TransactionId>,
}

impl Transaction {
    /// Says that the [new listing](Catalog::has_new_listing) shows the client only the answer to
    /// `query`, which takes about `bytes` to keep. Call it before the query's `view`.
    pub fn explain_listing(&mut self, query: Arc<dyn Listing>, bytes: usize) {
        let (listings, own) = (&mut self.listings, &self.catalog.own);
        let is_shared = listings.queries.last().is_some_and(|(_, last)| Arc::ptr_eq(last, own));
        listings.bytes += bytes + if is_shared { 0 } else { own.len() * BYTES_FOR_A_CHANGE };
        if !listings.is_opaque && listings.bytes <= MAX_KEPT_BYTES {
            self.catalog.take_new_listing();
            listings.undeclared.get_or_insert(listings.queries.len());
            listings.queries.push((query, own.clone()));
            listings.held_at = None;
        }
    }

    /// Says that the client is shown nothing of the new listing, as when a query is only prepared.
    pub fn dismiss_listing(&mut self) {
        self.catalog.take_new_listing();
    }

    /// Whether some listing is opaque. One that has not been explained by now never will be.
    pub(super) fn has_opaque_listing(&mut self) -> bool {
        if self.catalog.take_new_listing() {
            self.listings =
                Listings { is_opaque: true, undeclared: Some(0), ..Listings::default() };
        }
        self.listings.is_opaque
    }

    /// Whether the listings are known to hold at `upto`, without running them again.
    pub(super) fn listings_are_checked(&mut self, upto: Timestamp) -> bool {
        self.has_opaque_listing();
        let (council, held_at) = (self.council(), self.listings.held_at);
        self.catalog.check_listed(council, Extent::Definitions, held_at, upto).is_ok()
    }

    /// Fails unless the listings show the same at `upto`.
    pub(super) async fn check_listings(&mut self, extent: Extent, upto: Timestamp) -> Result<()> {
        let (is_opaque, council) = (self.has_opaque_listing(), self.council());
        let Err(changed) = self.catalog.check_listed(council, extent, self.listings.held_at, upto)
        else {
            return Ok(());
        };
        // The transaction's own changes make no sense over a catalog that conflicts with them.
        if is_opaque
            || self.check_catalog(upto).is_err()
            || !all_hold(&self.listings.queries, &council.catalog_at(upto)?, &[]).await
        {
            return Err(changed.into());
        }
        self.listings.held_at = Some(upto);
        Ok(())
    }

    /// Declares the listings that are new since the last call. If they fail for want of a backdated
    /// commit, their client must not be shown them.
    pub(super) async fn declare_new_listings(&mut self) -> Result<()> {
        self.has_opaque_listing();
        let Some(first) = self.listings.undeclared else { return Ok(()) };
        let verdict = Box::pin(self.declare_listings_from(first, self.snapshot())).await?;
        self.listings.undeclared = None;
        verdict.or_else(|outdated| {
            self.listings.queries.truncate(first);
            self.take_backdated(outdated)
        })
    }

    /// Declares all the listings as read again at `at`.
    pub(super) async fn declare_listings(&mut self, at: Timestamp) -> Result<()> {
        Ok(self.declare_listings_from(0, at).await??)
    }

    /// The inner error is for a commit that was decided later, has been backdated to before `at`,
    /// and changes one of the listings.
    async fn declare_listings_from(
        &mut self,
        first: usize,
        at: Timestamp,
    ) -> Result<Result<(), CouncilError>> {
        let committed = self.revoke_noticed(first, at).await?;
        let Listings { queries, is_opaque, .. } = &self.listings;
        Ok(match self.catalog.check_backdated(self.council(), at, true) {
            Err(_) if !is_opaque && all_hold(&queries[first..], &committed, &[]).await => Ok(()),
            verdict => verdict,
        })
    }

    /// Gives the catalog at `at`. No commit that changes the answer to one of the queries can be
    /// backdated into it any more.
    async fn revoke_noticed(&mut self, first: usize, at: Timestamp) -> Result<CatalogView> {
        let (is_opaque, coordinator) = (self.has_opaque_listing(), self.coordinator.clone());
        let (council, queries) = (coordinator.council(), &self.listings.queries[first..]);
        let (mut revoked, bytes) = (BTreeSet::new(), self.listings.bytes);
        loop {
            let mut holders = match coordinator.host().planted(Bug::HideReads) {
                true => BTreeSet::new(),
                false => council.note_reads(self.id, &[Resource::LISTING], at),
            };
            holders.retain(|holder| !revoked.contains(holder));
            // One that was to be revoked may have committed first, so this is read each time.
            let committed = council.catalog_at(at)?;
            let spared = match is_opaque {
                true => BTreeSet::new(),
                false => coordinator.unnoticed(&holders, (queries, bytes), (&committed, at)).await,
            };
            if spared == holders {
                self.listings.spared = spared;
                return Ok(committed);
            }
            revoked.extend(&holders - &spared);
            council.revoke(&holders - &spared).await?;
        }
    }
}

/// Whether each query would give its answer again, if `changes` were committed too.
pub(super) async fn all_hold(
    queries: &[Query],
    committed: &CatalogView,
    changes: &[CatalogChange],
) -> bool {
    for (query, own) in queries {
        let mut own = own.clone();
        for CatalogChange { key, entry, .. } in changes {
            Arc::make_mut(&mut own).entry(key.clone()).or_insert_with(|| entry.clone());
        }
        if !query.holds_in(Catalog::of(committed.clone(), own)).await {
            return false;
        }
    }
    true
}
