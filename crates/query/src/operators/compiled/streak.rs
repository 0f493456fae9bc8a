//! Which runs of a program to leave to the ordinary operators, because its scans have lately given
//! many rows.
//!
//! Those operators are quickest straight over a scan, and a program that has begun to collect its
//! rows can no longer give them that. One plan serves both popular and rare values, so a single
//! large run costs only the next one its program. Each further one in a row doubles that.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// From about here on, the ordinary operators make up for what it takes to start them.
const MANY_ROWS: usize = 8 << 10;

const MAX_LENGTH: u32 = 6;

/// Runs may race to update it, which affects only their speed.
#[derive(Default)]
pub(super) struct Streak {
    length: AtomicU32,
    runs_to_skip: AtomicU32,
}

impl Streak {
    pub fn note(&self, scanned_rows: usize) {
        let length = match scanned_rows >= MANY_ROWS {
            true => (self.length.load(Relaxed) + 1).min(MAX_LENGTH),
            false => 0,
        };
        self.length.store(length, Relaxed);
        self.runs_to_skip.store((1 << length) - 1, Relaxed);
    }

    /// Counts a run, and tells whether it should do without the program.
    pub fn skips_run(&self) -> bool {
        self.runs_to_skip.fetch_update(Relaxed, Relaxed, |runs| runs.checked_sub(1)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_runs_in_a_row_keep_a_program_out_for_long() {
        let streak = Streak::default();
        let skipped_after = |rows| {
            streak.note(rows);
            (0..1000).take_while(|_| streak.skips_run()).count()
        };
        let runs = [MANY_ROWS, MANY_ROWS, MANY_ROWS, 10, MANY_ROWS];
        assert_eq!(runs.map(skipped_after), [1, 3, 7, 0, 1]);
        assert_eq!([MANY_ROWS; 40].map(skipped_after)[39], 63);
    }
}
