//! Writing: finding the current versions of keys, and planning the changes that replace them.
//!
//! Both must be decided under the slice's lock, yet both may need segments that are not cached, and
//! the disk must not be read under that lock. So a [`Lookup`] or a [`Write`] is attempted with the
//! cache alone. If that is not enough, the caller releases the lock, has it fetch what was missing,
//! and attempts it again. Segments are immutable, so what has been fetched stays true, and only
//! segments made in the meantime can cause a further attempt.

mod bounds;
mod lookup;
mod operations;
mod plan;
mod request;
mod search;
mod whole_segments;

pub use lookup::{Current, Lookup};
pub use operations::{AddedColumn, Admission, Applicant, Applied, Operation, Operations};
pub use plan::Planned;
pub use request::{BulkAction, Edit, Write};

/// The result of a call that is made under the slice's lock, and so may use only the cache.
#[must_use]
#[derive(Debug)]
pub enum Attempt<T> {
    /// Everything that was needed was in memory.
    Ready(T),
    /// Segments must be read first. Release the lock, call `fetch` on the lookup or the write, and
    /// try again.
    Cold,
}
