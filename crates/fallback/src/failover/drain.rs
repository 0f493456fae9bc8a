//! Planned failover: a worker gives up all its copies before it is stopped.
//!
//! The worker only says in its heartbeat replies that it is leaving, and its peers do what they
//! would if its disk had stalled. So there is no second protocol. If both workers of a slice are
//! drained at once, the council's compare-and-swap leaves one of them with the slice, and that
//! one's drain fails.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{Instant, sleep};

use crate::copy::local::LocalCopies;
use crate::error::DrainError;
use crate::machine::{Machine, Role};

/// How many heartbeat timeouts the peers are given to take over.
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

/// True if any copy here is current. Fails if one is the last current copy of its slice.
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
