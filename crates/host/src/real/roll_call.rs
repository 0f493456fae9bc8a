//! One ping for all the nodes of a process.
//!
//! A *roll call* is sent to any one of them, and is answered with what each would have said to a
//! ping. All who are watching that process share it, and its answer for as long as that is fresh.
//! So their pings fall into step, and a late process gets one however many of its nodes are late.
//!
//! A roll proves nothing against a node that it leaves out. That one is pinged by itself.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use understudy_placement::NodeId;

use super::network::TcpNetwork;
use crate::network::Pong;
use crate::{Handler, Network, NetworkError, ProcessId, Service, codec};

/// One node's part of the answer.
#[derive(Serialize, Deserialize)]
struct Entry {
    node: NodeId,
    seat: u32,
    /// `None` if it says that it cannot work.
    reply: Option<Bytes>,
}

struct Roll {
    entries: Vec<Entry>,
    came_at: Instant,
}

/// A failure comes with the node to which it was sent, and says nothing of any other.
type RollCall = Shared<BoxFuture<'static, Result<Arc<Roll>, (NodeId, NetworkError)>>>;

/// The latest to each process that is being watched.
#[derive(Default)]
pub struct RollCalls(Mutex<foldhash::HashMap<ProcessId, RollCall>>);

/// Whether its answer is still to come, or came within `max_age`.
fn is_fresh(call: &RollCall, max_age: Duration) -> bool {
    match call.peek() {
        Some(roll) => roll.as_ref().is_ok_and(|roll| roll.came_at.elapsed() < max_age),
        None => call.strong_count() > Some(1),
    }
}

impl TcpNetwork {
    /// See [`Network::ping`].
    pub(super) async fn ping_by_process(
        self: Arc<Self>,
        node: NodeId,
        max_age: Duration,
    ) -> Result<Pong, NetworkError> {
        while let Some(process) = self.switchboard.shared_process_of(node) {
            let roll = match self.roll_call(process, node, max_age).await {
                Ok(roll) => roll,
                Err((through, error)) if through == node => return Err(error),
                Err(_) => continue,
            };
            let seat = self.switchboard.book.destination(node).seat;
            let is_its = |it: &&Entry| (it.node, it.seat) == (node, seat);
            let Some(entry) = roll.entries.iter().find(is_its) else { break };
            return Ok(Pong {
                reply: entry.reply.clone().ok_or(NetworkError::Garbled(node))?,
                age: roll.came_at.elapsed(),
                nodes: roll.entries.len() as u32,
            });
        }
        Pong::of_ping(self.call(node, Service::Ping, Bytes::new())).await
    }

    fn roll_call(&self, process: ProcessId, through: NodeId, max_age: Duration) -> RollCall {
        let mut calls = self.switchboard.roll_calls.0.lock();
        if let Some(call) = calls.get(&process).filter(|it| is_fresh(it, max_age)) {
            return call.clone();
        }
        let answer = self.call(through, Service::RollCall, Bytes::new());
        let call = async move {
            let decode = |it: Bytes| codec::decode(&it).map_err(|_| NetworkError::Garbled(through));
            let entries = answer.await.and_then(decode).map_err(|error| (through, error))?;
            Ok(Arc::new(Roll { entries, came_at: Instant::now() }))
        };
        let call = call.boxed().shared();
        // The call of a node that has ended may never be answered.
        if !self.life.has_ended() {
            calls.retain(|_, call| is_fresh(call, max_age));
            calls.insert(process, call.clone());
        }
        call
    }

    pub(super) fn answer_roll_calls(&self) {
        let switchboard = Arc::downgrade(&self.switchboard);
        let handler: Handler = Arc::new(move |from, _| {
            let residents = switchboard.upgrade().map(|it| it.residents()).unwrap_or_default();
            let entry = |it: Arc<TcpNetwork>| {
                let ping = it.handler(Service::Ping)?;
                Some(async move {
                    let reply = it.life.run(async { ping(from, Bytes::new()).await }).await?;
                    Some(Entry { node: it.node, seat: it.seat(), reply })
                })
            };
            let entries = join_all(residents.into_iter().filter_map(entry));
            Box::pin(async move {
                Some(codec::encode(&Vec::from_iter(entries.await.into_iter().flatten())))
            })
        });
        self.serve(Service::RollCall, handler);
    }
}
