//! What keeps DataFusion's operators within a statement's time and memory.

pub(super) mod checked;
pub(super) mod kept_values;
pub(super) mod repetition;
pub(super) mod sort_memory;
pub(super) mod window_checkpoints;
pub(super) mod window_memory;
