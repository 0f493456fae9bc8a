//! A semaphore that is fair between users.
//!
//! Serving users in rotation is not enough, because a running query cannot be preempted: one user's
//! long queries could hold every slot, and the next user would wait for one of them to end. So the
//! queries of the other user who runs most are not counted against a request. No one user can then
//! delay another, and no more than twice the capacity ever runs. When several users together fill
//! the queue, a free slot goes to whoever runs fewest, and among those in rotation.
//!
//! One user's requests are granted *cheapest first*, if they have costs. But those that pass the
//! oldest may cost only three times what it does, and then it has its turn. So none starves: a
//! request waits for no more than four times the cost of itself and of those that it found there.
//!
//! A few endless queries must not shut out their user's others either, so a slot *expires*: after a
//! while it is no longer counted, although its query runs on. But in an overload every query is
//! slow, and admitting more would make them slower still. So each time that as many slots have
//! expired as there are in all, the next must be held twice as long.

#[cfg(test)]
mod random;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use crate::UserId;

/// How often, within the time that a slot lasts, a waiting request looks for expired ones.
const CHECKS_PER_EXPIRY: u32 = 4;

/// The oldest request may be passed by this many times its own cost.
const MAX_PASSING: u32 = 3;

/// Clones share everything.
#[derive(Clone)]
pub struct FairQueue(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    expires_after: Duration,
    became_idle: Notify,
}

struct State {
    capacity: usize,
    /// Those who run or wait for something.
    users: BTreeMap<UserId, User>,
    /// Numbers requests, and orders the rotation.
    clock: u64,
    /// By the number of the request that was granted.
    holdings: BTreeMap<u64, Holding>,
    /// The slots of those holdings that have expired.
    expired: usize,
}

#[derive(Default)]
struct User {
    /// Slots that have not expired.
    running: usize,
    /// One of those running must be the user's only one.
    runs_exclusively: bool,
    /// From the oldest.
    waiting: VecDeque<Request>,
    /// The cost of those that have passed the oldest. If that one is withdrawn, it counts for the
    /// next, or requests that time out would never be the oldest for long enough.
    passed: Duration,
    /// When it was last given a slot, or else when it arrived.
    last_turn: u64,
}

struct Request {
    number: u64,
    claim: Claim,
    cost: Duration,
    grant: oneshot::Sender<()>,
}

/// How much of a queue's capacity a query wants.
#[derive(Clone, Copy, PartialEq)]
pub enum Claim {
    Slots(usize),
    /// One slot, while its user holds no other.
    Exclusive,
}

struct Holding {
    user: UserId,
    slots: usize,
    /// `None` once it has expired.
    since: Option<Instant>,
}

/// Some slots, or a request for them. Dropping it gives up either.
pub struct Permit {
    queue: FairQueue,
    user: UserId,
    number: u64,
}

/// A request, which may already have been granted. Dropping it withdraws it.
pub struct Ticket {
    permit: Permit,
    granted: oneshot::Receiver<()>,
}

impl FairQueue {
    pub fn new(capacity: usize, expires_after: Duration) -> FairQueue {
        assert!(capacity > 0, "a queue without slots would admit nobody");
        let (users, holdings) = Default::default();
        let state = Mutex::new(State { capacity, users, clock: 0, holdings, expired: 0 });
        FairQueue(Arc::new(Shared { state, expires_after, became_idle: Notify::new() }))
    }

    /// One user's requests without a cost are granted in order, each as soon as any slot is free.
    pub async fn acquire(&self, user: UserId, claim: Claim) -> Permit {
        self.request(user, claim, Duration::ZERO).granted().await
    }

    /// Joins the queue at once. `cost` is how much work the holder is expected to do.
    pub fn request(&self, user: UserId, claim: Claim, cost: Duration) -> Ticket {
        let (grant, granted) = oneshot::channel();
        let permit = {
            let mut state = self.0.state.lock();
            state.clock += 1;
            let number = state.clock;
            let requests = state
                .users
                .entry(user)
                .or_insert_with(|| User { last_turn: number, ..User::default() });
            requests.waiting.push_back(Request { number, claim, cost, grant });
            state.grant_slots();
            Permit { queue: self.clone(), user, number }
        };
        Ticket { permit, granted }
    }

    /// How many of the user's requests are waiting.
    pub fn backlog_of(&self, user: UserId) -> usize {
        self.0.state.lock().users.get(&user).map_or(0, |user| user.waiting.len())
    }

