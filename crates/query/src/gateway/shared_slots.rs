//! Slots for costly queries, which all the gateways share.
//!
//! A share of the large slots cannot be less than one, so forty gateways could each flood the
//! workers by the rule. A costly query can well afford a round trip. So it also takes a slot from
//! one gateway, the *keeper*, which has a [queue](TimedQueue) for the whole system.
//!
//! These slots only ration work, so they need no agreement. The keeper is the first gateway that
//! has not lately been silent, and for a moment there may be two. A place in the queue and a slot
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
/// A keeper that takes longer to answer is passed over for a while.
const ANSWER_LIMIT: Duration = Duration::from_millis(1500);
const PASSED_OVER_FOR: Duration = Duration::from_secs(10);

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
    /// When each last failed to answer.
    silent: Mutex<HashMap<NodeId, Instant>>,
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
        let (silent, tickets) = Default::default();
        let slots = Arc::new(SharedSlots { host: host.clone(), gateways, silent, queue, tickets });
        let keeper = slots.clone();
        host.serve(Service::Admission, move |_, (ticket, request)| keeper.answer(ticket, request));
        slots
    }

    /// Gives `None` if there is no other gateway to share with.
    pub async fn enter(
        self: &Arc<Self>,
        user: UserId,
        cost: Cost,
        deadline: Option<Instant>,
    ) -> Result<Option<SharedSlot>, SqlError> {
        while let Some(keeper) = self.keeper() {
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
        }
        Ok(None)
    }

    fn keeper(&self) -> Option<NodeId> {
        let (gateways, silent) = (self.gateways.borrow(), self.silent.lock());
        let answers = |it: &NodeId| silent.get(it).is_none_or(|at| at.elapsed() > PASSED_OVER_FOR);
        let first = gateways.iter().map(|&it| NodeId::from(it)).filter(answers).min();
        first.filter(|_| gateways.len() > 1)
    }

    /// Gives `None` if the keeper is silent.
    async fn ask(self: &Arc<Self>, keeper: NodeId, ticket: u64, request: Request) -> Option<Reply> {
        if keeper == self.host.node {
            return Some(self.answer(ticket, request).await);
        }
        let reply = self.host.call(keeper, Service::Admission, &(ticket, request));
        let reply = timeout(ANSWER_LIMIT, reply).await.ok().and_then(Result::ok);
        if reply.is_none() {
            self.silent.lock().insert(keeper, Instant::now());
        }
        reply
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

    /// Three gateways that share two slots.
    fn gateways(world: &World) -> [Arc<SharedSlots>; 3] {
        let all = [0, 1, 2].map(GatewayId);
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
