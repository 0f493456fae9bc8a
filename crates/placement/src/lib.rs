//! Where a row lives, and the names of everything that holds it.
//!
//! A row's distribution columns hash to a [`Bucket`]. The [`Layout`] gives each range of buckets to a slice:
//! the rows whose primary is one worker and whose fallback is one peer in its cluster. The [`Map`] adds what
//! changes when workers fail: which copies of each slice are current.

mod hash;
mod ids;
mod layout;
mod map;
mod watermark;

pub use hash::{BUCKETS, Bucket, bucket_of, bucket_of_key, buckets_of, hash_alike};
pub use ids::*;
pub use layout::{Layout, LayoutError, MAX_CLUSTER_SIZE, Slice, even_clusters};
pub use map::{Map, Member, Position, Roles, Witness};
pub use watermark::Watermark;
