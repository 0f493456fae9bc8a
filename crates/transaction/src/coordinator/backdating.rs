//! Backdating: committing at the snapshot, so that reading a table never has to delay its writers.
//!
//! A transaction that fills one table from another, which keeps changing, can never validate its
//! reads at a later timestamp. It could lock its source, but only a user who may write a table is
//! allowed to delay its writers. Instead the transaction is *backdated*: it takes its place in the
//! serial order at its snapshot, and its rows get that timestamp. This is the write rule of
//! timestamp ordering, applied to whole tables. The tables and catalog entries that it writes are
//! its *targets*. One that only creates objects is treated in the same way, whoever runs it.
//!
//! - Every transaction declares to its gateway what it is about to read, and at what snapshot.
//! - A transaction that may be backdated reserves its targets at the council. From then on a reader
//!   of a target revokes the reservation before it reads. The council sees writers anyway. A
//!   query of the catalog does so only if the changes would alter its answer: see `listings`.
//! - If the transaction has read nothing yet, it moves its snapshot past the reservation. Otherwise
//!   it asks the gateways whether anybody has read the targets since its snapshot.
//! - The council commits it only if the reservation still stands.
//!
//! The invariants are these:
//!
//! 1. Nobody who is ordered later has read or written a target without seeing the changes. A later
//!    reader who arrives after the commit finds the new rows, and the new catalog entries.
//! 2. A backdated transaction has read nothing newer than its snapshot, and did not take that
//!    snapshot from another transaction's commit.
//!
//! No worker holds any of this, so it does not matter which copy or cache served a read. Reads are
//! not tracked by row, so a read of any row of a target prevents the backdating.
//!
//! Inserts are the exception. One learns only whether its keys are taken, and the slices keep two
//! from taking the same key. So a transaction that only inserts into a table can be backdated past
//! others that do the same.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use understudy_council::{CouncilError, Hearsay, Resource};
use understudy_host::codec::{decode, encode};
use understudy_host::{Bug, NetworkError, Service, probe};
use understudy_placement::{GatewayId, Incarnation, Timestamp, TransactionId};
use understudy_rows::TableId;

use super::catalog::{Extent, resources_of};
use super::{Catalog, Coordinator, Transaction};
use crate::protocol::GatewayRequest;
use crate::{Result, TransactionError};

/// A gateway that neither answers nor takes a timestamp for this long is taken to have served a
/// read of the targets.
const GATEWAY_SILENCE: Duration = Duration::from_secs(10);
/// So is one that never answers, although it goes on serving its clients.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(60);
/// An answer that takes this long is late, and the fault may be in the link.
const LATE_ANSWER: Duration = Duration::from_secs(1);
const INQUIRY_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Every gateway is sent each reservation, so a transaction with more targets is not backdated.
const MAX_TARGETS: usize = 1_024;

/// Says whether a transaction's user may delay the writers of a table, given the table's catalog
/// key.
pub type LockPolicy = Arc<dyn Fn(&Catalog, &str) -> bool + Send + Sync>;

/// What a transaction has used, which others need to know if they are backdated, and the state of
/// its own backdating.
#[derive(Default)]
pub(super) struct Backdating {
    /// Without a policy the transaction may lock anything.
    policy: Option<LockPolicy>,
    may_lock: BTreeMap<TableId, bool>,

    /// The shared tables and the catalog entries that it has read.
    used: BTreeSet<Resource>,
    /// Those of `used` that the gateway has not been told of.
    undeclared: Vec<Resource>,
    catalog_was_refreshed: bool,

    pub reserved: BTreeSet<Resource>,
    /// It has too many targets, or its reservation does not protect what it has changed.
    pub is_ruled_out: bool,
    /// Each succeeds if nobody read its targets between the snapshot and their reservation.
    inquiries: Vec<oneshot::Receiver<()>>,
}

