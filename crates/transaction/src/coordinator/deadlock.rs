//! Distributed deadlock detection, by searching the waits-for graph.
//!
//! A request that has waited for a while is told who blocks it. Its gateway then follows the edges
//! from transaction to transaction, asking other gateways about theirs. Each waiter decides only
//! about itself, so no message is needed to abort a victim.
//!
//! The invariants are these:
//!
//! 1. All gateways rank transactions alike, so each cycle has one member that gives way.
//! 2. A cycle through a barrier is broken by letting that waiter pass, and aborts nobody.
//! 3. Nobody is aborted until every wait in its cycle has been reported again since the cycle was
//!    first found. The edges are not gathered at one instant, so the first search may find a
//!    phantom deadlock.
//!
//! Three rules keep the cost of all the searches in proportion to the number of waiters.
//!
//! - A waiter in a key's queue names the key's holder, and not the waiters in between. If none of
//!   a set of transactions can go on, the holders among them form a cycle, so none is missed.
//! - A transaction about which no search has asked is in no cycle yet. It asks only about its own
//!   blockers, which tells them that they may be in one.
//! - Any other looks [`USUAL_DEPTH`] steps ahead, twice as far at every second report, four times
//!   as far at every fourth, and so on.
//!
//! The search leaves out gateways that do not answer. Their transactions are resolved as orphans.
//!
//! A transaction is *heavy* if it has written in bulk or holds wide range locks. Other victims are
//! preferred.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};
use understudy_host::{Bug, Service, probe};
use understudy_placement::{GatewayId, TransactionId};

use super::Coordinator;
use super::registry::Wait;
use crate::Result;
use crate::protocol::{Advice, Blocker, GatewayRequest, Waiter};

const MAX_TRANSACTIONS_FOLLOWED: usize = 10_000;
const USUAL_DEPTH: usize = 8;
const GATEWAY_TIMEOUT: Duration = Duration::from_millis(250);
const KNOWN_SILENT_AFTER: Duration = Duration::from_secs(1);

type Graph = BTreeMap<TransactionId, Waiter>;

impl Coordinator {
    /// Notes whom a transaction's coordinator, or one of its bulk writers, waits for, and says what
    /// to do. It fails if the waiter has `waited` long and the council is down.
    pub(super) async fn advise(
        &self,
        waiter: TransactionId,
        writer: Option<u64>,
        blockers: Vec<Blocker>,
        waited: Duration,
    ) -> Result<Advice> {
        if let Err(outage) = self.router().require_council_after(waited) {
            self.stop_waiting(waiter, writer);
            return Err(outage);
        }
        Ok(self.look_for_deadlock(waiter, writer, blockers).await)
    }

    async fn look_for_deadlock(
        &self,
        waiter: TransactionId,
        writer: Option<u64>,
        blockers: Vec<Blocker>,
    ) -> Advice {
        if blockers.is_empty() {
            // A request that was refused a turn has no news of its blockers. If that took its wait
            // off the record, the waits of a deadlock might never be on it together.
            if writer.is_some() {
                self.stop_waiting(waiter, writer);
            }
            return Advice::Wait;
        }
        let noted = self.registry().update(waiter, |active| {
            let earlier = active.waits.get(&writer).map(|it| (it.reports, it.suspected_since));
            let (reports, suspected_since) = earlier.unwrap_or_default();
            let (blockers, reported, reports) = (blockers.clone(), Instant::now(), reports + 1);
            active
                .waits
                .insert(writer, Wait { blockers, reported, reports, suspected_since: None });
            let depth = match suspected_since {
                Some(_) => usize::MAX,
                None if active.is_followed => USUAL_DEPTH << reports.trailing_zeros(),
                None => 1,
            };
            (active.as_waiter(), depth, suspected_since)
        });
        let Some((own, depth, suspected_since)) = noted else { return Advice::GiveUp };
        let depth = if self.host().planted(Bug::SearchOneStep) { 1 } else { depth };
        let mut graph = self.follow_waits((waiter, own), depth).await;
        let advice = choose_advice(&graph, waiter, &blockers);
        if advice == Advice::Wait {
            return advice;
        }
        let since = suspected_since.unwrap_or_else(Instant::now);
        graph.retain(|_, waiter| waiter.age < since.elapsed());
        if advice == Advice::GiveUp && choose_advice(&graph, waiter, &blockers) != advice {
            self.registry().update(waiter, |active| {
                active.waits.entry(writer).and_modify(|wait| wait.suspected_since = Some(since));
            });
            return Advice::AskAgainSoon;
        }
        probe!("transaction: a deadlock is broken");
        self.stop_waiting(waiter, writer);
        advice
    }

    pub(super) fn stop_waiting(&self, waiter: TransactionId, writer: Option<u64>) {
        self.registry().update(waiter, |active| active.waits.remove(&writer));
    }

