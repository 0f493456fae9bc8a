//! Crash recovery: rebuilds a worker's copies, and what it stores as a third worker, from
//! checkpoints and the write-ahead log. It is redo only.
//!
//! # Invariants
//!
//! - Each copy comes back as some true earlier state of its slice: its checkpoint, and the entries
//!   that follow on from that without a gap.
//! - Recovery never decides that a copy is current. `catch_up` and `last_copy` do that.
//! - Damage never makes recovery fail, so nothing that it reads is asserted.
//! - Bytes that match their checksum are not damage. If they cannot be decoded, recovery fails and
//!   clears nothing away, since the other copy is likely to hold the same bytes.
//!
//! A torn last batch is normal. A gap before an intact batch is damage, and so is a bad checkpoint.
//! The copy then comes back with a shorter log, like any other on an old disk.

pub mod checkpoint;
pub mod truncation;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use understudy_formats::{DecodeError, unseal};
use understudy_host::{Bug, Disk, Host, SystemId, probe};
use understudy_placement::{Member, Position, Slice, SliceId};

use crate::bad_sectors::read_around_bad_sectors;
use crate::copy::RecoveredCopy;
use crate::entry::Entry;
use crate::error::StartError;
use crate::log::{self, Batch, Contents, FileName, LogFile, Lsn, Record, Summary};
use crate::machine::{Machine, directory_of};
use crate::missed_changes::MissedChanges;
use crate::recovery::checkpoint::CheckpointFile;
use crate::third_copy::{self, ThirdCopies};

pub struct Recovered<M> {
    me: Member,
    system: Option<SystemId>,
    pub copies: BTreeMap<SliceId, RecoveredCopy<M>>,
    pub third_copies: ThirdCopies,
    pub log_files: Vec<LogFile>,
    pub first_file: u64,
    pub next_file: u64,
    /// Something that was written cannot be read.
    pub is_damaged: bool,
    expected: Lsn,
    /// The file and offset of the last batch that came after a gap.
    last_gap: (u64, usize),
    last_batch: Option<(FileName, u64, Bytes)>,
}

pub async fn recover<M: Machine>(
    host: &Host,
    me: Member,
    system: Option<SystemId>,
    slices: Vec<Slice>,
    context: Arc<M::Context>,
) -> Result<Recovered<M>, StartError> {
    let disk = host.disk.clone();
    let mut recovered =
        host.compute(move || Recovered::read(&*disk, me, system, slices, &*context)).await?;
    if !host.planted(Bug::TrustStoredRecord) {
        recovered.third_copies.doubt_everything();
    }
    // What was read may be in the page cache only. The last batch is written again and not just
    // synced, because it may be one whose sync failed.
    if let Some((file, offset, batch)) = recovered.last_batch.take() {
        host.disk.open(&file.path())?.write_and_sync(offset, batch).await?;
    }
    // The summary that allowed these files to be trimmed is now certain to be durable, so they can
    // go.
    let first_file = recovered.first_file;
    for trimmed in recovered.log_files.extract_if(.., |file| file.name.number < first_file) {
        host.disk.remove(&trimmed.name.path())?;
    }
    let with_files = recovered.copies.values().filter(|copy| !copy.files.is_empty());
    let mut directories: Vec<_> = with_files.map(|copy| directory_of(copy.slice.id)).collect();
    directories.push(checkpoint::DIRECTORY.to_owned());
    if !recovered.third_copies.files.is_empty() {
        directories.push(third_copy::DIRECTORY.to_owned());
    }
    for directory in directories {
        host.disk.sync_directory(&directory).await?;
    }
    Ok(recovered)
}

fn unreadable<E: Display>(path: &str) -> impl FnOnce(E) -> StartError {
    move |error| StartError::Foreign(format!("{path} is intact, but cannot be read: {error}"))
}

impl<M: Machine> Recovered<M> {
    fn read(
        disk: &dyn Disk,
        me: Member,
        system: Option<SystemId>,
        slices: Vec<Slice>,
        context: &M::Context,
    ) -> Result<Self, StartError> {
        let mut recovered = Recovered {
            me,
            system,
            copies: BTreeMap::new(),
            third_copies: ThirdCopies::default(),
            log_files: Vec::new(),
            first_file: 0,
            next_file: 0,
            is_damaged: false,
            expected: Lsn::default(),
            last_gap: Default::default(),
            last_batch: None,
        };
        for slice in slices {
            recovered.read_checkpoint(disk, slice, context)?;
        }
        for name in disk.list(log::DIRECTORY)?.iter().filter_map(|name| FileName::parse(name)) {
            recovered.read_log_file(disk, name)?;
        }
        recovered.finish(disk)?;
        Ok(recovered)
    }

    fn report_damage(&mut self, what: std::fmt::Arguments) {
        probe!("recovery finds damage");
        if !std::mem::replace(&mut self.is_damaged, true) {
            tracing::warn!(worker = %self.me.worker, "{what}; the other copy will make it good");
        }
    }