impl Transaction {
    /// Keeps the transaction from locking, merely to read them, the tables that `policy` refuses.
    /// It takes the place of any earlier policy.
    pub fn restrict_locks(&mut self, policy: &LockPolicy) {
        if self.backdating.policy.as_ref().is_none_or(|earlier| !Arc::ptr_eq(earlier, policy)) {
            self.backdating.policy = Some(policy.clone());
            self.backdating.may_lock.clear();
        }
    }

    /// Declares the catalog entries that have been looked up since the last read of rows. Call it
    /// before showing the client anything that depends on them, even an error, or that it has a
    /// lock.
    pub async fn declare_catalog_reads(&mut self) -> Result<()> {
        if !self.locks.unchecked.is_empty() {
            let now = Box::pin(self.coordinator.timestamp()).await?;
            self.check_locked_tables(now)?;
        }
        self.declare_reads(&[]).await
    }

    /// Whether a statement has just failed only because its catalog lacked a backdated commit. The
    /// catalog has it now, so a statement that wrote nothing can be run again.
    pub fn take_catalog_refresh(&mut self) -> bool {
        std::mem::take(&mut self.backdating.catalog_was_refreshed)
    }

    /// Whether it only creates objects, and fills them from sources that it has not locked.
    pub fn is_unlocked_creation(&self) -> bool {
        self.only_creates() && !self.backdating.reserved.is_empty() && !self.reads.is_empty()
    }

    /// Fails if the transaction only creates objects and can no longer commit, because its source
    /// has changed and somebody has looked for them. Until its client has been answered, it can
    /// still be run again with [`lock_sources`](Self::lock_sources).
    pub async fn check_creation(&mut self) -> Result<()> {
        let Some(id) = self.id.filter(|_| self.is_unlocked_creation()) else { return Ok(()) };
        Box::pin(self.publish_changes()).await;
        if !self.backdating.is_ruled_out && self.council().can_backdate(id, self.snapshot()).await?
        {
            return Ok(());
        }
        self.check_reads(self.coordinator.timestamp().await?).await.map_err(as_target_used)
    }

    /// Makes the transaction lock what it reads from now on, wherever its user may.
    pub fn lock_sources(&mut self) {
        self.locks.cover_reads = true;
    }

    pub(super) fn may_lock(&mut self, table: TableId) -> bool {
        let Backdating { policy: Some(policy), may_lock, .. } = &mut self.backdating else {
            return true;
        };
        let decide =
            || self.catalog.key_of_table(table).is_some_and(|key| policy(&self.catalog, &key));
        self.definitions.is_private(table)
            || self.writes.touch(table)
            || *may_lock.entry(table).or_insert_with(decide)
    }

    /// Whether to try backdating if its reads have been overwritten. A small transaction that could
    /// have locked what it read simply fails then, since a retry costs it less.
    pub(super) fn may_backdate(&mut self) -> bool {
        let tables = Vec::from_iter(self.reads.tables());
        let is_worthwhile = self.has_written_in_bulk() || self.only_creates();
        self.snapshot.is_own()
            && tables.into_iter().any(|table| is_worthwhile || !self.may_lock(table))
    }

    /// Must be called before the transaction reads these tables, with or without a lock.
    pub(super) async fn declare_reads(&mut self, tables: &[TableId]) -> Result<()> {
        self.note_use(tables);
        if !self.backdating.undeclared.is_empty() {
            self.declare_at(&self.backdating.undeclared, self.snapshot()).await?;
            self.backdating.undeclared.clear();
            let missed = self.catalog.check_backdated(self.council(), self.snapshot(), false);
            missed.or_else(|outdated| self.take_backdated(outdated))?;
        }
        self.declare_new_listings().await
    }

