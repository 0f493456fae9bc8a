//! Keeps the disk from filling: checkpoints, trimming the log, and sweeping files.
//!
//! The log is trimmed from its old end only. A file there stays while recovery would replay any of it, or
//! while it holds part of a missed-change record and what is kept for such records fits the budget.

use std::collections::BTreeMap;

use tokio::time::sleep;
use understudy_host::probe;
use understudy_placement::{Position, SliceId};

use crate::log::{LogFile, Lsn};
use crate::{Fallback, Machine, SliceCopy};

/// Every start adds a file, however little is written.
const MAX_REPLAYED_FILES: usize = 24;

fn bytes(files: &[LogFile]) -> u64 {
    files.iter().map(|file| file.bytes).sum()
}

impl<M: Machine> Fallback<M> {
    pub(crate) async fn sweep_files(self) {
        loop {
            self.sleep_aligned(self.node.settings.heartbeat_timeout * 2).await;
            for copy in self.copies() {
                copy.forget_old_comparisons();
                copy.sweep().await;
            }
        }
    }

    /// If recovery found damage, everything is written afresh once the copies are current again.
    pub(crate) async fn trim_log(self, mut damaged: bool) {
        loop {
            // While it is written to, a whole period passes between rounds, however long the last one took.
            let period = self.node.settings.heartbeat_timeout;
            if self.node.is_idle() { self.sleep_aligned(period) } else { sleep(period) }.await;
            let sealed = self.node.log.files.sealed();
            let rewrite = damaged && self.status().serving;
            if sealed.is_empty() && !rewrite {
                continue;
            }
            let replayed = &sealed[self.checkpointed_files(&sealed).await..];
            if rewrite
                || bytes(replayed) > self.node.settings.log_bytes
                || replayed.len() > MAX_REPLAYED_FILES
            {
                let complete = self.checkpoint(replayed, rewrite).await;
                damaged &= !(rewrite && complete);
            }
            // The newest is spared, for a peer that has just failed and whose record is yet to begin.
            let spared = usize::from(!rewrite).min(sealed.len());
            let checkpointed = self.checkpointed_files(&sealed[..sealed.len() - spared]).await;
            let unneeded = self.before_missed_changes(&sealed[..checkpointed]);
            if let Some(last) = sealed[..unneeded].last() {
                probe!("the log is trimmed");
                self.node.log_summary(last.name.number + 1).await;
                if let Err(error) = self.node.log.files.trim(last.name.number + 1).await {
                    tracing::warn!(%error, "cannot trim the log");
                }
            }
        }
    }

    /// How many of the oldest files recovery no longer needs.
    async fn checkpointed_files(&self, files: &[LogFile]) -> usize {
        let mut replay_from: BTreeMap<SliceId, Lsn> = BTreeMap::new();
        for copy in self.copies() {
            replay_from.insert(copy.slice(), *copy.checkpointed.lock().await);
        }
        let is_replayed = |file: &LogFile| {
            replay_from.iter().any(|(slice, from)| file.contents.has_record_from(*slice, *from))
        };
        files.iter().position(is_replayed).unwrap_or(files.len())
    }

    /// Checkpoints the slices that need `files`, or all. False if any could not be written.
    async fn checkpoint(&self, files: &[LogFile], all: bool) -> bool {
        // A copy that cannot learn whether its last entries will stay holds the log for as long as
        // a record could.
        let force = bytes(files) > self.node.settings.log_bytes + self.node.missed_change_budget.limit;
        let mut complete = true;
        for copy in self.copies() {
            let from = *copy.checkpointed.lock().await;
            if all || files.iter().any(|file| file.contents.has_record_from(copy.slice(), from)) {
                complete &= copy.checkpoint(force).await.unwrap_or_else(|error| {
                    tracing::warn!(slice = %copy.slice(), %error, "cannot write a checkpoint");
                    false
                });
            }
        }
        complete
    }

    /// How many of the oldest files no missed-change record needs.
    fn before_missed_changes(&self, files: &[LogFile]) -> usize {
        let own = self.copies().map(|copy| copy.before_missed_changes(files)).min().unwrap_or(files.len());
        own.min(self.before_third_copies(files))
    }

    fn before_third_copies(&self, files: &[LogFile]) -> usize {
        let copies = &mut *self.node.third_copies.lock();
        let starts: Vec<_> =
            copies.records.iter().map(|(slice, record)| (*slice, record.span.after)).collect();
        let mut unneeded = files.len();
        for (slice, after) in starts {
            match first_needed(files, slice, after, self.node.missed_change_budget.limit) {
                Some(first) => unneeded = unneeded.min(first),
                None => {
                    self.node.abandon_record(copies, slice, "the log that holds it has outgrown the budget")
                }
            }
        }
        unneeded
    }
}

/// How many of the oldest files hold no entry of the slice past `after`. `None` if the rest exceed
/// the budget: they hold other slices' entries too, and all of that is disk spent on the record.
fn first_needed(files: &[LogFile], slice: SliceId, after: Position, budget: u64) -> Option<usize> {
    let first =
        files.iter().position(|it| it.contents.has_entry_after(slice, after.index)).unwrap_or(files.len());
    (bytes(&files[first..]) <= budget).then_some(first)
}

impl<M: Machine> SliceCopy<M> {
    fn before_missed_changes(&self, files: &[LogFile]) -> usize {
        let (state, budget) = (&mut *self.state.lock(), &self.node.missed_change_budget);
        // A last copy that has restarted will need its record again as soon as it is confirmed.
        let is_alone = state.roles.acting.worker == self.node.me.worker && state.roles.standby.is_none();
        let Some(base) = state.missed.base().filter(|_| is_alone) else { return files.len() };
        first_needed(files, self.slice.id, base, budget.limit).unwrap_or_else(|| {
            state.missed.abandon(budget);
            self.propagate(state);
            files.len()
        })
    }
}
