//! Letting the clients' transactions end before the gateway does.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;
use understudy_values::SqlState;

use crate::{Interruption, Result};

/// New clients are refused for that long, and a system may have only one gateway.
const GRACE: Duration = Duration::from_secs(15);
/// A client that does not read its last error must not keep what is still unsent.
pub const FAREWELL_TIMEOUT: Duration = Duration::from_secs(2);

/// Clones share everything.
#[derive(Clone, Default)]
pub struct Drain {
    begun: CancellationToken,
    sessions: TaskTracker,
}

/// One session's. The drain lasts until it has been dropped.
pub(crate) struct Stay {
    /// Its own, since it is polled for every message.
    begun: CancellationToken,
    _counted: TaskTrackerToken,
}

impl Drain {
    /// Refuses new sessions, and returns once the others have been told that they have ended.
    pub async fn run(&self) {
        self.begun.cancel();
        self.sessions.close();
        _ = timeout(GRACE + FAREWELL_TIMEOUT, self.sessions.wait()).await;
    }

    pub(crate) fn admit(&self) -> Result<Stay> {
        let stay = Stay { _counted: self.sessions.token(), begun: self.begun.child_token() };
        match stay.begun.is_cancelled() {
            // On this code libpq goes on to its next host.
            true => {
                Err(Interruption::Fatal(SqlState::new("57P03").error("the gateway is stopping")))
            }
            false => Ok(stay),
        }
    }
}

impl Stay {
    /// From then on the session must begin no transaction.
    pub async fn until_asked_to_leave(&self) {
        self.begun.cancelled().await
    }

    pub async fn until_overdue(&self) {
        self.until_asked_to_leave().await;
        sleep(GRACE).await
    }
}
