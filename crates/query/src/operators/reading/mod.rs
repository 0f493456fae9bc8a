//! Reading stored tables.

pub(super) mod parallel;
pub(super) mod scan;
