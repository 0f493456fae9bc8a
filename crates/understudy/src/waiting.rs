//! Waiting for something that another process does.

use std::time::{Duration, Instant};

/// Whether `condition` came true within `limit`.
pub async fn within(limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !condition() {
        if start.elapsed() > limit {
            return false;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    true
}
