//! A small machine: a list of numbers, and a few files.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_fallback::{FilePath, Machine, MachineError};
use understudy_formats::{Encoded, Stored};
use understudy_host::{Disk, codec};
use understudy_placement::SliceId;

/// A new file pushes the oldest out, as a compaction would.
pub const FILES_KEPT: usize = 3;
/// Damage to the start of a file passes its check, so that only a comparison finds it.
const UNCHECKED_BYTES: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub numbers: Vec<u64>,
    pub files: Vec<FilePath>,
    /// One for each line.
    #[serde(skip)]
    work: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    pub number: u64,
    pub file: Option<FilePath>,
    pub padding: Bytes,
}

impl Stored for Ledger {}
impl Stored for Line {}

pub fn contents_of(file: &str) -> Vec<u8> {
    file.repeat(100).into_bytes()
}

impl Machine for Ledger {
    type Context = Arc<dyn Disk>;
    type Entry = Line;
    type Snapshot = Ledger;

    fn new(_: &Self::Context, _: SliceId) -> Ledger {
        Ledger::default()
    }

    fn apply(&mut self, line: Line) {
        self.work += 1;
        self.numbers.push(line.number);
        self.files.extend(line.file);
        if self.files.len() > FILES_KEPT {
            self.files.remove(0);
        }
    }

    fn replay_work(&self) -> u64 {
        self.work
    }

    fn forget_replay_work(&mut self, work: u64) {
        self.work = self.work.saturating_sub(work);
    }

    fn files_of_entry(line: &Line) -> Vec<FilePath> {
        line.file.iter().cloned().collect()
    }

    fn files_in_use(&self) -> Vec<FilePath> {
        self.files.clone()
    }

    fn snapshot(&self) -> Ledger {
        self.clone()
    }

    fn files_of_snapshot(snapshot: &Ledger) -> Vec<FilePath> {
        snapshot.files.clone()
    }

    fn encode(snapshot: Ledger) -> Encoded {
        Encoded::of(&snapshot)
    }

    fn restore(_: &Self::Context, _: SliceId, encoded: Encoded) -> Result<Ledger, MachineError> {
        Ok(encoded.decode()?)
    }

    fn digest(disk: &Self::Context, snapshot: Ledger) -> Result<u64, MachineError> {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&codec::encode(&snapshot));
        for file in &snapshot.files {
            hasher.update(&disk.read(file)?.ok_or_else(|| format!("{file} is missing"))?);
        }
        Ok(hasher.finalize().into())
    }

    fn is_intact(disk: &Self::Context, file: &str, path: &str) -> std::io::Result<bool> {
        let Some(bytes) = disk.read(path)? else { return Ok(false) };
        Ok(bytes.get(UNCHECKED_BYTES..) == contents_of(file).get(UNCHECKED_BYTES..))
    }
}
