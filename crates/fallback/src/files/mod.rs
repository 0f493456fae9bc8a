//! Immutable files.

pub mod compare;
pub mod scrub;
pub mod sweep;
pub mod transfer;
