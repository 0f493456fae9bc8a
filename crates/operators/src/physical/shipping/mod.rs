//! Sending plans to workers.

pub(super) mod codec;
pub(super) mod kept;
pub(super) mod nesting;
pub(super) mod round_trip;
pub(super) mod template;
