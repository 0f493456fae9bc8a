//! One module for each command.

pub mod backup;
pub mod check;
pub mod demo;
pub mod down;
pub mod plan;
pub mod replace;
pub mod restart;
pub mod salvage;
pub mod start;
pub mod status;
pub mod up;
pub mod vouch;

use std::time::{Duration, Instant};

/// Whether `condition` came true within `limit`.
async fn within(limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !condition() {
        if start.elapsed() > limit {
            return false;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    true
}
