//! Gets a request to a copy of its slice that can answer it, whatever has failed.
//!
//! Requests first go to the acting primaries, in one message for each worker. One that is not answered
//! promptly is then pursued alone, along every route that the newest map offers: to a new primary, to the
//! standby if it is a read, or through a peer if only this node is cut off. Earlier attempts are left running
//! and the first answer wins, which is safe because every request is idempotent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use understudy_council::Client;
use understudy_host::{Host, codec, probe};
use understudy_placement::{Map, Member, SliceId, WorkerId};

use crate::liveness::Liveness;
use crate::protocol::{Answer, Envelope, Request};
use crate::{Result, TransactionError};

/// How long a slice may be without a current copy before its requests fail.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(8);

/// How long a slice whose workers all answer may take over its syncs. Slow disks are no outage.
pub const SLOW_DISK_PATIENCE: Duration = Duration::from_secs(60);

/// The delay before a read is hedged, and before a request that was refused or lost is sent again.
const SHORT_PAUSE: Duration = Duration::from_millis(20);

/// How often a request that is still under way looks for new routes.
const LONG_PAUSE: Duration = Duration::from_millis(125);

/// A request that joins an outage late waits only this long: it may have been held up by the same outage already.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
const HELD_UP: Duration = Duration::from_secs(1);

/// A worker that cannot make progress says so sooner than this. One that is alive and says nothing is busy.
const BUSY_AFTER: Duration = Duration::from_secs(4);