    async fn follow_waits(&self, start: (TransactionId, Waiter), depth: usize) -> Graph {
        let (mut graph, mut seen) = (Graph::new(), BTreeSet::from([start.0]));
        let mut found = vec![start];
        for step in 0.. {
            let mut by_gateway = BTreeMap::<GatewayId, Vec<_>>::new();
            let blockers = found.iter().flat_map(|(_, waiter)| &waiter.blockers);
            for id in blockers.map(|blocker| blocker.transaction).filter(|&id| seen.insert(id)) {
                by_gateway.entry(id.gateway).or_default().push(id);
            }
            graph.extend(found);
            if by_gateway.is_empty() || step == depth || seen.len() > MAX_TRANSACTIONS_FOLLOWED {
                break;
            }
            let asked = by_gateway.iter().map(|(&gateway, ids)| self.waiters_at(gateway, ids));
            let answers = by_gateway.values().zip(join_all(asked).await);
            let answers = answers.flat_map(|(ids, waiters)| ids.iter().zip(waiters));
            found = answers.filter_map(|(&id, waiter)| Some((id, waiter?))).collect();
        }
        graph
    }

    /// A gateway that does not answer is left out, because its transactions are about to be
    /// resolved as orphans.
    async fn waiters_at(&self, gateway: GatewayId, ids: &[TransactionId]) -> Vec<Option<Waiter>> {
        if self.host().node == gateway.into() {
            return self.registry().waiters(ids);
        }
        let allowance = self.host().allowance_to(gateway.into());
        // A timeout at each step would put off the finding of a deadlock among the others.
        if self.host().silence_of(gateway.into()) >= KNOWN_SILENT_AFTER + allowance {
            return Vec::new();
        }
        let reply = self.host().call(
            gateway.into(),
            Service::Coordinator,
            &GatewayRequest::Waits(ids.to_vec()),
        );
        timeout(GATEWAY_TIMEOUT + allowance, reply)
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or_default()
    }
}

/// A cycle through a barrier is broken by letting that waiter pass. Any other is broken by its
/// cheapest member: the one of least [weight](Waiter::weight), and then the youngest.
fn choose_advice(graph: &Graph, waiter: TransactionId, blockers: &[Blocker]) -> Advice {
    let cost = |id: TransactionId| {
        graph.get(&id).map(|waiter| (waiter.weight, Reverse((waiter.start_order, id))))
    };
    let barriers = blockers.iter().filter(|blocker| blocker.barrier);
    let is_costlier =
        |blocker: &Blocker| !blocker.barrier && cost(blocker.transaction) >= cost(waiter);
    if leads_to(graph, barriers, waiter, |_| true) {
        Advice::PassBarriers
    } else if leads_to(graph, blockers.iter(), waiter, is_costlier) {
        assert!(blockers.iter().any(|it| !it.barrier), "a wait at barriers alone aborts nobody");
        Advice::GiveUp
    } else {
        Advice::Wait
    }
}

fn leads_to<'g>(
    graph: &'g Graph,
    from: impl Iterator<Item = &'g Blocker>,
    goal: TransactionId,
    may_follow: impl Fn(&Blocker) -> bool,
) -> bool {
    let mut seen = BTreeSet::new();
    let mut waits: Vec<_> = from.collect();
    while let Some(wait) = waits.pop() {
        if may_follow(wait) && seen.insert(wait.transaction) {
            waits.extend(
                graph.get(&wait.transaction).into_iter().flat_map(|waiter| &waiter.blockers),
            );
        }
    }
    seen.contains(&goal)
}

#[cfg(test)]
mod tests {
    use understudy_placement::Incarnation;

    use super::*;
    use crate::protocol::LockOrder;

    /// Each transaction, oldest first, as (heavy, whom it waits for, at a barrier).
    fn advice(waits: &[(bool, u64, bool)]) -> Vec<Advice> {
        let id = |sequence| TransactionId {
            gateway: GatewayId(0),
            incarnation: Incarnation(1),
            sequence,
        };
        let waiter = |(sequence, &(heavy, on, barrier))| {
            let blockers = vec![Blocker { transaction: id(on), barrier }];
            (
                id(sequence),
                Waiter {
                    weight: bool::then_some(heavy, 0),
                    start_order: LockOrder(sequence),
                    blockers,
                    age: Duration::ZERO,
                },
            )
        };
        let graph: Graph = (0..).zip(waits).map(waiter).collect();
        graph.iter().map(|(&id, waiter)| choose_advice(&graph, id, &waiter.blockers)).collect()
    }

    #[test]
    fn exactly_one_member_of_a_cycle_gives_way() {
        use Advice::*;
        assert_eq!(advice(&[(false, 1, false), (false, 9, false)]), [Wait, Wait]);
        assert_eq!(
            advice(&[(false, 1, false), (false, 0, false), (false, 0, false)]),
            [Wait, GiveUp, Wait]
        );
        assert_eq!(advice(&[(false, 1, false), (true, 0, false)]), [GiveUp, Wait]);
        assert_eq!(
            advice(&[(true, 1, false), (false, 2, true), (false, 0, false)]),
            [Wait, PassBarriers, Wait]
        );
    }
}
