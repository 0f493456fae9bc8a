//! Damage to one disk never costs the good copy on another.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use understudy_council::Positions;
use understudy_fallback::{
    DiskFull, DrainError, FilePath, Pinned, Role, Settings, SliceCopy, Ticket, directory_of,
    fail_over_from, note_failed_write,
};
use understudy_host::TAKEOVER_TIMEOUT;
use understudy_host::simulated::{DiskFaults, DiskImage, Scheduling};
use understudy_placement::{Epoch, Layout, NodeId, SliceId, WorkerId};

use crate::ledger::{FILES_KEPT, Ledger, Line, contents_of};
use crate::system::{System, milliseconds, run_with, seconds, small_settings};

/// The primary and the fallback of [`SLICE`], and its third worker if there are three workers.
const A: WorkerId = WorkerId(0);
const B: WorkerId = WorkerId(1);
const C: WorkerId = WorkerId(2);
const SLICE: SliceId = SliceId(0);

/// Runs `scenario` on a system that has been written for a while, and is now idle.
fn idle<Scenario: Future<Output = ()>>(workers: usize, scenario: impl Fn(System) -> Scenario) {
    idle_with(workers, Settings::default(), scenario);
}

fn idle_with<Scenario: Future<Output = ()>>(
    workers: usize,
    settings: Settings,
    scenario: impl Fn(System) -> Scenario,
) {
    run_with(1, Layout::even(workers, workers).unwrap(), settings, async |system| {
        system.stop_writing();
        sleep(seconds(1)).await;
        system.compact(A).await;
        scenario(system).await;
    });
}

impl System {
    pub fn copy_on(&self, worker: WorkerId) -> Arc<SliceCopy<Ledger>> {
        self.worker(worker).unwrap().copy(SLICE).unwrap().clone()
    }

    fn role_of(&self, worker: WorkerId) -> Role {
        *self.copy_on(worker).role().borrow()
    }

    pub fn files(&self, worker: WorkerId) -> Vec<FilePath> {
        self.copy_on(worker).inspect().files.clone()
    }

    /// Replaces all of the slice's files, and waits until the old ones are deleted. As with a
    /// compaction, the council records no position.
    pub async fn compact(&self, acting: WorkerId) {
        sleep(seconds(1)).await;
        let copy = self.copy_on(acting);
        for _ in 0..FILES_KEPT {
            let number = self.world.roll(0..=1 << 60);
            let file = format!("{}/{number:x}", directory_of(SLICE));
            let _pinned = copy.pin(vec![file.clone()]);
            let disk = self.hosts.lock()[&acting].disk.clone();
            disk.create(&file).unwrap().write_at(0, &contents_of(&file)).unwrap();
            understudy_fallback::ship(&copy, std::slice::from_ref(&file)).await.unwrap();
            let line = Line { number, file: Some(file), padding: Default::default() };
            let ticket = copy.primary(Epoch::default()).unwrap().append(line);
            copy.committed(ticket).await.unwrap();
        }
        sleep(seconds(8)).await;
    }

    pub fn delete(&self, worker: WorkerId, file: &str) {
        self.hosts.lock()[&worker].disk.remove(file).unwrap();
    }

    pub fn has_intact(&self, worker: WorkerId, files: &[FilePath]) -> bool {
        let image = self.world.disk(worker).image().0;
        files.iter().all(|file| image.get(file) == Some(&contents_of(file)))
    }

    /// Kills the worker, and gives it the log of `earlier` beside the files that it has now.
    fn cut_log_back(&self, worker: WorkerId, earlier: DiskImage) {
        self.world.kill(worker);
        let mut image = self.world.disk(worker).image();
        image.0.retain(|path, _| !path.starts_with("log/"));
        image.0.extend(earlier.0.into_iter().filter(|(path, _)| path.starts_with("log/")));
        self.world.disk(worker).restore(image);
    }

