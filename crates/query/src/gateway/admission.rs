//! Admission control: how many queries that need much memory may run at once.
//!
//! Priority pools share out the processors, so as a rule only joins, sorts and large groupings wait
//! here for a *slot*, and each only behind others of about its size. But every running task holds
//! some decoded blocks, so where workers have little memory, any query of more than one slice needs
//! a slot.
//!
//! A slot is released when rows start to flow, so that a slow client holds none. It also expires
//! after a while, so that a few endless queries cannot shut out the rest. Transactions that hold
//! locks have separate slots, or everybody who wants their rows would be waiting for the readers
//! too. Each class of slot is [shared fairly](super::fair_queue) between users.
//!
//! A query that runs out of memory is not refused at once. It runs again with its joins spilling,
//! and then with no other large query beside it: see [`MemoryMode`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::oneshot::{self, Sender};
use understudy_host::Host;

use super::fair_queue::FairQueue;
use crate::UserId;
use crate::memory::MemoryMode;

/// Where workers have this much memory, only joins, sorts and large groupings wait.
const PLENTIFUL_MEMORY_BYTES: u64 = 1 << 30;
/// With this many, short queries wait too. A waiting task costs timers and probes, so a backlog of
/// them feeds itself.
const MANY_WORKERS: u64 = 256;
const MAX_SHORT_TASKS: u64 = 1 << 15;
const SLOT_TIMEOUT: Duration = Duration::from_secs(20);

/// The classes of query, from the lightest up. Each that has to wait has a queue of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Demand {
    /// It never waits.
    Negligible,
    Short,
    /// It reads many rows, and keeps few.
    Scanning,
    Steady,
    Heavy,
}

pub(crate) struct Admission {
    /// For each demand that has to wait.
    for_readers: BTreeMap<Demand, FairQueue>,
    for_lock_holders: BTreeMap<Demand, FairQueue>,
}

/// Given up when dropped.
pub(crate) struct AdmissionSlot(#[expect(dead_code)] Sender<()>);

/// Tells whoever started a query whether it is waiting here. Clones share the answer.
#[derive(Clone, Default)]
pub struct Queueing {
    waiting: Arc<AtomicUsize>,
    holds_locks: bool,
    pub(crate) user: UserId,
}

struct InQueue<'q>(&'q Queueing);

impl Queueing {
    pub fn holding_locks(&self, holds_locks: bool) -> Queueing {
        Queueing { holds_locks, ..self.clone() }
    }

    /// The same, for queries that count against this user's shares.
    pub fn of_user(self, user: UserId) -> Queueing {
        Queueing { user, ..self }
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting.load(Ordering::Relaxed) > 0
    }

    fn join(&self) -> InQueue<'_> {
        self.waiting.fetch_add(1, Ordering::Relaxed);
        InQueue(self)
    }
}

impl Drop for InQueue<'_> {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Default for Admission {
    fn default() -> Admission {
        Admission::for_workers(1, u64::MAX)
    }
}

impl Admission {
    /// `memory_bytes` is what each has.
    pub fn for_workers(workers: u64, memory_bytes: u64) -> Admission {
        let one_for_each = |mebibytes: u64| (memory_bytes >> 20) / mebibytes;
        let mut counts = BTreeMap::from([
            (Demand::Steady, one_for_each(32).clamp(2, 24)),
            (Demand::Heavy, one_for_each(128).clamp(1, 3)),
        ]);
        if memory_bytes < PLENTIFUL_MEMORY_BYTES {
            counts.extend([
                (Demand::Short, one_for_each(2).max(8)),
                (Demand::Scanning, one_for_each(16).max(2)),
            ]);
        }
        if workers >= MANY_WORKERS {
            let most = (MAX_SHORT_TASKS / workers).max(8);
            counts
                .entry(Demand::Short)
                .and_modify(|count| *count = most.min(*count))
                .or_insert(most);
        }
        let slots = || {
            counts
                .iter()
                .map(|(&demand, &count)| (demand, FairQueue::new(count as usize)))
                .collect()
        };
        Admission { for_readers: slots(), for_lock_holders: slots() }
    }

    pub fn limits(&self, demand: Demand) -> bool {
        self.for_readers.contains_key(&demand)
    }

    /// Waits for a slot, if this class needs one. The queue is bounded by the gateway's
    /// connections.
    pub async fn enter(
        &self,
        host: &Host,
        demand: Demand,
        memory_mode: MemoryMode,
        queueing: &Queueing,
    ) -> Option<AdmissionSlot> {
        let slots = if queueing.holds_locks { &self.for_lock_holders } else { &self.for_readers };
        let wanted = match (memory_mode, demand) {
            (MemoryMode::Exclusive, _) => {
                let large = [&self.for_readers, &self.for_lock_holders]
                    .map(|all| all.range(Demand::Scanning..).rev());
                large.into_iter().flatten().map(|(_, queue)| queue).collect()
            }
            (MemoryMode::Spilling, Demand::Steady) => vec![slots.get(&Demand::Heavy)?],
            _ => vec![slots.get(&demand)?],
        };
        let (_in_queue, user, mut permits) = (queueing.join(), queueing.user, Vec::new());
        if memory_mode == MemoryMode::Exclusive {
            let others_are_idle = join_all(wanted.iter().map(|queue| queue.others_are_idle(user)));
            _ = tokio::time::timeout(SLOT_TIMEOUT, others_are_idle).await;
        }
        for queue in wanted {
            permits.push(queue.acquire(user, memory_mode == MemoryMode::Exclusive).await);
        }
        let (slot, given_up) = oneshot::channel();
        host.spawn(async move {
            let _ = tokio::time::timeout(SLOT_TIMEOUT, given_up).await;
            drop(permits);
        });
        Some(AdmissionSlot(slot))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use understudy_host::real::{self, Peers};

    use super::*;

    #[tokio::test]
    async fn long_readers_hold_up_neither_short_ones_nor_a_holder_of_locks() {
        let peers = Peers { system: 1, addresses: Arc::default(), tls: None };
        let host = real::operator(&std::env::temp_dir(), peers).unwrap();
        let admission = Admission::for_workers(1, 64 << 20);
        let try_to_enter = |demand, memory_mode, holds_locks| {
            admission
                .enter(&host, demand, memory_mode, &Queueing::default().holding_locks(holds_locks))
                .now_or_never()
        };
        let scans = Vec::from_iter(std::iter::from_fn(|| {
            try_to_enter(Demand::Scanning, MemoryMode::InMemory, false)
        }));
        assert_eq!(scans.len(), 4);
        assert!(try_to_enter(Demand::Short, MemoryMode::InMemory, false).is_some());
        assert!(try_to_enter(Demand::Scanning, MemoryMode::InMemory, true).is_some());
        assert!(try_to_enter(Demand::Heavy, MemoryMode::Exclusive, false).is_none());
    }
}
