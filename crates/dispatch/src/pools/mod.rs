//! Priority pools: a multi-level feedback queue, so that short queries do not wait behind long
//! ones.
//!
//! There are three levels, each a pool of threads: *quick*, *steady* and *heavy*. Nobody labels a
//! query. Work starts in the quick pool unless it is clearly large, and is demoted when it has used
//! that pool's allowance of processor time. A quick thread preempts the others when it wakes, but
//! has no larger a share. A fourth pool is for bulk writes, whose threads [make
//! way](understudy_host::Host::make_way) for short requests.
//!
//! The invariants:
//!
//! - No query runs on the threads that carry commits, but for the [first millisecond](in_place) at
//!   its gateway of one whose plan is reused.
//! - Work that takes a lock which commits need runs in the quick pool, so that a thread of low
//!   priority is never left holding one.
//! - Work whose transaction holds locks never enters the steady or the heavy pool. The *locking*
//!   pool stands in for both, with the priority of bulk writes.
//! - The steady and the heavy pools of a machine together keep to its [`core_leases`].
//! - Work keeps its statement's budget and its user, in whichever pool it runs.
//!
//! There is no preemption, and no promotion. Work can be demoted only when it yields. If it does
//! not, its [checkpoints](understudy_budget::threads) give the pool a new thread instead. Below the
//! quick pool, each pool's threads are [shared](turns) between users. A pool starts its threads
//! when it is first used, so an idle worker has none.

mod charging;
mod in_place;
mod single_threads;
mod spawned;
mod turns;

use std::cell::Cell;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::{AbortHandle, Abortable, BoxFuture, poll_fn};
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use understudy_budget::Budget;
use understudy_host::real::ThreadKind;
use understudy_host::real::core_leases::{self, Length};

use crate::failure::Failure;
use charging::{charged, charging};
pub use charging::{processor_time, take_processor_time};
pub use in_place::{InPlace, leave_caller};
use single_threads::SingleThreadRuntimes;
use spawned::under_current_budget;
use turns::RunQueue;

/// How long work may keep a thread before it lets others in its pool have a turn.
const TURN: Duration = Duration::from_micros(500);

/// The processor time that work may use before it leaves the quick pool. A worker has one task of
/// many, and a gateway has the whole query's planning and merging.
pub const QUICK_FOR_A_TASK: Duration = Duration::from_millis(5);
pub(crate) const QUICK_FOR_A_QUERY: Duration = Duration::from_millis(15);
/// What a query may use on a node before it leaves the steady pool, for each of the pool's threads.
/// All its tasks count together, or one with many would keep cheap queries waiting.
const STEADY_ALLOWANCE_PER_THREAD: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PriorityPool {
    Quick,
    Steady,
    Heavy,
    Locking,
    Bulk,
}

impl PriorityPool {
    fn start(self, threads: usize) -> Runtime {
        let kind = match self {
            PriorityPool::Quick => ThreadKind::QuickPool,
            PriorityPool::Steady => ThreadKind::SteadyPool,
            PriorityPool::Heavy => ThreadKind::HeavyPool,
            PriorityPool::Locking => ThreadKind::LockingPool,
            PriorityPool::Bulk => ThreadKind::BulkPool,
        };
        let run_queue = RunQueue::new(threads);
        let prepare = move || {
            CURRENT.set(Some(self));
            if self != PriorityPool::Quick {
                understudy_budget::threads::mark_as_background();
                run_queue.adopt_thread();
            }
        };
        kind.runtime(threads, None, prepare).expect("the process can start threads")
    }
}

thread_local! {
    static CURRENT: Cell<Option<PriorityPool>> = const { Cell::new(None) };
}

pub struct PriorityPools {
    threads: usize,
    quick_allowance: Duration,
    quick: SingleThreadRuntimes,
    /// The other pools. Their threads share work, since the library spawns tasks of its own there.
    runtimes: [OnceLock<Runtime>; 4],
}

/// Stops the work when dropped.
#[must_use]
pub struct PooledWork(AbortHandle);

impl Drop for PooledWork {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl PriorityPools {
    pub fn new(threads: usize, quick_allowance: Duration) -> Arc<PriorityPools> {
        let threads = threads.max(1);
        spawned::inherit_budgets();
        Arc::new(PriorityPools {
            threads,
            quick_allowance,
            quick: SingleThreadRuntimes::new(threads),
            runtimes: Default::default(),
        })
    }

