//! Work that starts on its caller's thread, and moves to the quick pool only if it has to.
//!
//! A query whose plan is reused does tens of microseconds of work between its messages. Waking a
//! pool's thread for each of those steps, and being woken by it, took longer than all of them. So
//! such a query is polled by its session's own task, as a keyed statement is.
//!
//! So is a task on a worker that is expected to find most of its result cached.
//!
//! The caller's thread carries other work, even commits, so the allowance is small. Work that knows
//! that it will need more calls [`leave_caller`] first.

use std::cell::Cell;
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{BoxFuture, poll_fn};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::oneshot;
use understudy_budget::{Budget, UserId};

use super::charging::{charged, wall_time};
use super::{PriorityPool, PriorityPools, panicked};
use crate::failure::Failure;

/// How long work may keep its caller's thread, in all.
const ALLOWANCE: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq)]
enum Guest {
    Absent,
    Running,
    Leaving,
}

thread_local! {
    /// Whether this thread is polling work in place.
    static GUEST: Cell<Guest> = const { Cell::new(Guest::Absent) };
}

/// Gives the outcome of some work. Until it has [moved](InPlace::move_to_pool), the work advances
/// only while this is polled.
pub struct InPlace {
    pools: Arc<PriorityPools>,
    budget: Budget,
    user: UserId,
    used: Duration,
    /// Exactly one of these is present.
    here: Option<BoxFuture<'static, Result<(), Failure>>>,
    in_pool: Option<BoxStream<'static, Result<(), Failure>>>,
}

impl InPlace {
    pub fn new(
        pools: Arc<PriorityPools>,
        budget: Budget,
        user: UserId,
        work: impl Future<Output = Result<(), Failure>> + Send + 'static,
    ) -> InPlace {
        let work = AssertUnwindSafe(work).catch_unwind();
        let work = work.map(|outcome| outcome.unwrap_or_else(|panic| Err(panicked(&*panic))));
        let here = Some(budget.run(|| work.boxed()));
        InPlace { pools, budget, user, used: Duration::ZERO, here, in_pool: None }
    }

    /// Has the rest of the work done in the quick pool, whether or not this is polled again.
    pub fn move_to_pool(&mut self) {
        if let Some(work) = self.here.take() {
            let start = || self.pools.stream(PriorityPool::Quick, work.into_stream());
            self.in_pool = Some(self.budget.run(|| self.user.run(start)));
        }
    }
}

impl Future for InPlace {
    type Output = Result<(), Failure>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.get_mut();
        if let Some(work) = &mut this.here {
            let outer = GUEST.replace(Guest::Running);
            let poll = || this.budget.run(|| this.user.run(|| work.poll_unpin(context)));
            let (polled, time) = charged(Some(&this.budget), wall_time, poll);
            let is_leaving = GUEST.replace(outer) == Guest::Leaving;
            this.used += time;
            if polled.is_ready() || !(is_leaving || this.used > ALLOWANCE) {
                return polled;
            }
            this.move_to_pool();
        }
        let outcome = this.in_pool.as_mut().expect("it has moved").poll_next_unpin(context);
        outcome.map(|outcome| outcome.expect("a future gives one item"))
    }
}

/// Whether the calling work is still on its caller's thread.
pub(super) fn is_in_place() -> bool {
    GUEST.get() != Guest::Absent
}

impl PriorityPools {
    /// As [`stream`](Self::stream) in the quick pool, but the first item is begun on the thread
    /// that polls for it. If `is_last` holds for that item, no other thread may be needed at all.
    pub fn stream_in_place<T: Send + 'static>(
        self: Arc<Self>,
        budget: Budget,
        user: UserId,
        mut items: BoxStream<'static, Result<T, Failure>>,
        is_last: fn(&T) -> bool,
    ) -> BoxStream<'static, Result<T, Failure>> {
        let (pools, (sender, receiver)) = (self.clone(), oneshot::channel());
        let work = async move {
            let first = items.try_next().await?;
            let goes_on = first.as_ref().is_some_and(|first| !is_last(first));
            let rest = goes_on.then(|| pools.stream(PriorityPool::Quick, items));
            _ = sender.send(stream::iter(first.map(Ok)).chain(stream::iter(rest).flatten()));
            Ok(())
        };
        let started = InPlace::new(self, budget, user, work);
        started.and_then(|()| receiver.map_err(Failure::internal)).try_flatten_stream().boxed()
    }
}

/// Moves the calling work to the quick pool, if it is still on its caller's thread.
pub async fn leave_caller() {
    poll_fn(|context| {
        if GUEST.get() == Guest::Absent {
            return Poll::Ready(());
        }
        GUEST.set(Guest::Leaving);
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pools::{CURRENT, QUICK_FOR_A_QUERY, yielding};

    async fn run(work: impl Future<Output = ()> + Send + 'static) {
        let (pools, budget) = (PriorityPools::new(1, QUICK_FOR_A_QUERY), Budget::until_dropped());
        InPlace::new(pools, budget.budget(), UserId::default(), work.map(Ok)).await.unwrap();
    }

    #[tokio::test]
    async fn work_starts_on_its_callers_thread_and_can_leave_it() {
        run(async {
            assert_eq!(CURRENT.get(), None);
            leave_caller().await;
            assert_eq!(CURRENT.get(), Some(PriorityPool::Quick));
        })
        .await;
    }

    #[tokio::test]
    async fn only_the_first_item_of_a_stream_is_made_in_place() {
        let (pools, budget) = (PriorityPools::new(1, QUICK_FOR_A_QUERY), Budget::until_dropped());
        let places = stream::repeat_with(|| Ok(CURRENT.get())).take(2).boxed();
        let places =
            pools.clone().stream_in_place(budget.budget(), UserId::default(), places, |_| false);
        assert_eq!(
            places.try_collect::<Vec<_>>().await.unwrap(),
            [None, Some(PriorityPool::Quick)]
        );
    }

    #[tokio::test]
    async fn long_work_is_moved() {
        run(async {
            let mut pools = yielding(futures::stream::repeat_with(|| CURRENT.get())).boxed();
            while pools.next().await == Some(None) {}
        })
        .await;
    }
}
