//! Reading stored tables, and computing on their blocks before they are decoded.

mod arithmetic;
mod at_once;
pub(super) mod best;
mod choices;
pub(super) mod labelling;
pub(super) mod numerics;
pub(super) mod parallel;
mod parts;
pub(super) mod queue;
pub(super) mod ranking;
pub(super) mod rows;
pub(super) mod scan;
pub(super) mod source;
pub(super) mod steps;
