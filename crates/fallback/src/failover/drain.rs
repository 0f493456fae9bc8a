//! A planned failover: a worker gives up all its copies before it is stopped.
//!
//! It only says in its heartbeats that it is leaving, and its peers do what they would if its disk had stalled. So
//! there is no second protocol, and the council's compare-and-swap leaves every slice a current copy even if both
//! of its workers are drained at once. The one that is left with it then stays.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{Instant, sleep};

use crate::copy::local::LocalCopies;
use crate::error::DrainError;
use crate::machine::{Machine, Role};

/// How many silences the peers are given.
const DRAIN_TIMEOUTS: u32 = 20;

pub(crate) async fn drain<M: Machine>(local: &LocalCopies<M>) -> Result<(), DrainError> {
    holds_current_copies(local)?;
    if local.node.leaving.swap(true, Relaxed) {
        return Err(DrainError::Underway);
    }
    let relieved = wait_until_relieved(local).await;
    local.node.leaving.store(relieved.is_ok(), Relaxed);
    relieved
}

async fn wait_until_relieved<M: Machine>(local: &LocalCopies<M>) -> Result<(), DrainError> {
    let deadline = Instant::now() + local.node.settings.heartbeat_timeout * DRAIN_TIMEOUTS;
    while holds_current_copies(local)? {
        if Instant::now() > deadline {
            return Err(DrainError::NotRelieved);
        }
        sleep(local.node.settings.heartbeat_timeout / 20).await;
    }
    Ok(())
}

/// Fails if one of them is the last of its slice.
fn holds_current_copies<M: Machine>(local: &LocalCopies<M>) -> Result<bool, DrainError> {
    let mut holds_any = false;
    for copy in local.copies() {
        let state = copy.state.lock();
        if state.role == Role::Acting && state.roles.standby.is_none() {
            return Err(DrainError::LastCopy { slice: copy.slice(), peer: copy.peer });
        }
        holds_any |= state.role != Role::Stale;
    }
    Ok(holds_any)
}
