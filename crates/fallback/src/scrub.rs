//! Scrubbing: reads everything on the disk now and then, so that damage is found while there is
//! still a good copy to repair it from. The page cache could hide it, so that is emptied first.
//!
//! - The slices' files, and those stored as a third worker, are read in the order of their paths.
//!   A pass is paced to end by a deadline. It may take hours, so its place is kept on the disk, and
//!   a restart goes on from there.
//! - The log and the checkpoints are small, and are read in passes of their own. What they hold is
//!   also in memory, so new checkpoints repair them.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use understudy_formats::unseal;
use understudy_host::probe;

use crate::copy::SliceCopy;
use crate::copy::local::LocalCopies;
use crate::files::{repair, transfer};
use crate::log::{self, LogFile, Lsn};
use crate::machine::{FilePath, Machine, Role};
use crate::node::Node;
use crate::recovery::checkpoint::{self, CheckpointFile};
use crate::settings::Settings;
use crate::third_copy::stored_path;
use crate::third_worker;

/// Holds the path of the last file that was read, during a pass.
const PLACE: &str = "scrub";
/// The place is saved this many times in the length of a rest.
const SAVES_PER_REST: u32 = 10;
const EXHAUSTION_PAUSE: Duration = Duration::from_secs(1);

enum Scrubbed<'l, M: Machine> {
    Own(&'l SliceCopy<M>),
    /// A file of a third copy, by the name that entries give it.
    Stored(FilePath),
}

pub(crate) async fn scrub_files<M: Machine>(local: LocalCopies<M>) {
    let (node, rest) = (&local.node, local.node.settings.scrub_rest);
    let disk = node.host.disk.clone();
    let saved = node.host.compute(move || disk.read(PLACE)).await.ok().flatten();
    let mut place = saved.map(|path| String::from_utf8_lossy(&path).into_owned());
    loop {
        if place.is_none() {
            sleep(rest).await;
        }
        let mut saved_at = Instant::now();
        let after = place.take();
        let mut files = files_by_path(&local).await;
        let whole = total_bytes(&files);
        files.retain(|path, _| Some(path) > after.as_ref());
        let mut pace = Pace::new(&node.settings, total_bytes(&files), whole);
        for (path, (file, bytes)) in files {
            let began = Instant::now();
            transfer::forget_cached(node, &path).await;
            match file {
                Scrubbed::Own(copy) => scrub_own(copy, path.clone()).await,
                Scrubbed::Stored(file) => third_worker::scrub_stored(&local, file).await,
            }
            pace.wait_after(began, bytes).await;
            if saved_at.elapsed() > rest / SAVES_PER_REST {
                // A failure costs only some reading.
                _ = node.host.disk.replace(PLACE, path.into()).await;
                saved_at = Instant::now();
            }
        }
        let disk = node.host.disk.clone();
        _ = node.host.compute(move || disk.remove(PLACE)).await;
    }
}

/// Each file by its path, with its size.
type Files<'l, M> = BTreeMap<String, (Scrubbed<'l, M>, u64)>;

async fn files_by_path<M: Machine>(local: &LocalCopies<M>) -> Files<'_, M> {
    let mut files = BTreeMap::new();
    for copy in local.copies() {
        let named = Vec::from_iter(transfer::named_files(copy));
        let sizes = transfer::sizes_by_name(copy, named.clone()).await;
        for file in named {
            let bytes = sizes.get(&file).copied().unwrap_or(0);
            files.insert(file, (Scrubbed::Own(&**copy), bytes));
        }
    }
    for (file, &bytes) in &local.node.third_copies.lock().files {
        files.insert(stored_path(file), (Scrubbed::Stored(file.clone()), bytes));
    }
    files
}

fn total_bytes<M: Machine>(files: &Files<'_, M>) -> u64 {
    files.values().map(|(_, bytes)| bytes).sum()
}

/// Spreads what is left of a pass over the time that is left, so it makes up for any delay.
struct Pace {
    bytes_left: u64,
    deadline: Instant,
    least_bytes_per_second: u64,
}

impl Pace {
    /// A pass that is resumed has only its share of the time.
    fn new(settings: &Settings, bytes_left: u64, whole_bytes: u64) -> Pace {
        let whole_time = settings.scrub_period.saturating_sub(settings.scrub_rest);
        let time = whole_time.mul_f64(bytes_left as f64 / whole_bytes.max(1) as f64);
        let least_bytes_per_second = settings.scrub_bytes_per_second;
        Pace { bytes_left, deadline: Instant::now() + time, least_bytes_per_second }
    }

