//! A disk in memory that keeps apart what was written and what was synced, and can misbehave.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Dice;
use super::process::Process;
use crate::{Disk, File};

/// A power cut keeps or loses each sector of an unsynced write separately.
const SECTOR_BYTES: usize = 512;
const EIO: i32 = 5;
const EMFILE: i32 = 24;

#[derive(Clone, Debug)]
pub struct DiskFaults {
    pub sync_ms: RangeInclusive<u64>,
    /// A failed sync, as on Linux, leaves its writes readable but never makes them durable.
    pub syncs_fail: bool,
    pub capacity_bytes: u64,
    /// No file can be created, and this is the error. The files that exist still work.
    pub creating_fails: Option<io::ErrorKind>,
}

impl Default for DiskFaults {
    fn default() -> Self {
        DiskFaults {
            sync_ms: 0..=2,
            syncs_fail: false,
            capacity_bytes: 1 << 40,
            creating_fails: None,
        }
    }
}

/// Every file's bytes at one moment. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct DiskImage(pub BTreeMap<String, Vec<u8>>);

/// The device, which outlives the processes that use it. Clones share everything.
#[derive(Clone)]
pub struct SimulatedDisk {
    device: Arc<Mutex<Device>>,
    dice: Dice,
}

#[derive(Default)]
struct Device {
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    faults: DiskFaults,
    syncs: u64,
    /// For some paths, how many attempts to open them are yet to fail.
    refusals: BTreeMap<String, u32>,
}

type Inode = Arc<Mutex<Contents>>;

#[derive(Default)]
struct Contents {
    cached: Vec<u8>,
    durable: Vec<u8>,
    /// Numbered, so that a sync covers exactly the edits made before it began.
    unsynced: BTreeMap<u64, Edit>,
    edits: u64,
    /// A byte that the device cannot read until it is written again.
    unreadable: Option<usize>,
    cannot_be_opened: bool,
    /// A byte that is damaged on the device, and not yet in the cache.
    rotten: Option<usize>,
}

enum Edit {
    Write(usize, Vec<u8>),
    Resize(usize),
}

impl Edit {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Edit::Resize(size) => file.resize(*size, 0),
            Edit::Write(offset, bytes) => {
                let end = offset + bytes.len();
                file.resize(file.len().max(end), 0);
                file[*offset..end].copy_from_slice(bytes);
            }
        }
    }
}

impl Contents {
    /// Returns true if some of what had been written is lost.
    fn lose_unsynced(&mut self, dice: &Dice) -> bool {
        for edit in std::mem::take(&mut self.unsynced).into_values() {
            match (dice.roll(0..=2), edit) {
                (0, edit) => edit.apply(&mut self.durable),
                (1, Edit::Write(offset, bytes)) => {
                    crate::probe!("disk: a write is torn");
                    for (nth, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                        let kept = [0, sector.len(), dice.roll(0..=sector.len() as u64) as usize];
                        let kept = &sector[..kept[dice.roll(0..=2) as usize]];
                        Edit::Write(offset + nth * SECTOR_BYTES, kept.to_vec())
                            .apply(&mut self.durable);
                    }
                }
                _ => crate::probe!("disk: an unsynced write is lost"),
            }
        }
        std::mem::replace(&mut self.cached, self.durable.clone()) != self.durable
    }
}

impl Device {
    fn free_bytes(&self) -> u64 {
        let used: usize = self.names.values().map(|inode| inode.lock().cached.len()).sum();
        self.faults.capacity_bytes.saturating_sub(used as u64)
    }
}

impl SimulatedDisk {
    pub(super) fn new(dice: Dice) -> SimulatedDisk {
        SimulatedDisk { device: Arc::default(), dice }
    }

    pub(super) fn mount(&self, process: Arc<Process>) -> Arc<dyn Disk> {
        Arc::new(Mount { disk: self.clone(), process, syncs: Arc::default() })
    }

    pub(super) fn lose_unsynced(&self) {
        let mut device = self.device.lock();
        let paths: BTreeSet<String> =
            device.names.keys().chain(device.durable_names.keys()).cloned().collect();
        let survivor = |path: String| {
            let names =
                if self.dice.roll(0..=1) == 0 { &device.names } else { &device.durable_names };
            let inode = names.get(&path)?.clone();
            if inode.lock().lose_unsynced(&self.dice) {
                // The simulator learns from this line which files a power cut has damaged.
                tracing::debug!(torn_file = path);
            }
            Some((path, inode))
        };
        let survivors: BTreeMap<_, _> = paths.into_iter().filter_map(survivor).collect();
        (device.names, device.durable_names) = (survivors.clone(), survivors);
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        self.device.lock().faults = faults;
    }

