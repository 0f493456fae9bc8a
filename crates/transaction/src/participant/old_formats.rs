//! What a slice's log and its snapshots hold, and how their earlier formats are read.

use std::collections::BTreeMap;

use serde::Deserializer;
use understudy_formats::{Format, changed_in};
use understudy_storage::Change;

use super::state::{BesideRows, Entry};
use crate::protocol::{BatchId, BatchOutcome};

understudy_formats::stored_types! {
    "entry" => Entry,
    "beside-rows" => BesideRows,
}

type Batches = BTreeMap<BatchId, BatchOutcome>;

/// Format 8 kept every batch of an open transaction. A copy that replays them from its log now
/// keeps each writer's latest, and one that has them in its checkpoint must agree with it.
pub fn batches<'de, D: Deserializer<'de>>(from: D) -> Result<Batches, D::Error> {
    changed_in(Format(9), from, |all: Batches| {
        let by_writer = BTreeMap::from_iter(all.into_iter().map(|it| (it.0.writer, it)));
        by_writer.into_values().collect()
    })
}

/// Until format 12, an entry had the operations of one statement, and so of one table.
pub fn changes<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Change>, D::Error> {
    changed_in(Format(12), from, |change: Change| vec![change])
}

/// Only a coordinator that has sent several statements together needs these.
pub fn skipped<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u32>, D::Error> {
    changed_in(Format(12), from, |()| Vec::new())
}
