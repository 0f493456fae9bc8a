//! One member of the council's Raft group.
//!
//! It reads its disk, recovers with the others' help, and only then starts Raft. Each time that it
//! wins an election it builds a new [`LeaderState`]. While it does not lead, it forwards requests
//! to the member that does. Timeouts decide only how soon a leader is replaced, and safety never
//! depends on them.

mod appends;
mod clock;
mod detector;
pub mod fuzzing;
mod gateways;
mod handover;
mod healing;
pub(crate) mod image;
mod leader_state;
mod machine;
mod pace;
mod peers;
mod recovery;
mod repeats;
mod retention;
mod seating;
mod store;
mod suspicions;
mod thrift;

use std::convert::Infallible;
use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{ServerState, SnapshotPolicy};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, timeout};
use understudy_host::codec::DecodeError;
use understudy_host::{DOWN_AFTER, Disk, HUNG_AFTER, Host, Service, SystemId, probe};
use understudy_placement::{CouncilId, Layout, NodeId};

use self::clock::Clock;
use self::image::Image;
use self::leader_state::LeaderState;
use self::machine::{Raft, StateMachine};
use self::pace::Pace;
use self::peers::{Peers, Sender};
use self::recovery::Fences;
pub use self::retention::HistoryLimits;
use self::seating::KnownSeats;
pub use self::seating::{MemberAddress, Seating, seats_of_member};
use self::store::Store;
use crate::protocol::{Question, Reply, Request};
use crate::raft::{Vote, on_host};
use crate::state::{State, Witness, fingerprint};
use crate::{CouncilError, Fleet, MemberState, MemberStatus};

/// How long a member keeps a question for which it can find no leader.
const LEADER_WAIT: Duration = Duration::from_secs(3);
const RECOVERY_WAIT: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const HEARTBEAT_PERIOD: Duration = Duration::from_millis(75);
/// For how long a leader that no majority answers sends nothing.
const QUIET_PERIOD: Duration = Duration::from_millis(1_500);
const MIN_ELECTION_PAUSE: Duration = Duration::from_millis(250);
const MAX_ELECTION_PAUSE: Duration = Duration::from_secs(4);

/// The shape of the system, which every member and client must be given alike.
#[derive(Clone, Debug)]
pub struct Config {
    /// The council is `council-0` up to, but not including, this number.
    pub members: u32,
    /// The workers and their clusters. A node that has another layout is refused.
    pub layout: Arc<Layout>,
}

/// Starts the member that `host.node` names, and returns at once. It runs until the node dies.
pub fn serve(host: &Host, config: Config) {
    serve_with_history(host, config, Duration::ZERO);
}

/// Like [`serve`]. Once this member has led, the system keeps its history for at least `retention`.
pub fn serve_with_history(host: &Host, config: Config, retention: Duration) {
    serve_seated(host, config, retention, Seating::default());
}

/// Like [`serve_with_history`]. While this member leads, it also heals silent machines.
pub fn serve_seated(
    host: &Host,
    config: Config,
    limits: impl Into<HistoryLimits>,
    seating: Seating,
) {
    let (member, limits) = (host.clone(), limits.into());
    host.spawn(on_host(host, async move {
        let Err(failure) = run(&member, config, limits, seating).await;
        member.halt(failure).await
    }));
}

/// The system to which a member's directory belongs, if it says.
pub fn system_of_member(disk: &dyn Disk) -> Option<SystemId> {
    Image::parse(&disk.read(store::FILE).ok()??).ok()?.0.system
}

