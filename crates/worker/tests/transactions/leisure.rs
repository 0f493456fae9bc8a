//! In a large system, what nobody waits for shares the packets and the syncs of what somebody does.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_host::Service;
use understudy_placement::{GatewayId, Timestamp, WorkerId};
use understudy_transaction::StatementHistory;

use crate::deferred_syncs::add_one;
use crate::rounds::count_messages;
use crate::system::*;

const LEISURE: Duration = Duration::from_millis(100);

fn in_large_system<Run: Future<Output = ()>>(script: impl Fn(System) -> Run) {
    transcript_with(Options { supposed_workers: 3_200, ..Options::default() }, async |system| {
        system.open(0..10).await;
        sleep(Duration::from_secs(15)).await;
        script(system).await;
    });
}

async fn sell(system: &System, id: i64) {
    let mut adder = system.begin(0).await;
    add_one(&mut adder, id, &StatementHistory::default()).await;
    adder.commit().await.unwrap();
}

async fn unsettled(system: &System) -> usize {
    system.gateway(0).timestamp().await.unwrap();
    system.gateway(0).council().outcomes(None, Timestamp(u64::MAX)).iter().count()
}

#[test]
fn every_message_after_a_commit_may_ride_and_nobody_asks_about_it() {
    in_large_system(async |system| {
        let services = [Service::Transaction, Service::Replication, Service::Coordinator];
        let take_counts = count_messages(&system, services);
        let mut adder = system.begin(0).await;
        add_one(&mut adder, 0, &StatementHistory::default()).await;
        sleep(2 * LEISURE).await;
        adder.commit().await.unwrap();
        assert_eq!(take_counts(), [2, 2, 0]);
        let unhurried = system.world.unhurried_calls();
        sleep(Duration::from_millis(1_500)).await;
        assert_eq!(take_counts(), [2, 2, 0]);
        assert_eq!(system.world.unhurried_calls() - unhurried, 2);
        assert_eq!(unsettled(&system).await, 0);
    });
}

#[test]
fn a_settlement_shares_the_syncs_of_later_writes() {
    let sell_steadily = async |system: System| {
        system.open(0..10).await;
        for _ in 0..100 {
            sell(&system, 0).await;
            sleep(LEISURE * 2 / 3).await;
        }
        assert!(unsettled(&system).await < 10);
        (0..WORKERS).map(|it| system.world.disk(WorkerId(it)).syncs()).sum::<u64>()
    };
    let [alone, shared] = [0, 3_200].map(|supposed_workers| {
        once_with(Options { supposed_workers, ..Options::default() }, |_| {}, sell_steadily)
    });
    // Alone, each settlement is synced on two workers.
    assert!(shared + 150 < alone, "{shared} against {alone}");
}

#[test]
fn whoever_waits_for_a_row_does_not_wait_for_the_leisure() {
    for delay_ms in [0, 25, 60, 140, 170, 220] {
        in_large_system(async |system| {
            sell(&system, 0).await;
            sleep(Duration::from_millis(delay_ms)).await;
            let (mut other, began) = (system.begin(1).await, Instant::now());
            other.lock(&accounts(), &[key(0)]).await.unwrap();
            assert!(began.elapsed() < LEISURE / 2, "{:?}", began.elapsed());
        });
    }
}

#[test]
fn a_commit_that_a_paused_gateway_has_yet_to_settle_is_looked_up_at_the_council() {
    in_large_system(async |system| {
        sell(&system, 0).await;
        system.world.pause(GatewayId(0));
        let (mut other, began) = (system.begin(1).await, Instant::now());
        let rows = other.lock(&accounts(), &[key(0)]).await.unwrap();
        assert_eq!(rows, [Some(account(0, 101))]);
        assert!((LEISURE..Duration::from_secs(1)).contains(&began.elapsed()));
        system.world.resume(GatewayId(0));
    });
}
