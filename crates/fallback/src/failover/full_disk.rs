//! Holds a write that a full disk has refused until the slice has failed over from that disk.
//! `node::disk_space` says when it will.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use understudy_host::probe;

use crate::copy::SliceCopy;
use crate::error::DiskFull;
use crate::machine::Machine;
use crate::messages::{DiskReport, DiskSpace, Request};

const FAILOVER_POLL_PERIOD: Duration = Duration::from_millis(50);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// For a write of the machine's own that this worker's disk has just refused. The disk may have
/// room again by the time of [`fail_over_from`], which must know that it was full.
pub fn note_full_disk<M: Machine>(copy: &SliceCopy<M>) {
    copy.node.measure_disk();
}

/// For a write that a disk has refused. If the slice is failing over from that disk, this waits
/// until it has, or until the disk has room again, and returns `Ok`: the write can be sent again.
pub async fn fail_over_from<M: Machine>(
    copy: &SliceCopy<M>,
    DiskFull(full): DiskFull,
) -> Result<(), DiskFull> {
    loop {
        let roles = copy.state.lock().roles;
        if full != copy.peer && full != copy.node.me.worker {
            // It was the third worker, or would have been.
            if roles.standby.is_some() || roles.third_worker.is_some_and(|it| it.worker != full) {
                return Ok(());
            }
            if copy.candidates.last_without_room(&copy.node.health.borrow()).is_some() {
                return Err(DiskFull(full));
            }
            sleep(FAILOVER_POLL_PERIOD).await;
            continue;
        }
        if roles.copies().all(|copy| copy.worker != full) {
            probe!("a write waits for a full disk to be left behind");
            return Ok(());
        }
        if roles.standby.is_none() {
            return Err(DiskFull(full));
        }
        // A peer that does not answer is about to lose its copy, or to take this one's.
        if let Ok(peer) = copy.node.ask(copy.peer, copy.slice.id, Request::DiskSpace).await {
            let own = copy.node.report_disk();
            let (refusing, other) = if full == copy.peer { (peer, own) } else { (own, peer) };
            match (refusing.space, other.space) {
                (DiskSpace::Full, DiskSpace::Ample) => {}
                (DiskSpace::Low | DiskSpace::Ample, _) if refusing.was_lately_full => return Ok(()),
                _ => return Err(DiskFull(full)),
            }
        }
        sleep(FAILOVER_POLL_PERIOD).await;
    }
}

/// The free bytes that the slice would have if this copy were left behind: those of the peer's
/// disk, or none if the peer has no current copy. `None` if the peer does not say.
pub async fn room_on_other_copy<M: Machine>(copy: &SliceCopy<M>) -> Option<u64> {
    if copy.state.lock().roles.standby.is_none() {
        return Some(0);
    }
    let report = copy.node.ask::<DiskReport>(copy.peer, copy.slice.id, Request::DiskSpace);
    Some(timeout(REPORT_TIMEOUT, report).await.ok()?.ok()?.free_bytes)
}
