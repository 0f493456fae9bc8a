//! Request routing, with retries and hedging.
//!
//! A request first goes to its slice's acting primary, in one message for each worker. A read goes
//! to the standby instead if that one's machine is [much faster](understudy_host::Speeds). If a
//! request is not answered promptly, it is retried along every route that the newest map offers: to
//! a new primary, to the standby if it is a read, or through a peer if only this node is cut off.
//! Earlier attempts are left running and the first answer wins. That is safe because every request
//! is idempotent.
//!
//! The router finds out what is in a request's way, and [`Retry`] says how long to bear with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use understudy_council::{Client, CouncilError};
use understudy_fallback::SyncGroups;
use understudy_host::{
    Bug, DOUBTFUL_AFTER, DOWN_AFTER, Host, LOST_AFTER, MIN_OUTAGE_WAIT, NetworkError, Obstacle,
    Retry, Service, TAKEOVER_TIMEOUT, WaitTimer, coarsely, codec, probe,
};
use understudy_placement::{Map, Member, NodeId, Roles, SliceId, WorkerId};

use crate::protocol::{Answer, Envelope, Request};
use crate::{Result, TransactionError};

/// The delay before a read is hedged, and before a request that was refused or lost is sent again.
const SHORT_PAUSE: Duration = Duration::from_millis(20);

/// How often a request that is still under way looks for new routes.
const LONG_PAUSE: Duration = Duration::from_millis(125);

/// One that may be kept waiting for longer than this looks only once in each such time, while its
/// worker answers pings. Otherwise the looks of a long queue would cost more than its transactions.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Both pauses grow by this for each request sent at the same time, or thousands would swamp their
/// sender.
const PAUSE_PER_REQUEST: Duration = Duration::from_micros(75);

/// A request that nobody waits for is kept waiting at each of its steps. It is late only after so
/// many times the leisure.
const LEISURELY_STEPS: u32 = 6;

/// A request that has only lost messages is not taken to hang until it has lost so many.
const MAX_LOST_MESSAGES: u32 = 20;

const REFRESH_GAP: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Router {
    pub host: Host,
    pub council: Client,
    /// What the council is being asked for, or lately was. `None` is the whole map.
    refreshing: Arc<Mutex<BTreeSet<Option<SliceId>>>>,
    /// When each slice last served a request that was late, or had been sent again.
    served_at: Arc<Mutex<BTreeMap<SliceId, Instant>>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    to: Member,
    through: WorkerId,
}

impl Route {
    fn direct(to: Member) -> Route {
        Route { to, through: to.worker }
    }
}

/// How long a request is left alone while it is under way.
#[derive(Clone, Copy)]
struct Pace {
    /// How long its first message, and the answer, may wait to leave with others.
    patience: Duration,
    extra_delay: Duration,
    look_every: Duration,
}

impl Pace {
    const ALONE: Pace =
        Pace { patience: Duration::ZERO, extra_delay: Duration::ZERO, look_every: LONG_PAUSE };
}

/// The failures that one request has met so far.
#[derive(Default)]
struct RetryState {
    damage: Option<TransactionError>,
    /// The latest answer, if it was that the slice has no second disk to write to.
    no_second_disk: Option<TransactionError>,
    was_refused: bool,
    lost_messages: u32,
    retry: Retry,
}

impl RetryState {
    fn has_failed(&self) -> bool {
        self.was_refused || self.lost_messages > 0
    }
}

/// `None` if the message was lost.
type Attempt = BoxFuture<'static, (Route, Option<Result<Answer>>)>;

type SliceAnswer = (SliceId, Result<Answer>);

/// What each worker has said, as it comes. `None` stands for any error, or a lost message.
pub type Replies = FuturesUnordered<BoxFuture<'static, Vec<(SliceId, Option<Answer>)>>>;

/// Where a request stands once its first message has been answered, or is late.
enum Progress<'r> {
    Answered(SliceAnswer),
    Retrying(BoxFuture<'r, SliceAnswer>),
}

impl Router {
    pub fn new(host: Host, council: Client) -> Router {
        Router { host, council, refreshing: Arc::default(), served_at: Arc::default() }
    }

    pub async fn ask(&self, slice: SliceId, request: &Request) -> Result<Answer> {
        let map = self.council.map();
        let route = Route::direct(self.first_copy(&map, slice, request));
        let (requests, groups) = (vec![(slice, request)], SyncGroups::default());
        let message = self.first_message(&map, route, requests, &groups, Pace::ALONE);
        match message.await.remove(0) {
            Progress::Answered((_, answer)) => answer,
            Progress::Retrying(retrying) => retrying.await.1,
        }
    }

