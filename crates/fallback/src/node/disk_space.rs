//! What happens as a disk fills, or refuses a file.
//!
//! `disk_reserve` marks two levels. Below twice the reserve, large writes are refused, so that a
//! statement which is filling the disk fails before anybody else does. Below the reserve itself the
//! disk is full, and takes no new writes at all. A disk is *short* if it has just refused a large
//! write or run out in the middle of one, or takes no new file although it has free bytes, as when
//! it is out of inodes or quota, or the process is out of file descriptors.
//!
//! A disk that is full or short is one worker's failure. So a peer that has room leaves the
//! worker behind, as it would a dead one, and the writes that the disk refused are sent again. If
//! the peer has no space either, a failover would gain nothing and cost a copy. Then both stay
//! current, reads go on, and writes fail.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_host::{is_exhaustion, probe};

use crate::durable::is_full;
use crate::messages::{DiskReport, DiskSpace};
use crate::node::Node;

/// For how long news of a full disk may still refuse writes, after the disk has been given room.
const FULL_DISK_MEMORY: Duration = Duration::from_secs(2);
/// For how long a refused write keeps the disk short, if it gets no more room.
/// A failover takes less.
const REFUSAL_MEMORY: Duration = Duration::from_secs(5);
/// Other slices' writes are under way too, and other workers may share the disk.
const WRITES_AT_ONCE: u64 = 8;
/// A disk that takes another's writes must have this fraction of the reserve more than they need.
const SPARE_FRACTION: u64 = 16;
const TRIAL_FILE: &str = "trial";
const MAX_TRIAL_BYTES: u64 = 4 << 20;

/// What a worker has found by measuring its own disk.
#[derive(Default)]
pub struct DiskMeasurements {
    found: Mutex<Found>,
    /// Held while the trial file exists.
    trial: Mutex<()>,
}

#[derive(Default)]
struct Found {
    space: DiskSpace,
    full_at: Option<Instant>,
    /// The free bytes that the last write to be refused would have needed, and when that was.
    refused: Option<(u64, Instant)>,
    /// The last trial file could not be written.
    refuses_files: bool,
    /// Since when every tick has found the worker without the means to open a file.
    exhausted_since: Option<Instant>,
}

impl DiskSpace {
    pub fn refuses_writes(self) -> bool {
        matches!(self, DiskSpace::Full | DiskSpace::Short { .. })
    }
}

impl DiskReport {
    /// Whether this disk would take what the other refuses. It must have something to spare, so
    /// that workers whose disks fill together do not take turns at leaving each other behind.
    pub fn can_relieve(&self, other: DiskSpace) -> bool {
        match other {
            _ if self.space.refuses_writes() => false,
            DiskSpace::Full => self.has_spare_room,
            DiskSpace::Short { needed } => self.free_bytes >= needed,
            DiskSpace::Low | DiskSpace::Ample => false,
        }
    }
}

impl Node {
    /// Measures the disk now. Workers may share one, and would take a peer's for the fuller if they
    /// compared it with an earlier measurement of their own.
    pub fn measure_disk(&self) -> DiskReport {
        let (reserve, free) = (self.settings.disk_reserve, self.free_bytes());
        let found = &mut *self.disk_space.found.lock();
        let with_spare = |needed: u64| needed.saturating_add(reserve / SPARE_FRACTION);
        let space = match found.refused {
            _ if free < reserve => DiskSpace::Full,
            _ if found.refuses_files => DiskSpace::Short { needed: with_spare(reserve) },
            Some((needed, at)) if free < needed && at.elapsed() < REFUSAL_MEMORY => {
                DiskSpace::Short { needed: with_spare(needed) }
            }
            _ if free < reserve.saturating_mul(2) => DiskSpace::Low,
            _ => DiskSpace::Ample,
        };
        // Writes were refused on the last measurement until now, however long a pause came between.
        if space.refuses_writes() || found.space.refuses_writes() {
            found.full_at = Some(Instant::now());
        }
        if std::mem::replace(&mut found.space, space) != space && space == DiskSpace::Full {
            let worker = self.me.worker;
            tracing::warn!(%worker, "the disk is nearly full: it takes no new writes");
        }
        let was_lately_full = found.full_at.is_some_and(|at| at.elapsed() < FULL_DISK_MEMORY);
        DiskReport {
            space,
            was_lately_full,
            free_bytes: free,
            has_spare_room: free >= with_spare(reserve),
        }
    }

