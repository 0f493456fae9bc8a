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
//!
//! Any of the spared holders may commit, so a query must hold for each combination of them. Where
//! those would be too many, a listing spares them only *on trial*. Such a holder must ask for a
//! place among the spared when it is about to commit. Few do so at once, and those that have ended
//! are known either to count or not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use understudy_council::{CatalogChange, CatalogView, CouncilError};
use understudy_host::{Service, probe};
use understudy_placement::{NodeId, Timestamp, TransactionId};

use super::catalog::Extent;
use super::listings::{Query, all_hold};
use super::registry::ActiveTransaction;
use super::{Coordinator, Transaction};
use crate::protocol::{GatewayRequest, ListingId};

/// Any of the spared transactions may commit, so a query is run for each combination of them.
const MAX_SPARED: usize = 4;
/// A listing waits no longer than this for another gateway's changes.
const MAX_WAIT_FOR_CHANGES: Duration = Duration::from_secs(1);
/// A holder waits no longer than this for listings to be run again.
const MAX_WAIT_FOR_LISTINGS: Duration = Duration::from_secs(10);
/// Nor longer than this for all its trials. The longer it waits, the more listings it meets.
const MAX_WAIT_FOR_TRIALS: Duration = Duration::from_secs(20);
/// Nor longer than this, if it can commit without being backdated. It does not do so at once, since
/// a write to its source at the last moment would then fail it.
const MAX_NEEDLESS_WAIT: Duration = Duration::from_millis(250);
/// A gateway keeps no more listings than this, and no more bytes of them.
const MAX_KEPT: usize = 256;
const MAX_KEPT_BYTES: usize = 16 << 20;
const RESERVATION_CHECK_GAP: Duration = Duration::from_secs(1);
/// After so many rounds of asking for places, a holder accepts no more trials.
const MAX_ROUNDS_OF_TRIALS: usize = 4;
/// Holders that hear of listings in different orders can wait for each other's places. So one that
/// has waited this long may take one of a few more.
const MAX_WAIT_FOR_PLACE: Duration = Duration::from_secs(1);
const EXTRA_PLACES: usize = 2;
const PLACE_CHECK_GAP: Duration = Duration::from_millis(10);

type Changes = Arc<[CatalogChange]>;

/// The holders that a listing has left their reservations.
#[derive(Clone, Default)]
struct Spared {
    /// The queries hold whichever of these commit.
    placed: BTreeMap<TransactionId, Changes>,
    /// What those that have given up their places have committed before the listing.
    backdated: Vec<CatalogChange>,
    on_trial: BTreeSet<TransactionId>,
}

/// Queries of the catalog that were declared together, while others held reservations.
pub(super) struct KeptListing {
    id: ListingId,
    queries: Vec<Query>,
    bytes: usize,
    at: Timestamp,
    committed: CatalogView,
    holders: BTreeSet<TransactionId>,
    /// It is locked from before the holders are asked.
    spared: tokio::sync::Mutex<Spared>,
}

