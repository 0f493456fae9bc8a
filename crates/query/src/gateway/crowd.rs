//! How many short queries each user has under way, so that reports can make way for them.
//!
//! Short queries have enough slots for a burst, and for the round trips of a large system. But when
//! clients never pause, all of those slots stay full, and each dashboard shares the cores with
//! dozens. Such clients send reports too. So if those wait while there is a *crowd* of short
//! queries, most of the clients are soon waiting for a report, and the dashboards are quick again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_budget::{UserId, uncounted};

/// Reports wait one at a time, so this is the slowest pace at which they start.
const MAX_WAIT: Duration = Duration::from_millis(40);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Crowd {
    /// So many slots make a crowd.
    size: usize,
    slots: Arc<Mutex<HashMap<UserId, usize>>>,
}

/// A short query, until this is dropped.
pub(super) struct InCrowd {
    all: Arc<Mutex<HashMap<UserId, usize>>>,
    user: UserId,
    slots: usize,
}

impl Crowd {
    pub fn of_size(size: usize) -> Crowd {
        Crowd { size, slots: Arc::default() }
    }

    pub fn join(&self, user: UserId, slots: usize) -> InCrowd {
        uncounted(|| *self.slots.lock().entry(user).or_default() += slots);
        InCrowd { all: self.slots.clone(), user, slots }
    }

    /// Waits a little while for the user to have no crowd.
    pub async fn make_way(&self, user: UserId) {
        let began = Instant::now();
        let has_crowd = || self.slots.lock().get(&user).is_some_and(|&slots| slots >= self.size);
        while has_crowd() && began.elapsed() < MAX_WAIT {
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl Drop for InCrowd {
    fn drop(&mut self) {
        let mut all = self.all.lock();
        match all[&self.user] - self.slots {
            0 => all.remove(&self.user),
            left => all.insert(self.user, left),
        };
    }
}
