//! Seeding: copying a worker's files to the machine that it is about to move to, while it serves.
//!
//! The copier has no role in any slice, so nobody waits for it. It fills one folder in the worker's
//! future directory, and catch-up takes from there whatever the primary still names.
//!
//! Catch-up does not read those files, since the slice has one copy meanwhile. That rests on two
//! premises. A file gets its name in the folder only once it is complete, synced and checked. And
//! within one system, after which the folder is named, a name never stands for other contents.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use understudy_council::{Client, SeedProgress};
use understudy_host::codec::decode;
use understudy_host::{Bug, Disk, Host, SystemId, probe};
use understudy_placement::{Roles, SliceId, WorkerId};

use super::transfer::{self, CHUNK_BYTES, MAX_CONCURRENT_CHUNKS, SYNC_EVERY_BYTES};
use crate::copy::SliceCopy;
use crate::durable::Durably;
use crate::error::FileError;
use crate::machine::{FilePath, Machine, directory_of};
use crate::messages::{BadSectors, Chunk, Request};
use crate::node::long_replies::fetch_reply;
use crate::node::rebuild::Pace;

/// How the name of a folder of seeds begins.
pub const SEED_PREFIX: &str = "seed-";

const MAX_CONCURRENT_FILES: usize = 4;
const ANSWER_LIMIT: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(500);
/// What was written during a pass this short takes catch-up no longer.
const SHORT_PASS: Duration = Duration::from_secs(2);
/// A worker that is written faster than the rate would never be ready, so later passes ignore it.
const PACED_PASSES: u32 = 3;
/// After so many whole passes, more would leave no less.
const MAX_PASSES: u32 = 10;

/// Says whether what is at a path passes the checksums of the file with a name, which comes first.
pub type FileCheck = Arc<dyn Fn(&str, &str) -> io::Result<bool> + Send + Sync>;

/// Copies one worker's files. Only one at a time may run on a directory.
pub struct Seeder {
    /// Its network and its threads are used, but not its disk.
    pub host: Host,
    /// Says which copies are current.
    pub council: Client,
    /// The council's.
    pub system: SystemId,
    /// The worker that is to move.
    pub worker: WorkerId,
    /// The directory that it will have.
    pub disk: Arc<dyn Disk>,
    /// How much of that disk must stay free.
    pub reserve_bytes: u64,
    /// Spares the workers that it reads from.
    pub bytes_per_second: u64,
    /// Where it reports.
    pub progress: watch::Sender<SeedProgress>,
}

struct Wanted {
    file: FilePath,
    bytes: u64,
    slice: SliceId,
    roles: Roles,
}

/// What came of asking for a file.
#[derive(Clone, Copy, PartialEq)]
enum Fetched {
    Intact,
    /// All of it came, and it fails its checksums.
    Damaged,
    /// As when it has been compacted away.
    Incomplete,
}

/// The name of the folder, within the worker's directory.
pub fn seed_folder(system: SystemId) -> String {
    format!("{SEED_PREFIX}{:016x}", system.0)
}

fn seed_path(system: SystemId, file: &str) -> String {
    format!("{}/{}", seed_folder(system), file.replace('/', "."))
}

/// Asks a worker from outside. `None` if it does not answer.
pub(crate) async fn ask<Reply: DeserializeOwned>(
    host: &Host,
    worker: WorkerId,
    slice: SliceId,
    request: Request,
) -> Option<Reply> {
    let reply = timeout(ANSWER_LIMIT, fetch_reply(host, worker, slice, request)).await;
    decode(&reply.ok()?.ok()?).ok()
}

impl Seeder {
    /// Keeps the folder up to date until it is dropped. It returns only if its own disk fails or is
    /// too small, and has then reported that.
    pub async fn run(self, is_intact: FileCheck) {
        let Err(error) = self.keep_up(&is_intact).await;
        // The disk may be shared with workers, which have more use for the room.
        _ = self.keep_only(&BTreeMap::new());
        let failure = Some(error.to_string());
        self.progress.send_replace(SeedProgress { failure, ..Default::default() });
    }

