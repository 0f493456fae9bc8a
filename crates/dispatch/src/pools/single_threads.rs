//! The quick pool's threads, each with a runtime to itself.
//!
//! Threads that share a runtime wake each other in case there is work to steal. For a task of half
//! a millisecond that added a fifth to its cost. Here a task wakes one thread, the least busy, and
//! stays on it. The runtimes are of the multi-threaded kind, because only that can replace its
//! thread.

use std::sync::{Arc, OnceLock};

use tokio::runtime::Runtime;

use super::PriorityPool;

pub(crate) struct SingleThreadRuntimes(Vec<Thread>);

#[derive(Default)]
struct Thread {
    /// Each of its tasks holds a clone.
    load: Arc<()>,
    runtime: OnceLock<Runtime>,
}

impl SingleThreadRuntimes {
    pub fn new(threads: usize) -> SingleThreadRuntimes {
        SingleThreadRuntimes(std::iter::repeat_with(Thread::default).take(threads).collect())
    }

    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        let thread = self
            .0
            .iter()
            .min_by_key(|thread| Arc::strong_count(&thread.load))
            .expect("a pool has a thread");
        let load = thread.load.clone();
        thread.runtime.get_or_init(|| PriorityPool::Quick.start(1)).spawn(async move {
            work.await;
            drop(load);
        });
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
