//! Bringing a [cached broadcast](super::broadcast_cache) to the workers that lack it.
//!
//! A sender has few bytes on their way at once. While others wait for those, each worker that has
//! received the broadcast is asked to pass it on. The senders thus double with each round, and the
//! tree takes its shape from who is quick: a slow worker holds up only the one that it serves.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use understudy_placement::WorkerId;

use super::{Answer, BroadcastHash, CachedBroadcast, Peers, Request, TaskHandle};
use crate::failure::Failure;

/// A probe waits behind a broadcast on its connection, so each must get enough of the network to
/// pass quickly. Two may always be on their way.
const BYTES_AT_ONCE: usize = 4 << 20;

/// Has a worker hold a broadcast until this is dropped, or its query ends.
pub struct Pinned {
    peers: Arc<Peers>,
    worker: WorkerId,
    handle: TaskHandle,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.peers.tell(self.worker, &Request::Close(self.handle));
    }
}

/// The broadcasts that one node is sending.
pub struct Handouts {
    room: Semaphore,
    under_way: Mutex<HashMap<BroadcastHash, Weak<Handout>>>,
}

/// It lasts for as long as any worker waits for its broadcast.
struct Handout {
    /// Held while a worker is being served, so that several queries send it one copy.
    recipients: Mutex<HashMap<WorkerId, Arc<tokio::sync::Mutex<()>>>>,
    /// The workers that have had it, and are not passing it on just now.
    idle: tokio::sync::Mutex<mpsc::UnboundedReceiver<WorkerId>>,
    enlist: mpsc::UnboundedSender<WorkerId>,
}

impl Default for Handouts {
    fn default() -> Handouts {
        Handouts { room: Semaphore::new(BYTES_AT_ONCE), under_way: Mutex::default() }
    }
}

impl Handouts {
    /// Has a worker hold the broadcast under `handle`, and gets it there if it lacks it.
    pub async fn pin(
        &self,
        peers: &Arc<Peers>,
        worker: WorkerId,
        broadcast: &CachedBroadcast,
        handle: TaskHandle,
    ) -> Result<Pinned, Failure> {
        let pinned = Pinned { peers: peers.clone(), worker, handle };
        self.bring(|to, request| peers.call(to, request), worker, broadcast, handle).await?;
        Ok(pinned)
    }

    async fn bring<Calling: Future<Output = Answer>>(
        &self,
        call: impl Fn(WorkerId, &Request) -> Calling,
        worker: WorkerId,
        broadcast: &CachedBroadcast,
        handle: TaskHandle,
    ) -> Result<(), Failure> {
        let (name, handout) = (broadcast.name, self.of(broadcast.name));
        let recipient = handout.recipients.lock().entry(worker).or_default().clone();
        let _being_served = recipient.lock().await;
        match call(worker, &Request::PinBroadcast(handle, name)).await {
            Err(Failure::BroadcastMissing) => {}
            answer => return answer.map(drop),
        }
        let bytes = broadcast.encoded().len().min(BYTES_AT_ONCE / 2) as u32;
        let mut may_be_helped = true;
        loop {
            let idle = async { handout.idle.lock().await.recv().await };
            let helper = tokio::select! {
                biased;
                _room = self.room.acquire_many(bytes) => {
                    let rows = Request::CacheBroadcast(handle, broadcast.encoded().clone());
                    call(worker, &rows).await?;
                    break;
                }
                Some(helper) = idle, if may_be_helped => helper,
            };
            match call(helper, &Request::PassBroadcast { handle, name, to: worker }).await {
                Ok(_) => {
                    _ = handout.enlist.send(helper);
                    break;
                }
                // Only the sender's own try shows whether it is lost to the query.
                Err(Failure::Lost(lost)) if lost == worker => {
                    _ = handout.enlist.send(helper);
                    may_be_helped = false;
                }
                // The helper has failed or dropped its copy, and is not asked again.
                Err(_) => {}
            }
        }
        _ = handout.enlist.send(worker);
        Ok(())
    }

    fn of(&self, name: BroadcastHash) -> Arc<Handout> {
        let mut under_way = self.under_way.lock();
        under_way.retain(|_, handout| handout.strong_count() > 0);
        under_way.get(&name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let ((enlist, idle), recipients) = (mpsc::unbounded_channel(), Mutex::default());
            let handout = Arc::new(Handout { recipients, idle: idle.into(), enlist });
            under_way.insert(name, Arc::downgrade(&handout));
            handout
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};
    use understudy_placement::GatewayId;

    use super::*;
    use crate::transport::{QueryId, Reply};

    const ROUND: Duration = Duration::from_secs(1);

    /// Two queries each want 200 workers to have a broadcast. Gives the rounds that this takes, the
    /// copies that the sender sends, and those that arrive.
    async fn hand_out(bytes: usize, passes_on: fn(WorkerId) -> bool) -> (u64, usize, usize) {
        let (handouts, broadcast) =
            (Handouts::default(), CachedBroadcast::new(vec![0; bytes].into()));
        let (user, is_analyzed, is_frugal, holds_locks) = Default::default();
        let gateway = GatewayId(0).into();
        let query = QueryId { gateway, number: 0, user, is_analyzed, is_frugal, holds_locks };
        let (arrivals, began) = (&Mutex::new(Vec::<(WorkerId, bool)>::new()), Instant::now());
        let call = |callee: WorkerId, request: &Request| {
            let has_it = arrivals.lock().iter().any(|(worker, _)| *worker == callee);
            let arrival = match *request {
                Request::CacheBroadcast(..) => Ok(Some((callee, true))),
                Request::PassBroadcast { to, .. } if has_it && passes_on(callee) => {
                    Ok(Some((to, false)))
                }
                Request::PinBroadcast(..) if has_it => Ok(None),
                _ => Err(Failure::BroadcastMissing),
            };
            async move {
                if let Some(arrival) = arrival? {
                    sleep(ROUND).await;
                    arrivals.lock().push(arrival);
                }
                Ok(Reply::Done)
            }
        };
        let handle = TaskHandle { query, number: 0 };
        let bring = |nth: u32| handouts.bring(call, WorkerId(nth % 200), &broadcast, handle);
        assert!(join_all((0..400).map(bring)).await.iter().all(Result::is_ok));
        let arrivals = arrivals.lock();
        assert_eq!(BTreeSet::from_iter(arrivals.iter().map(|(worker, _)| worker)).len(), 200);
        (began.elapsed().as_secs(), arrivals.iter().filter(|it| it.1).count(), arrivals.len())
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_broadcast_goes_down_a_tree_and_a_small_one_straight() {
        let (rounds, sent, arrived) = hand_out(8 << 20, |_| true).await;
        assert!(rounds <= 8 && sent <= 16 && arrived == 200, "{rounds} {sent} {arrived}");
        assert_eq!(hand_out(10_000, |_| true).await, (1, 200, 200));
    }

    #[tokio::test(start_paused = true)]
    async fn workers_that_cannot_pass_it_on_cost_only_time() {
        assert_eq!(hand_out(8 << 20, |_| false).await, (100, 200, 200));
        assert!(hand_out(8 << 20, |worker| worker.0 % 2 == 0).await.0 < 20);
    }
}
