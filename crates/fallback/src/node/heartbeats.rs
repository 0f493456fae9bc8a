//! A failure detector based on long-polled heartbeats.
//!
//! A worker keeps one heartbeat outstanding to each worker that it depends on. The receiver lets
//! the heartbeat *linger* for a while before it answers. So a killed process is noticed as soon as
//! its connection breaks, at the cost of three messages a second. Silence takes longer to notice.
//! Either is only a suspicion, and the council decides whether to act on it.
//!
//! An [idle](super::timers) worker lets its heartbeats linger for longer, and so may notice silence
//! that much later. So does one whose network is slow, by its allowance for that.
//!
//! A saturated machine may delay or lose the few packets of heartbeats while it carries many
//! others. So a worker whose process keeps answering other calls is given somewhat longer. So is
//! one behind a link that a bulk write has made slow, where the other answers are as late.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::select_all;
use tokio::time::{Instant, timeout, timeout_at};
use understudy_host::{DISK_STALL, NetworkError, PingReply, STALL, Service, coarsely, codec};
use understudy_placement::{Member, WorkerId};

use crate::messages::{DiskSpace, Heartbeat, HeartbeatReply};
use crate::node::Node;
use crate::node::health::{Fault, Health, WorkerHealth};

/// The heartbeat timeout is split into several waits, each one over this fraction of it, so that
/// one long pause of the watcher's own is not mistaken for silence. The first wait outlasts a
/// lingering answer, and so costs an idle worker no wake-up.
const WAIT_FRACTIONS: [u32; 3] = [2, 4, 4];
const LINGER_FRACTION: u32 = 3;
const IDLE_LINGER_QUARTERS: u32 = 3;
/// Other replies, or a backlog, excuse a heartbeat until it is overdue by this many timeouts.
const EXCUSED_TIMEOUTS: u32 = 2;

impl Node {
    /// Starts heartbeats to `worker`, unless they are running.
    pub fn watch(self: &Arc<Node>, worker: WorkerId) {
        let add = |health: &mut Health| {
            let new = !health.0.contains_key(&worker);
            health.0.entry(worker).or_default();
            new
        };
        if self.health.send_if_modified(add) {
            self.host.spawn_heartbeats(self.clone().send_heartbeats(worker));
        }
    }

    /// Whether the answer to a heartbeat has stalled. That is long before `worker` is suspected.
    pub fn is_overdue(&self, worker: WorkerId) -> bool {
        self.overdue_by(worker) >= STALL
    }

