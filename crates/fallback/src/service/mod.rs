//! The crate's entry point: recovers one worker's copies, and starts the tasks that look after
//! them.

pub mod requests;
pub mod status;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, Sleep};
use understudy_council::Client;
use understudy_host::Host;
use understudy_placement::{Incarnation, Layout, Member, NodeId, Site, SliceId, WorkerId};

use crate::copy::SliceCopy;
use crate::copy::candidates::Candidates;
use crate::copy::local::LocalCopies;
use crate::error::{DrainError, StartError};
use crate::failover::drain::{self, Directory};
use crate::failover::reconfiguration;
use crate::log::{Log, LogFiles};
use crate::machine::Machine;
use crate::missed_changes::Budget;
use crate::node::Node;
use crate::node::stall_detector::StallDetector;
use crate::node::timers::AlignedTimers;
use crate::purge::{self, Obstacle};
use crate::recovery::{Recovered, recover};
use crate::replication::{receiving, sending};
use crate::scrub;
use crate::settings::Settings;
use crate::{catch_up, housekeeping, third_worker};

/// One worker's copies of its slices. Clones share everything.
pub struct Fallback<M: Machine> {
    local: LocalCopies<M>,
}

impl<M: Machine> Clone for Fallback<M> {
    fn clone(&self) -> Self {
        Fallback { local: self.local.clone() }
    }
}

impl<M: Machine> Fallback<M> {
    /// Recovers every copy from the disk, and serves `Ping`, `Replication` and `Transfer`. The
    /// copies are stale on return, and become current by themselves. `incarnation` is what the
    /// council's `register` gave.
    pub async fn start(
        host: Host,
        council: Client,
        incarnation: Incarnation,
        layout: Arc<Layout>,
        settings: Settings,
        context: Arc<M::Context>,
    ) -> Result<Fallback<M>, StartError> {
        let NodeId::Worker(worker) = host.node else { panic!("{} is not a worker", host.node) };
        let me = Member { worker, incarnation };
        let slices = layout.slices_on(worker).copied().collect();
        let Recovered {
            copies, third_copies, log_files, first_file, next_file, is_damaged, ..
        } = recover::<M>(&host, me, council.system(), slices, context.clone()).await?;
        // The council has been compared with the directory's mark, but that is saved a moment late.
        let map = council.map();
        if let Some(ahead) = copies.values().find(|it| it.last.epoch > map.roles(it.slice.id).epoch)
        {
            return Err(StartError::Foreign(format!(
                "its log of {} has a later epoch than the council has given out",
                ahead.slice.id
            )));
        }
        let log_files =
            LogFiles::open(host.clone(), settings.log_bytes, log_files, next_file).await?;
        let missed = copies.values().map(|copy| copy.missed);
        let node = Arc::new(Node {
            log: Log::new(host.clone(), incarnation, log_files),
            third_copies: Mutex::new(third_copies),
            missed_change_budget: Budget::new(settings.missed_change_budget, missed),
            started: Instant::now(),
            stall_detector: StallDetector::of_ticks_every(settings.tick()),
            takeovers: Default::default(),
            stranded: Default::default(),
            rebuild: Default::default(),
            timers: AlignedTimers::counting_from(host.origin_of_periods()),
            host,
            me,
            settings,
            council,
            health: Default::default(),
            heartbeat_answered: Default::default(),
            heartbeats_due: Default::default(),
            long_replies: Default::default(),
            outbox: Default::default(),
            outbox_filled: Default::default(),
            appended_lazily: Default::default(),
            sync_groups: Default::default(),
            leisurely_record: Default::default(),
            review_roles: Default::default(),
            disk_space: Default::default(),
            leaving: Default::default(),
            failovers: Default::default(),
            first_file: Default::default(),
        });
        let copies = copies.into_iter().map(|(slice, recovered)| {
            let candidates =
                Candidates::of(&layout, &recovered.slice, worker, &node.settings.sites);
            (slice, Arc::new(SliceCopy::new(node.clone(), context.clone(), candidates, recovered)))
        });
        let local = LocalCopies { copies: Arc::new(copies.collect()), node: node.clone() };

        start_log(&local);
        node.log_summary(first_file).await;
        node.measure_disk();
        let peers =
            layout.members(layout.cluster_of(worker)).iter().filter(|member| **member != worker);
        peers.for_each(|peer| node.watch(*peer));
        if let Some(mut sites) = node.settings.present_sites.clone() {
            locate_candidates(&local, &sites.borrow_and_update());
            node.host.spawn(follow_sites(local.clone(), sites));
        }
        start_replication(&local, is_damaged);
        Ok(Fallback { local })
    }