    /// Sends the requests before returning, and yields each slice's answer as it comes.
    pub fn ask_all<'r>(
        &'r self,
        requests: &'r BTreeMap<SliceId, Request>,
    ) -> impl Stream<Item = SliceAnswer> + Send + Unpin + 'r {
        self.ask_all_to_wait(requests, Duration::ZERO)
    }

    /// The same for requests that a slice may keep for `max_wait` before it answers.
    pub fn ask_all_to_wait<'r>(
        &'r self,
        requests: &'r BTreeMap<SliceId, Request>,
        max_wait: Duration,
    ) -> impl Stream<Item = SliceAnswer> + Send + Unpin + 'r {
        let look_every = if max_wait > LONGEST_PAUSE { LONGEST_PAUSE } else { LONG_PAUSE };
        self.ask_all_at(requests, Pace { look_every, ..Pace::ALONE })
    }

    /// The same for settlements, which the slices sync at leisure. Unless they are urgent, they
    /// also wait to leave with other requests.
    pub fn ask_all_to_settle<'r>(
        &'r self,
        requests: &'r BTreeMap<SliceId, Request>,
        is_urgent: bool,
    ) -> impl Stream<Item = SliceAnswer> + Send + Unpin + 'r {
        let leisure = self.host.network.leisure();
        let patience = if is_urgent { Duration::ZERO } else { leisure };
        let extra_delay = LEISURELY_STEPS * leisure;
        self.ask_all_at(requests, Pace { patience, extra_delay, ..Pace::ALONE })
    }

    /// Sends the worker an empty message, with which any requests that are waiting for one leave.
    pub fn nudge(&self, worker: WorkerId) {
        let to = Member { worker, incarnation: Default::default() };
        let empty = codec::encode(&Envelope::<Request> { to, requests: Vec::new() });
        drop(self.host.network.call(worker.into(), Service::Transaction, empty));
    }

    fn ask_all_at<'r>(
        &'r self,
        requests: &'r BTreeMap<SliceId, Request>,
        mut pace: Pace,
    ) -> impl Stream<Item = SliceAnswer> + Send + Unpin + 'r {
        let map = self.council.map();
        let by_worker =
            by_worker(requests, |slice, request| Some(self.first_copy(&map, slice, request)));
        pace.extra_delay += PAUSE_PER_REQUEST * requests.len() as u32;
        let groups = self.sync_groups(&map, requests);
        let send = |(member, requests)| {
            self.first_message(&map, Route::direct(member), requests, &groups, pace)
        };
        let mut messages = self.send_together(pace.patience, by_worker.into_iter().map(send));
        let (mut replied, mut retries) = (Vec::new().into_iter(), FuturesUnordered::new());
        futures::stream::poll_fn(move |context| {
            loop {
                match replied.next() {
                    Some(Progress::Answered(answer)) => return Poll::Ready(Some(answer)),
                    Some(Progress::Retrying(retrying)) => retries.push(retrying),
                    None => match messages.poll_next_unpin(context) {
                        Poll::Ready(Some(progress)) => replied = progress.into_iter(),
                        Poll::Pending if retries.is_empty() => return Poll::Pending,
                        Poll::Pending | Poll::Ready(None) => {
                            return retries.poll_next_unpin(context);
                        }
                    },
                }
            }
        })
    }

    /// Sends each request to one copy of its slice before returning, and never again.
    pub fn ask_once(
        &self,
        map: &Map,
        requests: &BTreeMap<SliceId, Request>,
        copy: fn(&Roles) -> Option<Member>,
    ) -> Replies {
        let groups = self.sync_groups(map, requests);
        let send = |(member, requests): (_, Vec<_>)| {
            let reply = self.send(map, Route::direct(member), &requests, &groups);
            let slices = Vec::from_iter(requests.into_iter().map(|(slice, _)| slice));
            let pair = |answers: Vec<Result<Answer>>| {
                let answers = answers.into_iter().map(Result::ok).chain(std::iter::repeat(None));
                slices.into_iter().zip(answers).collect()
            };
            reply.map(pair).boxed()
        };
        self.send_together(
            Duration::ZERO,
            by_worker(requests, |slice, _| copy(map.roles(slice))).into_iter().map(send),
        )
    }

    /// A large read always begins at the acting primary, since it must not be hedged for being
    /// late, and a request that is late is always sent there.
    fn first_copy(&self, map: &Map, slice: SliceId, request: &Request) -> Member {
        let Roles { acting, standby, .. } = *map.roles(slice);
        let is_faster = |standby: &Member| {
            let speeds = self.host.speeds();
            speeds.of(acting.worker) < speeds.yielding_to(standby.worker)
        };
        let has_choice = request.is_read() && !request.is_large_read();
        standby.filter(|it| has_choice && is_faster(it)).unwrap_or(acting)
    }

    /// Makes the calls, with one write for each process.
    fn send_together<Call>(
        &self,
        patience: Duration,
        mut calls: impl Iterator<Item = Call>,
    ) -> FuturesUnordered<Call> {
        let mut made = FuturesUnordered::new();
        self.host.network.gather_unhurried(patience, &mut || made.extend(&mut calls));
        made
    }

    fn sync_groups(&self, map: &Map, requests: &BTreeMap<SliceId, Request>) -> SyncGroups {
        let synced = requests.iter().filter(|(_, request)| request.joins_sync_group());
        SyncGroups::of(self.host.random() as u32, synced.map(|(&slice, _)| map.roles(slice)))
    }

    /// Like [`ask_all`](Self::ask_all), for requests that never wait for a lock. Stops at the first
    /// error.
    pub async fn gather(
        &self,
        requests: &BTreeMap<SliceId, Request>,
    ) -> Result<Vec<(SliceId, Answer)>> {
        let mut answers = self.ask_all(requests);
        let mut gathered = Vec::with_capacity(requests.len());
        while let Some((slice, answer)) = answers.next().await {
            gathered.push((slice, answer?));
        }
        Ok(gathered)
    }

    fn unavailable(&self, slice: SliceId) -> TransactionError {
        let home = *self.council.map().layout.slice(slice);
        TransactionError::Unavailable { slice, primary: home.primary, fallback: home.fallback }
    }

    /// Sends one message before returning. If it is lost, there are no answers.
    fn send(
        &self,
        map: &Map,
        route: Route,
        requests: &[(SliceId, &Request)],
        groups: &SyncGroups,
    ) -> impl Future<Output = Vec<Result<Answer>>> + Send + Unpin + use<> {
        let addressed = requests.iter().map(|&(slice, request)| {
            let roles = map.roles(slice);
            (slice, roles.epoch, groups.of_slice(roles), request)
        });
        let envelope = Envelope { to: route.to, requests: addressed.collect() };
        let reply = self.host.network.call(
            route.through.into(),
            requests[0].1.service(),
            codec::encode(&envelope),
        );
        let count = requests.len();
        reply.map(move |reply| match reply {
            Ok(answers) => codec::decode(&answers).unwrap_or_else(|error| {
                let complaint =
                    format!("the answer of {} cannot be read: {error}", route.to.worker);
                vec![Err(TransactionError::Misuse(complaint)); count]
            }),
            Err(NetworkError::TooLarge(_)) => vec![Err(TransactionError::MessageTooLarge); count],
            Err(_) => Vec::new(),
        })
    }

    /// Sends a worker its requests. Nearly always they are all answered promptly, so until that has
    /// failed they share one timer, and have no state of their own.
    fn first_message<'r>(
        &'r self,
        map: &Map,
        route: Route,
        requests: Vec<(SliceId, &'r Request)>,
        groups: &SyncGroups,
        pace: Pace,
    ) -> impl Future<Output = Vec<Progress<'r>>> + Send + use<'r> {
        let (mut reply, started) = (self.send(map, route, &requests, groups), Instant::now());
        // A read has another copy to go to. A slice with one copy may lie behind a partition.
        let is_degraded = requests.iter().any(|&(slice, _)| map.roles(slice).standby.is_none());
        let pause = if requests[0].1.is_read() || is_degraded { SHORT_PAUSE } else { LONG_PAUSE };
        // If it is known to, a pause for every request would add up along each queue for a lock.
        let pause = if is_degraded && self.is_silent(route.to) { Duration::ZERO } else { pause };
        let retry = move |(slice, request), retry_state, first| {
            let retrying =
                self.retry_until_answered(slice, request, retry_state, first, (started, pace));
            Progress::Retrying(retrying.map(move |answer| (slice, answer)).boxed())
        };
        async move {
            let Ok(answers) = timeout_at(started + pause + pace.extra_delay, &mut reply).await
            else {
                let reply = reply.map(Arc::new).shared();
                let still_waiting = |(nth, request): (usize, _)| {
                    let first =
                        reply.clone().map(move |all| (route, all.as_slice().get(nth).cloned()));
                    retry(request, RetryState::default(), Some((route, first.boxed())))
                };
                return requests.into_iter().enumerate().map(still_waiting).collect();
            };
            let mut answers = answers.into_iter();
            let progress = |request @ (slice, _)| {
                let mut retry_state = RetryState::default();
                match self.classify(slice, answers.next(), &mut retry_state) {
                    Some(answer) => Progress::Answered((slice, answer)),
                    None => retry(request, retry_state, None),
                }
            };
            requests.into_iter().map(progress).collect()
        }
    }

    /// `first` is the first attempt, if that is still under way.
    async fn retry_until_answered(
        &self,
        slice: SliceId,
        request: &Request,
        mut retry_state: RetryState,
        first: Option<(Route, Attempt)>,
        (started, Pace { extra_delay, look_every, .. }): (Instant, Pace),
    ) -> Result<Answer> {
        let (mut under_way, mut attempts): (BTreeSet<_>, FuturesUnordered<_>) =
            first.into_iter().unzip();
        let mut timer = WaitTimer::since(started);
        loop {
            let (map, waited) = (self.council.map(), timer.waited());
            if waited >= MIN_OUTAGE_WAIT && self.host.is_being_taken_over(&map, slice) {
                retry_state.retry.waited_for_takeover = waited;
            }
            if let Some(error) = self.reason_to_give_up(&map, slice, waited, &retry_state) {
                probe!("transaction: a slice is unavailable");
                return Err(error);
            }
            // A large answer that nobody awaits any longer is outside its gateway's limit on them.
            let has_failed = retry_state.has_failed() || retry_state.damage.is_some();
            let is_silent = self.is_silent(map.roles(slice).acting);
            let is_overdue = started.elapsed() >= DOUBTFUL_AFTER || is_silent;
            let hedges =
                request.is_read() && (!request.is_large_read() || has_failed || is_overdue);
            for route in self.routes(&map, slice, hedges) {
                if under_way.insert(route) {
                    let reply = self.send(&map, route, &[(slice, request)], &SyncGroups::default());
                    attempts.push(reply.map(move |mut answers| (route, answers.pop())).boxed());
                }
            }
            let pause = if is_silent { LONG_PAUSE } else { look_every };
            let mut next_look = coarsely(Instant::now() + pause.max(extra_delay));
            while let Ok(Some((route, result))) = timeout_at(next_look, attempts.next()).await {
                under_way.remove(&route);
                if let Some(answered) = self.classify(slice, result, &mut retry_state) {
                    if answered.is_ok() {
                        self.served_at.lock().insert(slice, Instant::now());
                    }
                    return answered;
                }
                next_look = next_look.min(Instant::now() + SHORT_PAUSE.max(started.elapsed() / 20));
            }
            sleep_until(next_look).await;
        }
    }

    /// The result, unless another attempt may do better.
    fn classify(
        &self,
        slice: SliceId,
        result: Option<Result<Answer>>,
        retry_state: &mut RetryState,
    ) -> Option<Result<Answer>> {
        // A worker that finds no council may be the one that is cut off. Its answer is then as
        // good as lost.
        let is_cut_off = |result: &Result<Answer>| {
            matches!(result, Err(TransactionError::Council(CouncilError::Unavailable { .. })))
                && self.council.outage().is_none()
                && !self.host.planted(Bug::RelayCouncilOutage)
        };
        match result.filter(|it| !is_cut_off(it)) {
            Some(Err(error @ TransactionError::Damaged { is_being_repaired, .. })) => {
                retry_state.retry.note_damage(is_being_repaired, Instant::now());
                retry_state.damage = Some(error);
            }
            Some(Err(error @ TransactionError::NoSecondDisk { .. })) => {
                (retry_state.was_refused, retry_state.no_second_disk) = (true, Some(error));
                self.refresh(slice);
            }
            failure @ (None | Some(Err(TransactionError::TryOtherCopy { .. }))) => {
                retry_state.no_second_disk = None;
                retry_state.was_refused |= failure.is_some();
                retry_state.lost_messages += u32::from(failure.is_none());
                self.refresh(slice);
            }
            answered => return answered,
        }
        None
    }

    fn reason_to_give_up(
        &self,
        map: &Map,
        slice: SliceId,
        waited: Duration,
        retry_state: &RetryState,
    ) -> Option<TransactionError> {
        let has_outwaited = |obstacle| retry_state.retry.has_outwaited(obstacle, waited);
        if self.host.is_slice_down(map, slice)
            && has_outwaited(Obstacle::Outage)
            && !self.has_lately_served(map, slice)
        {
            return Some(self.unavailable(slice));
        }
        if retry_state.damage.is_some() && has_outwaited(Obstacle::Damage) {
            return retry_state.damage.clone();
        }
        let (roles, hears_evicted_copy) =
            (map.roles(slice), self.host.hears_evicted_copy(map, slice));
        if retry_state.no_second_disk.is_some()
            && roles.standby.or(roles.third_worker).is_none()
            && has_outwaited(Obstacle::NoSecondDisk { hears_evicted_copy })
        {
            return retry_state.no_second_disk.clone();
        }
        // Only a slice whose roles must change needs the council.
        let needs_council = retry_state.has_failed()
            || self.is_silent(roles.acting)
            || self.host.has_stalled_disk(roles.acting.worker.into());
        if !needs_council || !has_outwaited(Obstacle::Outage) {
            return None;
        }
        // A long backlog may cost a request a few messages, and its worker a prompt ping.
        let acting = roles.acting.worker.into();
        let is_stuck = || {
            retry_state.was_refused
                || retry_state.lost_messages >= MAX_LOST_MESSAGES
                || self.host.silence_of(acting) >= LOST_AFTER
                || self.host.has_stalled_disk(acting)
        };
        let hung =
            || (has_outwaited(Obstacle::Hang) && is_stuck()).then(|| self.unavailable(slice));
        self.council.outage().map(TransactionError::from).or_else(hung)
    }

    /// Pings go only by the direct route, so a worker that answers none may still serve through a
    /// peer. What it served counts for as long as the answer to a ping would.
    fn has_lately_served(&self, map: &Map, slice: SliceId) -> bool {
        let may_be_taken_over = self.host.hears_evicted_copy(map, slice);
        let limit = if may_be_taken_over { TAKEOVER_TIMEOUT } else { DOWN_AFTER };
        self.served_at.lock().get(&slice).is_some_and(|at| at.elapsed() < limit)
    }

    /// For a request that waits for another transaction. That may be in doubt, or an orphan, and
    /// then only the council can end it.
    pub fn require_council_after(&self, waited: Duration) -> Result<()> {
        let outage = (waited >= MIN_OUTAGE_WAIT).then(|| self.council.outage()).flatten();
        outage.map_or(Ok(()), |outage| Err(outage.into()))
    }

    fn is_silent(&self, member: Member) -> bool {
        self.host.silence_of(member.worker.into()) >= DOUBTFUL_AFTER
    }

    fn routes(&self, map: &Map, slice: SliceId, hedges: bool) -> Vec<Route> {
        let roles = map.roles(slice);
        let mut routes = vec![Route::direct(roles.acting)];
        routes.extend(roles.standby.filter(|_| hedges).map(Route::direct));
        if self.host.has_stalled_disk(roles.acting.worker.into()) {
            self.refresh(slice);
        }
        if self.is_silent(roles.acting) {
            self.refresh(slice);
            // An evicted peer may be the very worker that cannot reach it, and the third worker
            // can.
            let peer = map.layout.slice(slice).peer_of(roles.acting.worker);
            let intermediaries = [peer].into_iter().chain(roles.third_worker.map(|it| it.worker));
            routes.extend(intermediaries.map(|through| Route { to: roles.acting, through }));
        }
        routes
    }

    /// A gateway is told of changes to the map, but a worker hears only of its own slices.
    fn refresh(&self, slice: SliceId) {
        let wanted = matches!(self.host.node, NodeId::Worker(_)).then_some(slice);
        if !self.refreshing.lock().insert(wanted) {
            return;
        }
        let router = self.clone();
        self.host.spawn(async move {
            let refreshed = match wanted {
                Some(slice) => router.council.refresh_slices(vec![slice]).await,
                None => router.council.refresh_map().await.map(drop),
            };
            if let Err(error) = refreshed {
                tracing::debug!(%error, "routing by an old map");
            }
            sleep(REFRESH_GAP).await;
            router.refreshing.lock().remove(&wanted);
        });
    }
}

fn by_worker(
    requests: &BTreeMap<SliceId, Request>,
    copy: impl Fn(SliceId, &Request) -> Option<Member>,
) -> BTreeMap<Member, Vec<(SliceId, &Request)>> {
    let mut by_worker = BTreeMap::<Member, Vec<_>>::new();
    for (&slice, request) in requests {
        if let Some(member) = copy(slice, request) {
            by_worker.entry(member).or_default().push((slice, request));
        }
    }
    by_worker
}

/// For an answer of another kind than the request calls for.
pub fn unexpected(answer: Answer) -> TransactionError {
    TransactionError::Misuse(format!("a slice gave the wrong kind of answer: {answer:?}"))
}
