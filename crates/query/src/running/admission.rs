//! How many queries that need much memory may run at once.
//!
//! Lanes share out the processors, so only joins, sorts and large groupings wait here, and each only behind others
//! of about its size. A place is given up when rows start to flow, so that a slow client holds none, and lapses
//! after a while, so that a few endless queries cannot shut out the rest.
//!
//! A query that runs out of memory is not refused for that. It runs again with less, and at last by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::oneshot::{self, Sender};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use understudy_host::Host;

use crate::lanes::Lane;

const MOST_STEADY_PLACES: u64 = 24;
const MOST_HEAVY_PLACES: u64 = 3;
/// Of a worker's whole memory.
const BYTES_PER_STEADY_PLACE: u64 = 12 << 20;
const BYTES_PER_HEAVY_PLACE: u64 = 128 << 20;
const LAPSE: Duration = Duration::from_secs(20);

/// What a query has found of the workers' memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Room {
    #[default]
    Ample,
    /// It has run out, so large joins go through the disk, and the query waits with the heavy ones.
    Cramped,
    /// It has run out again, so the query takes every place.
    Alone,
}

pub(crate) struct Admission {
    steady: Places,
    heavy: Places,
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
        Admission {
            steady: Places::new((memory_bytes / BYTES_PER_STEADY_PLACE).clamp(2, MOST_STEADY_PLACES)),
            heavy: Places::new((memory_bytes / BYTES_PER_HEAVY_PLACE).clamp(1, MOST_HEAVY_PLACES)),
        }
    }

    /// Waits in order of arrival. The queue is bounded by the gateway's connections.
    pub async fn enter(&self, host: &Host, lane: Lane, room: Room, queueing: &Queueing) -> Option<Place> {
        let Admission { steady, heavy } = self;
        let wanted = match (room, lane) {
            (Room::Alone, _) => vec![(heavy, heavy.count), (steady, steady.count)],
            (_, Lane::Quick) => return None,
            (Room::Ample, Lane::Steady) => vec![(steady, 1)],
            _ => vec![(heavy, 1)],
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
