//! What the history for `AS OF` takes in one copy of a slice.
//!
//! It consists of the files of the archives, and of *former tables*, which a statement such as
//! `TRUNCATE` has replaced. Only the council knows which tables are former, so the caller says.
//! There may be very many pieces, so their total is kept, and a table is weighed again only once it
//! has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Sum;

use roaring::RoaringTreemap;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use crate::segment::Segment;

/// A file takes a whole number of the file system's blocks.
const BLOCK_BYTES: u64 = 4 << 10;

/// What some history takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryWeight {
    /// On disk. Rows that have not been flushed are there too, in a checkpoint or the log.
    pub bytes: u64,
    /// In the memory for [summaries](crate::Settings::summary_bytes), which current rows need too.
    pub summaries: u64,
    /// In the memory for [former tables](crate::Settings::former_bytes).
    pub tablets: u64,
}

impl HistoryWeight {
    pub(crate) fn of_file(file: &Segment) -> HistoryWeight {
        let bytes = file.file_bytes.next_multiple_of(BLOCK_BYTES);
        HistoryWeight { bytes, summaries: file.memory_bytes() as u64, tablets: 0 }
    }
}

impl Sum for HistoryWeight {
    fn sum<All: Iterator<Item = HistoryWeight>>(all: All) -> HistoryWeight {
        all.fold(HistoryWeight::default(), |sum, it| HistoryWeight {
            bytes: sum.bytes + it.bytes,
            summaries: sum.summaries + it.summaries,
            tablets: sum.tablets + it.tablets,
        })
    }
}

/// Some history that can be given up only as a whole.
#[derive(Clone, Copy, Debug)]
pub struct HistoryPiece {
    /// The stored table that it belongs to.
    pub table: TableId,
    /// The history horizon at which it is dropped.
    pub until: Timestamp,
    /// What giving it up would free.
    pub weight: HistoryWeight,
}

/// This belongs to one process, and is neither logged nor checkpointed.
#[derive(Default)]
pub(crate) struct HistoryUsage {
    /// The tables that have changed since they were weighed.
    pub changed: BTreeSet<TableId>,
    /// The numbers of those that were weighed as former tables.
    pub former: RoaringTreemap,
    by_table: BTreeMap<TableId, HistoryWeight>,
    total: HistoryWeight,
}

impl HistoryUsage {
    pub fn set(&mut self, table: TableId, weight: HistoryWeight) {
        let before = self.by_table.remove(&table).unwrap_or_default();
        self.by_table.extend((weight != HistoryWeight::default()).then_some((table, weight)));
        self.total.bytes = self.total.bytes - before.bytes + weight.bytes;
        self.total.summaries = self.total.summaries - before.summaries + weight.summaries;
        self.total.tablets = self.total.tablets - before.tablets + weight.tablets;
    }

    pub fn total(&self) -> HistoryWeight {
        self.total
    }

    /// Those that have any history.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.by_table.keys().copied()
    }
}
