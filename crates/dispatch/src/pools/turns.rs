//! Sharing a priority pool's threads between users, however many tasks each has.
//!
//! A pool runs its ready tasks in rotation, so a user with a hundred tasks would get a hundred
//! times the processor time of a user with one. While a priority pool has work of more than one
//! user, each user may therefore have only as many tasks in its run queue as it has threads. The
//! rest wait outside it.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::ready;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use understudy_budget::UserId;

thread_local! {
    static THIS_POOL: OnceCell<Arc<RunQueue>> = const { OnceCell::new() };
}

/// The users who have tasks in one pool.
pub(super) struct RunQueue {
    threads: usize,
    /// Each user's slots in the run queue. Every task of that user holds a clone.
    slots: Mutex<HashMap<UserId, Arc<Semaphore>>>,
    is_contended: AtomicBool,
}

/// One task's presence in a priority pool.
struct Member {
    pool: Arc<RunQueue>,
    user: UserId,
    /// Taken only when it is dropped.
    slots: Option<Arc<Semaphore>>,
}

impl RunQueue {
    pub fn new(threads: usize) -> Arc<RunQueue> {
        Arc::new(RunQueue {
            threads,
            slots: Mutex::default(),
            is_contended: AtomicBool::new(false),
        })
    }

    /// Makes the tasks that run on the calling thread take turns in this queue.
    pub fn adopt_thread(self: &Arc<Self>) {
        THIS_POOL.with(|pool| _ = pool.set(self.clone()));
    }

    fn join(self: &Arc<Self>, user: UserId) -> Member {
        let mut slots = self.slots.lock();
        let own =
            slots.entry(user).or_insert_with(|| Arc::new(Semaphore::new(self.threads))).clone();
        self.is_contended.store(slots.len() > 1, Ordering::Relaxed);
        Member { pool: self.clone(), user, slots: Some(own) }
    }
}

impl Member {
    /// What the task must wait for before its next turn, if other users have tasks in the pool.
    fn wait_for_turn(&self) -> Option<BoxFuture<'static, ()>> {
        let slots =
            self.slots.as_ref().filter(|_| self.pool.is_contended.load(Ordering::Relaxed))?.clone();
        let waiting = async move {
            // It is not held during the turn itself, so a turn that never yields stalls nobody.
            let _slot = slots.acquire().await;
            tokio::task::yield_now().await;
        };
        Some(waiting.boxed())
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let mut slots = self.pool.slots.lock();
        if self.slots.take().is_some_and(|own| Arc::strong_count(&own) == 2) {
            slots.remove(&self.user);
        }
        self.pool.is_contended.store(slots.len() > 1, Ordering::Relaxed);
    }
}

/// Polls `work` in `user`'s turns, in whichever pools it comes to run.
pub(super) async fn in_turns_of<F: Future>(user: UserId, work: F) -> F::Output {
    let mut work = pin!(work);
    // Declared in this order so that a wait, which also holds the user's slots, is dropped first.
    let mut member = None::<Member>;
    let mut waiting = None;
    poll_fn(|context| {
        if waiting.is_none() {
            THIS_POOL.with(|pool| {
                if member.as_ref().map(|it| Arc::as_ptr(&it.pool)) != pool.get().map(Arc::as_ptr) {
                    member = pool.get().map(|pool| pool.join(user));
                }
            });
            waiting = member.as_ref().and_then(Member::wait_for_turn);
        }
        if let Some(turn) = &mut waiting {
            ready!(turn.poll_unpin(context));
            waiting = None;
        }
        super::pace();
        work.as_mut().poll(context)
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    /// On one thread the order of turns is fixed, so they can be counted.
    #[tokio::test]
    async fn a_user_with_many_tasks_gets_no_more_turns_than_a_user_with_one() {
        let pool = RunQueue::new(1);
        pool.adopt_thread();
        let hog_turns = Arc::new(AtomicUsize::new(0));
        let spin = |turns: Arc<AtomicUsize>| async move {
            loop {
                turns.fetch_add(1, Ordering::Relaxed);
                tokio::task::yield_now().await;
            }
        };
        let hogs = Vec::from_iter(
            (0..50).map(|_| tokio::spawn(in_turns_of(UserId(1), spin(hog_turns.clone())))),
        );
        let modest = in_turns_of(UserId(2), async move {
            let before = hog_turns.load(Ordering::Relaxed);
            for _ in 0..100 {
                tokio::task::yield_now().await;
            }
            hog_turns.load(Ordering::Relaxed) - before
        });
        let turns_of_hog = tokio::spawn(modest).await.unwrap();
        assert!(
            (50..=300).contains(&turns_of_hog),
            "{turns_of_hog} turns against 100, and 5,000 if unshared"
        );
        for hog in hogs {
            hog.abort();
            _ = hog.await;
        }
        assert!(pool.slots.lock().is_empty());
    }
}
