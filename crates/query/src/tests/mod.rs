//! The engine on a small system in one process, with real sockets and disks. Answers are compared with those of
//! plain DataFusion over the same rows in memory.

mod answers;
mod failures;
mod limits;
mod measure;
mod plans;
mod shop;
mod system;
mod table_cache;
mod tpch;
