//! Which runs of a reused plan do without a shortcut for few rows, because it has lately failed.
//!
//! One plan serves both popular and rare values. So a single run with many rows costs only the next
//! one the shortcut, and each further one in a row doubles that.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

const MAX_LENGTH: u32 = 6;

/// Runs may race to update it, which affects only their speed.
#[derive(Default)]
pub struct Streak {
    length: AtomicU32,
    runs_to_skip: AtomicU32,
}

impl Streak {
    pub fn note(&self, has_failed: bool) {
        let length = match has_failed {
            true => (self.length.load(Relaxed) + 1).min(MAX_LENGTH),
            false => 0,
        };
        self.length.store(length, Relaxed);
        self.runs_to_skip.store((1 << length) - 1, Relaxed);
    }

    /// Counts a run, and tells whether it should do without the shortcut.
    pub fn skips_run(&self) -> bool {
        self.runs_to_skip.fetch_update(Relaxed, Relaxed, |runs| runs.checked_sub(1)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_runs_in_a_row_keep_a_shortcut_out_for_long() {
        let streak = Streak::default();
        let skipped_after = |has_failed| {
            streak.note(has_failed);
            (0..1000).take_while(|_| streak.skips_run()).count()
        };
        let runs = [true, true, true, false, true];
        assert_eq!(runs.map(skipped_after), [1, 3, 7, 0, 1]);
        assert_eq!([true; 40].map(skipped_after)[39], 63);
    }
}
