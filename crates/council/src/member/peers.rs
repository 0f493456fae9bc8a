//! What members say to each other: Raft's messages, the confirmation of a leader, and recovery.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use understudy_formats::Encoded;
use understudy_host::codec::{decode, encode};
use understudy_host::{HUNG_AFTER, Host, Service, SystemId};
use understudy_placement::{CouncilId, NodeId};

use super::appends::Appends;
use super::pace::Pace;
use super::seating::{KnownSeats, Membership};
use super::store::Store;
use super::thrift::Acknowledged;
use super::{HEARTBEAT_PERIOD, MemberContext};
use crate::Seats;
use crate::raft::{LogId, Snapshot, SnapshotMeta, Types, Vote};

/// How long a silent member is waited for. A slow one is given longer, and a dead one no time.
pub(super) const RAFT_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);

/// The candidate named in a vote whose only purpose is to end a term. The leader itself must not be
/// named. If it is shown a later vote for itself, which it never asked for, it neither steps down
/// nor commits anything again, and its heartbeats keep the others from replacing it.
const NOBODY: u32 = u32::MAX;

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Snapshot(Vote, SnapshotMeta, Encoded),
    /// Gives whether the member has voted for nobody later than this leader.
    Confirm(Vote),
    /// Gives a `Summary`, and from then on fences the absent members.
    Inspect {
        absent: BTreeSet<CouncilId>,
        seats: Arc<Seats>,
    },
    /// Gives the member's `Image`.
    Fetch,
    /// Gives whether the member has a steady link to some other, and so would make a good leader.
    HasSteadyLink,
    /// Gives whether the sender answers the member's ping within this time.
    CanCallBack(Duration),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Gives the member's own clock, in microseconds since 1970.
    TimeOfDay,
    /// Gives the round trip within which a majority usually answers the member.
    UsualRoundTrip,
    /// Gives whether the member has recovered. Unlike a ping, its predecessor cannot answer this.
    HasRecovered,
    /// Gives those that the member was started with.
    HistoryLimits,
}

