//! What became of a statement's earlier runs, from which the cheapest way to send the next is
//! guessed. A wrong guess costs only time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

/// How many runs of a statement take locks from the start, after one whose rows were read back.
const RUNS_AFTER_READ_BACK: u32 = 32;

/// Is kept with a statement's plan, from one transaction to the next. Clones share the memory.
#[derive(Clone, Debug, Default)]
pub struct StatementHistory(Arc<Runs>);

#[derive(Debug, Default)]
struct Runs {
    /// Rows that are read back have to be locked after all, which is cheaper to do at once.
    left_to_lock: AtomicU32,
    /// Bit `n` says whether more operations followed, when the statement last came after `n` others
    /// of its transaction. So one that is run in a loop is told from the loop's last.
    followed: AtomicU64,
}

impl StatementHistory {
    /// That of a statement which has never been its transaction's last.
    pub fn always_followed() -> StatementHistory {
        StatementHistory(Arc::new(Runs { followed: u64::MAX.into(), ..Runs::default() }))
    }

    pub(super) fn expects_read_back(&self) -> bool {
        self.0.left_to_lock.fetch_update(Relaxed, Relaxed, |runs| runs.checked_sub(1)).is_ok()
    }

    pub(super) fn note_read_back(&self) {
        self.0.left_to_lock.store(RUNS_AFTER_READ_BACK, Relaxed);
    }

    pub(super) fn was_followed(&self, nth: usize) -> bool {
        self.0.followed.load(Relaxed) & bit(nth) != 0
    }

    pub(super) fn note_followed(&self, nth: usize, is_followed: bool) {
        match is_followed {
            true => self.0.followed.fetch_or(bit(nth), Relaxed),
            false => self.0.followed.fetch_and(!bit(nth), Relaxed),
        };
    }
}

fn bit(nth: usize) -> u64 {
    1_u64.unbounded_shl(nth as u32)
}
