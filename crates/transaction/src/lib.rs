//! Serializable transactions over any number of slices.
//!
//! A [`Coordinator`] on each gateway runs [`Transaction`]s. A [`Participant`] on each worker serves their
//! requests from its slices, whose replicated state is the rows, a lock table, and a ledger of transactions.
//!
//! The serial order is the order of commit timestamps, and three rules keep it so:
//!
//! 1. A transaction asks for its timestamp only after its writes are prepared on every current copy. So a
//!    reader may skip whatever is not prepared, and need only learn the outcome of what is.
//! 2. What a transaction read is unchanged at that timestamp, either because it held a lock that it proves
//!    it still has when it prepares, or because it checks the undo journal afterwards.
//! 3. The outcome is decided in one place, the council, by compare-and-swap. Anyone may propose an
//!    abort there, so nothing waits for ever on a gateway.
//!
//! A backdated commit bends the first rule: its timestamp is its snapshot, and it goes ahead only if
//! no later reader has looked at its tables yet. See `coordinator/backdating.rs`.
//!
//! No clock is needed for any of them. `docs/design/transactions.md` has the whole story.

mod bulk;
mod coordinator;
mod error;
pub mod fuzzing;
mod outcomes;
mod participant;
mod protocol;
mod router;

pub use bulk::{BulkGrant, BulkWriter};
pub use coordinator::{
    Audience, Catalog, Coordinator, LockPolicy, OpenTransaction, Savepoint, Transaction, VersionTest,
};
pub use error::{Result, TransactionError};
pub use outcomes::Outcomes;
pub use participant::{Budgets, Entry, Participant, SliceState, UndoUsage};
pub use protocol::{LockMode, ReadView};
pub use understudy_council::{CatalogEntry, CatalogVersion, CouncilError};
pub use understudy_storage::{BulkAction, TableSize};
