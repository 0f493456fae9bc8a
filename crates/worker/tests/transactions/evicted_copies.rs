//! A copy is evicted with the rows of a commit but without its outcome, and every disk that has the
//! outcome is then lost. The council must still have it.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use understudy_council::fuzzing::is_bare_proposal;
use understudy_host::Bug;
use understudy_host::simulated::DiskImage;
use understudy_placement::{CouncilId, GatewayId, NodeId, Slice, Timestamp, WorkerId};
use understudy_transaction::{Operation, Transaction};

use crate::operations::{deposit, operate};
use crate::system::*;

/// Commits 105 to account 0. Returns before the commit is settled.
async fn commit(system: &System) -> Slice {
    system.open(0..10).await;
    sleep(Duration::from_secs(2)).await;
    add_and_commit(system.begin(0).await, vec![(0, 5)]).await.unwrap();
    system.slice_of(0)
}

async fn lose_the_others(system: &System, slice: Slice, evicted: WorkerId) {
    assert_eq!(salvaged_balance(system, slice, evicted).await, 105);
}

/// Destroys the survivor and its third worker, and salvages the evicted copy, which is running.
/// Gives the balance of account 0, which must stay the same when the others return.
async fn salvaged_balance(system: &System, slice: Slice, evicted: WorkerId) -> i64 {
    let images = lose_survivor_and_third_worker(system, slice).await;
    salvage(system, slice, evicted).await;
    let balance = system.balances(&[0]).await[0];
    bring_back(system, images).await;
    assert_eq!(system.balances(&[0]).await, [balance]);
    balance
}

type Images = [(WorkerId, DiskImage); 2];

async fn lose_survivor_and_third_worker(system: &System, slice: Slice) -> Images {
    let map = system.gateway(1).council().refresh_map().await.unwrap();
    let (roles, world) = (map.roles(slice.id), &system.world);
    [roles.acting.worker, roles.third_worker.unwrap().worker].map(|worker| {
        world.kill(worker);
        let image = world.disk(worker).image();
        world.disk(worker).restore(DiskImage::default());
        (worker, image)
    })
}

async fn salvage(system: &System, slice: Slice, evicted: WorkerId) {
    system.world.resume(evicted);
    if !system.world.is_running(evicted) {
        system.start_worker(evicted).await;
    }
    sleep(Duration::from_secs(4)).await;
    let worker = system.workers().remove(evicted.0 as usize);
    let salvage = on(&worker.host().clone(), async move {
        let offer = worker.assess(slice.id).await.unwrap();
        worker.salvage(offer).await.unwrap();
    });
    salvage.join().await;
}

/// Only one slice is to need a salvage, so the others' disks come back afterwards.
async fn bring_back(system: &System, images: Images) {
    for (worker, image) in images {
        system.world.disk(worker).restore(image);
        system.start_worker(worker).await;
    }
    system.await_serving().await;
}

async fn listed(system: &System) -> usize {
    let gateway = system.gateway(1);
    gateway.council().timestamp().await.unwrap();
    gateway.council().outcomes(None, Timestamp(u64::MAX)).iter().count()
}

#[test]
fn a_salvage_keeps_a_commit_from_just_before_its_copy_stopped() {
    for (is_primary, is_paused) in [(false, false), (false, true), (true, false), (true, true)] {
        transcript(async |system| {
            let slice = commit(&system).await;
            let evicted = if is_primary { slice.primary } else { slice.fallback };
            if is_paused {
                system.world.pause(evicted)
            } else {
                system.world.cut_power(evicted)
            }
            sleep(Duration::from_secs(20)).await;
            lose_the_others(&system, slice, evicted).await;
        });
    }
}

#[test]
fn the_outcome_outlives_its_gateway_and_the_councils_members() {
    for milliseconds in [0, 5_000] {
        transcript(async |system| {
            let slice = commit(&system).await;
            system.world.cut_power(slice.fallback);
            sleep(Duration::from_millis(milliseconds)).await;
            for _ in 0..2 {
                system.world.kill(GatewayId(0));
                system.start_gateway(0).await;
                sleep(Duration::from_secs(5)).await;
            }
            for member in (0..3).map(CouncilId) {
                system.world.cut_power(member);
                let config = system.settings.council.clone();
                understudy_council::serve(&system.world.boot(member), config);
            }
            sleep(Duration::from_secs(10)).await;
            lose_the_others(&system, slice, slice.fallback).await;
        });
    }
}

