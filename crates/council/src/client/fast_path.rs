//! The fast path to timestamps, which takes one round trip instead of two.
//!
//! Ordinarily the leader asks the other members whether it still leads, and then answers. A client
//! that knows the leader's vote can ask them itself, at the same moment as it asks the leader. The
//! proof is the same: a majority accepted that vote at some time after the client began to ask.
//!
//! If that is slow, the ordinary way is taken beside it. A follower that answers well after the
//! leader is passed over the next time. Where rounds are long, all the followers are asked, and the
//! first to answer will do.

use std::pin::pin;
use std::time::Duration;

use futures::future::try_join;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use understudy_host::{Host, Service, codec, probe};
use understudy_placement::CouncilId;

use super::link::Link;
use super::seen::Seen;
use crate::protocol::{Question, Reply, Request, TimestampReply, TimestampRequest};
use crate::raft::Vote;

/// What a paused member costs a timestamp, once. It is twice what the last one took if that is
/// more, or a leader that is short of time would be asked everything twice.
const MIN_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_TIMEOUT: Duration = Duration::from_millis(300);
/// A follower that answers so much later than the leader is short of processor time, or far away.
const MAX_LAG: Duration = Duration::from_millis(5);
/// To a leader on another machine. Such rounds vary by more than a further message costs.
const LONG_ROUND: Duration = Duration::from_millis(1);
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
    timeout: Duration,
    /// Decides which of the leader's followers are asked. It moves on with each failure.
    rotation: u32,
    are_rounds_long: bool,
}

impl FastPath {
    pub fn new(host: &Host, members: u32) -> FastPath {
        let state = State {
            vote: None,
            disabled_until: Instant::now(),
            timeout: MIN_TIMEOUT,
            rotation: host.random() as u16 as u32,
            are_rounds_long: false,
        };
        FastPath { host: host.clone(), members, state: Mutex::new(state) }
    }

    pub fn learn(&self, vote: Vote) {
        self.state.lock().vote = Some(vote);
    }

    /// What `Question::Timestamps` gives, by whichever way.
    pub async fn timestamps(&self, wanted: TimestampRequest, link: &Link) -> TimestampReply {
        let (vote, rotation, limit) = {
            let state = self.state.lock();
            (
                state.vote.filter(|_| Instant::now() >= state.disabled_until),
                state.rotation,
                state.timeout,
            )
        };
        let ordinary = link.ask(Question::Timestamps(wanted.clone()));
        let Some(vote) = vote else { return ordinary.await };
        let mut fast = pin!(self.ask_all_at_once(vote, rotation, wanted, &link.seen).fuse());
        if let Ok(Some(issued)) = timeout(limit, &mut fast).await {
            return issued;
        }
        probe!("council: the fast path to timestamps fails");
        let (disabled_until, rotation) = (Instant::now() + BACKOFF, rotation + 1);
        let (timeout, are_rounds_long) = (MIN_TIMEOUT, false);
        *self.state.lock() =
            State { vote: None, disabled_until, timeout, rotation, are_rounds_long };
        tokio::select! {
            biased;
            // The delay was not the fast path's own, then.
            Some(issued) = fast => {
                self.state.lock().disabled_until = Instant::now();
                issued
            }
            issued = ordinary => issued,
        }
    }

    async fn ask_all_at_once(
        &self,
        vote: Vote,
        rotation: u32,
        wanted: TimestampRequest,
        seen: &Seen,
    ) -> Option<TimestampReply> {
        let (seats, began) = (wanted.known.seats, Instant::now());
        let leader = vote.leader_id.node_id;
        let follower = |nth| (leader + 1 + (rotation + nth) % (self.members - 1)) % self.members;
        let witness = seen.witness();
        let stamps = self.ask(leader, &Request::Timestamps { under: vote, wanted, witness });
        let needed = self.members / 2;
        let asked = if self.state.lock().are_rounds_long { self.members - 1 } else { needed };
        let confirm = |nth| self.ask(follower(nth), &Request::ConfirmLeader(vote, seats));
        let mut confirms = FuturesUnordered::from_iter((0..asked).map(confirm));
        let majority = async move {
            let mut confirmed = 0;
            while confirmed < needed {
                confirmed += u32::from(confirms.next().await.ok_or(())?.is_ok());
            }
            Ok(())
        };
        let stamps = stamps.map(|reply| reply.map(|reply| (reply, Instant::now())));
        let ((reply, answered), ()) = try_join(stamps, majority).await.ok()?;
        let mut state = self.state.lock();
        state.are_rounds_long =
            answered - began >= LONG_ROUND && self.host.is_remote(CouncilId(leader).into());
        state.timeout = (2 * began.elapsed()).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        if answered.elapsed() > MAX_LAG {
            state.rotation = rotation + 1;
        }
        drop(state);
        let Reply::Answer { answer, mark, .. } = reply else { return None };
        seen.accept(witness, mark).then(|| codec::decode(&answer).ok())?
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
