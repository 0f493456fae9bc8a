//! Measures how far a copy has got in catching up, for the worker's status.

use std::time::Duration;

use tokio::time::Instant;

/// Measures one copy's catch-up.
#[derive(Clone, Copy, Default)]
pub struct ProgressMeter {
    /// When there was first something to copy.
    pub began: Option<Instant>,
    pub copied_bytes: u64,
    pub bytes_left: u64,
}

impl ProgressMeter {
    pub fn restart(&mut self) {
        *self = ProgressMeter::default();
    }

    pub fn expect(&mut self, bytes_left: u64) {
        self.began.get_or_insert_with(Instant::now);
        self.bytes_left = bytes_left;
    }

    pub fn advance(&mut self, bytes: u64) {
        self.copied_bytes += bytes;
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
    }

    pub fn elapsed(&self) -> Duration {
        self.began.map_or(Duration::ZERO, |began| began.elapsed())
    }
}