const REFRESH_GAP: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Router {
    pub host: Host,
    pub council: Client,
    liveness: Liveness,
    refreshing: Arc<AtomicBool>,
    held_up: Arc<Mutex<Option<(Instant, Instant)>>>,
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

/// `None` if the message was lost.
type Attempt = BoxFuture<'static, (Route, Option<Result<Answer>>)>;

impl Router {
    pub fn new(host: Host, council: Client) -> Router {
        Router {
            host,
            council,
            liveness: Liveness::default(),
            refreshing: Arc::default(),
            held_up: Arc::default(),
        }
    }

    pub async fn ask(&self, slice: SliceId, request: &Request) -> Result<Answer> {
        let map = self.council.map();
        let route = Route::direct(map.roles(slice).acting);
        let first = self.post(&map, route, &[(slice, request)]).remove(0);
        self.pursue(slice, request, route, first).await
    }

    /// Sends the requests before returning, and yields each slice's answer as it comes.
    pub fn ask_all<'r>(
        &'r self,
        requests: &'r BTreeMap<SliceId, Request>,
    ) -> FuturesUnordered<impl Future<Output = (SliceId, Result<Answer>)> + Send + 'r> {
        let map = self.council.map();
        let mut by_worker = BTreeMap::<Member, Vec<_>>::new();
        for (&slice, request) in requests {
            by_worker.entry(map.roles(slice).acting).or_default().push((slice, request));
        }
        let answers = FuturesUnordered::new();
        for (member, requests) in by_worker {
            let route = Route::direct(member);
            for (first, (slice, request)) in self.post(&map, route, &requests).into_iter().zip(requests) {
                answers.push(async move { (slice, self.pursue(slice, request, route, first).await) });
            }
        }
        answers
    }

    /// Like [`ask_all`](Self::ask_all), for requests that never wait for a lock. Stops at the first error.
    pub async fn gather(&self, requests: &BTreeMap<SliceId, Request>) -> Result<Vec<(SliceId, Answer)>> {
        let mut answers = self.ask_all(requests);
        let mut gathered = Vec::with_capacity(requests.len());
        while let Some((slice, answer)) = answers.next().await {
            gathered.push((slice, answer?));
        }
        Ok(gathered)
    }

    pub fn unavailable(&self, slice: SliceId) -> TransactionError {
        let place = *self.council.map().layout.slice(slice);
        TransactionError::Unavailable { slice, primary: place.primary, fallback: place.fallback }
    }

    /// Ends when the slice's acting primary does not answer.
    pub async fn until_silent(&self, slice: SliceId) {
        while !self.liveness.is_silent(&self.host, self.council.map().roles(slice).acting.worker) {
            sleep(LONG_PAUSE).await;
        }
    }

    /// Sends one message, and gives an attempt for each request in it.
    fn post(&self, map: &Map, route: Route, requests: &[(SliceId, &Request)]) -> Vec<Attempt> {
        let addressed = requests.iter().map(|&(slice, request)| (slice, map.roles(slice).epoch, request));
        let envelope = Envelope { to: route.to, requests: addressed.collect() };
        let reply =
            self.host.network.call(route.through.into(), requests[0].1.service(), codec::encode(&envelope));
        let reply = reply.map(|reply| -> Vec<Result<Answer>> {
            reply.ok().and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default()
        });
        if requests.len() == 1 {
            return vec![reply.map(move |mut answers| (route, answers.pop())).boxed()];
        }
        let reply = reply.map(Arc::new).boxed().shared();
        let attempt =
            |index| reply.clone().map(move |answers| (route, answers.as_slice().get(index).cloned()));
        (0..requests.len()).map(|index: usize| attempt(index).boxed()).collect()
    }

    async fn pursue(
        &self,
        slice: SliceId,
        request: &Request,
        route: Route,
        mut first: Attempt,
    ) -> Result<Answer> {
        let started = Instant::now();
        let mut attempts = FuturesUnordered::new();
        let mut under_way = BTreeMap::new();
        let mut damage = None;
        let mut judge = |result: Option<Result<Answer>>| match result {
            Some(Err(error @ TransactionError::Damaged { .. })) => {
                damage = Some(error);
                None
            }
            None | Some(Err(TransactionError::TryOtherCopy { .. })) => {
                self.refresh_map();
                None
            }
            answered => answered,
        };
        let pause = if request.is_read() { SHORT_PAUSE } else { LONG_PAUSE };
        match timeout_at(started + pause, &mut first).await {
            Ok((_, result)) => {
                if let Some(answered) = judge(result) {
                    return answered;
                }
            }
            Err(_) => {
                attempts.push(first);
                under_way.insert(route, started);
            }
        }
        loop {
            let map = self.council.map();
            let busy = |(route, sent): (&Route, &Instant)| {
                let acting = map.roles(slice).acting;
                route.to == acting
                    && sent.elapsed() > BUSY_AFTER
                    && !self.liveness.is_silent(&self.host, acting.worker)
            };
            let outage = self.outage_of(&map, slice);
            let is_hopeless =
                outage >= LEAST_PATIENCE && outage + self.held_up_before(started) >= GIVE_UP_AFTER;
            let patience = if is_hopeless { LEAST_PATIENCE } else { GIVE_UP_AFTER };
            if started.elapsed() >= patience && !under_way.iter().any(busy) {
                break;
            }
            for route in self.routes(&map, slice, request) {
                under_way.entry(route).or_insert_with(|| {
                    attempts.extend(self.post(&map, route, &[(slice, request)]));
                    Instant::now()
                });
            }
            let mut next_look = Instant::now() + LONG_PAUSE;
            while let Ok(Some((route, result))) = timeout_at(next_look, attempts.next()).await {
                under_way.remove(&route);
                if let Some(answered) = judge(result) {
                    return answered;
                }
                next_look = next_look.min(Instant::now() + SHORT_PAUSE.max(started.elapsed() / 20));
            }
            sleep_until(next_look).await;
        }
        probe!("transaction: a slice is unavailable");
        Err(damage.unwrap_or_else(|| self.unavailable(slice)))
    }

    /// Notes a long wait for another gateway's catalog change, which an outage may have caused unseen from here.
    pub fn note_held_up(&self, since: Instant) {
        if since.elapsed() > HELD_UP {
            *self.held_up.lock() = Some((since, Instant::now()));
        }
    }

    /// The wait that came just before a request, and so is part of its client's.
    fn held_up_before(&self, started: Instant) -> Duration {
        let just_before = self.held_up.lock().filter(|&(_, until)| started - until < HELD_UP);
        just_before.map_or(Duration::ZERO, |(since, until)| until - since)
    }

    /// For how long neither of the slice's workers has answered this node.
    fn outage_of(&self, map: &Map, slice: SliceId) -> Duration {
        let place = map.layout.slice(slice);
        let silence = |worker| self.liveness.silence_of(&self.host, worker);
        silence(place.primary).min(silence(place.fallback))
    }

    fn routes(&self, map: &Map, slice: SliceId, request: &Request) -> Vec<Route> {
        let roles = map.roles(slice);
        let mut routes = vec![Route::direct(roles.acting)];
        routes.extend(roles.standby.filter(|_| request.is_read()).map(Route::direct));
        if self.liveness.is_silent(&self.host, roles.acting.worker) {
            self.refresh_map();
            let through = map.layout.slice(slice).peer_of(roles.acting.worker);
            routes.push(Route { to: roles.acting, through });
        }
        routes
    }

    /// A gateway is told of changes to the map, but a worker hears only of its own slices.
    fn refresh_map(&self) {
        if self.refreshing.swap(true, Ordering::AcqRel) {
            return;
        }
        let router = self.clone();
        self.host.spawn(async move {
            if let Err(error) = router.council.refresh_map().await {
                tracing::debug!(%error, "routing by an old map");
            }
            sleep(REFRESH_GAP).await;
            router.refreshing.store(false, Ordering::Release);
        });
    }
}

/// For an answer of another kind than the request calls for.
pub fn unexpected(answer: Answer) -> TransactionError {
    TransactionError::Misuse(format!("a slice gave the wrong kind of answer: {answer:?}"))
}
