//! Planned failover: a worker gives up all its copies before it is stopped.
//!
//! The worker only says in its heartbeat replies that it is leaving, and its peers do what they
//! would if its disk had stalled. So there is no second protocol. If both workers of a slice are
//! drained at once, the council's compare-and-swap leaves one of them with the slice, and that
//! one's drain fails.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use understudy_placement::NodeId;

use crate::copy::SliceCopy;
use crate::copy::local::LocalCopies;
use crate::error::DrainError;
use crate::machine::Machine;
use crate::messages::Request;
use crate::node::Node;
use crate::node::health::Fault;

/// How many heartbeat timeouts the peers are given to take over.
const DRAIN_TIMEOUTS: u32 = 20;
/// How many a survivor is given to say that it acts, since it may only just have taken over.
const SURVIVOR_TIMEOUTS: u32 = 4;

/// What becomes of the directory of a worker that is drained.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Directory {
    Stays,
    IsLeft,
}

pub(crate) async fn drain<M: Machine>(
    local: &LocalCopies<M>,
    directory: Directory,
) -> Result<(), DrainError> {
    holds_current_copies(local)?;
    wait_for_records(local, Directory::Stays, SURVIVOR_TIMEOUTS).await?;
    if local.node.leaving.swap(true, Relaxed) {
        return Err(DrainError::Underway);
    }
    let mut relieved = wait_until_relieved(local).await;
    if relieved.is_ok() && directory == Directory::IsLeft {
        relieved = wait_for_records(local, directory, DRAIN_TIMEOUTS).await;
    }
    local.node.leaving.store(relieved.is_ok(), Relaxed);
    relieved
}

async fn wait_until_relieved<M: Machine>(local: &LocalCopies<M>) -> Result<(), DrainError> {
    let deadline = Instant::now() + local.node.settings.heartbeat_timeout * DRAIN_TIMEOUTS;
    while holds_current_copies(local)? || !peers_are_acting(local).await {
        if Instant::now() > deadline {
            return Err(DrainError::NotRelieved);
        }
        sleep(local.node.settings.heartbeat_timeout / 20).await;
    }
    Ok(())
}

async fn wait_for_records<M: Machine>(
    local: &LocalCopies<M>,
    directory: Directory,
    timeouts: u32,
) -> Result<(), DrainError> {
    let deadline = Instant::now() + local.node.settings.heartbeat_timeout * timeouts;
    loop {
        let outcome = require_spare_records(&local.node, directory).await;
        if outcome.is_ok() || Instant::now() > deadline {
            return outcome;
        }
        holds_current_copies(local)?;
        sleep(local.node.settings.heartbeat_timeout / 20).await;
    }
}

/// Fails if some slice cannot do without a record that this worker keeps, whether or not the roles
/// still name it as the third worker.
async fn require_spare_records(node: &Node, directory: Directory) -> Result<(), DrainError> {
    let slices = Vec::from_iter(node.third_copies.lock().records.keys().copied());
    if !slices.is_empty() {
        node.council.refresh_slices(slices.clone()).await.map_err(|_| DrainError::NotRelieved)?;
    }
    let map = node.council.map();
    for slice in slices.into_iter().filter(|&slice| map.roles(slice).standby.is_none()) {
        let survivor = map.roles(slice).acting.worker;
        let asked = node.ask::<Option<bool>>(survivor, slice, Request::IsRecordRelieved);
        match timeout(node.settings.heartbeat_timeout, asked).await {
            Ok(Ok(Some(false))) if directory == Directory::IsLeft => {
                return Err(DrainError::RecordNotRelieved(slice));
            }
            Ok(Ok(Some(_))) => {}
            _ => return Err(DrainError::SurvivorIsLost { slice, survivor }),
        }
    }
    Ok(())
}

/// The survivor's answer to `keeper`. A new third worker has the earlier commits once an entry has
/// been committed under it. If none is to be had, there is nobody to wait for.
pub(crate) fn is_record_relieved<M: Machine>(copy: &SliceCopy<M>, keeper: NodeId) -> Option<bool> {
    let state = copy.state.lock();
    let (roles, primary) = (state.roles, state.primary.as_ref()?);
    let has_all = primary.committed_in >= roles.epoch;
    Some(roles.third_worker.is_none_or(|third| keeper != third.worker.into() && has_all))
}

/// True if the roles name any copy here. Fails if one is the last of its slice.
///
/// It goes by the worker and not by its process. After a restart the copies are stale, and yet
/// their disk may be the only one with the latest commits.
fn holds_current_copies<M: Machine>(local: &LocalCopies<M>) -> Result<bool, DrainError> {
    let mut holds_any = false;
    for copy in local.copies() {
        let (roles, claimed_in) = {
            let state = copy.state.lock();
            (state.roles, state.claimed_in)
        };
        let is_named = roles.copies().any(|member| member.worker != copy.peer);
        let peer = roles.copies().find(|member| member.worker == copy.peer);
        let fault = peer.and_then(|peer| local.node.health.borrow().fault(peer));
        let (slice, is_peer_named, peer) = (copy.slice(), peer.is_some(), copy.peer);
        if !is_peer_named {
            return Err(DrainError::LastCopy { slice, peer });
        }
        if !is_named && fault.is_some_and(Fault::stops_commits) {
            return Err(DrainError::PeerIsLost { slice, peer });
        }
        holds_any |= is_named || claimed_in == Some(roles.epoch);
    }
    Ok(holds_any)
}

/// A worker that has only just started has yet to notice that a peer is lost, so it asks.
async fn peers_are_acting<M: Machine>(local: &LocalCopies<M>) -> bool {
    let node = &local.node;
    let asked = local.copies().map(|copy| node.ask(copy.peer, copy.slice(), Request::IsActing));
    let answers = timeout(node.settings.heartbeat_timeout, join_all(asked)).await;
    answers.is_ok_and(|answers| answers.iter().all(|answer| matches!(answer, Ok(true))))
}
