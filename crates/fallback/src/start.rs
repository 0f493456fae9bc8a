//! Assembles one worker's copies, and starts the tasks that look after them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, Sleep};
use understudy_council::Client;
use understudy_host::Host;
use understudy_placement::{Incarnation, Layout, Member, NodeId, SliceId};

use crate::failover::Candidates;
use crate::lateness::StallDetector;
use crate::log::{Log, LogFiles};
use crate::missed_changes::Budget;
use crate::node::Node;
use crate::recovery::{Recovered, recover};
use crate::rhythm::AlignedTimers;
use crate::{Machine, Settings, SliceCopy, StartError};

/// One worker's copies of its slices. Clones share everything.
pub struct Fallback<M: Machine> {
    pub(crate) node: Arc<Node>,
    pub(crate) copies: Arc<BTreeMap<SliceId, Arc<SliceCopy<M>>>>,
}

impl<M: Machine> Clone for Fallback<M> {
    fn clone(&self) -> Self {
        Fallback { node: self.node.clone(), copies: self.copies.clone() }
    }
}

impl<M: Machine> Fallback<M> {
    /// Recovers every copy from the disk, and serves `Ping`, `Replication` and `Transfer`. The copies are
    /// stale on return, and become current by themselves. `incarnation` is what the council's `register` gave.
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
            copies,
            mut witness_state,
            third_copies,
            log_files,
            first_file,
            next_file,
            damaged,
            ..
        } = recover::<M>(&host, me, slices, context.clone()).await?;
        witness_state.begin(incarnation);
        let log_files = LogFiles::open(host.clone(), settings.log_bytes, log_files, next_file).await?;
        let missed = copies.values().map(|copy| copy.missed);
        let node = Arc::new(Node {
            log: Log::new(host.clone(), incarnation, log_files),
            witness_state: Mutex::new(witness_state),
            third_copies: Mutex::new(third_copies),
            missed_change_budget: Budget::new(settings.missed_change_budget, missed),
            started: Instant::now(),
            stall_detector: StallDetector::of_ticks_every(settings.tick()),
            timers: AlignedTimers::starting_now(),
            host,
            me,
            settings,
            council,
            health: Default::default(),
            outbox: Default::default(),
            outbox_filled: Default::default(),
            appended_lazily: Default::default(),
            review_roles: Default::default(),
            disk_space: Default::default(),
            leaving: Default::default(),
            operator_vouches: Default::default(),
            failovers: Default::default(),
        });
        let copies = copies.into_iter().map(|(slice, recovered)| {
            let candidates = Candidates::of(&layout, &recovered.slice, worker, &node.settings.machines);
            (slice, Arc::new(SliceCopy::new(node.clone(), context.clone(), candidates, recovered)))
        });
        let fallback = Fallback { copies: Arc::new(copies.collect()), node: node.clone() };

        fallback.start_log();
        // Nobody may rely on this incarnation before the disk can show that it ran.
        node.log_summary(first_file).await;
        node.measure_disk();
        let peers = layout.members(layout.cluster_of(worker)).iter().filter(|member| **member != worker);
        peers.for_each(|peer| node.watch(*peer));
        fallback.start_replication(damaged.is_some());
        Ok(fallback)
    }

    fn start_log(&self) {
        let Fallback { node, copies } = self.clone();
        self.node.host.spawn(async move {
            let synced =
                |slice, record| copies.get(&slice).into_iter().for_each(|copy| copy.log_synced(record));
            node.log.write_batches(synced).await;
        });
        let node = self.node.clone();
        self.node.host.spawn(async move { node.log.files.make_spares().await });
    }

    fn start_replication(&self, damaged: bool) {
        let (host, map) = (&self.node.host, self.node.council.map());
        for copy in self.copies() {
            copy.adopt_roles(*map.roles(copy.slice()));
            host.spawn(copy.clone().stay_current());
            host.spawn(copy.clone().confirm_lack_of_third_worker());
        }
        self.node.stall_detector.tick();
        self.serve_replication();
        self.serve_requests();
        self.node.serve_heartbeats();
        host.spawn(self.clone().send_entries());
        host.spawn(self.clone().sync_lazy_entries());
        host.spawn(self.clone().follow_council());
        host.spawn(self.clone().review_roles());
        host.spawn(self.clone().trim_log(damaged));
        host.spawn(self.clone().sweep_files());
        host.spawn(self.clone().scrub_files());
        host.spawn(self.clone().clean_third_copies());
    }

    /// The wait between two rounds of a periodic task. It ends when the worker's other tasks wake.
    pub fn sleep_aligned(&self, period: Duration) -> Sleep {
        self.node.sleep_aligned(period)
    }

    /// The same, but longer while nothing is being written.
    pub fn sleep_aligned_or_idle(&self, period: Duration) -> Sleep {
        self.sleep_aligned(if self.node.is_idle() {
            period.max(self.node.settings.heartbeat_timeout)
        } else {
            period
        })
    }

    /// `None` if the layout gives this worker no copy of the slice.
    pub fn copy(&self, slice: SliceId) -> Option<&Arc<SliceCopy<M>>> {
        self.copies.get(&slice)
    }

    pub fn copies(&self) -> impl Iterator<Item = &Arc<SliceCopy<M>>> {
        self.copies.values()
    }
}