/// A follower campaigns after the leader's lease (the maximum) and a random timeout: 0.9 to 1.1
/// seconds of silence, or a dozen heartbeats. On a slow network, [`pace`] stretches both.
fn raft_config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: HEARTBEAT_PERIOD.as_millis() as u64,
        // Entries serve as heartbeats too.
        heartbeat_min_interval: Some(40),
        election_timeout_min: 350,
        election_timeout_max: 550,
        // A member that alone cannot hear the leader must not depose it.
        enable_pre_vote: Some(true),
        // A leader that can be heard but cannot hear falls silent, so that the others replace it.
        quorum_loss_probe_interval: Some(QUIET_PERIOD.as_millis() as u64),
        // Recovery may swap uncommitted entries for those of a better log.
        allow_log_reversion: Some(true),
        backoff: Some("20ms 40ms ...200ms".to_owned()),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(1_000),
        max_in_snapshot_log_to_keep: image::COVERED_ENTRIES_KEPT,
        ..openraft::Config::default()
    }
}

type Failure = Box<dyn Error + Send + Sync>;

#[derive(Clone)]
enum Leader {
    Unknown,
    Other(CouncilId),
    This(Arc<LeaderState>),
}

/// What all of a member's tasks share.
struct MemberContext {
    host: Host,
    id: CouncilId,
    members: u32,
    limits: HistoryLimits,
    clock: Clock,
    store: Store,
    machine: StateMachine,
    fences: Fences,
    seats: Arc<KnownSeats>,
    pace: Arc<Pace>,
    fleet: watch::Sender<Arc<Fleet>>,
    /// An operator has said that a bare majority may start.
    vouched_for: AtomicBool,
    /// Its log had lost records that were once durable.
    was_damaged: bool,
    /// Set when recovery is over.
    raft: SetOnce<Raft>,
    recovered_at: OnceLock<Instant>,
    leader: watch::Sender<Leader>,
}

async fn run(
    host: &Host,
    Config { members, layout }: Config,
    limits: HistoryLimits,
    seating: Seating,
) -> Result<Infallible, Failure> {
    let NodeId::Council(id) = host.node else {
        return Err("only a council node can be a member".into());
    };
    let (image, is_damaged) = match host.disk.read(store::FILE)?.map(|file| Image::parse(&file)) {
        Some(Ok(read)) => read,
        absent @ (None | Some(Err(DecodeError::Checksum))) => {
            (Image::founding(members), absent.is_some())
        }
        Some(Err(error)) => {
            return Err(format!("the council's log is intact, but cannot be read: {error}").into());
        }
    };
    if is_damaged && members == 1 {
        return Err(
            "the council's log is damaged, and there is no other member to recover from".into()
        );
    } else if is_damaged {
        probe!("council: a member finds damage in its log");
        tracing::warn!(member = %id, "its log is damaged; the other members will make it good");
    }
    let store = Store::new(host, id, image);
    let seats = Arc::new(KnownSeats::load(host, &seating).await);
    let context = Arc::new(MemberContext {
        host: host.clone(),
        id,
        members,
        limits,
        clock: Clock::new(),
        machine: StateMachine::new(State::initial(layout.clone()), store.clone(), seats.clone()),
        store,
        seats,
        pace: Arc::new(Pace::new(host)),
        fleet: seating.fleet,
        fences: Fences::default(),
        vouched_for: AtomicBool::new(false),
        was_damaged: is_damaged,
        raft: SetOnce::new(),
        recovered_at: OnceLock::new(),
        leader: watch::Sender::new(Leader::Unknown),
    });
    context.listen();
    for member in context.others() {
        host.spawn(pace::keep_measuring(context.sender(), member));
    }
    recovery::recover(&context).await?;
    host.spawn(context.clone().keep_time());
    host.spawn({
        let context = context.clone();
        async move { context.fences.learn_terms(&context).await }
    });
    let config = Arc::new(raft_config().validate()?);
    let raft = Raft::new(
        id.0,
        config,
        Peers::new(context.sender(), members),
        context.store.clone(),
        context.machine.clone(),
    )
    .await?;
    if fingerprint(context.machine.state().slices.layout()) != fingerprint(&layout) {
        return Err(CouncilError::WrongTopology(host.node).into());
    }
    context.recovered_at.get_or_init(Instant::now);
    assert!(context.raft.set(raft.clone()).is_ok(), "a member recovers once");
    host.spawn(on_host(host, shorten_log(context.store.clone(), raft.clone())));
    host.answer_pings();
    tracing::info!(member = %id, "recovered");
    context.follow_elections(&raft).await
}

