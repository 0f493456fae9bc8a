//! One transaction's state on its gateway. Each part is in the file that keeps its invariants.

use std::time::Duration;

use understudy_council::Client;
use understudy_host::Bug;
use understudy_placement::TransactionId;

use super::backdating::Backdating;
use super::definitions::Definitions;
use super::listings::Listings;
use super::locking::Locks;
use super::participants::Participants;
use super::provisional::Provisional;
use super::reading::Reads;
use super::receipts::Receipts;
use super::searches::Searches;
use super::snapshot::Snapshot;
use super::sources::Sources;
use super::writing::{Findings, Writes};
use super::{Catalog, Coordinator};
use crate::Result;
use crate::protocol::LockOrder;

/// One transaction, rolled back if dropped. Any of its futures may be dropped half way; after that,
/// or after an error, roll back: wholly, or to a savepoint.
pub struct Transaction {
    pub(super) coordinator: Coordinator,
    /// Given when it first locks or writes, and taken by whatever ends it.
    pub(super) id: Option<TransactionId>,
    pub(super) start_order: LockOrder,
    pub(super) session: Option<i32>,

    pub(super) snapshot: Snapshot,
    pub(super) provisional: Option<Provisional>,
    /// What it read without a lock.
    pub(super) reads: Reads,
    pub(super) sources: Sources,
    pub(super) locks: Locks,
    pub(super) writes: Writes,
    pub(super) findings: Findings,
    pub(super) participants: Participants,
    pub(super) receipts: Receipts,
    pub(super) catalog: Catalog,
    pub(super) definitions: Definitions,
    pub(super) listings: Listings,
    /// `None` once it has made one that cannot be run again.
    pub(super) searches: Option<Searches>,
    pub(super) backdating: Backdating,
    /// It has asked the council for a timestamp at which to validate its reads.
    pub(super) has_early_stamp: bool,
}

impl Transaction {
    pub(super) fn new(coordinator: Coordinator) -> Transaction {
        Transaction {
            locks: Locks::new(coordinator.council().map().version),
            coordinator,
            id: None,
            start_order: LockOrder::default(),
            session: None,
            snapshot: Snapshot::default(),
            provisional: None,
            reads: Reads::default(),
            sources: Sources::default(),
            writes: Writes::default(),
            findings: Findings::default(),
            participants: Participants::default(),
            receipts: Receipts::default(),
            catalog: Catalog::default(),
            definitions: Definitions::default(),
            listings: Listings::default(),
            searches: Some(Searches::default()),
            backdating: Backdating::default(),
            has_early_stamp: false,
        }
    }

    /// Starts a statement, or a further step of one that must see the steps before. Call it before
    /// anything else. Only the first call costs a round trip.
    pub async fn next_statement(&mut self) -> Result<()> {
        self.has_opaque_listing();
        if !self.snapshot.is_taken() {
            self.start_at(self.coordinator.moment().await?)?;
        }
        self.close_grants();
        self.confirm_bulk_inserts().await?;
        if self.participants.has_unrecorded_batches {
            Box::pin(self.record_writes()).await?;
        }
        // Buffered rows have the columns that their table had when they were written.
        if self.definitions.are_fresh || self.writes.buffer.is_full() {
            self.flush().await?;
            self.definitions.are_fresh = false;
        }
        // A statement that follows `LOCK TABLE` is best planned under the catalog that it will run
        // in.
        if self.snapshot.is_behind && self.reads.is_empty() {
            Box::pin(self.refresh_snapshot()).await?;
        }
        self.writes.begin_statement();
        Ok(())
    }

    /// Limits each later wait for another transaction. The limit is noticed within a tenth of a
    /// second.
    pub fn set_lock_timeout(&mut self, timeout: Option<Duration>) {
        self.locks.timeout = timeout;
    }

    /// `None` until the transaction first locks or writes.
    pub fn id(&self) -> Option<TransactionId> {
        self.id
    }

    /// The catalog at the snapshot, with this transaction's changes. Reads of it are validated too.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub(super) fn council(&self) -> &Client {
        self.coordinator.council()
    }

    pub(super) fn planted(&self, bug: Bug) -> bool {
        self.coordinator.host().planted(bug)
    }

    pub(super) fn ensure_id(&mut self) -> TransactionId {
        *self.id.get_or_insert_with(|| {
            self.start_order = self.coordinator.next_lock_order();
            self.coordinator.registry().enter(self.start_order, self.session)
        })
    }
}
