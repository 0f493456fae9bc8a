//! A fill that has read before it reserves its target must ask the other gateways who else has.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_host::MachineId;
use understudy_host::simulated::{Firewall, PacketLoss};
use understudy_placement::{CouncilId, GatewayId};
use understudy_rows::{Filter, TableShape};
use understudy_transaction::{CatalogEntry, Result};

use crate::system::*;

/// Gateway 0 fills a new table. Its source has changed, so it can commit only at its snapshot.
async fn fill_after(system: &System, fault: impl FnOnce()) -> Task<Result<()>> {
    system.open(0..10).await;
    let mut analyst = system.begin(0).await;
    let total = analyst.total(&Filter::default()).await.unwrap();
    add_and_commit(system.begin(1).await, vec![(1, 5)]).await.unwrap();
    fault();
    on(system.gateway(0).host(), async move {
        let id = analyst.create_table().await?;
        let scratch = Arc::new(TableShape { id, ..TableShape::clone(&accounts()) });
        let entry = CatalogEntry { value: "".into(), table: Some(id) };
        analyst.change_catalog("scratch".into(), Some(entry));
        analyst.lock(&scratch, &[key(0)]).await?;
        analyst.put(&scratch, account(0, total));
        analyst.commit().await.map(drop)
    })
}

/// Gateway 1 goes on serving its clients, but no question reaches it.
fn deafen(system: &System) {
    for caller in system.world.running() {
        system.world.block_calls(caller, GatewayId(1), Firewall::Drops);
    }
}

async fn keep_reading(system: &System, seconds: u32) {
    for _ in 0..seconds {
        system.total().await;
        sleep(Duration::from_secs(1)).await;
    }
}

#[test]
fn a_fill_succeeds_although_two_gateways_cannot_reach_each_other() {
    transcript(async |system| {
        let fill = fill_after(&system, || system.world.cut(GatewayId(0), GatewayId(1))).await;
        assert_eq!(fill.join().await, Ok(()));
        system.world.heal();
    });
}

#[test]
fn a_fill_waits_for_the_answer_of_a_gateway_that_is_still_serving() {
    transcript(async |system| {
        let fill = fill_after(&system, || deafen(&system)).await;
        keep_reading(&system, 20).await;
        system.world.heal();
        assert_eq!(fill.join().await, Ok(()));
    });
}

#[test]
fn a_fill_does_not_wait_for_a_gateway_for_ever() {
    transcript(async |system| {
        let mut fill = fill_after(&system, || deafen(&system)).await;
        keep_reading(&system, 65).await;
        assert!(fill.is_over());
        system.world.heal();
    });
    transcript(async |system| {
        let fill = fill_after(&system, || system.world.pause(GatewayId(1))).await;
        let began = Instant::now();
        assert_eq!(sqlstate(fill.join().await), "40001");
        assert!(began.elapsed() < Duration::from_secs(11));
        system.world.resume(GatewayId(1));
    });
}

#[test]
fn a_fill_stops_waiting_for_a_gateway_once_its_target_has_been_looked_for() {
    transcript(async |system| {
        let fill = fill_after(&system, || deafen(&system)).await;
        keep_reading(&system, 2).await;
        let mut reader = system.begin(1).await;
        assert!(reader.catalog().get("scratch").is_none());
        reader.total(&Filter::default()).await.unwrap();
        let began = Instant::now();
        assert_eq!(sqlstate(fill.join().await), "40001");
        assert!(began.elapsed() < Duration::from_secs(2));
        system.world.heal();
    });
}

/// An open bug: see `journal/bugs/lossy-gateway-fails-a-fill.md`.
#[test]
#[should_panic(expected = "TargetUsed")]
fn a_fill_succeeds_although_another_gateway_loses_half_its_packets() {
    transcript(async |system| {
        let machine = MachineId(1);
        system.world.place(GatewayId(1), machine);
        let loss = PacketLoss { outgoing_percent: 50, incoming_percent: 50 };
        let fill = fill_after(&system, || system.world.set_packet_loss(machine, loss)).await;
        let began = Instant::now();
        tokio::select! {
            biased;
            outcome = fill.join() => assert_eq!(outcome, Ok(()), "after {:?}", began.elapsed()),
            () = keep_reading(&system, 100) => panic!("the fill hangs"),
        }
        system.world.set_packet_loss(machine, PacketLoss::default());
    });
}

/// An open bug: see `journal/bugs/late-request-fails-a-fill.md`.
#[test]
#[should_panic(expected = "TargetUsed")]
fn a_fill_succeeds_although_a_member_wakes_with_the_requests_of_a_dead_gateway() {
    transcript(async |system| {
        let member = CouncilId(0);
        system.world.pause(member);
        keep_reading(&system, 5).await;
        system.world.kill(GatewayId(1));
        system.start_gateway(1).await;
        keep_reading(&system, 20).await;
        let fill = fill_after(&system, || system.world.resume(member)).await;
        assert_eq!(fill.join().await, Ok(()));
    });
}
