//! Getting a request to the leader.
//!
//! The request goes to the member that led last time. If that fails, or is merely slow, it goes to
//! the next member too, and the first answer wins. So a paused leader costs no timeout, and a slow
//! one is not abandoned.
//!
//! A follower forwards the request, or keeps it until there is a leader. A client that is cut off
//! from the leader alone therefore still gets its answers. A worker that is cut off from every
//! member asks through another worker of its cluster. Otherwise its slices would stand still
//! although neither copy is in trouble.
//!
//! Every worker has a routine question waiting at the council, and nobody waits for its answer. So
//! that one goes to another member, or goes again, only as the health budget allows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use understudy_host::{
    COUNCIL_TIMEOUT, DOWN_AFTER, HUNG_AFTER, Host, Service, WaitTimer, codec, probe,
};
use understudy_placement::{CouncilId, NodeId, WorkerId};

use super::seen::Seen;
use crate::protocol::{Question, Reply, Request};
use crate::state::Witness;
use crate::{Config, CouncilError, MemberState, MemberStatus};

const WATCH_AFTER: Duration = Duration::from_secs(3);
/// A gateway reports to the council more often than this.
const OVERDUE_AFTER: Duration = Duration::from_millis(600);
/// Longer than a node counts silence before it checks whether its own network loses packets.
const CUT_OFF_AFTER: Duration = Duration::from_millis(1_200);
/// A caller is watched only once the members have been silent for this long.
const WATCH_CALLER_AFTER: Duration = Duration::from_millis(100);
/// It may be a sweep later by then.
const CALLER_CUT_OFF_AFTER: Duration = Duration::from_millis(900);
/// For this long after one worker has been found out of reach, the others get only a brief test.
/// Otherwise a write that meets the gateway's locks on several workers would wait for each test.
const CUT_OFF_STANDS: Duration = Duration::from_secs(2);
/// The caller must not take the answer for late, or it would rest before it asks again.
const BRIEF_TEST: Duration = Duration::from_millis(50);
const OWN_TEST_STEP: Duration = Duration::from_millis(100);
/// Whoever begins to wait after this has the time for a full test.
const OWN_TEST_UNTIL: Duration = Duration::from_secs(3);
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(300);
const ASK_PEERS_AFTER: Duration = Duration::from_millis(600);
const PEER_TIMEOUT: Duration = Duration::from_millis(1_500);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const REROUTE_PERIOD: Duration = Duration::from_secs(3);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_PAUSE: Duration = Duration::from_millis(2);
const MAX_PAUSE: Duration = Duration::from_millis(250);

pub(super) struct Link {
    pub host: Host,
    pub members: u32,
    /// For a worker, the others of its cluster.
    pub peers: Vec<WorkerId>,
    pub seen: Seen,
    /// Set once the node has registered. It then holds state that another history would contradict,
    /// so a refusal halts it.
    pub has_registered: AtomicBool,
    /// The latest [`Reply::Refused`].
    pub refusal: watch::Sender<Option<CouncilError>>,
    route: Mutex<Route>,
}

struct Route {
    first: CouncilId,
    /// Until then `first` stays as it is, although it does not lead.
    rerouted_until: Instant,
    /// Until then a peer is asked at once, since one has lately been quicker than any member.
    through_peers_until: Instant,
    answered_at: Instant,
    /// Like `answered_at`, but without answers that were held back. Their questions may have got
    /// through long before.
    reached_at: Instant,
    /// When a full test last found both the council and a caller out of reach, since then.
    cut_off_at: Option<Instant>,
}

impl Link {
    pub fn new(host: &Host, &Config { members, ref layout }: &Config) -> Link {
        assert!(members > 0, "a council has members");
        let now = Instant::now();
        let route = Route {
            first: CouncilId(0),
            rerouted_until: now,
            through_peers_until: now,
            answered_at: now,
            reached_at: now,
            cut_off_at: None,
        };
        let cluster = layout
            .clusters()
            .iter()
            .find(|cluster| cluster.iter().any(|&it| host.node == it.into()));
        let peers =
            cluster.into_iter().flatten().copied().filter(|&it| host.node != it.into()).collect();
        Link {
            host: host.clone(),
            members,
            peers,
            seen: Seen::new(host),
            has_registered: AtomicBool::new(false),
            refusal: watch::Sender::new(None),
            route: Mutex::new(route),
        }
    }

