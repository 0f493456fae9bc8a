//! Reads by key go to the copy whose machine is faster, and a load waits for no machine in turn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::sleep;
use understudy_host::{Service, SpeedReport};
use understudy_placement::{NodeId, WorkerId};
use understudy_rows::batch_of;
use understudy_transaction::{BulkAction, BulkWriter};

use crate::bulk::many;
use crate::system::*;

const SPREAD: fn() -> Options = || Options { is_spread: true, ..Options::default() };
const SLOW: WorkerId = WorkerId(1);

fn tell_speeds(system: &System, slow: f32) {
    for worker in system.workers() {
        let speed = if worker.id() == SLOW { slow } else { 0.8 };
        let report = SpeedReport { speed, spare: None };
        worker.host().serve(Service::Speed, move |_, _: Option<f32>| std::future::ready(report));
    }
}

/// Opens the accounts, and has the gateway that reads them follow the speeds.
async fn start(system: &System) {
    system.open(0..100).await;
    tell_speeds(system, 0.8);
    let (gateway, council) = (system.gateway(1), system.gateway(1).council().clone());
    gateway.host().follow_speeds(move || Some(council.map()));
    assert_eq!(readers_after(system, 0).await, 4);
    assert_eq!(readers_after(system, 3).await, 4);
}

/// The callees of the service from now on.
fn record_calls(system: &System, wanted: Service) -> Arc<Mutex<Vec<NodeId>>> {
    let callees = Arc::<Mutex<Vec<_>>>::default();
    let recorded = callees.clone();
    system.world.filter_calls(move |_, to, service, _| {
        recorded.lock().unwrap().extend((service == wanted).then_some(to));
        true
    });
    callees
}

/// How many workers serve a read of every account, which must see the commit just before it.
async fn readers_after(system: &System, seconds: u64) -> usize {
    sleep(Duration::from_secs(seconds)).await;
    let ids = Vec::from_iter(0..100);
    let before = system.balances(&ids).await;
    let amounts = Vec::from_iter(ids.iter().map(|&id| (id, 1)));
    system.spawn(0, |it| add_and_commit(it, amounts)).join().await.unwrap();
    let callees = record_calls(system, Service::Lookup);
    assert!(system.balances(&ids).await.into_iter().eq(before.into_iter().map(|it| it + 1)));
    let callees = BTreeSet::from_iter(callees.lock().unwrap().iter().copied());
    assert!(callees.len() == 4 || !callees.contains(&SLOW.into()), "{callees:?}");
    callees.len()
}

#[test]
fn only_a_machine_that_is_much_slower_than_its_peers_is_spared() {
    transcript_with(SPREAD(), async |system| {
        start(&system).await;
        for (speed, readers) in [(0.6, 4), (0.3, 3), (0.8, 4)] {
            tell_speeds(&system, speed);
            assert_eq!(readers_after(&system, 2).await, readers, "at {speed}");
        }
    });
}

#[test]
fn every_machine_is_told_the_median_of_their_spare_time() {
    transcript_with(SPREAD(), async |system| {
        start(&system).await;
        let heard = Arc::<Mutex<BTreeMap<_, Option<f32>>>>::default();
        for (worker, spare) in system.workers().into_iter().zip([0.9, 0.0, 0.5, 0.4]) {
            let (id, heard) = (worker.id(), heard.clone());
            worker.host().serve(Service::Speed, move |_, usual| {
                heard.lock().unwrap().insert(id, usual);
                std::future::ready(SpeedReport { speed: 1.0, spare: Some(spare) })
            });
        }
        sleep(Duration::from_secs(3)).await;
        assert_eq!(Vec::from_iter(heard.lock().unwrap().values().copied()), [Some(0.5); 4]);
    });
}

#[test]
fn a_machine_that_returns_gets_its_reads_back_only_after_a_while() {
    transcript_with(SPREAD(), async |system| {
        start(&system).await;
        system.world.kill(SLOW);
        assert_eq!(readers_after(&system, 5).await, 3);
        system.start_worker(SLOW).await;
        tell_speeds(&system, 0.8);
        system.await_serving().await;
        assert_eq!(readers_after(&system, 2).await, 3);
        assert_eq!(readers_after(&system, 15).await, 4);
    });
}

#[test]
fn a_silent_machine_is_asked_once_and_an_idle_gateway_asks_nobody() {
    transcript_with(SPREAD(), async |system| {
        start(&system).await;
        system.world.pause(SLOW);
        let callees = record_calls(&system, Service::Speed);
        sleep(Duration::from_secs(10)).await;
        let asked = |worker: WorkerId| {
            callees.lock().unwrap().iter().filter(|&&it| it == worker.into()).count()
        };
        assert!(asked(SLOW) <= 1 && (9..=11).contains(&asked(WorkerId(0))));
        system.world.resume(SLOW);
        sleep(Duration::from_secs(60)).await;
        callees.lock().unwrap().clear();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(asked(WorkerId(0)), 0);
    });
}

#[test]
fn a_gateway_sends_a_few_rows_to_many_slices_without_waiting_for_any() {
    let options = Options { workers: Some(64), ..Options::default() };
    once_with(
        options,
        |_| (),
        async |system| {
            let callees = record_calls(&system, Service::Bulk);
            let hold =
                |it| system.world.hold_calls(WorkerId(it), Service::Bulk, Duration::from_secs(1));
            (0..64).for_each(hold);
            let gateway = system.gateway(0);
            let loading = system.spawn(0, async move |mut loader| {
                loader.next_statement().await?;
                let grant = loader.bulk_grant(&accounts()).await?;
                let (host, council) = (gateway.host().clone(), gateway.council().clone());
                let mut writer = BulkWriter::new(host, council, grant, 1 << 20);
                let rows = batch_of(&accounts(), &many(0..4_000, 1)).unwrap();
                writer.write(BulkAction::Insert, rows).await?;
                writer.finish().await?;
                loader.commit().await.map(drop)
            });
            // All that were held arrive at once, and no answer can have come back yet.
            system.world.set_latency_ms(20..=20);
            sleep(Duration::from_millis(1_010)).await;
            assert_eq!(callees.lock().unwrap().len(), 64 * 3);
            loading.join().await.unwrap();
            assert_eq!(system.total().await, 4_000);
        },
    );
}
