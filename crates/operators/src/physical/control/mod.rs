//! Operators that decide when, how often and in what order their inputs run.

pub(super) mod apply;
pub(super) mod barrier;
pub(super) mod concat;
pub(super) mod given;
pub(super) mod in_turn;
pub(super) mod materialize;
pub(super) mod recursion;
pub(super) mod row_by_row;
