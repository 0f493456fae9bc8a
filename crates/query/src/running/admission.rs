//! How many queries that need much memory may run at once.
//!
//! Lanes share out the processors, so only joins, sorts and large groupings wait here, and each only behind others
//! of about its size. A place is given up when rows start to flow, so that a slow client holds none, and lapses
//! after a while, so that a few endless queries cannot shut out the rest.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::sync::oneshot::{self, Sender};
use understudy_host::Host;

use crate::lanes::Lane;

const STEADY_PLACES: usize = 24;
const HEAVY_PLACES: usize = 3;
const LAPSE: Duration = Duration::from_secs(20);

pub(crate) struct Admission {
    steady: Arc<Semaphore>,
    heavy: Arc<Semaphore>,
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
        Admission {
            steady: Arc::new(Semaphore::new(STEADY_PLACES)),
            heavy: Arc::new(Semaphore::new(HEAVY_PLACES)),
        }
    }
}

impl Admission {
    /// Waits in order of arrival. The queue is bounded by the gateway's connections.
    pub async fn enter(&self, host: &Host, lane: Lane, queueing: &Queueing) -> Option<Place> {
        let places = match lane {
            Lane::Quick => return None,
            Lane::Steady => &self.steady,
            Lane::Heavy => &self.heavy,
        };
        let _in_queue = queueing.join();
        let permit = places.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (place, given_up) = oneshot::channel();
        host.spawn(async move {
            let _ = tokio::time::timeout(LAPSE, given_up).await;
            drop(permit);
        });
        Some(Place(place))
    }
}
