//! A slice's last copy comes back on a disk that is only moments old. It may lack what an open
//! transaction wrote, which must then fail, and it may not lack anything that a commit relies on.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tokio::time::sleep;
use understudy_council::CouncilError;
use understudy_host::simulated::DiskImage;
use understudy_placement::{CouncilId, GatewayId};
use understudy_rows::Filter;
use understudy_transaction::{BulkAction, Transaction};
use understudy_worker::{StartError, Worker};

use crate::system::*;

/// Takes an image of the disk of account 0's primary, once nothing is left to settle.
pub async fn image(system: &System) -> DiskImage {
    system.open(0..10).await;
    sleep(Duration::from_secs(2)).await;
    system.world.disk(system.slice_of(0).primary).image()
}

/// Both copies of account 0 die, and the primary comes back on the image.
pub async fn come_back_on(system: &System, image: DiskImage) {
    let slice = system.slice_of(0);
    system.world.kill(slice.fallback);
    system.world.kill(slice.primary);
    system.world.disk(slice.primary).restore(image);
    system.start_worker(slice.primary).await;
    sleep(Duration::from_secs(4)).await;
}

/// Inserts an account that is on the same slice as account 0, in bulk.
async fn load(system: &System) -> Transaction {
    let id = (10..).find(|&id| system.slice_of(id) == system.slice_of(0)).unwrap();
    let mut loader = system.begin(0).await;
    let grant = loader.bulk_grant(&accounts()).await.unwrap();
    system.write_bulk(&grant, BulkAction::Insert, vec![account(id, 5)]).await.unwrap();
    loader
}

#[test]
fn a_snapshot_that_has_shown_a_commit_does_not_outlive_its_loss_in_a_salvage() {
    transcript(async |system| {
        let (image, slice) = (image(&system).await, system.slice_of(0));
        add_and_commit(system.begin(0).await, vec![(0, 5)]).await.unwrap();
        let mut reader = system.begin(1).await;
        assert_eq!(reader.total(&in_branch(0)).await, Ok(105));
        come_back_on(&system, image).await;
        let worker = system.workers()[slice.primary.0 as usize].clone();
        let host = worker.host().clone();
        let salvage = async move {
            let offer = worker.assess(slice.id).await.unwrap();
            worker.salvage(offer).await.unwrap();
        };
        on(&host, salvage).join().await;
        assert_eq!(system.balances(&[0]).await, [100]);
        assert_eq!(sqlstate(reader.total(&in_branch(0)).await), "72000");
    });
}

/// The image is taken among commits that come at an uneven pace, of which each adds another bit.
#[test]
fn a_salvaged_copy_has_every_commit_up_to_the_time_that_it_names() {
    for (imaged_after, pause) in [(0, 900), (3, 0), (7, 5), (11, 40), (12, 900), (17, 0)] {
        transcript(async |system| {
            let (mut image, slice) = (image(&system).await, system.slice_of(0));
            let mut commits = Vec::new();
            for bit in 0..20 {
                let mut writer = system.begin(bit as u32 % 2).await;
                writer.add(&[(0, 1 << bit)]).await.unwrap();
                commits.push(writer.commit().await.unwrap().unwrap());
                let is_imaged = bit == imaged_after;
                let milliseconds = if is_imaged { pause } else { [0, 3, 300][bit % 3] };
                sleep(Duration::from_millis(milliseconds)).await;
                if is_imaged {
                    image = system.world.disk(slice.primary).image();
                }
            }
            sleep(Duration::from_secs(2)).await;
            come_back_on(&system, image).await;
            let worker = system.workers()[slice.primary.0 as usize].clone();
            let host = worker.host().clone();
            let salvage = async move {
                let offer = worker.assess(slice.id).await.unwrap();
                worker.salvage(offer).await.map(|()| offer.whole_until).unwrap()
            };
            let whole_until = on(&host, salvage).join().await;
            let kept = (system.balances(&[0]).await[0] - 100).trailing_ones() as usize;
            let promised = commits.iter().filter(|&&it| it <= whole_until).count();
            assert!(promised <= kept && kept <= imaged_after + 1, "{promised} {kept}");
            assert!(pause < 900 || promised == imaged_after + 1, "{promised}");
        });
    }
}

/// The copy may hear of its promotion before the salvage does. Here the salvage never hears.
#[test]
fn a_salvaged_copy_refuses_earlier_snapshots_from_the_moment_that_it_serves() {
    transcript(async |system| {
        let (image, slice) = (image(&system).await, system.slice_of(0));
        add_and_commit(system.begin(0).await, vec![(0, 5)]).await.unwrap();
        let mut reader = system.begin(1).await;
        assert_eq!(reader.total(&in_branch(0)).await, Ok(105));
        come_back_on(&system, image).await;
        let worker = system.workers()[slice.primary.0 as usize].clone();
        let host = worker.host().clone();
        let salvage = async move {
            for waits in 1.. {
                let Ok(offer) = worker.assess(slice.id).await else { break };
                let (mut salvage, mut left) = (Box::pin(worker.salvage(offer)), waits);
                let begun = poll_fn(|context| {
                    left -= 1;
                    let is_over = salvage.as_mut().poll(context).is_ready() || left == 0;
                    if is_over { Poll::Ready(()) } else { Poll::Pending }
                });
                begun.await;
                drop(salvage);
                sleep(Duration::from_secs(1)).await;
            }
        };
        on(&host, salvage).join().await;
        assert_eq!(system.balances(&[0]).await, [100]);
        assert_eq!(sqlstate(reader.total(&in_branch(0)).await), "72000");
    });
}

