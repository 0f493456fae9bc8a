//! What every call to a node's disk passes through, so that the node can end, or its disk hang,
//! while its process goes on.
//!
//! # Invariants
//!
//! - No call that could wait or write begins once the node's life has ended.
//! - The directory stays locked until the last call has returned. The node's next life therefore
//!   never meets a write of this one's.

use std::fs;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tokio::runtime::{Handle, RuntimeFlavor};

use super::Life;
use super::disk_calls::DiskCalls;

/// What a node holds its directory by.
pub struct Tenancy {
    pub life: Life,
    /// The operating system releases this lock when the process dies, however it dies.
    pub lock: fs::File,
    /// Whether the threads that call may also be working for other nodes.
    pub has_neighbours: bool,
}

pub struct DiskGate {
    pub tenancy: Option<Tenancy>,
    calls: DiskCalls,
    under_way: AtomicUsize,
}

struct UnderWay<'g>(&'g DiskGate);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.under_way.fetch_sub(1, SeqCst);
        self.0.unlock_if_vacated();
    }
}

impl DiskGate {
    pub fn new(tenancy: Option<Tenancy>) -> DiskGate {
        DiskGate { tenancy, calls: DiskCalls::new(), under_way: AtomicUsize::new(0) }
    }

    /// A thread that carries other nodes' tasks first hands them to another. Nothing can tell
    /// beforehand whether a call will hang, and nothing can take them from a thread that has.
    pub fn timed<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let Some(Tenancy { life, .. }) = &self.tenancy else {
            return self.calls.timed(call);
        };
        self.under_way.fetch_add(1, SeqCst);
        let _under_way = UnderWay(self);
        if life.has_ended() {
            return Err(io::Error::other(format!("{} has been stopped", life.node())));
        }
        if self.is_dear() {
            // That waits for the other thread, so the turn's further calls cost nothing. By itself
            // the next line would start a thread for each.
            understudy_budget::threads::detach();
            tokio::task::block_in_place(|| self.calls.timed(call))
        } else {
            self.calls.timed(call)
        }
    }

    /// Whether [`timed`](Self::timed) may cost this thread a change. A call that cannot wait, and
    /// changes nothing, may then go round it.
    pub fn is_dear(&self) -> bool {
        let is_shared = |it: Handle| it.runtime_flavor() == RuntimeFlavor::MultiThread;
        self.tenancy.as_ref().is_some_and(|it| it.has_neighbours)
            && Handle::try_current().is_ok_and(is_shared)
    }

    pub fn longest_wait(&self) -> Duration {
        self.calls.longest_wait()
    }

    /// Call it once the life has ended. If calls are under way, the last of them does this.
    pub fn unlock_if_vacated(&self) {
        if let Some(Tenancy { life, lock, .. }) = &self.tenancy
            && life.has_ended()
            && self.under_way.load(SeqCst) == 0
        {
            _ = lock.unlock();
        }
    }
}
