//! No commit relies on a damaged record, and a third worker keeps what only it may have.

use tokio::time::{sleep, timeout};
use understudy_fallback::{Role, directory_of};
use understudy_host::simulated::DiskImage;
use understudy_placement::{Epoch, WorkerId};

use super::{A, B, C, SLICE, idle, idle_with, stored, stored_snapshot, with_a_folded_record};
use crate::ledger::{Line, contents_of};
use crate::system::{System, milliseconds, seconds, small_settings};

#[test]
fn a_third_worker_takes_no_entry_whose_file_the_survivor_cannot_open_just_then() {
    idle(3, async |system| {
        system.world.kill(B);
        system.world.kill(C);
        sleep(seconds(2)).await;
        let file = format!("{}/1", directory_of(SLICE));
        let _pinned = system.ship(&file, &contents_of(&file)).await;
        let ticket = system.name(&file);
        system.world.disk(A).refuse_to_open(&file, true);
        system.boot(C);
        sleep(seconds(3)).await;
        system.world.disk(A).refuse_to_open(&file, false);
        system.copy_on(A).committed(ticket).await.unwrap();
        system.assert_survives_loss_of(A, B).await;
    });
}

/// The summary of the first restart says that the record is whole, and the scrub knows only of the
/// batches that the second one could read.
#[test]
fn a_third_worker_that_restarts_on_a_damaged_log_renews_its_record() {
    idle(3, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        sleep(seconds(20)).await;
        system.compact(A).await;
        system.boot(C);
        sleep(seconds(3)).await;
        system.world.kill(C);
        system.damage_entry_that_names(&system.files(A)[0]);
        system.boot(C);
        sleep(seconds(20)).await;
        system.compact(A).await;
        system.assert_survives_loss_of(A, B).await;
    });
}

/// The survivor is lost straight after the first commit that relies on the restarted worker.
fn assert_third_worker_makes_good(damage: fn(&System, &str, &str)) {
    for survivor_restarts in [false, true] {
        idle(3, async |system| {
            let (folded, named) = with_a_folded_record(&system).await;
            // The summary that this start logs says that the record is whole.
            system.boot(C);
            sleep(seconds(3)).await;
            system.world.kill(C);
            damage(&system, &folded, &named);
            if survivor_restarts {
                system.boot(A);
                sleep(seconds(3)).await;
            }
            system.boot(C);
            system.commit_without_a_file().await;
            system.assert_survives_loss_of(A, B).await;
        });
    }
}

#[test]
fn nothing_is_committed_on_a_record_that_lost_an_entry_while_its_worker_was_down() {
    assert_third_worker_makes_good(|system, _, named| system.damage_entry_that_names(named));
}

#[test]
fn nothing_is_committed_on_a_record_that_lost_its_snapshot_while_its_worker_was_down() {
    assert_third_worker_makes_good(|it, _, _| it.world.disk(C).lose_file(&stored_snapshot(it)));
    assert_third_worker_makes_good(|it, _, _| it.world.disk(C).flip_bit(&stored_snapshot(it), 9));
}

#[test]
fn nothing_is_committed_on_a_record_whose_files_were_deleted_while_its_worker_was_down() {
    assert_third_worker_makes_good(|it, folded, _| it.world.disk(C).lose_file(&stored(folded)));
    assert_third_worker_makes_good(|it, _, named| it.world.disk(C).lose_file(&stored(named)));
}

#[test]
fn nothing_is_committed_on_a_record_whose_files_were_damaged_while_its_worker_was_down() {
    assert_third_worker_makes_good(|it, folded, _| it.world.disk(C).flip_bit(&stored(folded), 99));
    assert_third_worker_makes_good(|it, _, named| it.world.disk(C).flip_bit(&stored(named), 99));
}

#[test]
fn a_file_that_is_damaged_on_the_third_worker_and_on_the_survivor_holds_up_no_commit() {
    idle(3, async |system| {
        let (_, named) = with_a_folded_record(&system).await;
        system.world.disk(A).flip_bit(&named, 99);
        system.world.disk(C).flip_bit(&stored(&named), 200);
        system.boot(C);
        timeout(seconds(3), system.commit_without_a_file()).await.unwrap();
    });
}

#[test]
fn a_third_worker_keeps_no_damaged_file_because_it_cannot_open_the_replacement_just_then() {
    idle(3, async |system| {
        let (_, named) = with_a_folded_record(&system).await;
        let disk = system.world.disk(C);
        disk.flip_bit(&stored(&named), 200);
        disk.refuse_next_opens(&format!("{}.partial", stored(&named)), 1);
        system.boot(C);
        system.commit_without_a_file().await;
        assert_eq!(disk.refusals_left(), 0);
        assert!(disk.image().0[&stored(&named)] == contents_of(&named));
        system.assert_survives_loss_of(A, B).await;
    });
}

#[test]
fn the_only_intact_file_is_not_given_up_because_its_download_cannot_be_opened_just_then() {
    idle(3, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        let files = system.files(A);
        system.world.disk(A).flip_bit(&files[0], 99);
        system.world.disk(B).refuse_next_opens(&format!("{}.partial", files[0]), 2);
        system.boot(B);
        system.until_serving().await;
        assert_eq!(system.world.disk(B).refusals_left(), 0);
        assert!(system.has_intact(B, &files));
    });
}

/// The third worker's own slices fill its log, while the record stands still.
#[test]
fn damage_is_noticed_when_a_record_is_carried_forward() {
    idle_with(3, small_settings(), async |system| {
        let (_, named) = with_a_folded_record(&system).await;
        system.damage_entry_that_names(&named);
        system.quiet.lock().extend(system.slices_between(A, B));
        system.resume_writing();
        sleep(seconds(60)).await;
        system.stop_writing();
        system.commit_without_a_file().await;
        system.assert_survives_loss_of(A, B).await;
    });
}

