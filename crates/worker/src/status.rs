//! What a worker tells an operator.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use understudy_fallback::{CompareError, Comparison, Role};
use understudy_placement::SliceId;
use understudy_rows::TableId;
use understudy_storage::{TableSize, UndoSpace};

use crate::Worker;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub fallback: understudy_fallback::Status,
    pub undo_bytes: u64,
    pub undo_space: UndoSpace,
    /// The files that are kept only for `AS OF`. They share the undo budget, and give way first.
    pub history_bytes: u64,
    /// Files that a rollback, a commit or a compaction has left to be deleted.
    pub unswept_files: u64,
    pub unswept_bytes: u64,
    /// Transactions that hold locks or undecided rows here.
    pub open_transactions: usize,
    /// Finished transactions that its copies still list one by one, to refuse their late requests.
    pub remembered_transactions: u64,
    /// Committed rows in the slices of which this worker is the acting primary.
    pub rows: u64,
    /// Segments and recent rows of all its copies.
    pub stored_bytes: u64,
    pub segments: u64,
}

impl Worker {
    /// Like [`status`](Self::status), but on another thread if there is much to look at, so
    /// that commits are not delayed.
    pub async fn status_aside(self) -> Status {
        let items = self.fallback.copies().map(|copy| {
            let files = copy.file_count();
            files.max(copy.inspect().rows().table_numbers().len() as usize)
        });
        let items = items.max().unwrap_or(0);
        self.host.clone().compute_over(items, move || self.status()).await
    }

    pub fn status(&self) -> Status {
        let mut status = Status { fallback: self.fallback.status(), ..Status::default() };
        status.history_bytes = self.fallback.copies().map(|it| self.history_weight(it).bytes).sum();
        let mut open = BTreeSet::new();
        for copy in self.fallback.copies() {
            for bytes in understudy_fallback::unswept_files(copy) {
                status.unswept_files += 1;
                status.unswept_bytes += bytes;
            }
            let state = copy.inspect();
            status.undo_space += state.rows().undo_space();
            status.remembered_transactions += state.remembered_transactions();
            open.extend(state.open_transactions());
            status.undo_bytes += state.rows().undo_bytes();
            for size in state.rows().tables().into_iter().map(|table| state.rows().size(table)) {
                status.rows += if state.role() == Role::Acting { size.rows } else { 0 };
                status.stored_bytes += size.bytes;
                status.segments += size.segments;
            }
        }
        Status { open_transactions: open.len(), ..status }
    }

    /// Whether it has a copy of the slice, and knows of no reason why that may not answer.
    pub fn is_current(&self, slice: SliceId) -> bool {
        self.fallback.copy(slice).is_some_and(|copy| *copy.role().borrow() != Role::Stale)
    }

    /// The size of each table in the slices for which the layout makes this worker the primary.
    /// Going by the layout keeps a failover from looking like skew.
    pub fn table_sizes(&self) -> BTreeMap<TableId, TableSize> {
        let (layout, mut sizes) =
            (self.council.map().layout.clone(), BTreeMap::<_, TableSize>::new());
        for copy in
            self.fallback.copies().filter(|copy| layout.slice(copy.slice()).primary == self.id)
        {
            let state = copy.inspect();
            for table in state.rows().tables() {
                let (total, size) = (sizes.entry(table).or_default(), state.rows().size(table));
                total.rows += size.rows;
                total.bytes += size.bytes;
                total.segments += size.segments;
                total.recent_rows += size.recent_rows;
            }
        }
        sizes
    }

    /// Digests both copies of each slice of which this worker is the acting primary.
    pub async fn compare_copies(&self) -> Vec<(SliceId, Result<Comparison, CompareError>)> {
        let mut comparisons = Vec::new();
        for copy in self.fallback.copies() {
            match understudy_fallback::compare(copy).await {
                Err(CompareError::NotPrimary(_)) => {}
                compared => comparisons.push((copy.slice(), compared)),
            }
        }
        comparisons
    }
}