    async fn assert_both_have(&self, files: &[FilePath]) {
        self.until_serving().await;
        sleep(seconds(10)).await;
        for worker in [A, B] {
            assert_eq!(self.files(worker), files);
            assert!(self.has_intact(worker, files), "{worker} lacks a file");
        }
    }
}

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
fn a_restarted_worker_with_the_only_current_copy_is_not_drained() {
    idle(2, async |system| {
        system.world.kill(B);
        sleep(seconds(1)).await;
        system.boot(A);
        while system.worker(A).is_none() {
            sleep(milliseconds(1)).await;
        }
        assert_eq!(system.role_of(A), Role::Stale);
        assert!(system.worker(A).unwrap().drain().await.is_err());
    });
}

#[test]
fn an_evicted_worker_whose_survivor_is_lost_is_not_drained() {
    idle(2, async |system| {
        system.world.kill(B);
        sleep(seconds(1)).await;
        system.world.kill(A);
        system.boot(B);
        while system.worker(B).is_none() {
            sleep(milliseconds(1)).await;
        }
        assert!(system.worker(B).unwrap().drain().await.is_err());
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

fn scrubbing() -> Settings {
    Settings { scrub_rest: seconds(10), ..Settings::default() }
}

impl System {
    /// Flips bits all through the worker's files in `directory`.
    fn damage_all(&self, worker: WorkerId, directory: &str) {
        let disk = self.world.disk(worker);
        let mut files = disk.image().0;
        files.retain(|path, _| path.starts_with(directory));
        assert!(!files.is_empty());
        for (path, bytes) in files {
            (0..bytes.len()).step_by(20).for_each(|offset| disk.flip_bit(&path, offset));
        }
    }

    /// Destroys `lost`, and has `heir` bring the slice back whole from what is on the other disks.
    async fn assert_survives_loss_of(&self, lost: WorkerId, heir: WorkerId) {
        let (files, numbers) = (self.files(A), self.copy_on(A).inspect().numbers.clone());
        self.layout.workers().for_each(|worker| self.world.kill(worker));
        self.world.disk(lost).restore(DiskImage::default());
        self.layout.workers().for_each(|worker| self.boot(worker));
        self.assert_both_have(&files).await;
        assert_eq!(self.copy_on(heir).inspect().numbers, numbers);
    }
}

#[test]
fn the_scrub_makes_up_for_a_damaged_log_and_then_for_a_damaged_checkpoint() {
    idle_with(2, scrubbing(), async |system| {
        for directory in ["log/", "checkpoints/"] {
            system.damage_all(A, directory);
            sleep(seconds(30)).await;
        }
        system.assert_survives_loss_of(B, A).await;
    });
}

#[test]
fn the_scrub_repairs_what_a_third_worker_stores() {
    idle_with(3, scrubbing(), async |system| {
        system.world.kill(B);
        system.compact(A).await;
        sleep(seconds(20)).await;
        system.compact(A).await;
        for directory in ["log/", "third-copies/"] {
            system.damage_all(C, directory);
            sleep(seconds(30)).await;
        }
        system.assert_survives_loss_of(A, B).await;
    });
}

#[test]
fn the_scrub_reaches_the_last_file_of_a_worker_that_restarts_too_often_for_a_pass() {
    let bytes = contents_of("slice-0/0123456789abcde").len() as u64;
    let settings = Settings { scrub_bytes_per_second: bytes / 10, ..scrubbing() };
    idle_with(2, settings, async |system| {
        let files = system.files(A);
        system.world.kill(A);
        system.world.disk(A).lose_file("scrub");
        files.iter().for_each(|file| system.world.disk(A).flip_bit(file, 100));
        for _ in 0..3 * FILES_KEPT {
            system.boot(A);
            sleep(seconds(25)).await;
            system.world.kill(A);
        }
        assert!(system.has_intact(A, &files));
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

impl System {
    /// Writes a file on `A` and ships it. It stays pinned, and no entry names it yet.
    async fn ship(&self, file: &str, contents: &[u8]) -> Pinned {
        let (copy, files) = (self.copy_on(A), vec![file.to_owned()]);
        let pinned = copy.pin(files.clone());
        self.hosts.lock()[&A].disk.create(file).unwrap().write_at(0, contents).unwrap();
        understudy_fallback::ship(&copy, &files).await.unwrap();
        pinned
    }

    fn name(&self, file: &str) -> Ticket {
        let line = Line { number: 1, file: Some(file.to_owned()), padding: Default::default() };
        self.copy_on(A).primary(Epoch::default()).unwrap().append(line)
    }
}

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

#[test]
fn a_third_worker_whose_survivor_is_lost_is_not_drained() {
    run_with(1, Layout::even(4, 2).unwrap(), Settings::default(), async |system| {
        system.world.kill(B);
        sleep(seconds(3)).await;
        let third = system.third_worker(SLICE).await;
        system.world.kill(A);
        let outcome = system.worker(third).unwrap().drain().await;
        assert!(matches!(outcome, Err(DrainError::SurvivorIsLost { .. })), "{outcome:?}");
    });
}

#[test]
fn a_third_worker_that_is_to_move_waits_until_another_has_its_record() {
    run_with(1, Layout::even(4, 2).unwrap(), Settings::default(), async |system| {
        system.stop_writing();
        system.world.kill(B);
        sleep(seconds(3)).await;
        system.compact(A).await;
        let (third, files) = (system.third_worker(SLICE).await, system.files(A));
        let next = system.layout.slices_on(third).next().unwrap().peer_of(third);
        let slow = DiskFaults { sync_ms: 100..=100, ..DiskFaults::default() };
        system.world.disk(next).set_faults(slow);
        system.worker(third).unwrap().drain_for_move().await.unwrap();
        for lost in [third, A] {
            system.world.kill(lost);
            system.world.disk(lost).restore(DiskImage::default());
        }
        [A, B, third].into_iter().for_each(|worker| system.boot(worker));
        system.assert_both_have(&files).await;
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

/// Leaves `A` as the survivor, with a record on `C` that has a snapshot and later entries. Returns
/// a file that only the snapshot names, and one that an entry names.
async fn with_a_folded_record(system: &System) -> (FilePath, FilePath) {
    system.world.kill(B);
    system.compact(A).await;
    sleep(seconds(20)).await;
    let file = format!("{}/{}", directory_of(SLICE), "1".repeat(20));
    let _pinned = system.ship(&file, &contents_of(&file)).await;
    system.copy_on(A).committed(system.name(&file)).await.unwrap();
    (system.files(A).remove(0), file)
}

impl System {
    async fn commit_without_a_file(&self) {
        let (copy, line) =
            (self.copy_on(A), Line { number: 2, file: None, padding: Default::default() });
        let ticket = copy.primary(Epoch::default()).unwrap().append(line);
        copy.committed(ticket).await.unwrap();
        let mut positions = Positions::default();
        positions.note(SLICE, ticket.position());
        self.council().record(positions).await.unwrap();
    }

    /// The file and the offset at which `C`'s log first has the text.
    fn find_in_log(&self, text: &str) -> (String, usize) {
        let found = self.world.disk(C).image().0.into_iter().find_map(|(path, bytes)| {
            let offset = bytes.windows(text.len()).position(|it| it == text.as_bytes())?;
            path.starts_with("log/").then_some((path, offset))
        });
        found.unwrap()
    }

    /// Flips a bit in the entry of `C`'s log that names the file.
    fn damage_entry_that_names(&self, name: &str) {
        let (path, offset) = self.find_in_log(name);
        self.world.disk(C).flip_bit(&path, offset);
    }
}

fn stored(file: &str) -> String {
    format!("third-copies/{}", file.replace('/', "."))
}

fn stored_snapshot(system: &System) -> String {
    let prefix = stored(&format!("{}/snapshot", directory_of(SLICE)));
    system.world.disk(C).image().0.into_keys().find(|path| path.starts_with(&prefix)).unwrap()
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

impl System {
    /// Names a new file in an entry whose position the council does not record.
    async fn add_file(&self, number: usize) -> FilePath {
        let file = format!("{}/{number}", directory_of(SLICE));
        let _pinned = self.ship(&file, &contents_of(&file)).await;
        self.copy_on(A).committed(self.name(&file)).await.unwrap();
        file
    }

    /// The third worker restarts too, and so knows which files it has lost.
    async fn assert_takes_over_with(&self, files: Vec<FilePath>) {
        self.world.kill(A);
        self.world.kill(C);
        self.boot(C);
        self.boot(B);
        sleep(seconds(10)).await;
        assert_eq!((self.role_of(B), self.files(B)), (Role::Acting, files));
    }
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

/// Leaves `A` as the survivor, with a record whose snapshot names the file that is returned.
async fn fold_a_file(system: &System, commits: bool) -> FilePath {
    system.world.kill(B);
    sleep(seconds(2)).await;
    if commits {
        system.commit_without_a_file().await;
    }
    let file = system.add_file(0).await;
    sleep(seconds(20)).await;
    stored_snapshot(system);
    file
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

impl System {
    /// Waits for `B` to take over, and fails if requests would be refused meanwhile. Returns the
    /// time that it took.
    async fn assert_requests_wait(&self) -> Duration {
        let (began, observer) = (Instant::now(), self.hosts.lock()[&C].clone());
        while self.role_of(B) == Role::Stale {
            let is_down = observer.is_slice_down(&self.council().map(), SLICE);
            assert!(!is_down, "refused after {:?}", began.elapsed());
            sleep(milliseconds(100)).await;
        }
        began.elapsed()
    }

    /// Restarts `B` out of the other workers' reach. Each of its computations takes `step`.
    async fn boot_slow_and_apart(&self, step: Duration) {
        let step_ms = step.as_millis() as u64;
        for other in [A, C] {
            self.world.cut_one_way(B, other);
            self.world.cut_one_way(other, B);
        }
        self.world.set_scheduling(Scheduling { late_percent: 0, compute_ms: step_ms..=step_ms });
        self.boot(B);
        self.world.set_scheduling(Scheduling::default());
        while self.worker(B).is_none() {
            sleep(seconds(1)).await;
        }
    }
}

/// A long transaction is open. Before it a compaction has replaced a file, or else one is damaged.
fn assert_requests_wait_for_a_long_trial(needs_snapshot: bool, ends_whole: bool) {
    let settings = Settings { missed_change_budget: 64 << 20, ..small_settings() };
    idle_with(3, settings, async |system| {
        fold_a_file(&system, needs_snapshot).await;
        for number in (1..=FILES_KEPT).filter(|_| ends_whole) {
            system.add_file(number).await;
        }
        let earlier = system.files(A);
        let last = system.add_file(FILES_KEPT + 1).await;
        for _ in 0..40 {
            let line = Line { number: 3, file: None, padding: vec![7; 50_000].into() };
            let ticket = system.copy_on(A).primary(Epoch::default()).unwrap().append(line);
            system.copy_on(A).committed(ticket).await.unwrap();
        }
        sleep(seconds(10)).await;
        let files = if ends_whole { system.files(A) } else { earlier };
        if !ends_whole {
            system.world.disk(C).flip_bit(&stored(&last), 99);
        }
        system.world.kill(A);
        system.world.set_reply_rate(150_000);
        system.boot(B);
        sleep(seconds(1)).await;
        let took = system.assert_requests_wait().await;
        // The end of the record is read for the trial, and again if it is then followed.
        let readings = if ends_whole { 2 } else { 1 };
        assert!(took > readings * TAKEOVER_TIMEOUT, "it took only {took:?}");
        assert_eq!(system.files(B), files);
    });
}

#[test]
fn requests_wait_while_the_end_of_a_long_record_is_tried() {
    assert_requests_wait_for_a_long_trial(true, true);
}

#[test]
fn a_record_that_was_tried_from_its_snapshot_is_not_tried_again() {
    assert_requests_wait_for_a_long_trial(false, true);
}

#[test]
fn requests_wait_while_a_long_record_that_ends_in_damage_is_tried() {
    assert_requests_wait_for_a_long_trial(true, false);
}

#[test]
fn requests_wait_for_a_takeover_whose_every_step_is_slow() {
    for is_last_damaged in [false, true] {
        idle(3, async |system| {
            fold_a_file(&system, true).await;
            system.boot_slow_and_apart(TAKEOVER_TIMEOUT + seconds(1)).await;
            let files = system.files(A);
            if is_last_damaged {
                system.world.disk(C).flip_bit(&stored(&system.add_file(1).await), 99);
            }
            system.world.kill(A);
            system.world.heal();
            let took = system.assert_requests_wait().await;
            assert!(took > 2 * TAKEOVER_TIMEOUT, "it took only {took:?}");
            assert_eq!(system.files(B), files);
        });
    }
}

/// Each attempt fetches the damaged file again.
#[test]
fn requests_do_not_wait_for_slow_attempts_that_get_no_further() {
    idle(3, async |system| {
        let needed = fold_a_file(&system, false).await;
        system.commit_without_a_file().await;
        system.boot_slow_and_apart(seconds(2)).await;
        system.world.disk(C).flip_bit(&stored(&needed), 99);
        system.world.kill(A);
        system.world.heal();
        let observer = system.hosts.lock()[&C].clone();
        for tenth in 0..900 {
            let is_down = observer.is_slice_down(&system.council().map(), SLICE);
            assert!(is_down || tenth < 600, "not refused after {} s", tenth / 10);
            sleep(milliseconds(100)).await;
        }
    });
}

/// It runs for a twentieth of the time, and is never silent for long enough to count as down.
#[test]
fn requests_wait_for_a_takeover_by_a_worker_that_is_mostly_paused() {
    idle(3, async |system| {
        fold_a_file(&system, true).await;
        system.boot_slow_and_apart(milliseconds(100)).await;
        system.world.kill(A);
        system.world.heal();
        let throttle = async {
            loop {
                system.world.pause(B);
                sleep(milliseconds(2_850)).await;
                system.world.resume(B);
                sleep(milliseconds(150)).await;
            }
        };
        tokio::select! {
            biased;
            took = system.assert_requests_wait() => assert!(took > TAKEOVER_TIMEOUT),
            () = throttle => {}
        }
        system.world.resume(B);
    });
}

/// A worker that seems stuck answers no pings, unless it is taking over.
#[test]
fn requests_wait_for_a_takeover_that_holds_the_workers_thread() {
    idle(3, async |system| {
        fold_a_file(&system, true).await;
        system.boot_slow_and_apart(TAKEOVER_TIMEOUT).await;
        system.world.kill(A);
        system.world.heal();
        let hold = async {
            sleep(seconds(5)).await;
            system.world.hold(B);
            sleep(seconds(30)).await;
            system.world.resume(B);
        };
        let (took, ()) = tokio::join!(system.assert_requests_wait(), hold);
        assert!(took > seconds(35), "it took only {took:?}");
    });
}

#[test]
fn requests_do_not_wait_for_a_last_copy_whose_thread_is_stuck() {
    idle(2, async |system| {
        system.world.kill(B);
        sleep(seconds(5)).await;
        let observer = system.world.boot(NodeId::Operator);
        system.world.hold(A);
        for tenth in 0..200 {
            let is_down = observer.is_slice_down(&system.council().map(), SLICE);
            assert!(is_down || tenth < 150, "not refused after {} s", tenth / 10);
            assert!(!is_down || tenth > 80, "refused after {} s", tenth / 10);
            sleep(milliseconds(100)).await;
        }
        system.world.resume(A);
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