/// The only copy with the latest commits is cut off from the stale one, which is being salvaged.
/// It goes on serving until the council grants the claim.
#[test]
fn a_snapshot_that_is_taken_during_a_salvage_never_sees_rows_go_back() {
    transcript(async |system| {
        let (image, slice) = (image(&system).await, system.slice_of(0));
        add_and_commit(system.begin(0).await, vec![(0, 5)]).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        system.world.kill(slice.primary);
        system.world.disk(slice.primary).restore(image);
        sleep(Duration::from_secs(2)).await;
        system.world.cut(slice.primary, slice.fallback);
        system.start_worker(slice.primary).await;
        let worker = system.workers()[slice.primary.0 as usize].clone();
        let host = worker.host().clone();
        let mut salvage = on(&host, async move {
            let offer = worker.assess(slice.id).await.unwrap();
            assert!(offer.assessment.missing_entries() > 0, "{offer:?}");
            worker.salvage(offer).await.unwrap();
        });
        let mut readers = Vec::new();
        while !salvage.is_over() {
            let mut reader = system.begin(1).await;
            if reader.total(&in_branch(0)).await == Ok(105) {
                readers.push(reader);
            }
        }
        system.world.heal();
        assert_eq!(system.balances(&[0]).await, [100]);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(sqlstate(readers.pop().unwrap().total(&in_branch(0)).await), "72000");
    });
}

/// Whenever the worker loses its power, it either needs another salvage or has logged the first.
#[test]
fn earlier_snapshots_do_not_outlive_a_crash_in_the_middle_of_a_salvage() {
    for milliseconds in [2, 5, 8, 12, 16, 22, 30, 45] {
        transcript(async |system| {
            let (image, slice) = (image(&system).await, system.slice_of(0));
            add_and_commit(system.begin(0).await, vec![(0, 5)]).await.unwrap();
            let mut reader = system.begin(1).await;
            assert_eq!(reader.total(&in_branch(0)).await, Ok(105));
            come_back_on(&system, image).await;
            let salvage = || {
                let worker = system.workers()[slice.primary.0 as usize].clone();
                on(&worker.host().clone(), async move {
                    if let Ok(offer) = worker.assess(slice.id).await {
                        worker.salvage(offer).await.unwrap();
                    }
                })
            };
            salvage();
            sleep(Duration::from_millis(milliseconds)).await;
            system.world.cut_power(slice.primary);
            system.start_worker(slice.primary).await;
            sleep(Duration::from_secs(4)).await;
            salvage().join().await;
            assert_eq!(sqlstate(reader.total(&in_branch(0)).await), "72000");
            system.start_worker(slice.fallback).await;
            system.await_serving().await;
            system.world.kill(slice.primary);
            assert_eq!(system.balances(&[0]).await, [100]);
            assert_eq!(sqlstate(reader.total(&in_branch(0)).await), "72000");
        });
    }
}

/// The operator takes the survivor for lost, though it commits in the middle of the salvage.
#[test]
fn a_salvage_that_was_to_lose_no_commit_loses_none() {
    for milliseconds in [2, 5, 8, 12, 16, 22] {
        transcript(async |system| {
            let (_, slice) = (image(&system).await, system.slice_of(0));
            system.world.kill(slice.primary);
            sleep(Duration::from_secs(2)).await;
            system.world.cut(slice.primary, slice.fallback);
            system.start_worker(slice.primary).await;
            let worker = system.workers()[slice.primary.0 as usize].clone();
            let (host, assessor) = (worker.host().clone(), worker.clone());
            let offer = on(&host, async move { assessor.assess(slice.id).await.unwrap() });
            let agreed = offer.join().await;
            assert_eq!(agreed.assessment.missing_entries(), 0);
            let salvage = on(&host, async move { worker.salvage(agreed).await });
            sleep(Duration::from_millis(milliseconds)).await;
            system.world.pause(slice.primary);
            let commit = system.spawn(0, |writer| add_and_commit(writer, vec![(0, 1)]));
            sleep(Duration::from_millis(200)).await;
            system.world.resume(slice.primary);
            _ = salvage.join().await;
            system.world.heal();
            let balance = 100 + i64::from(commit.join().await.is_ok());
            assert_eq!(system.balances(&[0]).await, [balance]);
        });
    }
}

