//! How many of a gateway's threads one user may keep.
//!
//! A runtime has 512 threads to give. If long work had them all, nothing could be planned, and the
//! runtime would stand still once its workers were [detached](crate::threads).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Budget;

/// For work that starts on a thread of its own, and so can wait for one.
const MAX_ASKED_THREADS: usize = 100;
/// For all long turns, of which one that has begun on a runtime's worker cannot wait.
const MAX_THROTTLED_THREADS: usize = 384;

static SHARES: Mutex<BTreeMap<u64, Weak<ThreadShare>>> = Mutex::new(BTreeMap::new());

pub(crate) struct ThreadShare {
    asked: Arc<Semaphore>,
    pub throttled: Arc<Semaphore>,
}

impl Budget {
    /// Counts the work's threads against this user's share. Budgets that are made under this one
    /// inherit that. Only the first call counts.
    pub fn share_threads_of(&self, user: u64) {
        let mut shares = SHARES.lock().unwrap_or_else(PoisonError::into_inner);
        let share = shares.get(&user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let [asked, throttled] =
                [MAX_ASKED_THREADS, MAX_THROTTLED_THREADS].map(|it| Arc::new(Semaphore::new(it)));
            let share = Arc::new(ThreadShare { asked, throttled });
            shares.retain(|_, share| share.strong_count() > 0);
            shares.insert(user, Arc::downgrade(&share));
            share
        });
        self.0.thread_share.get_or_init(|| share);
    }

    /// Waits until the work's user may have another thread, which is counted while the result is
    /// kept.
    pub async fn wait_for_thread(&self) -> Option<OwnedSemaphorePermit> {
        self.0.thread_share.get()?.asked.clone().acquire_owned().await.ok()
    }
}
