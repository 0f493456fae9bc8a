//! The threads that call a gateway's disk on behalf of its queries.
//!
//! A call to a disk that has stalled cannot be interrupted. A worker is evicted for that, but a
//! gateway goes on taking clients, most of whose queries need no disk. So a query only waits for
//! such a call. If the wait is long it gives its pool another thread, and it can still be stopped.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use parking_lot::Mutex;
use understudy_values::checkpoint;

const THREADS: usize = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

type Call = Box<dyn FnOnce() + Send>;

/// The threads end once this is dropped.
pub(super) struct DiskThreads(Sender<Call>);

impl DiskThreads {
    pub fn start() -> DiskThreads {
        let (sender, calls) = mpsc::channel::<Call>();
        for calls in std::iter::repeat_n(Arc::new(Mutex::new(calls)), THREADS) {
            let serve = move || std::iter::from_fn(|| calls.lock().recv().ok()).for_each(|it| it());
            let thread = std::thread::Builder::new().name("spill".to_owned());
            thread.spawn(serve).expect("the process can start threads");
        }
        DiskThreads(sender)
    }

    /// Has a call made, without waiting for it.
    pub fn send(&self, call: impl FnOnce() + Send + 'static) {
        // The queue outlives the statement, which must not be charged for it.
        let sent = understudy_budget::uncounted(|| self.0.send(Box::new(call)));
        sent.expect("the threads last as long as the sender");
    }

    /// Has a call made. If the statement is stopped first, the call may yet be made or not.
    pub fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        // Only its caller keeps a waiting call, so that a stalled disk piles up no buffers.
        let call = Arc::new(Mutex::new(Some(call)));
        let (waiting, (sender, outcome)) = (Arc::downgrade(&call), mpsc::sync_channel(1));
        self.send(move || {
            if let Some(call) = waiting.upgrade().and_then(|it| it.lock().take()) {
                _ = sender.send(call());
            }
        });
        loop {
            match outcome.recv_timeout(CHECK_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => checkpoint().map_err(io::Error::other)?,
                outcome => return outcome.map_err(io::Error::other)?,
            }
            understudy_budget::threads::detach();
        }
    }
}
