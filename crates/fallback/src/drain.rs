//! A planned failover: a worker gives up all its copies before it is stopped.
//!
//! It only says in its heartbeats that it is leaving, and its peers do what they would if its disk had stalled. So
//! there is no second protocol, and the council's compare-and-swap leaves every slice a current copy even if both
//! of its workers are drained at once. The one that is left with it then stays.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{Instant, sleep};

use crate::{DrainError, Fallback, Machine, Role};

/// How many silences the peers are given.
const DRAIN_TIMEOUTS: u32 = 20;

impl<M: Machine> Fallback<M> {
    /// On success no copy here is current, or will become so. On failure the worker carries on, and catches up
    /// with whatever it had given up.
    pub async fn drain(&self) -> Result<(), DrainError> {
        self.holds_current_copies()?;
        if self.node.leaving.swap(true, Relaxed) {
            return Err(DrainError::Underway);
        }
        let relieved = self.wait_until_relieved().await;
        self.node.leaving.store(relieved.is_ok(), Relaxed);
        relieved
    }

    async fn wait_until_relieved(&self) -> Result<(), DrainError> {
        let deadline = Instant::now() + self.node.settings.heartbeat_timeout * DRAIN_TIMEOUTS;
        while self.holds_current_copies()? {
            if Instant::now() > deadline {
                return Err(DrainError::NotRelieved);
            }
            sleep(self.node.settings.heartbeat_timeout / 20).await;
        }
        Ok(())
    }

    /// Fails if one of them is the last of its slice.
    fn holds_current_copies(&self) -> Result<bool, DrainError> {
        let mut holds_any = false;
        for copy in self.copies() {
            let state = copy.state.lock();
            if state.role == Role::Acting && state.roles.standby.is_none() {
                return Err(DrainError::LastCopy { slice: copy.slice(), peer: copy.peer });
            }
            holds_any |= state.role != Role::Stale;
        }
        Ok(holds_any)
    }
}