#[test]
fn the_commits_that_an_evicted_copy_misses_do_not_stay_listed() {
    transcript(async |system| {
        let slice = commit(&system).await;
        system.world.cut_power(slice.fallback);
        for _ in 0..50 {
            add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!(listed(&system).await, 1);
        system.start_worker(slice.fallback).await;
        system.await_serving().await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(listed(&system).await, 0);
    });
}

/// Commits the writers at once, and kills their gateway before it can tell a slice the outcomes.
async fn commit_and_die(system: &System, writers: Vec<Transaction>) {
    (0..WORKERS).for_each(|n| system.world.cut(GatewayId(0), WorkerId(n)));
    for committed in join_all(writers.into_iter().map(Transaction::commit)).await {
        committed.unwrap();
    }
    system.world.kill(GatewayId(0));
    system.world.heal();
}

/// Gives a writer for each account, which has added to it and needs only the council to commit.
async fn prepare(system: &System, ids: impl Iterator<Item = i64>) -> Vec<Transaction> {
    let prepare = async |id| {
        let mut writer = system.begin(0).await;
        assert_eq!(deposit(&mut writer, &[(id, 5)]).await, Some(1));
        writer
    };
    join_all(ids.map(prepare)).await
}

#[test]
fn a_salvage_keeps_the_last_of_thousands_of_commits_of_a_gateway_that_died() {
    transcript(async |system| {
        system.open(0..5_000).await;
        sleep(Duration::from_secs(2)).await;
        let slice = system.slice_of(0);
        commit_and_die(&system, prepare(&system, (0..5_000).rev()).await).await;
        system.world.cut_power(slice.fallback);
        system.start_gateway(0).await;
        sleep(Duration::from_secs(20)).await;
        lose_the_others(&system, slice, slice.fallback).await;
    });
}

#[test]
fn gateways_that_die_while_a_copy_is_away_do_not_lengthen_the_list() {
    transcript(async |system| {
        let slice = commit(&system).await;
        system.world.cut_power(slice.fallback);
        sleep(Duration::from_secs(5)).await;
        for _ in 0..3 {
            commit_and_die(&system, prepare(&system, 0..10).await).await;
            system.start_gateway(0).await;
            sleep(Duration::from_secs(5)).await;
            assert_eq!(listed(&system).await, 1);
        }
    });
}

#[test]
fn a_salvage_keeps_a_commit_whose_rows_its_copy_got_by_catching_up() {
    transcript(async |system| {
        system.open(0..10).await;
        let (slice, world) = (system.slice_of(0), &system.world);
        world.cut_power(slice.fallback);
        sleep(Duration::from_secs(5)).await;
        let writer = prepare(&system, 0..1).await.remove(0);
        (0..WORKERS).for_each(|n| world.cut(GatewayId(0), WorkerId(n)));
        writer.commit().await.unwrap();

        system.start_worker(slice.fallback).await;
        let mut maps = system.gateway(1).council().watch_map();
        maps.wait_for(|map| map.roles(slice.id).standby.is_some()).await.unwrap();
        world.kill(slice.fallback);
        maps.wait_for(|map| map.roles(slice.id).standby.is_none()).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        world.heal();
        sleep(Duration::from_secs(10)).await;
        lose_the_others(&system, slice, slice.fallback).await;
    });
}

/// The commit is decided and read while both copies are current. Only its gateway does not know.
async fn hear_after_the_eviction(system: System, seconds: u64, loses_answer: bool) -> i64 {
    system.open(0..10).await;
    sleep(Duration::from_secs(2)).await;
    let (slice, world) = (system.slice_of(0), &system.world);
    let writer = prepare(&system, 0..1).await.remove(0);
    (0..3).for_each(|member| world.cut_one_way(CouncilId(member), GatewayId(0)));
    let commit = on(system.gateway(0).host(), writer.commit());
    sleep(Duration::from_millis(50)).await;
    world.pause(GatewayId(0));
    assert_eq!(system.balances(&[0]).await, [105]);
    world.cut_power(slice.fallback);
    sleep(Duration::from_secs(seconds)).await;
    if loses_answer {
        world.resume(GatewayId(0));
        // Its connection finds that it has been cut for too long.
        sleep(Duration::from_millis(10)).await;
        world.heal();
    } else {
        // The pause holds the answer back, while this task fetches the map in the gateway's name.
        world.heal();
        let council = system.gateway(0).council().clone();
        while council.refresh_map().await.unwrap().roles(slice.id).standby.is_some() {}
        world.resume(GatewayId(0));
    }
    _ = commit.join().await;
    sleep(Duration::from_secs(5)).await;
    salvaged_balance(&system, slice, slice.fallback).await
}

#[test]
fn a_salvage_keeps_a_commit_whose_gateway_heard_of_it_after_the_eviction() {
    // A gateway that is silent for 10 s has its commits adopted.
    for seconds in [1, 15] {
        catches(Bug::ExcuseByLaterMap, (105, 100), |it| {
            hear_after_the_eviction(it, seconds, false)
        });
    }
    // An answer that has to be asked for again brings the new map with it.
    for seconds in [6, 15] {
        catches(Bug::ExcuseByLaterMap, (105, 100), |it| hear_after_the_eviction(it, seconds, true));
    }
}

/// The slice never has two copies, but the one that has the commit's rows is evicted in its turn.
#[test]
fn a_salvage_keeps_a_commit_from_just_before_a_survivor_was_taken_over_from() {
    transcript(async |system| {
        system.open(0..10).await;
        let (slice, world) = (system.slice_of(0), &system.world);
        world.cut_power(slice.fallback);
        sleep(Duration::from_secs(5)).await;
        prepare(&system, 0..1).await.remove(0).commit().await.unwrap();
        world.cut_power(slice.primary);
        system.start_worker(slice.fallback).await;
        sleep(Duration::from_secs(10)).await;
        lose_the_others(&system, slice, slice.primary).await;
    });
}

/// The evicted copy has this transaction's first statement, prepared, and misses its second.
async fn span_an_eviction(system: &System, slice: Slice) -> Transaction {
    sleep(Duration::from_secs(2)).await;
    let mut writer = system.begin(0).await;
    assert_eq!(deposit(&mut writer, &[(0, 1)]).await, Some(1));
    system.world.cut_power(slice.fallback);
    assert_eq!(deposit(&mut writer, &[(0, 1)]).await, Some(1));
    writer
}

#[test]
fn a_salvage_keeps_no_part_of_a_commit_that_its_copy_has_only_in_part() {
    // It is still listed if the survivor is lost at once, or if another gateway adopts it.
    for (milliseconds, is_adopted) in [(5_000, false), (0, false), (5_000, true)] {
        transcript(async |system| {
            let slice = commit(&system).await;
            span_an_eviction(&system, slice).await.commit().await.unwrap();
            if is_adopted {
                system.world.kill(GatewayId(0));
                system.start_gateway(0).await;
            }
            sleep(Duration::from_millis(milliseconds)).await;
            lose_the_others(&system, slice, slice.fallback).await;
        });
    }
}

/// The commit has left the list, but the council keeps its outcome until its gateway wakes.
#[test]
fn a_salvage_keeps_no_part_of_a_commit_that_was_settled_for_a_paused_gateway() {
    transcript(async |system| {
        let slice = commit(&system).await;
        let mut writer = span_an_eviction(&system, slice).await;
        // A write in the survivor's epoch tells the adopter that it need not wait for the copy.
        assert_eq!(deposit(&mut writer, &[(0, 1)]).await, Some(1));
        writer.commit().await.unwrap();
        system.world.pause(GatewayId(0));
        sleep(Duration::from_secs(20)).await;
        lose_the_others(&system, slice, slice.fallback).await;
        // By now the slice has resolved whatever it still had open.
        sleep(Duration::from_secs(10)).await;
        assert_eq!(system.balances(&[0]).await, [105]);
    });
}

/// The commit stays listed only for another slice, which is back just after the salvage.
#[test]
fn a_commit_that_a_salvaged_copy_has_shown_is_not_undone_later() {
    for is_adopted in [false, true] {
        transcript(async |system| {
            system.open(0..100).await;
            sleep(Duration::from_secs(2)).await;
            let (slice, world) = (system.slice_of(0), &system.world);
            let is_apart = |it: Slice| it.fallback == slice.fallback && it.primary != slice.primary;
            let other = (1..100).find(|&id| is_apart(system.slice_of(id))).unwrap();
            let late = system.slice_of(other).primary;
            let mut writer = system.begin(0).await;
            assert_eq!(deposit(&mut writer, &[(0, 5), (other, 5)]).await, Some(2));
            world.cut_power(slice.fallback);
            sleep(Duration::from_secs(5)).await;
            world.cut_power(late);
            sleep(Duration::from_secs(5)).await;
            writer.commit().await.unwrap();
            if is_adopted {
                world.kill(GatewayId(0));
                system.start_gateway(0).await;
            }
            sleep(Duration::from_secs(20)).await;

            let images = lose_survivor_and_third_worker(&system, slice).await;
            world.filter_calls(|from, to, _, _| {
                !matches!((from, to), (NodeId::Gateway(GatewayId(0)), NodeId::Worker(_)))
            });
            system.start_worker(late).await;
            salvage(&system, slice, slice.fallback).await;
            // The gateway now settles the commit before the copy has asked the council about it.
            world.heal();
            world.filter_calls(|from, to, _, request| {
                !matches!((from, to), (NodeId::Worker(_), NodeId::Council(_)))
                    || !is_bare_proposal(request)
            });
            assert_eq!(system.balances(&[0]).await, [105]);
            sleep(Duration::from_secs(15)).await;
            world.heal();
            sleep(Duration::from_secs(5)).await;
            assert_eq!(system.balances(&[0, other]).await, [105, 105]);
            bring_back(&system, images).await;
        });
    }
}

/// A bulk statement has the positions of earlier writes recorded, which a salvage disregards.
#[test]
fn a_transaction_does_not_commit_after_a_salvage_has_lost_its_writes() {
    for spans_the_eviction in [false, true] {
        transcript(async |system| {
            let slice = commit(&system).await;
            let mut writer = if spans_the_eviction {
                span_an_eviction(&system, slice).await
            } else {
                system.world.cut_power(slice.fallback);
                sleep(Duration::from_secs(2)).await;
                system.begin(0).await
            };
            let id = (10..).find(|&id| system.slice_of(id) == slice).unwrap();
            operate(&mut writer, vec![Operation::Insert(account(id, 1))]).await.unwrap().unwrap();
            writer.next_statement().await.unwrap();
            writer.bulk_grant(&accounts()).await.unwrap();
            lose_the_others(&system, slice, slice.fallback).await;
            assert_eq!(sqlstate(writer.commit().await), "40001");
        });
    }
}
