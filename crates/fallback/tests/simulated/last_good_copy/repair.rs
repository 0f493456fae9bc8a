//! A copy that lacks a file or a part of its log is made whole, or gives up only what is nowhere.

use std::io::ErrorKind;

use tokio::time::sleep;
use understudy_fallback::{DiskFull, Role, directory_of, fail_over_from, note_failed_write};
use understudy_host::simulated::DiskFaults;

use super::{A, B, C, SLICE, idle};
use crate::ledger::contents_of;
use crate::system::{milliseconds, seconds};

#[test]
fn a_log_that_has_lost_a_compaction_waits_for_its_peer() {
    idle(3, async |system| {
        let earlier = system.world.disk(A).image();
        system.compact(A).await;
        let files = system.files(A);
        system.world.kill(B);
        system.cut_log_back(A, earlier);
        system.boot(A);
        sleep(seconds(20)).await;
        assert_eq!(system.role_of(A), Role::Stale);
        system.boot(B);
        system.assert_both_have(&files).await;
    });
}

#[test]
fn a_survivor_that_has_lost_a_compaction_waits_for_its_third_worker() {
    idle(3, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        let earlier = system.world.disk(A).image();
        system.compact(A).await;
        let files = system.files(A);
        system.world.kill(C);
        system.cut_log_back(A, earlier);
        system.boot(A);
        sleep(seconds(20)).await;
        assert_eq!(system.role_of(A), Role::Stale);
        system.boot(C);
        sleep(seconds(5)).await;
        system.boot(B);
        system.assert_both_have(&files).await;
    });
}

#[test]
fn two_restarted_copies_that_each_lack_a_file_make_each_other_whole() {
    idle(2, async |system| {
        let files = system.files(A);
        system.delete(A, &files[0]);
        system.delete(B, &files[1]);
        [A, B].into_iter().for_each(|worker| system.world.kill(worker));
        [A, B].into_iter().for_each(|worker| system.boot(worker));
        system.assert_both_have(&files).await;
    });
}

#[test]
fn a_returning_copy_takes_from_the_third_worker_what_the_survivor_cannot_give() {
    idle(3, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        let files = system.files(A);
        system.world.disk(A).flip_bit(&files[0], 100);
        system.delete(A, &files[1]);
        // The third worker asks meanwhile which files the survivor still needs.
        sleep(seconds(10)).await;
        system.boot(B);
        system.until_serving().await;
        assert!(system.has_intact(B, &files));
    });
}

#[test]
fn a_damaged_file_is_not_given_up_while_the_third_worker_is_down() {
    idle(3, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        let files = system.files(A);
        system.world.disk(A).flip_bit(&files[0], 100);
        system.world.kill(C);
        system.boot(B);
        sleep(seconds(10)).await;
        system.boot(C);
        system.until_serving().await;
        assert!(system.has_intact(B, &files));
    });
}

#[test]
fn a_survivor_repairs_a_file_from_the_third_worker() {
    idle(3, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        let files = system.files(A);
        system.world.disk(A).flip_bit(&files[0], 100);
        understudy_fallback::repair(&system.copy_on(A), &files[0]).await.unwrap();
        assert!(system.has_intact(A, &files));
    });
}

#[test]
fn a_returning_copy_stays_whole_while_it_fetches_files() {
    idle(2, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        let slow = DiskFaults { sync_ms: 100..=100, ..DiskFaults::default() };
        system.world.disk(B).set_faults(slow);
        system.boot(B);
        while system.worker(B).is_none() || system.role_of(B) == Role::Stale {
            assert!(system.worker(B).is_none() || system.has_intact(B, &system.files(B)));
            sleep(milliseconds(10)).await;
        }
    });
}

#[test]
fn a_file_that_exists_nowhere_stops_no_catch_up_and_what_it_replaced_is_set_aside() {
    idle(2, async |system| {
        let replaced = system.files(B);
        system.world.kill(B);
        system.compact(A).await;
        let files = system.files(A);
        system.delete(A, &files[0]);
        system.boot(B);
        system.until_serving().await;
        sleep(seconds(10)).await;
        assert!(system.has_intact(B, &files[1..]));
        let image = system.world.disk(B).image().0;
        for file in replaced {
            assert_eq!(image[&format!("set-aside/{}", file.replace('/', "."))], contents_of(&file));
        }

        [A, B].into_iter().for_each(|worker| system.world.cut_power(worker));
        [A, B].into_iter().for_each(|worker| system.boot(worker));
        system.until_serving().await;
    });
}

