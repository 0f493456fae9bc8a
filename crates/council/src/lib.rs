//! The council: a Raft group that holds the system's metadata, issues timestamps and decides
//! commits.
//!
//! Its few processes agree on the map (which copies of each slice are current), the catalog, and
//! the outcome of each transaction. No row passes through them. A council process calls [`serve`],
//! and every other node holds a [`Client`].
//!
//! - `state` is what the members agree on: a deterministic state machine, changed only by commands
//!   in the Raft log.
//! - `member` runs Raft on a host. It recovers before it votes, and answers requests while it
//!   leads.
//! - `client` finds the leader, batches requests, and caches the state.
//!
//! Each protocol is explained at the top of one file:
//!
//! - the timestamp oracle, in `member/leader_state.rs`;
//! - the record of commit decisions, in `state/decisions.rs`;
//! - the list of unsettled transactions that snapshots carry, in `state/unsettled.rs`;
//! - the positions by which an old disk is refused, in `state/positions.rs`;
//! - the marks by which a foreign directory or an old council is refused, in `state/lineage.rs`;
//! - Raft's recovery from an untrusted disk, in `member/recovery.rs`;
//! - the seats, in `seats.rs`, and the healing of a silent machine, in `member/healing`;
//! - the failure detector, in `member/detector.rs`.
//!
//! `docs/design/council.md` gives an overview.

#![warn(missing_docs)]

mod batcher;
mod catalog;
mod client;
mod error;
mod fair_cuts;
mod fleet;
mod indirect;
mod limits;
mod member;
mod old_formats;
mod protocol;
mod quarantine;
mod raft;
mod roster;
mod seats;
mod state;

pub use catalog::{
    Author, CatalogChange, CatalogEntry, CatalogVersion, CatalogView, check_catalog_changes,
};
pub use client::{Client, Hold, system_of_worker};
pub use error::CouncilError;
pub use fair_cuts::{HistoryAccount, fair_cuts};
pub use fleet::{
    Attendance, Findings, Fleet, Instructions, Intent, KeptDirectory, PlannedMove, Prospects, Room,
    SeedProgress,
};
pub use indirect::Hearsay;
pub use member::{
    Config, HistoryLimits, MemberAddress, Seating, fuzzing, seats_of_member, serve, serve_seated,
    serve_with_history, system_of_member,
};
pub use protocol::{ClockReading, MAX_SKEW};
pub use protocol::{IssuedTimestamp, MemberState, MemberStatus, Suspicion};
pub use roster::{Roster, RosterEntry, Standing};
pub use seats::{FormerSeat, Move, Seat, Seats};
pub use state::{
    Change, ChangeResult, Claim, CommitDecision, CopyEnd, Counter, Decision, GatewayProcess, Mark,
    Outcomes, Past, PastTable, PastTimes, Positions, Proposal, Refusal, Resource, SalvagedSlice,
    SerialPlace, Settled, Stamp, Superseded, Unreadable, When,
};
