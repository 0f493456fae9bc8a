//! Leases from counters.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use understudy_council::{CatalogChange, CatalogEntry, Client};
use understudy_placement::TransactionId;

use crate::{seconds, simulate};

const KEY: &str = "counter";

async fn set_origin(client: &Client, transaction: TransactionId, origin: Option<&'static str>) {
    let entry = origin.map(|origin| CatalogEntry { value: origin.into(), table: None });
    crate::catalog::commit(
        client,
        transaction,
        vec![CatalogChange { key: KEY.into(), entry, is_listed: false, is_temporary: false }],
    )
    .await;
}

#[test]
fn four_hundred_gateways_share_a_counter_without_a_failure_or_a_catalog_commit() {
    const GATEWAYS: u32 = 400;
    const LEASE: u32 = 32;
    /// Between one gateway's inserts, for 2,500 a second in all.
    const PAUSE: Duration = Duration::from_millis(160);
    simulate(1, 3, |system| async move {
        system.world.set_latency_ms(1..=1);
        let gateways = join_all((0..GATEWAYS).map(|number| system.gateway(number))).await;
        let (first, id) = &gateways[0];
        set_origin(first, id(1), Some("origin")).await;
        let version = first.timestamp().await.unwrap().catalog_version;

        // They all start at once, and the leader dies just before they all renew.
        let leases = join_all(gateways.iter().map(async |(client, _)| {
            let began = Instant::now();
            let first = client.lease(KEY.into(), LEASE).await.unwrap().unwrap().leased;
            assert!(began.elapsed() < Duration::from_millis(100), "{:?}", began.elapsed());
            sleep(PAUSE * LEASE).await;
            [first, client.lease(KEY.into(), LEASE).await.unwrap().unwrap().leased]
        }));
        let failure = async {
            sleep(PAUSE * LEASE).await;
            system.world.kill(system.leader().await);
        };
        let starts = BTreeSet::from_iter(tokio::join!(leases, failure).0.into_iter().flatten());
        assert_eq!(starts.len(), 2 * GATEWAYS as usize);
        assert!(starts.iter().all(|start| start % u64::from(LEASE) == 0));
        assert_eq!(first.timestamp().await.unwrap().catalog_version, version);
    });
}

#[test]
fn a_lease_that_is_asked_of_a_second_member_leaves_no_gap() {
    simulate(1, 3, |system| async move {
        let (client, id) = system.gateway(0).await;
        set_origin(&client, id(1), Some("origin")).await;
        system.world.set_latency_ms(100..=100);
        for expected in [0, 10, 20] {
            let began = Instant::now();
            assert_eq!(client.lease(KEY.into(), 10).await.unwrap().unwrap().leased, expected);
            assert!(began.elapsed() > Duration::from_millis(300), "only a late one is repeated");
        }
    });
}

#[test]
fn a_counter_starts_again_with_its_entry_and_outlasts_it_only_for_old_snapshots() {
    simulate(1, 3, |system| async move {
        let (client, id) = system.gateway(0).await;
        let lease = async || {
            let counter = client.lease(KEY.into(), 10).await.unwrap();
            counter.map(|counter| (counter.origin, counter.leased))
        };
        assert_eq!(lease().await, None);
        set_origin(&client, id(1), Some("a")).await;
        assert_eq!([lease().await, lease().await], [0, 10].map(|at| Some(("a".into(), at))));
        set_origin(&client, id(2), Some("b")).await;
        assert_eq!(lease().await, Some(("b".into(), 0)));

        let hold = client.hold(client.timestamp().await.unwrap().timestamp);
        set_origin(&client, id(3), None).await;
        sleep(seconds(20)).await;
        assert_eq!(lease().await, Some(("b".into(), 10)));
        drop(hold);
        sleep(seconds(20)).await;
        assert_eq!(lease().await, None);
    });
}