    /// The same before it inserts, if it will either fill each key that it finds vacant or fail.
    pub(super) async fn declare_inserts(&mut self, table: TableId) -> Result<()> {
        // A key that is given back to a savepoint has merely been read, and whoever overwrites rows
        // in bulk has locked their range.
        if self.writes.has_savepoint() || self.locks.cover(table) {
            return self.declare_reads(&[table]).await;
        }
        let inserts = Resource::inserts(table);
        if !self.definitions.is_private(table) && self.backdating.used.insert(inserts) {
            self.backdating.undeclared.push(inserts);
        }
        self.declare_reads(&[]).await
    }

    /// For a transaction that is rolled back. The keys that it has inserted have then merely been
    /// read. Gives the reservations to revoke before anybody else can have those keys.
    pub(super) fn declare_vacated_keys(&self, id: TransactionId) -> BTreeSet<TransactionId> {
        let inserted = self.writes.tables().into_iter().filter(|&it| self.only_inserts_into(it));
        let inserted = Vec::from_iter(inserted.map(Resource::table));
        match inserted.is_empty() || self.planted(Bug::HideVacatedKeys) {
            true => BTreeSet::new(),
            false => self.council().note_reads(Some(id), &inserted, self.snapshot()),
        }
    }

    fn only_inserts_into(&self, table: TableId) -> bool {
        let has_used = |resource| self.backdating.used.contains(&resource);
        has_used(Resource::inserts(table))
            && !has_used(Resource::table(table))
            && !self.locks.cover(table)
    }

    /// Fails the running statement, and brings in the backdated commit that its catalog lacked.
    pub(super) fn take_backdated(&mut self, outdated: CouncilError) -> Result<()> {
        probe!("transaction: a reader takes a backdated catalog entry");
        self.catalog.refresh(self.coordinator.council())?;
        self.backdating.catalog_was_refreshed = true;
        Err(outdated.into())
    }

    /// Moving the snapshot is like reading everything again at `to`, so this must come first.
    pub(super) async fn declare_move(&mut self, to: Timestamp) -> Result<()> {
        if self.coordinator.newest_timestamp() < to {
            self.coordinator.timestamp().await?;
        }
        self.note_use(&[]);
        self.declare_at(&Vec::from_iter(self.backdating.used.iter().copied()), to).await?;
        if self.catalog.was_listed() {
            Box::pin(self.declare_listings(to)).await?;
        }
        Ok(self.catalog.check_backdated(self.council(), to, false)?)
    }

    pub(super) async fn declare_at(
        &self,
        resources: &[Resource],
        at: Timestamp,
    ) -> Result<(), CouncilError> {
        if self.planted(Bug::HideReads) {
            return Ok(());
        }
        self.council().declare_reads(self.id, resources, at).await
    }

    fn note_use(&mut self, tables: &[TableId]) {
        let tables = tables.iter().filter(|&&table| !self.definitions.is_private(table));
        let Backdating { used, undeclared, .. } = &mut self.backdating;
        let resources = tables.copied().map(Resource::table).chain(self.catalog.take_newly_used());
        undeclared.extend(resources.filter(|&resource| used.insert(resource)));
    }

    /// Everything shared that it has read or written, if its commit gives it a new place in the
    /// order.
    pub(super) fn resources_used(&mut self) -> Vec<Resource> {
        if !self.is_noticeable() {
            return Vec::new();
        }
        let mut changed = self.writes.tables();
        changed.retain(|&table| !self.only_inserts_into(table));
        changed.extend(self.decisive_sources());
        self.note_use(&changed);
        let listing = self.catalog.was_listed().then_some(Resource::LISTING);
        let spared = self.listings.spared.iter().copied().map(Resource::sparing);
        self.backdating.used.iter().copied().chain(listing).chain(spared).collect()
    }

