//! Keeping a flood of slow statements to half of a gateway's runtime.
//!
//! A statement shows that it is slow only by computing for some milliseconds on one of the
//! runtime's workers. With hundreds of them ready to run, every step of anybody else's statement
//! would wait for them all. So the sessions of a user who already has many long turns wait in a
//! line of their own before each turn. They wait there much as they would have in the runtime's
//! queue, and the other workers stay free.

use std::cell::Cell;
use std::sync::LazyLock;
use std::task::ready;

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Budget;

static LINE: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new((Handle::current().metrics().num_workers() / 2).max(1)));

thread_local! {
    static PLACE: Cell<Option<SemaphorePermit<'static>>> = const { Cell::new(None) };
}

/// Lets the next in line have a worker, since this thread's turn has ended or no longer takes one.
pub(crate) fn leave_line() {
    PLACE.set(None);
}

async fn wait_in_line() -> Option<SemaphorePermit<'static>> {
    let place = LINE.acquire().await.ok();
    // The worker looks at its sockets before it comes back to a task that has yielded.
    tokio::task::yield_now().await;
    place
}

impl Budget {
    /// As [`attach`](Self::attach), for all the work of a client's session.
    pub async fn attach_session<F: Future>(self, work: F) -> F::Output {
        struct Leave;
        impl Drop for Leave {
            fn drop(&mut self) {
                leave_line();
            }
        }
        let (mut work, mut waiting) = (std::pin::pin!(work), None);
        let turns = std::future::poll_fn(|context| {
            if waiting.is_some() || self.0.thread_share.get().is_some_and(|it| it.is_flooding()) {
                let place = waiting.get_or_insert_with(|| Box::pin(wait_in_line()));
                PLACE.set(ready!(place.as_mut().poll(context)));
                waiting = None;
            }
            let _leave = Leave;
            self.run(|| work.as_mut().poll(context))
        });
        turns.await
    }
}
