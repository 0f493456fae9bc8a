//! A queue of large queries, which refuses those that could not finish in time.
//!
//! A query that starts too late is cancelled when it has nearly done, and an overload of those
//! finishes nothing. So the queue measures its *pace*: how long a finished query has held its slot
//! for each second of its [cost](super::costs). From that and the costs of the queries that will go
//! first, it refuses on arrival one that would miss its `statement_timeout`. Cheaper queries may
//! pass it later, so it is also refused as soon as there is no longer time to run it.
//!
//! When in doubt, the query waits. One that finds a free slot is never refused. Nor is any before
//! the pace is known, and a query's own cost counts against it only if that was lately measured.
//! That may have been with other constants, so nobody is refused in a mere burst either: every slot
//! must have been taken for a while.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_budget::{Claim, FairQueue, Permit, UserId};
use understudy_values::{SqlError, SqlState};

use super::costs::{Basis, Cost};

/// What is left of the earlier queries' weight in the pace, after each that finishes.
const DECAY: f64 = 0.9;
/// A query that is slower than this was waiting for something other than the processors.
const MAX_PACE: f64 = 16.0;
/// A query must start with this many times the time that it is expected to take.
const MARGIN: f64 = 1.25;
/// How often a waiting query looks at the pace and its deadline again.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A queue that has had no free slot for this long is overloaded.
const LONGEST_BURST: Duration = Duration::from_secs(1);

pub(super) struct TimedQueue {
    pub queue: FairQueue,
    slots: u32,
    pace: Arc<Mutex<Pace>>,
    /// When a query last found a free slot.
    last_free: Mutex<Instant>,
}

/// Decaying sums over the finished queries, in seconds.
#[derive(Default)]
struct Pace {
    held: f64,
    cost: f64,
}

/// Given up when dropped.
pub(super) struct TimedSlot {
    _permit: Permit,
    since: Instant,
    cost: Duration,
    pace: Arc<Mutex<Pace>>,
}

impl TimedQueue {
    pub fn new(slots: u64, expires_after: Duration) -> TimedQueue {
        let queue = FairQueue::new(slots as usize, expires_after);
        let last_free = Mutex::new(Instant::now());
        TimedQueue { queue, slots: slots as u32, pace: Arc::default(), last_free }
    }

    /// `deadline` is asked again, since a cursor's query may outlive the statement that began it.
    pub async fn enter(
        &self,
        user: UserId,
        cost: Cost,
        deadline: impl Fn() -> Option<Instant>,
    ) -> Result<TimedSlot, SqlError> {
        let ticket = self.queue.request(user, Claim::Slots(1), cost.time);
        let wait = deadline().map_or(Duration::ZERO, |_| ticket.cost_ahead() / self.slots);
        let own = if cost.basis == Basis::RecentRuns { cost.time } else { Duration::ZERO };
        // Tokio's own rationing must not make a free slot look taken.
        let mut granted = pin!(tokio::task::unconstrained(ticket.granted()));
        let permit = if let Poll::Ready(permit) = futures::poll!(&mut granted) {
            *self.last_free.lock() = Instant::now();
            permit
        } else {
            tokio::select! {
                biased;
                permit = granted => permit,
                refusal = self.until_too_late(wait, own.mul_f64(MARGIN), deadline) => {
                    return Err(refusal);
                }
            }
        };
        let (since, pace) = (Instant::now(), self.pace.clone());
        Ok(TimedSlot { _permit: permit, since, cost: cost.time, pace })
    }

    /// `wait` and `own` are costs, which the pace turns into times.
    async fn until_too_late(
        &self,
        mut wait: Duration,
        own: Duration,
        deadline: impl Fn() -> Option<Instant>,
    ) -> SqlError {
        let of_burst = LONGEST_BURST.saturating_sub(self.last_free.lock().elapsed());
        if !of_burst.is_zero() {
            sleep(of_burst).await;
        }
        while let Some(deadline) = deadline().filter(|_| !(wait + own).is_zero()) {
            let ahead = std::mem::take(&mut wait).mul_f64(self.pace()).saturating_sub(of_burst);
            let needed = ahead + own.mul_f64(self.pace());
            let spare = deadline.saturating_duration_since(Instant::now()).saturating_sub(needed);
            if spare.is_zero() && !needed.is_zero() {
                return refusal(needed);
            }
            sleep(if spare.is_zero() { REVIEW_INTERVAL } else { spare.min(REVIEW_INTERVAL) }).await;
        }
        std::future::pending().await
    }

