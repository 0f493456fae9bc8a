//! How far a takeover follows a record whose files are damaged, lost or cannot be opened.

use tokio::time::sleep;
use understudy_fallback::{Role, directory_of};

use super::{A, B, C, SLICE, fold_a_file, idle, stored};
use crate::ledger::{FILES_KEPT, contents_of};
use crate::system::{milliseconds, seconds};

#[test]
fn a_damaged_file_that_a_later_entry_drops_stops_no_takeover() {
    for is_bad_sector in [false, true] {
        idle(3, async |system| {
            system.world.kill(B);
            sleep(seconds(2)).await;
            let name = |number| format!("{}/{number}", directory_of(SLICE));
            for file in (0..=FILES_KEPT).map(name) {
                let _pinned = system.ship(&file, &contents_of(&file)).await;
                system.copy_on(A).committed(system.name(&file)).await.unwrap();
            }
            system.commit_without_a_file().await;
            match is_bad_sector {
                true => system.world.disk(C).make_unreadable(&stored(&name(0)), 99),
                false => system.world.disk(C).flip_bit(&stored(&name(0)), 99),
            }
            system.assert_survives_loss_of(A, B).await;
        });
    }
}

#[test]
fn a_takeover_stops_short_of_a_damaged_file_that_no_commit_relies_on() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        system.commit_without_a_file().await;
        let (files, file) = (system.files(A), format!("{}/1", directory_of(SLICE)));
        let _pinned = system.ship(&file, &contents_of(&file)).await;
        system.copy_on(A).committed(system.name(&file)).await.unwrap();
        system.world.disk(C).flip_bit(&stored(&file), 99);
        system.world.kill(A);
        system.boot(B);
        sleep(seconds(5)).await;
        assert_eq!((system.role_of(B), system.files(B)), (Role::Acting, files));
    });
}

#[test]
fn a_takeover_stops_short_of_a_lost_file_that_no_commit_relies_on() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        system.commit_without_a_file().await;
        let files = system.files(A);
        system.delete(C, &stored(&system.add_file(0).await));
        system.assert_takes_over_with(files).await;
    });
}

#[test]
fn a_takeover_that_passes_one_damaged_file_stops_short_of_the_next() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        let dropped = system.add_file(0).await;
        for number in 1..=FILES_KEPT {
            system.add_file(number).await;
        }
        system.commit_without_a_file().await;
        let files = system.files(A);
        for file in [dropped, system.add_file(FILES_KEPT + 1).await] {
            system.world.disk(C).flip_bit(&stored(&file), 99);
        }
        system.assert_takes_over_with(files).await;
    });
}

/// The third worker has rightly deleted the input of a compaction, whose output is damaged.
#[test]
fn a_takeover_stops_short_of_a_file_that_was_replaced_by_a_damaged_one() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        system.commit_without_a_file().await;
        let files = system.files(A);
        let input = system.add_file(0).await;
        for number in 1..FILES_KEPT {
            system.add_file(number).await;
        }
        let output = system.add_file(FILES_KEPT).await;
        system.delete(C, &stored(&input));
        system.world.disk(C).flip_bit(&stored(&output), 99);
        system.assert_takes_over_with(files).await;
    });
}

/// Open transactions keep their writes.
#[test]
fn a_takeover_goes_past_the_last_commit_and_a_damaged_file_that_is_dropped_later() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        system.commit_without_a_file().await;
        let dropped = system.add_file(0).await;
        for number in 1..=FILES_KEPT {
            system.add_file(number).await;
        }
        system.world.disk(C).flip_bit(&stored(&dropped), 99);
        system.assert_takes_over_with(system.files(A)).await;
    });
}

#[test]
fn a_takeover_stops_short_of_a_file_that_was_deleted_under_a_running_third_worker() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        system.commit_without_a_file().await;
        let files = system.files(A);
        system.delete(C, &stored(&system.add_file(0).await));
        system.world.kill(A);
        system.boot(B);
        sleep(seconds(10)).await;
        assert_eq!((system.role_of(B), system.files(B)), (Role::Acting, files));
    });
}

#[test]
fn a_copy_that_has_every_commit_takes_no_snapshot_that_names_a_lost_file() {
    idle(3, async |system| {
        let files = system.files(B);
        system.delete(C, &stored(&fold_a_file(&system, false).await));
        system.assert_takes_over_with(files).await;
    });
}

#[test]
fn a_copy_that_has_every_commit_takes_a_snapshot_whose_lost_file_is_dropped_later() {
    idle(3, async |system| {
        system.delete(C, &stored(&fold_a_file(&system, false).await));
        for number in 1..=FILES_KEPT {
            system.add_file(number).await;
        }
        system.assert_takes_over_with(system.files(A)).await;
    });
}

