//! How catch-up differs for a worker that the council has just moved to another machine.
//!
//! It has everything to fetch, from peers that already carry its load, so it keeps to a rate.
//!
//! It also becomes current for both of the slices that it shares with a peer, or for neither. If
//! that peer were lost in between, one slice would need this directory and the other the worker's
//! former one, and a worker runs in only one at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use understudy_host::{Bug, probe};
use understudy_placement::{Slice, SliceId};

use super::Node;

#[derive(Default)]
pub struct Rebuild {
    /// The slices for which it is fetching the primary's files, and so holds up no write.
    pub copying: Mutex<BTreeSet<SliceId>>,
    /// Those of which it has a state and all its files, and so could take over.
    pub complete: Mutex<BTreeSet<SliceId>>,
    pace: Pace,
}

/// When the bytes that some downloads have fetched so far were due.
#[derive(Default)]
pub struct Pace(Mutex<Option<Instant>>);

impl Pace {
    /// Call it after fetching `bytes`. The rate is in bytes a second.
    pub async fn keep_to(&self, rate: u64, bytes: u64) {
        let (time, now) = (Duration::from_secs_f64(bytes as f64 / rate as f64), Instant::now());
        let due = {
            let mut due = self.0.lock();
            let next = due.map_or(now, |due| due.max(now)) + time;
            *due.insert(next)
        };
        sleep_until(due).await;
    }
}

impl Node {
    fn is_rebuilding(&self) -> bool {
        self.council.seats().is_rebuilding(self.host.node)
    }

    /// Call it after fetching `bytes` of one of the slice's files.
    pub async fn keep_to_rebuild_rate(&self, slice: SliceId, bytes: u64) {
        if self.is_rebuilding() && self.rebuild.copying.lock().contains(&slice) {
            self.rebuild.pace.keep_to(self.settings.rebuild_bytes_per_second, bytes).await;
        }
    }

    /// Notes that this worker's copy of `slice` is complete. Returns false if the other slice of
    /// the pair would still need a former directory.
    pub fn may_become_current(&self, slice: &Slice) -> bool {
        let (map, seats, me) = (self.council.map(), self.council.seats(), self.me);
        let mut complete = self.rebuild.complete.lock();
        complete.insert(slice.id);
        let is_shared = |it: &&Slice| it.peer_of(me.worker) == slice.peer_of(me.worker);
        let must_wait = map.layout.slices_on(me.worker).filter(is_shared).any(|it| {
            seats.former(self.host.node).iter().any(|former| former.slices.contains(&it.id))
                && !complete.contains(&it.id)
                && map.roles(it.id).copies().all(|copy| copy != me)
        });
        if must_wait {
            probe!("a rebuilt copy waits for the other of its pair");
        }
        !must_wait || self.host.planted(Bug::PromoteHalfOfAPair)
    }
}