    /// Keeps asking until it gets an answer. See [`Link::bounded`].
    pub async fn ask<Answer: DeserializeOwned>(&self, question: Question) -> Answer {
        loop {
            let (witness, reply) = tokio::select! {
                biased;
                replied = self.ask_members(&question, || self.seen.witness()) => replied,
                replied = self.ask_through_peers(&question), if !self.peers.is_empty() => replied,
            };
            match reply {
                Reply::Answer { mark, .. } if !self.seen.accept(witness, mark) => continue,
                Reply::Answer { answer, .. } => {
                    if let Ok(answer) = codec::decode(&answer) {
                        return answer;
                    }
                }
                Reply::Refused(refusal) if self.has_registered.load(Ordering::Relaxed) => {
                    // With an older mark, its next start would withdraw its evidence.
                    _ = timeout(ATTEMPT_TIMEOUT, self.seen.save()).await;
                    return self.host.halt(refusal).await;
                }
                Reply::Refused(refusal) => _ = self.refusal.send_replace(Some(refusal)),
                Reply::Confirmed | Reply::Status(_) => {}
            }
            sleep(MAX_PAUSE).await;
        }
    }

    /// One peer at a time, so that a council which is really down gets no more than twice the
    /// questions.
    async fn ask_through_peers(&self, question: &Question) -> (Witness, Reply) {
        let is_cut_off = Instant::now() < self.route.lock().through_peers_until;
        if !is_cut_off {
            sleep(question.delay() + ASK_PEERS_AFTER + 2 * self.least_pause(question)).await;
        }
        loop {
            for &peer in &self.peers {
                let witness = self.seen.witness();
                let request = (question, witness);
                let reply = self.host.call(peer.into(), Service::Council, &request);
                if let Ok(Ok(Some(reply))) = timeout(self.time_for_peer(question), reply).await {
                    probe!("council: a worker asked through a peer");
                    self.route.lock().through_peers_until = Instant::now() + REROUTE_PERIOD;
                    return (witness, reply);
                }
            }
            sleep(self.max_pause()).await;
        }
    }

    fn max_pause(&self) -> Duration {
        MAX_PAUSE.max(self.host.health_share())
    }

    fn least_pause(&self, question: &Question) -> Duration {
        // Every machine has a supervisor, and may have a command that waits for its nodes.
        let is_routine = matches!(question, Question::Watch { .. } | Question::Join)
            || self.host.node == NodeId::Operator;
        if is_routine { self.host.health_share() } else { Duration::ZERO }
    }

    fn time_for_peer(&self, question: &Question) -> Duration {
        question.delay() + PEER_TIMEOUT + 2 * self.host.allowance()
    }

    pub fn forward_for_peers(self: &Arc<Link>) {
        crate::indirect::serve(&self.host);
        let link = self.clone();
        self.host.serve(Service::Council, move |_, (question, witness): (Question, Witness)| {
            let link = link.clone();
            async move {
                let asking = link.ask_members(&question, || witness);
                timeout(link.time_for_peer(&question), asking).await.ok().map(|(_, reply)| reply)
            }
        });
    }