    async fn keep_up(&self, is_intact: &FileCheck) -> io::Result<Infallible> {
        // Files that are damaged in both copies are left to catch-up, which takes them as they are.
        let (mut passes, mut damaged) = (0, BTreeSet::new());
        loop {
            let (began, mut is_whole) = (Instant::now(), false);
            if let Some(mut wanted) = self.list().await {
                wanted.retain(|path, _| !damaged.contains(path));
                let pace = (passes < PACED_PASSES).then(Pace::default);
                is_whole = self.pass(wanted, &mut damaged, pace.as_ref(), is_intact).await?;
                passes += 1;
            }
            let is_ready = is_whole && (began.elapsed() < SHORT_PASS || passes >= MAX_PASSES);
            self.progress.send_modify(|progress| progress.is_ready = is_ready);
            sleep(PAUSE).await;
        }
    }

    /// The files of the worker's slices, by their paths in the folder, if every primary answers.
    async fn list(&self) -> Option<BTreeMap<String, Wanted>> {
        let (map, mut wanted) = (self.council.refresh_map().await.ok()?, BTreeMap::new());
        for slice in Vec::from_iter(map.layout.slices_on(self.worker).map(|slice| slice.id)) {
            let roles = *map.roles(slice);
            let sizes: BTreeMap<FilePath, u64> =
                ask(&self.host, roles.acting.worker, slice, Request::NamedFiles).await?;
            // Any other copy names no files.
            ask::<bool>(&self.host, roles.acting.worker, slice, Request::IsActing)
                .await?
                .then_some(())?;
            for (file, bytes) in sizes {
                wanted.insert(seed_path(self.system, &file), Wanted { file, bytes, slice, roles });
            }
        }
        Some(wanted)
    }

    /// Gives whether the folder now has all that is wanted, but for what it adds to `damaged`.
    async fn pass(
        &self,
        mut wanted: BTreeMap<String, Wanted>,
        damaged: &mut BTreeSet<String>,
        pace: Option<&Pace>,
        is_intact: &FileCheck,
    ) -> io::Result<bool> {
        let size = |files: &BTreeMap<_, Wanted>| files.values().map(|it| it.bytes).sum::<u64>();
        let (total, present) = (size(&wanted), self.keep_only(&wanted)?);
        wanted.retain(|path, _| !present.contains(path));
        let lacking = size(&wanted);
        self.progress.send_modify(|progress| {
            (progress.copied_bytes, progress.total_bytes) = (total - lacking, total);
            progress.is_ready &= lacking / SHORT_PASS.as_secs() <= self.bytes_per_second;
        });
        self.require_room(lacking)?;
        let obtain = |(path, wanted): (String, Wanted)| async move {
            // Others may be filling the same disk.
            self.require_room(wanted.bytes)?;
            let mut damaged_copies = 0;
            for source in Vec::from_iter(wanted.roles.copies()) {
                match self.fetch(source.worker, &wanted, &path, pace, is_intact).await? {
                    Fetched::Intact => return Ok((path, Fetched::Intact)),
                    Fetched::Damaged => damaged_copies += 1,
                    Fetched::Incomplete => {}
                }
            }
            Ok((path, if damaged_copies == 2 { Fetched::Damaged } else { Fetched::Incomplete }))
        };
        let fetched = stream::iter(wanted).map(obtain).buffer_unordered(MAX_CONCURRENT_FILES);
        let note = |is_whole, (path, outcome)| {
            damaged.extend((outcome == Fetched::Damaged).then_some(path));
            std::future::ready(Ok(is_whole && outcome != Fetched::Incomplete))
        };
        fetched.try_fold(true, note).await
    }

    /// Deletes the folder's other files, which include any that were left half written.
    fn keep_only(&self, wanted: &BTreeMap<String, Wanted>) -> io::Result<BTreeSet<String>> {
        let folder = seed_folder(self.system);
        let paths = self.disk.list(&folder)?.into_iter().map(|name| format!("{folder}/{name}"));
        let (kept, others): (BTreeSet<_>, _) = paths.partition(|it| wanted.contains_key(it));
        others.iter().try_for_each(|path| self.disk.remove(path))?;
        Ok(kept)
    }

