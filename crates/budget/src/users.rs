//! Whom a piece of work is for, so that queues, threads and memory can be shared between users.
//!
//! Like a statement's budget, the user is known to the running thread without being passed to it.
//! That is the only way to reach the tasks and the memory reservations that DataFusion makes.

use serde::{Deserialize, Serialize};

/// Identifies a role. Work that is the system's own belongs to the default.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct UserId(pub u64);

tokio::task_local! {
    static CURRENT: UserId;
}

impl UserId {
    /// The user whom this thread is working for.
    pub fn current() -> UserId {
        CURRENT.try_get().unwrap_or_default()
    }

    /// Does `work` for this user.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self, work)
    }

    /// Polls `work` for this user, on whichever threads it runs.
    pub fn attach<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }
}