    /// Gives the leader's answer or refusal, and the witness that it was shown.
    async fn ask_members(
        &self,
        question: &Question,
        witness: impl Fn() -> Witness,
    ) -> (Witness, Reply) {
        let (began, delay) = (Instant::now(), question.delay());
        // The leader has often failed together with the worker that is suspected, so a second
        // member is asked without allowing for the leader's own check.
        let is_urgent = matches!(question, Question::Reconfigure { .. });
        let mut attempts = FuturesUnordered::new();
        let (mut unheard, mut waiting_for) = (BTreeSet::new(), BTreeSet::new());
        let mut next = self.route.lock().first;
        loop {
            if waiting_for.insert(next) {
                unheard.insert(next);
                let witness = witness();
                let request = Request::Ask(question.clone(), witness);
                let (member, reply) =
                    (next, self.host.call::<_, Reply>(next.into(), Service::Council, &request));
                attempts.push(async move {
                    let reply =
                        self.host.while_heard(member.into(), ATTEMPT_TIMEOUT + delay, reply);
                    (member, witness, reply.await)
                });
            }
            next = CouncilId((next.0 + 1) % self.members);
            let due = if is_urgent && unheard.len() < 2 { began } else { began + delay };
            let mut next_attempt = Instant::now().max(due) + ASK_ANOTHER_AFTER;
            let asked_at = Instant::now();
            loop {
                let next_turn = async {
                    sleep_until(next_attempt).await;
                    sleep_until(asked_at + self.least_pause(question)).await;
                };
                let (member, witness, reply) = tokio::select! {
                    biased;
                    Some(finished) = attempts.next() => finished,
                    () = next_turn => break,
                };
                waiting_for.remove(&member);
                match reply {
                    Some(Ok(reply @ Reply::Answer { leader, .. })) => {
                        self.note_answer(member, leader, unheard.contains(&leader));
                        if !matches!(question, Question::Watch { .. }) {
                            let mut route = self.route.lock();
                            (route.reached_at, route.cut_off_at) = (Instant::now(), None);
                        }
                        return (witness, reply);
                    }
                    Some(Ok(reply @ Reply::Refused(_))) => return (witness, reply),
                    Some(Ok(Reply::Status(_))) => _ = unheard.remove(&member),
                    _ => {}
                }
                // The pause grows with the outage, so that thousands of workers do not hammer a
                // dead council.
                let pause = (began.elapsed() / 8).clamp(MIN_PAUSE, self.max_pause());
                next_attempt = next_attempt.min(Instant::now() + pause);
            }
        }
    }

    fn note_answer(&self, member: CouncilId, leader: CouncilId, leader_is_silent: bool) {
        let (mut route, now) = (self.route.lock(), Instant::now());
        (route.through_peers_until, route.answered_at) = (now, now);
        if member != leader && leader_is_silent {
            probe!("council: a client asked through a follower");
            (route.first, route.rerouted_until) = (member, now + REROUTE_PERIOD);
        } else if leader.0 < self.members && (member != route.first || now >= route.rerouted_until)
        {
            route.first = leader;
        }
    }

    /// Gives up on `waiting` if the council is down or refuses. A slow one is waited for.
    pub async fn bounded<T>(
        &self,
        waiting: impl Future<Output = Option<T>>,
    ) -> Result<T, CouncilError> {
        let mut refusals = self.refusal.subscribe();
        let refused = async {
            refusals.changed().await.ok()?;
            refusals.borrow().clone()
        };
        tokio::select! {
            biased;
            outcome = waiting => outcome.ok_or(CouncilError::Unavailable { down: Vec::new() }),
            Some(refusal) = refused => Err(refusal),
            outage = self.until_down() => Err(outage),
        }
    }

    async fn until_down(&self) -> CouncilError {
        let mut timer = WaitTimer::since(Instant::now());
        sleep(WATCH_AFTER).await;
        while timer.waited() < HUNG_AFTER {
            if let Some(outage) = self.outage().filter(|_| timer.waited() >= COUNCIL_TIMEOUT) {
                return outage;
            }
            sleep(MAX_PAUSE).await;
        }
        CouncilError::Unavailable { down: self.members_down() }
    }

    pub fn outage(&self) -> Option<CouncilError> {
        let down = self.members_down();
        let is_down = 2 * down.len() >= self.members as usize && !self.may_be_at_fault();
        is_down.then_some(CouncilError::Unavailable { down })
    }

    /// Whether this node's own network may explain the members' silence. One that hears no other
    /// machine cannot tell, so it waits for as long as it may. That counts from the council's last
    /// answer, since a real outage began later.
    fn may_be_at_fault(&self) -> bool {
        let was_answered_lately = self.route.lock().answered_at.elapsed() < COUNCIL_TIMEOUT;
        self.host.doubts_own_network() || was_answered_lately && self.host.hears_no_other_machine()
    }