impl KeptListing {
    /// Whether the queries hold if `changes` are committed, with any of those of `others`.
    async fn holds_with(&self, changes: &[CatalogChange], others: &Spared) -> bool {
        let mut combinations = vec![[changes, &others.backdated].concat()];
        for other in others.placed.values() {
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

    /// Asks for its place in each listing that has it on trial. Its changes must be final, and
    /// published. If that takes too long, it can no longer be backdated.
    pub(super) async fn end_trials(&mut self) {
        let (id, coordinator) = (self.ensure_id(), self.coordinator.clone());
        // It stays so if this is cut short.
        let was_ruled_out = std::mem::replace(&mut self.backdating.is_ruled_out, true);
        let is_needless = async {
            sleep(MAX_NEEDLESS_WAIT).await;
            let Ok(now) = coordinator.timestamp().await else { return false };
            self.check_listings(Extent::Definitions, now).await.is_ok()
                && self.could_validate_forward(now).await
        };
        let placing = timeout(MAX_WAIT_FOR_TRIALS, coordinator.take_places(id));
        let is_placed = tokio::select! {
            biased;
            placed = placing => placed == Ok(true),
            true = is_needless => false,
        };
        self.backdating.is_ruled_out = was_ruled_out || !is_placed;
    }
}

impl Coordinator {
    async fn take_places(&self, holder: TransactionId) -> bool {
        // Listings go on taking it on trial while it waits for its places.
        for rounds_left in (0..MAX_ROUNDS_OF_TRIALS).rev() {
            let take = |active: &mut ActiveTransaction| {
                let trials = active.trials.take().unwrap_or_default();
                active.trials = (rounds_left > 0 && !trials.is_empty()).then(BTreeSet::new);
                trials
            };
            let Some(trials) = self.registry().update(holder, take) else { return false };
            // All holders ask the oldest first, lest each wait for a place that another is keeping.
            for (listing, gateway) in trials {
                if !self.ask_for_place(gateway, listing, holder).await {
                    return false;
                }
            }
        }
        true
    }

    /// Those of `holders` that cannot be backdated so as to alter a query's answer. The queries
    /// take at most `bytes`, and `committed` is the catalog at `at`.
    pub(super) async fn unnoticed(
        &self,
        holders: &BTreeSet<TransactionId>,
        (queries, bytes): (&[Query], usize),
        (committed, at): (&CatalogView, Timestamp),
    ) -> BTreeSet<TransactionId> {
        if holders.is_empty() {
            return BTreeSet::new();
        }
        let number = self.0.next_listing.fetch_add(1, Ordering::Relaxed);
        let (_, incarnation) = self.registry().process();
        let id = ListingId(self.newest_timestamp(), incarnation, number);
        let listing = Arc::new(KeptListing {
            id,
            queries: queries.to_vec(),
            bytes,
            at,
            committed: committed.clone(),
            holders: holders.clone(),
            spared: Default::default(),
        });
        let mut spared = listing.spared.lock().await;
        let trial = (self.keep(listing.clone()) && holders.len() > MAX_SPARED).then_some(id);
        let shown = join_all(holders.iter().map(|&holder| self.changes_of(holder, trial))).await;
        let mut without_trial = Vec::new();
        for (&holder, shown) in holders.iter().zip(shown) {
            let Some((changes, is_on_trial)) = shown else { continue };
            if is_on_trial {
                // One that is noticed even by itself had better learn of that before its commit.
                if listing.holds_with(&changes, &Spared::default()).await {
                    spared.on_trial.insert(holder);
                }
            } else {
                without_trial.push((holder, changes));
            }
        }
        let began = Instant::now();
        for (holder, changes) in without_trial {
            // One that has declined a trial is about to end, as are those who have the places.
            while trial.is_some()
                && !self.has_place(&mut spared, at, began).await
                && began.elapsed() < MAX_WAIT_FOR_PLACE
            {
                sleep(PLACE_CHECK_GAP).await;
            }
            let places = MAX_SPARED + trial.map_or(0, |_| EXTRA_PLACES);
            if spared.placed.len() < places && listing.holds_with(&changes, &spared).await {
                probe!("transaction: a listing spares a reservation");
                spared.placed.insert(holder, changes);
            }
        }
        spared.placed.keys().chain(&spared.on_trial).copied().collect()
    }

    /// Keeps a listing until its holders' reservations have ended. False if there is no room.
    fn keep(&self, listing: Arc<KeptListing>) -> bool {
        let mut kept = self.0.kept_listings.lock();
        let bytes: usize = kept.iter().chain([&listing]).map(|it| it.bytes).sum();
        if kept.len() == MAX_KEPT || bytes > MAX_KEPT_BYTES {
            return false;
        }
        kept.push(listing.clone());
        let coordinator = self.clone();
        self.host().spawn(async move {
            while listing.holders.iter().any(|&it| coordinator.council().has_reservation(it)) {
                sleep(RESERVATION_CHECK_GAP).await;
            }
            coordinator.0.kept_listings.lock().retain(|it| !Arc::ptr_eq(it, &listing));
        });
        true
    }

    async fn changes_of(
        &self,
        holder: TransactionId,
        trial: Option<ListingId>,
    ) -> Option<(Changes, bool)> {
        let gateway = holder.gateway.into();
        if self.host().node == gateway {
            return self.show_changes(holder, gateway, trial);
        }
        let question = GatewayRequest::ListedChanges(holder, trial);
        let asking = self.host().call(gateway, Service::Coordinator, &question);
        timeout(MAX_WAIT_FOR_CHANGES, asking).await.ok()?.ok()?
    }

    /// The changes, and whether the trial is accepted. `None` if the transaction is over.
    pub(super) fn show_changes(
        &self,
        holder: TransactionId,
        to: NodeId,
        trial: Option<ListingId>,
    ) -> Option<(Changes, bool)> {
        self.registry().update(holder, |active| {
            let accepted = active.trials.as_mut().zip(trial).map(|(all, it)| all.insert((it, to)));
            if accepted.is_none() {
                *active.showings.entry(to).or_default() += 1;
            }
            (active.listed_changes.clone(), accepted.is_some())
        })
    }

    async fn ask_for_place(&self, gateway: NodeId, id: ListingId, holder: TransactionId) -> bool {
        let asking = async {
            if self.host().node == gateway {
                return self.give_place(id, holder).await;
            }
            let question = GatewayRequest::EndTrial(id, holder);
            self.host().call(gateway, Service::Coordinator, &question).await.unwrap_or(false)
        };
        timeout(MAX_WAIT_FOR_LISTINGS, asking).await.unwrap_or(false)
    }

    /// Ends a holder's trial, and says whether the listing now spares it.
    pub(super) async fn give_place(&self, id: ListingId, holder: TransactionId) -> bool {
        let listing = self.0.kept_listings.lock().iter().find(|it| it.id == id).cloned();
        let Some(listing) = listing else { return false };
        let began = Instant::now();
        let placing = async {
            let mut spared = loop {
                let mut spared = listing.spared.lock().await;
                if self.has_place(&mut spared, listing.at, began).await {
                    break spared;
                }
                drop(spared);
                sleep(PLACE_CHECK_GAP).await;
            };
            let (changes, _) = self.changes_of(holder, None).await?;
            (spared.on_trial.remove(&holder) && listing.holds_with(&changes, &spared).await)
                .then(|| spared.placed.insert(holder, changes))
        };
        matches!(timeout(MAX_WAIT_FOR_LISTINGS, placing).await, Ok(Some(_)))
    }

    /// Whether there is room for one more, who has been waiting since `began`.
    async fn has_place(&self, spared: &mut Spared, at: Timestamp, began: Instant) -> bool {
        let extra = if began.elapsed() < MAX_WAIT_FOR_PLACE { 0 } else { EXTRA_PLACES };
        self.free_places(spared, at).await.is_ok() && spared.placed.len() < MAX_SPARED + extra
    }

    /// Takes out those whose reservations have ended, and keeps what they committed before `at`.
    async fn free_places(&self, spared: &mut Spared, at: Timestamp) -> Result<(), CouncilError> {
        let council = self.council();
        let ended = spared.placed.keys().copied().filter(|&it| !council.has_reservation(it));
        let ended = Vec::from_iter(ended);
        if !ended.is_empty() {
            council.timestamp().await?;
            let catalog = council.catalog_at(at)?;
            for changes in ended.iter().filter_map(|holder| spared.placed.remove(holder)) {
                let made = changes.iter().filter(|it| catalog.get(&it.key) == it.entry.as_ref());
                spared.backdated.extend(made.cloned());
            }
        }
        Ok(())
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
            let Some(shown) = others.placed.remove(&holder) else { continue };
            let Some((changes, _)) = self.changes_of(holder, None).await else { break };
            if changes != shown {
                if !listing.holds_with(&changes, &others).await {
                    break;
                }
                spared.placed.insert(holder, changes);
                count += 1;
            }
        }
        count
    }
}