/// Its third worker is then lost with its disk, so the record is made anew from what the survivor
/// believes its peer to have.
#[test]
fn a_survivor_that_was_completed_from_a_snapshot_still_knows_what_its_peer_lacks() {
    idle(3, async |system| {
        system.world.kill(B);
        sleep(seconds(2)).await;
        let old = system.world.disk(A).image();
        system.commit_without_a_file().await;
        system.compact(A).await;
        sleep(seconds(20)).await;
        system.commit_without_a_file().await;
        system.world.kill(A);
        system.world.disk(A).restore(old);
        system.boot(A);
        sleep(seconds(5)).await;
        system.world.kill(C);
        system.world.disk(C).restore(DiskImage::default());
        system.boot(C);
        system.commit_without_a_file().await;
        let (files, numbers) = (system.files(A), system.copy_on(A).inspect().numbers.clone());
        system.world.kill(A);
        system.boot(B);
        sleep(seconds(5)).await;
        assert_eq!(system.role_of(B), Role::Acting);
        assert_eq!(system.copy_on(B).inspect().numbers, numbers);
        assert!(system.has_intact(B, &files));
    });
}

/// The entry is appended after the returning copy has fetched the survivor's files, at each moment
/// of the rest of its catch-up. Its file never reaches the third worker.
#[test]
fn a_returning_copy_takes_no_entry_whose_file_only_the_survivor_has() {
    for delay_ms in (0..1_500).step_by(50) {
        idle(3, async |system| {
            system.world.kill(B);
            system.compact(A).await;
            system.commit_without_a_file().await;
            let file = format!("{}/1", directory_of(SLICE));
            let _pinned = system.ship(&file, &contents_of(&file)).await;
            // The third worker stays down for now, and returns without the file.
            system.world.kill(C);
            system.world.disk(C).lose_file(&stored(&file));
            system.world.set_latency_ms(30..=30);
            system.boot(B);
            sleep(milliseconds(delay_ms)).await;
            let Some(returning) = system.worker(B).map(|_| system.copy_on(B)) else { return };
            if system.role_of(B) != Role::Stale {
                return;
            }
            system.name(&file);
            while system.role_of(B) == Role::Stale && !returning.inspect().files.contains(&file) {
                sleep(milliseconds(1)).await;
            }
            system.world.kill(A);
            system.boot(C);
            sleep(seconds(10)).await;
            assert_eq!(system.role_of(B), Role::Acting, "after {delay_ms} ms");
        });
    }
}

/// The third worker asks every two seconds which of its files the survivor still has. The entry is
/// appended at each moment of that period.
#[test]
fn a_third_worker_keeps_a_shipped_file_that_the_survivor_cannot_open_just_then() {
    for delay_ms in (0..2_400).step_by(200) {
        idle(3, async |system| {
            system.world.kill(B);
            sleep(seconds(2)).await;
            let file = format!("{}/1", directory_of(SLICE));
            let _pinned = system.ship(&file, &contents_of(&file)).await;
            system.world.disk(A).refuse_to_open(&file, true);
            sleep(milliseconds(delay_ms)).await;
            let ticket = system.name(&file);
            system.world.disk(A).refuse_to_open(&file, false);
            system.copy_on(A).committed(ticket).await.unwrap();
            sleep(seconds(1)).await;
            system.assert_survives_loss_of(A, B).await;
        });
    }
}

/// The damage is to an entry of one of the third worker's own slices, which has another copy.
fn assert_record_outlives_damage_beside_it(damage: fn(&System, &str, usize)) {
    idle(4, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        sleep(seconds(20)).await;
        let own = system.layout.slices_on(C).find(|it| it.fallback == WorkerId(3)).unwrap();
        let copy = system.worker(C).unwrap().copy(own.id).unwrap().clone();
        let line = Line { number: 3, file: None, padding: "beside".repeat(2_000).into() };
        let ticket = copy.primary(Epoch::default()).unwrap().append(line);
        copy.committed(ticket).await.unwrap();
        system.commit_without_a_file().await;
        let (path, offset) = system.find_in_log("beside");
        damage(&system, &path, offset + 6_000);
        system.assert_survives_loss_of(A, B).await;
    });
}

#[test]
fn a_flipped_bit_elsewhere_in_a_third_workers_log_costs_no_record() {
    assert_record_outlives_damage_beside_it(|it, path, at| it.world.disk(C).flip_bit(path, at));
}

#[test]
fn a_bad_sector_elsewhere_in_a_third_workers_log_costs_no_record() {
    assert_record_outlives_damage_beside_it(|system, path, offset| {
        system.world.disk(C).make_unreadable(path, offset)
    });
}

/// Its successor has only the survivor's damaged file.
#[test]
fn a_third_worker_that_has_lost_a_record_keeps_its_files_until_the_slice_has_two_copies() {
    idle(4, async |system| {
        system.world.kill(B);
        system.compact(A).await;
        let files = system.files(A);
        system.world.disk(A).flip_bit(&files[0], 100);
        system.cut_log_back(C, DiskImage::default());
        sleep(seconds(3)).await;
        system.boot(C);
        sleep(seconds(10)).await;
        system.boot(B);
        system.until_serving().await;
        assert!(system.has_intact(B, &files));
        sleep(seconds(10)).await;
        assert!(system.world.disk(C).image().0.keys().all(|it| !it.starts_with("third-copies/")));
    });
}
