//! Aggregates that are quicker or stricter than DataFusion's own.

pub(super) mod grouping;
pub(super) mod overflow;
pub(super) mod part_cache;
pub(super) mod per_part;
pub(super) mod ranges;
mod retraction;
pub(super) mod rollups;
mod stretches;
