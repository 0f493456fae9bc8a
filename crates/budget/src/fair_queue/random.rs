//! Seeded runs of arrivals, ends and cancellations, checked after every step.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Claim, FairQueue, MAX_PASSING, Ticket};
use crate::UserId;

const USERS: u64 = 3;

struct Query {
    ticket: Ticket,
    user: UserId,
    claim: Claim,
    cost: Duration,
    /// How much more of its user's work may start before it does.
    may_wait_for: Duration,
}

#[derive(Default)]
struct Seen {
    passed: usize,
    withdrawn: usize,
    granted_unawares: usize,
}

fn run(seed: u64, seen: &mut Seen) {
    let mut random = StdRng::seed_from_u64(seed);
    let capacity = random.random_range(1..5);
    let queue = FairQueue::new(capacity, Duration::MAX);
    let (mut waiting, mut running) = (Vec::<Query>::new(), Vec::<Query>::new());
    // More arrive than end, so that a cheaper query is always at hand. Then the queue drains.
    for step in 0.. {
        match random.random_range(if step < 1000 { 0..10 } else { 5..9 }) {
            0..5 => {
                let user = UserId(random.random_range(0..USERS));
                let claim =
                    if random.random_ratio(1, 60) { Claim::Exclusive } else { Claim::Slots(1) };
                let cost = Duration::from_millis(1 << (random.random_range(0..4) * 2));
                let found = waiting.iter().filter(|it| it.user == user).map(|it| it.cost);
                let may_wait_for = (found.sum::<Duration>() + cost) * (MAX_PASSING + 1);
                let ticket = queue.request(user, claim, cost);
                waiting.push(Query { ticket, user, claim, cost, may_wait_for });
            }
            5..9 if !running.is_empty() => {
                _ = running.remove(random.random_range(0..running.len()))
            }
            9 if !waiting.is_empty() => {
                // Its slot may come just as it is cancelled.
                running.pop();
                let mut cancelled = waiting.remove(random.random_range(0..waiting.len()));
                match cancelled.ticket.granted.try_recv() {
                    Ok(()) => seen.granted_unawares += 1,
                    Err(_) => seen.withdrawn += 1,
                }
            }
            _ => {}
        }

        let started =
            Vec::from_iter(waiting.extract_if(.., |it| it.ticket.granted.try_recv().is_ok()));
        for first in &started {
            for other in waiting.iter_mut().filter(|it| it.user == first.user) {
                let left = other.may_wait_for.checked_sub(first.cost);
                other.may_wait_for = left.unwrap_or_else(|| panic!("seed {seed}: a query starves"));
                if other.ticket.permit.number < first.ticket.permit.number {
                    seen.passed += 1;
                    assert!(first.cost < other.cost, "seed {seed}: a costlier query has passed");
                    assert!(![first.claim, other.claim].contains(&Claim::Exclusive), "seed {seed}");
                }
            }
        }
        running.extend(started);

        assert_eq!(queue.0.state.lock().holdings.len(), running.len(), "seed {seed}");
        assert!(running.len() <= 2 * capacity, "seed {seed}");
        for user in (0..USERS).map(UserId) {
            let own = Vec::from_iter(running.iter().filter(|it| it.user == user));
            let mut claims = own.iter().map(|it| it.claim);
            let is_alone = claims.any(|claim| claim == Claim::Exclusive);
            assert!(own.len() <= if is_alone { 1 } else { capacity }, "seed {seed}");
            let oldest = waiting.iter().find(|it| it.user == user);
            let could_start = oldest.is_some_and(|it| it.claim != Claim::Exclusive && !is_alone);
            assert!(!could_start || running.len() >= capacity, "seed {seed}: a slot is idle");
        }
        if step >= 1000 && running.is_empty() {
            break;
        }
    }
    let state = queue.0.state.lock();
    assert!(waiting.is_empty() && state.users.is_empty(), "seed {seed}: something has leaked");
}

#[test]
fn no_query_starves_and_no_slot_leaks() {
    let mut seen = Seen::default();
    (0..200).for_each(|seed| run(seed, &mut seen));
    assert!(seen.passed > 0 && seen.withdrawn > 0 && seen.granted_unawares > 0);
}
