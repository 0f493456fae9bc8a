//! Whether a node that hears nothing from another should blame its own network.
//!
//! A gateway on a machine that loses packets finds healthy workers silent for seconds at a time. If
//! it believed that, it would refuse requests for rows that are there. So once some node has been
//! silent for a while, it measures its links to a few other machines. If they answer, but none
//! steadily, the fault is here and the silence is held against nobody. Thousands may be checking
//! for one silence, so a check takes one link at a time, and each node has targets of its own.
//!
//! A node that gets no answer from any of them is either cut off altogether, or has had every
//! connection stall at once. It counts the silence, but refuses no request before it has checked a
//! second time, which still leaves one that really is cut off refusing in time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_placement::NodeId;

use crate::{Host, STALL, Unanswered, probe};

/// How many other machines a node compares itself with.
const MACHINES_COMPARED: usize = 4;
/// The least time from one check to the next.
const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// A link that has shown nothing for this long is joined by the next.
const NEXT_LINK_AFTER: Duration = STALL.checked_div(2).unwrap();
/// For this long after a link was steady, it takes a silence to start a check, and not merely a
/// late answer.
const STEADY_STANDS: Duration = Duration::from_secs(10);
/// A late answer casts doubt on this node for this long, unless a steady link clears it. With half
/// of all packets lost, ten seconds can pass in which no ping is answered in time.
const DOUBTED_FOR: Duration = Duration::from_secs(30);
/// How long a link that is not steady has to show that it is not dead either.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// For how long a node that hears no other machine at all refuses nothing.
const UNHEARD_GRACE: Duration = ANSWER_TIMEOUT.saturating_mul(2);

#[derive(Clone, Default)]
pub(crate) struct SelfCheck(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    is_running: bool,
    steady_at: Option<Instant>,
    /// `None` if a link has been steady since.
    late_answer_at: Option<Instant>,
    /// When the first of the checks began in which no other machine has answered yet.
    unheard_since: Option<Instant>,
    /// When the latest check ended in which none answered at all.
    cut_off_at: Option<Instant>,
}

fn is_within(moment: Option<Instant>, period: Duration) -> bool {
    moment.is_some_and(|moment| moment.elapsed() < period)
}

impl Host {
    /// Whether this node's own network seems to lose packets. Asking keeps the findings fresh.
    pub fn doubts_own_network(&self) -> bool {
        let mut findings = self.self_check.0.lock();
        self.start_checking(&mut findings);
        is_within(findings.late_answer_at, DOUBTED_FOR)
            && !is_within(findings.steady_at, 2 * self.check_period())
    }

    /// Whether this node is sure enough of its own network to refuse a request for another's
    /// silence.
    pub(crate) fn may_refuse(&self) -> bool {
        let unheard_since = self.self_check.0.lock().unheard_since;
        !is_within(unheard_since, UNHEARD_GRACE) && !self.doubts_own_network()
    }

    /// Whether no other machine has answered the checks that are under way.
    pub fn hears_no_other_machine(&self) -> bool {
        self.self_check.0.lock().unheard_since.is_some()
    }

    /// Whether this node has just heard no other machine for seconds. What it has found silent may
    /// then be well.
    pub fn may_have_been_cut_off(&self) -> bool {
        is_within(self.self_check.0.lock().cut_off_at, UNHEARD_GRACE)
    }

    /// `node` has answered a ping, but only after a stall.
    pub(crate) fn note_late_answer(&self, node: NodeId) {
        if self.is_remote(node) {
            let mut findings = self.self_check.0.lock();
            findings.late_answer_at = Some(Instant::now());
            if !is_within(findings.steady_at, STEADY_STANDS) {
                self.start_checking(&mut findings);
            }
        }
    }

    fn check_period(&self) -> Duration {
        CHECK_PERIOD.max(self.process_share())
    }

    fn start_checking(&self, findings: &mut Findings) {
        if !std::mem::replace(&mut findings.is_running, true) {
            let abandon = |host: &Host| host.self_check.0.lock().is_running = false;
            self.spawn_check(self.clone().check_until_doubt_ends(), abandon);
        }
    }

    async fn check_until_doubt_ends(self) {
        let others = self.nodes_to_compare_with();
        loop {
            futures::join!(self.check(&others), sleep(self.check_period()));
            let mut findings = self.self_check.0.lock();
            let is_in_doubt = is_within(findings.late_answer_at, DOUBTED_FOR)
                && !is_within(findings.steady_at, STEADY_STANDS);
            findings.is_running = is_in_doubt || findings.unheard_since.is_some();
            if !findings.is_running {
                return;
            }
        }
    }

    async fn check(&self, others: &[NodeId]) {
        let turns = || (0..).map(|nth| NEXT_LINK_AFTER * nth).zip(others.iter().copied());
        let ping = |(delay, node)| async move {
            sleep(delay).await;
            self.round_trip(node, ANSWER_TIMEOUT - delay).await
        };
        let measure = |(delay, node)| async move {
            sleep(delay).await;
            self.has_steady_link(node).await
        };
        let answers: FuturesUnordered<_> = turns().map(ping).collect();
        let links: FuturesUnordered<_> = turns().map(measure).collect();
        if !others.is_empty() {
            self.self_check.0.lock().unheard_since.get_or_insert_with(Instant::now);
        }
        let is_heard = answers.any(|answer| {
            // A refusal comes from the other machine too.
            if answer == Err(Unanswered::Dead) {
                self.self_check.0.lock().unheard_since = None;
            }
            std::future::ready(answer.is_ok())
        });
        let (is_steady, is_heard) = futures::join!(links.any(std::future::ready), is_heard);
        let mut findings = self.self_check.0.lock();
        findings.unheard_since.take_if(|_| is_steady || is_heard);
        if findings.unheard_since.is_some() {
            findings.cut_off_at = Some(Instant::now());
        } else if is_steady {
            (findings.steady_at, findings.late_answer_at) = (Some(Instant::now()), None);
        } else if is_heard {
            probe!("a node finds that its own network is unsteady");
            findings.late_answer_at = Some(Instant::now());
        }
    }

    /// Two nodes on each of the next few machines, in case one is down. Every machine has different
    /// neighbours, and each of its nodes takes different ones there. So a large system's checks
    /// are spread evenly. Every machine has a turn before any has a second.
    pub(crate) fn nodes_to_compare_with(&self) -> Vec<NodeId> {
        let mut by_machine = BTreeMap::<_, Vec<_>>::new();
        for node in self.network.nodes() {
            by_machine.entry(self.network.machine_of(node)).or_default().push(node);
        }
        let own = self.network.machine_of(self.node);
        let beside = by_machine.remove(&own).unwrap_or_default();
        let place = beside.iter().position(|&it| it == self.node).unwrap_or_default();
        let neighbours = by_machine.range(own..).chain(by_machine.range(..own));
        let mut neighbours = Vec::from_iter(neighbours.take(MACHINES_COMPARED).map(|it| it.1));
        let first = place % neighbours.len().max(1);
        neighbours.rotate_left(first);
        let nth_of_each = |nth: usize| {
            let having = neighbours.iter().filter(move |nodes| nth < nodes.len());
            having.map(move |nodes| nodes[(place + nth) % nodes.len()])
        };
        nth_of_each(0).chain(nth_of_each(1)).collect()
    }
}
