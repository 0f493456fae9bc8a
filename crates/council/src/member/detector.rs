//! The failure detector, by which the leader decides which workers to evict and to quarantine.
//!
//! Workers watch their own peers, and report a suspicion when one falls silent. The leader then
//! pings both workers, and `suspicions` weighs that evidence. A worker that keeps failing, or whose
//! machine loses packets, is quarantined until it has been steady for long enough.
//!
//! The leader's pings are worthless if its own machine is the one that loses packets. So it checks
//! its links to the other members along with every measurement.
//!
//! The invariants are these:
//!
//! 1. Safety never depends on the detector. Eviction is a compare-and-swap on the slice's epoch, so
//!    a mistake costs only a catch-up.
//! 2. A reporter that the leader has found silent evicts no worker on that evidence.
//!
//! Only the quarantine is in the log, so a new leader starts afresh. The timeouts grow if the
//! whole council's network is [slow](super::pace).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_host::{HUNG_AFTER, Host, MachineId, PING_TIMEOUT, Unanswered, probe, sleep_out};
use understudy_placement::{Member, NodeId, WorkerId};

use super::machine::StateMachine;
use super::pace::Pace;
use super::suspicions::{Evidence, LinkQuality, Suspicions};
use crate::Suspicion;
use crate::batcher::Batcher;
use crate::state::Command;

/// How many of a machine's nodes are pinged to see whether it loses packets.
const MAX_LINKS_TESTED: usize = 4;
/// How often the link to a quarantined worker is measured.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// For how long that link must be steady. The time doubles with each quarantine of the worker.
const MIN_PROBATION: Duration = Duration::from_secs(5);
const MAX_PROBATION: Duration = Duration::from_secs(300);
/// A worker that has been well for this long starts again at the shortest probation.
const PROBATION_RESET_AFTER: Duration = Duration::from_secs(1_800);

pub(super) struct Detector {
    host: Host,
    machine: StateMachine,
    pace: Arc<Pace>,
    proposals: Arc<Batcher<Command, Bytes>>,
    /// Gives whether this member has a steady link to the rest. All who are waiting share one
    /// check.
    self_checks: Batcher<(), bool>,
    suspicions: Mutex<Suspicions>,
    /// The machines that are being tested for packet loss.
    under_test: Mutex<BTreeSet<MachineId>>,
}

/// A worker that is or was in quarantine.
struct Probation {
    length: Duration,
    steady_since: Option<Instant>,
    released_at: Option<Instant>,
}

impl Detector {
    /// `remote_members` are the council's members on other machines than this one.
    pub fn new(
        host: &Host,
        machine: StateMachine,
        pace: Arc<Pace>,
        proposals: Arc<Batcher<Command, Bytes>>,
        remote_members: Vec<NodeId>,
    ) -> Arc<Detector> {
        let workers = machine.state().slices.layout().workers();
        let machines = Vec::from_iter(workers.map(|worker| host.network.machine_of(worker.into())));
        let self_checks = Batcher::start(host, {
            let host = host.clone();
            move |callers: Vec<()>| {
                let (host, members) = (host.clone(), remote_members.clone());
                async move {
                    vec![
                        members.is_empty() || host.has_any_steady_link(&members).await;
                        callers.len()
                    ]
                }
            }
        });
        let suspicions = Mutex::new(Suspicions::new(machines));
        let (host, under_test) = (host.clone(), Mutex::default());
        Arc::new(Detector { host, machine, pace, proposals, self_checks, suspicions, under_test })
    }

    /// Whether to evict a running incarnation of the suspect on the word of `from`.
    pub async fn should_evict(
        self: &Arc<Self>,
        from: Member,
        suspicion: Suspicion,
        names_third_worker: bool,
    ) -> bool {
        let (reporter, suspect) = (from.worker, suspicion.suspect);
        if self.is_only_one_quarantined(suspect, reporter) {
            return true;
        }
        for worker in [reporter, suspect] {
            self.suspicions.lock().place(worker, self.host.network.machine_of(worker.into()));
        }
        self.suspicions.lock().allow(self.pace.allowance());
        self.suspicions.lock().note(from, suspicion, Instant::now());
        let Some(evidence) = self.gather(reporter, suspect).await else { return true };
        let evidence = Evidence { lacks_third_worker: !names_third_worker, ..evidence };
        for (worker, link) in [(reporter, evidence.reporter), (suspect, evidence.suspect)] {
            if evidence.is_reliable && link != LinkQuality::Steady {
                self.host.spawn(self.clone().test_for_packet_loss(worker));
            }
        }
        // A quarantined worker is left with a slice only if its peer is silent to the leader too.
        if self.is_only_one_quarantined(reporter, suspect)
            && evidence.suspect != LinkQuality::Silent
        {
            return false;
        }
        let mut suspicions = self.suspicions.lock();
        let is_accepted = suspicions.should_evict(from, suspicion, evidence, Instant::now());
        tracing::debug!(?evidence, is_accepted, "{reporter} suspects {suspect}");
        if is_accepted && suspicions.is_flapping(suspect) && !self.is_quarantined(suspect) {
            probe!("council: a flapping worker is quarantined");
            let detector = self.clone();
            self.host.spawn(async move {
                detector.quarantine(vec![suspect], "it keeps falling silent").await
            });
        }
        is_accepted
    }

