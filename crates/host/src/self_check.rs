//! Whether a node that hears nothing from another should blame its own network.
//!
//! A gateway on a machine that loses packets finds healthy workers silent for seconds at a time. If
//! it believed that, it would refuse requests for rows that are there. So once some node has been
//! silent for a while, it measures its links to a few other machines. If they answer, but none
//! steadily, the fault is here and the silence is held against nobody.
//!
//! A node that is cut off altogether gets no answers, and so still refuses its requests in time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_placement::NodeId;

use crate::{Host, probe};

/// How many other machines a node compares itself with.
const MACHINES_COMPARED: usize = 4;
/// A steady link clears this node for this long, and is then measured again if need be.
const CLEARED_FOR: Duration = Duration::from_secs(1);
/// A late answer casts doubt on it for this long.
const DOUBTED_FOR: Duration = Duration::from_secs(5);
/// How long a link that is not steady has to show that it is not dead either.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(crate) struct SelfCheck(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    is_running: bool,
    began_at: Option<Instant>,
    steady_at: Option<Instant>,
    late_answer_at: Option<Instant>,
}

fn is_within(moment: Option<Instant>, period: Duration) -> bool {
    moment.is_some_and(|moment| moment.elapsed() < period)
}

impl Host {
    /// Whether this node's own network seems to lose packets. Asking keeps the findings fresh.
    pub(crate) fn doubts_own_network(&self) -> bool {
        let mut findings = self.self_check.0.lock();
        if !findings.is_running && !is_within(findings.began_at, CLEARED_FOR) {
            (findings.is_running, findings.began_at) = (true, Some(Instant::now()));
            self.spawn_heartbeats(self.clone().check_own_network());
        }
        let doubts = is_within(findings.late_answer_at, DOUBTED_FOR)
            && !is_within(findings.steady_at, 2 * CLEARED_FOR);
        if doubts {
            probe!("a node blames silence on its own network");
        }
        doubts
    }

    /// `node` has answered a ping, but only after a stall.
    pub(crate) fn note_late_answer(&self, node: NodeId) {
        if self.is_remote(node) {
            self.self_check.0.lock().late_answer_at = Some(Instant::now());
        }
    }

    async fn check_own_network(self) {
        let others = self.nodes_to_compare_with();
        if self.has_any_steady_link(&others).await {
            self.self_check.0.lock().steady_at = Some(Instant::now());
        } else {
            let ping = async |&node: &NodeId| {
                if self.round_trip(node, ANSWER_TIMEOUT).await.is_ok() {
                    self.note_late_answer(node);
                }
            };
            join_all(others.iter().map(ping)).await;
        }
        self.self_check.0.lock().is_running = false;
    }

    /// Two nodes on each of the next few machines, in case one is down. Every machine has different
    /// neighbours, so a large system's checks do not all fall on one.
    fn nodes_to_compare_with(&self) -> Vec<NodeId> {
        let mut by_machine = BTreeMap::<_, Vec<_>>::new();
        for node in self.network.nodes() {
            by_machine.entry(self.network.machine_of(node)).or_default().push(node);
        }
        let own = self.network.machine_of(self.node);
        by_machine.remove(&own);
        let neighbours = by_machine.range(own..).chain(by_machine.range(..own)).take(MACHINES_COMPARED);
        neighbours.flat_map(|(_, nodes)| nodes.iter().copied().take(2)).collect()
    }
}
