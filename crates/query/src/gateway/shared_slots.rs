//! Slots for costly queries, which all the gateways share.
//!
//! A share of the large slots cannot be less than one, so forty gateways could each flood the
//! workers by the rule. A costly query can well afford a round trip. So it also takes a slot from
//! one gateway, the *keeper*, which has a [queue](TimedQueue) for the whole system.
//!
//! These slots only ration work, so they need no agreement. The keeper is the first gateway that
//! is not known to be silent, and for a moment there may be two. A place in the queue and a slot
//! are both leases, so those of a gateway that has died soon lapse.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use understudy_budget::{UserId, uncounted};
use understudy_host::{Host, Service};
use understudy_placement::{GatewayId, NodeId};
use understudy_values::SqlError;

use super::costs::Cost;
use super::timed_queue::TimedQueue;

/// A request is repeated this often, whether it waits or has its slot.
const RENEWAL: Duration = Duration::from_millis(500);
const LEASE: Duration = Duration::from_secs(3);
/// A keeper that takes longer to answer is passed over, until it answers a probe.
const ANSWER_LIMIT: Duration = Duration::from_millis(1500);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A query that has found so many keepers silent runs without a shared slot.
const MAX_KEEPERS_TRIED: usize = 2;

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Request {
    Want(Want),
    Leave { is_finished: bool },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Want {
    user: UserId,
    cost: Cost,
    time_left: Option<Duration>,
}

/// `None` while the query must wait.
type Reply = Option<Result<(), SqlError>>;

pub(super) struct SharedSlots {
    host: Host,
    gateways: watch::Receiver<Vec<GatewayId>>,
    /// Those that are being probed, each with whether it has been silent.
    doubted: Mutex<HashMap<NodeId, bool>>,
    /// What it has as a keeper.
    queue: TimedQueue,
    tickets: Mutex<HashMap<u64, Ticket>>,
}

/// One query, at its keeper.
struct Ticket {
    latest: watch::Sender<Request>,
    reply: watch::Receiver<Reply>,
}

/// A slot, or a place in the queue. Given up when dropped.
pub(super) struct SharedSlot {
    slots: Arc<SharedSlots>,
    keeper: NodeId,
    ticket: u64,
    is_finished: AtomicBool,
    renewing: Option<tokio::task::AbortHandle>,
}

impl SharedSlots {
    /// Also serves the others. `gateways` are all the system's.
    pub fn start(
        host: Host,
        gateways: watch::Receiver<Vec<GatewayId>>,
        queue: TimedQueue,
    ) -> Arc<SharedSlots> {
        let (doubted, tickets) = Default::default();
        let slots = Arc::new(SharedSlots { host: host.clone(), gateways, doubted, queue, tickets });
        let keeper = slots.clone();
        host.serve(Service::Admission, move |_, (ticket, request)| keeper.answer(ticket, request));
        slots
    }

    /// Gives `None` if there is no other gateway to share with, or no keeper is soon found.
    pub async fn enter(
        self: &Arc<Self>,
        user: UserId,
        cost: Cost,
        deadline: Option<Instant>,
    ) -> Result<Option<SharedSlot>, SqlError> {
        for keeper in std::iter::from_fn(|| self.keeper()).take(MAX_KEEPERS_TRIED) {
            let (ticket, (is_finished, renewing)) = (self.host.random(), Default::default());
            let mut slot =
                SharedSlot { slots: self.clone(), keeper, ticket, is_finished, renewing };
            let time_left = deadline.map(|it| it.saturating_duration_since(Instant::now()));
            let want = Want { user, cost, time_left };
            while let Some(reply) = self.ask(keeper, ticket, Request::Want(want)).await {
                let Some(outcome) = reply else { continue };
                outcome?;
                let (slots, again) =
                    (self.clone(), Request::Want(Want { time_left: None, ..want }));
                slot.renewing = Some(self.host.spawn(async move {
                    loop {
                        sleep(RENEWAL).await;
                        slots.ask(keeper, ticket, again).await;
                    }
                }));
                return Ok(Some(slot));
            }
            self.pass_over(keeper);
        }
        Ok(None)
    }

    fn keeper(&self) -> Option<NodeId> {
        let (gateways, doubted) = (self.gateways.borrow(), self.doubted.lock());
        let all = gateways.iter().map(|&it| NodeId::from(it));
        all.filter(|it| doubted.get(it) != Some(&true)).min().filter(|_| gateways.len() > 1)
    }

    /// Its neighbours may have been lost with it, so all that could stand in are probed at once.
    fn pass_over(self: &Arc<Self>, silent: NodeId) {
        let all = Vec::from_iter(self.gateways.borrow().iter().copied());
        for gateway in all.into_iter().filter(|&it| NodeId::from(it) < self.host.node) {
            let (node, mut doubted) = (NodeId::from(gateway), self.doubted.lock());
            if !doubted.contains_key(&node) {
                self.host.spawn(self.clone().probe(gateway));
            }
            *doubted.entry(node).or_default() |= node == silent;
        }
    }

    async fn probe(self: Arc<Self>, gateway: GatewayId) {
        let (node, harmless) = (gateway.into(), Request::Leave { is_finished: false });
        let is_listed = || self.gateways.borrow().contains(&gateway);
        while is_listed() && self.ask(node, self.host.random(), harmless).await.is_none() {
            self.doubted.lock().insert(node, true);
            sleep(PROBE_INTERVAL).await;
        }
        self.doubted.lock().remove(&node);
    }

    /// Gives `None` if the keeper is silent.
    async fn ask(self: &Arc<Self>, keeper: NodeId, ticket: u64, request: Request) -> Option<Reply> {
        if keeper == self.host.node {
            return Some(self.answer(ticket, request).await);
        }
        let reply = self.host.call(keeper, Service::Admission, &(ticket, request));
        timeout(ANSWER_LIMIT, reply).await.ok()?.ok()
    }

    fn answer(self: &Arc<Self>, ticket: u64, request: Request) -> BoxFuture<'static, Reply> {
        let mut tickets = self.tickets.lock();
        if let Request::Want(want) = request {
            uncounted(|| _ = tickets.entry(ticket).or_insert_with(|| self.issue(ticket, want)));
        }
        let known = tickets.get(&ticket).inspect(|it| _ = it.latest.send(request));
        let reply =
            known.filter(|_| matches!(request, Request::Want(_))).map(|it| it.reply.clone());
        async move { timeout(RENEWAL, reply?.wait_for(Option::is_some)).await.ok()?.ok()?.clone() }
            .boxed()
    }

    fn issue(self: &Arc<Self>, ticket: u64, want: Want) -> Ticket {
        let ((latest, heard), (replying, reply)) =
            (watch::channel(Request::Want(want)), watch::channel(None));
        let (keeper, Want { user, cost, time_left }) = (self.clone(), want);
        let deadline = time_left.and_then(|left| Instant::now().checked_add(left));
        self.host.spawn(async move {
            let mut left = pin!(until_left(heard));
            tokio::select! {
                biased;
                _ = &mut left => {}
                slot = keeper.queue.enter(user, cost, || deadline) => {
                    replying.send_replace(Some(slot.as_ref().map(drop).map_err(Clone::clone)));
                    if left.await {
                        slot.iter().for_each(|slot| slot.note_finished());
                    }
                }
            }
            keeper.tickets.lock().remove(&ticket);
        });
        Ticket { latest, reply }
    }
}

