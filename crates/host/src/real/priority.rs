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
//! They are all lowered alike. All threads use the allocator's locks and the kernel's, so one that
//! is starved by the others while it holds such a lock stops the commits and the heartbeats too,
//! and gets its worker evicted. See `journal/bugs/levels-evict-crowded-workers.md`.
//!
//! A thread inherits the niceness of whichever one starts it, and may be unable to leave it. So one
//! thread stays as the process began, and [starts](Priority::starting) others for the lowered ones.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

type Errand = Box<dyn FnOnce() + Send>;

/// The first thread to be lowered starts this one beforehand.
static STARTER: LazyLock<Sender<Errand>> = LazyLock::new(|| {
    let (sender, errands) = channel::<Errand>();
    let serve = move || errands.into_iter().for_each(|errand| errand());
    let builder = std::thread::Builder::new().name("starter".to_owned());
    builder.spawn(serve).expect("the process can start threads");
    sender
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Above everything else, if the process may do that, and otherwise as `Protocol`. On a machine
    /// with hundreds of runnable threads, a fair share is too little to answer within a second.
    Heartbeats,
    /// Replication and commits.
    Protocol,
    /// Queries, for their first few milliseconds, and their messages.
    Quick,
    /// Long work that commits may be waiting for: bulk writes, flushes, and queries whose
    /// transactions hold locks. It preempts nobody.
    Compute,
    /// Other long queries.
    Long,
}

thread_local! {
    static ADOPTED: Cell<Option<Priority>> = const { Cell::new(None) };
}

impl Priority {
    /// What the calling thread has itself adopted. The allocator may ask.
    pub fn current() -> Option<Priority> {
        ADOPTED.get()
    }

    /// A niceness of 7 gives a fifth of the share of a thread that carries commits.
    fn niceness(self) -> i32 {
        match self {
            Priority::Heartbeats => -10,
            Priority::Protocol => 0,
            Priority::Quick | Priority::Compute | Priority::Long => 7,
        }
    }

    /// Calls `start` on a thread whose children can adopt this priority without privileges.
    pub(super) fn starting<T: Send + 'static>(
        self,
        start: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if Priority::current().is_none_or(|own| own.niceness() <= self.niceness().max(0)) {
            return start();
        }
        let (sender, outcome) = channel();
        let errand = move || _ = sender.send(catch_unwind(AssertUnwindSafe(start)));
        STARTER.send(Box::new(errand)).expect("the starter never ends");
        outcome.recv().expect("it always answers").unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Applies to the calling thread, and to any that it starts. Without privileges, a thread
    /// can never raise its priority again.
    #[allow(unsafe_code)]
    pub fn adopt(self) {
        super::bulk_cpus::leave();
        if self.niceness() > 0 {
            LazyLock::force(&STARTER);
        }
        ADOPTED.set(Some(self));
        let default_slice = Duration::ZERO;
        let (policy, slice) = match self {
            Priority::Heartbeats | Priority::Protocol => {
                (libc::SCHED_OTHER, Duration::from_micros(100))
            }
            Priority::Quick => (libc::SCHED_OTHER, Duration::from_micros(700)),
            Priority::Compute | Priority::Long => (libc::SCHED_BATCH, default_slice),
        };
        let mut attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: policy as u32,
            sched_flags: 0,
            sched_nice: self.niceness(),
            sched_priority: 0,
            sched_runtime: slice.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `attributes`, whose size it is told. Thread 0 is the
        // caller. A failure leaves the scheduling as it was, which costs only time.
        let set = |attributes: &libc::sched_attr| unsafe {
            libc::syscall(libc::SYS_sched_setattr, 0, std::ptr::from_ref(attributes), 0) == 0
        };
        if !set(&attributes) {
            // A process that was started under `nice` cannot rise, but may still have the rest.
            // SAFETY: it takes no pointer.
            attributes.sched_nice = unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
            set(&attributes);
        }
    }
}
