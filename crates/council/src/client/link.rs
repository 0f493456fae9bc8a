//! Getting a question to the leader.
//!
//! The question goes to the member that led last time. If that fails, or is merely slow, it goes to the next
//! member too, and the first answer wins. So a paused leader costs no timeout, and a slow one is not abandoned.
//! A member that does not lead passes the question on, or keeps it until there is a leader; a client cut off
//! from the leader alone therefore still gets its answers, by a detour.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until, timeout};
use understudy_host::{Host, Service, codec, probe};
use understudy_placement::CouncilId;

use crate::protocol::{Question, Reply, Request};
use crate::{CouncilError, MemberState, MemberStatus};

const GIVE_UP_AFTER: Duration = Duration::from_secs(8);
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(300);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const DETOUR: Duration = Duration::from_secs(3);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub(super) struct Link {
    pub host: Host,
    members: u32,
    route: Mutex<Route>,
}

struct Route {
    first: CouncilId,
    /// Until then `first` stays as it is, although it does not lead.
    detour_until: Instant,
    /// When each member last replied as one that can vote.
    heard: Vec<Option<Instant>>,
}

impl Link {
    pub fn new(host: &Host, members: u32) -> Link {
        assert!(members > 0, "a council has members");
        let route =
            Route { first: CouncilId(0), detour_until: Instant::now(), heard: vec![None; members as usize] };
        Link { host: host.clone(), members, route: Mutex::new(route) }
    }

    /// Keeps asking until it gets an answer. See [`Link::bounded`].
    pub async fn ask<Answer: DeserializeOwned>(&self, question: Question) -> Answer {
        let (began, delay) = (Instant::now(), question.delay());
        let request = Request::Ask(question);
        let mut attempts = FuturesUnordered::new();
        let (mut unheard, mut waiting_for) = (BTreeSet::new(), BTreeSet::new());
        let mut next = self.route.lock().first;
        loop {
            if waiting_for.insert(next) {
                unheard.insert(next);
                let (member, reply) =
                    (next, self.host.call::<_, Reply>(next.into(), Service::Council, &request));
                attempts.push(async move { (member, timeout(ATTEMPT_TIMEOUT + delay, reply).await) });
            }
            next = CouncilId((next.0 + 1) % self.members);
            let mut next_attempt = Instant::now().max(began + delay) + ASK_ANOTHER_AFTER;
            loop {
                let (member, reply) = tokio::select! {
                    biased;
                    Some(finished) = attempts.next() => finished,
                    () = sleep_until(next_attempt) => break,
                };
                waiting_for.remove(&member);
                match reply {
                    Ok(Ok(Reply::Answer { leader, answer })) => {
                        if let Ok(answer) = codec::decode(&answer) {
                            self.note_answer(member, leader, unheard.contains(&leader));
                            return answer;
                        }
                    }
                    Ok(Ok(Reply::Status(status))) => {
                        unheard.remove(&member);
                        if status.state != MemberState::Recovering {
                            self.route.lock().heard[member.0 as usize] = Some(Instant::now());
                        }
                    }
                    _ => {}
                }
                // The pause grows with the outage, so that thousands of workers do not hammer a dead council.
                let pause = (began.elapsed() / 8).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
                next_attempt = next_attempt.min(Instant::now() + pause);
            }
        }
    }

    fn note_answer(&self, member: CouncilId, leader: CouncilId, leader_is_silent: bool) {
        let (mut route, now) = (self.route.lock(), Instant::now());
        route.heard[member.0 as usize] = Some(now);
        if member != leader && leader_is_silent {
            probe!("council: a client took a detour");
            (route.first, route.detour_until) = (member, now + DETOUR);
        } else if leader.0 < self.members && (member != route.first || now >= route.detour_until) {
            route.first = leader;
        }
    }

    /// Gives up on `waiting`, naming the members that have not been heard from.
    pub async fn bounded<T>(&self, waiting: impl Future<Output = Option<T>>) -> Result<T, CouncilError> {
        timeout(GIVE_UP_AFTER, waiting).await.ok().flatten().ok_or_else(|| {
            let route = self.route.lock();
            let silent =
                |heard: &Option<Instant>| heard.is_none_or(|heard| heard.elapsed() > ATTEMPT_TIMEOUT);
            let down = (0..).zip(&route.heard).filter(|(_, heard)| silent(heard));
            CouncilError::Unavailable { down: down.map(|(member, _)| CouncilId(member)).collect() }
        })
    }

    /// Sends `request` to every member, and gives the status with which each replies.
    pub async fn survey(&self, request: Request) -> Vec<Option<MemberStatus>> {
        let replies = (0..self.members).map(|member| {
            let reply = self.host.call(CouncilId(member).into(), Service::Council, &request);
            async move {
                match timeout(STATUS_TIMEOUT, reply).await {
                    Ok(Ok(Reply::Status(status))) => Some(status),
                    _ => None,
                }
            }
        });
        futures::future::join_all(replies).await
    }
}