    /// Readies the snapshot for a read of these tables that no lock may cover.
    pub(super) async fn prepare_snapshot_for(&mut self, tables: &[TableId]) -> Result<()> {
        let is_fill = if self.locks.cover_reads {
            tables.iter().any(|&table| !self.may_lock(table))
                || !self.backdating.reserved.is_empty()
        } else {
            self.has_written_in_bulk()
                && tables.iter().any(|&table| !self.definitions.is_private(table))
                && self.only_creates()
        };
        if is_fill {
            Box::pin(self.reserve_targets()).await?;
        }
        // This is the last moment at which it can surely get a timestamp of its own.
        self.snapshot.is_behind |=
            self.snapshot.is_shared() && self.reads.is_empty() && !tables.is_empty();
        Ok(())
    }

    async fn reserve_targets(&mut self) -> Result<()> {
        let shared =
            self.writes.tables().into_iter().filter(|&it| !self.definitions.is_private(it));
        let uses = |table| {
            let inserts = (!self.only_inserts_into(table)).then(|| Resource::inserts(table));
            [Some(Resource::table(table)), inserts]
        };
        let entries = self.catalog.changed_keys().flat_map(resources_of);
        let listing = self.changes_listings().then_some(Resource::LISTING);
        let targets = shared.flat_map(uses).flatten().chain(entries).chain(listing).collect();
        Box::pin(self.publish_changes()).await;
        self.reserve(targets).await
    }

    async fn reserve(&mut self, mut targets: BTreeSet<Resource>) -> Result<()> {
        targets.retain(|target| !self.backdating.reserved.contains(target));
        self.backdating.is_ruled_out |=
            self.backdating.reserved.len() + targets.len() > MAX_TARGETS;
        if targets.is_empty() || self.backdating.is_ruled_out {
            return Ok(());
        }
        let (id, coordinator) = (self.ensure_id(), self.coordinator.clone());
        // Those who have listed before the reservation do not matter if the snapshot moves past it.
        let is_sparable = targets.contains(&Resource::LISTING)
            && self.can_move_freely(coordinator.newest_timestamp()).await;
        targets.extend(is_sparable.then_some(Resource::SPARABLE));
        // That relies on the move, which may yet fail or be cut short.
        self.backdating.is_ruled_out = is_sparable;
        coordinator.council().reserve(id, self.first_snapshot(), targets.clone()).await?;
        let now = coordinator.moment().await?;
        if self.can_move_freely(now.at).await {
            self.move_snapshot(now).await?;
            self.backdating.is_ruled_out = false;
        } else {
            probe!("transaction: gateways are asked who has read a target");
            let ((sender, receiver), snapshot, targets) =
                (oneshot::channel(), self.snapshot(), targets.clone());
            self.coordinator.host().spawn(async move {
                let inquiry = coordinator.are_unread(id, snapshot, targets);
                if timeout(INQUIRY_TIMEOUT, inquiry).await == Ok(true) {
                    _ = sender.send(());
                }
            });
            self.backdating.inquiries.push(receiver);
        }
        self.backdating.reserved.extend(targets);
        Ok(())
    }

    async fn can_move_freely(&mut self, to: Timestamp) -> bool {
        self.reads.is_empty()
            && !self.sources.hold_snapshot()
            && self.check_listings(Extent::Entries, to).await.is_ok()
    }

    /// Reserves the rest of its targets, and says whether only the council's decision is still
    /// needed.
    pub(super) async fn ready_to_backdate(&mut self) -> Result<bool> {
        assert!(
            !self.reads.is_empty() || self.catalog.was_listed(),
            "without reads its snapshot could move during the commit"
        );
        self.reserve_targets().await?;
        if self.backdating.is_ruled_out {
            return Ok(false);
        }
        let id = self.ensure_id();
        if !self.backdating.inquiries.is_empty() {
            let mut answers = try_join_all(std::mem::take(&mut self.backdating.inquiries));
            loop {
                // A reader that has revoked the reservation may be waiting for this transaction to
                // end, and must not wait for a slow gateway's answer too.
                if !self.council().can_backdate(id, self.snapshot()).await? {
                    return Ok(false);
                }
                match timeout(LATE_ANSWER, &mut answers).await {
                    Ok(Ok(_)) => break,
                    Ok(Err(_)) => {
                        // A second call would find no inquiry left to fail.
                        self.backdating.is_ruled_out = true;
                        return Ok(false);
                    }
                    Err(_) => {}
                }
            }
        }
        Box::pin(self.end_trials()).await;
        Ok(!self.backdating.is_ruled_out
            && self.council().can_backdate(id, self.snapshot()).await?)
    }
}

