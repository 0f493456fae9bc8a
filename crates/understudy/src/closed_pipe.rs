//! Ending quietly when a library prints to a pipe whose reader has gone, as in `bench | head`.
//!
//! The standard `println!` panics then. Letting `SIGPIPE` end the process would skip the cleanup
//! that stops a benchmark's nodes, so the panic unwinds as usual and only its report is dropped.

use std::panic::{self, UnwindSafe};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// What a shell reports for a process that `SIGPIPE` ended.
pub const EXIT_STATUS: u8 = 141;

static IS_CLOSED: AtomicBool = AtomicBool::new(false);

/// Runs the program. Gives `None` if printing to a closed pipe cut it short.
pub fn catch<T>(program: impl FnOnce() -> T + UnwindSafe) -> Option<T> {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let message = panic.payload_as_str().unwrap_or_default();
        if message.starts_with("failed printing to") && message.contains("Broken pipe") {
            IS_CLOSED.store(true, Relaxed);
        }
        if !IS_CLOSED.load(Relaxed) {
            report(panic);
        }
    }));
    match panic::catch_unwind(program) {
        Ok(outcome) => Some(outcome),
        Err(_) if IS_CLOSED.load(Relaxed) => None,
        Err(payload) => panic::resume_unwind(payload),
    }
}
