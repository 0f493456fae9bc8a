//! Moving rows between nodes.

pub(super) mod edges;
pub(super) mod intermediate;
pub(super) mod receive;