/// An [`AppendResult`] on the wire.
#[derive(Serialize, Deserialize)]
pub(super) enum Appended {
    Matching(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Appended {
        match result {
            Ok(last) => Appended::Matching(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Appended::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
        }
    }
}

impl Appended {
    /// What to tell the library, which sent the request under `vote`.
    pub fn result_for(self, vote: Vote) -> AppendResult<Types> {
        match self {
            Appended::Matching(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            // From a campaign that the leader's disk has forgotten.
            Appended::HigherVote(it) if it.leader_id.node_id == vote.leader_id.node_id => {
                Err(AppendError::HigherVote(Vote::new(it.leader_id.term, NOBODY)))
            }
            Appended::HigherVote(higher) => Err(AppendError::HigherVote(higher)),
        }
    }
}

/// Sends messages to other members, each with the identity of this member's system if it knows it.
#[derive(Clone)]
pub(super) struct Sender {
    pub host: Host,
    pub store: Store,
    pub seats: Arc<KnownSeats>,
    pub pace: Arc<Pace>,
}

impl Sender {
    /// Like [`send`](Self::send), with an allowance for a slow link.
    pub fn ask<Answer: DeserializeOwned>(
        &self,
        to: CouncilId,
        message: &Message,
        max_wait: Duration,
    ) -> impl Future<Output = Option<Answer>> + use<Answer> {
        self.send(to, message, max_wait + self.host.allowance_to(to.into()))
    }

    /// Sends one of Raft's messages before returning, and waits for as long as the member is heard.
    pub fn call<Answer: DeserializeOwned>(
        &self,
        to: CouncilId,
        message: &Message,
        least_wait: Duration,
    ) -> impl Future<Output = Result<Answer, Unreachable<Types>>> + use<Answer> {
        let (answer, host) = (self.send(to, message, HUNG_AFTER), self.host.clone());
        async move {
            let answer = host.while_heard(to.into(), least_wait, answer).await;
            answer.flatten().ok_or_else(|| unreachable(to))
        }
    }

    /// `None` if the member is out of reach, too slow, or not ready to say.
    pub fn send<Answer: DeserializeOwned>(
        &self,
        to: CouncilId,
        message: &Message,
        max_wait: Duration,
    ) -> impl Future<Output = Option<Answer>> + use<Answer> {
        let request = (self.store.image().system, self.seats.for_message_to(to), message);
        let reply = self.host.network.call(to.into(), Service::Raft, encode(&request));
        async move {
            let reply: Option<Bytes> = decode(&timeout(max_wait, reply).await.ok()?.ok()?).ok()?;
            decode(&reply?).ok()
        }
    }
}

fn unreachable(member: CouncilId) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(format!("{member} did not answer")))
}

pub(super) async fn answer(
    context: Arc<MemberContext>,
    from: CouncilId,
    system: Option<SystemId>,
    membership: Membership,
    message: Message,
) -> Option<Bytes> {
    let only_inform = || {
        let is_inspecting = matches!(message, Message::Inspect { .. });
        is_inspecting.then(|| encode(&context.fences.summarize(&context, &BTreeSet::new())))
    };
    if context.is_foreign(system) {
        // It may learn whose council this is, and nothing that it says has any effect.
        return only_inform();
    }
    if let Message::Inspect { seats, .. } = &message {
        context.seats.learn(seats.clone()).await;
    }
    if context.seats.is_disputed_by(from, &membership) {
        return None;
    } else if !context.seats.admits(from, &membership) {
        // It may learn of the seats in the same way.
        return only_inform();
    }
    let admits =
        async |vote: &Vote| context.fences.admit(&context, from, vote.leader_id.term).await;
    Some(match message {
        Message::Inspect { absent, .. } => encode(&context.fences.summarize(&context, &absent)),
        Message::TimeOfDay => encode(&context.host.time_of_day()),
        Message::HistoryLimits => encode(&context.limits),
        Message::UsualRoundTrip => encode(&context.host.usual_round_trip()),
        Message::HasRecovered => encode(&context.has_recovered()),
        Message::Fetch => encode(&*context.store.image()),
        Message::HasSteadyLink => {
            let members = Vec::from_iter(context.remote_members().map(NodeId::from));
            // Among many links that are all unsteady, one now and then passes for steady by chance.
            let is_steady = async || context.host.has_any_steady_link(&members).await;
            encode(&(context.has_recovered() && is_steady().await && is_steady().await))
        }
        Message::CanCallBack(limit) => {
            encode(&context.host.round_trip(from.into(), limit).await.is_ok())
        }
        Message::TransferLeader(request) if !admits(request.from_leader()).await? => return None,
        Message::TransferLeader(request) => {
            encode(&context.raft().await?.handle_transfer_leader(request).await.ok()?)
        }
        Message::Confirm(vote) => encode(&context.confirms(from, vote).await?),
        Message::Append(request) if !admits(&request.vote).await? => {
            // A higher term is always safe to claim, and makes the fenced leader step down.
            encode(&Appended::HigherVote(Vote::new(request.vote.leader_id.term + 1, NOBODY)))
        }
        Message::Vote(VoteRequest { vote, .. }) | Message::Snapshot(vote, ..)
            if !admits(&vote).await? =>
        {
            return None;
        }
        Message::PreVote(request) if !admits(&request.vote).await? => return None,
        Message::Append(request) => {
            context.pace.note_leader();
            encode(&Appended::from(context.raft().await?.append_entries(request).await.ok()?))
        }
        Message::Vote(request) => encode(&context.raft().await?.vote(request).await.ok()?),
        Message::PreVote(request) => encode(&context.raft().await?.pre_vote(request).await.ok()?),
        Message::Snapshot(vote, meta, snapshot) => encode(
            &context
                .raft()
                .await?
                .install_full_snapshot(vote, Snapshot { meta, snapshot })
                .await
                .ok()?,
        ),
    })
}

pub(super) struct Peers {
    sender: Sender,
    by_all: Arc<Mutex<Acknowledged>>,
}

impl Peers {
    pub fn new(sender: Sender, members: u32) -> Peers {
        Peers { sender, by_all: Arc::new(Mutex::new(Acknowledged::among(members))) }
    }
}

pub(super) struct Peer {
    sender: Sender,
    id: CouncilId,
    appends: Appends,
    /// The library sends nothing but heartbeats through this one.
    is_for_heartbeats: bool,
    /// The latest heartbeat to end was refused or lost, which the library must hear for itself.
    has_failed: Arc<AtomicBool>,
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, target: u32, _: &EmptyNode) -> Peer {
        let (sender, id) = (self.sender.clone(), CouncilId(target));
        let appends = Appends::new(sender.clone(), id, self.by_all.clone());
        Peer { sender, id, appends, is_for_heartbeats: false, has_failed: Arc::default() }
    }

