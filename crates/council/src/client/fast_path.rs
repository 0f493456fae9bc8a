//! The fast path to timestamps, which takes one round trip instead of two.
//!
//! Ordinarily the leader asks the other members whether it still leads, and then answers. A client
//! that knows the leader's vote can ask them itself, at the same moment as it asks the leader. The
//! proof is the same: a majority accepted that vote at some time after the client began to ask.

use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use understudy_host::{Host, Service, codec, probe};
use understudy_placement::CouncilId;

use super::seen::Seen;
use crate::protocol::{Reply, Request, TimestampReply, TimestampRequest};
use crate::raft::Vote;

/// What a paused member costs a timestamp, once.
const TIMEOUT: Duration = Duration::from_millis(50);
/// How long the ordinary way is taken after a failure.
const BACKOFF: Duration = Duration::from_secs(1);

pub(super) struct FastPath {
    host: Host,
    members: u32,
    state: Mutex<State>,
}

struct State {
    vote: Option<Vote>,
    disabled_until: Instant,
    /// Decides which of the leader's followers are asked. It moves on with each failure.
    rotation: u32,
}

impl FastPath {
    pub fn new(host: &Host, members: u32) -> FastPath {
        let state = State {
            vote: None,
            disabled_until: Instant::now(),
            rotation: host.random() as u16 as u32,
        };
        FastPath { host: host.clone(), members, state: Mutex::new(state) }
    }

    pub fn learn(&self, vote: Vote) {
        self.state.lock().vote = Some(vote);
    }

    /// What `Question::Timestamps` gives, or `None` if that must be asked after all.
    pub async fn timestamps(
        &self,
        wanted: TimestampRequest,
        seen: &Seen,
    ) -> Option<TimestampReply> {
        let seats = wanted.known.seats;
        let (vote, rotation) = {
            let state = self.state.lock();
            (state.vote.filter(|_| Instant::now() >= state.disabled_until)?, state.rotation)
        };
        let leader = vote.leader_id.node_id;
        let follower = |nth| (leader + 1 + (rotation + nth) % (self.members - 1)) % self.members;
        let witness = seen.witness();
        let stamps = self.ask(leader, &Request::Timestamps { under: vote, wanted, witness });
        let confirms = (0..self.members / 2)
            .map(|nth| self.ask(follower(nth), &Request::ConfirmLeader(vote, seats)));
        let asking = futures::future::try_join(stamps, try_join_all(confirms));
        if let Ok(Ok((Reply::Answer { answer, mark, .. }, _))) = timeout(TIMEOUT, asking).await
            && seen.accept(witness, mark)
        {
            return codec::decode(&answer).ok();
        }
        probe!("council: the fast path to timestamps fails");
        *self.state.lock() =
            State { vote: None, disabled_until: Instant::now() + BACKOFF, rotation: rotation + 1 };
        None
    }

    fn ask(
        &self,
        member: u32,
        request: &Request,
    ) -> impl Future<Output = Result<Reply, ()>> + use<> {
        let reply = self.host.call(CouncilId(member).into(), Service::Council, request);
        async move {
            let is_yes = |reply: &Reply| matches!(reply, Reply::Answer { .. } | Reply::Confirmed);
            reply.await.ok().filter(is_yes).ok_or(())
        }
    }
}
