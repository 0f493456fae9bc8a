//! Replication.

pub mod receiving;
pub mod sending;
