//! Writing: finding what keys hold now, and planning changes to them.
//!
//! Both are decided under the slice's lock, yet may need segments that are not cached. So each is a value
//! that remembers what it has learned of immutable files, and is tried until it has learned enough.

mod bounds;
mod lookup;
mod plan;
mod request;
mod search;

pub use lookup::{Current, Lookup};
pub use plan::Planned;
pub use request::{BulkAction, Edit, Write};

/// The answer to a call made under the slice's lock.
#[must_use]
#[derive(Debug)]
pub enum Attempt<T> {
    Ready(T),
    /// Segments must be read: release the lock, `fetch`, and call again. What was fetched is kept.
    Cold,
}
