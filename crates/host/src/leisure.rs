//! How long the work that nobody waits for is put off.
//!
//! In a large system each connection and each log is used only a few times a second. A message or a
//! sync that went at once would thus always go alone, and cost as much as one that a client waits
//! for. So it waits for one that is needed anyway, for up to the system's *leisure*. Where there is
//! much traffic that wait soon ends. See `journal/leisure.md`.

use std::time::Duration;

const LEISURE_PER_WORKER: Duration = Duration::from_micros(100);
/// Fewer workers have so few connections and logs that little is to be saved.
const MIN_WORKERS: usize = 100;
/// A commit stays on the list that every read carries for about four times this long.
const MAX_LEISURE: Duration = Duration::from_millis(100);

pub(crate) fn leisure_among(workers: usize) -> Duration {
    match workers {
        ..MIN_WORKERS => Duration::ZERO,
        _ => (LEISURE_PER_WORKER * workers as u32).min(MAX_LEISURE),
    }
}
