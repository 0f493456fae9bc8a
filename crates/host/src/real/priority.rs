//! How each kind of thread asks Linux to schedule it.
//!
//! A commit passes through some twenty threads, and a dashboard through a few on every worker, each
//! for microseconds. What they need is to run the moment that they wake, and niceness alone does
//! not give that: it sets shares, and a woken thread still waits for the running one's time slice
//! to end. Since Linux 6.12 a thread that asks for shorter slices than the running one preempts it.
//! Older kernels ignore the request.
//!
//! Shares matter once every core is busy. A worker has one thread for commits and several for
//! queries, so with equal shares a flood of queries would leave the commits a fraction of a core.
//! Only a privileged process may raise a thread's priority, so all the others are lowered instead.
//!
//! None is lowered further than another. All threads share the allocator's locks and the kernel's,
//! so one that starves while it holds such a lock stops the commits and the heartbeats too. And a
//! thread inherits the niceness of whichever one starts it, and may be unable to leave it.

use std::cell::Cell;
use std::time::Duration;

/// Gives a thread a fifth of the share of one that carries commits.
const LOWERED: i32 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Above everything else, if the process may do that, and otherwise as `Protocol`. On a machine
    /// with hundreds of runnable threads, a fair share is too little to answer within a second.
    Heartbeats,
    /// Replication and commits.
    Protocol,
    /// Queries, for their first few milliseconds, and their messages.
    Quick,
    /// Long queries, bulk writes and flushes. They have the share of `Quick`, but preempt nobody.
    Compute,
}

thread_local! {
    static ADOPTED: Cell<Option<Priority>> = const { Cell::new(None) };
}

impl Priority {
    /// What the calling thread has itself adopted. The allocator may ask.
    pub fn current() -> Option<Priority> {
        ADOPTED.get()
    }

    /// Applies to the calling thread, and to any that it starts. Without privileges, a thread
    /// can never raise its priority again.
    #[allow(unsafe_code)]
    pub fn adopt(self) {
        super::bulk_cpus::leave();
        ADOPTED.set(Some(self));
        let default_slice = Duration::ZERO;
        let (policy, niceness, slice) = match self {
            Priority::Heartbeats => (libc::SCHED_OTHER, -10, Duration::from_micros(100)),
            Priority::Protocol => (libc::SCHED_OTHER, 0, Duration::from_micros(100)),
            Priority::Quick => (libc::SCHED_OTHER, LOWERED, Duration::from_micros(700)),
            Priority::Compute => (libc::SCHED_BATCH, LOWERED, default_slice),
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: policy as u32,
            sched_flags: 0,
            sched_nice: niceness,
            sched_priority: 0,
            sched_runtime: slice.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `attributes`, whose size it is told. Thread 0 is the
        // caller. A failure leaves the scheduling as it was, which costs only time.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}
