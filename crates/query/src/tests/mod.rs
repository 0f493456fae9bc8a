//! The engine on a small system in one process, with real sockets and disks. Queries are planned by
//! our binder, and their answers are compared with those of plain DataFusion over the same rows in
//! memory.
//!
//! These tests are inside the crate so that the switches that they need exist in no other
//! build.

mod admission;
mod answers;
mod failures;
mod joins;
mod labelling;
mod limits;
mod long_queries;
mod measure;
mod outlets;
mod plans;
mod pushback;
mod shop;
mod system;
mod table_cache;
mod tpch;
mod wide_plans;