/// Ends when the query has left or its lease has lapsed, and says whether it had finished.
async fn until_left(mut heard: watch::Receiver<Request>) -> bool {
    while let Ok(Ok(())) = timeout(LEASE, heard.changed()).await {
        if let Request::Leave { is_finished } = *heard.borrow() {
            return is_finished;
        }
    }
    false
}

impl SharedSlot {
    /// Notes that the query has run to its end in this slot.
    pub fn note_finished(&self) {
        self.is_finished.store(true, Relaxed);
    }
}

impl Drop for SharedSlot {
    fn drop(&mut self) {
        self.renewing.iter().for_each(|it| it.abort());
        let (slots, keeper, ticket) = (self.slots.clone(), self.keeper, self.ticket);
        let leave = Request::Leave { is_finished: *self.is_finished.get_mut() };
        self.slots.host.spawn(async move { _ = slots.ask(keeper, ticket, leave).await });
    }
}

#[cfg(test)]
mod tests {
    use understudy_host::simulated::{self, World};

    use super::super::costs::Basis;
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// They share two slots.
    fn gateways<const COUNT: usize>(world: &World) -> [Arc<SharedSlots>; COUNT] {
        let all: [_; COUNT] = std::array::from_fn(|nth| GatewayId(nth as _));
        let start = |id| {
            let queue = TimedQueue::new(2, 1000 * SECOND);
            SharedSlots::start(world.boot(id), watch::channel(all.to_vec()).1, queue)
        };
        all.map(start)
    }

