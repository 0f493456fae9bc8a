//! Joins, and the filters that one side of a join gives to the other.

pub(super) mod deduplicate;
pub(super) mod hash_join;
pub(super) mod key_set;
pub(super) mod loop_join;
mod pairing;
pub(super) mod ranged_join;
pub(super) mod runtime_filter;
pub(super) mod spilled_join;
