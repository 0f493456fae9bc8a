//! Feeds every decoder with mutations of real input. Nothing may panic, hang or allocate without
//! bound.
//!
//! `scripts/fuzz` runs the targets for long, guided by coverage. The tests run each briefly and
//! blindly, on the same inputs every time, and replay what has been found: any file in
//! `findings/TARGET/`.
//!
//! A client is not trusted at all, so its bytes go the whole way through a running system. Nodes
//! and disks are trusted behind their certificates and checksums, so their bytes are only decoded:
//! a node that is given a well-formed lie halts, and is meant to.

#![recursion_limit = "256"]

mod client;
mod nodes;
mod rig;

pub use client::run;
pub use rig::{RIG, keep_files_in};
use understudy_storage::fuzzing as storage;

pub struct Target {
    pub name: &'static str,
    pub seeds: fn() -> Vec<Vec<u8>>,
    pub run: fn(&[u8]),
    /// How many inputs take a few seconds.
    pub brief: usize,
}

pub const TARGETS: [Target; 9] = [
    Target { name: "protocol", seeds: client::conversations, run: client::protocol, brief: 1_000 },
    Target { name: "sql", seeds: client::statements, run: client::sql, brief: 1_000 },
    Target { name: "copy", seeds: client::copies, run: client::copy, brief: 1_000 },
    Target { name: "values", seeds: client::samples, run: client::value, brief: 50_000 },
    Target { name: "messages", seeds: nodes::messages, run: nodes::message, brief: 50_000 },
    Target { name: "log", seeds: nodes::logs, run: nodes::log, brief: 50_000 },
    Target { name: "journal", seeds: nodes::checkpoints, run: nodes::checkpoint, brief: 50_000 },
    Target { name: "segment", seeds: nodes::segments, run: nodes::segment, brief: 50_000 },
    Target { name: "block", seeds: storage::blocks, run: storage::block, brief: 20_000 },
];