    /// Whether it has been given any fault but slowness.
    pub fn is_failing(&self) -> bool {
        let faults = &self.device.lock().faults;
        faults.syncs_fail
            || faults.creating_fails.is_some()
            || faults.capacity_bytes < DiskFaults::default().capacity_bytes
    }

    /// How many syncs have been asked of it.
    pub fn syncs(&self) -> u64 {
        self.device.lock().syncs
    }

    pub fn image(&self) -> DiskImage {
        let device = self.device.lock();
        DiskImage(
            device
                .names
                .iter()
                .map(|(path, inode)| (path.clone(), inode.lock().cached.clone()))
                .collect(),
        )
    }

    /// Swaps in an old or empty disk. The node should be dead.
    pub fn restore(&self, image: DiskImage) {
        let inode = |bytes: Vec<u8>| Contents {
            cached: bytes.clone(),
            durable: bytes,
            ..Contents::default()
        };
        let names =
            image.0.into_iter().map(|(path, bytes)| (path, Arc::new(Mutex::new(inode(bytes)))));
        let mut device = self.device.lock();
        device.names = names.collect();
        device.durable_names = device.names.clone();
    }

    /// Removes the file, as a careless operator might.
    pub fn lose_file(&self, path: &str) {
        let mut device = self.device.lock();
        device.names.remove(path);
        device.durable_names.remove(path);
    }

    /// Makes every read of one byte of the file fail, as a bad sector does.
    pub fn make_unreadable(&self, path: &str, offset: usize) {
        self.device.lock().names[path].lock().unreadable = Some(offset);
    }

    /// Makes opening the file fail, or succeed again, as a shortage of descriptors does.
    pub fn refuse_to_open(&self, path: &str, refuses: bool) {
        self.device.lock().names[path].lock().cannot_be_opened = refuses;
    }

    /// The same for the next few attempts to open whatever file has the path, now or later.
    pub fn refuse_next_opens(&self, path: &str, count: u32) {
        self.device.lock().refusals.insert(path.to_owned(), count);
    }

    /// How many of those attempts have yet to be made.
    pub fn refusals_left(&self) -> u32 {
        self.device.lock().refusals.values().sum()
    }

    /// Flips one bit, if the file has it.
    pub fn flip_bit(&self, path: &str, offset: usize) {
        let Some(inode) = self.device.lock().names.get(path).cloned() else { return };
        let Contents { cached, durable, .. } = &mut *inode.lock();
        let mask = 1 << self.dice.roll(0..=7);
        [cached, durable]
            .into_iter()
            .filter_map(|bytes| bytes.get_mut(offset))
            .for_each(|byte| *byte ^= mask);
    }

    /// Flips a bit of a synced file. Reads show that only once its cache has been emptied.
    pub fn flip_bit_beneath_cache(&self, path: &str, offset: usize) {
        let inode = self.device.lock().names[path].clone();
        let contents = &mut *inode.lock();
        contents.durable[offset] ^= 1;
        contents.rotten = Some(offset);
    }

    /// What a file holds on the device, whatever its cache has.
    pub fn durable_bytes(&self, path: &str) -> Option<Vec<u8>> {
        Some(self.device.lock().names.get(path)?.lock().durable.clone())
    }
}

/// The disk as one process sees it. A dead process's destructors still run here, and must change
/// nothing.
#[derive(Clone)]
struct Mount {
    disk: SimulatedDisk,
    process: Arc<Process>,
    /// When each of the recent syncs began, and when it ends.
    syncs: Arc<Mutex<Vec<Range<Instant>>>>,
}

impl Mount {
    fn device(&self) -> io::Result<parking_lot::MutexGuard<'_, Device>> {
        if self.process.is_alive() {
            Ok(self.disk.device.lock())
        } else {
            Err(io::Error::other("the process is dead"))
        }
    }

    async fn wait_for_device(&self) -> io::Result<()> {
        self.device()?.syncs += 1;
        let sync_ms = self.disk.device.lock().faults.sync_ms.clone();
        let (now, delay) = (Instant::now(), self.disk.dice.delay(sync_ms));
        self.syncs.lock().retain(|sync| sync.end > now);
        self.syncs.lock().push(now..now + delay);
        tokio::time::sleep(delay).await;
        if !self.process.is_alive() {
            std::future::pending::<()>().await;
        }
        if self.device()?.faults.syncs_fail {
            Err(io::Error::other("the sync failed"))
        } else {
            Ok(())
        }
    }
}

fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

#[async_trait]
impl Disk for Mount {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        if let Some(kind) = self.device()?.faults.creating_fails {
            return Err(kind.into());
        }
        let inode = Inode::default();
        self.device()?.names.insert(path.to_owned(), inode.clone());
        Ok(Arc::new(OpenFile { mount: self.clone(), inode }))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let inode = self.device()?.names.get(path).ok_or(io::ErrorKind::NotFound)?.clone();
        let refusal =
            self.device()?.refusals.get_mut(path).filter(|it| **it > 0).map(|it| *it -= 1);
        if refusal.is_some() || inode.lock().cannot_be_opened {
            return Err(io::Error::from_raw_os_error(EMFILE));
        }
        Ok(Arc::new(OpenFile { mount: self.clone(), inode }))
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let device = self.device()?;
        let within =
            device.names.keys().map(|path| split(path)).filter(|(parent, _)| *parent == directory);
        Ok(within.map(|(_, name)| name.to_owned()).collect())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.device()?.names.remove(path).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.device()?;
        let inode = device.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        device.names.insert(to.to_owned(), inode);
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.device()?;
        let inode = device.names.get(from).ok_or(io::ErrorKind::NotFound)?.clone();
        if device.names.contains_key(to) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        device.names.insert(to.to_owned(), inode);
        Ok(())
    }

    async fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.wait_for_device().await?;
        let Device { names, durable_names, .. } = &mut *self.device()?;
        durable_names.retain(|path, _| split(path).0 != directory);
        let within = names.iter().filter(|(path, _)| split(path).0 == directory);
        durable_names.extend(within.map(|(path, inode)| (path.clone(), inode.clone())));
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.device()?.free_bytes())
    }

    fn longest_wait(&self) -> Duration {
        let (now, syncs) = (Instant::now(), self.syncs.lock());
        syncs.iter().find(|sync| sync.end > now).map_or(Duration::ZERO, |sync| now - sync.start)
    }
}

struct OpenFile {
    mount: Mount,
    inode: Inode,
}

impl OpenFile {
    fn edit(&self, edit: Edit, end: u64) -> io::Result<()> {
        let growth = end.saturating_sub(self.size()?);
        let device = self.mount.device()?;
        if growth > 0 && growth > device.free_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let contents = &mut *self.inode.lock();
        if let Edit::Write(offset, _) = edit {
            contents.unreadable.take_if(|byte| (offset..end as usize).contains(byte));
        }
        edit.apply(&mut contents.cached);
        contents.unsynced.insert(contents.edits, edit);
        contents.edits += 1;
        Ok(())
    }
}

#[async_trait]
impl File for OpenFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.inode.lock().cached.len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let contents = self.inode.lock();
        let wanted = offset as usize..(offset as usize).saturating_add(length);
        if contents.unreadable.is_some_and(|byte| wanted.contains(&byte)) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let bytes = contents.cached.get(offset as usize..).and_then(|rest| rest.get(..length));
        bytes.map(Bytes::copy_from_slice).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn forget_cached(&self) {
        let contents = &mut *self.inode.lock();
        if let Some(byte) = contents.rotten.take() {
            contents.cached[byte] = contents.durable[byte];
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.edit(Edit::Write(offset as usize, bytes.to_vec()), offset + bytes.len() as u64)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.edit(Edit::Resize(size as usize), size)
    }

    async fn sync(&self) -> io::Result<()> {
        let covered = self.inode.lock().edits;
        let outcome = self.mount.wait_for_device().await;
        let contents = &mut *self.inode.lock();
        let later = contents.unsynced.split_off(&covered);
        let earlier = std::mem::replace(&mut contents.unsynced, later);
        outcome.inspect(|()| earlier.values().for_each(|edit| edit.apply(&mut contents.durable)))
    }

    async fn write_and_sync(&self, offset: u64, bytes: Bytes) -> io::Result<()> {
        self.write_at(offset, &bytes)?;
        self.sync().await
    }
}