    /// See [`Client::can_call_nobody`](super::Client::can_call_nobody).
    pub async fn can_call_nobody(&self, caller: NodeId) -> bool {
        // This spares a gateway that is well from pinging all who call it.
        if self.unanswered_for() < OVERDUE_AFTER {
            return false;
        }
        if self.fails_full_test(caller) {
            return true;
        }
        let is_cut_off =
            self.route.lock().cut_off_at.is_some_and(|at| at.elapsed() < CUT_OFF_STANDS);
        is_cut_off
            && self.host.round_trip(caller, BRIEF_TEST + self.host.allowance()).await.is_err()
    }

    /// Two workers of other machines, at random, if there are any.
    fn draw_workers(&self) -> Vec<NodeId> {
        let mut workers = self.host.network.nodes();
        workers.retain(|&it| matches!(it, NodeId::Worker(_)) && self.host.is_remote(it));
        let draw = || {
            let nth = (self.host.random() as usize).checked_rem(workers.len())?;
            Some(workers.swap_remove(nth))
        };
        std::iter::from_fn(draw).take(2).collect()
    }

    /// The workers of a large system ask too seldom to begin the full test in time. So a gateway
    /// begins it by itself, with any two of them.
    pub async fn test_whenever_overdue(self: Arc<Link>) {
        // In a small one it would only cost a gateway that is cut off more connections.
        if self.host.share_of_workers() <= OWN_TEST_STEP {
            return;
        }
        let mut tested = None;
        loop {
            sleep(OVERDUE_AFTER.saturating_sub(self.unanswered_for()).max(OWN_TEST_STEP)).await;
            if (OVERDUE_AFTER..OWN_TEST_UNTIL).contains(&self.unanswered_for()) {
                let workers = tested.get_or_insert_with(|| self.draw_workers());
                workers.iter().for_each(|&it| _ = self.fails_full_test(it));
            } else {
                tested = None;
            }
        }
    }

    fn unanswered_for(&self) -> Duration {
        self.route.lock().reached_at.elapsed()
    }

    /// Whether `node` and most members have been silent for long enough. It notes if they have.
    fn fails_full_test(&self, node: NodeId) -> bool {
        let silences = (0..self.members).map(|it| self.host.silence_of(CouncilId(it).into()));
        let mut silences = Vec::from_iter(silences);
        silences.sort_unstable();
        let of_majority = silences[(silences.len() - 1) / 2];
        // A gateway that was only late hears the members at once, and must not ping thousands.
        let fails = of_majority >= WATCH_CALLER_AFTER
            && self.host.silence_of(node) >= CALLER_CUT_OFF_AFTER
            && of_majority >= CUT_OFF_AFTER
            // On a slow network every ping is silent for that long, but answers keep coming.
            && self.unanswered_for() >= OVERDUE_AFTER + CUT_OFF_AFTER;
        if fails {
            self.route.lock().cut_off_at = Some(Instant::now());
        }
        fails
    }

    /// A member answers pings only once it can vote.
    fn members_down(&self) -> Vec<CouncilId> {
        let members = (0..self.members).map(CouncilId);
        members.filter(|&member| self.host.silence_of(member.into()) >= DOWN_AFTER).collect()
    }

    /// Sends `request` to every member, and gives the status with which each replies.
    pub async fn ask_every_member(&self, request: Request) -> Vec<Option<MemberStatus>> {
        futures::future::join_all((0..self.members).map(|it| self.ask_member(it, &request))).await
    }

    /// See [`Client::reaches_majority`](super::Client::reaches_majority).
    pub async fn reaches_majority(&self) -> bool {
        let ask = |member| self.ask_member(member, &Request::Status);
        let can_vote = |status: &Option<MemberStatus>| {
            let is_fit =
                |it: &MemberStatus| it.state != MemberState::Recovering && !it.has_hung_disk;
            std::future::ready(status.as_ref().is_some_and(is_fit))
        };
        let majority = self.members as usize / 2 + 1;
        let replies = FuturesUnordered::from_iter((0..self.members).map(ask));
        replies.filter(can_vote).take(majority).count().await == majority
    }

    fn ask_member(
        &self,
        member: u32,
        request: &Request,
    ) -> impl Future<Output = Option<MemberStatus>> + use<> {
        let reply = self.host.call(CouncilId(member).into(), Service::Council, request);
        async move {
            match timeout(STATUS_TIMEOUT, reply).await {
                Ok(Ok(Reply::Status(status))) => Some(status),
                _ => None,
            }
        }
    }
}
