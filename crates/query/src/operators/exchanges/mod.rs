//! Moving rows between nodes.

pub(super) mod edges;
pub(super) mod from_relay;
pub(super) mod intermediate;
pub(super) mod stage_head;
