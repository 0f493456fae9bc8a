//! Holds a write that a full disk has refused until the slice has failed over from that disk.
//! `node::disk_space` says when it will.

use std::future::ready;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use understudy_host::probe;
use understudy_placement::WorkerId;

use crate::copy::SliceCopy;
use crate::error::DiskFull;
use crate::files::transfer;
use crate::machine::Machine;
use crate::messages::{DiskReport, DiskSpace, Request};

const FAILOVER_POLL_PERIOD: Duration = Duration::from_millis(50);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// For a file of the machine's own that this worker's disk has just failed to create or write.
/// Returns true if that was for lack of room. If the disk itself is at fault, the worker halts.
pub fn note_failed_write<M: Machine>(copy: &SliceCopy<M>, error: &io::Error) -> bool {
    copy.node.note_failed_write(error)
}

/// For a write that a disk has refused. If the slice is failing over from that disk, this waits
/// until it has, or until the disk has room again, and returns `Ok`: the write can be sent again.
pub async fn fail_over_from<M: Machine>(
    copy: &SliceCopy<M>,
    DiskFull(full): DiskFull,
) -> Result<(), DiskFull> {
    // After a pause, the peer may long have forgotten the lack of room that it last reported.
    let was_reported_full = full == copy.peer && copy.node.health.borrow().is_full(full);
    loop {
        let roles = copy.state.lock().roles;
        if full != copy.peer && full != copy.node.me.worker {
            // It was the third worker, or would have been.
            let is_short = copy.node.health.borrow().is_short_of_room(full);
            let has_usable = roles.third_worker.is_some_and(|it| it.worker != full || !is_short);
            if roles.standby.is_some() || has_usable {
                return Ok(());
            }
            // A candidate that only this worker cannot hear may yet take the record.
            let published = *copy.published.borrow();
            let is_settled = published.is_stranded || !published.awaits_third_worker;
            let last = copy.candidates.last_without_room(&copy.node.health.borrow());
            if is_settled && last.is_some() && !has_a_candidate_found_room(copy).await {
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
            let has_room = has_been_given_room(copy.node.measure_disk());
            return if has_room { Ok(()) } else { Err(DiskFull(full)) };
        }
        // A peer that does not answer is about to lose its copy, or to take this one's.
        let asked = transfer::ask_during(copy, roles.epoch, copy.peer, Request::DiskSpace).await;
        if let Some(Ok(peer)) = asked {
            let own = copy.node.measure_disk();
            let (refusing, other) = if full == copy.peer { (peer, own) } else { (own, peer) };
            if has_been_given_room(refusing)
                || was_reported_full && !refusing.space.refuses_writes()
            {
                return Ok(());
            }
            // A disk that is only short is kept while no third worker could take its place.
            let is_needed = refusing.space != DiskSpace::Full
                && copy.candidates.are_all_unfit(&copy.node.health.borrow());
            if is_needed || !other.can_relieve(refusing.space) {
                return Err(DiskFull(full));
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
    Some(ask_for_report(copy, copy.peer).await?.free_bytes)
}

/// Whether a possible third worker that was full at its last heartbeat is so no longer. That
/// heartbeat can be of any age, if this worker has just woken from a pause.
async fn has_a_candidate_found_room<M: Machine>(copy: &SliceCopy<M>) -> bool {
    let reports: FuturesUnordered<_> = {
        let health = copy.node.health.borrow();
        let full = copy.candidates.all().filter(|&it| health.is_heard(it) && health.is_full(it));
        full.map(|it| ask_for_report(copy, it)).collect()
    };
    reports.any(|report| ready(report.is_some_and(|it| it.space != DiskSpace::Full))).await
}

async fn ask_for_report<M: Machine>(copy: &SliceCopy<M>, worker: WorkerId) -> Option<DiskReport> {
    let report = copy.node.ask(worker, copy.slice.id, Request::DiskSpace);
    timeout(REPORT_TIMEOUT, report).await.ok()?.ok()
}

fn has_been_given_room(disk: DiskReport) -> bool {
    disk.was_lately_full && !disk.space.refuses_writes()
}
