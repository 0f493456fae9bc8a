//! Writing a query's rows to a table or to files.

pub(super) mod bad_row;
pub(super) mod export;
pub(super) mod restarts;
pub(super) mod sink;