    async fn enter(gateway: &Arc<SharedSlots>, limit: Option<u32>) -> Result<SharedSlot, SqlError> {
        let cost = Cost { time: 10 * SECOND, basis: Basis::RecentRuns, is_brief: false };
        let deadline = limit.map(|limit| Instant::now() + limit * SECOND);
        Ok(gateway.enter(UserId::default(), cost, deadline).await?.expect("there are others"))
    }

    async fn enters_within(gateway: &Arc<SharedSlots>, limit: Duration) -> Option<SharedSlot> {
        timeout(limit, enter(gateway, None)).await.ok().map(Result::unwrap)
    }

    #[test]
    fn a_slot_is_held_until_its_query_leaves_or_its_gateway_dies() {
        simulated::run(1, async |world| {
            let [first, second, third] = gateways(&world);
            let [leaving, _dying] = [enter(&first, None).await, enter(&second, None).await];
            assert!(enters_within(&third, 10 * LEASE).await.is_none());
            drop(leaving);
            let _held = enters_within(&third, RENEWAL).await.expect("a slot is free");
            assert!(enters_within(&first, 10 * LEASE).await.is_none());
            world.kill(GatewayId(1));
            assert!(enters_within(&first, LEASE + RENEWAL).await.is_some());
            sleep(RENEWAL).await;
            assert_eq!(first.tickets.lock().len(), 1);
        });
    }

    #[test]
    fn the_next_gateway_stands_in_for_a_keeper_that_is_silent() {
        simulated::run(2, async |world| {
            let [_first, second, third] = gateways(&world);
            world.pause(GatewayId(0));
            let mut held = Vec::new();
            for gateway in [&third, &second] {
                held.push(enters_within(gateway, 2 * ANSWER_LIMIT).await.expect("it goes on"));
            }
            assert!(enters_within(&third, LEASE).await.is_none());
        });
    }

    #[test]
    fn many_silent_gateways_delay_one_query_briefly_and_the_first_to_return_is_the_keeper() {
        simulated::run(4, async |world| {
            let all: [_; 20] = gateways(&world);
            (0..16).for_each(|nth| world.pause(GatewayId(nth)));
            let began = Instant::now();
            drop(all[19].enter(UserId::default(), Cost::default(), None).await);
            assert!(began.elapsed() < 3 * ANSWER_LIMIT);
            for _ in 0..10 {
                sleep(PROBE_INTERVAL).await;
                let slot = enters_within(&all[19], RENEWAL).await.expect("it knows whom to ask");
                assert_eq!(slot.keeper, GatewayId(16).into());
            }
            world.resume(GatewayId(3));
            sleep(2 * PROBE_INTERVAL).await;
            assert_eq!(enter(&all[19], None).await.unwrap().keeper, GatewayId(3).into());
        });
    }

    #[test]
    fn a_query_that_could_not_finish_in_time_is_refused() {
        simulated::run(3, async |world| {
            let [_first, second, third] = gateways(&world);
            let finished = enter(&second, None).await.unwrap();
            sleep(10 * SECOND).await;
            finished.note_finished();
            drop(finished);
            let _held = [enter(&second, None).await, enter(&second, None).await];
            let refusal = enter(&third, Some(5)).await.err().expect("no slot is free");
            assert_eq!(refusal.state.code(), "53000");
        });
    }
}
