//! Last-copy recovery: makes a stale copy current when no current copy is left to catch up from.
//!
//! The difficulty is that a copy cannot judge its own disk. A log with a torn end looks just like
//! one that has lost entries, and the disk may have been restored from an old image. The council
//! judges instead. It has *recorded* the position of every entry that a commit relies on. The copy
//! *claims* the slice and says where its log ends, and the council refuses a log that ends too
//! soon.
//!
//! That one test, made in the council's log, is all that safety needs. The rest of this module
//! serves to pass it, and to keep the entries that are not recorded yet, whose loss would abort
//! their transactions.
//!
//! [`restart`] is for a copy that the roles still name, and [`takeover`] for one that was evicted.
//! [`salvage`] sets the test aside on an operator's order.

pub mod claim;
pub mod equalize;
pub mod replay;
pub mod restart;
pub mod salvage;
pub mod takeover;