    /// How many each pool has.
    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Starts `work` under the caller's budget, and for the caller's user.
    pub fn spawn(
        self: &Arc<Self>,
        pool: PriorityPool,
        work: impl Future<Output = ()> + Send + 'static,
    ) -> PooledWork {
        let (handle, registration) = AbortHandle::new_pair();
        let work = under_current_budget(Abortable::new(work, registration).map(drop));
        self.enter(pool, Budget::current(), work);
        PooledWork(handle)
    }

    /// Computes `items` in a priority pool, one ahead of the reader. A panic becomes the last item.
    pub fn stream<T: Send + 'static>(
        self: &Arc<Self>,
        pool: PriorityPool,
        items: impl Stream<Item = Result<T, Failure>> + Send + 'static,
    ) -> BoxStream<'static, Result<T, Failure>> {
        let (sender, receiver) = mpsc::channel(1);
        let work = self.spawn(pool, async move {
            let mut items = AssertUnwindSafe(items).catch_unwind().boxed();
            while let Ok(room) = sender.reserve().await {
                let item = items
                    .next()
                    .await
                    .map(|item| item.unwrap_or_else(|panic| Err(panicked(&*panic))));
                let more = matches!(item, Some(Ok(_)));
                room.send(item);
                if !more {
                    break;
                }
            }
        });
        // The end is an item too, so that work which vanishes is never taken to have finished.
        let items = futures::stream::unfold(Some((receiver, work)), |running| async move {
            let (mut receiver, work) = running?;
            let item = receiver
                .recv()
                .await
                .unwrap_or(Some(Err(Failure::internal("the node is stopping"))))?;
            let running = item.is_ok().then_some((receiver, work));
            Some((item, running))
        });
        items.fuse().boxed()
    }

    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        pool: PriorityPool,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        self.stream(pool, work.into_stream()).next().await.expect("a future gives one item")
    }

    /// For work that takes locks which commits need too: a thread of low priority might be left
    /// holding one.
    pub async fn run_at_high_priority<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        if CURRENT.get() == Some(PriorityPool::Quick) || in_place::is_in_place() {
            work.await
        } else {
            self.run(PriorityPool::Quick, work).await
        }
    }

    fn enter(
        self: &Arc<Self>,
        pool: PriorityPool,
        budget: Option<Budget>,
        mut work: BoxFuture<'static, ()>,
    ) {
        let is_low = matches!(pool, PriorityPool::Steady | PriorityPool::Heavy);
        let holds_locks = budget.as_ref().is_some_and(Budget::holds_locks);
        let pool = if is_low && holds_locks { PriorityPool::Locking } else { pool };
        let (allowance, lower) = match pool {
            PriorityPool::Quick => (self.quick_allowance, PriorityPool::Steady),
            PriorityPool::Steady => {
                (STEADY_ALLOWANCE_PER_THREAD * self.threads as u32, PriorityPool::Heavy)
            }
            PriorityPool::Heavy | PriorityPool::Locking | PriorityPool::Bulk => {
                return drop(self.runtime(pool).spawn(charging(budget, work)));
            }
        };
        let pools = Arc::downgrade(self);
        let metered = async move {
            let mut used = Duration::ZERO;
            let shared = budget.as_ref().filter(|_| pool == PriorityPool::Steady);
            let is_spent = |used| shared.map_or(used, Budget::processor_time_in_all) > allowance;
            let unfinished = poll_fn(|context| {
                if is_spent(used) {
                    return Poll::Ready(true);
                }
                let (polled, time) =
                    charged(budget.as_ref(), processor_time, || work.poll_unpin(context));
                if polled.is_ready() {
                    return Poll::Ready(false);
                }
                used += time;
                if is_spent(used) { Poll::Ready(true) } else { Poll::Pending }
            });
            if unfinished.await
                && let Some(pools) = pools.upgrade()
            {
                pools.enter(lower, budget, work);
            }
        };
        if pool == PriorityPool::Quick {
            self.quick.spawn(metered)
        } else {
            drop(self.runtime(pool).spawn(metered))
        }
    }

    fn runtime(&self, pool: PriorityPool) -> &Runtime {
        self.runtimes[pool as usize - PriorityPool::Steady as usize]
            .get_or_init(|| pool.start(self.threads))
    }
}

