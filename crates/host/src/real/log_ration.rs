//! A bound on the lines that strangers can cause in a log, which shares a disk with the data.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const PERIOD: Duration = Duration::from_secs(10);
const LINES_PER_PERIOD: u32 = 50;

/// For one kind of line. It holds when the current period began, and the lines wanted since.
#[derive(Default)]
pub struct LogRation(Mutex<Option<(Instant, u32)>>);

impl LogRation {
    /// Whether one more may be written now.
    pub fn allows(&self) -> bool {
        let mut period = self.0.lock();
        period.take_if(|(began, _)| began.elapsed() >= PERIOD);
        let (_, lines) = period.get_or_insert_with(|| (Instant::now(), 0));
        *lines = lines.saturating_add(1);
        if *lines == LINES_PER_PERIOD + 1 {
            tracing::warn!("too many connections fail for each to be logged");
        }
        *lines <= LINES_PER_PERIOD
    }
}
