//! Sizes and timeouts. None of them bears on safety.

use std::time::Duration;

use tokio::sync::watch;
use understudy_placement::Site;

/// One worker's limits for replication. Workers need not agree on them.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Log that one worker keeps for missed-change records, before snapshots take its place.
    pub missed_change_budget: u64,
    /// The log is trimmed by checkpoints once it holds about this much.
    pub log_bytes: u64,
    /// Checkpoints are also due once a restart would have this much
    /// [work](crate::Machine::replay_work) to do, however small the log is.
    pub replay_work: u64,
    /// With less disk than this free, new writes are refused, so that old ones can still finish.
    pub disk_reserve: u64,
    /// A peer that answers nothing for this long is reported to the council.
    pub heartbeat_timeout: Duration,
    /// Whether so many workers share each core that their timers would take much of it. The worker
    /// then always wakes as seldom as an idle one does, which halves the 0.3% of a core that its
    /// timers take. It is off elsewhere, because upkeep then waits longer. A node turns it on above
    /// 16 workers a core. See `journal/overload.md`.
    pub is_crowded: bool,
    /// The least speed at which files are read in the background, to look for damage.
    pub scrub_bytes_per_second: u64,
    /// They are read faster if a pass and the rest before it would otherwise take longer than this.
    pub scrub_period: Duration,
    /// The pause before each pass of the scrub over all the files, or over the log.
    pub scrub_rest: Duration,
    /// Where each worker began, so that a third worker can be sought on a third machine and in a
    /// third rack. Empty if all share one machine.
    pub sites: Vec<Site>,
    /// Where each runs now, if workers may be moved.
    pub present_sites: Option<watch::Receiver<Vec<Site>>>,
    /// How fast a worker that has been moved fetches its files, from all its peers together.
    pub rebuild_bytes_per_second: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            missed_change_budget: 1 << 30,
            log_bytes: 128 << 20,
            replay_work: 1 << 20,
            disk_reserve: 64 << 20,
            heartbeat_timeout: Duration::from_secs(1),
            is_crowded: false,
            scrub_bytes_per_second: 4 << 20,
            scrub_period: Duration::from_secs(6 * 3600),
            scrub_rest: Duration::from_secs(600),
            sites: Vec::new(),
            present_sites: None,
            rebuild_bytes_per_second: u64::MAX,
        }
    }
}

/// A peer that answers, but makes nothing durable for this many ticks, is given up.
pub const STALL_TICKS: u32 = 8;

/// What nobody waits for goes to a slice's follower with the next write, or else once it has been
/// sent nothing for this many ticks.
pub const QUIET_TICKS: u32 = 6;

impl Settings {
    /// Timeouts are counted in ticks of this length and not read from a clock, so that a worker
    /// which was itself paused or starved does not wake up and blame its peers.
    pub(crate) fn tick(&self) -> Duration {
        self.heartbeat_timeout / 2
    }

    /// How long a disk or a worker's tasks may make no progress before the worker is evicted.
    pub(crate) fn stall_timeout(&self) -> Duration {
        self.tick() * STALL_TICKS
    }
}
