//! How slow the network is, so that a timeout can tell a slow node from a dead one.
//!
//! The timeouts are made for a network whose round trips take milliseconds. On a slower one each
//! gets an *allowance* of a few round trips. It is next to nothing on a healthy network, so a
//! failover there is no later for it. Two rules keep a fault from passing for slowness:
//!
//! - A link is judged by the median of its latest round trips, which are made one after another. A
//!   pause of either end, however long, is only one of those.
//! - The network is slow only if *most* of the machines that the node calls are. One slow machine
//!   is a fault, to be left behind as quickly as any other.
//!
//! The exception is a bulk write, which fills the queues of a machine whose processor is starved.
//! That backlog is the system's own doing, so while one runs each slow link has an allowance.
//!
//! An allowance must also end with the slowness. So a link that has answered unusually soon is
//! measured again at once, and a wait goes by the allowance as it is now and not as it began.
//!
//! An allowance decides only when a node is suspected. No read and no commit relies on one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_placement::NodeId;

use crate::{DOWN_AFTER, Host, MachineId};

/// The timeouts have room for round trips up to this.
pub const SLOW_ROUND_TRIP: Duration = Duration::from_millis(120);

const ROUND_TRIPS_KEPT: usize = 5;
/// A round trip that is this many times quicker than usual suggests that the slowness has ended.
const HEALING_FACTOR: u32 = 8;
/// A bulk write counts as running for this long after each of its steps.
const BULK_WRITE_LASTS: Duration = Duration::from_secs(10);
const WAIT_STEP: Duration = Duration::from_millis(100);

/// What to add to a timeout where the usual round trip takes so long. It leaves room for those that
/// are slower than the median.
pub fn allowance_for(round_trip: Duration) -> Duration {
    3 * round_trip.min(DOWN_AFTER)
}

/// Sleeps for `allowance`, which may change meanwhile. A pause of this process counts as one step.
pub async fn sleep_out(allowance: impl Fn() -> Duration) {
    let mut slept = Duration::ZERO;
    loop {
        let step = allowance().saturating_sub(slept).min(WAIT_STEP);
        if step.is_zero() {
            return;
        }
        sleep(step).await;
        slept += step;
    }
}

#[derive(Clone, Default)]
pub(crate) struct Latencies(Arc<Mutex<BTreeMap<NodeId, Link>>>);

struct Link {
    latest: [Duration; ROUND_TRIPS_KEPT],
    answered_at: Instant,
    /// `None` for this node's own.
    machine: Option<MachineId>,
}

impl Link {
    /// `None` once the node is down.
    fn usual(&self) -> Option<Duration> {
        let mut sorted = self.latest;
        sorted.sort_unstable();
        (self.answered_at.elapsed() < DOWN_AFTER).then_some(sorted[ROUND_TRIPS_KEPT / 2])
    }
}

impl Host {
    /// For the one task that keeps calling `node`, with one call at a time.
    pub fn note_round_trip(&self, node: NodeId, took: Duration) {
        let machine = self.is_remote(node).then(|| self.network.machine_of(node));
        let mut links = self.latencies.0.lock();
        let mut latest = links.get(&node).map(|link| link.latest).unwrap_or_default();
        latest.rotate_right(1);
        latest[0] = took;
        links.insert(node, Link { latest, answered_at: Instant::now(), machine });
    }

    pub fn has_slow_link(&self, node: NodeId) -> bool {
        self.latencies.0.lock().get(&node).and_then(Link::usual) >= Some(SLOW_ROUND_TRIP)
    }

    /// Whether the link is slow, but should be measured again at once.
    pub fn may_have_healed(&self, node: NodeId) -> bool {
        let is_quicker = |link: &Link| Some(HEALING_FACTOR * link.latest[0]) < link.usual();
        self.has_slow_link(node) && self.latencies.0.lock().get(&node).is_some_and(is_quicker)
    }

    /// Whether `node` has answered such a call within `period`.
    pub fn has_heard_within(&self, node: NodeId, period: Duration) -> bool {
        self.latencies.0.lock().get(&node).is_some_and(|link| link.answered_at.elapsed() < period)
    }

    /// The allowance for a call to `node`.
    pub fn allowance_to(&self, node: NodeId) -> Duration {
        allowance_for(self.latencies.0.lock().get(&node).and_then(Link::usual).unwrap_or_default())
    }

    /// The allowance for what a bulk write may have queued on the link to `node`. It goes by the
    /// second slowest of the latest round trips. A queue grows faster than their median does, and
    /// the slowest may have met a pause.
    pub fn allowance_for_backlog(&self, node: NodeId) -> Duration {
        let is_in_bulk = self.bulk_step_at.lock().is_some_and(|at| at.elapsed() < BULK_WRITE_LASTS);
        let links = self.latencies.0.lock();
        let link = links.get(&node).filter(|link| is_in_bulk && link.machine.is_some());
        let mut latest = link.map(|link| link.latest).unwrap_or_default();
        latest.sort_unstable();
        allowance_for(latest[ROUND_TRIPS_KEPT - 2])
    }

    /// The usual round trip of the best link to each machine, or `None` if all its nodes are down.
    fn round_trips_by_machine(&self) -> BTreeMap<Option<MachineId>, Option<Duration>> {
        let mut machines = BTreeMap::<_, Option<Duration>>::new();
        for link in self.latencies.0.lock().values() {
            let best = machines.entry(link.machine).or_default();
            *best = [*best, link.usual()].into_iter().flatten().min();
        }
        machines
    }

    /// The usual round trip within which half of the other machines that this node calls answer it.
    /// For a member of the council that makes a majority. If fewer are up, it is that of the
    /// slowest, and if none is, that within its own machine.
    pub fn usual_round_trip(&self) -> Duration {
        let mut machines = self.round_trips_by_machine();
        let within_own = machines.remove(&None).flatten();
        let mut round_trips = Vec::from_iter(machines.values().flatten().copied());
        round_trips.sort_unstable();
        round_trips.truncate(machines.len().div_ceil(2));
        round_trips.pop().or(within_own).unwrap_or_default()
    }

    /// The allowance before this node suspects another.
    pub fn allowance(&self) -> Duration {
        allowance_for(self.usual_round_trip())
    }

    /// [Sleeps out](sleep_out) that allowance.
    pub async fn sleep_out_allowance(&self) {
        tokio::select! {
            biased;
            () = sleep_out(|| self.allowance()) => {}
            () = self.until_only_link_is_outpaced() => {}
        }
    }

    /// If the one machine that this node calls has fallen silent, no link can show that the network
    /// has healed. So other nodes are pinged.
    async fn until_only_link_is_outpaced(&self) {
        let usual = self.usual_round_trip();
        if usual < SLOW_ROUND_TRIP || self.round_trips_by_machine().keys().flatten().count() != 1 {
            return std::future::pending().await;
        }
        let others = self.nodes_to_compare_with();
        let ping = |&node: &NodeId| self.round_trip(node, usual / HEALING_FACTOR);
        while !join_all(others.iter().map(ping)).await.iter().any(Result::is_ok) {
            sleep(WAIT_STEP).await;
        }
    }
}
