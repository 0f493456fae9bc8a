//! A semaphore that is fair between users.
//!
//! Serving users in rotation is not enough, because a running query cannot be preempted: one user's
//! long queries could hold every slot, and the next user would wait for one of them to end. So the
//! queries of the other user who runs most are not counted against a request. No one user can then
//! delay another, and no more than twice the capacity ever runs. When several users together fill
//! the queue, a free slot goes to whoever runs fewest, and among those in rotation.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::UserId;

/// Clones share everything.
#[derive(Clone)]
pub(super) struct FairQueue(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    became_idle: Notify,
}

struct State {
    capacity: usize,
    /// Those who run or wait for something.
    users: BTreeMap<UserId, User>,
    /// Numbers requests, and orders the rotation.
    clock: u64,
}

#[derive(Default)]
struct User {
    running: usize,
    /// One of those running must be the user's only one.
    runs_exclusively: bool,
    waiting: VecDeque<Request>,
    /// When it was last given a slot, or else when it arrived.
    last_turn: u64,
}

struct Request {
    number: u64,
    is_exclusive: bool,
    grant: oneshot::Sender<()>,
}

/// A slot, or a request for one. Dropping it gives up either.
pub(super) struct Permit {
    queue: FairQueue,
    user: UserId,
    number: u64,
}

impl FairQueue {
    pub fn new(capacity: usize) -> FairQueue {
        assert!(capacity > 0, "a queue without slots would admit nobody");
        let state = Mutex::new(State { capacity, users: BTreeMap::new(), clock: 0 });
        FairQueue(Arc::new(Shared { state, became_idle: Notify::new() }))
    }

    /// One user's requests are granted in order. An exclusive one excludes only that user's others.
    pub async fn acquire(&self, user: UserId, is_exclusive: bool) -> Permit {
        let (grant, granted) = oneshot::channel();
        let permit = {
            let mut state = self.0.state.lock();
            state.clock += 1;
            let number = state.clock;
            let requests = state
                .users
                .entry(user)
                .or_insert_with(|| User { last_turn: number, ..User::default() });
            requests.waiting.push_back(Request { number, is_exclusive, grant });
            state.grant_slots();
            Permit { queue: self.clone(), user, number }
        };
        granted.await.expect("a request is granted unless its permit is dropped");
        permit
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

impl State {
    fn grant_slots(&mut self) {
        while let Some(id) = self.next_user() {
            let user = self.users.get_mut(&id).expect("it was just chosen");
            let request = user.waiting.pop_front().expect("it has a request");
            self.clock += 1;
            (user.runs_exclusively, user.last_turn) = (request.is_exclusive, self.clock);
            user.running += 1;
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
                let clashes = user.running > 0 && (request.is_exclusive || user.runs_exclusively);
                !clashes && total - most_of_another < self.capacity
            })
        };
        let candidates = self.users.iter().filter(|(_, user)| fits(user));
        candidates.min_by_key(|(_, user)| (user.running, user.last_turn)).map(|(&id, _)| id)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.queue.0.state.lock();
        let user = state.users.get_mut(&self.user).expect("a user with a permit is listed");
        match user.waiting.iter().position(|request| request.number == self.number) {
            Some(position) => drop(user.waiting.remove(position)),
            None => user.running -= 1,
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

    fn try_acquire(queue: &FairQueue, user: u64) -> Option<Permit> {
        queue.acquire(UserId(user), false).now_or_never()
    }

    fn enqueue(queue: &FairQueue, user: u64, is_exclusive: bool) -> BoxFuture<'_, Permit> {
        let mut request = queue.acquire(UserId(user), is_exclusive).boxed();
        assert!((&mut request).now_or_never().is_none(), "user {user} was to wait");
        request
    }

    #[test]
    fn one_user_delays_only_itself() {
        let queue = FairQueue::new(3);
        let _hog = Vec::from_iter(std::iter::from_fn(|| try_acquire(&queue, 1)));
        let _backlog = [enqueue(&queue, 1, true), enqueue(&queue, 1, false)];
        let others = Vec::from_iter((2..).map_while(|user| try_acquire(&queue, user)));
        assert_eq!(others.len(), 3);
    }

    #[test]
    fn a_newcomer_does_not_wait_for_the_backlogs_of_others() {
        let queue = FairQueue::new(1);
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

    #[test]
    fn an_exclusive_request_waits_for_its_own_user_and_lets_those_behind_it_go_when_withdrawn() {
        let queue = FairQueue::new(3);
        let _running = try_acquire(&queue, 1);
        let (exclusive, behind) = (enqueue(&queue, 1, true), enqueue(&queue, 1, false));
        drop(exclusive);
        assert!(behind.now_or_never().is_some());
    }
}