/// Raft limits the number of its entries, which are all in memory, but not their size.
async fn shorten_log(store: Store, raft: Raft) {
    /// For the snapshot to be made, and for the other members to get its entries.
    const PAUSE: Duration = Duration::from_millis(500);
    loop {
        store.too_long.notified().await;
        _ = raft.trigger().snapshot().await;
        sleep(PAUSE).await;
        let last = store.image().last_in_snapshot();
        if let Some(last) = last {
            _ = raft.trigger().purge_log(last.index).await;
        }
    }
}

impl MemberContext {
    fn listen(self: &Arc<MemberContext>) {
        let context = self.clone();
        self.host.serve(Service::Raft, move |from, (system, membership, message)| {
            let context = context.clone();
            on_host(&context.host.clone(), async move {
                let NodeId::Council(from) = from else { return None };
                peers::answer(context, from, system, membership, message).await
            })
        });
        let context = self.clone();
        self.host.serve(Service::Council, move |_, request| context.clone().reply(request));
        crate::indirect::serve(&self.host);
    }

    async fn follow_elections(
        self: &Arc<MemberContext>,
        raft: &Raft,
    ) -> Result<Infallible, Failure> {
        let mut metrics = raft.server_metrics();
        let (mut seen, mut election_pause) = (None, MIN_ELECTION_PAUSE);
        let mut role_task: Option<tokio::task::AbortHandle> = None;
        loop {
            let (vote, leading) = {
                let metrics = metrics.borrow_watched();
                (metrics.vote, metrics.state == ServerState::Leader && metrics.vote.committed)
            };
            if seen.replace((vote, leading)) != Some((vote, leading)) {
                role_task.take().inspect(|role_task| role_task.abort());
                let winner = Some(CouncilId(vote.leader_id.node_id))
                    .filter(|&id| vote.committed && id != self.id);
                self.leader.send_replace(winner.map_or(Leader::Unknown, Leader::Other));
                raft.runtime_config().elect(vote.committed);
                if leading {
                    role_task = Some(self.host.spawn(on_host(
                        &self.host,
                        leader_state::lead(self.clone(), raft.clone(), vote),
                    )));
                } else if !vote.committed {
                    role_task =
                        Some(self.host.spawn(allow_elections_after(election_pause, raft.clone())));
                }
                election_pause = if vote.committed {
                    MIN_ELECTION_PAUSE
                } else {
                    (election_pause * 2).min(MAX_ELECTION_PAUSE)
                };
            }
            metrics.changed().await.map_err(|_| "Raft has stopped")?;
        }
    }

    async fn reply(self: Arc<MemberContext>, request: Request) -> Reply {
        let may_forward = matches!(request, Request::Ask(..));
        match request {
            Request::Ask(question, witness) | Request::Forwarded(question, witness)
                if self.has_recovered() =>
            {
                // Boxed, so that a request for timestamps need not copy so large a future.
                let reply = Box::pin(self.route(&question, witness, may_forward));
                if let Ok(Some(reply)) = timeout(HUNG_AFTER, reply).await {
                    return reply;
                }
            }
            Request::Timestamps { under, wanted, witness } => {
                if let Leader::This(leader_state) = &*self.leader.borrow()
                    && leader_state.vote == under
                    && self.seats.has_version(wanted.known.seats)
                    && let Some(reply) = leader_state.reply_unconfirmed(&wanted, witness)
                {
                    return reply;
                }
            }
            Request::ConfirmLeader(vote, seats) if self.seats.has_version(seats) => {
                let leader = CouncilId(vote.leader_id.node_id);
                if self.confirms(leader, vote).await == Some(true) {
                    return Reply::Confirmed;
                }
            }
            Request::StartWithFewer if !self.has_recovered() => {
                tracing::warn!(member = %self.id, "an operator allows a start with a bare \
                    majority");
                self.vouched_for.store(true, Ordering::Relaxed);
            }
            _ => {}
        }
        Reply::Status(self.status())
    }