    fn expire_slots(&self) {
        let state = &mut *self.0.state.lock();
        for Holding { user, slots, since } in state.holdings.values_mut() {
            let doublings = (state.expired / state.capacity) as u32;
            let limit = self.0.expires_after.saturating_mul(2u32.saturating_pow(doublings));
            if since.take_if(|since| since.elapsed() >= limit).is_some() {
                state.expired += *slots;
                state.users.get_mut(user).expect("a user who holds slots is listed").running -=
                    *slots;
            }
        }
        state.grant_slots();
        state.users.retain(|_, user| user.running > 0 || !user.waiting.is_empty());
        self.0.became_idle.notify_waiters();
    }

    /// Ends when no other user is running anything.
    pub async fn others_are_idle(&self, user: UserId) {
        loop {
            let changed = self.0.became_idle.notified();
            if self.0.state.lock().users.iter().all(|(&id, other)| id == user || other.running == 0)
            {
                return;
            }
            changed.await;
        }
    }
}

impl Ticket {
    pub async fn granted(mut self) -> Permit {
        let queue = &self.permit.queue;
        while timeout(queue.0.expires_after / CHECKS_PER_EXPIRY, &mut self.granted).await.is_err() {
            queue.expire_slots();
        }
        self.permit
    }

    /// The cost of the user's waiting requests that are sure to be granted before this one, being
    /// older and no more costly.
    pub fn cost_ahead(&self) -> Duration {
        let Permit { queue, user, number } = &self.permit;
        let state = queue.0.state.lock();
        let waiting = || state.users.get(user).into_iter().flat_map(|user| &user.waiting);
        let Some(own) = waiting().rfind(|it| it.number == *number) else { return Duration::ZERO };
        waiting().filter(|it| it.number < own.number && it.cost <= own.cost).map(|it| it.cost).sum()
    }
}

impl User {
    /// An exclusive request neither passes nor is passed. So the choice is exclusive only if the
    /// oldest is.
    fn take_next(&mut self) -> Option<Request> {
        let allowance = self.waiting.front()?.cost * MAX_PASSING;
        let mut next = 0;
        if self.passed < allowance {
            let rivals = self.waiting.iter().take_while(|it| it.claim != Claim::Exclusive);
            // Even those that are said to cost nothing must not pass for ever.
            let costs = rivals.map(|it| it.cost.max(Duration::from_nanos(1))).zip(0..);
            if let Some((cost, cheapest)) = costs.min()
                && cheapest > 0
                && self.passed + cost <= allowance
            {
                (next, self.passed) = (cheapest, self.passed + cost);
            }
        }
        if next == 0 {
            self.passed = self.passed.saturating_sub(allowance);
        }
        self.waiting.remove(next)
    }
}

impl State {
    fn grant_slots(&mut self) {
        while let Some(id) = self.next_user() {
            let user = self.users.get_mut(&id).expect("it was just chosen");
            let request = user.take_next().expect("it has a request");
            self.clock += 1;
            let slots = if let Claim::Slots(slots) = request.claim { slots } else { 1 };
            (user.runs_exclusively, user.last_turn) =
                (request.claim == Claim::Exclusive, self.clock);
            user.running += slots;
            self.holdings
                .insert(request.number, Holding { user: id, slots, since: Some(Instant::now()) });
            // If the caller has gone, its permit is about to give the slot back.
            _ = request.grant.send(());
        }
    }

    fn next_user(&self) -> Option<UserId> {
        let (mut total, mut most, mut second_most) = (0, 0, 0);
        for User { running, .. } in self.users.values() {
            total += running;
            (most, second_most) = (most.max(*running), second_most.max(most.min(*running)));
        }
        let fits = |user: &User| {
            let most_of_another = if user.running == most { second_most } else { most };
            user.waiting.front().is_some_and(|request| {
                let clashes = user.running > 0
                    && (request.claim == Claim::Exclusive || user.runs_exclusively);
                !clashes && total - most_of_another < self.capacity
            })
        };
        let candidates = self.users.iter().filter(|(_, user)| fits(user));
        candidates.min_by_key(|(_, user)| (user.running, user.last_turn)).map(|(&id, _)| id)
    }
}

