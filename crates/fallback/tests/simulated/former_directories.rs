//! A worker's former directory goes only when all that it holds is intact on two other disks.

use std::sync::Arc;

use tokio::time::sleep;
use understudy_fallback::{Examination, FormerDirectory, Machine, Need, Settings};
use understudy_host::Bug;
use understudy_host::simulated::LeftBehind;
use understudy_placement::{Layout, NodeId, SliceId, WorkerId};

use crate::ledger::Ledger;
use crate::system::{System, run_with, seconds};

/// The primary and the fallback of the first slice.
const A: WorkerId = WorkerId(0);
const B: WorkerId = WorkerId(1);

/// Runs `scenario` on two idle clusters of two.
fn idle<Scenario: Future>(scenario: impl FnOnce(System) -> Scenario) -> Scenario::Output {
    run_with(1, Layout::even(4, 2).unwrap(), Settings::default(), async |system| {
        system.stop_writing();
        system.compact(A).await;
        scenario(system).await
    })
}

async fn examine(
    system: &System,
    left: &LeftBehind,
    worker: WorkerId,
    bug: Option<Bug>,
) -> Result<Examination, Need> {
    bug.inspect(|&bug| system.world.plant(bug));
    let (host, council) = (system.world.boot(NodeId::Operator), system.council().clone());
    let disk = system.world.mount(left, host.node);
    let directory =
        FormerDirectory { host, system: council.system(), council, worker, disk: disk.clone() };
    directory.examine(Arc::new(move |file, path| Ledger::is_intact(&disk, file, path))).await
}

#[test]
fn the_only_intact_copy_of_a_file_is_given_to_both_workers_first() {
    let is_intact_once_it_may_go = |bug| {
        idle(async |system| {
            let (files, left) = (system.files(A), system.world.leave_behind(B.into()));
            system.world.disk(A).flip_bit(&files[0], 100);
            system.delete(A, &files[1]);
            system.boot(B);
            system.until_serving().await;
            examine(&system, &left, B, bug).await.unwrap().require_redundant().await.unwrap();
            system.has_intact(A, &files) && system.has_intact(B, &files)
        })
    };
    let outcomes = [None, Some(Bug::DeleteFormerFilesUnread)].map(is_intact_once_it_may_go);
    assert_eq!(outcomes, [true, false]);
}

#[test]
fn a_directory_stays_if_it_has_commits_that_a_salvage_gave_up() {
    run_with(1, Layout::even(2, 2).unwrap(), Settings::default(), async |system| {
        system.world.kill(A);
        sleep(seconds(2)).await;
        system.world.kill(B);
        let left = system.world.leave_behind(B.into());
        system.boot(A);
        sleep(seconds(3)).await;
        for slice in [0, 1].map(SliceId) {
            let copy = system.worker(A).unwrap().copy(slice).unwrap().clone();
            let agreed = understudy_fallback::assess(&copy).await.unwrap();
            system.forget_what_counted(slice);
            understudy_fallback::salvage(&copy, agreed, Default::default(), |_, _| None)
                .await
                .unwrap();
        }
        system.boot(B);
        system.until_serving().await;
        system.stop_writing();
        sleep(seconds(2)).await;
        let need = examine(&system, &left, B, None).await.unwrap().require_redundant().await;
        assert!(matches!(need, Err(Need::GivenUp(_))), "{need:?}");
    })
}

#[test]
fn the_inputs_of_a_file_that_is_lost_stay_while_it_is_named() {
    idle(async |system| {
        let left = system.world.leave_behind(B.into());
        system.boot(B);
        system.until_serving().await;
        system.compact(A).await;
        let file = system.files(A).remove(0);
        [A, B].into_iter().for_each(|worker| system.delete(worker, &file));
        let mut examination = examine(&system, &left, B, None).await.unwrap();
        assert_eq!(examination.require_redundant().await, Err(Need::Damaged { file, worker: A }));
        system.compact(A).await;
        assert_eq!(examination.require_redundant().await, Ok(()));
    });
}

#[test]
fn a_third_workers_record_stays_until_its_slice_has_two_copies() {
    let may_go_with_one_copy = |bug| {
        idle(async |system| {
            system.world.kill(B);
            sleep(seconds(3)).await;
            let third = system.third_worker(SliceId(0)).await;
            let left = system.world.leave_behind(third.into());
            system.boot(third);
            sleep(seconds(10)).await;
            assert!(system.worker(third).unwrap().status().serving);
            let mut examination = examine(&system, &left, third, bug).await.unwrap();
            let may_go = examination.require_redundant().await.is_ok();
            system.boot(B);
            system.until_serving().await;
            assert_eq!(examination.require_redundant().await, Ok(()));
            may_go
        })
    };
    assert_eq!([None, Some(Bug::DeleteFormerRecord)].map(may_go_with_one_copy), [false, true]);
}

#[test]
fn another_workers_files_stay() {
    idle(async |system| {
        let left = system.world.leave_behind(B.into());
        let refusal = examine(&system, &left, A, None).await.err();
        assert_eq!(refusal, Some(Need::Foreign(B.to_string())));
    });
}
