//! What happens as a disk fills.
//!
//! `disk_reserve` marks two levels. Below twice the reserve, large writes are refused, so that a
//! statement which is filling the disk fails before anybody else does. Below the reserve itself the
//! disk is full, and takes no new writes at all.
//!
//! A full disk is one worker's failure. So a peer that has ample space leaves the worker behind, as
//! it would a dead one, and the writes that the full disk refused are sent again. If the peer has
//! no space either, a failover would gain nothing and cost a copy. Then both stay current, reads go
//! on, and writes fail.

use std::time::Duration;

use tokio::time::Instant;

use crate::messages::{DiskReport, DiskSpace};
use crate::node::Node;

/// For how long news of a full disk may still refuse writes, after the disk has been given room.
const FULL_DISK_MEMORY: Duration = Duration::from_secs(2);

/// What a worker has found by measuring its own disk.
#[derive(Default)]
pub struct DiskMeasurements {
    space: DiskSpace,
    full_at: Option<Instant>,
}

impl Node {
    /// Measures the disk now. Workers may share one, and would take a peer's for the fuller if they
    /// compared it with an earlier measurement of their own.
    pub fn measure_disk(&self) -> DiskSpace {
        let reserve = self.settings.disk_reserve;
        let space = match self.host.disk.free_bytes() {
            Ok(free) if free < reserve => DiskSpace::Full,
            Ok(free) if free < reserve.saturating_mul(2) => DiskSpace::Low,
            _ => DiskSpace::Ample,
        };
        let is_full = space == DiskSpace::Full;
        let mut last = self.disk_space.lock();
        last.full_at = is_full.then(Instant::now).or(last.full_at);
        if std::mem::replace(&mut last.space, space) != space && is_full {
            let worker = self.me.worker;
            tracing::warn!(%worker, "the disk is nearly full: it takes no new writes");
        }
        space
    }

    /// Measures the disk, for a primary that must decide whether to send a refused write again.
    pub fn report_disk(&self) -> DiskReport {
        let space = self.measure_disk();
        let was_lately_full =
            self.disk_space.lock().full_at.is_some_and(|at| at.elapsed() < FULL_DISK_MEMORY);
        let free_bytes = self.host.disk.free_bytes().unwrap_or(u64::MAX);
        DiskReport { space, was_lately_full, free_bytes }
    }

    /// As of the last measurement, which is at most a tick old.
    pub fn is_disk_full(&self) -> bool {
        self.disk_space.lock().space == DiskSpace::Full
    }

    /// What to tell peers in a heartbeat reply. The disk is measured again only if it was full,
    /// since that is the news that has consequences.
    pub fn disk_space_to_report(&self) -> DiskSpace {
        let last = self.disk_space.lock().space;
        if last == DiskSpace::Full { self.measure_disk() } else { last }
    }

    /// Whether to leave a peer behind for its lack of space. One that `was_left_behind` stays so
    /// until it has ample space again, or else catching up would fill its disk at once.
    pub fn should_leave_behind(&self, peer: DiskSpace, was_left_behind: bool) -> bool {
        (peer == DiskSpace::Full || (peer == DiskSpace::Low && was_left_behind))
            && self.measure_disk() == DiskSpace::Ample
    }
}
