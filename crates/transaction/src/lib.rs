//! Serializable distributed transactions, by two-phase commit over MVCC snapshots and locks.
//!
//! A [`Coordinator`] on each gateway runs [`Transaction`]s. A [`Participant`] on each worker serves
//! their requests from its slices. The replicated state of a slice is its rows, a lock table and a
//! transaction table. The council issues timestamps and records each commit decision.
//!
//! Reads use multi-version concurrency control (MVCC): they see a snapshot and take no locks. A
//! transaction that also writes has those reads checked by optimistic validation. Writes use strict
//! two-phase locking.
//!
//! The serial order is the order of commit timestamps. Three invariants keep it so:
//!
//! 1. A transaction gets its timestamp only after its writes are prepared on every current copy.
//!    The council lists it from then until every slice has logged its outcome, and a read carries
//!    that list. A reader may therefore skip every uncommitted row whose writer is not listed.
//! 2. What a transaction read is unchanged at that timestamp. Either it held a lock, which it
//!    proves that it still has when it prepares, or it validated the read against the undo journal.
//! 3. The outcome is decided in one place, the council, and the first decision stands. Anybody may
//!    propose an abort there, so nothing waits for ever on a gateway.
//!
//! A backdated commit is the exception to the first. Its timestamp is its snapshot, and it goes
//! ahead only if no later reader has looked at its tables yet. No invariant depends on a clock.
//!
//! Each protocol is explained at the top of one file:
//!
//! - two-phase commit, in `coordinator/commit.rs`;
//! - settlement, its second phase, in `coordinator/settling.rs`;
//! - optimistic validation, in `coordinator/reading.rs`;
//! - moving a snapshot, in `coordinator/snapshot.rs`;
//! - two-phase locking, in `coordinator/locking.rs`;
//! - inserts and additions in one visit, in `coordinator/writing/operations.rs`;
//! - several statements in one call, in `coordinator/writing/together.rs`;
//! - starting a write before its snapshot has come, in `coordinator/provisional.rs`;
//! - deadlock detection, in `coordinator/deadlock.rs`;
//! - backdating, in `coordinator/backdating.rs`;
//! - reads that are not validated, in `coordinator/sources.rs`;
//! - the resolution of orphans, in `participant/orphans.rs`.
//!
//! `docs/design/transactions.md` gives an overview.

#![warn(missing_docs)]

mod bulk;
mod coordinator;
mod error;
pub mod fuzzing;
mod participant;
mod protocol;
mod router;
mod sizes;

pub use bulk::{BulkGrant, BulkWriter, MAX_LISTED_VALUES};
pub use coordinator::{
    Audience, BegunSearch, Catalog, Coordinator, Joining, Listing, LockPolicy, OpenTransaction,
    PreparedTransaction, ReadPoint, ReadsFor, Savepoint, Search, StatementHistory, Together,
    Transaction,
};
pub use error::{Result, TransactionError};
pub use participant::{Budgets, Entry, Participant, SliceState, UndoUsage};
pub use protocol::{LockMode, ReadView};
pub use understudy_council::{CatalogEntry, CatalogVersion, CouncilError, Outcomes};
pub use understudy_storage::{AddedColumn, Applied, BulkAction, Operation, Operations, TableSize};

/// How many times a statement is retried after a serialization failure, such as one that follows a
/// wait for `ALTER TABLE` or `TRUNCATE`.
pub const MAX_RESTARTS: usize = 3;
