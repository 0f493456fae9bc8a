//! Replicates a slice's immutable files, which hold most of its data. Log entries only name them.
//!
//! # Invariants
//!
//! - A file is durable on the primary before an entry names it, and a standby takes no entry before
//!   it has that entry's files. So a current copy has every file that its state names.
//! - A fetched file gets its name only once it is complete and synced.
//! - A file is deleted only when neither a restart nor a lagging peer can need it again, and a
//!   stale copy deletes none until it has those that replace them.
//! - A file is given up for lost only after every worker that may hold it has been asked.
//!
//! The contents of a file are the machine's business. This layer only asks it whether a file passes
//! its own checksums.

pub mod compare;
pub mod given_up;
pub mod repair;
pub mod seed;
pub mod sweep;
pub mod transfer;
