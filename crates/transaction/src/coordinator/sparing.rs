//! Sparing: letting a transaction be [backdated](super::backdating) to before a
//! [listing](super::listings) whose answer it does not alter.
//!
//! The lister asks the transaction, which *holds* a reservation, for its changes to the catalog.
//! The holder may make more, as when it indexes the table that it has just filled. So the lister's
//! gateway keeps the listing while the reservation lasts, and the holder has it run again.
//!
//! A holder counts how often it has shown its present changes to each gateway. It can be backdated
//! with others only if the gateway then finds just as many listings that hold. So a listing that
//! was not kept, or was lost with its gateway, rules that out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use understudy_council::{CatalogChange, CatalogView};
use understudy_host::{Service, probe};
use understudy_placement::{NodeId, TransactionId};

use super::listings::{Query, all_hold};
use super::{Coordinator, Transaction};
use crate::protocol::GatewayRequest;

/// Any of the spared transactions may commit, so a query is run for each combination of them.
const MAX_SPARED: usize = 4;
/// A listing waits no longer than this for another gateway's changes.
const MAX_WAIT_FOR_CHANGES: Duration = Duration::from_secs(1);
/// A holder waits no longer than this for listings to be run again.
const MAX_WAIT_FOR_LISTINGS: Duration = Duration::from_secs(10);
/// A gateway keeps no more listings than this, and no more bytes of them.
const MAX_KEPT: usize = 256;
const MAX_KEPT_BYTES: usize = 16 << 20;
const RESERVATION_CHECK_GAP: Duration = Duration::from_secs(1);

type Changes = Arc<[CatalogChange]>;
type Spared = BTreeMap<TransactionId, Changes>;

/// Queries of the catalog that were declared together, while others held reservations.
pub(super) struct KeptListing {
    queries: Vec<Query>,
    bytes: usize,
    committed: CatalogView,
    holders: BTreeSet<TransactionId>,
    /// The queries hold whichever of these commit. It is locked from before the holders are asked.
    spared: tokio::sync::Mutex<Spared>,
}

impl KeptListing {
    /// Whether the queries hold if `changes` are committed, with any of those of `others`.
    async fn holds_with(&self, changes: &[CatalogChange], others: &Spared) -> bool {
        let mut combinations = vec![changes.to_vec()];
        for other in others.values() {
            let more = Vec::from_iter(combinations.iter().map(|it| [&it[..], other].concat()));
            combinations.extend(more);
        }
        for combination in &combinations {
            if !all_hold(&self.queries, &self.committed, combination).await {
                return false;
            }
        }
        true
    }
}

impl Transaction {
    /// Tells its gateway what listers are to expect of it. It cannot be backdated if one has been
    /// told something else, and would have noticed the difference.
    pub(super) async fn publish_changes(&mut self) {
        let mut changes = self.catalog_changes();
        changes.retain(|change| change.is_listed);
        if changes.is_empty() && self.id.is_none() {
            return;
        }
        let (id, changes) = (self.ensure_id(), Changes::from(changes));
        let misled = self.coordinator.registry().update(id, |active| {
            let before = std::mem::replace(&mut active.listed_changes, changes.clone());
            if before == changes { BTreeMap::new() } else { std::mem::take(&mut active.showings) }
        });
        // It stays so if this is cut short.
        let was_ruled_out = std::mem::replace(&mut self.backdating.is_ruled_out, true);
        if let Some(misled) = misled.filter(|_| !was_ruled_out) {
            let ask = async |(gateway, showings)| {
                self.coordinator.ask_to_spare_again(gateway, id).await == Some(showings)
            };
            let answers = join_all(misled.into_iter().map(ask)).await;
            self.backdating.is_ruled_out = answers.contains(&false);
        }
    }
}

impl Coordinator {
    /// Those of `holders` whose changes alter no query's answer, whichever of them commit. The
    /// queries take at most `bytes`.
    pub(super) async fn unnoticed(
        &self,
        holders: &BTreeSet<TransactionId>,
        (queries, bytes): (&[Query], usize),
        committed: &CatalogView,
    ) -> BTreeSet<TransactionId> {
        if holders.is_empty() {
            return BTreeSet::new();
        }
        let listing = Arc::new(KeptListing {
            queries: queries.to_vec(),
            bytes,
            committed: committed.clone(),
            holders: holders.clone(),
            spared: Default::default(),
        });
        let mut spared = listing.spared.lock().await;
        self.keep(listing.clone());
        let all_changes = join_all(holders.iter().map(|&holder| self.changes_of(holder))).await;
        for (&holder, changes) in holders.iter().zip(all_changes) {
            if let Some(changes) = changes.filter(|_| spared.len() < MAX_SPARED)
                && listing.holds_with(&changes, &spared).await
            {
                probe!("transaction: a listing spares a reservation");
                spared.insert(holder, changes);
            }
        }
        spared.keys().copied().collect()
    }

    /// Keeps a listing, if there is room, until its holders' reservations have ended.
    fn keep(&self, listing: Arc<KeptListing>) {
        let mut kept = self.0.kept_listings.lock();
        let bytes: usize = kept.iter().chain([&listing]).map(|it| it.bytes).sum();
        if kept.len() == MAX_KEPT || bytes > MAX_KEPT_BYTES {
            return;
        }
        kept.push(listing.clone());
        let coordinator = self.clone();
        self.host().spawn(async move {
            while listing.holders.iter().any(|&it| coordinator.council().has_reservation(it)) {
                sleep(RESERVATION_CHECK_GAP).await;
            }
            coordinator.0.kept_listings.lock().retain(|it| !Arc::ptr_eq(it, &listing));
        });
    }

    async fn changes_of(&self, holder: TransactionId) -> Option<Changes> {
        let gateway = holder.gateway.into();
        if self.host().node == gateway {
            return self.show_changes(holder, gateway);
        }
        let question = GatewayRequest::ListedChanges(holder);
        let asking = self.host().call(gateway, Service::Coordinator, &question);
        timeout(MAX_WAIT_FOR_CHANGES, asking).await.ok()?.ok()?
    }

    /// `None` if the transaction is over.
    pub(super) fn show_changes(&self, holder: TransactionId, to: NodeId) -> Option<Changes> {
        self.registry().update(holder, |active| {
            *active.showings.entry(to).or_default() += 1;
            active.listed_changes.clone()
        })
    }

    async fn ask_to_spare_again(&self, gateway: NodeId, holder: TransactionId) -> Option<u64> {
        let asking = async {
            if self.host().node == gateway {
                return Some(self.spare_again(holder).await);
            }
            let question = GatewayRequest::SpareAgain(holder);
            self.host().call(gateway, Service::Coordinator, &question).await.ok()
        };
        timeout(MAX_WAIT_FOR_LISTINGS, asking).await.ok()?
    }

    /// How many listings had spared `holder` with other changes than it has now, and still hold.
    /// Each asks for the changes itself, so that a late request cannot bring back older ones.
    pub(super) async fn spare_again(&self, holder: TransactionId) -> u64 {
        let (kept, mut count) = (self.0.kept_listings.lock().clone(), 0);
        for listing in kept.iter().filter(|it| it.holders.contains(&holder)) {
            let mut spared = listing.spared.lock().await;
            let mut others = spared.clone();
            let Some(shown) = others.remove(&holder) else { continue };
            let Some(changes) = self.changes_of(holder).await else { break };
            if changes != shown {
                if !listing.holds_with(&changes, &others).await {
                    break;
                }
                spared.insert(holder, changes);
                count += 1;
            }
        }
        count
    }
}
