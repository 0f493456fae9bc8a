//! Feeds every decoder with mutations of real input. Nothing may panic, hang or allocate without bound.
//!
//! `scripts/fuzz` runs the targets for long, guided by coverage. The tests run each briefly and blindly, and replay
//! what has been found: any file in `findings/TARGET/`.
//!
//! A client is not trusted at all, so its bytes go the whole way through a running system. Nodes and disks are
//! trusted behind their certificates and checksums, so their bytes are only decoded: a node that is given a
//! well-formed lie halts, and is meant to.

mod client;
mod nodes;
mod rig;

pub use client::run;
pub use rig::remove_files;

pub struct Target {
    pub name: &'static str,
    pub seeds: fn() -> Vec<Vec<u8>>,
    pub run: fn(&[u8]),
}

pub const TARGETS: [Target; 8] = [
    Target { name: "protocol", seeds: client::conversations, run: client::protocol },
    Target { name: "sql", seeds: client::statements, run: client::sql },
    Target { name: "copy", seeds: client::copies, run: client::copy },
    Target { name: "values", seeds: client::samples, run: client::value },
    Target { name: "messages", seeds: nodes::overheard, run: nodes::message },
    Target { name: "log", seeds: nodes::logs, run: nodes::log },
    Target { name: "journal", seeds: nodes::checkpoints, run: nodes::checkpoint },
    Target { name: "segment", seeds: nodes::segments, run: understudy_storage::fuzzing::pieces },
];
