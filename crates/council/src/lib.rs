//! The council: the few processes that agree on the map, the catalog and which copies are current, and
//! that issue timestamps and decide commits.
//!
//! A council process calls [`serve`]. Everybody else holds a [`Client`].
//!
//! - `state` is what the members agree on: a plain state machine, changed only by commands in the Raft log.
//! - `member` runs Raft on a host. It recovers before it votes, and while it leads it answers questions.
//! - `client` finds the leader, batches timestamps, and keeps a copy of the state fresh from its `update`.

mod batcher;
mod catalog;
mod client;
mod error;
mod indirect;
mod limits;
mod member;
mod protocol;
mod quarantine;
mod raft;
mod state;

pub use catalog::{Author, CatalogChange, CatalogEntry, CatalogVersion, CatalogView, check_catalog_changes};
pub use client::{Client, Hold, ProposalVisibility};
pub use error::CouncilError;
pub use member::{Config, fuzzing, serve};
pub use protocol::{IssuedTimestamp, MemberState, MemberStatus, Suspicion};
pub use state::{Change, ChangeResult, Commit, CommitDecision, Decision, Proposal, Refusal, Resource, When};