impl Drop for PriorityPools {
    fn drop(&mut self) {
        self.runtimes.iter_mut().filter_map(OnceLock::take).for_each(Runtime::shutdown_background);
    }
}

/// In the steady and the heavy pool, waits until the machine has a core to spare. Call it between
/// batches, with no lock held.
pub(crate) fn pace() {
    match CURRENT.get() {
        Some(PriorityPool::Steady) => core_leases::pace(Length::Steady),
        Some(PriorityPool::Heavy) => core_leases::pace(Length::Heavy),
        _ => {}
    }
}

/// Makes a stream that is always ready give up its thread now and then. Only then can the work that
/// reads it be stopped, or moved to another pool.
pub fn yielding<S: Stream + Send + Unpin>(mut stream: S) -> impl Stream<Item = S::Item> + Send {
    let mut turn_began = None;
    futures::stream::poll_fn(move |context| {
        pace();
        if turn_began.get_or_insert_with(Instant::now).elapsed() > TURN {
            turn_began = None;
            // Unlike a plain wake, this puts the work behind all else that is ready.
            let _ = std::pin::pin!(tokio::task::yield_now()).poll(context);
            return Poll::Pending;
        }
        let polled = stream.poll_next_unpin(context);
        if polled.is_pending() {
            turn_began = None;
        }
        polled
    })
}

pub fn panicked(panic: &(dyn std::any::Any + Send)) -> Failure {
    let message =
        panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
    Failure::internal(format!(
        "the query engine panicked: {}",
        message.unwrap_or("no reason given")
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn long_work_is_demoted_to_the_heavy_pool() {
        let pools = PriorityPools::new(1, QUICK_FOR_A_TASK);
        let visited = pools.run(PriorityPool::Quick, async {
            let mut visited = Vec::new();
            let mut pools = yielding(futures::stream::repeat_with(|| CURRENT.get())).boxed();
            while visited.last() != Some(&PriorityPool::Heavy) {
                visited.extend(pools.next().await.flatten());
                visited.dedup();
            }
            Ok(visited)
        });
        assert_eq!(
            visited.await.unwrap(),
            [PriorityPool::Quick, PriorityPool::Steady, PriorityPool::Heavy]
        );
    }

    #[tokio::test]
    async fn a_query_that_has_used_its_allowance_starts_no_more_tasks_beside_cheap_ones() {
        let pools = PriorityPools::new(2, QUICK_FOR_A_TASK);
        let (costly, cheap) = (Budget::until_dropped(), Budget::until_dropped());
        for _ in 0..3 {
            costly.budget().add_processor_time(STEADY_ALLOWANCE_PER_THREAD);
            costly.budget().take_processor_time();
        }
        for (query, pool) in [(costly, PriorityPool::Heavy), (cheap, PriorityPool::Steady)] {
            let task = pools.run(PriorityPool::Steady, async { Ok(CURRENT.get()) });
            assert_eq!(query.budget().attach(task).await.unwrap(), Some(pool));
        }
    }

    #[tokio::test]
    async fn the_tasks_of_a_budget_that_may_use_one_thread_never_compute_at_once() {
        let (pools, statement) = (PriorityPools::new(4, QUICK_FOR_A_TASK), Budget::until_dropped());
        let computing = Arc::new(parking_lot::Mutex::new(()));
        let task = |computing: Arc<parking_lot::Mutex<()>>| async move {
            for _ in 0..10 {
                let alone = computing.try_lock().map(|_held| std::thread::sleep(TURN));
                alone.ok_or_else(|| Failure::internal("two tasks were polled at once"))?;
                tokio::task::yield_now().await;
            }
            Ok(())
        };
        statement.budget().use_one_thread();
        let tasks = (0..4).map(|_| pools.run(PriorityPool::Heavy, task(computing.clone())));
        statement.budget().attach(futures::future::try_join_all(tasks)).await.unwrap();
    }

    #[tokio::test]
    async fn a_panic_is_an_error() {
        let outcome: Result<(), _> = PriorityPools::new(1, QUICK_FOR_A_TASK)
            .run(PriorityPool::Quick, async { panic!("on purpose") })
            .await;
        assert!(outcome.unwrap_err().to_string().contains("on purpose"));
    }
}