    /// Called at every tick.
    pub fn review_disk(&self) {
        // Without a descriptor it can read no file and take no connection, so no write may show it.
        let is_exhausted = self.host.disk.open(TRIAL_FILE).is_err_and(|it| is_exhaustion(&it));
        let refuses_files = {
            let mut found = self.disk_space.found.lock();
            let since = found.exhausted_since.unwrap_or_else(Instant::now);
            found.exhausted_since = is_exhausted.then_some(since);
            found.refuses_files
        };
        if is_exhausted || refuses_files {
            self.try_a_file();
        }
        self.measure_disk();
    }

    /// For how long the worker has been without the means to open a file.
    pub fn exhausted_for(&self) -> Duration {
        self.disk_space.found.lock().exhausted_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// As of the last measurement, which is at most a tick old.
    pub fn is_disk_full(&self) -> bool {
        self.disk_space.found.lock().space == DiskSpace::Full
    }

    /// Likewise.
    pub fn is_disk_short(&self) -> bool {
        matches!(self.disk_space.found.lock().space, DiskSpace::Short { .. })
    }

    /// What to tell peers in a heartbeat reply. The disk is measured again only if it refused
    /// writes, since that is the news that has consequences.
    pub fn disk_space_to_report(&self) -> DiskSpace {
        let last = self.disk_space.found.lock().space;
        if last.refuses_writes() { self.measure_disk().space } else { last }
    }

    /// Whether to leave a peer behind for its lack of space. One that `was_left_behind` stays so
    /// until it has ample space again, or else catching up would fill its disk at once.
    pub fn should_leave_behind(&self, peer: DiskSpace, was_left_behind: bool) -> bool {
        if peer == DiskSpace::Ample || !(was_left_behind || peer.refuses_writes()) {
            return false;
        }
        let own = self.measure_disk();
        own.can_relieve(peer) || (was_left_behind && own.space == DiskSpace::Ample)
    }

    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.free_bytes() >= self.needed_for(bytes)
    }

    /// Like [`has_room_for`](Self::has_room_for), for a write that a client is waiting for. If it
    /// is refused, the disk is short.
    pub fn admits_large_write(&self, bytes: u64) -> bool {
        let has_room = self.has_room_for(bytes);
        if !has_room {
            self.disk_space.found.lock().refused = Some((self.needed_for(bytes), Instant::now()));
            self.measure_disk();
        }
        has_room
    }

    /// For a file that could not be created or written. Returns true if that was for lack of room.
    /// A disk that fails otherwise would fail every write that needs a file for as long as the
    /// worker kept its copies, so the worker halts, as after a failed sync.
    pub fn note_failed_write(&self, error: &io::Error) -> bool {
        if is_full(error) {
            // Measured now, because the disk may have room again by the time that the error is
            // judged.
            if !self.measure_disk().space.refuses_writes() {
                self.try_a_file();
            }
            if !self.measure_disk().space.refuses_writes() {
                // The write has given its bytes back, but they were too few for it.
                let needed = self.free_bytes().saturating_add(1).max(self.needed_for(0));
                self.disk_space.found.lock().refused = Some((needed, Instant::now()));
                self.measure_disk();
            }
        } else if is_exhaustion(error) {
            // It may be overloaded. If it halted, its peer would be next.
            self.try_a_file();
            self.measure_disk();
        } else if error.kind() != io::ErrorKind::NotFound {
            probe!("a worker halts because it cannot write a file");
            let (host, reason) = (self.host.clone(), format!("cannot write a file: {error}"));
            self.host.spawn(async move { host.halt(reason).await });
        }
        is_full(error)
    }

    fn free_bytes(&self) -> u64 {
        self.host.disk.free_bytes().unwrap_or(u64::MAX)
    }

    /// A large write must leave a second reserve, so that it is refused while small ones still have
    /// room.
    fn needed_for(&self, bytes: u64) -> u64 {
        self.settings.disk_reserve.saturating_mul(2).saturating_add(WRITES_AT_ONCE * bytes)
    }

    /// The count of free bytes shows neither a lack of inodes nor a quota.
    fn try_a_file(&self) {
        let (disk, _turn) = (&self.host.disk, self.disk_space.trial.lock());
        let zeros = vec![0; (self.settings.disk_reserve / 4).min(MAX_TRIAL_BYTES) as usize];
        let written = disk.create(TRIAL_FILE).and_then(|file| file.write_at(0, &zeros));
        _ = disk.remove(TRIAL_FILE);
        let found = &mut *self.disk_space.found.lock();
        if !std::mem::replace(&mut found.refuses_files, written.is_err())
            && let Err(error) = written
        {
            tracing::warn!(worker = %self.me.worker, %error, "the disk takes no new files");
        }
    }
}