    /// Zero until a query has finished.
    fn pace(&self) -> f64 {
        let pace = self.pace.lock();
        pace.held / pace.cost.max(f64::MIN_POSITIVE)
    }
}

impl TimedSlot {
    /// Notes that the query has run to its end in this slot.
    pub fn note_finished(&self) {
        let (pace, cost) = (&mut *self.pace.lock(), self.cost.as_secs_f64());
        pace.held = pace.held * DECAY + self.since.elapsed().as_secs_f64().min(cost * MAX_PACE);
        pace.cost = pace.cost * DECAY + cost;
    }
}

fn refusal(needed: Duration) -> SqlError {
    let message = format!(
        "the system is too busy to finish this query within statement_timeout: it would take \
         about {:.1} s more",
        needed.as_secs_f64()
    );
    let hint = "The query was not run. Send it again later, or raise statement_timeout.";
    SqlState::INSUFFICIENT_RESOURCES.error(message).with_hint(hint)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    type Entering<'q> = BoxFuture<'q, Result<TimedSlot, SqlError>>;

    fn enter(queue: &TimedQueue, cost: u32, basis: Basis, timeout: Option<u32>) -> Entering<'_> {
        let deadline = timeout.map(|timeout| Instant::now() + timeout * SECOND);
        let cost = Cost { time: cost * SECOND, basis, is_brief: false };
        queue.enter(UserId::default(), cost, move || deadline).boxed()
    }

    /// A queue of one slot, in which a query has taken as long as it cost, and that slot.
    async fn busy_queue(has_finished: bool) -> (TimedQueue, TimedSlot) {
        let queue = TimedQueue::new(1, 1000 * SECOND);
        let slot = enter(&queue, 1, Basis::Rows, None).await.unwrap();
        sleep(SECOND).await;
        if has_finished {
            slot.note_finished();
        }
        (queue, slot)
    }

    fn is_refused(entering: &mut Entering) -> bool {
        let outcome = entering.now_or_never();
        outcome.is_some_and(|it| it.err().expect("no slot is free").state.code() == "53000")
    }

    #[tokio::test(start_paused = true)]
    async fn only_as_many_wait_as_could_finish_and_a_cheaper_one_still_may() {
        for (has_finished, refused) in [(true, 96), (false, 0)] {
            let (queue, _slot) = busy_queue(has_finished).await;
            let mut all = [2; 100].map(|cost| enter(&queue, cost, Basis::RecentRuns, Some(10)));
            assert_eq!(all.iter_mut().map(is_refused).filter(|it| *it).count(), refused);
            assert!(!is_refused(&mut enter(&queue, 1, Basis::RecentRuns, Some(10))));
            assert!(!is_refused(&mut enter(&queue, 2, Basis::RecentRuns, None)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_guess_nor_a_query_with_a_free_slot_is_refused_for_its_own_cost() {
        let (queue, slot) = busy_queue(true).await;
        assert!(is_refused(&mut enter(&queue, 60, Basis::RecentRuns, Some(10))));
        assert!(!is_refused(&mut enter(&queue, 60, Basis::Rows, Some(10))));
        drop(slot);
        assert!(enter(&queue, 60, Basis::RecentRuns, Some(10)).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_is_refused_in_a_burst_for_what_its_shape_once_cost() {
        let (queue, earlier) = busy_queue(true).await;
        drop(earlier);
        let run = async || {
            let _slot = enter(&queue, 60, Basis::RecentRuns, Some(2)).await?;
            sleep(SECOND / 10).await;
            Ok::<_, SqlError>(())
        };
        let outcomes = futures::future::join_all([(); 20].map(|()| run())).await;
        assert!(outcomes[..10].iter().all(Result::is_ok));
        assert!(outcomes[11..].iter().all(Result::is_err), "that is no longer a burst");
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_query_is_refused_before_its_timeout_and_leaves_the_queue() {
        let (queue, _slot) = busy_queue(true).await;
        let mut entering = enter(&queue, 4, Basis::RecentRuns, Some(10));
        assert!(!is_refused(&mut entering));
        assert!(tokio::time::timeout(6 * SECOND, entering).await.unwrap().is_err());
        assert_eq!(queue.queue.backlog_of(UserId::default()), 0);
    }
}