    fn overdue_by(&self, worker: WorkerId) -> Duration {
        self.heartbeats_due.lock().get(&worker).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Records that this incarnation of a worker exists. A new incarnation starts with no faults.
    pub fn heard_of(&self, Member { worker, incarnation }: Member) {
        self.revise(worker, |known| {
            if incarnation > known.incarnation {
                WorkerHealth { incarnation, ..WorkerHealth::default() }
            } else {
                known
            }
        });
    }

    /// Records that a third worker had no room for a file, so that others are preferred to it.
    pub fn note_short_of_room(&self, worker: WorkerId) {
        let short_of_room_at = Some(Instant::now());
        self.revise(worker, |known| WorkerHealth { short_of_room_at, ..known });
    }

    /// Records whether the council's members fail to reach the worker.
    pub fn note_down_for_all(&self, worker: WorkerId, is_down_for_all: bool) {
        self.revise(worker, |known| WorkerHealth { is_down_for_all, ..known });
    }

    fn revise(&self, worker: WorkerId, revised: impl FnOnce(WorkerHealth) -> WorkerHealth) {
        self.health.send_if_modified(|health| {
            let Some(known) = health.0.get_mut(&worker) else { return false };
            let (old, new) = (*known, revised(*known));
            let has_recovered = old.fault.is_some() && new.fault.is_none();
            *known = WorkerHealth { recoveries: old.recoveries + u32::from(has_recovered), ..new };
            *known != old
        });
    }

    async fn send_heartbeats(self: Arc<Node>, worker: WorkerId) {
        let mut health = self.health.subscribe();
        let mut failures = 0;
        let mut has_answered = false;
        let usual = self.settings.heartbeat_timeout / LINGER_FRACTION;
        loop {
            let called = health.borrow().0[&worker].incarnation;
            // A failed call to one incarnation says nothing about its successor.
            let suspect = |fault| {
                let blamed = |known| WorkerHealth { fault: Some(fault), ..known };
                self.revise(worker, |known| {
                    if known.incarnation == called { blamed(known) } else { known }
                });
            };
            // A failover must not wait long for the news that a slow link has healed.
            let is_in_question =
                self.host.has_slow_link(worker.into()) && !self.settings.is_crowded;
            let linger = match has_answered {
                true if is_in_question && self.host.may_have_healed(worker.into()) => {
                    Duration::ZERO
                }
                true if self.is_idle() && !is_in_question => {
                    self.settings.heartbeat_timeout * IDLE_LINGER_QUARTERS / 4
                }
                true => usual,
                false => Duration::ZERO,
            };
            let (heartbeat, sent) = (Heartbeat { from: self.me, linger }, Instant::now());
            self.heartbeats_due.lock().entry(worker).or_insert(sent + linger);
            let mut call = Box::pin(self.host.call::<_, HeartbeatReply>(
                worker.into(),
                Service::Ping,
                &heartbeat,
            ));
            let replies = || self.host.network.replies_from_process_of(worker.into());
            // How many waits in a row have brought other replies. The first is not looked at.
            let (mut waits, mut replies_before, mut streak) = (0, u64::MAX, 0);
            let answer = loop {
                let wait =
                    self.settings.heartbeat_timeout / WAIT_FRACTIONS[waits % WAIT_FRACTIONS.len()];
                let grace = if waits == 0 { linger.saturating_sub(usual) } else { Duration::ZERO };
                match timeout(wait + grace, &mut call).await {
                    Ok(answer) => break answer,
                    Err(_) => waits += 1,
                }
                let before = std::mem::replace(&mut replies_before, replies());
                streak = if replies_before > before { streak + 1 } else { 0 };
                if waits % WAIT_FRACTIONS.len() == 0 {
                    // One that has gone deaf may still send a reply that it had held back.
                    let excused_for = self.settings.heartbeat_timeout * EXCUSED_TIMEOUTS;
                    let late_by = self.overdue_by(worker);
                    let is_queued = late_by < self.host.allowance_for_backlog(worker.into());
                    if (streak > 1 || is_queued) && late_by < excused_for {
                        waits -= 1;
                        continue;
                    }
                    tokio::select! {
                        biased;
                        answer = &mut call => break answer,
                        () = self.host.sleep_out_allowance() => suspect(Fault::Silent),
                    }
                    if health.borrow().0[&worker].incarnation != called {
                        break Err(NetworkError::Broken(worker.into()));
                    }
                }
            };
            has_answered = answer.is_ok();
            match answer {
                Ok(reply) => {
                    failures = 0;
                    self.heartbeats_due.lock().remove(&worker);
                    let round_trip = sent.elapsed().saturating_sub(reply.lingered);
                    self.host.note_round_trip(worker.into(), round_trip);
                    self.heartbeat_answered.notify_waiters();
                    self.take_heartbeat_reply(worker, reply);
                    continue;
                }
                // A broken connection proves nothing, so the next call is made at once.
                Err(NetworkError::Broken(_)) if failures < 2 => {}
                Err(_) => {
                    suspect(Fault::Dead);
                    let pause = (Duration::from_millis(10) * failures).min(self.settings.tick());
                    _ = timeout(
                        pause,
                        health.wait_for(|health| health.0[&worker].incarnation != called),
                    )
                    .await;
                }
            }
            failures = failures.saturating_add(1);
        }
    }

    fn take_heartbeat_reply(&self, worker: WorkerId, reply: HeartbeatReply) {
        let HeartbeatReply { incarnation, sync_latency, disk_wait, stuck_for, .. } = reply;
        let HeartbeatReply { busy, disk_space, leaving, cannot_call, .. } = reply;
        // A commit waits for several syncs in a row, so a disk far slower than this one is given up
        // sooner.
        let outpaces = |own: Duration, other| {
            other > self.settings.stall_timeout() / 2 && own < other / 8 && !self.is_disk_full()
        };
        // A stall of this worker's that had ended before the peer's began does not excuse it.
        let stalled_for = sync_latency.min(disk_wait);
        let meanwhile = self.own_delay_within(stalled_for + self.settings.tick());
        let is_outpaced = outpaces(self.own_delay(), sync_latency)
            || meanwhile.is_some_and(|own| outpaces(own, stalled_for));
        let is_slow =
            is_outpaced || (sync_latency > self.settings.stall_timeout() && self.is_responsive());
        let is_lagging = reply.slowest_sync > self.settings.heartbeat_timeout
            && self.own_delay() < reply.slowest_sync / 8
            && !self.is_disk_full();
        let has_hung = disk_wait > self.settings.stall_timeout() && self.is_responsive();
        let is_stuck = stuck_for > self.settings.stall_timeout()
            && disk_wait < DISK_STALL
            && self.is_responsive();
        // Two workers in quarantine are no better than each other, and two copies are better than
        // one.
        let is_quarantined =
            self.council.is_quarantined(worker) && !self.council.is_quarantined(self.me.worker);
        let known_fault = self.health.borrow().0.get(&worker).and_then(|known| known.fault);
        let is_full = self.should_leave_behind(disk_space, known_fault == Some(Fault::DiskFull));
        let disk_full = disk_space == DiskSpace::Full;
        let faults = [
            (has_hung, Fault::HungDisk),
            (leaving, Fault::Leaving),
            (cannot_call, Fault::CannotCall),
            (is_stuck, Fault::Stuck),
            (is_slow, Fault::SlowDisk),
            (is_full, Fault::DiskFull),
            (is_quarantined, Fault::Quarantined),
            (is_lagging, Fault::LaggingDisk),
        ];
        let fault = faults.into_iter().find_map(|(holds, fault)| holds.then_some(fault));
        self.revise(worker, |known| match incarnation >= known.incarnation {
            true => {
                WorkerHealth { incarnation, fault, disk_full, busy, has_answered: true, ..known }
            }
            false => known,
        });
    }

    /// Whether this worker's disk and tasks are doing well enough for it to blame another's. When
    /// all are saturated or full, evicting a copy helps nobody.
    pub fn is_responsive(&self) -> bool {
        self.own_delay() < self.settings.stall_timeout() / 4 && !self.is_disk_full()
    }

    fn own_delay(&self) -> Duration {
        let disk = self.log.sync_latency().max(self.host.disk.longest_wait());
        disk.max(self.stall_detector.max_recent_delay())
    }

    /// `None` if the disk has not been tried in that time.
    fn own_delay_within(&self, period: Duration) -> Option<Duration> {
        let disk = self.log.sync_latency_within(period)?.max(self.host.disk.longest_wait());
        Some(disk.max(self.stall_detector.max_delay_within(period)))
    }

    /// A primary that can call nobody can neither send its log nor tell the council so, and only
    /// its peers can act. Workers on its own machine do not count, since they share its network.
    /// Nor do those that it has only just begun to watch.
    fn cannot_call(&self, asker: WorkerId) -> bool {
        let health = self.health.borrow();
        let is_lost = |it: &WorkerHealth| matches!(it.fault, Some(Fault::Dead | Fault::Silent));
        let is_remote = |worker: WorkerId| self.host.is_remote(worker.into());
        health.0.get(&asker).is_some_and(is_lost)
            && health.0.iter().all(|(&worker, known)| {
                is_lost(known) || !known.has_answered || (is_remote(asker) && !is_remote(worker))
            })
    }

    fn ping_reply(&self) -> PingReply {
        // A worker whose disk or tasks have stalled should be taken over from in any case.
        let disk_wait = self.host.disk.longest_wait();
        let delay = self.log.sync_latency().max(disk_wait).max(self.stall_detector.stuck_for());
        let is_working = delay < self.settings.stall_timeout();
        let stranded = self.stranded.lock().iter().copied().filter(|_| is_working).collect();
        let incarnation = self.me.incarnation;
        let taking_over = self.takeovers.progressing(&self.health.borrow(), disk_wait);
        PingReply { incarnation, taking_over, stranded, has_stalled_disk: disk_wait >= DISK_STALL }
    }

    /// Once nearly half of the wait is over, any other heartbeat's answer ends it too. So all those
    /// of a cluster fall into step, even from opposite phases, and each worker wakes once for them.
    /// So do those of all the workers of a process.
    async fn linger(&self, limit: Duration) {
        let began = Instant::now();
        let deadline = coarsely(began + limit);
        let other = || {
            let notices = [&self.heartbeat_answered, self.host.linger_ended()];
            select_all(notices.map(|it| Box::pin(it.notified())))
        };
        while timeout_at(deadline, other()).await.is_ok() {
            if began.elapsed() >= limit * 2 / 5 {
                return;
            }
        }
        self.host.linger_ended().notify_waiters();
    }

    pub fn serve_heartbeats(self: &Arc<Node>) {
        let node = self.clone();
        let handler = move |_, request: Bytes| {
            let node = node.clone();
            let answering = async move {
                if request.is_empty() {
                    // An empty request is a plain ping, which a stuck worker stops answering. Peers
                    // evict such a worker sooner, so this matters only for a last copy, which has
                    // no peer to do so. A slow takeover can hold the thread for as long, and is
                    // judged by its own progress. A worker that can open no file is stuck too.
                    let limit = node.settings.stall_timeout();
                    let hangs =
                        node.stall_detector.stuck_for() > 2 * limit || node.exhausted_for() > limit;
                    let reply = node.ping_reply();
                    return (!hangs || !reply.taking_over.is_empty())
                        .then(|| codec::encode(&reply));
                }
                let Heartbeat { from, linger } = codec::decode(&request).ok()?;
                node.heard_of(from);
                let arrived = Instant::now();
                if !linger.is_zero() {
                    node.linger(linger.min(node.settings.heartbeat_timeout)).await;
                }
                let (disk_wait, disk_space) =
                    (node.host.disk.longest_wait(), node.disk_space_to_report());
                // The log cannot time a call that blocks the very thread on which it runs.
                let blocked_for = disk_wait.min(node.stall_detector.since_last_tick());
                let sync_latency = node.log.sync_latency_to_report().max(blocked_for);
                let (incarnation, leaving) = (node.me.incarnation, node.is_leaving());
                let stuck_for = node.stall_detector.stuck_for();
                let busy = node.stall_detector.max_recent_delay() > node.settings.tick();
                Some(codec::encode(&HeartbeatReply {
                    incarnation,
                    lingered: arrived.elapsed(),
                    sync_latency,
                    slowest_sync: node.log.slowest_sync_to_report(),
                    disk_wait,
                    stuck_for,
                    busy,
                    disk_space,
                    leaving,
                    cannot_call: node.cannot_call(from.worker),
                }))
            };
            answering.boxed()
        };
        self.host.network.serve(Service::Ping, Arc::new(handler));
    }
}
