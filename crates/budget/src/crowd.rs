//! Who else holds a node's memory, which tells a statement that is refused whether to wait.
//!
//! Memory that a running statement holds will come back. Memory that is held for a client who has
//! stopped reading, or who keeps a transaction open, may never.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use crate::allocator::charging;
use crate::clock::coarse_time;
use crate::{Budget, Shared};

/// Other statements are in one's way once they hold this fraction of the node between them.
const CROWD_SHARE: usize = 32;
/// Long ones must hold this fraction to be waited for without limit.
const LONG_CROWD_SHARE: usize = 8;

/// A client that is reading keeps its query waiting too, but not for so long at a time.
const IDLE_AFTER: Duration = Duration::from_secs(1);
/// A statement is long if it began so much earlier than the one that it crowds out. Two statements
/// can therefore never wait for each other without limit.
const LONG_AFTER: Duration = Duration::from_secs(5);
/// One that has passed no checkpoint for this long may be waiting for the other's locks.
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// How long a refusal is remembered.
const SHORTAGE_LASTS: Duration = Duration::from_secs(2);

/// The budgets that have ever been large. One that has been stopped stays for as long as its work
/// takes to let go.
static LARGE_BUDGETS: Mutex<Vec<Weak<Shared>>> = Mutex::new(Vec::new());
static LAST_SHORTAGE: AtomicU64 = AtomicU64::new(0);

/// The other statements that hold memory which a statement was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crowd {
    /// They are waiting for their clients, so there is no use in waiting for them.
    Idle,
    /// They are running, or something else that passes has the memory.
    Running,
    /// They were running long before, and still make progress.
    Long,
}

/// When a budget's work did what, by the coarse clock.
pub(crate) struct Times {
    began: u64,
    /// When it last passed a checkpoint.
    pub worked: AtomicU64,
    /// From when it counts as idle, unless its client is heard from first.
    idle_from: AtomicU64,
}

impl Times {
    pub fn new() -> Times {
        Times { began: coarse_time(), worked: AtomicU64::new(0), idle_from: u64::MAX.into() }
    }
}

fn after(time: u64, interval: Duration) -> u64 {
    time + interval.as_nanos() as u64
}

/// What a node's other statements hold. Amounts that are too small to matter are zero.
pub(crate) struct Holdings {
    pub idle: usize,
    pub running: usize,
    /// Part of `running`.
    long: usize,
}

impl Holdings {
    /// Those to blame, given whether the statement would fit if so many bytes were freed.
    pub fn crowd(&self, fits_without: impl Fn(usize) -> bool) -> Option<Crowd> {
        match *self {
            Holdings { long: long @ 1.., .. } if fits_without(long) => Some(Crowd::Long),
            Holdings { running: all @ 1.., .. } if fits_without(all) => Some(Crowd::Running),
            Holdings { idle: idle @ 1.., running, .. } if fits_without(idle + running) => {
                Some(Crowd::Idle)
            }
            _ => None,
        }
    }
}

/// Whether a statement has been refused memory a moment ago, because running ones held it.
pub fn was_crowded_lately() -> bool {
    let last = LAST_SHORTAGE.load(Relaxed);
    last > 0 && coarse_time() < after(last, SHORTAGE_LASTS)
}

impl Budget {
    /// Polls `waiting`, in which the work waits for its client. If that lasts, the work is idle.
    pub async fn awaiting_client<F: Future>(&self, waiting: F) -> F::Output {
        struct Resume<'b>(&'b Budget);
        impl Drop for Resume<'_> {
            fn drop(&mut self) {
                self.0.set_idle(false);
            }
        }
        self.0.times.idle_from.store(after(coarse_time(), IDLE_AFTER), Relaxed);
        let _resume = Resume(self);
        waiting.await
    }

    /// For work whose client is on another node, which has said whether it is idle.
    pub fn set_idle(&self, is_idle: bool) {
        self.0.times.idle_from.store(if is_idle { 0 } else { u64::MAX }, Relaxed);
    }

    /// Whether the work has long been waiting for its client.
    pub fn is_idle(&self) -> bool {
        self.0.times.idle_from.load(Relaxed) <= coarse_time() && !self.is_abandoned()
    }

    pub(crate) fn list_as_large(&self) {
        let is_listed = &self.0.is_listed;
        if !is_listed.load(Relaxed) && !is_listed.swap(true, Relaxed) {
            let mut large = LARGE_BUDGETS.lock().unwrap_or_else(PoisonError::into_inner);
            large.retain(|budget| budget.strong_count() > 0);
            charging(None, || large.push(Arc::downgrade(&self.0)));
        }
    }

    /// Call this when the budget has been refused memory, on a node that has `node_bytes`.
    pub(crate) fn note_shortage(&self, node_bytes: usize) -> Holdings {
        let (now, mut idle, mut running, mut long) = (coarse_time(), 0, 0, 0);
        let large = LARGE_BUDGETS.lock().unwrap_or_else(PoisonError::into_inner);
        let others = large.iter().filter_map(Weak::upgrade).filter(|it| !Arc::ptr_eq(it, &self.0));
        for other in others.map(Budget) {
            let (bytes, times) = (other.bytes(), &other.0.times);
            if other.is_idle() {
                idle += bytes;
                continue;
            }
            running += bytes;
            if after(times.began, LONG_AFTER) < self.0.times.began
                && now < after(times.worked.load(Relaxed), STUCK_AFTER)
            {
                long += bytes;
            }
        }
        // The statement's own session is among them.
        let own = self.0.inherited_bytes;
        let matters = |bytes: usize, share| if bytes >= node_bytes / share { bytes } else { 0 };
        let running = matters(running.saturating_sub(own), CROWD_SHARE);
        if running > 0 {
            LAST_SHORTAGE.store(now, Relaxed);
        }
        let long = matters(long.saturating_sub(own), LONG_CROWD_SHARE);
        Holdings { idle: matters(idle, CROWD_SHARE), running, long }
    }
}