/// The error to give for a conflict of a transaction that could otherwise have been backdated.
pub(super) fn as_target_used(error: TransactionError) -> TransactionError {
    if let TransactionError::Conflict { .. } = error {
        CouncilError::TargetUsed.into()
    } else {
        error
    }
}

impl Coordinator {
    /// Whether no other transaction has read the resources at a snapshot after `since`, through any
    /// gateway. False if a gateway that may have served such a read has died.
    async fn are_unread(
        &self,
        except: TransactionId,
        since: Timestamp,
        resources: BTreeSet<Resource>,
    ) -> bool {
        let unread = |last: Option<Timestamp>| last.filter(|&last| last <= since).ok_or(());
        let ask = async |(gateway, incarnation): (GatewayId, Incarnation)| {
            let question =
                GatewayRequest::LastRead { incarnation, resources: resources.clone(), except };
            if self.host().node == gateway.into() {
                return unread(self.last_read_here(incarnation, &resources, except).await);
            }
            tokio::select! {
                biased;
                answer = self.inquire(gateway, &question) => unread(answer),
                () = self.until_silent(gateway, incarnation) => Err(()),
            }
        };
        let Ok(gateways) = self.council().gateways_active_since(since).await else { return false };
        try_join_all(gateways.into_iter().map(ask)).await.is_ok()
    }

    /// The gateway's answer, by whichever way it comes first. `None` if the gateway is dead.
    async fn inquire(&self, gateway: GatewayId, question: &GatewayRequest) -> Option<Timestamp> {
        let directly = async {
            loop {
                match self.host().call(gateway.into(), Service::Coordinator, question).await {
                    Ok(answer) => return answer,
                    Err(NetworkError::Refused(_)) => {
                        match self.council().ask_after_refusal(gateway, encode(question)).await {
                            Hearsay::Answer(answer) => return decode(&answer).ok()?,
                            Hearsay::Refused => return None,
                            Hearsay::Nothing => {}
                        }
                    }
                    Err(_) => {}
                }
                sleep(INQUIRY_RETRY_INTERVAL).await;
            }
        };
        let through_others = async {
            loop {
                sleep(LATE_ANSWER).await;
                let asking =
                    self.council().ask_through_others(gateway, encode(question), LATE_ANSWER);
                if let Some(answer) = asking.await {
                    return decode(&answer).ok()?;
                }
            }
        };
        tokio::select! {
            biased;
            answer = directly => answer,
            answer = through_others => answer,
        }
    }

    /// A gateway that still takes timestamps is alive, however few of its answers get through.
    async fn until_silent(&self, gateway: GatewayId, incarnation: Incarnation) {
        loop {
            sleep(LATE_ANSWER).await;
            let Ok(since) = self.timestamp().await else { return };
            sleep(GATEWAY_SILENCE - LATE_ANSWER).await;
            let active = self.council().gateways_active_since(since).await;
            if !active.is_ok_and(|active| active.contains(&(gateway, incarnation))) {
                return;
            }
        }
    }

    /// `None` if the question is for another incarnation of this gateway, or the council is down.
    pub(super) async fn last_read_here(
        &self,
        incarnation: Incarnation,
        resources: &BTreeSet<Resource>,
        except: TransactionId,
    ) -> Option<Timestamp> {
        let is_this_incarnation = incarnation == self.registry().process().1;
        self.council().last_read(resources, except).await.ok().filter(|_| is_this_incarnation)
    }
}