    fn read_checkpoint(
        &mut self,
        disk: &dyn Disk,
        slice: Slice,
        context: &M::Context,
    ) -> Result<(), StartError> {
        let path = checkpoint::path_of(slice.id);
        let found = read_around_bad_sectors(disk, &path)?.map(|it| unseal::<CheckpointFile>(&it));
        let restored = match found {
            None => None,
            Some(Ok(file)) if file.system.is_some() && file.system != self.system => {
                return Err(StartError::Foreign(format!("{path} belongs to another system")));
            }
            Some(Ok(CheckpointFile { checkpoint, .. })) if checkpoint.slice == slice.id => {
                let (machine, last) = checkpoint.restore(context).map_err(unreadable(&path))?;
                Some((machine, last, checkpoint.replay_from, checkpoint.missed))
            }
            Some(Ok(_) | Err(DecodeError::Checksum)) => {
                self.report_damage(format_args!("{path} is damaged"));
                None
            }
            Some(Err(error)) => return Err(unreadable(&path)(error)),
        };
        let (machine, last, checkpointed, missed) = restored.unwrap_or_else(|| {
            let start = Position::default();
            (M::new(context, slice.id), start, Lsn::default(), MissedChanges::nothing_after(start))
        });
        let files = BTreeSet::new();
        self.copies
            .insert(slice.id, RecoveredCopy { slice, machine, last, missed, checkpointed, files });
        Ok(())
    }

    fn read_log_file(&mut self, disk: &dyn Disk, name: FileName) -> Result<(), StartError> {
        self.next_file = name.number + 1;
        let bytes = read_around_bad_sectors(disk, &name.path())?.unwrap_or_default();
        let mut contents = Contents::default();
        let (mut last, mut batches) = (None, 0);
        for batch in log::batches(&bytes, name) {
            self.read_batch(name, &batch, &mut contents)?;
            (last, batches) = (Some(batch), batches + 1);
        }
        match last {
            Some(batch) => {
                self.last_batch =
                    Some((name, batch.offset as u64, Bytes::copy_from_slice(batch.framed)));
                self.log_files.push(LogFile { name, bytes: bytes.len() as u64, contents, batches });
            }
            None => disk.remove(&name.path())?,
        }
        Ok(())
    }

    fn read_batch(
        &mut self,
        file: FileName,
        batch: &Batch,
        contents: &mut Contents,
    ) -> Result<(), StartError> {
        let is_new_incarnation =
            batch.first.incarnation > self.expected.incarnation && batch.first.number == 1;
        if batch.first != self.expected && !is_new_incarnation {
            let is_first = self.log_files.is_empty() && batch.offset == 0;
            if !is_first {
                self.last_gap = (file.number, batch.offset);
            }
        }
        for (lsn, record) in batch.records().map_err(unreadable(&file.path()))? {
            self.expected = Lsn { number: lsn.number + 1, ..lsn };
            contents.add(lsn, &record);
            match record {
                Record::Summary(summary) => self.read_summary(summary)?,
                Record::ThirdCopyReset { slice, after } => self.third_copies.reset(slice, after),
                Record::ThirdCopyEntries { slice, entries } => {
                    self.third_copies.extend(slice, &entries)
                }
                Record::ThirdCopySnapshot { slice, record } => {
                    self.third_copies.records.insert(slice, record);
                }
                Record::Entry { slice, entry, missed } => {
                    self.read_entry(lsn, slice, entry, missed)?
                }
            }
        }
        Ok(())
    }

    fn read_summary(&mut self, summary: Summary) -> Result<(), StartError> {
        let complaint = if let Err(error) = summary.format.check() {
            format!("its log was {error}")
        } else if summary.system != self.system {
            "its log belongs to another system than the council's".to_owned()
        } else if summary.writer.worker != self.me.worker {
            format!("it belongs to {}, not to {}", summary.writer.worker, self.me.worker)
        } else if summary.writer.incarnation >= self.me.incarnation {
            "it has seen more starts than the council has, so it belongs to another system"
                .to_owned()
        } else {
            self.first_file = summary.first_file;
            self.third_copies.records = summary.third_copies;
            return Ok(());
        };
        Err(StartError::Foreign(complaint))
    }

    fn read_entry(
        &mut self,
        lsn: Lsn,
        slice: SliceId,
        entry: Entry,
        missed: MissedChanges,
    ) -> Result<(), StartError> {
        let foreign = |what| StartError::Foreign(format!("its log has {what} of {slice}"));
        let copy =
            self.copies.get_mut(&slice).ok_or_else(|| foreign("another worker's entries"))?;
        if lsn >= copy.checkpointed && entry.follows(copy.last) {
            entry.apply_to(&mut copy.machine).map_err(|_| foreign("an unintelligible entry"))?;
            copy.last = entry.position;
        }
        if lsn >= copy.checkpointed && entry.position == copy.last {
            copy.missed = missed;
        } else if lsn >= copy.checkpointed {
            self.report_damage(format_args!(
                "the log of {slice} has a gap before entry {}",
                entry.position.index
            ));
        }
        Ok(())
    }

    fn finish(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let (gap_file, gap_offset) = self.last_gap;
        if (gap_file, gap_offset) > (self.first_file, 0) {
            self.report_damage(format_args!(
                "log file {gap_file} is damaged before byte {gap_offset}"
            ));
        }
        for copy in self.copies.values_mut() {
            let directory = directory_of(copy.slice.id);
            let found: BTreeSet<_> =
                disk.list(&directory)?.iter().map(|name| format!("{directory}/{name}")).collect();
            let named = M::files_of_snapshot(&copy.machine.snapshot());
            copy.files = named.into_iter().filter(|file| found.contains(file)).collect();
        }
        for name in disk.list(third_copy::DIRECTORY)? {
            let path = format!("{}/{name}", third_copy::DIRECTORY);
            match third_copy::file_stored_as(&name) {
                Some(file) => _ = self.third_copies.files.insert(file, disk.open(&path)?.size()?),
                None => disk.remove(&path)?,
            }
        }
        Ok(())
    }
}
