//! The council: the few processes that agree on the map, the catalog and which copies are current, and
//! that issue timestamps.
//!
//! A council process calls [`serve`]. Everybody else holds a [`Client`].

mod catalog;
mod client;
mod error;
mod member;
mod protocol;

pub use catalog::{CatalogChange, CatalogEntry, CatalogVersion, CatalogView};
pub use client::{Client, Hold};
pub use error::CouncilError;
pub use member::{Config, serve};
pub use protocol::{Change, Decision, MemberState, MemberStatus, Refusal, Stamp, Verdict};
