//! A wrong eviction is harmless: the evicted copy and a third worker's record bring the slice back
//! without the survivor.
//!
//! The system's reader checks all the while that no current copy lacks an entry that was committed.

mod choice;
mod record;
mod takeover;

use std::collections::BTreeSet;

use tokio::time::{Instant, sleep};
use understudy_fallback::{Role, Settings};
use understudy_host::simulated::DiskImage;
use understudy_placement::{Layout, Roles, SliceId, WorkerId};

use crate::system::{System, milliseconds, run_with, seconds, small_settings};

/// The copy that is wrongly evicted, and the survivor. Each is the home primary of one of their two
/// slices.
const EVICTED: WorkerId = WorkerId(0);
const SURVIVOR: WorkerId = WorkerId(1);

/// Logs are still checkpointed and trimmed every few seconds, but no record outgrows the
/// budget.
fn ample_budget() -> Settings {
    Settings { missed_change_budget: 16 << 20, ..small_settings() }
}

fn with_a_third_worker<Scenario: Future<Output = ()>>(scenario: impl Fn(System) -> Scenario) {
    for (seed, (workers, cluster_size)) in (0..).zip([(3, 3), (4, 4), (6, 3)].repeat(2)) {
        println!("seed {seed}, {workers} workers in clusters of {cluster_size}");
        run_with(seed, Layout::even(workers, cluster_size).unwrap(), ample_budget(), &scenario);
    }
}

impl System {
    fn shared(&self) -> BTreeSet<SliceId> {
        self.slices_between(EVICTED, SURVIVOR)
    }

    pub async fn roles(&self, slice: SliceId) -> Roles {
        *self.council().refresh_map().await.unwrap().roles(slice)
    }

    pub async fn third_worker(&self, slice: SliceId) -> WorkerId {
        self.roles(slice).await.third_worker.expect("the slice has a third worker").worker
    }

    /// The evicted copy stays healthy, and cannot catch up. Where it was the primary, it has gone
    /// on writing in vain.
    pub async fn evict_wrongly(&self) {
        self.world.isolate(EVICTED);
        sleep(seconds(3)).await;
        self.world.heal();
        self.world.cut(EVICTED, SURVIVOR);
        sleep(seconds(3)).await;
        self.assert_alone(SURVIVOR).await;
    }

    async fn assert_alone(&self, worker: WorkerId) {
        for slice in self.shared() {
            let roles = self.roles(slice).await;
            assert_eq!((roles.acting.worker, roles.standby), (worker, None), "{slice}");
        }
    }

    fn destroy(&self, worker: WorkerId) {
        self.world.cut_power(worker);
        self.world.disk(worker).restore(DiskImage::default());
    }

    /// Well within the time for which a gateway waits.
    async fn assert_takes_over(&self, worker: WorkerId) {
        let is_acting = |slice: &SliceId| {
            self.worker(worker)
                .is_some_and(|it| *it.copy(*slice).unwrap().role().borrow() == Role::Acting)
        };
        let began = Instant::now();
        while !self.shared().iter().all(is_acting) {
            assert!(began.elapsed() < seconds(3), "{worker} has not taken over");
            sleep(milliseconds(10)).await;
        }
        sleep(milliseconds(500)).await;
        assert!(self.stopped_slices().await.is_disjoint(&self.shared()));
    }

    async fn rely_on_the_third_worker(&self) {
        self.destroy(SURVIVOR);
        self.boot(EVICTED);
        self.assert_takes_over(EVICTED).await;
    }

    /// For [`small_settings`].
    fn assert_logs_are_bounded(&self) {
        for worker in self.layout.workers().filter_map(|worker| self.worker(worker)) {
            assert!(worker.status().log_bytes < 256 << 10, "{:?}", worker.status());
        }
    }

    fn slices_on_one_disk(&self) -> BTreeSet<SliceId> {
        let running = self.layout.workers().filter_map(|worker| self.worker(worker));
        running.flat_map(|worker| worker.status().slices_on_one_disk).collect()
    }

    /// Ends every fault. Nothing that was committed is lost, and no third worker stores anything in
    /// the end.
    async fn recover(&self) {
        self.world.heal();
        self.nodes().into_iter().for_each(|node| self.world.resume(node));
        self.nodes()
            .into_iter()
            .filter(|node| !self.world.is_running(*node))
            .for_each(|node| self.boot(node));
        self.verify().await;
        for worker in self.layout.workers() {
            assert_eq!(self.worker(worker).unwrap().status().third_copy_bytes, 0);
            assert!(
                self.world
                    .disk(worker)
                    .image()
                    .0
                    .keys()
                    .all(|path| !path.starts_with("third-copies/"))
            );
        }
    }
}