#[test]
fn a_copy_that_needs_a_snapshot_stops_between_its_lost_file_and_the_next() {
    idle(3, async |system| {
        system.delete(C, &stored(&fold_a_file(&system, true).await));
        for number in 1..=FILES_KEPT {
            system.add_file(number).await;
        }
        let files = system.files(A);
        system.delete(C, &stored(&system.add_file(FILES_KEPT + 1).await));
        system.assert_takes_over_with(files).await;
    });
}

/// The evicted copy or the third worker loses power at each moment of the takeover. The slice then
/// commits, and the old survivor returns with its longer log.
#[test]
fn a_crash_leaves_no_takeover_past_a_lost_file() {
    for (delay_ms, victim) in (0..600).step_by(20).flat_map(|it| [(it, B), (it, C)]) {
        idle(3, async |system| {
            let earliest = system.files(B);
            system.delete(C, &stored(&fold_a_file(&system, false).await));
            for number in 1..=FILES_KEPT + 1 {
                system.add_file(number).await;
            }
            let latest = system.files(A);
            let ends_whole = delay_ms % 40 == 0;
            if !ends_whole {
                system.world.disk(C).flip_bit(&stored(&latest[FILES_KEPT - 1]), 99);
            }
            system.world.kill(A);
            system.world.set_latency_ms(10..=10);
            system.boot(B);
            sleep(milliseconds(delay_ms)).await;
            system.world.cut_power(victim);
            system.boot(victim);
            sleep(seconds(10)).await;
            let files = if ends_whole { latest } else { earliest };
            let found = (system.role_of(B), system.files(B));
            assert_eq!(found, (Role::Acting, files.clone()), "{victim} after {delay_ms} ms");
            system.boot(A);
            system.assert_both_have(&files).await;
        });
    }
}

#[test]
fn a_takeover_stops_short_of_a_file_that_the_third_worker_cannot_open() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        system.commit_without_a_file().await;
        let files = system.files(A);
        system.world.disk(C).refuse_to_open(&stored(&system.add_file(0).await), true);
        system.world.kill(A);
        system.boot(B);
        sleep(seconds(1)).await;
        system.assert_requests_wait().await;
        assert_eq!(system.files(B), files);
    });
}

#[test]
fn a_takeover_goes_past_a_file_that_cannot_be_opened_and_is_dropped_later() {
    idle(3, async |system| {
        system.world.disk(C).refuse_to_open(&stored(&fold_a_file(&system, true).await), true);
        for number in 1..=FILES_KEPT {
            system.add_file(number).await;
        }
        system.commit_without_a_file().await;
        let files = system.files(A);
        system.world.kill(A);
        system.boot(B);
        sleep(seconds(5)).await;
        assert_eq!((system.role_of(B), system.files(B)), (Role::Acting, files));
    });
}

/// Open transactions keep their writes.
#[test]
fn a_takeover_waits_a_moment_for_a_file_that_cannot_be_opened() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        system.commit_without_a_file().await;
        let file = stored(&system.add_file(0).await);
        let files = system.files(A);
        system.world.disk(C).refuse_to_open(&file, true);
        system.world.kill(A);
        system.boot(B);
        sleep(seconds(1)).await;
        system.world.disk(C).refuse_to_open(&file, false);
        sleep(seconds(5)).await;
        assert_eq!((system.role_of(B), system.files(B)), (Role::Acting, files));
    });
}

/// A commit relies on the file, and a later one is lost. The copy must not go on to that one in the
/// meantime, even after a restart.
#[test]
fn a_takeover_succeeds_once_a_file_that_it_needs_can_be_opened_again() {
    for (is_folded, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        idle(3, async |system| {
            system.world.kill(B);
            sleep(seconds(2)).await;
            let needed = stored(&system.add_file(0).await);
            system.commit_without_a_file().await;
            sleep(seconds(if is_folded { 20 } else { 0 })).await;
            let files = system.files(A);
            system.delete(C, &stored(&system.add_file(1).await));
            system.world.disk(C).refuse_to_open(&needed, true);
            system.world.kill(A);
            for _ in 0..=u32::from(restarts) {
                system.boot(B);
                sleep(seconds(20)).await;
                assert_eq!(system.role_of(B), Role::Stale);
            }
            system.world.disk(C).refuse_to_open(&needed, false);
            sleep(seconds(5)).await;
            assert_eq!((system.role_of(B), system.files(B)), (Role::Acting, files.clone()));
            assert!(system.has_intact(B, &files));
        });
    }
}
