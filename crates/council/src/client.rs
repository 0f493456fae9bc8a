//! The client.
#![allow(unused_variables, clippy::todo)]

use std::ops::Range;
use std::sync::Arc;

use tokio::sync::watch;
use understudy_host::Host;
use understudy_placement::*;
use understudy_rows::TableId;

use crate::*;

/// A node's line to the council. Clones share everything. Every call finds the leader and retries by
/// itself, and gives [`CouncilError::Unavailable`] after 8 seconds without one.
#[derive(Clone)]
pub struct Client {}

/// Keeps the horizon at or below a snapshot until it is dropped.
pub struct Hold {}

impl Client {
    /// Sends nothing yet. The map is the initial one until the first call that brings news.
    pub fn new(host: &Host, config: Config) -> Client {
        todo!()
    }

    /// Numbers this run of `host.node`, once at each start, and from then on follows the council's news: a
    /// gateway all of it, a worker that of the slices which it holds or witnesses. On return those are fresh.
    pub async fn register(&self) -> Result<Incarnation, CouncilError> {
        todo!()
    }

    /// A timestamp above every one issued before this call began. On return the map and the catalog are at
    /// least as new as the stamp says.
    pub async fn timestamp(&self) -> Result<Stamp, CouncilError> {
        todo!()
    }

    /// Call this as soon as [`Client::timestamp`] returns, or while holding an older snapshot.
    pub fn hold(&self, snapshot: Timestamp) -> Hold {
        todo!()
    }

    /// No live gateway reads below this.
    pub fn horizon(&self) -> Timestamp {
        todo!()
    }

    /// Numbers for tables and other objects, from 1 up, that are never handed out again.
    pub async fn allocate_ids(&self, count: u32) -> Result<Range<u64>, CouncilError> {
        todo!()
    }

    /// The newest roles heard of. Its `version` moves only when news of the whole map arrives.
    pub fn map(&self) -> Arc<Map> {
        todo!()
    }

    pub fn watch_map(&self) -> watch::Receiver<Arc<Map>> {
        todo!()
    }

    /// The whole map, with every change made before this call began.
    pub async fn refresh_map(&self) -> Result<Arc<Map>, CouncilError> {
        todo!()
    }

    /// Changes each slice's roles by compare-and-swap, and gives a verdict for each, which `map` also learns.
    /// Name the worker as `accused` when dropping a copy or a witness that has not agreed to it: the leader
    /// then makes sure for itself. After an error the changes may still be made, at any later time.
    pub async fn reconfigure(
        &self,
        from: Member,
        changes: Vec<Change>,
        accused: Option<WorkerId>,
    ) -> Result<Vec<Verdict>, CouncilError> {
        todo!()
    }

    /// Durably notes how far a slice's log has got. False if the slice has left `epoch`.
    pub async fn witness(
        &self,
        slice: SliceId,
        epoch: Epoch,
        position: Position,
    ) -> Result<bool, CouncilError> {
        todo!()
    }

    /// The highest of the slice's floor and the positions that the council has witnessed. `reconfigure`
    /// checks a restarted sender's floor against it again, so a witness that lands in between is not missed.
    pub async fn witnessed(&self, slice: SliceId) -> Result<Position, CouncilError> {
        todo!()
    }

    /// Whether the gateway process that began this transaction has died, been replaced, or been silent
    /// for 10 seconds. A reason to settle its transactions, and no proof that it will never speak again.
    pub fn is_orphan(&self, transaction: TransactionId) -> bool {
        todo!()
    }

    /// Whether no snapshot can reach this table's rows any more. Known to workers only.
    pub fn is_dropped(&self, table: TableId) -> bool {
        todo!()
    }

    /// Announces as dropped tables that no catalog entry owns, such as temporary ones.
    pub async fn discard_tables(&self, tables: Vec<TableId>) -> Result<(), CouncilError> {
        todo!()
    }

    /// The catalog as of a timestamp that this client obtained. Waits for the outcome of changes that were
    /// prepared before it, so the caller must have none prepared itself.
    pub async fn catalog_at(&self, snapshot: Timestamp) -> Result<CatalogView, CouncilError> {
        todo!()
    }

    /// The commit check: gives [`CouncilError::Conflict`] if another transaction changed one of these keys,
    /// present or absent, in `(snapshot, upto]`. This client must have obtained `upto`.
    pub async fn check_catalog(
        &self,
        transaction: TransactionId,
        keys: &[String],
        snapshot: Timestamp,
        upto: Timestamp,
    ) -> Result<(), CouncilError> {
        todo!()
    }

    /// Prepares all of a transaction's catalog changes; the first writer of a key wins. New snapshots wait
    /// from now until `decide`, so call this last, just before taking the commit timestamp.
    pub async fn prepare_catalog(
        &self,
        transaction: TransactionId,
        snapshot: Timestamp,
        changes: Vec<CatalogChange>,
    ) -> Result<(), CouncilError> {
        todo!()
    }

    /// Decides a transaction whose home is the council, unless it is decided already, and gives the
    /// outcome that stands. Nothing has to be begun first: an abort is remembered for good.
    pub async fn decide(
        &self,
        transaction: TransactionId,
        proposed: Outcome,
    ) -> Result<Outcome, CouncilError> {
        todo!()
    }

    pub async fn outcome(&self, transaction: TransactionId) -> Result<Decision, CouncilError> {
        todo!()
    }

    /// Lets a commit's record go, once every participant has logged it. Only its coordinator may call this.
    pub async fn forget(&self, transaction: TransactionId) -> Result<(), CouncilError> {
        todo!()
    }

    /// Each member's own account of itself, in order, or `None` if it gives none within a second.
    pub async fn status(&self) -> Vec<Option<MemberStatus>> {
        todo!()
    }

    /// The operator's word that the members now running, a bare majority, have current disks and may start
    /// without the rest. Gives the members that heard it.
    pub async fn start_with_fewer(&self) -> Vec<CouncilId> {
        todo!()
    }
}