    /// Puts the question to the leader, and starts again the moment that there is another. A leader
    /// that is slow to answer is waited for, since a repeated question would join its queue anew.
    async fn route(
        &self,
        question: &Question,
        witness: Witness,
        may_forward: bool,
    ) -> Option<Reply> {
        let mut leaders = self.leader.subscribe();
        let deadline = Instant::now() + LEADER_WAIT + question.delay();
        while Instant::now() < deadline {
            let leader = leaders.borrow_and_update().clone();
            let attempt = async {
                let reply = match leader {
                    Leader::This(leader_state) => leader_state.reply(question, witness).await,
                    Leader::Other(leader) if may_forward => {
                        probe!("council: a question was forwarded");
                        let forwarded = Request::Forwarded(question.clone(), witness);
                        self.host.call(leader.into(), Service::Council, &forwarded).await.ok()
                    }
                    Leader::Other(_) | Leader::Unknown => None,
                };
                if let Some(Reply::Answer { .. } | Reply::Refused(_)) = reply {
                    return reply;
                }
                sleep(RETRY_PAUSE).await;
                None
            };
            tokio::select! {
                biased;
                reply = attempt => if reply.is_some() { return reply },
                _ = leaders.changed() => {}
            }
        }
        None
    }

    fn status(&self) -> MemberStatus {
        let (state, leader) = match *self.leader.borrow() {
            _ if !self.has_recovered() => (MemberState::Recovering, None),
            Leader::Unknown => (MemberState::Following, None),
            Leader::Other(leader) => (MemberState::Following, Some(leader)),
            Leader::This(_) => (MemberState::Leading, Some(self.id)),
        };
        let term = self.store.image().vote.leader_id.term;
        let kept_commits = self.machine.state().decisions.kept_commits();
        let applied = self.machine.applied_count();
        let has_hung_disk = self.host.disk.longest_wait() >= DOWN_AFTER;
        MemberStatus { state, leader, term, applied, kept_commits, has_hung_disk }
    }

    fn sender(&self) -> Sender {
        let (seats, pace) = (self.seats.clone(), self.pace.clone());
        Sender { host: self.host.clone(), store: self.store.clone(), seats, pace }
    }

    /// Whether a member that gives this identity is known to be of another system.
    fn is_foreign(&self, system: Option<SystemId>) -> bool {
        system.zip(self.store.image().system).is_some_and(|(theirs, ours)| theirs != ours)
    }

    fn others(&self) -> impl Iterator<Item = CouncilId> + use<> {
        let own = self.id;
        (0..self.members).map(CouncilId).filter(move |&member| member != own)
    }

    /// The members on other machines than this one's.
    fn remote_members(&self) -> impl Iterator<Item = CouncilId> {
        self.others().filter(|&member| self.host.is_remote(member.into()))
    }

    fn has_recovered(&self) -> bool {
        self.raft.initialized()
    }

    /// Members that start together recover within moments of each other, so a short wait saves an
    /// election.
    async fn raft(&self) -> Option<&Raft> {
        timeout(RECOVERY_WAIT, self.raft.wait()).await.ok()
    }

    /// This member's share in confirming a leader. `None` if it cannot say now.
    async fn confirms(&self, leader: CouncilId, vote: Vote) -> Option<bool> {
        Some(
            self.has_recovered()
                && self.fences.admit(self, leader, vote.leader_id.term).await?
                && self.accepts(vote),
        )
    }

    /// Whether this member has voted for nobody later than `leader`.
    fn accepts(&self, leader: Vote) -> bool {
        self.store.image().vote <= leader
    }
}

/// An election takes two syncs in a row. On a saturated machine that may be longer than the
/// election timeout, and each election would then cancel the last. So every one that fails doubles
/// the time allowed for the next.
async fn allow_elections_after(pause: Duration, raft: Raft) {
    sleep(pause).await;
    raft.runtime_config().elect(true);
}
