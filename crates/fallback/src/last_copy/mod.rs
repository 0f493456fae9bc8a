//! Last-copy recovery: makes a stale copy current when no current copy is left to catch up from.
//!
//! The difficulty is that a copy cannot judge its own disk. A log with a torn end looks just like
//! one that has lost committed entries, and the disk may have been restored from an old image. So
//! the copy collects *log reports* from its peer and its witness, each of which has seen every
//! committed entry. A worker *vouches* for its report if its disk holds an intact log of the
//! incarnation that the roles name.
//!
//! # Invariants
//!
//! - A copy asks to be made current only if its log reaches the floor and every position that was
//!   reported, and only if another worker or the council vouches for a report.
//! - Nothing more can be committed in the old epoch by then. Either both copies have restarted, or
//!   the witness has *fenced* the epoch by refusing all its further entries.
//! - The council changes roles by compare-and-swap on the epoch, so at most one request wins.
//!
//! [`restart`] is for a copy that the roles still name, and [`takeover`] for one that was evicted.
//! [`salvage`] sets the first invariant aside on an operator's order. Nothing here can detect a
//! copy that is put back to an old moment together with everyone who could contradict it.

pub mod equalize;
pub mod evidence;
pub mod replay;
pub mod restart;
pub mod salvage;
pub mod takeover;
