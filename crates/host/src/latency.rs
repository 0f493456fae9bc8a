//! How slow the network is, so that a timeout can tell a slow node from a dead one.
//!
//! The timeouts are made for a network whose round trips take milliseconds. On a slower one each
//! gets an *allowance* of a few round trips. It is next to nothing on a healthy network, so a
//! failover there is no later for it. Two rules keep a fault from passing for slowness:
//!
//! - A link is judged by the median of its latest round trips, which are made one after another. A
//!   pause of either end, however long, is only one of those.
//! - The network is as slow as the node's *best* link. One slow machine is a fault, to be left
//!   behind as quickly as any other.
//!
//! An allowance decides only when a node is suspected. No read and no commit relies on one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_placement::NodeId;

use crate::{DOWN_AFTER, Host};

const ROUND_TRIPS_KEPT: usize = 5;

/// What to add to a timeout where the usual round trip takes so long. It leaves room for those that
/// are slower than the median.
pub fn allowance_for(round_trip: Duration) -> Duration {
    3 * round_trip.min(DOWN_AFTER)
}

#[derive(Clone, Default)]
pub(crate) struct Latencies(Arc<Mutex<BTreeMap<NodeId, Link>>>);

struct Link {
    latest: [Duration; ROUND_TRIPS_KEPT],
    answered_at: Instant,
    is_remote: bool,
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
        let (answered_at, is_remote) = (Instant::now(), self.is_remote(node));
        let mut links = self.latencies.0.lock();
        let mut latest = links.get(&node).map(|link| link.latest).unwrap_or_default();
        latest.rotate_right(1);
        latest[0] = took;
        links.insert(node, Link { latest, answered_at, is_remote });
    }

    /// Whether `node` has answered such a call within `period`.
    pub fn has_heard_within(&self, node: NodeId, period: Duration) -> bool {
        self.latencies.0.lock().get(&node).is_some_and(|link| link.answered_at.elapsed() < period)
    }

    /// The allowance for a call to `node`.
    pub fn allowance_to(&self, node: NodeId) -> Duration {
        allowance_for(self.latencies.0.lock().get(&node).and_then(Link::usual).unwrap_or_default())
    }

    /// The usual round trip of this node's best link. Links within its machine count only if it has
    /// no other.
    pub fn best_round_trip(&self) -> Duration {
        let links = self.latencies.0.lock();
        let usual = links.values().filter_map(|link| Some((!link.is_remote, link.usual()?)));
        usual.min().unwrap_or_default().1
    }

    /// The allowance before this node suspects another.
    pub fn allowance(&self) -> Duration {
        allowance_for(self.best_round_trip())
    }
}