#[test]
fn files_are_set_aside_even_if_their_worker_restarts_first() {
    idle(2, async |system| {
        let replaced = system.files(B);
        system.world.kill(B);
        system.compact(A).await;
        system.delete(A, &system.files(A)[0]);
        system.boot(B);
        while system.worker(B).is_none() || system.role_of(B) == Role::Stale {
            sleep(milliseconds(1)).await;
        }
        system.world.cut_power(B);
        system.boot(B);
        sleep(seconds(30)).await;
        let image = system.world.disk(B).image().0;
        for file in replaced {
            let kept = image.get(&format!("set-aside/{}", file.replace('/', ".")));
            assert_eq!(kept, Some(&contents_of(&file)));
        }
    });
}

#[test]
fn a_survivor_ships_no_file_that_was_damaged_as_it_was_written() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        let (copy, file) = (system.copy_on(A), format!("{}/1", directory_of(SLICE)));
        let _pinned = copy.pin(vec![file.clone()]);
        let disk = system.hosts.lock()[&A].disk.clone();
        disk.create(&file).unwrap().write_at(0, &contents_of(&file)).unwrap();
        system.world.disk(A).flip_bit(&file, 100);
        assert!(understudy_fallback::ship(&copy, &[file]).await.is_err());
    });
}

#[test]
fn a_bad_sector_in_the_log_does_not_keep_a_worker_from_starting() {
    idle(2, async |system| {
        let files = system.files(A);
        system.world.kill(A);
        let disk = system.world.disk(A);
        let logs = disk.image().0.into_keys().filter(|path| path.starts_with("log/"));
        logs.for_each(|path| disk.make_unreadable(&path, 100));
        system.boot(A);
        system.assert_both_have(&files).await;
    });
}

#[test]
fn a_bad_sector_in_the_only_copy_of_a_file_stops_no_catch_up() {
    idle(2, async |system| {
        system.world.kill(B);
        sleep(seconds(1)).await;
        let file = format!("{}/{}", directory_of(SLICE), "1".repeat(100));
        let _pinned = system.ship(&file, &contents_of(&file)).await;
        system.copy_on(A).committed(system.name(&file)).await.unwrap();
        system.world.disk(A).make_unreadable(&file, 5_000);
        system.boot(B);
        system.until_serving().await;
        let mut readable = contents_of(&file);
        readable[4 << 10..8 << 10].fill(0);
        assert_eq!(system.world.disk(B).image().0[&file], readable);
    });
}

/// That may be the whole device, which may come back.
#[test]
fn a_file_of_which_nothing_can_be_read_is_not_given_up() {
    idle(2, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        let files = system.files(A);
        system.world.disk(A).make_unreadable(&files[0], 100);
        system.boot(B);
        sleep(seconds(20)).await;
        assert_eq!(system.role_of(B), Role::Stale);
        let disk = system.hosts.lock()[&A].disk.clone();
        disk.open(&files[0]).unwrap().write_at(0, &contents_of(&files[0])).unwrap();
        system.assert_both_have(&files).await;
    });
}

#[test]
fn a_file_that_stays_unreadable_on_a_working_disk_stops_no_catch_up() {
    idle(2, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        let files = system.files(A);
        system.world.disk(A).make_unreadable(&files[0], 100);
        system.boot(B);
        system.until_serving().await;
        assert!(system.has_intact(B, &files[1..]) && !system.has_intact(B, &files[..1]));
    });
}

/// Only a disk that had too few free bytes for a write must first get more of them.
#[test]
fn a_last_copy_that_lacked_only_inodes_has_room_as_soon_as_it_is_mended() {
    for creating_fails in [Some(ErrorKind::StorageFull), None] {
        idle(2, async |system| {
            system.world.kill(B);
            sleep(seconds(5)).await;
            let (copy, disk) = (system.copy_on(A), system.world.disk(A));
            disk.set_faults(DiskFaults { creating_fails, ..DiskFaults::default() });
            assert!(note_failed_write(&copy, &ErrorKind::StorageFull.into()));
            disk.set_faults(DiskFaults::default());
            sleep(seconds(1)).await;
            let has_room = fail_over_from(&copy, DiskFull(A)).await.is_ok();
            assert_eq!(has_room, creating_fails.is_some());
        });
    }
}
