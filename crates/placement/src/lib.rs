//! Hash partitioning and replica placement: which workers hold a row.
//!
//! A row's distribution columns hash to a [`Bucket`]. The [`Layout`] assigns each range of buckets
//! to a *slice*, which is the unit of replication. A slice has two copies: one on its primary
//! worker, and one on its fallback worker, which is in the same cluster. The layout does not change
//! when workers fail. A table's [`Hashing`] may instead keep related rows on a few slices.
//! [`sites`] has the rules that keep a cluster's workers on different machines and racks.
//!
//! The [`Map`] adds what does change: for each slice, the [`Roles`] say which copies are current
//! and which of them is acting as primary.
//!
//! The crate also defines the identifiers and counters that all the other crates share. It holds
//! only data, and does no I/O.

mod hash;
mod ids;
mod layout;
mod map;
pub mod moves;
mod partitioning;
pub mod sites;
mod watermark;

pub use hash::{BUCKETS, Bucket, hash_alike};
pub use ids::*;
pub use layout::{Layout, LayoutError, MAX_CLUSTER_SIZE, Slice, even_clusters};
pub use map::{Map, Member, Position, Roles};
pub use partitioning::{Hashing, MAX_PRUNING_COMBINATIONS};
pub use sites::Site;
pub use watermark::Watermark;