    /// `None` if the suspect is dead for certain, which is known at once after a crash.
    async fn gather(&self, reporter: WorkerId, suspect: WorkerId) -> Option<Evidence> {
        let is_reporter_local =
            !self.host.is_remote(reporter.into()) && self.host.is_remote(suspect.into());
        let links = async {
            match self.ping(suspect).await {
                Err(Unanswered::Dead) => Err(()),
                // Whatever the state of the reporter's link, it is the better of the two.
                Err(Unanswered::Silent) => Ok((LinkQuality::Steady, LinkQuality::Silent)),
                Ok(_) => Ok(futures::join!(self.link_to(reporter), self.steadiness_of(suspect))),
            }
        };
        let is_reliable = async { Ok(self.has_sound_network().await) };
        let ((reporter, suspect), is_reliable) = futures::try_join!(links, is_reliable).ok()?;
        Some(Evidence {
            reporter,
            suspect,
            is_reliable,
            is_reporter_local,
            lacks_third_worker: false,
        })
    }

    async fn ping(&self, worker: WorkerId) -> Result<Duration, Unanswered> {
        let overdue = async {
            sleep(PING_TIMEOUT).await;
            sleep_out(|| self.pace.allowance()).await;
        };
        tokio::select! {
            biased;
            answer = self.host.round_trip(worker.into(), HUNG_AFTER) => answer,
            () = overdue => Err(Unanswered::Silent),
        }
    }

    async fn link_to(&self, worker: WorkerId) -> LinkQuality {
        match self.ping(worker).await {
            Ok(_) => self.steadiness_of(worker).await,
            Err(_) => LinkQuality::Silent,
        }
    }

    /// No packet is lost inside a machine, so a stall there would show only that it is busy.
    async fn steadiness_of(&self, worker: WorkerId) -> LinkQuality {
        let is_steady =
            !self.host.is_remote(worker.into()) || self.host.has_steady_link(worker.into()).await;
        if is_steady { LinkQuality::Steady } else { LinkQuality::Unsteady }
    }

    async fn has_sound_network(&self) -> bool {
        self.self_checks.call(()).await == Some(true)
    }

    fn is_quarantined(&self, worker: WorkerId) -> bool {
        self.machine.state().quarantine.workers.contains(&worker)
    }

    fn is_only_one_quarantined(&self, worker: WorkerId, other: WorkerId) -> bool {
        self.is_quarantined(worker) && !self.is_quarantined(other)
    }

    /// Quarantines all the workers of `worker`'s machine, if the link to it is lossy.
    async fn test_for_packet_loss(self: Arc<Self>, worker: WorkerId) {
        let machine = self.host.network.machine_of(worker.into());
        let is_worth_testing = self.host.is_remote(worker.into()) && !self.is_quarantined(worker);
        if !is_worth_testing || !self.under_test.lock().insert(machine) {
            return;
        }
        let mut nodes = self.host.network.nodes();
        nodes.retain(|&node| self.host.network.machine_of(node) == machine);
        // Each link stalls by itself, so the first of several to show it does so sooner.
        let tested = &nodes[..nodes.len().min(MAX_LINKS_TESTED)];
        // Finding a link lossy takes seconds, and its last stall may outlast the loss itself.
        if self.host.has_any_lossy_link(tested).await
            && !self.host.has_any_steady_link(tested).await
            && self.has_sound_network().await
        {
            probe!("council: a lossy machine is quarantined");
            let workers = self.machine.state().slices.layout().workers();
            self.quarantine(
                workers.filter(|&worker| nodes.contains(&worker.into())).collect(),
                "the machine loses packets",
            )
            .await;
        }
        self.under_test.lock().remove(&machine);
    }

    async fn quarantine(&self, workers: Vec<WorkerId>, reason: &str) {
        let names = Vec::from_iter(workers.iter().map(WorkerId::to_string)).join(", ");
        if self
            .proposals
            .call(Command::SetQuarantined { workers, quarantined: true })
            .await
            .is_some()
        {
            tracing::warn!("quarantined {names}: {reason}");
        }
    }

    /// Releases each quarantined worker once it has answered steadily throughout its probation.
    /// Runs for as long as this member leads.
    pub async fn review_quarantine(&self) {
        let mut probations = BTreeMap::<WorkerId, Probation>::new();
        loop {
            sleep(REVIEW_PERIOD).await;
            probations.retain(|_, it| {
                it.released_at.is_none_or(|at| at.elapsed() < PROBATION_RESET_AFTER)
            });
            let workers = self.machine.state().quarantine.workers.clone();
            if workers.is_empty() {
                continue;
            }
            let links = join_all(workers.iter().map(|&worker| self.link_to(worker)));
            let (links, is_reliable) = futures::join!(links, self.has_sound_network());
            let mut released = Vec::new();
            for (worker, link) in workers.into_iter().zip(links) {
                let probation = probations.entry(worker).or_insert_with(Probation::first);
                released.extend(
                    probation.review(is_reliable && link == LinkQuality::Steady).then_some(worker),
                );
            }
            if released.is_empty() {
                continue;
            }
            let release = Command::SetQuarantined { workers: released.clone(), quarantined: false };
            if self.proposals.call(release).await.is_some() {
                probe!("council: a worker is released from quarantine");
                released
                    .iter()
                    .for_each(|worker| tracing::info!("released {worker} from quarantine"));
            }
        }
    }
}

impl Probation {
    fn first() -> Probation {
        Probation { length: MIN_PROBATION, steady_since: None, released_at: None }
    }

    /// Takes one measurement of a worker that is in quarantine, and says whether to release it.
    fn review(&mut self, is_steady: bool) -> bool {
        let now = Instant::now();
        if self.released_at.take().is_some() {
            (self.length, self.steady_since) = ((self.length * 2).min(MAX_PROBATION), None);
        }
        self.steady_since = is_steady.then(|| self.steady_since.unwrap_or(now));
        self.released_at =
            self.steady_since.filter(|since| now - *since >= self.length).map(|_| now);
        self.released_at.is_some()
    }
}
