//! What a worker believes about the health of the few others that it depends on. `heartbeats` keeps
//! it up to date.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;
use understudy_council::Suspicion;
use understudy_placement::{Incarnation, Member, WorkerId};

/// For how long other third workers are preferred to one that had no room for a file.
const SHORTAGE_MEMORY: Duration = Duration::from_secs(60);

/// Why a member cannot be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Connections to it are refused.
    Dead,
    /// It has not answered a heartbeat in time.
    Silent,
    /// It can be called, but its own calls get through to nobody.
    CannotCall,
    /// Its process runs, but its tasks do not.
    Stuck,
    /// A later incarnation of its worker is running.
    Restarted,
    /// It reports that its own disk is slow.
    SlowDisk,
    /// Its disk works, but a sync has taken so long that it would set the pace of every commit.
    LaggingDisk,
    /// It reports that its disk has left a call unanswered for seconds.
    HungDisk,
    /// It answers heartbeats, but acknowledges no syncs.
    Stalled,
    /// It has refused log entries.
    Refusing,
    /// An operator is draining it.
    Leaving,
    /// The council has found that its machine loses packets, or that it keeps falling silent.
    Quarantined,
    /// Its disk is full or has refused a large write, and the observer's has room.
    DiskFull,
}

impl Fault {
    /// Whether the fault could as well be the observer's, so that the council must look for itself.
    pub fn needs_corroboration(self) -> bool {
        matches!(
            self,
            Fault::Dead | Fault::Silent | Fault::CannotCall | Fault::Stuck | Fault::Stalled
        )
    }
}

impl Fault {
    /// Whether a slice whose only current copy has this fault stands still, so that the evicted
    /// copy should take over.
    pub fn stops_commits(self) -> bool {
        self.needs_corroboration()
            || matches!(self, Fault::Restarted | Fault::SlowDisk | Fault::HungDisk)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Fault::Dead => "refuses connections",
            Fault::Silent => "does not answer heartbeats",
            Fault::CannotCall => "answers heartbeats but can call nobody",
            Fault::Stuck => "answers heartbeats but does nothing else",
            Fault::Restarted => "has restarted",
            Fault::SlowDisk => "reports that its disk has stalled",
            Fault::LaggingDisk => "reports that its disk is slow",
            Fault::HungDisk => "reports that its disk has hung",
            Fault::Stalled => "answers heartbeats but makes nothing durable",
            Fault::Refusing => "refuses the log",
            Fault::Leaving => "is being drained",
            Fault::Quarantined => "is in quarantine",
            Fault::DiskFull => "reports that its disk is full",
        })
    }
}

/// What is known of one watched worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WorkerHealth {
    /// The latest incarnation that has been heard of.
    pub incarnation: Incarnation,
    pub fault: Option<Fault>,
    pub disk_full: bool,
    pub(super) short_of_room_at: Option<Instant>,
    pub(super) busy: bool,
    /// That incarnation has answered a heartbeat.
    pub(super) has_answered: bool,
    /// The council's members could not reach it either when last asked, or have quarantined it.
    pub(super) is_down_for_all: bool,
    /// How many of its faults have ended.
    pub(super) recoveries: u32,
}

/// The health of each watched worker.
#[derive(Clone, Debug, Default)]
pub struct Health(pub BTreeMap<WorkerId, WorkerHealth>);

impl Health {
    /// A member is given the benefit of the doubt until something is known against it.
    pub fn fault(&self, member: Member) -> Option<Fault> {
        let condition = self.0.get(&member.worker)?;
        match condition.incarnation.cmp(&member.incarnation) {
            std::cmp::Ordering::Greater => Some(Fault::Restarted),
            std::cmp::Ordering::Equal => condition.fault,
            std::cmp::Ordering::Less => None,
        }
    }

    /// The worker's running incarnation, if it is known to be fit to be a third worker. One that is
    /// in quarantine, slow or short of room is, since the slice can commit nothing without.
    pub fn fit(&self, worker: WorkerId) -> Option<Member> {
        let WorkerHealth { incarnation, fault, disk_full, .. } = *self.0.get(&worker)?;
        let is_up =
            matches!(fault, None | Some(Fault::Quarantined | Fault::DiskFull | Fault::LaggingDisk));
        (incarnation != Incarnation::default() && is_up && !disk_full)
            .then_some(Member { worker, incarnation })
    }

    /// Whether an answer from the worker may never come.
    pub fn is_unreachable(&self, worker: WorkerId) -> bool {
        self.0
            .get(&worker)
            .and_then(|condition| condition.fault)
            .is_some_and(|fault| fault.needs_corroboration() || fault == Fault::HungDisk)
    }

    pub fn suspicion(&self, suspect: WorkerId) -> Suspicion {
        Suspicion {
            suspect,
            episode: self.0.get(&suspect).map_or(0, |condition| condition.recoveries),
        }
    }

    pub fn has_answered(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|condition| condition.has_answered)
    }

    pub fn is_busy(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|condition| condition.busy)
    }

    /// Its disk is full, or has lately had no room for a file of a missed-change record.
    pub fn is_short_of_room(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|it| {
            it.disk_full
                || it.fault == Some(Fault::DiskFull)
                || it.short_of_room_at.is_some_and(|at| at.elapsed() < SHORTAGE_MEMORY)
        })
    }

    /// Nothing is known against it as a third worker, though it may not have been heard yet.
    pub fn is_promising(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_none_or(|it| it.fault.is_none()) && !self.is_short_of_room(worker)
    }

    /// Whether it is no good third worker for a reason that cannot be the observer's own link: it
    /// has said so itself, or the council cannot reach it either.
    pub fn is_ruled_out(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|it| match self.is_heard(worker) {
            true => !self.is_promising(worker),
            false => it.is_down_for_all,
        })
    }

    /// It answers this worker's heartbeats.
    pub fn is_heard(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|it| {
            it.has_answered && !matches!(it.fault, Some(Fault::Dead | Fault::Silent))
        })
    }

    pub fn is_full(&self, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|condition| condition.disk_full)
    }
}

/// Resolves once `worker` seems dead, silent or hung.
pub async fn unreachable(health: &watch::Sender<Health>, worker: WorkerId) {
    _ = health.subscribe().wait_for(|health| health.is_unreachable(worker)).await;
}