    /// Waits out the time of a file whose reading began at `began`.
    async fn wait_after(&mut self, began: Instant, bytes: u64) {
        let share = bytes as f64 / self.bytes_left.max(1) as f64;
        let by_deadline = self.deadline.saturating_duration_since(began).mul_f64(share);
        let slowest = Duration::from_secs_f64(bytes as f64 / self.least_bytes_per_second as f64);
        self.bytes_left -= bytes;
        sleep_until(began + by_deadline.min(slowest)).await;
    }
}

/// A file that cannot be repaired now is met again in the next pass.
///
/// A stale copy is read too, since it is half of its slice's second copy. The files that it lacks
/// are left to catch-up.
async fn scrub_own<M: Machine>(copy: &SliceCopy<M>, file: FilePath) {
    let _pinned = copy.pin(vec![file.clone()]);
    let is_lost = || *copy.role.borrow() != Role::Stale && transfer::is_named(copy, &file);
    if !copy.is_complete(&file) && !is_lost() {
        return;
    }
    let is_intact = loop {
        match transfer::is_intact(copy, &file).await {
            Ok(is_intact) => break is_intact,
            // No other file could be read either, and the next pass may be hours away.
            Err(_) => sleep(EXHAUSTION_PAUSE).await,
        }
    };
    if !is_intact {
        probe!("a scrub finds a damaged file");
        if let Err(error) = repair::repair(copy, &file).await {
            tracing::warn!(%error, "{file} is damaged, and cannot yet be replaced");
        }
    }
}

/// Whatever cannot be repaired now is met again in the next pass.
pub(crate) async fn scrub_log<M: Machine>(local: LocalCopies<M>) {
    let node = &local.node;
    loop {
        sleep(node.settings.scrub_rest).await;
        for copy in local.copies() {
            if !is_checkpoint_intact(copy).await {
                probe!("a scrub finds a damaged checkpoint");
                tracing::warn!("{} is damaged", checkpoint::path_of(copy.slice()));
                checkpoint::attempt(copy, false).await;
            }
        }
        let files = node.log.files.all();
        let bytes = files.iter().map(|file| file.bytes).sum();
        let mut pace = Pace::new(&node.settings, bytes, bytes);
        // Some of their batches may still be on their way to the disk.
        node.log.sync_all().await;
        for file in files {
            let began = Instant::now();
            let lost = lost_batches(node, &file).await;
            // A file that was trimmed meanwhile has lost nothing.
            if lost > 0 && node.log.files.all().iter().any(|kept| kept.name == file.name) {
                probe!("a scrub finds a damaged log");
                tracing::warn!("{} is damaged", file.name.path());
                if supersede(&local, &file).await {
                    node.log.files.forget_batches(file.name, lost);
                }
            }
            pace.wait_after(began, file.bytes).await;
        }
    }
}

async fn is_checkpoint_intact<M: Machine>(copy: &SliceCopy<M>) -> bool {
    let checkpointed = copy.checkpointed.lock().await;
    if *checkpointed == Lsn::default() {
        return true;
    }
    let (disk, path) = (copy.node.host.disk.clone(), checkpoint::path_of(copy.slice()));
    let read = move || {
        disk.forget_cached(&path);
        let sealed = disk.read(&path).ok()??;
        let found = unseal::<CheckpointFile>(&sealed).ok()?.checkpoint;
        Some((found.slice, found.replay_from))
    };
    copy.node.host.compute(read).await == Some((copy.slice(), *checkpointed))
}

async fn lost_batches(node: &Node, file: &LogFile) -> usize {
    let (disk, name) = (node.host.disk.clone(), file.name);
    let count = move || {
        disk.forget_cached(&name.path());
        Some(log::batches(&disk.read(&name.path()).ok()??, name).count())
    };
    file.batches.saturating_sub(node.host.compute(count).await.unwrap_or(0))
}

/// Writes afresh all that recovery or a takeover would need from the file. Returns false if some of
/// it must wait.
async fn supersede<M: Machine>(local: &LocalCopies<M>, file: &LogFile) -> bool {
    let (node, mut is_complete) = (&local.node, true);
    for slice in file.contents.slices() {
        is_complete &= match local.copy(slice) {
            Some(copy) => {
                let from = *copy.checkpointed.lock().await;
                !file.contents.has_record_from(slice, from)
                    || checkpoint::attempt(copy, false).await
            }
            None => {
                let after = node.third_copies.lock().span(slice).map(|span| span.after);
                !after.is_some_and(|after| file.contents.has_entry_after(slice, after.index))
                    || third_worker::mend_record(local, slice).await
            }
        };
    }
    // What was lost may have said where a stored record begins.
    node.log_summary(node.log.files.all()[0].name.number).await;
    is_complete
}