impl Permit {
    /// Unless its slots have expired, they now last as long as new ones, and `more`.
    pub fn renew(&self, more: Duration) {
        let mut state = self.queue.0.state.lock();
        if let Some(Holding { since: Some(since), .. }) = state.holdings.get_mut(&self.number) {
            *since = Instant::now() + more;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.queue.0.state.lock();
        let holding = state.holdings.remove(&self.number);
        if let Some(Holding { slots, since: None, .. }) = holding {
            state.expired -= slots;
            return;
        }
        let user = state.users.get_mut(&self.user).expect("a user with a permit is listed");
        match holding {
            Some(holding) => user.running -= holding.slots,
            None => user.waiting.retain(|request| request.number != self.number),
        }
        let is_idle = user.running == 0;
        if is_idle && user.waiting.is_empty() {
            state.users.remove(&self.user);
        }
        state.grant_slots();
        drop(state);
        if is_idle {
            self.queue.0.became_idle.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

    const EXPIRY: Duration = Duration::from_secs(20);

    fn try_acquire(queue: &FairQueue, user: u64) -> Option<Permit> {
        queue.acquire(UserId(user), Claim::Slots(1)).now_or_never()
    }

    fn enqueue(queue: &FairQueue, user: u64, is_exclusive: bool) -> BoxFuture<'_, Permit> {
        let mut request = queue
            .acquire(UserId(user), if is_exclusive { Claim::Exclusive } else { Claim::Slots(1) })
            .boxed();
        assert!((&mut request).now_or_never().is_none(), "user {user} was to wait");
        request
    }

    #[tokio::test]
    async fn one_user_delays_only_itself() {
        let queue = FairQueue::new(3, EXPIRY);
        let _hog = Vec::from_iter(std::iter::from_fn(|| try_acquire(&queue, 1)));
        let _backlog = [enqueue(&queue, 1, true), enqueue(&queue, 1, false)];
        let others = Vec::from_iter((2..).map_while(|user| try_acquire(&queue, user)));
        assert_eq!(others.len(), 3);
    }

    #[tokio::test]
    async fn a_newcomer_does_not_wait_for_the_backlogs_of_others() {
        let queue = FairQueue::new(1, EXPIRY);
        let (first, second) = (try_acquire(&queue, 1), try_acquire(&queue, 2));
        let mut backlogs =
            Vec::from_iter([1, 1, 1, 2, 2, 2].map(|user| enqueue(&queue, user, false)));
        let mut newcomer = enqueue(&queue, 3, false);
        drop((first, second));
        drop((&mut backlogs[0]).now_or_never().expect("user 1 has waited longest"));
        assert!((&mut newcomer).now_or_never().is_some());
        drop((newcomer, backlogs));
        assert!(queue.0.state.lock().users.is_empty());
    }

    #[tokio::test]
    async fn an_exclusive_request_waits_for_its_own_user_and_frees_those_behind_it_if_withdrawn() {
        let queue = FairQueue::new(3, EXPIRY);
        let _running = try_acquire(&queue, 1);
        let (exclusive, behind) = (enqueue(&queue, 1, true), enqueue(&queue, 1, false));
        drop(exclusive);
        assert!(behind.now_or_never().is_some());
    }

    #[tokio::test]
    async fn the_cheapest_go_first_until_they_have_cost_three_times_the_oldest() {
        let queue = FairQueue::new(1, EXPIRY);
        let mut running = try_acquire(&queue, 1);
        let request = |cost| {
            let ticket = queue.request(UserId(1), Claim::Slots(1), Duration::from_secs(cost));
            (cost, ticket.granted().boxed())
        };
        let (mut waiting, mut order) = (Vec::from([6, 9, 5, 4, 2, 5, 3, 1].map(request)), vec![]);
        while running.take().is_some() {
            waiting.retain_mut(|(cost, request)| {
                let Some(permit) = request.now_or_never() else { return true };
                running = Some(permit);
                order.push(*cost);
                false
            });
        }
        assert_eq!(order, [1, 2, 3, 4, 5, 6, 5, 9]);
    }

    #[tokio::test(start_paused = true)]
    async fn endless_queries_shut_nobody_out_and_yet_pile_up_ever_more_slowly() {
        let (queue, mut endless) = (FairQueue::new(3, EXPIRY), Vec::new());
        let admitting = async {
            loop {
                endless.push(queue.acquire(UserId(1), Claim::Slots(1)).await);
            }
        };
        _ = timeout(Duration::from_secs(600), admitting).await;
        // Three at the start, and three more after each of 20, 40, 80 and 160 s.
        assert_eq!(endless.len(), 15);
        drop(endless);
        let state = queue.0.state.lock();
        assert!(state.users.is_empty() && state.holdings.is_empty() && state.expired == 0);
    }
}