    fn require_room(&self, bytes: u64) -> io::Result<()> {
        let (free, needed) = (self.disk.free_bytes()?, bytes.saturating_add(self.reserve_bytes));
        if free >= needed {
            return Ok(());
        }
        let (free, needed) = (free >> 20, needed.div_ceil(1 << 20));
        Err(io::Error::other(format!(
            "its disk is too full, with {free} MiB free where the files and twice disk_reserve \
             need {needed} MiB"
        )))
    }

    async fn fetch(
        &self,
        source: WorkerId,
        wanted: &Wanted,
        path: &str,
        pace: Option<&Pace>,
        is_intact: &FileCheck,
    ) -> io::Result<Fetched> {
        // A copier that was dropped may still have a write under way, so no name is used twice.
        let partial = match self.host.planted(Bug::SeedUnderFinalName) {
            true => path.to_owned(),
            false => transfer::partial_path(&format!("{path}.{:x}", self.host.random())),
        };
        let (target, mut copied) = (self.disk.create(&partial)?, 0);
        probe!("a copier begins a file");
        let read = |offset| {
            let (file, bad_sectors) = (wanted.file.clone(), BadSectors::Fail);
            let request = Request::Read { file, offset, bad_sectors };
            ask::<Result<Chunk, String>>(&self.host, source, wanted.slice, request)
        };
        let offsets = (0..wanted.bytes).step_by(CHUNK_BYTES as usize);
        let mut chunks = stream::iter(offsets).map(read).buffered(MAX_CONCURRENT_CHUNKS);
        while let Some(Some(Ok(Chunk { bytes, .. }))) = chunks.next().await {
            let (offset, length) = (copied, bytes.len() as u64);
            copied += length;
            if copied == wanted.bytes || copied % SYNC_EVERY_BYTES == 0 {
                target.write_and_sync(offset, bytes).await?;
            } else {
                let target = target.clone();
                self.host.compute(move || target.write_at(offset, &bytes)).await?;
            }
            self.progress.send_modify(|progress| progress.copied_bytes += length);
            if let Some(pace) = pace {
                pace.keep_to(self.bytes_per_second, length).await;
            }
        }
        let (is_intact, file, written) = (is_intact.clone(), wanted.file.clone(), partial.clone());
        if copied == wanted.bytes && self.host.compute(move || is_intact(&file, &written)).await? {
            probe!("a file is seeded");
            return self.disk.rename(&partial, path).map(|()| Fetched::Intact);
        }
        self.progress.send_modify(|progress| progress.copied_bytes -= copied);
        self.disk.remove(&partial)?;
        Ok(if copied == wanted.bytes { Fetched::Damaged } else { Fetched::Incomplete })
    }
}

/// Makes those of the files complete that were seeded for this worker.
pub(crate) async fn take_seeded<M: Machine>(
    copy: &SliceCopy<M>,
    mut files: Vec<FilePath>,
) -> Result<(), FileError> {
    let (host, seats) = (&copy.node.host, copy.node.council.seats());
    let Some(system) = seats.system.filter(|_| seats.is_rebuilding(host.node)) else {
        return Ok(());
    };
    files.retain(|file| transfer::owns(copy, file));
    let (mut locks, mut lacking) = (Vec::new(), Vec::new());
    for file in &files {
        locks.push(transfer::lock_file(copy, file).await);
        lacking.extend((!copy.is_complete(file)).then(|| file.clone()));
    }
    let (disk, count) = (host.disk.clone(), lacking.len());
    let take = move || {
        lacking.retain(|file| {
            let seed = seed_path(system, file);
            !transfer::is_absent(&*disk, &seed) && disk.rename(&seed, file).is_ok()
        });
        lacking
    };
    let taken = host.compute_over(count, take).await;
    if !taken.is_empty() {
        probe!("catch-up takes seeded files");
        let directory = directory_of(copy.slice.id);
        let synced = host.durably(host.disk.sync_directory(&directory)).await;
        synced.map_err(|error| transfer::disk_error(&copy.node, &directory, error))?;
        tracing::info!(slice = %copy.slice.id, "{} of {count} files were seeded", taken.len());
        copy.files.lock().complete.extend(taken);
    }
    Ok(())
}