    async fn new_heartbeat_client(&mut self, target: u32, node: &EmptyNode) -> Peer {
        Peer { is_for_heartbeats: true, ..self.new_client(target, node).await }
    }
}

impl Peer {
    /// On a [slow network](super::pace) this does not wait for the answer.
    async fn heartbeat(&self, request: AppendEntriesRequest<Types>) -> Option<Appended> {
        assert!(request.entries.is_empty(), "only its member may acknowledge an entry");
        let (matched, has_failed) = (request.prev_log_id, self.has_failed.clone());
        let answer = self.sender.ask(self.id, &Message::Append(request), RAFT_TIMEOUT);
        let mut answer = Box::pin(answer.inspect(move |answer| {
            has_failed.store(!matches!(answer, Some(Appended::Matching(_))), Relaxed);
        }));
        loop {
            if let Ok(answer) = timeout(HEARTBEAT_PERIOD, &mut answer).await {
                return answer;
            }
            if !self.has_failed.load(Relaxed) && self.sender.pace.excuses(self.id) {
                self.sender.host.spawn(answer.map(drop));
                return Some(Appended::Matching(matched));
            }
        }
    }

    /// Whether a campaign would disturb a leader, or an election, that is only slow. The library's
    /// timeout may have run out while this member was saving its vote.
    fn is_too_soon_to_campaign(&self) -> bool {
        let Sender { pace, store, .. } = &self.sender;
        let is_electing = |(saved_at, took): (Instant, Duration)| {
            saved_at.elapsed() < took.min(RAFT_TIMEOUT) + pace.allowance()
        };
        pace.awaits_leader()
            || pace.awaits_vote_of(self.id)
            || store.last_vote().is_some_and(is_electing)
    }
}

pub(super) type Reached<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Encoded;

    fn stream_append<'s, Requests>(
        &'s mut self,
        requests: Requests,
        option: RPCOption,
    ) -> BoxFuture<'s, Reached<BoxStream<'s, Reached<AppendResult<Types>>>>>
    where
        Requests: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        if self.is_for_heartbeats {
            return stream_append_sequential(self, requests, option);
        }
        std::future::ready(Ok(self.appends.stream(requests.boxed()))).boxed()
    }

    /// Only heartbeats come this way.
    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let vote = request.vote;
        Ok(self.heartbeat(request).await.ok_or_else(|| unreachable(self.id))?.result_for(vote))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = self.sender.call(self.id, &Message::Vote(request), RAFT_TIMEOUT);
        Ok(self.sender.pace.canvass(self.id, vote).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if self.is_too_soon_to_campaign() {
            return Err(unreachable(self.id).into());
        }
        Ok(self.sender.call(self.id, &Message::PreVote(request), RAFT_TIMEOUT).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.sender.call(self.id, &Message::TransferLeader(request), RAFT_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let message = Message::Snapshot(vote, snapshot.meta, snapshot.snapshot);
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            answer = self.sender.call(self.id, &message, TRANSFER_TIMEOUT) => Ok(answer?),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;
    use understudy_host::simulated;
    use understudy_placement::Layout;

    use super::*;
    use crate::{Client, Config, serve};

    /// Chance needed 27,000 seeds to get such a vote onto a disk, so here one member only plays the
    /// part.
    #[test]
    fn a_leader_that_is_shown_a_later_vote_for_itself_does_not_stop_the_council() {
        simulated::run(1, async |world| {
            let config = Config { members: 3, layout: Arc::new(Layout::even(4, 4).unwrap()) };
            (0..3).for_each(|member| serve(&world.boot(CouncilId(member)), config.clone()));
            let client = Client::new(&world.boot(NodeId::Operator), config);
            client.allocate_ids(1).await.unwrap();
            let status = client.status().await[0].unwrap();
            let leader = status.leader.unwrap().0;

            let forged = Vote::new(status.term + 1, leader);
            world.boot(CouncilId((leader + 1) % 3)).serve(
                Service::Raft,
                move |_, (_, _, message): (Option<SystemId>, Membership, Message)| async move {
                    matches!(message, Message::Append(request) if request.vote < forged)
                        .then(|| encode(&Appended::HigherVote(forged)))
                },
            );
            sleep(Duration::from_secs(1)).await;
            client.allocate_ids(1).await.unwrap();
        });
    }
}