#[test]
fn a_bulk_write_that_is_lost_fails_its_commit() {
    transcript(async |system| {
        let image = image(&system).await;
        let loader = load(&system).await;
        come_back_on(&system, image).await;
        assert_eq!(system.balances(&[0]).await, [100]);
        assert_eq!(sqlstate(loader.commit().await), "40001");
    });
}

#[test]
fn a_transaction_does_not_read_past_a_write_that_it_has_lost() {
    transcript(async |system| {
        let image = image(&system).await;
        let mut loader = load(&system).await;
        come_back_on(&system, image).await;
        assert_eq!(sqlstate(loader.total(&Filter::default()).await), "40001");
    });
}

#[test]
fn a_bulk_insert_does_not_meet_rows_whose_undoing_was_lost() {
    transcript(async |system| {
        image(&system).await;
        let id = (10..).find(|&id| system.slice_of(id) == system.slice_of(0)).unwrap();
        let mut loader = system.begin(0).await;
        let savepoint = loader.savepoint();
        let load = async |loader: &mut Transaction| {
            let grant = loader.bulk_grant(&accounts()).await?;
            system.write_bulk(&grant, BulkAction::Insert, vec![account(id, 5)]).await
        };
        load(&mut loader).await.unwrap();
        loader.next_statement().await.unwrap();
        let image = system.world.disk(system.slice_of(0).primary).image();
        loader.rollback_to(&savepoint).await.unwrap();
        come_back_on(&system, image).await;
        assert_eq!(sqlstate(load(&mut loader).await), "40001");
    });
}

#[test]
fn a_write_that_was_read_back_is_not_lost() {
    transcript(async |system| {
        let image = image(&system).await;
        let mut writer = system.begin(0).await;
        writer.add(&[(0, 1)]).await.unwrap();
        assert_eq!(writer.total(&Filter::default()).await.unwrap(), 1_001);
        come_back_on(&system, image).await;
        assert_eq!(sqlstate(writer.balances(&[0]).await), "58000");
    });
}

#[test]
fn a_disk_that_lacks_only_the_last_commit_is_refused() {
    transcript(async |system| {
        let image = image(&system).await;
        add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
        system.world.kill(GatewayId(0));
        come_back_on(&system, image).await;
        assert_eq!(sqlstate(system.begin(1).await.balances(&[0]).await), "58000");
        system.start_worker(system.slice_of(0).fallback).await;
        system.await_serving().await;
        assert_eq!(system.balances(&[0]).await, [101]);
    });
}

#[test]
fn a_disk_that_lacks_only_a_settlement_never_takes_its_commit_for_an_abort() {
    // The report of the settlement reaches the council either after the claim or before it.
    for is_reported_first in [false, true] {
        transcript(async |system| {
            image(&system).await;
            add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
            let image = system.world.disk(system.slice_of(0).primary).image();
            if is_reported_first {
                sleep(Duration::from_secs(1)).await;
            } else {
                (0..3).for_each(|id| system.world.cut(GatewayId(0), CouncilId(id)));
                sleep(Duration::from_millis(100)).await;
                system.world.pause(GatewayId(0));
            }
            come_back_on(&system, image).await;
            system.world.heal();
            system.world.resume(GatewayId(0));
            sleep(Duration::from_secs(3)).await;
            match system.begin(1).await.balances(&[0]).await {
                Ok(balances) => assert_eq!((balances, is_reported_first), (vec![101], false)),
                Err(error) => assert_eq!((error.sqlstate(), is_reported_first), ("58000", true)),
            }
        });
    }
}

/// An idle worker hears from the council less often than this takes.
#[test]
fn a_worker_refuses_a_council_that_lacks_only_the_commit_that_it_has_just_settled() {
    transcript(async |system| {
        image(&system).await;
        let (world, members) = (&system.world, [0, 1, 2].map(CouncilId));
        let (old, witness) = (members.map(|it| world.disk(it).image()), system.slice_of(0).primary);
        members.into_iter().for_each(|member| world.cut(member, witness));
        add_and_commit(system.begin(0).await, vec![(0, 1)]).await.unwrap();
        sleep(Duration::from_millis(300)).await;
        world.running().into_iter().for_each(|node| world.cut_power(node));
        world.heal();

        let start_council = |images: [DiskImage; 3]| {
            for (member, image) in members.into_iter().zip(images) {
                world.kill(member);
                world.disk(member).restore(image);
            }
            let config = &system.settings.council;
            members
                .iter()
                .for_each(|&it| understudy_council::serve(&world.boot(it), config.clone()));
        };
        let current = members.map(|member| world.disk(member).image());
        start_council(old);
        let host = world.boot(witness);
        let started = on(&host, Worker::start(host.clone(), system.settings.clone())).join().await;
        assert!(matches!(started, Err(StartError::Council(CouncilError::WentBack(_)))));
        world.kill(witness);
        start_council(current);
    });
}
