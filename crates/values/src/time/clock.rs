//! The time of day that SQL shows.

use std::sync::OnceLock;
use std::time::UNIX_EPOCH;

static SOURCE: OnceLock<Box<dyn Fn() -> i64 + Send + Sync>> = OnceLock::new();

/// Has this process tell the time by `source`, and not by its machine. The first call stands.
pub fn follow(source: impl Fn() -> i64 + Send + Sync + 'static) {
    SOURCE.get_or_init(|| Box::new(source));
}

/// In microseconds since 1970.
pub fn now() -> i64 {
    match SOURCE.get() {
        Some(source) => source(),
        None => UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64),
    }
}
