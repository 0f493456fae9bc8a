//! Failover.

pub mod drain;
pub mod full_disk;
pub mod proposals;
pub mod reconfiguration;
