//! Damage to one disk never costs the good copy on another.

mod draining;
mod records;
mod repair;
mod scrub;
mod takeover;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_council::Positions;
use understudy_fallback::{FilePath, Pinned, Role, Settings, SliceCopy, Ticket, directory_of};
use understudy_host::simulated::DiskImage;
use understudy_placement::{Epoch, Layout, SliceId, WorkerId};

use crate::ledger::{FILES_KEPT, Ledger, Line, contents_of};
use crate::system::{System, milliseconds, run_with, seconds};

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

impl System {
    /// Names a new file in an entry whose position the council does not record.
    async fn add_file(&self, number: usize) -> FilePath {
        let file = format!("{}/{number}", directory_of(SLICE));
        let _pinned = self.ship(&file, &contents_of(&file)).await;
        self.copy_on(A).committed(self.name(&file)).await.unwrap();
        file
    }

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
