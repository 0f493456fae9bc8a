//! Admission of the writes by key that carry large rows, and of the calls that lock long keys.
//!
//! A request holds several copies of its rows until they are durable, and any number of sessions
//! may send one at once. One that finds too many in progress lets go of its rows, waits for its
//! turn, and is then sent again.
//!
//! Nor does a large request of any kind by key keep its rows, its keys or its turn while it waits
//! for another transaction. Whoever is in its way may need a turn to finish.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::timeout;

use crate::protocol::Request;
use crate::sizes;

/// A smaller request never waits, so that the feed goes on.
const MIN_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct LargeWrites {
    in_progress: AtomicUsize,
    finished: Notify,
}

/// Given up when dropped.
pub struct Turn<'w>(&'w LargeWrites, usize);

/// What a request by key carries, if that makes it large.
pub fn bytes_if_large(request: &Request) -> Option<usize> {
    let bytes = match request {
        Request::Write(it) => {
            let edits = it.edits.iter().flat_map(|(_, edits)| edits);
            let reads = it.read_set.iter().flat_map(|it| &it.tables).flat_map(|(_, reads)| reads);
            edits.map(|(_, edit)| sizes::of_edit(edit)).chain(reads.map(sizes::of_filter)).sum()
        }
        Request::Operate(it) => it.operations.iter().map(sizes::of_operations).sum(),
        Request::LockKeys(it) | Request::AwaitKeys(it) => sizes::of_keys(&it.keys),
        Request::LockRange(it) => sizes::of_filter(&it.range.filter),
        _ => 0,
    };
    (bytes >= MIN_BYTES).then_some(bytes)
}

impl LargeWrites {
    /// The error says how long the request may wait. Its own size does not matter, or smaller ones
    /// could keep it out for ever.
    pub fn admit(
        &self,
        request: &Request,
        bytes: usize,
        max_bytes: usize,
    ) -> Result<Option<Turn<'_>>, Duration> {
        let caller = match request {
            Request::Write(it) => &it.caller,
            Request::Operate(it) => &it.caller,
            Request::LockKeys(it) | Request::AwaitKeys(it) => &it.caller,
            // A range must be granted by all slices at once, and is under the budget for locks.
            _ => return Ok(None),
        };
        let add = |before| (before < max_bytes).then_some(before + bytes);
        match self.in_progress.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add) {
            Ok(_) => Ok(Some(Turn(self, bytes))),
            Err(_) => Err(caller.max_wait),
        }
    }

    pub async fn wait(&self, at_most: Duration) {
        _ = timeout(at_most, self.finished.notified()).await;
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.in_progress.fetch_sub(self.1, Ordering::Relaxed);
        self.0.finished.notify_one();
    }
}