    /// Sleeps for about `period`, between two rounds of a periodic task. It ends when the worker's
    /// other tasks wake, so that an idle worker wakes seldom.
    pub fn sleep_aligned(&self, period: Duration) -> Sleep {
        self.local.node.sleep_aligned(period)
    }

    /// Like [`sleep_aligned`](Self::sleep_aligned), but sleeps for longer while nothing is being
    /// written.
    pub fn sleep_aligned_or_idle(&self, period: Duration) -> Sleep {
        self.sleep_aligned(if self.local.node.is_idle() {
            period.max(self.local.node.settings.heartbeat_timeout)
        } else {
            period
        })
    }

    /// Whether a peer is late with its answer to a heartbeat, and so may be about to fail over.
    pub fn is_overdue(&self, peer: WorkerId) -> bool {
        self.local.node.is_overdue(peer)
    }

    /// This worker's copy of the slice, or `None` if the layout gives it none.
    pub fn copy(&self, slice: SliceId) -> Option<&Arc<SliceCopy<M>>> {
        self.local.copy(slice)
    }

    /// All of this worker's copies, current or stale, in the order of their slices.
    pub fn copies(&self) -> impl Iterator<Item = &Arc<SliceCopy<M>>> {
        self.local.copies()
    }

    /// Fails if a [purge](Self::purge) would do so at once.
    pub async fn may_purge(&self) -> Result<(), Obstacle> {
        purge::may_purge(&self.local).await
    }

    /// Returns once the disk has nothing from before the call, but for what the copies' states
    /// name. It fails if that makes no progress for as long as `patience`.
    pub async fn purge(&self, patience: Duration) -> Result<(), Obstacle> {
        purge::purge(&self.local, patience).await
    }

    /// Returns up every copy, so that the worker can be stopped without a failure being seen.
    ///
    /// On success no copy here is current, or will become so. On failure the worker carries on, and
    /// catches up with whatever it had given up.
    pub async fn drain(&self) -> Result<(), DrainError> {
        drain::drain(&self.local, Directory::Stays).await
    }

    /// Like [`drain`](Self::drain), but other workers must also have fetched the records that this
    /// one keeps as a third worker.
    pub async fn drain_for_move(&self) -> Result<(), DrainError> {
        drain::drain(&self.local, Directory::IsLeft).await
    }
}

/// A worker that is moved onto this one's machine must no longer be chosen as its third worker.
async fn follow_sites<M: Machine>(local: LocalCopies<M>, mut sites: watch::Receiver<Vec<Site>>) {
    while sites.changed().await.is_ok() {
        locate_candidates(&local, &sites.borrow_and_update());
    }
}

fn locate_candidates<M: Machine>(local: &LocalCopies<M>, sites: &[Site]) {
    local.copies().for_each(|copy| copy.candidates.locate(local.node.me.worker, sites));
    local.node.review_roles.notify_one();
}

fn start_log<M: Machine>(local: &LocalCopies<M>) {
    let LocalCopies { node, copies } = local.clone();
    local.node.host.spawn(async move {
        let synced =
            |slice, record| copies.get(&slice).into_iter().for_each(|copy| copy.log_synced(record));
        node.log.write_batches(synced).await;
    });
    let node = local.node.clone();
    local.node.host.spawn(async move { node.log.files.make_spares().await });
}

fn start_replication<M: Machine>(local: &LocalCopies<M>, damaged: bool) {
    let (host, map) = (&local.node.host, local.node.council.map());
    for copy in local.copies() {
        copy.adopt_roles(*map.roles(copy.slice()));
        host.spawn(catch_up::stay_current(copy.clone()));
        host.spawn(reconfiguration::confirm_lack_of_third_worker(copy.clone()));
    }
    local.node.stall_detector.tick();
    receiving::serve_replication(local);
    requests::serve_requests(local);
    local.node.serve_heartbeats();
    host.spawn(sending::send_entries(local.clone()));
    host.spawn(sending::sync_lazy_entries(local.clone()));
    if !host.network.leisure().is_zero() {
        host.spawn(sending::sync_at_leisure(local.node.clone()));
    }
    host.spawn(reconfiguration::follow_council(local.clone()));
    host.spawn(reconfiguration::review_roles(local.clone()));
    host.spawn(reconfiguration::confirm_loss_of_other_machines(local.clone()));
    host.spawn(housekeeping::trim_log(local.clone(), damaged));
    host.spawn(housekeeping::sweep_files(local.clone()));
    host.spawn(scrub::scrub_files(local.clone()));
    host.spawn(scrub::scrub_log(local.clone()));
    host.spawn(third_worker::clean_third_copies(local.clone()));
}
