//! A call to many slices waits for one sync on each worker. The time is simulated.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_host::simulated::DiskFaults;
use understudy_placement::WorkerId;

use crate::operations::deposit;
use crate::system::*;

const SYNC_MS: u64 = 50;

/// How many syncs in a row `work` waits for, if nothing else is being written.
pub async fn syncs_awaited(system: &System, work: impl Future) -> u64 {
    sleep(Duration::from_secs(3)).await;
    let set = |faults: DiskFaults| {
        (0..WORKERS).for_each(|it| system.world.disk(WorkerId(it)).set_faults(faults.clone()));
    };
    system.world.set_latency_ms(1..=2);
    set(DiskFaults { sync_ms: SYNC_MS..=SYNC_MS, ..DiskFaults::default() });
    let began = Instant::now();
    work.await;
    set(DiskFaults::default());
    began.elapsed().as_millis() as u64 / SYNC_MS
}

#[test]
fn a_worker_syncs_once_for_its_primaries_and_its_standbys() {
    transcript(async |system| {
        system.open(0..20).await;
        let (mut adder, amounts) = (system.begin(0).await, Vec::from_iter((0..20).zip(1..)));
        assert_eq!(syncs_awaited(&system, deposit(&mut adder, &amounts)).await, 1);
    });
}
