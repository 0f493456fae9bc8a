//! How many queries that need much memory may run at once.
//!
//! Lanes share out the processors, so as a rule only joins, sorts and large groupings wait here, and each only behind
//! others of about its size. But every running task holds some decoded blocks, so where workers have little memory any
//! query of more than one slice needs a place. It is given up when rows start to flow, so that a slow client holds
//! none, and lapses after a while, so that a few endless queries cannot shut out the rest.
//!
//! A query that runs out of memory is not refused for that. It runs again with less, and at last by itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::oneshot::{self, Sender};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use understudy_host::Host;

/// Where workers have this much memory, only joins, sorts and large groupings wait.
const AMPLE_BYTES: u64 = 1 << 30;
const LAPSE: Duration = Duration::from_secs(20);

/// What a query has found of the workers' memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Room {
    #[default]
    Ample,
    /// It has run out, so large joins go through the disk, and the query waits with the heavy ones.
    Cramped,
    /// It has run out again, so the query takes every place but those of short queries.
    Alone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Demand {
    /// It never waits.
    Negligible,
    Slight,
    /// It reads many rows, and keeps few.
    Scanning,
    Steady,
    Heavy,
}

pub(crate) struct Admission {
    /// For each demand that has to wait.
    places: BTreeMap<Demand, Places>,
}

struct Places {
    free: Arc<Semaphore>,
    count: u32,
}

impl Places {
    fn new(count: u64) -> Places {
        Places { free: Arc::new(Semaphore::new(count as usize)), count: count as u32 }
    }

    async fn take(&self, count: u32) -> OwnedSemaphorePermit {
        self.free.clone().acquire_many_owned(count).await.expect("the semaphore is never closed")
    }
}

/// Given up when dropped.
pub(crate) struct Place(#[expect(dead_code)] Sender<()>);

/// Tells whoever started a query whether it is waiting here. Clones share the answer.
#[derive(Clone, Default)]
pub struct Queueing(Arc<AtomicUsize>);

struct InQueue<'q>(&'q Queueing);

impl Queueing {
    pub fn is_waiting(&self) -> bool {
        self.0.load(Ordering::Relaxed) > 0
    }

    fn join(&self) -> InQueue<'_> {
        self.0.fetch_add(1, Ordering::Relaxed);
        InQueue(self)
    }
}

impl Drop for InQueue<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Default for Admission {
    fn default() -> Admission {
        Admission::for_worker_with(u64::MAX)
    }
}

impl Admission {
    pub fn for_worker_with(memory_bytes: u64) -> Admission {
        let one_for_each = |mebibytes: u64| (memory_bytes >> 20) / mebibytes;
        let mut counts = vec![
            (Demand::Steady, one_for_each(32).clamp(2, 24)),
            (Demand::Heavy, one_for_each(128).clamp(1, 3)),
        ];
        if memory_bytes < AMPLE_BYTES {
            counts.extend([
                (Demand::Slight, one_for_each(2).max(8)),
                (Demand::Scanning, one_for_each(16).max(2)),
            ]);
        }
        Admission { places: counts.into_iter().map(|(demand, count)| (demand, Places::new(count))).collect() }
    }

    pub fn limits(&self, demand: Demand) -> bool {
        self.places.contains_key(&demand)
    }

    /// Waits in order of arrival. The queue is bounded by the gateway's connections.
    pub async fn enter(&self, host: &Host, demand: Demand, room: Room, queueing: &Queueing) -> Option<Place> {
        let wanted = match (room, demand) {
            (Room::Alone, _) => {
                self.places.range(Demand::Scanning..).rev().map(|(_, all)| (all, all.count)).collect()
            }
            (Room::Cramped, Demand::Steady) => vec![(self.places.get(&Demand::Heavy)?, 1)],
            _ => vec![(self.places.get(&demand)?, 1)],
        };
        let (_in_queue, mut permits) = (queueing.join(), Vec::new());
        for (places, count) in wanted {
            permits.push(places.take(count).await);
        }
        let (place, given_up) = oneshot::channel();
        host.spawn(async move {
            let _ = tokio::time::timeout(LAPSE, given_up).await;
            drop(permits);
        });
        Some(Place(place))
    }
}
