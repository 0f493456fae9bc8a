//! Synchronous log shipping from a slice's acting primary to its standby and its third worker.
//!
//! The primary syncs its own log while it sends the entries to both, so committing an entry takes
//! one round trip and one sync. `copy::primary_state` decides what to send and what is committed.
//! This layer carries the messages.
//!
//! # Invariants
//!
//! - A copy takes an entry only if that follows its last one, so messages may be lost, repeated or
//!   reordered.
//! - A copy acknowledges a sync only if it is still in the sender's epoch once the sync has ended.
//!   So after a standby has taken over, the primary that it deposed can commit nothing.
//!
//! There is no majority quorum and no election. Every current copy must acknowledge every entry,
//! and one that does not is evicted by `failover`.

pub mod receiving;
pub mod sending;
